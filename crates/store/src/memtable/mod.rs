//! The rows that are in no segment yet, in chunks that never change.
//!
//! A source sends one reading of each of its series at a time. Such rows are [seated](seating) in a [`Frame`], a
//! matrix with a cell for each series of the source's [`Roster`]. A series has the same slot in one frame after
//! another, so neither a query nor a flush has to find or sort its rows. All other rows are in a [`List`].
//!
//! Every half minute the frames are [`Packed`], and stay for some minutes more. Those chunks come first, and are durable.

mod frame;
mod list;
mod packed;
mod roster;
mod runs;
mod seating;
mod stretches;
mod strips;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

pub use frame::{Frame, Tick, Times};
use list::{Instant, List};
use packed::Packed;
pub use packed::{Home, PackReader, Packing, Part, Unread, check_pack};
pub use roster::{Roster, VACANT};
pub use runs::read_runs;
pub use seating::Seating;
pub use strips::{FrameList, FrameReader, chunks_in, take_frames};
use trefoil_exact::Digest;
use trefoil_kernels::bitset::BitSet;
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::{ColumnType, Result, Stamp, TimeRange, place_of_tag};

use crate::predicate::Predicate;
use crate::replacements::{Absorber, WithReplacements};
use crate::rowset::{RowSet, Visibility, range_of, runs};
use crate::series::{Dictionary, Series};
use crate::value_column::{ValueColumn, find, remove_at};

const MADE_FROM_ITS_ROWS: &str = "a chunk's replacements are made from its rows";

/// The memtable's block: a frame, some packed frames, or a list of about a block's worth of rows at most.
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
    /// By a frame's slot, or by a list's row. It may lack those that are null in all its rows. A packed chunk's are empty.
    values: Vec<ValueColumn>,
    rows: usize,
    bytes: usize,
    /// The file that has it, if one has.
    pub home: Option<Home>,
}

enum Keys {
    Frame(Frame),
    Packed(Packed),
    List(List),
}

/// A row of one of a chunk's frames that has been replaced or deleted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ended {
    slot: u32,
    /// The frame's position in its chunk.
    row: u32,
    until: Stamp,
}

impl Chunk {
    /// A list of at least one row, all written at `stamp`.
    pub fn new(rows: RowSet, stamp: Stamp, dictionary: &Dictionary) -> Self {
        let (digest, shared_codes) =
            (rows.digest(dictionary), dictionary.read().shared_codes(&rows.series));
        let list = List::new(&rows, runs(&rows.times).map(|it| (it, Visibility::starting(stamp))));
        Self::of_list(list, rows, digest, shared_codes)
    }

    /// A list of at least one row, each with its visibility.
    fn of_stored(rows: RowSet, digest: Digest, all: &Series) -> Self {
        let list =
            List::new(&rows, rows.instants().map(|it| (it.clone(), rows.visibility_of(it.start))));
        let shared_codes = all.shared_codes(&rows.series);
        Self::of_list(list, rows, digest, shared_codes)
    }

    /// No rows, with all the values that any of some chunks has.
    fn blank_for<'a>(chunks: impl Iterator<Item = &'a Self>) -> RowSet {
        let mut values = Vec::from_iter(chunks.flat_map(|it| &it.values).map(ValueColumn::emptied));
        values.sort_by_key(|cells| cells.value);
        values.dedup_by_key(|cells| cells.value);
        RowSet::of(values)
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
            home: None,
        }
    }

    /// The first frame of a roster counts the memory of that too.
    fn of_frame(frame: Frame, values: Vec<ValueColumn>, digest: Digest, is_first: bool) -> Self {
        let roster = &frame.roster;
        Self {
            time: frame.tick.time,
            digest,
            series: roster.ends(),
            shared_codes: Arc::clone(&roster.shared_codes),
            bytes: frame.bytes() + bytes_of(&values) + if is_first { roster.bytes() } else { 0 },
            rows: frame.tick.rows(),
            keys: Keys::Frame(frame),
            values,
            home: None,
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

    /// Begins to load into the processor's cache what leads to its rows.
    #[inline]
    fn prefetch(&self) {
        prefetch(std::slice::from_ref(&self.keys));
        prefetch(std::slice::from_ref(&self.values));
    }

    /// Nothing unless it is one frame as it came.
    #[inline]
    pub fn frame(&self) -> Option<&Frame> {
        if let Keys::Frame(frame) = &self.keys { Some(frame) } else { None }
    }

    #[inline]
    pub fn packed(&self) -> Option<&Packed> {
        if let Keys::Packed(packed) = &self.keys { Some(packed) } else { None }
    }

    /// The roster and the ticks of its frames, unless it is a list.
    #[inline]
    fn ticks(&self) -> Option<(&Roster, &[Tick])> {
        match &self.keys {
            Keys::Frame(Frame { roster, tick, .. }) => Some((roster, std::slice::from_ref(tick))),
            Keys::Packed(Packed { roster, ticks, .. }) => Some((roster, ticks)),
            Keys::List(_) => None,
        }
    }

    /// How many rows were written at a stamp, in those of its frames that have any in `time`.
    pub fn rows_of_frames(&self, stamp: Stamp, time: TimeRange) -> usize {
        let ticks = self.ticks().into_iter().flat_map(|it| it.1);
        ticks.filter(|it| it.stamp == stamp && it.time.overlaps(time)).map(Tick::rows).sum()
    }

    /// Whether it holds its rows as they were at a stamp and at every later one, but for its replacements.
    pub fn is_written_by(&self, stamp: Stamp) -> bool {
        match &self.keys {
            Keys::List(list) => list.instants().all(|(Instant { visibility, .. }, ..)| {
                visibility.from <= stamp && !visibility.is_replaced()
            }),
            _ => self.ticks().is_some_and(|(_, ticks)| ticks.iter().all(|it| it.stamp <= stamp)),
        }
    }

    /// Whether none of the values that it has is text or null.
    fn has_only_numbers(&self) -> bool {
        self.values.iter().all(|cells| cells.ty != ColumnType::Text && !cells.has_nulls())
    }

    /// Where one of the table's values is among its own.
    #[inline]
    fn position_of(&self, value: usize) -> Option<usize> {
        self.values.binary_search_by_key(&value, |cells| cells.value).ok()
    }

    /// One of the table's values, unless it is null in all the rows. A frame has zero in a slot without a row.
    #[inline]
    pub fn column(&self, value: usize) -> Option<&ValueColumn> {
        find(&self.values, value)
    }

    /// Gives `visit` boxes around all its rows: some time, and the series from one to another.
    pub fn for_each_box(&self, mut visit: impl FnMut(TimeRange, [u32; 2])) {
        match &self.keys {
            Keys::Frame(_) | Keys::Packed(_) => visit(self.time, self.series),
            Keys::List(list) => list.instants().for_each(|(instant, _, stretches)| {
                visit(range_of([instant.time]), stretches::ends(stretches));
            }),
        }
    }

    /// Its times, each with how many rows have it. One may come many times.
    pub fn counts(&self) -> Vec<(i64, usize)> {
        if let Keys::List(list) = &self.keys {
            return list.instants().map(|(it, rows, _)| (it.time, rows.len())).collect();
        }
        let mut counts = Vec::new();
        for tick in self.ticks().into_iter().flat_map(|it| it.1) {
            match tick.times {
                Times::Same(time) => counts.push((time, tick.rows())),
                _ => counts.extend(tick.lines_in(tick.time).map(|it| (it.1, it.2 as usize))),
            }
        }
        counts
    }
}

fn bytes_of(values: &[ValueColumn]) -> usize {
    values.iter().map(|cells| size_of_val(&*cells.bits) + cells.text_bytes()).sum()
}

/// Gives `visit` the series that have rows in `time`, some of them many times over, and perhaps a few that have none.
pub fn for_each_series(
    chunks: &[&WithReplacements<Chunk>],
    time: TimeRange,
    mut visit: impl FnMut(Range<usize>),
) {
    let mut frames = Vec::new();
    for chunk in chunks {
        match &chunk.data.keys {
            Keys::Frame(frame) if time.intersect(chunk.time) != chunk.time => {
                let slots = frame.slots(None, time);
                frames.push((
                    &frame.roster,
                    Cow::Owned(BitSet::of(frame.roster.series.len(), slots)),
                ));
            }
            Keys::Frame(Frame { roster, present, .. })
            | Keys::Packed(Packed { roster, present, .. }) => {
                frames.push((roster, Cow::Borrowed(present)))
            }
            Keys::List(list) => {
                let in_time = list.instants().filter(|(instant, ..)| time.contains(instant.time));
                let stretches = in_time.flat_map(|(.., stretches)| stretches);
                stretches.for_each(|&(first, len)| visit(first as usize..(first + len) as usize));
            }
        }
    }
    frames.sort_by_key(|(roster, _)| roster.id);
    for alike in frames.chunk_by(|(a, _), (b, _)| a.id == b.id) {
        let mut present = BitSet::default();
        alike.iter().for_each(|(_, own)| present.add_all(own));
        let ids = present.iter().map(|slot| alike[0].0.series[slot as usize] as usize);
        ids.for_each(|id| visit(id..id + 1));
    }
}

impl WithReplacements<Chunk> {
    /// Whether any row might pass.
    pub fn may_match(&self, predicate: &Predicate) -> bool {
        self.time.overlaps(predicate.time) && self.may_have_series(predicate)
    }

    /// The same, whatever its time.
    fn may_have_series(&self, predicate: &Predicate) -> bool {
        predicate.series.as_ref().is_none_or(|series| {
            series.admits(&self.data.shared_codes) && series.any_in(self.data.series)
        })
    }

    /// One list with the rows of this chunk and of the next.
    pub fn joined(&self, next: &Self) -> Result<Chunk> {
        let (first, second) = (&self.data, &next.data);
        let mut rows = Chunk::blank_for([&**first, &**second].into_iter());
        rows.reserve(first.rows + second.rows);
        self.read_stored(&Predicate::ALL, &mut rows)?;
        next.read_stored(&Predicate::ALL, &mut rows)?;
        let (earlier, later) = (&first.shared_codes, &second.shared_codes);
        let shared = |(tag, &code): (usize, &Option<u32>)| {
            code.filter(|_| {
                place_of_tag(tag, later.len(), earlier.len()).is_some_and(|at| earlier[at] == code)
            })
        };
        let shared_codes = later.iter().enumerate().map(shared).collect();
        let instants = rows.instants().map(|it| (it.clone(), rows.visibility_of(it.start)));
        let list = List::new(&rows, instants);
        Ok(Chunk::of_list(list, rows, first.digest + second.digest, shared_codes))
    }

    /// Appends the rows that have the predicate's times and series, replaced or not, with their visibilities
    /// as they were known at its stamp.
    fn read_stored(&self, predicate: &Predicate, out: &mut RowSet) -> Result<()> {
        self.read_stored_part((predicate, Part::WHOLE), out)
    }

    /// The same for one of its [parts](Chunk::parts).
    pub fn read_stored_part(
        &self,
        (predicate, part): (&Predicate, Part),
        out: &mut RowSet,
    ) -> Result<()> {
        let (start, values, series) = (out.len(), &self.data.values, predicate.series.as_ref());
        match &self.data.keys {
            Keys::Packed(packed) => {
                packed.read((values, &self.replacements), (predicate, part), true, out)
            }
            Keys::Frame(frame) => {
                let slots = frame.slots(frame.roster.select(series).as_ref(), predicate.time);
                frame.copy(&slots, values, out);
                out.give_visibility(Visibility::starting(frame.tick.stamp));
                let mut at = 0;
                for (slot, until) in frame.ended(&self.replacements, predicate)? {
                    at += slots[at..].iter().take_while(|&&other| other < slot).count();
                    out.visibility[start + at] =
                        out.add_visibility(Visibility { from: frame.tick.stamp, until });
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

    /// The rows of its frames, by slot, that a predicate would pass if they had not been replaced or deleted.
    fn ended(&self, predicate: &Predicate) -> Result<Vec<Ended>> {
        match &self.data.keys {
            Keys::Packed(packed) => packed.ended(&self.replacements, predicate),
            Keys::Frame(frame) => {
                let ended = frame.ended(&self.replacements, predicate)?.into_iter();
                Ok(ended.map(|(slot, until)| Ended { slot, row: 0, until }).collect())
            }
            Keys::List(_) => Ok(Vec::new()),
        }
    }

    /// The slots, ascending, of a frame's rows that the predicate would pass if they had not been replaced or deleted.
    pub fn hidden_slots(&self, frame: &Frame, predicate: &Predicate) -> Vec<u32> {
        let ended = frame.ended(&self.replacements, predicate);
        ended.expect(MADE_FROM_ITS_ROWS).into_iter().map(|it| it.0).collect()
    }

    /// For a predicate that wants all the series of a [stem](crate::series::SeriesGrouping::Stem) or none. Gives `visit`
    /// a time, a series, and how many rows pass that have this time and that series' stem. Says whether it could.
    pub fn count_by_stem(
        &self,
        predicate: &Predicate,
        mut visit: impl FnMut(i64, u32, u32),
    ) -> bool {
        let Some((roster, ticks)) = self.data.ticks() else { return false };
        let mut hidden = vec![0; roster.lines * ticks.len()];
        for Ended { slot, row, .. } in self.ended(predicate).expect(MADE_FROM_ITS_ROWS) {
            hidden[row as usize * roster.lines + slot as usize % roster.lines] += 1;
        }
        let any_of = |line: usize| {
            let mut ids = roster.series[line..].iter().copied().step_by(roster.lines);
            ids.find(|&id| id != VACANT).filter(|&id| predicate.wants(id))
        };
        let ids = Vec::from_iter((0..roster.lines).map(any_of));
        let is_wanted =
            |tick: &Tick| tick.stamp <= predicate.stamp && tick.time.overlaps(predicate.time);
        for (tick, hidden) in
            ticks.iter().zip(hidden.chunks(roster.lines)).filter(|it| is_wanted(it.0))
        {
            for (line, time, rows) in tick.lines_in(predicate.time) {
                if let Some(id) = ids[line].filter(|_| rows > hidden[line]) {
                    visit(time, id, rows - hidden[line]);
                }
            }
        }
        true
    }

    /// Appends the rows that pass, of one of its [parts](Chunk::parts).
    pub fn read(&self, (predicate, part): (&Predicate, Part), out: &mut RowSet) {
        let (start, values, series) = (out.len(), &self.data.values, predicate.series.as_ref());
        let list = match &self.data.keys {
            Keys::List(list) => list,
            Keys::Packed(packed) => {
                let outcome =
                    packed.read((values, &self.replacements), (predicate, part), false, out);
                return outcome.expect(MADE_FROM_ITS_ROWS);
            }
            Keys::Frame(frame) if frame.tick.stamp > predicate.stamp => return,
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
        if out.len() == start {
            return;
        }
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
