use std::collections::BTreeSet;

use trefoil_model::{Fence, LogIndex, NodeId, Term, Threshold, format};

use super::*;
use crate::example::{TABLE, at, catalog_with_windows, create_table, open_window_of};
use crate::{Change, Footprint, Partition, Phase, WriteWatermarks};

/// Table 1 has the partitions 2 and 3, and keeps rows for a minute. Table 4 has partition 5.
const OTHER_TABLE: TableId = TableId(4);

struct Example {
    catalog: Catalog,
    partitions: Vec<Arc<Partition>>,
}

fn transaction(began: i64) -> TransactionId {
    TransactionId { began: at(began), node: NodeId(1) }
}

fn commit(record: &CommitRecord, deadline: i64) -> TransactionStep {
    TransactionStep::Commit {
        record: record.clone().into(),
        deadline: at(deadline),
        defines: false,
    }
}

impl Example {
    fn new() -> Self {
        let mut catalog = catalog_with_windows(2);
        for change in [create_table("other", 1, None), open_window_of(OTHER_TABLE, 0)] {
            catalog.apply(Stamp(0), &change).unwrap();
        }
        Self { partitions: catalog.partitions().cloned().collect(), catalog }
    }

    /// Two blind parts in each of these partitions.
    fn record(&self, began: i64, partitions: &[usize]) -> CommitRecord {
        let share = |&nth: &usize| Share {
            partition: self.partitions[nth].key(),
            parts: [0, 2].into_iter().collect(),
            logged: LogIndex(7),
            footprints: vec![Footprint {
                times: self.partitions[nth].time.into(),
                ..Footprint::default()
            }],
            may_add_tags: false,
            must_stay_whole: true,
        };
        let shares = partitions.iter().map(share).collect();
        CommitRecord {
            transaction: transaction(began),
            shares,
            premises: vec![],
            serializable: None,
        }
    }

    /// Applies a change, and checks what must hold after every one.
    fn change(&mut self, second: i64, change: Change) -> Result<(), ErrorKind> {
        let before = self.catalog.clone();
        let outcome = self.catalog.apply(at(second), &change);
        let catalog = &self.catalog;
        assert!(outcome.is_ok() || *catalog == before, "a refused change has had an effect");
        if catalog.revision() == before.revision() {
            assert_eq!((catalog.outline(), &catalog.tables), (before.outline(), &before.tables));
        }
        for (id, queue) in catalog.transactions.unpublished.iter() {
            assert_eq!(catalog.partition(queue.partition).map(|it| it.id), Some(*id));
            assert!(queue.commits.is_sorted_by(|one, next| one.stamp < next.stamp));
            assert!(queue.commits.last().is_some_and(|it| it.stamp <= catalog.changed));
            let is_kept =
                |it: &Arc<Unpublished>| catalog.is_alive(it.staged.transaction, at(second));
            assert!(queue.commits.iter().all(is_kept));
        }
        let mut counted_on = catalog.transactions.counted_on.values().flat_map(|it| it.keys());
        assert!(counted_on.all(|&key| catalog.partition(key).is_some()));
        assert!(catalog.transactions.serializable.keys().all(|it| catalog.tables.contains_key(it)));
        outcome.map_err(|error| error.kind)
    }

    fn step(&mut self, second: i64, step: TransactionStep) -> Result<(), ErrorKind> {
        self.change(second, Change::Transactions(vec![(at(second), step)]))
    }

    fn commit(&mut self, second: i64, record: &CommitRecord) -> Result<(), ErrorKind> {
        self.step(second, commit(record, second + 10))
    }

    fn publish(&mut self, second: i64, nth: usize, up_to: i64) {
        let stamps = [(self.partitions[nth].id, at(up_to))].into();
        self.step(second, TransactionStep::Published(stamps)).unwrap();
    }

    fn seal(&mut self, second: i64, nth: usize) {
        let (partition, fence) =
            (self.partitions[nth].clone(), Fence { index: LogIndex(9), term: Term(1) });
        let both = vec![partition.to_closing(), partition.to_sealed(fence)];
        self.change(second, Change::Transitions(both)).unwrap();
    }

    fn unpublished(&self) -> Vec<Vec<Stamp>> {
        let of = |it: &Arc<Partition>| self.catalog.unpublished(it.id).map(|it| it.stamp).collect();
        self.partitions.iter().map(of).collect()
    }

    fn phase(&self, nth: usize) -> Phase {
        self.catalog.partition(self.partitions[nth].key()).unwrap().phase
    }
}

#[test]
fn each_partition_lists_a_commit_until_it_has_published_it() {
    let mut it = Example::new();
    it.commit(2, &it.record(1, &[0, 2])).unwrap();
    it.commit(4, &it.record(3, &[0])).unwrap();
    assert_eq!(it.unpublished(), [vec![at(2), at(4)], vec![], vec![at(2)]]);
    it.publish(5, 0, 3);
    assert_eq!(it.unpublished(), [vec![at(4)], vec![], vec![at(2)]]);
    it.publish(6, 2, 2);
    assert_eq!(Vec::from_iter(it.catalog.partitions_to_publish()), [it.partitions[0].key()]);
}

#[test]
fn only_a_commit_that_reopens_a_partition_makes_a_revision() {
    let mut it = Example::new();
    it.seal(1, 1);
    let sealed = it.catalog.revision();
    it.commit(3, &it.record(2, &[0])).unwrap();
    it.publish(4, 0, 3);
    assert_eq!((it.catalog.revision(), it.catalog.version), (sealed, sealed.version + 2));

    it.commit(6, &it.record(5, &[0, 1])).unwrap();
    assert_eq!(it.catalog.revision(), Revision { version: it.catalog.version, stamp: at(6) });
    assert_eq!(it.phase(1), Phase::Open { since: at(6) });
    // The seal's fence was placed before the commit.
    it.seal(7, 1);
    assert_eq!(it.phase(1), Phase::Open { since: at(6) });
}

#[test]
fn an_attempt_has_one_outcome_whichever_copy_or_withdrawal_comes_when() {
    let record = Example::new().record(1, &[0]);
    let attempt = Attempt { transaction: record.transaction, deadline: at(10) };
    let (copy, withdraw) = (commit(&record, 10), TransactionStep::Withdraw(attempt));
    for (steps, outcome) in [
        (vec![(2, &copy), (3, &copy)], Some(Outcome::Committed(at(2)))),
        (vec![(10, &copy), (70, &withdraw)], Some(Outcome::Committed(at(10)))),
        (vec![(2, &withdraw), (3, &copy)], Some(Outcome::Withdrawn)),
        (vec![(11, &copy)], None),
        (vec![(11, &copy), (12, &withdraw)], Some(Outcome::Withdrawn)),
    ] {
        let mut it = Example::new();
        steps.iter().for_each(|&(second, step)| _ = it.step(second, step.clone()));
        assert_eq!(it.catalog.outcome(attempt), outcome, "{steps:?}");
        let commits = usize::from(matches!(outcome, Some(Outcome::Committed(_))));
        assert_eq!(it.unpublished()[0].len(), commits, "{steps:?}");
    }
}

#[test]
fn a_commit_that_has_been_forgotten_is_not_taken_for_withdrawn() {
    let mut it = Example::new();
    let record = it.record(1, &[2]);
    let attempt = Attempt { transaction: record.transaction, deadline: at(10) };
    it.step(2, commit(&record, 10)).unwrap();
    it.publish(3, 2, 2);
    assert_eq!(
        [70, 72].map(|second| it.catalog.has_transactions_to_forget(at(second))),
        [false, true]
    );
    it.change(72, Change::Transactions(Vec::new())).unwrap();
    it.step(73, TransactionStep::Withdraw(attempt)).unwrap();
    assert_eq!(it.catalog.outcome(attempt), None);
    assert_eq!(it.step(74, commit(&record, 10)), Err(ErrorKind::Unavailable));
    assert_eq!(Transactions { revision: None, ..it.catalog.transactions }, Transactions::default());
}

#[test]
fn a_transaction_commits_only_within_a_lease_that_has_never_lapsed() {
    for (renewals, second, is_alive) in [
        (&[][..], 601, true),
        (&[], 602, false),
        (&[500], 1100, true),
        (&[500], 1101, false),
        (&[500, 1000], 1600, true),
        (&[602], 603, false),
        (&[500, 1101], 1102, false),
    ] {
        let mut it = Example::new();
        renewals.iter().for_each(|&at| _ = it.step(at, TransactionStep::Renew(transaction(1))));
        assert_eq!(it.catalog.is_alive(transaction(1), at(second)), is_alive, "{renewals:?}");
        let expected = is_alive.then_some(()).ok_or(ErrorKind::Conflict);
        assert_eq!(it.commit(second, &it.record(1, &[2])), expected, "{renewals:?}");
    }
}

#[test]
fn a_leader_with_an_old_stamp_and_a_late_catalog_keeps_the_parts_of_a_later_commit() {
    let mut it = Example::new();
    it.step(500, TransactionStep::Renew(transaction(1))).unwrap();
    it.commit(1000, &it.record(1, &[2])).unwrap();
    it.change(2000, Change::Transactions(Vec::new())).unwrap();
    assert!(it.catalog.transactions.leases.is_empty());
    assert!(it.catalog.is_alive(transaction(1), at(999)));
    it.publish(2001, 2, 1000);
    assert!(!it.catalog.is_alive(transaction(1), at(2002)));
}

#[test]
fn a_commit_is_refused_whole_for_what_has_happened_since_its_statements() {
    type Edit = fn(&mut CommitRecord);
    let (none, deletes): (Edit, Edit) = (|_| {}, |it| it.shares[1].footprints[0].deletes = true);
    let began_later: Edit = |it| it.transaction.began = at(63);
    let read_earlier: Edit = |it| {
        it.transaction.began = at(63);
        it.shares[0].footprints[0].read = Some(at(1));
    };
    for (change, edit, outcome) in [
        (Change::DropTable(TABLE), none, Err(ErrorKind::UndefinedTable)),
        (Change::Expire, none, Err(crate::window_has_expired().kind)),
        (Change::Expire, deletes, Ok(())),
        (Change::Recover, none, Err(ErrorKind::Conflict)),
        (Change::Recover, began_later, Ok(())),
        (Change::Recover, read_earlier, Err(ErrorKind::Conflict)),
    ] {
        let mut it = Example::new();
        let mut record = it.record(1, &[2, 0]);
        edit(&mut record);
        it.change(62, change.clone()).unwrap();
        assert_eq!(it.commit(64, &record), outcome, "{change:?}");
    }
}

#[test]
fn rows_and_definitions_commit_together_or_not_at_all() {
    for (name, outcome) in [("new", Ok(())), ("other", Err(ErrorKind::DuplicateTable))] {
        let mut it = Example::new();
        let rows = Change::Transactions(vec![(at(2), commit(&it.record(1, &[0]), 10))]);
        let both = Change::Together(vec![rows, create_table(name, 1, None)]);
        assert_eq!(it.change(2, both), outcome);
        assert_eq!(it.unpublished()[0].len(), usize::from(outcome.is_ok()));
    }
}

#[test]
fn a_serializable_commit_fails_if_another_has_changed_a_table_that_it_read() {
    for (other_is_serializable, snapshot, read, outcome) in [
        (true, 2, TABLE, Err(ErrorKind::Conflict)),
        (true, 4, TABLE, Ok(())),
        (true, 2, OTHER_TABLE, Ok(())),
        (false, 2, TABLE, Ok(())),
    ] {
        let mut it = Example::new();
        let serializable = other_is_serializable.then(|| (at(1), Vec::new()));
        it.commit(3, &CommitRecord { serializable, ..it.record(1, &[0]) }).unwrap();
        let serializable = Some((at(snapshot), vec![read]));
        assert_eq!(it.commit(6, &CommitRecord { serializable, ..it.record(5, &[2]) }), outcome);
    }
    let mut it = Example::new();
    it.change(3, Change::DropTable(TABLE)).unwrap();
    let record = CommitRecord { serializable: Some((at(2), vec![TABLE])), ..it.record(2, &[2]) };
    assert_eq!(it.commit(4, &record), Err(ErrorKind::Conflict));
}

#[test]
fn commits_stay_listed_in_the_trash_and_go_with_their_table() {
    let mut it = Example::new();
    let record = CommitRecord { serializable: Some((at(1), vec![])), ..it.record(1, &[0, 1]) };
    it.commit(2, &record).unwrap();
    it.publish(3, 1, 2);
    it.change(4, Change::DropTable(TABLE)).unwrap();
    assert_eq!(it.unpublished()[0], [at(2)]);
    it.change(100_000, Change::Expire).unwrap();
    it.change(100_001, Change::Transactions(Vec::new())).unwrap();
    assert_eq!(Transactions { revision: None, ..it.catalog.transactions }, Transactions::default());
}

/// What happens to the guarded partition around its check, which is at stamp 15.
#[derive(Debug)]
enum Write {
    Plain(i64),
    Commit(i64, &'static [u64]),
    /// It shares its entry of the log with the guarded commit.
    Pending(i64, &'static [u64]),
    NewLeader(i64),
}

#[test]
fn a_guard_holds_unless_a_write_since_its_check_may_have_one_of_its_keys() {
    use Write::*;
    let it = Example::new();
    let (id, record) = (it.partitions[0].id, it.record(0, &[0]));
    // The outcomes are for the key 1, for unknown keys, and for the whole table.
    for (writes, expected) in [
        (vec![Plain(10), Commit(15, &[1])], [true, true, true]),
        (vec![Plain(20)], [false; 3]),
        (vec![NewLeader(20)], [false; 3]),
        (vec![Commit(20, &[])], [false; 3]),
        (vec![Commit(20, &[3, 1, 2])], [false; 3]),
        (vec![Pending(20, &[1])], [false; 3]),
        (vec![Plain(10), Commit(20, &[2]), Pending(30, &[3])], [true, false, false]),
        (vec![Commit(20, &[1]), Commit(30, &[2])], [false; 3]),
        (vec![Plain(20), Commit(30, &[2])], [false; 3]),
        (vec![Commit(20, &[2]), Plain(30)], [false; 3]),
        (vec![NewLeader(20), Commit(30, &[2])], [false; 3]),
    ] {
        let (mut watermarks, mut recent) = (WriteWatermarks::default(), RecentCommits::default());
        for write in &writes {
            match *write {
                Plain(stamp) => {
                    let stamped = crate::Stamped { partition: id, may_add_tags: false };
                    watermarks.note_writes(Stamp(stamp), &[(Some(stamped), 1)]);
                }
                Commit(stamp, keys) | Pending(stamp, keys) => {
                    recent.note(Stamp(stamp), &record, [(id, keys.to_vec())].into(), &watermarks);
                    if matches!(write, Commit(..)) {
                        watermarks.note_commit(Stamp(stamp), &record);
                        recent.clear_pending();
                    }
                }
                NewLeader(stamp) => watermarks = WriteWatermarks::above(Stamp(stamp)),
            }
        }
        let unknown = Guards { checked: Stamp(15), partitions: vec![id], ..Guards::default() };
        let keyed = Guards { keys: [(id, vec![1])].into(), ..unknown.clone() };
        let whole = Guards { partitions: vec![], tables: vec![TABLE], ..keyed.clone() };
        let found =
            [keyed, unknown, whole].map(|guards| recent.allow(&guards, &it.catalog, &watermarks));
        assert_eq!(found, expected, "{writes:?}");
    }
}

#[test]
fn a_copy_of_the_watermarks_has_every_partition_of_a_commit() {
    let it = Example::new();
    let (mut leader, mut copy) = (WriteWatermarks::default(), WriteWatermarks::default());
    let mut record = it.record(0, &[0, 1, 2]);
    record.shares[1].may_add_tags = true;
    leader.note_commit(Stamp(10), &record);
    leader.note_commit(Stamp(20), &it.record(0, &[0]));
    copy.absorb(leader.since(Stamp(0)));
    let of = |nth: usize| {
        let id = it.partitions[nth].id;
        (copy.threshold(id, Stamp(99)), copy.tags_threshold(id, Stamp(99)))
    };
    let (write, none) = (|stamp| Threshold::Write(Stamp(stamp)), Threshold::Stamp(Stamp(0)));
    assert_eq!([0, 1, 2].map(of), [(write(20), none), (write(10), write(10)), (write(10), none)]);
}

#[test]
fn a_survivor_lacks_a_commit_only_if_the_rest_of_it_would_show_a_state_that_never_was() {
    let survivor = |last_write, numbers: &[u32]| SurvivingWrites {
        last_write: at(last_write),
        staged: [(transaction(1), BTreeSet::from_iter(numbers.iter().copied()))].into(),
        ..SurvivingWrites::default()
    };
    for (partitions, rewrites, defines, is_published, writes, lacks) in [
        (&[0, 2][..], true, false, true, survivor(2, &[]), false),
        (&[0, 2], true, false, true, survivor(1, &[0, 1, 2]), true),
        (&[0, 2], true, false, false, survivor(2, &[]), false),
        (&[0, 2], true, false, false, survivor(1, &[0, 2]), false),
        (&[0, 2], true, false, false, survivor(1, &[0, 1]), true),
        (&[0, 2], false, false, true, survivor(1, &[]), false),
        (&[0], true, false, true, survivor(1, &[]), false),
        (&[0], false, true, true, survivor(1, &[]), true),
    ] {
        let mut it = Example::new();
        let mut record = it.record(1, partitions);
        // As a coordinator of the previous release sends it.
        record.shares.iter_mut().for_each(|it| it.must_stay_whole = false);
        record.shares.last_mut().unwrap().must_stay_whole = rewrites;
        let step = TransactionStep::Commit { record: record.into(), deadline: at(9), defines };
        it.step(2, step).unwrap();
        is_published.then(|| it.publish(3, 0, 2));
        let found = it.catalog.lacks_a_commit(it.partitions[0].key(), &writes);
        assert_eq!(
            found, lacks,
            "{partitions:?}, {rewrites}, {defines}, {is_published}, {writes:?}"
        );
    }
}

#[test]
fn a_lost_share_tears_a_commit_only_if_another_share_or_a_definition_may_survive() {
    let up_to = |second| SurvivingWrites { last_write: at(second), ..SurvivingWrites::default() };
    let published = SurvivingWrites { last_commits: [(TABLE, at(3))].into(), ..up_to(3) };
    let staged = SurvivingWrites { staged: [(transaction(2), [0, 2].into())].into(), ..up_to(1) };
    for format in [format::PREVIOUS, format::VERSION] {
        for (own, other, defines, is_torn) in [
            (up_to(1), &published, false, true),
            (up_to(1), &staged, false, true),
            (up_to(1), &up_to(1), false, false),
            (up_to(1), &up_to(1), true, true),
            (up_to(3), &published, true, false),
        ] {
            let mut it = Example::new();
            it.catalog.format = format;
            let record = it.record(2, &[0, 2]).into();
            let step = TransactionStep::Commit { record, deadline: at(9), defines };
            let definition = defines.then(|| create_table("new", 1, None));
            let changes = [Change::Transactions(vec![(at(3), step)])].into_iter().chain(definition);
            let changes = Vec::from_iter(changes);
            it.change(3, if defines { Change::Together(changes) } else { changes[0].clone() })
                .unwrap();
            it.publish(4, 0, 3);
            // Only format 20 can tell that this is no part of the commit.
            if format == format::VERSION {
                it.change(5, create_table("later", 1, None)).unwrap();
            }
            let surviving = it.catalog.surviving_commits(it.partitions[2].id, other);
            let last = surviving.filter(|it| it.0 == TABLE).map(|it| it.1).max();
            let key = it.partitions[0].key();
            let found = it.catalog.would_tear(key, &own, last.unwrap_or_default());
            assert_eq!(found, is_torn, "{own:?} beside {other:?}");

            it.catalog.forget_commits_after(key, own.last_write);
            assert!(!it.catalog.would_tear(key, &own, at(9)));
        }
    }
}

#[test]
fn no_recovery_counts_on_a_refresh_or_on_the_share_of_a_temporary_table() {
    for (is_refresh, is_temporary, counts) in
        [(false, false, true), (true, false, false), (false, true, false)]
    {
        let mut it = Example::new();
        it.catalog.format = format::VERSION;
        let other = Arc::make_mut(it.catalog.tables.get_mut(&OTHER_TABLE).unwrap());
        other.restoring = is_temporary.then_some(at(99));
        let mut record = it.record(1, &[0, 2]);
        record.shares.iter_mut().for_each(|it| it.must_stay_whole = !is_refresh);
        let (record, defines) = (record.into(), is_refresh);
        it.step(2, TransactionStep::Commit { record, deadline: at(9), defines }).unwrap();
        assert_eq!(it.catalog.counts_on_commits(it.partitions[0].key()), counts);
    }
}

#[test]
fn a_recovery_reopens_a_sealed_partition_that_may_have_to_publish_again() {
    let mut it = Example::new();
    it.commit(2, &it.record(1, &[0])).unwrap();
    it.seal(3, 0);
    it.seal(4, 1);
    it.change(5, Change::Recover).unwrap();
    assert_eq!(it.phase(0), Phase::Open { since: at(5) });
    assert!(matches!(it.phase(1), Phase::Sealed(_)));
}
