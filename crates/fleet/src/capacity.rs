//! The search for the highest rate of panels that holds the targets: double, and then bisect.
//!
//! One stall can spoil a p99 at any rate, and a search that believed it would end far too low. So
//! the doubling stops only at a rate that swamps the cluster, or at the second in a row that fails.

/// The search ends when the rate that failed is within this factor of the rate that held.
const PRECISION: f64 = 1.1;

/// A cluster is swamped when it answers less than this share of its panels within their targets.
const SWAMPED_BELOW: f64 = 0.75;

/// The rates between which it looks, in panels a second.
pub const LOWEST: f64 = 5.0;
pub const HIGHEST: f64 = 100_000.0;

#[derive(Clone, Copy, Default)]
pub struct Search {
    /// The highest rate that has held.
    pub held: Option<f64>,
    /// The lowest above that which has not.
    failed: Option<f64>,
    is_doubling_over: bool,
}

impl Search {
    /// The rate to try next, unless the search is over.
    pub fn next(&self, first: f64) -> Option<f64> {
        match (self.held, self.failed) {
            (None, None) => Some(first.max(LOWEST)),
            (Some(held), None) => (held < HIGHEST).then_some(HIGHEST.min(held * 2.0)),
            (_, Some(failed)) if !self.is_doubling_over => Some(HIGHEST.min(failed * 2.0)),
            (None, Some(failed)) => (failed > LOWEST).then_some((failed / 2.0).ceil()),
            (Some(held), Some(failed)) => {
                (failed > held * PRECISION + 1.0).then_some((held * failed).sqrt().round())
            }
        }
    }

    pub fn learn(&mut self, rate: f64, holds: bool, goodput: f64) {
        if holds {
            (self.held, self.failed) = (Some(rate), self.failed.filter(|&failed| failed > rate));
        } else {
            self.is_doubling_over |= self.failed.is_some() || goodput < rate * SWAMPED_BELOW;
            self.failed = Some(self.failed.map_or(rate, |failed| failed.min(rate)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a cluster that also happens to stall while it is asked for 600 panels a second.
    fn search(capacity: f64) -> (Option<f64>, usize) {
        let (mut search, mut steps) = (Search::default(), 0);
        while let Some(rate) = search.next(300.0) {
            search.learn(rate, rate <= capacity && rate != 600.0, rate.min(capacity));
            steps += 1;
        }
        (search.held, steps)
    }

    #[test]
    fn the_search_ends_just_below_the_capacity_wherever_that_is() {
        for capacity in [6.0, 40.0, 299.0, 300.0, 1_777.0, 2_399.0, 23_456.0] {
            let (found, steps) = search(capacity);
            assert!(((capacity - 1.0) / PRECISION..=capacity).contains(&found.unwrap()));
            assert!(steps <= 12, "{steps}");
        }
        assert_eq!((search(0.0).0, search(1e9).0), (None, Some(HIGHEST)));
    }
}
