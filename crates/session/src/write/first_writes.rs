//! The rows that a `REPEATABLE READ` transaction has saved before its first read.
//!
//! Its snapshot is taken after them, so that it sees them. If others have changed one by then, no snapshot will do.

use std::collections::BTreeMap;

use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use trefoil_cluster::Cluster;
use trefoil_model::{Author, EncodedRows, ErrorKind, Gathered, OnConflict, Result, Stamp, TableId};
use trefoil_sql::off_the_reactor;

use super::Budget;
use super::waiting::{joined, key_hash, only};

const MOST_ROWS: usize = 100_000;
const MOST_BYTES: usize = 16 << 20;

/// Those of each table, unless they were too many to keep.
pub(crate) struct FirstWrites(Mutex<BTreeMap<TableId, Option<Written>>>, Budget);

#[derive(Default)]
struct Written {
    /// A stamp from before the first.
    since: Stamp,
    rows: usize,
    bytes: usize,
    /// Each with whether all its rows were saved.
    parts: Vec<(EncodedRows, bool, OwnedSemaphorePermit)>,
}

impl FirstWrites {
    pub fn new(memory: Budget) -> Self {
        Self(Mutex::default(), memory)
    }

    /// Returns what takes note of some rows, once it is known whether all are saved.
    pub(super) fn noting(
        &self,
        (table, since): (TableId, Stamp),
        rows: &Gathered,
    ) -> impl FnOnce(bool) + use<'_> {
        let count = rows.rows();
        let last = rows.last.iter().filter(|_| count <= MOST_ROWS);
        let last = last.map(|it| off_the_reactor(it.len(), || it.encode().ok()));
        let parts: Option<Vec<_>> = rows.earlier.iter().cloned().map(Some).chain(last).collect();
        move |is_whole| {
            let mut all = self.0.lock();
            let kept = all.entry(table).or_insert(Some(Written { since, ..Written::default() }));
            *kept = kept.take().and_then(|mut it| {
                it.rows += count;
                for part in parts? {
                    it.bytes += part.size();
                    let room = self.1.try_keep(part.size())?;
                    it.parts.push((part, is_whole, room));
                }
                (it.rows <= MOST_ROWS && it.bytes <= MOST_BYTES).then_some(it)
            });
        }
    }

    /// Ends the record. Returns the tables in which others have changed those rows.
    pub async fn changed(&self, cluster: &dyn Cluster, author: Author) -> Result<Vec<TableId>> {
        let (all, mut changed) = (std::mem::take(&mut *self.0.lock()), Vec::new());
        for (table, written) in all {
            let Some(Written { since, parts, bytes, .. }) = written else { continue };
            match cluster.check_unwritten(author, &[(table, since)]).await {
                Ok(()) => continue,
                Err(error) if error.kind != ErrorKind::Conflict => return Err(error),
                Err(_) => {}
            }
            let rows = off_the_reactor(bytes, || {
                let mut seen = HashSet::default();
                joined(parts.iter().rev().map(|(part, is_whole, _)| {
                    let mut rows = part.decode()?;
                    if *is_whole && rows.on_conflict == OnConflict::Nothing {
                        rows.on_conflict = OnConflict::Replace;
                    }
                    // `DO NOTHING` leaves what an earlier write has set.
                    let mut last = vec![rows.on_conflict == OnConflict::Nothing; rows.len()];
                    for place @ (_, row) in Vec::from_iter(rows.keys.rows()).into_iter().rev() {
                        last[row] = last[row] || seen.insert(key_hash(&rows, place));
                    }
                    Ok(only(&rows, |(_, row)| last[row]))
                }))
            })?;
            if !cluster.holds(since, table, rows).await? {
                changed.push(table);
            }
        }
        Ok(changed)
    }
}
