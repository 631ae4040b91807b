//! Times proposals and fences on three logs in one process, with real files and no network.
//!
//! `cargo run --release -p trefoil-log --example latency -- GROUPS WRITES_PER_S BYTES FENCES_PER_S`
//!
//! Requests are paced by the clock, not by answers, and go to 64 groups at most. The others rest.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use trefoil_log::{Failure, Group, GroupSpec, Lane, Log, Options, Transport};
use trefoil_model::{LogPosition, MemberId, NodeId, PartitionId, Term};

const SECONDS: u32 = 10;
const BUSY_GROUPS: usize = 64;

#[derive(Default)]
struct Network(OnceLock<Vec<Log>>);

impl Transport for Network {
    fn send(&self, to: NodeId, _: Lane, pieces: &[Bytes]) {
        self.0.get().inspect(|logs| logs[to.0 as usize - 1].receive(pieces.concat().into()));
    }
}

/// Starts a group everywhere, with state machines that release at once, and returns its leader.
async fn start(logs: &[Log], founders: &[MemberId], id: usize) -> (Group, Term) {
    let leader = id % logs.len();
    let spec = GroupSpec {
        id: PartitionId(id as u64),
        founders: founders.to_vec(),
        newcomer: false,
        preferred_leader: Some(founders[leader].node),
        applied: LogPosition::default(),
    };
    let groups = join_all(logs.iter().map(|log| log.start(spec.clone()))).await;
    let groups: Vec<Group> = groups.into_iter().map(Result::unwrap).collect();
    for group in groups.clone() {
        group.rest(id >= BUSY_GROUPS);
        tokio::spawn(async move {
            let mut status = group.status();
            while status.changed().await.is_ok() {
                group.release(status.borrow().committed);
            }
        });
    }
    let term = groups[leader].status().wait_for(|status| status.leading).await.unwrap().term;
    (groups[leader].clone(), term)
}

async fn measure<T: 'static>(
    name: &str,
    rate: usize,
    call: impl Fn(usize) -> BoxFuture<'static, Result<T, Failure>>,
) {
    let mut clock = tokio::time::interval(Duration::from_secs(1) / rate.max(1) as u32);
    let mut calls = Vec::new();
    for n in 0..rate * SECONDS as usize {
        clock.tick().await;
        let (began, outcome) = (Instant::now(), call(n));
        calls.push(tokio::spawn(async move { outcome.await.ok().map(|_| began.elapsed()) }));
    }
    let mut waits: Vec<Duration> = join_all(calls).await.into_iter().flatten().flatten().collect();
    waits.sort();
    if let Some(max) = waits.last() {
        let (p50, p99) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
        let failed = rate * SECONDS as usize - waits.len();
        println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}, {failed} failed");
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).flat_map(|text| text.parse()).collect();
    let [groups, writes, bytes, fences] = numbers[..] else {
        return eprintln!("arguments: GROUPS WRITES_PER_S BYTES FENCES_PER_S");
    };
    let (dir, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::default()));
    let founders = [1, 2, 3].map(|node| MemberId { node: NodeId(node), incarnation: 0 });
    let open = |me: &MemberId| {
        Log::open(
            &dir.path().join(me.to_string()),
            *me,
            Options { new_disk: true, ..Options::default() },
            network.clone(),
        )
        .unwrap()
    };
    let logs = network.0.get_or_init(|| founders.iter().map(open).collect());

    let began = Instant::now();
    let leaders = join_all((0..groups).map(|id| start(logs, &founders, id))).await;
    println!("{groups} new groups had leaders after {:.2?}", began.elapsed());

    let busy = |n: usize| &leaders[n % groups.min(BUSY_GROUPS)];
    let data = Bytes::from(vec![7; bytes]);
    tokio::join!(
        measure("commit", writes, |n| busy(n).0.propose(busy(n).1, data.clone())),
        measure("fence", fences, |n| busy(n).0.fence(busy(n).1)),
    );
}
