//! Passes the rows of a driver's batch to the session's, [without running each](trefoil_session::Repeat).
//!
//! Only messages that have arrived, and that plainly do again what the last ones did, are taken here. Any other is left
//! where it is, and so is one that would fail before it came to the batch.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use pgwire::api::Type;
use pgwire::messages::data::NoData;
use pgwire::messages::extendedquery::{BindComplete, ParseComplete};
use trefoil_model::Result;
use trefoil_scalar::TimeStyle;
use trefoil_session::Argument;

use super::connection::Connection;
use super::parameter::LongDigits;
use super::portal::Prepared;
use super::request::{Bind, Reader, Request, Subject};
use super::types;

/// The messages that run a statement once more.
struct Again<'a> {
    is_parsed: bool,
    bind: Bind<'a>,
    is_described: bool,
    /// What follows them.
    rest: &'a [u8],
}

impl Connection<'_> {
    /// Follows the `Execute` of the unnamed portal.
    pub async fn take_repeats(&mut self) -> Result<()> {
        let (arrived, style) = (self.inbox.arrived(), self.session.time_style());
        let parse = &self.pipeline.last_parse;
        let Some(Again { bind: Bind { statement: name, .. }, .. }) = again(arrived, parse) else {
            return Ok(());
        };
        let prepared = self.portals.get("")?.prepared.clone();
        if !self.statements.get(name).is_ok_and(|it| Arc::ptr_eq(it, &prepared)) {
            return Ok(());
        }
        let Some(mut repeat) = prepared.statement.as_ref().and_then(|it| self.session.repeat(it))
        else {
            return Ok(());
        };
        let types = prepared.parameters.iter().zip(repeat.column_types(prepared.parameters.len()));
        let are_of_columns = Vec::from_iter(
            types.map(|(ty, column)| column.is_some_and(|it| types::postgres(&it.arrow()) == *ty)),
        );

        let (mut rest, mut arguments, mut tag) = (arrived, Vec::new(), String::new());
        let outcome = loop {
            let Some(next) = again(rest, parse).filter(|it| it.bind.statement == name) else {
                break Ok(());
            };
            if decode(&prepared, &next.bind, (&are_of_columns, style), &mut arguments).is_none() {
                break Ok(());
            }
            let Some(rows) = repeat.push(&arguments).transpose() else { break Ok(()) };
            rest = next.rest;
            prepared.runs.fetch_add(1, Relaxed);
            if next.is_parsed {
                self.outbox.send(ParseComplete::new());
            }
            self.outbox.send(BindComplete::new());
            if next.is_described {
                self.outbox.send(NoData::new());
            }
            let rows = match rows {
                Ok(rows) => rows,
                Err(error) => break Err(error),
            };
            if tag.is_empty() {
                tag = format!("INSERT 0 {rows}\0");
            }
            self.outbox.send_with(b'C', |out| out.extend_from_slice(tag.as_bytes()));
            self.pipeline.statements.push((rows, self.outbox.gathered()));
        };
        let taken = arrived.len() - rest.len();
        self.inbox.pass_over(taken);
        outcome?;
        repeat.finish().await
    }
}

/// `parse` is the body of the `Parse` that made the unnamed statement.
fn again<'a>(mut rest: &'a [u8], parse: &[u8]) -> Option<Again<'a>> {
    let mut next = |tag: u8| {
        let mut reader = Reader(rest.strip_prefix(&[tag])?);
        let length = usize::try_from(reader.int().ok()?).ok()?.checked_sub(4)?;
        let body = reader.0.split_off(..length)?;
        rest = reader.0;
        Some(body)
    };
    let parsed = next(b'P');
    let Request::Bind(bind) = Request::decode(b'B', next(b'B')?).ok()? else { return None };
    let described = next(b'D').map(|body| Request::decode(b'D', body));
    let is_again = bind.portal.is_empty()
        && parsed.is_none_or(|body| body == parse && bind.statement.is_empty())
        && matches!(described, None | Some(Ok(Request::Describe(Subject::Portal("")))))
        && matches!(Request::decode(b'E', next(b'E')?), Ok(Request::Execute { portal: "", .. }));
    is_again.then_some(Again {
        is_parsed: parsed.is_some(),
        bind,
        is_described: described.is_some(),
        rest,
    })
}

/// `are_of_columns` says which parameters have the types of their columns, and so are read as those read any text.
fn decode<'a>(
    prepared: &Prepared,
    bind: &Bind<'a>,
    (are_of_columns, style): (&[bool], TimeStyle),
    arguments: &mut Vec<Argument<'a>>,
) -> Option<()> {
    (bind.parameters.len() == are_of_columns.len()).then_some(())?;
    bind.parameter_formats.check_count(are_of_columns.len()).ok()?;
    let mut digits = LongDigits::default();
    arguments.clear();
    for (at, (&bytes, ty)) in bind.parameters.iter().zip(&prepared.parameters).enumerate() {
        let binary = bind.parameter_formats.is_binary(at);
        arguments.push(match (bytes, ty) {
            (Some(text), _) if !binary && are_of_columns[at] => Argument::Text(text),
            (Some(text), &Type::TEXT | &Type::VARCHAR) => Argument::Text(text),
            (Some(bytes), &Type::FLOAT8) if binary => {
                Argument::Value(f64::from_be_bytes(bytes.try_into().ok()?).into())
            }
            _ => {
                let value = prepared.decode(at, bytes, binary, style).ok()?;
                digits.count(&value).ok()?;
                Argument::Value(value)
            }
        });
    }
    Some(())
}
