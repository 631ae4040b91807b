//! Keeps a `REPEATABLE READ` transaction from overwriting what others have saved since its snapshot.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use trefoil_model::{OnConflict, Parts, Result, Rows, Stamp, TableId};

use super::waiting::key_hash;

/// To write a key again that came after so many is taken for a conflict.
const MAX_OWN_KEYS: usize = 100_000;

/// A transaction's snapshot, and the keys that it has written since.
pub(crate) struct Guard {
    pub read_at: Stamp,
    /// Each with the stamp of its last write.
    own_keys: Mutex<foldhash::HashMap<(TableId, u64), Stamp>>,
}

impl Guard {
    pub fn new(read_at: Stamp) -> Self {
        Self { read_at, own_keys: Mutex::default() }
    }

    /// The same rows, which their partitions refuse if any has changed since the transaction read or wrote it.
    pub(super) fn protect(&self, table: TableId, rows: Rows) -> Vec<Rows> {
        let OnConflict::Update(rules) = &rows.on_conflict else { return vec![rows] };
        let (own_keys, mut by_stamp) = (self.own_keys.lock(), BTreeMap::<_, Vec<_>>::new());
        for place @ (_, row) in rows.keys.rows() {
            let written = own_keys.get(&(table, key_hash(&rows, place)[0]));
            by_stamp.entry(*written.unwrap_or(&self.read_at)).or_default().push(row as u32);
        }
        let as_read = |(stamp, picked)| Rows {
            on_conflict: OnConflict::UpdateAsRead(stamp, rules.clone()),
            ..rows.select(picked)
        };
        by_stamp.into_iter().map(as_read).collect()
    }

    /// Takes note of rows that the transaction has written at this stamp.
    pub(super) fn note(&self, table: TableId, parts: &Parts, stamp: Stamp) -> Result<()> {
        let mut own_keys = self.own_keys.lock();
        for part in parts.iter() {
            let rows = part.decode()?;
            for key in rows.keys.rows().map(|place| (table, key_hash(&rows, place)[0])) {
                if own_keys.len() < MAX_OWN_KEYS || own_keys.contains_key(&key) {
                    own_keys.insert(key, stamp);
                }
            }
        }
        Ok(())
    }
}
