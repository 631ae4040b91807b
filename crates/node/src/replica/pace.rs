//! How fast copies may go, and how long they will take.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trefoil_model::{Task, TaskProgress};

/// However low the rate is set, a copy ends.
const LEAST_BYTES_A_SECOND: u64 = 16 << 10;
const LARGEST_CHUNK_BYTES: u64 = 2 << 20;
const LEAST_CHUNKS_A_SECOND: u64 = 8;

/// One rate, shared by all of a node's copies in one direction. It saves nothing up while idle.
pub(super) struct Throttle {
    bytes_a_second: u64,
    next_turn: Mutex<Instant>,
}

impl Throttle {
    pub fn new(bytes_a_second: u64) -> Self {
        let bytes_a_second = bytes_a_second.max(LEAST_BYTES_A_SECOND);
        Self { bytes_a_second, next_turn: Instant::now().into() }
    }

    /// The most to move in one turn, so that nobody waits long for the next.
    pub fn chunk_bytes(&self) -> u64 {
        (self.bytes_a_second / LEAST_CHUNKS_A_SECOND).min(LARGEST_CHUNK_BYTES)
    }

    /// Waits until all earlier bytes have had their time.
    pub async fn take(&self, bytes: u64) {
        tokio::time::sleep_until(self.turn(bytes, Instant::now())).await;
    }

    fn turn(&self, bytes: u64, now: Instant) -> Instant {
        let mut next_turn = self.next_turn.lock();
        let turn = now.max(*next_turn);
        *next_turn = turn + Duration::from_secs_f64(bytes as f64 / self.bytes_a_second as f64);
        turn
    }
}

/// The progress of one task.
#[derive(Clone, Copy)]
pub(super) struct Meter {
    pub task: Task,
    pub left_bytes: u64,
    total_bytes: u64,
    /// When it started, and what was left then: an earlier attempt's work says nothing of the pace.
    start: (Instant, u64),
}

impl Meter {
    pub fn start(task: Task, total_bytes: u64, left_bytes: u64) -> Self {
        Self { task, left_bytes, total_bytes, start: (Instant::now(), left_bytes) }
    }

    pub fn advance(&mut self, bytes: u64) {
        self.left_bytes = self.left_bytes.saturating_sub(bytes);
    }

    pub fn read(self, now: Instant) -> TaskProgress {
        let Self { task, left_bytes, total_bytes, start: (started, left_at_first) } = self;
        let times_as_long = left_bytes as f64 / left_at_first.saturating_sub(left_bytes) as f64;
        let time_left = Duration::try_from_secs_f64((now - started).as_secs_f64() * times_as_long);
        let done_bytes = total_bytes.saturating_sub(left_bytes);
        TaskProgress { task, done_bytes, total_bytes, time_left: time_left.ok() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_are_spaced_by_the_rate_and_idle_time_earns_nothing() {
        let (throttle, start) = (Throttle::new(1_000_000), Instant::now());
        let turn =
            |bytes, second| throttle.turn(bytes, start + Duration::from_secs(second)) - start;
        let turns = [turn(2_000_000, 0), turn(1_000_000, 0), turn(1_000_000, 10), turn(1, 10)];
        assert_eq!(turns.map(|turn| turn.as_secs()), [0, 2, 10, 11]);
    }

    #[test]
    fn a_rate_of_nothing_still_moves_bytes() {
        assert!(Throttle::new(0).chunk_bytes() > 0);
    }

    #[test]
    fn time_left_follows_the_pace_of_this_attempt_only() {
        let meter = Meter::start(Task::Sorting, 1000, 400);
        let later = meter.start.0 + Duration::from_secs(10);
        assert_eq!(meter.read(later).time_left, None);
        let progress = Meter { left_bytes: 300, ..meter }.read(later);
        assert_eq!((progress.done_bytes, progress.time_left), (700, Some(Duration::from_secs(30))));
    }
}
