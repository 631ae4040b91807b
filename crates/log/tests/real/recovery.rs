//! Restarts, truncation, checkpoints and damaged disks.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use trefoil_log::{Failure, Group, Options};
use trefoil_model::{ErrorKind, LogIndex, LogPosition, Term};

use crate::cluster::{Cluster, member, poll, read, soon, until, write};

fn short_tail() -> Options {
    Options { tail_entries: 4, ..Options::default() }
}

pub async fn alone(options: Options) -> (Cluster, Group, Term) {
    let mut cluster = Cluster::new(1, options);
    let group = cluster.start(1).await;
    let term = until(&group, |status| status.leading).await.term;
    (cluster, group, term)
}

pub fn last_file(dir: &Path) -> PathBuf {
    let files = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|ending| ending == "raftlog")).max().unwrap()
}

/// Three members, of which the third was stopped before the leader dropped what it lacks.
async fn with_one_left_behind() -> (Cluster, Group, LogPosition) {
    let (mut cluster, [leader, _, third], term) = Cluster::of_three(short_tail()).await;
    until(&third, |status| status.committed.0 > 0).await;
    cluster.stop(3);
    let checkpoint = write(&leader, term, 50, 10).await;
    leader.release(checkpoint.index);
    until(&leader, |status| status.first_index.0 > checkpoint.index.0 - 4).await;
    (cluster, leader, checkpoint)
}

#[tokio::test]
async fn acknowledged_entries_survive_a_restart_of_every_node() {
    let (mut cluster, groups, term) = Cluster::of_three(Options::default()).await;
    let last = write(&groups[0], term, 20, 1000).await;
    (1..=3).for_each(|node| cluster.stop(node));
    assert_eq!(groups[0].propose(term, Bytes::new()).await, Err(Failure::NotLeader));

    let groups = [cluster.start(2).await, cluster.start(3).await];
    assert_eq!(read(&groups[0], 1, last.index).await, Vec::from_iter(0..20));
    cluster.stop(2);
    cluster.stop(3);
    assert!(cluster.start_at(1, last).await.status().borrow().committed >= last.index);
}

#[tokio::test]
async fn a_follower_behind_the_truncation_carries_on_from_a_checkpoint() {
    let (mut cluster, leader, checkpoint) = with_one_left_behind().await;
    let follower = cluster.start(3).await;
    let asked = until(&follower, |status| status.needs_checkpoint.is_some()).await;
    assert!(asked.needs_checkpoint <= Some(checkpoint.index));

    follower.restore(checkpoint).await.unwrap();
    assert_eq!(follower.status().borrow().needs_checkpoint, None);
    cluster.stop(2);
    let last = write(&leader, checkpoint.term, 3, 10).await;
    assert_eq!(read(&follower, checkpoint.index.0 + 1, last.index).await, [0, 1, 2]);

    cluster.stop(3);
    let follower = cluster.start_at(3, checkpoint).await;
    assert_eq!(read(&follower, checkpoint.index.0 + 1, last.index).await, [0, 1, 2]);
}

#[tokio::test]
async fn a_crash_between_installing_a_checkpoint_and_saying_so_is_harmless() {
    let (mut cluster, leader, checkpoint) = with_one_left_behind().await;
    let follower = cluster.start_at(3, checkpoint).await;
    assert_eq!(follower.status().borrow().committed, checkpoint.index);
    let last = write(&leader, checkpoint.term, 3, 10).await;
    assert_eq!(read(&follower, checkpoint.index.0 + 1, last.index).await, [0, 1, 2]);
}

#[tokio::test]
async fn a_restored_follower_and_a_leader_that_forgot_the_last_commit_do_not_wait_for_each_other() {
    let (mut cluster, groups, term) = Cluster::of_three(Options::default()).await;
    cluster.stop(3);
    let checkpoint = write(&groups[0], term, 1, 10).await;
    cluster.stop(1);
    cluster.stop(2);

    let leader = cluster.start(1).await;
    assert!(leader.status().borrow().committed < checkpoint.index);
    cluster.start_at(3, checkpoint).await;
    until(&leader, |status| status.leading).await;
}

#[tokio::test]
async fn a_state_machine_that_lost_released_entries_is_told_so() {
    let (mut cluster, group, term) = alone(short_tail()).await;
    let released = write(&group, term, 20, 10).await;
    group.release(released.index);
    until(&group, |status| status.first_index > released.index).await;
    write(&group, term, 1, 10).await;
    cluster.stop(1);

    let group = cluster.start(1).await;
    assert_eq!(group.status().borrow().needs_checkpoint, Some(released.index));
    assert!(group.read(LogIndex(1), 1000).is_err());
}

#[tokio::test]
async fn a_follower_that_lost_its_log_stops_and_says_why() {
    let (mut cluster, groups, term) = Cluster::of_three(Options::default()).await;
    cluster.stop(2);
    write(&groups[0], term, 5, 10).await;
    until(&cluster.start(2).await, |status| status.doubt.is_none()).await;
    cluster.power_off(3);
    fs::remove_dir_all(cluster.dir(3)).unwrap();

    cluster.open(member(3)).unwrap();
    // Any packet gives the disk away, even one that comes before the group has started.
    let why = match cluster.logs[&3].start(cluster.spec(LogPosition::default())).await {
        Ok(group) => until(&group, |status| status.stopped.is_some()).await.stopped.unwrap(),
        Err(error) => error,
    };
    assert_eq!(why.kind, ErrorKind::StaleDisk);
    assert_eq!(soon(cluster.logs[&3].failed()).await.kind, ErrorKind::StaleDisk);
    write(&groups[0], term, 1, 10).await;
}

#[tokio::test]
async fn a_torn_last_write_is_dropped_and_the_rest_kept() {
    let (mut cluster, group, term) = alone(Options::default()).await;
    let kept = write(&group, term, 5, 1000).await;
    cluster.stop(1);
    let (file, mark) = (last_file(&cluster.dir(1)), cluster.dir(1).join("mark"));
    let (before, marked) = (fs::read(&file).unwrap().len(), fs::read(&mark).unwrap());
    let group = cluster.start(1).await;
    write(&group, until(&group, |status| status.leading).await.term, 1, 100_000).await;
    cluster.power_off(1);

    // As if the power had failed during that write, with only its ends on the disk.
    let mut bytes = fs::read(&file).unwrap();
    bytes[before + 40_000..before + 50_000].fill(0xff);
    fs::write(&file, bytes).unwrap();
    fs::write(&mark, marked).unwrap();
    let group = cluster.start(1).await;
    let status = until(&group, |status| status.leading).await;
    assert!(status.committed > kept.index);
    assert_eq!(read(&group, 1, status.committed).await, [0, 1, 2, 3, 4]);
}

#[tokio::test]
async fn damage_anywhere_in_acknowledged_writes_is_an_error() {
    let (mut cluster, group, term) = alone(Options::default()).await;
    for _ in 0..3 {
        write(&group, term, 1, 100).await;
    }
    cluster.power_off(1);
    let (file, mark) = (last_file(&cluster.dir(1)), cluster.dir(1).join("mark"));
    let (good, marked) = (fs::read(&file).unwrap(), fs::read(&mark).unwrap());
    for at in (good.len() / 3..good.len()).step_by(13) {
        let mut bytes = good.clone();
        bytes[at] ^= 0x10;
        fs::write(&file, bytes).unwrap();
        fs::write(&mark, &marked).unwrap();
        let outcome = match cluster.open(member(1)) {
            Ok(()) => cluster.logs[&1].start(cluster.spec(LogPosition::default())).await.map(drop),
            Err(error) => Err(error),
        };
        assert_eq!(outcome.map_err(|error| error.kind), Err(ErrorKind::Corrupt), "byte {at}");
        cluster.power_off(1);
    }
}

#[tokio::test]
async fn a_failed_write_stops_the_log_and_is_never_acknowledged() {
    let (cluster, group, term) = alone(Options { wal_bytes: 1 << 16, ..Options::default() }).await;
    write(&group, term, 1, 10_000).await;
    // The file is full, and the next cannot be created.
    fs::remove_dir_all(cluster.dir(1)).unwrap();
    assert_eq!(soon(group.propose(term, vec![1].into())).await, Err(Failure::Unknown));
    let error = soon(cluster.logs[&1].failed()).await;
    assert_eq!(group.status().borrow().stopped, Some(error));
    assert_eq!(group.fence(term).await, Err(Failure::NotLeader));
}

#[tokio::test]
async fn old_files_are_deleted_and_what_is_still_needed_survives() {
    let election_timeout = Duration::from_millis(24);
    let options = Options { wal_bytes: 1 << 20, cache_bytes: 0, election_timeout, ..short_tail() };
    let (mut cluster, busy, term) = alone(options).await;
    let mut spec = cluster.spec(LogPosition::default());
    spec.id.0 += 1;
    let quiet = cluster.logs[&1].start(spec.clone()).await.unwrap();
    let kept = write(&quiet, until(&quiet, |status| status.leading).await.term, 10, 100).await;
    for _ in 0..100 {
        busy.release(write(&busy, term, 1, 100_000).await.index);
    }
    let sizes = || fs::read_dir(cluster.dir(1)).unwrap().flat_map(|file| file.unwrap().metadata());
    poll(|| sizes().map(|file| file.len()).sum::<u64>() < 5 << 20).await;

    cluster.stop(1);
    cluster.open(member(1)).unwrap();
    let quiet = cluster.logs[&1].start(spec).await.unwrap();
    assert_eq!(read(&quiet, 1, kept.index).await, Vec::from_iter(0..10));
}
