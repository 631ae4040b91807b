//! Finding the leader of a group, and staying with a request through an election.
//!
//! The catalog does not know who leads. Each node remembers who last did, and follows the hints of
//! members that turn it away.
//!
//! A leader that is frozen or cut off turns nobody away, and its successor is elected well before it is
//! suspected. So once it is [late](super::peer), its caller also asks the other members to speak up when
//! they lead, or if they can still reach it, and sends the request a second time that way.
//!
//! A node may also answer pings and no request: its disk hangs, or its link drops large packets. So a
//! caller whose request itself is slow looks too, and sends it again only if another member leads by now,
//! or has a link to the leader that carries an [echo](super::echo) while its own does not.

use std::collections::{HashMap, HashSet};
use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::select_ok;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use trefoil_catalog::{Catalog, Partition};
use trefoil_log::{Failure, Group};
use trefoil_model::{Error, ErrorKind, NodeId, PartitionId, Term};

use super::call::{Call, Handlers, NoReply};
use super::peers::{Peers, Ping};

/// How long a request looks for a leader: several elections' worth.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(40);
/// All nodes look for the catalog's leader at once, and must not keep its voters from electing one.
const CATALOG_PAUSE_PER_NODE: Duration = Duration::from_micros(250);
/// A member offers to pass a call on only if the leader answers it this much sooner than a late caller.
/// Otherwise the leader is slow for everybody, and a second copy of each request would make it slower.
const RELAY_IF_WITHIN: Duration = Duration::from_millis(40);
/// A request that has taken this long may be stuck on a node that has been replaced meanwhile.
const SLOW_AFTER: Duration = Duration::from_millis(400);
/// Time enough for a leader to find that it is choked, and to hand over.
const HANDOVER_WITHIN: Duration = Duration::from_secs(1);
/// The memory of leaders is only a shortcut, so it is simply emptied when it reaches this size.
const MAX_REMEMBERED: usize = 1 << 16;

/// Why a member did not do what was asked of its group's leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LeaderError {
    /// It does not lead, and did nothing. It may know who does.
    NotLeader(Option<NodeId>),
    /// It appended the request and then lost the lead.
    Deposed,
    /// It did nothing, and trying again at once would not help.
    Refused(Error),
}

impl LeaderError {
    pub fn of(failure: Failure, group: &Group) -> Self {
        match failure {
            Failure::NotLeader => Self::NotLeader(group.status().borrow().leader),
            Failure::Unknown => Self::Deposed,
            Failure::DiskFull => Self::Refused(log_is_full()),
            Failure::Overloaded => Self::Refused(log_is_overloaded()),
        }
    }
}

pub(crate) fn log_is_full() -> Error {
    ErrorKind::DiskFull.error(Failure::DiskFull.to_string())
}

pub(crate) fn log_is_overloaded() -> Error {
    ErrorKind::Overloaded.error(Failure::Overloaded.to_string())
}

/// The term in which this node leads a group, if it does.
///
/// Nothing watches the leader of a sleeping group, so a request that finds none here wakes it.
pub(crate) fn leading_term(group: &Group) -> Result<Term, LeaderError> {
    let status = group.status();
    let status = status.borrow();
    if status.leading {
        return Ok(status.term);
    }
    if status.asleep {
        group.wake();
    }
    Err(LeaderError::NotLeader(status.leader))
}

/// Why a group's status will never change again.
pub(crate) fn why_stopped(group: &Group) -> Error {
    let stopped = group.status().borrow().stopped.clone();
    stopped.unwrap_or_else(|| ErrorKind::Unavailable.error("its log has been closed"))
}

/// Asks a member of a group for a way to its leader, since the node that was thought to lead is late.
#[derive(Serialize, Deserialize)]
struct FindLeader {
    group: PartitionId,
    /// Whether the way must carry large messages.
    is_for_large: bool,
}

impl Call for FindLeader {
    /// The member itself once it leads, or a leader that has just answered it promptly.
    type Reply = Option<NodeId>;
    const NAME: &'static str = "find-leader";
    const TIMEOUT: Duration = PATIENCE;
}

/// Serves the search for leaders, given this node's `member_of` each group.
pub(crate) fn serve<F>(peers: Arc<Peers>, member_of: F, handlers: &mut Handlers)
where
    F: Fn(PartitionId) -> Option<Group> + Send + Sync + 'static,
{
    handlers.serve(&Arc::new((peers, member_of)), |parts, find: FindLeader| async move {
        let FindLeader { group, is_for_large } = find;
        let (peers, group) = (&parts.0, parts.1(group)?);
        let mut status = group.status();
        let leader = match leading_term(&group) {
            Err(LeaderError::NotLeader(leader)) => leader.filter(|&leader| leader != peers.me.node),
            _ => None,
        };
        let reachable = async {
            if is_for_large {
                return peers.carries_large(leader?).await?.then_some(leader?);
            }
            let answer = timeout(RELAY_IF_WITHIN, peers.call(leader?, &Ping)).await;
            answer.ok()?.ok().and(leader)
        };
        tokio::select! {
            biased;
            leads = status.wait_for(|status| status.leading).map(|now| now.is_ok()) => {
                leads.then_some(peers.me.node)
            }
            Some(leader) = reachable => Some(leader),
        }
    });
}

/// A request that no leader confirmed.
#[derive(Clone, Debug)]
pub(crate) struct Unconfirmed {
    /// Whether some attempt may take effect all the same.
    pub maybe_done: bool,
    pub error: Error,
}

impl Unconfirmed {
    /// The error for a request that changes something.
    pub fn into_outcome(self) -> Error {
        if !self.maybe_done {
            return self.error;
        }
        ErrorKind::OutcomeUnknown.error(format!("the outcome is unknown: {}", self.error))
    }
}

/// A group's members, the likeliest leader first.
pub(crate) struct GroupMembers {
    group: PartitionId,
    nodes: Vec<NodeId>,
    longest_pause: Duration,
}

impl From<&Partition> for GroupMembers {
    fn from(partition: &Partition) -> Self {
        let members = partition.placements().map(|placement| placement.member.node);
        Self::new(partition.id, [partition.preferred_leader].into_iter().chain(members))
    }
}

impl From<&Catalog> for GroupMembers {
    fn from(catalog: &Catalog) -> Self {
        let voters = catalog.voters.iter().chain(&catalog.leaving_voters);
        let longest_pause = LONGEST_PAUSE.max(CATALOG_PAUSE_PER_NODE * catalog.nodes.len() as u32);
        Self { longest_pause, ..Self::new(PartitionId::CATALOG, voters.map(|voter| voter.node)) }
    }
}

/// This node's guesses at who leads each group.
pub(crate) struct Leaders {
    pub peers: Arc<Peers>,
    guesses: Mutex<HashMap<PartitionId, NodeId>>,
}

impl Leaders {
    pub fn new(peers: Arc<Peers>) -> Arc<Self> {
        Arc::new(Self { peers, guesses: Mutex::default() })
    }

    /// Whom to ask first.
    pub fn guess(&self, group_members: &GroupMembers) -> NodeId {
        let remembered = self.guesses.lock().get(&group_members.group).copied();
        let remembered = remembered.filter(|node| group_members.nodes.contains(node));
        // Before the catalog has its first node, the only member can be this one.
        remembered.or(group_members.nodes.first().copied()).unwrap_or(self.peers.me.node)
    }

    /// Has the group's leader answer a call, which must be safe to repeat.
    pub async fn ask<T, C>(&self, group_members: &GroupMembers, call: &C) -> Result<T, Unconfirmed>
    where
        C: Call<Reply = Result<T, LeaderError>>,
    {
        self.ask_unless(None, group_members, call).await
    }

    /// The same, but nothing more is sent once the call's statement is `abandoned`, since its client may have
    /// gone on to change those rows. An attempt that is under way is waited for.
    pub async fn ask_unless<T, C>(
        &self,
        abandoned: Option<&CancellationToken>,
        group_members: &GroupMembers,
        call: &C,
    ) -> Result<T, Unconfirmed>
    where
        C: Call<Reply = Result<T, LeaderError>>,
    {
        let (mut deadline, mut is_renewed) = (Instant::now() + PATIENCE, false);
        let (mut maybe_done, mut pause) = (false, Duration::ZERO);
        let (mut node, mut round) = (self.guess(group_members), Vec::new());
        let (mut broken_by, mut complaint) = (None, None);
        // A member to which two attempts in a row have broken off. Another member's link to it may be sound.
        let mut out_of_reach = None;
        let is_abandoned = || abandoned.is_some_and(CancellationToken::is_cancelled);
        loop {
            if is_abandoned() {
                let error = ErrorKind::Cancelled.error("the statement has ended");
                return Err(Unconfirmed { maybe_done, error });
            }
            let (mut hint, began) = (None, Instant::now());
            let reply = tokio::select! {
                biased;
                reply = self.call_or_relay(node, call, out_of_reach, is_abandoned) => reply,
                reply = self.go_round(node, group_members, call, is_abandoned, &mut maybe_done) => {
                    return Ok(reply);
                }
            };
            // A request may have spent all that time on a slow link, or held back by a leader that has gone since.
            if (PATIENCE / 2..C::TIMEOUT).contains(&began.elapsed())
                && !std::mem::replace(&mut is_renewed, true)
            {
                deadline = Instant::now() + PATIENCE / 2;
            }
            match reply {
                Ok(Ok(reply)) => {
                    self.remember(group_members.group, node);
                    return Ok(reply);
                }
                Ok(Err(LeaderError::Refused(error))) => {
                    return Err(Unconfirmed { maybe_done, error });
                }
                Ok(Err(LeaderError::NotLeader(leader))) => hint = leader,
                Ok(Err(LeaderError::Deposed)) => maybe_done = true,
                Err(failure) => {
                    maybe_done |= failure.maybe_received;
                    // Such attempts end too soon for anybody to go round their leader.
                    if failure.maybe_received
                        && broken_by.replace(node) == Some(node)
                        && complaint.as_ref().is_none_or(JoinHandle::is_finished)
                    {
                        out_of_reach = Some(node);
                        let others = group_members.nodes.iter().copied().filter(|&it| it != node);
                        let (peers, others) = (self.peers.clone(), others.collect());
                        complaint =
                            Some(tokio::spawn(
                                async move { peers.complain_to(node, others).await },
                            ));
                    }
                }
            }
            if Instant::now() > deadline {
                return Err(Unconfirmed { maybe_done, error: group_members.has_no_leader() });
            }
            let hint = hint.filter(|&it| !self.peers.is_suspect(it) && out_of_reach != Some(it));
            node = group_members.next(&mut round, node, hint);
            if !pause.is_zero() {
                sleep(pause).await;
            }
            pause = (pause * 2).clamp(Duration::from_millis(1), group_members.longest_pause);
        }
    }

    async fn call_or_relay<T, C>(
        &self,
        node: NodeId,
        call: &C,
        out_of_reach: Option<NodeId>,
        is_abandoned: impl Fn() -> bool,
    ) -> Result<C::Reply, NoReply>
    where
        C: Call<Reply = Result<T, LeaderError>>,
    {
        let needs_relay = |leader| {
            self.peers.is_suspect(leader)
                || out_of_reach == Some(leader) && node != self.peers.me.node
        };
        let leader = match self.peers.call(node, call).await? {
            Err(LeaderError::NotLeader(Some(leader))) if needs_relay(leader) && !is_abandoned() => {
                leader
            }
            reply => return Ok(reply),
        };
        // A leader that a majority still follows is not replaced just because we cannot reach it.
        self.peers.call_via(node, leader, call).await
    }

    /// Once `asked` is late, has the call answered by way of another member. It never fails: what becomes
    /// of the first attempt decides that.
    async fn go_round<T, C>(
        &self,
        asked: NodeId,
        group_members: &GroupMembers,
        call: &C,
        is_abandoned: impl Fn() -> bool,
        maybe_done: &mut bool,
    ) -> T
    where
        C: Call<Reply = Result<T, LeaderError>>,
    {
        if !C::IS_AWAITED {
            return pending().await;
        }
        let mut next_way = None;
        loop {
            let (via, leader) = match next_way.take() {
                Some(way) => way,
                None => self.find_way_round(asked, group_members).await,
            };
            if is_abandoned() {
                return pending().await;
            }
            let was_in_doubt = std::mem::replace(maybe_done, true);
            let attempt = async {
                match via == leader {
                    true => self.peers.call(leader, call).await,
                    false => self.peers.call_via(via, leader, call).await,
                }
            };
            // The second copy may get stuck as the first did.
            let reply = tokio::select! {
                biased;
                reply = Box::pin(attempt) => reply,
                way = Box::pin(self.find_way(leader, group_members, false)) => {
                    next_way = Some(way);
                    continue;
                }
            };
            match reply {
                Ok(Ok(reply)) => {
                    self.remember(group_members.group, leader);
                    return reply;
                }
                Ok(Err(LeaderError::Deposed)) => {}
                Ok(Err(_)) => *maybe_done = was_in_doubt,
                Err(failure) => *maybe_done = was_in_doubt || failure.maybe_received,
            }
            sleep(group_members.longest_pause).await;
        }
    }

    /// Waits until `asked` is late or out of reach for large messages, and another member leads or can reach
    /// the leader. Or until it is slow and has been replaced. Returns that member and the leader.
    pub async fn find_way_round(
        &self,
        asked: NodeId,
        group_members: &GroupMembers,
    ) -> (NodeId, NodeId) {
        self.find_way(asked, group_members, true).await
    }

    /// The same. Only if it `may_stay` will another way to `asked` itself do.
    async fn find_way(
        &self,
        asked: NodeId,
        group_members: &GroupMembers,
        may_stay: bool,
    ) -> (NodeId, NodeId) {
        let peers = &self.peers;
        let others = || group_members.nodes.iter().copied().filter(move |&member| member != asked);
        let ask_others = async |is_for_large, patience, may_stay| {
            let find = FindLeader { group: group_members.group, is_for_large };
            let ask = async |via| {
                let leader = timeout(patience, peers.call(via, &find)).await;
                Some((via, leader.ok()?.ok()?.filter(|&leader| may_stay || leader != asked)?))
            };
            let asking =
                Vec::from_iter(others().map(|via| Box::pin(ask(via).map(|it| it.ok_or(())))));
            if asking.is_empty() { None } else { select_ok(asking).await.ok().map(|(way, _)| way) }
        };
        let if_late_or_replaced = async {
            loop {
                let late = async {
                    if may_stay { peers.until_late(asked).await } else { pending().await }
                };
                let is_late = timeout(SLOW_AFTER, late).await.is_ok();
                let patience = if is_late { PATIENCE } else { 2 * RELAY_IF_WITHIN };
                if let Some(way) = Box::pin(ask_others(false, patience, is_late)).await {
                    return way;
                }
                sleep(group_members.longest_pause).await;
            }
        };
        let if_choked = async {
            loop {
                sleep(SLOW_AFTER).await;
                let look = async {
                    peers.complain_to(asked, others().collect()).await.then_some(())?;
                    ask_others(true, HANDOVER_WITHIN, may_stay).await
                };
                if let Some(way) = Box::pin(look).await {
                    return way;
                }
            }
        };
        // A leader that then gives up its leads is found to have been replaced.
        let reporting = async {
            loop {
                sleep(SLOW_AFTER).await;
                Box::pin(peers.report_slowness(asked, others().collect())).await;
            }
        };
        tokio::select! {
            biased;
            way = if_late_or_replaced => way,
            never = reporting => never,
            way = if_choked => way,
        }
    }

    fn remember(&self, group: PartitionId, leader: NodeId) {
        let mut guesses = self.guesses.lock();
        if guesses.len() >= MAX_REMEMBERED {
            guesses.clear();
        }
        guesses.insert(group, leader);
    }
}

impl GroupMembers {
    fn new(group: PartitionId, members: impl Iterator<Item = NodeId>) -> Self {
        let mut seen = HashSet::new();
        let nodes = members.filter(|&node| seen.insert(node)).collect();
        Self { group, nodes, longest_pause: LONGEST_PAUSE }
    }

    /// Whom to ask after `asked`: whom it named, or else the next member in turn.
    ///
    /// Nobody is asked twice in a `round`. A member that has been dropped names the same leader for
    /// ever, and following it each time could go round in a circle that leaves the real one out.
    fn next(&self, round: &mut Vec<NodeId>, asked: NodeId, hint: Option<NodeId>) -> NodeId {
        round.push(asked);
        if self.nodes.iter().all(|node| round.contains(node)) {
            *round = vec![asked];
        }
        let after = self.nodes.iter().skip_while(|&&node| node != asked);
        let named = hint.iter().filter(|leader| self.nodes.contains(leader));
        let mut candidates = named.chain(after).chain(&self.nodes).copied();
        candidates.find(|node| !round.contains(node)).unwrap_or(asked)
    }

    fn has_no_leader(&self) -> Error {
        let group = self.group.describe();
        let nodes: Vec<String> = self.nodes.iter().map(NodeId::to_string).collect();
        let nodes = nodes.join(", ");
        ErrorKind::Unavailable.error(format!("{group} has no majority among nodes {nodes}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hints_are_followed_and_otherwise_every_member_gets_its_turn() {
        let group_members = GroupMembers::new(PartitionId(1), [4, 2, 6].map(NodeId).into_iter());
        for (asked, hint, next) in
            [(4, None, 2), (6, None, 4), (4, Some(6), 6), (2, Some(2), 6), (2, Some(9), 6)]
        {
            let chosen = group_members.next(&mut Vec::new(), NodeId(asked), hint.map(NodeId));
            assert_eq!(chosen, NodeId(next));
        }
    }

    #[test]
    fn a_member_that_keeps_naming_a_former_leader_keeps_nobody_from_being_asked() {
        let nodes = [2, 1, 3, 5].map(NodeId).into_iter();
        let (group_members, mut round) = (GroupMembers::new(PartitionId(1), nodes), Vec::new());
        let next = |&asked: &NodeId| {
            Some(group_members.next(&mut round, asked, (asked == NodeId(5)).then_some(NodeId(3))))
        };
        let asked = std::iter::successors(Some(NodeId(3)), next).take(8).map(|node| node.0);
        assert_eq!(Vec::from_iter(asked), [3, 5, 2, 1, 3, 5, 2, 1]);
    }
}
