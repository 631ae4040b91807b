//! Proposals, fences, elections and membership.

use bytes::Bytes;
use futures::future::{select_all, try_join_all};
use trefoil_log::{Failure, GroupSpec, Options, Roster};
use trefoil_model::{LogIndex, LogPosition, MemberId, PartitionId, Term};

use crate::cluster::{Cluster, GROUP, member, poll, read, soon, until, write};

#[tokio::test]
async fn every_member_reads_what_was_proposed_in_the_order_of_the_calls() {
    let (_cluster, groups, term) = Cluster::of_three(Options::default()).await;
    let last = write(&groups[0], term, 100, 5000).await;
    for group in &groups {
        assert_eq!(read(group, 1, last.index).await, Vec::from_iter(0..100));
    }
    assert_eq!(groups[1].propose(term, Bytes::new()).await, Err(Failure::NotLeader));
    assert_eq!(groups[0].propose(Term(term.0 + 1), Bytes::new()).await, Err(Failure::NotLeader));
    assert_eq!(groups[1].fence(term).await, Err(Failure::NotLeader));
}

#[tokio::test]
async fn an_entry_larger_than_every_limit_is_replicated() {
    let (_cluster, groups, term) = Cluster::of_three(Options::default()).await;
    let last = write(&groups[0], term, 1, 70 << 20).await;
    until(&groups[2], |status| status.committed >= last.index).await;
    assert_eq!(groups[2].read(last.index, 1).unwrap()[0].data.len(), 70 << 20);
}

#[tokio::test]
async fn a_fence_covers_a_proposal_that_nobody_has_waited_for() {
    let (_cluster, groups, term) = Cluster::of_three(Options::default()).await;
    let proposal = groups[0].propose(term, vec![1; 1 << 20].into());
    let fence = soon(groups[0].fence(term)).await.unwrap();
    assert_eq!(Ok(fence.index), soon(proposal).await);
}

#[tokio::test]
async fn without_a_majority_nothing_succeeds_and_the_excess_is_refused() {
    let options = Options { uncommitted_bytes: 1000, ..Options::default() };
    let (mut cluster, [leader, ..], term) = Cluster::of_three(options).await;
    cluster.stop(2);
    cluster.stop(3);
    let appended = leader.propose(term, vec![1; 1000].into());
    let excess = leader.propose(term, vec![2; 1].into());
    let fence = leader.fence(term);
    assert_eq!(soon(excess).await, Err(Failure::Overloaded));
    assert_eq!(soon(appended).await, Err(Failure::Unknown));
    assert_eq!(soon(fence).await, Err(Failure::NotLeader));
    assert!(!leader.status().borrow().leading);
}

#[tokio::test]
async fn the_preferred_leader_is_replaced_catches_up_from_disk_and_gets_the_lead_back() {
    let options = Options { cache_bytes: 0, ..Options::default() };
    let (mut cluster, [_, others @ ..], _) = Cluster::of_three(options).await;
    cluster.stop(1);
    let elections = others.iter().map(|group| Box::pin(until(group, |status| status.leading)));
    let (status, winner, _) = select_all(elections).await;
    let last = write(&others[winner], status.term, 50, 100_000).await;

    let returned = cluster.start(1).await;
    assert_eq!(read(&returned, 1, last.index).await, Vec::from_iter(0..50));
    until(&returned, |status| status.leading).await;
}

#[tokio::test]
async fn a_lone_founder_grows_to_three_voters_and_is_then_not_needed() {
    let mut cluster = Cluster::new(1, Options::default());
    let founder = cluster.start(1).await;
    let term = until(&founder, |status| status.leading).await.term;
    let last = write(&founder, term, 3, 10).await;
    let newcomers = [cluster.start(2).await, cluster.start(3).await];
    poll(|| {
        founder.steer(
            term,
            Roster { revision: 1, voters: [1, 2, 3].map(member).into(), learners: vec![] },
        );
        newcomers.iter().all(|group| group.status().borrow().voters.len() == 3)
    })
    .await;

    (1..=3).for_each(|node| cluster.stop(node));
    let restarted = [cluster.start(2).await, cluster.start(3).await];
    let elections = restarted.iter().map(|group| Box::pin(until(group, |status| status.leading)));
    let (status, winner, _) = select_all(elections).await;
    assert!(status.committed > last.index);
    assert_eq!(read(&restarted[winner], 1, status.committed).await, [0, 1, 2]);
}

#[tokio::test]
async fn hundreds_of_groups_share_a_node_and_keep_their_entries_apart() {
    let (cluster, ..) = Cluster::of_three(Options::default()).await;
    let cluster = &cluster;
    let run = |id: u8| async move {
        let spec = GroupSpec {
            id: PartitionId(100 + u64::from(id)),
            ..cluster.spec(LogPosition::default())
        };
        let groups =
            try_join_all(cluster.logs.values().map(|log| log.start(spec.clone()))).await.unwrap();
        let term = until(&groups[0], |status| status.leading).await.term;
        let index = soon(groups[0].propose(term, vec![id].into())).await.unwrap();
        assert_eq!(read(&groups[2], 1, index).await, [id]);
    };
    futures::future::join_all((0..=255).map(run)).await;
}

#[tokio::test]
async fn another_incarnation_of_a_node_is_no_member() {
    let mut cluster = Cluster::new(3, Options::default());
    cluster.open(MemberId { incarnation: 1, ..member(3) }).unwrap();
    let (stranger, leader, follower) =
        (cluster.start(3).await, cluster.start(1).await, cluster.start(2).await);
    cluster.logs[&1].receive(Bytes::from_static(b"not a packet"));
    let term = until(&leader, |status| status.leading).await.term;
    let last = write(&leader, term, 1, 1).await;
    until(&follower, |status| status.committed >= last.index).await;
    assert_eq!(stranger.status().borrow().term, Term(0));
}

#[tokio::test]
async fn a_removed_group_leaves_nothing_behind_and_its_handle_is_dead() {
    let mut cluster = Cluster::new(1, Options::default());
    let old = cluster.start(1).await;
    let term = until(&old, |status| status.leading).await.term;
    write(&old, term, 5, 10).await;
    cluster.logs[&1].remove(GROUP).await.unwrap();
    assert!(old.status().borrow().stopped.is_some());

    let new = cluster.start(1).await;
    assert_eq!(until(&new, |status| status.leading).await.committed, LogIndex(1));
    assert_eq!(old.propose(term, Bytes::new()).await, Err(Failure::NotLeader));
    assert!(old.read(LogIndex(1), 1).is_err());
    cluster.stop(1);
    assert!(read(&cluster.start(1).await, 1, LogIndex(2)).await.is_empty());
}
