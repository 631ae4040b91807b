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
/// A name is not used after such a pause, so that a machine which is resumed from an old image repeats no key.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// Nor for more rows, so that they spread over the shards, and no name sees its numbers start over. Each name is a series.
const NAME_ROWS: u64 = 1_000_000;
const MAX_TABLES: usize = 10_000;

/// This process, as the writer of one table.
struct Writer {
    name: u64,
    last_write: Stamp,
    /// The number of the first row under that name.
    first: u64,
    rows: u64,
}

static WRITERS: LazyLock<Mutex<HashMap<TableId, Writer>>> = LazyLock::new(Mutex::default);

/// The writer's name, and the number of the first of so many rows that are written at about `now`.
pub(super) fn reserve(table: TableId, rows: usize, now: Stamp) -> (u64, u64) {
    let mut writers = WRITERS.lock();
    if writers.len() > MAX_TABLES {
        writers.clear();
    }
    let fresh = |rows| Writer {
        name: rand::random::<u64>() ^ now.0 as u64,
        last_write: now,
        first: rows,
        rows,
    };
    let writer = writers.entry(table).or_insert_with(|| fresh(0));
    if writer.last_write.plus(LONGEST_PAUSE) < now || writer.rows - writer.first >= NAME_ROWS {
        *writer = fresh(writer.rows);
    }
    writer.last_write = writer.last_write.max(now);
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// How many names a thousand writes take.
    fn names(table: u64, rows: usize, seconds_apart: i64) -> usize {
        let write = |nth| reserve(TableId(table), rows, Stamp(nth * seconds_apart * 1_000_000)).0;
        BTreeSet::from_iter((0..1000).map(write)).len()
    }

    #[test]
    fn a_steady_writer_takes_one_series_for_a_million_rows() {
        assert_eq!([names(u64::MAX, 1, 5), names(u64::MAX - 1, 5000, 5)], [1, 5]);
    }

    #[test]
    #[should_panic(expected = "a series for each write")]
    fn so_does_one_that_writes_once_a_minute() {
        assert!(names(u64::MAX - 2, 1, 60) < 1000, "a series for each write");
    }
}
