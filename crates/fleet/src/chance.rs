//! Seeded chance with random access.
//!
//! A seed must give the same fleet in every version of the driver, or versions could not be
//! compared, so nothing here comes from a library that is free to change its streams.

/// A source of random bits that can be read at any index, and split into independent sources.
#[derive(Clone, Copy, Debug)]
pub struct Chance(u64);

impl Chance {
    pub fn new(seed: u64) -> Self {
        Self(Self(seed).bits(0))
    }

    /// The source for one purpose.
    pub fn named(self, purpose: &str) -> Self {
        purpose.bytes().fold(self, |chance, byte| chance.at(i64::from(byte)))
    }

    /// The source for one of many things.
    pub fn at(self, index: i64) -> Self {
        Self(self.bits(index))
    }

    /// The output of SplitMix64 at this index.
    pub fn bits(self, index: i64) -> u64 {
        let z =
            self.0.wrapping_add((index as u64).wrapping_add(1).wrapping_mul(0x9e3779b97f4a7c15));
        let z = (z ^ (z >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
        let z = (z ^ (z >> 27)).wrapping_mul(0x94d049bb133111eb);
        z ^ (z >> 31)
    }

    /// Uniform in `[0, 1)`.
    pub fn unit(self, index: i64) -> f64 {
        (self.bits(index) >> 11) as i64 as f64 / (1u64 << 53) as f64
    }

    /// A curve within `[-1, 1]` through a random point every `2^log_period` seconds.
    pub fn curve(self, second: i64, log_period: u32) -> f64 {
        // Each curve has its own phase, so that the fleet does not turn on the same seconds.
        let second = second + (self.0 >> 44) as i64;
        let knot = second >> log_period;
        let along = (second - (knot << log_period)) as f64 / f64::from(1u32 << log_period);
        let (from, to) = (self.unit(knot), self.unit(knot + 1));
        (from + (to - from) * along * along * (3.0 - 2.0 * along)) * 2.0 - 1.0
    }

    /// This source, read in order.
    pub fn dice(self) -> Dice {
        Dice { chance: self, throws: 0 }
    }
}

/// Random draws, one after another.
pub struct Dice {
    chance: Chance,
    throws: i64,
}

impl Dice {
    /// Uniform in `[0, 1)`.
    pub fn unit(&mut self) -> f64 {
        self.throws += 1;
        self.chance.unit(self.throws)
    }

    /// True with this probability.
    pub fn happens(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }

    /// Uniform in `0..limit`.
    pub fn below(&mut self, limit: usize) -> usize {
        (self.unit() * limit as f64) as usize
    }

    /// Uniform in the range.
    pub fn within(&mut self, range: std::ops::Range<i64>) -> i64 {
        range.start + (self.unit() * (range.end - range.start) as f64) as i64
    }

    /// One of the choices, each as likely as any other.
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.below(last + 1));
        }
    }
}

/// Draws from `0..n` by Zipf's law. Which item has which rank is itself drawn.
pub struct Zipf {
    by_rank: Vec<usize>,
    cumulative: Vec<f64>,
}

impl Zipf {
    pub fn new(n: usize, exponent: f64, dice: &mut Dice) -> Self {
        let mut by_rank: Vec<usize> = (0..n).collect();
        dice.shuffle(&mut by_rank);
        let mut total = 0.0;
        let cumulative = (1..=n).map(|rank| {
            total += (rank as f64).powf(-exponent);
            total
        });
        Self { by_rank, cumulative: cumulative.collect() }
    }

    pub fn draw(&self, dice: &mut Dice) -> usize {
        let point = dice.unit() * self.cumulative[self.cumulative.len() - 1];
        self.by_rank[self.cumulative.partition_point(|&weight| weight < point)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bits_are_those_of_the_published_splitmix64() {
        assert_eq!(Chance(1234567).bits(0), 6457827717110365317);
        assert_eq!(Chance(1234567).bits(1), 3203168211198807973);
    }

    #[test]
    fn zipf_draws_each_rank_in_proportion() {
        let mut dice = Chance::new(1).dice();
        let zipf = Zipf::new(72, 1.1, &mut dice);
        let mut drawn = [0.0_f64; 72];
        (0..200_000).for_each(|_| drawn[zipf.draw(&mut dice)] += 1.0);
        let ratio = drawn[zipf.by_rank[0]] / drawn[zipf.by_rank[9]];
        assert!((ratio / 10f64.powf(1.1) - 1.0).abs() < 0.05, "{ratio}");
    }
}
