//! One connection's conversation: the simple protocol, the extended one, and `COPY` in both.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use pgwire::messages::copy::CopyInResponse;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    BindComplete, CloseComplete, ParseComplete, PortalSuspended,
};
use pgwire::messages::response::{self, EmptyQueryResponse, ReadyForQuery};
use pgwire::messages::startup::{Authentication, BackendKeyData, ParameterStatus, SecretKey};
use trefoil_cluster::Answer;
use trefoil_model::{ErrorKind, Result};
use trefoil_query::{ConnectionState, ListedConnection};
use trefoil_session::{CopyIn, Outcome, Session, TransactionStatus};
use trefoil_sql::statement::{Named, Statement};

use super::batch::Pipeline;
use super::cancel::Registration;
use super::inbox::{Frame, Inbox, protocol};
use super::inventory;
use super::outbox::Outbox;
use super::portal::{ByName, Portal, Prepared, Stage};
use super::request::{Formats, Reader, Request, Subject};
use super::results::{self, Cursor};
use crate::{supervise, unless_silent};

const MAX_STATEMENTS: usize = 10_000;
const MAX_PORTALS: usize = 64;

/// The settings that drivers expect to be told, at first and whenever they change.
const REPORTED: [&str; 11] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "in_hot_standby",
    "integer_datetimes",
    "IntervalStyle",
    "server_encoding",
    "server_version",
    "standard_conforming_strings",
    "TimeZone",
];

pub(super) struct Connection<'a> {
    pub session: Session,
    pub inbox: &'a mut Inbox,
    pub outbox: &'a mut Outbox,
    pub statements: ByName<Arc<Prepared>>,
    pub portals: ByName<Portal>,
    pub pipeline: Pipeline,
    listed: &'a ListedConnection<'a>,
    /// What the client was last told of each of [`REPORTED`].
    reported: [Option<String>; REPORTED.len()],
}

impl<'a> Connection<'a> {
    pub fn new(
        mut session: Session,
        inbox: &'a mut Inbox,
        outbox: &'a mut Outbox,
        listed: &'a ListedConnection<'a>,
    ) -> Self {
        use ErrorKind::{DuplicatePortal, DuplicateStatement, UndefinedPortal, UndefinedStatement};
        session.batch_inserts();
        let socket = inbox.descriptor;
        session.sender().watch(move || crate::accept::is_closed(socket));
        let statements = ByName::new(
            "prepared statement",
            UndefinedStatement,
            DuplicateStatement,
            MAX_STATEMENTS,
        );
        let portals = ByName::new("portal", UndefinedPortal, DuplicatePortal, MAX_PORTALS);
        let (pipeline, reported) = Default::default();
        Self { session, inbox, outbox, statements, portals, pipeline, listed, reported }
    }

    /// Serves the client until it says goodbye. An error ends the connection.
    pub async fn run(mut self, registration: &Registration<'_>) -> Result<()> {
        let key = registration.key;
        self.outbox.send(Authentication::Ok);
        self.outbox.send(BackendKeyData::new(key.pid, SecretKey::I32(key.secret)));
        self.ready().await?;

        // After an error in the extended protocol, everything up to the next Sync is ignored.
        let mut skipping = false;
        let mut is_ready = true;
        loop {
            let frame = match self.session.idle_limit().filter(|_| is_ready) {
                None => self.next_unless_pause().await?,
                Some((limit, error)) => Some(
                    tokio::time::timeout(limit, self.inbox.next()).await.map_err(|_| error)??,
                ),
            };
            if is_ready {
                self.listed.enter(ConnectionState::Active, None);
            }
            // A pause in a batch of inserts is taken as a Flush.
            let tag = frame.as_ref().map_or(b'H', |frame| frame.tag);
            let outcome = match (tag, frame) {
                (b'X', _) => {
                    self.withdraw_replies();
                    return Ok(());
                }
                (b'S' | b'H', _) => {
                    supervise(self.catch_up(tag == b'S', skipping), registration.cancelled()).await
                }
                // The rest of a COPY that has already failed.
                (b'd' | b'c' | b'f', _) => continue,
                (_, Some(frame)) if !skipping => {
                    supervise(self.request(frame), registration.cancelled()).await
                }
                _ => continue,
            };
            if let Err(error) = outcome {
                self.report(error).await;
                skipping = true;
            }
            is_ready = matches!(tag, b'S' | b'Q' | b'F');
            if is_ready {
                let has_failed = std::mem::take(&mut skipping);
                self.ready().await?;
                // A pool replaces only a connection that has been closed.
                if has_failed && self.session.has_lost_its_password() {
                    return Ok(());
                }
            } else if tag == b'H' || skipping || (self.outbox.is_full() && !self.is_batching()) {
                self.outbox.flush().await?;
            }
        }
    }

    async fn ready(&mut self) -> Result<()> {
        let zone = self.session.zone();
        self.session.end_implicit();
        if let Some(warning) = self.session.take_warning() {
            self.outbox.notice("WARNING", "01000", warning.into());
        }
        self.close_undone_cursors();
        for (name, reported) in REPORTED.into_iter().zip(&mut self.reported) {
            let value = self.session.setting(name)?;
            if reported.as_deref() != Some(value) {
                *reported = Some(value.into());
                self.outbox.send(ParameterStatus::new(name.into(), value.into()));
            }
        }
        self.outbox.send(ReadyForQuery::new(match self.session.transaction_status() {
            TransactionStatus::Open => response::TransactionStatus::Transaction,
            TransactionStatus::Failed => response::TransactionStatus::Error,
            TransactionStatus::Idle => {
                self.portals.retain(|portal| portal.outlives_transaction(zone));
                response::TransactionStatus::Idle
            }
        }));
        let state = match self.session.transaction_status() {
            TransactionStatus::Open => ConnectionState::InTransaction,
            TransactionStatus::Failed => ConnectionState::InFailedTransaction,
            TransactionStatus::Idle => ConnectionState::Idle,
        };
        self.listed.enter(state, self.session.setting("application_name").ok());
        self.pipeline = Pipeline::default();
        self.outbox.flush().await
    }

    fn close_undone_cursors(&mut self) {
        if let Some(last) = self.session.take_last_cursor_kept() {
            self.portals.retain(|portal| portal.number <= last);
        }
    }

    async fn request(&mut self, frame: Frame) -> Result<()> {
        let body = frame.body?;
        let request = Request::decode(frame.tag, &body)?;
        self.save_batch_before(&request).await?;
        match request {
            // On the heap, so that each message of a batch does not carry its state about.
            Request::Query(sql) => Box::pin(self.query(sql)).await?,
            Request::Parse { name: "", .. } if self.repeats_last_parse(&body) => {
                self.outbox.send(ParseComplete::new());
            }
            Request::Parse { name, sql, oids } => {
                // A failure must not leave the last unnamed statement there to be bound again.
                if name.is_empty() {
                    self.statements.remove(name);
                }
                let prepared = Prepared::new(&self.session, sql, &oids);
                let prepared = supervise(prepared, self.inbox.hung_up());
                let prepared = supervise(prepared, self.session.time_out()).await?;
                self.statements.insert(name, Arc::new(prepared))?;
                self.outbox.send(ParseComplete::new());
            }
            Request::Bind(bind) => {
                let (name, prepared) = (bind.portal, self.statements.get(bind.statement)?.clone());
                let text =
                    |at: usize| Some(str::from_utf8((*bind.parameters.get(at)?)?).ok()?.into());
                let is_described = prepared.is_described.load(Relaxed);
                let prepared = prepared.fitting(&self.session, text, is_described).await;
                let (number, style) = (self.session.next_cursor(), self.session.time_style());
                self.portals.insert(name, Portal::new(prepared, bind, number, style)?)?;
                if !name.is_empty() {
                    self.open_portal(name).await?;
                }
                self.outbox.send(BindComplete::new());
            }
            Request::Describe(subject) => self.describe(subject)?,
            Request::Execute { portal, limit } => {
                if !self.inbox.sync_is_next() {
                    self.session.begin_message();
                }
                let time_out = self.session.time_out();
                supervise(self.execute(portal, limit), time_out).await?;
                if portal.is_empty() && self.is_batching() {
                    Box::pin(self.take_repeats()).await?;
                }
            }
            Request::Close(subject) => {
                match subject {
                    Subject::Statement(name) => self.statements.remove(name),
                    Subject::Portal(name) => self.portals.remove(name),
                }
                self.outbox.send(CloseComplete::new());
            }
        }
        Ok(())
    }

    /// The simple protocol: statements in turn, until one fails.
    async fn query(&mut self, sql: &str) -> Result<()> {
        let statements = Statement::parse_all(sql)?;
        if statements.is_empty() {
            self.outbox.send(EmptyQueryResponse::new());
        }
        if statements.len() > 1 {
            let check = supervise(self.session.check_syntax(&statements), self.inbox.hung_up());
            supervise(check, self.session.time_out()).await?;
            self.session.begin_message();
        }
        for statement in statements {
            let time_out = self.session.time_out();
            supervise(self.run_simply(&statement), time_out).await?;
        }
        self.end_message().await
    }

    /// Does what must be done before the client gets its replies.
    async fn catch_up(&mut self, is_sync: bool, has_failed: bool) -> Result<()> {
        let is_kept = !is_sync || self.session.transaction_status() == TransactionStatus::Open;
        if is_kept && !has_failed {
            self.open_portal("").await?;
        }
        if is_sync { self.end_message().await } else { self.save_batch().await }
    }

    /// Starts the query of a portal that is only bound, since PostgreSQL takes its snapshot then. The unnamed
    /// one is nearly always executed next, so it is left until the client could learn that it is bound.
    async fn open_portal(&mut self, name: &str) -> Result<()> {
        let Some(portal) = self.portals.find(name) else { return Ok(()) };
        let (prepared, Stage::Bound(parameters)) = (portal.prepared.clone(), &mut portal.stage)
        else {
            return Ok(());
        };
        let (Some(statement), Some(schema)) = (&prepared.statement, &prepared.signature.schema)
        else {
            return Ok(());
        };
        let is_plain = statement.is_query() && statement.query().is_some();
        if !is_plain || statement.has_name(|name| name == "set_config") {
            return Ok(());
        }
        let parameters = std::mem::take(parameters);
        portal.stage = Stage::Spent;
        let time_out = self.session.time_out();
        let starting = Box::pin(self.start(statement, &parameters, Some(&prepared)));
        let answer = supervise(starting, time_out).await?.expect("it is a query");
        let cursor = Cursor::new(answer, schema, self.session.zone())?;
        let rerun = self.session.keep_for_rerun(&parameters, &prepared.signature.parameters)?;
        let portal = self.portals.get(name)?;
        (portal.stage, portal.rerun) = (Stage::Reading(cursor), Some(rerun.into()));
        Ok(())
    }

    /// Starts such a query again if `TimeZone` has changed before its portal is first read.
    pub async fn follow_zone(&mut self, name: &str) -> Result<()> {
        let portal = self.portals.get(name)?;
        if let Some(rerun) = portal.rerun.take()
            && let Some(query) = portal.prepared.statement.as_ref().and_then(Statement::query)
            && let Some(schema) = &portal.prepared.signature.schema
            && let Some(answer) = Box::pin(self.session.rerun(query, *rerun)).await?
        {
            portal.stage = Stage::Reading(Cursor::new(answer, schema, self.session.zone())?);
        }
        Ok(())
    }

    /// Commits a message or a pipeline, unless it leaves a block open.
    async fn end_message(&mut self) -> Result<()> {
        self.session.close_message();
        self.save_batch().await?;
        let time_out = self.session.time_out();
        // No time-out may fail a message whose work is done.
        let Some(commit) = self.session.commit_implicit() else { return Ok(()) };
        supervise(supervise(commit, self.inbox.hung_up()), time_out).await
    }

    async fn run_simply(&mut self, statement: &Statement) -> Result<()> {
        if let Some(Named::Fetch { name, direction, skips: false }) = statement.named() {
            self.save_batch().await?;
            let formats = self.portals.get(name)?.formats.clone();
            if let Some(schema) = &self.portals.get(name)?.prepared.signature.schema {
                self.outbox.send(results::description(schema, &formats));
            }
            return self.fetch(name, *direction, Some(&formats)).await;
        }
        let Some(answer) = self.start(statement, &[], None).await? else { return Ok(()) };
        let (schema, text) = (answer.schema.clone(), &Formats::default());
        let mut cursor = Cursor::new(answer, &schema, self.session.zone())?;
        self.outbox.send(results::description(&schema, text));
        self.send_rows(&mut cursor, text, None).await
    }

    fn describe(&mut self, subject: Subject) -> Result<()> {
        let (prepared, formats) = match subject {
            Subject::Statement(name) => {
                let prepared = self.statements.get(name)?.clone();
                prepared.is_described.store(true, Relaxed);
                let oids = prepared.parameters.iter().map(|ty| ty.oid()).collect();
                self.outbox.send(ParameterDescription::new(oids));
                (prepared, Formats::default())
            }
            Subject::Portal(name) => {
                let portal = self.portals.get(name)?;
                (portal.prepared.clone(), portal.formats.clone())
            }
        };
        match self.columns(&prepared) {
            Some(schema) => self.outbox.send(results::description(&schema, &formats)),
            None => self.outbox.send(NoData::new()),
        }
        Ok(())
    }

    /// The columns of a statement's answer. Those of `FETCH` and `EXECUTE` depend on what they name.
    fn columns(&mut self, prepared: &Prepared) -> Option<SchemaRef> {
        let source = match prepared.statement.as_ref().and_then(Statement::named) {
            Some(Named::Fetch { name, skips: false, .. }) => &self.portals.get(name).ok()?.prepared,
            Some(Named::Execute { name, .. }) => &**self.statements.get(name).ok()?,
            _ => prepared,
        };
        source.signature.schema.clone()
    }

    async fn execute(&mut self, name: &str, limit: Option<usize>) -> Result<()> {
        self.follow_zone(name).await?;
        let portal = self.portals.get(name)?;
        let (prepared, formats) = (portal.prepared.clone(), portal.formats.clone());
        if prepared.statement.is_none() && matches!(portal.stage, Stage::Bound(_)) {
            self.outbox.send(EmptyQueryResponse::new());
            return Ok(());
        }
        let mut cursor =
            match (std::mem::replace(&mut portal.stage, Stage::Spent), &prepared.statement) {
                (Stage::Reading(mut cursor), _) => {
                    self.session.check_fetch().await?;
                    cursor.show_in(self.session.zone())?;
                    self.save_batch().await?;
                    cursor
                }
                (Stage::Bound(parameters), Some(statement)) => {
                    if let Some(Named::Fetch { name, direction, skips: false }) = statement.named()
                    {
                        self.save_batch().await?;
                        return self.fetch(name, *direction, Some(&formats)).await;
                    }
                    let started = self.start(statement, &parameters, Some(&prepared)).await?;
                    let Some((answer, schema)) = started.zip(self.columns(&prepared)) else {
                        return Ok(());
                    };
                    Cursor::new(answer, &schema, self.session.zone())?
                }
                _ => {
                    let message = format!("portal \"{name}\" has already run");
                    return Err(ErrorKind::UndefinedPortal.error(message));
                }
            };
        self.send_rows(&mut cursor, &formats, limit).await?;
        self.portals.get(name)?.stage = Stage::Reading(cursor);
        Ok(())
    }

    /// Runs a statement to its end, unless it is a query: then its rows are returned.
    pub async fn start(
        &mut self,
        statement: &Statement,
        parameters: &[ScalarValue],
        prepared: Option<&Prepared>,
    ) -> Result<Option<Answer>> {
        if !self.joins_batch(statement) {
            self.save_batch().await?;
        }
        let types = prepared.map_or(&[][..], |prepared| &prepared.signature.parameters);
        // Only a statement that was prepared first has a snapshot to share.
        let arrived = prepared.map_or_else(Instant::now, |_| self.inbox.last_arrival());
        self.session.take_inventory(statement, || inventory::list(&self.statements, &self.portals));
        prepared.inspect(|it| _ = it.runs.fetch_add(1, Relaxed));
        self.session
            .names_cut_in(statement)
            .into_iter()
            .for_each(|it| self.outbox.notice("NOTICE", "42622", it));
        let was_in_transaction = self.session.transaction_status() != TransactionStatus::Idle;
        let zone = self.session.zone();
        let execute = self.session.execute(statement, parameters, types, arrived);
        // A client that has hung up may have sent the same write elsewhere, and corrected it since.
        let outcome = supervise(execute, self.inbox.hung_up()).await?;
        self.close_undone_cursors();
        if was_in_transaction && self.session.transaction_status() == TransactionStatus::Idle {
            self.portals.retain(|portal| portal.outlives_transaction(zone));
        }
        match outcome {
            Outcome::Rows(answer) => return Ok(Some(answer)),
            Outcome::Done(tag) => self.outbox.complete(tag),
            Outcome::Counted(tag, rows) => self.outbox.complete(format!("{tag} {rows}")),
            Outcome::Inserted(rows) => self.outbox.complete(format!("INSERT 0 {rows}")),
            Outcome::Batched(_) if statement.may_skip_rows() => self.save_and_count().await?,
            Outcome::Batched(rows) => self.note_batched(rows),
            Outcome::CopyIn(copy) => {
                let rows = Box::pin(self.copy_in(*copy, prepared.is_some())).await?;
                self.outbox.complete(format!("COPY {rows}"));
            }
            Outcome::CopyOut(answer, format) => {
                let copy = results::copy_out(answer, &format, self.session.zone(), self.outbox);
                let rows = supervise(Box::pin(copy), self.inbox.hung_up()).await?;
                self.outbox.complete(format!("COPY {rows}"));
            }
            Outcome::Declared(declaration, answer) => {
                let number = self.session.next_cursor();
                let portal = Portal::declared(&declaration, number, answer, self.session.zone())?;
                self.portals.insert(&declaration.name, portal)?;
                self.outbox.complete("DECLARE CURSOR");
            }
            Outcome::Named(named) => {
                return Box::pin(self.carry_out(named, prepared.is_some())).await;
            }
        }
        Ok(None)
    }

    /// Sends rows up to `limit`. A client that hangs up meanwhile stops its query.
    async fn send_rows(
        &mut self,
        cursor: &mut Cursor,
        formats: &Formats,
        limit: Option<usize>,
    ) -> Result<()> {
        let rows =
            supervise(cursor.send(formats, self.outbox, limit), self.inbox.hung_up()).await?;
        if Some(rows) == limit {
            self.outbox.send(PortalSuspended::new());
        } else {
            self.outbox.complete(format!("SELECT {rows}"));
        }
        Ok(())
    }

    async fn copy_in(&mut self, mut copy: CopyIn, is_in_pipeline: bool) -> Result<usize> {
        let (format, width) = (copy.is_binary(), copy.width());
        self.outbox.send(CopyInResponse::new(
            format.into(),
            width as i16,
            vec![format.into(); width],
        ));
        self.outbox.flush().await?;
        let mut is_first = true;
        loop {
            let next = unless_silent(self.inbox.next_of_copy(std::mem::take(&mut is_first)));
            let Frame { tag, body } =
                copy.memory().unless_stalled(crate::LOAD_STALL, next).await???;
            match tag {
                b'd' => supervise(copy.feed(&body?), self.inbox.hung_up()).await?,
                b'c' => {
                    // A Sync that came before this was ignored, and so has not ended the transaction.
                    if is_in_pipeline && !self.inbox.sync_is_next() {
                        self.session.begin_message();
                        copy.leave_open();
                    }
                    return supervise(copy.finish(), self.inbox.hung_up()).await;
                }
                b'f' => {
                    let message =
                        format!("the client gave up the COPY: {}", Reader(&body?).string()?);
                    return Err(ErrorKind::Cancelled.error(message));
                }
                // Drivers send these after every Execute, before they know that it began a COPY.
                b'H' | b'S' => {}
                _ => return Err(protocol("a message came that has no place in a COPY")),
            }
        }
    }
}
