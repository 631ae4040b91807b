//! Opening the windows that a statement's rows need, and the next one before it is needed.

use std::sync::Arc;
use std::time::Duration;

use trefoil_catalog::{TableEntry, table_was_dropped, window_has_expired};
use trefoil_model::{Gathered, Result, Stamp, TableId, TimeRange, TimeSet};

use crate::catalog::client::CatalogClient;
use crate::catalog::windows::weigh;
use crate::net::peers::Peers;
use crate::runtime::threads::blocking;

/// How long before a window ends, at most, the next one is opened.
const OPEN_AHEAD: Duration = Duration::from_secs(600);

/// All the series of a window are in memory while it is written. So tags that may be new each day count as rows.
const TAG_BYTES_PER_ROW: usize = 16;

pub(super) struct Opener {
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    /// One window is opened at a time, so that a crowd of writers asks for it once.
    opening: tokio::sync::Mutex<()>,
}

impl Opener {
    pub fn new(catalog: Arc<CatalogClient>, peers: Arc<Peers>) -> Arc<Self> {
        Arc::new(Self { catalog, peers, opening: Default::default() })
    }

    /// The table, once it has a window for each of the rows. They are written at `stamp`, whose time is `now`.
    /// If there is no room, it first has that made, at other times than those of the rows' windows.
    pub async fn open_for<F: Future<Output = ()>>(
        self: &Arc<Self>,
        table: TableId,
        rows: Gathered,
        (stamp, now): (Stamp, i64),
        make_room: impl FnOnce(TimeSet) -> F,
    ) -> Result<(Arc<TableEntry>, Gathered)> {
        let mut entry = self.table(table)?;
        let (known, is_large) = (entry.clone(), !rows.earlier.is_empty());
        let find =
            move || rows.windows(|time| known.window_of(time)).map(|windows| (windows, rows));
        let (windows, rows) = if is_large { blocking(find).await? } else { find()? };

        let lacks_some = windows.iter().any(|&it| first_gap(&entry, it).is_some());
        let reaches_trash = lacks_some && rows.deletes();
        let reached = |it: Arc<TableEntry>| if reaches_trash { it.with_expired() } else { it };
        entry = reached(entry);
        let missing =
            Vec::from_iter(windows.iter().copied().filter(|&it| first_gap(&entry, it).is_some()));
        if !missing.is_empty() {
            let weight = rows.rows() + rows.tag_bytes() / TAG_BYTES_PER_ROW;
            let spanned: f64 = windows.iter().map(|&it| entry.in_time_windows(it).min(1.0)).sum();
            let new = Box::pin(self.choose(&entry, &missing, weight as f64 / spanned, now)).await;
            if self.catalog.copy.get().check_room(table, &new, stamp).is_err() {
                make_room(windows.iter().copied().collect()).await;
            }
            entry = reached(Box::pin(self.open(table, &missing, &new, stamp)).await?);
            // One that was there at first may have expired meanwhile.
            if windows.iter().any(|&window| first_gap(&entry, window).is_some()) {
                return Err(window_has_expired());
            }
        }
        if windows.iter().any(|window| window.contains(now)) {
            self.open_ahead(&entry, stamp, now);
        }
        Ok((entry, rows))
    }

    /// Whether the rows are few, and need no new window.
    pub fn is_open_for(&self, table: TableId, rows: &Gathered) -> bool {
        let (Ok(entry), Some(last)) = (self.table(table), &rows.last) else { return false };
        let mut times = last.keys.times.chunk_by(i64::eq);
        rows.earlier.is_empty() && times.all(|time| entry.window_at(time[0]).is_some())
    }

    fn table(&self, table: TableId) -> Result<Arc<TableEntry>> {
        let entry = self.catalog.copy.get().tables.get(&table).cloned();
        entry.ok_or_else(table_was_dropped)
    }

    /// The windows to open for the `missing` ones, given a statement's `rows` in each `time_window`. A few
    /// stray rows say little of a table, so its nearest and its newest window must be sparse too.
    async fn choose(
        &self,
        entry: &TableEntry,
        missing: &[TimeRange],
        mut rows: f64,
        now: i64,
    ) -> Vec<TimeRange> {
        if entry.windows_to_open(missing, rows, now) != missing {
            for window in
                [missing[0].first, now].into_iter().filter_map(|time| entry.window_near(time))
            {
                let shards = weigh(&self.peers, Some(window)).await.unwrap_or_default();
                let held: u64 = shards.iter().map(|shard| shard.rows).sum();
                rows = rows.max(held as f64 / entry.in_time_windows(window.time));
            }
        }
        entry.windows_to_open(missing, rows, now)
    }

    /// The table once all the `missing` times have windows. Those are the `new` ones, unless other writers
    /// have opened some of other lengths meanwhile.
    async fn open(
        &self,
        table: TableId,
        missing: &[TimeRange],
        new: &[TimeRange],
        stamp: Stamp,
    ) -> Result<Arc<TableEntry>> {
        // Checked as a whole, so that a statement which cannot fit does not use up the room.
        self.catalog.copy.get().check_room(table, new, stamp)?;
        for &window in missing {
            let within = new[new.partition_point(|it| it.last < window.first)];
            let (_turn, mut asked) = (self.opening.lock().await, None);
            while let Some(time) = first_gap(&*self.table(table)?, window) {
                if asked.replace(time) >= Some(time) {
                    return Err(window_has_expired());
                }
                self.catalog.open_window(table, time, within).await?;
            }
        }
        self.table(table)
    }

    /// Opens the next window while the present one is being written, so that midnight is no event.
    fn open_ahead(self: &Arc<Self>, entry: &TableEntry, stamp: Stamp, now: i64) {
        let soon = now + OPEN_AHEAD.min(entry.table.time_window / 4).as_micros() as i64;
        if entry.window_at(soon).is_none() && self.opening.try_lock().is_ok() {
            let (opener, table, next) = (self.clone(), entry.id, [entry.window_of(soon)]);
            // If it fails, the first write that needs the window will try again, and hear why.
            tokio::spawn(async move { opener.open(table, &next, &next, stamp).await });
        }
    }
}

/// The first of these times that no window of the table holds.
fn first_gap(entry: &TableEntry, times: TimeRange) -> Option<i64> {
    let mut time = times.first;
    while let Some(window) = entry.window_at(time) {
        time = Some(window.time.last + 1).filter(|&next| times.contains(next))?;
    }
    Some(time)
}
