//! Sends a query's rows, as the protocol's own or as the data of `COPY ... TO STDOUT`.

use arrow::array::RecordBatch;
use arrow::array::timezone::Tz;
use arrow::datatypes::Schema;
use bytes::BufMut;
use futures::stream::{BoxStream, Fuse};
use futures::{StreamExt, TryStreamExt};
use pgwire::api::Type;
use pgwire::messages::copy::{CopyDone, CopyOutResponse};
use pgwire::messages::data::{FieldDescription, RowDescription};
use trefoil_cluster::Answer;
use trefoil_model::{ErrorKind, Result};
use trefoil_sql::statement::{CopyFormat, Delimited};

use super::fields::{self, Framing};
use super::outbox::Outbox;
use super::request::Formats;
use super::rows::{Envelope, RowWriter};
use super::types;

/// As in PostgreSQL, and well within the 16 bits that count them.
const MAX_COLUMNS: usize = 1664;

/// Checks that an answer with these columns can be sent.
pub(super) fn check_width(schema: &Schema) -> Result<()> {
    if schema.fields().len() <= MAX_COLUMNS {
        return Ok(());
    }
    Err(ErrorKind::TooLarge.error(format!("an answer can have at most {MAX_COLUMNS} columns")))
}

pub(super) fn description(schema: &Schema, formats: &Formats) -> RowDescription {
    let fields = schema.fields().iter().enumerate().map(|(at, field)| {
        let (name, ty) = (field.name().replace('\0', " "), types::of_column(field));
        FieldDescription::new(
            name,
            0,
            0,
            ty.oid(),
            types::size(&ty),
            -1,
            formats.is_binary(at).into(),
        )
    });
    RowDescription::new(fields.collect())
}

/// A place in a running query's rows. Dropping it stops the query.
pub(super) struct Cursor {
    batches: Fuse<BoxStream<'static, Result<RecordBatch>>>,
    types: Vec<Type>,
    zone: Tz,
    /// Once it has outlived its transaction, whether that ended in the zone of its rows.
    ended_in_zone: Option<bool>,
    /// The current batch, and those of its rows that have not been sent.
    batch: RecordBatch,
    rows: std::ops::Range<usize>,
    /// Its columns, ready to be written in these formats.
    columns: Option<(Formats, Box<RowWriter>)>,
    /// The rows that have been sent or skipped.
    pub position: usize,
}

impl Cursor {
    /// The rows must have the names and the types of `described`, which is what the client was told.
    pub fn new(answer: Answer, described: &Schema, zone: Tz) -> Result<Self> {
        check_width(described)?;
        let types: Vec<_> = described.fields().iter().map(|it| types::of_column(it)).collect();
        let told = described.fields().iter().map(|it| it.name()).zip(types.iter().cloned());
        if !answer.schema.fields().iter().map(|it| (it.name(), types::of_column(it))).eq(told) {
            return Err(ErrorKind::Unsupported
                .error("cached plan must not change result type")
                .with_hint(
                    "A table has changed since the statement was prepared. Prepare it again.",
                ));
        }
        Ok(Self {
            batch: RecordBatch::new_empty(answer.schema.clone()),
            batches: crate::unsent::answer(answer).batches.fuse(),
            types,
            zone,
            ended_in_zone: None,
            rows: 0..0,
            columns: None,
            position: 0,
        })
    }

    /// Notes that a transaction has ended in this zone. PostgreSQL then works out all the rows that are left.
    pub fn hold(&mut self, zone: Tz) {
        self.ended_in_zone.get_or_insert_with(|| zone.to_string() == self.zone.to_string());
    }

    /// Shows the next rows in this zone. Unless they are [held](Self::hold), PostgreSQL would also work them
    /// out in it, and ours cannot change theirs.
    pub fn show_in(&mut self, zone: Tz) -> Result<()> {
        let is_same = zone.to_string() == self.zone.to_string();
        if self.ended_in_zone.unwrap_or(is_same) {
            self.columns.take_if(|_| !is_same);
            self.zone = zone;
            return Ok(());
        }
        Err(ErrorKind::Unsupported
            .error("TimeZone has changed since the cursor was opened")
            .with_hint("Set it before opening the cursor."))
    }

    /// Sends rows up to `limit`, and returns their number.
    pub async fn send(
        &mut self,
        formats: &Formats,
        outbox: &mut Outbox,
        limit: Option<usize>,
    ) -> Result<usize> {
        formats.check_count(self.types.len())?;
        let head = &(self.types.len() as u16).to_be_bytes();
        let envelope = Envelope { message: Some(b'D'), head, tail: &[] };
        self.send_as(envelope, (formats, None), outbox, limit).await
    }

    /// Passes over rows up to `limit`, and returns their number.
    pub async fn skip(&mut self, limit: Option<usize>) -> Result<usize> {
        let (start, limit) = (self.position, limit.unwrap_or(usize::MAX));
        while self.position - start < limit && self.has_rows().await? {
            let rows = self.rows.len().min(limit - (self.position - start));
            self.rows.start += rows;
            self.position += rows;
            tokio::task::consume_budget().await;
        }
        Ok(self.position - start)
    }

    /// Waits for a batch that has rows left, unless the answer has ended.
    async fn has_rows(&mut self) -> Result<bool> {
        while self.rows.is_empty() {
            let Some(batch) = self.batches.try_next().await? else { return Ok(false) };
            (self.rows, self.columns) = (0..batch.num_rows(), None);
            self.batch = batch;
        }
        Ok(true)
    }

    async fn send_as(
        &mut self,
        envelope: Envelope<'_>,
        (formats, delimited): (&Formats, Option<&Delimited>),
        outbox: &mut Outbox,
        limit: Option<usize>,
    ) -> Result<usize> {
        let (start, limit) = (self.position, limit.unwrap_or(usize::MAX));
        while self.position - start < limit && self.has_rows().await? {
            let (_, columns) = match self.columns.take().filter(|(ready, _)| ready == formats) {
                Some(ready) => self.columns.insert(ready),
                None => {
                    let column = |(at, ty)| {
                        let counted = Framing::Counted { binary: formats.is_binary(at) };
                        (self.batch.column(at), ty, delimited.map_or(counted, Framing::Delimited))
                    };
                    let columns = self.types.iter().cloned().enumerate().map(column);
                    self.columns
                        .insert((formats.clone(), RowWriter::new(columns, self.zone)?.into()))
                }
            };
            let wanted = self.rows.len().min(limit - (self.position - start));
            let rows = self.rows.start..self.rows.start + wanted;
            let sent = outbox.send_many(|out| columns.write(rows, envelope, out));
            self.rows.start += sent;
            self.position += sent;
            if outbox.is_full_of_rows() {
                outbox.flush().await?;
                // A client that reads quickly must not keep this thread from other connections.
                tokio::task::yield_now().await;
            }
        }
        Ok(self.position - start)
    }
}

/// Sends a whole answer as `COPY` data, and returns the number of rows.
pub(super) async fn copy_out(
    answer: Answer,
    format: &CopyFormat,
    zone: Tz,
    outbox: &mut Outbox,
) -> Result<usize> {
    let (schema, binary) = (answer.schema.clone(), !matches!(format, CopyFormat::Delimited(_)));
    let (width, formats) = (schema.fields().len(), &Formats(vec![binary]));
    check_width(&schema)?;
    outbox.send(CopyOutResponse::new(binary.into(), width as i16, vec![binary.into(); width]));

    let rows = match format {
        CopyFormat::Arrow => super::arrow_copy::send(answer, outbox).await?,
        CopyFormat::Binary => {
            let mut cursor = Cursor::new(answer, &schema, zone)?;
            // Drivers expect the header in the same message as what follows it.
            let header = [CopyFormat::SIGNATURE, &[0; 8]].concat();
            let count = (width as u16).to_be_bytes();
            let others = Envelope { message: Some(b'd'), head: &count, tail: &[] };
            let first = Envelope { head: &[&header[..], &count].concat(), ..others };
            let mut rows = cursor.send_as(first, (formats, None), outbox, Some(1)).await?;
            rows += cursor.send_as(others, (formats, None), outbox, None).await?;
            let header = if rows == 0 { &header[..] } else { &[] };
            outbox.send_with(b'd', |out| out.put_slice(&[header, &[0xff; 2]].concat()));
            rows
        }
        CopyFormat::Delimited(format) => {
            let mut cursor = Cursor::new(answer, &schema, zone)?;
            if format.header {
                outbox.send_with(b'd', |out| fields::header(&schema, format, out));
            }
            let envelope = Envelope { message: Some(b'd'), head: &[], tail: b"\n" };
            cursor.send_as(envelope, (formats, Some(format)), outbox, None).await?
        }
    };
    outbox.send(CopyDone::new());
    Ok(rows)
}
