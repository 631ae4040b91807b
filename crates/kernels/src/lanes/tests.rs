//! Every set of instructions against plain arithmetic, bit for bit.

use rand::prelude::*;
use trefoil_exact::{Decimals, Sum, rank};
use trefoil_model::ColumnType::{Float32, Float64, Int64};

use super::*;
use crate::rice::{Packer, Unpacker};
use crate::scale::{float, ladder};

/// Integers that suit each predictor and parameter in turn, now and then with outliers or a long drift.
fn sequence(rng: &mut StdRng, len: usize) -> Vec<i64> {
    let bits = rng.random_range(0..30);
    let (start, shape) = (rng.random::<i64>() >> rng.random_range(14..64), rng.random_range(0..6));
    let (mut level, mut slope) = (start, rng.random_range(-1i64 << bits..1 << bits));
    let outliers = [0.0, 0.0, 0.02].choose(rng).copied().unwrap();
    let next = |_| {
        let noise = rng.random_range(-1i64 << bits..1 << bits);
        let outlier = rng.random::<i64>() >> rng.random_range(30..64);
        match shape {
            0 => level += noise,
            1 => level += noise / 8,
            2 => (level, slope) = (level + slope, slope + noise / 64),
            _ => {}
        }
        let noise = if matches!(shape, 1 | 3) { noise } else { 0 };
        level + noise + if rng.random_bool(outliers) { outlier } else { 0 }
    };
    (0..len).map(next).collect()
}

#[test]
fn lanes_have_the_numbers_that_were_packed() {
    let (mut rng, mut decoded) = (StdRng::seed_from_u64(1), 0);
    let (mut sequences, mut places) = (Sequences::default(), Places::default());
    for _ in 0..1_500 {
        let rng = &mut rng;
        let (ty, len) =
            (*[Float64, Float32, Int64].choose(rng).unwrap(), rng.random_range(1..350usize));
        let (mut packer, mut bytes, mut runs) = (Packer::default(), Vec::new(), Vec::new());
        let are_steady = rng.random_bool(0.2);
        for _ in 0..rng.random_range(1..=LANES) {
            let share = *[1.0, 0.95, 0.3].choose(rng).unwrap();
            let sure = rng.random_range(0..len);
            let rows = Vec::from_iter((0..len).filter(|&it| it == sure || rng.random_bool(share)));
            let mut integers = sequence(rng, rows.len());
            if are_steady {
                let (first, changed) = (integers[0], usize::from(rng.random_bool(0.05)));
                integers[..rows.len() - changed].fill(first);
            }
            packer.push(&integers);
            runs.push((
                rows,
                integers,
                rng.random_range(0..ladder(ty).len()),
                rng.random_bool(0.8),
            ));
        }
        packer.finish(&mut bytes);
        let end = rng.random_range(1..=len);
        let (first, split) = (rng.random_range(0..end), rng.random_range(0..=runs.len()));
        let scales = Vec::from_iter(runs.iter().map(|it| it.2 as i32));
        let takes = (0..).zip(&runs).map(|(sequence, (rows, _, _, is_wanted))| Take {
            sequence,
            count: if *is_wanted { rows.partition_point(|&row| row < end) as u32 } else { 0 },
        });
        let takes = Vec::from_iter(takes.filter(|it| it.count > 0));
        let taken = Vec::from_iter(takes.iter().map(|it| (&runs[it.sequence as usize], it)));
        let lens = std::array::from_fn(|at| runs.get(at).map_or(0, |it| it.0.len() as i32));
        for isa in Isa::all().filter(|_| !taken.is_empty()) {
            let (mut pack, mut heads) = (Unpacker::new(&bytes).unwrap(), Heads::default());
            let (mut refused, split) = (0, split.min(takes.len()));
            isa.read_heads(&pack, &[lens], &mut heads).unwrap();
            sequences.clear();
            for some in [0..split, split..takes.len()] {
                let (pack, takes) = ((&mut pack, &mut heads), &takes[some.clone()]);
                refused |=
                    isa.take(pack, takes, (&scales, ty), some.start, &mut sequences).unwrap();
            }
            let (mut masks, mut expected) = (vec![0; end], Vec::new());
            for (lane, ((rows, integers, scale, _), take)) in taken.iter().enumerate() {
                let rows = &rows[..take.count as usize];
                places.set(lane, rows[0] as u32..rows[rows.len() - 1] as u32 + 1);
                for [row, next] in rows.array_windows() {
                    match next - row {
                        2 => places.leave_out_one(lane, *row as u32 + 1),
                        _ => places.leave_out(lane, *row as u32 + 1..*next as u32),
                    }
                }
                for (&row, &integer) in rows.iter().zip(integers) {
                    masks[row] |= 1 << lane;
                    let cell = ladder(ty)[*scale].cell(integer);
                    let number = if ty == Int64 { cell } else { float(ty, cell).to_bits() };
                    expected.extend((refused >> lane & 1 == 0).then_some((row, lane, number)));
                }
            }
            let rows = places.rows();
            let first = first.clamp(rows.start, rows.end);
            let (mut out, mut present) = (vec![Row::default(); rows.end - first], Vec::new());
            isa.present(&mut places, rows.clone(), first, &mut present);
            let magnitudes = isa.decode(&sequences, &places, first..rows.end, &mut out);
            assert_eq!(present, masks[first..rows.end], "{isa:?}");
            for (row, lane, number) in expected.into_iter().filter(|it| it.0 >= first) {
                assert_eq!(out[row - first].0[lane], number, "{isa:?}, row {row}, lane {lane}");
                let size = f64::from_bits(number).abs();
                assert!(
                    number == 0 || magnitudes.is_none_or(|it| (it.least..=it.most).contains(&size))
                );
                decoded += 1;
            }
            places.clear(rows);
        }
    }
    assert!(decoded > 100_000);
}

#[test]
fn a_damaged_pack_never_panics() {
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..3_000 {
        let (mut packer, mut bytes) = (Packer::default(), Vec::new());
        (0..3).for_each(|_| packer.push(&sequence(&mut rng, 48)));
        packer.finish(&mut bytes);
        (0..3).for_each(|_| *bytes.choose_mut(&mut rng).unwrap() = rng.random());
        for isa in Isa::all() {
            let (Some(mut pack), mut sequences) = (Unpacker::new(&bytes), Sequences::default())
            else {
                continue;
            };
            SmallIntegers::default().read_with(isa, &mut pack.clone(), 48, Small::Counts(-1));
            let (lens, mut heads) =
                (std::array::from_fn(|at| if at < 3 { 48 } else { 0 }), Heads::default());
            if isa.read_heads(&pack, &[lens], &mut heads).is_some() {
                let takes = [0, 1, 2].map(|sequence| Take { sequence, count: 48 });
                isa.take((&mut pack, &mut heads), &takes, (&[1; 3], Float64), 0, &mut sequences);
            }
            let mut places = Places::default();
            (0..3).for_each(|lane| places.set(lane, 0..48));
            isa.present(&mut places, 0..48, 0, &mut Vec::new());
            isa.decode(&sequences, &places, 0..48, &mut [Row::default(); 48]);
        }
    }
}

#[test]
fn small_integers_and_counts_are_those_that_were_packed() {
    let (mut rng, mut small) = (StdRng::seed_from_u64(5), SmallIntegers::default());
    for _ in 0..1_000 {
        let (len, shift) = (rng.random_range(0..200), rng.random_range(0..32));
        let integers = Vec::from_iter(sequence(&mut rng, len).into_iter().map(|it| it as i32));
        let counts = Vec::from_iter(integers.iter().map(|&it| (it as u32 >> shift) as i32));
        let (mut packer, mut bytes) = (Packer::default(), Vec::new());
        packer.push(&Vec::from_iter(integers.iter().map(|&it| it.into())));
        packer.push_counts(counts.iter().map(|&it| it as u32));
        packer.finish(&mut bytes);
        for isa in Isa::all() {
            let mut pack = Unpacker::new(&bytes).unwrap();
            assert_eq!(small.read_with(isa, &mut pack, len, Small::Steps(7)).unwrap(), integers);
            let steps = small.totals().array_windows().map(|[a, b]| b.wrapping_sub(*a));
            assert_eq!((small.totals()[0], &Vec::from_iter(steps)), (7, &integers));
            assert_eq!(small.read_with(isa, &mut pack, len, Small::Counts(-1)).unwrap(), counts);
        }
    }
}

/// Readings, in some cases with a few numbers that no fast path takes.
fn doubles(rng: &mut StdRng, len: usize) -> (Vec<Row>, Vec<u16>, bool) {
    const ODD: [f64; 8] = [f64::NAN, -f64::NAN, f64::INFINITY, 1e300, -1e-300, 5e-324, 1e-30, 1e30];
    let (is_odd, power) = (rng.random_bool(0.3), 10f64.powi(rng.random_range(0..5)));
    let mut number = |_| match rng.random_range(0..200) {
        0 if is_odd => *ODD.choose(rng).unwrap(),
        1 => -0.0,
        _ => f64::from(rng.random_range(-3_000..30_000)) / power,
    };
    let rows = (0..len).map(|_| Row(std::array::from_fn(&mut number).map(f64::to_bits))).collect();
    (rows, (0..len).map(|_| rng.random::<u16>() | rng.random::<u16>()).collect(), is_odd)
}

/// Takes some totals, reduced to sets, off the exact sums that they should be.
fn take_off(isa: Isa, sums: &mut Sums, sets: &[u16], exact: &mut [Sum]) {
    sums.drain(isa, |rows, parts| {
        isa.reduce(Reduction::SumOfDoubles, sets, rows);
        for (at, sum) in exact.iter_mut().enumerate() {
            let own = &rows[at / sets.len() * parts..][..parts];
            own.iter().for_each(|row| sum.add(-f64::from_bits(row.0[at % sets.len()])));
        }
    });
}

#[test]
fn totals_of_several_calls_are_those_of_each_value_in_turn() {
    let mut rng = StdRng::seed_from_u64(3);
    for _ in 0..200 {
        let rng = &mut rng;
        let (len, calls) = *[(0, 1), (3, 40), (20, 20), (400, 2)].choose(rng).unwrap();
        let strips = Vec::from_iter((0..calls).map(|_| doubles(rng, len as usize)));
        let mut band = |_| {
            let start = rng.random_range(0..=len);
            Band { rows: start..rng.random_range(start..=len), lanes: rng.random::<u16>() | 0xff }
        };
        let bands = Vec::from_iter((0..3).map(&mut band));
        let longest = bands.iter().map(|it| it.rows.len()).fold(1, usize::max);
        let sets = [rng.random(), u16::MAX, 0, 1 << rng.random_range(0..LANES)];
        let values_of =
            |(rows, masks, _): &(Vec<Row>, Vec<u16>, bool), at: usize| {
                let (band, set) = (&bands[at / sets.len()], sets[at % sets.len()]);
                let own = band.of(rows, masks);
                Vec::from_iter(own.flat_map(|(row, mask)| {
                    lanes_in(mask & set).map(|it| f64::from_bits(row.0[it]))
                }))
            };
        let cells = bands.len() * sets.len();
        for isa in Isa::all() {
            let [mut counts, mut least, mut integers, mut integer_sums] = Default::default();
            let mut sums = [(); 2].map(|()| (Sums::default(), vec![Sum::default(); cells]));
            sums[1].0.reset(true);
            for strip @ (rows, masks, is_odd) in &strips {
                let sizes = rows
                    .iter()
                    .flat_map(|it| it.0)
                    .map(|it| f64::from_bits(it).abs())
                    .filter(|&it| it > 0.0);
                let known = Magnitudes {
                    least: sizes.clone().fold(1.0, f64::min),
                    most: sizes.fold(1.0, f64::max),
                };
                let magnitudes = (!is_odd && masks.first() < masks.last()).then_some(known);
                let portions =
                    Portions { masks, bands: &bands, longest, magnitudes, are_short: false };
                isa.count(portions, &mut counts);
                let [mut apart, mut together] = [Vec::new(), Vec::new()];
                isa.count(portions, &mut apart);
                isa.count_together(portions, &mut together);
                assert!(
                    apart
                        .iter()
                        .map(|it| it.0.iter().sum::<u64>())
                        .eq(together.iter().flat_map(|it| it.0).take(bands.len()))
                );
                for (row, &mask) in rows.iter().zip(masks) {
                    let keys = lanes_in(mask).map(|lane| !rank(f64::from_bits(row.0[lane])));
                    assert_eq!(
                        isa.greatest_in(Order::new(true), !0, row, mask),
                        keys.fold(i64::MIN, i64::max)
                    );
                }
                isa.greatest(Order::new(true), !0, rows, portions, &mut least);
                isa.greatest(Order::new(false), 0, rows, portions, &mut integers);
                isa.sum_integers(rows, portions, &mut integer_sums);
                for (are_squares, (sums, exact)) in [false, true].into_iter().zip(&mut sums) {
                    if !sums.add(isa, rows, portions) {
                        take_off(isa, sums, &sets, exact);
                        if !sums.begin(isa, rows, portions) {
                            assert!(is_odd);
                            break;
                        }
                    }
                    for (at, sum) in exact.iter_mut().enumerate() {
                        for it in values_of(strip, at) {
                            let squared = [it * it, it.mul_add(it, -(it * it))];
                            sum.add_all(&if are_squares { squared } else { [it, 0.0] });
                        }
                    }
                }
            }
            for (mut sums, mut exact) in sums {
                take_off(isa, &mut sums, &sets, &mut exact);
                assert!(exact.iter().all(|it| it.value() == 0.0), "{isa:?}");
            }
            [&mut counts, &mut integer_sums]
                .into_iter()
                .for_each(|it| isa.reduce(Reduction::SumOfIntegers, &sets, it));
            [&mut least, &mut integers]
                .into_iter()
                .for_each(|it| isa.reduce(Reduction::GreatestInteger, &sets, it));
            for at in 0..cells {
                let (band, set) = (at / sets.len(), at % sets.len());
                let values = Vec::from_iter(strips.iter().flat_map(|it| values_of(it, at)));
                let bits = values.iter().map(|it| it.to_bits() as i64);
                let of = |totals: &[Row], row: usize| totals[row].0[set] as i64;
                assert_eq!(of(&counts, band), values.len() as i64);
                assert_eq!(
                    !of(&least, band),
                    values.iter().map(|&it| rank(it)).fold(i64::MAX, i64::min)
                );
                assert_eq!(of(&integers, band), bits.clone().fold(i64::MIN, i64::max));
                let [low, high] = [0, 1].map(|part| i128::from(of(&integer_sums, 2 * band + part)));
                assert_eq!(low + (high << 32), bits.map(i128::from).sum());
            }
        }
    }
}

#[test]
fn plain_numbers_have_the_same_extremes_by_either_kernel() {
    let mut rng = StdRng::seed_from_u64(6);
    for (len, flip) in (0..50).zip([0, -1].into_iter().cycle()) {
        let (rows, mut masks, _) = doubles(&mut rng, len);
        let ranges = [[i64::MIN, rank(-0.0) - 1], [rank(0.0), rank(f64::MAX)]];
        Isa::chosen().keep_within(Order::new(true), &ranges, &rows, &mut masks);
        let bands = [0, 1, len].map(|end| Band { rows: 0..end.min(len) as u32, lanes: 0x7fff });
        let portions = Portions {
            masks: &masks,
            bands: &bands,
            longest: len,
            magnitudes: None,
            are_short: false,
        };
        for isa in Isa::all() {
            let [mut quick, mut general] = Default::default();
            isa.greatest_number(flip, &rows, portions, &mut quick);
            isa.greatest(Order::new(true), flip, &rows, portions, &mut general);
            assert_eq!(quick, general, "{isa:?}");
        }
    }
}

/// Some rows of decimals, as a page gives them.
fn digits_of(isa: Isa, rows: &[Row], masks: &[u16]) -> (Vec<DigitRow>, DigitScale, u32) {
    let (mut bytes, mut out) = (Vec::new(), vec![DigitRow::default(); rows.len()]);
    isa.pack_pages(Float64, rows, masks, &mut bytes);
    let all = Excerpt { bytes: &bytes, rows: 0..rows.len(), lanes: u16::MAX, at: 0 };
    let found = isa.unpack_digits(&[all], 1, (&mut out, &mut masks.to_vec()));
    let (scale, most) = found.unwrap();
    (out, scale, most)
}

#[test]
fn digits_give_the_tests_extremes_and_sums_of_their_doubles() {
    let rng = &mut StdRng::seed_from_u64(7);
    let mut summed = 0;
    for _ in 0..400 {
        let (len, power) = (
            rng.random_range(1..=2 * PAGE_ROWS).min(PAGE_ROWS),
            10f64.powi(rng.random_range(0..5)),
        );
        let (reach, calls) = (1 << rng.random_range(0..22), rng.random_range(1..30));
        let strips = Vec::from_iter((0..calls).map(|_| {
            let rounded = *[0, u16::MAX, rng.random()].choose(rng).unwrap();
            let mut number = |lane: usize| {
                let decimal = f64::from(rng.random_range(-reach..=reach)) / power;
                if rounded >> lane & 1 == 1 { f64::from(decimal as f32) } else { decimal }.to_bits()
            };
            let rows = Vec::from_iter((0..len).map(|_| Row(std::array::from_fn(&mut number))));
            (rows, Vec::from_iter((0..len).map(|_| rng.random::<u16>() | 1)))
        }));
        let bands = [0..0, 0..1, 1..len as u32].map(|rows| Band { rows, lanes: rng.random() });
        let steps = [Step::Multiply(1.8), Step::Add(-32.0), Step::AtMost(0.0), Step::Divide(60.0)];
        let then = steps.into_iter().filter(|_| rng.random());
        let (then, flip) =
            (then.fold(Arithmetic::default(), |it, step| it.then(step).unwrap()), -calls % 2);
        let mut key = || match rng.random_range(0..8) {
            0 => {
                *[i64::MIN, i64::MAX, rank(-0.0), rank(f64::NAN), rank(-1e300)].choose(rng).unwrap()
            }
            _ => {
                rank(f64::from_bits(strips[0].0[0].0[rng.random_range(0..LANES)]))
                    + rng.random_range(-1..=1)
            }
        };
        let ranges = Vec::from_iter((0..calls % 3).map(|_| [key(), key()]));
        for isa in Isa::all() {
            let (mut extremes, mut sums) = (Extremes::default(), Sums::default());
            let ([mut found, mut expected], mut exact) =
                ([Vec::new(), Vec::new()], vec![Sum::default(); 3]);
            for (rows, masks) in &strips {
                let (own, scale, most) = digits_of(isa, rows, masks);
                let digits = Digits { rows: &own, scale, most };
                let portions = Portions {
                    masks,
                    bands: &bands,
                    longest: len,
                    magnitudes: None,
                    are_short: false,
                };
                let [mut passing, mut of_doubles] = [masks.clone(), masks.clone()];
                isa.keep_digits_within(&ranges, digits, &mut passing);
                isa.keep_within(Order::new(true), &ranges, rows, &mut of_doubles);
                assert_eq!(passing, of_doubles, "{ranges:?}");

                let [mut wide, mut results, mut computed] = [(); 3].map(|()| rows.clone());
                isa.widen(digits, &mut wide);
                isa.compute_from_digits(&then, digits, &mut computed);
                isa.compute(&then, rows, &mut results);
                for (row, lane) in
                    (0..len).flat_map(|at| lanes_in(masks[at]).map(move |it| (at, it)))
                {
                    assert_eq!(wide[row].0[lane], rows[row].0[lane]);
                    assert_eq!(computed[row].0[lane], results[row].0[lane]);
                }
                let (mut doubles, mut codes, mut ends) = ([0.0; 1024], [0; 1024], Vec::new());
                let sets = [0xf0f0, 0x0e0e, 0x0100, 0x0001];
                isa.gather(rows, portions, &sets, (&mut doubles, &mut ends));
                isa.gather_codes(digits, portions, &sets, (&mut codes, &mut ends));
                let (doubles, codes) = (&doubles[..ends[11] as usize], &codes[..ends[11] as usize]);
                let listed = |mut it: Decimals| {
                    it.tidy();
                    Vec::from_iter(it.iter().map(|it| (it.0.to_bits(), it.1)))
                };
                let of_codes = Decimals::of_codes(scale.places(), codes).map(listed);
                assert_eq!(of_codes, Decimals::of(doubles).map(listed));
                extremes.add(isa, flip, digits, portions);
                isa.greatest(Order::new(true), flip, &results, portions, &mut expected);

                let [mut squares, mut short] = [(); 2].map(|()| Sums::default());
                let (mut difference, are_short) = (vec![Sum::default(); 3], scale.has_floats());
                for (own, are_short) in [(&mut squares, false), (&mut short, are_short)] {
                    own.reset(true);
                    assert!(own.begin(isa, rows, Portions { are_short, ..portions }));
                    take_off(isa, own, &[u16::MAX], &mut difference);
                }
                for (band, sum) in bands.iter().zip(&mut difference) {
                    for (row, mask) in band.of(rows, masks) {
                        for it in lanes_in(mask).map(|lane| f64::from_bits(row.0[lane])) {
                            sum.add_all(&[it * it, it.mul_add(it, -(it * it))].map(|it| 2.0 * it));
                        }
                    }
                }
                assert!(difference.iter().all(|it| it.value() == 0.0));

                if !sums.add_digits(isa, digits, portions) {
                    take_off(isa, &mut sums, &[u16::MAX], &mut exact);
                    assert!(sums.add_digits(isa, digits, portions));
                }
                for (band, sum) in bands.iter().zip(&mut exact) {
                    for (row, mask) in band.of(rows, masks) {
                        lanes_in(mask).for_each(|lane| sum.add(f64::from_bits(row.0[lane])));
                        summed += mask.count_ones();
                    }
                }
            }
            extremes.drain(isa, (flip, &then), &mut found);
            assert_eq!(found, expected, "{isa:?}");
            take_off(isa, &mut sums, &[u16::MAX], &mut exact);
            assert!(exact.iter().all(|it| it.value() == 0.0), "{isa:?}");
        }
    }
    assert!(summed > 100_000);
}

#[test]
fn tests_and_arithmetic_are_those_of_each_value() {
    use Step::*;
    let steps = [Multiply(1.8), Add(-32.0), AtLeast(0.0), Divide(-60.0), AtMost(-0.5), Absolute];
    let arithmetic = steps.into_iter().try_fold(Arithmetic::default(), Arithmetic::then).unwrap();
    let ranges = [[rank(-1.0), rank(-0.0)], [rank(2.5), i64::MAX]];
    let mut rng = StdRng::seed_from_u64(4);
    for len in 0..100 {
        let (rows, masks, _) = doubles(&mut rng, len);
        for isa in Isa::all() {
            let (mut kept, mut out, mut are_usual) = (masks.clone(), rows.clone(), true);
            isa.keep_within(Order::new(true), &ranges, &rows, &mut kept);
            let is_computed = isa.are_usual(&rows, &masks);
            isa.compute(&arithmetic, &rows, &mut out);
            for (row, lane) in (0..len).flat_map(|row| (0..LANES).map(move |lane| (row, lane))) {
                let (value, counts) =
                    (f64::from_bits(rows[row].0[lane]), masks[row] >> lane & 1 == 1);
                let is_within = ranges.iter().any(|it| (it[0]..=it[1]).contains(&rank(value)));
                assert_eq!(kept[row] >> lane & 1 == 1, counts && is_within);
                are_usual &= !counts || value == 0.0 || (1e-100..=1e100).contains(&value.abs());
                let expected = ((value * 1.8 - 32.0).max(0.0) / -60.0).min(-0.5).abs();
                assert!(!is_computed || !counts || out[row].0[lane] == expected.to_bits());
            }
            assert_eq!(is_computed, are_usual);
        }
    }
    assert!(Arithmetic::default().then(Divide(0.0)).or(arithmetic.then(Add(1e30))).is_none());
}

#[test]
fn each_lane_is_tested_and_computed_with_its_own_constant() {
    use Step::*;
    let mut rng = StdRng::seed_from_u64(6);
    let own = |lane: usize| lane as f64 * 0.7 - 4.0;
    let constants = Row(std::array::from_fn(|lane| own(lane).to_bits()));
    let ends = [0.0, 9.0].map(|by| Row(std::array::from_fn(|it| rank(own(it) + by) as u64)));
    let steps: [fn(f64) -> Step; 6] = [Add, Multiply, Divide, |_| Absolute, AtLeast, AtMost];
    for (len, step) in (0..100).zip(steps.into_iter().cycle()) {
        let (rows, masks, _) = doubles(&mut rng, len);
        for isa in Isa::all() {
            let (mut kept, mut out) = (masks.clone(), rows.clone());
            isa.keep_between(&ends, &rows, &mut kept);
            isa.apply(step(1.0), &constants, &mut out);
            for (row, lane) in (0..len).flat_map(|row| (0..LANES).map(move |lane| (row, lane))) {
                let value = f64::from_bits(rows[row].0[lane]);
                let is_within = (rank(own(lane))..=rank(own(lane) + 9.0)).contains(&rank(value));
                assert_eq!(kept[row] >> lane & 1, masks[row] >> lane & u16::from(is_within));
                let expected = Step::apply_all(&[step(own(lane))], value);
                assert!(value.is_nan() || out[row].0[lane] == expected.to_bits(), "{isa:?}");
            }
        }
    }
}

#[test]
fn the_results_of_any_steps_lie_within_the_magnitudes_that_are_given_for_them() {
    use Step::{Absolute, Add, AtLeast, AtMost, Divide, Multiply};
    let mut rng = StdRng::seed_from_u64(5);
    for _ in 0..20_000 {
        let steps = [(); 3].map(|()| {
            let it = f64::from(rng.random_range(-20..20)) * 0.3;
            *[Absolute, Add(it), Multiply(it), Divide(it), AtLeast(it), AtMost(it)]
                .choose(&mut rng)
                .unwrap()
        });
        let Some(arithmetic) = steps.into_iter().try_fold(Arithmetic::default(), Arithmetic::then)
        else {
            continue;
        };
        let Some(Magnitudes { least, most }) =
            arithmetic.magnitudes(Magnitudes { least: 0.7, most: 3.1 })
        else {
            assert!(steps[..2].iter().any(|it| matches!(it, Add(_))), "{steps:?}");
            continue;
        };
        for value in [-3.1, -0.7, 0.0, 0.7, 0.9, rng.random_range(0.7..3.1), 3.1] {
            let size = Step::apply_all(&steps, value).abs();
            assert!(size <= most && size % (least.next_up() - least) == 0.0, "{steps:?} {value}");
        }
    }
}
