//! Streams the right side of a join through the left.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::{filter, take};
use arrow::datatypes::SchemaRef;
use datafusion::common::{JoinSide, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::logical_expr::JoinType;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{TryStreamExt, stream};

use super::Shape;
use super::spans::Spans;
use super::table::{NONE, Table};
use crate::operators::coded::{self, Batches};
use crate::operators::stand_in::{self, Plan};

pub(super) fn run<const N: usize>(
    join: &Plan,
    shape: Shape,
    lane: usize,
    task: Arc<TaskContext>,
) -> Result<Batches> {
    let side = |at: usize| stand_in::execute(join.children()[at], lane, task.clone());
    let (left, right) = (side(0)?, side(1)?);
    let (schema, size) = (join.schema(), task.session_config().batch_size());
    let memory = MemoryConsumer::new("a join").register(task.memory_pool());
    let output = async move {
        let left_schema = left.schema();
        let table = Table::<N>::build(left, &shape, memory).await?;
        let count = table.rows.num_rows();
        let mut spans = None;
        if let Some((_, overlap)) = &shape.condition {
            table.memory.try_grow(count * Spans::BYTES_PER_ROW)?;
            let ends = overlap.left.evaluate(&table.rows, &left_schema);
            spans = Some(Spans::new(&ends, &table.heads()));
        }
        let keeps = |side| shape.kind == side || shape.kind == JoinType::Full;
        let lonely =
            [Lonely::new(keeps(JoinType::Left), count), Lonely::new(keeps(JoinType::Right), 0)];
        let (batch, is_read) =
            (RecordBatch::new_empty(right.schema()), count == 0 && !keeps(JoinType::Right));
        let (matches, ends) = Default::default();
        let probe = Probe {
            table,
            spans,
            right,
            is_read,
            shape,
            schema,
            size,
            batch,
            matches,
            ends,
            row: 0,
            lonely,
        };
        Result::<_>::Ok(stream::try_unfold(probe, Probe::next))
    };
    Ok(Box::pin(RecordBatchStreamAdapter::new(join.schema(), stream::once(output).try_flatten())))
}

/// Which rows of one side an outer join must still give with nulls.
struct Lonely {
    is_kept: bool,
    rows: Vec<bool>,
    /// How many of them have been looked at since no more could be matched.
    passed: usize,
}

impl Lonely {
    fn new(is_kept: bool, rows: usize) -> Self {
        Self { is_kept, rows: vec![true; if is_kept { rows } else { 0 }], passed: 0 }
    }

    fn matched(&mut self, rows: &UInt32Array) {
        if self.is_kept {
            rows.values().iter().for_each(|&row| self.rows[row as usize] = false);
        }
    }

    fn next(&mut self, most: usize) -> Option<UInt32Array> {
        let rows = (self.passed..self.rows.len()).filter(|&row| self.rows[row]).take(most);
        let rows = Vec::from_iter(rows.map(|row| row as u32));
        self.passed = rows.last().map_or(self.rows.len(), |&last| last as usize + 1);
        (!rows.is_empty()).then(|| rows.into())
    }
}

/// The right side, part of the way through.
struct Probe<const N: usize> {
    table: Table<N>,
    spans: Option<Spans>,
    right: Batches,
    /// Whether no more of it is needed.
    is_read: bool,
    shape: Shape,
    schema: SchemaRef,
    size: usize,
    batch: RecordBatch,
    /// The next match of each of the batch's rows, as a row or as the place of a span. Those before
    /// `row` have none.
    matches: Vec<u32>,
    /// The batch's spans.
    ends: Vec<(i64, i64)>,
    row: usize,
    /// Of the table, and of the batch.
    lonely: [Lonely; 2],
}

impl<const N: usize> Probe<N> {
    async fn next(mut self) -> Result<Option<(RecordBatch, Self)>> {
        let (lefts, rights) = loop {
            tokio::task::consume_budget().await;
            if self.row < self.matches.len() {
                let (lefts, rights) = self.pairs()?;
                if !lefts.is_empty() {
                    break (Some(lefts), Some(rights));
                }
            } else if let Some(rights) = self.lonely[1].next(self.size) {
                break (None, Some(rights));
            } else if !self.is_read {
                self.read().await?;
            } else {
                let Some(lefts) = self.lonely[0].next(self.size) else { return Ok(None) };
                break (Some(lefts), None);
            }
        };
        let count = lefts.as_ref().or(rights.as_ref()).map_or(0, UInt32Array::len);
        // Mostly each of a batch's rows has just one match.
        let is_whole = |rows: &UInt32Array| {
            rows.len() == self.batch.num_rows()
                && rows.values().iter().zip(0..).fold(true, |all, (&a, b)| all & (a == b))
        };
        let is_whole = rights.as_ref().is_some_and(is_whole);
        let column = |(&at, field): (&usize, &arrow::datatypes::FieldRef)| {
            let (column, rows) = match at.checked_sub(self.table.rows.num_columns()) {
                None => (self.table.rows.column(at), &lefts),
                Some(at) if is_whole => return Ok(self.batch.column(at).clone()),
                Some(at) => (self.batch.column(at), &rights),
            };
            match rows {
                Some(rows) => take(column, rows, None),
                None => Ok(new_null_array(field.data_type(), count)),
            }
        };
        let columns = self.shape.columns.iter().zip(self.schema.fields()).map(column);
        let batch = coded::batch(&self.schema, columns.collect::<Result<_, _>>()?, count)?;
        Ok(Some((batch, self)))
    }

    async fn read(&mut self) -> Result<()> {
        let Some(batch) = self.right.try_next().await? else {
            self.is_read = true;
            return Ok(());
        };
        let schema = self.right.schema();
        self.matches = self.table.matches((&batch, &schema), &self.shape)?;
        if let Some((spans, (_, overlap))) = self.spans.as_ref().zip(self.shape.condition.as_ref())
        {
            self.ends = overlap.right.evaluate(&batch, &schema);
            for (first, &span) in self.matches.iter_mut().zip(&self.ends) {
                *first = spans.find(*first, span);
            }
        }
        self.lonely[1] = Lonely::new(self.lonely[1].is_kept, batch.num_rows());
        (self.batch, self.row) = (batch, 0);
        Ok(())
    }

    /// The next matches of the current batch, in its order.
    fn pairs(&mut self) -> Result<(UInt32Array, UInt32Array)> {
        let room = self.size.min(self.matches.len() - self.row);
        let (mut lefts, mut rights) = (Vec::with_capacity(room), Vec::with_capacity(room));
        if self.spans.is_none() && self.table.is_unique {
            let rest = &self.matches[self.row..][..room];
            lefts.extend_from_slice(rest);
            rights.extend(self.row as u32..(self.row + room) as u32);
            if rest.contains(&NONE) {
                let mut kept = 0;
                for (right, &left) in (self.row as u32..).zip(rest) {
                    (lefts[kept], rights[kept]) = (left, right);
                    kept += usize::from(left != NONE);
                }
                lefts.truncate(kept);
                rights.truncate(kept);
            }
            self.row += room;
        }
        while lefts.len() < self.size
            && let Some(next) = self.matches.get_mut(self.row)
        {
            if *next != NONE {
                let left;
                (left, *next) = match &self.spans {
                    Some(spans) => spans.step(*next, self.ends[self.row].0),
                    None => (*next, self.table.after(*next)),
                };
                lefts.push(left);
                rights.push(self.row as u32);
            }
            self.row += usize::from(*next == NONE);
        }
        let (mut lefts, mut rights) = (UInt32Array::from(lefts), UInt32Array::from(rights));
        if let Some((condition, _)) = self.shape.condition.as_ref().filter(|_| !lefts.is_empty()) {
            let passes = self.test(condition, &lefts, &rights)?;
            lefts = filter(&lefts, &passes)?.as_primitive().clone();
            rights = filter(&rights, &passes)?.as_primitive().clone();
        }
        self.lonely[0].matched(&lefts);
        self.lonely[1].matched(&rights);
        Ok((lefts, rights))
    }

    fn test(
        &self,
        condition: &JoinFilter,
        lefts: &UInt32Array,
        rights: &UInt32Array,
    ) -> Result<BooleanArray> {
        let column = |(place, field): (&ColumnIndex, _)| -> Result<ArrayRef> {
            let (side, rows) = match place.side {
                JoinSide::Left => (&self.table.rows, lefts),
                _ => (&self.batch, rights),
            };
            Ok(coded::plain(field, &take(side.column(place.index), rows, None)?)?)
        };
        let columns = condition.column_indices().iter().zip(condition.schema().fields());
        let columns = columns.map(column).collect::<Result<_>>()?;
        let pairs = coded::batch(condition.schema(), columns, lefts.len())?;
        let passes = condition.expression().evaluate(&pairs)?.into_array(lefts.len())?;
        Ok(datafusion::common::cast::as_boolean_array(&passes)?.clone())
    }
}
