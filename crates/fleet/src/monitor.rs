//! What the cluster says of itself during a run: its CPU time, its memory and its debts.

use std::time::Duration;

use cpu_time::ProcessTime;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::sleep;

use crate::client::Pool;
use crate::client::system::{self, NodeUsage, Replica};
use crate::clock::{self, Micros, SECOND};

/// Seldom enough that answering adds little to the nodes' CPU time.
const SAMPLE_EVERY: Duration = Duration::from_secs(5);

const REBUILD_LOOK_EVERY: Duration = Duration::from_secs(1);
const REBUILD_PATIENCE: Micros = 900 * SECOND;

/// What the driver and the nodes had used by one time.
pub struct Usage {
    pub time: Micros,
    pub driver_cpu: Duration,
    pub nodes: Vec<NodeUsage>,
}

/// A cluster too busy to say is still worth a report.
pub async fn usage(pool: &Pool) -> Usage {
    let (time, driver_cpu) = (clock::now(), ProcessTime::now().as_duration());
    let nodes = system::node_usage(pool).await.unwrap_or_else(|error| {
        eprintln!("the nodes' usage is unknown: {error:#}");
        vec![]
    });
    Usage { time, driver_cpu, nodes }
}

/// The state of the cluster at one time.
#[derive(Clone, Debug, Serialize)]
pub struct Sample {
    /// In microseconds since 1970.
    pub time: Micros,
    /// Of the fullest node.
    pub memory_bytes: u64,
    /// Of all the replicas together, as are the next two.
    pub segments: u64,
    pub merge_backlog: u64,
    pub buffered_rows: u64,
    /// Of the replica that is furthest behind its log.
    pub entries_behind: u64,
    pub replicas_not_ready: usize,
}

/// Never ends. A sample that the cluster does not give is left out.
pub async fn keep_sampling(pool: &Pool, samples: &Mutex<Vec<Sample>>) {
    loop {
        let time = clock::now();
        if let Ok((nodes, all)) = tokio::try_join!(system::node_usage(pool), system::replicas(pool))
        {
            samples.lock().push(Sample {
                time,
                memory_bytes: nodes.iter().filter_map(|node| node.memory_bytes).max().unwrap_or(0),
                segments: all.iter().map(|replica| replica.segments).sum(),
                merge_backlog: all.iter().map(|replica| replica.merge_backlog).sum(),
                buffered_rows: all.iter().map(|replica| replica.buffered_rows).sum(),
                entries_behind: all.iter().map(|r| r.entries_behind).max().unwrap_or(0),
                replicas_not_ready: all.iter().filter(|replica| replica.state != "ready").count(),
            });
        }
        sleep(SAMPLE_EVERY).await;
    }
}

/// When a lost node's replicas were first seen being replaced, and when all were ready again.
#[derive(Clone, Copy, Default)]
pub struct Rebuild {
    pub began: Option<Micros>,
    pub ended: Option<Micros>,
}

/// Watches until the table has all its replicas again, without the lost node, or for a long time.
pub async fn rebuild(pool: &Pool, before: &[Replica], lost: &str) -> Rebuild {
    let (deadline, mut rebuild) = (clock::now() + REBUILD_PATIENCE, Rebuild::default());
    while rebuild.ended.is_none() && clock::now() < deadline {
        sleep(REBUILD_LOOK_EVERY).await;
        let Ok(now) = system::replicas(pool).await else { continue };
        let is_new = |new: &Replica| {
            let mut peers = before.iter().filter(|old| old.partition == new.partition).peekable();
            peers.peek().is_some() && peers.all(|old| old.node != new.node)
        };
        if now.iter().any(is_new) {
            rebuild.began.get_or_insert_with(clock::now);
        }
        let is_whole = now.iter().all(|replica| replica.node != lost && replica.state == "ready");
        rebuild.ended = (is_whole && now.len() >= before.len()).then(clock::now);
    }
    rebuild
}
