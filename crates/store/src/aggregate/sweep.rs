//! Adding the rows of some ranges of time to a partial aggregate, from the cheapest source of each.

use std::collections::VecDeque;
use std::sync::Arc;

use trefoil_kernels::bitset::BitSet;
use trefoil_model::{Cost, Result, Stamp, TimeRange};

use super::arrivals::Arrival;
use super::deleted::Deleted;
use super::groups::Resolved;
use super::partial::Partial;
use super::question::{Question, Shortcuts};
use super::rows::Adder;
use super::sources::{Source, Taken, segments_of};
use super::strips::StripAdder;
use super::summaries::{Doubt, Skim, Summariser, Unsettled, Verdict, divide};
use super::tiles::add_gaps;
use super::workspace::Workspace;
use crate::memtable::{FrameList, chunks_in, take_frames};
use crate::predicate::Predicate;
use crate::read::estimate::{cost_of_chunk, share_of_series};
use crate::read::scan::Pruner;
use crate::rowset::RowSet;
use crate::segment::ahead::{self, Fetch};
use crate::segment::{Reader, Segment, Tier, Waits};
use crate::series::Selection;
use crate::strip::{Strip, TimeOf};

/// The blocks that one step reads. A page of summaries is about as large, and counts as one.
const STEP_BLOCKS: usize = 64;
/// A step also ends once it has passed over so many rows of strips, which takes about a quarter of a millisecond.
const STEP_PASSES: usize = 64 << 10;
/// Rows are gathered until there are so many, and then added.
const BATCH_ROWS: usize = 2048;
const BATCH_BYTES: usize = 4 << 20;
/// One series in so many is a small share.
const NARROW: usize = 8;
/// Once summaries have spared a segment of pages few of its blocks, so many more are read without a look at theirs.
const UNSKIMMED: usize = 15;

/// Something to read, for the rows that it has in a range of time.
struct Task {
    time: TimeRange,
    /// The series to read, if they are fewer than the sweep's.
    series: Option<Arc<Selection>>,
    work: Work,
}

enum Work {
    /// The chunks at these positions of the memtable, which count as one block.
    Chunks(Vec<usize>),
    /// Frames that make strips together. Each of their chunks counts as one.
    Frames(FrameList),
    /// Some blocks of the segment at this position.
    Blocks(usize, Vec<u32>),
    /// With the blocks that may have to be read after it, if its summaries do not settle a condition.
    Skim(Skim, u64),
    /// Nothing: all the rows of a [slice](super::slices) have been read.
    Close,
}

/// What is being read. Segments are named by their positions.
enum Reading {
    Rows(usize, Box<Reader>),
    Strips(usize),
    Frames,
}

impl Task {
    fn blocks(&self) -> u64 {
        match &self.work {
            Work::Chunks(_) => 1,
            Work::Frames(list) => list.chunks.len() as u64,
            Work::Blocks(_, blocks) => blocks.len() as u64,
            Work::Skim(skim, feared) => skim.pages() + feared,
            Work::Close => 0,
        }
    }
}

impl Shortcuts {
    /// The tiers of a file that can be used at `stamp`, the quickest to read first.
    pub(super) fn tiers(self, file: &Segment, stamp: Stamp) -> impl Iterator<Item = Tier> {
        let suit = self.cohorts && file.index.has_cohorts_by(self.tags[0], self.tags[1]);
        let cohorts = file.index.cohorts.iter().copied().filter(move |_| suit);
        let are_usable = self.summaries && file.is_summarised_at(stamp);
        cohorts.chain([file.index.series]).filter(move |_| are_usable)
    }
}

/// A partial aggregate, and the reading that will fill it.
pub struct Sweep {
    pub question: Arc<Question>,
    pub resolved: Arc<Resolved>,
    pub partial: Partial,
    /// Its time is that of the task in hand.
    predicate: Predicate,
    /// What takes its place for a task that has series of its own.
    narrower: Option<Predicate>,
    shortcuts: Shortcuts,
    adder: Adder,
    /// If the question suits strips, and may take shortcuts.
    strips: Option<StripAdder>,
    workspace: Option<Box<Workspace>>,
    tasks: VecDeque<Task>,
    /// How many of the last have not been named [to fetch](Self::next_fetches), at most.
    unnamed: usize,
    reading: Option<Reading>,
    /// They are looked into last, when the sheet has all else that could make them harmless.
    doubts: Vec<Doubt>,
    /// How many more segments of pages are read without a look at their summaries.
    unskimmed: usize,
    blocks: u64,
    blocks_read: u64,
    /// Rows that have been read but not yet added.
    rows: RowSet,
}

impl Sweep {
    pub fn new(question: &Arc<Question>, resolved: &Arc<Resolved>) -> Self {
        let Question { stamp, filter, parts, .. } = &**question;
        let has_row_keys = !question.grouping().row_keys.is_empty();
        let series = resolved.series.clone();
        Self {
            question: Arc::clone(question),
            resolved: Arc::clone(resolved),
            partial: Partial::new(parts, resolved.groups.len(), has_row_keys),
            predicate: Predicate { stamp: *stamp, time: filter.time, series, ..Predicate::ALL },
            narrower: None,
            shortcuts: question.shortcuts(),
            adder: Adder::new(question, resolved),
            strips: question.suits_strips().then(|| StripAdder::new(question, resolved)),
            workspace: None,
            tasks: VecDeque::new(),
            unnamed: 0,
            reading: None,
            doubts: Vec::new(),
            unskimmed: 0,
            blocks: 0,
            blocks_read: 0,
            rows: RowSet::of(question.blank_values()),
        }
    }

    /// The first rounds of a search read only times in which it expects the last rows, and do not.
    pub fn use_summaries_for_ends(&mut self, uses: bool) {
        if self.shortcuts.periods_in_interval > 1 {
            self.shortcuts.summaries = uses;
        }
    }

    /// Whether it has been [narrowed](Self::narrow_to_unseen) to a small share of its series.
    pub fn is_narrow(&self) -> bool {
        self.predicate
            .series
            .as_ref()
            .is_some_and(|left| left.len() * NARROW <= self.resolved.len())
    }

    /// About what the tasks that it has yet to begin cost.
    pub fn cost(&self) -> Cost {
        let version = &*self.question.version;
        let share = share_of_series(version, &self.predicate);
        let of_rows = |cost| self.question.cost_of_rows(cost);
        let cost = |task @ &Task { time, .. }: &Task| match &task.work {
            // Frames know how many rows each stem has.
            Work::Chunks(chunks) if self.shortcuts.stems => {
                Cost { blocks: chunks.len() as u64, ..Cost::default() }
            }
            Work::Chunks(chunks) | Work::Frames(FrameList { chunks, .. }) => of_rows(
                chunks.iter().map(|&at| cost_of_chunk(&version.memtable[at], share, time)).sum(),
            ),
            Work::Blocks(at, _) => {
                of_rows(version.segments[*at].data.cost_of_blocks(task.blocks(), share, time))
            }
            Work::Skim(Skim { source, tier, rosters, periods, .. }, feared) => {
                let file = source.file(version);
                file.cost_of_summaries(*tier, rosters, periods.clone(), share)
                    + of_rows(file.cost_of_blocks(*feared, share, time))
            }
            Work::Close => Cost::default(),
        };
        self.tasks.iter().map(cost).sum()
    }

    pub fn blocks_left(&self) -> u64 {
        self.blocks - self.blocks_read
    }

    pub fn blocks_read(&self) -> u64 {
        self.blocks_read
    }

    /// About the memory that its states take.
    pub fn bytes(&self) -> usize {
        self.partial.bytes() + self.call_bytes()
    }

    /// The part of that which can grow with the rows.
    pub fn call_bytes(&self) -> usize {
        self.adder.bytes() + self.strips.as_ref().map_or(0, StripAdder::bytes)
    }

    pub fn is_done(&self) -> bool {
        self.tasks.is_empty() && self.reading.is_none() && self.doubts.is_empty()
    }

    /// Plans to add the rows of these ranges, which its intervals cover.
    pub fn cover(&mut self, ranges: &[TimeRange]) {
        if self.question.aggregate.has_walk() {
            for time in super::slices::of(ranges, &self.question.version, &self.predicate) {
                self.cover_from_sources(&[time]);
                self.tasks.push_back(Task { time, series: None, work: Work::Close });
                self.unnamed += 1;
            }
            return;
        }
        self.cover_from_sources(ranges);
    }

    /// Plans to add some frames that came late. Its question [suits strips](Question::suits_strips).
    pub fn add_arrivals(&mut self, arrivals: &[Arrival]) {
        let all = &self.question.version.memtable;
        for &Arrival { stamp, time, ref chunks } in arrivals {
            for &at in chunks {
                let Some(list) = FrameList::of_write(all, at, stamp, &self.predicate) else {
                    continue;
                };
                self.tasks.push_back(Task { time, series: None, work: Work::Frames(list) });
                self.blocks += 1;
                self.unnamed += 1;
            }
        }
    }

    fn cover_from_sources(&mut self, ranges: &[TimeRange]) {
        self.predicate.time = TimeRange::default();
        let (version, predicate, shortcuts) =
            (&*self.question.version, &self.predicate, self.shortcuts);
        let (mut pruner, mut tasks) = (predicate.pruner(version), Vec::with_capacity(16));
        for &time in ranges {
            let summaries_of = self.shortcuts.summaries.then_some(predicate);
            let deleted =
                summaries_of.and_then(|predicate| Deleted::within(version, predicate, time));
            let mut plan = |time| {
                let sources = Source::all_in(version, time, summaries_of);
                self.plan_files(sources, (time, shortcuts), (predicate, &mut pruner), &mut tasks);
            };
            match deleted {
                None => plan(time),
                Some(deleted) => {
                    let mut around = Vec::new();
                    add_gaps(time, [deleted.time].into_iter(), &mut around);
                    around.into_iter().for_each(plan);
                    self.plan_deleted(deleted, &mut tasks);
                }
            }
        }
        self.plan_memtable(ranges, &mut tasks);
        self.blocks += tasks.iter().map(Task::blocks).sum::<u64>();
        self.unnamed += tasks.len();
        self.tasks.extend(tasks);
    }

    /// Appends the tasks for what the memtable has of some ranges, which are in order and apart.
    fn plan_memtable(&self, ranges: &[TimeRange], tasks: &mut Vec<Task>) {
        let (all, predicate) = (&self.question.version.memtable[..], &self.predicate);
        let task = |range: usize, work| Task { time: ranges[range], series: None, work };
        let mut found = chunks_in(all, ranges);
        if self.strips.is_some() && !self.shortcuts.stems {
            let mut lists = take_frames(all, &mut found, predicate);
            if self.strips.as_ref().is_some_and(StripAdder::has_backlog) {
                lists.sort_by_key(|(range, list)| (*range, all[list.chunks[0]].time.first));
            }
            lists.first().inspect(|(_, list)| list.prefetch(all, &self.rows.values));
            tasks.extend(lists.into_iter().map(|(range, list)| task(range, Work::Frames(list))));
        }
        found.retain(|&(_, at)| all[at].may_match(predicate));
        found.sort_unstable();
        let at_once = if self.shortcuts.stems { 8 } else { 1 };
        for some in found.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.chunks(at_once)) {
            tasks.push(task(some[0].0, Work::Chunks(some.iter().map(|it| it.1).collect())));
        }
    }

    /// Appends the tasks for what the files have of a time in which rows have been deleted.
    fn plan_deleted(&self, Deleted { time, intact, remains }: Deleted, tasks: &mut Vec<Task>) {
        let version = &*self.question.version;
        let mut plan = |series: Selection, segment: Option<usize>| {
            let (predicate, mut own) = (self.predicate_of(time, series), Vec::new());
            let mut pruner = predicate.pruner(version);
            if let Some(at) = segment {
                let work = Work::Blocks(at, pruner.blocks_of(&version.segments[at].data));
                own.extend(Some(Task { time, series: None, work }).filter(|it| it.blocks() > 0));
            } else {
                let shortcuts = Shortcuts { cohorts: false, ..self.shortcuts };
                let sources = Source::all_in(version, time, Some(&predicate));
                self.plan_files(sources, (time, shortcuts), (&predicate, &mut pruner), &mut own);
            }
            let series = predicate.series.map(Arc::new);
            tasks.extend(own.into_iter().map(|task| Task { series: series.clone(), ..task }));
        };
        if intact.len() > 0 {
            plan(intact, None);
        }
        remains.into_iter().for_each(|(at, series)| plan(series, Some(at)));
    }

    /// Appends the tasks for what some files, the highest first, have of a range of time.
    fn plan_files(
        &self,
        sources: impl Iterator<Item = Source>,
        (time, shortcuts): (TimeRange, Shortcuts),
        (predicate, pruner): (&Predicate, &mut Pruner),
        tasks: &mut Vec<Task>,
    ) {
        let (version, mut taken) = (&*self.question.version, Taken::default());
        for source in sources {
            let (file, before) = (source.file(version), tasks.len());
            let mut add = |time, work| tasks.push(Task { time, series: None, work });
            for time in taken.left_to(source, version, time) {
                let tiers = shortcuts.tiers(file, predicate.stamp);
                let marked = source.marked(version, predicate, time);
                let wanted = (predicate, &self.rows.values[..]);
                let intervals = (&self.partial.intervals[..], self.shortcuts.periods_in_interval);
                let division = divide(&marked, tiers, time, intervals, wanted);
                for time in division.scanned {
                    if let Source::Segment(at) = source
                        && let blocks = pruner.blocks_in(file, time)
                        && !blocks.is_empty()
                    {
                        add(time, Work::Blocks(at, blocks));
                    }
                }
                for (tier, periods) in division.summarised {
                    let time_of = |period| tier.periods.time(period);
                    let (first, last) =
                        (time_of(periods.start).first, time_of(periods.end - 1).last);
                    let time = time.intersect(TimeRange { first, last });
                    taken.add(source, time);
                    let mut feared = match source {
                        Source::Segment(_) if self.shortcuts.are_uncertain => {
                            pruner.blocks_in(file, time).len() as u64
                        }
                        _ => 0,
                    };
                    let rosters = file.rosters_matching(tier, pruner.ranks_in(file));
                    for some in rosters.chunks(STEP_BLOCKS.div_ceil(periods.len())) {
                        let is_whole = some.len() == rosters.len();
                        let (rosters, periods) = (some.into(), periods.clone());
                        let skim =
                            Skim { source, tier, rosters, periods, is_whole, is_counted: false };
                        add(time, Work::Skim(skim, std::mem::take(&mut feared)));
                    }
                }
            }
            if tasks.len() > before {
                file.note_demand();
            }
        }
    }

    /// Deals its tasks out to so many others, which have the same cells and no rows yet.
    pub fn divide(&mut self, count: usize) -> Vec<Self> {
        let each = self.blocks_left().div_ceil(count as u64);
        let new = |_| {
            let mut other = Self::new(&self.question, &self.resolved);
            other.partial.add_intervals(self.partial.intervals.iter().copied());
            other
        };
        let (mut others, mut at) = (Vec::from_iter((0..count).map(new)), 0);
        while let Some(mut task) = self.tasks.pop_front() {
            at += usize::from(others[at].blocks >= each && at + 1 < count);
            let room = each.saturating_sub(others[at].blocks) as usize;
            let rest = match &mut task.work {
                Work::Blocks(segment, blocks) if (1..blocks.len()).contains(&room) => {
                    Some(Work::Blocks(*segment, blocks.split_off(room)))
                }
                Work::Frames(list) if (1..list.chunks.len()).contains(&room) => {
                    Some(Work::Frames(list.split_off(room)))
                }
                _ => None,
            };
            if let Some(work) = rest {
                self.tasks.push_front(Task { time: task.time, series: task.series.clone(), work });
            }
            others[at].blocks += task.blocks();
            others[at].tasks.push_back(task);
        }
        self.blocks = self.blocks_read;
        others
    }

    /// Leaves only the series of groups that have no row yet, and says whether there are any.
    pub fn narrow_to_unseen(&mut self) -> bool {
        let (rows, groups) = (&self.partial.sheet.rows, &self.resolved.groups);
        let unseen = rows.iter().filter(|&&rows| rows == 0).count();
        if (1..rows.len()).contains(&unseen) {
            let is_unseen = |&id: &u32| rows[groups.of(id) as usize] == 0;
            self.predicate.series = Some(match self.predicate.series.take() {
                Some(selection) => selection.only(is_unseen),
                None => {
                    let mut ids: Vec<u32> = (0..groups.series_bound as u32).collect();
                    ids.retain(is_unseen);
                    Selection::of(groups.series_bound, ids)
                }
            });
        }
        unseen > 0
    }

    /// Reads at most one batch of rows, since formulas may take long over it.
    pub fn step(&mut self) -> Result<()> {
        let until = self.blocks_read + STEP_BLOCKS as u64;
        let had_named = self.tasks.len() > self.unnamed;
        for _ in 0..STEP_BLOCKS {
            if self.blocks_read >= until || self.has_batch() || self.is_done() {
                break;
            }
            let (outcome, waits) = Waits::of(|| self.read_next());
            outcome.inspect_err(|error| self.question.version.alarm.note(error))?;
            // The rest may be worth fetching ahead.
            if waits.slow > 0 || had_named && self.tasks.len() == self.unnamed {
                break;
            }
        }
        self.strips.iter_mut().for_each(|it| it.end_step(&mut self.partial));
        if self.reading.is_none() {
            Workspace::give_back(self.workspace.take());
        }
        self.add_rows(false)
    }

    /// What its next tasks will read, once it has begun all those that it last named.
    pub fn next_fetches(&mut self) -> Vec<Fetch> {
        if self.tasks.len() > self.unnamed {
            return Vec::new();
        }
        let (version, mut named) = (&*self.question.version, 0);
        let batch =
            ahead::batch(self.tasks.iter().inspect(|_| named += 1).map(|task| match &task.work {
                Work::Blocks(at, blocks) => {
                    Some(version.segments[*at].data.fetch_of_blocks(blocks, &self.rows.values))
                }
                Work::Skim(Skim { source, tier, rosters, periods, .. }, _) => {
                    Some(source.file(version).fetch_of_summaries(*tier, rosters, periods.clone()))
                }
                _ => None,
            }));
        self.unnamed = self.tasks.len() - named;
        batch
    }

    fn has_batch(&self) -> bool {
        let (slow_rows, passes) =
            self.strips.as_ref().map_or((0, 0), |it| (it.slow_rows, it.passes));
        self.rows.len() + slow_rows >= BATCH_ROWS
            || self.rows.bytes() >= BATCH_BYTES
            || passes >= STEP_PASSES
    }

    /// Completes the partial aggregate, once it is done.
    pub fn finish(&mut self) -> Result<()> {
        if let Some(strips) = &mut self.strips {
            strips.finish(&mut self.partial, &mut self.adder)?;
        }
        self.adder.finish(&mut self.partial)
    }

    fn read_next(&mut self) -> Result<()> {
        if self.reading.is_some() {
            return self.read_block(false);
        }
        let Some(Task { time, series, work }) = self.tasks.pop_front() else {
            return self.settle_a_doubt();
        };
        self.predicate.time = time;
        self.narrower = series.map(|series| self.predicate_of(time, Arc::unwrap_or_clone(series)));
        match work {
            Work::Chunks(chunks) => {
                for at in chunks {
                    self.read_chunk(at)?;
                }
                self.blocks_read += 1;
            }
            Work::Frames(list) => {
                let all = &self.question.version.memtable;
                if let Some(Task { work: Work::Frames(next), .. }) = self.tasks.front() {
                    next.prefetch(all, &self.rows.values);
                }
                self.blocks_read += list.chunks.len() as u64;
                let reader = &mut self.workspace.get_or_insert_with(Workspace::take).frames;
                reader.open(
                    all,
                    &list,
                    (
                        self.narrower.as_ref().unwrap_or(&self.predicate),
                        self.question.telling_tags(),
                    ),
                    &self.rows.values,
                );
                self.reading = Some(Reading::Frames);
            }
            Work::Blocks(at, blocks) => self.open(at, blocks)?,
            Work::Skim(skim, feared) => {
                self.blocks -= feared;
                self.skim_or_read(skim, feared)?;
            }
            Work::Close => {
                self.add_rows(false)?;
                self.adder.whole = Some(time);
                self.finish()?;
            }
        }
        Ok(())
    }

    fn open(&mut self, at: usize, blocks: Vec<u32>) -> Result<()> {
        let segment = &*self.question.version.segments[at].data;
        // Strips know nothing of stamps.
        let reading = if self.strips.is_some() && segment.is_summarised_at(self.predicate.stamp) {
            let workspace = self.workspace.get_or_insert_with(Workspace::take);
            workspace.blocks.open(segment, blocks, &self.rows.values)?;
            Reading::Strips(at)
        } else {
            let reader = Reader::open(&segment.index, &segment.file.path, blocks, &self.rows)?;
            Reading::Rows(at, Box::new(reader))
        };
        self.reading = Some(reading);
        Ok(())
    }

    /// Reads a little more of what is open, or else closes that.
    fn read_block(&mut self, are_counted: bool) -> Result<()> {
        let Self { question, partial, adder, reading: Some(reading), .. } = self else {
            return Ok(());
        };
        let (version, predicate) =
            (&*question.version, self.narrower.as_ref().unwrap_or(&self.predicate));
        let has_more = match (&mut *reading, &mut self.strips, self.workspace.as_deref_mut()) {
            (Reading::Rows(at, reader), ..) => {
                reader.read(&version.segments[*at], predicate, &mut self.rows)?
            }
            (reading, Some(strips), Some(Workspace { blocks, frames, room, .. })) => {
                let add = &mut |strip: &mut Strip, time_of: TimeOf| {
                    strips.add(
                        (strip, time_of),
                        (predicate.time, are_counted),
                        (partial, adder),
                        room,
                    )
                };
                match reading {
                    Reading::Strips(at) => blocks.read(&version.segments[*at], predicate, add)?,
                    _ => frames.read(&version.memtable, add)?,
                }
            }
            _ => unreachable!("it was opened for strips"),
        };
        self.blocks_read += u64::from(has_more && !matches!(reading, Reading::Frames));
        self.reading.take_if(|_| !has_more);
        Ok(())
    }

    fn predicate_of(&self, time: TimeRange, series: Selection) -> Predicate {
        Predicate { stamp: self.predicate.stamp, time, series: Some(series), ..Predicate::ALL }
    }

    /// A strip of pages costs as much for one lane as for all. So summaries that leave a condition open for a few series in
    /// most of the `feared` blocks have gained nothing, and those of the next segments most likely would not either.
    fn skim_or_read(&mut self, skim: Skim, feared: u64) -> Result<()> {
        let version = &*self.question.version;
        let index = &skim.source.file(version).index;
        let (Source::Segment(at), true) =
            (skim.source, feared > 0 && skim.is_whole && 2 * index.paged_rows > index.rows)
        else {
            return self.skim(skim);
        };
        if let Some(fewer) = self.unskimmed.checked_sub(1) {
            let predicate = self.narrower.as_ref().unwrap_or(&self.predicate);
            let blocks = predicate.pruner(version).blocks_of(&version.segments[at].data);
            (self.unskimmed, self.blocks) =
                (fewer, self.blocks - skim.pages() + blocks.len() as u64);
            return self.open(at, blocks);
        }
        let before = self.blocks;
        self.skim(skim)?;
        self.unskimmed = if 4 * (self.blocks - before) > 3 * feared { UNSKIMMED } else { 0 };
        Ok(())
    }

    /// Adds the summaries that will do, and plans to look more closely at the other series.
    fn skim(&mut self, mut skim: Skim) -> Result<()> {
        self.blocks_read += skim.pages();
        let (version, predicate) =
            (&*self.question.version, self.narrower.as_ref().unwrap_or(&self.predicate));
        let (source, time, periods) = (skim.source, predicate.time, skim.tier.periods);
        let segment = &source.marked(version, predicate, time);
        let summariser = &Summariser::new(&self.question, &self.resolved);
        let wanted = (predicate, &self.rows.values[..]);
        let (unsettled, is_useful) = match self.shortcuts.are_uncertain {
            true => skim.find_unsettled(&segment.data, wanted, summariser)?,
            false => (Unsettled::default(), true),
        };
        if is_useful {
            self.doubts.extend(skim.add(
                segment,
                wanted,
                (summariser, &mut self.partial),
                &unsettled,
            )?);
            if self.shortcuts.periods_in_interval > 1 {
                // Most doubts about a last value are ended by the next period's summary.
                let sheet = &self.partial.sheet;
                self.doubts.retain(|it| sheet.would_change(it.part, it.cell, it.bound));
            }
        }
        if unsettled.series.is_empty() {
            return Ok(());
        }

        let [first, last] =
            [unsettled.periods.start, unsettled.periods.end - 1].map(|it| periods.time(it));
        let time = time.intersect(TimeRange { first: first.first, last: last.last });
        let series = Selection::of(self.resolved.groups.series_bound, unsettled.series);
        let predicate = self.predicate_of(time, series);
        let (mut pruner, mut tasks) = (predicate.pruner(version), Vec::new());
        match source {
            Source::Segment(at) => {
                let blocks = pruner.blocks_of(&segment.data);
                tasks.push(Task { time, series: None, work: Work::Blocks(at, blocks) });
            }
            Source::Rollup(at) => {
                let beneath = segments_of(version, at, time).map(Source::Segment);
                self.plan_files(
                    beneath,
                    (time, self.shortcuts),
                    (&predicate, &mut pruner),
                    &mut tasks,
                );
            }
        }
        let series = predicate.series.map(Arc::new);
        for task in tasks {
            self.blocks += task.blocks();
            // It comes next, unless others have been fetched ahead. Then it can be fetched with those that they lead to.
            let named = self.tasks.len().saturating_sub(self.unnamed);
            self.tasks.insert(named, Task { series: series.clone(), ..task });
            self.unnamed = self.tasks.len() - named;
        }
        Ok(())
    }

    fn read_chunk(&mut self, at: usize) -> Result<()> {
        let Self { question, resolved, predicate, narrower, partial, .. } = self;
        let predicate = narrower.as_ref().unwrap_or(predicate);
        let chunk = &question.version.memtable[at];
        let (summariser, mut interval) = (Summariser::new(question, resolved), 0);
        let add = |time, id, rows| {
            // Stems are used only where no value is.
            let Verdict::Passes(passed) = summariser.judge((id, TimeRange::default), rows, &[])
            else {
                return;
            };
            if !partial.intervals[interval].contains(time) {
                interval = partial.interval_at(time);
            }
            let cell = interval * partial.groups + resolved.groups.of(id) as usize;
            summariser.add(partial, cell, (id, rows, passed), |_| unreachable!("no value is read"));
        };
        if self.shortcuts.stems && chunk.count_by_stem(predicate, add) {
            return Ok(());
        }
        for part in chunk.data.parts(predicate) {
            let predicate = self.narrower.as_ref().unwrap_or(&self.predicate);
            self.question.version.memtable[at].read((predicate, part), &mut self.rows);
            if self.rows.bytes() >= BATCH_BYTES {
                self.add_rows(false)?;
            }
        }
        Ok(())
    }

    /// Drops the doubts that do not matter, and reads the rows of one period for the others there.
    fn settle_a_doubt(&mut self) -> Result<()> {
        self.strips.iter_mut().for_each(|it| it.settle(&mut self.partial));
        self.add_rows(false)?;
        let (version, doubts) = (Arc::clone(&self.question.version), &mut self.doubts);
        let sheet = &self.partial.sheet;
        let matters = |doubt: &Doubt| sheet.would_change(doubt.part, doubt.cell, doubt.bound);
        while doubts.pop_if(|doubt| !matters(doubt)).is_some() {}
        let Some(&Doubt { source, time, is_leader, .. }) = doubts.last() else { return Ok(()) };
        let is_alike =
            |it: &mut Doubt| (it.source, it.time, it.is_leader) == (source, time, is_leader);
        let series = doubts.extract_if(.., is_alike).filter(matters).map(|doubt| doubt.series);

        let index = &source.file(&version).index;
        let (mut series, bound): (Vec<u32>, _) = (series.collect(), index.series_bound);
        if is_leader {
            let (leaders, all) = (BitSet::of(bound as usize, series), version.dictionary.read());
            let leader = all.cohort_leader(index.cohort_tags(&version.table));
            series = (0..bound).filter(|&id| leaders.contains(leader(id))).collect();
        }
        let predicate = self.predicate_of(time, Selection::of(bound as usize, series));
        let (segments, has_finer): (Vec<usize>, _) = match source {
            Source::Segment(at) => (vec![at], is_leader),
            // A segment's summary may hold rows that its rollup's does not, and so settle less.
            Source::Rollup(at) => {
                (segments_of(&version, at, time).collect(), !self.shortcuts.are_uncertain)
            }
        };
        let fits = |&at: &usize| {
            let index = &version.segments[at].data.index;
            index.series.periods.nest_in(time.last - time.first + 1, index.time)
        };
        if has_finer && segments.iter().all(fits) {
            return self.look_beneath(segments, &predicate);
        }
        let mut pruner = predicate.pruner(&version);
        let blocks =
            Vec::from_iter(segments.iter().map(|&at| pruner.blocks_of(&version.segments[at].data)));
        self.narrower = Some(predicate);
        for (at, blocks) in segments.into_iter().zip(blocks) {
            self.blocks += blocks.len() as u64;
            self.open(at, blocks)?;
            while self.reading.is_some() {
                self.read_block(true)?;
                self.add_rows(true)?;
            }
        }
        Ok(())
    }

    /// Adds the extremes that some segments' series have in the predicate's time, which their periods fit.
    fn look_beneath(&mut self, segments: Vec<usize>, predicate: &Predicate) -> Result<()> {
        let version = &*self.question.version;
        let summariser = &Summariser::new(&self.question, &self.resolved);
        let mut pruner = predicate.pruner(version);
        for at in segments {
            let segment = &version.segments[at];
            let index = &segment.data.index;
            let time = predicate.time.intersect(index.time);
            let skim = Skim {
                source: Source::Segment(at),
                tier: index.series,
                rosters: segment
                    .data
                    .rosters_matching(index.series, pruner.ranks_in(&segment.data)),
                periods: index.series.periods.of(time.first)
                    ..index.series.periods.of(time.last) + 1,
                is_whole: true,
                is_counted: true,
            };
            self.blocks += skim.pages();
            self.blocks_read += skim.pages();
            let wanted = (predicate, &self.rows.values[..]);
            self.doubts.extend(skim.add(
                segment,
                wanted,
                (summariser, &mut self.partial),
                &Unsettled::default(),
            )?);
        }
        Ok(())
    }

    fn add_rows(&mut self, are_counted: bool) -> Result<()> {
        self.adder.add(&self.rows, &mut self.partial, are_counted)?;
        self.rows.clear();
        Ok(())
    }
}
