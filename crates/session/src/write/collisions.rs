//! Finds the points that only rounding to microseconds gives one key.
//!
//! A row keeps no nanoseconds, so this is exact only within a write. But a source sends its points in order, so
//! a point of a later write can collide only with the last of its series. The node remembers those.

use std::hash::{BuildHasher, Hasher};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::quality::FixedState;
use trefoil_model::{Error, ErrorKind, Rows, TableId};

/// A [`Trace::bits`] for each series, unless another that has the same place has been written since.
static LAST_POINTS: [AtomicU64; 1 << 18] = [const { AtomicU64::new(0) }; _];

/// What is kept of a point until it is saved.
#[derive(Clone, Copy)]
pub(super) struct Trace {
    time: i64,
    /// A hash of its table and its tags.
    series: u64,
    /// Its place in its write.
    number: u32,
    /// What was rounded off its time.
    nanoseconds: i16,
}

impl Trace {
    /// For a point that has been saved.
    pub fn remember(self) {
        self.last_of_series().store(self.bits(), Relaxed);
    }

    fn collides_with_last(self) -> bool {
        (1..1 << i16::BITS).contains(&(self.last_of_series().load(Relaxed) ^ self.bits()))
    }

    fn last_of_series(self) -> &'static AtomicU64 {
        &LAST_POINTS[self.series as usize % LAST_POINTS.len()]
    }

    fn key(self) -> (i64, u64) {
        (self.time, self.series)
    }

    /// 48 bits of a hash of its key, and then its nanoseconds.
    fn bits(self) -> u64 {
        FixedState::default().hash_one(self.key()) << i16::BITS | u64::from(self.nanoseconds as u16)
    }
}

/// Makes the trace of one of `rows`, given also its number and its nanoseconds.
pub(super) fn tracer(table: TableId, rows: &Rows) -> impl Fn(usize, usize, i16) -> Trace {
    let state = FixedState::with_seed(FixedState::default().hash_one(table));
    let hashes = Vec::from_iter(
        rows.tags
            .iter()
            .map(|tag| Vec::from_iter(tag.dictionary.iter().map(|value| state.hash_one(value)))),
    );
    move |row, number, nanoseconds| {
        let mut series = state.build_hasher();
        for (tag, hashes) in rows.tags.iter().zip(&hashes) {
            series.write_u64(hashes[tag.codes[row] as usize]);
        }
        Trace { time: rows.times[row], series: series.finish(), number: number as u32, nanoseconds }
    }
}

/// Removes each point that collides with an earlier one, and leaves the rest in the order of their times. It tells
/// `report` its number and, if that is of this write, the other's.
pub(super) fn sift(traces: &mut Vec<Trace>, mut report: impl FnMut(usize, Option<usize>)) {
    traces.sort_unstable_by_key(|it| (it.key(), it.number));
    let mut first = None::<Trace>;
    traces.retain(|&trace| {
        first.take_if(|it| it.key() != trace.key());
        let other = match first {
            Some(it) if it.nanoseconds != trace.nanoseconds => Some(it.number as usize),
            None if trace.collides_with_last() => None,
            _ => {
                first.get_or_insert(trace);
                return true;
            }
        };
        report(trace.number as usize, other);
        false
    });
}

/// The error for a point that collides with that at another place, or else with one of an earlier write.
pub(super) fn collision_with(place: Option<String>) -> Error {
    let other = place.unwrap_or("a point of an earlier request".into());
    ErrorKind::BadData
        .error(format!("it has the tags of {other}, and another time within the same microsecond"))
        .with_hint(
            "Times are kept in microseconds. Give such points one time to merge them, or a tag \
             that tells them apart.",
        )
}
