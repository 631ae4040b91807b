//! Keeps a `REPEATABLE READ` transaction from overwriting what others have saved since its snapshot.

use parking_lot::Mutex;
use trefoil_model::{OnConflict, Rows, Stamp, TableId};

/// To write a key again that came after so many is taken for a conflict.
const MAX_OWN_KEYS: usize = 100_000;

/// A transaction's snapshot, and the keys that it has written since.
pub(crate) struct Guard {
    pub(super) read_at: Stamp,
    own_keys: Mutex<foldhash::HashSet<(TableId, u64)>>,
}

impl Guard {
    pub fn new(read_at: Stamp) -> Self {
        Self { read_at, own_keys: Mutex::default() }
    }

    /// Has the partitions refuse `rows` if any has changed. Takes out and returns those that the transaction has changed itself.
    pub(super) fn protect(&self, table: TableId, rows: &mut Rows) -> Option<Rows> {
        let OnConflict::Update(rules) = rows.on_conflict.clone() else { return None };
        let (mut own_keys, mut new, mut own) = (self.own_keys.lock(), Vec::new(), Vec::new());
        for place @ (_, row) in rows.keys.rows() {
            let key = (table, super::deferred::key_hash(rows, place)[0]);
            let is_new = match own_keys.len() < MAX_OWN_KEYS {
                true => own_keys.insert(key),
                false => !own_keys.contains(&key),
            };
            if is_new { &mut new } else { &mut own }.push(row as u32);
        }
        let own = (!own.is_empty()).then(|| rows.select(own));
        if own.is_some() {
            *rows = rows.select(new);
        }
        rows.on_conflict = OnConflict::UpdateAsRead(self.read_at, rules);
        own
    }

    /// After a failure, the keys that it has noted may not have been written.
    pub fn forget(&self) {
        self.own_keys.lock().clear();
    }
}
