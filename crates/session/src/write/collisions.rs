//! Finds the points of line protocol that only rounding to microseconds gives one key.
//!
//! A row keeps no nanoseconds, so this is exact only within a request. But a source sends its points in order, so
//! a point of a later request can collide only with the last of its series. The node remembers those.

use std::hash::{BuildHasher, Hasher};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::quality::FixedState;
use trefoil_model::{Error, ErrorKind, Rows, TableId};

/// A [`Trace`] for each series, unless another that has the same place has been written since.
static LAST_POINTS: [AtomicU64; 1 << 18] = [const { AtomicU64::new(0) }; _];

/// Where a row came from.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub line: u32,
    /// What was rounded off its time.
    pub nanoseconds: i16,
    pub is_refused: bool,
}

/// What is remembered of a point.
#[derive(Clone, Copy)]
pub(super) struct Trace {
    place: u32,
    /// 48 bits of a hash of its key, and then its nanoseconds.
    bits: u64,
}

impl Trace {
    /// For a point that has been saved.
    pub fn remember(self) {
        LAST_POINTS[self.place as usize].store(self.bits, Relaxed);
    }

    fn collides(self) -> bool {
        (1..1 << i16::BITS).contains(&(LAST_POINTS[self.place as usize].load(Relaxed) ^ self.bits))
    }
}

pub(super) fn good_rows(origins: &[Origin]) -> Vec<u32> {
    (0..).zip(origins).filter(|(_, origin)| !origin.is_refused).map(|(row, _)| row).collect()
}

/// Refuses each point that collides with an earlier one. It tells `report` its line and, if that is of this
/// request, the other's. Returns the traces of the rest.
pub(super) fn refuse(
    (table, rows): (TableId, &Rows),
    origins: &mut [Origin],
    mut report: impl FnMut(u32, Option<u32>),
) -> Vec<Trace> {
    let mut refuse = |origin: &mut Origin, other| {
        origin.is_refused = true;
        report(origin.line, other);
    };
    let trace = tracer(table, rows);
    for (row, origin) in origins.iter_mut().enumerate() {
        if !origin.is_refused && trace(row, origin).collides() {
            refuse(origin, None);
        }
    }

    if origins.iter().any(|origin| origin.nanoseconds != origins[0].nanoseconds) {
        let tags = |row: u32| rows.tags.iter().map(move |tag| tag.codes[row as usize]);
        let by_key = |&a: &u32, &b: &u32| {
            rows.times[a as usize].cmp(&rows.times[b as usize]).then_with(|| tags(a).cmp(tags(b)))
        };
        let mut sorted = good_rows(origins);
        sorted.sort_by(by_key);
        for of_one_key in sorted.chunk_by(|a, b| by_key(a, b).is_eq()) {
            let first = origins[of_one_key[0] as usize];
            for &row in of_one_key {
                if origins[row as usize].nanoseconds != first.nanoseconds {
                    refuse(&mut origins[row as usize], Some(first.line));
                }
            }
        }
    }
    let good = origins.iter().enumerate().filter(|(_, origin)| !origin.is_refused);
    good.map(|(row, origin)| trace(row, origin)).collect()
}

fn tracer(table: TableId, rows: &Rows) -> impl Fn(usize, &Origin) -> Trace {
    let state = FixedState::with_seed(FixedState::default().hash_one(table));
    let hashes = Vec::from_iter(
        rows.tags
            .iter()
            .map(|tag| Vec::from_iter(tag.dictionary.iter().map(|value| state.hash_one(value)))),
    );
    move |row, origin| {
        let mut series = state.build_hasher();
        for (tag, hashes) in rows.tags.iter().zip(&hashes) {
            series.write_u64(hashes[tag.codes[row] as usize]);
        }
        let key = state.hash_one((series.finish(), rows.times[row]));
        let place = (series.finish() % LAST_POINTS.len() as u64) as u32;
        Trace { place, bits: key << i16::BITS | u64::from(origin.nanoseconds as u16) }
    }
}

/// The error for a point that collides with that of another line, or else of an earlier request.
pub(super) fn collision_with(line: Option<u32>) -> Error {
    let other = line.map_or("a point of an earlier request".into(), |line| format!("line {line}"));
    ErrorKind::BadData
        .error(format!("it has the tags of {other}, and another time within the same microsecond"))
        .with_hint(
            "Times are kept in microseconds. Give such points one time to merge them, or a tag \
             that tells them apart.",
        )
}
