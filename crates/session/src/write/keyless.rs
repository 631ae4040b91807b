//! Gives the rows of a table without a primary key the key that they are stored under: a tag that names their
//! writer, and a time that it counts up.
//!
//! That happens once, before they are sent. So a write that a node sends again duplicates nothing.

use std::sync::LazyLock;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use trefoil_cluster::require_on;
use trefoil_model::{Attempt, Keys, Privilege, Rows, Stamp, TableId, Tag, TagColumn};

use super::Load;

/// The time from one row to the next. Replicas cut their segments by time, and one window has room for 3e11 rows.
const STEP_MICROS: i64 = 1000;
const MOST_ROWS: u64 = 300_000_000_000;
/// A name is not used for longer, so that a machine which is resumed from an old image repeats no key.
const NAME_LIFE: Duration = Duration::from_secs(10);
const MAX_TABLES: usize = 10_000;

/// This process, as the writer of one table.
struct Writer {
    name: u64,
    named: Stamp,
    rows: u64,
}

static WRITERS: LazyLock<Mutex<HashMap<TableId, Writer>>> = LazyLock::new(Mutex::default);

/// The writer's name, and the number of the first of so many rows that are written at about `now`.
pub(super) fn reserve(table: TableId, rows: usize, now: Stamp) -> (u64, u64) {
    let mut writers = WRITERS.lock();
    if writers.len() > MAX_TABLES {
        writers.clear();
    }
    let fresh = |rows| Writer { name: rand::random::<u64>() ^ now.0 as u64, named: now, rows };
    let writer = writers.entry(table).or_insert_with(|| fresh(0));
    if writer.named.plus(NAME_LIFE) < now {
        *writer = fresh(writer.rows);
    }
    writer.rows += rows as u64;
    (writer.name, writer.rows - rows as u64)
}

/// Gives rows their keys.
pub(super) fn number(rows: &mut Rows, (writer, first): (u64, u64)) {
    let time = |row| (first.wrapping_add(row) % MOST_ROWS) as i64 * STEP_MICROS;
    let name =
        TagColumn { dictionary: vec![Tag::Integer(writer as i64)], codes: vec![0; rows.len()] };
    rows.keys = Keys::new(&Vec::from_iter((0..rows.len() as u64).map(time)), vec![name]);
}

impl Load {
    /// An attempt under a name that only its user can come by. So it can neither take the keys of another's rows, nor
    /// call off another's attempts.
    pub(super) fn own_attempt(&self, attempt: Attempt) -> Attempt {
        // The same rows may be sent again through a node of 0.2.0, which takes the digits as they are.
        if !self.snapshot.catalog.has_format_17() {
            return attempt;
        }
        let parts = [self.client.user_id.0, attempt.client].map(u64::to_le_bytes);
        let digest = Sha256::digest(parts.as_flattened());
        let name = digest[..8].try_into().expect("these are eight bytes");
        Attempt { client: u64::from_le_bytes(name), ..attempt }
    }

    /// Whether the client chooses its rows' keys, and so can send them twice.
    pub(super) fn has_clients_keys(&self) -> bool {
        self.is_keyless() && self.attempt.is_some_and(|it| it.first_row.is_some())
    }

    /// Whether rows that it sends a second time must leave the stored ones as they are.
    pub(super) fn may_only_append(&self) -> bool {
        let update =
            || require_on(&self.snapshot.catalog, &self.client, &self.table, Privilege::Update);
        self.has_clients_keys() && !matches!(update(), Ok(None))
    }
}
