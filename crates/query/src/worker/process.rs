//! One worker, as its node sees it: starting the process, talking to it, and learning how it died.

use std::ffi::OsString;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_sql::failure::too_deep;
use trefoil_wire::Caller;

use super::messages::{SETUP_VARIABLE, Setup};
use super::service::NodeService;
use super::watchdog::{Watched, WorkerProcesses, out_of_memory};
use crate::sockets;

/// A worker's output goes to the node's log, in lines of at most this length.
const MAX_LINE_BYTES: u64 = 2000;
/// How long to wait for the last words of a worker whose connection has broken.
const LAST_WORDS: Duration = Duration::from_secs(1);
/// What a worker prints as it ends itself.
pub(super) const OVER_THE_LIMIT: &str = "it holds more memory than all workers may\n";

/// How to start a program that calls [`run_worker`](crate::run_worker).
#[derive(Clone, Debug)]
pub struct WorkerCommand {
    program: PathBuf,
    arguments: Vec<OsString>,
}

impl WorkerCommand {
    /// The program that is running now, with these arguments.
    pub fn this_program(arguments: &[&str]) -> Result<Self> {
        // On Linux this is the same build even after an upgrade has replaced the file.
        let program = match cfg!(target_os = "linux") {
            true => "/proc/self/exe".into(),
            false => std::env::current_exe()?,
        };
        Ok(Self { program, arguments: arguments.iter().map(Into::into).collect() })
    }
}

/// A live worker. Dropping it kills the process.
pub(super) struct Process {
    pub orders: Caller,
    pub service: Arc<NodeService>,
    pub watched: Arc<Watched>,
    /// Reads its standard error, and ends with the cause of its death if that was printed there.
    output: AbortOnDropHandle<Option<Error>>,
    _serving: [AbortOnDropHandle<()>; 2],
}

impl Process {
    /// Starts a worker, whose calls of each class are answered on that class's runtime. Blocks briefly.
    pub fn start(
        command: &WorkerCommand,
        setup: Setup,
        processes: &WorkerProcesses,
        [panels, analysts]: &[Handle; 2],
        service: impl FnOnce(UnixStream, Arc<Watched>) -> NodeService,
    ) -> std::io::Result<Self> {
        let (control, theirs) = UnixStream::pair()?;
        let [orders, panel_calls, analyst_calls] = sockets::send(&control, 0)?;
        control.set_nonblocking(true)?;
        let output = control.try_clone()?;
        let child = Command::new(&command.program)
            .arg0("trefoil")
            .args(&command.arguments)
            .env(SETUP_VARIABLE, serde_json::to_string(&setup)?)
            .env("TMPDIR", &setup.spill_dir)
            .stdin(OwnedFd::from(theirs.try_clone()?))
            .stderr(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            // Ctrl-C is for the node, which may want to finish something first.
            .process_group(0)
            .spawn()?;
        let watched = processes.watch(child, setup.spill_dir);
        let service = Arc::new(service(control, watched.clone()));
        let serve = |runtime: &Handle, socket| {
            let service = service.clone();
            AbortOnDropHandle::new(runtime.spawn(async move {
                if let Ok(pipe) = sockets::pipe(socket) {
                    trefoil_wire::serve(pipe, service).await;
                }
            }))
        };
        Ok(Self {
            orders: sockets::caller(panels, orders),
            output: AbortOnDropHandle::new(panels.spawn(log_output(output, watched.pid))),
            _serving: [serve(panels, panel_calls), serve(analysts, analyst_calls)],
            service,
            watched,
        })
    }

    /// What to tell the client of a worker that has stopped answering.
    pub async fn cause_of_death(mut self) -> Error {
        if let Some(verdict) = self.watched.verdict() {
            return verdict;
        }
        let printed = tokio::time::timeout(LAST_WORDS, &mut self.output).await;
        printed.ok().and_then(Result::ok).flatten().unwrap_or_else(|| {
            let how = self.watched.exit_status().map_or(String::new(), |it| format!(" ({it})"));
            ErrorKind::Unavailable
                .error(format!("the process that was running the query has ended{how}"))
                .with_hint("Run the query again. If this recurs, see the node's log.")
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.watched.kill(None);
        self.service.end_statement();
    }
}

async fn log_output(output: UnixStream, pid: u32) -> Option<Error> {
    let mut output = BufReader::new(tokio::net::UnixStream::from_std(output).ok()?);
    let (mut line, mut cause) = (Vec::new(), None);
    while let Ok(1..) = (&mut output).take(MAX_LINE_BYTES).read_until(b'\n', &mut line).await {
        let text = String::from_utf8_lossy(&line);
        if !text.trim().is_empty() {
            tracing::info!("worker {pid}: {}", text.trim_end());
        }
        cause = cause.or_else(|| cause_in(&text));
        line.clear();
    }
    cause
}

/// Rust's runtime says why before it aborts a process.
fn cause_in(line: &str) -> Option<Error> {
    if line.contains("has overflowed its stack") {
        return Some(too_deep());
    }
    (line.contains("memory allocation of") || line.contains(OVER_THE_LIMIT)).then(out_of_memory)
}
