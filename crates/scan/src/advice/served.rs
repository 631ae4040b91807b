//! A sample of the scans that a node's queries have made of each table, in proportion to their work.
//!
//! This is priority sampling (Duffield, Lund and Thorup): a scan's priority is its work over a random fraction, and
//! the highest are kept. Each then stands for its own work, or for the highest priority that was turned away if that
//! is more. Sums over the sample are unbiased, and a rare scan that is dear is never missed.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_model::{Filter, Grouping, Layout, PartitionId, TableId};

use crate::messages::Subject;
use crate::route::Route;

/// The most scans of a table, the most bytes of one and of them all, and the most tables.
const MAX_SCANS: usize = 256;
const MAX_SCAN_BYTES: usize = 16 << 10;
const MAX_BYTES: usize = 128 << 10;
const MAX_TABLES: usize = 32;
const HALF_LIFE: Duration = Duration::from_secs(86_400);

/// What replicas were asked for.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Scan {
    pub subject: Subject,
    pub is_refresh: bool,
    /// Any of those that it read.
    pub partition: PartitionId,
}

#[derive(Clone, Serialize, Deserialize)]
struct Kept {
    priority: f64,
    seconds: f64,
    scan: Vec<u8>,
}

/// The sample of one table's scans, since it has had these layouts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Workload {
    pub layouts: Vec<Layout>,
    /// How many there have been.
    pub scans: u64,
    /// The highest priority first.
    kept: Vec<Kept>,
    threshold: f64,
}

impl Workload {
    fn offer(&mut self, seconds: f64, random: u64, scan: impl FnOnce() -> Vec<u8>) {
        self.scans += 1;
        let priority = seconds / ((random as f64 + 1.0) / u64::MAX as f64);
        if priority > self.threshold
            && let Some(scan) = Some(scan()).filter(|it| it.len() <= MAX_SCAN_BYTES)
        {
            let at = self.kept.partition_point(|it| it.priority > priority);
            self.kept.insert(at, Kept { priority, seconds, scan });
            self.trim();
        }
    }

    fn trim(&mut self) {
        let mut bytes: usize = self.kept.iter().map(|it| it.scan.len()).sum();
        while (self.kept.len() > MAX_SCANS || bytes > MAX_BYTES)
            && let Some(least) = self.kept.pop()
        {
            (self.threshold, bytes) = (least.priority, bytes - least.scan.len());
        }
    }

    /// Makes it a sample of another node's scans too.
    pub fn merge(&mut self, other: Self) {
        (self.scans, self.threshold) =
            (self.scans + other.scans, self.threshold.max(other.threshold));
        self.kept.extend(other.kept);
        self.kept.retain(|it| it.priority > self.threshold);
        self.kept.sort_by(|one, other| other.priority.total_cmp(&one.priority));
        self.trim();
    }

    fn halve(&mut self) {
        self.threshold /= 2.0;
        for kept in &mut self.kept {
            (kept.priority, kept.seconds) = (kept.priority / 2.0, kept.seconds / 2.0);
        }
    }

    fn weights(&self) -> impl Iterator<Item = (f64, &[u8])> {
        self.kept.iter().map(|it| (it.seconds.max(self.threshold), &it.scan[..]))
    }

    /// Each scan, with the seconds of the replicas' time that it stands for.
    pub fn weighted(&self) -> impl Iterator<Item = (f64, Scan)> {
        self.weights()
            .filter_map(|(seconds, scan)| Some((seconds, postcard::from_bytes(scan).ok()?)))
    }
}

struct Entry {
    workload: Workload,
    used: Instant,
    halved: Instant,
}

/// The samples of the tables that a node's queries have read most lately.
#[derive(Default)]
pub struct Served {
    tables: Mutex<HashMap<TableId, Entry>>,
    dice: foldhash::quality::RandomState,
}

impl Served {
    /// Takes note of a scan that has ended.
    pub fn note(&self, route: &Route, grouping: Option<Arc<Grouping>>) {
        let (work, layouts, now) = (route.stats.work(), &route.entry.table.layouts, Instant::now());
        if work.is_zero() || route.targets.is_empty() {
            return;
        }
        let mut tables = self.tables.lock();
        if tables.len() > MAX_TABLES {
            let oldest = tables.values().map(|it| it.used).min();
            tables.retain(|_, it| Some(it.used) != oldest);
        }
        let new = || Entry { workload: Workload::default(), used: now, halved: now };
        let Entry { workload, used, halved } = tables.entry(route.entry.id).or_insert_with(new);
        *used = now;
        if workload.layouts != *layouts {
            *workload = Workload { layouts: layouts.clone(), ..Workload::default() };
        }
        while now - *halved > HALF_LIFE {
            workload.halve();
            *halved += HALF_LIFE;
        }
        let random = self.dice.hash_one(workload.scans);
        workload.offer(work.as_secs_f64(), random, || {
            let filter = Filter { time: route.times, ..route.filter.clone() };
            let subject = Subject { filter, grouping, shortcuts: route.shortcuts, tiles: false };
            let partition = route.targets[random as usize % route.targets.len()].partition;
            let is_refresh = route.is_refresh && route.tiles && subject.grouping.is_some();
            postcard::to_stdvec(&Scan { subject, is_refresh, partition })
                .expect("messages always serialise")
        });
    }

    pub(crate) fn of(&self, table: TableId) -> Workload {
        self.tables.lock().get(&table).map(|it| it.workload.clone()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_samples_give_each_kind_of_scan_its_share_of_the_work() {
        let (mut all, dice) = (Workload::default(), foldhash::quality::FixedState::default());
        // One node has many cheap scans, another a few dear ones, and the third a single one.
        for (kind, scans) in [(0, 100_000u32), (1, 1000), (2, 1)] {
            let mut own = Workload::default();
            for nth in 0..scans {
                own.offer(10.0 / f64::from(scans), dice.hash_one((kind, nth)), || vec![kind]);
            }
            all.merge(own);
        }
        assert_eq!((all.scans, all.kept.len()), (101_001, MAX_SCANS));
        for kind in 0..3 {
            let seconds: f64 = all.weights().filter(|it| it.1 == [kind]).map(|it| it.0).sum();
            assert!(
                (7.0..13.0).contains(&seconds),
                "kind {kind} counts for {seconds} of 10 seconds"
            );
        }
    }
}
