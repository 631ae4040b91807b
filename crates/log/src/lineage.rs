//! What a node's peers remember of its disk, which does not go back in time with that disk.
//!
//! A [mark](crate::mark) is lost in a reboot, and may be copied together with the disk. So every packet
//! also says how many batches its sender has saved. The receiver keeps the highest number, saves it with
//! batches that it writes anyway, and says it back in each packet of its own. A node checks that before it
//! reads anything else in a packet. So a disk that lacks a batch which a peer has heard of never gets a
//! vote or an acknowledgement from that peer, nor gives it one, whether or not its process has restarted.
//!
//! An old disk goes on counting, and would soon pass for a new one. So each process draws a number for
//! its *run*, and a disk remembers where its earlier runs ended. A peer moves on to another run only once
//! that has checked what the peer remembers, so neither an old disk nor a copy that was started elsewhere
//! can wipe out the evidence. A vote or an acknowledgement of any other run is ignored, since its mark is not kept.
//!
//! A run in [doubt](crate::doubt) can earn its vote from a leader and a follower that it never talks to. So the entry
//! that vouches for it carries its mark, and whoever stores that entry remembers the mark too. Every majority
//! then has a member that knows of the run, and refuses any other copy of the disk, even one with a receipt.
//!
//! A node that has no vote in the catalog also [tells](crate::check_in) those that have.
//!
//! Not caught: a copy that was made after the peers within reach last heard from its node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, MemberId, Result};

use crate::lost_time::{Clocks, Sightings, Times};

/// How many runs a disk remembers. What a peer heard before the first of them is taken on trust.
const RUNS: usize = 256;

/// How far a disk had got. The default is the beginning, which every disk has reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunMark {
    /// The process that saved the last batch.
    pub(crate) run: u64,
    /// How many batches all processes had saved.
    pub(crate) batches: u64,
}

impl RunMark {
    fn covers(self, other: Self) -> bool {
        self.run == other.run && self.batches >= other.batches
    }
}

/// What each packet says about the disks at its two ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marks {
    pub sender: RunMark,
    /// The most that the sender has heard from the receiver.
    pub receiver: RunMark,
    /// What the receiver last said of the sender, which this run has found to be on its disk.
    pub checked: Option<RunMark>,
    /// A run of the receiver's that a leader has vouched for, unless `receiver` says as much.
    pub vouched: Option<RunMark>,
    pub times: Option<Times>,
}

/// What one node remembers of another's disk and clock, for a call that does without the log's packets.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Recollection {
    /// Who remembers.
    pub by: MemberId,
    pub(crate) of: MemberId,
    pub(crate) marks: Marks,
}

/// What a node knows of one peer's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Heard {
    /// From the peer's own packets.
    directly: RunMark,
    /// From the last entry that vouched for it. That may be for another copy of the disk, and then both are old.
    vouched: RunMark,
}

/// What a disk holds of all this, or what a batch changes of it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Record {
    pub last: RunMark,
    /// Where the runs before that one ended, oldest first. Only the first batch of a run has them.
    pub earlier: Option<Vec<RunMark>>,
    pub heard: BTreeMap<MemberId, Heard>,
    pub sightings: Option<Sightings>,
}

impl Record {
    pub fn absorb(&mut self, change: &Self) {
        self.last = change.last;
        self.earlier = change.earlier.clone().or(self.earlier.take());
        self.heard.extend(&change.heard);
        self.sightings = change.sightings.clone().or(self.sightings.take());
    }
}

/// Only the driver changes it.
pub(crate) type SharedLineage = Arc<RwLock<Lineage>>;

#[derive(Default)]
pub(crate) struct Lineage {
    pub clocks: Clocks,
    run: u64,
    /// The last batch that is durable.
    last: RunMark,
    /// Where the runs before this one ended, oldest first.
    earlier: Vec<RunMark>,
    heard: BTreeMap<MemberId, Heard>,
    /// The peers whose entries in `heard` are not yet in a batch.
    unsaved: BTreeSet<MemberId>,
    /// Each peer's run, as the disk has it.
    saved_runs: BTreeMap<MemberId, u64>,
    checked: BTreeMap<MemberId, RunMark>,
}

impl Lineage {
    pub fn new(run: u64, Record { last, earlier, heard, sightings }: Record) -> Self {
        let mut earlier = earlier.unwrap_or_default();
        earlier.extend((last.batches > 0).then_some(last));
        earlier.drain(..earlier.len().saturating_sub(RUNS));
        let saved_runs = heard.iter().map(|(peer, it)| (*peer, it.directly.run)).collect();
        let clocks = Clocks::new(sightings.unwrap_or_default());
        Self { clocks, run, last, earlier, heard, saved_runs, ..Self::default() }
    }

    pub fn is_first_run(&self) -> bool {
        self.earlier.is_empty()
    }

    /// How far this run has got, once it has saved a batch by which it can be told from any other.
    pub fn own_mark(&self) -> Option<RunMark> {
        (self.last.run == self.run).then_some(self.last)
    }

    pub fn heard_from(&self, peer: MemberId) -> RunMark {
        self.heard.get(&peer).map(|heard| heard.directly).unwrap_or_default()
    }

    /// Whether `peer` would be given away if its disk did not reach `mark`, by what is known of that very run.
    pub fn remembers(&self, peer: MemberId, mark: RunMark) -> bool {
        self.heard_from(peer).covers(mark)
    }

    /// Whether a crash would leave this node knowing of the run that it last heard from `peer`.
    pub fn has_saved_run_of(&self, peer: MemberId) -> bool {
        self.saved_runs.get(&peer).copied().unwrap_or(0) == self.heard_from(peer).run
    }

    pub fn note_vouched(&mut self, peer: MemberId, mark: RunMark) {
        self.heard.entry(peer).or_default().vouched = mark;
        self.unsaved.insert(peer);
    }

    /// Whether this run has held its disk against what `peer` remembers.
    pub fn has_checked_with(&self, peer: MemberId) -> bool {
        self.checked.contains_key(&peer)
    }

    pub fn marks_for(&self, peer: MemberId) -> Marks {
        let checked = self.checked.get(&peer).copied();
        let Heard { directly, vouched } = self.heard.get(&peer).copied().unwrap_or_default();
        let vouched = Some(vouched).filter(|it| it.batches > 0 && !directly.covers(*it));
        Marks {
            sender: self.last,
            receiver: directly,
            checked,
            vouched,
            times: self.clocks.times_for(peer),
        }
    }

    /// Fails if the disk lacks what `peer` has `heard` from this node.
    pub fn check(&self, peer: MemberId, heard: RunMark) -> Result<()> {
        let covers = |end: &RunMark| end.covers(heard);
        let forgotten = if self.earlier.len() == RUNS { self.earlier[0].batches } else { 0 };
        if heard.batches <= forgotten || covers(&self.last) || self.earlier.iter().rev().any(covers)
        {
            return Ok(());
        }
        Err(ErrorKind::StaleDisk.error(format!(
            "the disk has gone back in time: node {} has heard of a batch {} that is not on it",
            peer.node, heard.batches
        )))
    }

    /// Fails with `StaleDisk` if the marks show that the disk is old, and with `Restart` if the machine has lost time.
    pub fn check_all(&self, peer: MemberId, marks: Marks) -> Result<()> {
        self.check(peer, marks.receiver)?;
        self.check(peer, marks.vouched.unwrap_or_default())?;
        let Some(loss) = marks.times.and_then(|times| self.clocks.loss(peer, times)) else {
            return Ok(());
        };
        Err(ErrorKind::Restart.error(format!(
            "this machine has lost {loss:?} against node {}, and may have been resumed from a snapshot, \
             so the node starts over without its mark",
            peer.node
        )))
    }

    /// Takes in the marks of a packet, unless they fail that check.
    pub fn receive(&mut self, peer: MemberId, marks: Marks) -> Result<()> {
        self.check_all(peer, marks)?;
        if let Some(times) = marks.times {
            self.clocks.receive(peer, times, marks.checked.is_some());
        }
        self.checked.insert(peer, marks.receiver);
        let known = self.heard_from(peer);
        if marks.sender.batches > known.batches
            && (marks.sender.run == known.run || marks.checked == Some(known))
        {
            self.heard.entry(peer).or_default().directly = marks.sender;
            self.unsaved.insert(peer);
        }
        Ok(())
    }

    /// For a forced recovery, in which an operator has accepted old disks.
    pub fn forget_peers(&mut self) {
        self.heard.values_mut().for_each(|heard| *heard = Heard::default());
        self.unsaved.extend(self.heard.keys());
    }

    /// The share of the next batch. The one before it must have been saved.
    pub fn take_change(&mut self) -> Record {
        let unsaved = std::mem::take(&mut self.unsaved);
        Record {
            last: RunMark { run: self.run, batches: self.last.batches + 1 },
            earlier: (self.last.run != self.run).then(|| self.earlier.clone()),
            heard: unsaved.into_iter().map(|peer| (peer, self.heard[&peer])).collect(),
            sightings: self.clocks.take_unsaved(),
        }
    }

    pub fn saved(&mut self, change: &Record) {
        self.saved_runs.extend(change.heard.iter().map(|(peer, it)| (*peer, it.directly.run)));
        self.last = change.last;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::member_id;

    /// A process and its disk.
    struct Node(Lineage, Record);

    impl Node {
        fn start(run: u64, disk: &Record) -> Self {
            Self(Lineage::new(run, disk.clone()), disk.clone())
        }

        fn save(&mut self, batches: usize) {
            for _ in 0..batches {
                let change = self.0.take_change();
                self.1.absorb(&change);
                self.0.saved(&change);
            }
        }

        /// There are only two nodes, so each may know the other by the same name.
        fn tell(&self, other: &mut Self) -> Result<()> {
            other.0.receive(member_id(0), self.0.marks_for(member_id(0)))
        }

        fn talk(&mut self, other: &mut Self) -> Result<()> {
            other.tell(self)?;
            self.tell(other)
        }
    }

    /// A node, its peer, and a copy of its disk from before they last talked.
    fn pair() -> (Node, Node, Record) {
        let [mut node, mut peer] = [1, 2].map(|run| Node::start(run, &Record::default()));
        node.save(3);
        let copy = node.1.clone();
        node.save(1);
        node.talk(&mut peer).unwrap();
        peer.save(1);
        (node, peer, copy)
    }

    #[test]
    fn an_old_disk_is_caught_however_much_it_has_written_and_said_since() {
        let (_, peer, copy) = pair();
        let (mut old, mut peer) = (Node::start(3, &copy), Node::start(4, &peer.1));
        old.save(100);
        old.tell(&mut peer).unwrap();
        assert_eq!(peer.tell(&mut old).unwrap_err().kind, ErrorKind::StaleDisk);
    }

    #[test]
    fn a_process_that_went_back_with_its_disk_is_caught() {
        let (mut node, peer, copy) = pair();
        node.0.last = copy.last;
        assert_eq!(peer.tell(&mut node).unwrap_err().kind, ErrorKind::StaleDisk);
    }

    #[test]
    fn a_copy_that_is_started_elsewhere_does_not_discredit_the_original() {
        let (mut node, mut peer, copy) = pair();
        let (mut twin, mut stranger) = (Node::start(3, &copy), Node::start(4, &Record::default()));
        twin.save(100);
        for peer in [&mut peer, &mut stranger] {
            twin.tell(peer).unwrap();
            peer.tell(&mut node).unwrap();
        }
    }

    #[test]
    fn an_honest_disk_passes_after_any_number_of_restarts() {
        let (mut node, mut peer, _) = pair();
        for run in 10..10 + 2 * RUNS as u64 {
            node = Node::start(run, &node.1);
            node.save(run as usize % 3);
            peer.tell(&mut node).unwrap();
        }
        node.talk(&mut peer).unwrap();
        assert_eq!(peer.0.heard_from(member_id(0)), node.1.last);
    }
}
