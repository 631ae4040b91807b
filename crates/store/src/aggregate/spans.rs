//! Which of a grouping's [`Spans`] a reading lies in.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray, new_null_array};
use arrow::compute::concat;
use arrow::datatypes::UInt32Type;
use arrow::row::{RowConverter, Rows, SortField};
use trefoil_kernels::lanes::lanes_in;
use trefoil_model::{ColumnType, Result, SpanRows, Spans, TimeRange};

use super::formulas::declined;
use super::groups::Groups;
use super::known::united;
use super::question::Question;
use super::scope::Scope;
use crate::rowset::range_of;
use crate::series::Selection;
use crate::strip::{Strip, TimeOf};

/// The spans with which some tiles were worked out, each with its class of series.
pub type KeptSpans = Box<[(u32, TimeRange)]>;

/// The spans of a question's series.
pub struct SpanIndex {
    spans: Arc<Spans>,
    classes: Arc<Groups>,
    /// For each class, the positions of its spans.
    own: Vec<Range<usize>>,
    /// If the spans have a key: that of each, and then that of the rows outside, also in Arrow's row format.
    keys: Option<(ArrayRef, Rows)>,
}

impl SpanIndex {
    pub fn new(question: &Question, scope: &mut Scope, spans: &Arc<Spans>) -> Result<Self> {
        let classes =
            scope.groups(&question.version, &question.grouping().formulas[spans.owner].columns);
        let mut own = Vec::new();
        if classes.len() > 0 {
            let owners = classes.evaluate(question, spans.owner)?;
            let owners = owners.as_primitive_opt::<UInt32Type>();
            let of = |owner: u32| {
                let all = &spans.all;
                all.partition_point(|it| it.0 < owner)..all.partition_point(|it| it.0 <= owner)
            };
            let owners = owners.ok_or_else(|| declined("an owner is no number"))?;
            own.extend(owners.iter().map(|it| it.map_or(0..0, of)));
        }
        let keys = |key: usize| {
            let starts = spans.all.iter().map(|it| it.1.first);
            let starts = TimestampMicrosecondArray::from_iter_values(starts);
            let starts = Arc::new(starts.with_data_type(ColumnType::Timestamp.arrow()));
            let keys = question.aggregate.formulas[key].evaluate(vec![starts], spans.all.len())?;
            let keys =
                concat(&[&*keys, &*new_null_array(keys.data_type(), 1)]).map_err(declined)?;
            let converter = RowConverter::new(vec![SortField::new(keys.data_type().clone())]);
            let rows = converter.and_then(|it| it.convert_columns(std::slice::from_ref(&keys)));
            Result::<_>::Ok((keys, rows.map_err(declined)?))
        };
        Ok(Self { spans: spans.clone(), classes, own, keys: spans.key.map(keys).transpose()? })
    }

    /// The position of the span that a series is in at a time, and the times around for which that holds.
    /// Outside of all, the position is the one after the last.
    #[inline]
    pub fn find(&self, series: u32, time: i64) -> (usize, TimeRange) {
        let (all, positions) =
            (&self.spans.all, self.own[self.classes.of(series) as usize].clone());
        let own = &all[positions.clone()];
        let at = own.partition_point(|it| it.1.last < time);
        match own.get(at).map(|it| it.1) {
            Some(span) if span.first <= time => (positions.start + at, span),
            next => {
                let first = at.checked_sub(1).map_or(i64::MIN, |before| own[before].1.last + 1);
                (all.len(), TimeRange { first, last: next.map_or(i64::MAX, |it| it.first - 1) })
            }
        }
    }

    /// The same for each of some rows.
    pub fn of_rows(&self, series: &[u32], times: &[i64]) -> Vec<u32> {
        let mut before = (u32::MAX, (0, TimeRange::default()));
        let position = |(&series, &time): (&u32, &i64)| {
            if series != before.0 || !before.1.1.contains(time) {
                before = (series, self.find(series, time));
            }
            before.1.0 as u32
        };
        series.iter().zip(times).map(position).collect()
    }

    /// Whether the rows at a position count.
    #[inline]
    pub fn wants(&self, position: usize) -> bool {
        match self.spans.wanted {
            SpanRows::All => true,
            SpanRows::Inside => position < self.spans.all.len(),
            SpanRows::Outside => position == self.spans.all.len(),
        }
    }

    /// Those of some series that can have rows which count. All of them are given as none.
    pub fn narrow(&self, series: Option<Selection>) -> Option<Selection> {
        if self.spans.wanted != SpanRows::Inside || self.own.is_empty() {
            return series;
        }
        let bound = self.classes.series_bound;
        let series = series.unwrap_or_else(|| Selection::of(bound, (0..bound as u32).collect()));
        Some(series.only(|&id| !self.own[self.classes.of(id) as usize].is_empty()))
    }

    /// Takes the readings that do not count out of a strip.
    pub fn keep_wanted(&self, strip: &mut Strip, time_of: TimeOf) {
        let (used, is_stack) = (strip.present.iter().fold(0, |all, it| all | it), strip.is_stack());
        let spans = strip.spans.iter().filter(|it| !it.is_empty());
        let hull = range_of(spans.flat_map(|it| [it.first, it.last]));
        for lane in lanes_in(if is_stack { used.min(1) } else { used }) {
            let (lanes, mut next) = (if is_stack { used } else { 1 << lane }, Some(hull.first));
            while let Some(time) = next {
                let (position, around) = self.find(strip.series[lane], time);
                if !self.wants(position) {
                    strip.hide(lanes, around, time_of);
                }
                next = (around.last < hull.last).then(|| around.last + 1);
            }
        }
    }

    /// The spans of each class, in order.
    fn of_classes(&self) -> impl Iterator<Item = (u32, TimeRange)> {
        let own = (0..).zip(&self.own);
        own.flat_map(|(class, own)| self.spans.all[own.clone()].iter().map(move |it| (class, it.1)))
    }

    /// What tiles must remember of it. A class keeps its number from one query to the next.
    pub fn kept(&self) -> KeptSpans {
        self.of_classes().collect()
    }

    /// The times at which some series is in another span than it was, or in none where it was in one, or the reverse.
    pub fn changes_since(&self, earlier: &KeptSpans) -> Vec<TimeRange> {
        let start = |it: &(u32, TimeRange)| (it.0, it.1.first);
        let (mut earlier, mut changes) = (earlier.iter().peekable(), Vec::new());
        for own in self.of_classes() {
            while let Some(gone) = earlier.next_if(|it| start(it) < start(&own)) {
                changes.push(gone.1);
            }
            match earlier.next_if(|it| start(it) == start(&own)).map(|it| it.1.last) {
                Some(last) if last == own.1.last => {}
                Some(last) => changes.push(TimeRange {
                    first: last.min(own.1.last) + 1,
                    last: last.max(own.1.last),
                }),
                None => changes.push(own.1),
            }
        }
        united(changes.into_iter().chain(earlier.map(|it| it.1)))
    }

    /// The key at each position.
    pub fn keys(&self) -> Option<&ArrayRef> {
        self.keys.as_ref().map(|it| &it.0)
    }

    /// That at one, as cells are named by it if it is the only row key.
    #[inline]
    pub fn key(&self, position: usize) -> Option<&[u8]> {
        self.keys.as_ref().map(|it| it.1.row(position).data())
    }
}
