//! Divides a table into ranges of time that one query each can read.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use chrono::{DateTime, Datelike, Utc};

use crate::client::{Client, explain, quoted_name, quoted_text};
use crate::definition::Definition;

/// Few enough to be read long before their snapshot is too old.
const ROWS_OF_SLICE: u64 = 4_000_000;

pub type Time = DateTime<Utc>;

/// The rows from one time until before another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Slice {
    pub from: Option<Time>,
    pub until: Option<Time>,
    /// An estimate.
    pub rows: u64,
}

impl Slice {
    /// All of a table.
    pub fn whole(rows: u64) -> Self {
        Self { from: None, until: None, rows }
    }

    /// As SQL writes it, for a table with this time column. The first slice has the rows without a time.
    pub fn condition(&self, time: &str) -> String {
        let bound = |(operator, bound): (_, Option<Time>)| {
            let bound = bound?.format("%Y-%m-%dT%H:%M:%S%.6fZ");
            Some(format!("{} {operator} '{bound}'", quoted_name(time)))
        };
        let bounds = [(">=", self.from), ("<", self.until)].into_iter().filter_map(bound);
        match bounds.reduce(|from, until| format!("{from} AND {until}")) {
            Some(until) if self.from.is_none() => {
                format!("{until} OR {} IS NULL", quoted_name(time))
            }
            bounds => bounds.unwrap_or("true".into()),
        }
    }
}

/// Slices that cover all time. The replicas' sizes only suggest where to cut, so they may be out of date.
pub async fn of_table(source: &Client, table: &Definition) -> Result<Vec<Slice>> {
    let query = format!(
        "SELECT window_start, shard::bigint, \"rows\"::bigint FROM system.replicas WHERE table_name = {}",
        quoted_text(&table.name.listed())
    );
    let mut partitions = BTreeMap::<Time, BTreeMap<i64, u64>>::new();
    for replica in source.driver().query(&query, &[]).await.map_err(explain)? {
        let window = partitions.entry(replica.try_get::<_, SystemTime>(0)?.into()).or_default();
        let most = window.entry(replica.try_get(1)?).or_default();
        *most = (*most).max(replica.try_get::<_, Option<i64>>(2)?.unwrap_or(0) as u64);
    }
    let windows = partitions.into_iter().map(|(start, shards)| (start, shards.values().sum()));
    Ok(cut(windows, Duration::from_secs(table.options.time_window_seconds)))
}

/// `windows` has the start and the rows of each, in order.
pub fn cut(windows: impl IntoIterator<Item = (Time, u64)>, length: Duration) -> Vec<Slice> {
    let mut slices = Vec::<Slice>::new();
    for (start, rows) in windows {
        let parts = rows.div_ceil(ROWS_OF_SLICE).max(1) as u32;
        for part in 0..parts {
            let (from, rows) = (start + length / parts * part, rows / u64::from(parts));
            match slices.last_mut() {
                None => slices.push(Slice::whole(rows)),
                // A dropped table of the same name may have had other windows. Years BC are written otherwise.
                Some(last) if last.from >= Some(from) || from.year() < 1 => last.rows += rows,
                Some(last) => {
                    last.until = Some(from);
                    slices.push(Slice { from: Some(from), until: None, rows });
                }
            }
        }
    }
    if slices.is_empty() { vec![Slice::whole(0)] } else { slices }
}

/// Joins neighbours that are small enough together.
pub fn joined(mut slices: Vec<Slice>) -> Vec<Slice> {
    slices.dedup_by(|next, kept| {
        let fits = kept.rows + next.rows <= ROWS_OF_SLICE;
        if fits {
            (kept.until, kept.rows) = (next.until, kept.rows + next.rows);
        }
        fits
    });
    slices
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_cover_all_time_once_and_divide_a_large_window() {
        let at = |seconds| DateTime::from_timestamp(seconds, 0).unwrap();
        let windows = [(at(0), 5), (at(60), 3 * ROWS_OF_SLICE), (at(90), 1), (at(600), 0)];
        let slices = cut(windows, Duration::from_secs(60));
        let cuts = [60, 80, 100, 600].map(|it| Some(at(it)));
        assert!(slices.iter().map(|it| it.from).eq([None].into_iter().chain(cuts)));
        assert!(slices.iter().map(|it| it.until).eq(cuts.into_iter().chain([None])));
        assert_eq!(cut([], Duration::from_secs(60))[0].condition("t"), "true");
        let small =
            cut([1, 2, ROWS_OF_SLICE].into_iter().map(|it| (at(it as i64), it)), Duration::ZERO);
        let [first, last] = joined(small)[..] else { panic!() };
        assert_eq!((first.rows, first.until, last.until), (3, last.from, None));
    }
}
