//! Reading blocks as [strips](crate::strip).
//!
//! Each wanted run is half decoded as its block is read, and becomes a lane of a strip that is still
//! *gathering* runs of the same period. With 16 of them, or at the end, they are all decoded at once. A run
//! with nulls, or with integers that are too far apart, is decoded [by itself](super::column) instead.

use std::ops::Range;

use trefoil_kernels::lanes::{Isa, LANES, Places, Sequences, lanes_in, number};
use trefoil_kernels::rice::Unpacker;
use trefoil_kernels::scale::ladder;
use trefoil_kernels::varint::Cursor;
use trefoil_model::{Result, TimeRange};

use super::clocks::{Axis, Clock, Clocks, rows_within};
use super::column::{Decoder, Pick};
use super::hidden::Hidden;
use super::keys::Keys;
use super::read::Source;
use super::{Segment, malformed};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::range_of;
use crate::strip::{Strip, Visit};
use crate::value_column::ValueColumn;

/// So many strips gather at once, for as many periods, and their vectors have about so many times.
const MAX_GATHERING: usize = 16;
const MAX_HELD_TIMES: usize = 1 << 20;

/// Reads some blocks of one segment after another, in the same memory.
#[derive(Default)]
pub struct StripReader {
    source: Option<Source>,
    keys: Keys,
    /// For each of the block's vectors, once a run has wanted it.
    own_clocks: Vec<Option<Clock>>,
    columns: Vec<Column>,
    decoder: Decoder,
    strips: Strips,
}

/// One value of the block at hand.
struct Column {
    /// Where it is in the source, unless it was added to the table after the segment was written.
    bytes: Option<(usize, Range<usize>)>,
    scales: Vec<i64>,
    /// All the runs of wanted series, if one of them had to be decoded by itself.
    cells: ValueColumn,
}

#[derive(Default)]
struct Strips {
    clocks: Clocks,
    gathering: Vec<Gathering>,
    /// Found at the first strip.
    hidden: Option<Hidden>,
    strip: Strip,
}

#[derive(Default)]
struct Gathering {
    axis: Axis,
    lanes: Vec<(u32, Clock)>,
    places: Vec<Places>,
    /// Around those of all its readings.
    rows: Range<u32>,
    columns: Vec<Gathered>,
}

#[derive(Default)]
struct Gathered {
    sequences: Sequences,
    /// The lanes that were decoded by themselves, and their cells, one lane after another.
    others: u16,
    cells: Vec<Option<u64>>,
}

impl StripReader {
    /// Begins with `blocks`, which are ascending positions in the index, and the values that `like` has.
    /// The segment must be [summarised](Segment::is_summarised_at) at the stamp that it is read at.
    pub fn open(
        &mut self,
        segment: &Segment,
        blocks: Vec<u32>,
        like: &[ValueColumn],
    ) -> Result<()> {
        self.source = Some(Source::open(&segment.index, &segment.file.path, blocks, like)?);
        let mut old = std::mem::take(&mut self.columns).into_iter();
        self.columns.extend(like.iter().map(|cells| {
            let scales = old.next().map_or_else(Vec::new, |it| it.scales);
            Column { bytes: None, scales, cells: cells.emptied() }
        }));
        self.strips.strip.set_values(like);
        Ok(())
    }

    /// Reads the next block, or says that there was none left. By then `visit` has been given each live row
    /// that the predicate wants, and perhaps some of other times.
    pub fn read(
        &mut self,
        of: &WithReplacements<Segment>,
        predicate: &Predicate,
        visit: Visit,
    ) -> Result<bool> {
        let Self { source: Some(source), keys, own_clocks, columns, decoder, strips } = self else {
            return Ok(false);
        };
        let index = &*of.data.index;
        let Some(after_keys) = source.next_keys(index, predicate, false, keys)? else {
            strips.finish(of, predicate, visit)?;
            (self.source, strips.hidden) = (None, None);
            return Ok(false);
        };
        if keys.runs.is_empty() {
            return Ok(true);
        }
        if strips.clocks.times > MAX_HELD_TIMES {
            strips.finish(of, predicate, visit)?;
        }
        for column in &mut *columns {
            column.bytes = source.fetch_value(index, column.cells.value, &after_keys)?;
            column.cells.clear();
        }
        let source = &*source;
        let packs = columns.iter_mut().map(|column| column.pack(source, keys.runs.len()));
        let packs: Option<Vec<_>> = packs.collect();
        let mut packs = packs.ok_or_else(|| malformed(&source.path))?;
        own_clocks.clear();
        own_clocks.resize(keys.vectors.len(), None);

        // The runs that the packs have passed, and the rows of those that are of wanted series.
        let (isa, mut passed, mut wanted_rows) = (Isa::chosen(), 0, 0);
        for (at, run) in keys.runs.iter().enumerate().filter(|it| predicate.wants(it.1.series)) {
            let first_row = wanted_rows;
            wanted_rows += run.len as usize;
            let clock = match &mut own_clocks[run.vector as usize] {
                Some(clock) => clock,
                none => {
                    let vector = keys.vectors[run.vector as usize];
                    none.insert(strips.clocks.open(
                        (index, source, keys),
                        vector,
                        predicate.time,
                    )?)
                }
            };
            if clock.end == 0 || run.is_replaced {
                continue;
            }
            let chosen = strips.gathering_for(clock.axis, (of, predicate), visit)?;
            let gathering = &mut strips.gathering[chosen];
            let lane = gathering.lanes.len();
            let gaps = keys.gaps_of(run);
            let Some((rows, count)) =
                strips.clocks.place(clock, gaps, (&mut gathering.places, lane))
            else {
                continue;
            };
            let so_far = if lane == 0 { &rows } else { &gathering.rows };
            gathering.rows = so_far.start.min(rows.start)..so_far.end.max(rows.end);
            gathering.lanes.push((run.series, clock.clone()));

            let skipped = &keys.runs[std::mem::replace(&mut passed, at + 1)..at];
            let all = columns.iter_mut().zip(&mut packs).zip(&mut gathering.columns);
            for ((column, pack), gathered) in all {
                let Some((part, bytes)) = column.bytes.clone() else { continue };
                let take = || {
                    if let Some(pack) = pack {
                        skipped.iter().for_each(|run| pack.skip(run.len as usize));
                        let ty = column.cells.ty;
                        let scale = *ladder(ty).get(column.scales[at] as usize)?;
                        let sequence = (pack, run.len as usize, count);
                        if gathered.sequences.take(isa, sequence, lane, (scale, ty))? {
                            return Some(());
                        }
                    }
                    let cells = &mut column.cells;
                    if cells.bits.is_empty() {
                        let runs = keys.runs.iter().enumerate();
                        let runs = runs.filter(|(_, run)| predicate.wants(run.series));
                        let picks = runs.map(|(run, it)| Pick { run, rows: 0..it.len as usize });
                        let bytes = source.bytes(part, bytes);
                        decoder.decode(bytes, &keys.runs, &Vec::from_iter(picks), cells)?;
                    }
                    gathered.others |= 1 << lane;
                    gathered
                        .cells
                        .extend((first_row..first_row + count).map(|it| cells.number(it)));
                    Some(())
                };
                take().ok_or_else(|| malformed(&source.path))?;
            }
            if lane + 1 == LANES {
                strips.emit(chosen, (of, predicate), visit)?;
            }
        }
        Ok(true)
    }
}

impl Column {
    /// Its pack, past the scales of so many runs, unless it has oddities. There is nothing if it is malformed.
    fn pack<'a>(&mut self, source: &'a Source, runs: usize) -> Option<Option<Unpacker<'a>>> {
        let Some((part, bytes)) = self.bytes.clone() else { return Some(None) };
        let mut bytes = Cursor(source.bytes(part, bytes));
        if !bytes.section()?.is_empty() {
            return Some(None);
        }
        let mut pack = Unpacker::new(bytes.0)?;
        pack.read(runs, &mut self.scales)?;
        Some(Some(pack))
    }
}

type Wanted<'a> = (&'a WithReplacements<Segment>, &'a Predicate);

impl Strips {
    /// The position of the one that takes runs on an axis.
    #[inline]
    fn gathering_for(&mut self, axis: Axis, wanted: Wanted, visit: Visit) -> Result<usize> {
        let is_ours = |it: &Gathering| it.axis == axis && !it.lanes.is_empty();
        if let Some(at) = self.gathering.iter().position(is_ours) {
            return Ok(at);
        }
        let all = self.gathering.iter().enumerate();
        let at = match all.clone().find(|(_, it)| it.lanes.is_empty()) {
            Some((at, _)) => at,
            None if all.len() < MAX_GATHERING => {
                self.gathering.push(Gathering::default());
                self.gathering.len() - 1
            }
            None => {
                let fullest = all.max_by_key(|(_, it)| it.lanes.len()).map_or(0, |it| it.0);
                self.emit(fullest, wanted, visit)?;
                fullest
            }
        };
        self.gathering[at].axis = axis;
        self.gathering[at].columns.resize_with(self.strip.columns.len(), Gathered::default);
        Ok(at)
    }

    fn finish(
        &mut self,
        of: &WithReplacements<Segment>,
        predicate: &Predicate,
        visit: Visit,
    ) -> Result<()> {
        for at in 0..self.gathering.len() {
            if !self.gathering[at].lanes.is_empty() {
                self.emit(at, (of, predicate), visit)?;
            }
        }
        self.clocks.clear();
        Ok(())
    }

    /// Decodes one that has been gathering, hands it over, and leaves it empty.
    fn emit(&mut self, at: usize, (of, predicate): Wanted, visit: Visit) -> Result<()> {
        let Self { clocks, gathering, hidden, strip } = self;
        let Gathering { axis, lanes, places, rows, columns } = &mut gathering[at];
        let (isa, ends) = (Isa::chosen(), range_of(lanes.iter().flat_map(|it| it.1.phases)));
        let first = match axis.step {
            0 => rows.start,
            _ => rows_within(*axis, [ends.first, ends.last], predicate.time, rows.end).start,
        };
        let first = first.max(rows.start) as usize;
        let (wanted, len) = (first..rows.end as usize, rows.end as usize - first);
        isa.present(places, wanted.clone(), &mut strip.present);
        strip.series.clear();
        strip.series.extend(lanes.iter().map(|it| it.0));

        let time_of = &|row, lane: usize| clocks.time(&lanes[lane].1, (first + row) as u32);
        strip.spans.clear();
        if axis.step == 0 {
            let span = |(row, &mask)| range_of(lanes_in(mask).map(|lane| time_of(row, lane)));
            strip.spans.extend(strip.present.iter().enumerate().map(span));
        } else {
            let mut tick = axis.origin.wrapping_add(axis.step.wrapping_mul(first as i64 - 1));
            strip.spans.extend((0..len).map(|_| {
                tick = tick.wrapping_add(axis.step);
                TimeRange {
                    first: tick.wrapping_add(ends.first),
                    last: tick.wrapping_add(ends.last),
                }
            }));
        }

        let blank = rows.start as usize / LANES;
        for (numbers, gathered) in strip.columns.iter_mut().zip(&mut *columns) {
            numbers.reset(len);
            let rows = wanted.start - blank * LANES..wanted.end - blank * LANES;
            isa.decode(&gathered.sequences, &places[blank..], rows, &mut numbers.rows);
            if numbers.value >= of.data.index.values {
                numbers.nulls.resize(len, u16::MAX);
            }
            let mut cells = gathered.cells.drain(..);
            for lane in lanes_in(std::mem::take(&mut gathered.others)) {
                let own = (blank * LANES..wanted.end).step_by(LANES).flat_map(|row| {
                    lanes_in(places[row / LANES][lane] as u16).map(move |at| row + at)
                });
                for (row, cell) in own.zip(&mut cells).filter(|it| it.0 >= first) {
                    match cell {
                        Some(cell) => numbers.rows[row - first].0[lane] = number(numbers.ty, cell),
                        None => numbers.set_nulls(row - first, 1 << lane, len),
                    }
                }
            }
            gathered.sequences.clear();
        }

        let hidden = hidden.get_or_insert_with(|| Hidden::new(&of.replacements, predicate));
        for (lane, &(series, _)) in lanes.iter().enumerate() {
            for time in hidden.times_of(series) {
                strip.hide(1 << lane, TimeRange { first: time, last: time }, time_of);
            }
        }
        for tombstone in of.replacements.tombstones.as_of(predicate.stamp) {
            let own = lanes.iter().enumerate().filter(|(_, it)| tombstone.has(it.0));
            strip.hide(own.fold(0, |all, (lane, _)| all | 1 << lane), tombstone.time, time_of);
        }
        let outcome = visit(strip, time_of);
        lanes.clear();
        places[blank..wanted.end.div_ceil(LANES)].fill(Places::default());
        outcome
    }
}
