//! Flight's calls, each of which carries a Flight SQL command.

use arrow::datatypes::Schema;
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::flight_service_server::FlightService;
use arrow_flight::sql::{
    ActionCreatePreparedStatementRequest, ActionCreatePreparedStatementResult, Any, Command,
    CommandPreparedStatementQuery, CommandStatementIngest, DoPutPreparedStatementResult,
    DoPutUpdateResult, ProstMessageExt, TableExistsOption,
};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo,
    HandshakeRequest, HandshakeResponse, IpcMessage, PollInfo, PutResult, SchemaAsIpc,
    SchemaResult, Ticket,
};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use prost::Message;
use tonic::{Request, Response, Status, Streaming};
use trefoil_cluster::Answer;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_session::Session;
use trefoil_sql::statement::TableName;

use super::meter::{Arrival, Inflow};
use super::statement::Handle;
use super::{Caller, DRAIN_TIME, Door, frames, metadata, results, status, upload};
use crate::{supervise, unless_silent};

const PREPARE: &str = "CreatePreparedStatement";
const CLOSE: &str = "ClosePreparedStatement";

type Replies<T> = BoxStream<'static, Result<T, Status>>;
type Reply<T> = Result<Response<T>, Status>;

/// Implements each of these methods of [`FlightService`] by the door's own method of that name.
///
/// `#[async_trait]` would box each future under the trait's lifetime bounds, where the compiler proves
/// `Send` afresh every time, for seconds (see journal/splitting-query.md). `boxed` has no bounds.
macro_rules! forward {
    ($($call:ident($request:ty) -> $reply:ty;)*) => {$(
        fn $call<'door: 'call, 'call>(
            &'door self,
            request: Request<$request>,
        ) -> BoxFuture<'call, Reply<$reply>> {
            fn boxed(door: &Door, request: Request<$request>) -> BoxFuture<'_, Reply<$reply>> {
                Box::pin(door.$call(request))
            }
            boxed(self, request)
        }
    )*};
}

impl FlightService for Door {
    type HandshakeStream = Replies<HandshakeResponse>;
    type ListFlightsStream = Replies<FlightInfo>;
    type DoGetStream = Replies<FlightData>;
    type DoPutStream = Replies<PutResult>;
    type DoExchangeStream = Replies<FlightData>;
    type DoActionStream = Replies<arrow_flight::Result>;
    type ListActionsStream = Replies<ActionType>;

    forward! {
        handshake(Streaming<HandshakeRequest>) -> Replies<HandshakeResponse>;
        get_flight_info(FlightDescriptor) -> FlightInfo;
        get_schema(FlightDescriptor) -> SchemaResult;
        do_get(Ticket) -> Replies<FlightData>;
        do_put(Streaming<FlightData>) -> Replies<PutResult>;
        do_action(Action) -> Replies<arrow_flight::Result>;
        list_actions(Empty) -> Replies<ActionType>;
        list_flights(Criteria) -> Replies<FlightInfo>;
        poll_flight_info(FlightDescriptor) -> PollInfo;
        do_exchange(Streaming<FlightData>) -> Replies<FlightData>;
    }
}

impl Door {
    /// The password has been checked, as for any call, and the answer's headers will hold a token.
    async fn handshake(
        &self,
        _: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<Replies<HandshakeResponse>> {
        Ok(replies([HandshakeResponse::default()]))
    }

    /// A statement without an answer runs here, and gets no ticket.
    async fn get_flight_info(&self, request: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        let (caller, descriptor) = (self.caller(&request)?, request.into_inner());
        let describe = async move |session: &mut Session| {
            let ticket = match source(&descriptor.cmd)? {
                Source::Metadata(command) => Some((
                    descriptor.cmd.clone(),
                    metadata::answer(session, *command).await?.schema(),
                )),
                Source::Statement(mut handle) => match handle.describe(session).await?.1 {
                    Some(schema) => {
                        let command = CommandPreparedStatementQuery {
                            prepared_statement_handle: handle.to_bytes(),
                        };
                        Some((command.as_any().encode_to_vec().into(), schema))
                    }
                    None => handle.update(session).await.map(|_| None)?,
                },
            };
            let mut info = FlightInfo::new().with_descriptor(descriptor).with_ordered(true);
            info.schema = ipc(ticket.as_ref().map_or(&Schema::empty(), |(_, schema)| schema))?;
            info.endpoint.extend(
                ticket.map(|(ticket, _)| FlightEndpoint::new().with_ticket(Ticket { ticket })),
            );
            Ok(info)
        };
        self.on_query_threads(caller.call(describe)).await.map(Response::new)
    }

    async fn get_schema(&self, request: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        let (caller, descriptor) = (self.caller(&request)?, request.into_inner());
        let describe = async move |session: &mut Session| {
            let schema = match source(&descriptor.cmd)? {
                Source::Metadata(command) => {
                    Some(metadata::answer(session, *command).await?.schema())
                }
                Source::Statement(mut handle) => handle.describe(session).await?.1,
            };
            Ok(SchemaResult { schema: ipc(schema.as_deref().unwrap_or(&Schema::empty()))? })
        };
        self.on_query_threads(caller.call(describe)).await.map(Response::new)
    }

    async fn do_get(&self, request: Request<Ticket>) -> Reply<Replies<FlightData>> {
        let (caller, Ticket { ticket }) = (self.caller(&request)?, request.into_inner());
        let start = async move |session: &mut Session| match source(&ticket)? {
            Source::Statement(handle) => handle.query(session).await,
            Source::Metadata(command) => {
                let batch = metadata::answer(session, *command).await?;
                Ok(Answer { schema: batch.schema(), batches: stream::iter([Ok(batch)]).boxed() })
            }
        };
        let answer = self.on_query_threads(caller.call(start)).await?;
        Ok(frames::reply(self.relay(results::messages(answer))))
    }

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Replies<PutResult>> {
        let caller = self.caller(&request)?;
        let mut inflow = caller.inflow.clone().lock_owned().await;
        let first = match unless_silent(inflow.next()).await.flatten().map_err(|it| status(&it))? {
            Some(Arrival::Whole(first)) => first,
            _ => FlightData::default(),
        };
        let command = command(first.flight_descriptor.as_ref().map_or(&[], |it| &it.cmd));
        let count = |rows| DoPutUpdateResult { record_count: rows as i64 }.encode_to_vec();

        if command.is_err() {
            drain(&mut inflow).await;
        }
        let reply = match command.map_err(|error| status(&error))? {
            // Rows are taken in on these threads, so that they never wait behind a query.
            Command::CommandStatementIngest(command) => {
                let ingest = async |session: &mut Session| {
                    let time_out = session.time_out();
                    check_appends(&command)?;
                    supervise(
                        upload::save(session, &table_of(&command), arrivals(first, &mut inflow)),
                        time_out,
                    )
                    .await
                };
                let rows = caller.call(ingest).await;
                if rows.is_err() {
                    drain(&mut inflow).await;
                }
                count(rows?)
            }
            command => {
                let put = async move |session: &mut Session| {
                    let reply = match command {
                        Command::CommandStatementUpdate(it) => {
                            Handle::new(it.query).update(session).await.map(count)
                        }
                        Command::CommandPreparedStatementUpdate(it) => {
                            Handle::from_bytes(it.prepared_statement_handle)?
                                .update_with(session, arrivals(first, &mut inflow))
                                .await
                                .map(count)
                        }
                        Command::CommandPreparedStatementQuery(it) => {
                            let bound = Handle::from_bytes(it.prepared_statement_handle)?
                                .bind(arrivals(first, &mut inflow))
                                .await;
                            bound.map(|it| {
                                DoPutPreparedStatementResult {
                                    prepared_statement_handle: Some(it.to_bytes()),
                                }
                                .encode_to_vec()
                            })
                        }
                        other => Err(unsupported(other.type_url())),
                    };
                    if reply.is_err() {
                        drain(&mut inflow).await;
                    }
                    reply
                };
                self.on_query_threads(caller.call(put)).await?
            }
        };
        Ok(replies([PutResult { app_metadata: reply.into() }]))
    }

    async fn do_action(&self, request: Request<Action>) -> Reply<Replies<arrow_flight::Result>> {
        let (caller, action): (Caller, _) = (self.caller(&request)?, request.into_inner());
        match &*action.r#type {
            PREPARE => {}
            CLOSE => return Ok(replies([])),
            other => return Err(status(&unsupported(other))),
        }
        let prepare = async move |session: &mut Session| {
            let request = Any::decode(action.body).ok().and_then(|any| any.unpack().ok().flatten());
            let ActionCreatePreparedStatementRequest { query, transaction_id } =
                request.ok_or_else(malformed)?;
            check_no_transaction(&transaction_id)?;
            let mut handle = Handle::new(query);
            let (parameters, schema) = handle.describe(session).await?;
            Ok(ActionCreatePreparedStatementResult {
                prepared_statement_handle: handle.to_bytes(),
                dataset_schema: ipc(schema.as_deref().unwrap_or(&Schema::empty()))?,
                parameter_schema: ipc(&parameters)?,
            })
        };
        let prepared = self.on_query_threads(caller.call(prepare)).await?;
        Ok(replies([arrow_flight::Result::new(prepared.as_any().encode_to_vec())]))
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Replies<ActionType>> {
        Ok(replies(
            [PREPARE, CLOSE]
                .map(|name| ActionType { r#type: name.into(), description: String::new() }),
        ))
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Replies<FlightInfo>> {
        Ok(replies([]))
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        Err(status(&unsupported("PollFlightInfo")))
    }

    async fn do_exchange(&self, _: Request<Streaming<FlightData>>) -> Reply<Replies<FlightData>> {
        Err(status(&unsupported("DoExchange")))
    }
}

/// Where the rows that a descriptor or a ticket asks for come from.
enum Source {
    Statement(Handle),
    Metadata(Box<Command>),
}

fn source(bytes: &[u8]) -> Result<Source> {
    Ok(match command(bytes)? {
        Command::CommandStatementQuery(it) => Source::Statement(Handle::new(it.query)),
        Command::CommandPreparedStatementQuery(it) => {
            Source::Statement(Handle::from_bytes(it.prepared_statement_handle)?)
        }
        other => Source::Metadata(other.into()),
    })
}

fn command(bytes: &[u8]) -> Result<Command> {
    let command = Any::decode(bytes).ok().and_then(|any| Command::try_from(any).ok());
    match &command {
        Some(Command::CommandStatementQuery(it)) => check_no_transaction(&it.transaction_id)?,
        Some(Command::CommandStatementUpdate(it)) => check_no_transaction(&it.transaction_id)?,
        Some(Command::CommandStatementIngest(it)) => check_no_transaction(&it.transaction_id)?,
        _ => {}
    }
    command.ok_or_else(malformed)
}

fn check_no_transaction(id: &Option<Bytes>) -> Result<()> {
    if id.as_ref().is_none_or(Bytes::is_empty) {
        return Ok(());
    }
    Err(unsupported("a transaction in Flight SQL").with_hint("Turn autocommit on."))
}

fn ipc(schema: &Schema) -> Result<Bytes> {
    let message = IpcMessage::try_from(SchemaAsIpc::new(schema, &IpcWriteOptions::default()));
    message
        .map(|IpcMessage(bytes)| bytes)
        .map_err(|error| ErrorKind::Internal.error(error.to_string()))
}

fn replies<T: Send + 'static, const N: usize>(all: [T; N]) -> Response<Replies<T>> {
    Response::new(stream::iter(all.map(Ok)).boxed())
}

/// All that a `DoPut` sends, of which the first message has been read.
fn arrivals(first: FlightData, inflow: &mut Inflow) -> BoxStream<'_, Result<Arrival>> {
    let rest = stream::try_unfold(inflow, |inflow| async move {
        Ok(inflow.next().await?.map(|arrival| (arrival, inflow)))
    });
    stream::iter([Ok(Arrival::Whole(first))]).chain(rest).boxed()
}

/// A client that is cut off while it sends may report only that, and not our error.
async fn drain(inflow: &mut Inflow) {
    let _ = tokio::time::timeout(DRAIN_TIME, inflow.discard()).await;
}

/// A table needs a primary key, which Arrow cannot express. A guess at one would have rows replace one another.
fn check_appends(command: &CommandStatementIngest) -> Result<()> {
    let if_exists = command.table_definition_options.unwrap_or_default().if_exists();
    if command.temporary
        || matches!(if_exists, TableExistsOption::Fail | TableExistsOption::Replace)
    {
        return Err(ErrorKind::Unsupported
            .error("an ingest cannot create or replace a table")
            .with_hint("Use CREATE TABLE, and ingest with the mode \"append\"."));
    }
    if let Some(option) = command.options.keys().min() {
        let option = trefoil_scalar::text::excerpt(option);
        return Err(unsupported(&format!("the option \"{option}\" of an ingest")));
    }
    if !metadata::is_ours(&command.catalog, &None) {
        return Err(ErrorKind::UndefinedObject.error("all tables are in the catalog trefoil"));
    }
    Ok(())
}

/// Without a schema, it goes by `search_path`.
fn table_of(command: &CommandStatementIngest) -> TableName {
    let mut name = TableName::new(command.schema(), &command.table);
    name.schema.take_if(|it| it.is_empty());
    name
}

fn malformed() -> Error {
    ErrorKind::Protocol.error("the call does not hold a Flight SQL command")
}

fn unsupported(what: &str) -> Error {
    ErrorKind::Unsupported.error(format!("{what} is not supported"))
}
