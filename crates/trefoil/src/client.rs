//! Asking a running cluster, over the PostgreSQL protocol like any other client.

use std::future::poll_fn;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use futures::{Stream, TryStreamExt};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::types::Type;
use tokio_postgres::{AsyncMessage, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;
use trefoil_auth::Login;

/// Covers the handshake too: the port of a paused node still accepts connections.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a node is asked for a sign of life.
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// Long enough for an election, or a node's restart.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(1);

const NEEDS_PASSWORD: &str = "it needs a password: set PGPASSWORD, or put it in --url";

/// The flags of the commands that report on a cluster.
#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Any node of the cluster, as for psql. PGPASSWORD, PGSSLMODE and PGSSLROOTCERT are read too
    #[arg(
        long,
        env = "TREFOIL_URL",
        hide_env_values = true,
        default_value = "postgres://trefoil@127.0.0.1:5432/trefoil"
    )]
    pub url: String,

    /// Print JSON instead of text
    #[arg(long)]
    pub json: bool,
}

/// A query's answer, as the text that `psql` would show.
#[derive(Default)]
pub struct Answer {
    /// The names of its columns.
    pub columns: Vec<String>,
    /// Its rows, with `None` for null.
    pub rows: Vec<Vec<Option<String>>>,
}

/// A connection to one node.
pub struct Client(tokio_postgres::Client, MakeRustlsConnect, Login);

impl Client {
    /// Connects, as user `trefoil` unless the URL names another.
    pub async fn connect(url: &str) -> Result<Self> {
        Self::log_in(&Login::from_url(url)?).await
    }

    /// The same, with a URL that has been read already. It takes the first of its hosts that answers.
    pub async fn log_in(login: &Login) -> Result<Self> {
        let mut errors = Vec::new();
        for host in login.each_host() {
            match Self::log_in_at(host).await {
                Ok(client) => return Ok(client),
                Err(error) => errors.push(error),
            }
        }
        Err(errors.swap_remove(errors.iter().position(is_lasting).unwrap_or(0)))
    }

    /// A second connection to the same node.
    pub async fn another(&self) -> Result<Self> {
        Self::log_in_at(self.2.clone()).await
    }

    /// Ends once the node's process hangs, or cannot be reached. A statement may take any time while it does not.
    pub async fn falls_silent(&self) -> anyhow::Error {
        silence(self.2.address().unwrap_or_default()).await
    }

    async fn log_in_at(login: Login) -> Result<Self> {
        // The URL may hold a password, so errors name only the place.
        let place = login.address()?;
        let tls = MakeRustlsConnect::new((*login.tls).clone());
        let connecting = tokio::time::timeout(CONNECT_TIMEOUT, login.postgres.connect(tls.clone()));
        let (client, mut connection) = connecting
            .await
            .map_err(|_| anyhow!("no answer in {CONNECT_TIMEOUT:?}"))
            .and_then(|connected| connected.map_err(explain))
            .with_context(|| format!("cannot reach a node at {place}"))?;
        let watching = tokio::spawn(async { eprintln!("warning: {}", silence(place).await) });
        tokio::spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await
            {
                if let AsyncMessage::Notice(notice) = message {
                    let message = crate::display::harmless(notice.message());
                    eprintln!("{}: {message}", notice.severity().to_lowercase());
                }
            }
            watching.abort();
        });
        Ok(Self(client, tls, login))
    }

    /// Sends statements, and gives their answers as they arrive.
    pub async fn stream(
        &self,
        sql: &str,
    ) -> Result<impl Stream<Item = Result<SimpleQueryMessage>>> {
        Ok(self.0.simple_query_raw(sql).await.map_err(explain)?.map_err(explain))
    }

    /// Asks the node to stop the statement that is running, which then fails.
    pub async fn cancel(&self) -> Result<()> {
        self.0.cancel_token().cancel_query(self.1.clone()).await.map_err(explain)
    }

    /// Whether the connection has been lost.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    /// The driver's own connection, for what is more than a statement and its answer.
    pub fn driver(&self) -> &tokio_postgres::Client {
        &self.0
    }

    /// Runs one statement.
    pub async fn run(&self, sql: &str) -> Result<Answer> {
        let mut answer = Answer::default();
        for message in self.0.simple_query(sql).await.map_err(explain)? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    answer.columns = columns.iter().map(|column| column.name().into()).collect();
                }
                SimpleQueryMessage::Row(row) => {
                    answer.rows.push((0..row.len()).map(|i| row.get(i).map(Into::into)).collect());
                }
                _ => {}
            }
        }
        Ok(answer)
    }

    /// The value of one of the connection's settings.
    pub async fn show(&self, setting: &str) -> Result<String> {
        let rows = self.run(&format!("SHOW {setting}")).await?.rows;
        rows.into_iter().flatten().flatten().next().context("the node's answer is empty")
    }

    /// Runs a query, and gives each row as a JSON object with a field for each column.
    pub async fn records(&self, sql: &str) -> Result<Vec<Value>> {
        let described = self.0.prepare(sql).await.map_err(explain)?;
        let record = |row: Vec<Option<String>>| {
            let fields = described.columns().iter().zip(row);
            fields.map(|(column, text)| (column.name(), to_json(column.type_(), text))).collect()
        };
        Ok(self.run(sql).await?.rows.into_iter().map(record).collect())
    }
}

/// The kernel accepts connections for a process that hangs, but only one that runs closes them.
async fn silence(place: String) -> anyhow::Error {
    let probe = || async {
        let mut socket = TcpStream::connect(&place).await?;
        socket.shutdown().await?;
        socket.read_u8().await
    };
    loop {
        tokio::time::sleep(PROBE_EVERY).await;
        if tokio::time::timeout(CONNECT_TIMEOUT, probe()).await.is_err() {
            return anyhow!("the node at {place} has given no answer in {CONNECT_TIMEOUT:?}");
        }
    }
}

/// Reads a URL, and adds the settings that psql takes from the environment.
pub fn login_with_settings(url: &str) -> Result<Login> {
    let mut login = Login::from_url(url)?;
    let variable = |name| {
        std::env::var(name).ok().filter(|it| !it.is_empty() && !it.eq_ignore_ascii_case("default"))
    };
    let options = login.postgres.get_options().map(String::from).or_else(|| variable("PGOPTIONS"));
    let own = [("TimeZone", "PGTZ"), ("DateStyle", "PGDATESTYLE")].map(|(setting, name)| {
        Some(format!("-c {setting}={}", variable(name)?.replace(' ', "\\ ")))
    });
    login.postgres.options(Vec::from_iter([options].into_iter().chain(own).flatten()).join(" "));
    Ok(login)
}

/// A name, as SQL writes it.
pub fn quoted_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Several names, as SQL writes them.
pub fn quoted_list(names: &[String]) -> String {
    Vec::from_iter(names.iter().map(|name| quoted_name(name))).join(", ")
}

/// A table may be named on the command line with or without its schema.
pub fn without_schema(table: &str) -> &str {
    table.strip_prefix("public.").unwrap_or(table)
}

/// A text, as SQL writes it.
pub fn quoted_text(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// Picks from each of [`Client::records`] the columns that `T` has fields for.
pub fn typed<T: DeserializeOwned>(records: &[Value]) -> Result<Vec<T>> {
    let rows = records.iter().map(T::deserialize).collect::<Result<_, _>>();
    rows.context("the node's answer has an unexpected shape; is it another version of Trefoil?")
}

/// Whether an error is the fault of the URL, and not of a node that is down or busy.
pub fn is_lasting(error: &anyhow::Error) -> bool {
    let text = format!("{error:#}");
    // Class 28 is a refused login, class 3D an unknown database, and class 42 a missing right.
    ["--url", "(SQLSTATE 28", "(SQLSTATE 3D", "(SQLSTATE 42"].iter().any(|sign| text.contains(sign))
}

/// Tries again after a failure that may pass.
pub async fn insist<T>(mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let mut first_failure = None;
    loop {
        match attempt().await {
            Err(error)
                if !is_lasting(&error)
                    && first_failure.get_or_insert_with(Instant::now).elapsed() < RETRY_TIMEOUT =>
            {
                tokio::time::sleep(RETRY_AFTER).await;
            }
            outcome => return outcome,
        }
    }
}

fn to_json(ty: &Type, text: Option<String>) -> Value {
    let Some(text) = text else { return Value::Null };
    match *ty {
        Type::BOOL => Value::Bool(text.starts_with('t')),
        Type::INT2 | Type::INT4 | Type::INT8 | Type::FLOAT4 | Type::FLOAT8 | Type::NUMERIC => {
            text.parse().map_or(Value::String(text), Value::Number)
        }
        _ => Value::String(text),
    }
}

/// The driver shows the server's errors as "db error", with the message tucked away.
pub fn explain(error: tokio_postgres::Error) -> anyhow::Error {
    let Some(error) = error.as_db_error() else {
        let error = anyhow::Error::from(error);
        return match format!("{error:#}") {
            text if text.contains("password missing") => anyhow!("{NEEDS_PASSWORD}"),
            text if text.contains("certificate") => error.context("check sslrootcert in --url"),
            _ => error,
        };
    };
    let hint = error.hint().map(|hint| format!("\n{hint}")).unwrap_or_default();
    anyhow!("{} (SQLSTATE {}){hint}", error.message(), error.code().code())
}
