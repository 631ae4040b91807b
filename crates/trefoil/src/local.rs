//! A cluster of node processes on this host, which is what `up` and `demo` run.
//!
//! Node `i` lives in `DIR/node-i/` and is started as `trefoil node --config DIR/node-i/config.toml`.
//! That file says everything about it, so starting a dead node again by hand gives the same node.
//! The file is written once, so edits to it survive a resume. Only a lone node's join list grows with the cluster.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use trefoil_auth::{Certificates, Login, Stream};

use crate::client::{self, Client};
use crate::display::{self, counted};
use crate::settings::{DEFAULT_BASE_PORT, Ports, Service, Settings, Size, Tuning};
use crate::{claim, init, logging, memory};

/// Replicas of a partition, and so the size of a cluster unless one is given.
const DEFAULT_NODES: usize = 3;
/// How many nodes each one is told about. It learns of the others from them.
const SEEDS: usize = 3;
/// How long all the nodes may take to be ready. A resumed cluster then does with fewer.
const START_TIMEOUT: Duration = Duration::from_secs(60);
const START_TIMEOUT_PER_NODE: Duration = Duration::from_millis(100);
/// How many nodes are asked whether they see all the others, which has them connect to all.
const SURVEYORS: usize = 6;
const PROBES_AT_ONCE: usize = 32;
/// Up to this many nodes have write-ahead logs of the usual size. More share as much between them.
const FULL_WALS: u64 = 32;
const WAL_BYTES: u64 = 512 << 20;
/// How long one look at one node may take.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long nodes may take to stop before they are killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The folder of a secure cluster's certificates, and the one host in it.
const CERTS: &str = "certs";
const HOST: &str = "localhost";
const DATA: &str = "data";

/// The cluster that is wanted. What it leaves open is as in the directory, or else the default.
pub struct Plan {
    /// The folder that holds the nodes' folders.
    pub dir: PathBuf,
    /// How many nodes.
    pub nodes: Option<NonZeroUsize>,
    /// How many zones new nodes are dealt to.
    pub zones: Option<NonZeroUsize>,
    /// The first node's PostgreSQL port.
    pub base_port: Option<u16>,
    /// Whether a new cluster is to need TLS and passwords. One that is there stays as it is.
    pub secure: bool,
    /// Settings for every node that is new.
    pub tuning: Tuning,
}

/// A running cluster. Its nodes are killed if it is dropped, and die if this process does.
pub struct LocalCluster {
    /// Its nodes, from node 1 on.
    pub nodes: Vec<LocalNode>,
    /// Whether the directory already held a cluster.
    pub resumed: bool,
    certificates: Certificates,
    _dir: claim::Directory,
}

/// One node of a [`LocalCluster`].
pub struct LocalNode {
    /// Its number, from 1.
    pub number: usize,
    /// Where it listens.
    pub ports: Ports,
    folder: PathBuf,
    /// The authorities that it is under, if it uses TLS.
    authorities: Option<PathBuf>,
    /// Whether it has been found to need a password, which this process does not have.
    needs_password: Cell<bool>,
    process: Process,
}

enum Process {
    Child(Box<Child>),
    /// Someone else started it, so it is theirs to stop.
    Foreign,
    Dead,
}

impl LocalCluster {
    /// Starts every node, and does not wait for them.
    ///
    /// Call it on the main thread: Linux ties a tethered node to the thread that started it.
    pub async fn start(mut plan: Plan) -> Result<Self> {
        let Some(claimed) = claim::directory(&plan.dir).await? else {
            bail!("{} is in use by a cluster that is still running", plan.dir.display());
        };
        let folder = |number: usize| plan.dir.join(format!("node-{number}"));
        let mut existing = 0;
        while config_file(&folder(existing + 1)).try_exists()? {
            existing += 1;
        }
        let (count, base_port) = plan.reconciled_with(existing, &config_file(&folder(1)))?;
        let certificates = Certificates::at(&std::path::absolute(plan.dir.join(CERTS))?);
        if existing > 0 {
            let is_secure = Settings::read(&config_file(&folder(1)))?.tls_dir.is_some();
            ensure!(
                is_secure || !plan.secure,
                "the cluster in {} was made without --secure",
                plan.dir.display()
            );
            plan.secure = is_secure;
        }

        // Find every obstacle before leaving any file or process behind.
        memory::budget(&plan.tuning)?;
        let mut nodes = Vec::new();
        let (mut new, mut has_data) = (Vec::new(), false);
        for number in 1..=count {
            let folder = folder(number);
            let (settings, process) = if number <= existing {
                let settings = Settings::read(&config_file(&folder))?;
                has_data |= trefoil_node::has_cluster(settings.data_dir())?;
                let running = claim::directory(settings.data_dir()).await?.is_none();
                (settings, if running { Process::Foreign } else { Process::Dead })
            } else {
                let settings = plan.settings_for(number, count, base_port)?;
                new.push((folder.clone(), settings.clone()));
                let tls_dir = plan.secure.then(|| certificates.host_dir(HOST));
                (Settings { tls_dir, ..settings }, Process::Dead)
            };
            let (ports, authorities) =
                (settings.ports()?, settings.tls_dir.map(|it| it.join("ca.crt")));
            if matches!(process, Process::Dead) {
                for service in Service::ALL {
                    claim::port(ports, service).await.with_context(|| format!("node {number}"))?;
                }
            }
            let needs_password = authorities.is_some().into();
            nodes.push(LocalNode { number, ports, folder, authorities, needs_password, process });
        }
        let first_file = config_file(&folder(1));
        ensure!(
            existing == 0 || has_data,
            "no node in {} has its data. Put that back, or begin a new cluster with `trefoil init --config {}`",
            plan.dir.display(),
            first_file.display()
        );

        if plan.secure && existing == 0 && !certificates.exists() {
            certificates.create(&[vec![HOST.into()]])?;
        }
        let first = match existing {
            0 => Settings { data_dir: Some(folder(1).join(DATA)), ..Settings::default() },
            _ => Settings::read(&first_file)?,
        };
        let cluster_of = |number| trefoil_node::cluster_of(&folder(number).join(DATA));
        let cluster = match (1..=count).find_map(cluster_of) {
            Some(id) => Some(id.to_string()),
            None if existing == 0 => Some(init::found(&first.config()?).await?.to_string()),
            None => first.cluster,
        };
        if let (1, [(_, added), ..]) = (existing, &new[..]) {
            replace_join_list(&first_file, &first.join, &added.join)?;
        }
        for (folder, settings) in new {
            write_config(&folder, &Settings { cluster: cluster.clone(), ..settings })
                .with_context(|| format!("cannot write in {}", folder.display()))?;
        }
        for node in &mut nodes {
            match node.process {
                Process::Dead => node.spawn()?,
                _ => display::warn(format_args!("node {} is running already", node.number)),
            }
        }
        Ok(Self { nodes, resumed: existing > 0, certificates, _dir: claimed })
    }

    /// Waits until every node has joined and serves a fresh snapshot, and the catalog has all its
    /// voters, so that from then on any one node can be lost.
    ///
    /// A new cluster must start whole. A resumed one holds data, so it is better served by the
    /// nodes that can start than by none.
    pub async fn until_ready(&mut self) -> Result<()> {
        let patience = START_TIMEOUT + START_TIMEOUT_PER_NODE * self.nodes.len() as u32;
        let (deadline, mut serving) = (Instant::now() + patience, BTreeSet::new());
        loop {
            while let Some(death) = self.reap() {
                let living = self.living().count();
                ensure!(self.resumed && living > self.nodes.len() / 2, "{death}");
                display::warn(death);
            }
            let Err(first) = self.check_ready(&mut serving).await else { return Ok(()) };
            if Instant::now() >= deadline {
                let late = format!("not ready after {patience:?}: {first:#}");
                ensure!(self.resumed && !serving.is_empty(), "{late}");
                display::warn(late);
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Reports each node that dies, and leaves it dead. Never returns.
    pub async fn watch(&mut self) -> std::convert::Infallible {
        loop {
            while let Some(death) = self.reap() {
                display::warn(death);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Stops the nodes that it started, and waits until they are gone.
    pub async fn stop(mut self) {
        let mut children = Vec::new();
        for node in &mut self.nodes {
            if let Process::Child(child) = &mut node.process
                && let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32))
            {
                // An unreaped child's pid cannot have been reused. A paused one must wake to hear.
                let _ = kill_process(pid, Signal::TERM).and(kill_process(pid, Signal::CONT));
                children.push(child);
            }
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for child in children {
            if timeout_at(deadline, child.wait()).await.is_err() {
                let _ = child.kill().await;
            }
        }
    }

    /// The URL of the first node that is not known to be dead.
    pub fn url(&self) -> String {
        self.living().next().unwrap_or(&self.nodes[0]).url()
    }

    /// The address of the console, on the same node.
    pub fn console_url(&self) -> String {
        let node = self.living().next().unwrap_or(&self.nodes[0]);
        let scheme = if node.authorities.is_some() { "https" } else { "http" };
        format!("{scheme}://{}/", node.ports.of(Service::Http))
    }

    /// Where the first password is, if the cluster was made with one.
    pub fn password_file(&self) -> Option<PathBuf> {
        Some(self.certificates.password_file()).filter(|file| file.exists())
    }

    fn living(&self) -> impl Iterator<Item = &LocalNode> {
        self.nodes.iter().filter(|node| !matches!(node.process, Process::Dead))
    }

    /// Looks at the nodes that are not yet known to be `serving`, until one is not, and then has a
    /// few look at the whole cluster.
    async fn check_ready(&self, serving: &mut BTreeSet<usize>) -> Result<()> {
        let unknown: Vec<_> =
            self.living().filter(|node| !serving.contains(&node.number)).collect();
        for nodes in unknown.chunks(PROBES_AT_ONCE) {
            let outcomes = join_all(nodes.iter().map(|node| node.probe(None))).await;
            let passed = nodes.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_ok());
            serving.extend(passed.map(|(node, _)| node.number));
            outcomes.into_iter().collect::<Result<()>>()?;
        }
        let living: Vec<_> = self.living().map(|node| node.number).collect();
        let survey = Some((&living[..], self.nodes.len()));
        let surveys = self.living().take(SURVEYORS).map(|node| node.probe(survey));
        join_all(surveys).await.into_iter().collect()
    }

    /// Finds a node that has ended since the last call, and says what became of it.
    fn reap(&mut self) -> Option<String> {
        self.nodes.iter_mut().find_map(|node| {
            let Process::Child(child) = &mut node.process else { return None };
            let status = child.try_wait().ok()??;
            node.process = Process::Dead;
            Some(node.obituary(status))
        })
    }
}

impl Plan {
    /// The number of nodes and the base port, given that `existing` nodes are already there.
    fn reconciled_with(&self, existing: usize, first_config: &Path) -> Result<(usize, u16)> {
        let wanted = self.nodes.map(NonZeroUsize::get);
        if existing == 0 {
            let base_port = self.base_port.unwrap_or(DEFAULT_BASE_PORT);
            return Ok((wanted.unwrap_or(DEFAULT_NODES), base_port));
        }
        let dir = self.dir.display();
        let count = wanted.unwrap_or(existing);
        ensure!(count >= existing, "{dir} holds {existing} nodes; resume it with at least as many");
        let base_port = Settings::read(first_config)?.ports()?.of(Service::Postgres).port();
        ensure!(
            self.base_port.is_none_or(|wanted| wanted == base_port),
            "the nodes in {dir} know each other by their ports; resume with --base-port {base_port}"
        );
        Ok((count, base_port))
    }

    fn settings_for(&self, number: usize, count: usize, base_port: u16) -> Result<Settings> {
        let peer = |seed| Ok(ports_of(seed, base_port)?.of(Service::Peer).to_string());
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let postgres = ports_of(number, base_port)?.of(Service::Postgres);
        let threads = self.tuning.threads.or(NonZeroUsize::new(share_of_threads(cores, count)));
        let share = (count as u64 > FULL_WALS).then(|| Size(WAL_BYTES * FULL_WALS / count as u64));
        let wal_size = self.tuning.wal_size.or(share);
        let memory = self.tuning.memory.or(Some(memory::default_for_one_of(count)));
        Ok(Settings {
            id: NonZeroU32::new(number.try_into()?),
            data_dir: Some(DATA.into()),
            listen: Some(postgres.ip()),
            base_port: Some(postgres.port()),
            join: (1..=count.min(SEEDS)).map(peer).collect::<Result<_>>()?,
            tls_dir: self
                .secure
                .then(|| Certificates::at(&Path::new("..").join(CERTS)).host_dir(HOST)),
            zone: self.zones.map(|zones| format!("zone-{}", (number - 1) % zones + 1)),
            pid_file: Some("pid".into()),
            log_file: Some("log".into()),
            tuning: Tuning { threads, memory, wal_size, ..self.tuning.clone() },
            ..Settings::default()
        })
    }
}

impl LocalNode {
    /// The id of its process, if this process started it and it has not ended.
    pub fn pid(&self) -> Option<u32> {
        if let Process::Child(child) = &self.process { child.id() } else { None }
    }

    fn url(&self) -> String {
        let Some(file) = &self.authorities else { return self.ports.url() };
        let file = file.canonicalize().unwrap_or(file.clone()).display().to_string();
        let file = file.replace('%', "%25").replace(' ', "%20").replace('&', "%26");
        format!("{}?sslmode=verify-full&sslrootcert={file}", self.ports.url())
    }

    /// Succeeds if one of the node's HTTP probes, which need no password, says that all is well.
    async fn ask(&self, path: &str) -> Result<()> {
        let address = self.ports.of(Service::Http).to_string();
        let socket = TcpStream::connect(&address).await?;
        let mut stream: Stream = match self.authorities {
            Some(_) => Login::from_url(&self.url())?.encrypt(socket, &address, "http/1.1").await?,
            None => socket.into(),
        };
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        stream.flush().await?;
        let mut status = [0; 12];
        stream.read_exact(&mut status).await?;
        ensure!(status.ends_with(b" 200"), "{path} says {}", String::from_utf8_lossy(&status));
        Ok(())
    }

    fn log(&self) -> PathBuf {
        self.folder.join("log")
    }

    fn spawn(&mut self) -> Result<()> {
        let log = logging::open(&self.log())?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("node").arg("--config").arg(config_file(&self.folder)).arg("--tethered");
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        for variable in Settings::IDENTITY_VARIABLES {
            command.env_remove(variable);
        }
        let child =
            command.spawn().with_context(|| format!("cannot start node {}", self.number))?;
        self.process = Process::Child(Box::new(child));
        Ok(())
    }

    /// Succeeds if this node serves a fresh snapshot and sees nothing [`missing`] from a `survey`.
    async fn probe(&self, survey: Option<(&[usize], usize)>) -> Result<()> {
        let look = async {
            if self.needs_password.get() {
                // Only a whole cluster of at least three can ever lose a node.
                let can_be_ready =
                    survey.is_some_and(|(living, count)| living.len() == count && count >= 3);
                return self.ask(if can_be_ready { "/ready" } else { "/health" }).await;
            }
            let client = Client::connect(&format!("{}?sslmode=disable", self.url())).await;
            let client =
                client.inspect_err(|error| self.needs_password.set(client::is_lasting(error)))?;
            client.run("SELECT trefoil_snapshot()").await?;
            let Some((living, count)) = survey else { return Ok(()) };
            let seen =
                client.records("SELECT node, state, catalog_voter FROM system.nodes").await?;
            missing(&client::typed(&seen)?, living, count).map_or(Ok(()), |what| Err(anyhow!(what)))
        };
        let outcome = timeout(PROBE_TIMEOUT, look).await.unwrap_or(Err(anyhow!("no answer")));
        outcome.with_context(|| format!("node {} (see {})", self.number, self.log().display()))
    }

    fn obituary(&self, status: ExitStatus) -> String {
        let (number, config) = (self.number, config_file(&self.folder));
        let cause = match status.signal() {
            Some(signal) => format!("was killed by signal {signal}"),
            None if status.success() => "was stopped".into(),
            None => {
                let log = std::fs::read_to_string(self.log()).unwrap_or_default();
                let last = log.lines().last().unwrap_or_default();
                format!("failed. {} ends with:\n  {last}", self.log().display())
            }
        };
        format!("node {number} {cause}\n  To start it: trefoil node --config {}", config.display())
    }
}

/// A row of `system.nodes`.
#[derive(Deserialize)]
struct Seen {
    node: usize,
    state: String,
    catalog_voter: Option<bool>,
}

/// What keeps a cluster of `count` nodes, of which `living` should be up, from being ready.
fn missing(seen: &[Seen], living: &[usize], count: usize) -> Option<String> {
    let is_up = |number| seen.iter().any(|node| node.node == number && node.state == "up");
    if let Some(number) = living.iter().find(|&&number| !is_up(number)) {
        return Some(format!("it has not heard from node {number}"));
    }
    let voters = seen.iter().filter(|node| node.catalog_voter == Some(true)).count();
    let wanted = match count {
        5.. => 5,
        3.. => 3,
        _ => 1,
    };
    // A node that is dead cannot be made a voter, so only a whole cluster waits for them all.
    (living.len() == count && voters < wanted)
        .then(|| format!("the catalog has {} of {wanted}", counted(voters, "voter")))
}

/// Twice an even share, since nodes are seldom all busy at once, but enough to be parallel, unless
/// the nodes are so many that they are parallel enough.
fn share_of_threads(cores: usize, nodes: usize) -> usize {
    if nodes > 4 * cores { 1 } else { (2 * cores / nodes).max(4).min(cores) }
}

/// The ports of node `number` in a cluster that starts at `base_port`.
pub fn ports_of(number: usize, base_port: u16) -> Result<Ports> {
    let base = usize::from(base_port) + Service::ALL.len() * (number - 1);
    Ports::new(Ipv4Addr::LOCALHOST.into(), base)
}

fn config_file(folder: &Path) -> PathBuf {
    folder.join("config.toml")
}

/// A node that runs alone admits others only if its join list names one.
fn replace_join_list(file: &Path, old: &[String], new: &[String]) -> Result<()> {
    let line = |list: &[String]| format!("join = {}", toml::Value::from(list.to_vec()));
    let text = std::fs::read_to_string(file)?.replace(&line(old), &line(new));
    let draft = file.with_added_extension("new");
    std::fs::write(&draft, text)?;
    std::fs::File::open(&draft)?.sync_all()?;
    Ok(std::fs::rename(draft, file)?)
}

fn write_config(folder: &Path, settings: &Settings) -> Result<()> {
    const HEADER: &str = "# Written by `trefoil up`, and yours to edit. `trefoil node --help` \
                          lists the settings.\n# Relative paths start from this folder.\n\n";
    std::fs::create_dir_all(folder)?;
    let mut file = std::fs::File::create(config_file(folder))?;
    std::io::Write::write_all(
        &mut file,
        (HEADER.to_owned() + &toml::to_string(settings)?).as_ref(),
    )?;
    // The node's data is of no use after a power cut if this file is not there to resume it.
    Ok(file.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_is_ready_when_its_living_nodes_are_up_and_its_catalog_can_lose_one() {
        // One letter for each node that has joined: a Voter, another node that is Up, or Down.
        let cases: [(&str, &[usize], usize, bool); 8] = [
            ("V", &[1], 1, true),
            ("VV", &[1, 2, 3], 3, false),
            ("VVU", &[1, 2, 3], 3, false),
            ("VVVU", &[1, 2, 3, 4], 4, true),
            ("VVVUUU", &[1, 2, 3, 4, 5, 6], 6, false),
            ("VVVVVU", &[1, 2, 3, 4, 5, 6], 6, true),
            ("VVD", &[1, 2, 3], 3, false),
            ("VVD", &[1, 2], 3, true),
        ];
        for (letters, living, count, ready) in cases {
            let seen = letters.chars().zip(1..).map(|(letter, node)| Seen {
                node,
                state: if letter == 'D' { "down" } else { "up" }.into(),
                catalog_voter: Some(letter == 'V'),
            });
            let missing = missing(&seen.collect::<Vec<_>>(), living, count);
            assert_eq!(missing.is_none(), ready, "{letters} {living:?}: {missing:?}");
        }
    }

    #[test]
    fn nodes_share_the_host_without_any_taking_more_than_all_of_it() {
        for (cores, nodes, threads) in
            [(32, 1, 32), (32, 6, 10), (32, 100, 4), (2, 3, 2), (32, 999, 1)]
        {
            assert_eq!(share_of_threads(cores, nodes), threads);
        }
    }
}
