//! Holds what the clients saw against the promises of transactions. A write to several partitions is one too.
//!
//! - A stamp has all of a write or none of it, in partitions and catalog alike.
//! - Nobody has set a guarded register between the stamp that it was read at and the commit.
//! - No serializable transaction has committed between the snapshot of another and that one's commit.
//! - After a forced recovery, a transaction that updates or defines is whole, or gone, or its table refuses queries.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_model::Stamp;

use super::{Answer, Cell, Checker, History, Write};

/// What a write relies on, and does besides leaving its receipts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terms {
    pub spares_registers: bool,
    /// The stamp since which its registers must not have been set.
    pub guard: Option<Stamp>,
    /// Its snapshot, if it is serializable. It has then read the whole table.
    pub serializable: Option<Stamp>,
}

/// Of a write that has been seen, the highest stamp that lacks some of it and the lowest that has some.
pub(super) type Bounds = (Stamp, Stamp);

impl Checker {
    /// Has the last audit read these cells at a stamp, whether or not a client has.
    pub fn audit_at(&self, cells: impl IntoIterator<Item = Cell>, stamp: Stamp) {
        self.0.lock().to_audit.extend(cells.into_iter().map(|cell| (cell, stamp)));
    }

    /// The writes from `first` on that are in only some of these cells.
    pub fn torn(&self, first: i64, receipts: &BTreeMap<Cell, BTreeSet<i64>>) -> Vec<i64> {
        let is_torn = |&(number, write): &(i64, &Write)| {
            let has = write.cells.iter().filter_map(|it| Some(receipts.get(it)?.contains(&number)));
            BTreeSet::from_iter(has).len() > 1
        };
        let History { writes, .. } = &*self.0.lock();
        (0..).zip(writes).skip(first as usize).filter(is_torn).map(|it| it.0).collect()
    }

    /// Notes that a forced recovery may have kept just a part of any write before this one.
    pub fn note_partial_before(&self, first: i64) {
        self.0.lock().whole_from = first;
    }
}

/// Judges the writes from `first` on, and returns how many of unknown outcome have been seen.
pub(super) fn check(writes: &[Write], first: i64, bounds: &[Bounds], answers: &[Answer]) -> u64 {
    let all = (0..).zip(writes.iter().zip(bounds)).skip(first as usize);
    let seen = Vec::from_iter(all.filter(|(_, (_, (_, having)))| *having < Stamp(i64::MAX)));
    for &(number, (write, &(lacking, having))) in &seen {
        for Answer { cell, stamp, node, content, .. } in answers {
            assert!(
                *stamp < having
                    || !write.cells.contains(cell)
                    || content.receipts.contains(&number),
                "a write is torn: {having} has some of {number}, and {cell:?} lacks it at {stamp}, on node {node}"
            );
        }
        for &(rival, (other, &(other_lacking, other_having))) in &seen {
            let came_since = |since: Option<Stamp>| {
                since.is_some_and(|it| it <= other_lacking) && other_having <= lacking
            };
            let shares_register = !other.terms.spares_registers
                && other.cells.iter().any(|it| *it != Cell::Catalog && write.cells.contains(it));
            assert!(
                !(shares_register && came_since(write.terms.guard)),
                "an update was lost: {number} was committed over {rival}, which it had not read"
            );
            assert!(
                !(other.terms.serializable.is_some() && came_since(write.terms.serializable)),
                "not serializable: {number} was committed after {rival}, which it had not read"
            );
        }
    }
    seen.iter().filter(|(_, (write, _))| write.acknowledged.is_none()).count() as u64
}

#[cfg(test)]
mod tests {
    use trefoil_model::NodeId;

    use super::super::Content;
    use super::*;

    const CELLS: [Cell; 2] = [Cell::Partition((0, 0)), Cell::Partition((0, 1))];

    /// Two writes go to both cells. Each answer is a cell, a stamp, and how many of the writes it has.
    fn judge(terms: [Terms; 2], answers: &[(usize, i64, i64)]) {
        let checker = Checker::default();
        terms.into_iter().for_each(|terms| _ = checker.sent_on(terms, CELLS.into()));
        for &(cell, stamp, writes) in answers {
            let content = Content { receipts: (0..writes).collect(), register: (0..writes).last() };
            let (cell, stamp) = (CELLS[cell], Stamp(stamp));
            checker.answered(Answer { cell, stamp, began: None, node: NodeId(1), content });
        }
        checker.finish();
    }

    const ONE_BY_ONE: [(usize, i64, i64); 4] = [(0, 1, 0), (0, 2, 1), (0, 3, 2), (1, 3, 2)];

    fn guarded(since: i64) -> Terms {
        Terms { guard: Some(Stamp(since)), ..Terms::default() }
    }

    fn serializable(since: i64) -> Terms {
        Terms { serializable: Some(Stamp(since)), ..Terms::default() }
    }

    #[test]
    fn transactions_that_have_read_what_came_before_them_pass() {
        judge([guarded(1), guarded(2)], &ONE_BY_ONE);
        judge([serializable(1), serializable(2)], &ONE_BY_ONE);
        judge([Terms::default(), serializable(1)], &ONE_BY_ONE);
    }

    #[test]
    #[should_panic(expected = "a write is torn")]
    fn a_stamp_that_has_half_of_a_write_fails() {
        judge([Terms::default(); 2], &[(0, 2, 1), (1, 2, 0)]);
    }

    #[test]
    #[should_panic(expected = "an update was lost")]
    fn a_commit_over_a_register_that_was_set_since_it_was_read_fails() {
        judge([Terms::default(), guarded(1)], &ONE_BY_ONE);
    }

    #[test]
    #[should_panic(expected = "not serializable")]
    fn two_serializable_commits_from_one_snapshot_fail() {
        judge([serializable(1), serializable(1)], &ONE_BY_ONE);
    }
}
