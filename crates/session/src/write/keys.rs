//! Tells rows apart by their keys.

use std::hash::{BuildHasher, Hash, Hasher};

use trefoil_model::Rows;

/// Long enough that two keys never share one.
pub(super) type KeyHash = [u64; 2];

/// The hash of the key of the row at a [place](trefoil_model::Keys::rows).
pub(super) fn key_hash(rows: &Rows, place: (usize, usize)) -> KeyHash {
    [1, 2].map(|seed| {
        let mut hasher = foldhash::quality::FixedState::with_seed(seed).build_hasher();
        rows.keys.times[place.0].hash(&mut hasher);
        (0..rows.keys.tags.len()).for_each(|tag| rows.keys.tag(tag, place).hash(&mut hasher));
        hasher.finish()
    })
}

/// The rows at the places that pass a test.
pub(super) fn only(rows: &Rows, mut test: impl FnMut((usize, usize)) -> bool) -> Rows {
    let picked = Vec::from_iter(rows.keys.rows().filter(|&it| test(it)).map(|it| it.1 as u32));
    if picked.len() == rows.len() { rows.clone() } else { rows.select(picked) }
}
