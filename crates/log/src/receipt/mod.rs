//! How a node that was stopped cleanly proves that its disk is current, without a [mark](crate::mark).
//!
//! A reboot or a new container loses the mark, and the node is then in [doubt](crate::doubt) until enough
//! peers have reported. With one of three nodes down, they never do. A *receipt* is a single-use token
//! that stands in for the mark:
//!
//! 1. A node that is stopping asks a few peers, the *holders*, for a serial number each. A holder keeps
//!    its number in memory only, so a holder that is restarted, rolled back or wiped can only forget it.
//! 2. The node saves the numbers in its log, and is *mute* from then on: no group of its sends or hears
//!    anything. So a disk with a receipt on it holds every promise made before the receipt was saved.
//! 3. Whichever process next starts on such a disk stays mute until it has *spent* the receipt, even if
//!    it has its mark. A holder honours its number for the first process that presents it, and no other.
//! 4. If a majority of the holders honour it, no other process can have spoken from this disk or from
//!    a copy of it, and the disk is current. Otherwise the node is in doubt, as after any reboot.
//!
//! A process may also start on an *earlier* copy, which knows nothing of the receipt, and make promises
//! once its doubt is settled. So every process *revokes* whatever the catalog's voters hold for its
//! node. It does not wait for that. But the entry by which a leader vouches for it names the process, and
//! whoever stores that entry revokes too. A holder outside all its groups may hear of neither, but then
//! [the peers](crate::lineage) that settled its doubt refuse any disk that has not been through that process.
//!
//! The receipt is spent once half of the holders have answered, since the rest are then no majority.
//! Waiting for them is the price: see `journal/receipts.md`. The `model` checks every order of events.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trefoil_model::MemberId;

use crate::doubt::Reboots;
use crate::election::{ELECTION_TICKS, HEARTBEAT_TICKS};

/// For how long a spent receipt is still presented to the holders that have not answered.
const PROVING_TICKS: usize = 100 * ELECTION_TICKS;

/// How many numbers a holder remembers for each node, so that a late request displaces no live one.
const STUBS: usize = 4;

/// The serial number that each holder issued.
pub(crate) type Serials = BTreeMap<MemberId, u64>;

/// What a node that stopped cleanly has in its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub serials: Serials,
    /// The doubts that were open as it stopped. The receipt settles only later ones.
    pub reboots: Reboots,
}

/// What a node and its holders say to each other. Any of it may be lost, repeated or late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Message {
    /// This process is stopping, and asks for a number.
    Ask { process: u64 },
    /// Here it is, unless the holder is stopping too.
    Issued { process: u64, serial: Option<u64> },
    /// This process has started on a disk with that number.
    Spend { process: u64, serial: u64 },
    /// No other process will be honoured for it, and this says whether that one is.
    Spent { process: u64, is_honoured: bool },
    /// This process has started, so no other is to be honoured for a number from before.
    Revoke { process: u64 },
    /// None will be.
    Revoked { process: u64 },
}

/// What the node must do next.
#[derive(Debug, PartialEq)]
pub(crate) enum Effect {
    Send(MemberId, Message),
    /// Save a receipt with these numbers, and then stop.
    Save(Serials),
    /// Stop without a new receipt.
    GiveUp,
    /// Erase the receipt, no later than with the next thing that is saved. The node may speak again.
    Erase,
    /// The disk was current when this process started.
    Proven,
}

/// A holder's record of a number that it issued to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Stub {
    issued_to: u64,
    serial: u64,
    spent_by: Option<u64>,
}

/// Where a node is with its own receipt.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Running,
    /// With each holder's answer so far: whether it honoured its number.
    Spending {
        serials: Serials,
        answers: BTreeMap<MemberId, bool>,
        is_spent: bool,
    },
    /// It saves a receipt if at least `needed` of the `peers` issue a number.
    Collecting {
        peers: Vec<MemberId>,
        needed: usize,
        answers: BTreeMap<MemberId, Option<u64>>,
    },
    Stopped,
}

/// One process's part in receipts, its own and its peers'. It does no I/O.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Receipts {
    /// Drawn at random for each start. Serial numbers count up from it.
    process: u64,
    issued: u64,
    stubs: BTreeMap<MemberId, Vec<Stub>>,
    /// Whether each of the catalog's voters has confirmed this process's revocation.
    revoked: BTreeMap<MemberId, bool>,
    phase: Phase,
    /// Since the phase began.
    ticks: usize,
}

impl Receipts {
    /// For a process that has `found` these numbers on its disk.
    pub fn new(process: u64, found: Option<Serials>) -> Self {
        let spending =
            |serials| Phase::Spending { serials, answers: BTreeMap::new(), is_spent: false };
        let phase = found.map_or(Phase::Running, spending);
        Self {
            process,
            issued: 0,
            stubs: BTreeMap::new(),
            revoked: BTreeMap::new(),
            phase,
            ticks: 0,
        }
    }

    /// Whether the node's groups must neither send nor hear anything.
    pub fn is_mute(&self) -> bool {
        matches!(self.phase, Phase::Spending { is_spent: false, .. } | Phase::Stopped)
    }

    pub fn needs_ticks(&self) -> bool {
        matches!(self.phase, Phase::Spending { .. } | Phase::Collecting { .. })
            || self.revoked.values().any(|is_confirmed| !is_confirmed)
    }

    /// Revokes earlier receipts with the catalog's `voters`, until each has confirmed it or is named no more.
    pub fn revoke(&mut self, me: MemberId, voters: &[MemberId]) -> Vec<Effect> {
        let peers = voters.iter().filter(|voter| voter.node != me.node);
        self.revoked = peers.map(|peer| (*peer, self.revoked.get(peer) == Some(&true))).collect();
        self.revocations()
    }

    fn revocations(&self) -> Vec<Effect> {
        let silent = self.revoked.iter().filter(|(_, is_confirmed)| !**is_confirmed);
        silent.map(|(&to, _)| Effect::Send(to, Message::Revoke { process: self.process })).collect()
    }

    /// What a node with an unspent receipt waits for, for an operator.
    pub fn describe(&self) -> Option<String> {
        let Phase::Spending { serials, answers, is_spent: false } = &self.phase else {
            return None;
        };
        let silent = serials.keys().filter(|holder| !answers.contains_key(holder));
        let nodes: Vec<_> = silent.map(|holder| format!("node {}", holder.node)).collect();
        Some(format!("waiting to spend the receipt of its last stop with {}", nodes.join(" or ")))
    }

    /// Begins to stop. A receipt is worth its price only if the holders and `me` are a majority of the
    /// catalog's `voters`: otherwise nothing could go on when this node is back anyway.
    pub fn stop(&mut self, me: MemberId, voters: &[MemberId]) -> Vec<Effect> {
        if self.is_mute() {
            self.phase = Phase::Stopped;
            return vec![Effect::GiveUp];
        }
        let peers = voters.iter().copied().filter(|voter| voter.node != me.node).collect();
        let needed = (voters.len() / 2 + 1 - usize::from(voters.contains(&me))).max(1);
        (self.phase, self.ticks) =
            (Phase::Collecting { peers, needed, answers: BTreeMap::new() }, 0);
        self.advance(true)
    }

    pub fn tick(&mut self) -> Vec<Effect> {
        self.ticks += usize::from(self.needs_ticks());
        let mut effects = self.advance(self.ticks.is_multiple_of(HEARTBEAT_TICKS));
        let gap = if self.ticks < PROVING_TICKS { HEARTBEAT_TICKS } else { ELECTION_TICKS };
        if self.ticks.is_multiple_of(gap) {
            effects.extend(self.revocations());
        }
        effects
    }

    /// Takes a holder whose disk is gone for one that refuses, since its process has gone with the disk.
    pub fn note_emptied(&mut self, holder: MemberId) -> Vec<Effect> {
        self.receive(holder, Message::Spent { process: self.process, is_honoured: false }, false)
    }

    /// A holder that `is_stopping` issues nothing, since the asker would have to wait for its return.
    pub fn receive(&mut self, from: MemberId, message: Message, is_stopping: bool) -> Vec<Effect> {
        match (message, &mut self.phase) {
            (Message::Ask { process }, _) => {
                let serial = (!is_stopping).then(|| self.issue(from, process));
                return vec![Effect::Send(from, Message::Issued { process, serial })];
            }
            (Message::Spend { process, serial }, _) => {
                let stub =
                    self.stubs.get_mut(&from).into_iter().flatten().find(|it| it.serial == serial);
                let is_honoured =
                    stub.is_some_and(|it| *it.spent_by.get_or_insert(process) == process);
                return vec![Effect::Send(from, Message::Spent { process, is_honoured })];
            }
            (Message::Revoke { process }, _) => {
                self.note_start(from, process);
                return vec![Effect::Send(from, Message::Revoked { process })];
            }
            (Message::Revoked { process }, _) if process == self.process => {
                self.revoked.entry(from).and_modify(|is_confirmed| *is_confirmed = true);
            }
            (Message::Issued { process, serial }, Phase::Collecting { peers, answers, .. })
                if process == self.process && peers.contains(&from) =>
            {
                let answer = answers.entry(from).or_insert(serial);
                *answer = answer.and(serial);
            }
            (Message::Spent { process, is_honoured }, Phase::Spending { serials, answers, .. })
                if process == self.process && serials.contains_key(&from) =>
            {
                answers.entry(from).or_insert(is_honoured);
            }
            _ => {}
        }
        self.advance(false)
    }

    /// Honours no other process of `node`'s for a number from before this one started.
    pub fn note_start(&mut self, node: MemberId, process: u64) {
        let stubs = self.stubs.get_mut(&node).into_iter().flatten();
        for stub in stubs.filter(|it| it.issued_to != process) {
            stub.spent_by.get_or_insert(process);
        }
    }

    /// No number is ever issued anew, so a request that is repeated late cannot revive a spent one.
    fn issue(&mut self, to: MemberId, process: u64) -> u64 {
        let stubs = self.stubs.entry(to).or_default();
        if let Some(stub) = stubs.iter().find(|stub| stub.issued_to == process) {
            return stub.serial;
        }
        self.issued += 1;
        let serial = self.process.wrapping_add(self.issued);
        stubs.push(Stub { issued_to: process, serial, spent_by: None });
        stubs.drain(..stubs.len().saturating_sub(STUBS));
        serial
    }

    /// Draws the conclusions from the answers so far, and `asks` for those that it still wants.
    pub fn advance(&mut self, asks: bool) -> Vec<Effect> {
        let (process, mut effects) = (self.process, Vec::new());
        match &mut self.phase {
            Phase::Spending { serials, answers, is_spent } => {
                if !*is_spent && 2 * answers.len() >= serials.len() {
                    (*is_spent, self.ticks) = (true, 0);
                    effects.push(Effect::Erase);
                }
                let is_proven = 2 * answers.values().filter(|&&it| it).count() > serials.len();
                effects.extend(is_proven.then_some(Effect::Proven));
                if is_proven
                    || answers.len() == serials.len()
                    || (*is_spent && self.ticks > PROVING_TICKS)
                {
                    self.phase = Phase::Running;
                } else if asks {
                    let silent = serials.iter().filter(|(holder, _)| !answers.contains_key(holder));
                    let spend =
                        |(&to, &serial)| Effect::Send(to, Message::Spend { process, serial });
                    effects.extend(silent.map(spend));
                }
            }
            Phase::Collecting { peers, needed, answers } => {
                let serials: Serials =
                    answers.iter().filter_map(|(&peer, &serial)| Some((peer, serial?))).collect();
                // A lone holder is asked for a while longer, in case the whole cluster is being stopped.
                let is_complete = answers.len() == peers.len() && serials.len() != 1;
                let timeout = ELECTION_TICKS * if answers.is_empty() { 3 } else { 1 };
                if !is_complete && self.ticks < timeout {
                    let ask = |&to| Effect::Send(to, Message::Ask { process });
                    effects.extend(peers.iter().filter(|_| asks).map(ask));
                } else if serials.len() >= *needed {
                    self.phase = Phase::Stopped;
                    effects.push(Effect::Save(serials));
                } else {
                    self.phase = Phase::Running;
                    effects.push(Effect::GiveUp);
                }
            }
            Phase::Running | Phase::Stopped => {}
        }
        effects
    }

    /// Gives up on the holders, on an operator's word.
    pub fn waive(&mut self) -> Vec<Effect> {
        let was_spending = matches!(self.phase, Phase::Spending { .. });
        if was_spending {
            self.phase = Phase::Running;
        }
        Vec::from_iter(was_spending.then_some(Effect::Erase))
    }
}
