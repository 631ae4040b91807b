//! One PostgreSQL connection, on which every call has a time limit.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;
use tokio::task::JoinHandle;
use tokio_postgres::{NoTls, SimpleQueryMessage, SimpleQueryRow};

use crate::history::{Failure, Question, Snapshot, Via};
use crate::lanes::Row;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Connection {
    client: tokio_postgres::Client,
    socket: JoinHandle<()>,
    timeout: Duration,
    /// The values of [`SETTINGS`] that the server has.
    settings: [Option<String>; 3],
}

const SETTINGS: [&str; 3] = ["trefoil.layout", "trefoil.snapshot", "trefoil.max_staleness"];

impl Connection {
    pub async fn open(url: &str, timeout: Duration) -> Result<Self, Failure> {
        let (client, socket) = within(CONNECT_TIMEOUT, tokio_postgres::connect(url, NoTls)).await?;
        let socket = tokio::spawn(async move { drop(socket.await) });
        Ok(Self { client, socket, timeout, settings: Default::default() })
    }

    pub async fn query(&self, sql: &str) -> Result<Vec<SimpleQueryRow>, Failure> {
        let messages = within(self.timeout, self.client.simple_query(sql)).await?;
        let row =
            |message| if let SimpleQueryMessage::Row(row) = message { Some(row) } else { None };
        Ok(messages.into_iter().filter_map(row).collect())
    }

    /// Runs a statement, and returns the number of rows in its tag.
    pub async fn execute(&self, sql: &str) -> Result<u64, Failure> {
        match within(self.timeout, self.client.simple_query(sql)).await?.pop() {
            Some(SimpleQueryMessage::CommandComplete(rows)) => Ok(rows),
            _ => Ok(0),
        }
    }

    /// Changes those settings that differ from what `question` needs.
    pub async fn prepare_for(&mut self, question: &Question) -> Result<(), Failure> {
        let mut wanted = [question.layout.as_ref().map(|layout| format!("'{layout}'")), None, None];
        match question.snapshot {
            Snapshot::Fresh => {}
            Snapshot::Pinned(stamp) => wanted[1] = Some(stamp.to_string()),
            Snapshot::Stale(seconds) => wanted[2] = Some(format!("'{seconds}s'")),
        }
        for (i, value) in wanted.into_iter().enumerate() {
            if self.settings[i] != value {
                let sql = match &value {
                    Some(value) => format!("SET {} = {value}", SETTINGS[i]),
                    None => format!("RESET {}", SETTINGS[i]),
                };
                self.query(&sql).await?;
                self.settings[i] = value;
            }
        }
        Ok(())
    }

    pub async fn write(&self, table: &str, rows: &[Row], via: Via) -> Result<(), Failure> {
        let (options, data) = match via {
            Via::Insert => {
                let values = lines(rows, "'", ", ", "NULL").join("), (");
                let sql = format!("INSERT INTO {table} VALUES ({values})");
                return self.query(&sql).await.map(drop);
            }
            Via::CopyText => ("", lines(rows, "", "\t", "\\N")),
            Via::CopyCsv => (" WITH (FORMAT csv)", lines(rows, "", ",", "")),
        };
        within(self.timeout, async {
            let sql = format!("COPY {table} FROM STDIN{options}");
            let mut sink = pin!(self.client.copy_in(&sql).await?);
            sink.send(Bytes::from(data.join("\n") + "\n")).await?;
            sink.finish().await.map(drop)
        })
        .await
    }
}

impl Drop for Connection {
    /// Closes the socket even if a reply is still awaited.
    fn drop(&mut self) {
        self.socket.abort();
    }
}

/// Each row as a line. All its fields but the last, which is a number, go between `quote`s.
fn lines(rows: &[Row], quote: &str, separator: &str, null: &str) -> Vec<String> {
    let line = |[key @ .., value]: &Row| {
        let key = key.iter().map(|field| field.as_ref().map(|f| format!("{quote}{f}{quote}")));
        let fields = key.chain([value.clone()]).map(|field| field.unwrap_or_else(|| null.into()));
        fields.collect::<Vec<_>>().join(separator)
    };
    rows.iter().map(line).collect()
}

async fn within<T>(
    limit: Duration,
    call: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T, Failure> {
    match tokio::time::timeout(limit, call).await {
        Ok(Ok(reply)) => Ok(reply),
        Ok(Err(error)) => Err(match error.as_db_error() {
            Some(said) => {
                Failure { code: Some(said.code().code().into()), message: said.message().into() }
            }
            None => Failure { code: None, message: format!("{:#}", anyhow::Error::new(error)) },
        }),
        Err(_) => Err(Failure { code: None, message: format!("no reply in {limit:?}") }),
    }
}
