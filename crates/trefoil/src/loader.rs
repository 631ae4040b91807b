//! Sends rows to a table in batches of binary `COPY`, through elections and restarts.
//!
//! The cluster checks a batch whole before it saves any of it. A row that is sent again replaces itself, so
//! a batch is simply sent again if its node or its leader fails. Each `COPY` is a numbered [`Attempt`], so
//! that one which was given up cannot land after a later batch.

use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::types::Type;
use trefoil_auth::Login;
use trefoil_model::Attempt;

use crate::client::{Client, explain, quoted_list};
use crate::file_format::{COPY_HEADER, COPY_TRAILER};

/// Well below the 64 MiB that a `COPY` checks whole, even with the longest row at its end.
pub const BATCH_BYTES: usize = 16 << 20;
const MESSAGE_BYTES: usize = 256 << 10;
/// Room for new series comes back only when earlier partitions have rested for over a minute.
const RETRY_TIMEOUT: Duration = Duration::from_secs(150);
const RETRY_AFTER: Duration = Duration::from_millis(500);

pub struct Loader {
    pub client: Client,
    /// To the same node, for asking while a `COPY` is open.
    second: Option<Client>,
    login: Login,
    attempt: Attempt,
    /// Columns of the table's key. A row that leaves one to its default may not replace itself.
    pub key: Vec<String>,
}

/// What some rows were encoded for.
pub struct Shape<'a> {
    /// As SQL writes it.
    pub table: &'a str,
    pub columns: &'a [String],
    pub types: &'a [Type],
    /// What they do to stored readings, as `COPY` names it, unless that is as the table says.
    pub on_duplicate: Option<&'a str>,
}

/// How one `COPY` has failed.
struct Failure {
    error: anyhow::Error,
    may_pass: bool,
    may_be_saved: bool,
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        let is_any = |codes: &[&str]| error.code().is_none_or(|it| codes.contains(&it.code()));
        // A row can be refused although other partitions have saved theirs.
        let names_a_row = error.as_db_error().is_some_and(|it| it.message().starts_with("line "));
        Self {
            may_pass: !names_a_row && is_any(&["57P01", "57P03", "53000", "53200", "40003"]),
            may_be_saved: is_any(&["57P01", "40003"]),
            error: explain(error),
        }
    }
}

impl Failure {
    fn before_any_row(error: tokio_postgres::Error) -> Self {
        Self { may_be_saved: false, ..error.into() }
    }
}

/// A row that cannot be saved.
#[derive(Debug)]
pub struct BadRow {
    /// Its position in its batch, from 0.
    pub row: usize,
    /// What is to follow its place in a message, such as `, column "kw": "calm" is not a number`.
    pub fault: String,
}

impl BadRow {
    /// The row that the cluster's error names, if it names one.
    pub fn of(error: &anyhow::Error) -> Option<Self> {
        let text = format!("{error:#}");
        let text = match text.split_once("; 0 rows were saved for certain") {
            Some((fault, _)) => format!("{fault}; some other rows of its batch were saved"),
            None => text.replace("; 0 rows were saved", ""),
        };
        let rest = text.strip_prefix("line ")?;
        let (line, fault) = rest.split_at(rest.find([',', ':'])?);
        Some(Self { row: line.parse::<usize>().ok()?.checked_sub(1)?, fault: fault.into() })
    }
}

impl Loader {
    pub async fn connect(login: Login) -> Result<Self> {
        let attempt =
            Attempt { client: RandomState::new().hash_one(()), number: 0, first_row: Some(0) };
        let client = Client::log_in(&login).await?;
        Ok(Self { client, second: None, login, attempt, key: Vec::new() })
    }

    /// Saves some rows of binary `COPY`, and returns how many were not passed over.
    pub async fn send(&mut self, shape: &Shape<'_>, rows: &Bytes) -> Result<u64> {
        let mut first_failure = None;
        loop {
            self.attempt.number += 1;
            let (outcome, is_silent) = tokio::select! {
                outcome = copy(&self.client, &mut self.second, self.attempt, shape, rows) => (outcome, false),
                error = self.client.falls_silent() => {
                    (Err(Failure { error, may_pass: true, may_be_saved: true }), true)
                }
            };
            let Failure { error, may_pass, may_be_saved } = match outcome {
                Ok(rows) => {
                    self.attempt.first_row = self.attempt.first_row.map(|first| first + rows);
                    return Ok(rows);
                }
                Err(failure) => failure,
            };
            if !may_pass || first_failure.get_or_insert_with(Instant::now).elapsed() > RETRY_TIMEOUT
            {
                return Err(error);
            }
            if may_be_saved
                && let Some(left_out) = self.key.iter().find(|it| !shape.columns.contains(it))
            {
                return Err(error.context(format!(
                    "the last batch may have been saved, and was not sent again, since it leaves \"{left_out}\" of the key to its default"
                )));
            }
            tokio::time::sleep(RETRY_AFTER).await;
            if (is_silent || self.client.is_closed())
                && let Ok(client) = Client::log_in(&self.login).await
            {
                self.client = client;
            }
            self.second = None;
        }
    }
}

/// Binary `COPY` checks only the length of a field, and would take an integer's bits for a double. So the types
/// are looked at again, once the `COPY` has settled which columns it fills.
async fn check_types(second: &Client, shape: &Shape<'_>) -> Result<(), Failure> {
    let query = format!("SELECT {} FROM {}", quoted_list(shape.columns), shape.table);
    let now = second.driver().prepare(&query).await.map_err(Failure::before_any_row)?;
    let Some((now, was)) = now.columns().iter().zip(shape.types).find(|it| it.0.type_() != it.1)
    else {
        return Ok(());
    };
    let error =
        anyhow!("column \"{}\" has changed from {was} to {} meanwhile", now.name(), now.type_());
    Err(Failure { error, may_pass: false, may_be_saved: false })
}

async fn copy(
    client: &Client,
    second: &mut Option<Client>,
    attempt: Attempt,
    shape @ Shape { table, columns, .. }: &Shape<'_>,
    rows: &Bytes,
) -> Result<u64, Failure> {
    let unreached = |error| Failure { error, may_pass: true, may_be_saved: false };
    let second = match second {
        Some(second) => second,
        None => second.insert(client.another().await.map_err(unreached)?),
    };
    let columns = quoted_list(columns);
    let rule = shape.on_duplicate.map_or(String::new(), |it| format!(", ON_DUPLICATE '{it}'"));
    let statement =
        format!("COPY {table} ({columns}) FROM STDIN (FORMAT binary, ATTEMPT '{attempt}'{rule})");
    let mut sink =
        pin!(client.driver().copy_in(&statement).await.map_err(Failure::before_any_row)?);
    check_types(second, shape).await?;
    sink.feed(Bytes::from_static(COPY_HEADER)).await?;
    for piece in rows.chunks(MESSAGE_BYTES) {
        sink.send(rows.slice_ref(piece)).await?;
    }
    sink.feed(Bytes::from_static(&COPY_TRAILER)).await?;
    Ok(sink.finish().await?)
}
