//! Which nodes this node's dashboards have yet to refresh from, since those came back.
//!
//! A node that restarts has lost its tiles, and each panel's next refresh pays to fill them. The cluster bears that for
//! one node at a time, but not for all at once. See journal/restarting-in-turn.md.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_model::NodeId;
use trefoil_router::Candidate;

/// Most dashboards have refreshed within this time.
const ROUND: Duration = Duration::from_secs(12);
/// Refreshes depend on tiles if they would take over this share of a core without any.
const NOTICEABLE: f64 = 0.1;

#[derive(Default)]
pub(super) struct Warmth(Mutex<State>);

#[derive(Default)]
struct State {
    /// The prices without tiles of the refreshes of about the last [`ROUND`], and when the last was added.
    cold_prices: Option<(Duration, Instant)>,
    /// When a refresh last had to go round each node.
    missed: BTreeMap<NodeId, Instant>,
}

impl State {
    fn cold_prices(&self, now: Instant) -> Duration {
        let (sum, at) = self.cold_prices.unwrap_or((Duration::ZERO, now));
        sum.mul_f64((-now.saturating_duration_since(at).div_duration_f64(ROUND)).exp())
    }
}

impl Warmth {
    /// Notes a refresh, given the replicas of each of its partitions.
    pub fn note_refresh(&self, partitions: &[Vec<Candidate>], now: Instant) {
        let cheapest =
            |all: &Vec<Candidate>| all.iter().filter_map(|it| Some(it.quote?.cold)).min();
        let price =
            partitions.iter().filter_map(cheapest).fold(Duration::ZERO, Duration::saturating_add);
        let missed = partitions.iter().flatten().filter(|it| it.suspect);
        let missed = Vec::from_iter(missed.map(|it| (it.node, now)));
        let mut state = self.0.lock();
        state.cold_prices = Some((state.cold_prices(now) + price.min(ROUND), now));
        state.missed.extend(missed);
    }

    /// Those that refreshes have missed within the last round, if tiles matter to them.
    pub fn cold_nodes(&self, now: Instant) -> Vec<NodeId> {
        let mut state = self.0.lock();
        state.missed.retain(|_, at| now < *at + ROUND);
        let do_tiles_matter = state.cold_prices(now) > ROUND.mul_f64(NOTICEABLE);
        state.missed.keys().copied().filter(|_| do_tiles_matter).collect()
    }
}

#[cfg(test)]
mod tests {
    use trefoil_router::Quote;

    use super::*;

    #[test]
    fn a_node_is_cold_until_a_round_after_dear_refreshes_last_missed_it() {
        for (ms_a_second, expected) in [(500, 20..41), (50, 0..0)] {
            let (warmth, start) = (Warmth::default(), Instant::now());
            let is_cold = |&second: &u64| {
                let now = start + Duration::from_secs(second);
                let quote =
                    Some(Quote { cold: Duration::from_millis(ms_a_second), ..Quote::default() });
                let sound = Candidate { node: NodeId(1), quote, ..Candidate::default() };
                let other =
                    Candidate { node: NodeId(2), suspect: (20..30).contains(&second), ..sound };
                warmth.note_refresh(&[vec![sound, other]], now);
                warmth.cold_nodes(now) == [NodeId(2)]
            };
            assert_eq!(Vec::from_iter((0..99).filter(is_cold)), Vec::from_iter(expected));
        }
    }
}
