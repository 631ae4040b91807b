//! Reading blocks as [strips](crate::strip).
//!
//! Each wanted run is half decoded as its block is read, and becomes a lane of a strip that is still
//! *gathering* runs of the same period. With 16 of them, or at the end, they are all decoded at once. A run
//! with nulls, or with integers that are too far apart, is decoded [by itself](super::column) instead.

use std::ops::Range;
use std::sync::atomic::Ordering;

use trefoil_kernels::lanes::{
    Isa, LANES, Places, Sequences, SmallIntegers, Take, lanes_in, number,
};
use trefoil_kernels::rice::Unpacker;
use trefoil_kernels::varint::Cursor;
use trefoil_model::{Result, TimeRange};

use super::clocks::{Axis, Clocks, rows_within};
use super::column::{Decoder, Pick};
use super::hidden::Hidden;
use super::keys::{Keys, Run};
use super::read::Source;
use super::{Index, Segment, malformed};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::range_of;
use crate::strip::{Strip, Visit};
use crate::value_column::ValueColumn;

/// So many strips gather at once, for as many periods, and their vectors have about so many times.
const MAX_GATHERING: usize = 16;
const MAX_HELD_TIMES: usize = 1 << 20;
const NO_CLOCK: u32 = u32::MAX;

/// Reads some blocks of one segment after another, in the same memory.
#[derive(Default)]
pub struct StripReader {
    source: Option<Source>,
    keys: Keys,
    /// The position of the clock of each of the block's vectors, once a run has wanted it.
    own_clocks: Vec<u32>,
    /// For each of the block's runs so far, and then some more.
    takes: Vec<Take>,
    columns: Vec<Column>,
    decoder: Decoder,
    strips: Strips,
}

/// One value of the block at hand.
struct Column {
    /// Where it is in the source, unless it was added to the table after the segment was written.
    bytes: Option<(usize, Range<usize>)>,
    scales: SmallIntegers,
    /// The runs that were last decoded by themselves.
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
    /// How many lanes it has, and the series and the clock of each.
    len: usize,
    series: [u32; LANES],
    clocks: [u32; LANES],
    /// Around those of all its clocks.
    phases: [i64; 2],
    places: Places,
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
        segment.blocks_read.fetch_add(blocks.len() as u64, Ordering::Relaxed);
        self.source = Some(Source::open(&segment.index, &segment.file.path, blocks, like)?);
        let mut old = std::mem::take(&mut self.columns).into_iter();
        self.columns.extend(like.iter().map(|cells| {
            let scales = old.next().map(|it| it.scales).unwrap_or_default();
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
        let Self { source: Some(source), keys, own_clocks, takes, columns, decoder, strips } = self
        else {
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
        }
        let (source, keys) = (&*source, &*keys);
        let mut packs = Vec::with_capacity(columns.len());
        for column in columns {
            packs
                .push(column.open(source, keys.runs.len()).ok_or_else(|| malformed(&source.path))?);
        }
        own_clocks.clear();
        own_clocks.resize(keys.vectors.len(), NO_CLOCK);
        takes.resize(takes.len().max(keys.runs.len()), Take { len: 0, count: 0 });
        let mut block = Block { index, source, keys, predicate, own_clocks, takes, next: 0 };

        // The runs that the packs have passed.
        let mut passed = 0;
        while let Some(clock) = block.next_wanted(&mut strips.clocks)? {
            let axis = strips.clocks.all[clock as usize].axis;
            let chosen = strips.gathering_for(axis, (of, predicate), visit)?;
            let gathering = &mut strips.gathering[chosen];
            let lane = gathering.len;
            block.fill(gathering, &mut strips.clocks)?;
            let some = std::mem::replace(&mut passed, block.next)..block.next;
            for (pack, gathered) in packs.iter_mut().zip(&mut gathering.columns) {
                let Some(pack) = pack else { continue };
                let runs = (&keys.runs[..], some.start, &block.takes[some.clone()]);
                pack.take(runs, (gathered, lane), decoder)
                    .ok_or_else(|| malformed(&source.path))?;
            }
            if gathering.len == LANES {
                strips.emit(chosen, (of, predicate), visit)?;
            }
        }
        Ok(true)
    }
}

/// The runs of the block at hand, as they are given their lanes.
struct Block<'a> {
    index: &'a Index,
    source: &'a Source,
    keys: &'a Keys,
    predicate: &'a Predicate,
    own_clocks: &'a mut [u32],
    takes: &'a mut [Take],
    /// The first run that has no take.
    next: usize,
}

impl Block<'_> {
    /// Passes over runs until one may have wanted rows, and gives the position of its clock.
    #[inline(always)]
    fn next_wanted(&mut self, clocks: &mut Clocks) -> Result<Option<u32>> {
        let Self { index, source, keys, predicate, .. } = *self;
        while let Some(run) = keys.runs.get(self.next) {
            if predicate.wants(run.series) && !run.is_replaced {
                let own = &mut self.own_clocks[run.vector as usize];
                if *own == NO_CLOCK {
                    let vector = keys.vectors[run.vector as usize];
                    *own = clocks.open((index, source, keys), vector, predicate.time)?;
                }
                if clocks.all[*own as usize].end > 0 {
                    return Ok(Some(*own));
                }
            }
            self.takes[self.next] = Take { len: run.len, count: 0 };
            self.next += 1;
        }
        Ok(None)
    }

    /// Gives runs the lanes of a strip, until it is full or one of them is on another axis.
    #[inline]
    fn fill(&mut self, strip: &mut Gathering, clocks: &mut Clocks) -> Result<()> {
        while strip.len < LANES
            && let Some(at) = self.next_wanted(clocks)?
            && let clock = &clocks.all[at as usize]
            && clock.axis == strip.axis
        {
            let (run, lane) = (&self.keys.runs[self.next], strip.len % LANES);
            let count = clocks.place(clock, self.keys.gaps_of(run), (&mut strip.places, lane));
            self.takes[self.next] = Take { len: run.len, count };
            self.next += 1;
            if count > 0 {
                (strip.series[lane], strip.clocks[lane], strip.len) = (run.series, at, lane + 1);
                let [early, late] = strip.phases;
                strip.phases = [early.min(clock.phases[0]), late.max(clock.phases[1])];
            }
        }
        Ok(())
    }
}

/// One value of the block at hand, as its runs are taken.
struct Pack<'a> {
    bytes: &'a [u8],
    /// With the scale of each run, unless it has oddities.
    unpacker: Option<(Unpacker<'a>, &'a [i32])>,
    cells: &'a mut ValueColumn,
}

impl Column {
    /// There is nothing if it is malformed.
    #[inline]
    fn open<'a>(&'a mut self, source: &'a Source, runs: usize) -> Option<Option<Pack<'a>>> {
        let Some((part, bytes)) = self.bytes.clone() else { return Some(None) };
        let (bytes, mut unpacker) = (source.bytes(part, bytes), None);
        let mut rest = Cursor(bytes);
        if rest.section()?.is_empty() {
            let mut pack = Unpacker::new(rest.0)?;
            let scales = &*self.scales.read(&mut pack, runs)?;
            unpacker = Some((pack, scales));
        }
        Some(Some(Pack { bytes, unpacker, cells: &mut self.cells }))
    }
}

impl Pack<'_> {
    /// Puts those that are wanted of its next runs, which begin with the `first`, into the lanes from one on.
    #[inline]
    fn take(
        &mut self,
        (runs, first, takes): (&[Run], usize, &[Take]),
        (gathered, lane): (&mut Gathered, usize),
        decoder: &mut Decoder,
    ) -> Option<()> {
        let mut refused = u16::MAX;
        if let Some((pack, scales)) = &mut self.unpacker {
            let scales = (&scales[first..], self.cells.ty);
            refused = Isa::chosen().take(pack, takes, scales, lane, &mut gathered.sequences)?;
        }
        if refused == 0 {
            return Some(());
        }
        let (taken, mut picks) = ((first..).zip(takes).filter(|it| it.1.count > 0), Vec::new());
        for (lane, (run, take)) in (lane..).zip(taken).filter(|it| refused >> it.0 & 1 == 1) {
            gathered.others |= 1 << lane;
            picks.push(Pick { run, rows: 0..take.count as usize });
        }
        if !picks.is_empty() {
            self.cells.clear();
            decoder.decode(self.bytes, runs, &picks, self.cells)?;
            gathered.cells.extend((0..self.cells.bits.len()).map(|it| self.cells.number(it)));
        }
        Some(())
    }
}

type Wanted<'a> = (&'a WithReplacements<Segment>, &'a Predicate);

impl Strips {
    /// The position of the one that takes runs on an axis.
    #[inline]
    fn gathering_for(&mut self, axis: Axis, wanted: Wanted, visit: Visit) -> Result<usize> {
        let is_ours = |it: &Gathering| it.axis == axis && it.len > 0;
        if let Some(at) = self.gathering.iter().position(is_ours) {
            return Ok(at);
        }
        let all = self.gathering.iter().enumerate();
        let at = match all.clone().find(|(_, it)| it.len == 0) {
            Some((at, _)) => at,
            None if all.len() < MAX_GATHERING => {
                self.gathering.push(Gathering::default());
                self.gathering.len() - 1
            }
            None => {
                let fullest = all.max_by_key(|(_, it)| it.len).map_or(0, |it| it.0);
                self.emit(fullest, wanted, visit)?;
                fullest
            }
        };
        (self.gathering[at].axis, self.gathering[at].phases) = (axis, [i64::MAX, i64::MIN]);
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
            if self.gathering[at].len > 0 {
                self.emit(at, (of, predicate), visit)?;
            }
        }
        self.clocks.clear();
        Ok(())
    }

    /// Decodes one that has been gathering, hands it over, and leaves it empty.
    fn emit(&mut self, at: usize, (of, predicate): Wanted, visit: Visit) -> Result<()> {
        let Self { clocks, gathering, hidden, strip } = self;
        let Gathering { axis, len: lanes, series, clocks: own, phases, places, columns } =
            &mut gathering[at];
        let (isa, rows, series) = (Isa::chosen(), places.rows(), &series[..std::mem::take(lanes)]);
        let first = match axis.step {
            0 => 0,
            _ => rows_within(*axis, *phases, predicate.time, rows.end as u32).start,
        };
        let first = rows.start.max(first as usize);
        let len = rows.end - first;
        isa.present(places, rows.clone(), first, &mut strip.present);
        strip.series.clear();
        strip.series.extend_from_slice(series);

        let time_of =
            &|row, lane: usize| clocks.time(&clocks.all[own[lane] as usize], (first + row) as u32);
        if axis.step == 0 {
            let span = |(row, &mask)| range_of(lanes_in(mask).map(|lane| time_of(row, lane)));
            strip.spans.clear();
            strip.spans.extend(strip.present.iter().enumerate().map(span));
            strip.step = 0;
        } else {
            set_spans(strip, *axis, *phases, first..rows.end);
        }

        for (numbers, gathered) in strip.columns.iter_mut().zip(&mut *columns) {
            numbers.reset(len);
            let are_decimals =
                isa.decode(&gathered.sequences, places, first..rows.end, &mut numbers.rows);
            numbers.are_decimals = are_decimals && gathered.others == 0;
            if numbers.value >= of.data.index.values {
                numbers.nulls.resize(len, u16::MAX);
            }
            let mut cells = gathered.cells.drain(..);
            for lane in lanes_in(std::mem::take(&mut gathered.others)) {
                let own = places.of_lane(lane, rows.end);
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
        for (lane, &series) in series.iter().enumerate().filter(|it| hidden.has(*it.1)) {
            for time in hidden.times_of(series) {
                strip.hide(1 << lane, TimeRange { first: time, last: time }, time_of);
            }
        }
        for tombstone in of.replacements.tombstones.as_of(predicate.stamp) {
            let own = series.iter().enumerate().filter(|(_, it)| tombstone.has(**it));
            strip.hide(own.fold(0, |all, (lane, _)| all | 1 << lane), tombstone.time, time_of);
        }
        places.clear(rows);
        visit(strip, time_of)
    }
}

/// Gives a strip the spans of some ticks, unless it has them still.
#[inline]
fn set_spans(strip: &mut Strip, Axis { step, origin }: Axis, phases: [i64; 2], rows: Range<usize>) {
    // Strips whose times are all over their ticks then have the same spans.
    let [early, late] = if phases[1] - phases[0] > step / 2 { [0, step - 1] } else { phases };
    let span = |row: usize| {
        let tick = origin.wrapping_add(step.wrapping_mul(row as i64));
        TimeRange { first: tick.wrapping_add(early), last: tick.wrapping_add(late) }
    };
    if (strip.step, strip.spans.len(), strip.spans.first())
        != (step, rows.len(), Some(&span(rows.start)))
    {
        strip.spans.clear();
        strip.spans.extend(rows.map(span));
        strip.step = step;
    }
}
