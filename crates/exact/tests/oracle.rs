//! Holds every result against arithmetic on big rationals, which shares no code with the crate.

use num_rational::BigRational;
use proptest::collection::vec;
use proptest::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use trefoil_exact::{
    Comoments, Distinct, Divisor, Moments, Sketch, Step, Sum, canonical, quotient, rank, unrank,
};

fn exact(value: f64) -> BigRational {
    BigRational::from_float(value).unwrap()
}

fn whole(value: impl Into<num_bigint::BigInt>) -> BigRational {
    BigRational::from_integer(value.into())
}

/// Adds in units of the least double, since reducing a fraction at every step is slow.
fn total(values: &[f64]) -> BigRational {
    let units = |x: BigRational| x.numer() << (1075 - x.denom().bits());
    let sum = values.iter().map(|&value| units(exact(value))).sum();
    BigRational::new(sum, num_bigint::BigInt::from(1) << 1074)
}

/// Whether `got` is the double nearest to the number whose image under `map` is `want`.
fn is_nearest_under(got: f64, want: &BigRational, map: fn(BigRational) -> BigRational) -> bool {
    let beyond = exact(f64::MAX) + exact(2f64.powi(971));
    let value = |x: f64| if x.is_finite() { exact(x) } else { &beyond * exact(x.signum()) };
    let edge = |neighbour: f64| map((value(got) + value(neighbour)) / whole(2));
    let (low, high) = (edge(got.next_down()), edge(got.next_up()));
    let even = got.to_bits().is_multiple_of(2);
    let above_low = got == f64::NEG_INFINITY || low < *want || (even && low == *want);
    let below_high = got == f64::INFINITY || *want < high || (even && high == *want);
    !got.is_nan() && above_low && below_high
}

fn is_nearest(got: f64, want: &BigRational) -> bool {
    is_nearest_under(got, want, |x| x)
}

fn signed_square(x: BigRational) -> BigRational {
    if x < whole(0) { -(&x * &x) } else { &x * &x }
}

fn shipped<T: Serialize + DeserializeOwned>(state: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(state).unwrap()).unwrap()
}

/// Any sign and mantissa, with an exponent field in `fields`.
fn doubles(fields: std::ops::RangeInclusive<u64>) -> impl Strategy<Value = f64> + Clone {
    let mantissa = prop_oneof![4 => 0..1u64 << 52, 1 => Just(0), 1 => Just((1 << 52) - 1)];
    (0..2u64, fields, mantissa).prop_map(|(s, e, m)| f64::from_bits(s << 63 | e << 52 | m))
}

/// Lists that stress each path: readings, any bits, the ends of the range, and narrow bands of
/// magnitudes on either side of what one block can hold.
fn lists(most: usize) -> impl Strategy<Value = Vec<f64>> {
    let band =
        (0..2000u64, 0..46u64, any::<bool>()).prop_flat_map(move |(low, width, positive)| {
            let values = prop_oneof![doubles(low..=low), doubles(low + width..=low + width)];
            vec(values.prop_map(move |x| if positive { x.abs() } else { x }), 1..most)
        });
    prop_oneof![
        1 => vec((-99_999..999_999).prop_map(|n| f64::from(n) / 100.0), 1..most),
        1 => vec((0..4).prop_map(|n| 1e15 + f64::from(n)), 1..most),
        1 => vec(doubles(0..=2046), 1..most),
        1 => vec(doubles(0..=3), 1..most),
        1 => vec(doubles(2040..=2046), 1..most),
        3 => band,
    ]
}

fn sum_of(values: &[f64]) -> Sum {
    let mut sum = Sum::default();
    sum.add_all(values);
    sum
}

fn statistics(of: &Comoments) -> Vec<Option<u64>> {
    let of_one = |of: &Moments| [of.mean(), of.variance(Divisor::One), Some(of.count() as f64)];
    let all = [of_one(of.x()), of_one(of.y()), [of.covariance(Divisor::One), of.slope(), None]];
    all.as_flattened().iter().map(|it| it.map(f64::to_bits)).collect()
}

proptest! {
    #[test]
    fn moments_added_many_at_once_are_those_added_one_by_one(
        mut xs in lists(400),
        ys in lists(400),
        odd in prop::sample::select(&[0.0, -0.0, 5e-324, 1e300, f64::INFINITY, f64::NAN][..]),
    ) {
        xs.insert(xs.len() / 2, odd);
        let pairs = || xs.iter().zip(ys.iter().cycle()).map(|(&x, &y)| [x, y]);
        let (mut one_by_one, mut at_once) = (Comoments::default(), Comoments::default());
        pairs().for_each(|[x, y]| one_by_one.add(x, y));
        at_once.add_all(pairs());
        prop_assert_eq!(statistics(&at_once), statistics(&one_by_one));

        let mut alone = Moments::default();
        alone.add_all(xs.iter().copied());
        let variance = |of: &Moments| of.variance(Divisor::One).map(f64::to_bits);
        prop_assert_eq!(variance(&alone), variance(one_by_one.x()));
    }

    #[test]
    fn sums_and_means_are_rounded_once_however_they_were_added(
        values in prop_oneof![lists(5), lists(2500)],
        piece in 1..300usize,
        count in prop_oneof![1..1000u64, 1..u64::MAX],
    ) {
        let mut one_by_one = Sum::default();
        values.iter().rev().for_each(|&value| one_by_one.add(value));
        let mut merged = Sum::default();
        values.chunks(piece).for_each(|piece| merged.merge(&shipped(&sum_of(piece))));
        let want = total(&values);
        for sum in [sum_of(&values), one_by_one, merged] {
            prop_assert!(is_nearest(sum.value(), &want));
            prop_assert!(is_nearest(sum.mean(count), &(&want / whole(count))));
        }
    }

    #[test]
    fn what_is_left_after_everything_else_cancels_is_exact(
        values in lists(2500),
        left in doubles(0..=2046),
    ) {
        let mut sum = sum_of(&values);
        sum.add(left);
        values.iter().for_each(|value| sum.add(-value));
        prop_assert_eq!(sum.value().to_bits(), canonical(left).to_bits());
    }

    #[test]
    fn means_of_integers_are_rounded_once(total: i128, cut in 0..127u32, count in 1..u64::MAX) {
        let (total, count) = (total >> cut, (count >> (cut / 2)).max(1));
        prop_assert!(is_nearest(quotient(total, count), &(whole(total) / whole(count))));
    }

    #[test]
    fn statistics_match_their_definitions(xs in lists(7), ys in lists(7), piece in 1..4usize) {
        let pairs: Vec<(f64, f64)> = xs.into_iter().zip(ys).collect();
        let mut got = Comoments::default();
        for piece in pairs.chunks(piece).rev() {
            let mut part = Comoments::default();
            piece.iter().for_each(|&(x, y)| part.add(x, y));
            got.merge(&shipped(&part));
        }

        let mut at_once = Comoments::default();
        at_once.add_all(pairs.iter().map(|&(x, y)| [x, y]));
        prop_assert_eq!(statistics(&at_once), statistics(&got));

        let n = whole(pairs.len());
        let (xs, ys): (Vec<f64>, Vec<f64>) = pairs.iter().copied().unzip();
        let (mean_x, mean_y) = (total(&xs) / &n, total(&ys) / &n);
        let dx: Vec<_> = xs.iter().map(|&x| exact(x) - &mean_x).collect();
        let dy: Vec<_> = ys.iter().map(|&y| exact(y) - &mean_y).collect();
        let dot = |a: &[BigRational], b: &[BigRational]| -> BigRational {
            a.iter().zip(b).map(|(a, b)| a * b).sum()
        };
        let (sxx, syy, sxy) = (dot(&dx, &dx), dot(&dy, &dy), dot(&dx, &dy));

        prop_assert!(is_nearest(got.x().mean().unwrap(), &mean_x));
        prop_assert!(is_nearest(got.y().variance(Divisor::One).unwrap(), &syy));
        prop_assert!(is_nearest(got.covariance(Divisor::Population).unwrap(), &(&sxy / &n)));
        let deviation = got.x().deviation(Divisor::Population).unwrap();
        prop_assert!(is_nearest_under(deviation, &(&sxx / &n), signed_square));
        if sxx == whole(0) {
            prop_assert_eq!([got.slope(), got.intercept(), got.correlation()], [None; 3]);
            return Ok(());
        }
        let sample = got.x().variance(Divisor::Sample).unwrap();
        prop_assert!(is_nearest(sample, &(&sxx / (n - whole(1)))));
        let slope = &sxy / &sxx;
        prop_assert!(is_nearest(got.slope().unwrap(), &slope));
        prop_assert!(is_nearest(got.intercept().unwrap(), &(mean_y - slope * mean_x)));
        if syy != whole(0) {
            let spreads = sxx * syy;
            prop_assert!(is_nearest(got.r_squared().unwrap(), &(&sxy * &sxy / &spreads)));
            let square = signed_square(sxy) / spreads;
            prop_assert!(is_nearest_under(got.correlation().unwrap(), &square, signed_square));
        }
    }

    #[test]
    fn ranks_sort_as_doubles_do_with_nans_last(a: u64, b: u64, nan: bool) {
        let a = f64::from_bits(if nan { a | 0x7ff8 << 48 } else { a });
        let b = f64::from_bits(b);
        prop_assert_eq!(unrank(rank(a)).to_bits(), a.to_bits());
        prop_assert!(!(b < a || (a.is_nan() && !b.is_nan())) || rank(b) < rank(a));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_sketch_ignores_order_and_grouping(mut values in lists(8000), piece in 1..5000usize) {
        values.extend([f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY, -0.0]);
        let straight = sketch_of(&values);
        values.sort_by(f64::total_cmp);
        let mut merged = Sketch::default();
        values.chunks(piece).for_each(|piece| merged.merge(shipped(&sketch_of(piece))));
        for fraction in [0.0, 0.01, 0.333, 0.5, 0.99, 1.0] {
            let bits = |sketch: &Sketch| sketch.percentile(fraction).map(f64::to_bits);
            prop_assert_eq!(bits(&straight), bits(&merged));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// A value that is no decimal keeps a whole batch from being counted, so that it goes straight into buckets.
    #[test]
    fn counted_decimals_give_the_percentiles_of_their_buckets(
        digits in prop::collection::vec((any::<i32>(), any::<bool>()), 1..20_000),
        (shift, piece, steps) in (2..32, 1..5000usize, 0..4usize),
    ) {
        let steps = &[Step::Add(-12.3), Step::Absolute, Step::AtMost(50.0)][..steps];
        let reading = |(at, (digits, is_single)): (usize, (i32, bool))| {
            let decimal = f64::from(digits >> shift) / [1.0, 10.0, 100.0][at / piece % 3];
            if is_single { f64::from(decimal as f32) } else { decimal }
        };
        let values = Vec::from_iter(digits.into_iter().enumerate().map(reading));
        let (mut merged, mut states) = (sketch_of(&[f64::EPSILON]), Vec::new());
        let mut at_once = merged.clone();
        for some in values.chunks(piece) {
            let mut own = Sketch::default();
            own.add_after(steps, some);
            merged.merge(shipped(&own));
            states.push(postcard::to_stdvec(&own).unwrap());
        }
        for some in states.chunks(7) {
            at_once.merge_all(&encoded(some)).unwrap();
        }
        let results = Vec::from_iter(values.iter().map(|&it| Step::apply_all(steps, it)).chain([f64::EPSILON]));
        let rest = merged.clone().without(&sketch_of(&results[..1]));
        prop_assert!(rest.is_some() || results.len() > Sketch::BUCKETS);
        for (sketch, results) in [(Some(shipped(&merged)), &results[..]), (Some(shipped(&at_once)), &results[..]), (rest, &results[1..])] {
            let mut plain = Sketch::default();
            plain.add_all(results);
            for (sketch, fraction) in sketch.iter().cycle().zip([0.0, 0.01, 0.333, 0.5, 0.99, 1.0]) {
                let bits = |sketch: &Sketch| sketch.percentile(fraction).map(f64::to_bits);
                prop_assert_eq!(bits(sketch), bits(&plain));
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Large decimals that went through a float have several codes for one value.
    #[test]
    fn distinct_values_are_counted_once_in_whatever_form_they_come(
        digits in prop::collection::vec((any::<i32>(), any::<bool>()), 1..60_000),
        (shift, piece, base, has_others) in (2..32, 1..9000usize, 0..3usize, any::<bool>()),
    ) {
        let key = |(at, (digits, is_single)): (usize, (i32, bool))| {
            let digits = f64::from(digits >> shift) + [0.0, 1e5, 4e6][base];
            let decimal = digits / [1.0, 10.0, 100.0][at / piece % 3];
            match (has_others && at % 7_001 == 0, is_single) {
                (true, _) => at as i64,
                (_, true) => rank(f64::from(decimal as f32)),
                _ => rank(decimal),
            }
        };
        let keys = Vec::from_iter(digits.into_iter().enumerate().map(key));
        let (mut merged, mut at_once, mut states) = (Distinct::default(), Distinct::default(), Vec::new());
        for some in keys.chunks(piece).chain(keys.chunks(2 * piece).step_by(2)) {
            let mut own = Distinct::default();
            own.extend(some.iter().copied());
            merged.merge(shipped(&own));
            if !has_others {
                own = Distinct::default();
                some.chunks(500).for_each(|it| own.add_doubles(&Vec::from_iter(it.iter().copied().map(unrank))));
            }
            states.push(postcard::to_stdvec(&own).unwrap());
        }
        states.chunks(7).for_each(|some| at_once.merge_all(&encoded(some)));
        let expected = std::collections::BTreeSet::from_iter(keys).len();
        prop_assert_eq!([shipped(&merged).count(), merged.count(), at_once.count()], [expected; 3]);
    }
}

#[test]
fn a_value_inside_a_joined_bucket_can_be_taken_out_and_leaves_the_sketch_of_the_rest() {
    let mut values = Vec::from_iter((0..30_000).map(|it| f64::from(it * 7_919 % 20_011) / 10.0));
    let (mut sketch, mut taken) = (sketch_of(&values), 0);
    for _ in 0..100 {
        let gone = sketch_of(&[values.pop().unwrap()]);
        let (rest, plain) = (sketch.without(&gone), sketch_of(&values));
        let bytes = |sketch: &Sketch| postcard::to_stdvec(sketch).unwrap();
        assert!(rest.iter().all(|rest| bytes(rest) == bytes(&plain)));
        taken += usize::from(rest.is_some());
        sketch = rest.unwrap_or(plain);
    }
    assert!((50..100).contains(&taken), "{taken}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn sketches_of_any_shifts_merge_at_once_as_they_do_in_turn(
        parts in vec((vec(any::<u32>(), 0..6000), 0..30u32), 1..9),
    ) {
        let odd = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY];
        let (mut in_turn, mut at_once, mut states) = (Sketch::default(), Sketch::default(), Vec::new());
        for (words, shift) in parts {
            let value = |&it: &u32| odd.get(it as usize % 5000).copied().unwrap_or(f64::from(it >> shift).sqrt() - 99.1);
            let own = sketch_of(&Vec::from_iter(words.iter().map(value)));
            states.push(postcard::to_stdvec(&own).unwrap());
            in_turn.merge(own);
        }
        states.chunks(5).for_each(|some| at_once.merge_all(&encoded(some)).unwrap());
        let bits = |sketch: &Sketch| Vec::from_iter((0..=40).map(|it| sketch.percentile(f64::from(it) / 40.0).map(f64::to_bits)));
        prop_assert_eq!(bits(&at_once), bits(&in_turn));
    }
}

/// The percentile of some values by the definition of a sketch, worked out in the plainest way.
fn plain_percentile(values: &[f64], fraction: f64) -> f64 {
    let mut ranks = Vec::from_iter(values.iter().map(|&it| rank(it + 0.0)));
    ranks.sort_unstable();
    let buckets = |shift: u32| ranks.chunk_by(move |a, b| a >> shift == b >> shift);
    let shift = (0..).find(|&shift| buckets(shift).count() <= Sketch::BUCKETS).unwrap();
    let spread = |all: &[i64]| {
        let ([least, most], last) = ([all[0], all[all.len() - 1]].map(unrank), all.len() - 1);
        let before =
            move |at: usize| trefoil_exact::interpolate(least, most, at as f64 / last as f64);
        (0..last).map(before).chain([most])
    };
    let evened = Vec::from_iter(buckets(shift).flat_map(spread));
    let position = fraction * (evened.len() - 1) as f64;
    let [below, above] = [position.floor(), position.ceil()].map(|at| evened[at as usize]);
    trefoil_exact::interpolate(below, above, position.fract())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    /// Values may be spread evenly, lie in clusters, crowd around zero, or have either sign.
    #[test]
    fn many_values_at_once_get_the_buckets_that_a_sort_would_give_them(
        words in vec(any::<i32>(), 2_000..20_000),
        (shape, fineness, piece) in (0..6, 0..22, 1_000..20_000usize),
    ) {
        let value = |&word: &i32| {
            let (coarse, fine) = (f64::from(word >> 22), f64::from(word >> fineness));
            match shape {
                0 => fine / 10.0,
                1 => fine.abs().sqrt(),
                2 => 1e3 * coarse + f64::from(word & 63) / 100.0,
                3 => (fine / 1e3).powi(5),
                4 => 50.0 + fine * f64::EPSILON * 32.0,
                _ => f64::from((fine / 7.0) as f32).max(0.0),
            }
        };
        let values = Vec::from_iter(words.iter().map(value));
        let (mut whole, mut merged) = (Sketch::default(), Sketch::default());
        whole.add_all(&values);
        let state = |some: &[f64]| {
            let mut own = Sketch::default();
            own.add_all(some);
            postcard::to_stdvec(&own).unwrap()
        };
        merged.merge_all(&encoded(&Vec::from_iter(values.chunks(piece / 4).map(state)))).unwrap();
        for fraction in [0.0, 0.003, 0.25, 0.5, 0.501, 0.9, 1.0] {
            let expected = Some(plain_percentile(&values, fraction).to_bits());
            let found = [&whole, &merged].map(|it| it.percentile(fraction).map(f64::to_bits));
            prop_assert_eq!(found, [expected; 2]);
        }
    }

    /// The mean of a few readings is often a tie, or very near one.
    #[test]
    fn means_of_a_few_readings_are_rounded_once(
        cells in vec(vec((-9_999..9_999, 0..12), 0..13), 1..200),
    ) {
        let reading = |&(digits, form): &(i32, i32)| match (f64::from(digits) / 100.0, form) {
            (decimal, 0) => decimal * 1e-40,
            (decimal, 1) => f64::from(decimal as f32),
            (decimal, _) => decimal,
        };
        let cells = Vec::from_iter(cells.iter().map(|it| Vec::from_iter(it.iter().map(reading))));
        let sums = Vec::from_iter(cells.iter().map(|it| sum_of(it)));
        let counts = Vec::from_iter(cells.iter().map(|it| it.len() as u64));
        let means = Sum::means(&sums, &Vec::from_iter(0..sums.len()), &counts);
        for ((values, sum), mean) in cells.iter().zip(&sums).zip(means).filter(|it| !it.0.0.is_empty()) {
            let count = values.len() as u64;
            prop_assert!(is_nearest(mean, &(total(values) / whole(count))));
            prop_assert_eq!(mean.to_bits(), sum.mean(count).to_bits());
        }
    }
}

#[test]
fn counts_that_would_overflow_a_word_are_merged_all_the_same() {
    let mut sketch = sketch_of(&[1.5, 2.5, 2.5]);
    sketch.tidy();
    (0..30).for_each(|_| sketch.merge(sketch.clone()));
    let (states, mut merged) = (vec![postcard::to_stdvec(&sketch).unwrap(); 2], Sketch::default());
    merged.merge_all(&encoded(&states)).unwrap();
    assert_eq!([0.33, 0.34].map(|it| merged.percentile(it)), [Some(1.5), Some(2.5)]);
}

#[test]
fn distinct_doubles_have_one_zero_and_one_nan_and_agree_with_their_codes() {
    let mut set = Distinct::default();
    set.add_doubles(&[-0.0, f64::NAN, -f64::NAN, -1.5]);
    set.add_doubles(&[0.0, -1.5, 0.1f32.into()]);
    // These are -1.5, 0.1 as a float, and 0.1.
    set.add_codes(2, &[-300, 21, 20]);
    assert_eq!(shipped(&set).count(), 5);
}

fn encoded<'a, T: serde::Deserialize<'a>>(states: &'a [Vec<u8>]) -> Vec<T> {
    states.iter().map(|it| postcard::from_bytes(it).unwrap()).collect()
}

fn sketch_of(values: &[f64]) -> Sketch {
    let mut sketch = Sketch::default();
    values.iter().for_each(|&value| sketch.add(value));
    sketch
}

#[test]
fn a_sketch_is_close_whether_the_range_is_narrow_or_wide() {
    let narrow: fn(f64) -> f64 = |x| 49.9 + 0.2 * x * x;
    for (curve, tolerance) in [(narrow, 1e-5), (|x| (20.0 * x).exp(), 1e-2)] {
        let values: Vec<f64> = (0..=100_000).map(|i| curve(f64::from(i) / 1e5)).collect();
        let sketch = sketch_of(&values);
        assert!(sketch.heap_bytes() <= 128 << 10);
        for fraction in [0.0, 0.001, 0.25, 0.5, 0.99, 1.0] {
            let error = sketch.percentile(fraction).unwrap() / curve(fraction) - 1.0;
            assert!(error.abs() < tolerance, "{fraction}: {error}");
        }
    }
}

#[test]
fn sums_at_the_edges_have_one_outcome() {
    let (max, inf, half) = (f64::MAX, f64::INFINITY, f64::EPSILON / 2.0);
    let cases: [(&[f64], f64); 9] = [
        (&[1e100, 1.0, -1e100], 1.0),
        (&[-0.0, -0.0], 0.0),
        (&[max, max, -max], max),
        (&[max, max], inf),
        (&[max, max, -inf], -inf),
        (&[inf, 1.0, -inf], f64::NAN),
        (&[-f64::NAN, inf], f64::NAN),
        (&[1.0, half], 1.0),
        (&[1.0, half, 5e-324], 1.0 + f64::EPSILON),
    ];
    for (values, want) in cases {
        let padded = [values, &[0.0; 64]].concat();
        let reversed: Vec<f64> = values.iter().rev().copied().collect();
        for values in [values, &padded, &reversed] {
            assert_eq!(sum_of(values).value().to_bits(), want.to_bits(), "{values:?}");
        }
    }
    assert_eq!(sum_of(&[max, max]).mean(2), max);
}

#[test]
fn a_sum_of_a_million_readings_stays_off_the_heap() {
    let mut sum = Sum::default();
    (0..1_000_000u64).for_each(|i| sum.add((i * 7919 % 500_000) as f64 / 100.0));
    assert_eq!((size_of::<Sum>(), sum.heap_bytes()), (24, 0));
}

#[test]
fn integers_beyond_a_doubles_precision_keep_their_spread() {
    let mut moments = Moments::default();
    [i64::MAX - 2, i64::MAX - 1, i64::MAX].into_iter().for_each(|x| moments.add(x));
    assert_eq!(moments.variance(Divisor::Sample), Some(1.0));
}

#[test]
fn too_few_values_give_nothing_and_an_infinity_gives_nan() {
    let mut moments = Moments::default();
    assert_eq!(moments.variance(Divisor::Population), None);
    moments.add(f64::INFINITY);
    assert_eq!(moments.variance(Divisor::Sample), None);
    assert_eq!(moments.mean(), Some(f64::INFINITY));
    assert!(moments.deviation(Divisor::Population).unwrap().is_nan());
}

/// Random values never come near the bounds of a block, since their remainders mostly cancel.
#[test]
fn a_full_block_whose_parts_all_push_one_way_loses_no_bit() {
    for (large, cut, small) in
        (0..5).flat_map(|l| (34..46).flat_map(move |c| (24..40).map(move |s| (l, c, s))))
    {
        // Just under a power of two, and just short of half-way between two points of a grid.
        let large = 2f64.powi(large) - 2f64.powi(-cut) - 2f64.powi(-48);
        let mut values = vec![large; 1024];
        values[0] = 1.0;
        values[1] = (1.0 + f64::EPSILON) * 2f64.powi(-small);
        values[2] = large - 2f64.powi(1 - cut);
        let mut sum = sum_of(&values);
        values.iter().for_each(|value| sum.add(-value));
        assert_eq!(sum.value(), 0.0, "{large} with 2^-{small}");
    }
}
