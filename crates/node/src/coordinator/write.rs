//! A statement's rows, from the node that took them to their partitions' leaders.
//!
//! The rows are split into one write for each partition. Unless they are [plain](Prepared::is_plain), those go to a
//! [transaction](super::transaction). Plain writes are all sent at once, as far as the memory allows. A write is sent
//! again until a leader confirms it, always under the same [`WriteId`], so that a late copy can never
//! undo a correction that came after it. One whose statement has given up is bounded by its [`Premise`]: it has a deadline,
//! and is dropped if it is [overtaken](crate::replica::premise::overtaking).

mod deadlines;
mod in_flight;
mod stored_keys;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use trefoil_catalog::{Fix, Partition, TableEntry, TablePremise};
use trefoil_model::{
    Attempt, EncodedRows, Error, ErrorKind, Expectation, Gathered, LogIndex, MAX_ENCODED_BYTES,
    MAX_KEPT_TEXT_BYTES, OnConflict, PART_BYTES, Parts, Result, Rows, Saved, Sender, Stamp,
    TableId, WriteId, too_large_for_the_log,
};
use trefoil_resources::{Share, metrics};
use trefoil_store::Verdict;

use self::deadlines::Deadlines;
pub(crate) use self::in_flight::InFlightWrites;
use super::windows::Opener;
use crate::catalog::client::CatalogClient;
use crate::net::leaders::{GroupMembers, Leaders, Unconfirmed, log_is_overloaded};
use crate::replica::backpressure::stores_are_catching_up;
use crate::replica::deduplication::may_be_duplicates;
use crate::replica::delete::LogDelete;
use crate::replica::lead::{AwaitApplying, LARGE_WRITE, Logged, Save, into_message};
use crate::replica::premise::Premise;
use crate::replica::premise::overtaking::{ForWaiter, Waiter};
use crate::replica::verdict::{GetVerdict, attempt_is_stale};
use crate::runtime::threads::blocking;

const WRITES_AT_ONCE: usize = 256;
/// Queries might wait for over a second while more rows were applied. Staged rows are prepared beforehand.
const MOST_PLAIN_ROWS: usize = 1_000_000;
/// Fewer rows than this are encoded in about the time that it takes to find a thread for it, and back.
const ENCODE_IN_PLACE_BELOW: usize = 32 << 10;
/// For how long a large write is sent again to a leader whose log is overloaded, and after what pauses.
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(20);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// The parts of a write that keeps too much text are cut into so many each, until there are too many.
const CUT_INTO: usize = 8;
const MOST_CUT_PARTS: usize = 4096;
/// A deadline is counted from a stamp that is no older than this.
const STAMP_LASTS: Duration = Duration::from_secs(1);

pub(crate) struct Writer {
    pub(super) catalog: Arc<CatalogClient>,
    pub(super) leaders: Arc<Leaders>,
    /// The bytes of staged parts that may be on their way at a time.
    staging: Semaphore,
    in_flight: Arc<InFlightWrites>,
    opener: Arc<Opener>,
    pub(super) occupied: super::emptied::Occupied,
}

impl Writer {
    pub fn new(
        catalog: Arc<CatalogClient>,
        leaders: Arc<Leaders>,
        in_flight: Arc<InFlightWrites>,
    ) -> Arc<Self> {
        let opener = Opener::new(catalog.clone(), leaders.peers.clone());
        let staging = Semaphore::new(most_in_flight());
        Arc::new(Self {
            catalog,
            leaders,
            staging,
            in_flight,
            opener,
            occupied: Default::default(),
        })
    }

    /// Splits rows whose times the table accepts at `stamp`. It sends none.
    pub(super) async fn prepare(
        &self,
        stamp: Stamp,
        table: TableId,
        mut rows: Gathered,
    ) -> Result<Prepared> {
        let (by_name, columns) = (rows.sender.is_some(), std::mem::take(&mut rows.columns));
        // Only one plain write has a leader that checks the presumption before anything comes of it.
        let mut is_presumed = rows.is_presumed;
        if is_presumed && !self.opener.is_open_for(table, &rows) {
            Box::pin(self.confirm(stamp)).await?;
            is_presumed = false;
        }
        let origin = Origin {
            is_presumed,
            attempt: rows.attempt,
            sender: rows.sender.take(),
            premise: TablePremise { table, seen: stamp, columns, bucket: rows.bucket, by_name },
            // Only a connection keeps its snapshot fresh.
            seen_at: by_name.then(Instant::now),
        };
        let (total, judged, room) = (rows.rows(), rows.judged, rows.room.take());
        let may_be_partial = rows.may_be_partial || origin.attempt.is_some();
        let writes = self.split(stamp, table, rows).await?;

        let catalog = self.catalog.copy.get();
        origin.premise.check(&catalog, catalog.changed)?;
        let mut prepared =
            Prepared { origin, writes, rows: total, judged, may_be_partial, _room: room };
        if is_presumed && !(prepared.writes.len() == 1 && prepared.is_plain()) {
            Box::pin(self.confirm(stamp)).await?;
            prepared.origin.is_presumed = false;
        }
        Ok(prepared)
    }

    /// Fails if anything has been redefined between a stamp and now.
    async fn confirm(&self, presumed: Stamp) -> Result<()> {
        self.catalog.write_stamps(None, 1).await?;
        self.catalog.copy.get().check_not_redefined_since(presumed)
    }

    /// Saves each write by itself. Once the statement is `abandoned`, no write is sent, be it again or for the first time.
    pub(super) async fn save(
        self: Arc<Self>,
        mut prepared: Prepared,
        abandoned: CancellationToken,
    ) -> Result<Saved> {
        let writes = std::mem::take(&mut prepared.writes);
        if writes.len() > 1 && writes.iter().any(|it| it.needs_new_keys) {
            let check = Box::pin(self.check_keys_are_new(&writes));
            abandoned.run_until_cancelled(check).await.ok_or_else(statement_has_ended)??;
        }
        let outcomes = self.save_all(writes, most_in_flight(), &prepared.origin, &abandoned).await;
        outcome_of_writes(outcomes, prepared.rows)
    }

    /// Waits until so many more bytes may be on their way to be staged. A few never wait behind a load.
    pub(super) async fn room_to_stage(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        let bytes = (bytes >= LARGE_WRITE).then(|| bytes.min(most_in_flight()))?;
        self.staging.acquire_many(bytes as u32).await.ok()
    }

    /// Opens the rows' windows, and makes one write for each of their partitions.
    async fn split(&self, stamp: Stamp, table: TableId, rows: Gathered) -> Result<Vec<Write>> {
        let now = self.catalog.copy.get().time.at(stamp);
        let make_room = |own| Box::pin(self.end_emptied_windows((table, own)));
        let (entry, rows) = self.opener.open_for(table, rows, (stamp, now), make_room).await?;
        let trashed = entry.trashed_times();
        let writes = if rows.rows() < ENCODE_IN_PLACE_BELOW && rows.earlier.is_empty() {
            encode(&entry, rows, now)?
        } else {
            blocking(move || encode(&entry, rows, now)).await?
        };
        let has_expired = |it: &Write| trashed.iter().any(|time| time.overlaps(it.partition.time));
        if writes.iter().any(|it| it.has_values && has_expired(it)) {
            return Err(trefoil_catalog::window_has_expired());
        }
        Ok(writes)
    }

    /// Has `most` bytes on their way at a time, or one write.
    async fn save_all(
        self: &Arc<Self>,
        writes: Vec<Write>,
        most: usize,
        origin: &Origin,
        abandoned: &CancellationToken,
    ) -> Vec<Result<Saved, Unconfirmed>> {
        let in_flight = &Semaphore::new(most);
        let save = |write: Write| async move {
            let _room = in_flight.acquire_many(write.rows.size().min(most) as u32).await;
            self.clone().save_one(write, origin, abandoned).await
        };
        let saving = futures::stream::iter(writes).map(save).buffer_unordered(WRITES_AT_ONCE);
        self.still_done(saving.collect().await)
    }

    /// The stamp of the last forced recovery that this node knows of.
    pub fn last_recovery(&self) -> Stamp {
        self.catalog.copy.get().recovered
    }

    /// The last step of a statement, given each partition's rows and the last recovery before it confirmed them.
    /// While one partition kept the statement waiting, a recovery may have given up what another had done.
    pub fn still_done<T>(
        &self,
        outcomes: Vec<Result<(T, Stamp), Unconfirmed>>,
    ) -> Vec<Result<T, Unconfirmed>> {
        let recovered = self.last_recovery();
        let still_saved = |(count, recovered_then)| match recovered_then == recovered {
            true => Ok(count),
            false => Err(Unconfirmed { maybe_done: true, error: saved_before_a_recovery() }),
        };
        outcomes.into_iter().map(|outcome| outcome.and_then(still_saved)).collect()
    }

    /// Returns what was saved, and the stamp of the last forced recovery before that.
    async fn save_one(
        self: Arc<Self>,
        mut write: Write,
        origin: &Origin,
        abandoned: &CancellationToken,
    ) -> Result<(Saved, Stamp), Unconfirmed> {
        let (partition, group_members) = (write.partition.id, self.members(&write.partition));
        let (saved, recovered) = loop {
            let own = self.in_flight.begin(origin.sender.clone());
            let saving = self.save_as(own, &mut write, origin, &group_members, abandoned);
            let outcome =
                self.in_flight.settle_after(own, Some(abandoned), std::pin::pin!(saving)).await;
            match outcome? {
                (Verdict::Applied { added }, recovered) => {
                    let rows = if write.counts_new_rows { added as usize } else { write.count };
                    break (Saved { rows, ..Saved::default() }, recovered);
                }
                (Verdict::Collided(collisions), recovered) => {
                    let rows =
                        if write.skips_collisions { write.count - collisions.count } else { 0 };
                    break (Saved { rows, collisions }, recovered);
                }
                (Verdict::Unexpected, _) => {
                    let error = write.expectation.unwrap_or(Expectation::Absent).error();
                    return Err(Unconfirmed { maybe_done: false, error });
                }
                (Verdict::Superseded, _) => {
                    return Err(Unconfirmed { maybe_done: true, error: attempt_is_stale() });
                }
                (Verdict::TooMuchText, _) => {
                    let smaller = blocking(move || in_smaller_parts(&write.rows)).await;
                    write.rows =
                        smaller.map_err(|error| Unconfirmed { maybe_done: false, error })?;
                }
            }
        };
        if is_long(&std::mem::take(&mut write.rows)) {
            while let Ok(true) = self.leaders.ask(&group_members, &AwaitApplying(partition)).await {
            }
        }
        Ok((saved, recovered))
    }

    /// Has a write logged under one id, and finds out what came of it, if that can be in doubt.
    async fn save_as(
        &self,
        own: WriteId,
        write: &mut Write,
        origin: &Origin,
        group_members: &GroupMembers,
        abandoned: &CancellationToken,
    ) -> Result<(Verdict, Stamp), Unconfirmed> {
        let (partition, attempt) = (&write.partition.clone(), origin.attempt);
        let id =
            attempt.map_or(own, |it| it.write_id(own.writer.wrapping_add(own.sequence) as u32));
        let wants_verdict = write.wants_verdict(origin);
        let logged = self.send(group_members, ([id, own], write), origin, abandoned).await?;
        let recovered = self.last_recovery();
        if let Some(verdict) = logged.verdict {
            return Ok((verdict, recovered));
        }
        // A column that the statement did not know of may have text too.
        if !wants_verdict && logged.values <= write.traits.values {
            return Ok((Verdict::Applied { added: 0 }, recovered));
        }

        let asking = Box::pin(self.verdict_on(partition, id, logged.index));
        let verdict = abandoned.run_until_cancelled(asking).await;
        match verdict.unwrap_or_else(|| Err(statement_has_ended())) {
            Ok(verdict) => Ok((verdict, recovered)),
            Err(error) => Err(Unconfirmed { maybe_done: true, error }),
        }
    }

    async fn send(
        &self,
        group_members: &GroupMembers,
        (ids, write): ([WriteId; 2], &mut Write),
        origin: &Origin,
        abandoned: &CancellationToken,
    ) -> Result<Logged, Unconfirmed> {
        let (mut resending, deadlines) =
            (Resending::of(write.rows.size()), &mut Deadlines::default());
        loop {
            let outcome =
                self.send_once(group_members, (ids, write), origin, deadlines, abandoned).await;
            let Err(failure) = outcome else { return outcome };
            if !deadlines.extend_after(&failure) && !resending.is_due_after(&failure.error).await {
                return Err(Box::pin(deadlines.give_up(failure)).await);
            }
        }
    }

    /// The write is logged under `id`. This node knows it as its `own`.
    async fn send_once(
        &self,
        group_members: &GroupMembers,
        ([id, own], write): ([WriteId; 2], &mut Write),
        origin: &Origin,
        deadlines: &mut Deadlines,
        abandoned: &CancellationToken,
    ) -> Result<Logged, Unconfirmed> {
        let size = write.rows.size();
        let premise = self.premise_now(origin, group_members, (own, size), deadlines).await?;
        let mut save = Save {
            premise,
            partition: write.partition.id,
            id,
            may_be_duplicates: write.traits.may_be_duplicates,
            is_attempt: origin.attempt.is_some(),
            wants_verdict: write.wants_verdict(origin),
            message: None,
            rows: std::mem::take(&mut write.rows),
        };
        let Some(waiter) = save.premise.waiter else {
            save.message = (size >= LARGE_WRITE).then(|| into_message(&mut save));
            write.rows = save.rows.clone();
            return Box::pin(self.leaders.ask_unless(Some(abandoned), group_members, &save)).await;
        };
        let mut call = ForWaiter(waiter, save);
        call.1.message = (size >= LARGE_WRITE).then(|| into_message(&mut call));
        write.rows = call.1.rows.clone();
        self.leaders.ask_unless(Some(abandoned), group_members, &call).await
    }

    /// The premise of a write of so many bytes that is sent now.
    async fn premise_now(
        &self,
        origin: &Origin,
        members: &GroupMembers,
        (write, bytes): (WriteId, usize),
        deadlines: &mut Deadlines,
    ) -> Result<Premise, Unconfirmed> {
        let is_fresh = origin.seen_at.is_some_and(|it| it.elapsed() < STAMP_LASTS);
        let now = match is_fresh || !deadlines.needs_stamp() {
            true => Ok(origin.premise.seen),
            false => self.catalog.write_stamps(None, 1).await,
        };
        let now = now.map_err(|error| Unconfirmed { maybe_done: false, error })?;
        let since = self.catalog.recent_stamp().map_or(now, |it| it.max(now));
        // After the stamps, so that a write which a freeze has delayed either fails here or misses its deadline.
        check_is_there(origin.sender.as_ref())
            .map_err(|error| Unconfirmed { maybe_done: false, error })?;
        let deadline = deadlines.next(now, bytes);
        origin.sender.iter().for_each(|it| deadlines.tell(it));
        let names_waiter = origin.sender.is_some()
            && deadlines.names_waiter()
            && !self.leaders.peers.is_distant(self.leaders.guess(members))
            && self.catalog.copy.get().has(Fix::OVERTAKEN_WRITES);
        let waiter =
            names_waiter.then(|| Waiter { node: self.leaders.peers.me.node, write, since });
        Ok(Premise {
            table: origin.premise.clone(),
            deadline,
            is_presumed: origin.is_presumed,
            waiter,
        })
    }

    /// Has a partition log a deletion, given the content that its rows had at a stamp.
    pub async fn log_delete(
        &self,
        partition: &Partition,
        rows: trefoil_model::Deletion,
        counted: (Stamp, trefoil_model::Content),
        sender: Option<Sender>,
        abandoned: Option<&CancellationToken>,
    ) -> Result<(), Unconfirmed> {
        let origin = &Origin::of(partition.table, counted.0, sender);
        let (members, mut deadlines) = (&self.members(partition), Deadlines::default());
        let id = self.in_flight.begin(origin.sender.clone());
        let logging = async {
            loop {
                let delete = trefoil_store::Delete { id, rows: rows.clone(), counted };
                let outcome = match self.premise_now(origin, members, (id, 0), &mut deadlines).await
                {
                    Ok(premise) => {
                        let call = LogDelete { premise, partition: partition.id, delete };
                        match call.premise.waiter {
                            Some(waiter) => {
                                self.leaders
                                    .ask_unless(abandoned, members, &ForWaiter(waiter, call))
                                    .await
                            }
                            None => self.leaders.ask_unless(abandoned, members, &call).await,
                        }
                    }
                    Err(failure) => Err(failure),
                };
                let Err(failure) = outcome else { break outcome };
                if !deadlines.extend_after(&failure) {
                    break Err(deadlines.give_up(failure).await);
                }
            }
        };
        self.in_flight.settle_after(id, abandoned, std::pin::pin!(logging)).await
    }

    /// Asks a partition's replicas what came of a write that is committed.
    async fn verdict_on(
        &self,
        partition: &Partition,
        id: WriteId,
        index: LogIndex,
    ) -> Result<Verdict> {
        let nodes = self.latest(partition, |it| Vec::from_iter(it.nodes()));
        GetVerdict(partition.id, id, index).ask(&self.leaders.peers, &nodes).await
    }
}

/// The writes of one large statement can fill a small node's log for a moment, and must not refuse one another.
/// Nor is a write refused for a backlog that is getting shorter.
pub(super) struct Resending {
    is_large: bool,
    began: Instant,
    pause: Duration,
}

impl Resending {
    /// For rows of this size, which are about to be sent for the first time.
    pub fn of(bytes: usize) -> Self {
        Self { is_large: bytes >= LARGE_WRITE, began: Instant::now(), pause: FIRST_PAUSE }
    }

    /// Whether they should be sent again after this error. If so, it waits until then.
    pub async fn is_due_after(&mut self, error: &Error) -> bool {
        if *error == stores_are_catching_up() {
            return true;
        } else if *error != log_is_overloaded()
            || !self.is_large
            || self.began.elapsed() > OVERLOAD_PATIENCE
        {
            return false;
        }
        tokio::time::sleep(self.pause).await;
        self.pause = LONGEST_PAUSE.min(2 * self.pause);
        true
    }
}

/// Rows are copied several times on their way, also by this node if it has a replica.
fn most_in_flight() -> usize {
    (Share::Log.bytes() / 2) as usize
}

/// The most bytes of rows that go into one entry of a log, unless they are one part.
pub(super) fn largest_entry() -> usize {
    (Share::Log.bytes() / 4) as usize
}

/// Fails if a connection's client has gone, since it may have sent other rows elsewhere by now.
pub(super) fn check_is_there(sender: Option<&Sender>) -> Result<()> {
    match sender.is_some_and(Sender::has_hung_up) {
        true => Err(ErrorKind::Cancelled.error("the client hung up")),
        false => Ok(()),
    }
}

/// A write, which adds itself to the metrics when it ends.
pub(crate) async fn counted(write: impl Future<Output = Result<Saved>>) -> Result<Saved> {
    let (began, outcome) = (std::time::Instant::now(), write.await);
    let name = match &outcome {
        // Its door sends it again.
        Err(error) if *error == trefoil_catalog::was_redefined() => return outcome,
        Ok(Saved { rows: 0, collisions }) if collisions.count > 0 => "refused",
        Ok(saved) => {
            metrics::ROWS_WRITTEN.inc_by(saved.rows as u64);
            metrics::WRITE_WAIT.observe(began.elapsed().as_secs_f64());
            "saved"
        }
        Err(error) if error.kind == ErrorKind::OutcomeUnknown => "unknown",
        Err(_) => "refused",
    };
    metrics::WRITES.with([name]).inc();
    outcome
}

/// Fails if they cannot be cut any further.
fn in_smaller_parts(rows: &Parts) -> Result<Parts> {
    let smaller = rows.cut((MOST_CUT_PARTS / rows.len()).clamp(1, CUT_INTO))?;
    if smaller.len() > rows.len() { Ok(smaller) } else { Err(keeps_too_much_text()) }
}

fn keeps_too_much_text() -> Error {
    let most = MAX_KEPT_TEXT_BYTES >> 20;
    ErrorKind::TooLarge
        .error("the rows that exist have too much text in the columns that the statement leaves as they are")
        .with_hint(format!("Send fewer rows at a time. Write a row whole if it has over {most} MiB of such text."))
}

pub(super) fn statement_has_ended() -> Error {
    ErrorKind::Cancelled.error("the statement has ended")
}

fn saved_before_a_recovery() -> Error {
    ErrorKind::Unavailable.error("a forced recovery may have undone what was confirmed before it")
}

/// Whether a write is confirmed only once its leader has applied it. Or else the writer's next query could give up
/// waiting for that, and a small node would hold the next large write beside this one.
fn is_long(rows: &Parts) -> bool {
    rows.decoded_bytes() > 4 * PART_BYTES || rows.size() as u64 > Share::Loads.bytes()
}

/// What the writes of one statement have in common.
struct Origin {
    sender: Option<Sender>,
    attempt: Option<Attempt>,
    premise: TablePremise,
    /// When the premise's snapshot was fresh, if that is known.
    seen_at: Option<Instant>,
    /// As in its [`Premise`].
    is_presumed: bool,
}

impl Origin {
    /// That of a statement which names no column, and found its table at the stamp `seen`.
    fn of(table: TableId, seen: Stamp, sender: Option<Sender>) -> Self {
        let (columns, by_name) = (Vec::new(), sender.is_some());
        let premise = TablePremise { table, seen, columns, bucket: None, by_name };
        Self { sender, attempt: None, premise, seen_at: None, is_presumed: false }
    }
}

/// A statement's rows, split by partition.
pub(super) struct Prepared {
    origin: Origin,
    pub writes: Vec<Write>,
    /// How many there are.
    pub rows: usize,
    /// See [`Gathered::judged`].
    pub judged: Option<Stamp>,
    may_be_partial: bool,
    _room: Option<Box<dyn Send + Sync>>,
}

impl Prepared {
    /// The blind rows of a transaction's statements, all of one partition.
    pub fn of_block(
        (partition, rows, traits): (Arc<Partition>, Parts, Traits),
        count: usize,
        premise: TablePremise,
        sender: Option<Sender>,
    ) -> Self {
        let origin = Origin { sender, attempt: None, premise, seen_at: None, is_presumed: false };
        let writes =
            vec![Write { count, rows, traits, has_values: true, ..Write::empty(partition) }];
        Self { origin, writes, rows: count, judged: None, may_be_partial: false, _room: None }
    }

    pub fn table(&self) -> TableId {
        self.origin.premise.table
    }

    pub fn premise(&self) -> TablePremise {
        self.origin.premise.clone()
    }

    /// Whether each write can be saved by itself, as one entry of its partition's log.
    pub fn is_plain(&self) -> bool {
        // A replica judges the parts of one entry against the earlier rows, and not against one another.
        let is_one_entry = |it: &Write| {
            let is_quick = it.count <= MOST_PLAIN_ROWS;
            it.rows.len() == 1
                || (it.rows.size() <= largest_entry() && is_quick && !it.needs_new_keys)
        };
        self.may_be_partial || self.writes.len() <= 1 && self.writes.iter().all(is_one_entry)
    }

    /// Whether some of the rows were worked out from stored ones.
    pub fn rests_on_a_read(&self) -> bool {
        self.writes.iter().any(|it| it.rests_on_a_read)
    }

    pub fn skips_collisions(&self) -> bool {
        self.writes.iter().any(|it| it.skips_collisions)
    }
}

/// The rows of a statement that fall in one partition.
pub(super) struct Write {
    pub partition: Arc<Partition>,
    count: usize,
    pub rows: Parts,
    pub traits: Traits,
    /// Whether a stored row with the key of one of its own has it refused.
    needs_new_keys: bool,
    rests_on_a_read: bool,
    /// Whether it does more than delete.
    has_values: bool,
    /// Whether only the rows that are new count.
    counts_new_rows: bool,
    skips_collisions: bool,
    pub expectation: Option<Expectation>,
}

/// What the sender of a plain write must know of its rows, whatever their rule.
#[derive(Clone, Copy)]
pub(super) struct Traits {
    may_be_duplicates: bool,
    /// Whether rows may collide, or keep too much text.
    may_be_refused: bool,
    /// How many of the table's values their statements knew of, at the least.
    values: usize,
}

impl Default for Traits {
    /// Those of no rows.
    fn default() -> Self {
        Self { may_be_duplicates: false, may_be_refused: false, values: usize::MAX }
    }
}

impl Traits {
    /// Those of these rows together with some others.
    pub fn and(self, others: Self) -> Self {
        Self {
            may_be_duplicates: self.may_be_duplicates || others.may_be_duplicates,
            may_be_refused: self.may_be_refused || others.may_be_refused,
            values: self.values.min(others.values),
        }
    }
}

impl Write {
    fn wants_verdict(&self, origin: &Origin) -> bool {
        origin.attempt.is_some()
            || self.counts_new_rows
            || self.traits.may_be_refused
            || self.expectation.is_some()
    }

    fn empty(partition: Arc<Partition>) -> Self {
        Self {
            partition,
            count: 0,
            rows: Parts::default(),
            traits: Traits::default(),
            needs_new_keys: false,
            rests_on_a_read: false,
            has_values: false,
            counts_new_rows: false,
            skips_collisions: false,
            expectation: None,
        }
    }
}

fn encode(entry: &TableEntry, rows: Gathered, now: i64) -> Result<Vec<Write>> {
    let partitions = |window: i64| &entry.windows[&window].partitions;
    let shards = |time| {
        let window = entry.window_at(time).expect("the rows' windows have been opened");
        (window.time, window.partitions.len() as u32, &*window.map)
    };
    let (mut writes, mut bytes) = (BTreeMap::new(), 0);
    let mut deal = |rows: Rows, encoded: Option<&EncodedRows>| {
        let split = rows.split(&entry.table, shards);
        let whole = encoded.filter(|_| split.len() == 1);
        for ((window, shard), rows) in split {
            let write = writes
                .entry((window, shard))
                .or_insert_with(|| Write::empty(partitions(window)[shard as usize].clone()));
            let part = match (rows.regrouped(), whole) {
                (Some(regrouped), _) => regrouped.encode()?,
                (None, Some(whole)) => whole.clone(),
                (None, None) => rows.encode()?,
            };
            // A tag or a text that many rows share is now in each of their partitions.
            bytes += part.size();
            if bytes > 2 * MAX_ENCODED_BYTES {
                return Err(too_large_for_the_log());
            }
            write.rows.push(part)?;
            write.count += rows.len();
            write.traits = write.traits.and(Traits {
                may_be_duplicates: may_be_duplicates(&rows, now),
                may_be_refused: rows.may_keep_text() || !rows.rounded.is_empty(),
                values: rows.values.len(),
            });
            write.skips_collisions |= rows.rounded.skips_collisions;
            write.expectation = write.expectation.or(rows.on_conflict.expectation());
            write.needs_new_keys |= rows.on_conflict == OnConflict::Fail;
            write.rests_on_a_read |=
                matches!(rows.on_conflict.expectation(), Some(Expectation::AsRead(_)));
            write.has_values |= !matches!(rows.on_conflict, OnConflict::DeleteAsRead(_));
            write.counts_new_rows = rows.on_conflict == OnConflict::Nothing
                && (write.counts_new_rows || write.rows.len() == 1);
        }
        Ok(())
    };
    // Each part is let go once it has been dealt.
    for part in rows.earlier {
        deal(part.decode()?, Some(&part))?;
    }
    rows.last.map_or(Ok(()), |rows| deal(rows, None))?;
    Ok(writes.into_values().collect())
}

fn outcome_of_writes(writes: Vec<Result<Saved, Unconfirmed>>, rows: usize) -> Result<Saved> {
    let mut all = Saved::default();
    let mut add = |saved: Saved| {
        all.rows += saved.rows;
        all.collisions.merge(saved.collisions);
        saved.rows
    };
    let counts = writes.into_iter().map(|write| write.map(&mut add)).collect();
    outcome_of_statement(counts, rows, "saved").map(|()| all)
}

/// A statement is refused only if none of its writes can have been saved.
pub fn outcome_of_statement(
    writes: Vec<Result<usize, Unconfirmed>>,
    rows: usize,
    done: &str,
) -> Result<()> {
    let saved: usize = writes.iter().flatten().sum();
    let failures = writes.into_iter().filter_map(Result::err);
    match failures.max_by_key(|failure| failure.maybe_done) {
        None => Ok(()),
        Some(failure) if saved == 0 => Err(failure.into_outcome()),
        Some(failure) => Err(ErrorKind::OutcomeUnknown
            .error(format!("at least {saved} of {rows} rows are {done}, but {}", failure.error))),
    }
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Handle;
    use trefoil_catalog::{Catalog, Change, Phase};
    use trefoil_cluster::Counted;
    use trefoil_model::{Content, Deletion, MemberId, NodeId, PartitionId};

    use super::*;
    use crate::catalog::copy::{CatalogCopy, Update};
    use crate::net::call::Handlers;
    use crate::net::leaders::LeaderError;
    use crate::net::peers::Peers;
    use crate::runtime::supervisor::Supervisor;

    const ME: MemberId = MemberId { node: NodeId(1), incarnation: 0 };

    /// Leads every partition, and gives each call the same reply once it is let.
    struct Leader {
        reply: Result<(), LeaderError>,
        calls: tokio::sync::watch::Sender<usize>,
        replies: Semaphore,
    }

    impl Leader {
        fn with_writer(reply: Result<(), LeaderError>) -> (Arc<Self>, Arc<Writer>) {
            let leader = Self { reply, calls: Default::default(), replies: Semaphore::new(0) };
            let (leader, mut handlers) = (Arc::new(leader), Handlers::default());
            handlers.serve(&leader, |leader, _: Save| async {
                leader.answer().await.map(|()| Logged::default())
            });
            handlers.serve(&leader, |leader, _: LogDelete| leader.answer());
            let copy = CatalogCopy::new(Catalog { voters: vec![ME], ..Catalog::default() });
            let peers = Peers::new(crate::Identity::of(ME), None, copy.watch(), Handle::current());
            let (leaders, supervisor) = (Leaders::new(peers.clone()), Supervisor::default());
            let catalog = CatalogClient::start(
                (copy, Arc::default()),
                leaders.clone(),
                None,
                32,
                &mut handlers,
                &supervisor,
            );
            crate::catalog::oracle::serve_stamps(&mut handlers);
            peers.serve(handlers);
            (leader, Writer::new(catalog, leaders, Arc::default()))
        }

        async fn answer(self: Arc<Self>) -> Result<(), LeaderError> {
            self.calls.send_modify(|calls| *calls += 1);
            self.replies.acquire().await.unwrap().forget();
            self.reply.clone()
        }

        async fn has_had(&self, calls: usize) {
            self.calls.subscribe().wait_for(|now| *now >= calls).await.unwrap();
        }

        /// Abandons a statement while its first calls are unanswered. Returns how many it makes in all.
        async fn calls_of(
            &self,
            writer: &Arc<Writer>,
            writes: usize,
            most: usize,
            first: usize,
        ) -> usize {
            let (origin, abandoned) =
                (Origin::of(TableId(1), Stamp(0), None), CancellationToken::new());
            let abandon = async {
                self.has_had(first).await;
                abandoned.cancel();
                self.replies.add_permits(first + 1);
                self.has_had(first + 1).await;
            };
            tokio::select! {
                _ = writer.save_all(some_writes(writes), most, &origin, &abandoned) => {}
                () = abandon => {}
            }
            *self.calls.borrow()
        }
    }

    fn partition(shard: usize) -> Arc<Partition> {
        Arc::new(Partition {
            id: PartitionId(1 + shard as u64),
            table: TableId(1),
            time: trefoil_model::TimeRange { first: 0, last: 0 },
            shard: shard as u32,
            replicas: Vec::new(),
            preferred_leader: ME.node,
            founders: vec![ME],
            incoming: None,
            leaving: Vec::new(),
            unsettled: false,
            revision: 0,
            phase: Phase::Open { since: Stamp(0) },
            reopenings: 0,
        })
    }

    /// Each has one byte.
    fn some_writes(count: usize) -> Vec<Write> {
        // A part is its hash, its decoded size and its bytes.
        let parts = postcard::to_stdvec(&vec![(0_u64, 1_usize, vec![0_u8])]).unwrap();
        let rows: Parts = postcard::from_bytes(&parts).unwrap();
        let write =
            |shard| Write { count: 1, rows: rows.clone(), ..Write::empty(partition(shard)) };
        (0..count).map(write).collect()
    }

    #[tokio::test]
    async fn no_write_is_sent_whose_client_has_hung_up_unnoticed() {
        let (_, writer) = Leader::with_writer(Ok(()));
        let sender = Sender::new(trefoil_model::Author(1));
        sender.watch(|| true);
        let origin = Origin {
            seen_at: Some(Instant::now()),
            ..Origin::of(TableId(1), Stamp(0), Some(sender))
        };
        let outcomes = writer.save_all(some_writes(1), 1, &origin, &CancellationToken::new()).await;
        assert_eq!(outcome_of_writes(outcomes, 1).unwrap_err().kind, ErrorKind::Cancelled);
    }

    #[tokio::test]
    async fn a_write_that_is_turned_down_is_not_sent_again_once_its_statement_has_ended() {
        let catching_up = LeaderError::Refused(stores_are_catching_up());
        for (leader_error, calls) in
            [(catching_up, 3), (LeaderError::NotLeader(None), 1), (LeaderError::Deposed, 1)]
        {
            let (leader, writer) = Leader::with_writer(Err(leader_error.clone()));
            leader.replies.add_permits(calls - 1);
            assert_eq!(leader.calls_of(&writer, 1, 1, calls).await, calls, "{leader_error:?}");
        }
    }

    #[tokio::test]
    async fn a_write_that_was_long_on_its_way_to_a_deposed_leader_is_sent_again() {
        let (leader, writer) = Leader::with_writer(Err(LeaderError::Deposed));
        let answer_late = async {
            leader.has_had(1).await;
            tokio::time::sleep(crate::net::leaders::PATIENCE).await;
            leader.replies.add_permits(1);
        };
        assert_eq!(tokio::join!(leader.calls_of(&writer, 1, 1, 2), answer_late).0, 2);
    }

    #[tokio::test]
    async fn writes_that_wait_for_their_turn_are_not_sent_once_their_statement_has_ended() {
        for (most, first) in [(2, 2), (1 << 20, WRITES_AT_ONCE)] {
            let (leader, writer) = Leader::with_writer(Ok(()));
            assert_eq!(leader.calls_of(&writer, first + 5, most, first).await, first);
        }
    }

    #[tokio::test]
    async fn a_write_that_fails_gives_up_its_turn_and_is_settled() {
        let full = LeaderError::Refused(ErrorKind::DiskFull.error("no room"));
        let (leader, writer) = Leader::with_writer(Err(full));
        leader.replies.add_permits(3);
        let (origin, waiting) = (Origin::of(TableId(1), Stamp(0), None), CancellationToken::new());
        let saving = writer.save_all(some_writes(3), 1, &origin, &waiting);
        let outcomes = tokio::time::timeout(Duration::from_secs(60), saving).await;
        let outcome = outcome_of_writes(outcomes.expect("a turn was kept"), 3);
        assert_eq!((outcome.unwrap_err().kind, *leader.calls.borrow()), (ErrorKind::DiskFull, 3));
        assert_eq!(writer.in_flight.count(), 0);
    }

    #[tokio::test]
    async fn a_statement_does_not_succeed_after_a_recovery_that_may_have_given_up_some_of_its_rows()
    {
        for (saved_before, expected) in [(0, None), (1, Some(ErrorKind::OutcomeUnknown))] {
            let (leader, writer) = Leader::with_writer(Ok(()));
            leader.replies.add_permits(saved_before);
            let recover = async {
                // One write is sent at a time, so those before this one are confirmed.
                leader.has_had(saved_before + 1).await;
                let changes = vec![(Stamp(1), Change::Recover)];
                writer.catalog.copy.accept(Update::Changes { after: 0, base: None, changes });
                leader.replies.add_permits(2);
            };
            let (origin, waiting) =
                (Origin::of(TableId(1), Stamp(0), None), CancellationToken::new());
            let saving = writer.save_all(some_writes(2), 1, &origin, &waiting);
            let (outcomes, ()) = tokio::join!(saving, recover);
            let outcome = outcome_of_writes(outcomes, 2);
            assert_eq!(outcome.err().map(|error| error.kind), expected);
        }
    }

    #[tokio::test]
    async fn a_deletion_does_not_succeed_after_a_recovery_that_may_have_undone_part_of_it() {
        for (recoveries, expected) in [(0, None), (1, Some(ErrorKind::OutcomeUnknown))] {
            let (leader, writer) = Leader::with_writer(Ok(()));
            leader.replies.add_permits(1);
            let recover = async {
                leader.has_had(2).await;
                while writer.in_flight.count() > 1 {
                    tokio::task::yield_now().await;
                }
                let changes = vec![(Stamp(1), Change::Recover); recoveries];
                writer.catalog.copy.accept(Update::Changes { after: 0, base: None, changes });
                leader.replies.add_permits(1);
            };
            let one_row = |shard| (partition(shard), Content { rows: 1, ..Content::default() });
            let (rows, partitions) = (Deletion::of_nothing().into(), (0..2).map(one_row).collect());
            let counted =
                Counted { rows, stamp: Stamp(0), partitions, mends: Vec::new(), sender: None };
            let deleting = writer.clone().delete(counted, CancellationToken::new());
            let (outcome, ()) = tokio::join!(deleting, recover);
            assert_eq!(outcome.err().map(|error| error.kind), expected);
        }
    }

    #[test]
    fn a_statement_is_refused_only_if_nothing_can_have_been_saved() {
        use ErrorKind::{OutcomeUnknown, Unavailable};
        let failed = |maybe_done| Err(Unconfirmed { maybe_done, error: Unavailable.error("gone") });
        for (writes, expected) in [
            (vec![], None),
            (vec![Ok(1), Ok(2)], None),
            (vec![failed(false), failed(false)], Some(Unavailable)),
            (vec![failed(true), failed(false)], Some(OutcomeUnknown)),
            (vec![failed(false), Ok(2)], Some(OutcomeUnknown)),
        ] {
            assert_eq!(
                outcome_of_statement(writes, 3, "saved").err().map(|error| error.kind),
                expected
            );
        }
    }
}
