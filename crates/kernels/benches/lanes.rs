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
use trefoil_model::ColumnType::Float64;

/// Five minutes of 16 temperatures, in tenths, with one reading in twenty missing.
const ROWS: usize = 300;
const BUCKET: usize = 10;

struct Block {
    pack: Vec<u8>,
    takes: Vec<Take>,
    /// Each is a lane and a row.
    gaps: Vec<(usize, u32)>,
}

fn block(rng: &mut StdRng) -> Block {
    let (mut packer, mut pack, mut takes) = (Packer::default(), Vec::new(), Vec::new());
    let mut gaps = Vec::new();
    for lane in 0..LANES {
        let (mut level, mut integers) = (rng.random_range(400..900), Vec::new());
        for row in 0..ROWS {
            level += rng.random_range(-1..=1);
            if rng.random_bool(0.95) {
                integers.push(level + rng.random_range(-4..=4));
            } else {
                gaps.push((lane, row as u32));
            }
        }
        packer.push(&integers);
        takes.push(Take { sequence: lane as u32, count: integers.len() as u32 });
    }
    packer.finish(&mut pack);
    Block { pack, takes, gaps }
}

fn main() {
    let repeats = if std::env::args().any(|it| it == "--bench") { 2_000 } else { 1 };
    let Block { pack, takes, gaps } = block(&mut StdRng::seed_from_u64(1));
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
                began.elapsed().as_nanos() as f64 / (LANES * ROWS - gaps.len()) as f64
            };
            let best = (0..repeats).map(once).fold(f64::MAX, f64::min);
            println!("  {name:<12}{best:7.3}{:9.0}", 1e3 / best);
        };
        let (mut sequences, mut rows) = (Sequences::default(), vec![Row::default(); ROWS]);
        let (mut masks, mut counts, mut keys, mut places) =
            (vec![], vec![], vec![], Places::default());
        let mut heads = Heads::default();
        time("unpack", &mut || {
            let mut pack = Unpacker::new(&pack).unwrap();
            let scales: [i32; LANES] = std::array::from_fn(|lane| 1 + lane as i32 % 2);
            sequences.clear();
            isa.read_heads(&pack, &[std::array::from_fn(|at| takes[at].count as i32)], &mut heads)
                .unwrap();
            assert_eq!(
                isa.take((&mut pack, &mut heads), &takes, (&scales, Float64), 0, &mut sequences),
                Some(0)
            );
        });
        places.set(0, 0..ROWS as u32);
        time("place", &mut || {
            places.clear(0..ROWS);
            (0..LANES).for_each(|lane| places.set(lane, 0..ROWS as u32));
            gaps.iter().for_each(|&(lane, row)| places.leave_out_one(lane, row));
            isa.present(&mut places, 0..ROWS, 0, &mut masks);
        });
        time("decode", &mut || {
            assert!(isa.decode(&sequences, &places, 0..ROWS, &mut rows).is_some())
        });
        let (order, mut computed) = (Order::new(true), rows.clone());
        let range = [[trefoil_exact::rank(45.0), i64::MAX]];
        time("keep_within", &mut || isa.keep_within(order, &range, &rows, &mut masks));
        time("compute", &mut || isa.compute(&fahrenheit, &rows, &mut computed));
        let portions = Portions {
            masks: &masks,
            bands: &bands,
            longest: BUCKET,
            magnitudes: None,
            are_short: false,
        };
        time("count", &mut || isa.count(portions, &mut counts));
        time("greatest", &mut || isa.greatest_number(0, &computed, portions, &mut keys));
        let sums = [("sum", false), ("sum_squares", true)].map(|(name, are_squares)| {
            let (mut sums, mut totals) = (Sums::default(), Vec::new());
            sums.reset(are_squares);
            time(name, &mut || {
                if !sums.add(isa, &computed, portions) {
                    sums.drain(isa, |rows, _| _ = black_box(rows));
                    assert!(sums.begin(isa, &computed, portions));
                }
            });
            sums.drain(isa, |rows, _| totals = rows.to_vec());
            totals
        });
        results.push((counts, keys, sums));
    }
    assert!(results.iter().all(|it| *it == results[0]));
}
