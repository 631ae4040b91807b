//! What a reading costs in each kernel of [`trefoil_kernels::lanes`], with each set of instructions.
//!
//! ```text
//! cargo bench -p trefoil-kernels
//! ```
//!
//! As a test it takes each kernel once, and checks only that all sets give the same results.

use std::hint::black_box;
use std::time::Instant;

use rand::prelude::*;
use trefoil_kernels::lanes::*;
use trefoil_kernels::rice::{Packer, Unpacker};
use trefoil_kernels::scale::ladder;
use trefoil_model::ColumnType::Float64;

/// Five minutes of 16 temperatures, in tenths, with one reading in twenty missing.
const ROWS: usize = 300;
const BUCKET: usize = 10;

struct Block {
    pack: Vec<u8>,
    lens: Vec<usize>,
    places: Vec<Places>,
}

fn block(rng: &mut StdRng) -> Block {
    let (mut packer, mut pack, mut lens) = (Packer::default(), Vec::new(), Vec::new());
    let mut places = vec![Places::default(); ROWS.div_ceil(LANES)];
    #[expect(clippy::needless_range_loop, reason = "it is the inner index")]
    for lane in 0..LANES {
        let (mut level, mut integers) = (rng.random_range(400..900), Vec::new());
        for row in 0..ROWS {
            level += rng.random_range(-1..=1);
            if rng.random_bool(0.95) {
                places[row / LANES][lane] |= 1 << (row % LANES);
                integers.push(level + rng.random_range(-4..=4));
            }
        }
        packer.push(&integers);
        lens.push(integers.len());
    }
    packer.finish(&mut pack);
    Block { pack, lens, places }
}

fn main() {
    let repeats = if std::env::args().any(|it| it == "--bench") { 2_000 } else { 1 };
    let Block { pack, lens, places } = block(&mut StdRng::seed_from_u64(1));
    let band = |at: usize| Band { rows: at as u32..(at + BUCKET) as u32, lanes: u16::MAX };
    let bands = Vec::from_iter((0..ROWS).step_by(BUCKET).map(band));
    let steps = [Step::Multiply(1.8), Step::Add(32.0)];
    let fahrenheit = steps.into_iter().try_fold(Arithmetic::default(), Arithmetic::then).unwrap();

    let mut results = Vec::new();
    for isa in Isa::all() {
        println!("{}: ns a value, and millions a second", isa.name());
        let time = |name: &str, work: &mut dyn FnMut()| {
            let once = |_| {
                let began = Instant::now();
                work();
                began.elapsed().as_nanos() as f64 / lens.iter().sum::<usize>() as f64
            };
            let best = (0..repeats).map(once).fold(f64::MAX, f64::min);
            println!("  {name:<12}{best:7.3}{:9.0}", 1e3 / best);
        };
        let (mut sequences, mut rows) = (Sequences::default(), vec![Row::default(); ROWS]);
        let (mut masks, mut counts, mut keys, mut sums, mut squares) = Default::default();
        time("unpack", &mut || {
            let mut pack = Unpacker::new(&pack).unwrap();
            sequences.clear();
            for (lane, &len) in lens.iter().enumerate() {
                let scale = (ladder(Float64)[1 + lane % 2], Float64);
                assert_eq!(sequences.take(isa, (&mut pack, len, len), lane, scale), Some(true));
            }
        });
        time("decode", &mut || isa.decode(&sequences, &places, 0..ROWS, &mut rows));
        time("present", &mut || isa.present(&places, 0..ROWS, &mut masks));
        let (order, mut computed) = (Order::new(true), rows.clone());
        let range = [[trefoil_exact::rank(45.0), i64::MAX]];
        time("keep_within", &mut || isa.keep_within(order, &range, &rows, &mut masks));
        time("compute", &mut || {
            _ = black_box(isa.compute(&fahrenheit, &rows, &masks, &mut computed))
        });
        let portions = Portions { masks: &masks, bands: &bands, sets: Some(&[u16::MAX]) };
        time("count", &mut || isa.count(portions, &mut counts));
        time("greatest", &mut || isa.greatest(order, 0, &computed, portions, &mut keys));
        time("sum", &mut || assert!(isa.sum(&computed, portions, &mut sums)));
        time("sum_squares", &mut || assert!(isa.sum_squares(&computed, portions, &mut squares)));
        results.push((counts, keys, sums, squares));
    }
    assert!(results.iter().all(|it| *it == results[0]));
}
