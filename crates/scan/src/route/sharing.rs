//! Which inner groups of an [outer](Outer) aggregate have rows in several partitions.
//!
//! A turbine's rows are in one shard unless it has moved to another site, but nothing in a table's
//! definition says so. So each replica claims the groups that it has finished, and an answer is used only
//! if no group is claimed twice. What is kept here is a hint, which saves asking again.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashSet;
use foldhash::fast::FixedState;
use trefoil_model::{Filter, Grouping, Outer, ShardKey, TimeRange};
use trefoil_resources::{Cache, Share};
use trefoil_store::Totals;

use super::routed::Route;

/// If more groups than this are shared, or over one in so many, the replicas finish none.
const MAX_SHARED: usize = 1024;
const SHARE_SHARED: usize = 4;
/// The shards of a later window may share fewer groups, so a hint that some are is not kept for longer.
const LIFE: Duration = Duration::from_secs(600);
const HINT_BYTES: u64 = 128;

#[derive(Clone)]
pub(super) enum Sharing {
    /// The replicas finish all groups but these, which are in order.
    Few(Arc<[ShardKey]>),
    /// They are asked for the inner aggregate alone.
    Many,
}

impl Sharing {
    pub fn none() -> Self {
        Self::Few(Arc::new([]))
    }

    /// What it is in truth, if some totals that were asked for with it claim a group twice.
    pub fn corrected(&self, grouping: &Grouping, totals: &[Totals]) -> Option<Self> {
        let Self::Few(known) = self else { return None };
        let count: usize = totals.iter().map(|it| it.claims.len()).sum();
        let mut seen = HashSet::with_capacity_and_hasher(count, Default::default());
        let claims = totals.iter().flat_map(|it| &it.claims).copied();
        let mut shared = Vec::from_iter(claims.filter(|&claim| !seen.insert(claim)));
        (!shared.is_empty()).then_some(())?;
        shared.extend_from_slice(known);
        shared.sort_unstable();
        shared.dedup();
        // A replica caches nothing if it has a shared group, and only a chart is kept by the asker.
        let are_few = shared.len() <= MAX_SHARED.min((seen.len() + known.len()) / SHARE_SHARED)
            && grouping.answer().grid.is_some();
        Some(if are_few { Self::Few(shared.into()) } else { Self::Many })
    }
}

/// The same grouping, with its outer aggregate changed.
pub(super) fn with_outer(grouping: &Grouping, change: impl FnOnce(&mut Outer)) -> Arc<Grouping> {
    let mut grouping = grouping.clone();
    grouping.outer.iter_mut().map(Arc::make_mut).next().map(change);
    Arc::new(grouping)
}

/// What this node has found out about the aggregates that it was lately asked.
pub(super) struct Hints(Cache<u64, (Sharing, Instant)>);

impl Default for Hints {
    fn default() -> Self {
        Self(Cache::new("shared_groups", Share::Plans, Share::Plans.bytes() / 128, HINT_BYTES))
    }
}

impl Hints {
    pub fn key(route: &Route, grouping: &Grouping) -> u64 {
        let filter = Filter { time: TimeRange::default(), ..route.filter.clone() };
        FixedState::default().hash_one((route.entry.id, filter, grouping))
    }

    pub fn get(&self, key: u64) -> Option<Sharing> {
        let (sharing, since) = self.0.get(&key)?;
        let is_none = matches!(&sharing, Sharing::Few(shared) if shared.is_empty());
        (is_none || since.elapsed() < LIFE).then_some(sharing)
    }

    pub fn put(&self, key: u64, sharing: &Sharing) {
        let list = if let Sharing::Few(shared) = sharing { size_of_val(&**shared) } else { 0 };
        self.0.insert(key, (sharing.clone(), Instant::now()), HINT_BYTES + list as u64);
    }
}
