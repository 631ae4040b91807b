//! `trefoil node`: the process around one node.
//!
//! It claims the data directory and the ports before anything else, so that a second copy started
//! by mistake leaves no trace: not in the data, and not in the running node's pid file.
//!
//! Stopping saves nothing, because everything acknowledged is already durable. Every restart
//! therefore takes the path that a restart after a crash takes, and that path is never rusty. A node
//! that is asked to stop only hands its leads to others first, and leaves them a receipt for its disk.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::time::timeout;
use tracing::{error, info, warn};
use trefoil_gateway::{Listeners, Security};
use trefoil_model::{Error, ErrorKind};
use trefoil_node::{Config, NewEngine, Node, finish_retiring};
use trefoil_query::{Engine, WorkerCommand};
use trefoil_store::Isa;

use crate::settings::{Ports, Service, Settings};
use crate::signal::{StopRequests, block_broken_pipes};
use crate::{claim, display, logging, memory};

/// Tells a process that has started over why the one before gave up its disk, which may have had no room to say.
const STALE_DISK: &str = "TREFOIL_STALE_DISK";
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Options {
    /// A TOML file of the settings below, with underscores for dashes. Flags override it.
    #[arg(long, env = "TREFOIL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,

    #[command(flatten)]
    settings: Settings,

    /// Die with the parent process, which holds the other end of standard input.
    #[arg(long, hide = true)]
    tethered: bool,
}

pub async fn run(options: Options) -> Result<()> {
    // Before there is any other thread, since all of them run on while the node starts over.
    block_broken_pipes()?;
    if options.tethered {
        die_with_parent()?;
    }
    let mut stop = StopRequests::listen()?;
    let from_file = options.config.as_deref().map(Settings::read).transpose()?;
    let settings = options.settings.or(from_file.unwrap_or_default());
    let (security, ports) = (settings.security()?, settings.ports()?);
    let config = Config { tls: security.tls.clone(), ..settings.config()? };
    memory::budget(&settings.tuning)?.install();
    settings.tuning.isa()?.into_iter().for_each(Isa::choose);
    memory::start_governor()?;

    let Some(data_dir) = claim::directory(&config.data_dir).await? else {
        bail!("{} is in use by a node that is still running", config.data_dir.display());
    };
    let privacy = claim::keep_private(&config.data_dir);
    let peers = claim::port(ports, Service::Peer).await?;
    let clients = Listeners {
        postgres: claim::port(ports, Service::Postgres).await?,
        http: claim::port(ports, Service::Http).await?,
        flight: claim::port(ports, Service::Flight).await?,
    };
    if let Some(file) = &settings.pid_file {
        write_pid(file).with_context(|| format!("cannot write {}", file.display()))?;
    }
    logging::start(settings.log_file.as_deref(), settings.tuning.log_format.unwrap_or_default())?;
    announce(&config, ports);
    if let Err(error) = privacy {
        warn!("other accounts may be able to read {}: {error}", config.data_dir.display());
        claim::keep_new_files_private();
    }
    if let Some(tls) = security.tls.clone() {
        std::thread::Builder::new()
            .name("certificates".into())
            .spawn(move || tls.keep_reloading())?;
    }

    // The process ends from inside this function, so that the node is never dropped and the claims
    // are held for as long as any of its threads can run.
    let outcome = tokio::select! {
        signal = stop.next() => Ok((signal, None)),
        started = start(config, peers) => match started {
            Err(failure) => Err(failure),
            Ok((node, engine)) => tokio::select! {
                signal = stop.next() => Ok((signal, Some(node))),
                Err(failure) = serve(node, engine, clients, security) => Err(failure),
            },
        },
    };
    match outcome {
        Ok((signal, node)) => {
            info!("stopping on {signal}");
            if let Some(node) = node {
                node.step_down().await;
            }
            exit(0)
        }
        Err(failure) => {
            let kind = failure.downcast_ref::<Error>().map(|error| error.kind);
            match kind {
                Some(ErrorKind::Restart) => info!("starting over: {failure:#}"),
                // Whatever step it was, a node survives being killed there.
                Some(ErrorKind::DiskFull) => {
                    warn!("the node waits for room, and starts over: {failure:#}");
                    if timeout(LOOK_FOR_ROOM_EVERY, stop.next()).await.is_ok() {
                        exit(0)
                    }
                }
                _ => error!("the node cannot go on: {failure:#}"),
            }
            if let Some(ErrorKind::StaleDisk | ErrorKind::Restart | ErrorKind::DiskFull) = kind {
                // The next process would know nothing of a request that this one had caught.
                if stop.stop_listening().await {
                    exit(0)
                }
                let stale = (kind == Some(ErrorKind::StaleDisk)).then(|| failure.to_string());
                error!("it cannot start over either: {}", start_over(&data_dir, stale));
            }
            if settings.log_file.is_some() && !options.tethered {
                eprintln!("error: {failure:#}");
            }
            exit(1)
        }
    }
}

fn exit(code: i32) -> ! {
    logging::finish();
    std::process::exit(code)
}

/// `trefoil worker`, which a node starts. What it prints, the node copies into its own log.
pub fn work() -> Result<()> {
    trefoil_resources::Priority::count_from_parent();
    logging::start_in_worker()?;
    Err(trefoil_query::run_worker().into())
}

/// Starting blocks, for as long as it takes to find the cluster, and builds runtimes of its own.
async fn start(
    config: Config,
    peers: std::net::TcpListener,
) -> Result<(&'static Node, Arc<Engine>)> {
    let (started, starting) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().name("start".into()).spawn(move || {
        // The threads that take no other priority inherit this one.
        trefoil_resources::Priority::Writes.take();
        let retired =
            std::env::var(STALE_DISK).map_or(Ok(()), |why| finish_retiring(&config, &why));
        let _ = started.send(retired.and_then(|()| start_with_engine(config, peers)));
    })?;
    Ok(starting.await.context("starting panicked")??)
}

fn start_with_engine(
    config: Config,
    peers: std::net::TcpListener,
) -> trefoil_model::Result<(&'static Node, Arc<Engine>)> {
    let (worker, mut engine) = (WorkerCommand::this_program(&["worker"])?, None);
    let new_engine: NewEngine<'_> = Box::new(|cluster, options| {
        Ok(engine.insert(Engine::new(cluster, options, worker)?).clone())
    });
    let node = Box::leak(Box::new(Node::start(config, peers, new_engine)?));
    Ok((node, engine.expect("a node that has started has an engine")))
}

/// Serves the node's clients until either fails.
async fn serve(
    node: &Node,
    engine: Arc<Engine>,
    clients: Listeners,
    security: Security,
) -> Result<std::convert::Infallible> {
    tokio::select! {
        failure = node.failed() => return Err(failure.into()),
        () = node.until_settled() => {}
    }
    let gateway = trefoil_gateway::serve(engine, clients, security, node.intake_runtime().clone());
    let gateway = node.query_runtime().spawn(gateway);
    info!("serving clients");
    tokio::select! {
        failure = node.failed() => Err(failure.into()),
        ended = gateway => {
            ended?.context("the gateway failed")?;
            bail!("the gateway stopped")
        }
    }
}

/// Replaces this process by a new run of the same command, with the same id. Returns only if it fails.
fn start_over(data_dir: &claim::Directory, stale_disk: Option<String>) -> std::io::Error {
    let mut arguments = std::env::args_os();
    let program = arguments.next().unwrap_or_default();
    let mut command = std::process::Command::new(program);
    command.env_remove(STALE_DISK).envs(stale_disk.map(|why| (STALE_DISK, why.replace('\0', ""))));
    logging::finish();
    data_dir.hand_over(command.args(arguments)).err().unwrap_or_else(|| command.exec())
}

fn announce(config: &Config, ports: Ports) {
    info!(
        version = env!("CARGO_PKG_VERSION"),
        pid = std::process::id(),
        memory = display::bytes(trefoil_resources::Budget::current().total()),
        data_dir = %config.data_dir.display(),
        postgres = config.advertise.postgres,
        peer = config.advertise.peer,
        "starting"
    );
    if config.join.iter().all(|peer| *peer == config.advertise.peer)
        && let Some(warning) = display::redundancy_warning(1)
    {
        warn!("until others join it, {warning}");
    }
    let ip = ports.of(Service::Peer).ip();
    if !ip.is_loopback() && config.tls.is_none() {
        warn!("listening on {ip} without TLS (--insecure): keep these ports on a trusted network");
    }
}

/// Replaces the file in one step, so that a reader never finds it empty.
fn write_pid(file: &Path) -> std::io::Result<()> {
    let (draft, line) = (file.with_added_extension("new"), format!("{}\n", std::process::id()));
    // A process that has started over has the same id, and may have no room.
    if std::fs::read_to_string(file).is_ok_and(|found| found == line) {
        return Ok(());
    }
    std::fs::write(&draft, line)?;
    std::fs::rename(draft, file)
}

/// Ends this process when its parent ends, even by `kill -9`.
fn die_with_parent() -> Result<()> {
    // Linux can do it even while this process is paused.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;

    // The pipe works everywhere, and also if the parent died before the line above.
    std::thread::Builder::new().name("tether".into()).spawn(|| {
        let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        std::process::exit(1)
    })?;
    Ok(())
}
