//! A few nodes in one process, and ways to wait on them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use tempfile::TempDir;
use trefoil_log::{Entry, Group, GroupSpec, Lane, Log, Options, Status, Transport};
use trefoil_model::{LogIndex, LogPosition, MemberId, NodeId, PartitionId, Result, Term};

pub const GROUP: PartitionId = PartitionId(7);
/// Only so that a broken test ends.
const PATIENCE: Duration = Duration::from_secs(60);

pub fn member(node: u32) -> MemberId {
    MemberId { node: NodeId(node), incarnation: 0 }
}

#[derive(Default)]
struct Network(RwLock<BTreeMap<NodeId, Weak<Log>>>);

impl Transport for Network {
    fn send(&self, to: NodeId, _: Lane, pieces: &[Bytes]) {
        // Under the lock, so that a node which has been unplugged is in nobody's hands.
        if let Some(log) = self.0.read().get(&to).and_then(Weak::upgrade) {
            log.receive(pieces.concat().into());
        }
    }
}

pub struct Cluster {
    pub logs: BTreeMap<u32, Arc<Log>>,
    founders: u32,
    joined: BTreeSet<MemberId>,
    options: Options,
    network: Arc<Network>,
    dir: TempDir,
    pub marks: TempDir,
}

impl Cluster {
    pub fn new(founders: u32, options: Options) -> Self {
        let dir = TempDir::new().unwrap();
        Self {
            logs: BTreeMap::new(),
            founders,
            joined: BTreeSet::new(),
            options,
            network: Arc::default(),
            dir,
            marks: TempDir::new_in("/dev/shm").unwrap(),
        }
    }

    pub fn dir(&self, node: u32) -> PathBuf {
        self.dir.path().join(node.to_string())
    }

    pub fn mark(&self, node: u32) -> PathBuf {
        self.marks.path().join(node.to_string())
    }

    /// Stops a node, and loses what it kept off its disk.
    pub fn power_off(&mut self, node: u32) {
        self.stop(node);
        std::fs::write(self.mark(node), []).unwrap();
    }

    pub fn open(&mut self, me: MemberId) -> Result<()> {
        let (mark, new_disk) = (Some(self.mark(me.node.0)), self.joined.insert(me));
        let options = Options { mark, new_disk, ..self.options.clone() };
        let log = Log::open(&self.dir(me.node.0), me, options, self.network.clone())?;
        let log = self.logs.entry(me.node.0).or_insert(Arc::new(log));
        self.network.0.write().insert(me.node, Arc::downgrade(log));
        Ok(())
    }

    /// Node 1 is the preferred leader.
    pub fn spec(&self, applied: LogPosition) -> GroupSpec {
        let founders = (1..=self.founders).map(member).collect();
        GroupSpec {
            id: GROUP,
            founders,
            newcomer: false,
            preferred_leader: Some(NodeId(1)),
            applied,
        }
    }

    pub async fn start_at(&mut self, node: u32, applied: LogPosition) -> Group {
        if !self.logs.contains_key(&node) {
            self.open(member(node)).unwrap();
        }
        self.logs[&node]
            .start(GroupSpec { newcomer: node > self.founders, ..self.spec(applied) })
            .await
            .unwrap()
    }

    pub async fn start(&mut self, node: u32) -> Group {
        self.start_at(node, LogPosition::default()).await
    }

    /// Three founders, once node 1 leads them, and its term.
    pub async fn of_three(options: Options) -> (Self, [Group; 3], Term) {
        let mut cluster = Self::new(3, options);
        let groups = [cluster.start(1).await, cluster.start(2).await, cluster.start(3).await];
        let term = until(&groups[0], |status| status.leading).await.term;
        (cluster, groups, term)
    }

    pub fn stop(&mut self, node: u32) {
        self.network.0.write().remove(&NodeId(node));
        self.logs.remove(&node);
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.network.0.write().clear();
    }
}

pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future).await.expect("it never happened")
}

pub async fn until(group: &Group, condition: impl FnMut(&Status) -> bool) -> Status {
    soon(group.status().wait_for(condition)).await.expect("the group stopped").clone()
}

/// For conditions that nothing announces.
pub async fn poll(mut condition: impl FnMut() -> bool) {
    let mut interval = tokio::time::interval(Duration::from_millis(10));
    soon(async {
        while !condition() {
            interval.tick().await;
        }
    })
    .await;
}

/// Proposes entries of `bytes` each, filled with 0, 1, 2..., and returns where the last one is.
pub async fn write(group: &Group, term: Term, count: usize, bytes: usize) -> LogPosition {
    let proposals = (0..count).map(|n| group.propose(term, vec![n as u8; bytes].into()));
    let indexes = soon(futures::future::try_join_all(proposals)).await.unwrap();
    assert!(indexes.is_sorted());
    LogPosition { index: indexes[count - 1], term }
}

/// The first byte of each proposed entry of `from..=to`, once they have committed.
pub async fn read(group: &Group, from: u64, to: LogIndex) -> Vec<u8> {
    until(group, |status| status.committed >= to).await;
    let mut entries: Vec<Entry> = Vec::new();
    while entries.last().is_none_or(|entry| entry.position.index < to) {
        entries.extend(group.read(LogIndex(from + entries.len() as u64), 10_000).unwrap());
    }
    assert!(entries.iter().zip(from..).all(|(entry, index)| entry.position.index.0 == index));
    entries.retain(|entry| entry.position.index <= to);
    entries.iter().filter_map(|entry| entry.data.first().copied()).collect()
}
