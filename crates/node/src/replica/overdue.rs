//! Taking the votes of a node that has been silent for ten seconds, and giving them back.
//!
//! The catalog goes on listing its replicas, and each group's leader takes the steps. This only tells the log who is
//! overdue, and wakes and steers the partitions concerned. The catalog's own group is always steered.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trefoil_catalog::Partition;
use trefoil_log::{Group, Roster};
use trefoil_model::{MemberId, NodeId, Result};

use super::Replica;
use super::local::LocalReplicas;
use crate::catalog::voter::Voter;
use crate::net::peers::Peers;
use crate::net::ping_schedule::SMALL_CLUSTER;

/// A node loses its votes after so much silence, or after the grace time if that is shorter. Until then, the others
/// cannot come back from a reboot without it. From then on, each of them is needed until it is back.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);
/// The longest and the shortest pause between two looks. Within those, it looks just as a grace time ends.
const ROUND: Duration = Duration::from_secs(1);
const SHORTEST_ROUND: Duration = Duration::from_millis(20);
/// Groups are woken this long before then, so that each has a leader which has found the voter silent too.
const NOTICE: Duration = Duration::from_secs(3);

pub(crate) async fn keep_demoting_and_promoting(
    local: Arc<LocalReplicas>,
    voter: Arc<Voter>,
    grace: Duration,
) -> Result<()> {
    let grace = grace.min(LONGEST_SILENCE);
    let (peers, mut told) = (&local.context.peers, Vec::new());
    let (mut looked, mut pause) = (Instant::now(), ROUND);
    let began = Instant::now();
    let mut long_lost = BTreeSet::new();
    loop {
        tokio::time::sleep(pause).await;
        let mut silences = peers.silences();
        // A node that has stood still does not know who has been back meanwhile.
        let since = std::mem::replace(&mut looked, Instant::now());
        let missed = (looked - since).saturating_sub(pause);
        if missed > ROUND / 2 {
            peers.excuse_silence(missed);
            continue;
        }
        // A restart does not begin the grace time anew for a node that has lost its votes, and not been back since.
        long_lost.retain(|&node| peers.is_suspect(node));
        for (node, silence) in &mut silences {
            let is_undecided = began.elapsed() < grace && !long_lost.contains(node);
            if is_undecided && peers.alive_at(*node).is_none() && is_demoted(*node, &local, &voter)
            {
                long_lost.insert(*node);
            }
            if long_lost.contains(node) {
                *silence = grace;
            }
        }
        silences.sort();
        let time_left = || silences.iter().map(|&(node, it)| (node, grace.saturating_sub(it)));
        let due_within =
            |time| Vec::from_iter(time_left().filter(|it| it.1 <= time).map(|it| it.0));
        let (overdue, nearly_overdue) = (due_within(Duration::ZERO), due_within(NOTICE));
        let coming = time_left().map(|(_, left)| left).filter(|left| !left.is_zero());
        pause = coming.fold(ROUND, Duration::min).max(SHORTEST_ROUND);
        if overdue != told {
            local.log.note_overdue(overdue.clone());
        }
        let mut fellows = BTreeSet::new();
        for replica in local.running() {
            steer_if_concerned(&replica, &nearly_overdue, peers, &mut fellows);
        }
        // Groups that sleep send nothing, so their members' silence shows only if they are watched.
        let watched =
            fellows.iter().filter(|&&it| fellows.len() <= SMALL_CLUSTER || peers.is_suspect(it));
        watched.for_each(|&node| _ = peers.clock(node));
        told = overdue;
    }
}

/// Only a leader that reaches a node can give its votes back. So one that is cut off from it hands over its leads.
pub(crate) fn make_way(local: Arc<LocalReplicas>, voter: Arc<Voter>) -> impl Fn(NodeId) {
    move |node| {
        if is_demoted(node, &local, &voter) {
            local.log.note_choked();
        }
    }
}

/// Whether some group has taken the vote of a node's member for its silence.
fn is_demoted(node: NodeId, local: &LocalReplicas, voter: &Voter) -> bool {
    let catalog = local.catalog.copy.get();
    let Some(member) = catalog.nodes.get(&node).map(|entry| entry.member) else { return false };
    let only_learns = |group: &Group| group.status().borrow().learners.contains(&member);
    let should_vote = |it: &Partition| {
        !it.unsettled && it.replicas.iter().any(|replica| replica.member == member)
    };
    let has_seat = catalog.voters.contains(&member) && catalog.leaving_voters.is_empty();
    has_seat && voter.group().is_some_and(|group| only_learns(&group))
        || (local.running().iter())
            .any(|it| only_learns(&it.group) && should_vote(&it.partition.lock()))
}

/// Also adds the nodes of the group's members to `fellows`.
fn steer_if_concerned(
    replica: &Replica,
    nearly_overdue: &[NodeId],
    peers: &Peers,
    fellows: &mut BTreeSet<NodeId>,
) {
    let watch = replica.group.status();
    let status = watch.borrow();
    fellows.extend(status.voters.iter().chain(&status.learners).map(|member| member.node));
    let absent = status.voters.iter().filter(|voter| nearly_overdue.contains(&voter.node)).count();
    let can_demote = absent > 0 && 2 * absent < status.voters.len();
    if !can_demote && status.learners.is_empty() {
        return;
    }
    let (term, mut learners) = (status.term, status.learners.clone());
    drop(status);

    let partition = replica.partition.lock().clone();
    let voters = Vec::from_iter(partition.replicas.iter().map(|placement| placement.member));
    let is_back =
        |it: &MemberId| voters.contains(it) && peers.knows(*it) && !peers.is_suspect(it.node);
    if can_demote || learners.iter().any(is_back) {
        learners.retain(|&it| partition.incoming.is_some_and(|new| new.placement.member == it));
        replica.group.wake();
        replica.group.steer(term, Roster { revision: partition.revision, voters, learners });
    }
}
