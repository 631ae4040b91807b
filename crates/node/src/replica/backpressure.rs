//! Backpressure: holds writers back when the stores cannot keep up with them.
//!
//! The log takes a write long before any store has sorted it. So a leader that is being written to
//! asks its peers, now and then, how their stores are doing, and goes at the pace of a majority: one
//! slow or full node does not hold the others up.
//!
//! While no replica's memtable has room, a write waits. It could be saved, but no query could then be answered.
//!
//! It also waits while a majority has a long [backlog](super::backlog) to apply. Large writes and small ones
//! have one each, so that a backfill does not stop the live writes beside it.
//!
//! A bulk load, though, can outrun the slowest of three healthy replicas until the log that it needs is
//! dropped, and it has to copy a peer and sort everything again. So while one that answers is far
//! behind, a partition takes rows at a rate that any healthy replica beats, and that live traffic does
//! not reach.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_model::{Error, ErrorKind, PartitionId, Parts, ReplicaState, Result, Stamp};

use super::Replica;
use super::backlog::Backlog;
use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;

/// The backlog of merges, in segments, from which writes are delayed, and at which they stop.
const SLOW_FROM: u64 = 64;
const STOP_AT: u64 = 256;
const LONGEST_DELAY: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(1);
/// How long a write waits before it is refused: long enough for the peers to be asked again.
const PATIENCE: Duration = Duration::from_secs(3);
/// The same while all memtables are full or a majority is far behind, since a large flush takes seconds.
const FLUSH_PATIENCE: Duration = Duration::from_secs(10);
/// The rate of writes while a replica is far behind, which is about a million readings a second, and how long a burst above it may be.
const CATCH_UP_BYTES_A_SECOND: f64 = 4e6;
const BURST: Duration = Duration::from_millis(500);
/// The same rate in decoded bytes.
const CATCH_UP_DECODED_BYTES_A_SECOND: f64 = 40e6;
/// A store that applies nothing for so long would not catch up if writers gave way to it.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// The decoded size from which a write is large, and how much of either kind a store may have yet to apply.
const LARGE_FROM: usize = 4 << 20;
const LARGE_BACKLOG: usize = 128 << 20;
const SMALL_BACKLOG: usize = 512 << 20;

/// How far behind a store is. The greater is the worse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Backpressure {
    is_out_of_room: bool,
    merge_backlog: u64,
    /// Whether it is half way to having more unsaved log than it may keep.
    is_far_behind: bool,
    /// Its node's [room for series](super::cardinality).
    room_for_series: u64,
    awaits_flush: bool,
    last_write: Stamp,
}

/// Of the writes that this replica has logged as a leader.
pub(super) struct Backlogs {
    small: Backlog,
    large: Backlog,
}

impl Default for Backlogs {
    fn default() -> Self {
        Self { small: Backlog::new(SMALL_BACKLOG), large: Backlog::new(LARGE_BACKLOG) }
    }
}

impl Backlogs {
    /// Notes a committed write, given its last stamp and the decoded size of each part.
    pub fn note(&mut self, last: Stamp, parts: &[usize]) {
        let backlog = self.of(parts.iter().sum());
        let stamps = (last.0 + 1 - parts.len() as i64..).map(Stamp);
        stamps.zip(parts).for_each(|(stamp, &bytes)| backlog.note(stamp, bytes));
    }

    /// The one in which a write of this decoded size counts.
    fn of(&mut self, bytes: usize) -> &mut Backlog {
        if bytes < LARGE_FROM { &mut self.small } else { &mut self.large }
    }
}

/// What a leader last heard from its peers.
#[derive(Default)]
pub(super) struct PeerBackpressure {
    asked: Option<Instant>,
    answers: Vec<Backpressure>,
    /// Whether one of those that answered is far behind, but not for want of room.
    has_straggler: bool,
    /// When the writes that have been admitted since then will have had their time.
    paid_until: Option<Instant>,
    /// The last write of the slowest store that has room, and when that was first seen.
    slowest: Option<(Stamp, Instant)>,
}

impl PeerBackpressure {
    /// Notes the last write of the slowest store, and says whether that has changed of late.
    fn is_slowest_moving(&mut self, last_write: Stamp, now: Instant) -> bool {
        self.slowest.take_if(|it| it.0 != last_write);
        now - self.slowest.get_or_insert((last_write, now)).1 < STUCK_AFTER
    }

    /// How long a write of so many bytes must wait for a straggler.
    fn pace(&mut self, bytes: usize, now: Instant) -> Duration {
        if !self.has_straggler {
            return Duration::ZERO;
        }
        let turn = self.paid_until.unwrap_or(now).clamp(now, now + BURST + LONGEST_DELAY);
        self.paid_until =
            Some(turn + Duration::from_secs_f64(bytes as f64 / CATCH_UP_BYTES_A_SECOND));
        (turn - now).saturating_sub(BURST)
    }
}

#[derive(Serialize, Deserialize)]
struct AskBackpressure(PartitionId);

impl Call for AskBackpressure {
    /// Nothing from a store that is out of service.
    type Reply = Option<Backpressure>;
    const NAME: &'static str = "strain";
    const TIMEOUT: Duration = ASK_EVERY;
}

/// The refusal of a write that has waited as long as one call may, for stores that are still at work. Its writer
/// sends it again.
pub(crate) fn stores_are_catching_up() -> Error {
    ErrorKind::Overloaded.error("most replicas of the partition are still applying earlier writes")
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, AskBackpressure(id)| async move {
        let own = local.member_of(id).ok()?.backpressure()?;
        Some(Backpressure { room_for_series: super::cardinality::room(&local.context), ..own })
    });
}

impl Replica {
    /// Waits for as long as a write of these rows should be delayed, or says why it is refused.
    pub(super) async fn hold_back(
        self: &Arc<Self>,
        rows: &Parts,
        peers: &Arc<Peers>,
    ) -> Result<()> {
        self.check_some_store_works(peers).await?;
        let (started, mut progress) = (Instant::now(), self.progress.subscribe());
        let (bytes, decoded) = (rows.size(), rows.decoded_bytes());
        let is_far_behind = |stamp| self.backlogs.lock().of(decoded).is_too_long_after(stamp);
        let (mut least_reached, advances) = (None, progress.borrow().advances);
        loop {
            progress.mark_unchanged();
            let (replicas, heard) =
                (self.partition.lock().replicas.len(), self.peer_backpressure(peers));
            let own = self.backpressure();
            let reached = reached_by_majority(heard.iter().chain(&own), replicas);
            least_reached = least_reached.into_iter().chain(reached).min();
            let with_room = heard.iter().chain(&own).filter(|it| !it.is_out_of_room);
            let has_straggler = with_room.map(|it| it.last_write).min().is_some_and(|slowest| {
                let is_moving =
                    self.peer_backpressure.lock().is_slowest_moving(slowest, Instant::now());
                is_moving && is_far_behind(slowest)
            });
            let gives_way = has_straggler && started.elapsed() < catch_up_delay(decoded);
            let pace = |delay: Duration| {
                let for_straggler = self.peer_backpressure.lock().pace(bytes, Instant::now());
                delay.max(for_straggler.min(LONGEST_DELAY.saturating_sub(started.elapsed())))
            };
            let are_all_full =
                heard.iter().chain(&own).map(|it| it.awaits_flush).min() == Some(true);
            let (kind, why, patience) = match delay(own, heard, replicas) {
                Ok(_) if are_all_full => {
                    (ErrorKind::Overloaded, "is too far behind with flushing", FLUSH_PATIENCE)
                }
                Ok(_) if reached.is_some_and(is_far_behind) => {
                    (ErrorKind::Overloaded, "is too far behind with applying", FLUSH_PATIENCE)
                }
                Ok(_) if gives_way => (ErrorKind::Overloaded, "has a straggler", Duration::MAX),
                Ok(delay) => match pace(delay) {
                    Duration::ZERO => return Ok(()),
                    delay => return tokio::time::sleep(delay).map(Ok).await,
                },
                Err(ErrorKind::DiskFull) => {
                    (ErrorKind::DiskFull, "has no room for its segments", PATIENCE)
                }
                Err(kind) => (kind, "is too far behind with merging", PATIENCE),
            };
            if started.elapsed() > patience {
                let has_advanced = progress.borrow().advances > advances;
                let is_catching_up = reached.is_some_and(is_far_behind) && reached > least_reached
                    || are_all_full && (has_advanced || self.activity.is_computing().await);
                if kind == ErrorKind::Overloaded && is_catching_up {
                    return Err(stores_are_catching_up());
                }
                return Err(kind.error(format!("partition {} {why}", self.id)));
            }
            let _ = tokio::time::timeout(ASK_EVERY / 10, progress.changed()).await;
        }
    }

    /// Waits a while for a majority that is far behind with large writes. Says whether it still is, and has moved.
    pub(super) async fn is_majority_catching_up(self: &Arc<Self>, peers: &Arc<Peers>) -> bool {
        let (started, mut first) = (Instant::now(), None);
        loop {
            let (replicas, heard) =
                (self.partition.lock().replicas.len(), self.peer_backpressure(peers));
            let reached = reached_by_majority(heard.iter().chain(&self.backpressure()), replicas);
            let is_far_behind =
                |&stamp: &Stamp| self.backlogs.lock().large.is_too_long_after(stamp);
            let Some(reached) = reached.filter(is_far_behind) else { return false };
            let has_moved = reached > *first.get_or_insert(reached);
            if has_moved || started.elapsed() > FLUSH_PATIENCE {
                return has_moved;
            }
            tokio::time::sleep(ASK_EVERY / 10).await;
        }
    }

    /// The log would go on taking writes behind an entry that has failed every store, and none could be read.
    async fn check_some_store_works(&self, peers: &Arc<Peers>) -> Result<()> {
        let setback = self.progress.borrow().setback.clone();
        let Some(ReplicaState::Failed(why)) = setback else { return Ok(()) };
        self.ask_peers(peers).await;
        let is_alone = self.peer_backpressure.lock().answers.is_empty();
        match is_alone {
            true => {
                Err(self.unavailable(&format!("has failed, and no other is in service: {why}")))
            }
            false => Ok(()),
        }
    }

    /// Whether applying has stopped, because the memtable is full and cannot be flushed.
    pub(super) fn is_out_of_room(&self) -> bool {
        self.lacks_room.load(Ordering::Relaxed) && self.awaits_flush.load(Ordering::Relaxed)
    }

    fn backpressure(&self) -> Option<Backpressure> {
        let is_in_service = self.progress.borrow().setback.is_none();
        is_in_service.then(|| Backpressure {
            is_out_of_room: self.is_out_of_room(),
            merge_backlog: self.store.merge_backlog_of_writers(),
            is_far_behind: self.group.status().borrow().wants_release,
            // Only peers are told that.
            room_for_series: 0,
            awaits_flush: self.awaits_flush.load(Ordering::Relaxed),
            last_write: self.store.view().last_write(),
        })
    }

    /// Whether a peer's store was in service when it last answered, and had room in its memtable.
    pub(super) fn has_peer_with_room(&self) -> bool {
        self.peer_backpressure.lock().answers.iter().any(|it| !it.awaits_flush)
    }

    /// Whether one that had room had also applied more than this replica has.
    pub(super) fn has_peer_ahead(&self) -> bool {
        let own = self.store.view().last_write();
        self.peer_backpressure
            .lock()
            .answers
            .iter()
            .any(|it| !it.awaits_flush && it.last_write > own)
    }

    /// The least room for series that a peer last had.
    pub(super) fn peers_room_for_series(&self) -> Option<u64> {
        self.peer_backpressure.lock().answers.iter().map(|it| it.room_for_series).min()
    }

    /// The latest answers. Nobody waits for new ones.
    fn peer_backpressure(self: &Arc<Self>, peers: &Arc<Peers>) -> Vec<Backpressure> {
        let (mut known, backlogs) = (self.peer_backpressure.lock(), self.backlogs.lock());
        let seems_behind = |it: &Backpressure| backlogs.large.is_too_long_after(it.last_write);
        let is_urgent =
            self.awaits_flush.load(Ordering::Relaxed) || known.answers.iter().any(seems_behind);
        let every = if is_urgent { ASK_EVERY / 10 } else { ASK_EVERY };
        if known.asked.is_none_or(|asked| asked.elapsed() > every) {
            known.asked = Some(Instant::now());
            let (replica, peers) = (self.clone(), peers.clone());
            tokio::spawn(async move { replica.ask_peers(&peers).await });
        }
        known.answers.clone()
    }

    /// Replaces the answers with new ones.
    pub(super) async fn ask_peers(&self, peers: &Arc<Peers>) {
        let (partition, ask) = (self.partition.lock().clone(), AskBackpressure(self.id));
        let others: Vec<_> = partition.nodes().filter(|&node| node != peers.me.node).collect();
        let answers = join_all(others.iter().map(|&node| peers.call(node, &ask))).await;
        let heard =
            others.into_iter().zip(answers).filter_map(|(node, it)| Some((node, it.ok()??)));
        let (lagging, mut known) =
            (self.group.status().borrow().lagging.clone(), self.peer_backpressure.lock());
        (known.answers, known.has_straggler) = (Vec::new(), false);
        for (node, backpressure) in heard {
            let is_behind = backpressure.is_far_behind || lagging.iter().any(|it| it.node == node);
            known.has_straggler |= is_behind && !backpressure.is_out_of_room;
            known.answers.push(backpressure);
        }
    }
}

/// The last write of the store that sets the pace. One that is slow never does, unless no other is in service.
fn reached_by_majority<'a>(
    backpressures: impl Iterator<Item = &'a Backpressure>,
    replicas: usize,
) -> Option<Stamp> {
    let mut stamps = Vec::from_iter(backpressures.map(|it| it.last_write));
    stamps.sort_by(|one, other| other.cmp(one));
    stamps.get((replicas / 2).min(stamps.len().saturating_sub(2))).copied()
}

/// How long a write of this decoded size gives way to one store that has a long backlog.
fn catch_up_delay(bytes: usize) -> Duration {
    let delay = Duration::from_secs_f64(bytes as f64 / CATCH_UP_DECODED_BYTES_A_SECOND);
    if bytes < LARGE_FROM { Duration::ZERO } else { delay.min(LONGEST_DELAY) }
}

/// How long to delay a write, or how to refuse it. A store that has not answered is no help.
fn delay(
    leader: Option<Backpressure>,
    mut backpressures: Vec<Backpressure>,
    replicas: usize,
) -> Result<Duration, ErrorKind> {
    backpressures.extend(leader);
    backpressures.sort();
    let majority =
        backpressures.get(replicas / 2).or(backpressures.last()).copied().unwrap_or_default();
    // A leader admits only a little more than its own store has applied.
    if majority.is_out_of_room || leader.is_some_and(|leader| leader.is_out_of_room) {
        return Err(ErrorKind::DiskFull);
    }
    if majority.merge_backlog >= STOP_AT {
        return Err(ErrorKind::Overloaded);
    }
    let excess = majority.merge_backlog.saturating_sub(SLOW_FROM) as u32;
    Ok(LONGEST_DELAY * excess / (STOP_AT - SLOW_FROM) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_straggler_slows_a_bulk_load_and_not_live_writes() {
        let waits = |has_straggler, bytes, millis_apart: u64| {
            let (mut known, start) =
                (PeerBackpressure { has_straggler, ..Default::default() }, Instant::now());
            let at = |write| start + Duration::from_millis(write * millis_apart);
            Vec::from_iter((0..5).map(|write| known.pace(bytes, at(write)).as_millis()))
        };
        assert_eq!(waits(false, 2_000_000, 0), [0; 5]);
        assert_eq!(waits(true, 2_000_000, 0), [0, 0, 500, 1000, 1000]);
        assert_eq!(waits(true, 200_000, 0), [0; 5]);
        assert_eq!(waits(true, 2_000_000, 500), [0; 5]);
    }

    #[test]
    fn a_write_gives_a_straggler_a_second_at_most_and_one_that_is_stuck_nothing() {
        assert_eq!(catch_up_delay(8 << 30), Duration::from_secs(1));
        let (mut known, start) = (PeerBackpressure::default(), Instant::now());
        let is_moving = [(1, 0), (1, 2), (1, 4), (1, 60), (2, 61)].map(|(stamp, seconds)| {
            known.is_slowest_moving(Stamp(stamp), start + Duration::from_secs(seconds))
        });
        assert_eq!(is_moving, [true, true, false, false, true]);
    }

    #[test]
    fn one_slow_store_does_not_set_the_pace_unless_it_is_the_only_one() {
        for (case, stamps, expected) in [
            ("one is slow", &[1, 9, 8][..], Some(8)),
            ("two are", &[1, 9, 2], Some(2)),
            ("one is, and another is out of service", &[1, 9], Some(9)),
            ("one is, and so is a newcomer", &[1, 9, 8, 0], Some(8)),
            ("only one is in service", &[1], Some(1)),
            ("none is", &[], None),
        ] {
            let backpressure =
                |&stamp: &i64| Backpressure { last_write: Stamp(stamp), ..Backpressure::default() };
            let backpressures = Vec::from_iter(stamps.iter().map(backpressure));
            assert_eq!(reached_by_majority(backpressures.iter(), 3), expected.map(Stamp), "{case}");
        }
    }

    #[test]
    fn writers_go_at_the_pace_of_a_majority() {
        use ErrorKind::{DiskFull, Overloaded};
        let behind = |merge_backlog| Backpressure { merge_backlog, ..Backpressure::default() };
        let (fine, full) =
            (behind(0), Backpressure { is_out_of_room: true, ..Backpressure::default() });
        for (case, leader, peers, expected) in [
            ("all keep up", Some(fine), vec![behind(64), behind(64)], Ok(0)),
            ("one is far behind", Some(behind(999)), vec![fine, fine], Ok(0)),
            ("two are behind", Some(fine), vec![behind(160), behind(999)], Ok(500)),
            ("two are far behind", Some(fine), vec![behind(256), behind(999)], Err(Overloaded)),
            ("one is far behind and one away", Some(fine), vec![behind(256)], Err(Overloaded)),
            ("one follower is full", Some(fine), vec![full, fine], Ok(0)),
            ("both are", Some(fine), vec![full, full], Err(DiskFull)),
            ("the leader is", Some(full), vec![fine, fine], Err(DiskFull)),
            ("nothing is known", None, vec![], Ok(0)),
        ] {
            assert_eq!(delay(leader, peers, 3).map(|delay| delay.as_millis()), expected, "{case}");
        }
    }
}
