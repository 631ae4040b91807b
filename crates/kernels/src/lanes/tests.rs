//! Every set of instructions against plain arithmetic, bit for bit.

use rand::prelude::*;
use trefoil_exact::{Sum, rank};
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
    let mut sequences = Sequences::default();
    for _ in 0..1_500 {
        let rng = &mut rng;
        let (ty, len) =
            (*[Float64, Float32, Int64].choose(rng).unwrap(), rng.random_range(1..350usize));
        let (mut packer, mut bytes, mut runs) = (Packer::default(), Vec::new(), Vec::new());
        for _ in 0..rng.random_range(1..=LANES) {
            let share = *[1.0, 0.95, 0.3].choose(rng).unwrap();
            let rows = Vec::from_iter((0..len).filter(|_| rng.random_bool(share)));
            let integers = sequence(rng, rows.len());
            packer.push(&integers);
            runs.push((rows, integers, *ladder(ty).choose(rng).unwrap(), rng.random_bool(0.8)));
        }
        packer.finish(&mut bytes);
        let end = rng.random_range(1..=len);
        let wanted = rng.random_range(0..end)..end;
        for isa in Isa::all() {
            let (mut pack, mut expected) = (Unpacker::new(&bytes).unwrap(), Vec::new());
            let mut places = vec![Places::default(); end.div_ceil(LANES)];
            let mut masks = vec![0; wanted.len()];
            sequences.clear();
            for (lane, (rows, integers, scale, is_wanted)) in runs.iter().enumerate() {
                let count = rows.partition_point(|&row| row < end);
                if count == 0 || !is_wanted {
                    pack.skip(rows.len());
                    continue;
                }
                let is_taken =
                    sequences.take(isa, (&mut pack, rows.len(), count), lane, (*scale, ty));
                for (&row, &integer) in rows[..count].iter().zip(integers) {
                    places[row / LANES][lane] |= 1 << (row % LANES);
                    let Some(row) = row.checked_sub(wanted.start) else { continue };
                    masks[row] |= 1 << lane;
                    let cell = scale.cell(integer);
                    let number = if ty == Int64 { cell } else { float(ty, cell).to_bits() };
                    expected.extend(is_taken.unwrap().then_some((row, lane, number)));
                }
            }
            let (mut out, mut present) = (vec![Row::default(); wanted.len()], Vec::new());
            isa.decode(&sequences, &places, wanted.clone(), &mut out);
            isa.present(&places, wanted.clone(), &mut present);
            assert_eq!(present, masks, "{isa:?}");
            for (row, lane, number) in expected {
                assert_eq!(out[row].0[lane], number, "{isa:?}, row {row}, lane {lane}");
                decoded += 1;
            }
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
            let scale = (ladder(Float64)[1], Float64);
            (0..3).find(|&lane| sequences.take(isa, (&mut pack, 48, 48), lane, scale).is_none());
            isa.decode(&sequences, &[[0xffff; LANES]; 3], 0..48, &mut [Row::default(); 48]);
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

#[test]
fn folds_are_those_of_each_value_in_turn() {
    let mut rng = StdRng::seed_from_u64(3);
    for _ in 0..600 {
        let rng = &mut rng;
        let len = rng.random_range(0..400u32);
        let (rows, masks, is_odd) = doubles(rng, len as usize);
        let mut band = |_| {
            let start = rng.random_range(0..=len);
            Band { rows: start..rng.random_range(start..=len), lanes: rng.random::<u16>() | 0xff }
        };
        let bands = Vec::from_iter((0..3).map(&mut band));
        let some = rng.random_bool(0.5).then(|| [rng.random(), u16::MAX, 0]);
        let portions =
            Portions { masks: &masks, bands: &bands, sets: some.as_ref().map(|it| &it[..]) };
        let sets = some.map_or(Vec::from_iter((0..LANES).map(|lane| 1 << lane)), Vec::from);
        for isa in Isa::all() {
            let (mut counts, mut least, mut integers, mut sums, mut squares) = Default::default();
            isa.count(portions, &mut counts);
            isa.greatest(Order::new(true), !0, &rows, portions, &mut least);
            isa.greatest(Order::new(false), 0, &rows, portions, &mut integers);
            let has_sums = isa.sum(&rows, portions, &mut sums);
            let has_squares = has_sums && isa.sum_squares(&rows, portions, &mut squares);
            assert!(has_squares || is_odd);
            for at in 0..bands.len() * sets.len() {
                let (band, set) = (at / sets.len(), at % sets.len());
                let (own, lanes) = (bands[band].rows.clone(), bands[band].lanes & sets[set]);
                let values = Vec::from_iter(own.flat_map(|row| {
                    let (mask, row) = (masks[row as usize], rows[row as usize]);
                    lanes_in(mask & lanes).map(move |lane| f64::from_bits(row.0[lane]))
                }));
                assert_eq!(counts[at] as usize, values.len());
                assert_eq!(!least[at], values.iter().map(|&it| rank(it)).fold(i64::MAX, i64::min));
                let bits = values.iter().map(|it| it.to_bits() as i64);
                assert_eq!(integers[at], bits.fold(i64::MIN, i64::max));
                let excess = |terms: Vec<f64>, out: &[f64], parts: usize| {
                    let mut sum = Sum::default();
                    terms.into_iter().for_each(|term| sum.add(term));
                    (0..parts)
                        .for_each(|part| sum.add(-out[(band * parts + part) * sets.len() + set]));
                    sum.value()
                };
                assert!(!has_sums || excess(values.clone(), &sums, SUM_PARTS) == 0.0, "{isa:?}");
                let terms = values.iter().flat_map(|it| [it * it, it.mul_add(*it, -(it * it))]);
                assert!(!has_squares || excess(terms.collect(), &squares, SQUARE_PARTS) == 0.0);
            }
        }
    }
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
            let is_computed = isa.compute(&arithmetic, &rows, &masks, &mut out);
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
