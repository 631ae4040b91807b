//! Which of a grouping's [`Spans`] a reading lies in.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray, new_null_array};
use arrow::compute::concat;
use arrow::datatypes::UInt32Type;
use arrow::row::{RowConverter, Rows, SortField};
use trefoil_model::{ColumnType, Result, Spans, TimeRange};

use super::formulas::declined;
use super::groups::Groups;
use super::question::Question;
use super::scope::Scope;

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
        position < self.spans.all.len() || !self.spans.are_required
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
