//! Which of the memtable's chunks stay in it, packed, when it is made durable.
//!
//! Frames of numbers stay. So do a few listed rows of the same [spells](crate::compaction::policy), which are mostly
//! corrections. Every chunk that stays lies in one spell, so that each spell can later be flushed by itself. All other
//! rows go to segments at once.

use std::collections::BTreeSet;
use std::sync::Arc;

use trefoil_exact::Digest;
use trefoil_kernels::bitset::BitSet;
use trefoil_kernels::lanes::PAGE_ROWS;
use trefoil_model::{ColumnType, ErrorKind, Result, Stamp, TimeRange};

use super::file;
use crate::Options;
use crate::compaction::policy::{slice_micros, spell_of};
use crate::files::directory::Directory;
use crate::memtable::{Chunk, Frame, Tick};
use crate::predicate::Predicate;
use crate::replacements::{Replacements, WithReplacements};
use crate::rowset::{RowSet, Visibility, range_of};
use crate::value_column::ValueColumn;
use crate::version::Version;

/// Frames of fewer cells than so many blocks have rows make a segment that costs next to nothing to merge.
const LEAST_BLOCKS: usize = 16;
/// Frames that are spread over more spells than this are thin enough to be merged by the slice.
const MAX_SPELLS: usize = 8;
/// The most listed rows that stay, in blocks.
const MAX_LISTED_BLOCKS: usize = 2;
/// A frame may continue any of the last so many reels. Corrections have the same times as the rows that they replace.
const OPEN_REELS: usize = 4;

type Held = WithReplacements<Chunk>;

/// Some chunks, regrouped.
pub struct Packing {
    outputs: Vec<(Arc<Chunk>, Origin)>,
}

/// Where a chunk's rows were.
struct Origin {
    /// Positions among the chunks that were regrouped, all of whose rows in `time` it has.
    sources: Vec<usize>,
    time: TimeRange,
    /// It has taken in their replacements and tombstones up to this stamp.
    absorbed: Stamp,
}

/// A frame of one spell.
struct Candidate<'a> {
    spell: TimeRange,
    source: usize,
    chunk: &'a Chunk,
    frame: &'a Frame,
}

impl Packing {
    /// Leaves so many chunks as they are, and none in the memtable.
    pub fn none(chunks: &[Held]) -> Self {
        Self { outputs: (0..chunks.len()).map(|at| unchanged(chunks, at)).collect() }
    }

    /// Packs the chunks that a version has after its packed ones, and writes a file of those that stay.
    pub fn new(version: &Version, directory: &Directory, options: &Options) -> Result<Self> {
        let (packed, chunks) = version.memtable.split_at(version.packed().len());
        let spell = {
            let slice = slice_micros(&version.table, options.window);
            move |time: i64| spell_of(time, slice)
        };
        let is_packable = |&at: &usize| {
            let Held { data, replacements, time } = &chunks[at];
            data.frame().is_some()
                && !data.values.is_empty()
                && data.has_only_numbers()
                && replacements.tombstones.is_empty()
                && time.last <= spell(spell(time.first).last.saturating_add(1)).last
        };
        let (frames, mut others): (Vec<_>, Vec<_>) = (0..chunks.len()).partition(is_packable);
        let cells = frames.iter().map(|&at| chunks[at].data.len() * chunks[at].data.values.len());
        let ends = frames.iter().flat_map(|&at| [chunks[at].time.first, chunks[at].time.last]);
        let mut spells = BTreeSet::from_iter(ends.map(|time| spell(time).first));
        if spells.len() > MAX_SPELLS
            || packed.is_empty() && cells.sum::<usize>() < LEAST_BLOCKS * options.block_rows
        {
            return Ok(Self::none(chunks));
        }
        spells.extend(packed.iter().map(|it| spell(it.time.first).first));

        let mut staying = pack_frames(chunks, &frames, version, spell)?;
        let (mut leaving, mut room) = (Vec::new(), MAX_LISTED_BLOCKS * options.block_rows);
        let is_small = |&mut at: &mut usize| {
            let chunk = &chunks[at].data;
            let fits = chunk.frame().is_none()
                && chunk.len() <= room
                && chunk.values.iter().all(|cells| cells.ty != ColumnType::Text);
            room -= if fits { chunk.len() } else { 0 };
            fits
        };
        let lists = Vec::from_iter(others.extract_if(.., is_small));
        let periods = periods(&spells, spell);
        for ((chunk, origin), stays) in join_lists(chunks, lists, &periods, version)? {
            if stays { &mut staying } else { &mut leaving }.push((chunk, origin));
        }
        if !staying.is_empty() {
            let all = staying.iter_mut().map(|it| &mut it.0);
            file::write(directory, all, version.applied.stamp)?;
        }

        let new =
            staying.into_iter().chain(leaving).map(|(chunk, origin)| (Arc::new(chunk), origin));
        let outputs = Vec::from_iter(new.chain(others.iter().map(|&at| unchanged(chunks, at))));
        let digest: Digest = outputs.iter().map(|it| it.0.digest).sum();
        if digest != chunks.iter().map(|it| it.data.digest).sum() {
            let message = "packed chunks do not hold the rows that went into them";
            return Err(ErrorKind::Corrupt.error(message));
        }
        Ok(Self { outputs })
    }

    /// The new chunks, with the replacements that the old ones now have. First come those that stay, and then the others.
    pub fn chunks(&self, old: &[Held]) -> (Vec<Held>, Vec<Held>) {
        let held = |(data, Origin { sources, time, absorbed }): &(Arc<Chunk>, Origin)| {
            let sources = || sources.iter().map(|&at| &old[at].replacements);
            let tombstones = sources().flat_map(|it| it.tombstones.iter());
            let tombstones = tombstones.filter(|it| it.until > *absorbed).cloned();
            let mut replacements = Replacements::default().with(tombstones.collect());
            let later = [Stamp(absorbed.0.saturating_add(1)), Visibility::NEVER];
            sources().for_each(|all| replacements.add_some(all, *time, later));
            Held { data: Arc::clone(data), replacements, time: data.time }
        };
        let is_new = |(data, origin): &(Arc<Chunk>, Origin)| {
            !Arc::ptr_eq(data, &old[origin.sources[0]].data)
        };
        let (mut staying, mut leaving) = (Vec::new(), Vec::new());
        for output in &self.outputs {
            match is_new(output) {
                true if output.0.home.is_some() => staying.push(held(output)),
                true => leaving.push(held(output)),
                false => leaving.push(old[output.1.sources[0]].clone()),
            }
        }
        (staying, leaving)
    }
}

fn unchanged(chunks: &[Held], at: usize) -> (Arc<Chunk>, Origin) {
    let origin = Origin { sources: vec![at], time: chunks[at].time, absorbed: Visibility::ALWAYS };
    (Arc::clone(&chunks[at].data), origin)
}

/// Packs the frames at some positions, each of which lies in one spell or two.
fn pack_frames(
    chunks: &[Held],
    frames: &[usize],
    version: &Version,
    spell: impl Fn(i64) -> TimeRange,
) -> Result<Vec<(Chunk, Origin)>> {
    let crosses = |&at: &usize| !spell(chunks[at].time.first).contains(chunks[at].time.last);
    let (crossing, whole): (Vec<usize>, Vec<usize>) = frames.iter().copied().partition(crosses);
    let mut halves = Vec::new();
    for at in crossing {
        let spells = [chunks[at].time.first, chunks[at].time.last].map(&spell);
        halves.extend(
            spells.iter().filter_map(|&it| Some((at, cut(&chunks[at].data, it, version)?))),
        );
    }
    let all = whole.iter().map(|&at| (at, &*chunks[at].data));
    let all = all.chain(halves.iter().map(|(at, chunk)| (*at, chunk)));
    let mut all = Vec::from_iter(all.filter_map(|(source, chunk)| {
        Some(Candidate { spell: spell(chunk.time.first), source, chunk, frame: chunk.frame()? })
    }));
    all.sort_by_key(|it| (it.spell.first, it.frame.roster.id, it.chunk.time.first));

    let mut outputs = Vec::new();
    let families =
        all.chunk_by(|a, b| (a.spell, a.frame.roster.id) == (b.spell, b.frame.roster.id));
    for reel in families.flat_map(reels) {
        for some in reel.chunks(reel.len().div_ceil(reel.len().div_ceil(PAGE_ROWS))) {
            let chunk = Chunk::pack(&Vec::from_iter(some.iter().map(|it| (it.chunk, it.frame))))?;
            let sources = some.iter().map(|it| it.source).collect();
            outputs.push((
                chunk,
                Origin { sources, time: some[0].spell, absorbed: Visibility::ALWAYS },
            ));
        }
    }
    Ok(outputs)
}

/// A frame with the lines of another that lie in `time`, if any does.
fn cut(chunk: &Chunk, time: TimeRange, version: &Version) -> Option<Chunk> {
    let frame @ Frame { roster, tick, .. } = chunk.frame()?;
    let slots = frame.slots(None, time);
    let mut rows = RowSet::of(chunk.values.iter().map(ValueColumn::emptied).collect());
    frame.copy(&slots, &chunk.values, &mut rows);
    let any = *rows.times.first()?;
    let line = |line: usize| match tick.of_line(line).filter(|&own| time.contains(own)) {
        Some(own) => (own, tick.rows_of_lines[line]),
        None => (any, 0),
    };
    let (times, counts): (Vec<_>, Vec<_>) = (0..roster.lines).map(line).unzip();
    let frame = Frame {
        roster: Arc::clone(roster),
        tick: Tick::new(tick.stamp, times, counts.into()),
        present: BitSet::of(roster.series.len(), slots),
    };
    Some(Chunk::of_frame(frame, chunk.values.clone(), rows.digest(&version.dictionary), false))
}

/// Deals frames of one roster, which are in order of time, to *reels*: frames with the same values, in which each
/// line's times rise.
fn reels<'a>(frames: &'a [Candidate<'a>]) -> Vec<Vec<&'a Candidate<'a>>> {
    let mut reels: Vec<(Vec<&Candidate>, Vec<Option<i64>>)> = Vec::new();
    for next in frames {
        let (tick, lines) = (&next.frame.tick, next.frame.roster.lines);
        let values = |it: &'a Candidate| it.chunk.values.iter().map(|cells| cells.value);
        let continues = |&at: &usize| {
            let rises = |(line, &last)| tick.of_line(line).is_none_or(|it| last < Some(it));
            values(reels[at].0[0]).eq(values(next)) && reels[at].1.iter().enumerate().all(rises)
        };
        let (reel, last_times) =
            match (reels.len().saturating_sub(OPEN_REELS)..reels.len()).find(continues) {
                Some(at) => &mut reels[at],
                None => reels.push_mut((Vec::new(), vec![None; lines])),
            };
        reel.push(next);
        for (line, last) in last_times.iter_mut().enumerate() {
            *last = tick.of_line(line).or(*last);
        }
    }
    reels.into_iter().map(|it| it.0).collect()
}

/// Cuts all of time into the spells that begin at these times, and the gaps around them. Says which are spells.
fn periods(spells: &BTreeSet<i64>, spell: impl Fn(i64) -> TimeRange) -> Vec<(TimeRange, bool)> {
    let (mut periods, mut next) = (Vec::new(), Some(i64::MIN));
    for own in spells.iter().map(|&first| spell(first)) {
        let gap = next.filter(|&first| first < own.first);
        periods.extend(gap.map(|first| (TimeRange { first, last: own.first - 1 }, false)));
        periods.push((own, true));
        next = own.last.checked_add(1);
    }
    periods.extend(next.map(|first| (TimeRange { first, last: i64::MAX }, false)));
    periods
}

/// One list for each period in which the lists at some positions have rows, and whether that period is a spell.
fn join_lists(
    chunks: &[Held],
    lists: Vec<usize>,
    periods: &[(TimeRange, bool)],
    version: &Version,
) -> Result<Vec<((Chunk, Origin), bool)>> {
    let (mut outputs, absorbed) = (Vec::new(), version.applied.stamp);
    let all = range_of(lists.iter().flat_map(|&at| [chunks[at].time.first, chunks[at].time.last]));
    for &(time, is_spell) in periods.iter().filter(|it| !lists.is_empty() && it.0.overlaps(all)) {
        let sources = lists.iter().copied().filter(|&at| chunks[at].time.overlaps(time));
        let sources = Vec::from_iter(sources);
        let mut rows = Chunk::blank_for(sources.iter().map(|&at| &*chunks[at].data));
        let predicate = Predicate { stamp: absorbed, time, ..Predicate::ALL };
        sources.iter().try_for_each(|&at| chunks[at].read_stored(&predicate, &mut rows))?;
        if rows.len() > 0 {
            let digest = rows.digest(&version.dictionary);
            let chunk = Chunk::of_stored(rows, digest, &version.dictionary.read());
            outputs.push(((chunk, Origin { sources, time, absorbed }), is_spell));
        }
    }
    Ok(outputs)
}
