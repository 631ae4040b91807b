//! Where a node's messages go, and in what form.

mod queue;

use std::fs::File;
use std::io::IsTerminal;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tracing_subscriber::EnvFilter;

use self::queue::Queue;

/// Libraries report their routine at `info`, which would bury ours. And raft-engine warns of
/// corruption at the torn end that every crash leaves; the log itself says when that matters.
const DEFAULT_FILTER: &str = "warn,trefoil=info,raft_engine=error";

/// How long a process that is about to end waits for its last messages.
const LAST_WAIT: Duration = Duration::from_secs(1);

static QUEUE: OnceLock<Arc<Queue>> = OnceLock::new();

/// The form of a node's messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Sends a node's messages and its panics to a file, or else to standard error.
pub fn start(file: Option<&Path>, format: LogFormat) -> Result<()> {
    let writer = match file {
        Some(file) => Queue::start(open(file)?)?,
        None => Queue::start(std::io::stderr())?,
    };
    let writer = QUEUE.get_or_init(|| writer).clone();
    // A full disk must not turn each message into a panic.
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter()?)
        .log_internal_errors(false)
        .with_writer(writer);
    match format {
        LogFormat::Text => {
            logger.with_ansi(file.is_none() && std::io::stderr().is_terminal()).init()
        }
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
    std::panic::set_hook(Box::new(|panic| {
        if trefoil_model::is_decoding_untrusted() || trefoil_node::is_panic_foreseen() {
            return;
        }
        let thread = std::thread::current();
        let backtrace = std::backtrace::Backtrace::force_capture();
        tracing::error!("thread '{}' {panic}\n{backtrace}", thread.name().unwrap_or("unnamed"));
        finish();
    }));
    Ok(())
}

/// Waits a while for the messages so far to be written, since the process may be about to end.
pub fn finish() {
    QUEUE.get().iter().for_each(|queue| queue.drain(LAST_WAIT));
}

/// Has a worker print bare messages, which its node copies into its own log.
pub fn start_in_worker() -> Result<()> {
    let logger = tracing_subscriber::fmt().with_env_filter(filter()?).log_internal_errors(false);
    logger.without_time().with_ansi(false).with_writer(std::io::stderr).init();
    Ok(())
}

/// Opens a node's log for appending.
pub fn open(file: &Path) -> Result<File> {
    let opened = File::options().create(true).append(true).open(file);
    opened.with_context(|| format!("cannot write {}", file.display()))
}

fn filter() -> Result<EnvFilter> {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_FILTER.into());
    // That library logs the text that it parses, which may hold a password.
    Ok(filter
        .add_directive("sqlparser::parser=off".parse()?)
        .add_directive("sqlparser=off".parse()?))
}
