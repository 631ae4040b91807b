//! For how long the copies of one write may be logged. Its client hears of a failure only after that, since it may then correct the rows.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use trefoil_model::Stamp;

use crate::net::leaders::Unconfirmed;
use crate::replica::premise::missed_its_deadline;
use crate::replica::premise::overtaking::was_overtaken;

/// Less than the [`PATIENCE`](crate::net::leaders::PATIENCE) in seeking a leader, so that a failure is seldom delayed.
const FIRST_LIFETIME: Duration = Duration::from_secs(4);
/// In all, for a write that has missed that: enough for an election in its partition, and one in the catalog.
const SECOND_LIFETIME: Duration = Duration::from_secs(10);
/// A large write gets the time to cross a link that is this slow.
const SLOWEST_BYTES_A_SECOND: usize = 4 << 20;
/// Stamps run no slower than this while they slew.
const SLOWEST_STAMPS: f64 = 0.9;

#[derive(Default)]
pub(super) struct Deadlines {
    /// When the last copy was first sent, and whether it has missed a deadline or been overtaken since.
    sent: Option<(Stamp, Instant)>,
    has_missed_one: bool,
    was_overtaken: bool,
    /// When the last deadline will have passed, and the last of a copy whose fate is unknown.
    last: Option<Instant>,
    in_doubt: Option<Instant>,
    maybe_done: bool,
    on_its_way: Option<Arc<std::time::Instant>>,
}

impl Deadlines {
    /// That of a copy of so many bytes that is sent now, which is no earlier than this stamp.
    pub fn next(&mut self, now: Stamp, bytes: usize) -> Stamp {
        let lifetime = if self.has_missed_one { SECOND_LIFETIME } else { FIRST_LIFETIME }
            + Duration::from_secs((bytes / SLOWEST_BYTES_A_SECOND) as u64);
        let first = self.sent.filter(|_| self.has_missed_one);
        let (stamp, at) = *self.sent.insert(first.unwrap_or((now, Instant::now())));
        self.last = Some(at + lifetime.div_f64(SLOWEST_STAMPS));
        stamp.plus(lifetime)
    }

    /// Takes note of the last copy's failure. Says whether another should be sent.
    pub fn extend_after(&mut self, failure: &Unconfirmed) -> bool {
        if failure.maybe_done {
            (self.maybe_done, self.in_doubt) = (true, self.last);
        }
        if failure.error == was_overtaken() {
            // The next copy's time counts from this one's too.
            (self.was_overtaken, self.has_missed_one) = (true, true);
            return true;
        }
        self.has_missed_one = !self.has_missed_one && failure.error == missed_its_deadline();
        self.has_missed_one
    }

    /// Whether the next copy needs a recent stamp, for its deadline or for its waiter.
    pub fn needs_stamp(&self) -> bool {
        !(self.was_overtaken && self.has_missed_one)
    }

    /// Whether the leader should ask after the client of the next copy, if that is overtaken. One that has refused a copy
    /// whose client is still there gets no word from this node in time. The deadline alone then bounds the write.
    pub fn names_waiter(&self) -> bool {
        !self.was_overtaken
    }

    /// Has a client that cancels the write wait for the last copy's deadline too, unless the write ends first.
    pub fn tell(&mut self, sender: &trefoil_model::Sender) {
        self.on_its_way = self.last.map(|it| sender.note_on_its_way(it - Instant::now()));
    }

    /// The write's failure, once no copy can land.
    pub async fn give_up(&self, last: Unconfirmed) -> Unconfirmed {
        if let Some(end) = self.in_doubt {
            sleep_until(end).await;
        }
        Unconfirmed { maybe_done: self.maybe_done, ..last }
    }
}
