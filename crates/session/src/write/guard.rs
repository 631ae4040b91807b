//! Keeps a `REPEATABLE READ` transaction from overwriting what others have saved since its snapshot.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use trefoil_cluster::Cluster;
use trefoil_model::{Author, ErrorKind, OnConflict, Parts, Result, Rows, Stamp, TableId};

use super::waiting::key_hash;

/// To write a key again that came after so many is taken for a conflict, if others write to its table.
pub(super) const MAX_OWN_KEYS: usize = 100_000;

/// One table's changes that were saved before their commit.
pub(crate) struct SavedEarly {
    pub(super) table: TableId,
    /// It follows them.
    pub(super) stamp: Stamp,
    /// The keys that they have deleted, unless those are too many.
    pub(super) deleted: Option<Vec<u64>>,
}

/// A transaction's snapshot, and the keys that it has written since.
pub(crate) struct Guard {
    pub read_at: Stamp,
    /// Each with the stamp of its last write.
    own_keys: Mutex<foldhash::HashMap<(TableId, u64), Stamp>>,
    /// For some tables, a later stamp up to which changes count as its own.
    caught_up: Mutex<BTreeMap<TableId, Stamp>>,
    /// The tables in which it has since written keys that it does not know.
    unlisted: Mutex<BTreeSet<TableId>>,
}

impl Guard {
    pub fn new(read_at: Stamp) -> Self {
        let (own_keys, caught_up, unlisted) = Default::default();
        Self { read_at, own_keys, caught_up, unlisted }
    }

    fn since(&self, table: TableId) -> Stamp {
        self.caught_up.lock().get(&table).map_or(self.read_at, |it| self.read_at.max(*it))
    }

    /// Has all changes to a table up to a stamp count as the transaction's own.
    fn catch_up(&self, table: TableId, stamp: Stamp) {
        let stamp = stamp.max(self.since(table));
        self.caught_up.lock().insert(table, stamp);
    }

    /// It must not take a deletion for another's, and refuse the rows that replace those.
    pub fn note_saved(&self, SavedEarly { table, stamp, deleted }: SavedEarly) {
        let Some(keys) = deleted else { return self.catch_up(table, stamp) };
        if stamp > self.read_at {
            self.own_keys.lock().extend(keys.into_iter().map(|key| ((table, key), stamp)));
            self.note_unlisted(table);
        }
    }

    pub(super) fn note_unlisted(&self, table: TableId) {
        self.unlisted.lock().insert(table);
    }

    /// Makes up for the keys that it does not know, if nobody else has written to their table.
    pub async fn account_for(
        &self,
        table: TableId,
        cluster: &dyn Cluster,
        author: Author,
    ) -> Result<()> {
        if !self.unlisted.lock().remove(&table) {
            return Ok(());
        }
        let now = cluster.snapshot(None).await?.stamp;
        match cluster.check_unwritten(author, &[(table, self.since(table))]).await {
            Err(error) if error.kind == ErrorKind::Conflict => Ok(()),
            outcome => outcome.map(|()| self.catch_up(table, now)),
        }
    }

    /// The same rows, which their partitions refuse if any has changed since the transaction read or wrote it.
    pub(super) fn protect(&self, table: TableId, rows: Rows) -> Vec<Rows> {
        let OnConflict::Update(rules) = &rows.on_conflict else { return vec![rows] };
        let since = self.since(table);
        let (own_keys, mut by_stamp) = (self.own_keys.lock(), BTreeMap::<_, Vec<_>>::new());
        for place @ (_, row) in rows.keys.rows() {
            let written = own_keys.get(&(table, key_hash(&rows, place)[0]));
            by_stamp
                .entry(written.map_or(since, |it| since.max(*it)))
                .or_default()
                .push(row as u32);
        }
        let as_read = |(stamp, picked)| Rows {
            on_conflict: OnConflict::UpdateAsRead(stamp, rules.clone()),
            ..rows.select(picked)
        };
        by_stamp.into_iter().map(as_read).collect()
    }

    /// Takes note of rows that the transaction has written at this stamp.
    pub(super) fn note(&self, table: TableId, parts: &Parts, stamp: Stamp) -> Result<()> {
        let (mut own_keys, mut is_listed) = (self.own_keys.lock(), true);
        for part in parts.iter() {
            let rows = part.decode()?;
            for key in rows.keys.rows().map(|place| (table, key_hash(&rows, place)[0])) {
                if own_keys.len() < MAX_OWN_KEYS || own_keys.contains_key(&key) {
                    own_keys.insert(key, stamp);
                } else {
                    is_listed = false;
                }
            }
        }
        if !is_listed {
            self.note_unlisted(table);
        }
        Ok(())
    }
}
