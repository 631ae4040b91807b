//! One client's connection, whichever protocol it speaks.
//!
//! A door parses text into [`Statement`]s and has a [`Session`] execute them. It may stop one at any
//! moment by dropping its future. Every failure, that one included, must then go through
//! [`Session::fail`], which knows what the statement had saved and so what the client must be told.

mod backup;
mod definitions;
mod effects;
mod holding;
mod isolation;
mod message;
mod modification;
mod parameters;
mod replacements;
mod rerun;
mod rights;
mod setting_functions;
mod transaction;
mod upkeep;
mod write;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::ScalarValue;
use definitions::Uncommitted;
use effects::Effect;
use futures::{StreamExt, TryStreamExt};
use parameters::coerce;
use parking_lot::Mutex;
use replacements::Replacements;
pub use rerun::Rerun;
use rights::Access;
use transaction::Transaction;
pub use transaction::TransactionStatus;
use trefoil_catalog::{Change, EventKind, Redefinition};
use trefoil_cluster::{Answer, Snapshot, StaleReadLease, recency};
use trefoil_model::{
    Author, Client, Error, ErrorKind, InventoryItem, NodeId, Privilege, Result, Sender, Table,
    cut_name,
};
use trefoil_query::Engine;
use trefoil_scalar::{TimeStyle, Zone};
use trefoil_sql::Query;
use trefoil_sql::modes::{GivenModes, Modes};
use trefoil_sql::statement::{
    Command, CopyFormat, Declaration, Named, Noun, Statement, TableName, Target, Values, long_names,
};
use trefoil_sql::variables::{self, Variables};
pub use upkeep::keep_aggregates;
pub use write::{
    Argument, BATCH_BYTES, BatchOutcome, Budget, CopyIn, Ingest, Precision, Refusals, Repeat,
    Reservation, RoundedOff, convert, nanoseconds_in,
};
use write::{Batch, Deferred, Load, Progress, insert};

/// One client's connection.
pub struct Session {
    engine: Arc<Engine>,
    client: Arc<Client>,
    sender: Sender,
    loads: Budget,
    variables: Variables,
    /// What `RESET` goes back to.
    initial: Variables,
    transaction: Option<Transaction>,
    /// Outside one, the statements of a message or a pipeline share this, once any has changed a setting.
    implicit: Option<Box<Transaction>>,
    /// Its temporary tables.
    temporary: Uncommitted,
    /// Whether the transaction, or else the message, has run a statement that PostgreSQL takes a snapshot for.
    has_queried: bool,
    /// See [`Session::begin_message`].
    is_in_message: bool,
    /// See [`Session::cursors_declared`] and [`Session::take_last_cursor_kept`].
    cursors: u64,
    last_cursor_kept: Option<u64>,
    progress: Arc<Mutex<Progress>>,
    deferred: Arc<Deferred>,
    staged: write::StagedTimes,
    /// Held while the connection allows stale reads.
    stale_reads: Option<StaleReadLease>,
    /// See [`Session::batch_inserts`].
    batches_inserts: bool,
    batch: Option<Box<Batch>>,
}

/// What a statement takes and gives.
#[derive(Clone, Debug, Default)]
pub struct Signature {
    /// The types of `$1`, `$2` and so on.
    pub parameters: Vec<DataType>,
    /// The columns of its answer, if it has one.
    pub schema: Option<SchemaRef>,
}

/// What a statement did, or has begun to do.
pub enum Outcome {
    /// It is done, and this is its name.
    Done(&'static str),
    /// This many rows are saved.
    Inserted(usize),
    /// It is done, under this name, with this many rows.
    Counted(&'static str, u64),
    /// This many rows are checked and **not saved**. See [`Session::batch_inserts`].
    Batched(usize),
    /// It is a query, and is running.
    Rows(Answer),
    /// It is waiting for the client's data.
    CopyIn(Box<CopyIn>),
    /// It is running, and its rows are to be sent in this format.
    CopyOut(Answer, CopyFormat),
    /// It is running, and its rows are to be kept as a cursor.
    Declared(Declaration, Answer),
    /// It is allowed, and the gateway is to carry it out.
    Named(Named),
}

impl Session {
    /// A new connection of a client that has logged in. All those of one node share the memory for `loads`.
    pub fn new(engine: Arc<Engine>, loads: Budget, client: Arc<Client>) -> Self {
        let mut variables =
            Variables::of(&client, engine.cluster().catalog().users.of(&client).map(|it| &**it));
        variables.connect_to(engine.cluster().id());
        let (progress, author) = (Arc::default(), Author(rand::random()));
        let sender = Sender::new(author);
        let (writer, recency) =
            ((engine.cluster().clone(), sender.clone()), variables.settings.recency.clone());
        let deferred = Deferred::new(writer, Arc::clone(&progress), recency, loads.clone()).into();
        // A clone, so that `RESET ALL` keeps the connection's recency.
        let initial = variables.clone();
        let (transaction, stale_reads, batches_inserts, batch) = Default::default();
        let mut session = Self {
            engine,
            client,
            sender,
            deferred,
            staged: Arc::default(),
            loads,
            variables,
            initial,
            transaction,
            implicit: None,
            temporary: Uncommitted::default(),
            has_queried: false,
            is_in_message: false,
            cursors: 0,
            last_cursor_kept: None,
            progress,
            stale_reads,
            batches_inserts,
            batch,
        };
        session.settle();
        session
    }

    /// The connection, as its writes know it.
    pub fn sender(&self) -> &Sender {
        &self.sender
    }

    /// Who is on the other end.
    pub fn client(&self) -> &Arc<Client> {
        &self.client
    }

    /// From now on `INSERT ... VALUES` only adds its rows to a batch, so that a pipeline of them
    /// costs one write. The caller must [`save_batch`](Self::save_batch) before it reports any of
    /// them as done, and before it executes a statement that does not [join](Self::joins_batch) it.
    pub fn batch_inserts(&mut self) {
        self.batches_inserts = true;
    }

    /// Whether there is a batch whose saving has not begun.
    pub fn has_batch(&self) -> bool {
        self.batch.is_some()
    }

    /// Whether the batch's rows will wait for their transaction's end, so that a failure undoes them.
    pub fn defers_batch(&self) -> bool {
        self.batch.as_ref().is_some_and(|it| it.is_deferred())
    }

    /// Whether there is a batch, and this statement's rows can be saved with it.
    pub fn joins_batch(&self, statement: &Statement) -> bool {
        match (&self.batch, &*statement.0) {
            (Some(batch), Command::InsertValues(target, values)) => batch.takes(target, values),
            _ => false,
        }
    }

    /// Has its loads, and the batch that it has, draw on other memory. Returns what they drew on before.
    pub fn draw_on(&mut self, loads: Budget) -> Budget {
        if let Some(batch) = &mut self.batch {
            batch.draw_on(&loads);
        }
        std::mem::replace(&mut self.loads, loads)
    }

    /// Forgets the batch, whose statements the client is told have failed.
    pub fn drop_batch(&mut self) {
        self.batch = None;
    }

    /// Saves the batch, and returns the number of its rows.
    ///
    /// The future owns the batch before it is first polled, so one that is stopped leaves no rows behind.
    pub fn save_batch(&mut self) -> impl Future<Output = Result<usize>> + use<> {
        let batch = self.batch.take();
        async move {
            match batch {
                Some(batch) => batch.save().await,
                None => Ok(0),
            }
        }
    }

    /// The same, given the number of rows of each statement, so that those before a duplicate key can be saved.
    pub fn save_statements(
        &mut self,
        rows: Vec<usize>,
    ) -> impl Future<Output = Result<BatchOutcome>> + use<> {
        let batch = self.batch.take();
        async move {
            match batch {
                Some(batch) => batch.save_statements(&rows).await,
                None => Ok(BatchOutcome::Saved(0)),
            }
        }
    }

    /// Applies a setting that came with the connection. `RESET` keeps it.
    pub async fn configure(&mut self, name: &str, value: &str) -> Result<()> {
        match variables::is_of_transaction(name) {
            true => self.set(&format!("default_{name}"), value, false).await?,
            false => self.set(name, value, false).await?,
        }
        self.end_implicit(true);
        self.initial = self.variables.clone();
        Ok(())
    }

    /// Whether a name is meant as that of one of the server's settings.
    pub fn is_setting(name: &str) -> bool {
        name.starts_with("trefoil.") || variables::exists(name)
    }

    /// A setting's value, as `SHOW` gives it.
    pub fn setting(&self, name: &str) -> Result<&str> {
        self.variables.get(name).map(|(_, value)| value)
    }

    /// The zone in which times are shown.
    pub fn zone(&self) -> Tz {
        self.variables.zone()
    }

    /// How the text of a time is read.
    pub fn time_style(&self) -> TimeStyle {
        let order = self.variables.settings.conventions.date_order;
        TimeStyle { zone: Zone::of_arrow(self.zone()), order }
    }

    /// Resolves when a statement that starts now has used up `statement_timeout`.
    pub fn time_out(&self) -> impl Future<Output = Error> + use<> {
        let limit = self.variables.statement_timeout;
        let start = tokio::time::Instant::now();
        async move {
            if limit.is_zero() {
                return std::future::pending().await;
            }
            tokio::time::sleep(limit.saturating_sub(start.elapsed())).await;
            ErrorKind::Cancelled.error("canceling statement due to statement timeout")
        }
    }

    /// How long the client may now stay silent, and the error that then ends its connection.
    pub fn idle_limit(&self) -> Option<(Duration, Error)> {
        let (limit, kind) = match self.transaction {
            Some(_) => (self.variables.idle_transaction_timeout, ErrorKind::IdleTransaction),
            None => (self.variables.idle_session_timeout, ErrorKind::IdleSession),
        };
        (!limit.is_zero()).then(|| (limit, kind.error("the connection was idle for too long")))
    }

    /// Takes the door's prepared statements and cursors, if the next statement may ask for them.
    pub fn take_inventory(&mut self, next: &Statement, list: impl FnOnce() -> Vec<InventoryItem>) {
        let may_ask = next.query().is_some_and(|it| trefoil_sql::lexer::mentions(&it.text, "pg_"))
            && next.has_name(|name| matches!(name, "pg_cursors" | "pg_prepared_statements"));
        self.variables.settings.inventory = if may_ask { list() } else { Vec::new() };
    }

    /// A notice for each name that a definition gives, or uses, and that is not kept whole.
    pub fn names_cut_in(&self, statement: &Statement) -> BTreeSet<String> {
        let is_heard = || !matches!(self.setting("client_min_messages"), Ok("warning" | "error"));
        let Some(text) = statement.definition().filter(|_| is_heard()) else {
            return BTreeSet::new();
        };
        let catalog = self.engine.cluster().catalog();
        let cut = long_names(text).filter(|name| !catalog.stores_name(name, catalog.changed));
        cut.map(|name| {
            format!("identifier \"{name}\" will be truncated to \"{}\"", cut_name(&name))
        })
        .collect()
    }

    /// Records that a statement has failed or was stopped, and returns the error for the client.
    pub fn fail(&mut self, error: Error) -> Error {
        self.record_refusal(&error);
        let mut error = self.progress.lock().account_for(error);
        self.abort(&mut error);
        self.is_in_message = false;
        self.end_implicit(false);
        self.batch.take_if(|batch| !self.batches_inserts || batch.is_empty());
        if let Some(batch) = self.batch.as_mut().filter(|it| it.is_deferred()) {
            batch.give_up();
        }
        error
    }

    /// Checks the syntax of a message's queries, since no statement of a message may run if a later
    /// one does not parse. One that comes alone is checked when it is prepared or run.
    pub async fn check_syntax(&self, statements: &[Statement]) -> Result<()> {
        let queries: Vec<_> = statements.iter().skip(1).filter_map(Statement::query).collect();
        self.engine.check_syntax(queries, &self.variables.settings).await
    }

    /// Checks a statement without running it. `declared` holds the types that the client gave.
    pub async fn prepare(
        &self,
        statement: &Statement,
        declared: &[Option<DataType>],
    ) -> Result<Signature> {
        let began = Instant::now();
        // Many drivers prepare every statement, and one that is refused here is never run.
        self.signature(statement, declared).await.inspect_err(|error| match &*statement.0 {
            _ if !trefoil_query::is_refusal(error) => {}
            Command::Query(query) | Command::Declare(_, query) | Command::CopyOut(query, _) => {
                self.engine.queries().refuse(&query.text, &self.client, began, error);
            }
            Command::InsertValues(..) | Command::InsertQuery(..) | Command::CopyIn(..) => {
                trefoil_resources::metrics::WRITES.with(["refused"]).inc();
            }
            _ => {}
        })
    }

    async fn signature(
        &self,
        statement: &Statement,
        declared: &[Option<DataType>],
    ) -> Result<Signature> {
        self.check_transaction(statement)?;
        self.look_for_grant(statement).await?;
        self.authorize(statement)?;
        self.variables.settings.recency.note_arrival(Instant::now());
        let settings = &self.at_held_snapshot(self.cleared_settings());
        let engine = &self.engine;
        let zone = settings.time_zone.as_str().into();
        let declared = declared.iter().map(|ty| Some(parameters::in_zone(ty.as_ref()?, &zone)));
        let declared = &Vec::from_iter(declared)[..];
        let as_declared =
            || declared.iter().map(|ty| ty.clone().unwrap_or(DataType::Utf8)).collect();
        let (parameters, schema) = match &*statement.0 {
            Command::Query(query) | Command::Declare(_, query) => {
                let answered = setting_functions::answer(query, &self.variables, None)?;
                let declared = answered.types(declared);
                let prepared = engine.prepare(&answered.query, &declared, settings).await?;
                let has_rows = matches!(*statement.0, Command::Query(_));
                (prepared.parameters, has_rows.then_some(prepared.schema))
            }
            Command::Modify(update) if !update.assignments.is_empty() => {
                let entry =
                    self.find_as(&self.fresh_snapshot().await?, &update.table, Some(Noun::Table))?;
                let (query, _) = modification::new_rows(update, &entry.table)?;
                (engine.prepare(&query, declared, settings).await?.parameters, None)
            }
            Command::InsertQuery(_, query)
            | Command::CopyOut(query, _)
            | Command::Modify(trefoil_sql::statement::Modification { rows: query, .. }) => {
                (engine.prepare(query, declared, settings).await?.parameters, None)
            }
            Command::Define(it) if let Some(query) = it.query() => {
                let schema = it.function().map(|it| definitions::policy_answer(it).schema);
                (engine.prepare(query, declared, settings).await?.parameters, schema)
            }
            Command::Define(it) if let Some(function) = it.function() => {
                (as_declared(), Some(definitions::policy_answer(function).schema))
            }
            Command::InsertValues(target, values) => {
                let types = insert::parameter_types(engine, settings, target, values, declared);
                (Box::pin(types).await?, None)
            }
            // Some drivers lose their place in the protocol if a COPY fails only when it is executed.
            Command::CopyIn(target, ..) => {
                self.check_may_change(&target.table)?;
                write::check_target(&self.fresh_snapshot().await?, settings, target)?;
                (as_declared(), None)
            }
            Command::Show(name) => (as_declared(), Some(self.show(name.as_deref())?.schema)),
            Command::Recover { .. } => (as_declared(), Some(recovered(&[]).schema)),
            Command::Backup(_) => (as_declared(), Some(backup::report(&Default::default()).schema)),
            Command::ShowBackupProgress(_) => (as_declared(), Some(backup::progress(None).schema)),
            _ => (as_declared(), None),
        };
        Ok(Signature { parameters, schema })
    }

    /// Runs a statement. `types` are those of its [`Signature`], to which `parameters` are cast.
    /// `arrived` is a moment by which the client had asked for this.
    pub async fn execute(
        &mut self,
        statement: &Statement,
        parameters: &[ScalarValue],
        types: &[DataType],
        arrived: Instant,
    ) -> Result<Outcome> {
        self.check_transaction(statement)?;
        self.look_for_grant(statement).await?;
        let access = self.authorize(statement)?;
        self.set_busy(true);
        self.keep_time();
        if self.may_have_stale_time() && !statement.0.changed_tables().is_empty() {
            Box::pin(self.renew_time()).await?;
        }
        self.variables.settings.clear_by(&self.engine.cluster().catalog());
        self.check_temporary(access)?;
        self.variables.settings.recency.note_arrival(arrived);
        self.has_queried |= statement.query().is_some();
        self.variables.settings.unsaved.clear();
        if !self.deferred.is_empty() {
            Box::pin(self.save_deferred_before(statement)).await?;
        }
        let mut is_alone = false;
        if self.is_isolated() {
            is_alone = Box::pin(self.enlist(statement)).await?;
            Box::pin(self.isolate(statement)).await?;
        }
        self.note_refresh(statement);
        if self.note_copy(statement) {
            Box::pin(self.note_sources(statement)).await?;
        }
        let mut outcome = loop {
            let outcome = match &*statement.0 {
                Command::Query(query) => {
                    let parameters = coerce(parameters, types, &self.variables.settings)?;
                    self.query(query, parameters).await.map(Outcome::Rows)
                }
                Command::InsertValues(target, values) => {
                    let inserted =
                        self.insert_values(statement, target, values, (parameters, types));
                    inserted.await.map_err(recency::for_unpinned)
                }
                // On the heap, so that a query does not carry the state of a write about.
                _ => Box::pin(self.audited(statement, access, parameters, types)).await,
            };
            if outcome.as_ref().err().is_none_or(|it| *it != write::time_is_taken()) {
                break outcome?;
            }
        };
        if self.is_isolated() {
            Box::pin(self.check_refreshed(statement)).await?;
        }
        if is_alone {
            if let Outcome::Batched(_) = outcome {
                outcome = Outcome::Inserted(Box::pin(self.save_batch()).await?);
            }
            if let Some(commit) = self.end_message() {
                Box::pin(commit).await?;
            }
        }
        if access == Access::Read {
            // Its snapshot has brought the catalog up to date, perhaps with a `REVOKE`.
            self.authorize(statement)?;
        }
        Ok(outcome)
    }

    /// This runs once for each row of a driver's batch, so its rare steps are kept on the heap.
    async fn insert_values(
        &mut self,
        statement: &Statement,
        target: &Target,
        values: &Values,
        bound: (&[ScalarValue], &[DataType]),
    ) -> Result<Outcome> {
        let batch = match self.batch.take() {
            Some(batch) if batch.is_for(target, values) => batch,
            Some(_) => return Err(ErrorKind::Internal.error("an earlier batch was left unsaved")),
            None => Box::new(Batch::new(
                Box::pin(self.load(&target.table, Some(statement))).await?,
                target,
                values,
            )?),
        };
        let settings = self.at_held_snapshot(Cow::Borrowed(&self.variables.settings));
        let evaluator = (&self.engine, &*settings);
        let rows = self.batch.insert(batch).add(evaluator, values, bound).await?;
        match self.batches_inserts && !self.batch.as_ref().is_some_and(|it| it.is_dated()) {
            true => Ok(Outcome::Batched(rows)),
            false => Box::pin(self.save_batch()).await.map(Outcome::Inserted),
        }
    }

    /// Runs any other statement that is not a query, and records it if it changes the cluster.
    async fn audited(
        &mut self,
        statement: &Statement,
        access: Access,
        parameters: &[ScalarValue],
        types: &[DataType],
    ) -> Result<Outcome> {
        if matches!(access, Access::Admin | Access::Rescue) {
            statement.check_can_be_recorded()?;
        }
        if let Command::CancelQuery(_) = *statement.0 {
            // It needs no majority, but if there is one, this node must not go by users of the past.
            let snapshot = self.engine.cluster().snapshot_to_write();
            let _ = tokio::time::timeout(std::time::Duration::from_millis(500), snapshot).await;
        }
        let audit = self.engine.audit();
        let entry = match access {
            Access::Anyone | Access::Read => {
                return self.command(statement, parameters, types).await;
            }
            Access::Write => {
                let written = self.command(statement, parameters, types).await;
                return written.map_err(recency::for_unpinned);
            }
            Access::Admin => {
                audit.begin(EventKind::Statement, &self.client, &statement.summary()).await?
            }
            Access::Own => {
                let catalog = self.engine.cluster().catalog();
                let is_admin = catalog
                    .users
                    .of(&self.client)
                    .is_some_and(|it| it.has(trefoil_model::Role::Admin));
                let kind = if is_admin { EventKind::AdminsPassword } else { EventKind::Password };
                audit.begin(kind, &self.client, &statement.summary()).await?
            }
            Access::Rescue => audit.begin_unrecorded(&self.client, &statement.summary()),
        };
        // Recording has brought the catalog up to date too.
        let outcome = match self.authorize(statement) {
            Ok(_) if self.variables.settings.snapshot.is_none() => {
                self.command(statement, parameters, types).await.map_err(recency::for_unpinned)
            }
            Ok(_) => self.command(statement, parameters, types).await,
            Err(error) => Err(error),
        };
        self.record(entry, outcome).await
    }

    /// Completes a statement's entry in the audit log.
    async fn record<T>(
        &self,
        entry: trefoil_cluster::audit::Entry,
        outcome: Result<T>,
    ) -> Result<T> {
        // A cancel that comes during this wait must not say that nothing was done.
        self.progress.lock().defining = outcome.is_ok();
        entry.finish(outcome.as_ref().err()).await;
        self.progress.lock().defining = false;
        outcome
    }

    /// A query's snapshot may bring a change of its user's rights. It then begins again, once.
    async fn query(&mut self, query: &Query, parameters: Vec<ScalarValue>) -> Result<Answer> {
        let answer = self.query_as_cleared(query, parameters.clone()).await;
        let catalog = self.engine.cluster().catalog();
        if self.variables.settings.check_clearance(&catalog).is_ok() {
            return answer;
        }
        drop(answer);
        self.variables.settings.clear_by(&catalog);
        let answer = Box::pin(self.query_as_cleared(query, parameters)).await;
        self.require(Access::Read, || "run a query".into())?;
        self.variables.settings.check_clearance(&self.engine.cluster().catalog()).and(answer)
    }

    async fn query_as_cleared(
        &mut self,
        query: &Query,
        parameters: Vec<ScalarValue>,
    ) -> Result<Answer> {
        let answered = setting_functions::answer(query, &self.variables, Some(&parameters))?;
        let settings = self.at_held_snapshot(Cow::Borrowed(&self.variables.settings));
        let mut answer = self.engine.run_coded(&answered.query, parameters, &settings).await;
        if settings.snapshot.is_none() {
            answer = answer.map_err(recency::for_unpinned).map(|Answer { schema, batches }| {
                Answer { schema, batches: batches.map_err(recency::for_unpinned).boxed() }
            });
        }
        let answer = answer?;
        for assignment in &answered.assignments {
            Box::pin(self.set(&assignment.name, &assignment.value, assignment.local)).await?;
            self.settle();
        }
        Ok(answer)
    }

    async fn command(
        &mut self,
        statement: &Statement,
        parameters: &[ScalarValue],
        types: &[DataType],
    ) -> Result<Outcome> {
        let command = &*statement.0;
        if matches!(command, Command::Trash(_) | Command::Backup(_)) {
            // These work on the catalog itself, where a drop that waits has not happened.
            self.commit_implicit().await?;
        }
        let engine = &self.engine;
        let outcome = match command {
            Command::Query(_) | Command::InsertValues(..) => unreachable!("`execute` runs these"),
            Command::CopyOut(query, format) => {
                let answer =
                    self.query(query, coerce(parameters, types, &self.variables.settings)?).await?;
                Outcome::CopyOut(answer, format.clone())
            }
            Command::Declare(declaration, _) if !declaration.hold && self.transaction.is_none() => {
                return Err(transaction::outside("DECLARE CURSOR"));
            }
            Command::Declare(declaration, query) => {
                let answer =
                    self.query(query, coerce(parameters, types, &self.variables.settings)?).await?;
                // A cursor `WITH HOLD` may be the first thing that an implicit transaction has to undo.
                let tables =
                    (self.current().definitions.hold_tables(), self.temporary.hold_tables());
                self.cursors += 1;
                let batches = answer.batches.inspect(move |_| _ = &tables).boxed();
                Outcome::Declared(declaration.clone(), Answer { batches, ..answer })
            }
            Command::InsertQuery(target, query) => {
                let load = self.load(&target.table, Some(statement)).await?;
                let settings = &self.at_held_snapshot(Cow::Borrowed(&self.variables.settings));
                let mut copy = None;
                let rows = insert::query(
                    load,
                    engine,
                    settings,
                    target,
                    query,
                    coerce(parameters, types, &self.variables.settings)?,
                    self.compares_copy().then_some(&mut copy),
                );
                let rows = rows.await?;
                if let Some(copy) = copy {
                    self.note_answer(copy);
                }
                Outcome::Inserted(rows)
            }
            Command::CopyIn(target, format, attempt) => {
                let load = self.load(&target.table, Some(statement)).await?;
                Outcome::CopyIn(Box::new(CopyIn::new(load, &target.columns, format, *attempt)?))
            }
            Command::CreateTable { name, table, if_not_exists } => {
                match self.create_table(name, table).await {
                    Err(error) if *if_not_exists && error.kind == ErrorKind::DuplicateTable => {}
                    outcome => outcome?,
                }
                Outcome::Done("CREATE TABLE")
            }
            Command::Define(definition) => {
                let parameters = coerce(parameters, types, &self.variables.settings)?;
                self.run_definition(definition, parameters).await?
            }
            Command::FinishUpgrade => {
                self.define(engine.cluster().finish_upgrade()).await?;
                Outcome::Done("FINISH UPGRADE")
            }
            Command::AcceptClocks => {
                self.define(engine.cluster().accept_clocks()).await?;
                Outcome::Done("ACCEPT CLOCKS")
            }
            Command::Trash(_) if self.open().is_some_and(|it| !it.definitions.is_empty()) => {
                let message =
                    "the trash cannot be used while a transaction's definitions wait for its end";
                return Err(ErrorKind::ActiveTransaction.error(message).with_hint("COMMIT first."));
            }
            Command::Trash(command) => {
                let path = self.variables.settings.conventions.search_path;
                let change = command.change(&self.fresh_snapshot().await?, path)?;
                self.define(engine.cluster().change(change)).await?;
                Outcome::Done(command.tag())
            }
            Command::Checkpoint => {
                engine.cluster().checkpoint().await?;
                Outcome::Done("CHECKPOINT")
            }
            Command::Drain { node, draining } => {
                self.define(engine.cluster().drain(*node, *draining)).await?;
                Outcome::Done(if *draining { "DRAIN NODE" } else { "UNDRAIN NODE" })
            }
            Command::RemoveNode(node) => {
                self.define(self.remove_node(*node)).await?;
                Outcome::Done("REMOVE NODE")
            }
            Command::Recover { lost, emptied } => {
                self.check_writable()?;
                self.check_may_recover().await?;
                Outcome::Rows(recovered(&engine.cluster().recover(lost, emptied).await?))
            }
            Command::Modify(delete) => {
                let parameters = coerce(parameters, types, &self.variables.settings)?;
                Box::pin(self.note_condition(delete, &parameters)).await?;
                self.modify(delete, parameters).await?
            }
            Command::Backup(request) => Outcome::Rows(self.run_backup(request).await?),
            Command::ShowBackupProgress(job) => {
                Outcome::Rows(backup::progress(engine.cluster().backup_progress(*job)))
            }
            Command::CancelQuery(id) => {
                engine.cancel_query(*id).await?;
                Outcome::Done("CANCEL QUERY")
            }
            Command::Users(statement) => {
                self.change_users(statement.change(&self.client)?).await?;
                Outcome::Done(statement.tag)
            }
            Command::Set { name, value: Some(value), local } => {
                self.set(name, value, *local).await?;
                Outcome::Done("SET")
            }
            Command::Set { name, value: None, local } => {
                self.reset(Some(name), *local).await?;
                Outcome::Done("SET")
            }
            Command::Reset(name) => {
                self.reset(name.as_deref(), false).await?;
                Outcome::Done("RESET")
            }
            Command::Show(name) => Outcome::Rows(self.show(name.as_deref())?),
            Command::Begin(modes) => {
                self.begin();
                self.set_modes(*modes)?;
                Outcome::Done("BEGIN")
            }
            Command::SetTransaction(modes) => {
                self.set_modes(*modes)?;
                Outcome::Done("SET")
            }
            Command::SetCharacteristics(GivenModes { isolation, read_only }) => {
                if let Some(level) = isolation {
                    self.set("default_transaction_isolation", level.name(), false).await?;
                }
                if let Some(flag) = read_only {
                    self.set("default_transaction_read_only", &flag.to_string(), false).await?;
                }
                Outcome::Done("SET")
            }
            Command::Commit => Outcome::Done(self.commit().await?),
            Command::Rollback => Outcome::Done(self.rollback()?),
            Command::Savepoint(name) => Outcome::Done(self.savepoint(name)?),
            Command::Release(name) => Outcome::Done(self.release(name)?),
            Command::RollbackTo(name) => Outcome::Done(self.rollback_to(name)?),
            Command::DiscardAll if self.transaction.is_some() => {
                let message = "DISCARD ALL cannot run inside a transaction block";
                return Err(ErrorKind::ActiveTransaction.error(message));
            }
            Command::DiscardAll => {
                self.reset(None, false).await?;
                self.drop_temporary();
                Outcome::Named(Named::DiscardAll)
            }
            Command::ClearNothing(tag) => Outcome::Done(tag),
            Command::Named(named) => Outcome::Named(named.clone()),
        };
        self.settle();
        Ok(outcome)
    }

    /// Brings up to date what follows from the transaction and the variables.
    fn settle(&mut self) {
        self.variables.in_transaction = self.open().map(|it| it.modes);
        self.variables.publish();
        let own = [&self.temporary].into_iter().chain(self.open().map(|it| &it.definitions));
        let has_temporary = own.clone().any(Uncommitted::has_temporary);
        self.variables.settings.uncommitted = own.flat_map(Uncommitted::list).collect();
        self.variables.settings.conventions.search_path.has_temporary = has_temporary;
        // The lease is taken as soon as stale reads are allowed, so that there is a snapshot before an election.
        if self.variables.settings.max_staleness.is_zero() {
            self.stale_reads = None;
        } else {
            self.stale_reads.get_or_insert_with(|| self.engine.cluster().lease_stale_reads());
        }
    }

    /// Begins a write of batches with this schema, whose columns are matched to the table's by name.
    pub async fn ingest(&self, table: &TableName, schema: &Schema) -> Result<Ingest> {
        let names: Vec<String> = schema.fields().iter().map(|field| field.name().clone()).collect();
        Ingest::new(self.load(table, None).await?, &names, names.len())
    }

    /// The tables that a query would see, for the protocols that list them without SQL.
    pub async fn tables(&self) -> Result<Vec<Arc<Table>>> {
        let Snapshot { stamp, catalog } =
            self.engine.cluster().snapshot(self.variables.settings.snapshot).await?;
        self.require(Access::Read, || "list the tables".into())?;
        Ok(catalog.tables_at(stamp).map(|entry| entry.table_as_of(stamp)).collect())
    }

    async fn load(&self, table: &TableName, statement: Option<&Statement>) -> Result<Load> {
        self.check_may_change(table)?;
        self.load_in_turn(table, Privilege::Insert)
            .await?
            .dating_in(self, statement)
            .with_defaults(self)
            .await
    }

    /// Begins a write once no other transaction holds its table. The name may mean another by then.
    async fn load_in_turn(&self, table: &TableName, privilege: Privilege) -> Result<Load> {
        let mut pass = None;
        loop {
            let snapshot = self.engine.cluster().snapshot_to_write().await?;
            let load = self.load_at(snapshot, table, privilege)?;
            let Some(turn) = load.next_turn() else { return Ok(load) };
            drop((load, pass.take()));
            pass = Some(turn.await);
        }
    }

    fn load_at(&self, snapshot: Snapshot, table: &TableName, privilege: Privilege) -> Result<Load> {
        // Every write begins here, with or without a statement, and the catalog is now up to date.
        self.require(Access::Write, || trefoil_sql::statement::writing_to(&table.to_string()))?;
        // Or it could be saved at once, in a table that has replaced one for which writes wait.
        self.deferred.check_at(&snapshot, None)?;
        let load = Load::begin(self, snapshot, table, self.variables.settings.uncommitted.clone())?;
        let deletes = matches!(privilege, Privilege::Delete | Privilege::Truncate);
        if !deletes || load.table().continuous().is_none() {
            write::check_not_materialized(load.table())?;
        }
        self.require_on(load.table(), privilege).map(|_| load)
    }

    /// Begins a write to a table that these changes show. Nothing comes of it unless they are made.
    async fn load_unseen(&self, table: &TableName, shown: Vec<Redefinition>) -> Result<Load> {
        let snapshot = self.engine.cluster().snapshot_to_write().await?;
        let changes = [self.variables.settings.uncommitted.clone(), shown].concat();
        Ok(Load::begin(self, snapshot, table, changes)?.unrecorded())
    }

    /// This node's copy of the catalog, as the transaction sees it.
    fn latest_known(&self) -> Snapshot {
        let catalog = self.engine.cluster().catalog();
        self.variables.settings.view(Snapshot { stamp: catalog.changed, catalog })
    }

    /// A fresh snapshot, as the transaction sees it.
    async fn fresh_snapshot(&self) -> Result<Snapshot> {
        Ok(self.variables.settings.view(self.engine.cluster().snapshot(None).await?))
    }

    /// Changes the catalog, unless the connection may only read.
    async fn define(&self, change: impl Future<Output = Result<()>>) -> Result<()> {
        self.check_writable()?;
        self.change_catalog(change).await
    }

    async fn change_catalog(&self, change: impl Future<Output = Result<()>>) -> Result<()> {
        self.progress.lock().defining = true;
        let outcome = change.await;
        self.variables.settings.recency.note_write();
        self.note_defined(outcome.as_ref().err().map(|error| error.kind));
        outcome
    }

    fn note_defined(&self, kind: Option<ErrorKind>) {
        let mut progress = self.progress.lock();
        progress.defining = false;
        if matches!(kind, None | Some(ErrorKind::OutcomeUnknown)) {
            progress.note(Effect::Catalog);
        }
        if kind.is_none() {
            progress.effects.advance();
        }
    }

    async fn remove_node(&self, node: NodeId) -> Result<()> {
        let cluster = self.engine.cluster();
        if cluster.reports().await.iter().any(|(other, report)| *other == node && report.is_ok()) {
            return Err(ErrorKind::InvalidParameter
                .error(format!("node {node} is still running"))
                .with_hint("Drain it, and stop it."));
        }
        cluster.change(Change::RemoveNode(node)).await?;
        cluster.spread_catalog().await;
        Ok(())
    }

    async fn change_users(&mut self, change: trefoil_catalog::UserChange) -> Result<()> {
        let (cluster, request) = (self.engine.cluster().clone(), rand::random());
        let change = async {
            cluster
                .change(Change::Users { change, request, by: Some(self.client.clone()) })
                .await?;
            cluster.spread_catalog().await;
            Ok(())
        };
        self.define(change).await?;
        // Whoever has set a password knows it, and stays logged in.
        if cluster
            .catalog()
            .users
            .get(&self.client.user)
            .is_some_and(|it| it.password_id == request)
        {
            self.client = Arc::new(Client { password_id: request, ..Client::clone(&self.client) });
            let open = self.transaction.iter_mut().chain(self.implicit.as_deref_mut());
            let in_transaction = open.flat_map(|it| [&mut it.after_commit, &mut it.after_rollback]);
            for variables in in_transaction.chain([&mut self.variables, &mut self.initial]) {
                variables.settings.client = Some(self.client.clone());
            }
        }
        Ok(())
    }

    fn check_writable(&self) -> Result<()> {
        if let Some(stamp) = self.variables.settings.snapshot {
            let message =
                format!("cannot write while the connection is pinned to snapshot {stamp}");
            return Err(ErrorKind::ReadOnly.error(message));
        }
        if self.open().map_or(self.variables.defaults, |it| it.modes).read_only {
            return Err(ErrorKind::ReadOnly
                .error("cannot write in a read-only transaction")
                .with_hint("End it, and check default_transaction_read_only."));
        }
        Ok(())
    }

    /// The same for a table's rows. A read-only transaction may change those of a temporary one.
    fn check_may_change(&self, table: &TableName) -> Result<()> {
        self.check_writable().or_else(|error| {
            let is_temporary = self
                .find_as(&self.latest_known(), table, None)
                .is_ok_and(|it| it.table.schema() == trefoil_model::TEMPORARY);
            if is_temporary && self.variables.settings.snapshot.is_none() {
                Ok(())
            } else {
                Err(error)
            }
        })
    }

    async fn set(&mut self, name: &str, value: &str, local: bool) -> Result<()> {
        let mut changed = self.variables.clone();
        changed.set(name, value)?;
        if variables::is_of_transaction(name) {
            let Modes { isolation, read_only } = changed.modes();
            return self
                .set_modes(GivenModes { isolation: Some(isolation), read_only: Some(read_only) });
        }
        let pinned = changed.settings.snapshot;
        if pinned.is_some() && pinned != self.variables.settings.snapshot {
            self.engine.cluster().snapshot(pinned).await?;
        }
        let transaction = self.current();
        if !local {
            transaction.after_commit.set(name, value)?;
        }
        self.variables = changed;
        Ok(())
    }

    /// Resets one variable, or all.
    async fn reset(&mut self, name: Option<&str>, local: bool) -> Result<()> {
        if let Some(name) = name {
            // One that the application made up goes back to being empty.
            let initial = self.initial.get(name).map_or("", |(_, value)| value).to_owned();
            return self.set(name, &initial, local).await;
        }
        self.current().after_commit = self.initial.clone();
        self.variables = self.initial.clone();
        Ok(())
    }

    /// Shows one variable, or all.
    fn show(&self, name: Option<&str>) -> Result<Answer> {
        Ok(texts(match name {
            Some(name) => {
                self.variables.get(name).map(|(name, value)| vec![(name, vec![value])])?
            }
            None => {
                let (names, values) = self.variables.all().unzip();
                vec![("name", names), ("setting", values)]
            }
        }))
    }

    fn check_transaction(&self, statement: &Statement) -> Result<()> {
        match *statement.0 {
            Command::Commit | Command::Rollback | Command::RollbackTo(_) => Ok(()),
            _ => self.check_not_aborted(),
        }
    }
}

/// An answer of text columns, each with its name.
fn texts(columns: Vec<(&str, Vec<&str>)>) -> Answer {
    let column = |(name, texts)| (name, Arc::new(StringArray::from(texts)) as ArrayRef);
    answer_of(columns.into_iter().map(column))
}

fn answer_of<'a>(columns: impl IntoIterator<Item = (&'a str, ArrayRef)>) -> Answer {
    let batch = RecordBatch::try_from_iter(columns).expect("the columns are equally long");
    Answer { schema: batch.schema(), batches: futures::stream::iter([Ok(batch)]).boxed() }
}

fn recovered(done: &[String]) -> Answer {
    texts(vec![("outcome", done.iter().map(String::as_str).collect())])
}
