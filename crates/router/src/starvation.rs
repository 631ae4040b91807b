//! Whether a node is short of processors, whatever number of threads it has.
//!
//! Several nodes may share a host, or a container be given less than it can see. Then no scan waits
//! for a thread, and the threads wait for cores instead. That shows as time in which a scan was
//! running by the clock, and used no processor. Waiting for a disk shows alike, and means the same:
//! more work would only slow the rest.

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(200);

/// What a node's scans have lately lost.
#[derive(Debug, Default)]
pub struct Starvation {
    began: Option<Instant>,
    work: Duration,
    lost: Duration,
    starved_until: Option<Instant>,
}

impl Starvation {
    /// A scan has ended that did so much `work`, in turns that `took` so long.
    pub fn note(&mut self, work: Duration, took: Duration, now: Instant) {
        if self.began.is_none_or(|began| now - began > WINDOW) {
            (self.began, self.work, self.lost) = (Some(now), Duration::ZERO, Duration::ZERO);
        }
        self.work += work;
        self.lost += took.saturating_sub(work);
        if self.lost > (self.work / 2).max(WINDOW / 4) {
            self.starved_until = Some(now + 2 * WINDOW);
        }
    }

    /// Whether they have just been taking half as long again as their work, or longer.
    pub fn holds(&self, now: Instant) -> bool {
        self.starved_until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_starved_while_its_scans_lose_much_time_and_a_good_share_of_it() {
        let ms = Duration::from_millis;
        for (case, work, took, every, later, is_starved) in [
            ("busy on cores of its own", 50, 55, 1, 0, false),
            ("three threads to a core", 2, 6, 5, 0, true),
            ("now and then pushed aside", 1, 10, 100, 0, false),
            ("it is over", 2, 6, 5, 500, false),
        ] {
            let (mut starvation, start) = (Starvation::default(), Instant::now());
            for at in (0..1_000).step_by(every) {
                starvation.note(ms(work), ms(took), start + ms(at));
            }
            assert_eq!(starvation.holds(start + ms(1_000 + later)), is_starved, "{case}");
        }
    }
}
