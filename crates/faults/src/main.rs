//! The fault test: clients record what they send and get back while the cluster is being broken,
//! and a checker holds that history against each promise in docs/guarantees.md.
//!
//! It is written from the documents and shares no code with the server. Start with [`lanes`], which
//! says what is written and why, and then [`check`].

mod changes;
mod check;
mod derived;
mod health;
mod history;
mod lanes;
mod nemesis;
mod workload;

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};

use crate::history::Event;
use crate::nemesis::{Cluster, Kind, Loss, Nemesis, Plan, Ports, build_library};
use crate::workload::Workload;

const DEFAULT_FAULTS: &str =
    "kill,kill-two,kill-all,stop,pause,isolate,split,one-way,bridge,flap,black-hole,outage,slow";
const DEFAULT_SETTINGS: [&str; 3] = ["threads = 4", "log_tail = '256KiB'", "grace = '5s'"];
/// Set once this process has mounts of its own, which vanish with it.
const OWN_MOUNTS: &str = "FAULTS_OWN_MOUNTS";

/// Breaks a cluster under load, and checks what its clients saw against each promise.
#[derive(Parser)]
#[command(name = "cargo xtask faults")]
struct Options {
    /// The faults to inject
    #[arg(long, value_delimiter = ',', default_value = DEFAULT_FAULTS)]
    faults: Vec<Kind>,

    /// Inject every kind of fault, and with `--zones` the loss of zones too
    #[arg(long, conflicts_with = "faults")]
    all_faults: bool,

    /// Put the nodes in three zones, as a fault that loses zones does by itself
    #[arg(long)]
    zones: bool,

    /// Also delete rows and alter a table, with one more client on each node and a table of their own
    #[arg(long)]
    changes: bool,

    /// Also use a continuous aggregate, ordinary tables, updates, views and transactions, likewise
    #[arg(long)]
    derived: bool,

    /// Also keep giving the table other layouts
    #[arg(long)]
    layouts: bool,

    /// How long to go on for
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    duration: Duration,

    /// Measure stalls instead: lose each kind of leader in each way, this many times
    #[arg(long, value_name = "ROUNDS", conflicts_with_all = ["faults", "all_faults", "duration", "url"])]
    stalls: Option<usize>,

    /// The ways in which `--stalls` loses a leader
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Loss::value_variants().to_vec())]
    losses: Vec<Loss>,

    /// Fixes the faults and the clients' choices
    #[arg(long, default_value_t = 1)]
    seed: u64,

    /// How many nodes to start
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..=20))]
    nodes: u16,

    /// How long the cluster may take to serve, or to be whole, once a fault has ended
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    patience: Duration,

    /// Rows that a bulk write adds to each of its partitions
    #[arg(long, default_value_t = 4_000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    bulk_rows: u32,

    /// A new folder for the history, the report and the nodes [default: under target/faults]
    #[arg(long)]
    dir: Option<PathBuf>,

    /// The server to run
    #[arg(long, env = "TREFOIL_BIN", default_value = "target/release/trefoil")]
    binary: PathBuf,

    /// Start on this program of an earlier release, and upgrade by a full stop, between two rounds of the faults
    #[arg(long, value_name = "PROGRAM", conflicts_with_all = ["stalls", "url"])]
    upgrade_from: Option<PathBuf>,

    /// Start on this program of the previous release, and upgrade node by node, with a round of the faults at each stage
    #[arg(long, value_name = "PROGRAM", conflicts_with_all = ["stalls", "url", "upgrade_from"])]
    roll_from: Option<PathBuf>,

    /// The first node's first port. Each node, and each replacement, takes four. By default, any that are free.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..60_000))]
    base_port: Option<u16>,

    /// Lines for each config.toml. By default, absent nodes outrun the log and are soon replaced.
    #[arg(long, value_name = "LINE", default_values = DEFAULT_SETTINGS)]
    set: Vec<String>,

    /// Load the cluster that has these nodes, and leave the faults to someone else
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["faults", "all_faults", "nodes", "set"])]
    url: Vec<String>,

    /// Only check this history of an earlier run
    #[arg(long, value_name = "FILE")]
    check: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let mut options = Options::parse();
    if options.all_faults {
        options.faults = Kind::value_variants().to_vec();
        options.faults.retain(|kind| options.zones || !kind.needs_zones());
    }
    let passed = match &options.check {
        Some(history) => {
            let report = check::check(&history::load(history)?);
            print!("{report}");
            report.passed()
        }
        None => run(&options).await?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn run(options: &Options) -> Result<bool> {
    let small_disks = options.faults.iter().any(Kind::fills_disks);
    if small_disks && std::env::var_os(OWN_MOUNTS).is_none() {
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--mount"]).arg(std::env::current_exe()?);
        let error = again.args(std::env::args_os().skip(1)).env(OWN_MOUNTS, "1").exec();
        return Err(error).context("fill-disk needs `unshare`");
    }
    let now = chrono::Utc::now().format("%Y%m%d-%H%M%S");
    let dir = options.dir.clone().unwrap_or(format!("target/faults/{now}-{}", options.seed).into());
    let dir = std::path::absolute(dir)?;
    ensure!(!dir.exists(), "{} exists, and may hold the evidence of a failure", dir.display());
    fs::create_dir_all(&dir)?;
    let history = dir.join("history.jsonl");
    eprintln!("seed {}, recording in {}", options.seed, history.display());

    if options.url.is_empty() {
        let hangs_calls = options.stalls.is_some() || options.faults.iter().any(Kind::hangs_calls);
        let plan = Plan {
            binary: options.binary.clone(),
            previous: options.upgrade_from.clone().or(options.roll_from.clone()),
            dir: dir.clone(),
            ports: Ports::new(options.base_port),
            settings: options.set.clone(),
            small_disks,
            zones: options.zones || options.faults.iter().any(Kind::needs_zones),
            faketime: options.faults.iter().any(Kind::sets_clocks).then(faketime).transpose()?,
            hangs: hangs_calls.then(|| build_library(&dir)).transpose()?,
            names: options.faults.iter().any(Kind::needs_names),
        };
        let urls = (1..=options.nodes.into()).map(|id| plan.url(id)).collect();
        let workload = Workload::new(urls, &history, options.seed, options.bulk_rows)?;
        let mut cluster = Cluster::found(plan, workload.clone()).await?;
        let nemesis = Nemesis::new(&mut cluster, workload.clone(), options.patience, options.seed);
        match options.stalls {
            Some(rounds) => {
                load(&workload, options, nemesis.drill(&options.losses, rounds)).await?
            }
            None if options.upgrade_from.is_some() => {
                load(&workload, options, nemesis.upgrade(&options.faults, options.duration)).await?
            }
            None if options.roll_from.is_some() => {
                load(&workload, options, nemesis.roll(&options.faults, options.duration)).await?
            }
            None => {
                load(&workload, options, nemesis.run(&options.faults, options.duration)).await?
            }
        }
        cluster.dissolve().await?;
    } else {
        let workload =
            Workload::new(options.url.clone(), &history, options.seed, options.bulk_rows)?;
        let wait = async {
            tokio::time::sleep(options.duration).await;
            Ok(())
        };
        load(&workload, options, wait).await?;
    }

    let report = check::check(&history::load(&history)?);
    print!("{report}");
    fs::write(dir.join("report.txt"), report.to_string())?;
    if !report.passed() {
        println!("\nThe lines above are those of {}", history.display());
    } else if !small_disks {
        for folder in fs::read_dir(&dir)?.map(|entry| entry.map(|entry| entry.path())) {
            Some(folder?)
                .filter(|f| f.is_dir())
                .map_or(Ok(()), |f| nemesis::remove(&f.join("disk")))?;
        }
    }
    Ok(report.passed())
}

/// Runs the clients for as long as `faults` takes, and then audits the cluster.
async fn load(
    workload: &Arc<Workload>,
    options: &Options,
    faults: impl Future<Output = Result<()>>,
) -> Result<()> {
    let recorder = &workload.recorder;
    if !health::until_whole(workload, options.patience, false).await? {
        return Ok(());
    }
    let mut clients = workload.start().await?;
    if options.changes {
        workload.start_changers(&mut clients, options.patience).await?;
    }
    if options.derived {
        workload.start_derivers(&mut clients, options.patience).await?;
    }
    if options.layouts {
        clients.spawn(workload.clone().keep_changing_layouts());
    }
    faults.await?;
    workload.stop(clients).await?;
    if let Some(detail) = workload.audit(options.patience).await? {
        recorder.record(&Event::Stuck { at: recorder.now(), detail })?;
    } else if health::until_whole(workload, options.patience, false).await? {
        recorder.record(&Event::Recovered { at: recorder.now() })?;
    }
    Ok(())
}

fn faketime() -> Result<PathBuf> {
    let multiarch = PathBuf::from(format!("usr/lib/{}-linux-gnu", std::env::consts::ARCH));
    // `cargo xtask` unpacks it beside the folder that this program is built in.
    let unpacked = std::env::current_exe()?.with_file_name("../debian").join(&multiarch);
    let system =
        [&multiarch, Path::new("usr/lib64"), Path::new("usr/lib"), Path::new("usr/local/lib")];
    let folders = [unpacked].into_iter().chain(system.map(|folder| Path::new("/").join(folder)));
    let libraries = folders.map(|folder| folder.join("faketime/libfaketimeMT.so.1"));
    let found = libraries.into_iter().find(|library| library.exists());
    found.context("skew-clock needs libfaketime (`cargo xtask install` fetches it)")
}
