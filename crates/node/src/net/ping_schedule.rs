//! When to ping a peer that owes no reply, and when to forget it.
//!
//! Such a ping finds a lost node before a request has to. In a small cluster that is worth it for every
//! peer. In a large one, a node that takes queries soon has called on most of the others, and pinging
//! them would grow with the square of the cluster. There it pings only those that it shares a waking
//! group with, whose clock it reads, or that it has been calling all the time.

/// How often a peer is pinged, if at all.
const BEATS_PER_PING: u32 = 5;
/// For how long after its last reply it is pinged on every beat.
const BEATS_AFTER_REPLIES: u32 = 2;
/// A peer is busy once it has replied on so many beats in a row.
const BUSY_BEATS: u32 = 3;
/// A peer that has not been used for this long is forgotten, and its connections are closed.
const IDLE_BEATS: u32 = 150;
/// The most nodes in a cluster in which all may ping all.
pub(crate) const SMALL_CLUSTER: usize = 32;

/// What has happened since the last beat.
#[derive(Clone, Copy)]
pub(super) struct Signs {
    pub was_used: bool,
    /// Whether it matters if the peer is there, even while nothing is asked of it.
    pub was_watched: bool,
    pub has_replied: bool,
}

/// One peer's beats so far.
pub(super) struct PingSchedule {
    /// Peers take turns, so that a node which watches a thousand does not ping them all at once.
    turn: u32,
    since_used: u32,
    since_watched: u32,
    since_reply: u32,
    /// On how many beats in a row it had replied, when it last did.
    streak: u32,
}

impl PingSchedule {
    pub fn new(turn: u32) -> Self {
        Self { turn, since_used: 0, since_watched: u32::MAX, since_reply: u32::MAX, streak: 0 }
    }

    /// Says whether a ping is due on this beat.
    pub fn note(&mut self, beat: u32, signs: Signs) -> bool {
        if signs.has_replied {
            self.streak = if self.since_reply == 0 { self.streak.saturating_add(1) } else { 1 };
        }
        let since = |beats: u32, again| if again { 0 } else { beats.saturating_add(1) };
        self.since_used = since(self.since_used, signs.was_used);
        self.since_watched = since(self.since_watched, signs.was_watched);
        self.since_reply = since(self.since_reply, signs.has_replied);

        let is_its_turn = beat % BEATS_PER_PING == self.turn % BEATS_PER_PING;
        let has_fallen_silent = (1..=BEATS_AFTER_REPLIES).contains(&self.since_reply);
        let is_watched = self.since_watched < BEATS_PER_PING;
        (is_watched && is_its_turn)
            || (has_fallen_silent && (is_watched || self.streak >= BUSY_BEATS))
    }

    pub fn is_over(&self) -> bool {
        self.since_used >= IDLE_BEATS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_pinged_in_turn_if_it_is_watched_and_after_its_replies_if_it_was_that_or_busy() {
        for (was_watched, replies, pings) in [
            (true, "...........", "p....p....p"),
            (true, ".r.........", "p.pp.p....p"),
            (false, ".r.r.rr....", "..........."),
            (false, ".rrr.......", "....pp....."),
        ] {
            let mut ping_schedule = PingSchedule::new(0);
            let beat = |(beat, reply)| {
                let signs = Signs { was_used: true, was_watched, has_replied: reply == 'r' };
                if ping_schedule.note(beat, signs) { 'p' } else { '.' }
            };
            assert_eq!((0..).zip(replies.chars()).map(beat).collect::<String>(), pings);
        }
    }
}
