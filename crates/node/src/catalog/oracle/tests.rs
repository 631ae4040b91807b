//! The rules for stamps whose absence the simulation cannot tell, since each needs a rare coincidence.
//!
//! A real group of one voter elects this node. Nothing applies its log, so a test decides what the
//! leader has applied, and when.

mod commits;

use futures::FutureExt;
use tokio::runtime::Handle;
use trefoil_catalog::Lapse;
use trefoil_log::{GroupSpec, Log};
use trefoil_model::{LogIndex, LogPosition, MemberId, NodeId, PartitionId, Threshold};

use super::*;
use crate::catalog::copy::CatalogCopy;
use crate::catalog::lapses::CatalogLapses;
use crate::disk::Disk;
use crate::net::packets::Outbox;
use crate::net::peers::Peers;
use crate::runtime::clock::Running;

/// Far behind the wall clock, which the leader therefore leaves alone.
const CEILING: Stamp = Stamp(1_000_000_000);

struct Elected {
    voter: Arc<Voter>,
    group: Group,
    term: Term,
    _log: Log,
    _dir: tempfile::TempDir,
}

impl Elected {
    async fn new() -> Self {
        Self::on(tempfile::tempdir().unwrap()).await
    }

    async fn on(dir: tempfile::TempDir) -> Self {
        let me = MemberId { node: NodeId(1), incarnation: 0 };
        let disk = Arc::new(Disk::open(dir.path()).unwrap());
        let catalog = Catalog { format: trefoil_model::format::VERSION, ..Catalog::default() };
        let copy = CatalogCopy::new(catalog.clone());
        let peers = Peers::new(crate::Identity::of(me), None, copy.watch(), Handle::current());
        peers.running_clock.set(Running { stamp: Stamp(0), has_gap: false });
        let options = trefoil_log::Options { new_disk: true, ..Default::default() };
        let log = Log::open(&disk.log(), me, options, Outbox::new(peers.clone())).unwrap();
        let spec = GroupSpec {
            id: PartitionId::CATALOG,
            founders: vec![me],
            newcomer: false,
            preferred_leader: None,
            applied: LogPosition::default(),
        };
        let group = log.start(spec).await.unwrap();
        let term = group.status().wait_for(|status| status.leading).await.unwrap().term;
        let voter = Voter::new(disk, copy, peers, &mut Handlers::default()).unwrap();
        voter.state.send_modify(|state| state.catalog = catalog.into());
        Self { voter, group, term, _log: log, _dir: dir }
    }

    /// Has the voter apply an entry of `term`, with the ceiling now here.
    fn apply(&self, term: Term, ceiling: Stamp) {
        self.voter.state.send_modify(|state| {
            state.applied = LogPosition { index: LogIndex(state.applied.index.0 + 1), term };
            state.ceiling = ceiling;
        });
    }

    /// Does `work` while the voter applies its log.
    async fn applying<T>(&self, work: impl Future<Output = T>) -> T {
        tokio::select! {
            outcome = work => outcome,
            stopped = self.voter.keep_applying(&self.group) => panic!("{stopped:?}"),
        }
    }

    /// A term that has begun above [`CEILING`], and has room for a second of stamps.
    async fn leader_term(&self) -> LeaderTerm {
        self.apply(self.term, CEILING);
        let leader_term =
            LeaderTerm::begin(&self.voter, &self.group, self.term).await.ok().unwrap();
        self.apply(self.term, CEILING.plus(Duration::from_secs(1)));
        leader_term
    }
}

#[tokio::test]
async fn a_new_leader_starts_above_ceilings_that_it_had_yet_to_apply() {
    let node = Elected::new().await;
    node.apply(Term(node.term.0 - 1), Stamp(1));
    let mut beginning =
        std::pin::pin!(LeaderTerm::begin(&node.voter, &node.group, node.term).fuse());
    let too_early = beginning.as_mut().now_or_never();
    node.apply(node.term, CEILING);
    let mut leader_term = match too_early {
        Some(leader_term) => leader_term,
        None => beginning.await,
    }
    .ok()
    .unwrap();

    node.apply(node.term, CEILING.plus(Duration::from_secs(1)));
    assert!(leader_term.issue(1, Stamp(0)).await.ok().unwrap() > CEILING);
}

#[tokio::test]
async fn the_entry_that_takes_stamps_over_a_gap_also_notes_the_gap() {
    let (node, later) = (Elected::new().await, CEILING.plus(Duration::from_secs(60)));
    node.voter.peers.running_clock.set(Running { stamp: later, has_gap: false });
    node.apply(node.term, CEILING);
    let mut status = node.group.status();
    tokio::select! {
        _ = LeaderTerm::begin(&node.voter, &node.group, node.term) => unreachable!("nothing is applied"),
        _ = status.wait_for(|status| status.committed.0 > 1) => {}
    }
    let mut successor = node.voter.state.borrow().clone();
    successor.apply(&node.group.read(LogIndex(2), 1).unwrap()[0]).unwrap();
    assert!(successor.ceiling >= later);
    let skipped = successor.catalog.snapshot_id(later.minus(Duration::from_secs(9)));
    assert!(successor.catalog.pinned_stamp(skipped, later).is_err());
}

#[tokio::test]
async fn a_new_leader_notes_a_lapse_before_its_first_stamp_even_if_it_has_restarted_since() {
    let (dir, lapse) = (tempfile::tempdir().unwrap(), Lapse::from([(NodeId(1), 7)]));
    let disk = Arc::new(Disk::open(dir.path()).unwrap());
    CatalogLapses::serve(disk, &mut Handlers::default()).add(lapse.clone()).await;
    let node = Elected::on(dir).await;
    node.applying(LeaderTerm::begin(&node.voter, &node.group, node.term)).await.unwrap();
    assert!(node.voter.state.borrow().catalog.covers(&lapse));
}

#[tokio::test]
async fn a_deposed_leader_issues_nothing_under_its_successors_ceiling() {
    let node = Elected::new().await;
    let mut leader_term = node.leader_term().await;
    assert!(leader_term.issue(1, CEILING).await.is_ok());

    // The successor is issuing these very stamps.
    node.apply(Term(node.term.0 + 1), CEILING.plus(Duration::from_secs(3)));
    assert!(leader_term.issue(1, CEILING.plus(Duration::from_secs(2))).await.is_err());
}

#[tokio::test]
async fn a_query_is_told_to_wait_for_the_last_write_of_a_batch() {
    let (node, partition) = (Elected::new().await, PartitionId(7));
    let mut leader_term = node.leader_term().await;
    let writes = vec![(None, 2), (Some(Stamped { partition, may_add_tags: false }), 3)];
    let writes = CatalogOp::Stamps(StampsWanted { reads: 7, known: Stamp(0), writes });
    let first = leader_term.grant(writes, CEILING).await.ok().unwrap().first_write;
    let read = CatalogOp::Stamps(StampsWanted { reads: 1, ..StampsWanted::default() });
    let read = leader_term.grant(read, CEILING).await.ok().unwrap();

    let mut watermarks = WriteWatermarks::default();
    watermarks.absorb(read.writes);
    assert_eq!(
        watermarks.threshold(partition, read.first_read),
        Threshold::Write(Stamp(first.0 + 4))
    );
}

#[tokio::test]
async fn a_leader_whose_catalog_or_disk_is_older_than_its_asker_remembers_gives_no_stamp() {
    let node = Elected::new().await;
    let mut leader_term = node.leader_term().await;
    *node.voter.group.lock() = Some(node.group.clone());
    let (requests, mut queue) = mpsc::channel::<Request>(1);
    tokio::spawn(async move {
        while let Some(Request { op, reply, .. }) = queue.recv().await {
            let _ = reply.send(Ok(leader_term.grant(op, CEILING).await.ok().unwrap()));
        }
    });
    let oracle =
        Arc::new(Oracle { voter: node.voter.clone(), requests, opening: Default::default() });
    for (version, is_granted) in [(0, true), (1, false)] {
        let op = CatalogOp::Stamps(StampsWanted { reads: 1, ..StampsWanted::default() });
        let catalog_request = || CatalogRequest { version, op: op.clone() };
        assert_eq!(oracle.clone().catalog_request(catalog_request()).await.is_ok(), is_granted);
        assert_eq!(
            oracle.clone().on_trust(OnTrust(catalog_request(), None)).await.is_ok(),
            is_granted
        );
    }

    let (me, asker) = (node.voter.peers.me, MemberId { node: NodeId(2), incarnation: 0 });
    for (batches_heard_of, is_granted) in [(0u64, true), (1000, false)] {
        let marks = ((0u64, 0u64), (1u64, batches_heard_of), [None::<()>; 3]);
        let recollection = postcard::to_stdvec(&(asker, me, marks)).unwrap();
        let op = CatalogOp::Stamps(StampsWanted { reads: 1, ..StampsWanted::default() });
        let call = OnTrust(
            CatalogRequest { version: 0, op },
            Some(postcard::from_bytes(&recollection).unwrap()),
        );
        assert_eq!(oracle.clone().on_trust(call).await.is_ok(), is_granted);
    }
}

#[tokio::test]
async fn stamps_do_not_outrun_time_however_many_queries_or_leaders_there_are() {
    for (leaders, batches, reads) in [(1, 10, 300_000), (60, 1, 1)] {
        // The running clock would not do, since each new leader moves it up to the last ceiling.
        let (began, node) = (std::time::Instant::now(), Elected::new().await);
        let issuing = async {
            for _ in 0..leaders {
                let mut leader_term =
                    LeaderTerm::begin(&node.voter, &node.group, node.term).await.unwrap();
                for _ in 0..batches {
                    let op = CatalogOp::Stamps(StampsWanted { reads, ..StampsWanted::default() });
                    let response =
                        leader_term.grant(op, leader_term.timekeeper.running()).await.unwrap();
                    let limit = Stamp(0).plus(began.elapsed() + Duration::from_secs(2));
                    assert!(response.first_write < limit);
                }
            }
        };
        node.applying(issuing).await;
    }
}
