//! The clock, the network and the faults: one queue of events, in order of time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;
use trefoil_model::{ErrorKind, LogIndex, LogPosition, PartitionId, Result};

use super::checker::{Checker, ProposalId, violation};
use super::client::Call;
use super::node::{NODES, Node, node_of};
use super::upheaval::Steward;
use super::weather::{Sabotage, Weather};
use super::{GROUPS, SECOND, THREE, ms};
use crate::driver::{Driver, Input, Read};
use crate::packet::{Message, Note, Packet};
use crate::{Status, receipt};

enum Event {
    Client,
    Fault,
    Upheaval,
    Steward,
    Arrive(usize, Bytes),
    /// For a node, if it is still in that life.
    Local(usize, u64, Local),
}

pub enum Local {
    Boot,
    Restart,
    Exit,
    Tick,
    Round,
    Synced,
    Read(Read),
    Input(Box<Input>),
    Install(PartitionId, LogPosition),
    Restore(PartitionId),
}

pub struct World {
    pub now: Duration,
    /// The same, for the nodes' clocks.
    millis: Arc<AtomicI64>,
    pub weather: Weather,
    pub checker: Checker,
    pub steward: Option<Steward>,
    pub rng: SmallRng,
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    pub nodes: Vec<Node>,
    /// Until when packets from one node to another are lost.
    pub cut_until: [[Duration; NODES]; NODES],
    /// How much later than usual each node gets its packets.
    pub delay_to: [Duration; NODES],
    /// A node whose packets are lost if they carry entries.
    pub black_hole: Option<usize>,
    pub calls: Vec<Call>,
    pub next_proposal: ProposalId,
}

impl World {
    pub fn new(seed: u64, weather: Weather) -> Self {
        let mut world = Self {
            now: Duration::ZERO,
            millis: Arc::default(),
            weather,
            checker: Checker::default(),
            steward: None,
            rng: SmallRng::seed_from_u64(seed),
            events: BTreeMap::new(),
            scheduled: 0,
            nodes: (0..NODES).map(Node::new).collect(),
            cut_until: Default::default(),
            delay_to: Default::default(),
            black_hole: None,
            calls: Vec::new(),
            next_proposal: 0,
        };
        (0..NODES).for_each(|node| world.within(ms(20), node, Local::Boot));
        world.after(Duration::ZERO, Event::Client);
        world.after(Duration::ZERO, Event::Fault);
        if world.weather.has_steward {
            world.steward = Some(Steward::new(&world.nodes));
            world.after(Duration::ZERO, Event::Steward);
            world.after(SECOND, Event::Upheaval);
        }
        world
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        longest.mul_f64(self.rng.random())
    }

    fn after(&mut self, delay: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + delay, self.scheduled), event);
    }

    pub fn within(&mut self, longest: Duration, node: usize, local: Local) {
        let delay = self.up_to(longest);
        self.after(delay, Event::Local(node, self.nodes[node].life, local));
    }

    pub fn status(&self, node: usize, group: PartitionId) -> Option<Status> {
        self.nodes[node].replicas.get(&group)?.status()
    }

    pub fn is_running(&self, node: usize) -> bool {
        self.nodes[node].driver.is_some() && self.nodes[node].paused_until <= self.now
    }

    pub fn statuses(&self) -> String {
        let line = |node: &Node, group| {
            let status = node.replicas.get(&group)?.status();
            Some(format!("\n{group} on {}: {status:?}", node.me))
        };
        GROUPS
            .iter()
            .flat_map(|group| self.nodes.iter().filter_map(|node| line(node, *group)))
            .collect()
    }

    /// A node that claims to lead `group`.
    pub fn leader(&self, group: PartitionId) -> Option<usize> {
        let leads = |node: &Node| node.replicas.get(&group)?.status().map(|status| status.leading);
        self.nodes.iter().position(|node| leads(node) == Some(true))
    }

    /// Says whether `done` came true in time.
    pub fn run_until(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Result<bool> {
        let end = self.now + limit;
        while !done(self) {
            let ((time, _), event) = self.events.pop_first().expect("clients never stop");
            self.now = time;
            self.millis.store(time.as_millis() as i64, Relaxed);
            self.happen(event)?;
            if self.now > end {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn run_for(&mut self, time: Duration) -> Result<()> {
        self.run_until(time, |_| false).map(drop)
    }

    /// Ends the faults. Every call must then be answered, and every member apply a new entry.
    pub fn calm_down(&mut self) -> Result<()> {
        let outage = self.weather.outage;
        self.weather = Weather {
            options: self.weather.options.clone(),
            sabotage: self.weather.sabotage,
            tells_of_losses: self.weather.tells_of_losses,
            peers_remember: self.weather.peers_remember,
            ..Weather::fair()
        };
        self.steward.iter_mut().for_each(|steward| steward.quiet.clear());
        let asked = self.next_proposal;
        self.run_for(outage)?;
        let targets = GROUPS.map(|group| (group, self.checker.last_committed(group).index));
        let has_recovered = |world: &Self| {
            let is_old = |call: &Call| match call {
                Call::Propose(_, _, id, _) => *id < asked,
                Call::Fence(_, before, _) => before.next_proposal < asked,
            };
            let has_moved_on = |node: &Node, (group, target): &(PartitionId, LogIndex)| {
                node.replicas.get(group).is_none_or(|replica| {
                    let is_complete = |status: Status| match &world.steward {
                        _ if status.doubt.is_some() => false,
                        Some(steward) => steward.is_content_with(*group, node.me, &status),
                        None => *group == THREE || status.voters.len() == NODES,
                    };
                    replica.applied.index > *target && replica.status().is_some_and(is_complete)
                })
            };
            !world.calls.iter().any(is_old)
                && world
                    .nodes
                    .iter()
                    .all(|node| targets.iter().all(|target| has_moved_on(node, target)))
        };
        // A lost disk may take an operator, and then a group has to grow again.
        let limit = if self.steward.is_some() { 25 * SECOND } else { 10 * SECOND };
        if self.run_until(limit, has_recovered)? {
            return Ok(());
        }
        violation(format!("no recovery after the faults ended:{}", self.statuses()))
    }

    fn happen(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Client => {
                let gap = self.up_to(self.weather.request_gap);
                self.after(gap, Event::Client);
                self.client();
            }
            Event::Fault => self.fault(),
            Event::Upheaval => {
                if let Some(gap) = self.weather.upheaval_gap.map(|gap| self.up_to(gap)) {
                    self.after(gap, Event::Upheaval);
                    self.upheaval();
                }
            }
            Event::Steward => {
                self.after(ms(100), Event::Steward);
                self.tend_groups();
            }
            Event::Arrive(node, _) | Event::Local(node, ..)
                if self.now < self.nodes[node].paused_until =>
            {
                self.after(self.nodes[node].paused_until - self.now, event);
            }
            Event::Arrive(node, bytes) => {
                self.input(
                    node,
                    Input::Packet(Packet::decode(bytes).expect("members send good packets")),
                );
            }
            Event::Local(node, life, local) if life == self.nodes[node].life => {
                return match self.local(node, local) {
                    Err(error)
                        if error.kind == ErrorKind::StaleDisk
                            && self.steward.as_ref().is_some_and(|it| it.suspects(node)) =>
                    {
                        self.wipe(node, ms(100));
                        Ok(())
                    }
                    Err(_)
                        if self.nodes[node].driver.as_ref().is_some_and(|it| it.has_lost_time)
                            && self.nodes[node].clock_offset < 0 =>
                    {
                        self.reboot(node, ms(100));
                        Ok(())
                    }
                    outcome => outcome,
                };
            }
            Event::Local(..) => {}
        }
        Ok(())
    }

    /// The round ends a little later, so that it may take in several inputs.
    pub fn input(&mut self, node: usize, input: Input) {
        if let Some(driver) = &mut self.nodes[node].driver {
            driver.handle(input);
            self.within(self.weather.latency / 4, node, Local::Round);
        }
    }

    fn local(&mut self, me: usize, local: Local) -> Result<()> {
        let node = &mut self.nodes[me];
        match local {
            Local::Boot => return self.boot(me),
            Local::Restart => self.crash(me, ms(100)),
            Local::Exit => self.exit(me),
            Local::Tick => {
                let next = Event::Local(me, node.life, Local::Tick);
                self.after(self.weather.options.tick(), next);
                self.input(me, Input::Tick);
                self.tend_state_machines(me);
            }
            Local::Round => return self.round(me),
            Local::Synced if node.is_hung => {}
            Local::Synced => {
                let batch = node.writing.take().expect("one write at a time");
                if self.weather.sabotage == Some(Sabotage::AcknowledgeBeforeFsync)
                    && self.rng.random_bool(0.1)
                {
                    node.truly_synced = Some(node.disk.clone());
                }
                node.sync(&batch);
                self.input(me, Input::Saved(batch));
            }
            Local::Read(read) => {
                let outcome = read.perform(&node.disk);
                self.within(self.weather.fsync, me, Local::Input(outcome.into()));
            }
            Local::Input(input) => self.input(me, *input),
            Local::Install(group, position) => {
                let replica = node.replicas.get_mut(&group).unwrap();
                (replica.flushed, replica.applied) = (position, position);
                self.checker.tally.checkpoints += 1;
                self.within(self.weather.checkpoint_copy, me, Local::Restore(group));
            }
            Local::Restore(group) => {
                let replica = node.replicas.get_mut(&group).unwrap();
                replica.is_copying = false;
                let restore = Input::Restore(group, replica.flushed, oneshot::channel().0);
                self.input(me, restore);
            }
        }
        Ok(())
    }

    fn boot(&mut self, me: usize) -> Result<()> {
        use Sabotage::{AcknowledgeBeforeFsync, TrustAnyDisk};
        let trusts = matches!(self.weather.sabotage, Some(AcknowledgeBeforeFsync | TrustAnyDisk));
        let (node, options) = (&mut self.nodes[me], self.weather.options.clone());
        let reboots = node.open(trusts)?;
        let (receipt, lineage) = (node.disk.receipt.clone(), node.disk.lineage.clone());
        let mut driver =
            Driver::new(node.me, options, reboots, receipt, lineage, self.rng.random());
        let (millis, offset) = (self.millis.clone(), node.clock_offset);
        driver.keep_time_by(Arc::new(move || millis.load(Relaxed) + offset), 0);
        node.driver = Some(driver);
        if self.weather.demotes {
            self.input(me, Input::Overdue(self.nodes.iter().map(|it| it.me.node).collect()));
        }
        if self.weather.sabotage == Some(TrustAnyDisk) {
            self.input(me, Input::BoundDoubt(PartitionId::CATALOG));
        }
        GROUPS.into_iter().for_each(|group| self.start(me, group));
        self.within(self.weather.options.tick(), me, Local::Tick);
        Ok(())
    }

    /// Starts a node's member of a group, if it should have one and has none.
    pub fn start(&mut self, me: usize, group: PartitionId) {
        let replica = self.nodes[me].replicas.get_mut(&group);
        if let Some(replica) = replica.filter(|it| it.starting.is_none() && it.status().is_none()) {
            let (reply, started) = oneshot::channel();
            replica.starting = Some(started);
            self.input(me, Input::Start(self.nodes[me].spec(group), reply));
        }
    }

    fn round(&mut self, me: usize) -> Result<()> {
        let output = self.nodes[me].driver.as_mut().expect("it is alive").finish_round()?;
        output.packets.iter().try_for_each(|packet| self.nodes[me].disk.backs(packet))?;
        let has_spoken = !output.packets.is_empty();
        output.packets.into_iter().for_each(|packet| self.send(me, packet));
        output.reads.into_iter().for_each(|read| self.within(ms(1), me, Local::Read(read)));
        if let Some(batch) = output.batch {
            self.nodes[me].disk.check_keeps_tails(&batch, &self.checker)?;
            assert!(self.nodes[me].writing.replace(batch).is_none());
            self.within(self.weather.fsync, me, Local::Synced);
        }
        self.nodes[me].apply(me, &mut self.checker)?;
        self.collect_answers()?;
        if has_spoken
            && self.nodes[me].writing.is_some()
            && self.rng.random_bool(self.weather.untimely_crash)
        {
            let outage = self.up_to(self.weather.latency);
            self.crash(me, outage);
        }
        Ok(())
    }

    fn send(&mut self, from: usize, mut packet: Packet) {
        if !self.weather.peers_remember {
            packet.marks = Default::default();
        }
        for (_, message) in &mut packet.messages {
            if let Message::Note(Note::Receipt(receipt::Message::Spent { is_honoured, .. })) =
                message
            {
                *is_honoured |= self.weather.sabotage == Some(Sabotage::HonourAnyReceipt);
            }
        }
        if self.weather.sabotage == Some(Sabotage::FenceWithoutMajority) {
            for (group, message) in &packet.messages {
                if let Message::Note(Note::Confirm { term, round }) = *message {
                    let messages = vec![(*group, Message::Note(Note::Confirmed { term, round }))];
                    let marks = Default::default();
                    let answer = Packet { from: packet.to, to: packet.from, marks, messages };
                    self.input(from, Input::Packet(answer));
                }
            }
        }
        let (to, bytes) = (node_of(packet.to), packet.encode());
        let mut checksum = crc32fast::Hasher::new_with_initial(self.checker.tally.packets);
        checksum.update(&bytes[..bytes.len() - 4]);
        self.checker.tally.packets = checksum.finalize();

        if self.now < self.cut_until[from][to] || self.rng.random_bool(self.weather.loss) {
            return;
        }
        if self.black_hole == Some(from) && packet.payload() > 0 {
            return;
        }
        for _ in 0..=u8::from(self.rng.random_bool(self.weather.repetition)) {
            let straggles = self.rng.random_bool(self.weather.straggling);
            let delay = self.up_to(if straggles { 3 * SECOND } else { self.weather.latency });
            self.after(delay + self.delay_to[to], Event::Arrive(to, bytes.clone()));
        }
    }

    /// Flushes now and then, and copies a checkpoint when asked to; in a storm, also unasked.
    fn tend_state_machines(&mut self, me: usize) {
        for group in Vec::from_iter(self.nodes[me].replicas.keys().copied()) {
            let replica = self.nodes[me].replicas.get_mut(&group).unwrap();
            let Some(status) = replica.status().filter(|_| !replica.is_copying) else { continue };
            let beyond = LogIndex(replica.applied.index.0 + 1);
            if self.rng.random_bool(0.2) {
                replica.flushed = replica.applied;
                let release = Input::Release(group, replica.flushed.index);
                self.input(me, release);
            }
            let unasked = self.weather.fault_gap.is_some() && self.rng.random_bool(0.02);
            let Some(needed) = status.needs_checkpoint.or(unasked.then_some(beyond)) else {
                continue;
            };
            let peers = (0..NODES).filter(|node| self.checker.outsider != Some(*node));
            let peers = peers.filter_map(|node| self.nodes[node].replicas.get(&group));
            let checkpoints =
                peers.map(|peer| peer.applied).filter(|position| position.index >= needed);
            if let Some(position) = checkpoints.choose(&mut self.rng) {
                self.nodes[me].replicas.get_mut(&group).unwrap().is_copying = true;
                self.within(self.weather.checkpoint_copy, me, Local::Install(group, position));
            }
        }
    }

    pub fn crash(&mut self, node: usize, outage: Duration) {
        self.checker.tally.crashes += 1;
        self.nodes[node].lose_power(self.rng.random());
        self.after(outage, Event::Local(node, self.nodes[node].life, Local::Boot));
    }

    pub fn pause(&mut self, node: usize, outage: Duration) {
        self.nodes[node].paused_until = self.now + outage;
    }

    fn fault(&mut self) {
        let Some(gap) = self.weather.fault_gap else { return };
        let (gap, outage) = (self.up_to(gap), self.up_to(self.weather.outage));
        self.after(gap, Event::Fault);
        // Leaders are where the harm is.
        let group = GROUPS[self.rng.random_range(0..3)];
        let leader = self.leader(group).filter(|_| self.rng.random());
        let victim = leader.unwrap_or(self.rng.random_range(0..NODES));
        match self.rng.random_range(0..10) {
            0 => (0..NODES).for_each(|node| self.crash(node, outage / 4)),
            1..=3 => self.crash(victim, outage),
            4 => self.pause(victim, outage),
            kind => {
                // The victim and perhaps one other are cut off: from hearing, from speaking, or both.
                let side = [victim, self.rng.random_range(0..NODES)];
                for (inside, outside) in
                    side.into_iter().flat_map(|node| (0..NODES).map(move |other| (node, other)))
                {
                    if !side.contains(&outside) && kind != 5 {
                        self.cut_until[inside][outside] = self.now + outage;
                    }
                    if !side.contains(&outside) && kind != 6 {
                        self.cut_until[outside][inside] = self.now + outage;
                    }
                }
            }
        }
    }
}
