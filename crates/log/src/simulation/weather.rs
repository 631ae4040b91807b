//! How hostile a world is. Each seed draws its own mix, so that no one fault always hides another.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::ms;
use crate::Options;

/// A rule broken on purpose, to show that the checker can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    AcknowledgeBeforeFsync,
    FenceWithoutMajority,
    CallUnknownRefused,
    TrustAnyDisk,
    HonourAnyReceipt,
}

/// Every duration is the longest of a uniform draw.
#[derive(Clone, Debug)]
pub struct Weather {
    pub options: Options,
    pub request_gap: Duration,
    pub latency: Duration,
    pub fsync: Duration,
    pub checkpoint_copy: Duration,
    /// Chances for each packet: to be lost, to be repeated, and to arrive seconds late.
    pub loss: f64,
    pub repetition: f64,
    pub straggling: f64,
    pub fault_gap: Option<Duration>,
    /// The longest that a node is down or paused, or a link cut.
    pub outage: Duration,
    /// The chance that a node loses power just after it has sent packets with a write under way.
    pub untimely_crash: f64,
    /// Whether someone steers the groups, and how often they are disturbed if so.
    pub has_steward: bool,
    pub upheaval_gap: Option<Duration>,
    /// Whether the nodes are told of disks that have been emptied.
    pub tells_of_losses: bool,
    /// Whether half of the upheavals are clean stops.
    pub stops_cleanly: bool,
    /// Whether the grace time is zero.
    pub demotes: bool,
    /// Whether packets carry their marks. Those give most old disks away at once, and would leave the
    /// rules of doubt, which are there for the rest, with little to do.
    pub peers_remember: bool,
    pub sabotage: Option<Sabotage>,
}

impl Weather {
    pub fn fair() -> Self {
        Self {
            options: Options::default(),
            request_gap: ms(40),
            latency: ms(1),
            fsync: ms(3),
            checkpoint_copy: ms(100),
            loss: 0.0,
            repetition: 0.0,
            straggling: 0.0,
            fault_gap: None,
            outage: Duration::ZERO,
            untimely_crash: 0.0,
            has_steward: false,
            upheaval_gap: None,
            tells_of_losses: false,
            stops_cleanly: false,
            demotes: false,
            peers_remember: false,
            sabotage: None,
        }
    }

    pub fn stormy(seed: u64) -> Self {
        fn any<T: Copy>(rng: &mut SmallRng, choices: [T; 3]) -> T {
            *choices.choose(rng).unwrap()
        }
        let rng = &mut SmallRng::seed_from_u64(!seed);
        Self {
            options: Options {
                tail_entries: any(rng, [0, 5, 1000]),
                cache_bytes: any(rng, [0, 2000, 1 << 20]),
                uncommitted_bytes: any(rng, [32, 1 << 20, 1 << 20]),
                backlog_bytes: any(rng, [500, 1 << 20, 1 << 20]),
                ..Options::default()
            },
            request_gap: ms(any(rng, [20, 50, 200])),
            latency: ms(any(rng, [1, 10, 80])),
            fsync: ms(any(rng, [2, 30, 300])),
            checkpoint_copy: ms(any(rng, [10, 300, 1000])),
            loss: any(rng, [0.0, 0.02, 0.25]),
            repetition: any(rng, [0.0, 0.02, 0.2]),
            straggling: any(rng, [0.0, 0.005, 0.05]),
            fault_gap: Some(ms(any(rng, [400, 1200, 3000]))),
            outage: ms(any(rng, [100, 1500, 4000])),
            untimely_crash: any(rng, [0.0, 0.002, 0.02]),
            has_steward: false,
            upheaval_gap: None,
            tells_of_losses: false,
            stops_cleanly: false,
            demotes: false,
            peers_remember: true,
            sabotage: None,
        }
    }

    /// A storm with upheavals. Its other faults are rarer, or little would get far enough to matter.
    pub fn upheavals(seed: u64) -> Self {
        let storm = Self::stormy(seed);
        let upheaval_gap = Some(ms([300, 800, 2000][seed as usize % 3]));
        Self {
            has_steward: true,
            upheaval_gap,
            peers_remember: false,
            fault_gap: storm.fault_gap.map(|gap| 3 * gap),
            ..storm
        }
    }
}
