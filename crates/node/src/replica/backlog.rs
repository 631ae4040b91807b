//! How much a store has yet to apply of what a leader has logged, by the memory that the rows take.
//!
//! The size of the log does not tell, since a write may compress a thousandfold. And a store does not know
//! either, until it reads the entries. So the leader keeps count, and needs of each store only its last stamp.

use std::collections::VecDeque;

use trefoil_model::Stamp;

/// Smaller writes are counted together, which bounds the list.
const LEAST_BYTES: usize = 1 << 20;

/// The latest writes, as far back as a store may lack them without being far behind.
pub(super) struct Backlog {
    limit: usize,
    /// Their stamps and bytes, oldest first, and the sum of those.
    writes: VecDeque<(Stamp, usize)>,
    bytes: usize,
    /// The last stamp of those that came before.
    due: Option<Stamp>,
}

impl Backlog {
    pub fn new(limit: usize) -> Self {
        Self { limit, writes: VecDeque::new(), bytes: 0, due: None }
    }

    /// Notes a write, or a part of one. It must be committed, or no store might ever reach it.
    pub fn note(&mut self, stamp: Stamp, bytes: usize) {
        let (earlier, joined) =
            self.writes.pop_back_if(|it| it.1 < LEAST_BYTES).unwrap_or((stamp, 0));
        self.writes.push_back((stamp.max(earlier), joined + bytes));
        self.bytes += bytes;
        while self.bytes > self.limit
            && let Some((stamp, bytes)) = self.writes.pop_front()
        {
            (self.due, self.bytes) = (self.due.max(Some(stamp)), self.bytes - bytes);
        }
    }

    /// Whether a store that has applied this stamp has more than the limit left.
    pub fn is_too_long_after(&self, last_write: Stamp) -> bool {
        Some(last_write) < self.due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_is_far_behind_once_it_lacks_more_than_the_limit() {
        for (case, bytes, writes, least) in [
            ("within the limit", 1 << 20, 10, 0),
            ("large writes", 4 << 20, 10, 8),
            ("each over the limit", 11 << 20, 10, 10),
            ("small writes", 1 << 10, 20 << 10, 10 << 10),
        ] {
            let mut backlog = Backlog::new(10 << 20);
            (1..=writes).for_each(|stamp| backlog.note(Stamp(stamp), bytes));
            let found = (0..).find(|&stamp| !backlog.is_too_long_after(Stamp(stamp)));
            assert_eq!(found, Some(least), "{case}");
            assert!(backlog.writes.len() <= 11, "{case}");
        }
    }
}
