//! One connection's conversation: the simple protocol, the extended one, and `COPY` in both.

use std::sync::Arc;
use std::time::Instant;

use datafusion::common::ScalarValue;
use pgwire::messages::copy::CopyInResponse;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    BindComplete, CloseComplete, ParseComplete, PortalSuspended,
};
use pgwire::messages::response::{self, EmptyQueryResponse, ReadyForQuery};
use pgwire::messages::startup::{Authentication, BackendKeyData, ParameterStatus, SecretKey};
use trefoil_model::{ErrorKind, Result};
use trefoil_query::session::{CopyIn, Outcome, Statement, TransactionStatus};
use trefoil_query::{Answer, Session};

use super::cancel::Registration;
use super::inbox::{Frame, Inbox, protocol};
use super::outbox::Outbox;
use super::portal::{Named, Portal, Prepared, Stage};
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
    session: Session,
    inbox: &'a mut Inbox,
    outbox: &'a mut Outbox,
    statements: Named<Arc<Prepared>>,
    portals: Named<Portal>,
    /// What the client was last told of each of [`REPORTED`].
    reported: [Option<String>; REPORTED.len()],
}

impl<'a> Connection<'a> {
    pub fn new(session: Session, inbox: &'a mut Inbox, outbox: &'a mut Outbox) -> Self {
        let statements =
            Named::new("prepared statement", ErrorKind::UndefinedStatement, MAX_STATEMENTS);
        let portals = Named::new("portal", ErrorKind::UndefinedPortal, MAX_PORTALS);
        Self { session, inbox, outbox, statements, portals, reported: Default::default() }
    }

    /// Serves the client until it says goodbye. An error ends the connection.
    pub async fn run(mut self, registration: &Registration<'_>) -> Result<()> {
        let key = registration.key;
        self.outbox.send(Authentication::Ok);
        self.outbox.send(BackendKeyData::new(key.pid, SecretKey::I32(key.secret)));
        self.ready().await?;

        // After an error in the extended protocol, everything up to the next Sync is ignored.
        let mut skipping = false;
        loop {
            let frame = self.inbox.next().await?;
            match frame.tag {
                b'X' => return Ok(()),
                b'S' => {
                    skipping = false;
                    self.ready().await?;
                }
                b'H' => self.outbox.flush().await?,
                // The rest of a COPY that has already failed.
                b'd' | b'c' | b'f' => {}
                _ if skipping => {}
                tag => {
                    let outcome = supervise(self.request(frame), registration.cancelled()).await;
                    let failed = outcome.is_err();
                    if let Err(error) = outcome {
                        self.outbox.error("ERROR", &self.session.fail(error));
                        self.portals.clear();
                    }
                    if matches!(tag, b'Q' | b'F') {
                        self.ready().await?;
                    } else if failed || self.outbox.is_full() {
                        skipping = failed;
                        self.outbox.flush().await?;
                    }
                }
            }
        }
    }

    async fn ready(&mut self) -> Result<()> {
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
                self.portals.clear();
                response::TransactionStatus::Idle
            }
        }));
        self.outbox.flush().await
    }

    async fn request(&mut self, frame: Frame) -> Result<()> {
        let body = frame.body?;
        match Request::decode(frame.tag, &body)? {
            Request::Query(sql) => self.query(sql).await?,
            Request::Parse { name, sql, oids } => {
                // A failure must not leave the last unnamed statement there to be bound again.
                if name.is_empty() {
                    self.statements.remove(name);
                }
                let prepared = Prepared::new(&self.session, sql, &oids);
                let prepared = supervise(prepared, self.session.time_out()).await?;
                let statement = prepared.statement.as_ref();
                let bytes = statement.map_or(0, |it| it.footprint(sql.len())).max(body.len());
                self.statements.insert(name, Arc::new(prepared), bytes)?;
                self.outbox.send(ParseComplete::new());
            }
            Request::Bind(bind) => {
                let (name, prepared) = (bind.portal, self.statements.get(bind.statement)?.clone());
                self.portals.insert(
                    name,
                    Portal::new(prepared, bind, self.session.zone())?,
                    body.len(),
                )?;
                self.outbox.send(BindComplete::new());
            }
            Request::Describe(subject) => self.describe(subject)?,
            Request::Execute { portal, limit } => {
                let time_out = self.session.time_out();
                supervise(self.execute(portal, limit), time_out).await?;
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
        for statement in statements {
            let time_out = self.session.time_out();
            let run = async {
                let Some(answer) = self.start(&statement, &[], None).await? else { return Ok(()) };
                let schema = answer.schema.clone();
                let mut cursor =
                    Cursor::new(answer, &schema, Formats::default(), self.session.zone())?;
                self.outbox.send(results::description(&schema, &Formats::default()));
                send_rows(self.inbox, self.outbox, &mut cursor, None).await
            };
            supervise(run, time_out).await?;
        }
        Ok(())
    }

    fn describe(&mut self, subject: Subject) -> Result<()> {
        let text = Formats::default();
        let (prepared, formats) = match subject {
            Subject::Statement(name) => {
                let prepared = &*self.statements.get(name)?;
                let oids = prepared.parameters.iter().map(|ty| ty.oid()).collect();
                self.outbox.send(ParameterDescription::new(oids));
                (prepared, &text)
            }
            Subject::Portal(name) => {
                let portal = self.portals.get(name)?;
                (&portal.prepared, &portal.formats)
            }
        };
        match &prepared.signature.schema {
            Some(schema) => self.outbox.send(results::description(schema, formats)),
            None => self.outbox.send(NoData::new()),
        }
        Ok(())
    }

    async fn execute(&mut self, name: &str, limit: Option<usize>) -> Result<()> {
        let portal = self.portals.get(name)?;
        let (prepared, formats) = (portal.prepared.clone(), portal.formats.clone());
        let Some(statement) = &prepared.statement else {
            self.outbox.send(EmptyQueryResponse::new());
            return Ok(());
        };
        let mut cursor = match std::mem::replace(&mut portal.stage, Stage::Spent) {
            Stage::Reading(cursor) => cursor,
            Stage::Bound(parameters) => {
                let started = self.start(statement, &parameters, Some(&prepared)).await?;
                let Some((answer, schema)) = started.zip(prepared.signature.schema.as_ref()) else {
                    return Ok(());
                };
                Cursor::new(answer, schema, formats, self.session.zone())?
            }
            Stage::Spent => {
                return Err(
                    ErrorKind::UndefinedPortal.error(format!("portal \"{name}\" has already run"))
                );
            }
        };
        send_rows(self.inbox, self.outbox, &mut cursor, limit).await?;
        self.portals.get(name)?.stage = Stage::Reading(cursor);
        Ok(())
    }

    /// Runs a statement to its end, unless it is a query: then its rows are returned.
    async fn start(
        &mut self,
        statement: &Statement,
        parameters: &[ScalarValue],
        prepared: Option<&Prepared>,
    ) -> Result<Option<Answer>> {
        let types = prepared.map_or(&[][..], |prepared| &prepared.signature.parameters);
        // Only a statement that was prepared first has a snapshot to share.
        let arrived = prepared.map_or_else(Instant::now, |_| self.inbox.last_arrival());
        let execute = self.session.execute(statement, parameters, types, arrived);
        let outcome = match statement.is_query() {
            true => supervise(execute, self.inbox.hung_up()).await?,
            false => execute.await?,
        };
        match outcome {
            Outcome::Rows(answer) => return Ok(Some(answer)),
            Outcome::Done(tag) => self.outbox.complete(tag),
            Outcome::Inserted(rows) => self.outbox.complete(format!("INSERT 0 {rows}")),
            Outcome::CopyIn(copy) => {
                let rows = self.copy_in(*copy).await?;
                self.outbox.complete(format!("COPY {rows}"));
            }
            Outcome::CopyOut(answer, format) => {
                let copy = results::copy_out(answer, &format, self.session.zone(), self.outbox);
                let rows = supervise(copy, self.inbox.hung_up()).await?;
                self.outbox.complete(format!("COPY {rows}"));
            }
            Outcome::Deallocate(name, tag) => {
                match name {
                    Some(name) => {
                        self.statements.get(&name)?;
                        self.statements.remove(&name);
                    }
                    None => self.statements.clear(),
                }
                self.outbox.complete(tag);
            }
        }
        Ok(None)
    }

    async fn copy_in(&mut self, mut copy: CopyIn) -> Result<usize> {
        let (format, width) = (copy.is_binary(), copy.width());
        self.outbox.send(CopyInResponse::new(
            format.into(),
            width as i16,
            vec![format.into(); width],
        ));
        self.outbox.flush().await?;
        loop {
            let Frame { tag, body } = unless_silent(self.inbox.next()).await??;
            match tag {
                b'd' => copy.feed(&body?).await?,
                b'c' => return copy.finish().await,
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

/// Sends rows up to `limit`. A client that hangs up meanwhile stops its query.
async fn send_rows(
    inbox: &mut Inbox,
    outbox: &mut Outbox,
    cursor: &mut Cursor,
    limit: Option<usize>,
) -> Result<()> {
    let rows = supervise(cursor.send(outbox, limit), inbox.hung_up()).await?;
    if Some(rows) == limit {
        outbox.send(PortalSuspended::new());
    } else {
        outbox.complete(format!("SELECT {rows}"));
    }
    Ok(())
}
