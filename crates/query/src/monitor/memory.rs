//! A node's rows of `system.memory`: each share of its budget with what is in use of it, and each of its caches.

use serde::{Deserialize, Serialize};
use trefoil_cluster::NodeStatus;
use trefoil_resources::{CacheReport, Share, cache_reports, usage};

#[derive(Serialize, Deserialize)]
pub(crate) struct MemoryRow {
    pub share: String,
    /// If this row is one cache of the share, and not the whole of it.
    pub cache: Option<String>,
    pub budget_bytes: u64,
    /// Unless nothing counts it. It is then part of `runtime`.
    pub used_bytes: Option<u64>,
    /// A cache's entries, hits and misses.
    pub lookups: Option<[u64; 3]>,
    pub purpose: Option<String>,
}

pub(super) fn rows(status: &NodeStatus) -> Vec<MemoryRow> {
    let mut used = usage();
    // What workers have borrowed from the queries' pool is in their resident memory too.
    let borrowed: u64 = used.iter().filter(|it| it.0 == Share::Queries).map(|it| it.1).sum();
    used.extend([
        (Share::Workers, status.worker_bytes.saturating_sub(borrowed)),
        (Share::Buffers, status.buffer_bytes),
        (Share::Replicas, status.replica_bytes),
    ]);
    let counted = used.iter().map(|&(_, bytes)| bytes).sum();
    used.push((Share::Runtime, status.memory_bytes.saturating_sub(counted)));

    let of_share = |share: Share| MemoryRow {
        share: share.name().into(),
        cache: None,
        budget_bytes: share.bytes(),
        used_bytes: used
            .iter()
            .filter(|it| it.0 == share)
            .map(|it| it.1)
            .reduce(u64::saturating_add),
        lookups: None,
        purpose: Some(share.purpose().into()),
    };
    let of_cache = |cache: CacheReport| MemoryRow {
        share: cache.share.name().into(),
        cache: Some(cache.name.into()),
        budget_bytes: cache.capacity,
        used_bytes: Some(cache.bytes),
        lookups: Some([cache.entries, cache.hits, cache.misses]),
        purpose: None,
    };
    Share::all().map(of_share).chain(cache_reports().into_iter().map(of_cache)).collect()
}
