//! Times the ways of summing exactly that were considered, in nanoseconds a value.

use std::hint::black_box;
use std::time::Instant;

use trefoil_exact::Sum;

const VALUES: usize = 8192;

trait Candidate: Clone {
    const NAME: &str;
    fn new() -> Self;
    fn add(&mut self, value: f64);
    fn add_all(&mut self, values: &[f64]) {
        values.iter().for_each(|&value| self.add(value));
    }
}

impl Candidate for f64 {
    const NAME: &str = "plain sum (not exact)";
    fn new() -> Self {
        0.0
    }
    fn add(&mut self, value: f64) {
        *self += value;
    }
    fn add_all(&mut self, values: &[f64]) {
        let mut lanes = [0.0; 16];
        for chunk in values.as_chunks::<16>().0 {
            lanes.iter_mut().zip(chunk).for_each(|(lane, value)| *lane += value);
        }
        *self += lanes.iter().sum::<f64>();
    }
}

fn parts(value: f64) -> (i64, u32) {
    let bits = value.to_bits();
    let field = (bits >> 52) as u32 & 0x7ff;
    let magnitude = (bits & ((1 << 52) - 1) | u64::from(field != 0) << 52) as i64;
    let sign = bits as i64 >> 63;
    ((magnitude ^ sign) - sign, field.max(1))
}

/// The whole range of doubles, in digits of 32 bits whose carries wait.
#[derive(Clone)]
struct Kulisch([i64; 67]);

impl Candidate for Kulisch {
    const NAME: &str = "full-width accumulator";
    fn new() -> Self {
        Self([0; 67])
    }
    fn add(&mut self, value: f64) {
        let (mantissa, exponent) = parts(value);
        let (digit, shifted) = (exponent as usize / 32, i128::from(mantissa) << (exponent % 32));
        self.0[digit] += i64::from(shifted as u32);
        self.0[digit + 1] += i64::from((shifted >> 32) as u32);
        self.0[digit + 2] += (shifted >> 64) as i64;
    }
}

/// 128 bits placed by the first value, and a full-width accumulator for what falls outside them.
#[derive(Clone)]
struct Window {
    sum: i128,
    exponent: u32,
    rest: Option<Box<Kulisch>>,
}

impl Candidate for Window {
    const NAME: &str = "128-bit window";
    fn new() -> Self {
        Self { sum: 0, exponent: u32::MAX / 2, rest: None }
    }
    fn add(&mut self, value: f64) {
        let (mantissa, exponent) = parts(value);
        let shift = exponent.wrapping_sub(self.exponent);
        if shift < 64
            && let Some(sum) = self.sum.checked_add(i128::from(mantissa) << shift)
        {
            self.sum = sum;
        } else if self.sum == 0 {
            self.exponent = exponent.saturating_sub(32);
            self.sum = i128::from(mantissa) << (exponent - self.exponent);
        } else if mantissa != 0 {
            self.rest.get_or_insert_with(|| Box::new(Kulisch::new())).add(value);
        }
    }
}

#[derive(Clone)]
struct Pair(Sum);

impl Candidate for Pair {
    const NAME: &str = "two doubles";
    fn new() -> Self {
        Self(Sum::default())
    }
    fn add(&mut self, value: f64) {
        self.0.add(value);
    }
}

impl Candidate for Sum {
    const NAME: &str = "two doubles, runs by extraction";
    fn new() -> Self {
        Self::default()
    }
    fn add(&mut self, value: f64) {
        Sum::add(self, value);
    }
    fn add_all(&mut self, values: &[f64]) {
        Sum::add_all(self, values);
    }
}

fn best(mut batch: impl FnMut()) -> f64 {
    let run = |_| {
        let start = Instant::now();
        (0..256).for_each(|_| batch());
        start.elapsed().as_secs_f64() * 1e9 / (256 * VALUES) as f64
    };
    (0..25).map(run).fold(f64::INFINITY, f64::min)
}

fn report<C: Candidate>(readings: &[f64], wild: &[f64]) {
    let run = |values: &[f64], length: usize| {
        let mut sum = C::new();
        best(|| values.chunks(length).for_each(|run| black_box(&mut sum).add_all(run)))
    };
    let scattered = |groups: usize| {
        let (mut sums, mut next) = (vec![C::new(); groups], 0usize);
        best(|| {
            let sums = black_box(&mut sums[..]);
            for &value in readings {
                next = (next + 7919) & (groups - 1);
                sums[next].add(value);
            }
        })
    };
    let times = [
        run(readings, VALUES),
        run(readings, 64),
        scattered(128),
        scattered(1 << 21),
        run(wild, VALUES),
    ];
    let times = times.map(|time| format!("{time:.2}")).join(" | ");
    println!("| {} | {} | {times} |", C::NAME, size_of::<C>());
}

fn main() {
    let random = |i: usize| xxhash_rust::xxh3::xxh3_64(&i.to_le_bytes());
    let readings: Vec<f64> = (0..VALUES).map(|i| (random(i) % 500_000) as f64 / 100.0).collect();
    let wild: Vec<f64> =
        (0..VALUES).map(|i| 1.1 * 10f64.powi((random(i) % 200) as i32 - 100)).collect();
    println!("| | bytes | one run | runs of 64 | 128 groups | 2M groups | any magnitudes |");
    report::<f64>(&readings, &wild);
    report::<Kulisch>(&readings, &wild);
    report::<Window>(&readings, &wild);
    report::<Pair>(&readings, &wild);
    report::<Sum>(&readings, &wild);
}
