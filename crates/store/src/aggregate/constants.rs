//! The [constants](Constant) of a question's series, such as their rated power, or the price in each hour.
//!
//! Each is worked out once for each combination of the tags that it reads, and for each of its buckets that is met.
//! A strip then has one for each lane, so that arithmetic and tests with them stay in vectors.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::datatypes::Float64Type;
use foldhash::HashMap;
use parking_lot::Mutex;
use trefoil_exact::rank;
use trefoil_kernels::lanes::{Arithmetic, Isa, LANES, Row, Step, lanes_in};
use trefoil_model::{Constant, Limit, Result, TimeRange};

use super::formulas::declined;
use super::groups::Groups;
use super::question::Question;
use super::scope::Scope;
use crate::strip::{Strip, TimeOf};

/// The buckets that have been worked out are forgotten when they hold more values than this.
const MAX_KNOWN_VALUES: usize = 1 << 18;

/// The least and the greatest [`rank`] of the floats that equal one, as SQL compares them.
pub fn ranks_equal_to(float: f64) -> [i64; 2] {
    match float {
        0.0 => [rank(-0.0), rank(0.0)],
        _ if float.is_nan() => [rank(f64::INFINITY) + 1, i64::MAX],
        _ => [rank(float); 2],
    }
}

/// The least and the greatest rank that keep a limit, given its constant. If none does, the first is above the second.
#[inline]
pub fn ranks_within(limit: Limit, constant: Option<f64>) -> [i64; 2] {
    let ranks = constant.map(ranks_equal_to).and_then(|[least, greatest]| {
        Some(match (limit.is_upper, limit.is_strict) {
            (true, true) => [i64::MIN, least.checked_sub(1)?],
            (true, false) => [i64::MIN, greatest],
            (false, true) => [greatest.checked_add(1)?, i64::MAX],
            (false, false) => [least, i64::MAX],
        })
    });
    ranks.unwrap_or([i64::MAX, i64::MIN])
}

/// One constant, for all of a question's series.
pub struct Constants {
    constant: Constant,
    classes: Arc<Groups>,
    /// By the start of each bucket.
    known: Mutex<HashMap<i64, Bucket>>,
}

/// A time, and the value that each class has throughout it.
#[derive(Clone)]
pub struct Bucket {
    pub time: TimeRange,
    values: Arc<Float64Array>,
}

impl Constants {
    pub fn new(question: &Question, scope: &mut Scope, constant: Constant) -> Self {
        let (version, mut tags) =
            (&question.version, question.grouping().formulas[constant.formula].columns.clone());
        tags.retain(|&it| it != version.table.time);
        Self { constant, classes: scope.groups(version, &tags), known: Mutex::default() }
    }

    /// Makes `current` the bucket that holds a time, unless it is already.
    #[inline]
    pub fn seek<'b>(
        &self,
        question: &Question,
        current: &'b mut Option<Bucket>,
        time: i64,
    ) -> Result<&'b Bucket> {
        current.take_if(|it| !it.time.contains(time));
        match current {
            Some(bucket) => Ok(bucket),
            none => Ok(none.insert(self.bucket(question, time)?)),
        }
    }

    fn bucket(&self, question: &Question, time: i64) -> Result<Bucket> {
        let Constant { formula, grid } = self.constant;
        let (time, mut known) =
            (grid.map_or(TimeRange::default(), |it| it.bucket(time)), self.known.lock());
        if let Some(bucket) = known.get(&time.first) {
            return Ok(bucket.clone());
        }
        let at = |time| self.classes.evaluate_at(question, formula, time);
        let values: ArrayRef = at(time.first)?;
        if grid.is_some() && *values != *at(time.last)? {
            return Err(declined("a constant changes within a bucket"));
        }
        let values = values.as_primitive_opt::<Float64Type>();
        let values = Arc::new(values.ok_or_else(|| declined("a constant is no double"))?.clone());
        if known.len() * (values.len() + LANES) > MAX_KNOWN_VALUES {
            known.clear();
        }
        Ok(known.entry(time.first).or_insert(Bucket { time, values }).clone())
    }

    #[inline]
    pub fn of(&self, bucket: &Bucket, series: u32) -> Option<f64> {
        let class = self.classes.of(series) as usize;
        bucket.values.is_valid(class).then(|| bucket.values.value(class))
    }

    /// That of each of some rows.
    pub fn of_rows(
        &self,
        question: &Question,
        series: &[u32],
        times: &[i64],
    ) -> Result<Float64Array> {
        let (mut current, has_grid) = (None, self.constant.grid.is_some());
        let of = |(row, &series): (usize, &u32)| {
            let time = if has_grid { times[row] } else { 0 };
            Ok(self.of(self.seek(question, &mut current, time)?, series))
        };
        series.iter().enumerate().map(of).collect()
    }

    /// Gives `visit` runs of a strip's rows, each with the constant of every lane that has a reading in those.
    fn for_each_run(
        &self,
        (question, strip, time_of): (&Question, &Strip, TimeOf),
        masks: &mut [u16],
        mut visit: impl FnMut(Range<usize>, &[Option<f64>; LANES], &mut [u16]),
    ) -> Result<()> {
        let series = |lane: usize| strip.series[if strip.is_stack() { 0 } else { lane }];
        let (mut current, mut next) = (None, 0);
        while let Some(start) = (next..masks.len()).find(|&row| masks[row] != 0) {
            let (mut lanes, mut used) = ([None; LANES], 0);
            let bucket = self.seek(question, &mut current, strip.span(start).first)?;
            let holds = |it: TimeRange| bucket.time.intersect(it) == it;
            next = start;
            while next < masks.len() && (masks[next] == 0 || holds(strip.span(next))) {
                (used, next) = (used | masks[next], next + 1);
            }
            lanes_in(used).for_each(|lane| lanes[lane] = self.of(bucket, series(lane)));
            // A bucket ends within this row.
            if next == start {
                for lane in lanes_in(masks[start]) {
                    let bucket = self.seek(question, &mut current, time_of.of(start, lane))?;
                    lanes[lane] = self.of(bucket, series(lane));
                }
                next += 1;
            }
            visit(start..next, &lanes, &mut masks[start..next]);
        }
        Ok(())
    }

    /// Leaves in `masks` only the readings of a strip that keep a limit, which is by this constant.
    pub fn keep_within(
        &self,
        limit: Limit,
        of @ (question, strip, _): (&Question, &Strip, TimeOf),
        masks: &mut [u16],
    ) -> Result<()> {
        let numbers = &strip.columns[question.position_of(limit.column)];
        masks.iter_mut().zip(&numbers.nulls).for_each(|(mask, nulls)| *mask &= !nulls);
        self.for_each_run(of, masks, |rows, lanes, masks| {
            let ranks = lanes.map(|it| ranks_within(limit, it));
            let ends = [0, 1].map(|end| Row(ranks.map(|it| it[end] as u64)));
            Isa::chosen().keep_between(&ends, &numbers.rows[rows], masks);
        })
    }
}

/// Arithmetic of a double, in which a step's own number may be a factor of one of a formula's constants.
#[derive(Clone, Debug)]
pub struct Chain(pub Vec<(Step, Option<usize>)>);

impl Chain {
    /// Whether the result is null wherever the value is. `greatest` and `least` pass over a null.
    pub fn gives_null_for_null(&self) -> bool {
        self.0.iter().all(|(step, _)| match step {
            Step::Add(_) | Step::Multiply(_) | Step::Divide(_) | Step::Absolute => true,
            Step::AtLeast(_) | Step::AtMost(_) => false,
        })
    }

    /// Replaces a strip's [usual](Isa::are_usual) values by their results, and takes those that are null out of `masks`.
    /// Says whether all the constants were usual too. `constant` finds one by its position among the formula's.
    pub fn apply<'c>(
        &self,
        of: (&Question, &Strip, TimeOf),
        constant: impl Fn(usize) -> &'c Constants,
        (rows, masks): (&mut [Row], &mut [u16]),
    ) -> Result<bool> {
        let (isa, mut are_usual) = (Isa::chosen(), true);
        for &(step, by) in &self.0 {
            let (own, like): (f64, fn(f64) -> Step) = match step {
                Step::Add(it) => (it, Step::Add),
                Step::Multiply(it) => (it, Step::Multiply),
                Step::Divide(it) => (it, Step::Divide),
                Step::AtLeast(it) => (it, Step::AtLeast),
                Step::AtMost(it) => (it, Step::AtMost),
                Step::Absolute => (0.0, |_| Step::Absolute),
            };
            let Some(by) = by else {
                isa.apply(step, &Row([own.to_bits(); LANES]), rows);
                continue;
            };
            constant(by).for_each_run(of, masks, |run, lanes, masks| {
                let is_usual =
                    |it: f64| Arithmetic::allows(like(it)) || like(it) == Step::Multiply(0.0);
                are_usual &= lanes.iter().flatten().all(|&it| is_usual(it));
                let present = lanes.iter().rfold(0, |all, it| all << 1 | u16::from(it.is_some()));
                masks.iter_mut().for_each(|mask| *mask &= present);
                let constants = Row(lanes.map(|it| (it.unwrap_or(1.0) * own).to_bits()));
                isa.apply(step, &constants, &mut rows[run]);
            })?;
        }
        Ok(are_usual)
    }
}
