//! Keeps count of the work that each layout saves this node's scans, for the order of rebuilds.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_catalog::LossCosts;
use trefoil_model::TableId;
use trefoil_router::Candidate;

const HALF_LIFE: Duration = Duration::from_secs(600);

/// The counts, and when they were last halved.
pub struct Savings(Mutex<(LossCosts, Instant)>);

impl Default for Savings {
    fn default() -> Self {
        Self(Mutex::new((LossCosts::default(), Instant::now())))
    }
}

impl Savings {
    /// Notes one scan, given the replicas of each of its partitions.
    pub(super) fn note(&self, table: TableId, partitions: &[Vec<Candidate>]) {
        let (costs, halved) = &mut *self.0.lock();
        if halved.elapsed() > HALF_LIFE {
            costs.halve();
            *halved = Instant::now();
        }
        for (layout, saved) in partitions.iter().filter_map(|replicas| saving(replicas)) {
            costs.add(table, layout, saved);
        }
    }

    pub fn get(&self) -> LossCosts {
        self.0.lock().0.clone()
    }
}

/// The layout of the cheapest replica, and how much cheaper it is than the next. A partition that lacks
/// a quote says nothing: it may be the one whose best replica has just been lost.
fn saving(replicas: &[Candidate]) -> Option<(usize, Duration)> {
    let prices = || replicas.iter().filter_map(|it| Some((it.quote?.price(), it.node, it.layout)));
    let (least, node, layout) = prices().min().filter(|_| prices().count() == replicas.len())?;
    let (next, ..) = prices().filter(|&(_, other, _)| other != node).min()?;
    Some((layout, next - least))
}
