//! The Flight SQL door: bulk ingest, and statements without parameters.
//!
//! Each call is a connection of its own, with default settings.

mod auth;
mod ipc;
mod meter;
mod upload;

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;
use std::time::Instant;

use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use arrow_flight::flight_service_server::FlightServiceServer;
use arrow_flight::sql::server::{FlightSqlService, PeekableFlightDataStream};
use arrow_flight::sql::{
    CommandStatementIngest, CommandStatementQuery, CommandStatementUpdate, ProstMessageExt,
    SqlInfo, TableExistsOption, TicketStatementQuery,
};
use arrow_flight::{
    FlightData, FlightDescriptor, FlightEndpoint, FlightInfo, HandshakeRequest, HandshakeResponse,
    Ticket,
};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use prost::Message;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use tonic::metadata::MetadataValue;
use tonic::transport::Server;
use tonic::{Code, Request, Response, Status};
use tower::ServiceExt;
use trefoil_model::{Client, Error, ErrorKind, Protocol, Result};
use trefoil_query::Session;
use trefoil_query::session::{Outcome, Statement, literal};

use crate::{MAX_MESSAGE_BYTES, Shared, accept, stopped, supervise};

const MAX_CALLS_PER_CONNECTION: u32 = 256;
/// What a call may send before it is read.
const CALL_WINDOW: u32 = 512 << 10;
/// Calls that wait for memory must not use up the window of those that are about to free it.
const CONNECTION_WINDOW: u32 = MAX_CALLS_PER_CONNECTION * CALL_WINDOW;
const FRAME_BYTES: u32 = 128 << 10;
/// How often a quiet connection is asked whether it is still there.
const PING_INTERVAL: Duration = Duration::from_secs(5 * 60);
/// How long the rest of a failed upload is listened to.
const DRAIN_TIME: Duration = Duration::from_secs(2);

struct Door {
    shared: Shared,
    /// Where statements run. This door's own threads only take in rows, and pass answers on.
    queries: Handle,
}

pub(crate) async fn serve(
    shared: Shared,
    listener: std::net::TcpListener,
    queries: Handle,
) -> Result<()> {
    let (messages, logins) = (shared.messages.clone(), shared.logins.clone());
    let connections = accept::connections(shared.listen(listener)?, &logins, Protocol::Flight);
    let service = FlightServiceServer::new(Door { shared, queries })
        .max_decoding_message_size(MAX_MESSAGE_BYTES)
        .map_request(move |request| meter::metered(request, messages.reservation()));
    let service = auth::authenticated(service, logins);
    Server::builder()
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .initial_stream_window_size(CALL_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES)
        .http2_keepalive_interval(Some(PING_INTERVAL))
        .serve_with_incoming(service, connections.map(Ok::<_, std::io::Error>))
        .await
        .map_err(|error| ErrorKind::Io.error(format!("cannot serve Flight SQL: {error}")))
}

async fn call<T>(
    shared: &Shared,
    client: Arc<Client>,
    work: impl AsyncFnOnce(&mut Session) -> Result<T>,
) -> Result<T, Status> {
    let mut session = shared.session(client);
    let time_out = session.time_out();
    let outcome = supervise(work(&mut session), time_out).await;
    outcome.map_err(|error| status(&session.fail(error)))
}

impl Door {
    async fn on_query_threads<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Status>> + Send + 'static,
    ) -> Result<T, Status> {
        let task = AbortOnDropHandle::new(self.queries.spawn(work));
        task.await.map_err(|failure| status(&stopped(failure)))?
    }

    /// Produces an answer's messages on the query threads, until they end or the client goes away.
    fn relay(
        &self,
        messages: impl Stream<Item = Result<FlightData, Status>> + Send + 'static,
    ) -> BoxStream<'static, Result<FlightData, Status>> {
        let (sender, mut receiver) = mpsc::channel(1);
        let task = AbortOnDropHandle::new(self.queries.spawn(async move {
            let mut messages = std::pin::pin!(messages);
            while let Some(message) = messages.next().await
                && sender.send(message).await.is_ok()
            {}
        }));
        // An answer that was cut short must not pass for a whole one.
        let end = task.map(|ended| stream::iter(ended.err().map(|it| Err(status(&stopped(it))))));
        stream::poll_fn(move |context| receiver.poll_recv(context))
            .chain(end.flatten_stream())
            .boxed()
    }
}

#[tonic::async_trait]
impl FlightSqlService for Door {
    type FlightService = Self;

    /// The password has been checked, as for any call, and the answer's headers will hold a token.
    async fn do_handshake(
        &self,
        _: Request<tonic::Streaming<HandshakeRequest>>,
    ) -> Result<Response<BoxStream<'static, Result<HandshakeResponse, Status>>>, Status> {
        Ok(Response::new(stream::iter([Ok(HandshakeResponse::default())]).boxed()))
    }

    async fn do_put_statement_ingest(
        &self,
        command: CommandStatementIngest,
        request: Request<PeekableFlightDataStream>,
    ) -> Result<i64, Status> {
        let client = auth::client(&request)?;
        let mut messages = request.into_inner().fuse();
        let ingest = async |session: &mut Session| {
            check_appends(&command)?;
            upload::save(session, &command.table, &mut messages).await
        };
        let rows = call(&self.shared, client, ingest).await;
        if rows.is_err() {
            // A client that is cut off while it sends may report only that, and not our error.
            let rest = async { while let Some(Ok(_)) = messages.next().await {} };
            let _ = tokio::time::timeout(DRAIN_TIME, rest).await;
        }
        rows.map(|rows| rows as i64)
    }

    async fn do_put_statement_update(
        &self,
        command: CommandStatementUpdate,
        request: Request<PeekableFlightDataStream>,
    ) -> Result<i64, Status> {
        let (shared, client) = (self.shared.clone(), auth::client(&request)?);
        let update =
            async move |session: &mut Session| update(session, &parse(&command.query)?).await;
        self.on_query_threads(async move { call(&shared, client, update).await }).await
    }

    /// A query's ticket is its text, so the node keeps nothing. Any other statement runs at once.
    async fn get_flight_info_statement(
        &self,
        command: CommandStatementQuery,
        request: Request<FlightDescriptor>,
    ) -> Result<Response<FlightInfo>, Status> {
        let client = auth::client(&request)?;
        let info = FlightInfo::new().with_descriptor(request.into_inner());
        let describe = async move |session: &mut Session| {
            let statement = parse(&command.query)?;
            let (info, schema) = match session.prepare(&statement, &[]).await?.schema {
                Some(schema) => {
                    let ticket = TicketStatementQuery { statement_handle: command.query.into() };
                    let ticket = Ticket::new(ticket.as_any().encode_to_vec());
                    (info.with_endpoint(FlightEndpoint::new().with_ticket(ticket)), schema)
                }
                None => {
                    update(session, &statement).await?;
                    (info, Arc::new(arrow::datatypes::Schema::empty()))
                }
            };
            info.try_with_schema(&schema)
                .map_err(|error| ErrorKind::Internal.error(error.to_string()))
        };
        let shared = self.shared.clone();
        self.on_query_threads(async move { call(&shared, client, describe).await })
            .await
            .map(Response::new)
    }

    async fn do_get_statement(
        &self,
        ticket: TicketStatementQuery,
        request: Request<Ticket>,
    ) -> Result<Response<Pin<Box<dyn Stream<Item = Result<FlightData, Status>> + Send>>>, Status>
    {
        let client = auth::client(&request)?;
        let start = async move |session: &mut Session| {
            let time_out = session.time_out();
            let statement = parse(literal::text(&ticket.statement_handle)?)?;
            if statement.is_query()
                && let Outcome::Rows(answer) =
                    session.execute(&statement, &[], &[], Instant::now()).await?
            {
                return Ok(answer.until(time_out));
            }
            Err(ErrorKind::Protocol.error("the ticket is not that of a query"))
        };
        let shared = self.shared.clone();
        let answer =
            self.on_query_threads(async move { call(&shared, client, start).await }).await?;
        let batches = answer.batches.map_err(|error| FlightError::from(status(&error)));
        let messages = FlightDataEncoderBuilder::new().with_schema(answer.schema).build(batches);
        Ok(Response::new(self.relay(messages.map_err(Status::from))))
    }

    async fn register_sql_info(&self, _: i32, _: &SqlInfo) {}
}

/// A table needs a primary key, which Arrow cannot express, so an ingest never creates one.
fn check_appends(command: &CommandStatementIngest) -> Result<()> {
    let if_exists = command.table_definition_options.unwrap_or_default().if_exists();
    if command.temporary
        || matches!(if_exists, TableExistsOption::Fail | TableExistsOption::Replace)
    {
        return Err(ErrorKind::Unsupported
            .error("an ingest cannot create or replace a table")
            .with_hint("Use CREATE TABLE, and ingest with the mode \"append\"."));
    }
    let differs =
        |given: &Option<String>, ours| ![None, Some(""), Some(ours)].contains(&given.as_deref());
    if differs(&command.schema, "public") || differs(&command.catalog, "trefoil") {
        return Err(ErrorKind::UndefinedObject.error("all tables are in the schema trefoil.public"));
    }
    Ok(())
}

fn parse(sql: &str) -> Result<Statement> {
    match <[_; 1]>::try_from(Statement::parse_all(sql)?) {
        Ok([statement]) => Ok(statement),
        Err(_) => Err(ErrorKind::Syntax.error("a call must hold exactly one statement")),
    }
}

/// Runs a statement for its effect, and returns the number of rows that it wrote.
async fn update(session: &mut Session, statement: &Statement) -> Result<i64> {
    let unsupported = |message| Err(ErrorKind::Unsupported.error(message));
    if statement.is_about_the_connection() {
        return unsupported("a Flight SQL call has no settings and no transaction");
    }
    match session.execute(statement, &[], &[], Instant::now()).await? {
        Outcome::Inserted(rows) => Ok(rows as i64),
        Outcome::Done(_) | Outcome::Named(_) => Ok(0),
        Outcome::Batched(_) => unreachable!("this session saves each INSERT by itself"),
        Outcome::Rows(_) | Outcome::Declared(..) => {
            unsupported("a query cannot be sent as an update")
        }
        Outcome::CopyIn(_) | Outcome::CopyOut(..) => {
            unsupported("COPY needs the PostgreSQL protocol")
        }
    }
}

/// The SQLSTATE begins the message, since not every client shows metadata.
fn status(error: &Error) -> Status {
    use ErrorKind::*;
    let code = match error.kind {
        Unavailable => Code::Unavailable,
        Overloaded | DiskFull | OutOfMemory | TooManyConnections => Code::ResourceExhausted,
        OutcomeUnknown => Code::Unknown,
        UndefinedTable => Code::NotFound,
        WrongPassword | LoginRefused | TooManyLogins => Code::Unauthenticated,
        DuplicateTable | DuplicateObject => Code::AlreadyExists,
        Unsupported => Code::Unimplemented,
        Forbidden => Code::PermissionDenied,
        Cancelled => Code::Cancelled,
        Corrupt => Code::DataLoss,
        Io | Internal => Code::Internal,
        _ => Code::InvalidArgument,
    };
    let sqlstate = error.kind.sqlstate();
    let mut status = Status::new(code, format!("{sqlstate}: {error}. {}", error.advice()));
    status.metadata_mut().insert("sqlstate", MetadataValue::from_static(sqlstate));
    status.set_source(Arc::new(error.clone()));
    status
}
