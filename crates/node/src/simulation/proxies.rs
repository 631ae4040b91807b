//! The usual storms, with every request for stamps going through proxies.
//!
//! Groups of two give three or four nodes one tier of proxies, and five nodes two. Faults then strike
//! proxies as often as leaders, and make nodes ask two proxies at once, or the leader after all.

use super::{endure_all, seeds_to_run, times_of};

/// Set in a process whose seed is to be such a storm.
const WANTED: &str = "TREFOIL_SIMULATED_PROXIES";

/// The nodes that share a proxy, in such a storm.
pub fn group() -> Option<usize> {
    std::env::var_os(WANTED).map(|_| 2)
}

#[test]
fn stamps_keep_their_promises_through_proxies() {
    let outcomes = endure_all(seeds_to_run(), |command| _ = command.env(WANTED, "1"));
    let storms = outcomes.len() as u64;
    let total = |what: &str| times_of(what, &outcomes);
    assert!(total("runs left to an operator") <= storms.div_ceil(100));
    for (what, in_each) in [("requests to proxies", 100), ("writes saved", 30)] {
        println!("{:>9} {what}", total(what));
        assert!(total(what) >= in_each * storms || storms < 60, "the storms had too few {what}");
    }
}
