//! Reading blocks as [strips](crate::strip).
//!
//! A block of [pages](super::value_pages) has its strips ready. In any other, each wanted run is half decoded as its block is read, and becomes a lane of a strip that is still
//! *gathering* runs of the same period. With 16 of them, or at the end, they are all decoded at once. A run
//! with nulls, or with integers that are too far apart, is decoded [by itself](super::column) instead.

use std::ops::Range;

use trefoil_kernels::lanes::{
    Heads, Isa, LANES, Places, Sequences, Small, SmallIntegers, Take, lanes_in, number,
};
use trefoil_kernels::rice::Unpacker;
use trefoil_kernels::varint::Cursor;
use trefoil_model::{Result, TimeRange};

use super::clocks::{Axis, Clocks, rows_within};
use super::column::{Decoder, Pick};
use super::hidden::Hidden;
use super::keys::Keys;
use super::read::Source;
use super::value_pages::{PagedBlock, VectorPages};
use super::{Index, Segment, malformed};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::range_of;
use crate::strip::{Strip, TimeOf, Visit};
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
    wanted: Vec<[u32; 2]>,
    columns: Vec<Column>,
    decoder: Decoder,
    strips: Strips,
    /// Those of the stripe at this position. A block of pages is often one strip, and would take longer to find them than to read.
    pages: (usize, VectorPages),
}

/// One value of the block at hand.
struct Column {
    /// Where it is in the source, unless it was added to the table after the segment was written.
    bytes: Option<(usize, Range<usize>)>,
    scales: SmallIntegers,
    heads: Heads,
    /// The runs that were last decoded by themselves.
    cells: ValueColumn,
}

#[derive(Default)]
struct Strips {
    clocks: Clocks,
    gathering: Vec<Gathering>,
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
        let file = (segment.opened.get(&segment.file.path)?, &*segment.file.path);
        self.source = Some(Source::open(&segment.index, file, blocks, like)?);
        let mut old = std::mem::take(&mut self.columns).into_iter();
        self.columns.extend(like.iter().map(|cells| {
            let (scales, heads) = old.next().map(|it| (it.scales, it.heads)).unwrap_or_default();
            Column { bytes: None, scales, heads, cells: cells.emptied() }
        }));
        self.strips.strip.set_values(like);
        self.pages = Default::default();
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
        let Self {
            source: Some(source),
            keys,
            own_clocks,
            wanted,
            columns,
            decoder,
            strips,
            pages,
        } = self
        else {
            return Ok(false);
        };
        let index = &*of.data.index;
        if !source.advance()? {
            strips.finish(of, predicate, visit)?;
            (self.source, strips.hidden, *pages) = Default::default();
            return Ok(false);
        }
        let has_pages = source.directory().is_some();
        let after_keys = if has_pages {
            source.skip_keys()?
        } else {
            source.keys(index, predicate, None, keys)?
        };
        if !has_pages && keys.columns.len == 0 {
            return Ok(true);
        }
        if strips.clocks.times > MAX_HELD_TIMES {
            strips.finish(of, predicate, visit)?;
        }
        for column in &mut *columns {
            column.bytes = source.fetch_value(index, column.cells.value, &after_keys)?;
        }
        if let Some(directory) = source.directory() {
            let (source, Strips { hidden, strip, .. }) = (&*source, strips);
            let bytes =
                |it: &Column| it.bytes.as_ref().map(|it| source.bytes_from(it.0, it.1.start));
            let columns = &Vec::from_iter(columns.iter().map(bytes));
            let after_keys = source.bytes(0, after_keys);
            if pages.0 != source.stripe() {
                *pages = (source.stripe(), VectorPages::new());
            }
            let block =
                PagedBlock { index, source, directory, after_keys, columns, pages: &pages.1 };
            block.read(predicate, strip, &mut |strip, time_of| {
                hide((strip, time_of), hidden, (of, predicate));
                visit(strip, time_of)
            })?;
            return Ok(true);
        }
        let (source, mut packs) = (&*source, Vec::with_capacity(columns.len()));
        for column in columns {
            packs.push(column.open(source, keys).ok_or_else(|| malformed(&source.path))?);
        }
        own_clocks.clear();
        own_clocks.resize(keys.vectors.len(), NO_CLOCK);
        let mut rest = wanted_runs(
            (index, source, keys),
            predicate,
            (own_clocks, &mut strips.clocks),
            wanted,
        )?;
        while let Some(&[_, clock]) = rest.first() {
            let axis = strips.clocks.all[clock as usize].axis;
            let chosen = strips.gathering_for(axis, (of, predicate), visit)?;
            let (gathering, mut takes) = (&mut strips.gathering[chosen], [Take::default(); LANES]);
            let lane = gathering.len;
            let mut take = || {
                rest = gathering.fill(rest, (keys, &strips.clocks), &mut takes)?;
                for (pack, gathered) in packs.iter_mut().zip(&mut gathering.columns) {
                    let Some(pack) = pack else { continue };
                    pack.take((keys, &takes[lane..gathering.len]), (gathered, lane), decoder)?;
                }
                Some(())
            };
            take().ok_or_else(|| malformed(&source.path))?;
            if gathering.len == LANES {
                strips.emit(chosen, (of, predicate), visit)?;
            }
        }
        Ok(true)
    }
}

/// The positions of the live runs of the block at hand that may have wanted rows, and of their clocks.
#[inline(never)]
fn wanted_runs<'a>(
    block @ (.., keys): (&Index, &Source, &Keys),
    predicate: &Predicate,
    (own_clocks, clocks): (&mut [u32], &mut Clocks),
    out: &'a mut Vec<[u32; 2]>,
) -> Result<&'a [[u32; 2]]> {
    let (runs, mut len) = (&keys.columns, 0);
    out.resize(runs.len, [0; 2]);
    let all = &mut out[..];
    for (at, (&series, &vector)) in runs.series().iter().zip(runs.vectors()).enumerate() {
        all[len] = [at as u32, vector as u32];
        len += usize::from(predicate.wants(series as u32));
    }
    out.truncate(len);
    let mut are_all_wanted = runs.replaced().is_empty();
    for [_, vector] in &mut *out {
        let own = &mut own_clocks[*vector as usize];
        if *own == NO_CLOCK {
            *own = clocks.open(block, keys.vectors[*vector as usize], predicate.time)?;
            are_all_wanted &= clocks.all[*own as usize].end > 0;
        }
        *vector = *own;
    }
    if !are_all_wanted {
        let is_live = |run: u32| runs.replaced().binary_search(&(run as i32)).is_err();
        out.retain(|&[run, clock]| clocks.all[clock as usize].end > 0 && is_live(run));
    }
    Ok(out)
}

impl Gathering {
    /// Gives lanes to some runs, each with its clock, until it is full or one is on another axis. Says what to take
    /// for each lane, and gives the runs that are left, unless the keys are malformed.
    #[inline(never)]
    fn fill<'a>(
        &mut self,
        mut runs: &'a [[u32; 2]],
        (keys, clocks): (&Keys, &Clocks),
        takes: &mut [Take; LANES],
    ) -> Option<&'a [[u32; 2]]> {
        let (series, lens) = (keys.columns.series(), keys.columns.lens().as_flattened());
        let ([ends, kept, skipped], mut lane, mut last) = (keys.columns.gaps(), self.len, NO_CLOCK);
        while lane < LANES
            && let &[[run, own], ref later @ ..] = runs
        {
            let (at, clock) = (run as usize, &clocks.all[own as usize]);
            if std::mem::replace(&mut last, own) != own {
                if clock.axis != self.axis {
                    break;
                }
                self.phases =
                    [self.phases[0].min(clock.phases[0]), self.phases[1].max(clock.phases[1])];
            }
            let gaps = ends[at] as usize..ends[at + 1] as usize;
            let count = clocks.place(
                clock,
                [&kept[gaps.clone()], &skipped[gaps]],
                (&mut self.places, lane),
            );
            (count <= lens[at] as u32).then_some(())?;
            (self.series[lane], self.clocks[lane]) = (series[at] as u32, own);
            takes[lane] = Take { sequence: run, count };
            (runs, lane) = (later, lane + usize::from(count > 0));
        }
        self.len = lane;
        Some(runs)
    }
}

/// One value of the block at hand, as its runs are taken.
struct Pack<'a> {
    bytes: &'a [u8],
    /// Unless it has oddities.
    unpacker: Option<Unpacker<'a>>,
    column: &'a mut Column,
}

impl Column {
    /// There is nothing if it is malformed.
    #[inline]
    fn open<'a>(&'a mut self, source: &'a Source, keys: &Keys) -> Option<Option<Pack<'a>>> {
        let Some((part, bytes)) = self.bytes.clone() else { return Some(None) };
        let (bytes, mut unpacker) = (source.bytes(part, bytes), None);
        let mut rest = Cursor(bytes);
        if rest.section()?.is_empty() {
            let pack = unpacker.insert(Unpacker::new(rest.0)?);
            self.scales.read(pack, keys.columns.len, Small::Plain)?;
            Isa::chosen().read_heads(pack, keys.columns.lens(), &mut self.heads)?;
        }
        Some(Some(Pack { bytes, unpacker, column: self }))
    }
}

impl Pack<'_> {
    /// Puts the starts of some of its later runs into the lanes from one on.
    #[inline]
    fn take(
        &mut self,
        (keys, takes): (&mut Keys, &[Take]),
        (gathered, lane): (&mut Gathered, usize),
        decoder: &mut Decoder,
    ) -> Option<()> {
        let (Column { scales, heads, cells, .. }, mut refused) = (&mut *self.column, u16::MAX);
        if let Some(pack) = &mut self.unpacker {
            let scales = (scales.values(), cells.ty);
            refused =
                Isa::chosen().take((pack, heads), takes, scales, lane, &mut gathered.sequences)?;
        }
        if refused == 0 || takes.is_empty() {
            return Some(());
        }
        let mut picks = Vec::new();
        for (lane, take) in (lane..).zip(takes).filter(|it| refused >> it.0 & 1 == 1) {
            gathered.others |= 1 << lane;
            picks.push(Pick { run: take.sequence as usize, rows: 0..take.count as usize });
        }
        if keys.runs.is_empty() {
            keys.list_runs()?;
        }
        cells.clear();
        decoder.decode(self.bytes, &keys.runs, &picks, cells)?;
        gathered.cells.extend((0..cells.bits.len()).map(|it| cells.number(it)));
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
        strip.shared_tags = 0;

        let time_of =
            &|row, lane: usize| clocks.time(&clocks.all[own[lane] as usize], (first + row) as u32);
        if axis.step == 0 {
            let span = |(row, &mask)| range_of(lanes_in(mask).map(|lane| time_of(row, lane)));
            strip.spans.clear();
            strip.spans.extend(strip.present.iter().enumerate().map(span));
            strip.step = 0;
        } else {
            strip.set_ticks((axis.origin, axis.step), *phases, first..rows.end);
        }

        for (numbers, gathered) in strip.columns.iter_mut().zip(&mut *columns) {
            numbers.reset(len);
            let magnitudes =
                isa.decode(&gathered.sequences, places, first..rows.end, &mut numbers.rows);
            numbers.magnitudes = magnitudes.filter(|_| gathered.others == 0);
            numbers.are_decimals = numbers.magnitudes.is_some();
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

        hide((strip, time_of), hidden, (of, predicate));
        places.clear(rows);
        visit(strip, time_of)
    }
}

/// Takes out of a strip the readings that have been replaced or deleted. `hidden` is found at the first strip.
#[inline]
fn hide(
    (strip, time_of): (&mut Strip, TimeOf),
    hidden: &mut Option<Hidden>,
    (of, predicate): Wanted,
) {
    let hidden = hidden.get_or_insert_with(|| Hidden::new(&of.replacements, predicate));
    for lane in 0..if hidden.is_empty() { 0 } else { strip.series.len() } {
        if hidden.has(strip.series[lane]) {
            for time in hidden.times_of(strip.series[lane]) {
                strip.hide(1 << lane, TimeRange { first: time, last: time }, time_of);
            }
        }
    }
    for tombstone in of.replacements.tombstones.as_of(predicate.stamp) {
        let own = strip.series.iter().enumerate().filter(|(_, it)| tombstone.has(**it));
        strip.hide(own.fold(0, |all, (lane, _)| all | 1 << lane), tombstone.time, time_of);
    }
}
