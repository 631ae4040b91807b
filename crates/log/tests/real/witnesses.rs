//! What one node knows of another, and how the rest come to know it.

use trefoil_log::Options;
use trefoil_model::NodeId;

use crate::cluster::{Cluster, member, poll, until, write};

#[tokio::test]
async fn a_recollection_gives_an_old_disk_away_without_any_packet() {
    let (mut cluster, [leader, _, follower], term) = Cluster::of_three(Options::default()).await;
    let saved = write(&leader, term, 1, 10).await;
    until(&follower, |status| status.committed >= saved.index).await;
    let (of_leader, of_other) = (follower.recall(member(1)), follower.recall(member(2)));
    assert!(!leader.is_given_away_by(&of_leader));

    (1..=3).for_each(|node| cluster.power_off(node));
    std::fs::remove_dir_all(cluster.dir(1)).unwrap();
    let old = cluster.start(1).await;
    assert!(old.is_given_away_by(&of_leader) && !old.is_given_away_by(&of_other));
}

/// The others are a majority that has missed the first word of it, and has no reason to call.
#[tokio::test]
async fn one_members_fork_stops_the_others_even_if_they_sleep() {
    let (mut cluster, groups, _) = Cluster::of_three(Options::default()).await;
    (1..=2).for_each(|node| cluster.stop(node));
    groups[2].note_fork(NodeId(9));
    until(&groups[2], |status| status.is_forked).await;
    // A removal is saved no sooner than the fork.
    cluster.logs[&3].remove(trefoil_model::PartitionId(0)).await.unwrap();
    cluster.stop(3);

    let others = [cluster.start(1).await, cluster.start(2).await];
    others.iter().for_each(|group| group.rest(true));
    poll(|| others.iter().all(|group| group.status().borrow().asleep)).await;
    cluster.start(3).await;
    for group in &others {
        until(group, |status| status.is_forked).await;
    }
}
