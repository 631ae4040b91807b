use std::sync::Arc;

use arrow::array::{ArrayRef, Float32Array, Float64Array, Int16Array, Int64Array, new_null_array};
use arrow::datatypes::DataType;
use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::{EncodedRows, Keys, Rows, Tag, TagColumn};

const SENSORS: u32 = 40;

fn chance(of: impl IntoIterator<Item = u64>) -> u64 {
    xxh3_64(&Vec::from_iter(of.into_iter().flat_map(u64::to_le_bytes)))
}

/// The time, the machine and the sensor of each row. Some are lost, and some are corrected or sent again.
fn keys(seed: u64, (seconds, machines): (u64, u32), is_ordered: bool) -> Vec<(i64, u32, u32)> {
    let mut rows = Vec::new();
    for second in 0..seconds {
        for machine in 0..machines {
            let draw = |what: u64| chance([seed, second, machine.into(), what]);
            let time = (second - u64::from(second > 0 && draw(100).is_multiple_of(9))) as i64;
            if draw(101).is_multiple_of(30) {
                rows.push((time - 1, draw(102) as u32 % machines, draw(103) as u32 % SENSORS));
            }
            let sensors = (0..SENSORS).map(|at| if is_ordered { at } else { at * 7 % SENSORS });
            let sensors = sensors.filter(|&sensor| draw(sensor.into()) % 20 > 0);
            rows.extend(sensors.map(|sensor| (time, machine, sensor)));
        }
    }
    rows
}

fn rows(keys: &[(i64, u32, u32)], values: Vec<ArrayRef>) -> Rows {
    let machines = keys.iter().map(|it| it.1).max().unwrap() + 1;
    let machines = TagColumn {
        dictionary: (0..machines).map(|it| Tag::Integer(it.into())).collect(),
        codes: keys.iter().map(|it| it.1).collect(),
    };
    let sensors = TagColumn {
        dictionary: (0..SENSORS).map(|it| format!("sensor {it}").as_str().into()).collect(),
        codes: keys.iter().map(|it| it.2).collect(),
    };
    let times = Vec::from_iter(keys.iter().map(|it| it.0));
    Rows::new(Keys::new(&times, vec![machines, sensors]), values)
}

/// A level for each series and a little noise, to as many decimals as its sensor has. Every other machine sends floats.
fn reading((time, machine, sensor): (i64, u32, u32)) -> f64 {
    let level = chance([machine.into(), sensor.into()]) % 900;
    let noise = chance([time as u64, machine.into(), sensor.into()]) % 8;
    let value = (level + noise) as f64 / [1.0, 10.0, 100.0][sensor as usize % 3];
    if machine % 2 == 1 { f64::from(value as f32) } else { value }
}

fn readings(keys: &[(i64, u32, u32)]) -> Rows {
    rows(keys, vec![Arc::new(Float64Array::from_iter_values(keys.iter().copied().map(reading)))])
}

proptest! {
    #[test]
    fn rows_come_back_in_order_and_bit_for_bit(
        seed: u64,
        shape in (1..5u64, 8..70u32),
        is_ordered: bool,
        odd in prop::collection::vec(prop_oneof![
            any::<u64>().prop_map(f64::from_bits),
            any::<u64>().prop_map(|bits| f64::from_bits(bits | 0x7ff << 52)),
            any::<f32>().prop_map(f64::from),
            prop::sample::select(vec![-0.0, f64::INFINITY, 3e9 + 0.1, 1e300, 0.000_001, -5e15]),
        ], 0..6),
    ) {
        let keys = keys(seed, shape, is_ordered);
        let mut doubles = Vec::from_iter(keys.iter().copied().map(reading));
        (0..).zip(odd).for_each(|(at, it)| doubles[chance([seed, at]) as usize % keys.len()] = it);
        // Each sensor's integers have another width.
        let bits = || (0..).zip(&keys).map(|(at, key)| chance([at]) as i64 >> ((key.2 + seed as u32 % 64) % 64));
        let sent = rows(&keys, vec![
            Arc::new(Float64Array::from(doubles)),
            new_null_array(&DataType::Utf8View, keys.len()),
            Arc::new(Int64Array::from_iter_values(bits())),
            Arc::new(Int16Array::from_iter_values(bits().map(|it| it as i16))),
            Arc::new(Float32Array::from_iter_values(bits().map(|it| f32::from_bits(it as u32)))),
        ]);
        let encoded = sent.encode().unwrap();
        prop_assert_eq!(&encoded.decode().unwrap(), &sent);
        prop_assert_eq!(encoded.keys_and_rule().unwrap().0, sent.keys.clone());

        let sheets = encoded.sheets();
        prop_assume!(sheets.is_some());
        let sheets = sheets.unwrap();
        let picked = Vec::from_iter((0..sheets.bursts()).filter(|&it| chance([it as u64]).is_multiple_of(3)));
        let mut expected = Vec::new();
        for &burst in &picked {
            let mut own = Vec::from_iter(sent.keys.rows_of(burst).map(|row| row as u32));
            if !sheets.burst(burst).is_loose {
                own.sort_by_key(|&row| keys[row as usize].2);
            }
            expected.extend(own);
        }
        prop_assume!(!picked.is_empty() && picked.len() < sheets.bursts());
        let (some, expected) = (sheets.read(&picked, |_| {}).unwrap(), sent.select(expected));
        prop_assert_eq!(some.keys.hashes(), expected.keys.hashes());
        prop_assert_eq!(some.values, expected.values);
    }
}

#[test]
fn readings_take_under_two_bytes_and_a_run_of_them_about_one() {
    for (seconds, most) in [(1, 2.0), (30, 1.3)] {
        let keys = Vec::from_iter(
            keys(1, (seconds, 100), true)
                .chunk_by(|a, b| a.1 == b.1)
                .filter(|it| it.len() > 1)
                .flatten()
                .copied(),
        );
        let bytes = readings(&keys).encode().unwrap().size() as f64 / keys.len() as f64;
        assert!(bytes < most, "{bytes} bytes a row in {seconds} s");
    }
}

#[test]
fn a_key_that_comes_twice_in_a_burst_keeps_both_rows() {
    let mut keys = keys(2, (1, 20), true);
    keys.insert(300, keys[300]);
    let sent = rows(&keys, vec![Arc::new(Int64Array::from_iter_values(0..keys.len() as i64))]);
    assert_eq!(sent.encode().unwrap().decode().unwrap(), sent);
}

#[test]
fn fuzz_sheets() {
    let valid = [true, false].map(|it| readings(&keys(3, (2, 9), it)).encode().unwrap());
    assert!(valid.iter().all(|it| it.sheets().is_some()));
    trefoil_fuzz::Fuzzer::new(30_000)
        .run(&valid.map(EncodedRows::into_bytes), |_, bytes| EncodedRows::of_bytes(bytes).decode());
}
