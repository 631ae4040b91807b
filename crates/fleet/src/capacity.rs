//! The search for the highest rate of panels that holds the targets: double, and then bisect.

/// The search ends when the rate that failed is within this factor of the rate that held.
const PRECISION: f64 = 1.1;

/// The rates between which it looks, in panels a second.
pub const LOWEST: f64 = 5.0;
pub const HIGHEST: f64 = 100_000.0;

#[derive(Clone, Copy, Default)]
pub struct Search {
    /// The highest rate that has held.
    pub held: Option<f64>,
    failed: Option<f64>,
}

impl Search {
    /// The rate to try next, unless the search is over.
    pub fn next(&self, first: f64) -> Option<f64> {
        match (self.held, self.failed) {
            (None, None) => Some(first.max(LOWEST)),
            (Some(held), None) => (held < HIGHEST).then_some(HIGHEST.min(held * 2.0)),
            (None, Some(failed)) => (failed > LOWEST).then_some((failed / 2.0).ceil()),
            (Some(held), Some(failed)) => {
                (failed > held * PRECISION + 1.0).then_some((held * failed).sqrt().round())
            }
        }
    }

    pub fn learn(&mut self, rate: f64, holds: bool) {
        *(if holds { &mut self.held } else { &mut self.failed }) = Some(rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search(capacity: f64) -> (Option<f64>, usize) {
        let (mut search, mut steps) = (Search::default(), 0);
        while let Some(rate) = search.next(300.0) {
            search.learn(rate, rate <= capacity);
            steps += 1;
        }
        (search.held, steps)
    }

    #[test]
    fn the_search_ends_just_below_the_capacity_wherever_that_is() {
        for capacity in [6.0, 40.0, 300.0, 777.0, 23_456.0] {
            let (found, steps) = search(capacity);
            assert!(((capacity - 1.0) / PRECISION..=capacity).contains(&found.unwrap()));
            assert!(steps <= 11, "{steps}");
        }
        assert_eq!((search(0.0).0, search(1e9).0), (None, Some(HIGHEST)));
    }
}
