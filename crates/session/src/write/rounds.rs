//! Keeps an `UPDATE`, or a `DELETE` by value, to one write for each partition, however many rows it has.
//!
//! Its query gives the rows in no order, so no partition is complete before the answer ends. If they do not
//! all fit in memory, the last partitions are left to another round, which runs the query again at the same snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_catalog::TableEntry;
use trefoil_model::{ErrorKind, Gathered, Result, Rows, ShardMap};

use super::memory::check_size;

/// A window's first time, and a shard.
type Place = (i64, u32);

pub(super) struct Rounds {
    /// As the statement's snapshot sees it.
    table: Arc<TableEntry>,
    /// A round holds no more than this, unless it has a single partition.
    most_bytes: usize,
    held: BTreeMap<Place, Gathered>,
    /// The first partition of this round, unless it is the first, and that of the next.
    from: Option<Place>,
    until: Option<Place>,
    /// The first round measures what it leaves out, so that a partition which is too large is found before any is saved.
    left_out: BTreeMap<Place, usize>,
}

impl Rounds {
    pub fn new(table: Arc<TableEntry>, most_bytes: usize) -> Self {
        let (held, from, until, left_out) = Default::default();
        Self { table, most_bytes, held, from, until, left_out }
    }

    pub fn bytes(&self) -> usize {
        self.held.values().map(|it| it.earlier.size()).sum()
    }

    /// Keeps those of the rows that belong to this round.
    pub fn push(&mut self, rows: Rows) -> Result<()> {
        let entry = self.table.clone();
        let unsplit = ShardMap::default();
        let shards = |time| match entry.window_at(time) {
            Some(window) => (window.time, window.partitions.len() as u32, &*window.map),
            // The row waits for its transaction's end.
            None => (entry.window_of(time), 1, &unsplit),
        };
        for (place, rows) in rows.split(&entry.table, shards) {
            if self.from <= Some(place) && self.until.is_none_or(|until| place < until) {
                let held = self.held.entry(place).or_default();
                held.push(&rows)
                    .and_then(|()| check_size(held.earlier.size()))
                    .map_err(with_advice)?;
            } else if self.from.is_none() {
                let mut encoded = Gathered::default();
                encoded.push(&rows)?;
                let bytes = self.left_out.entry(place).or_default();
                *bytes += encoded.earlier.size();
                check_size(*bytes).map_err(with_advice)?;
            }
        }
        let mut bytes = self.bytes();
        while bytes > self.most_bytes && self.held.len() > 1 {
            let (place, rows) = self.held.pop_last().expect("there are several");
            bytes -= rows.earlier.size();
            self.left_out.insert(place, rows.earlier.size());
            self.until = Some(place);
        }
        Ok(())
    }

    /// Whether another round follows the one that has ended.
    pub fn has_more(&self) -> bool {
        self.from.is_some()
    }

    /// Ends a round. Returns its rows, and whether another must follow.
    pub fn end(&mut self) -> Result<(Gathered, bool)> {
        let mut all = Gathered::default();
        std::mem::take(&mut self.held).into_values().try_for_each(|rows| all.append(rows))?;
        self.from = self.until.take();
        Ok((all, self.has_more()))
    }
}

/// Has a statement run again, once the changes that wait before it are saved. No client sees it.
pub(crate) fn follows_unsaved() -> trefoil_model::Error {
    ErrorKind::Internal.error("a statement's later rounds would meet its transaction's changes")
}

fn with_advice(error: trefoil_model::Error) -> trefoil_model::Error {
    match error.kind {
        ErrorKind::TooLarge => error.with_hint(
            "A partition's rows change in one write. Change a range of times or keys at a time.",
        ),
        _ => error,
    }
}
