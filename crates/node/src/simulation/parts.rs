//! The usual storms and recoveries, with writes that come in parts.
//!
//! The parts only claim to be large. So replicas take turns at them, and flush, crash and are copied between them,
//! and leaders hold writers back, all without the memory or the time. The first parts of a write set the register
//! to nonsense, a later one sets it right, and the last leaves the receipt. The checker thus sees a part that
//! shows alone, is lost, or is applied again.

use std::process::Command;
use std::sync::Arc;

use arrow::array::Int64Array;
use bytes::Bytes;
use trefoil_model::{Gathered, Rows};

use super::weather::any;
use super::{endure_some, recoveries};

/// Set in a process whose seed is to be such a storm.
const WANTED: &str = "TREFOIL_SIMULATED_PARTS";
const SEEDS: std::ops::Range<u64> = 0..16;
const NONSENSE: i64 = -1;

pub fn are_wanted() -> bool {
    std::env::var_os(WANTED).is_some()
}

/// Takes a receipt and a register for each partition, in turn.
pub fn gather(rows: Rows) -> Gathered {
    if !are_wanted() || rand::random_bool(0.3) {
        return rows.into();
    }
    let mut gathered = Gathered::default();
    for at in (0..rows.len()).step_by(2) {
        let (receipt, register) = (rows.slice(at..at + 1), rows.slice(at + 1..at + 2));
        let mut nonsense = register.clone();
        nonsense.values[0] = Arc::new(Int64Array::from(vec![NONSENSE]));
        for part in std::iter::repeat_n(&nonsense, any(&[0, 1, 4])).chain([&register, &receipt]) {
            gathered.push(part).expect("it is small");
        }
    }

    // A part is its hash, its decoded size and its bytes.
    let parts = postcard::to_stdvec(&gathered.earlier).expect("it is plain data");
    let mut parts: Vec<(u64, usize, Bytes)> = postcard::from_bytes(&parts).expect("so it is");
    parts.iter_mut().for_each(|part| part.1 = any(&[1 << 20, 5 << 20, 16 << 20]));
    let parts = postcard::to_stdvec(&parts).expect("it is plain data");
    gathered.earlier = postcard::from_bytes(&parts).expect("they are still parts");
    gathered
}

fn endure_with(prepare: fn(&mut Command)) {
    endure_some(SEEDS, prepare, &["writes saved", "views within a write"]);
}

#[test]
fn a_write_in_parts_is_all_or_nothing_in_every_storm() {
    endure_with(|command| _ = command.env(WANTED, "1"));
}

#[test]
fn a_write_in_parts_is_all_or_nothing_across_recoveries() {
    endure_with(|command| _ = command.env(WANTED, "1").env(recoveries::WANTED, "1"));
}
