//! Adding a segment's summaries to a sheet, in place of its rows.
//!
//! A summary is of the rows as the segment was written, and some may have been replaced since. Their
//! replacements hold their values, so they are simply taken off the count and the sum. The least value
//! cannot be corrected so, if it is the one that went. All that is known then is a bound, which
//! becomes a [`Doubt`]. Nearly always some other row of the cell is as small as that bound, and it
//! does not matter. Otherwise that series' rows are read after all, or if the summary is a rollup's,
//! those of its segments.
//!
//! A first or last value is a doubt too: the summaries show which period has it, and only that
//! period's rows are read.
//!
//! A summary's least and greatest value also say whether all of its rows pass a condition on the value,
//! or none. Where they leave that open, the series' rows are read instead.

use std::cell::{LazyCell, RefCell};
use std::ops::Range;

use trefoil_kernels::bitset::BitSet;
use trefoil_kernels::scale::float;
use trefoil_model::{Condition, Operand, Result, TimeRange};

use super::constants::{Bucket, ranks_within};
use super::groups::{Resolved, TagMask};
use super::partial::Partial;
use super::parts::{Kind, Part};
use super::question::Question;
use super::sheet::Column;
use super::sources::Source;
use crate::predicate::Predicate;
use crate::replacements::{Replacement, WithReplacements};
use crate::segment::{Segment, Skimmed, Summary, Tier};
use crate::series::SeriesGrouping;
use crate::value_column::{ValueColumn, is_float, key};

/// A bound on the least or the greatest value that a series has left in a period of a segment, or on
/// the time of its first or last row there.
#[derive(Clone, Copy)]
pub struct Doubt {
    pub source: Source,
    /// That of the period.
    pub time: TimeRange,
    pub series: u32,
    /// Whether the series stands for its cohort.
    pub is_leader: bool,
    pub cell: usize,
    /// Which of the sheet's parts.
    pub part: usize,
    pub bound: i64,
}

/// How a range of time is to be read from one segment.
pub struct Division {
    /// These periods of these tiers by their summaries,
    pub summarised: Vec<(Tier, Range<usize>)>,
    /// and these times by their rows.
    pub scanned: Vec<TimeRange>,
}

/// A period's summaries will do if all its rows are wanted, and belong to one of the `intervals`
/// that is at least `least_periods` times as long.
/// Each of the `tiers` in turn takes what it can.
pub fn divide(
    segment: &WithReplacements<Segment>,
    tiers: impl Iterator<Item = Tier>,
    time: TimeRange,
    (intervals, least_periods): (&[TimeRange], u64),
    (predicate, columns): (&Predicate, &[ValueColumn]),
) -> Division {
    // An infinity cannot be taken off a sum again.
    let is_finite = |replacement: &Replacement, cells: &ValueColumn| {
        !is_float(cells.ty)
            || replacement.number(cells.value).is_none_or(|bits| float(cells.ty, bits).is_finite())
    };
    let spoilt = LazyCell::new(|| {
        let replacements =
            segment.replacements.within(time).filter(|it| predicate.wants(it.series));
        let infinite = replacements.filter(|it| !columns.iter().all(|cells| is_finite(it, cells)));
        Vec::from_iter(infinite.map(|it| it.time))
    });
    let is_spoilt = |time: TimeRange| spoilt.iter().any(|&it| time.contains(it));

    let length = |time: &TimeRange| time.last.abs_diff(time.first).saturating_add(1);
    let is_long = |interval, period| {
        least_periods == 1 || length(interval) / least_periods >= length(&period)
    };

    let (mut summarised, mut scanned) = (Vec::new(), vec![time]);
    for tier @ Tier { periods, .. } in tiers {
        let mut taken: Vec<Range<usize>> = Vec::new();
        for time in std::mem::take(&mut scanned) {
            for period in periods.of(time.first)..=periods.of(time.last) {
                let all = periods.time(period).intersect(segment.time);
                let wanted = all.intersect(time);
                let interval =
                    intervals.get(intervals.partition_point(|it| it.last < wanted.first));
                if wanted.is_empty() {
                    continue;
                }
                if wanted == all
                    && interval
                        .is_some_and(|it| it.last >= all.last && is_long(it, periods.time(period)))
                    && !is_spoilt(all)
                {
                    match taken.last_mut() {
                        Some(periods) if periods.end == period => periods.end += 1,
                        _ => taken.push(period..period + 1),
                    }
                } else {
                    match scanned.last_mut() {
                        Some(before) if before.last + 1 == wanted.first => {
                            before.last = wanted.last
                        }
                        _ => scanned.push(wanted),
                    }
                }
            }
        }
        summarised.extend(taken.into_iter().map(|periods| (tier, periods)));
    }
    let division = Division { summarised, scanned };
    if segment.data.index.blocks.len() > 0 {
        division.joined(segment.data.index.grain)
    } else {
        division
    }
}

impl Division {
    /// A run is decoded from its start, whatever part of it is wanted. So rather than twice, it is read once, with
    /// all that lies between.
    fn joined(mut self, grain: i64) -> Self {
        let (period, count) = (|time: i64| time.div_euclid(grain.max(1)), self.scanned.len());
        self.scanned.dedup_by(|next, kept| {
            let is_in_same_run = period(kept.last) == period(next.first);
            kept.last = if is_in_same_run { next.last } else { kept.last };
            is_in_same_run
        });
        if self.scanned.len() < count {
            // What is summarised lies between two ranges that were scanned, and so is taken in whole or not at all.
            self.summarised.retain(|(tier, periods)| {
                let time = tier.periods.time(periods.start);
                let next =
                    self.scanned.get(self.scanned.partition_point(|it| it.last < time.first));
                next.is_none_or(|it| !it.overlaps(time))
            });
        }
        self
    }
}

/// Some pages of one segment, whose summaries are to be added.
pub struct Skim {
    pub source: Source,
    pub tier: Tier,
    pub rosters: Vec<usize>,
    pub periods: Range<usize>,
    /// Whether it has all the rosters that are wanted for those periods.
    pub is_whole: bool,
    /// Whether the sheet has counted their rows already, and wants only their extremes.
    pub is_counted: bool,
}

impl Skim {
    pub fn pages(&self) -> u64 {
        (self.rosters.len() * self.periods.len()) as u64
    }

    /// Gives `visit` each summary as it was written.
    fn visit(
        &mut self,
        segment: &Segment,
        (predicate, columns): (&Predicate, &[ValueColumn]),
        visit: impl FnMut(Skimmed),
    ) -> Result<()> {
        segment.skim(self.tier, &mut self.rosters, self.periods.clone(), predicate, columns, visit)
    }

    /// The summaries that will not do, and whether any other has something to add.
    pub fn find_unsettled(
        &mut self,
        segment: &Segment,
        wanted: (&Predicate, &[ValueColumn]),
        summariser: &Summariser,
    ) -> Result<(Unsettled, bool)> {
        let (mut unsettled, mut useful) = (Unsettled::default(), Vec::new());
        let periods = self.tier.periods;
        self.visit(segment, wanted, |it| {
            match summariser.judge((it.series, || periods.time(it.period)), it.rows, it.summaries) {
                Verdict::Unsettled => unsettled.add(it.series, it.period),
                Verdict::Passes(_) => useful.push((it.series, it.period)),
                Verdict::Fails => {}
            }
        })?;
        unsettled.series.sort_unstable();
        unsettled.series.dedup();
        let is_useful = useful.iter().any(|&(series, period)| !unsettled.has(series, period));
        Ok((unsettled, is_useful))
    }

    /// Adds all but the `unsettled`. The predicate's time is that of the periods.
    pub fn add(
        mut self,
        segment: &WithReplacements<Segment>,
        (predicate, columns): (&Predicate, &[ValueColumn]),
        (summariser, partial): (&Summariser, &mut Partial),
        unsettled: &Unsettled,
    ) -> Result<Vec<Doubt>> {
        let Summariser { question, resolved, positions, .. } = summariser;
        let Self { source, is_counted, .. } = self;
        let (periods, is_leader) = (self.tier.periods, self.tier.is_of_cohorts());
        let place = |replacement: &Replacement| {
            let version = &question.version;
            let cohort =
                || SeriesGrouping::Cohort(source.file(version).index.cohort_tags(&version.table));
            let leader =
                is_leader.then(|| version.dictionary.read().leader(cohort(), replacement.series));
            (leader.unwrap_or(replacement.series), periods.of(replacement.time))
        };
        let mut replacements: Vec<_> =
            segment.replacements.hiding(predicate).map(|it| (place(&it), it)).collect();
        replacements.sort_by_key(|it| it.0);
        let bound = replacements.last().map_or(0, |((series, _), _)| *series as usize + 1);
        let marked = BitSet::of(bound, replacements.iter().map(|&((series, _), _)| series));

        let end = |(at, part): (usize, &Part)| match part.kind {
            Kind::First => Some((at, part.only, !0)),
            Kind::Last => Some((at, part.only, 0)),
            _ => None,
        };
        let ends: Vec<_> = question.parts.iter().enumerate().filter_map(end).collect();

        let (mut doubts, mut interval) = (Vec::new(), (usize::MAX, 0));
        let add = |Skimmed { series, period, mut rows, summaries }: Skimmed| {
            let verdict = summariser.judge((series, || periods.time(period)), rows, summaries);
            let Verdict::Passes(passed) = verdict else { return };
            if unsettled.has(series, period) {
                return;
            }
            if interval.0 != period {
                let time = periods.time(period).first.max(segment.time.first);
                interval = (period, partial.interval_at(time));
            }
            let mut cell = [(interval.1 * partial.groups) as u32 + resolved.groups.of(series)];
            if let Some(spans) = &resolved.spans
                && let Some(key) = spans.key(spans.find(series, periods.time(period).first).0)
            {
                partial.find_cells(&mut cell, std::iter::once(key));
            }
            let cell = cell[0] as usize;
            if marked.contains(series) {
                let from =
                    &replacements[replacements.partition_point(|it| it.0 < (series, period))..];
                let own = &from[..from.partition_point(|it| it.0 == (series, period))];
                rows = rows.saturating_sub(own.len() as u32);
                for (at, (summary, cells)) in summaries.iter_mut().zip(columns).enumerate() {
                    let values =
                        own.iter().filter_map(|(_, replacement)| replacement.number(cells.value));
                    for (kind, bound) in take_off(summary, cells, values) {
                        let parts = question.parts.iter().enumerate().filter(|&(part, it)| {
                            (positions[part], it.kind) == (Some(at), kind) && passed.has(it.only)
                        });
                        let time = periods.time(period);
                        let doubt =
                            |part| Doubt { source, time, is_leader, series, cell, part, bound };
                        doubts.extend(parts.map(|(part, _)| doubt(part)));
                    }
                }
            }
            for &(part, _, flip) in ends.iter().filter(|it| rows > 0 && passed.has(it.1)) {
                let Column::Latest(latest) = &mut partial.sheet.columns[part] else { continue };
                let time = periods.time(period);
                let TimeRange { first, last } = time.intersect(segment.time);
                let (least, bound) =
                    ((first ^ flip).min(last ^ flip), (first ^ flip).max(last ^ flip));
                // Some row is at least that late. This stands in for it until its period has been read.
                latest[cell] = latest[cell].max((least, None));
                let doubt = Doubt { source, time, is_leader, series, cell, part, bound };
                doubts.extend((bound >= latest[cell].0).then_some(doubt));
            }
            if is_counted {
                rows = 0;
                for it in summaries.iter_mut() {
                    *it = Summary { least: it.least, greatest: it.greatest, ..Summary::default() };
                }
            }
            summariser.add(partial, cell, (series, rows, passed), |at| &summaries[at]);
        };
        self.visit(&segment.data, (predicate, columns), add)?;
        Ok(doubts)
    }
}

/// Some series in some periods, around all the summaries of a skim that do not settle a condition.
/// It is one box, because a series' rows are read far quicker at once than period by period.
#[derive(Default)]
pub struct Unsettled {
    pub series: Vec<u32>,
    pub periods: Range<usize>,
}

impl Unsettled {
    fn add(&mut self, series: u32, period: usize) {
        let start = if self.series.is_empty() { period } else { self.periods.start.min(period) };
        self.periods = start..self.periods.end.max(period + 1);
        self.series.push(series);
    }

    /// Its series must be in order.
    #[inline]
    fn has(&self, series: u32, period: usize) -> bool {
        self.periods.contains(&period) && self.series.binary_search(&series).is_ok()
    }
}

/// What a summary's rows do, as far as can be told without them.
pub enum Verdict {
    /// None passes the question's own condition.
    Fails,
    /// All pass that, and each condition of its measures is passed by all of them or by none.
    Passes(Passed),
    Unsettled,
}

/// A bit for each condition of a question's measures.
#[derive(Clone, Copy)]
pub struct Passed(u64);

impl Passed {
    #[inline]
    fn has(self, condition: Option<usize>) -> bool {
        condition.is_none_or(|at| self.0 >> at & 1 == 1)
    }
}

/// Judges summaries for one question, and adds them. They are of the values that it reads.
pub struct Summariser<'a> {
    question: &'a Question,
    resolved: &'a Resolved,
    fits: bool,
    /// Of each part's value among those that are read, if it is of one.
    positions: Vec<Option<usize>>,
    /// For each of the question's constants, the bucket that was last needed.
    buckets: RefCell<Vec<Option<Bucket>>>,
}

impl<'a> Summariser<'a> {
    pub fn new(question: &'a Question, resolved: &'a Resolved) -> Self {
        let position = |part: &Part| match (part.kind, part.of) {
            (Kind::Count | Kind::Sum | Kind::Least | Kind::Greatest, Operand::Column(column)) => {
                Some(question.position_of(column))
            }
            _ => None,
        };
        let positions = question.parts.iter().map(position).collect();
        Self {
            question,
            resolved,
            fits: question.grouping().fits_summaries_but_for_ends(),
            positions,
            buckets: vec![None; resolved.constants.len()].into(),
        }
    }

    /// For so many rows of a series, which lie within the time that is given with it.
    #[inline]
    pub fn judge(
        &self,
        of @ (series, time): (u32, impl Fn() -> TimeRange + Copy),
        rows: u32,
        summaries: &[Summary],
    ) -> Verdict {
        let (grouping, mut is_in_one_span) = (self.question.grouping(), true);
        if let Some(spans) = &self.resolved.spans {
            let (position, around) = spans.find(series, time().first);
            is_in_one_span = time().last <= around.last;
            if is_in_one_span && !spans.wants(position) {
                return Verdict::Fails;
            }
        }
        match self.settle(&grouping.condition, None, (of, rows, summaries)) {
            Some(false) => return Verdict::Fails,
            Some(true) if self.fits && is_in_one_span => {}
            _ => return Verdict::Unsettled,
        }
        let mut passed = 0;
        for (at, (condition, test)) in
            grouping.conditions.iter().zip(&*self.resolved.tests).enumerate()
        {
            match self.settle(condition, test.as_ref(), (of, rows, summaries)) {
                Some(passes) => passed |= u64::from(passes) << at,
                None => return Verdict::Unsettled,
            }
        }
        Verdict::Passes(Passed(passed))
    }

    /// Whether all the rows pass a condition, or none does, if either can be told.
    #[inline]
    fn settle(
        &self,
        condition: &Condition,
        test: Option<&TagMask>,
        ((series, time), rows, summaries): ((u32, impl Fn() -> TimeRange), u32, &[Summary]),
    ) -> Option<bool> {
        if test.is_some_and(|test| !test.passes(series)) {
            return Some(false);
        }
        let mut all_pass = condition.on_rows.is_none();
        for set in &condition.on_values {
            let Summary { count, least, greatest, .. } =
                summaries[self.question.position_of(set.column)];
            match set.keys.get(set.keys.partition_point(|range| range[1] < least)) {
                Some(&[low, high]) if count > 0 && low <= greatest => {
                    all_pass &= count == rows && low <= least && greatest <= high;
                }
                _ => return Some(false),
            }
        }
        for &limit in &condition.on_limits {
            let (constants, time) = (&self.resolved.constants[limit.constant], time());
            let current = &mut self.buckets.borrow_mut()[limit.constant];
            // If the constant fails, reading the rows will say so.
            let bucket = constants.seek(self.question, current, time.first).ok();
            let bucket = bucket.filter(|it| time.last <= it.time.last)?;
            let [low, high] = ranks_within(limit, constants.of(bucket, series));
            let Summary { count, least, greatest, .. } =
                summaries[self.question.position_of(limit.column)];
            if count == 0 || low.max(least) > high.min(greatest) {
                return Some(false);
            }
            all_pass &= count == rows && low <= least && greatest <= high;
        }
        all_pass.then_some(true)
    }

    /// Adds so many rows of a series, or of the set that it leads, to a cell. `summary` gives that of
    /// a value, by its position among those that are read.
    #[inline]
    pub fn add<'s>(
        &self,
        partial: &mut Partial,
        cell: usize,
        (series, rows, passed): (u32, u32, Passed),
        summary: impl Fn(usize) -> &'s Summary,
    ) {
        let sheet = &mut partial.sheet;
        sheet.rows[cell] += u64::from(rows);
        let parts = self.question.parts.iter().zip(&self.positions).enumerate();
        for (column, (at, (part, position))) in sheet.columns.iter_mut().zip(parts) {
            match (column, position.map(&summary)) {
                _ if !passed.has(part.only) => {}
                (Column::Counts(counts), Some(it)) => counts[cell] += u64::from(it.count),
                (Column::Counts(counts), None) => counts[cell] += u64::from(rows),
                (Column::Sums(sums), Some(it)) => sums[cell].merge(&it.sum),
                (Column::IntegerSums(sums), Some(it)) => sums[cell] += it.integer_sum,
                (Column::Least(keys), Some(it)) => keys[cell] = keys[cell].min(it.least),
                (Column::Greatest(keys), Some(it)) => keys[cell] = keys[cell].max(it.greatest),
                (Column::Latest(_), _) => {}
                (Column::Members(_), _) if rows == 0 => {}
                (Column::Members(sets), _) => {
                    sets[cell].add([self.resolved.members(at).of(series); 2])
                }
                _ => unreachable!("the question fits summaries"),
            }
        }
    }
}

/// Takes values of a column off a summary that has them. An extreme that may have gone with them is
/// forgotten, and returned.
fn take_off(
    summary: &mut Summary,
    ValueColumn { ty, .. }: &ValueColumn,
    values: impl Iterator<Item = u64>,
) -> Vec<(Kind, i64)> {
    let (least, greatest) = (summary.least, summary.greatest);
    let mut lost = Vec::new();
    for bits in values {
        summary.count = summary.count.saturating_sub(1);
        match is_float(*ty) {
            true => summary.sum.add(-float(*ty, bits)),
            false => summary.integer_sum -= i128::from(bits as i64),
        }
        // If all the values are one, whichever are left have it too.
        if least < greatest && key(*ty, bits) == least {
            summary.least = i64::MAX;
            lost.push((Kind::Least, least));
        } else if least < greatest && key(*ty, bits) == greatest {
            summary.greatest = i64::MIN;
            lost.push((Kind::Greatest, greatest));
        }
    }
    if summary.count == 0 {
        *summary = Summary::default();
        lost.clear();
    }
    lost
}
