//! Runs a statement.

use std::borrow::Cow;
use std::time::Instant;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use futures::{StreamExt, TryStreamExt};
use trefoil_catalog::{Change, EventKind};
use trefoil_cluster::{Answer, recency};
use trefoil_model::{ErrorKind, NodeId, Result};
use trefoil_sql::Query;
use trefoil_sql::modes::GivenModes;
use trefoil_sql::statement::{Command, CopyFormat, Declaration, Named, Statement, Target, Values};

use crate::parameters::coerce;
use crate::read_ahead::read_ahead;
use crate::write::{Batch, CopyIn, insert};
use crate::{Access, Session, backup, setting_functions, texts, transaction};

/// What a statement did, or has begun to do.
pub enum Outcome {
    /// It is done, and this is its name.
    Done(&'static str),
    /// This many rows are written.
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
    /// Runs a statement. `types` are those of its [`Signature`](crate::Signature), to which `parameters` are cast.
    /// `arrived` is a moment by which the client had asked for this.
    ///
    /// Outside a block and a [message](Self::begin_message), a statement that is done when this returns has committed.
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
        self.check_temporary(access)?;
        self.enter(statement, arrived).await?;
        self.variables.settings.clear_by(&self.engine.cluster().catalog());
        let outcome = match &*statement.0 {
            Command::Query(query) => {
                let parameters = coerce(parameters, types, &self.variables.settings)?;
                Outcome::Rows(self.query(query, parameters).await?)
            }
            Command::InsertValues(target, values) => {
                let inserted = self.insert_values(target, values, (parameters, types));
                inserted.await.map_err(recency::for_unpinned)?
            }
            // On the heap, so that a query does not carry the state of a write about.
            _ => Box::pin(self.audited(statement, access, parameters, types)).await?,
        };
        let is_done =
            matches!(outcome, Outcome::Done(_) | Outcome::Inserted(_) | Outcome::Counted(..));
        if is_done && access != Access::Anyone && !self.defers() {
            self.commit_if_alone().await.map_err(recency::for_unpinned)?;
            self.end(true);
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
        target: &Target,
        values: &Values,
        bound: (&[ScalarValue], &[DataType]),
    ) -> Result<Outcome> {
        let batch = match self.batch.take() {
            Some(batch) if batch.is_for(target, values) => batch,
            Some(_) => return Err(ErrorKind::Internal.error("an earlier batch was left unsaved")),
            None => Box::new(Batch::new(Box::pin(self.load(target)).await?, target, values)?),
        };
        let settings = self.at_held_snapshot(Cow::Borrowed(&self.variables.settings));
        let evaluator = (&self.engine, &*settings);
        let rows = self.batch.insert(batch).add(evaluator, values, bound).await?;
        match self.batches_inserts {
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
        if matches!(access, Access::Admin | Access::Define | Access::Rescue) {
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
            Access::Write if let Some(table) = self.lasting_table_emptied_by(&statement.0) => {
                let kind =
                    if self.is_admin() { EventKind::Statement } else { EventKind::Definition };
                let entry = audit.begin(kind, &self.client, &format!("TRUNCATE {table}")).await?;
                let emptied = match self.command(statement, parameters, types).await {
                    Ok(done) => self.commit_if_alone().await.map(|()| done),
                    failed => failed,
                };
                return self.record(entry, emptied.map_err(recency::for_unpinned)).await;
            }
            Access::Write => {
                let written = self.command(statement, parameters, types).await;
                return written.map_err(recency::for_unpinned);
            }
            Access::Admin => {
                audit.begin(EventKind::Statement, &self.client, &statement.summary()).await?
            }
            Access::Define => {
                audit.begin(EventKind::Definition, &self.client, &statement.summary()).await?
            }
            Access::Own => {
                let kind =
                    if self.is_admin() { EventKind::AdminsPassword } else { EventKind::Password };
                audit.begin(kind, &self.client, &statement.summary()).await?
            }
            Access::Rescue => audit.begin_unrecorded(&self.client, &statement.summary()),
        };
        // Recording has brought the catalog up to date too.
        self.variables.settings.clear_by(&self.engine.cluster().catalog());
        let outcome = match self.authorize(statement) {
            Ok(_) if self.variables.settings.snapshot.is_none() => {
                self.command(statement, parameters, types).await.map_err(recency::for_unpinned)
            }
            Ok(_) => self.command(statement, parameters, types).await,
            Err(error) => Err(error),
        };
        let is_refused = access == Access::Define
            && outcome.as_ref().is_err_and(|it| it.kind == ErrorKind::Forbidden)
            && !self.progress.lock().is_refusal_recorded;
        let outcome =
            if is_refused { self.recorded(outcome, || statement.summary()) } else { outcome };
        self.record(entry, outcome).await
    }

    /// Completes a statement's entry in the audit log.
    pub(crate) async fn record<T>(
        &self,
        entry: trefoil_cluster::audit::Entry,
        outcome: Result<T>,
    ) -> Result<T> {
        // A cancel that comes during this wait must not say that nothing was done.
        self.progress.lock().is_changing = outcome.is_ok() && !self.defers();
        entry.finish(outcome.as_ref().err()).await;
        self.progress.lock().is_changing = false;
        outcome
    }

    /// A query's snapshot may bring a change of its user's rights. It then begins again, once.
    async fn query(&mut self, query: &Query, parameters: Vec<ScalarValue>) -> Result<Answer> {
        let answer = self.query_as_cleared(query, parameters.clone()).await;
        let catalog = self.engine.cluster().catalog();
        let may_be_granted = answer.as_ref().is_err_and(|it| it.kind == ErrorKind::Forbidden)
            && !self.variables.settings.is_cleared_by(&catalog);
        if !may_be_granted && self.variables.settings.check_clearance(&catalog, |_| true).is_ok() {
            return answer;
        }
        drop(answer);
        self.variables.settings.clear_by(&catalog);
        let answer = Box::pin(self.query_as_cleared(query, parameters)).await;
        self.require(Access::Read, || "run a query".into())?;
        // Each of its scans checks the rows of its own table.
        self.variables
            .settings
            .check_clearance(&self.engine.cluster().catalog(), |_| false)
            .and(answer)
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
        if let Some(name) = command.irreversible_name() {
            self.leave_transaction(name).await?;
        }
        let engine = &self.engine.clone();
        let outcome = match command {
            Command::Query(_) | Command::InsertValues(..) => unreachable!("`execute` runs these"),
            Command::CopyOut(query, format) => {
                let answer =
                    self.query(query, coerce(parameters, types, &self.variables.settings)?).await?;
                Outcome::CopyOut(answer, format.clone())
            }
            Command::Declare(declaration, _)
                if !declaration.hold && !self.transaction.is_block() =>
            {
                return Err(transaction::outside("DECLARE CURSOR"));
            }
            Command::Declare(declaration, query) => {
                let mut answer =
                    self.query(query, coerce(parameters, types, &self.variables.settings)?).await?;
                if declaration.hold && !self.variables.settings.own_writes.is_empty() {
                    answer = read_ahead(answer).await?;
                }
                // A cursor `WITH HOLD` may be the first thing that an implicit transaction has to undo.
                self.context();
                let tables =
                    (self.transaction.definitions.hold_tables(), self.temporary.hold_tables());
                let batches = answer.batches.inspect(move |_| _ = &tables).boxed();
                Outcome::Declared(declaration.clone(), Answer { batches, ..answer })
            }
            Command::InsertQuery(target, query) => {
                let parameters = coerce(parameters, types, &self.variables.settings)?;
                let load = self.load(target).await?;
                self.variables.settings.clear_by(&engine.cluster().catalog());
                let settings = &self.at_held_snapshot(Cow::Borrowed(&self.variables.settings));
                let rows = insert::query(load, engine, settings, target, query, parameters);
                Outcome::Inserted(rows.await?)
            }
            Command::CopyIn(target, format, options) => {
                let load = match options.attempt {
                    None => self.load(target).await?,
                    Some(_) => self.load_plainly(&target.table).await?,
                };
                Outcome::CopyIn(Box::new(CopyIn::new(load, &target.columns, format, *options)?))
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
            Command::Signal(call, query) => {
                let parameters = coerce(parameters, types, &self.variables.settings)?;
                let ids = engine.run(query, parameters, &self.variables.settings).await?;
                Outcome::Rows(self.signal(call, ids).await?)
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
                self.begin(*modes)?;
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
            Command::Commit => Outcome::Done(self.commit_block().await?),
            Command::Rollback => Outcome::Done(self.rollback()),
            Command::Savepoint(name) => Outcome::Done(self.savepoint(name)?),
            Command::Release(name) => Outcome::Done(self.release(name)?),
            Command::RollbackTo(name) => Outcome::Done(self.rollback_to(name)?),
            Command::DiscardAll if self.transaction.is_block() => {
                let message = "DISCARD ALL cannot run inside a transaction block";
                return Err(ErrorKind::ActiveTransaction.error(message));
            }
            Command::DiscardAll => {
                self.reset(Some("role"), false).await?;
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
}

pub(crate) fn recovered(done: &[String]) -> Answer {
    texts(vec![("outcome", done.iter().map(String::as_str).collect())])
}
