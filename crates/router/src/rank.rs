//! The order in which to ask each partition's replicas: the first is chosen, the rest are fallbacks.
//!
//! A replica caches the tiles of the panels that it serves, so the same panel should go to the same
//! replica from every node. No node knows what another has sent. Instead each scan has a *home* that
//! all of them agree on, the replica with the lowest price times its node's [`Toll`]. The
//! price counts the tiles that a replica has, so a panel that has had to move stays where it is warm.
//!
//! A *detour*, round a home that is late, trades waiting for work. That is a gain only while the cluster has processors to spare: otherwise the work
//! makes others wait, who then leave their homes too, until nothing is warm. See journal/detours.md.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::NodeId;

use crate::{Quote, Toll};

/// Prices that differ by less than one part in so many are a tie, which the layouts' order breaks.
const TIE: u32 = 32;
/// The same, for a replica that has about as many blocks as the cheapest. Neither order
/// helps such a scan, and what else differs between the prices is less than their error.
const WIDE_TIE: u32 = 8;
/// To leave home, a scan must gain this much, and one part in so many of its price.
const LEAST_GAIN: (Duration, u32) = (Duration::from_millis(4), 4);

/// A cache that takes no more than this to fill, on one node, is no reason to stay away from the best layout.
const SMALL_FILL: Duration = Duration::from_micros(500);

/// What a node spends on any partition of a scan, besides its price. A toll is on that too.
const OVERHEAD: Duration = Duration::from_micros(100);

/// A panel that leaves home for being late is expected back after so many runs at most.
const DETOUR_RUNS: u32 = 4;
/// In a busy cluster, work away from home counts so many times.
const BUSY_WEIGHT: u32 = 8;
/// In a busy cluster, no wait up to this long is a reason to go elsewhere.
pub const BUSY_PATIENCE: Duration = Duration::from_millis(150);

/// How to choose among a partition's replicas: the setting `trefoil.routing`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Policy {
    /// The replica that is predicted to finish first.
    #[default]
    Adaptive,
    /// The replica that reads the fewest blocks, however busy its node is.
    FewestBlocks,
    /// Each replica in turn.
    RoundRobin,
}

/// A replica that could serve one partition of a scan.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Candidate {
    /// The node that holds it.
    pub node: NodeId,
    /// Its position in the table's layouts.
    pub layout: usize,
    /// What the scan would take there, unless it is in no state to say.
    pub quote: Option<Quote>,
    /// That of its node.
    pub toll: Toll,
    /// How much later than the others it has been answering.
    pub lateness: Duration,
    /// Whether it, or its node, has lately failed to answer.
    pub suspect: bool,
    /// Its price as a hedge, if [`rank`] finds it fit to be one.
    pub hedge_price: Option<Duration>,
}

impl Candidate {
    fn is_doubtful(&self) -> (bool, bool) {
        (self.suspect, self.quote.is_none())
    }

    /// Its quote, with the toll.
    fn tolled(&self) -> Option<Quote> {
        let quote = self.quote?;
        if self.toll == Toll::NONE {
            return Some(quote);
        }
        let cold = (quote.cold + OVERHEAD).mul_f32(self.toll.factor()).saturating_sub(OVERHEAD);
        Some(Quote { cold, ..quote })
    }

    fn price_over(&self, runs: u32) -> Duration {
        self.tolled().map_or(Duration::ZERO, |quote| quote.price_over(runs))
    }
}

/// Why a replica was chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reason {
    /// It has the lowest price without tiles.
    Cheapest,
    /// It is about as cheap as that one, and comes first among the layouts or has far fewer blocks.
    Tied,
    /// It has the scan's tiles.
    Warm,
    /// The cheapest has lately failed, or none could be priced.
    Failed,
    /// The cheapest has been answering late.
    Late,
    /// The cheapest has a higher toll.
    Busy,
    /// The connection's `trefoil.routing`.
    Policy,
    /// The connection's `trefoil.layout`.
    Forced,
}

impl Reason {
    /// That for the first of some ranked candidates.
    pub fn of(policy: Policy, ranked: &[Candidate]) -> Self {
        let cold = |it: &Candidate| it.quote.map(|quote| quote.cold);
        let cheapest = ranked.iter().filter(|it| it.quote.is_some()).min_by_key(|it| cold(it));
        let Some((first, cheapest)) = ranked.first().zip(cheapest) else { return Self::Failed };
        let least = cold(cheapest).unwrap_or_default();
        match () {
            () if policy != Policy::Adaptive => Self::Policy,
            () if first.node == cheapest.node => Self::Cheapest,
            () if cheapest.suspect => Self::Failed,
            () if cheapest.toll > first.toll => Self::Busy,
            () if first.price_over(1) < cheapest.price_over(1) => Self::Warm,
            () if cheapest.lateness > first.lateness => Self::Late,
            () if cold(first) <= Some(least + least / 3) => Self::Tied,
            () => Self::Warm,
        }
    }

    /// As `EXPLAIN` gives it.
    pub fn text(self) -> &'static str {
        match self {
            Self::Cheapest => "it has the lowest price",
            Self::Tied => "it is about as cheap as any",
            Self::Warm => "it has this scan's tiles",
            Self::Failed => "the cheapest replica has failed",
            Self::Late => "the cheapest replica is late",
            Self::Busy => "the cheapest replica is busy",
            Self::Policy => "trefoil.routing is set",
            Self::Forced => "trefoil.layout is set",
        }
    }
}

/// Sorts the candidates of each partition of one scan, best first. `turn` counts the scans so far.
/// The price of filling a replica's cache is spread over so many `runs` of the scan. The cluster `is_busy` if it has
/// no processors to spare. Returns the price of the detours that it has chosen.
///
/// Under every policy suspects come last, behind those that have no quote. A profile may be older than
/// a partition's rows, so a partition that had nothing to read is given the quotes of one that had.
pub fn rank(
    policy: Policy,
    turn: u64,
    (runs, is_busy): (u32, bool),
    partitions: &mut [Vec<Candidate>],
) -> Duration {
    fill_in(partitions);
    let (together, mut detours) = (partitions_per_node(partitions), Duration::ZERO);
    for candidates in partitions.iter_mut().filter(|candidates| !candidates.is_empty()) {
        // Each sort is stable, so the order so far settles whatever its key leaves open.
        candidates.sort_by_key(|candidate| (candidate.layout, candidate.node));
        match policy {
            Policy::Adaptive => detours += rank_by_finish(candidates, (runs, is_busy), together),
            Policy::FewestBlocks => candidates.sort_by_key(|it| it.quote.map(|it| it.blocks)),
            Policy::RoundRobin => {
                let first = turn % candidates.len() as u64;
                candidates.rotate_left(first as usize);
            }
        }
        candidates.sort_by_key(Candidate::is_doubtful);
    }
    detours
}

/// A scan waits once for all its partitions on a node, and gains nothing unless they all leave. So a wait is
/// held against the price of so many `together`. Returns the price of the first, unless that is home.
fn rank_by_finish(
    candidates: &mut [Candidate],
    (runs, is_busy): (u32, bool),
    together: u32,
) -> Duration {
    let home = home(candidates, runs, together);
    let (weight, detour_runs) = if is_busy { (BUSY_WEIGHT, 1) } else { (1, runs.min(DETOUR_RUNS)) };
    let finish = |candidate: &Candidate| {
        let detour = candidate.price_over(detour_runs) * together * weight;
        let work = match Some(candidate.node) == home {
            true if is_busy => Duration::ZERO,
            true => candidate.price_over(runs) * together,
            false => detour + LEAST_GAIN.0 + detour / LEAST_GAIN.1,
        };
        match is_busy {
            true => work + candidate.lateness.saturating_sub(BUSY_PATIENCE),
            false => work + candidate.lateness,
        }
    };
    candidates.sort_by_cached_key(finish);
    for one in candidates.iter_mut().filter(|one| !one.suspect && one.lateness.is_zero()) {
        one.hedge_price = one.tolled().map(|quote| quote.price() * weight);
    }
    let first = candidates.iter().find(|it| it.is_doubtful() == (false, false));
    first.filter(|first| Some(first.node) != home).map_or(Duration::ZERO, |it| it.price_over(1))
}

/// About how many of a scan's partitions go to each node that gets any.
fn partitions_per_node(partitions: &[Vec<Candidate>]) -> u32 {
    let mut nodes = Vec::from_iter(partitions.iter().flatten().map(|candidate| candidate.node));
    nodes.sort_unstable();
    nodes.dedup();
    partitions.len().div_ceil(nodes.len().max(1)).max(1) as u32
}

fn home(candidates: &[Candidate], runs: u32, together: u32) -> Option<NodeId> {
    let price = |candidate: &Candidate| match candidate.quote {
        Some(quote) if quote.cold * together <= SMALL_FILL => {
            Candidate { quote: Some(Quote { cached: 1.0, ..quote }), ..*candidate }.price_over(1)
        }
        _ => candidate.price_over(runs),
    };
    let mut sound = candidates.iter().filter(|candidate| candidate.is_doubtful() == (false, false));
    let cheapest = sound.clone().min_by_key(|candidate| price(candidate))?;
    let blocks = |candidate: &Candidate| candidate.quote.map_or(0, |quote| quote.blocks);
    let (least, fewest) = (price(cheapest), blocks(cheapest));
    // Summaries cost much the same in every order, but the edges of each refresh are read from blocks.
    let is_leaner = |it: &&Candidate| 2 * blocks(it) < fewest && price(it) <= least + least / 3;
    if let Some(leanest) = sound.clone().filter(is_leaner).min_by_key(|candidate| blocks(candidate))
    {
        return Some(leanest.node);
    }
    let ties = |candidate: &&Candidate| {
        let is_alike = blocks(candidate).abs_diff(fewest) <= fewest / u64::from(TIE / 2);
        price(candidate) - least <= least / if is_alike { WIDE_TIE } else { TIE }
    };
    sound.find(ties).map(|home| home.node)
}

fn fill_in(partitions: &mut [Vec<Candidate>]) {
    let is_empty =
        |all: &[Candidate]| all.iter().all(|it| it.quote.is_none_or(|it| it.blocks == 0));
    if !partitions.iter().any(|all| is_empty(all)) {
        return;
    }
    let mut dearest = BTreeMap::<usize, Quote>::new();
    for candidates in partitions.iter().filter(|all| !is_empty(all)) {
        let worst = candidates.iter().filter_map(|it| it.quote).max_by_key(|it| it.cold);
        for candidate in candidates {
            let most = dearest.entry(candidate.layout).or_default();
            let quote = candidate.quote.or(worst).unwrap_or_default();
            *most = std::cmp::max_by_key(*most, quote, |it| it.cold);
        }
    }
    for candidate in partitions.iter_mut().filter(|all| is_empty(all)).flatten() {
        if let (Some(quote), Some(like)) = (&mut candidate.quote, dearest.get(&candidate.layout)) {
            *quote = Quote { cached: quote.cached, ..*like };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Policy::*;
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// With these cold prices in milliseconds, and as many blocks. The last layout comes first.
    fn replicas(prices: [u32; 3]) -> Vec<Candidate> {
        let candidate = |layout: usize| Candidate {
            node: NodeId(9 - layout as u32),
            layout,
            quote: Some(Quote {
                blocks: prices[layout].into(),
                cold: MS * prices[layout],
                ..Quote::default()
            }),
            ..Candidate::default()
        };
        vec![candidate(2), candidate(0), candidate(1)]
    }

    fn quote(candidate: &mut Candidate) -> &mut Quote {
        candidate.quote.as_mut().unwrap()
    }

    fn layouts(candidates: &[Candidate]) -> Vec<usize> {
        candidates.iter().map(|candidate| candidate.layout).collect()
    }

    #[test]
    fn each_policy_orders_the_replicas_as_documented() {
        type Change = fn(&mut Candidate);
        let idle: Change = |_| {};
        let crowded: Change = |best| best.toll = Toll::of(3.0);
        let swamped: Change = |best| best.toll = Toll::of(8.0);
        let lagging: Change = |best| best.lateness = Duration::from_secs(2);
        let dear_blocks: Change = |best| quote(best).cold = MS * 90;
        let nearly_tied: Change = |best| (quote(best).cold, quote(best).blocks) = (MS * 49, 40);
        let lean: Change = |best| quote(best).cold = MS * 60;
        let silent: Change = |best| best.quote = None;
        let suspect: Change = |best| best.suspect = true;
        for (case, policy, turn, change, expected) in [
            ("idle", Adaptive, 0, idle, [2, 1, 0]),
            ("a toll under its advantage", Adaptive, 0, crowded, [2, 1, 0]),
            ("few blocks that are dear", Adaptive, 0, dear_blocks, [1, 2, 0]),
            ("nearly tied", Adaptive, 0, nearly_tied, [1, 2, 0]),
            ("a little dearer, with far fewer blocks", Adaptive, 0, lean, [2, 1, 0]),
            ("swamped", Adaptive, 0, swamped, [1, 2, 0]),
            ("lagging", Adaptive, 0, lagging, [1, 0, 2]),
            ("silent", Adaptive, 0, silent, [1, 0, 2]),
            ("suspect", Adaptive, 0, suspect, [1, 0, 2]),
            ("the toll is ignored", FewestBlocks, 0, swamped, [2, 1, 0]),
            ("the price is ignored", FewestBlocks, 0, dear_blocks, [2, 1, 0]),
            ("lateness is ignored", FewestBlocks, 0, lagging, [2, 1, 0]),
            ("suspect", FewestBlocks, 0, suspect, [1, 0, 2]),
            ("first turn", RoundRobin, 0, idle, [0, 1, 2]),
            ("second turn", RoundRobin, 1, idle, [1, 2, 0]),
            ("third turn", RoundRobin, 2, idle, [2, 0, 1]),
            ("a suspect loses its turn", RoundRobin, 2, suspect, [0, 1, 2]),
        ] {
            let mut partitions = [replicas([200, 50, 10])];
            change(&mut partitions[0][0]);
            rank(policy, turn, (1, false), &mut partitions);
            assert_eq!(layouts(&partitions[0]), expected, "{case} under {policy:?}");
        }
    }

    #[test]
    fn a_panel_stays_where_it_is_warm_until_a_move_pays() {
        for (case, best_ms, best_cached, runs, expected) in [
            ("the best layout is cold", 300, 0.0, 32, 1),
            ("it has been warmed", 300, 1.0, 32, 2),
            ("it is so much better that the refreshes repay it", 100, 0.0, 32, 2),
            ("but one run does not", 100, 0.0, 1, 1),
        ] {
            let mut partitions = [replicas([9_000, 640, best_ms])];
            quote(&mut partitions[0][2]).cached = 1.0;
            quote(&mut partitions[0][0]).cached = best_cached;
            rank(Adaptive, 0, (runs, false), &mut partitions);
            assert_eq!(partitions[0][0].layout, expected, "{case}");
        }
    }

    #[test]
    fn a_detour_must_repay_the_work_of_all_that_leave_and_far_more_in_a_busy_cluster() {
        for (case, count, other_ms, lateness, is_busy, leaves) in [
            ("one partition", 1, 200, MS * 900, false, true),
            ("many that would all be as dear", 64, 200, MS * 900, false, false),
            ("a little late, when all are busy", 1, 11, MS * 140, true, false),
            ("a stuck replica, when all are busy", 1, 25, MS * 500, true, true),
            ("the same, and a far dearer one", 1, 200, MS * 500, true, false),
        ] {
            let mut partitions = vec![replicas([9_000, other_ms, 10]); count];
            partitions.iter_mut().for_each(|it| it[0].lateness = lateness);
            let detours = rank(Adaptive, 0, (1, is_busy), &mut partitions);
            assert_eq!(detours, if leaves { MS * other_ms } else { Duration::ZERO }, "{case}");
            assert_eq!(partitions[0][0].layout != 2, leaves, "{case}");
        }
    }

    #[test]
    fn a_toll_moves_first_sights_before_refreshes_also_when_all_are_busy_and_is_no_detour() {
        for (case, toll, runs, cached, leaves) in [
            ("a first sight", 6.0, 1, 0.0, false),
            ("a first sight", 7.0, 1, 0.0, true),
            ("a refresh", 9.0, 128, 1.0, false),
            ("a refresh", 10.5, 128, 1.0, true),
        ] {
            for is_busy in [false, true] {
                let mut partitions = vec![replicas([200, 50, 10]); 64];
                for it in &mut partitions {
                    (it[0].toll, quote(&mut it[0]).cached) = (Toll::of(toll), cached);
                }
                assert_eq!(rank(Adaptive, 0, (runs, is_busy), &mut partitions), Duration::ZERO);
                assert_eq!(partitions[0][0].layout != 2, leaves, "{case} at a toll of {toll}");
            }
        }
    }

    #[test]
    fn each_partition_has_its_own_best_and_an_empty_one_follows_the_rest() {
        let mut partitions = [replicas([90, 80, 5]), replicas([3, 9, 4]), replicas([0, 0, 0])];
        rank(Adaptive, 0, (1, false), &mut partitions);
        assert_eq!(partitions.map(|candidates| candidates[0].layout), [2, 0, 2]);
    }

    #[test]
    fn the_reason_names_what_kept_the_cheapest_replica_from_being_chosen() {
        type Change = fn(&mut [Candidate]);
        let cases: [(Change, Reason); 5] = [
            (|_| {}, Reason::Cheapest),
            (|all| quote(&mut all[2]).cached = 1.0, Reason::Warm),
            (|all| all[0].suspect = true, Reason::Failed),
            (|all| all[0].lateness = MS * 900, Reason::Late),
            (|all| all[0].toll = Toll::of(8.0), Reason::Busy),
        ];
        for (change, expected) in cases {
            let mut partitions = [replicas([200, 50, 10])];
            change(&mut partitions[0]);
            rank(Adaptive, 0, (1, false), &mut partitions);
            assert_eq!(Reason::of(Adaptive, &partitions[0]), expected);
        }
    }

    #[test]
    fn a_complete_tie_goes_to_the_first_layout() {
        let mut partitions = [replicas([7, 7, 7])];
        rank(Adaptive, 5, (1, false), &mut partitions);
        assert_eq!(layouts(&partitions[0]), [0, 1, 2]);
    }
}
