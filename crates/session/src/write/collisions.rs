//! Finds the points of one write that only rounding to microseconds gives one key.
//!
//! Those that [collide](trefoil_model::Rounded) with a stored row are found by the replicas.

use std::hash::{BuildHasher, Hasher};

use foldhash::quality::FixedState;
use trefoil_model::{Error, ErrorKind, Rows};

/// What is kept of a point until its write is checked.
#[derive(Clone, Copy)]
pub(super) struct Trace {
    /// Its time, and a hash of its tags.
    pub key: (i64, u64),
    /// Its place in its write.
    number: u32,
    /// What was rounded off its time.
    nanoseconds: i32,
}

impl Trace {
    /// The same with a mark that no other point has.
    pub fn apart(self) -> Self {
        Self { nanoseconds: self.number as i32, ..self }
    }
}

/// Makes the trace of one of `rows`, given also its number and its nanoseconds.
pub(super) fn tracer(rows: &Rows) -> impl Fn(usize, usize, i16) -> Trace {
    let state = FixedState::default();
    let hashes = Vec::from_iter(
        rows.keys
            .tags
            .iter()
            .map(|tag| Vec::from_iter(tag.dictionary.iter().map(|value| state.hash_one(value)))),
    );
    move |row, number, nanoseconds| {
        let (mut series, burst) = (state.build_hasher(), rows.keys.burst_of(row));
        for (tag, hashes) in hashes.iter().enumerate() {
            series.write_u64(hashes[rows.keys.code(tag, (burst, row)) as usize]);
        }
        Trace {
            key: (rows.keys.times[burst], series.finish()),
            number: number as u32,
            nanoseconds: nanoseconds.into(),
        }
    }
}

/// Tells `report` the number of each point that collides with an earlier one, and the number of that.
pub(super) fn find(mut traces: Vec<Trace>, mut report: impl FnMut(usize, usize)) {
    traces.sort_unstable_by_key(|it| (it.key, it.number));
    for of_key in traces.chunk_by(|a, b| a.key == b.key) {
        for other in of_key.iter().filter(|it| it.nanoseconds != of_key[0].nanoseconds) {
            report(other.number as usize, of_key[0].number as usize);
        }
    }
}

/// The same, but only of the points that would change a value which one with another mark has given.
pub(super) fn find_changes(
    mut traces: Vec<Trace>,
    rows: &Rows,
    mut report: impl FnMut(usize, usize),
) {
    traces.sort_unstable_by_key(|it| (it.key, it.number));
    let value = |column: usize, of: Trace| rows.values[column].slice(of.number as usize, 1);
    let is_mixed = |all: &&[Trace]| all.iter().any(|it| it.nanoseconds != all[0].nanoseconds);
    for of_key in traces.chunk_by(|a, b| a.key == b.key).filter(is_mixed) {
        // For each column, up to two points with different marks that have given its value.
        let mut givers = vec![[None::<Trace>; 2]; rows.values.len()];
        for &point in of_key {
            let is_other = |it: &Trace| it.nanoseconds != point.nanoseconds;
            let given =
                (0..givers.len()).filter(|&at| rows.values[at].is_valid(point.number as usize));
            let others = Vec::from_iter(
                given.map(|at| (at, givers[at].into_iter().flatten().find(is_other))),
            );
            let changed = |&(at, other): &(usize, Option<Trace>)| {
                other.filter(|it| value(at, *it) != value(at, point))
            };
            match others.iter().find_map(changed) {
                Some(other) => report(point.number as usize, other.number as usize),
                None => {
                    others.into_iter().for_each(|(at, other)| givers[at] = [other, Some(point)])
                }
            }
        }
    }
}

/// The error for a point that collides with the one at another place.
pub(super) fn collision_with(other: &str) -> Error {
    ErrorKind::BadData
        .error(format!("it has the tags of {other}, and another time within the same microsecond"))
        .with_hint(
            "Times are kept in microseconds. Give such points one time to merge them, or a tag \
             that tells them apart.",
        )
}

/// The error for a point that collides with a stored row.
pub(super) fn collision_with_stored() -> Error {
    ErrorKind::BadData
        .error(
            "its time rounds to that of a stored row with its tags and other values (to correct \
             that row, write at its stored time, in whole microseconds)",
        )
        .with_hint("Times are kept in microseconds. To keep both, add a tag that tells them apart.")
}
