//! Moving work off a node that is short of processors (journal/tolls.md).
//!
//! Each node measures its [`Backlog`], and sets its own [`Toll`], by which every asker multiplies the prices of its
//! replicas. So all askers agree on a scan's home, and the scans that gain least from the node's layouts leave first.
//!
//! Another layout can cost many times as much, which pays only while other nodes have processors to spare. So a toll
//! answers to how far a node's backlog exceeds that of its peers, and a cluster that is saturated as a whole has none.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ScanFingerprint;

/// A node with a greater backlog than this is short of processors.
const SHORT: f32 = 2.5;
/// With a greater one than this, it does not keep up. Sound nodes have up to half as much in bursts.
const OVERWORKED: f32 = 8.0;
/// Nodes that are all nearly full differ widely in their backlogs. Only one with so many times the usual gets a toll.
const TIMES_USUAL: f32 = 3.0;
/// Backlogs are averaged over about this long.
const SMOOTHING: Duration = Duration::from_secs(1);
/// The lasting part of a toll doubles in this time, at twice the tolerated backlog or more.
const DOUBLING: Duration = Duration::from_secs(4);
/// It rests between the tolerated backlog and half of that, and halves in this time at a quarter or less.
/// A node that has been relieved looks quick, and the panels that come back to it have lost their tiles.
const HALVING: Duration = Duration::from_secs(20);
/// The most that the lasting part can be, and the most that a surge multiplies it by.
const MOST: (f32, f32) = (32.0, 8.0);
/// A scan takes a toll to a power within so much of 1, so that scans with like prices do not all leave at once.
const SPREAD: f32 = 0.25;

/// How many panels' requests a node has under way, less the cores that they get, on average.
///
/// That is how many are waiting, whether for a thread, a core or a disk, and it needs no count of the cores that the
/// node really has. One request, however large, never makes it more than 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Backlog(pub f32);

impl Backlog {
    /// Whether its node is short of processors.
    pub fn is_short(self) -> bool {
        self.0 > SHORT
    }

    /// Whether its node does not keep up.
    pub fn is_overworked(self) -> bool {
        self.0 > OVERWORKED
    }

    /// The median, or the lower of the middle two.
    pub fn usual(mut all: Vec<Self>) -> Option<Self> {
        all.sort_unstable_by(|one, other| one.0.total_cmp(&other.0));
        all.get(all.len().checked_sub(1)? / 2).copied()
    }
}

/// The factor by which work on a node counts for more than its price. It is never under 1.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Toll(f32);

impl Toll {
    /// That of a node which keeps up.
    pub const NONE: Self = Self(1.0);

    /// A toll of this factor, or of 1 if that is more.
    pub fn of(factor: f32) -> Self {
        Self(factor.max(1.0))
    }

    /// Its factor.
    pub fn factor(self) -> f32 {
        self.0
    }

    /// What one scan pays of it, whichever node asks.
    pub fn for_scan(self, scan: ScanFingerprint) -> Self {
        if self == Self::NONE {
            return self;
        }
        Self(self.0.powf(1.0 + SPREAD * (2.0 * scan.fraction() - 1.0)))
    }
}

impl Default for Toll {
    fn default() -> Self {
        Self::NONE
    }
}

/// What a node says of itself in each reply. The default is that of a release which has no tolls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Words", into = "Words")]
pub struct Load {
    /// What it asks for its work.
    pub toll: Toll,
    /// Over about the last second.
    pub backlog: Option<Backlog>,
}

/// What nodes' loads say of refusing queries, for one of those nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// Most nodes do not keep up, or one does not for all its toll. Only refusing helps.
    Lasting,
    /// This node has a toll, which is about to move its excess to others.
    Passing,
    /// The loads show nothing that needs refusals. A large node can be saturated by so few scans that it has no backlog.
    Unknown,
}

impl Shortage {
    /// That which a node with its `own` toll sees in `all` the loads that it knows, with its own.
    pub fn of(own: Toll, all: impl Iterator<Item = Load> + Clone) -> Self {
        let is_beyond_tolls =
            |it: Load| it.toll.0 >= MOST.0 && it.backlog.is_some_and(Backlog::is_overworked);
        let usual = Backlog::usual(all.clone().filter_map(|it| it.backlog).collect());
        if usual.is_some_and(Backlog::is_overworked) || all.into_iter().any(is_beyond_tolls) {
            Self::Lasting
        } else if own > Toll::NONE {
            Self::Passing
        } else {
            Self::Unknown
        }
    }
}

/// Releases without tolls send twelve waits, in rising order, and never read the first. So a load is all in the first
/// word, and the zeros after it tell it from theirs.
type Words = [u32; 12];
/// A toll and a backlog each take half of that word, in so many parts of 1.
const PARTS: f32 = 64.0;

impl From<Words> for Load {
    fn from([first, .., last]: Words) -> Self {
        if first <= last {
            return Self::default();
        }
        let [toll, backlog] = [first >> 16, first & 0xffff].map(|it| it as f32 / PARTS);
        Self { toll: Toll::of(toll), backlog: Some(Backlog(backlog)) }
    }
}

impl From<Load> for Words {
    fn from(Load { toll, backlog }: Load) -> Self {
        let half = |value: f32| u32::from((value * PARTS) as u16);
        let mut words = Self::default();
        words[0] = backlog.map_or(0, |backlog| half(toll.0) << 16 | half(backlog.0));
        words
    }
}

/// Sets one node's toll, as the product of two parts.
///
/// A *surge* is in proportion to the excess backlog, so it stops a queue from growing within a second or two, and ends
/// with the queue. The *lasting* part creeps towards the toll at which no surge is needed.
#[derive(Debug, Default)]
pub struct TollController {
    /// The mean of `log2(1 + backlog)`, which one pause or burst hardly moves.
    smoothed: f32,
    /// In doublings.
    lasting: f32,
    is_unfit_to_lead: bool,
}

impl TollController {
    /// The node had this `backlog` in the last `period`, and its peers the `usual` one, if any has said.
    pub fn review(&mut self, backlog: Backlog, usual: Option<Backlog>, period: Duration) -> Load {
        // A node that has been paused has learnt little meanwhile.
        let share_of = |whole: Duration| period.min(SMOOTHING / 2).div_duration_f32(whole);
        self.smoothed += ((1.0 + backlog.0).log2() - self.smoothed) * share_of(SMOOTHING);
        let backlog = self.smoothed.exp2() - 1.0;
        let tolerated = usual.map_or(f32::MAX, |usual| SHORT.max(TIMES_USUAL * usual.0));
        let excess = (backlog / tolerated).log2();
        let rise = excess.clamp(0.0, 1.0) * share_of(DOUBLING);
        let fall = (-excess - 1.0).clamp(0.0, 1.0) * share_of(HALVING);
        self.lasting = (self.lasting + rise - fall).clamp(0.0, MOST.0.log2());
        self.is_unfit_to_lead = self.lasting > if self.is_unfit_to_lead { 0.0 } else { 1.0 };
        let toll = Toll::of(self.lasting.exp2() * excess.exp2().clamp(1.0, MOST.1));
        Load { toll, backlog: Some(Backlog(backlog)) }
    }

    /// Whether the node should leave its groups' leads to others: from when its lasting toll has passed 2, until it has none.
    pub fn is_unfit_to_lead(&self) -> bool {
        self.is_unfit_to_lead
    }
}

#[cfg(test)]
mod tests;
