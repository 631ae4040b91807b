//! The node processes of a run, and everything that each one keeps.
//!
//! ```text
//! DIR/node-ID/config.toml, log
//!             disk/data/    its state; `disk` is a small file system if disks are to be filled
//!             clock         its clock's offset, if clocks are to be skewed
//! /dev/shm/*/ID/            its mark, which a process restart keeps and a reboot loses
//! ```

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::disk;
use super::network::Network;
use super::ports::{PORTS_OF_NODE, Ports};
use crate::history::Event;
use crate::workload::Workload;

const CLUSTER: &str = "fa017ed0fa017ed0fa017ed0fa017ed0";
const STOP_TIMEOUT: Duration = Duration::from_secs(30);

/// How to run nodes.
pub struct Plan {
    pub binary: PathBuf,
    /// The release that the nodes run until they are upgraded.
    pub previous: Option<PathBuf>,
    pub dir: PathBuf,
    pub ports: Ports,
    /// Lines for every node's `config.toml`.
    pub settings: Vec<String>,
    pub small_disks: bool,
    /// Whether the nodes stand in three zones.
    pub zones: bool,
    /// The libfaketime to load into each node.
    pub faketime: Option<PathBuf>,
    /// The library that can [hold up calls](super::hangs), to load too.
    pub hangs: Option<PathBuf>,
    /// Whether the nodes know one another by host names, which that library answers.
    pub names: bool,
}

impl Plan {
    fn port(&self, id: usize) -> u16 {
        self.ports.of_node(id)
    }

    pub fn url(&self, id: usize) -> String {
        format!("postgres://trefoil@127.0.0.1:{}/trefoil", self.port(id))
    }

    fn folder(&self, id: usize) -> PathBuf {
        self.dir.join(format!("node-{id}"))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Release {
    Old,
    New,
}

/// Nodes are named by their place, from 1. A replacement has a new id, in the old place.
pub struct Cluster {
    plan: Plan,
    pub network: Arc<Network>,
    workload: Arc<Workload>,
    ids: Vec<usize>,
    processes: Vec<Option<Child>>,
    /// The program that each machine has.
    programs: Vec<PathBuf>,
    marks: TempDir,
}

impl Cluster {
    pub async fn found(plan: Plan, workload: Arc<Workload>) -> Result<Self> {
        let ids: Vec<_> = workload.nodes().collect();
        let processes = ids.iter().map(|_| None).collect();
        let marks = TempDir::with_prefix_in("trefoil-faults-", "/dev/shm")?;
        let programs = vec![plan.previous.as_ref().unwrap_or(&plan.binary).clone(); ids.len()];
        let mut cluster =
            Self { plan, network: Arc::default(), workload, ids, processes, programs, marks };
        for node in cluster.workload.nodes() {
            cluster.install(node, &[1, 2, 3]).await?;
            if node == 1 {
                let config = cluster.path(node, "config.toml").display().to_string();
                let complaint = cluster.command(node, &["init", "--config", &config]).await?;
                ensure!(complaint.is_none(), "cannot found the cluster: {complaint:?}");
            }
            cluster.start(node)?;
        }
        Ok(cluster)
    }

    /// A path in the node's folder.
    pub fn path(&self, node: usize, name: &str) -> PathBuf {
        self.plan.folder(self.ids[node - 1]).join(name)
    }

    /// The folder of the node's mark, which counts only on tmpfs.
    pub fn mark(&self, node: usize) -> PathBuf {
        self.marks.path().join(self.id(node).to_string())
    }

    async fn install(&self, node: usize, seeds: &[usize]) -> Result<()> {
        fs::create_dir_all(self.path(node, "disk"))?;
        fs::create_dir_all(self.mark(node))?;
        if self.plan.small_disks {
            disk::mount_small(&self.path(node, "disk"))?;
        }
        self.set_clock(node, 0)?;
        self.configure(node, seeds).await
    }

    async fn configure(&self, node: usize, seeds: &[usize]) -> Result<()> {
        let (id, address) = (self.id(node), self.network.advertised());
        let address = format!("{address}{}", if self.plan.names { ".test" } else { "" });
        let port = self.plan.port(id);
        let peer = |&seed: &usize| format!("{address}:{}", self.plan.port(self.ids[seed - 1]) + 3);
        let join: Vec<_> = seeds.iter().map(peer).collect();
        let config = format!(
            "cluster = '{CLUSTER}'\n\
             id = {id}\ndata_dir = 'disk/data'\nlisten = '127.0.0.1'\nbase_port = {port}\n\
             advertise = '{address}'\njoin = {join:?}\n{}\n",
            self.plan.settings.join("\n")
        );
        let zone = self.plan.zones.then(|| format!("zone = '{}'\n", super::zones::zone_of(node)));
        fs::write(self.path(node, "config.toml"), config + &zone.unwrap_or_default())?;
        for port in port..port + PORTS_OF_NODE {
            self.network.guard(node, port).await?;
        }
        Ok(())
    }

    /// Gives all nodes, which must be down, another address and a join list that names it.
    pub async fn readdress(&self) -> Result<Ipv4Addr> {
        self.network.readdress();
        for node in self.workload.nodes() {
            self.configure(node, &[1, 2, 3]).await?;
        }
        Ok(self.network.advertised())
    }

    pub fn id(&self, node: usize) -> usize {
        self.ids[node - 1]
    }

    /// The ids of the nodes that have been [replaced](Self::replace), and were never removed.
    pub fn departed(&self) -> Vec<String> {
        let all = 1..self.ids.iter().copied().max().unwrap_or_default();
        all.filter(|id| !self.ids.contains(id)).map(|id| id.to_string()).collect()
    }

    pub fn has_false_clocks(&self) -> bool {
        self.plan.faketime.is_some()
    }

    /// Puts a release on a node's machine, for its next start.
    pub fn install_release(&mut self, node: usize, release: Release) {
        let previous = self.plan.previous.as_ref().filter(|_| release == Release::Old);
        self.programs[node - 1] = previous.unwrap_or(&self.plan.binary).clone();
    }

    fn binary(&self, node: usize) -> &Path {
        &self.programs[node - 1]
    }

    /// Runs an operator's command on a node's machine, and returns its complaint if it fails.
    pub async fn command(&self, node: usize, arguments: &[&str]) -> Result<Option<String>> {
        let mut command = Command::new(self.binary(node));
        command.args(arguments).env("TREFOIL_MARK_DIR", self.mark(node));
        let output = command.output().await?;
        Ok((!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into()))
    }

    /// Starts a new node in the place of one that is gone for good.
    pub async fn replace(&mut self, node: usize) -> Result<()> {
        let id = self.ids.iter().max().expect("there is a node") + 1;
        self.ids[node - 1] = id;
        let others: Vec<_> = self.workload.nodes().filter(|&other| other != node).collect();
        self.install(node, &others).await?;
        self.workload.redirect(node, self.plan.url(id));
        self.start(node)
    }

    /// Starts the node, unless it runs. Call it on the main thread: a tethered node dies with the
    /// thread that started it.
    pub fn start(&mut self, node: usize) -> Result<()> {
        if self.pid(node)?.is_some() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(self.path(node, "log"))?;
        let mut command = Command::new(self.binary(node));
        command.args(["node", "--tethered", "--config"]).arg(self.path(node, "config.toml"));
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        command.env("TREFOIL_MARK_DIR", self.mark(node));
        let libraries = Vec::from_iter(self.plan.hangs.iter().chain(&self.plan.faketime));
        if !libraries.is_empty() {
            command.env("LD_PRELOAD", std::env::join_paths(libraries)?);
        }
        if self.plan.faketime.is_some() {
            command.env("FAKETIME_TIMESTAMP_FILE", self.path(node, "clock"));
            command.envs([("FAKETIME_CACHE_DURATION", "1"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);
        }
        if self.plan.hangs.is_some() {
            command.env("FSYNC_RULES", self.path(node, ""));
            command.env("SLOW_NAMES", self.path(node, super::hangs::LOOKUP_TIME));
        }
        let binary = self.binary(node).display();
        let child = command.spawn().with_context(|| format!("cannot run {binary}"))?;
        self.network.runs_as(node, child.id().expect("it was not waited for"));
        self.processes[node - 1] = Some(child);
        Ok(())
    }

    /// The node's process, if it runs. If it has ended unasked, that goes in the history.
    fn pid(&mut self, node: usize) -> Result<Option<Pid>> {
        let Some(child) = &mut self.processes[node - 1] else { return Ok(None) };
        let Some(status) = child.try_wait()? else {
            return Ok(child.id().and_then(|id| Pid::from_raw(id as i32)));
        };
        self.processes[node - 1] = None;
        let log = read_log(&self.path(node, "log"))?;
        let last = log.lines().rfind(|line| line.contains("ERROR") || line.starts_with("error"));
        self.died(node, format!("{status}; {}", last.unwrap_or("no error in its log")))?;
        Ok(None)
    }

    fn died(&self, node: usize, how: String) -> Result<()> {
        let recorder = &self.workload.recorder;
        recorder.record(&Event::Died { node, at: recorder.now(), how })
    }

    pub fn signal(&mut self, node: usize, signal: Signal) -> Result<()> {
        Ok(self.pid(node)?.map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }

    /// Sends the signal to all these nodes at once, and waits until they are gone.
    pub async fn end(&mut self, nodes: &[usize], signal: Signal) -> Result<()> {
        for &node in nodes {
            self.signal(node, signal)?;
        }
        for &node in nodes {
            let Some(mut child) = self.processes[node - 1].take() else { continue };
            // Waiting would close its input, which a tethered node takes for our death.
            let _tether = child.stdin.take();
            if tokio::time::timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
                self.died(node, format!("had to be killed {STOP_TIMEOUT:?} after {signal:?}"))?;
                child.kill().await?;
            }
        }
        Ok(())
    }

    pub fn set_clock(&self, node: usize, seconds_ahead: i64) -> Result<()> {
        let draft = self.path(node, "clock.new");
        fs::write(&draft, format!("{seconds_ahead:+}\n"))?;
        Ok(fs::rename(draft, self.path(node, "clock"))?)
    }

    /// Kills every node, and records the panics in their logs.
    pub async fn dissolve(mut self) -> Result<()> {
        let nodes: Vec<_> = self.workload.nodes().collect();
        self.end(&nodes, Signal::KILL).await?;
        for id in 1..=self.ids.iter().copied().max().unwrap_or(0) {
            let folder = self.plan.folder(id);
            let log = read_log(&folder.join("log"))?;
            let mut from_panic = log.lines().skip_while(|line| !line.contains("panicked at"));
            if let Some(place) = from_panic.next() {
                self.died(id, format!("{place} {}", from_panic.next().unwrap_or_default()))?;
            }
        }
        Ok(())
    }
}

fn read_log(file: &Path) -> Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(file)?).into_owned())
}
