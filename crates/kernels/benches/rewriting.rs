//! What a reading costs in each kernel that merges, checks and answers use.
//!
//! ```text
//! cargo bench -p trefoil-kernels --bench rewriting
//! ```
//!
//! As a test it takes each kernel once.

use std::hint::black_box;
use std::time::Instant;

use rand::prelude::*;
use trefoil_exact::Splitter;
use trefoil_kernels::lanes::Isa;
use trefoil_kernels::rice::{Packer, Shelf, Unpacker};
use trefoil_kernels::{digits, mixing};

/// A block of temperatures, in tenths.
const ROWS: usize = 3600;

fn main() {
    let repeats = if std::env::args().any(|it| it == "--bench") { 2_000 } else { 1 };
    let time = |name: &str, work: &mut dyn FnMut()| {
        let once = |_| {
            let began = Instant::now();
            work();
            began.elapsed()
        };
        let each = (0..repeats).map(once).min().unwrap().as_nanos() as f64 / ROWS as f64;
        println!("{name:<24}{each:>6.2} ns a value{:>8.0} million a second", 1e3 / each);
    };
    let (mut rng, mut level) = (StdRng::seed_from_u64(1), 600);
    let integers = Vec::from_iter((0..ROWS).map(|_| {
        level += rng.random_range(-1..=1);
        level + rng.random_range(-4..=4i64)
    }));

    for len in [30, 300] {
        let (mut packer, mut pack, mut moved) = (Packer::default(), Vec::new(), Vec::new());
        time(&format!("code runs of {len}"), &mut || {
            pack.clear();
            integers.chunks(len).for_each(|run| packer.push(run));
            packer.finish(&mut pack);
        });
        let mut shelf = Shelf::default();
        time("move them", &mut || {
            let mut from = Unpacker::new(&pack).unwrap();
            shelf.clear();
            moved.clear();
            for _ in 0..ROWS / len {
                let run = shelf.take(&mut from, len).unwrap();
                shelf.put(run, len, &mut packer);
            }
            packer.finish(&mut moved);
        });
        let mut back = vec![0; ROWS];
        time("decode them", &mut || {
            let mut from = Unpacker::new(&moved).unwrap();
            back.chunks_mut(len).for_each(|run| from.read_start(len, run).unwrap());
        });
        assert_eq!(back, integers);
    }

    let cells = Vec::from_iter(integers.iter().map(|&it| (it as f64 / 10.0).to_bits()));
    let (mut lows, mut highs) = ([1; 400], [2; 400]);
    time("digest", &mut || {
        for some in cells.chunks(lows.len()) {
            mixing::absorb_each(&mut lows, &mut highs, 0, some);
            black_box(mixing::sum(&lows, &highs));
        }
    });
    let values = Vec::from_iter(cells.iter().copied().map(f64::from_bits));
    time("digits", &mut || {
        for some in values.chunks(lows.len()) {
            digits::of_short_decimals(some, black_box(&mut lows), black_box(&mut highs));
        }
    });
    let (times, splitter) = (Vec::from_iter(0..ROWS as i64), Splitter::for_bits(&cells).unwrap());
    for isa in Isa::all() {
        let mut stretches = Vec::new();
        time(&format!("sum by tens, {}", isa.name()), &mut || {
            for start in (0..ROWS).step_by(300) {
                let rows = (&times[start..], &cells[start..]);
                isa.by_periods(splitter, rows, 300, (times[start] + 9, 10), &mut stretches);
            }
        });
        assert_eq!(stretches.len(), 30);
    }
}
