//! The one way in which rows are written, whichever protocol brought them.
//!
//! A [`Load`] finds the table in a snapshot. Its source (`INSERT`, `COPY` or Arrow) gathers rows and checks their
//! types. The rows may take far more memory than their input, so the source hands them over a [part](PART_BYTES) at a
//! time. The load checks those, keeps them encoded, and [saves](saving) them a batch at a time.

mod above;
mod batch;
mod beginning;
mod binary;
mod buckets;
mod builder;
mod collisions;
mod computed_times;
mod conflict;
mod conform;
mod copy;
mod declared;
mod delimited;
mod duplicates;
mod growth;
mod ingest;
pub(super) mod insert;
mod key_values;
mod keyless;
mod keys;
mod lanes;
mod line_protocol;
mod memory;
mod numerics;
mod points;
mod refusals;
mod repeat;
mod rights;
mod rounding;
mod saving;
mod slices;
mod ties;
mod upload;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub(super) use batch::Batch;
pub use batch::BatchOutcome;
pub(crate) use buckets::store_buckets;
use chrono::DateTime;
pub(super) use computed_times::ComputedTimes;
pub use conform::convert;
pub use copy::CopyIn;
pub(crate) use ingest::Ingest;
pub use line_protocol::Precision;
pub use memory::{Budget, Reservation};
use parking_lot::Mutex;
pub use points::{Label, Labels, Points, Sample};
pub use refusals::{Refusals, Unsaved};
pub use repeat::{Argument, Repeat};
pub use rounding::{RoundedOff, nanoseconds_in};
pub(super) use saving::Destination;
pub(super) use ties::DatedKeys;
use trefoil_catalog::{Catalog, Redefinition};
use trefoil_cluster::turnstile::Pass;
use trefoil_cluster::{Cluster, Recency, Settings, Snapshot, require_on, require_on_columns};
use trefoil_model::{
    Attempt, Client, Collisions, Error, ErrorKind, Expectation, Gathered, MAX_PART_BYTES,
    OnConflict, OnDuplicate, PART_BYTES, Privilege, Result, Rows, Scope, SearchPath, Sender, Stamp,
    Table, TableId, TableKind,
};
use trefoil_scalar::TimeStyle;
use trefoil_sql::off_the_reactor;
use trefoil_sql::statement::{TableName, Target};
pub use upload::Upload;

use self::builder::RowsBuilder;
use self::collisions::Trace;
use self::declared::Rules;

use super::Session;
use super::progress::{Progress, Tally};

/// A batch has no more than this many bytes of input.
pub const BATCH_BYTES: usize = 64 << 20;
/// A row cannot be cut. With the one before it being flushed, and another merged, a node holds a dozen copies.
const BUDGET_FOR_A_ROW: u64 = 20;
/// A snapshot older than this no longer says well enough which times are accepted.
const FRESH_FOR: Duration = Duration::from_secs(1);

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
    destination: Destination,
    /// How many encoded bytes make a batch full.
    buffer_bytes: usize,
    _pass: Pass,
    snapshot: Snapshot,
    /// That snapshot's catalog, without the transaction's changes.
    committed: Arc<Catalog>,
    snapshot_taken: Instant,
    /// Whether that snapshot is older than the statement, and is only [presumed](upload) to have its definitions.
    is_presumed: bool,
    /// Whether its rows move to other keys. Their successors may be as old as any row that the table still has.
    is_moving: bool,
    /// What its client's own numbering has given out, in a table with a time and no key.
    lanes: Option<lanes::Lanes>,
    finals: buckets::Finals,
    watch: Option<Arc<crate::upkeep::Watch>>,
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
    /// Its rows that the clock has dated, if a later reading could replace them.
    ties: Option<ties::Ties>,
    computed_times: ComputedTimes,
    memory: Reservation,
    /// The rows that are checked and not yet saved, and the time and the number of the oldest of them.
    held: Gathered,
    oldest: Option<(i64, usize)>,
    /// Of the rows that it is given next.
    rounded_off: RoundedOff,
    /// Of the rows that are held, if a time among them was rounded.
    traces: Vec<Trace>,
    /// The hashes of their keys, if no key may come twice.
    keys: foldhash::HashSet<keys::KeyHash>,
    /// The rows that were left out for stored ones, if it goes on without those.
    collisions: Option<Collisions>,
    saved: usize,
    /// How many of those `DO NOTHING` has passed over.
    skipped: usize,
    progress: Arc<Mutex<Progress>>,
    recency: Recency,
    uncommitted: Vec<Redefinition>,
}

impl Load {
    /// Begins a plain write at a snapshot, to which these changes have yet to be applied.
    fn begin(
        session: &Session,
        snapshot: Snapshot,
        name: &TableName,
        uncommitted: Vec<Redefinition>,
    ) -> Result<Self> {
        let (progress, committed) = (session.progress.clone(), snapshot.catalog.clone());
        let snapshot = snapshot.with_uncommitted(&uncommitted);
        let (id, table) =
            find_table(&snapshot, session.variables.settings.conventions.search_path, name)?;
        progress.lock().unfinished = Some(Tally::default());
        let (snapshot_taken, numbering, saved) = (Instant::now(), Numbering::Rows, 0);
        Ok(Self {
            cluster: session.engine.cluster().clone(),
            client: session.client.clone(),
            sender: session.sender.clone(),
            destination: Destination::Plain,
            buffer_bytes: session.variables.transaction_buffer(),
            _pass: session.engine.cluster().turnstile().enter(id),
            committed,
            snapshot,
            snapshot_taken,
            is_presumed: false,
            is_moving: false,
            lanes: None,
            finals: Default::default(),
            watch: None,
            name: TableName::new(table.schema(), table.own_name()),
            id,
            rules: Rules::of(&table, session.time_style()).map(Arc::new),
            columns: table.shown_columns(),
            duplicates: duplicates::Duplicates::new(session, &table),
            copied_bucket: None,
            table,
            style: session.time_style(),
            numbering,
            attempt: None,
            former_attempt: None,
            on_conflict: OnConflict::Replace,
            ties: None,
            computed_times: session.transaction.computed_times.clone(),
            memory: session.loads.reservation(),
            held: Gathered::default(),
            oldest: None,
            rounded_off: RoundedOff::default(),
            traces: Vec::new(),
            keys: Default::default(),
            collisions: None,
            saved,
            skipped: 0,
            progress,
            recency: session.variables.settings.recency.clone(),
            uncommitted,
        })
    }

    /// What it must wait for, if another transaction holds its table.
    pub fn next_turn(&self) -> Option<impl Future<Output = Pass> + use<>> {
        let (turnstile, id, author) = (self.cluster.turnstile(), self.id, self.sender.author);
        let is_closed = turnstile.is_closed(id, author);
        is_closed.then(|| Box::pin(async move { turnstile.until_open(id, author).await }))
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
        let read_at = match self.destination {
            Destination::Transaction { held: Some(stamp), .. } => stamp,
            _ => self.snapshot.stamp,
        };
        self.on_conflict = match OnConflict::set(&self.table, columns) {
            OnConflict::Update(rules) if !deletes => OnConflict::UpdateAsRead(read_at, rules),
            _ => OnConflict::DeleteAsRead(read_at),
        };
        self.columns = columns.into();
        self
    }

    /// The same, for the successors of rows whose keys an `UPDATE` changes. A key that exists is an error.
    pub fn of_moved_rows(mut self) -> Result<Self> {
        (self.is_moving, self.duplicates.rule) = (true, OnDuplicate::Error);
        let catalog = &self.snapshot.catalog;
        match require_on(catalog, &self.client, &self.table, Privilege::Update)? {
            None => Ok(self),
            Some(_) => Err(ErrorKind::Forbidden
                .error("permission denied: only one who may update all rows may change a key")),
        }
    }

    /// Fails unless its user may write its columns.
    pub fn check_rights(&self) -> Result<()> {
        self.scopes().map(drop)
    }

    /// Its table, and the stamp at which its rows were read. They must be stored ones.
    pub fn stored_rows_read(&self) -> (TableId, Stamp) {
        (self.id, self.read_at().expect("its rows are stored ones"))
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
            _ if self.table.has_no_key() && self.may_only_append() => OnConflict::Nothing,
            _ if self.table.has_no_key() => OnConflict::set(&self.table, columns),
            TableKind::Keyed if self.attempt.is_none() => OnConflict::Fail,
            TableKind::Readings
                if self.duplicates.rule == OnDuplicate::Error && self.attempt.is_none() =>
            {
                OnConflict::Fail
            }
            _ => OnConflict::set(&self.table, columns),
        };
    }

    /// Whether its rows have yet to get their keys.
    fn is_keyless(&self) -> bool {
        self.table.has_no_key() && self.read_at().is_none()
    }

    /// Refuses the next rows if one has the key of another in its batch.
    fn check_unique(&mut self, rows: &Rows) -> Result<()> {
        for place in rows.keys.rows() {
            if !self.keys.insert(keys::key_hash(rows, place)) {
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
            self.ties.iter_mut().for_each(|it| it.refuses = false);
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
        let mut accepted = self.snapshot.catalog.accepted_times(&self.table, self.snapshot.stamp);
        if let Some(entry) =
            self.committed.tables.get(&self.id).filter(|_| !self.uncommitted.is_empty())
        {
            // Rows are staged in windows that the committed retention has to keep.
            accepted = accepted
                .intersect(self.committed.accepted_times(&entry.table, self.snapshot.stamp));
        }
        if self.is_moving {
            let windows = &self.snapshot.catalog.tables[&self.id].windows;
            accepted.first =
                windows.keys().next().map_or(accepted.first, |it| accepted.first.min(*it));
        }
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
        let snapshot = self.cluster.snapshot_to_write().await?;
        if self.is_presumed {
            snapshot.catalog.check_not_redefined_since(self.snapshot.stamp)?;
            self.is_presumed = false;
        }
        self.committed = snapshot.catalog.clone();
        self.snapshot = snapshot.with_uncommitted(&self.uncommitted);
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

    /// Makes sure of what it has presumed, before it does anything that no leader would check.
    async fn confirm(&mut self) -> Result<()> {
        if self.is_presumed { Box::pin(self.refresh()).await } else { Ok(()) }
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
        // The key of a stored row only says which row is meant.
        let is_written = |at: &usize| self.read_at().is_none() || self.table.values.contains(at);
        let table = &catalog.tables[&self.id].table;
        let scope = |&it| {
            require_on(catalog, &self.client, table, it).or_else(|_| {
                let columns = Vec::from_iter(self.columns.iter().copied().filter(is_written));
                // `DO UPDATE` may set columns that the rows leave out.
                let is_upsert = it == Privilege::Update && self.read_at().is_none();
                require_on_columns(
                    catalog,
                    &self.client,
                    table,
                    (it, Some(&columns[..]).filter(|_| !is_upsert)),
                )
            })
        };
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
        let held = self.held.earlier.size();
        let own = if held == 0 { 0 } else { held + PART_BYTES };
        self.memory.grow_to(own + self.bookkeeping_bytes() + bytes).await
    }

    /// The memory for what it remembers of each row of its batch.
    fn bookkeeping_bytes(&self) -> usize {
        size_of_val(&self.traces[..])
            + self.keys.capacity() * size_of::<keys::KeyHash>()
            + self.ties.as_ref().map_or(0, ties::Ties::bytes)
    }

    /// The number in the statement of the next row that it is given.
    fn next_row(&self) -> usize {
        self.saved + self.held.rows()
    }

    /// Checks the next rows, gives them the statement's rule, and has the memory for them.
    async fn admit(&mut self, rows: &mut Rows) -> Result<()> {
        rows.on_conflict = self.on_conflict.clone();
        let has_lanes = self.is_keyless() && self.table.declaration.kind == TableKind::Readings;
        if has_lanes {
            self.give_lanes(rows);
        } else if self.is_keyless() {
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
        self.trace(rows)?;
        if has_lanes {
            self.guard_lanes(rows);
        }
        if self.collisions.is_none() {
            let first = self.held.rows();
            self.spare_stored_values(rows, |row| (first + row + 1) as u32);
            self.note_values(rows)?;
        }
        if let Some(bucket) = self.copied_bucket {
            Box::pin(self.note_copied(rows, bucket)).await?;
        }
        if let Some(ties) = &mut self.ties {
            let checked = off_the_reactor(rows.len() / 4, || {
                ties.check(rows, self.held.rows(), &self.computed_times)
            });
            checked.map_err(|row| self.numbering.locate(ties::tie(), self.next_row() + row))?;
        }
        self.erase_dropped_texts(rows);
        if self.on_conflict == OnConflict::Fail {
            off_the_reactor(rows.len(), || self.check_unique(rows))?;
        }
        let own = self.held.earlier.size() + self.bookkeeping_bytes() + self.duplicates.bytes();
        self.memory.grow_to(own + bytes.min(MAX_PART_BYTES)).await?;
        self.keep_fresh().await?;
        self.check_scope(rows)?;
        let Some((burst, error)) = self.first_bad_time(&rows.keys.times) else {
            return self.check_groups(rows);
        };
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

    /// Takes a new snapshot, if the last is too old to judge times by.
    async fn keep_fresh(&mut self) -> Result<()> {
        if self.snapshot_taken.elapsed() > FRESH_FOR {
            self.refresh().await?;
        }
        Ok(())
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
            let (settings, times) = (&session.variables.settings, ComputedTimes::default());
            rules.with_defaults(&session.engine, settings, &times).await.map(drop)
        }
        None => Ok(()),
    }
}

/// The columns that a `COPY` fills: those that it names, or else all.
fn copied_columns(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    target_columns(
        table,
        names,
        if names.is_empty() { table.shown_columns().len() } else { names.len() },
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
        columns.extend(table.shown_columns().into_iter().take(width));
    }
    if columns.len() != width {
        let message = format!("there are {width} values for {} columns", columns.len());
        return Err(ErrorKind::Syntax.error(message));
    }
    let declared = |at| table.declaration.columns.get(&at).and_then(Option::as_ref);
    for at in table.shown_columns().into_iter().filter(|at| !columns.contains(at)) {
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
