//! Which of a job's calls are still worth waiting for.
//!
//! A transfer may take days, and says nothing until it ends, so a node is judged by the others. One that has ended no
//! call for far longer than any has taken is *stalled*. Others do its work where they can, and it gets no more unless it
//! is needed, until one ends. After a restore, its replicas copy their peers instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use trefoil_model::{Error, ErrorKind, NodeId, Result};

use super::{Job, RETRY_AFTER, call_node};
use crate::net::call::Call;

/// A transfer that only one node makes is first given the time that it takes at this rate.
const SLOWEST_BYTES_A_SECOND: u64 = 1 << 20;
const LEAST_PATIENCE: Duration = Duration::from_secs(10);
const TIMES_AS_LONG: u32 = 3;

/// How long to wait for a node to do what has taken others this long.
pub(super) fn patience(others: Duration) -> Duration {
    LEAST_PATIENCE.max(TIMES_AS_LONG * others)
}

#[derive(Default)]
pub(super) struct Stalls {
    /// Of those that were waited for.
    longest: Duration,
    last_ends: BTreeMap<NodeId, Instant>,
    stalled: BTreeSet<NodeId>,
}

impl Stalls {
    pub fn note_end(&mut self, node: NodeId, began: Instant, now: Instant) {
        if !self.stalled.remove(&node) {
            self.longest = self.longest.max(now - began);
        }
        self.last_ends.insert(node, now);
    }

    pub fn is_stalled(&self, node: NodeId) -> bool {
        self.stalled.contains(&node)
    }

    /// Whether to stop waiting for a call that others can stand in for.
    pub fn gives_up_on(&mut self, node: NodeId, began: Instant, now: Instant) -> bool {
        let since = self.last_ends.get(&node).map_or(began, |&end| end.max(began));
        if now - since > patience(self.longest) {
            self.stalled.insert(node);
        }
        self.is_stalled(node)
    }
}

impl Job<'_> {
    /// Makes a call whose end counts as a sign of life.
    pub(super) fn watched<T, C: Call<Reply = Result<T>>>(
        &self,
        node: NodeId,
        call: Arc<C>,
    ) -> impl Future<Output = (NodeId, Result<T>)> + use<T, C> {
        let (peers, stalls) = (self.cluster.leaders.peers.clone(), self.stalls.clone());
        async move {
            let began = Instant::now();
            let reply = call_node(&peers, node, &*call).await;
            stalls.lock().note_end(node, began, Instant::now());
            (node, reply)
        }
    }

    /// Asks all the `waiting` nodes, and returns the replies and the errors. Once `enough` have replied, it waits
    /// for no stalled one. Until then, those that fail are asked again while any other is at work.
    pub(super) async fn ask_all<T: Send + 'static, C: Call<Reply = Result<T>>>(
        &self,
        mut waiting: Vec<NodeId>,
        call: &Arc<C>,
        enough: usize,
    ) -> (Vec<(NodeId, T)>, Vec<Error>) {
        let (began, ask) = (Instant::now(), |&node: &NodeId| self.watched(node, call.clone()));
        let mut calls = FuturesUnordered::from_iter(waiting.iter().map(ask));
        let (mut replies, mut errors) = (Vec::new(), BTreeMap::<NodeId, Error>::new());
        while !waiting.is_empty() {
            let gives_up =
                |&node: &NodeId| self.stalls.lock().gives_up_on(node, began, Instant::now());
            if replies.len() >= enough && waiting.iter().all(gives_up) {
                // Their ends will show that those nodes are back.
                let mut overdue = self.overdue.lock();
                while overdue.try_join_next().is_some() {}
                overdue.spawn(calls.for_each(async |_| {}));
                break;
            }
            if let Ok(Some((node, reply))) = timeout(RETRY_AFTER, calls.next()).await {
                waiting.retain(|it| *it != node);
                errors.remove(&node);
                match reply {
                    Ok(reply) => replies.push((node, reply)),
                    Err(error) => _ = errors.insert(node, error),
                }
            } else if replies.len() < enough && waiting.iter().any(|it| !errors.contains_key(it)) {
                let again = errors
                    .iter()
                    .filter(|it| it.1.kind != ErrorKind::Corrupt && !waiting.contains(it.0));
                let again = Vec::from_iter(again.map(|it| *it.0));
                calls.extend(again.iter().map(ask));
                waiting.extend(again);
            }
        }
        (replies, errors.into_values().collect())
    }

    /// Has one node make a transfer of so many bytes. `next` is given the errors so far, and begins another if one
    /// fails or all stall. The first to succeed counts.
    pub(super) async fn ask_any<T, Reply: Future<Output = (NodeId, Result<T>)>>(
        &self,
        bytes: u64,
        mut next: impl FnMut(&[Error]) -> Option<(NodeId, Reply)>,
    ) -> Result<(NodeId, T), Vec<Error>> {
        let allowance = Duration::from_secs(bytes / SLOWEST_BYTES_A_SECOND);
        let (mut calls, mut due, mut errors) =
            (FuturesUnordered::new(), BTreeMap::new(), Vec::new());
        loop {
            let gives_up =
                |(&node, &due)| self.stalls.lock().gives_up_on(node, due, Instant::now());
            if due.iter().all(gives_up)
                && let Some((node, reply)) = next(&errors)
            {
                due.insert(node, Instant::now() + allowance);
                calls.push(reply);
            }
            match timeout(RETRY_AFTER, calls.next()).await {
                Ok(Some((node, Ok(reply)))) => return Ok((node, reply)),
                Ok(Some((node, Err(error)))) => {
                    due.remove(&node);
                    errors.push(error);
                }
                Ok(None) => return Err(errors),
                Err(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_stalled_only_while_it_ends_nothing_for_far_longer_than_others_take() {
        let (mut stalls, began, slow) = (Stalls::default(), Instant::now(), NodeId(3));
        let at = |seconds| began + Duration::from_secs(seconds);
        stalls.note_end(NodeId(1), began, at(1));
        assert!(!stalls.gives_up_on(slow, began, at(9)));
        stalls.note_end(NodeId(2), began, at(100));
        assert!(!stalls.gives_up_on(slow, began, at(299)));
        stalls.note_end(slow, at(200), at(299));
        assert!(!stalls.gives_up_on(slow, began, at(598)));
        assert!(stalls.gives_up_on(slow, began, at(600)) && stalls.is_stalled(slow));

        stalls.note_end(slow, began, at(5000));
        assert!(!stalls.is_stalled(slow));
        assert!(stalls.gives_up_on(slow, at(5000), at(5301)), "its stall is no measure");
    }
}
