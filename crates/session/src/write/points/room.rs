//! Saves the points of a write that have room, if it is refused for those that have none.
//!
//! Such a lack lasts. A collector would send the same request for ever, and its later points would wait behind it.

use std::collections::BTreeMap;

use trefoil_catalog::is_current;
use trefoil_cluster::NO_ROOM_FOR_SERIES;
use trefoil_model::{Error, ErrorKind, Result, Rows, ShardKey, TimeRange};

use super::at_line;
use crate::write::{Load, Refusals};

/// A new window's series count beside the last one's, until that has had no write for a minute. In microseconds.
const TURN_OF_WINDOWS: u64 = 120_000_000;

/// What the writes of one table's points share.
pub(super) struct Saving<'a> {
    pub bucket: Option<ShardKey>,
    /// What the table's feeds must note first.
    pub names: &'a BTreeMap<ShardKey, ShardKey>,
    pub refusals: &'a mut Refusals,
    /// Why some points are neither saved nor refused.
    pub postponed: &'a mut Option<Error>,
    /// The lines that could change no value, because of another bucket.
    pub shared: Vec<usize>,
    /// The lines that have been written, with those that the replicas have left out for a collision.
    pub written: Vec<u32>,
    /// The lines for which a current window has no room, and the error that says so.
    pub without_window: Vec<(Vec<u32>, Error)>,
    /// Whether not even one more series has fitted.
    pub is_full: bool,
}

/// What to do with the rows of a write that has failed.
enum Next {
    /// Write these of them, in this order.
    Divide(Vec<Vec<u32>>),
    Refuse(Error),
    Postpone(Error),
    /// They need a current window, as the table's later points will.
    LackWindow(Error),
}

impl Load {
    /// Each of these lines is then saved, refused, postponed or without a window, unless it fails.
    pub(super) async fn save_what_fits(
        &mut self,
        rows: Rows,
        lines: Vec<u32>,
        saving: &mut Saving<'_>,
    ) -> Result<()> {
        let (mut waiting, mut in_doubt) = (vec![(rows, lines)], None);
        while let Some((rows, lines)) = waiting.pop() {
            let error = match self.save_points(&rows, &lines, saving.bucket, saving.names).await {
                Ok(shared) => {
                    saving.shared.extend(shared);
                    saving.written.extend(lines);
                    continue;
                }
                Err(error) => error,
            };
            (self.held, self.oldest) = Default::default();
            // Other partitions have saved their rows. They count once they are written again.
            if error.kind == ErrorKind::OutcomeUnknown {
                in_doubt = Some(error.clone());
            }
            match Box::pin(self.after(&error, &rows, &mut saving.is_full)).await {
                None => return Err(in_doubt.unwrap_or(error)),
                Some(Next::Postpone(error)) => *saving.postponed = Some(error),
                Some(Next::LackWindow(error)) => saving.without_window.push((lines, error)),
                Some(Next::Refuse(error)) => refuse(saving.refusals, lines, &error),
                Some(Next::Divide(parts)) => {
                    for part in parts.into_iter().rev().filter(|it| !it.is_empty()) {
                        assert!(part.len() < rows.len(), "each part is smaller");
                        let own = part.iter().map(|&row| lines[row as usize]).collect();
                        waiting.push((rows.select(part), own));
                    }
                }
            }
        }
        Ok(())
    }

    /// Gives nothing unless the error lasts, and lies with some of the rows.
    async fn after(&self, error: &Error, rows: &Rows, is_full: &mut bool) -> Option<Next> {
        match error.kind {
            ErrorKind::TooLarge if rows.len() == 1 => Some(Next::Refuse(error.clone())),
            ErrorKind::TooLarge => Some(halves(rows.len())),
            ErrorKind::Overloaded => self.by_windows(rows),
            ErrorKind::OutOfMemory | ErrorKind::OutcomeUnknown
                if error.message.contains(NO_ROOM_FOR_SERIES) =>
            {
                self.by_series(error, rows, is_full).await
            }
            _ => None,
        }
    }

    /// The windows that are open come first, and then the current ones.
    fn by_windows(&self, rows: &Rows) -> Option<Next> {
        let (catalog, now) = (self.cluster.catalog(), self.snapshot.now());
        let entry = catalog.tables.get(&self.id)?;
        let mut parts = BTreeMap::<_, Vec<u32>>::new();
        for (burst, &time) in rows.keys.times.iter().enumerate() {
            let missing = entry.window_at(time).is_none().then(|| entry.window_of(time));
            let part = parts.entry(missing.map(|it| (!is_current(it, now), it.first, it.last)));
            part.or_default().extend(rows.keys.rows_of(burst).map(|row| row as u32));
        }
        let missing = parts.keys().flatten().map(|&(_, first, last)| TimeRange { first, last });
        let missing = Vec::from_iter(missing);
        missing.first()?;
        let error = catalog.check_room(self.id, &missing, self.snapshot.stamp).err()?;
        Some(match parts.len() {
            1 if is_current(missing[0], now) => Next::LackWindow(error),
            1 => Next::Refuse(error),
            _ => Next::Divide(parts.into_values().collect()),
        })
    }

    /// The series that are known come first, and then as many others as fit.
    async fn by_series(&self, error: &Error, rows: &Rows, is_full: &mut bool) -> Option<Next> {
        let is_known = self.cluster.find_series(self.snapshot.stamp, self.id, rows).await.ok()?;
        let (known, new): (Vec<_>, Vec<_>) =
            (0..rows.len() as u32).partition(|&row| is_known[row as usize]);
        if !known.is_empty() {
            return (!new.is_empty()).then(|| Next::Divide(vec![known, new]));
        } else if rows.keys.times.iter().any(|&time| self.is_at_turn_of_windows(time)) {
            return Some(Next::Postpone(error.clone()));
        }
        *is_full |= rows.len() == 1;
        Some(if *is_full { Next::Refuse(error.clone()) } else { halves(rows.len()) })
    }

    /// Whether the window with this time has only just taken over from another, whose room will soon be free.
    fn is_at_turn_of_windows(&self, time: i64) -> bool {
        self.cluster.catalog().tables.get(&self.id).is_some_and(|entry| {
            let first = entry.window_at(time).map_or(time, |it| it.time.first);
            first.abs_diff(self.snapshot.now()) < TURN_OF_WINDOWS
                && entry.window_at(first - 1).is_some()
        })
    }
}

pub(super) fn refuse(refusals: &mut Refusals, lines: Vec<u32>, error: &Error) {
    for line in lines.into_iter().map(|it| it as usize) {
        refusals.add(line, || at_line(error.clone(), line));
    }
}

fn halves(rows: usize) -> Next {
    let (half, all) = (rows as u32 / 2, rows as u32);
    Next::Divide(vec![(0..half).collect(), (half..all).collect()])
}
