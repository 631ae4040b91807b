//! Statements, prepared or not, and their parameters.
//!
//! The node keeps nothing between calls. A statement's handle, which is also its ticket, holds its text and any
//! parameters that were bound, and binding gives the client a new handle. So a client that goes away leaves nothing
//! behind, and each call may go to another node.

use std::pin::pin;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow_flight::FlightData;
use bytes::Bytes;
use datafusion::common::ScalarValue;
use futures::{Stream, TryStreamExt, stream};
use prost::Message;
use prost::encoding::{DecodeContext, decode_key, skip_field};
use trefoil_cluster::Answer;
use trefoil_dialect::bounded::expanded_bytes;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_resources::Share;
use trefoil_session::{Budget, Reservation, Session};
use trefoil_sql::statement::{Statement, number_placeholders};

use super::asked;
use super::ipc::{Decoded, Decoder};
use super::meter::Arrival;
use super::numerics::Form;
use super::results::{answer_schema, as_described};
use crate::standalone::{self, Effect, Repeated};
use crate::{MAX_MESSAGE_BYTES, message_too_large, supervise, unless_silent};

/// A handle comes back twice in one reply, and clients take 4 MiB by default.
const MAX_BOUND_BYTES: usize = 1 << 20;
/// The most values in the arrays of one row of parameters, which are cast in the node.
const MAX_ARRAY_VALUES: usize = 1 << 20;
/// Parameters that take less once they are inflated are covered by the limit on calls.
const UNRESERVED_BYTES: usize = 64 << 10;

/// The memory of larger ones. An update needs that of loads and of messages while it holds this, so it is neither's.
static INFLATED: LazyLock<Budget> = LazyLock::new(|| Budget::new(Share::Loads.bytes() as usize));

/// Waits for room for so many bytes of parameters.
async fn reserve(memory: &mut Reservation, bytes: usize) -> Result<()> {
    memory.grow_to(bytes.saturating_sub(UNRESERVED_BYTES)).await
}

#[derive(Message)]
pub(super) struct Handle {
    #[prost(string, tag = "1")]
    sql: String,
    /// The Arrow stream of the parameters, as the client sent it.
    #[prost(message, repeated, tag = "2")]
    parameters: Vec<FlightData>,
    /// The answer's columns of numerics, as it was last described.
    #[prost(message, repeated, tag = "3")]
    numerics: Vec<Form>,
}

impl Handle {
    pub fn new(sql: String) -> Self {
        Self { sql, ..Self::default() }
    }

    pub fn from_bytes(bytes: Bytes) -> Result<Self> {
        let foreign = |_| ErrorKind::Protocol.error("the statement's handle is not one of ours");
        // An empty message takes two bytes here and a hundred in memory, so they are counted first.
        let (mut rest, mut bound) = (bytes.clone(), 0);
        while !rest.is_empty() {
            let ((tag, kind), before) = (decode_key(&mut rest).map_err(foreign)?, rest.len());
            skip_field(kind, tag, &mut rest, DecodeContext::default()).map_err(foreign)?;
            bound += if tag == 1 { 0 } else { size_of::<FlightData>() + before - rest.len() };
            if bound > 2 * MAX_BOUND_BYTES {
                return Err(parameters_too_large());
            }
        }
        Self::decode(bytes).map_err(foreign)
    }

    pub fn to_bytes(&self) -> Bytes {
        self.encode_to_vec().into()
    }

    /// JDBC's callers write `?`, and its Flight SQL driver passes that on.
    fn statement(&self) -> Result<Statement> {
        standalone::parse(&number_placeholders(&self.sql)?)
    }

    /// The same statement, with these parameters in place of any that it had.
    pub async fn bind(self, messages: impl Stream<Item = Result<Arrival>>) -> Result<Self> {
        let (mut messages, mut parameters, mut bytes) = (pin!(messages), Vec::new(), 0);
        let mut memory = INFLATED.reservation();
        loop {
            let next = unless_silent(messages.try_next());
            let arriving = match memory.unless_stalled(crate::LOAD_STALL, next).await??? {
                None => break,
                Some(Arrival::Part(received)) => received,
                Some(Arrival::Whole(FlightData { data_header, data_body, .. })) => {
                    // A copy, which does not keep the rest of its message.
                    let data_header = Bytes::copy_from_slice(&data_header);
                    let message = FlightData { data_header, data_body, ..FlightData::default() };
                    bytes += size_of::<FlightData>() + message.encoded_len();
                    parameters.push(message);
                    0
                }
            };
            if bytes + arriving > MAX_BOUND_BYTES {
                return Err(parameters_too_large());
            }
            reserve(&mut memory, bytes + arriving).await?;
        }
        Ok(Self { parameters, ..self })
    }

    /// The schemas of its parameters, and of its answer if it has one.
    pub async fn describe(&mut self, session: &Session) -> Result<(Schema, Option<SchemaRef>)> {
        let (statement, (rows, _memory)) = (self.statement()?, self.bound_rows().await?);
        let declared = rows.first().map(|row| standalone::declared(row)).unwrap_or_default();
        let signature =
            supervise(session.prepare(&statement, &declared), session.time_out()).await?;
        let scales = session.parameter_scales(&statement, &signature.parameters);
        let scales = supervise(scales, session.time_out()).await?;
        let fields = signature.parameters.iter().zip(scales).enumerate();
        let fields = fields.map(|(at, (ty, scale))| asked::field(at + 1, ty, scale));
        let parameters = Schema::new(Vec::from_iter(fields));
        let columns = signature.schema.iter().flat_map(|it| it.fields()).enumerate();
        self.numerics = columns.filter_map(|(at, field)| Form::of(at, field)).collect();
        Ok((parameters, signature.schema.map(|schema| answer_schema(&schema, &self.numerics))))
    }

    /// Starts a statement that has an answer.
    pub async fn query(&self, session: &mut Session) -> Result<Answer> {
        let (mut rows, _memory) = self.bound_rows().await?;
        if rows.len() > 1 {
            let error = ErrorKind::Unsupported.error("a query takes one row of parameters");
            return Err(error.with_hint("Run it once for each row, or pass an array to = ANY($1)."));
        }
        let statement = self.statement()?;
        if statement.is_query()
            && let Effect::Rows(answer) =
                standalone::run(session, &statement, rows.pop().unwrap_or_default()).await?
        {
            return Ok(as_described(answer, &self.numerics));
        }
        Err(ErrorKind::Protocol.error("the ticket is not that of a query"))
    }

    /// Runs a statement for its effect, with the parameters that are bound. Returns the number of rows written.
    pub async fn update(&self, session: &mut Session) -> Result<usize> {
        let parameters = self.parameters.clone().into_iter().map(Arrival::Whole);
        self.update_with(session, stream::iter(parameters.map(Ok))).await
    }

    /// The same for each row of these parameters, or once if they have no columns.
    pub async fn update_with(
        &self,
        session: &mut Session,
        messages: impl Stream<Item = Result<Arrival>>,
    ) -> Result<usize> {
        let (statement, time_out) = (self.statement()?, session.time_out());
        let mut repeated = Repeated::new(session, &statement)?;
        // It may cover the last rows, until they are saved.
        let mut memory = INFLATED.reservation();
        let push_all = async {
            let (mut messages, mut decoder) = (pin!(messages), Decoder::default());
            let mut schema = Arc::new(Schema::empty());
            loop {
                let next = unless_silent(messages.try_next());
                let Some(arrival) = memory.unless_stalled(crate::LOAD_STALL, next).await??? else {
                    break;
                };
                reserve(&mut memory, decoder.bytes_with_arrival(&arrival)).await?;
                // Other updates hold the memory of loads while they wait for this overdraft.
                if memory.is_overdrawn() {
                    repeated.cover_rows();
                }
                let Arrival::Whole(message) = arrival else { continue };
                match decoder.decode(message)? {
                    Decoded::Schema(sent) => schema = sent,
                    Decoded::Batch(batch, _) if batch.num_columns() > 0 => {
                        let (batch, mut row) = (asked::as_needed(batch)?, 0);
                        while row < batch.num_rows() {
                            repeated.push(values(&batch, row)?).await?;
                            row += 1 + repeated.repeat(&batch, row + 1).await?;
                            tokio::task::coop::consume_budget().await;
                        }
                    }
                    _ => {}
                }
                // Others get their turn between messages, unless dictionaries stay.
                if decoder.bytes() <= UNRESERVED_BYTES {
                    repeated.uncover_rows().await?;
                    memory.release();
                }
            }
            if schema.fields().is_empty() {
                repeated.push(Vec::new()).await?;
            }
            repeated.finish().await
        };
        supervise(push_all, time_out).await
    }

    /// The first two rows of parameters at most, which is enough to tell whether there is just one.
    async fn bound_rows(&self) -> Result<(Vec<Vec<ScalarValue>>, Reservation)> {
        let (mut decoder, mut rows) = (Decoder::default(), Vec::new());
        let mut memory = INFLATED.reservation();
        for message in &self.parameters {
            reserve(&mut memory, decoder.bytes_with(message)).await?;
            if let Decoded::Batch(batch, _) = decoder.decode(message.clone())? {
                let batch = asked::as_needed(batch)?;
                for row in 0..batch.num_rows().min(2 - rows.len()) {
                    rows.push(values(&batch, row)?);
                }
            }
        }
        Ok((rows, memory))
    }
}

fn parameters_too_large() -> Error {
    let error = ErrorKind::TooLarge.error("a query's parameters take over 1 MiB");
    error.with_hint("Send many rows as an update, or by bulk ingest.")
}

/// The values in some arrays, at every depth.
fn count_values(array: &ArrayRef) -> usize {
    let between = |values: &ArrayRef, first, end| count_values(&values.slice(first, end - first));
    let below = match array.data_type() {
        DataType::List(_) => {
            let (list, ends) = (array.as_list::<i32>(), array.as_list::<i32>().offsets());
            between(list.values(), ends[0] as usize, ends[array.len()] as usize)
        }
        DataType::LargeList(_) => {
            let (list, ends) = (array.as_list::<i64>(), array.as_list::<i64>().offsets());
            between(list.values(), ends[0] as usize, ends[array.len()] as usize)
        }
        DataType::FixedSizeList(..) => count_values(array.as_fixed_size_list().values()),
        _ => 0,
    };
    array.len() + below
}

/// Whether Arrow would panic as it made a value of this list or cast it: its items are declared to have no nulls
/// and may have some behind a dictionary, or it is of the fixed size 0.
fn is_unusable(array: &ArrayRef) -> bool {
    let (item, values) = match array.data_type() {
        DataType::List(item) => (item, array.as_list::<i32>().values()),
        DataType::LargeList(item) => (item, array.as_list::<i64>().values()),
        DataType::FixedSizeList(_, ..=0) => return true,
        DataType::FixedSizeList(item, _) => (item, array.as_fixed_size_list().values()),
        _ => return false,
    };
    (!item.is_nullable() && values.is_nullable()) || is_unusable(values)
}

/// Refuses a row of parameters that is small only as it was sent.
fn check_size(batch: &RecordBatch, row: usize) -> Result<()> {
    let (mut values, mut bytes) = (0, 0usize);
    let arrays = batch.columns().iter().filter(|it| it.data_type().is_nested());
    for array in arrays.map(|it| it.slice(row, 1)) {
        values += count_values(&array);
        if values > MAX_ARRAY_VALUES {
            let message = format!("the parameters' arrays have over {MAX_ARRAY_VALUES} values");
            return Err(ErrorKind::TooLarge.error(message));
        }
        bytes = bytes.saturating_add(expanded_bytes(&array));
        if bytes > MAX_MESSAGE_BYTES {
            return Err(message_too_large().context("with its arrays written out"));
        }
    }
    Ok(())
}

pub(super) fn values(batch: &RecordBatch, row: usize) -> Result<Vec<ScalarValue>> {
    check_size(batch, row)?;
    let value = |(at, array): (usize, &ArrayRef)| {
        if array.data_type().is_nested() && array.is_valid(row) && is_unusable(&array.slice(row, 1))
        {
            let fault = "has nulls that its type forbids, or a list of the fixed size 0";
            return Err(ErrorKind::Unsupported.error(format!("parameter ${} {fault}", at + 1)));
        }
        let unsupported = |_| {
            ErrorKind::Unsupported
                .error(format!("parameter ${} is of a type that SQL lacks", at + 1))
        };
        ScalarValue::try_from_array(array, row).map_err(unsupported)
    };
    batch.columns().iter().enumerate().map(value).collect()
}
