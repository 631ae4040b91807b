//! `POST /sql`, which runs one statement and answers in JSON or CSV.
//!
//! The body is the statement, or a JSON object with it and its parameters. Each request is a connection
//! of its own, whose settings are in the URL's query.

use std::str::FromStr;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Query, Request, State};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName, Version};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use datafusion::common::ScalarValue;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use trefoil_model::{Client, Error, ErrorKind, Result};
use trefoil_session::Session;
use trefoil_sql::literal;

use super::results::{self, Format};
use super::{Failure, body, check_cluster};
use crate::accept::Unframed;
use crate::standalone::{self, Effect};
use crate::{Shared, supervise, unsent};

/// An answer is held back up to this length, so that an error within it can still set the status.
const HELD_BYTES: usize = 256 << 10;
/// JSON takes many times its length once it is parsed. Rows have better ways in.
const MAX_JSON_BYTES: usize = 1 << 20;

/// What becomes of an error that comes after the status has been sent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LateErrors {
    /// The connection breaks before the last chunk, which every client reports, though without the reason.
    Break,
    /// The answer ends with the error, for a client that has said that it will look there.
    Body,
}

impl FromStr for LateErrors {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        match name {
            "break" => Ok(Self::Break),
            "body" => Ok(Self::Body),
            _ => Err(ErrorKind::InvalidParameter.error("late_errors must be break or body")),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonRequest {
    query: String,
    #[serde(default)]
    /// As they were written, since reading a number and writing it again can change it.
    parameters: Vec<Box<RawValue>>,
}

pub(super) async fn run(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
    Extension(unframed): Extension<Unframed>,
    Query(options): Query<Vec<(String, String)>>,
    request: Request,
) -> Result<Response, Failure> {
    let ((head, body), mut memory) = (request.into_parts(), shared.messages.reservation());
    let body = body::read(&head, body, &mut memory).await?;
    shared.repeats.check(&head.headers)?;
    let mut session = shared.session(client);
    check_cluster(&mut session, &head.headers).await?;
    let mut format =
        if names(&head.headers, ACCEPT, "text/csv") { Format::Csv } else { Format::Json };
    let mut late_errors = LateErrors::Break;
    for (name, value) in &options {
        match &**name {
            "format" => format = value.parse()?,
            "late_errors" => late_errors = value.parse()?,
            _ => session.configure(name, value).await?,
        }
    }

    if (format, late_errors) == (Format::Csv, LateErrors::Body) {
        return Err(ErrorKind::InvalidParameter.error("CSV has no place for late errors").into());
    }

    let is_json = names(&head.headers, CONTENT_TYPE, "application/json");
    let outcome = supervise(
        respond(&mut session, &body, is_json, format, late_errors),
        std::future::pending(),
    )
    .await;
    session.until_settled().await;
    let response = outcome.map_err(|error| session.fail(error))?;
    if head.version < Version::HTTP_11 && response.body().size_hint().exact().is_none() {
        unframed.note();
    }
    Ok(response)
}

fn names(headers: &HeaderMap, header: HeaderName, media_type: &str) -> bool {
    headers.get(header).is_some_and(|value| value.as_bytes().starts_with(media_type.as_bytes()))
}

async fn respond(
    session: &mut Session,
    body: &[u8],
    is_json: bool,
    format: Format,
    late_errors: LateErrors,
) -> Result<Response> {
    let request = match is_json {
        true => parse_json(body)?,
        false => JsonRequest { query: literal::text(body)?.into(), parameters: Vec::new() },
    };
    let statement = standalone::parse(&request.query)?;
    let parameters =
        request.parameters.iter().map(|it| parameter(it)).collect::<Result<Vec<_>>>()?;
    let answer = match standalone::run(session, &statement, parameters).await? {
        Effect::Rows(answer) => answer,
        Effect::Done { command, rows } => {
            return Ok(Json(json!({"command": command, "rows": rows})).into_response());
        }
    };

    let (mut chunks, mut held) =
        (results::encode(answer, format, session.zone()).fuse(), Vec::new());
    while held.len() < HELD_BYTES {
        let Some(chunk) = chunks.try_next().await? else {
            let whole = unsent::chunk(held.into());
            return Ok(([(CONTENT_TYPE, format.media_type())], whole).into_response());
        };
        held.extend_from_slice(&chunk);
    }
    let rest = match late_errors {
        LateErrors::Break => chunks.boxed(),
        LateErrors::Body => results::with_error_in_json(chunks.boxed()),
    };
    let body = Body::from_stream(stream::iter([Ok(held.into())]).chain(rest).map_ok(unsent::chunk));
    Ok(([(CONTENT_TYPE, format.media_type())], body).into_response())
}

fn parse_json(body: &[u8]) -> Result<JsonRequest> {
    if body.len() > MAX_JSON_BYTES {
        return Err(ErrorKind::TooLarge.error("a request in JSON is longer than 1 MiB"));
    }
    serde_json::from_slice(body).map_err(|error| {
        ErrorKind::InvalidText.error(format!("the request is not as expected: {error}")).with_hint(
            r#"Send {"query": "SELECT $1", "parameters": [1]}, or the statement as plain text."#,
        )
    })
}

/// Parameters are text, as PostgreSQL's are, and take the types that the statement implies.
fn parameter(value: &RawValue) -> Result<ScalarValue> {
    match value.get().as_bytes() {
        b"null" => Ok(ScalarValue::Null),
        [b'"', ..] => {
            serde_json::from_str::<String>(value.get()).map(ScalarValue::from).map_err(|error| {
                ErrorKind::InvalidText.error(format!("a parameter is not valid text: {error}"))
            })
        }
        [b'[' | b'{', ..] => Err(ErrorKind::InvalidParameter
            .error("a parameter is not a string, a number, a boolean or null")
            .with_hint("Write an array as a string, such as \"{T1,T2}\".")),
        _ => Ok(value.get().into()),
    }
}
