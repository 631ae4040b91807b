//! Disks that go back in time, rot or fill up.

use std::fs;
use std::path::Path;

use futures::FutureExt;
use futures::future::select_all;
use tokio::task::unconstrained;
use trefoil_log::{
    Failure, Fingerprint, Group, GroupSpec, Options, Prerequisites, Roster, Verdict,
    for_the_reserve,
};
use trefoil_model::{ErrorKind, LogIndex, LogPosition, PartitionId};

use crate::cluster::{Cluster, GROUP, member, poll, read, soon, until, write};
use crate::recovery::{alone, last_file};

/// Replaces `to` with a copy of `from`.
fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).and_then(|()| fs::remove_dir_all(to)).unwrap();
    fs::create_dir(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

fn doubt(group: &Group) -> Option<String> {
    group.status().borrow().doubt.clone()
}

#[tokio::test]
async fn the_mark_gives_away_an_old_a_cut_and_an_empty_log() {
    let (mut cluster, group, term) = alone(Options::default()).await;
    write(&group, term, 1, 100).await;
    cluster.stop(1);
    let (dir, old) = (cluster.dir(1), cluster.dir(100));
    copy(&dir, &old);
    let group = cluster.start(1).await;
    write(&group, until(&group, |status| status.leading).await.term, 1, 100).await;
    cluster.stop(1);

    let bytes = fs::read(last_file(&dir)).unwrap();
    fs::write(last_file(&dir), &bytes[..bytes.len() - 1]).unwrap();
    assert_eq!(cluster.open(member(1)).unwrap_err().kind, ErrorKind::StaleDisk);
    copy(&old, &dir);
    assert_eq!(cluster.open(member(1)).unwrap_err().kind, ErrorKind::StaleDisk);
    fs::remove_dir_all(&dir).unwrap();
    assert_eq!(cluster.open(member(1)).unwrap_err().kind, ErrorKind::StaleDisk);
}

#[tokio::test]
async fn an_old_disk_without_its_mark_waits_for_the_other_holder_of_a_saved_entry() {
    let (mut cluster, ..) = Cluster::of_three(Options::default()).await;
    (1..=3).for_each(|node| cluster.stop(node));
    copy(&cluster.dir(1), &cluster.dir(100));
    let (_, leader) = (cluster.start(2).await, cluster.start(1).await);
    let saved = write(&leader, until(&leader, |status| status.leading).await.term, 3, 10).await;
    cluster.stop(2);
    cluster.power_off(1);
    copy(&cluster.dir(100), &cluster.dir(1));

    let (old, ignorant) = (cluster.start(1).await, cluster.start(3).await);
    until(&old, |status| status.doubt.as_ref().is_some_and(|why| why.ends_with("from node 2")))
        .await;
    cluster.stop(1);
    let old = cluster.start(1).await;
    assert!(doubt(&old).is_some(), "a restart settles no doubt that was open");

    cluster.start(2).await;
    assert_eq!(soon(cluster.logs[&1].failed()).await.kind, ErrorKind::StaleDisk);
    assert_eq!(read(&ignorant, 1, saved.index).await, [0, 1, 2]);
}

#[tokio::test]
async fn a_mark_that_is_kept_on_a_disk_ends_no_wait() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut cluster = Cluster::new(3, Options::default());
    cluster.marks = dir;
    cluster.start(1).await;
    cluster.stop(1);
    assert!(doubt(&cluster.start(1).await).unwrap().contains("recover --lost"));
}

/// A node starts afresh only if it is told that its disk is at fault. Any other error ends it.
#[tokio::test]
async fn a_request_that_meets_the_logs_failure_is_told_its_cause() {
    let far_ahead = postcard::from_bytes(&postcard::to_stdvec(&(1u64, u64::MAX)).unwrap()).unwrap();
    for _ in 0..20 {
        let (cluster, ..) = alone(Options::default()).await;
        let log = &cluster.logs[&1];
        _ = log.check_against(member(2), far_ahead).now_or_never();
        let at_once = (0..100_000)
            .find_map(|_| unconstrained(log.heard_from(member(2))).now_or_never()?.err());
        assert_eq!(soon(log.failed()).await.kind, ErrorKind::StaleDisk);
        assert!(at_once.iter().all(|error| error.kind == ErrorKind::StaleDisk), "{at_once:?}");
    }
}

#[tokio::test]
async fn groups_that_are_younger_than_the_reboot_are_not_doubted() {
    let mut cluster = Cluster::new(3, Options::default());
    cluster.open(member(1)).unwrap();
    cluster.power_off(1);
    let start = async |cluster: &Cluster, id| {
        let spec = GroupSpec { id: PartitionId(id), ..cluster.spec(LogPosition::default()) };
        cluster.logs[&1].start(spec).await.unwrap()
    };
    let (old, young) = (cluster.start(1).await, start(&cluster, GROUP.0 + 1).await);
    assert!(doubt(&young).is_some());
    cluster.logs[&1].bound_doubt(GROUP);
    until(&young, |status| status.doubt.is_none()).await;
    assert!(doubt(&old).is_some());

    // A removal is saved no sooner than the bound.
    cluster.logs[&1].remove(PartitionId(0)).await.unwrap();
    cluster.stop(1);
    let counts_its_mark = |group| doubt(&group).unwrap().contains("a majority will do");
    assert!(!counts_its_mark(cluster.start(1).await));
    assert!(counts_its_mark(start(&cluster, GROUP.0 + 2).await));
}

#[tokio::test]
async fn a_survivor_that_is_forced_keeps_its_log_and_takes_the_others_back() {
    let (mut cluster, groups, term) = Cluster::of_three(Options::default()).await;
    let last = write(&groups[0], term, 3, 10).await;
    (1..=3).for_each(|node| cluster.power_off(node));
    let survivors = [cluster.start(1).await, cluster.start(2).await];
    let ends = survivors.iter().map(|group| (group.status().borrow().last.index, group));
    let (_, foremost) = ends.max_by_key(|(index, _)| *index).unwrap();
    soon(foremost.force_alone(1)).await.unwrap();
    let term = until(foremost, |status| status.leading && status.voters.len() == 1).await.term;

    let roster = Roster { revision: 1, voters: [1, 2].map(member).into(), learners: Vec::new() };
    poll(|| {
        foremost.steer(term, roster.clone());
        survivors.iter().all(|group| group.status().borrow().voters.len() == 2)
    })
    .await;
    for group in &survivors {
        assert_eq!((read(group, 1, last.index).await, doubt(group)), (vec![0, 1, 2], None));
    }
}

#[tokio::test]
async fn an_entry_that_rots_while_the_log_is_open_fails_the_log() {
    let (cluster, group, term) = alone(Options { cache_bytes: 0, ..Options::default() }).await;
    let rotten = write(&group, term, 1, 10_000).await;
    write(&group, term, 1, 10).await;
    let file = fs::File::options().write(true).open(last_file(&cluster.dir(1))).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[0xff], 5000).unwrap();
    assert_eq!(group.read(rotten.index, 1).unwrap_err().kind, ErrorKind::Corrupt);
    assert_eq!(soon(cluster.logs[&1].failed()).await.kind, ErrorKind::Corrupt);
}

#[tokio::test]
async fn a_full_disk_refuses_proposals_but_still_elects_and_fences() {
    // No disk has room for the reserve of so large a log.
    let (_cluster, group, term) = alone(Options { wal_bytes: 1 << 60, ..Options::default() }).await;
    assert_eq!(soon(group.propose(term, vec![1, 2].into())).await, Err(Failure::DiskFull));
    assert_eq!(soon(group.fence(term)).await.unwrap().index, LogIndex(1));
    assert_eq!(soon(group.propose(term, vec![1].into())).await, Ok(LogIndex(2)), "a marker fits");
    assert_eq!(soon(group.propose(term, for_the_reserve(&[1, 2]))).await, Ok(LogIndex(3)));
}

#[tokio::test]
async fn nothing_is_appended_after_a_prerequisite_that_was_refused() {
    let (_cluster, group, term) = alone(Options { wal_bytes: 1 << 60, ..Options::default() }).await;
    let (earlier, fits) = (Prerequisites::default(), || for_the_reserve(&[1, 2]));
    let taken = group.propose_prerequisite(term, fits(), &earlier);
    let too_large = group.propose_after(term, vec![1, 2], &earlier);
    assert_eq!(
        (soon(taken).await, soon(too_large).await),
        (Ok(LogIndex(2)), Err(Failure::DiskFull))
    );
    assert!(!earlier.have_failed());

    drop(group.propose_prerequisite(term, vec![1, 2].into(), &earlier));
    let (next, fence) =
        (group.propose_after(term, fits(), &earlier), group.fence_after(term, &earlier));
    assert_eq!(
        (soon(next).await, soon(fence).await),
        (Err(Failure::DiskFull), Err(Failure::DiskFull))
    );
    assert_eq!(soon(group.propose(term, fits())).await, Ok(LogIndex(3)));
}

#[tokio::test]
async fn a_node_hands_over_before_it_stops_and_the_rest_can_sleep_without_it() {
    let (mut cluster, [leader, others @ ..], term) = Cluster::of_three(Options::default()).await;
    write(&leader, term, 1, 10).await;
    soon(cluster.logs[&1].abdicate()).await;
    assert!(!leader.status().borrow().leading);
    cluster.stop(1);
    select_all(others.iter().map(|group| Box::pin(until(group, |status| status.leading)))).await;
    others.iter().for_each(|group| group.rest(true));
    poll(|| others.iter().all(|group| group.status().borrow().asleep)).await;
}

/// This does not go past the checksums. Behind them is raft-engine's own parser, which believes what they
/// vouch for (see journal/fuzzing.md).
#[test]
fn fuzz_the_write_ahead_log() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (mut cluster, group, term) =
        runtime.block_on(alone(Options { wal_bytes: 1 << 20, ..Options::default() }));
    runtime.block_on(write(&group, term, 4, 10));
    cluster.power_off(1);
    let (dir, whole) = (cluster.dir(1), cluster.dir(100));
    copy(&dir, &whole);
    let file = last_file(&dir);
    trefoil_fuzz::Fuzzer::new(400).run(&[fs::read(&file).unwrap()], |_, bytes| {
        cluster.power_off(1);
        copy(&whole, &dir);
        fs::write(&file, bytes).unwrap();
        cluster.open(member(1))
    });
}

#[tokio::test]
async fn a_flipped_bit_in_a_files_unchecked_header_is_damage_and_no_call_for_a_terabyte() {
    let (mut cluster, group, term) = alone(Options::default()).await;
    write(&group, term, 1, 10).await;
    cluster.stop(1);
    let file = last_file(&cluster.dir(1));
    let mut bytes = fs::read(&file).unwrap();
    // The alignment follows a name of 53 bytes and a version. It counts only at a torn batch.
    bytes[53 + 8 + 2] ^= 1;
    bytes.extend([0; 32]);
    fs::write(file, bytes).unwrap();
    assert_eq!(cluster.open(member(1)).unwrap_err().kind, ErrorKind::Corrupt);
}

fn fingerprint(cluster: &Cluster, node: u32) -> Fingerprint {
    cluster.logs[&node].fingerprint(GROUP).unwrap().unwrap()
}

/// Node 1 is copied while node 3 is away, so node 3 cannot know better while node 2 is away in turn.
///
/// Returns node 3's member, which has committed `rivals` entries since, the log that all have, and the
/// last entry that only node 2 has.
async fn fork(options: Options, rivals: usize) -> (Cluster, Group, Fingerprint, LogPosition) {
    let (mut cluster, groups, term) = Cluster::of_three(options).await;
    let common = write(&groups[0], term, 1, 10).await;
    until(&groups[2], |status| status.committed >= common.index).await;
    let common = fingerprint(&cluster, 3);
    [3, 1].into_iter().for_each(|node| cluster.stop(node));
    let (mark, old_mark) = (cluster.mark(1), fs::read(cluster.mark(1)).unwrap());
    copy(&cluster.dir(1), &cluster.dir(100));
    let first = cluster.start(1).await;
    let saved = write(&first, until(&first, |status| status.leading).await.term, 30, 10).await;
    until(&groups[1], |status| status.committed >= saved.index).await;
    [1, 2].into_iter().for_each(|node| cluster.stop(node));

    copy(&cluster.dir(100), &cluster.dir(1));
    fs::write(mark, old_mark).unwrap();
    let (old, ignorant) = (cluster.start(1).await, cluster.start(3).await);
    let rival = write(&old, until(&old, |status| status.leading).await.term, rivals, 11).await;
    until(&ignorant, |status| status.committed >= rival.index).await;
    cluster.stop(1);
    (cluster, ignorant, common, saved)
}

#[tokio::test]
async fn a_fork_is_noticed_even_if_the_leaders_log_no_longer_reaches_back_to_it() {
    let options = Options { tail_entries: 4, ..Options::default() };
    let (mut cluster, ignorant, _, saved) = fork(options, 100).await;
    let committed = ignorant.status().borrow().committed;
    ignorant.release(committed);
    until(&ignorant, |status| status.first_index.0 > saved.index.0 + 10).await;

    let holder = cluster.start_at(2, saved).await;
    let status = until(&holder, |it| it.is_forked || it.needs_checkpoint.is_some()).await;
    assert!(status.is_forked, "it is about to give up its entries");
}

#[tokio::test]
async fn a_fork_is_noticed_by_a_member_that_came_by_checkpoint_and_has_restarted_since() {
    let options = Options { tail_entries: 4, ..Options::default() };
    let (mut cluster, ignorant, common, saved) = fork(options, 100).await;
    cluster.open(member(2)).unwrap();
    let mut lost = fingerprint(&cluster, 2);
    // It was stopped before it had saved that.
    lost.committed = saved;
    cluster.stop(2);
    let old = cluster.start(1).await;
    let term = until(&old, |status| status.leading).await.term;
    let checkpoint = write(&old, term, 10, 10).await;
    until(&ignorant, |status| status.committed >= checkpoint.index).await;
    for group in [&old, &ignorant] {
        group.release(checkpoint.index);
        until(group, |status| status.first_index.0 > saved.index.0 + 10).await;
    }
    let newcomer = cluster.start_at(4, checkpoint).await;
    let roster =
        Roster { revision: 1, voters: [1, 2, 3].map(member).into(), learners: vec![member(4)] };
    poll(|| {
        old.steer(term, roster.clone());
        let status = newcomer.status().borrow().clone();
        status.doubt.is_none() && status.committed > checkpoint.index
    })
    .await;

    cluster.stop(4);
    cluster.start_at(4, checkpoint).await;
    let shared = Verdict::Has(common.last.index);
    assert_eq!(cluster.logs[&4].judge(GROUP, common, None).await, Ok(shared));
    assert_eq!(cluster.logs[&4].judge(GROUP, lost, None).await, Ok(Verdict::Forked));
}

#[tokio::test]
async fn a_follower_saves_that_its_last_entry_has_committed_although_no_other_follows() {
    let (cluster, groups, term) = Cluster::of_three(Options::default()).await;
    let last = write(&groups[0], term, 1, 10).await;
    let saved = || cluster.logs[&2].fingerprint(GROUP);
    poll(|| saved().is_ok_and(|it| it.is_some_and(|it| it.committed == last))).await;
}

#[tokio::test]
async fn a_commit_is_on_the_disk_once_saving_it_has_returned() {
    let (cluster, groups, term) = Cluster::of_three(Options::default()).await;
    let last = write(&groups[0], term, 1, 10).await;
    groups[0].save_commit().await.unwrap();
    assert_eq!(cluster.logs[&1].fingerprint(GROUP).unwrap().unwrap().committed, last);
}

#[tokio::test]
async fn a_group_that_has_forked_keeps_both_logs_and_stops_until_it_is_forced() {
    let (mut cluster, ignorant, common, saved) = fork(Options::default(), 1).await;
    let holder = cluster.start_at(2, saved).await;
    for group in [&holder, &ignorant] {
        let status = until(group, |status| status.is_forked).await;
        assert!(!status.leading && status.doubt.unwrap().contains("nodes 2 and 3"));
    }
    // A removal is saved no sooner than the fork.
    cluster.logs[&2].remove(PartitionId(0)).await.unwrap();
    [2, 3].into_iter().for_each(|node| cluster.stop(node));
    let holder = cluster.start_at(2, saved).await;
    assert!(holder.status().borrow().is_forked);
    soon(holder.force_alone(1)).await.unwrap();
    until(&holder, |status| status.leading && !status.is_forked).await;
    assert_eq!(read(&holder, common.last.index.0 + 1, saved.index).await, Vec::from_iter(0..30));
}

#[tokio::test]
async fn a_group_whose_entries_hold_on_to_old_files_is_asked_to_release_them_and_drops_them() {
    let (_cluster, group, term) = alone(Options { wal_bytes: 1 << 16, ..Options::default() }).await;
    let mut last = LogPosition::default();
    for _ in 0..50 {
        last = write(&group, term, 10, 200).await;
    }
    until(&group, |status| status.is_overdue).await;
    group.release(last.index);
    until(&group, |status| status.first_index > last.index && !status.is_overdue).await;
}
