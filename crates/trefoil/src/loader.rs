//! Sends rows to a table in batches of binary `COPY`, through elections and restarts.
//!
//! The cluster checks a batch whole before it saves any of it. A row that is sent again replaces itself, so
//! a batch is simply sent again if its node or its leader fails. Each `COPY` is a numbered [`Attempt`], so
//! that one which was given up cannot land after a later batch.

use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::SinkExt;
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
    login: Login,
    attempt: Attempt,
    /// The columns of the table's key. A row that leaves one to its default may not replace itself.
    pub key: Vec<String>,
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
        Ok(Self { client: Client::log_in(&login).await?, login, attempt, key: Vec::new() })
    }

    /// Saves some rows of binary `COPY`, which have these columns, and returns their number. `table` is as SQL writes it.
    pub async fn send(&mut self, table: &str, columns: &[String], rows: &Bytes) -> Result<u64> {
        let into = format!("{table} ({})", quoted_list(columns));
        let mut first_failure = None;
        loop {
            self.attempt.number += 1;
            let error = match self.copy(&into, rows).await {
                Ok(rows) => {
                    self.attempt.first_row = self.attempt.first_row.map(|first| first + rows);
                    return Ok(rows);
                }
                Err(error) => error,
            };
            let may_pass = error.code().is_none_or(|code| {
                ["57P01", "57P03", "53000", "53200", "40003"].contains(&code.code())
            });
            // A row can be refused although other partitions have saved theirs.
            let names_a_row =
                error.as_db_error().is_some_and(|it| it.message().starts_with("line "));
            if !may_pass
                || names_a_row
                || first_failure.get_or_insert_with(Instant::now).elapsed() > RETRY_TIMEOUT
            {
                return Err(explain(error));
            }
            let may_be_saved =
                error.code().is_none_or(|it| ["57P01", "40003"].contains(&it.code()));
            if may_be_saved && let Some(left_out) = self.key.iter().find(|it| !columns.contains(it))
            {
                return Err(explain(error).context(format!(
                    "the last batch may have been saved, and was not sent again, since it leaves \"{left_out}\" of the key to its default"
                )));
            }
            tokio::time::sleep(RETRY_AFTER).await;
            if self.client.is_closed()
                && let Ok(client) = Client::log_in(&self.login).await
            {
                self.client = client;
            }
        }
    }

    async fn copy(&self, into: &str, rows: &Bytes) -> Result<u64, tokio_postgres::Error> {
        let statement =
            format!("COPY {into} FROM STDIN (FORMAT binary, ATTEMPT '{}')", self.attempt);
        let mut sink = pin!(self.client.driver().copy_in(&statement).await?);
        sink.feed(Bytes::from_static(COPY_HEADER)).await?;
        for piece in rows.chunks(MESSAGE_BYTES) {
            sink.send(rows.slice_ref(piece)).await?;
        }
        sink.feed(Bytes::from_static(&COPY_TRAILER)).await?;
        sink.finish().await
    }
}
