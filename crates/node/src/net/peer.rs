//! One other node: the connections to it, and whether it answers.
//!
//! A peer that is late with a ping is *suspect* until it answers one: calls to it end at once, so
//! that their callers can turn elsewhere. Suspicion only ever costs a retry; no promise rests on it.
//!
//! Well before that it is *late*. Calls to it then go on, and those who wait for a leader look for
//! another as well. So a peer that is only busy for a moment loses no work.
//!
//! Replies show as well as pings do that a peer is there. So it is pinged promptly only when it owes
//! one, or when its replies have just ceased, and otherwise [seldom](super::ping_schedule). They cease when all requests are
//! stuck on a lost node, and the next step of those requests must not have to find it out all over again.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tonic::transport::Channel;
use trefoil_model::MemberId;
use trefoil_wire::Caller;

use super::connection::TrafficClass;
use super::echo::Finding;
use crate::runtime::clock::Reading;

/// A ping that has taken this long makes its peer late. With the wait before the ping is sent, that is
/// a little less than a group takes to replace a silent leader.
const LATE_AFTER: Duration = Duration::from_millis(120);
/// The longest that a group waits for a silent leader, so a peer is not suspected for less than would depose it.
const SUSPECT_AFTER: Duration = Duration::from_millis(600);
/// A peer whose last two answers took this long is distant. It is suspected now and then, which breaks off long calls.
const DISTANT_FROM: Duration = Duration::from_millis(500);
/// After this long the ping's connections are given up too.
pub(super) const PING_TIMEOUT: Duration = Duration::from_millis(1000);
/// Each ping in a row that times out doubles that, so many times. Where connecting has come to take
/// longer than a ping may, dialling anew at the same pace would keep it so for ever.
const MOST_DOUBLINGS: u32 = 3;

/// Another node, while it is in use.
pub(super) struct Peer {
    pub member: MemberId,
    pub address: String,
    pub suspect: watch::Sender<bool>,
    /// Whether its last ping is overdue, or has failed.
    pub late: watch::Sender<bool>,
    /// When it last became a suspect, or ceased to be one.
    judged_at: Mutex<Instant>,
    /// When a caller that was kept waiting last asked for a ping, and whether that has yet to be sent.
    pinged_at: Mutex<Option<Instant>>,
    is_ping_wanted: AtomicBool,
    /// Has the next ping sent at once.
    pub called: Notify,
    /// Whether anyone has wanted it since this was last cleared.
    pub is_used: AtomicBool,
    /// Whether it has been sent a packet, or had its clock read, since this was last cleared.
    pub is_watched: AtomicBool,
    /// Whether it has been sent a request since its last reply.
    pub owes_reply: AtomicBool,
    /// Whether it has replied since this was last cleared.
    pub has_replied: AtomicBool,
    /// Whether this no longer stands for its node. A long reply may keep it alive all the same.
    pub is_forgotten: AtomicBool,
    /// When it last answered a ping, or closed a connection.
    pub alive_at: Mutex<Option<tokio::time::Instant>>,
    /// How many pings in a row have timed out.
    timeouts: AtomicU32,
    /// How many of its answers to pings have been [slow](DISTANT_FROM) since the last that was not.
    slow_answers: AtomicU32,
    callers: [OnceLock<(TrafficClass, Caller)>; TrafficClass::COUNT],
    pub stages: Mutex<Option<Channel>>,
    pub finding: Finding,
    /// Its clock at the last ping, and when that was.
    clock: Mutex<Option<(Reading, Instant)>>,
}

impl Peer {
    pub fn at(member: MemberId, address: String) -> Self {
        Self {
            member,
            address,
            suspect: watch::Sender::new(false),
            late: watch::Sender::new(false),
            judged_at: Instant::now().into(),
            pinged_at: Mutex::default(),
            called: Notify::new(),
            is_used: true.into(),
            is_watched: false.into(),
            owes_reply: false.into(),
            has_replied: false.into(),
            is_ping_wanted: false.into(),
            is_forgotten: false.into(),
            alive_at: Mutex::default(),
            timeouts: 0.into(),
            slow_answers: 0.into(),
            callers: Default::default(),
            stages: Mutex::default(),
            finding: Finding::default(),
            clock: Mutex::default(),
        }
    }

    pub fn is(&self, member: MemberId, address: &str) -> bool {
        self.member == member && self.address == address
    }

    pub fn is_distant(&self) -> bool {
        self.slow_answers.load(Relaxed) >= 2
    }

    pub fn is_suspect(&self) -> bool {
        *self.suspect.borrow()
    }

    /// For how long it has been a suspect, if it is one.
    pub fn silence(&self) -> Option<Duration> {
        self.is_suspect().then(|| self.judged_at.lock().elapsed())
    }

    /// Takes a `time` in which this node was not listening out of the peer's silence.
    pub fn excuse_silence(&self, time: Duration) {
        let mut judged_at = self.judged_at.lock();
        *judged_at = Instant::now().min(*judged_at + time);
    }

    pub fn needs_prompt_ping(&self) -> bool {
        let lacks_clock = self.is_watched.load(Relaxed) && self.clock.lock().is_none();
        let is_wanted = self.is_ping_wanted.swap(false, Relaxed);
        self.is_suspect() || self.owes_reply.load(Relaxed) || lacks_clock || is_wanted
    }

    /// Has it pinged at once, unless it has been within the last `interval`.
    pub fn ping_unless_within(&self, interval: Duration) {
        let mut pinged_at = self.pinged_at.lock();
        if pinged_at.is_none_or(|at| at.elapsed() >= interval) {
            *pinged_at = Some(Instant::now());
            self.is_ping_wanted.store(true, Relaxed);
            self.called.notify_one();
        }
    }

    pub fn note_reply(&self) {
        self.owes_reply.store(false, Relaxed);
        self.has_replied.store(true, Relaxed);
    }

    pub fn caller(&self, traffic_class: TrafficClass, create: impl FnOnce() -> Caller) -> &Caller {
        &self.callers[traffic_class as usize].get_or_init(|| (traffic_class, create())).1
    }

    /// What its clock says by now, if it answers pings.
    pub fn clock(&self) -> Option<Reading> {
        self.clock.lock().map(|(reading, read_at)| reading.after(read_at.elapsed()))
    }

    /// Waits for the answer to a ping, which is a reading of its clock, and judges it by that.
    pub async fn judge(&self, ping: impl Future<Output = Option<Reading>>) {
        let had_failed = self.is_suspect() && self.clock.lock().is_none();
        let timeouts = self.timeouts.load(Relaxed).min(MOST_DOUBLINGS);
        let sent_at = tokio::time::Instant::now();
        let deadline = sent_at + PING_TIMEOUT * (1 << timeouts);
        let ping = tokio::time::timeout_at(deadline, ping);
        let lose_faith = async {
            tokio::time::sleep(LATE_AFTER).await;
            self.late.send_replace(true);
            tokio::time::sleep(SUSPECT_AFTER - LATE_AFTER).await;
            self.set_suspect(true);
            std::future::pending().await
        };
        let answer = tokio::select! {
            biased;
            answer = ping => answer,
            never = lose_faith => never,
        };
        self.timeouts.store(if answer.is_err() { timeouts + 1 } else { 0 }, Relaxed);
        let reading = answer.ok().flatten();
        if reading.is_some() {
            *self.alive_at.lock() = Some(sent_at);
            let more = self.slow_answers.load(Relaxed).saturating_add(1);
            self.slow_answers
                .store(if sent_at.elapsed() < DISTANT_FROM { 0 } else { more }, Relaxed);
        }
        let dated = reading.map(|reading| (reading, Instant::now()));
        // An answer that is found after the deadline has lain here while this process stood still. Its
        // reading is behind by as long, and would set this node's running clock back.
        if dated.is_none_or(|(_, found)| found <= deadline.into_std()) {
            *self.clock.lock() = dated;
        }

        // TCP backs off for a long time on a link that was cut. New connections do not. Packets go to
        // a suspect too, so theirs are renewed only once it is back: a peer that is merely slow to take
        // connections must not be sent more and more of them.
        if reading.is_none() {
            self.hang_up(|traffic_class| !traffic_class.carries_packets());
            *self.stages.lock() = None;
        } else if had_failed {
            self.hang_up(TrafficClass::carries_packets);
        }
        self.owes_reply.store(false, Relaxed);
        self.late.send_if_modified(|late| std::mem::replace(late, reading.is_none()) != *late);
        self.set_suspect(reading.is_none());
    }

    pub fn hang_up(&self, is_meant: impl Fn(TrafficClass) -> bool) {
        let open = self.callers.iter().filter_map(OnceLock::get);
        open.filter(|(traffic_class, _)| is_meant(*traffic_class))
            .for_each(|(_, caller)| caller.hang_up());
    }

    fn set_suspect(&self, silent: bool) {
        if self.suspect.send_if_modified(|suspect| std::mem::replace(suspect, silent) != silent) {
            *self.judged_at.lock() = Instant::now();
            let news = if silent { "does not answer" } else { "answers again" };
            tracing::info!("node {} {news}", self.member.node);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use trefoil_model::NodeId;

    use super::*;

    #[tokio::test]
    async fn a_peer_that_takes_longer_than_a_ping_to_connect_to_is_reached_in_the_end() {
        let peer = Peer::at(MemberId { node: NodeId(2), incarnation: 0 }, String::new());
        for _ in 0..2 {
            let connecting = tokio::time::sleep(PING_TIMEOUT.mul_f32(1.2));
            peer.judge(connecting.map(|()| Some(Reading::default()))).await;
        }
        assert!(!peer.is_suspect());
    }

    #[test]
    fn a_time_in_which_this_process_stood_still_is_no_part_of_a_peers_silence() {
        let peer = Peer::at(MemberId { node: NodeId(2), incarnation: 0 }, String::new());
        let (grace, pause) = (Duration::from_secs(5), Duration::from_secs(6));
        peer.set_suspect(true);
        *peer.judged_at.lock() -= pause + grace / 2;
        assert!(peer.silence() >= Some(grace));
        peer.excuse_silence(pause);
        assert!((grace / 2..grace).contains(&peer.silence().unwrap()));
    }

    #[tokio::test]
    async fn a_reading_that_arrived_while_this_process_stood_still_sets_no_clock_back() {
        let peer = Peer::at(MemberId { node: NodeId(2), incarnation: 0 }, String::new());
        *peer.clock.lock() = Some((Reading::default(), Instant::now()));
        let pause = PING_TIMEOUT.mul_f32(1.2);
        peer.judge(async {
            std::thread::sleep(pause);
            Some(Reading::default())
        })
        .await;
        assert!(!peer.is_suspect());
        assert!(peer.clock().unwrap().wall >= pause.as_micros() as i64);
    }
}
