//! Tells apart the rows of a table that has a time and no key, such as a hypertable without a unique index.
//!
//! Each row is stored in a *lane*, which is its hidden tag. A writer has its own lanes, and puts its first row of each
//! instant in the first, its second in the second, and so on. So a partition has about as many series as one instant has rows.

use std::sync::LazyLock;

use foldhash::HashMap;
use parking_lot::Mutex;
use trefoil_model::{Error, ErrorKind, Keys, Rows, TableId, Tag, TagColumn};

use super::Load;

/// A writer that has counted more instants takes new lanes, and forgets the old ones.
const MOST_INSTANTS: usize = 100_000;
/// All writers do so once they have counted so many together.
const MOST_OF_ALL: usize = 1_000_000;

/// One writer's lanes in one table.
pub(super) struct Lanes {
    first: u64,
    /// How many it has used at each instant.
    used: HashMap<i64, u32>,
}

/// This process's, in each table.
static WRITERS: LazyLock<Mutex<HashMap<TableId, Lanes>>> = LazyLock::new(Mutex::default);

impl Lanes {
    fn new(first: u64) -> Self {
        Self { first, used: HashMap::default() }
    }

    /// The keys of the next rows, which have these times.
    fn keys(&mut self, times: &[i64]) -> Keys {
        let (mut codes, mut column) = (HashMap::default(), TagColumn::default());
        for same in times.chunk_by(i64::eq) {
            let used = self.used.entry(same[0]).or_default();
            for lane in *used..*used + same.len() as u32 {
                column.codes.push(*codes.entry(lane).or_insert_with(|| {
                    column
                        .dictionary
                        .push(Tag::Integer(self.first.wrapping_add(lane.into()) as i64));
                    column.dictionary.len() as u32 - 1
                }));
            }
            *used += same.len() as u32;
        }
        Keys::new(times, vec![column])
    }
}

/// The error for a row whose lane had a row already, as it may if this machine was resumed from an old image.
pub(super) fn taken(table: TableId) -> Error {
    WRITERS.lock().remove(&table);
    ErrorKind::Conflict
        .error("a row was given the place of a stored one")
        .with_hint("Send it again.")
}

impl Load {
    /// Gives rows their lanes. Those that a client has numbered get the same ones if it sends them again.
    pub(super) fn give_lanes(&mut self, rows: &mut Rows) {
        let times = rows.keys.times_of_rows();
        if let Some((client, row)) = self.attempt.and_then(|it| Some((it.client, it.first_row?))) {
            let first = client ^ row.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            rows.keys = self.lanes.get_or_insert_with(|| Lanes::new(first)).keys(&times);
            return;
        }
        rows.keys = trefoil_sql::off_the_reactor(times.len(), || {
            let mut writers = WRITERS.lock();
            if writers.values().map(|it| it.used.len()).sum::<usize>() > MOST_OF_ALL {
                writers.clear();
            }
            let lanes = writers.entry(self.id).or_insert_with(|| Lanes::new(rand::random()));
            if lanes.used.len() > MOST_INSTANTS {
                *lanes = Lanes::new(rand::random());
            }
            lanes.keys(&times)
        });
    }

    /// Has the replicas refuse any of these rows that would change a stored one.
    pub(super) fn guard_lanes(&self, rows: &mut Rows) {
        if !self.has_clients_keys() {
            let first = self.held.rows() as u32;
            rows.rounded.numbers = (first + 1..=first + rows.len() as u32).collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_one_instant_take_different_lanes_and_later_instants_the_same_again() {
        let mut lanes = Lanes::new(10);
        let mut of = |times: &[i64]| {
            let keys = lanes.keys(times);
            Vec::from_iter(keys.rows().map(|at| keys.tag(0, at).to_string())).join(" ")
        };
        assert_eq!(of(&[1, 1, 2, 1]), "10 11 10 12");
        assert_eq!(of(&[2, 3, 3]), "11 10 11");
    }
}
