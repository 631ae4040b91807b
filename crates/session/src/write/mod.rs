//! The one way in which rows are written, whichever protocol brought them.
//!
//! A [`Load`] finds the table in a snapshot. Its source (`INSERT`, `COPY` or Arrow)
//! gathers rows and checks their types. The load then checks their times and saves them. Nothing is
//! saved before the input ends or passes [`BATCH_BYTES`], so a statement of up to that size is
//! refused whole or not at all. Its rows may take far more memory than that, so a source hands them over
//! a [part](PART_BYTES) at a time, and the load keeps those encoded.
//!
//! A statement can fail at any moment, also by being dropped. So what it has saved is kept outside
//! it, in a [`Progress`], which gives the error its final form.

mod batch;
mod binary;
mod buckets;
mod builder;
mod collisions;
mod conflict;
mod conform;
mod copy;
mod dating;
mod declared;
mod deferred;
mod delimited;
mod duplicates;
mod first_writes;
mod growth;
mod guard;
mod ingest;
pub(super) mod insert;
mod key_values;
mod keyless;
mod line_protocol;
mod memory;
mod numerics;
mod passed_over;
mod points;
mod refusals;
mod repeat;
mod rights;
mod rounding;
mod rounds;
mod slices;
mod staging;
mod waiting;

use std::borrow::Cow;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub(super) use batch::Batch;
pub use batch::BatchOutcome;
pub(crate) use buckets::{StoredKeys, delete_other_groups, store_buckets};
use chrono::DateTime;
pub use conform::convert;
pub use copy::CopyIn;
pub(super) use dating::{Dated, time_is_taken};
pub(super) use deferred::Deferred;
pub(super) use first_writes::FirstWrites;
pub(super) use guard::Guard;
pub use ingest::Ingest;
pub use line_protocol::Precision;
pub use memory::{Budget, Reservation};
use parking_lot::Mutex;
pub use refusals::Refusals;
pub use repeat::{Argument, Repeat};
pub use rounding::{RoundedOff, nanoseconds_in};
pub(super) use rounds::follows_unsaved;
pub(super) use staging::StagedTimes;
use trefoil_catalog::Redefinition;
use trefoil_cluster::turnstile::{DRAIN_PATIENCE, Pass};
use trefoil_cluster::{Cluster, Recency, Settings, Snapshot, require_on};
use trefoil_model::{
    Attempt, Client, Collisions, Error, ErrorKind, Expectation, Gathered, MAX_PART_BYTES,
    OnConflict, OnDuplicate, PART_BYTES, Privilege, Result, Rows, Saved, Scope, SearchPath, Sender,
    Stamp, Table, TableId, TableKind,
};
use trefoil_scalar::TimeStyle;
use trefoil_sql::off_the_reactor;
use trefoil_sql::statement::{TableName, Target};

use self::builder::RowsBuilder;
use self::collisions::Trace;
use self::declared::Rules;
use self::rounds::Rounds;

use super::Session;
use super::effects::{Effect, Effects, Moment};

/// Input beyond this many bytes is saved in batches of this size.
pub const BATCH_BYTES: usize = 64 << 20;
/// A row cannot be cut. With the one before it being flushed, and another merged, a node holds a dozen copies.
const BUDGET_FOR_A_ROW: u64 = 20;
/// A snapshot older than this no longer says well enough which times are accepted.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// What a connection has written.
#[derive(Debug, Default)]
pub(super) struct Progress {
    /// Whether the audit log has the refusal with which the statement is failing.
    pub is_refusal_recorded: bool,
    pub effects: Effects,
    /// Whether a change to the catalog is under way.
    pub defining: bool,
    /// A deletion, or changes that have waited, that the cluster has been handed with no word yet of the outcome.
    in_doubt: Vec<(Effect, Moment)>,
    /// The load that has begun and not succeeded.
    unfinished: Option<Tally>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    saved: usize,
    /// Rows that were handed to the cluster, with no word yet that they are saved or refused.
    in_doubt: usize,
    /// What to do instead of sending it again, if that could do harm.
    caution: Option<&'static str>,
    effect: Option<Effect>,
}

impl Progress {
    /// Takes note of something that the running statement may have done.
    pub fn note(&mut self, effect: Effect) {
        self.effects.note(effect, self.effects.now);
    }

    fn end_doubt(&mut self, may_be_done: bool) {
        for (effect, at) in std::mem::take(&mut self.in_doubt).into_iter().filter(|_| may_be_done) {
            self.effects.note(effect, at);
        }
    }

    /// Whether the load that has just failed was refused whole.
    pub fn has_saved_nothing(&self) -> bool {
        self.unfinished.is_none_or(|it| it.saved + it.in_doubt == 0)
    }

    /// The error to report for the statement that has just failed with `error`.
    pub fn account_for(&mut self, error: Error) -> Error {
        if std::mem::take(&mut self.defining) {
            self.note(Effect::Catalog);
            return ErrorKind::OutcomeUnknown
                .error(format!("{error}; the table may still be created or dropped"))
                .with_hint("Send the statement again, with IF NOT EXISTS or IF EXISTS.");
        }
        if let Some(&(last, _)) = self.in_doubt.last() {
            self.end_doubt(true);
            self.unfinished = None;
            let done = if let Effect::Deleted(_) = last { "deleted" } else { "changed" };
            return ErrorKind::OutcomeUnknown
                .error(format!("{error}; the rows may still be {done}"));
        }
        let Some(Tally { saved, in_doubt, caution, effect }) = self.unfinished.take() else {
            return error;
        };
        if let Some(effect) = effect.filter(|_| in_doubt > 0) {
            self.note(effect);
        }
        let message = format!("{error}; {saved} rows were saved");
        let error = match (saved, in_doubt) {
            (0, 0) if error.kind == ErrorKind::OutcomeUnknown => return error,
            (0, 0) => return Error { message, ..error },
            (_, 0) => ErrorKind::OutcomeUnknown.error(message).with_hint(
                "Those are the first rows sent. Send the rest, or all again: that duplicates nothing.",
            ),
            _ => ErrorKind::OutcomeUnknown
                .error(format!("{message} for certain, and the next {in_doubt} may have been")),
        };
        Error { hint: caution.map(Into::into).or(error.hint), ..error }
    }
}

/// How a load's errors number its rows.
#[derive(Clone, Copy, Debug)]
enum Numbering {
    Rows,
    /// By lines, after this many lines of header.
    Lines(usize),
}

impl Numbering {
    /// What a row is called, counted from 0.
    fn place(self, row: usize) -> String {
        match self {
            Self::Rows => format!("row {}", row + 1),
            Self::Lines(header) => format!("line {}", header + row + 1),
        }
    }

    /// Says that `error`, which may already name a column, is in this row.
    fn locate(self, error: Error, row: usize) -> Error {
        let place = self.place(row);
        let separator = if error.message.starts_with("column \"") { ',' } else { ':' };
        Error { message: format!("{place}{separator} {error}"), ..error }
    }
}

/// One statement's write to one table.
pub(super) struct Load {
    cluster: Arc<dyn Cluster>,
    client: Arc<Client>,
    sender: Sender,
    /// With when it was given.
    pass: Option<(Pass, Instant)>,
    snapshot: Snapshot,
    snapshot_taken: Instant,
    finals: buckets::Finals,
    /// The table's name, with its schema.
    name: TableName,
    id: TableId,
    /// With its columns' names as they are written.
    table: Arc<Table>,
    /// Those of its columns that the rows may have values for.
    columns: Vec<usize>,
    rules: Option<Arc<Rules>>,
    style: TimeStyle,
    numbering: Numbering,
    attempt: Option<Attempt>,
    /// That attempt as it was named before format 17, if its rows may have been saved then.
    former_attempt: Option<Attempt>,
    /// What its rows do to those that exist.
    on_conflict: OnConflict,
    duplicates: duplicates::Duplicates,
    /// Whose points its rows count as, if it copies points and changes their keys.
    copied_bucket: Option<Option<trefoil_model::ShardKey>>,
    first_writes: Option<Arc<FirstWrites>>,
    guard: Option<Arc<Guard>>,
    dating: Option<dating::Dating>,
    dated_keys: Vec<(TableId, u64)>,
    staging: staging::Staging,
    /// Whether its `now()` is the time of its own snapshot, although it is in a transaction.
    has_own_time: bool,
    memory: Reservation,
    /// The rows that are checked and not yet saved, and the time and the number of the oldest of them.
    held: Gathered,
    oldest: Option<(i64, usize)>,
    /// Holds them instead, if they are stored ones.
    rounds: Option<Rounds>,
    /// Of the rows that it is given next.
    rounded_off: RoundedOff,
    /// Of the rows that are held, if a time among them was rounded.
    traces: Vec<Trace>,
    /// The hashes of their keys, if no key may come twice.
    keys: foldhash::HashSet<[u64; 2]>,
    /// The rows that were left out for stored ones, if it goes on without those.
    collisions: Option<Collisions>,
    saved: usize,
    /// How many of those `DO NOTHING` has passed over.
    skipped: usize,
    /// Where its rows go instead, if they wait for their transaction's end, and how many of `saved` have gone there.
    deferred: Option<Arc<Deferred>>,
    waiting: usize,
    is_batch: bool,
    is_serializable: bool,
    /// Whether new rows are refused if they have no room to wait.
    must_wait: bool,
    /// Whether its rows are given up if it fails.
    is_unseen: bool,
    progress: Arc<Mutex<Progress>>,
    recency: Recency,
    uncommitted: Vec<Redefinition>,
}

impl Load {
    /// Begins a write at a snapshot, to which these changes have yet to be applied.
    pub fn begin(
        session: &Session,
        snapshot: Snapshot,
        name: &TableName,
        uncommitted: Vec<Redefinition>,
    ) -> Result<Self> {
        let (progress, snapshot) =
            (session.progress.clone(), snapshot.with_uncommitted(&uncommitted));
        let (id, table) =
            find_table(&snapshot, session.variables.settings.conventions.search_path, name)?;
        progress.lock().unfinished = Some(Tally::default());
        let staging = staging::Staging::new(session, &table, &snapshot);
        let (snapshot_taken, numbering, saved) = (Instant::now(), Numbering::Rows, 0);
        Ok(Self {
            cluster: session.engine.cluster().clone(),
            client: session.client.clone(),
            sender: session.sender.clone(),
            pass: Some((session.engine.cluster().turnstile().enter(id), snapshot_taken)),
            snapshot,
            snapshot_taken,
            finals: Default::default(),
            name: TableName::new(table.schema(), table.own_name()),
            id,
            rules: Rules::of(&table, session.time_style()).map(Arc::new),
            columns: shown_columns(&table).collect(),
            duplicates: duplicates::Duplicates::new(session, &table),
            copied_bucket: None,
            staging,
            table,
            style: session.time_style(),
            numbering,
            attempt: None,
            former_attempt: None,
            on_conflict: OnConflict::Replace,
            first_writes: session.first_writes(),
            guard: session.guard(),
            dating: None,
            dated_keys: Vec::new(),
            has_own_time: false,
            memory: session.loads.reservation(),
            held: Gathered::default(),
            oldest: None,
            rounds: None,
            rounded_off: RoundedOff::default(),
            traces: Vec::new(),
            keys: Default::default(),
            collisions: None,
            saved,
            skipped: 0,
            deferred: session.defers_rows(id).then(|| session.deferred.clone()),
            waiting: 0,
            is_batch: false,
            is_serializable: session.is_serializable(),
            must_wait: session.inserts_must_wait(),
            is_unseen: false,
            progress,
            recency: session.variables.settings.recency.clone(),
            uncommitted,
        })
    }

    /// The same, once the defaults of its table's columns have been worked out.
    pub async fn with_defaults(mut self, session: &Session) -> Result<Self> {
        if let Some(rules) = self.rules.take().and_then(Arc::into_inner) {
            let settings = session.at_held_snapshot(Cow::Borrowed(&session.variables.settings));
            let settings = insert::at_snapshot_of(&self, &settings);
            self.rules =
                Some(Box::pin(rules.with_defaults(&session.engine, &settings)).await?.into());
        }
        Ok(self)
    }

    /// The same, for rows that are given up if the statement fails, so that its error need not count them.
    pub fn unrecorded(self) -> Self {
        self.progress.lock().unfinished = None;
        Self { progress: Arc::default(), deferred: None, is_unseen: true, ..self }
    }

    /// What it must wait for, if another transaction holds its table.
    pub fn next_turn(&self) -> Option<impl Future<Output = Pass> + use<>> {
        let (turnstile, id, author) = (self.cluster.turnstile(), self.id, self.sender.author);
        let is_closed = turnstile.is_closed(id, author);
        is_closed.then(|| Box::pin(async move { turnstile.until_open(id, author).await }))
    }

    /// Lets a transaction that holds its table go first, unless that is still waiting for this load.
    async fn give_way(&mut self) -> Result<()> {
        let Some(&(_, began)) = self.pass.as_ref() else { return Ok(()) };
        if began.elapsed() > DRAIN_PATIENCE / 2
            && let Some(turn) = self.next_turn()
        {
            self.pass = None;
            let _turn = turn.await;
            self.pass = Some((self.cluster.turnstile().enter(self.id), began));
            self.refresh().await?;
        }
        Ok(())
    }

    /// For rows that have these columns.
    fn builder(&self, columns: &[usize]) -> RowsBuilder {
        RowsBuilder::following(self.rules.clone(), self.table.clone(), columns, self.style)
    }

    pub fn table(&self) -> &Table {
        &self.table
    }

    /// The same, for rows that exist at its snapshot and come with their keys as stored. It deletes them, or sets these columns.
    pub fn of_stored_rows(mut self, columns: &[usize], deletes: bool) -> Self {
        self.rules =
            self.rules.take().and_then(Arc::into_inner).map(|it| it.with_stored_keys().into());
        let read_at = self.guard.as_ref().map_or(self.snapshot.stamp, |it| it.read_at);
        self.on_conflict = match OnConflict::set(&self.table, columns) {
            OnConflict::Update(rules) if !deletes => OnConflict::UpdateAsRead(read_at, rules),
            _ => OnConflict::DeleteAsRead(read_at),
        };
        let entry = self.snapshot.catalog.tables[&self.id].as_of(self.snapshot.stamp);
        (self.columns, self.rounds) = (columns.into(), Some(Rounds::new(entry, BATCH_BYTES)));
        self
    }

    /// The same, for an `UPDATE` or a `DELETE` of this session's.
    pub fn deferring_in(
        mut self,
        session: &Session,
        change: &trefoil_sql::statement::Modification,
    ) -> Self {
        let waits =
            self.table.query().is_none() && session.defers_change((self.id, &self.table), change);
        self.deferred = waits.then(|| session.deferred.clone());
        self
    }

    fn effect(&self) -> Effect {
        match self.on_conflict {
            OnConflict::DeleteAsRead(_) => Effect::Deleted(self.id),
            OnConflict::UpdateAsRead(..) => Effect::Updated(self.id),
            _ if self.is_batch && self.deferred.is_none() => Effect::Batched(self.id),
            _ => Effect::Inserted(self.id),
        }
    }

    /// The stamp at which its rows were read, if they are stored ones.
    fn read_at(&self) -> Option<Stamp> {
        match self.on_conflict.expectation()? {
            Expectation::AsRead(stamp) => Some(stamp),
            Expectation::Absent => None,
        }
    }

    /// Has each of its rows change these columns of a row with the same key. An ordinary table refuses such a row.
    fn assign(&mut self, columns: &[usize]) {
        self.columns = columns.into();
        self.on_conflict = match self.table.declaration.kind {
            TableKind::Keyed if self.attempt.is_none() => OnConflict::Fail,
            TableKind::Readings
                if self.duplicates.rule == OnDuplicate::Error && self.attempt.is_none() =>
            {
                OnConflict::Fail
            }
            TableKind::Keyless if self.may_only_append() => OnConflict::Nothing,
            _ => OnConflict::set(&self.table, columns),
        };
    }

    /// Whether its rows have yet to get their keys.
    fn is_keyless(&self) -> bool {
        self.table.declaration.kind == TableKind::Keyless && self.read_at().is_none()
    }

    fn caution(&self) -> Option<&'static str> {
        match self.on_conflict {
            OnConflict::UpdateAsRead(..) => {
                Some("Look which rows have changed before you run it again.")
            }
            OnConflict::DeleteAsRead(_) => Some("Run it again."),
            OnConflict::Fail => {
                Some("Send it again with ON CONFLICT, since some rows may be there.")
            }
            _ => self.is_keyless().then_some(
                "The table has no primary key, so rows that are sent again are saved twice. Wait a \
                 minute, look which are there, and send only the others.",
            ),
        }
    }

    /// Refuses the next rows if one has the key of another in its batch.
    fn check_unique(&mut self, rows: &Rows) -> Result<()> {
        for place in rows.keys.rows() {
            if !self.keys.insert(waiting::key_hash(rows, place)) {
                return Err(self
                    .numbering
                    .locate(Expectation::Absent.error(), self.next_row() + place.1));
            }
        }
        Ok(())
    }

    /// Has it follow the statement's `ON CONFLICT`, if there is one, and not change each column that is named.
    fn obey(&mut self, target: &Target) -> Result<()> {
        if let Some(clause) = &target.conflict {
            self.on_conflict = conflict::rule(&self.table, clause)?;
            self.duplicates.rule = OnDuplicate::Replace;
        }
        Ok(())
    }

    /// Checks the times of rows that begin at row `first` of the statement.
    fn check_times(&self, times: &[i64], first: usize) -> Result<()> {
        let locate = |(row, error)| Err(self.numbering.locate(error, first + row));
        self.first_bad_time(times).map_or(Ok(()), locate)
    }

    /// The first of these that the table does not accept, and why.
    fn first_bad_time(&self, times: &[i64]) -> Option<(usize, Error)> {
        self.first_out_of_range(times).or_else(|| self.first_in_final_bucket(times))
    }

    fn first_out_of_range(&self, times: &[i64]) -> Option<(usize, Error)> {
        self.read_at().is_none().then_some(())?;
        let accepted = self.snapshot.catalog.accepted_times(&self.table, self.snapshot.stamp);
        let range = accepted.first..=accepted.last;
        let row = times.iter().position(|time| !range.contains(time))?;
        let fault = match times[row] < accepted.first {
            true => "is older than the table's retention",
            false if self.table.max_ahead.is_some() => {
                "is further ahead than the table's max_ahead"
            }
            false => "is over an hour ahead",
        };
        let (first_time, last_time) = (show(accepted.first), show(accepted.last));
        let error = ErrorKind::TimeOutOfRange
            .error(format!("{} {fault}", show(times[row])))
            .with_hint(format!(
                "The table now accepts times from {first_time} to {last_time}. If now() is wrong, \
                 `trefoil status` says why."
            ));
        Some((row, builder::in_column(error, &self.table.columns[self.table.time].name)))
    }

    /// Takes a fresh snapshot, in which the table must still have its name and these columns, and the user its right.
    async fn refresh(&mut self) -> Result<()> {
        let before = self.snapshot.catalog.tables[&self.id].table_as_of(self.snapshot.stamp);
        self.snapshot = self.cluster.snapshot_to_write().await?.with_uncommitted(&self.uncommitted);
        self.snapshot_taken = Instant::now();
        self.finals = Default::default();
        if find_table(&self.snapshot, SearchPath::default(), &self.name)?.0 != self.id {
            let message = format!("table \"{}\" was dropped meanwhile", self.name);
            return Err(ErrorKind::UndefinedTable.error(message));
        }
        let now = self.snapshot.catalog.tables[&self.id].table_as_of(self.snapshot.stamp);
        now.check_takes_rows_of(&before, &self.columns)?;
        self.scopes().map(drop)
    }

    /// The scopes that each of its rows must lie in, if its user may write at all.
    fn scopes(&self) -> Result<Vec<Scope>> {
        let privileges: &[_] = match self.on_conflict {
            OnConflict::UpdateAsRead(..) => &[Privilege::Update],
            OnConflict::DeleteAsRead(_) => &[Privilege::Delete],
            OnConflict::Update(_) if self.table.declaration.kind == TableKind::Keyed => {
                &[Privilege::Insert, Privilege::Update]
            }
            _ => &[Privilege::Insert],
        };
        let catalog = &self.snapshot.catalog;
        let scope = |&it| require_on(catalog, &self.client, &catalog.tables[&self.id].table, it);
        privileges.iter().filter_map(|it| scope(it).transpose()).collect()
    }

    /// Refuses the next rows if the policies keep one of them from its user.
    fn check_scope(&self, rows: &Rows) -> Result<()> {
        let scopes = self.scopes()?;
        match off_the_reactor(rows.len() * scopes.len(), || self.outside(rows, &scopes).next()) {
            Some(row) => Err(self.numbering.locate(self.violation(), self.next_row() + row)),
            None => Ok(()),
        }
    }

    /// Waits for the memory for what it holds, and for so many bytes of its source's.
    async fn reserve(&mut self, bytes: usize) -> Result<()> {
        let own = if self.held_bytes() == 0 { 0 } else { self.held_bytes() + PART_BYTES };
        self.memory.grow_to(own + size_of_val(&self.traces[..]) + bytes).await
    }

    fn held_bytes(&self) -> usize {
        self.held.earlier.size() + self.rounds.as_ref().map_or(0, Rounds::bytes)
    }

    /// The number in the statement of the next row that it is given.
    fn next_row(&self) -> usize {
        self.saved + self.held.rows()
    }

    /// Checks the next rows, gives them the statement's rule, and has the memory for them.
    async fn admit(&mut self, rows: &mut Rows) -> Result<()> {
        rows.on_conflict = self.on_conflict.clone();
        if self.is_keyless() {
            let own = || keyless::reserve(self.id, rows.len(), self.snapshot.stamp);
            let clients = self.attempt.and_then(|it| Some((it.client, it.first_row?)));
            let first = clients.map_or_else(own, |(name, first)| {
                keyless::Numbers::of_client(name, first.wrapping_add(self.next_row() as u64))
            });
            keyless::number(rows, first);
        }
        let bytes = off_the_reactor(rows.len() / 4, || rows.bytes());
        let most = most_text_in_a_row();
        if bytes > most
            && let Some(row) = off_the_reactor(bytes, || rows.first_longer_than(most))
        {
            return Err(self.numbering.locate(too_much_text(), self.next_row() + row));
        }
        if self.dating.is_some() {
            Box::pin(self.check_dates(rows)).await?;
        }
        self.check_staged(rows)?;
        self.trace(rows)?;
        if self.collisions.is_none() {
            let first = self.held.rows();
            self.spare_stored_values(rows, |row| (first + row + 1) as u32);
            self.note_values(rows)?;
        }
        if let Some(bucket) = self.copied_bucket {
            Box::pin(self.note_copied(rows, bucket)).await?;
        }
        self.erase_dropped_texts(rows);
        if self.on_conflict == OnConflict::Fail {
            off_the_reactor(rows.len(), || self.check_unique(rows))?;
        }
        let keys = self.keys.capacity() * size_of::<[u64; 2]>() + self.duplicates.bytes();
        let own = self.held_bytes() + size_of_val(&self.traces[..]) + keys;
        self.memory.grow_to(own + bytes.min(MAX_PART_BYTES)).await?;
        self.keep_fresh().await?;
        self.check_scope(rows)?;
        let Some((burst, error)) = self.first_bad_time(&rows.keys.times) else { return Ok(()) };
        Err(self.numbering.locate(error, self.next_row() + rows.keys.rows_of(burst).start))
    }

    /// Takes the rows that it is to be given next.
    fn take_from(&mut self, builder: &mut RowsBuilder) -> Rows {
        self.rounded_off = std::mem::take(&mut builder.rounded_off);
        builder.take()
    }

    /// Marks those of the next rows that were rounded. Keeps the traces of all, unless none so far was.
    fn trace(&mut self, rows: &mut Rows) -> Result<()> {
        let (rounded_off, first) = (std::mem::take(&mut self.rounded_off), self.held.rows());
        if rounded_off.is_nothing() && self.traces.is_empty() {
            return Ok(());
        }
        let number = |row| if rounded_off.of(row) == 0 { 0 } else { (first + row + 1) as u32 };
        rows.rounded.numbers = (0..rows.len()).map(number).collect();
        let untraced = if self.traces.is_empty() { &self.held.earlier[..] } else { &[] };
        off_the_reactor(first + rows.len() - self.traces.len(), || {
            let mut add = |rows: &Rows, rounded_off: &RoundedOff| {
                let (trace, first) = (collisions::tracer(rows), self.traces.len());
                let traces =
                    (0..rows.len()).map(|row| trace(row, first + row, rounded_off.of(row)));
                self.traces.extend(traces);
            };
            for part in untraced {
                add(&part.decode()?, &RoundedOff::default());
            }
            add(rows, &rounded_off);
            Ok(())
        })
    }

    /// Refuses the batch if rounding would merge one of its rows with another.
    fn check_collisions(&mut self) -> Result<()> {
        let (traces, mut first) = (std::mem::take(&mut self.traces), None);
        off_the_reactor(traces.len(), || {
            collisions::find(traces, |row, other| {
                first = first.into_iter().chain([(row, other)]).min()
            });
        });
        let Some((row, other)) = first else { return Ok(()) };
        let error = collisions::collision_with(&self.numbering.place(self.saved + other));
        Err(self.numbering.locate(error, self.saved + row))
    }

    /// Keeps rows until the last of their batch have come.
    async fn hold(&mut self, mut rows: Rows) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        self.admit(&mut rows).await?;
        let number = |(burst, &time)| (time, self.next_row() + rows.keys.rows_of(burst).start);
        self.oldest = rows.keys.times.iter().enumerate().map(number).chain(self.oldest).min();
        off_the_reactor(usize::MAX, || self.keep(rows))?;
        // Nothing else here need wait, and a time-out must be seen.
        tokio::task::yield_now().await;
        Ok(())
    }

    fn keep(&mut self, rows: Rows) -> Result<()> {
        let guard = self.guard.as_ref().filter(|_| !self.is_keyless());
        match (&mut self.rounds, guard) {
            (Some(rounds), _) => return rounds.push(rows),
            (None, Some(guard)) => {
                guard.protect(self.id, rows).iter().try_for_each(|it| self.held.push(it))
            }
            (None, None) => self.held.push(&rows),
        }?;
        memory::check_size(self.held.earlier.size())
    }

    /// Saves a [round](Rounds), given its last rows. Says whether another must follow.
    async fn end_round(&mut self, rows: Rows) -> Result<bool> {
        self.hold(rows).await?;
        let has_more;
        (self.held, has_more) = self.rounds.as_mut().expect("its rows are stored ones").end()?;
        let saved = self.save_held().await;
        self.memory.release();
        saved.map(|()| has_more)
    }

    /// Saves a batch, given its last rows, and gives back its memory.
    async fn save(&mut self, rows: Rows) -> Result<()> {
        let saved = self.save_keeping_memory(rows).await;
        self.memory.release();
        saved
    }

    async fn save_keeping_memory(&mut self, mut rows: Rows) -> Result<()> {
        if self.guard.is_some() || !off_the_reactor(rows.len() / 4, || rows.is_one_part()) {
            self.hold(rows).await?;
        } else if !rows.is_empty() {
            self.admit(&mut rows).await?;
            self.held.last = Some(rows);
        }
        self.save_held().await
    }

    async fn save_held(&mut self) -> Result<()> {
        self.give_way().await?;
        // It may have passed out of the retention since it was checked.
        if let Some((time, row)) = self.oldest.take() {
            self.keep_fresh().await?;
            self.check_times(&[time], row)?;
        }
        self.check_collisions()?;
        self.check_values()?;
        self.keys = Default::default();
        if let Some(stamp) = self.read_at() {
            // A forced recovery since then may have lost what was read.
            self.cluster
                .catalog()
                .check_barrier(stamp)
                .map_err(trefoil_cluster::recency::for_unpinned)?;
        }
        if let Some(former) = self.former_attempt {
            Box::pin(self.skip_rows_of(former)).await?;
        }
        (self.held.attempt, self.held.room) = (self.attempt, Some(self.memory.pin()));
        (self.held.sender, self.held.columns) = (Some(self.sender.clone()), self.columns.clone());
        let rows = std::mem::take(&mut self.held);
        match self.deferred.clone() {
            _ if rows.rows() == 0 => Ok(()),
            Some(deferred) => Box::pin(self.defer(&deferred, rows)).await,
            None => self.write(rows).await,
        }
    }

    async fn defer(&mut self, deferred: &Deferred, rows: Gathered) -> Result<()> {
        let (count, effect) = (rows.rows(), self.effect());
        let added = deferred.add(effect, self.snapshot.stamp, rows, self.is_serializable);
        let added = added.await.map_err(|error| {
            if error == collisions::collision_with_stored() { self.collision() } else { error }
        })?;
        if self.changeable().is_some() {
            deferred.note_collision((self.id, self.snapshot.stamp), self.collision())?;
        }
        self.saved += count;
        self.waiting += count;
        self.skipped += added.gone;
        if !added.has_room {
            if self.must_wait && self.rounds.is_none() {
                return Err(ErrorKind::Unsupported
                    .error("so large a write after a read is not supported in SERIALIZABLE")
                    .with_hint("Write less in one transaction, or use READ COMMITTED."));
            }
            // To save the earlier changes now would make them look like another's to the rounds that follow.
            if self.rounds.as_ref().is_some_and(Rounds::has_more) && deferred.had_changes(self.id) {
                return Err(follows_unsaved());
            }
            self.stop_deferring(deferred).await?;
        }
        Ok(())
    }

    async fn stop_deferring(&mut self, deferred: &Deferred) -> Result<()> {
        deferred.save_early().await?;
        // A guard would take the transaction's own deletions for another's.
        (self.deferred, self.waiting, self.guard, self.is_batch) = (None, 0, None, false);
        self.record(0);
        self.keep_fresh().await
    }

    /// Takes a new snapshot, if the last is too old to judge times by.
    async fn keep_fresh(&mut self) -> Result<()> {
        if self.snapshot_taken.elapsed() > FRESH_FOR {
            self.refresh().await?;
        }
        Ok(())
    }

    async fn write(&mut self, mut rows: Gathered) -> Result<()> {
        let count = rows.rows();
        let guard = self.guard.clone().filter(|_| !self.is_keyless());
        let shares;
        (rows.stamped, shares) = guard.as_ref().map(|_| std::sync::mpsc::channel()).unzip();
        self.record(count);
        let first_writes = self.first_writes.clone();
        let noting =
            first_writes.as_ref().map(|it| it.noting((self.id, self.snapshot.stamp), &rows));
        let written = self.cluster.write(&self.snapshot, self.id, rows).await;
        self.recency.note_write();
        let Saved { rows, collisions } = written.inspect_err(|error| {
            self.record(if error.kind == ErrorKind::OutcomeUnknown { count } else { 0 });
        })?;
        if let (None, Some(&number)) = (&self.collisions, collisions.first.first()) {
            // Only the partitions that found one have refused their rows.
            self.record(if rows > 0 { count } else { 0 });
            let row = self.saved + number as usize - 1;
            return Err(self.numbering.locate(self.collision(), row));
        }
        noting.into_iter().for_each(|note| note(rows == count));
        self.saved += count - collisions.count;
        self.skipped += count - collisions.count - rows;
        self.collisions.iter_mut().for_each(|all| all.merge(collisions.clone()));
        self.record(0);
        // A row that `DO NOTHING` has passed over may be another's.
        guard.iter().filter(|_| rows != count).for_each(|it| it.note_unlisted(self.id));
        if let Some((guard, shares)) = guard.zip(shares).filter(|_| rows == count) {
            for (stamp, parts) in shares.try_iter() {
                off_the_reactor(parts.decoded_bytes(), || guard.note(self.id, &parts, stamp))?;
            }
        }
        Ok(())
    }

    /// Saves the last batch, and returns the number of rows in all of them that were not passed over.
    async fn finish(mut self, rows: Rows) -> Result<usize> {
        self.duplicates.is_ending = true;
        self.save(rows).await?;
        self.end_dating();
        let mut progress = self.progress.lock();
        progress.unfinished = None;
        progress.effects.advance();
        Ok(if self.has_clients_keys() { self.saved } else { self.saved - self.skipped })
    }

    fn record(&self, in_doubt: usize) {
        let mut progress = self.progress.lock();
        let (saved, effect) = (self.saved - self.waiting, self.effect());
        if saved > self.skipped {
            progress.note(effect);
        }
        progress.unfinished =
            Some(Tally { saved, in_doubt, caution: self.caution(), effect: Some(effect) });
    }
}

/// The table that a write names, with its columns' names as they are written.
fn find_table(
    snapshot: &Snapshot,
    path: SearchPath,
    name: &TableName,
) -> Result<(TableId, Arc<Table>)> {
    let entry = crate::definitions::find(snapshot, path, name)?;
    if entry.table.view().is_some() {
        let error = ErrorKind::Unsupported
            .error(format!("writing to the view \"{name}\" is not supported"));
        return Err(error.with_hint("Write to its table."));
    }
    Ok((entry.id, entry.table.clone().as_written()))
}

/// Fails if a table's rows come from its query.
pub(super) fn check_not_materialized(table: &Table) -> Result<()> {
    let Some(_) = table.materialized() else { return Ok(()) };
    Err(ErrorKind::WrongObjectType
        .error(format!("cannot change materialized view \"{}\"", table.name))
        .with_hint("Change the tables that it reads."))
}

/// Checks that whole rows can be copied to `target`.
pub(super) fn check_target(
    snapshot: &Snapshot,
    settings: &Settings,
    target: &Target,
) -> Result<()> {
    let (_, table) = find_table(snapshot, settings.conventions.search_path, &target.table)?;
    check_not_materialized(&table)?;
    copied_columns(&table, &target.columns).map(drop)
}

/// Fails if a table's defaults cannot be worked out, or do not fit their columns.
pub(super) async fn check_defaults(session: &Session, table: Arc<Table>) -> Result<()> {
    match Rules::of(&table, session.time_style()) {
        Some(rules) => {
            rules.with_defaults(&session.engine, &session.variables.settings).await.map(drop)
        }
        None => Ok(()),
    }
}

/// The columns that SQL sees.
fn shown_columns(table: &Table) -> impl Iterator<Item = usize> {
    (0..table.columns.len()).filter(|&at| !table.hides(at))
}

/// The columns that a `COPY` fills: those that it names, or else all.
fn copied_columns(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    target_columns(
        table,
        names,
        if names.is_empty() { shown_columns(table).count() } else { names.len() },
    )
}

/// The table's columns that a statement's fields go to. Without `names` they are the first `width`.
fn target_columns(table: &Table, names: &[String], width: usize) -> Result<Vec<usize>> {
    let mut columns = Vec::new();
    for name in names {
        let column = find_column(table, name)?;
        if columns.contains(&column) {
            return Err(ErrorKind::InvalidQuery.error(format!("column \"{name}\" is named twice")));
        }
        columns.push(column);
    }
    if names.is_empty() {
        columns.extend(shown_columns(table).take(width));
    }
    if columns.len() != width {
        let message = format!("there are {width} values for {} columns", columns.len());
        return Err(ErrorKind::Syntax.error(message));
    }
    let declared = |at| table.declaration.columns.get(&at).and_then(Option::as_ref);
    for at in shown_columns(table).filter(|at| !columns.contains(at)) {
        let error = match declared(at) {
            Some(column) if column.default.is_some() => continue,
            Some(column) if column.not_null => declared::not_null(),
            _ if table.values.contains(&at) => continue,
            _ => builder::null_key(),
        };
        return Err(builder::in_column(error, &table.columns[at].name));
    }
    Ok(columns)
}

fn find_column(table: &Table, name: &str) -> Result<usize> {
    table.column(name).filter(|&at| !table.hides(at)).ok_or_else(|| no_such_column(table, name))
}

fn no_such_column(table: &Table, name: &str) -> Error {
    let message = format!("column \"{name}\" of table \"{}\" does not exist", table.name);
    ErrorKind::UndefinedColumn.error(message)
}

fn most_text_in_a_row() -> usize {
    (trefoil_resources::Budget::current().total() / BUDGET_FOR_A_ROW) as usize
}

fn too_much_text() -> Error {
    let most = most_text_in_a_row() >> 20;
    let why = format!("it has over {most} MiB of text, a twentieth of --memory");
    ErrorKind::TooLarge.error(why).with_hint("Give the nodes more memory.")
}

fn show(time: i64) -> String {
    DateTime::from_timestamp_micros(time).map_or("this time".into(), |time| time.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_a_refusal_only_if_nothing_can_have_been_saved() {
        for (saved, in_doubt, kind, message) in [
            (0, 0, ErrorKind::Cancelled, "stop; 0 rows were saved"),
            (7, 0, ErrorKind::OutcomeUnknown, "stop; 7 rows were saved"),
            (
                0,
                3,
                ErrorKind::OutcomeUnknown,
                "stop; 0 rows were saved for certain, and the next 3 may have been",
            ),
        ] {
            let unfinished = Some(Tally { saved, in_doubt, ..Tally::default() });
            let mut progress = Progress { unfinished, ..Progress::default() };
            let error = progress.account_for(ErrorKind::Cancelled.error("stop"));
            assert_eq!((error.kind, &*error.message), (kind, message));
        }
    }
}
