//! The rows that are in no segment yet, in chunks that never change.
//!
//! A source sends one reading of each of its series at a time. Such rows are [seated](seating) in a [`Frame`], a
//! matrix with a cell for each series of the source's [`Roster`]. A series has the same slot in one frame after
//! another, so neither a query nor a flush has to find or sort its rows. All other rows are in a [`List`].

mod frame;
mod list;
mod roster;
mod runs;
mod seating;
mod stretches;
mod strips;

use std::ops::Range;
use std::sync::Arc;

pub use frame::{Frame, Times};
use list::{Instant, List};
pub use roster::{Roster, VACANT};
pub use runs::read_runs;
pub use seating::Seating;
pub use strips::{FrameReader, take_frames};
use trefoil_exact::Digest;
use trefoil_kernels::bitset::BitSet;
use trefoil_model::{Result, Stamp, TimeRange};

use crate::predicate::Predicate;
use crate::replacements::{Absorber, WithReplacements};
use crate::rowset::{RowSet, Visibility, range_of, runs};
use crate::series::Dictionary;
use crate::value_column::{ValueColumn, find, remove_at};

/// The memtable's block: a frame, or a list of at most a block's worth of rows from one write or a few small ones.
pub struct Chunk {
    pub time: TimeRange,
    /// The digest of all the rows, replaced or not.
    pub digest: Digest,
    /// No series that it has is below the first or above the second.
    series: [u32; 2],
    /// The code of each tag that is the same in every row. A write tends to come from one source,
    /// so this spares most scans most chunks.
    shared_codes: Arc<[Option<u32>]>,
    keys: Keys,
    /// By a frame's slot, or by a list's row. It may lack those that are null in all its rows.
    values: Vec<ValueColumn>,
    rows: usize,
    bytes: usize,
}

enum Keys {
    Frame(Frame),
    List(List),
}

impl Chunk {
    /// A list of at least one row, all written at `stamp`.
    pub fn new(rows: RowSet, stamp: Stamp, dictionary: &Dictionary) -> Self {
        let (digest, shared_codes) =
            (rows.digest(dictionary), dictionary.read().shared_codes(&rows.series));
        let list = List::new(&rows, runs(&rows.times).map(|it| (it, Visibility::starting(stamp))));
        Self::of_list(list, rows, digest, shared_codes)
    }

    fn of_list(list: List, rows: RowSet, digest: Digest, shared_codes: Vec<Option<u32>>) -> Self {
        Self {
            time: range_of(list.instants().map(|(instant, ..)| instant.time)),
            digest,
            series: list.ends(),
            shared_codes: shared_codes.into(),
            bytes: list.bytes() + bytes_of(&rows.values),
            keys: Keys::List(list),
            rows: rows.len(),
            values: rows.values,
        }
    }

    /// The first frame of a roster counts the memory of that too.
    fn of_frame(frame: Frame, values: Vec<ValueColumn>, digest: Digest, is_first: bool) -> Self {
        let roster = &frame.roster;
        Self {
            time: frame.times.range(),
            digest,
            series: roster.ends(),
            shared_codes: Arc::clone(&roster.shared_codes),
            bytes: frame.bytes() + bytes_of(&values) + if is_first { roster.bytes() } else { 0 },
            rows: frame.rows_of_lines.iter().sum::<u32>() as usize,
            keys: Keys::Frame(frame),
            values,
        }
    }

    /// Its rows.
    pub fn len(&self) -> usize {
        self.rows
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn text_bytes(&self) -> usize {
        self.values.iter().map(ValueColumn::text_bytes).sum()
    }

    /// Nothing if it is a list.
    #[inline]
    pub fn frame(&self) -> Option<&Frame> {
        match &self.keys {
            Keys::Frame(frame) => Some(frame),
            Keys::List(_) => None,
        }
    }

    /// One of the table's values, unless it is null in all the rows. A frame has zero in a slot without a row.
    #[inline]
    pub fn column(&self, value: usize) -> Option<&ValueColumn> {
        find(&self.values, value)
    }

    /// Gives `visit` boxes around all its rows: some time, and the series from one to another.
    pub fn for_each_box(&self, mut visit: impl FnMut(TimeRange, [u32; 2])) {
        match &self.keys {
            Keys::Frame(_) => visit(self.time, self.series),
            Keys::List(list) => list.instants().for_each(|(instant, _, stretches)| {
                visit(range_of([instant.time]), stretches::ends(stretches));
            }),
        }
    }

    /// Its times, each with how many rows have it. One may come many times.
    pub fn counts(&self) -> Vec<(i64, usize)> {
        match &self.keys {
            Keys::Frame(Frame { times: Times::Same(time), .. }) => vec![(*time, self.rows)],
            Keys::Frame(frame) => {
                frame.lines_in(self.time).map(|(_, time, rows)| (time, rows as usize)).collect()
            }
            Keys::List(list) => {
                list.instants().map(|(it, rows, _)| (it.time, rows.len())).collect()
            }
        }
    }
}

fn bytes_of(values: &[ValueColumn]) -> usize {
    values.iter().map(|cells| size_of_val(&*cells.bits) + cells.text_bytes()).sum()
}

/// Gives `visit` the series that have rows in `time`, some of them many times over.
pub fn for_each_series(
    chunks: &[&WithReplacements<Chunk>],
    time: TimeRange,
    mut visit: impl FnMut(Range<usize>),
) {
    let mut frames = Vec::new();
    for chunk in chunks {
        match &chunk.data.keys {
            Keys::Frame(frame) => frames.push((frame, chunk.time)),
            Keys::List(list) => {
                let in_time = list.instants().filter(|(instant, ..)| time.contains(instant.time));
                let stretches = in_time.flat_map(|(.., stretches)| stretches);
                stretches.for_each(|&(first, len)| visit(first as usize..(first + len) as usize));
            }
        }
    }
    frames.sort_by_key(|(frame, _)| frame.roster.id);
    for alike in frames.chunk_by(|(a, _), (b, _)| Arc::ptr_eq(&a.roster, &b.roster)) {
        let mut present = BitSet::default();
        for &(frame, own) in alike {
            match time.intersect(own) == own {
                true => present.add_all(&frame.present),
                false => frame.slots(None, time).into_iter().for_each(|slot| present.insert(slot)),
            }
        }
        let ids = present.iter().map(|slot| alike[0].0.roster.series[slot as usize] as usize);
        ids.for_each(|id| visit(id..id + 1));
    }
}

impl WithReplacements<Chunk> {
    /// Whether any row might pass.
    pub fn may_match(&self, predicate: &Predicate) -> bool {
        self.time.overlaps(predicate.time)
            && predicate.series.as_ref().is_none_or(|series| {
                series.admits(&self.data.shared_codes) && series.any_in(self.data.series)
            })
    }

    /// One list with the rows of this chunk and of the next.
    pub fn joined(&self, next: &Self) -> Result<Chunk> {
        let (first, second) = (&self.data, &next.data);
        let mut values =
            Vec::from_iter(first.values.iter().chain(&second.values).map(ValueColumn::emptied));
        values.sort_by_key(|cells| cells.value);
        values.dedup_by_key(|cells| cells.value);
        let mut rows = RowSet::of(values);
        rows.reserve(first.rows + second.rows);
        self.read_stored(&Predicate::ALL, &mut rows)?;
        next.read_stored(&Predicate::ALL, &mut rows)?;
        let codes = first.shared_codes.iter().zip(&*second.shared_codes);
        let shared_codes = codes.map(|(&own, &next)| own.filter(|_| own == next)).collect();
        let instants = rows.instants().map(|it| (it.clone(), rows.visibility_of(it.start)));
        let list = List::new(&rows, instants);
        Ok(Chunk::of_list(list, rows, first.digest + second.digest, shared_codes))
    }

    /// Appends the rows that have the predicate's times and series, replaced or not, with their visibilities
    /// as they were known at its stamp.
    pub fn read_stored(&self, predicate: &Predicate, out: &mut RowSet) -> Result<()> {
        let (start, values, series) = (out.len(), &self.data.values, predicate.series.as_ref());
        match &self.data.keys {
            Keys::Frame(frame) => {
                let slots = frame.slots(frame.roster.select(series).as_ref(), predicate.time);
                frame.copy(&slots, values, out);
                out.give_visibility(Visibility::starting(frame.stamp));
                let mut at = 0;
                for (slot, until) in frame.ended(&self.replacements, predicate)? {
                    at += slots[at..].iter().take_while(|&&other| other < slot).count();
                    out.visibility[start + at] =
                        out.add_visibility(Visibility { from: frame.stamp, until });
                }
                Ok(())
            }
            Keys::List(list) => {
                let mut replacements = Absorber::new(&self.replacements, predicate);
                let in_time = |instant: &Instant| predicate.time.contains(instant.time);
                list.select(values, series, in_time, out, |it, out| {
                    out.give_visibility(it.visibility)
                });
                replacements.absorb(out, start);
                replacements.finish()
            }
        }
    }

    /// The slots, ascending, of a frame's rows that the predicate would pass if they had not been replaced or deleted.
    pub fn hidden_slots(&self, frame: &Frame, predicate: &Predicate) -> Vec<u32> {
        let ended = frame.ended(&self.replacements, predicate);
        ended.expect("replacements are made from its rows").into_iter().map(|it| it.0).collect()
    }

    /// For a predicate that wants all the series of a [stem](crate::series::SeriesGrouping::Stem) or none. Gives `visit`
    /// a time, a series, and how many rows pass that have this time and that series' stem. Says whether it could.
    pub fn count_by_stem(
        &self,
        predicate: &Predicate,
        mut visit: impl FnMut(i64, u32, u32),
    ) -> bool {
        let Some(frame) = self.data.frame() else { return false };
        if frame.stamp > predicate.stamp {
            return true;
        }
        let (roster, mut hidden) = (&frame.roster, vec![0; frame.roster.lines]);
        for slot in self.hidden_slots(frame, predicate) {
            hidden[slot as usize % roster.lines] += 1;
        }
        for (line, time, rows) in frame.lines_in(predicate.time) {
            let any = roster.series[line..].iter().step_by(roster.lines).find(|&&id| id != VACANT);
            if let Some(&id) = any.filter(|&&id| rows > hidden[line] && predicate.wants(id)) {
                visit(time, id, rows - hidden[line]);
            }
        }
        true
    }

    /// Appends the rows that pass.
    pub fn read(&self, predicate: &Predicate, out: &mut RowSet) {
        let (start, values, series) = (out.len(), &self.data.values, predicate.series.as_ref());
        let list = match &self.data.keys {
            Keys::List(list) => list,
            Keys::Frame(frame) if frame.stamp > predicate.stamp => return,
            Keys::Frame(frame) => {
                let mut slots = frame.slots(frame.roster.select(series).as_ref(), predicate.time);
                let place = |slot| slots.partition_point(|&other| other < slot);
                let hidden =
                    Vec::from_iter(self.hidden_slots(frame, predicate).into_iter().map(place));
                remove_at(&mut slots, &hidden);
                return frame.copy(&slots, values, out);
            }
        };
        let passes = |instant: &Instant| {
            predicate.time.contains(instant.time) && instant.visibility.covers(predicate.stamp)
        };
        list.select(values, series, passes, out, |_, _| {});
        let mut hidden = Vec::new();
        let marks = Absorber::new(&self.replacements, predicate);
        marks.for_each((&out.series, &out.times), start, |row, _| hidden.push(row));
        if !hidden.is_empty() {
            hidden.sort_unstable();
            out.remove(&hidden);
        }
        self.replacements.tombstones.remove_from(out, start, predicate.stamp);
    }
}
