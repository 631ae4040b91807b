//! Refuses two different readings of one series at a time that comes from `now()`, or from one statement's
//! `clock_timestamp()`. Such a time is known by its value, however it has reached the statement, or by having been [computed](super::computed_times).
//!
//! Those clocks stand still, so the second reading would silently replace the first. Within a batch, the values are
//! compared here. A row whose key an earlier batch has had is marked like a [rounded](trefoil_model::Rounded) one,
//! so the transaction judges it by what that key holds after any deletions and rollbacks.
//!
//! Every write that gives a reading its key leaves that key here, also one whose own rows are not checked.

use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use datafusion::common::ScalarValue;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use trefoil_model::{Error, ErrorKind, Rows, Table, TableId, Tag};

use super::ComputedTimes;
use super::keys::{KeyHash, key_hash};

const MILLISECOND: i64 = 1000;
const SECOND: i64 = 1000 * MILLISECOND;
/// Once a transaction has dated more rows than this, every later one is judged.
const MOST_KEYS: usize = 200_000;

/// The keys that a transaction's earlier batches have dated by its clocks. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct DatedKeys(Arc<Mutex<HashSet<u64>>>);

/// One load's rows that are dated by those clocks.
pub(super) struct Ties {
    /// If not, it only notes their keys. That is for a load with a rule of its own for duplicates.
    pub refuses: bool,
    now: i64,
    /// The microseconds within their seconds of the times that the clocks have shown to its statements.
    fractions: Vec<i64>,
    /// The places among the table's tags of those that are times.
    time_tags: Vec<usize>,
    earlier: DatedKeys,
    /// Tells its table's keys from another's.
    table: u64,
    /// The keys of this batch, each with a hash of its values.
    values: HashMap<KeyHash, u64>,
    /// The numbers of this batch's rows that it has marked, ascending.
    marked: Vec<u32>,
}

impl Ties {
    pub fn new(earlier: DatedKeys, table: TableId, time_tags: Vec<usize>, now: i64) -> Self {
        let (fractions, values, marked) = Default::default();
        let mut ties = Self {
            refuses: false,
            now,
            fractions,
            time_tags,
            earlier,
            table: table.0,
            values,
            marked,
        };
        ties.note_time(now);
        ties
    }

    /// Takes note of a statement's own time.
    pub fn note_time(&mut self, time: i64) {
        // Whole milliseconds are what most sources send.
        if let (Err(place), 1..) =
            (self.fractions.binary_search(&(time % SECOND)), time % MILLISECOND)
        {
            self.fractions.insert(place, time % SECOND);
        }
    }

    /// Checks and marks the rows that follow the `first` of their batch. Fails with the place among them of a second reading.
    pub fn check(
        &mut self,
        rows: &mut Rows,
        first: usize,
        computed: &ComputedTimes,
    ) -> Result<(), usize> {
        let computed = computed.0.lock();
        // A statement may have moved the time by whole seconds, and a driver may have cut it to milliseconds.
        let is_dated = |time: &i64| {
            time.abs_diff(self.now) < MILLISECOND as u64
                || self.fractions.binary_search(&time.rem_euclid(SECOND)).is_ok()
                || computed.contains(time)
        };
        if self.time_tags.is_empty() && !rows.keys.times.iter().any(is_dated) {
            return Ok(());
        }
        let has_dated_key = |&place: &(usize, usize)| {
            let is_dated_tag = |&tag: &usize| matches!(rows.keys.tag(tag, place), Tag::Integer(time) if is_dated(time));
            is_dated(&rows.keys.times[place.0]) || self.time_tags.iter().any(is_dated_tag)
        };
        let (mut earlier, mut suspects) = (self.earlier.0.lock(), Vec::new());
        // A key has another hash once a tag has been added, so the set also notes how many tags its keys had.
        let (tags, table) = (rows.keys.tags.len(), self.table);
        let sign = |tags: usize| foldhash::quality::FixedState::default().hash_one((table, tags));
        let has_gained_tags = (0..tags).any(|fewer| earlier.contains(&sign(fewer)));
        earlier.insert(sign(tags));
        for place @ (_, row) in rows.keys.rows().filter(has_dated_key) {
            let (key, values) = (key_hash(rows, place), hash_of_values(rows, row));
            let first_values = *self.values.entry(key).or_insert(values);
            if !self.refuses {
                continue;
            } else if first_values != values {
                return Err(row);
            } else if has_gained_tags
                || earlier.len() >= MOST_KEYS
                || earlier.contains(&(key[0] ^ self.table))
            {
                suspects.push(row);
            }
        }
        for row in suspects {
            let (number, count) = ((first + row + 1) as u32, rows.len());
            rows.rounded.numbers.resize(count, 0);
            rows.rounded.numbers[row] = number;
            self.marked.push(number);
        }
        Ok(())
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.values.capacity() * size_of::<(KeyHash, u64)>() + size_of_val(&self.marked[..])
    }

    /// Leaves the batch's keys to those that follow. Returns the numbers of its marked rows.
    pub fn end_batch(&mut self) -> Vec<u32> {
        if !self.values.is_empty() {
            let (mut earlier, keys) = (self.earlier.0.lock(), std::mem::take(&mut self.values));
            let room = MOST_KEYS.saturating_sub(earlier.len());
            let new = keys.into_keys().map(|key| key[0] ^ self.table);
            let new = Vec::from_iter(new.filter(|key| !earlier.contains(key)).take(room));
            earlier.extend(new);
        }
        std::mem::take(&mut self.marked)
    }
}

/// The places among a table's tags of those that are times.
pub(super) fn time_tags(table: &Table) -> Vec<usize> {
    let is_time = |&at: &usize| table.converted(at).is_some_and(|ty| ty.name.starts_with("time"));
    Vec::from_iter(
        table.tags.iter().enumerate().filter(|(_, at)| is_time(at)).map(|(place, _)| place),
    )
}

fn hash_of_values(rows: &Rows, row: usize) -> u64 {
    let mut hasher = foldhash::quality::FixedState::default().build_hasher();
    for array in &rows.values {
        ScalarValue::try_from_array(array, row).ok().hash(&mut hasher);
    }
    hasher.finish()
}

/// The error for the second reading.
pub(super) fn tie() -> Error {
    ErrorKind::DuplicateKey
        .error(
            "it would replace a reading of its series to which the clock has given the same time",
        )
        .with_hint(
            "now() stands still in a transaction, and clock_timestamp() in a statement. Give each \
             reading its own time, or write ON CONFLICT.",
        )
}

#[cfg(test)]
mod tests {
    use arrow::array::Float64Array;
    use trefoil_model::{Keys, TagColumn};

    use super::*;

    const NOW: i64 = 100 * SECOND + 123_456;

    /// Each with its time, its series and its value.
    fn rows(all: &[(i64, u32, f64)]) -> Rows {
        let dictionary = vec![Tag::Integer(0), Tag::Integer(1)];
        let tag = TagColumn { dictionary, codes: all.iter().map(|it| it.1).collect() };
        let keys = Keys::new(&Vec::from_iter(all.iter().map(|it| it.0)), vec![tag]);
        Rows::new(keys, vec![Arc::new(Float64Array::from_iter_values(all.iter().map(|it| it.2)))])
    }

    fn refusing(earlier: &DatedKeys, table: u64) -> Ties {
        Ties { refuses: true, ..Ties::new(earlier.clone(), TableId(table), Vec::new(), NOW) }
    }

    #[test]
    fn a_batch_may_give_a_key_two_values_except_at_the_clocks_time() {
        for (all, outcome) in [
            ([(NOW, 0, 1.0), (NOW, 0, 2.0)], Err(1)),
            ([(NOW, 0, 1.0), (NOW, 0, 1.0)], Ok(())),
            ([(NOW, 0, 1.0), (NOW, 1, 2.0)], Ok(())),
            ([(NOW - 60 * SECOND, 0, 1.0), (NOW - 60 * SECOND, 0, 2.0)], Err(1)),
            ([(NOW - 456, 0, 1.0), (NOW - 456, 0, 2.0)], Err(1)),
            ([(100 * SECOND, 0, 1.0), (100 * SECOND, 0, 2.0)], Ok(())),
        ] {
            let mut ties = refusing(&DatedKeys::default(), 1);
            assert_eq!(
                ties.check(&mut rows(&all), 0, &ComputedTimes::default()),
                outcome,
                "{all:?}"
            );
        }
    }

    #[test]
    fn a_key_that_an_earlier_statement_has_dated_in_the_same_table_is_marked() {
        let earlier = DatedKeys::default();
        let write = |table, mut rows: Rows| {
            let mut ties = refusing(&earlier, table);
            ties.check(&mut rows, 10, &ComputedTimes::default()).unwrap();
            (ties.end_batch(), rows.rounded.numbers)
        };
        assert_eq!(write(1, rows(&[(NOW, 0, 1.0)])), (vec![], vec![]));
        assert_eq!(write(2, rows(&[(NOW, 0, 1.0)])), (vec![], vec![]));
        assert_eq!(write(1, rows(&[(NOW, 1, 2.0), (NOW, 0, 2.0)])), (vec![12], vec![0, 12]));
    }
}
