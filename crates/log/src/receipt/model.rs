//! An exhaustive check of receipts, on the real [`Receipts`] in a small world.
//!
//! One node makes promises, stops, crashes, loses its mark, and has its disk copied and put back. Its
//! holders restart, which is all that a rollback or a wipe can do to what they keep in memory. A message
//! that has been sent can arrive any number of times, at any later moment, in any life of its receiver.
//! Every state within the budgets is visited, and in none may the node trust a disk that lacks a promise.
//!
//! A node in doubt makes promises here too, as it does once its groups have settled the doubt. The one
//! assumption is that its revocation has reached the holders by then. `PromisesUnrevoked` shows that
//! this is needed.

use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, RandomState};

use trefoil_model::NodeId;

use super::*;

const NODE: u32 = 1;
const FIRST_HOLDER: u32 = 2;

fn member(node: u32) -> MemberId {
    MemberId { node: NodeId(node), incarnation: 0 }
}

/// A rule broken on purpose, to show that the search can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Sabotage {
    /// A node that has its mark speaks at once, and spends the receipt when it can.
    MarkSkipsSpending,
    /// The node goes on speaking after it has saved the receipt.
    NotMuteOnceSaved,
    /// A holder keeps its stubs on a disk, which goes back to before one was spent.
    StubsOnDisk,
    /// A holder draws the same numbers in every life.
    SerialsRepeat,
    /// A node in doubt makes promises before the holders have heard from it.
    PromisesUnrevoked,
    /// One holder's word is taken for proof.
    OneHolderProves,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// Whether it lacks a promise that has been made, from it or from a copy.
    is_old: bool,
    /// Whether a start has found no mark, and nothing has settled that.
    is_doubted: bool,
    /// The receipt, and `is_doubted` as it was saved.
    receipt: Option<(Serials, bool)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    receipts: Receipts,
    /// What the disk will hold after the next fsync.
    unsynced: Disk,
    was_doubted_at_stop: bool,
    is_stopping: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    process: Option<Process>,
    disk: Disk,
    copy: Option<Disk>,
    has_mark: bool,
    holders: Vec<Receipts>,
    /// Each message, with the holder that it is from or for.
    sent: BTreeSet<(u32, Message)>,
    starts_left: u8,
    stops_left: u8,
    copies_left: u8,
    holder_restarts_left: u8,
    sabotage: Option<Sabotage>,
}

impl State {
    fn perform(&mut self, effects: Vec<Effect>) {
        let process = self.process.as_mut().expect("only a process has effects");
        for effect in effects {
            match effect {
                Effect::Send(to, message) => _ = self.sent.insert((to.node.0, message)),
                Effect::Save(serials) => {
                    process.unsynced.receipt = Some((serials, process.unsynced.is_doubted));
                }
                Effect::Erase => process.unsynced.receipt = None,
                Effect::Proven => process.unsynced.is_doubted = process.was_doubted_at_stop,
                Effect::GiveUp => {}
            }
        }
    }

    fn start(&mut self) {
        self.starts_left -= 1;
        self.disk.is_doubted |= !std::mem::replace(&mut self.has_mark, true);
        let (serials, was_doubted_at_stop) = self.disk.receipt.clone().unzip();
        let mut receipts = Receipts::new(self.starts_left.into(), serials);
        let mut effects = receipts.advance(true);
        if self.disk.is_doubted {
            effects.extend(receipts.revoke(member(NODE), &self.voters()));
        }
        let (unsynced, was_doubted_at_stop) =
            (self.disk.clone(), was_doubted_at_stop == Some(true));
        self.process =
            Some(Process { receipts, unsynced, was_doubted_at_stop, is_stopping: false });
        self.perform(effects);
    }

    fn voters(&self) -> Vec<MemberId> {
        (NODE..).take(1 + self.holders.len()).map(member).collect()
    }

    fn may_settle_doubt(&self, process: &Process) -> bool {
        !process.unsynced.is_doubted
            || process.receipts.revoked.values().all(|&is_confirmed| is_confirmed)
            || self.sabotage == Some(Sabotage::PromisesUnrevoked)
    }

    fn may_speak(&self, process: &Process) -> bool {
        let has_stopped = process.receipts.phase == Phase::Stopped;
        match self.sabotage {
            Some(Sabotage::MarkSkipsSpending) if !has_stopped && !self.disk.is_doubted => true,
            Some(Sabotage::NotMuteOnceSaved) if has_stopped => true,
            _ => !process.receipts.is_mute(),
        }
    }

    /// A promise is on the disk before anyone hears of it. Its groups have settled any doubt by then.
    fn promise(&mut self) {
        let process = self.process.as_mut().expect("it runs");
        (process.unsynced.is_old, process.unsynced.is_doubted) = (false, false);
        self.disk = process.unsynced.clone();
        self.copy.iter_mut().for_each(|copy| copy.is_old = true);
    }

    fn deliver(&mut self, holder: u32, message: Message) {
        if let Message::Ask { .. } | Message::Spend { .. } | Message::Revoke { .. } = message {
            let receipts = &mut self.holders[(holder - FIRST_HOLDER) as usize];
            for effect in receipts.receive(member(NODE), message, false) {
                let Effect::Send(_, reply) = effect else { unreachable!("a holder only answers") };
                self.sent.insert((holder, reply));
            }
        } else if let Some(process) = &mut self.process {
            let mut effects = process.receipts.receive(member(holder), message, false);
            let honoured = Message::Spent { process: process.receipts.process, is_honoured: true };
            if self.sabotage == Some(Sabotage::OneHolderProves) && message == honoured {
                effects.push(Effect::Proven);
            }
            self.perform(effects);
        }
    }

    fn restart_holder(&mut self, holder: usize) {
        self.holder_restarts_left -= 1;
        let old = &mut self.holders[holder];
        match self.sabotage {
            Some(Sabotage::StubsOnDisk) => {
                old.stubs.values_mut().flatten().for_each(|it| it.spent_by = None)
            }
            Some(Sabotage::SerialsRepeat) => *old = Receipts::new(old.process, None),
            _ => *old = Receipts::new(old.process + 100, None),
        }
    }

    fn successors(&self) -> Vec<Self> {
        let mut next = Vec::new();
        let mut step = |is_possible: bool, change: &dyn Fn(&mut Self)| {
            if is_possible {
                next.push(self.clone());
                let state = next.last_mut().expect("it was just pushed");
                change(state);
                state.drop_dead_replies();
            }
        };
        match &self.process {
            None => {
                step(self.starts_left > 0, &Self::start);
                step(self.has_mark, &|it| it.has_mark = false);
                // With its mark, a disk that has gone back is refused before any of this begins.
                step(self.copy.is_some() && !self.has_mark, &|it| {
                    std::mem::swap(&mut it.disk, it.copy.as_mut().expect("there is one"));
                });
            }
            Some(process) => {
                step(true, &|it| it.process = None);
                step(true, &|it| it.disk = process.unsynced.clone());
                step(self.may_speak(process) && self.may_settle_doubt(process), &Self::promise);
                step(self.stops_left > 0 && !process.is_stopping, &|it| {
                    let voters = it.voters();
                    let process = it.process.as_mut().expect("it runs");
                    (it.stops_left, process.is_stopping) = (it.stops_left - 1, true);
                    let effects = process.receipts.stop(member(NODE), &voters);
                    it.perform(effects);
                });
                step(matches!(process.receipts.phase, Phase::Collecting { .. }), &|it| {
                    let receipts = &mut it.process.as_mut().expect("it runs").receipts;
                    receipts.ticks = PROVING_TICKS;
                    let effects = receipts.advance(false);
                    it.perform(effects);
                });
            }
        }
        step(self.copies_left > 0, &|it| (it.copy, it.copies_left) = (Some(it.disk.clone()), 0));
        for holder in 0..self.holders.len() {
            step(self.holder_restarts_left > 0, &|it| it.restart_holder(holder));
        }
        for &(holder, message) in &self.sent {
            step(true, &|it| it.deliver(holder, message));
        }
        next
    }

    /// Replies name their process, so those to one that has ended could only ever be ignored.
    fn drop_dead_replies(&mut self) {
        let running = self.process.as_ref().map(|process| process.receipts.process);
        self.sent.retain(|(_, message)| match *message {
            Message::Issued { process, .. }
            | Message::Spent { process, .. }
            | Message::Revoked { process } => Some(process) == running,
            Message::Ask { .. } | Message::Spend { .. } | Message::Revoke { .. } => true,
        });
    }

    fn trusted_disk(&self) -> Option<&Disk> {
        let process = self.process.as_ref().filter(|process| self.may_speak(process))?;
        (!process.unsynced.is_doubted).then_some(&process.unsynced)
    }
}

/// How many states there are, and in how many a receipt has settled a doubt; or one that is unsafe.
fn search(holders: u32, sabotage: Option<Sabotage>) -> Result<(usize, usize), Box<State>> {
    let mut first = State {
        process: None,
        disk: Disk::default(),
        copy: None,
        has_mark: true,
        holders: (1..=holders)
            .map(|holder| Receipts::new(1000 * u64::from(holder), None))
            .collect(),
        sent: BTreeSet::new(),
        starts_left: 3,
        stops_left: 1,
        copies_left: 1,
        holder_restarts_left: 1,
        sabotage,
    };
    first.start();
    // Only the states' hashes are kept. Among a million, two agree once in 40 million searches.
    let (hasher, mut seen, mut proofs) = (RandomState::new(), HashSet::new(), 0);
    let mut stack = vec![first];
    while let Some(state) = stack.pop() {
        match state.trusted_disk() {
            Some(disk) if disk.is_old => return Err(state.into()),
            Some(_) => proofs += usize::from(state.disk.is_doubted),
            None => {}
        }
        stack.extend(state.successors().into_iter().filter(|it| seen.insert(hasher.hash_one(it))));
    }
    Ok((seen.len(), proofs))
}

#[test]
fn no_order_of_events_has_an_old_disk_trusted() {
    for holders in [1, 2] {
        let (states, proofs) = search(holders, None).unwrap();
        println!("{holders} holders: {states} states, {proofs} with a proof");
        assert!(proofs > 0, "no receipt was ever honoured");
    }
}

#[test]
fn the_search_finds_an_old_disk_trusted_when_any_rule_is_broken() {
    use Sabotage::*;
    for (sabotage, holders) in [
        (MarkSkipsSpending, 1),
        (NotMuteOnceSaved, 1),
        (StubsOnDisk, 1),
        (SerialsRepeat, 1),
        (PromisesUnrevoked, 1),
        (OneHolderProves, 2),
    ] {
        assert!(search(holders, Some(sabotage)).is_err(), "{sabotage:?} went unnoticed");
    }
}
