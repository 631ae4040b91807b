//! The faults, and a seeded schedule of them.
//!
//! Faults come one at a time, in shuffled rounds, so that each kind occurs. One that destroys
//! nothing is followed at once by the next, which may so hit a cluster that is still recovering.
//! One that destroys data begins and ends with a whole cluster, since nothing is promised once two
//! replicas of a partition are gone. While the cluster repairs it, other faults may strike.
//!
//! The seed fixes which faults come, whom they hit and for how long. It cannot fix the timing of
//! real processes, so a failure is reproduced only with some probability: keep its history.

mod clocks;
mod cluster;
mod disk;
mod drill;
mod hangs;
mod maintenance;
mod network;
mod ports;
mod power_cuts;
mod recoveries;
mod upgrade;
mod zones;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use tokio::time::sleep;

pub use self::cluster::{Cluster, Plan};
use self::disk::FileKind;
pub use self::disk::remove;
pub use self::drill::Loss;
pub use self::hangs::build_library;
use self::network::{Condition, Link};
pub use self::ports::Ports;
use crate::health;
use crate::history::{Event, Fault, seconds};
use crate::workload::{Workload, persist};

/// Milliseconds that a fault lasts: mostly long enough for an election, and for writes after it.
const HOLD: Range<u64> = 1_000..5_000;
/// Milliseconds between faults.
const CALM: Range<u64> = 1_000..3_000;
/// Replies are lost until this many writes have been corrected while they waited for one.
const CHANCES_TO_UNDO: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Kind {
    /// kill -9 one node
    Kill,
    /// kill -9 two nodes
    KillTwo,
    /// kill -9 every node
    KillAll,
    /// Stop one node with SIGTERM
    Stop,
    /// Freeze one node
    Pause,
    /// Cut one node off from the others, but not from its clients
    Isolate,
    /// Cut the cluster in two
    Split,
    /// Cut only what one node sends, or only what it is sent
    OneWay,
    /// Cut two nodes from each other, but not from the rest
    Bridge,
    /// Cut off one node after another, briefly, losing whatever was on its way
    Flap,
    /// Let only small messages out of one node, as a wrong MTU does, and then kill -9 it
    BlackHole,
    /// Cut every node from every other, for so long that they give up on requests
    Outage,
    /// Delay what one node is sent, so that its replicas lag
    Slow,
    /// Restart each node in turn with SIGTERM; no request to another node may fail
    Rolling,
    /// kill -9 one node or all, and lose the marks that they keep off their disks
    Reboot,
    /// Empty one node's disk
    Wipe,
    /// Put an earlier copy of one node's disk back, and keep its mark
    RollBack,
    /// Put an earlier copy of one node's disk back, and lose its mark
    RollBackReboot,
    /// Flip a bit in, truncate or delete a segment
    CorruptSegment,
    /// Flip a bit in, truncate or delete a manifest
    CorruptManifest,
    /// Flip a bit in, truncate or delete a file of the log
    CorruptLog,
    /// Lose a node for good, and have a new one join
    Lose,
    /// Fill one node's disk, or every node's (needs `unshare`, and user namespaces)
    FillDisk,
    /// Set one node's clock wrong, by seconds or by years (needs libfaketime)
    SkewClock,
    /// Lose replies to one node's larger requests, so that it retries writes that have landed
    LoseReplies,
    /// Set all clocks wrong together, or all but one, and kill -9 one node (needs libfaketime)
    JumpClocks,
    /// The same, and kill -9 every node, so that all start with the wrong time (needs libfaketime)
    RestartWithWrongClocks,
    /// Empty every disk in turn, each as soon as the cluster says that it can lose a node
    ReplaceDisks,
    /// Start one node on an empty folder, and then on its real one again
    MisplaceDisk,
    /// With one node down, stop another with SIGTERM and lose its mark; every group must go on
    RestartContainer,
    /// The same, and later put back a copy of its disk that was taken while it was stopped
    RestoreStopped,
    /// Copy each disk in turn, and later restore all the copies with `recover --trust-disk`
    Restore,
    /// Lose half of the nodes or more, `recover --lost` without them, and then start them again
    Recover,
    /// Stop every node, and start all at new addresses
    Readdress,
    /// Put an earlier copy of one node's disk back together with its mark, as in a resumed machine
    Resume,
    /// Kill, freeze or cut off each of three zones in turn, for longer than `grace`
    LoseZone,
    /// The same, while the other zones' disks are 72% full (needs `unshare`, and user namespaces)
    LoseZoneNearlyFull,
    /// Let no name server answer, restart one node, and break all connections (needs `cc`, like the next three)
    SilentNames,
    /// The same, while lookups take over a second
    SlowNames,
    /// Let nobody read one node's messages, and kill -9 another
    BlockedOutput,
    /// Hold up one node's reads of its segments
    SlowReads,
    /// Silence, for good, some of the connections that one node has opened, as a firewall does that forgets them
    DeadConnections,
}

impl Kind {
    pub fn needs_zones(&self) -> bool {
        matches!(self, Kind::LoseZone | Kind::LoseZoneNearlyFull)
    }

    pub fn fills_disks(&self) -> bool {
        matches!(self, Kind::FillDisk | Kind::LoseZoneNearlyFull)
    }

    pub fn needs_names(&self) -> bool {
        matches!(self, Kind::SilentNames | Kind::SlowNames)
    }

    pub fn hangs_calls(&self) -> bool {
        self.needs_names() || matches!(self, Kind::BlockedOutput | Kind::SlowReads)
    }

    pub fn sets_clocks(&self) -> bool {
        matches!(self, Kind::SkewClock | Kind::JumpClocks | Kind::RestartWithWrongClocks)
    }

    fn destroys(self) -> bool {
        use Kind::*;
        let corrupts = matches!(self, CorruptSegment | CorruptManifest | CorruptLog);
        let maintains =
            matches!(self, ReplaceDisks | MisplaceDisk | RestartContainer | RestoreStopped);
        let loses =
            matches!(self, Wipe | RollBack | RollBackReboot | Resume | Restore | Recover | Lose);
        corrupts || maintains || loses
    }
}

pub struct Nemesis<'a> {
    cluster: &'a mut Cluster,
    workload: Arc<Workload>,
    patience: Duration,
    rng: SmallRng,
    /// The faults that have been set as a trap so far.
    traps: Vec<Kind>,
    /// How many rows it has tried to add to the table of days.
    days_used: u32,
    /// What was saved before this was on all three replicas when the present fault began.
    all_have_before: crate::history::Micros,
    power_cuts: parking_lot::Mutex<power_cuts::PowerCuts>,
}

impl<'a> Nemesis<'a> {
    pub fn new(
        cluster: &'a mut Cluster,
        workload: Arc<Workload>,
        patience: Duration,
        seed: u64,
    ) -> Self {
        Self {
            cluster,
            workload,
            patience,
            rng: SmallRng::seed_from_u64(seed),
            traps: Vec::new(),
            days_used: 0,
            all_have_before: 0,
            power_cuts: Default::default(),
        }
    }

    /// Injects faults for `duration` and for at least one round, or until the cluster fails to become
    /// whole after one.
    pub async fn run(mut self, kinds: &[Kind], duration: Duration) -> Result<()> {
        if self.rounds(kinds, duration).await? {
            self.power_cuts.into_inner().finish(self.patience).await?;
        }
        Ok(())
    }

    /// Returns false if the cluster has failed to become whole.
    async fn rounds(&mut self, kinds: &[Kind], duration: Duration) -> Result<bool> {
        let deadline = Instant::now() + duration;
        let harmless: Vec<_> = kinds
            .iter()
            .filter(|k| !k.destroys() && !k.needs_zones() && **k != Kind::Rolling)
            .collect();
        let mut round = Vec::new();
        self.wait(CALM).await;
        for turn in 0.. {
            if turn >= kinds.len() && Instant::now() >= deadline {
                break;
            }
            if round.is_empty() {
                round = kinds.to_vec();
                round.shuffle(&mut self.rng);
            }
            let kind = round.pop().expect("there is a kind of fault");
            if kind == Kind::Rolling {
                for node in self.workload.nodes() {
                    if !self.until_whole(false).await? {
                        return Ok(false);
                    }
                    self.inject(kind, &[node]).await?;
                }
            } else if kind.needs_zones() {
                if !self.lose_each_zone(kind).await? {
                    return Ok(false);
                }
            } else if kind.destroys() {
                self.all_have_before = self.workload.recorder.now();
                if !self.until_whole(false).await? {
                    return Ok(false);
                }
                self.inject_at_random(kind).await?;
                if let Some(&&other) = harmless.choose(&mut self.rng).filter(|_| self.rng.random())
                {
                    self.wait(0..1_500).await;
                    self.inject_at_random(other).await?;
                }
                let damaged = matches!(kind, Kind::CorruptSegment | Kind::CorruptManifest);
                if !self.until_whole(damaged).await? {
                    return Ok(false);
                }
            } else {
                self.inject_at_random(kind).await?;
            }
            self.wait(CALM).await;
        }
        Ok(true)
    }

    async fn until_whole(&self, damaged: bool) -> Result<bool> {
        self.power_cuts.lock().harmed = None;
        health::until_whole(&self.workload, self.patience, damaged).await
    }

    async fn wait(&mut self, milliseconds: Range<u64>) {
        sleep(Duration::from_millis(self.rng.random_range(milliseconds))).await;
    }

    async fn inject_at_random(&mut self, kind: Kind) -> Result<()> {
        let mut nodes: Vec<_> = self.workload.nodes().collect();
        nodes.shuffle(&mut self.rng);
        self.inject(kind, &nodes).await
    }

    /// Does one fault to the first of `nodes`, or the first few, undoes what can be undone, and
    /// leaves every node running.
    async fn inject(&mut self, kind: Kind, nodes: &[usize]) -> Result<()> {
        self.workload.calls.until_protected_have_ended().await;
        let start = self.workload.recorder.now();
        let (node, heads) = (nodes[0], self.rng.random());
        let hit = match kind {
            Kind::KillTwo | Kind::Bridge => &nodes[..2],
            Kind::Split => &nodes[..nodes.len() / 2],
            Kind::KillAll | Kind::Flap | Kind::Outage => nodes,
            Kind::Restore | Kind::Recover | Kind::Readdress => nodes,
            Kind::Reboot | Kind::FillDisk if heads => nodes,
            Kind::RestartWithWrongClocks => nodes,
            Kind::ReplaceDisks => nodes,
            Kind::RestartContainer | Kind::RestoreStopped => &nodes[..2],
            Kind::LoseZone | Kind::LoseZoneNearlyFull => {
                &nodes[..nodes.partition_point(|&it| zones::zone_of(it) == zones::zone_of(node))]
            }
            _ => &nodes[..1],
        };
        let rest = &nodes[hit.len()..];
        let mut detail = String::new();
        match kind {
            Kind::Kill | Kind::KillTwo | Kind::KillAll => self.down(hit, Signal::KILL).await?,
            Kind::Stop | Kind::Rolling => self.down(hit, Signal::TERM).await?,
            Kind::Reboot => {
                self.down(hit, Signal::KILL).await?;
                hit.iter().try_for_each(|&node| self.lose_mark(node))?;
            }
            Kind::Pause => {
                self.cluster.signal(node, Signal::STOP)?;
                self.wait(HOLD).await;
                self.cluster.signal(node, Signal::CONT)?;
            }
            Kind::Isolate | Kind::Split => self.cut(&both_ways(hit, rest)).await,
            Kind::Bridge => self.cut(&both_ways(&hit[..1], &hit[1..])).await,
            Kind::OneWay => {
                detail = if heads { "unheard" } else { "deaf" }.into();
                self.cut(&if heads { links(hit, rest) } else { links(rest, hit) }).await;
            }
            Kind::Flap => {
                for _ in 0..5 {
                    let one = [nodes[self.rng.random_range(0..nodes.len())]];
                    let cut = if heads { both_ways(&one, nodes) } else { links(nodes, &one) };
                    // On loopback, hardly anything is ever on its way.
                    self.cluster.network.set(&cut, Condition::Slow(Duration::from_millis(50)));
                    self.wait(200..400).await;
                    self.cluster.network.set(&cut, Condition::Cut);
                    self.wait(100..1_500).await;
                    self.break_connections(&cut).await;
                    self.cluster.network.heal();
                    self.wait(200..600).await;
                }
            }
            Kind::BlackHole => {
                // Its heartbeats keep it in the lead, while its entries reach nobody.
                self.cluster.network.set(&links(hit, rest), Condition::Narrow);
                self.wait(1_000..2_000).await;
                self.cluster.end(hit, Signal::KILL).await?;
                self.break_connections(&links(hit, rest)).await;
                self.cluster.network.heal();
                self.wait(2_000..3_000).await;
            }
            Kind::Outage => {
                self.cluster.network.set(&links(nodes, nodes), Condition::Cut);
                self.wait(8_000..9_000).await;
                self.cut(&links(nodes, nodes)).await;
            }
            Kind::Slow => {
                let delay = Duration::from_millis(self.rng.random_range(20..400));
                self.cluster.network.set(&links(rest, hit), Condition::Slow(delay));
                self.wait(HOLD).await;
                self.cluster.network.heal();
            }
            Kind::LoseReplies => {
                self.cluster.network.set(&links(rest, hit), Condition::LosesReplies);
                let enough = self.workload.overtaken(node) + CHANCES_TO_UNDO;
                persist(self.patience, async || Ok(self.workload.overtaken(node) >= enough))
                    .await?;
                self.cluster.network.heal();
            }
            Kind::Wipe | Kind::RollBack | Kind::RollBackReboot | Kind::Resume => {
                detail = self.forget(kind, nodes).await?;
            }
            Kind::CorruptSegment => detail = self.corrupt(node, FileKind::Segment, heads).await?,
            Kind::CorruptManifest => detail = self.corrupt(node, FileKind::Manifest, false).await?,
            Kind::CorruptLog => detail = self.corrupt(node, FileKind::Log, false).await?,
            Kind::Lose => {
                self.down(hit, Signal::KILL).await?;
                remove(&self.cluster.path(node, "disk/data"))?;
                self.cluster.replace(node).await?;
            }
            Kind::ReplaceDisks => self.replace_disks(nodes).await?,
            Kind::MisplaceDisk => self.misplace_disk(node).await?,
            Kind::RestartContainer => self.restart_container(nodes, false).await?,
            Kind::RestoreStopped => self.restart_container(nodes, true).await?,
            Kind::Restore => self.restore(nodes).await?,
            Kind::Recover => detail = self.recover(nodes).await?,
            Kind::Readdress => detail = self.readdress(nodes).await?,
            Kind::LoseZone | Kind::LoseZoneNearlyFull => {
                detail = self.lose_zone(kind, hit, rest).await?
            }
            Kind::SilentNames | Kind::SlowNames | Kind::SlowReads => {
                detail = self.block(kind, nodes).await?;
            }
            // The node that is killed counts as the one that is hit.
            Kind::BlockedOutput => detail = self.block(kind, &[rest[0], node]).await?,
            Kind::DeadConnections => {
                self.cluster.network.forget_connections_of(node, self.rng.random());
                self.wait(HOLD).await;
            }
            Kind::FillDisk => self.fill(hit).await?,
            Kind::JumpClocks | Kind::RestartWithWrongClocks => {
                detail = self.jump_clocks(nodes, hit.len()).await?;
            }
            Kind::SkewClock => {
                let offset = 10i64.pow(self.rng.random_range(1..=8)) * if heads { 1 } else { -1 };
                detail = format!("{offset:+} s");
                // The clock stays wrong through the faults that follow, but only ever one node's.
                for &other in nodes {
                    self.cluster.set_clock(other, 0)?;
                }
                self.wait(2_000..2_001).await;
                self.cluster.set_clock(node, offset)?;
                self.wait(HOLD).await;
            }
        }
        let (end, graceful) = (self.workload.recorder.now(), kind == Kind::Rolling);
        if graceful {
            self.workload.calls.protect();
        }
        self.workload.nodes().try_for_each(|node| self.cluster.start(node))?;
        if kind.destroys() {
            self.power_cuts.lock().harmed = Some(node);
        }
        self.power_cuts.lock().watch(self.workload.clone(), start);

        let name = kind.to_possible_value().expect("none is hidden").get_name().to_owned();
        let name = if detail.is_empty() { name } else { format!("{name} ({detail})") };
        eprintln!("{:>10} to {:>10}  {name} {hit:?}", seconds(start), seconds(end));
        let fault = Fault { name, nodes: hit.to_vec(), start, end, graceful };
        self.workload.recorder.record(&Event::Fault(fault))
    }

    async fn down(&mut self, nodes: &[usize], signal: Signal) -> Result<()> {
        self.cluster.end(nodes, signal).await?;
        self.wait(0..HOLD.end).await;
        Ok(())
    }

    async fn cut(&mut self, links: &[Link]) {
        self.cluster.network.set(links, Condition::Cut);
        self.wait(HOLD).await;
        if self.rng.random() {
            self.break_connections(links).await;
        }
        self.cluster.network.heal();
    }

    async fn break_connections(&mut self, links: &[Link]) {
        self.cluster.network.set(links, Condition::Broken);
        self.wait(100..101).await;
    }

    fn lose_mark(&self, node: usize) -> Result<()> {
        self.power_cuts.lock().unmarked.insert(node);
        remove(&self.cluster.mark(node))?;
        Ok(std::fs::create_dir(self.cluster.mark(node))?)
    }

    /// Makes a node forget what it has acknowledged.
    ///
    /// The first time, and then two times in three, this is set as a trap. A third node is cut off
    /// meanwhile, so that some writes are saved by the victim and one witness alone. The witness is
    /// then down when the victim returns. If the victim votes, it and the third node elect a leader
    /// without them.
    async fn forget(&mut self, kind: Kind, nodes: &[usize]) -> Result<String> {
        let (victim, witness, behind) = (nodes[0], nodes[1], nodes[2]);
        let (data, copy) =
            (self.cluster.path(victim, "disk/data"), self.cluster.path(victim, "copy"));
        let (mark, old_mark) = (self.cluster.mark(victim), copy.with_extension("mark"));
        if kind != Kind::Wipe {
            self.cluster.signal(victim, Signal::STOP)?;
            // A write that the kernel has begun ends even so.
            self.wait(100..101).await;
            disk::copy(&data, &copy)?;
            if kind == Kind::Resume {
                disk::copy(&mark, &old_mark)?;
            }
            self.cluster.signal(victim, Signal::CONT)?;
        }
        if kind == Kind::Resume {
            // Nothing is promised of a copy from after the third node last heard from the victim.
            self.wait(3_000..4_000).await;
        }
        let trap = self.rng.random_ratio(2, 3) || !self.traps.contains(&kind);
        self.traps.extend(trap.then_some(kind));
        let cut = if trap { both_ways(&[behind], nodes) } else { Vec::new() };
        self.kill_during_a_cut(&nodes[..if trap { 2 } else { 1 }], &cut).await?;

        match kind {
            Kind::Wipe => remove(&data)?,
            _ => disk::copy(&copy, &data).and_then(|()| remove(&copy))?,
        }
        if kind == Kind::Resume {
            disk::copy(&old_mark, &mark).and_then(|()| remove(&old_mark))?;
        }
        if kind == Kind::RollBackReboot || (kind == Kind::Wipe && self.rng.random()) {
            self.lose_mark(victim)?;
        }
        self.break_connections(&cut).await;
        self.cluster.network.heal();
        self.cluster.start(victim)?;
        if !trap {
            return Ok(String::new());
        }
        self.wait(4_000..6_000).await;
        Ok(format!("with {witness} down and {behind} behind"))
    }

    /// The cut is shorter than `grace`. If a busy host has drawn it out until a voter was demoted, a bad disk
    /// would rightly need an operator. The cluster must then become whole, and the cut is made again.
    async fn kill_during_a_cut(&mut self, nodes: &[usize], cut: &[Link]) -> Result<()> {
        const CUT: Range<u64> = 3_000..5_000;
        let demotions = |cluster: &Cluster| -> Result<usize> {
            let logs = nodes.iter().map(|&node| std::fs::read(cluster.path(node, "log")));
            logs.map(|log| Ok(String::from_utf8_lossy(&log?).matches("step=Demote").count())).sum()
        };
        loop {
            let (before, began) = (demotions(self.cluster)?, Instant::now());
            self.cluster.network.set(cut, Condition::Cut);
            self.wait(CUT).await;
            self.cluster.end(nodes, Signal::KILL).await?;
            let was_in_time = cut.is_empty() || began.elapsed() < Duration::from_millis(CUT.end);
            if was_in_time || demotions(self.cluster)? == before {
                return Ok(());
            }
            self.break_connections(cut).await;
            self.cluster.network.heal();
            nodes.iter().try_for_each(|&node| self.cluster.start(node))?;
            anyhow::ensure!(self.until_whole(false).await?, "the cluster is not whole after a cut");
        }
    }

    async fn corrupt(&mut self, node: usize, kind: FileKind, running: bool) -> Result<String> {
        if !running {
            self.cluster.end(&[node], Signal::KILL).await?;
        }
        let done = disk::damage(&self.cluster.path(node, "disk/data"), kind, &mut self.rng)?;
        Ok(done.unwrap_or_else(|| "no such file yet".into()))
    }

    async fn fill(&mut self, nodes: &[usize]) -> Result<()> {
        let fillers: Vec<_> = nodes.iter().map(|&n| self.cluster.path(n, "disk/filler")).collect();
        // Again and again, since merges and truncation free room.
        for _ in 0..self.rng.random_range(HOLD) / 100 {
            fillers.iter().try_for_each(|filler| disk::fill(filler))?;
            sleep(Duration::from_millis(100)).await;
        }
        fillers.iter().try_for_each(|filler| remove(filler))
    }
}

fn links(from: &[usize], to: &[usize]) -> Vec<Link> {
    from.iter().flat_map(|&a| to.iter().map(move |&b| (a, b))).filter(|(a, b)| a != b).collect()
}

fn both_ways(one: &[usize], other: &[usize]) -> Vec<Link> {
    [links(one, other), links(other, one)].concat()
}
