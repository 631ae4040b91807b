//! Holds what the clients saw against the promises. It sees nothing of logs, fences or seals.
//!
//! - A stamp is above every one that was given out before it was asked for, by whichever leader.
//! - One stamp has one answer, on every replica and for ever, and a later one has all its writes.
//! - A read has every write that was acknowledged before it began, and none that was refused. The run
//!   ends with a read of every replica, so this also says that no saved write is lost.
//! - No stamp has a write without one that was acknowledged before it was sent, in any partition.
//! - A write takes effect once: the register moves only to a write that has just appeared.
//! - Transactions have [further promises](commits).

mod commits;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use trefoil_catalog::{Catalog, Epoch};
use trefoil_model::{ErrorKind, NodeId, Result, SnapshotId, Stamp};

pub use self::commits::Terms;
use super::ambient;

/// How often each kind of thing happened, to show that a run tested something.
pub type Tally = BTreeMap<String, u64>;

/// Something that can be written and read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cell {
    Catalog,
    /// A window and a shard.
    Partition((i64, u32)),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Content {
    pub receipts: BTreeSet<i64>,
    pub register: Option<i64>,
}

#[derive(Clone)]
pub struct Answer {
    pub cell: Cell,
    pub stamp: Stamp,
    /// It must have what was acknowledged before this. A pinned read owes nothing of the kind.
    pub began: Option<Instant>,
    pub node: NodeId,
    pub content: Content,
}

struct Write {
    cells: Vec<Cell>,
    terms: Terms,
    sent: Instant,
    acknowledged: Option<Instant>,
    is_refused: bool,
    /// The cells in which a forced recovery may have given it up, with that recovery's stamp.
    given_up: BTreeMap<Cell, Stamp>,
}

impl Write {
    fn precedes(&self, moment: Instant) -> bool {
        self.acknowledged.is_some_and(|acknowledged| acknowledged < moment)
    }

    fn belongs_in(&self, cell: Cell, stamp: Stamp) -> bool {
        self.cells.contains(&cell) && self.given_up.get(&cell).is_none_or(|&since| stamp <= since)
    }
}

#[derive(Default)]
struct History {
    writes: Vec<Write>,
    answers: Vec<Answer>,
    /// Each fresh stamp, its snapshot's id, and when it was given.
    stamps: Vec<(Stamp, SnapshotId, Epoch, Instant)>,
    /// The ids that came after a leap of which no disk knew at some disaster, since all were older copies.
    unknown_ids: BTreeSet<SnapshotId>,
    /// The writes before this one may have been saved before a disaster, if they end by this time.
    disaster: (i64, Duration),
    /// When those were acknowledged. They are set aside like the ones before them.
    late: Vec<(i64, Instant)>,
    /// The last forced recovery before the disaster, and the writes that had been read in each cell by then.
    read_before: (Stamp, BTreeSet<(i64, Cell)>),
    /// The first write that no forced recovery can have torn.
    whole_from: i64,
    /// Where and when to read at the end, besides what the clients have read.
    to_audit: BTreeSet<(Cell, Stamp)>,
    tally: Tally,
}

#[derive(Default)]
pub struct Checker(Mutex<History>);

impl Checker {
    pub fn count(&self, what: &str, times: u64) {
        *self.0.lock().tally.entry(what.into()).or_default() += times;
    }

    pub fn count_if(&self, happened: bool, what: &str) {
        if happened {
            self.count(what, 1);
        }
    }

    /// Numbers a write that is about to be sent.
    pub fn sent(&self, cells: Vec<Cell>) -> i64 {
        self.sent_on(Terms::default(), cells)
    }

    /// Numbers a write whose rows must never show.
    pub fn never_sent(&self, cell: Cell) -> i64 {
        let number = self.sent(vec![cell]);
        self.0.lock().writes[number as usize].is_refused = true;
        number
    }

    pub fn sent_on(&self, terms: Terms, cells: Vec<Cell>) -> i64 {
        let writes = &mut self.0.lock().writes;
        tracing::debug!("write {} goes to {cells:?}, with {terms:?}", writes.len());
        let (sent, given_up) = (Instant::now(), BTreeMap::new());
        writes.push(Write { cells, terms, sent, acknowledged: None, is_refused: false, given_up });
        writes.len() as i64 - 1
    }

    pub fn ended(&self, number: i64, outcome: Result<()>) -> Option<()> {
        tracing::debug!("write {number} ends with {outcome:?}");
        let is_refused = outcome.as_ref().is_err_and(|it| it.kind != ErrorKind::OutcomeUnknown);
        self.count_if(outcome.is_ok(), "writes saved");
        self.count_if(is_refused, "writes refused");
        self.count_if(outcome.is_err() && !is_refused, "writes of unknown outcome");
        let History { writes, disaster: (first, until), late, .. } = &mut *self.0.lock();
        let write = &mut writes[number as usize];
        (write.acknowledged, write.is_refused) = (outcome.is_ok().then(Instant::now), is_refused);
        if number < *first && ambient::elapsed() < *until {
            late.extend(write.acknowledged.take().map(|at| (number, at)));
        }
        outcome.ok()
    }

    pub fn stamped(&self, asked: Instant, stamp: Stamp, id: SnapshotId, epoch: &Epoch) {
        let History { stamps, unknown_ids, .. } = &mut *self.0.lock();
        for &(other, other_id, ref other_epoch, given) in &*stamps {
            assert!(other != stamp, "a stamp was issued twice: {stamp}");
            assert!(other < stamp || asked < given, "stamps went back: {stamp} after {other}");
            assert!(other_id != id, "an id was issued twice: {id}");
            // Copies from before a recovery cannot know how far its ids leapt.
            let is_forgotten = epoch != other_epoch
                && (!epoch.follows(other_epoch) || unknown_ids.contains(&other_id));
            assert!(
                other_id < id || asked < given || is_forgotten,
                "ids went back: {id} after {other_id}"
            );
        }
        stamps.push((stamp, id, epoch.clone(), Instant::now()));
    }

    /// Notes that every disk is now a copy, and that none is later than this `catalog`.
    pub fn note_only_copies_of(&self, catalog: &Catalog) {
        let History { stamps, unknown_ids, .. } = &mut *self.0.lock();
        let unknown = stamps.iter().filter(|&&(stamp, id, ..)| id > catalog.snapshot_id(stamp));
        unknown_ids.extend(unknown.map(|&(_, id, ..)| id));
    }

    /// A snapshot that has been given out, and often the last.
    pub fn any_snapshot(&self) -> Option<(Stamp, SnapshotId)> {
        let stamps = &self.0.lock().stamps;
        let chosen = if rand::random() { stamps.last() } else { stamps.choose(&mut rand::rng()) };
        chosen.map(|&(stamp, id, ..)| (stamp, id))
    }

    pub fn stamps_read(&self, cell: Cell) -> BTreeSet<Stamp> {
        let History { answers, to_audit, .. } = &*self.0.lock();
        let all = answers.iter().map(|it| (it.cell, it.stamp)).chain(to_audit.iter().copied());
        all.filter(|it| it.0 == cell).map(|it| it.1).collect()
    }

    pub fn answered(&self, answer: Answer) {
        let Answer { cell, stamp, began, node, ref content } = answer;
        tracing::debug!("node {node} answers for {cell:?} at {stamp}: {content:?}");
        let mut history = self.0.lock();
        for (number, write) in (0..).zip(&history.writes) {
            let is_owed = began.is_some_and(|began| write.precedes(began));
            assert!(
                !is_owed || !write.belongs_in(cell, stamp) || content.receipts.contains(&number),
                "a read missed a saved write: {number} in {cell:?} at {stamp}, on node {node}"
            );
        }
        history.answers.push(answer);
    }

    /// Checks what can only be judged in hindsight.
    pub fn finish(&self) -> Tally {
        let History { writes, answers, whole_from, tally, .. } = &mut *self.0.lock();
        answers.sort_by_key(|answer| (answer.cell, answer.stamp));
        // For each write, the highest stamp that lacks some of it and the lowest that has some.
        let mut bounds = vec![(Stamp(i64::MIN), Stamp(i64::MAX)); writes.len()];
        for answers in answers.chunk_by(|one, other| one.cell == other.cell) {
            let mut before = (Stamp(i64::MIN), &Content::default());
            for answer in answers {
                for number in appeared(before, answer, writes) {
                    let (lacking, having) = &mut bounds[number as usize];
                    (*lacking, *having) = (before.0.max(*lacking), answer.stamp.min(*having));
                }
                before = (answer.stamp, &answer.content);
            }
        }
        let unacknowledged = commits::check(writes, *whole_from, &bounds, answers);
        *tally.entry("unacknowledged writes that took effect".into()).or_default() +=
            unacknowledged;
        for (first, (earlier, &(lacking, _))) in writes.iter().zip(&bounds).enumerate() {
            for (second, (later, &(_, having))) in writes.iter().zip(&bounds).enumerate() {
                assert!(
                    lacking < having || !earlier.precedes(later.sent),
                    "not a cut: {having} has write {second}, and {lacking} lacks the earlier {first}"
                );
            }
        }
        tally.clone()
    }
}

/// What clients were told before a disaster, which need no longer be true after it.
pub struct Past {
    acknowledged: Vec<Option<Instant>>,
    answers: Vec<Answer>,
}

impl Past {
    /// The numbers of the writes that were acknowledged.
    pub fn saved(&self) -> impl Iterator<Item = i64> {
        (0..).zip(&self.acknowledged).filter(|(_, at)| at.is_some()).map(|(number, _)| number)
    }
}

impl Checker {
    pub fn next_write(&self) -> i64 {
        self.0.lock().writes.len() as i64
    }

    pub fn answers(&self) -> Vec<Answer> {
        self.0.lock().answers.clone()
    }

    /// Forgets all answers, and takes the writes before `first` for ones of unknown outcome.
    pub fn set_aside(&self, first: i64) -> Past {
        let History { writes, answers, to_audit, .. } = &mut *self.0.lock();
        to_audit.clear();
        let acknowledged = writes[..first as usize].iter_mut().map(|it| it.acknowledged.take());
        Past { acknowledged: acknowledged.collect(), answers: std::mem::take(answers) }
    }

    /// Sets aside the acknowledgements that are on their way as a disaster strikes, for writes before `first`.
    /// No recovery within an epoch is over in this time, and any other ends the requests that are under way.
    pub fn note_disaster(&self, first: i64) {
        let History { disaster, late, .. } = &mut *self.0.lock();
        *disaster = (first, ambient::elapsed() + Duration::from_secs(2));
        late.clear();
    }

    /// Remembers what had been read when a disaster struck, and the stamp of the last forced recovery before it.
    pub fn note_reads(&self, past: &Past, recovered: Stamp) {
        let read = past
            .answers
            .iter()
            .flat_map(|answer| answer.content.receipts.iter().map(|&number| (number, answer.cell)));
        self.0.lock().read_before = (recovered, read.collect());
    }

    /// Takes note of the stamp of the latest forced recovery.
    ///
    /// A statement is acknowledged with its slowest partition, however long ago the others saved their rows. If
    /// those were read before the disaster, and it was acknowledged before the recovery, they are as old as any
    /// that the recovery may give up.
    pub fn note_recovery(&self, recovered: Stamp) {
        let History { writes, read_before: (before, read), .. } = &mut *self.0.lock();
        if recovered > *before {
            for (number, cell) in std::mem::take(read) {
                let write = &mut writes[number as usize];
                if write.acknowledged.is_some() && write.cells.len() > 1 {
                    write.given_up.insert(cell, recovered);
                }
            }
        }
    }

    /// Holds the cluster to what was set aside after all.
    pub fn take_up(&self, past: Past) {
        let History { writes, answers, late, .. } = &mut *self.0.lock();
        for (number, at) in late.drain(..) {
            writes[number as usize].acknowledged = Some(at);
        }
        for (write, earlier) in writes.iter_mut().zip(past.acknowledged) {
            write.acknowledged = write.acknowledged.or(earlier);
            write.given_up.clear();
        }
        answers.extend(past.answers);
    }
}

/// The writes that an answer has, and the one at the next lower stamp had not.
fn appeared((stamp, before): (Stamp, &Content), answer: &Answer, writes: &[Write]) -> Vec<i64> {
    let Answer { cell, stamp: now, node, content, .. } = answer;
    let place = || format!("{cell:?} at {now}, on node {node}");
    let new: Vec<i64> = content.receipts.difference(&before.receipts).copied().collect();
    let gone: Vec<_> = before.receipts.difference(&content.receipts).collect();
    assert!(stamp < *now || before == content, "two answers: {new:?} or {gone:?} in {}", place());
    assert!(gone.is_empty(), "a write vanished: {gone:?} from {}", place());
    for &number in &new {
        let write = &writes[number as usize];
        assert!(write.cells.contains(cell), "a write strayed: {number} to {}", place());
        assert!(!write.is_refused, "a refused write is visible: {number} in {}", place());
    }

    let setting = new.iter().copied().filter(|&it| !writes[it as usize].terms.spares_registers);
    let setting = Vec::from_iter(setting);
    let may_be_last = |last: i64| {
        let follows = |&other: &i64| writes[last as usize].precedes(writes[other as usize].sent);
        setting.contains(&last) && !setting.iter().any(follows)
    };
    let is_right = match setting.is_empty() || *cell == Cell::Catalog {
        true => content.register == before.register,
        false => content.register.is_some_and(may_be_last),
    };
    assert!(is_right, "a correction was undone: by {:?} in {}", content.register, place());
    new
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: Cell = Cell::Partition((0, 0));
    const SLOW: Cell = Cell::Partition((0, 1));
    const RECOVERY: Stamp = Stamp(10);
    const AFTERWARDS: Stamp = Stamp(11);

    fn read(checker: &Checker, cell: Cell, stamp: Stamp, receipts: &[i64]) {
        let began = Some(Instant::now() + Duration::from_secs(1));
        let content = Content { receipts: receipts.iter().copied().collect(), register: None };
        checker.answered(Answer { cell, stamp, began, node: NodeId(1), content });
    }

    /// Write 0 has been read in [`QUICK`] alone, and is still under way long after a disaster.
    fn half_saved() -> Checker {
        let checker = Checker::default();
        checker.sent(vec![QUICK, SLOW]);
        read(&checker, QUICK, Stamp(1), &[0]);
        checker.note_reads(&checker.set_aside(1), Stamp::default());
        checker
    }

    fn acknowledged_before(recovery: Stamp) -> Checker {
        let checker = half_saved();
        checker.ended(0, Ok(()));
        checker.note_recovery(recovery);
        checker
    }

    #[test]
    fn a_recovery_may_give_up_the_part_of_a_slow_statement_that_was_saved_before_the_disaster() {
        read(&acknowledged_before(RECOVERY), QUICK, AFTERWARDS, &[]);
    }

    #[test]
    #[should_panic(expected = "a read missed a saved write")]
    fn the_other_parts_of_that_statement_are_still_owed() {
        read(&acknowledged_before(RECOVERY), SLOW, AFTERWARDS, &[]);
    }

    #[test]
    #[should_panic(expected = "a read missed a saved write")]
    fn that_part_is_owed_to_reads_from_before_the_recovery() {
        read(&acknowledged_before(RECOVERY), QUICK, Stamp(9), &[]);
    }

    #[test]
    #[should_panic(expected = "a read missed a saved write")]
    fn that_part_is_owed_if_no_recovery_is_forced() {
        read(&acknowledged_before(Stamp::default()), QUICK, AFTERWARDS, &[]);
    }

    #[test]
    #[should_panic(expected = "a read missed a saved write")]
    fn that_part_is_owed_if_the_statement_is_acknowledged_after_the_recovery() {
        let checker = half_saved();
        checker.note_recovery(RECOVERY);
        checker.ended(0, Ok(()));
        checker.note_recovery(RECOVERY);
        read(&checker, QUICK, AFTERWARDS, &[]);
    }
}
