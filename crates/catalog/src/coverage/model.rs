//! A seeded model of the directory of tags, around the real [`WriteWatermarks`] and [`Coverage`].
//!
//! Writes, listings and queries each take several steps, between which anything else can happen. Whenever a query
//! passes over a partition, the model notes that. At the end, no such partition may have had the value at that stamp.
//! Partitions share nothing, so a site that moves to another shard is only a new value there.

use std::collections::BTreeSet;

use trefoil_model::{Fence, LogIndex, PartitionId, Stamp, Term, Threshold};

use super::Coverage;
use crate::{Stamped, WriteWatermarks};

const PARTITIONS: usize = 2;
const VALUES: u64 = 6;
const STEPS: usize = 400;

/// A rule that is left out, to show that the model needs it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    RestoreIsNotMarked,
    RecoveredLeaderIsTrusted,
    NewLeaderHasNoFloor,
    ListingDoesNotWait,
    AnySealWillDo,
    ListingIgnoresBarrier,
    QueryIgnoresBarrier,
}

#[derive(Default)]
struct Partition {
    /// The committed writes, each of one value.
    log: Vec<(Stamp, u64)>,
    applied: [usize; 3],
    /// Once it has been recovered, the values of lost writes that are still in each replica's dictionary.
    strays: Option<[Vec<u64>; 3]>,
    /// Writes that a leader has looked at, and whether they may add tags.
    judged: Vec<(u64, bool)>,
    /// The one that has its stamp, and is yet to be logged or thrown away.
    stamped: Option<(Stamp, u64)>,
    seal: Option<Fence>,
    listing: Option<(Coverage, BTreeSet<u64>)>,
}

impl Partition {
    fn values(&self, replica: usize) -> BTreeSet<u64> {
        let strays = self.strays.iter().flat_map(|all| &all[replica]).copied();
        self.log[..self.applied[replica]].iter().map(|&(_, value)| value).chain(strays).collect()
    }

    fn has_reached(&self, replica: usize, threshold: Threshold) -> bool {
        match threshold {
            Threshold::Fence(fence) => self.applied[replica] as u64 >= fence.index.0,
            Threshold::Write(stamp) | Threshold::Stamp(stamp) => {
                let mut lacking = self.log[self.applied[replica]..].iter().chain(&self.stamped);
                lacking.all(|&(at, _)| at > stamp)
            }
        }
    }
}

/// A stamp, and the seals in the catalog that came with it.
type Snapshot = (Stamp, [Option<Fence>; PARTITIONS]);

#[derive(Default)]
struct World {
    flaw: Option<Flaw>,
    random: u64,
    last_stamp: Stamp,
    leaders: WriteWatermarks,
    barrier: Stamp,
    partitions: [Partition; PARTITIONS],
    /// Every write that was ever committed, even if a recovery has lost it, and the barrier that did.
    history: Vec<(usize, Stamp, u64, Option<Stamp>)>,
    // The node that is asked.
    watermarks: WriteWatermarks,
    known: Stamp,
    known_barrier: Stamp,
    queries: Vec<Snapshot>,
    requests: Vec<(usize, Threshold, Stamp, Stamp)>,
    replies: Vec<(usize, Coverage, BTreeSet<u64>)>,
    passed_over: Vec<(usize, Stamp, u64)>,
}

impl World {
    fn below(&mut self, bound: usize) -> usize {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.random >> 33) as usize % bound.max(1)
    }

    fn stamp(&mut self) -> Stamp {
        self.last_stamp.0 += 1;
        self.last_stamp
    }

    fn lacks(&self, flaw: Flaw) -> bool {
        self.flaw != Some(flaw)
    }

    fn step(&mut self) {
        let (at, replica) = (self.below(PARTITIONS), self.below(3));
        let (value, any) = (self.below(VALUES as usize) as u64, self.below(1 << 20));
        match self.below(100) {
            0..8 => {
                let is_new = !self.partitions[at].values(replica).contains(&value);
                let is_doubted = self.partitions[at].strays.is_some()
                    && self.lacks(Flaw::RecoveredLeaderIsTrusted);
                self.partitions[at].judged.push((value, is_new || is_doubted));
            }
            8 => {
                let is_marked = self.lacks(Flaw::RestoreIsNotMarked);
                self.partitions[at].judged.push((value, is_marked));
            }
            9..19 => self.stamp_write(at),
            19..29 => {
                let partition = &mut self.partitions[at];
                let write = partition.stamped.take().filter(|_| any % 5 > 0);
                partition.log.extend(write);
                self.history.extend(write.map(|(stamp, value)| (at, stamp, value, None)));
            }
            29..49 => {
                let Partition { applied, log, .. } = &mut self.partitions[at];
                applied[replica] = log.len().min(applied[replica] + 1 + any % 3);
            }
            // A replica restarts from its files, or is rebuilt from a peer's.
            49 => self.partitions[at].applied[replica] /= 2,
            50..53 if self.partitions[at].stamped.is_none() => {
                let index = LogIndex(self.partitions[at].log.len() as u64);
                self.partitions[at].seal = Some(Fence { index, term: Term(self.barrier.0 as u64) });
            }
            53 => {
                let has_floor = self.lacks(Flaw::NewLeaderHasNoFloor);
                self.leaders =
                    WriteWatermarks::above(if has_floor { self.stamp() } else { Stamp(0) });
            }
            54 if any % 2 == 0 => self.recover(at, any),
            55..65 => {
                let fresh = self.stamp();
                self.watermarks.absorb(self.leaders.since(self.known));
                (self.known, self.known_barrier) = (fresh, self.barrier);
                let pinned = Stamp(fresh.0 - if any % 4 == 0 { value as i64 * 3 } else { 0 });
                self.queries.push((pinned, self.partitions.each_ref().map(|it| it.seal)));
            }
            65..80 if !self.queries.is_empty() => {
                let recent = self.queries.len().saturating_sub(1 + any % 6);
                self.route(self.queries[recent], at);
            }
            80..90 if !self.requests.is_empty() => self.list(any % self.requests.len(), replica),
            90..100 if !self.replies.is_empty() => {
                let (at, coverage, values) = self.replies.swap_remove(any % self.replies.len());
                self.partitions[at].listing = Some((coverage, values));
            }
            _ => {}
        }
    }

    /// A late write reopens its partition.
    fn stamp_write(&mut self, at: usize) {
        let partition = &mut self.partitions[at];
        let is_free = partition.stamped.is_none();
        let Some((value, may_add_tags)) = partition.judged.pop_if(|_| is_free) else { return };
        let (stamp, writes) =
            (self.stamp(), Stamped { partition: PartitionId(at as u64), may_add_tags });
        self.leaders.note_writes(stamp, &[(Some(writes), 1)]);
        (self.partitions[at].seal, self.partitions[at].stamped) = (None, Some((stamp, value)));
    }

    /// The end of a log is lost, and its leader with it.
    fn recover(&mut self, at: usize, any: usize) {
        self.barrier = self.stamp();
        self.leaders = WriteWatermarks::above(self.barrier);
        let partition = &mut self.partitions[at];
        let kept = any % (partition.log.len() + 1);
        let strays = Some([0, 1, 2].map(|replica| Vec::from_iter(partition.values(replica))));
        for (stamp, _) in partition.log.split_off(kept) {
            let lost = self.history.iter_mut().filter(|it| it.1 == stamp);
            lost.for_each(|it| it.3 = Some(self.barrier));
        }
        let (log, listing) = (std::mem::take(&mut partition.log), partition.listing.take());
        *partition = Partition { log, listing, strays, applied: [kept; 3], ..Partition::default() };
    }

    fn route(&mut self, (stamp, seals): Snapshot, at: usize) {
        let barrier = self.known_barrier;
        if stamp <= barrier && self.lacks(Flaw::QueryIgnoresBarrier) {
            return;
        }
        let open = || self.watermarks.tags_threshold(PartitionId(at as u64), stamp);
        let threshold = seals[at].map_or_else(open, Threshold::Fence);
        let will_do = |coverage: &Coverage| {
            let are_sealed = coverage.seal.is_some() && seals[at].is_some();
            coverage.reaches(threshold, barrier) || are_sealed && !self.lacks(Flaw::AnySealWillDo)
        };
        match self.partitions[at].listing.as_ref().filter(|(coverage, _)| will_do(coverage)) {
            Some((_, values)) => {
                let absent = (0..VALUES).filter(|value| !values.contains(value));
                self.passed_over.extend(absent.map(|value| (at, stamp, value)));
            }
            None => self.requests.push((at, threshold, stamp, barrier)),
        }
    }

    fn list(&mut self, request: usize, replica: usize) {
        let (at, threshold, stamp, barrier) = self.requests.swap_remove(request);
        let partition = &self.partitions[at];
        let is_ready =
            partition.has_reached(replica, threshold) || !self.lacks(Flaw::ListingDoesNotWait);
        if is_ready && (stamp > self.barrier || !self.lacks(Flaw::ListingIgnoresBarrier)) {
            let last = partition.log[..partition.applied[replica]].last();
            let coverage = Coverage::new(threshold, last.map_or(Stamp(0), |it| it.0), barrier);
            self.replies.push((at, coverage, partition.values(replica)));
        }
    }
}

/// How often a partition was passed over rightly, and how often wrongly.
fn play(seeds: u64, flaw: Option<Flaw>) -> (usize, usize) {
    let (mut all, mut wrong) = (0, 0);
    for seed in 0..seeds {
        let mut world = World { flaw, random: seed.wrapping_mul(0x9e37_79b9), ..World::default() };
        (0..STEPS).for_each(|_| world.step());
        let had = |&&(partition, query, wanted): &&(usize, Stamp, u64)| {
            world.history.iter().any(|&(at, stamp, value, lost)| {
                (at, value) == (partition, wanted)
                    && stamp <= query
                    && lost.is_none_or(|it| query <= it)
            })
        };
        all += world.passed_over.len();
        wrong += world.passed_over.iter().filter(had).count();
    }
    (all - wrong, wrong)
}

#[test]
fn no_partition_is_passed_over_that_has_the_value_at_the_querys_stamp() {
    let (right, wrong) = play(20_000, None);
    assert_eq!(wrong, 0);
    assert!(right > 500_000, "{right}");
}

#[test]
fn the_model_finds_a_wrong_answer_without_any_one_rule() {
    use Flaw::*;
    for flaw in [
        RestoreIsNotMarked,
        RecoveredLeaderIsTrusted,
        NewLeaderHasNoFloor,
        ListingDoesNotWait,
        AnySealWillDo,
        ListingIgnoresBarrier,
        QueryIgnoresBarrier,
    ] {
        assert!(play(3_000, Some(flaw)).1 > 0, "{flaw:?}");
    }
}
