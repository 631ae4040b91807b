//! What happens to a cluster besides bad weather: reboots, old, empty and full disks, members that
//! move, and groups that go quiet. A steward does what the catalog would, and an operator the rest.
//!
//! Only one disk is bad at a time, since no more is promised. Any number of nodes may reboot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::sync::oneshot;
use trefoil_model::{MemberId, PartitionId};

use super::node::{NODES, Node, Replica, founders, member, node_of};
use super::world::{Local, World};
use super::{FIVE, GROUPS, SECOND};
use crate::driver::Input;
use crate::membership::Membership;
use crate::{Roster, Status};

/// How long the operator watches a group without a leader, once the storm is over.
const OPERATORS_PATIENCE: Duration = Duration::from_secs(6);

pub struct Steward {
    /// Every roster so far. Old ones are delivered too.
    rosters: BTreeMap<PartitionId, Vec<Roster>>,
    /// Groups that rest, and that clients leave alone.
    pub quiet: BTreeSet<PartitionId>,
    /// The node whose disk was last emptied or put back, until the cluster has got over it.
    bad_disk: Option<usize>,
    /// The nodes whose disks a story has put back.
    suspects: BTreeSet<usize>,
    last_led: BTreeMap<PartitionId, Duration>,
}

impl Steward {
    pub fn new(nodes: &[Node]) -> Self {
        let roster = |group| {
            let hosts = nodes.iter().filter(|node| node.replicas.contains_key(&group));
            let voters = hosts.map(|node| node.me).collect();
            (group, vec![Roster { revision: 0, voters, learners: Vec::new() }])
        };
        let rosters = GROUPS.map(roster).into();
        let (quiet, suspects, last_led) = Default::default();
        Self { rosters, quiet, bad_disk: None, suspects, last_led }
    }

    fn wanted(&self, group: PartitionId) -> &[MemberId] {
        &self.rosters[&group].last().unwrap().voters
    }

    fn want(&mut self, group: PartitionId, voters: Vec<MemberId>) {
        let rosters = self.rosters.get_mut(&group).unwrap();
        rosters.push(Roster { revision: rosters.len() as u64, voters, learners: Vec::new() });
    }

    /// Whether a member is wanted, and sees the group as it should be.
    pub fn is_content_with(&self, group: PartitionId, me: MemberId, status: &Status) -> bool {
        let wanted = BTreeSet::from_iter(self.wanted(group));
        wanted.contains(&me)
            && wanted == BTreeSet::from_iter(&status.voters)
            && status.learners.is_empty()
    }

    pub fn suspect(&mut self, node: usize) {
        self.suspects.insert(node);
    }

    pub fn suspects(&self, node: usize) -> bool {
        self.bad_disk == Some(node) || self.suspects.contains(&node)
    }
}

impl World {
    pub fn steward(&mut self) -> &mut Steward {
        self.steward.as_mut().expect("this world has upheavals")
    }

    pub fn upheaval(&mut self) {
        if self.weather.stops_cleanly && self.rng.random() {
            return self.stop_cleanly();
        }
        let (outage, group) =
            (self.up_to(self.weather.outage), *GROUPS.choose(&mut self.rng).unwrap());
        let leader = self.leader(group).filter(|_| self.rng.random());
        let victim = leader.unwrap_or(self.rng.random_range(0..NODES));
        match self.rng.random_range(0..16) {
            0 => (0..NODES).for_each(|node| self.reboot(node, outage / 4)),
            1 => self.reboot(victim, outage),
            2..=4 => (0..NODES).for_each(|node| self.nodes[node].back_up()),
            5..=7 => self.roll_back(victim, outage),
            8 if self.may_lose_a_disk() => self.wipe(victim, outage),
            9..=11 => {
                let size = self.rng.random_range(if group == FIVE { 4..=5 } else { 2..=3 });
                let nodes = (0..NODES).choose_multiple(&mut self.rng, size);
                self.place(group, &nodes);
            }
            12 => {
                self.input(victim, Input::Full(true));
                self.within(outage, victim, Local::Input(Input::Full(false).into()));
            }
            13 => {
                self.input(victim, Input::Abdicate(oneshot::channel().0));
                self.within(outage, victim, Local::Restart);
            }
            _ if self.steward().quiet.remove(&group) => {}
            _ => _ = self.steward().quiet.insert(group),
        }
    }

    pub fn reboot(&mut self, node: usize, outage: Duration) {
        self.crash(node, outage);
        self.nodes[node].mark = None;
    }

    /// Asks for a group to be on these nodes.
    pub fn place(&mut self, group: PartitionId, nodes: &[usize]) {
        for &node in nodes {
            self.nodes[node].replicas.entry(group).or_insert_with(Replica::newcomer);
        }
        let voters = nodes.iter().map(|&node| self.nodes[node].me).collect();
        self.steward().want(group, voters);
    }

    fn latest_membership(&self, group: PartitionId) -> Option<&Membership> {
        let records = self.nodes.iter().filter_map(|node| node.disk.group(group));
        // A newcomer's is as old as the founders', and empty.
        records.map(|record| &record.membership).max_by_key(|it| (it.order(), it.voters.len()))
    }

    /// Not while another is bad, nor while any group has all its entries on one.
    fn may_lose_a_disk(&mut self) -> bool {
        let is_shared = |group| {
            // The entry that makes a second voter, and maybe more, is committed by the first alone.
            let saved = self.checker.last_committed(group);
            let logs = self.nodes.iter().filter_map(|node| node.disk.groups.get(&group));
            // A log may be as long, and have another leader's entry in that place.
            let holders = logs.filter(|(record, entries)| {
                record.base.index >= saved.index
                    || entries.get(&saved.index.0).is_some_and(|it| it.term == saved.term.0)
            });
            self.latest_membership(group).is_some_and(|it| {
                let reach = saved.index.0.max(it.since);
                it.voters.len() > 1 && holders.filter(|(log, _)| log.last >= reach).count() > 1
            })
        };
        GROUPS.into_iter().all(is_shared) && self.steward().bad_disk.is_none()
    }

    /// With or without a reboot, and perhaps while all others lose power.
    fn roll_back(&mut self, victim: usize, outage: Duration) {
        if !self.may_lose_a_disk() || self.nodes[victim].was_alone_in_backup() {
            return;
        }
        match self.rng.random_range(0..4) {
            0 => self.crash(victim, outage),
            1 => (0..NODES).for_each(|node| self.reboot(node, outage / 4)),
            _ => self.reboot(victim, outage / 8),
        }
        self.nodes[victim].go_back();
        self.steward().bad_disk = Some(victim);
        self.checker.tally.old_disks += 1;
        self.checker.tally.old_receipts += u64::from(self.nodes[victim].disk.receipt.is_some());
    }

    /// The node comes back as a new member, which takes the old one's place in every roster.
    pub fn wipe(&mut self, victim: usize, outage: Duration) {
        self.crash(victim, outage);
        self.nodes[victim].start_afresh();
        for group in GROUPS {
            let nodes = Vec::from_iter(self.steward().wanted(group).iter().copied().map(node_of));
            if nodes.contains(&victim) {
                self.place(group, &nodes);
            }
        }
        self.steward().bad_disk = Some(victim);
        self.checker.tally.wipes += 1;
    }

    fn tell_of_losses(&mut self) {
        let earlier = |node: &Node| {
            let (first, me) = (member(node_of(node.me)), node.me);
            (first.incarnation..me.incarnation)
                .map(move |incarnation| MemberId { incarnation, ..me })
        };
        for lost in Vec::from_iter(self.nodes.iter().flat_map(earlier)) {
            for node in 0..NODES {
                let mut statuses = GROUPS.iter().filter_map(|&group| self.status(node, group));
                let is_in_doubt = statuses.any(|status| status.doubt.is_some());
                self.checker.tally.losses_told += u64::from(is_in_doubt);
                self.input(node, Input::Emptied(lost));
            }
        }
    }

    pub fn tend_groups(&mut self) {
        if self.weather.tells_of_losses {
            self.tell_of_losses();
        }
        for group in GROUPS {
            let is_quiet = self.steward().quiet.contains(&group);
            for node in Vec::from_iter((0..NODES).filter(|&node| self.is_running(node))) {
                self.start(node, group);
                self.input(node, Input::Rest(group, is_quiet));
                let is_asleep = self.status(node, group).is_some_and(|status| status.asleep);
                self.checker.tally.naps += u64::from(is_asleep);
            }
            match self.leader(group).filter(|&leader| self.is_running(leader)) {
                Some(leader) => self.steer(group, leader),
                None => self.call_the_operator(group),
            }
        }
        if let Some(victim) = self.steward().bad_disk {
            let is_sure = |replica: &Replica| replica.status().is_some_and(|it| it.doubt.is_none());
            // A peer that was away may give the disk away long after it has caught up.
            let may_be_accused = self.weather.peers_remember && self.nodes[victim].has_gone_back;
            if self.is_running(victim)
                && !may_be_accused
                && self.nodes[victim].replicas.values().all(is_sure)
                && !GROUPS.iter().any(|&group| self.counts_on_the_lost(group))
            {
                self.steward().bad_disk = None;
            }
        }
    }

    fn steer(&mut self, group: PartitionId, leader: usize) {
        let (status, now) = (self.status(leader, group).unwrap(), self.now);
        self.steward().last_led.insert(group, now);
        let is_stale = self.weather.fault_gap.is_some() && self.rng.random_bool(0.2);
        let rosters = &self.steward.as_ref().unwrap().rosters[&group];
        let roster = if is_stale { rosters.choose(&mut self.rng) } else { rosters.last() };
        self.input(leader, Input::Steer(group, status.term, roster.unwrap().clone()));

        // A deposed leader does not know who is in the group.
        if status.committed < self.checker.last_committed(group).index {
            return;
        }
        let wanted = self.steward().wanted(group).to_vec();
        for node in 0..NODES {
            let Node { me, replicas, .. } = &mut self.nodes[node];
            if ![&wanted, &status.voters, &status.learners].iter().any(|list| list.contains(me))
                && replicas.get(&group).is_some_and(|replica| !replica.is_copying)
            {
                replicas.remove(&group);
                self.input(node, Input::Remove(group, oneshot::channel().0));
                self.checker.tally.removals += 1;
            }
        }
    }

    /// Whether a voter's log is gone: its disk was emptied, or went back to before it had joined.
    fn counts_on_the_lost(&self, group: PartitionId) -> bool {
        let is_lost = |voter: &MemberId| {
            let node = &self.nodes[node_of(*voter)];
            let was_added = node.replicas.get(&group).is_some_and(|replica| replica.is_newcomer);
            node.me != *voter || node.disk.group(group).map_or(was_added, |it| it.is_newcomer)
        };
        self.may_have_voters(group, |voters| voters.iter().any(is_lost))
    }

    /// With all that real nodes know, only a group that has no majority without an emptied disk does. A disk from
    /// before its node joined is given away only by its marks, so it is excused only where those are blanked.
    fn may_need_an_operator(&self, group: PartitionId) -> bool {
        if !self.weather.peers_remember {
            return self.counts_on_the_lost(group);
        }
        let is_emptied = |voter: &&MemberId| self.nodes[node_of(**voter)].me != **voter;
        self.may_have_voters(group, |all| match all.iter().filter(is_emptied).count() {
            emptied if self.weather.tells_of_losses => 2 * emptied >= all.len(),
            emptied => emptied > 0,
        })
    }

    fn may_have_voters(&self, group: PartitionId, are_such: impl Fn(&[MemberId]) -> bool) -> bool {
        let founded = Membership::founded_by(&founders(group));
        let latest = self.latest_membership(group).filter(|it| it.since > 0).unwrap_or(&founded);
        let changes = self.nodes.iter().flat_map(|node| node.disk.changes(group));
        let mut possible = changes.filter(|it| it.order() > latest.order()).chain([latest.clone()]);
        possible.any(|it| it.electorates().any(|voters| are_such(&Vec::from_iter(voters))))
    }

    /// One disk is lost, so the most advanced survivor has every saved entry, and the checker holds it
    /// to that. A group that is stuck for any other reason gets no help.
    fn call_the_operator(&mut self, group: PartitionId) {
        let (now, is_stormy) = (self.now, self.weather.fault_gap.is_some());
        let is_excused = self.may_need_an_operator(group);
        let last_led = self.steward().last_led.entry(group).or_default();
        if is_stormy || !is_excused {
            *last_led = now;
        } else if now > *last_led + OPERATORS_PATIENCE {
            *last_led = now + SECOND;
            let ends = (0..NODES).filter_map(|node| Some((self.status(node, group)?.last, node)));
            let (_, node) = ends.max_by_key(|(last, _)| (last.term, last.index)).unwrap();
            let revision = self.steward().rosters[&group].len() as u64 - 1;
            self.input(node, Input::ForceAlone(group, revision, oneshot::channel().0));
            self.checker.tally.forced += 1;
        }
    }
}
