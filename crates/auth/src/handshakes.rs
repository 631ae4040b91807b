//! The limit on the rate of TLS handshakes, each of which costs a signature before anyone has logged in.
//!
//! Each address has its own, so a flood delays nobody else. A handshake past the limit waits, within its time to log in.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use crate::throttle::source;

/// One address gets a handshake this often...
const INTERVAL: Duration = Duration::from_millis(1);
/// ...after so many at once, which is what a large pool or a proxy needs as a node returns.
const BURST: u32 = 5000;
/// A flood from an address that has stopped holds up its later clients for no longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const MAX_ADDRESSES: usize = 50_000;

/// The recent handshakes at one node.
#[derive(Default)]
pub(crate) struct Handshakes {
    /// When each address will have its whole burst again.
    rested_at: HashMap<IpAddr, Instant>,
}

impl Handshakes {
    /// Counts a handshake, and says how long it must wait. Gives `None` if it is to be refused.
    pub fn wait(&mut self, address: IpAddr, now: Instant) -> Option<Duration> {
        if self.rested_at.len() >= MAX_ADDRESSES {
            self.rested_at.retain(|_, it| *it > now + INTERVAL * BURST / 2);
        }
        let rested_at = self.rested_at.entry(source(address)).or_insert(now);
        let wait = rested_at.saturating_duration_since(now).saturating_sub(INTERVAL * (BURST - 1));
        (wait <= LONGEST_WAIT).then(|| {
            *rested_at = now.max(*rested_at) + INTERVAL;
            wait
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_slowed_and_then_refused_and_holds_up_no_other_address() {
        let (mut handshakes, now) = (Handshakes::default(), Instant::now());
        let [flood, other] = [[10, 0, 0, 1], [10, 0, 0, 2]].map(IpAddr::from);
        let waits = Vec::from_iter((0..20_000).map_while(|_| handshakes.wait(flood, now)));
        assert_eq!(waits.iter().filter(|it| it.is_zero()).count(), BURST as usize);
        assert_eq!((waits.len(), waits.last()), (10_000, Some(&LONGEST_WAIT)));
        assert_eq!(handshakes.wait(other, now), Some(Duration::ZERO));
        assert_eq!(handshakes.wait(flood, now + 2 * LONGEST_WAIT), Some(Duration::ZERO));
    }
}
