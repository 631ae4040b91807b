//! Deciding which of a segment's runs become the lanes of [strips](super), and which of those share a block.

use std::ops::Range;

use trefoil_kernels::lanes::LANES;
use trefoil_model::{ColumnSet, Layout, Table};

use super::MAX_TICKS;
use crate::segment::beat::{Beat, Jump};
use crate::segment::plan::{Plan, Planned};
use crate::segment::sort::Ranks;
use crate::segment::vectors::{MIN_PAGED, TimeVector};
use crate::series::Series;

/// A strip that has so many lanes of one cohort ends with that, since questions often tell cohorts apart.
const ENOUGH_LANES: usize = LANES / 2;
/// A block with this share of its most rows ends with its group, sensor or period, since filters often do.
const ENOUGH_SHARE: usize = 4;

/// Says that a segment has pages wherever they suit its rows.
#[derive(Clone, Copy)]
pub struct Paging {
    /// A block has them if its strips have at least so many readings in each row, on average.
    least_lanes: usize,
    /// Whether the layout keeps together the series that agree in the last tag, which then names what is measured.
    has_sensors: bool,
    cohort_tags: ColumnSet,
}

impl Paging {
    /// Nothing if neighbouring series in this layout are different sensors.
    pub fn of(
        (table, layout): (&Table, &Layout),
        cohort_tags: ColumnSet,
        least_lanes: usize,
    ) -> Option<Self> {
        let innermost = layout.order.iter().rfind(|&&column| column != table.time);
        let has_sensors = innermost != table.tags.last();
        let is_narrow = table.values.len() == 1 && table.tags.len() > 1;
        let suits = !table.values.is_empty() && (has_sensors || !is_narrow);
        suits.then_some(Self { least_lanes, has_sensors, cohort_tags })
    }
}

/// Some consecutive runs, of which the live ones are lanes.
pub struct StripPlan {
    /// Positions in its block.
    pub runs: Range<usize>,
    lanes: usize,
    pub step: i64,
    pub ticks: Range<i64>,
    pub phases: [i64; 2],
}

/// Where the times of a vector fall among ticks of some length.
#[derive(Clone)]
pub struct Ticks {
    step: i64,
    /// That of the first time.
    pub first: i64,
    /// The first time, each that follows some ticks which have none, and the end.
    pub jumps: Vec<Jump>,
    phases: [i64; 2],
}

impl Ticks {
    fn of(times: &[i64], step: i64) -> Option<Self> {
        // Rows and their times are then worked out without overflow.
        let is_usual = |time: i64| time.unsigned_abs() < 1 << 61;
        (step < 1 << 48 && is_usual(times[0]) && is_usual(times[times.len() - 1])).then_some(())?;
        let (first, mut phases, mut next) = (times[0].div_euclid(step), [step, 0], 0);
        let mut jumps = vec![Jump { position: 0, tick: 0 }];
        for (position, &time) in (0..).zip(times) {
            let mut phase = time - (first + next) * step;
            if phase >= step {
                (next, phase) = (next + phase / step, phase % step);
                jumps.push(Jump { position, tick: next as u32 });
            }
            (phase >= 0 && next < MAX_TICKS as i64).then_some(())?;
            (phases, next) = ([phases[0].min(phase), phases[1].max(phase)], next + 1);
        }
        jumps.push(Jump { position: times.len() as u32, tick: next as u32 });
        Some(Self { step, first, jumps, phases })
    }
}

/// What is known of one of the writer's vectors.
#[derive(Clone, Default)]
struct Known {
    /// The length of tick that it keeps by itself, once that has been looked for.
    step: Option<Option<i64>>,
    /// For each length that it has been given.
    ticks: Vec<Ticks>,
}

/// Plans one block after another.
#[derive(Default)]
pub struct Planner {
    /// Those of the last block.
    pub strips: Vec<StripPlan>,
    vectors: Vec<Known>,
    /// That of the last strip, which a vector takes if it is too short to keep one of its own.
    step: Option<i64>,
}

/// What the runs of a batch are planned with.
pub struct Context<'a> {
    pub paging: Paging,
    pub plan: &'a Plan,
    pub ranks: &'a Ranks,
    pub series: &'a Series,
    pub grain: i64,
    /// The most rows in a block, and the most text.
    pub most: [usize; 2],
}

impl Planner {
    /// Forgets the vectors from this position on, which the writer has dropped.
    pub fn truncate(&mut self, vectors: usize) {
        self.vectors.truncate(vectors);
    }

    /// Those of a run that has been given a lane of this strip.
    pub fn ticks_of(&self, run: &Planned, strip: &StripPlan) -> &Ticks {
        let all = &self.vectors[run.fit.vector as usize].ticks;
        all.iter().find(|it| it.step == strip.step).expect("it was planned with those")
    }

    /// Plans a block of the first of some runs. Says how many those are, which is at least one, and whether they suit pages.
    pub fn plan(&mut self, runs: &[&Planned], context: &Context) -> (usize, bool) {
        let Context { paging, plan, ranks, series, grain, most } = *context;
        self.vectors.resize(plan.sharing.vectors.len(), Known::default());
        self.strips.clear();
        let (leader, mut taken) = (series.cohort_leader(paging.cohort_tags), [0; 2]);
        let (mut live_rows, mut before, mut in_cohort) = (0, None, 0);
        for (at, &run) in runs.iter().enumerate() {
            let size = [taken[0] + run.len as usize, taken[1] + plan.text_bytes(run)];
            if size[0] > most[0] || size[1] > most[1] {
                break;
            }
            if run.is_replaced() {
                let Some(strip) = self.strips.last_mut() else { break };
                (strip.runs.end, taken) = (at + 1, size);
                continue;
            }
            let id = ranks.series[run.rank as usize];
            let sensor = paging.has_sensors.then(|| series.last_code(id));
            let own = (
                (sensor, run.time.first.div_euclid(grain)),
                ranks.groups[run.rank as usize],
                leader(id),
            );
            let last = before.replace(own).unwrap_or(own);
            let lanes = self.strips.last().map_or(LANES, |it| it.lanes);
            let may_join = own.0 == last.0
                && lanes < LANES
                && (own == last || in_cohort.min(lanes) < ENOUGH_LANES);
            in_cohort = if own == last { in_cohort + 1 } else { 1 };
            let vector = &plan.sharing.vectors[run.fit.vector as usize];
            if !(may_join && self.join(run, vector)) {
                let is_apart = (own.0, own.1) != (last.0, last.1);
                let is_full = taken[0] + LANES * run.len as usize > most[0]
                    || is_apart && taken[0] >= most[0] / ENOUGH_SHARE;
                if at > 0 && is_full || !self.begin(at, run, vector) {
                    break;
                }
            }
            self.strips.last_mut().expect("it has a lane in one").runs.end = at + 1;
            (taken, live_rows) = (size, live_rows + run.len as usize);
        }
        let Some(count) = self.strips.last().map(|it| it.runs.end) else { return (1, false) };
        for StripPlan { phases, step, .. } in &mut self.strips {
            // Most strips of uneven clocks then have the very same spans.
            if phases[1] - phases[0] > *step / 2 {
                *phases = [0, *step - 1];
            }
        }
        let ticks: i64 = self.strips.iter().map(|it| it.ticks.end - it.ticks.start).sum();
        (count, live_rows >= paging.least_lanes * ticks as usize)
    }

    fn own_step(&mut self, run: &Planned, vector: &TimeVector) -> Option<i64> {
        *self.vectors[run.fit.vector as usize].step.get_or_insert_with(|| {
            (vector.times.len() >= MIN_PAGED).then_some(())?;
            vector.step().or_else(|| Some(Beat::find(&vector.times, &mut Vec::new())?.step))
        })
    }

    /// A strip of just this run, if its times fall in different ticks of some length.
    fn alone(&mut self, run: &Planned, vector: &TimeVector, step: i64) -> Option<StripPlan> {
        let all = &mut self.vectors[run.fit.vector as usize].ticks;
        let phases = match all.iter().find(|it| it.step == step) {
            Some(known) => known.phases,
            None => all.push_mut(Ticks::of(&vector.times, step)?).phases,
        };
        let ticks = run.time.first.div_euclid(step)..run.time.last.div_euclid(step) + 1;
        Some(StripPlan { runs: 0..0, lanes: 1, step, ticks, phases })
    }

    /// Gives a run the next lane of the last strip, and says whether it could.
    fn join(&mut self, run: &Planned, vector: &TimeVector) -> bool {
        let step = self.strips.last().map(|it| it.step);
        let step = step.filter(|&step| self.own_step(run, vector).is_none_or(|own| own >= step));
        let own = step.and_then(|step| self.alone(run, vector, step));
        let Some((own, strip)) = own.zip(self.strips.last_mut()) else { return false };
        let ticks = strip.ticks.start.min(own.ticks.start)..strip.ticks.end.max(own.ticks.end);
        let fits = ticks.end.abs_diff(ticks.start) <= MAX_TICKS as u64;
        if fits {
            strip.phases = [strip.phases[0].min(own.phases[0]), strip.phases[1].max(own.phases[1])];
            (strip.ticks, strip.lanes) = (ticks, strip.lanes + 1);
        }
        fits
    }

    /// Begins a strip with the run at this position, and says whether it could.
    fn begin(&mut self, at: usize, run: &Planned, vector: &TimeVector) -> bool {
        let is_short = vector.times.len() < MIN_PAGED;
        let step = if is_short { self.step } else { self.own_step(run, vector) };
        let Some(strip) = step.and_then(|step| self.alone(run, vector, step)) else { return false };
        self.strips.push(StripPlan { runs: at..at + 1, ..strip });
        self.step = step;
        true
    }
}
