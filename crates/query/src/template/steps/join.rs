//! A hash join of two batches, which counts its pairs before it makes any.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::logical_expr;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use trefoil_dialect::bounded::{self, Footprint};
use trefoil_plan::nullable;
use trefoil_scan::route::FEW_GROUPS;

use super::{Formula, batch, evaluate, too_large};

/// A join may have so many times as many pairs as its sides have rows, or else only few.
const MAX_GROWTH: usize = 2;
/// Its condition may be tried on so many times as many. Each of a machine's spans matches only a few of its events.
const MAX_TRIES: usize = 8;

pub(super) struct Join {
    kind: JoinType,
    /// Those of the left side, and those of the right.
    keys: [Vec<Formula>; 2],
    key_schema: SchemaRef,
    nulls_match: bool,
    /// The rest of its condition, and the columns of both sides, over which that is.
    condition: Option<(Formula, SchemaRef)>,
    schema: SchemaRef,
}

/// The rows of the left side and of the right that go together.
type Pairs = [Vec<Option<u32>>; 2];

impl Join {
    pub fn of(join: &logical_expr::Join) -> Option<Self> {
        let (left, right) = (join.left.schema(), join.right.schema());
        let lower = |(a, b): &(_, _)| Some((bounded::lower(a, left)?, bounded::lower(b, right)?));
        let (left_keys, right_keys): (Vec<_>, Vec<_>) =
            join.on.iter().map(lower).collect::<Option<_>>()?;
        let field = |(a, b): (&Formula, &Formula)| {
            let ty = a.data_type(left.as_arrow()).ok()?;
            (b.data_type(right.as_arrow()).ok()? == ty).then(|| Field::new("key", ty, true))
        };
        let fields: Vec<_> = left_keys.iter().zip(&right_keys).map(field).collect::<Option<_>>()?;
        let condition = match &join.filter {
            Some(condition) => {
                let both = left.join(right).ok()?;
                Some((bounded::lower(condition, &both)?, nullable(both.as_arrow())))
            }
            None => None,
        };
        (!join.null_aware).then(|| Self {
            kind: join.join_type,
            keys: [left_keys, right_keys],
            key_schema: Arc::new(Schema::new(fields)),
            nulls_match: join.null_equality == NullEquality::NullEqualsNull,
            condition,
            schema: nullable(join.schema.as_arrow()),
        })
    }

    /// Fails with `needs_worker` if it has too many pairs, or they would take more than `room` bytes.
    pub fn run(
        &self,
        left: &RecordBatch,
        right: &RecordBatch,
        footprint: &Footprint,
        room: usize,
    ) -> Result<RecordBatch> {
        use JoinType::*;
        let sides = [left, right];
        let row_bytes = sides.map(bounded::widest_row).iter().sum::<usize>().max(1);
        let most = (MAX_GROWTH * (left.num_rows() + right.num_rows())).max(FEW_GROUPS);
        let tried = if self.condition.is_some() { MAX_TRIES * most } else { most };
        let mut pairs = self.pairs(sides, tried.min(room / row_bytes))?;
        if let Some((condition, schema)) = &self.condition {
            let both = batch(schema, gather(&sides, &pairs)?, pairs[0].len())?;
            if footprint.work_for(&both) > room {
                return too_large();
            }
            let passes = evaluate(condition, &both)?;
            for rows in &mut pairs {
                let mut passes = passes.as_boolean_opt().into_iter().flatten();
                rows.retain(|_| passes.next() == Some(Some(true)));
            }
        }
        if pairs[0].len() > most {
            return too_large();
        }
        let matched = |side: usize| {
            let mut matched = vec![false; sides[side].num_rows()];
            pairs[side].iter().flatten().for_each(|&row| matched[row as usize] = true);
            matched
        };
        let rows_where = |side: usize, wanted: bool| -> Vec<_> {
            (0..).zip(matched(side)).filter(|it| it.1 == wanted).map(|it| Some(it.0)).collect()
        };
        let side = usize::from(matches!(self.kind, RightSemi | RightAnti | RightMark));
        let (columns, count) = match self.kind {
            LeftMark | RightMark => {
                let mark: ArrayRef = Arc::new(BooleanArray::from(matched(side)));
                ([sides[side].columns(), &[mark]].concat(), sides[side].num_rows())
            }
            LeftSemi | RightSemi | LeftAnti | RightAnti => {
                let rows = [rows_where(side, matches!(self.kind, LeftSemi | RightSemi))];
                (gather(&[sides[side]], &rows)?, rows[0].len())
            }
            Inner | Left | Right | Full => {
                let is_kept = [matches!(self.kind, Left | Full), matches!(self.kind, Right | Full)];
                let alone = [0, 1].map(|side| is_kept[side].then(|| rows_where(side, false)));
                for (side, rows) in alone.into_iter().enumerate() {
                    pairs[side].extend(rows.into_iter().flatten());
                    let count = pairs[side].len();
                    pairs[1 - side].resize(count, None);
                }
                (gather(&sides, &pairs)?, pairs[0].len())
            }
        };
        batch(&self.schema, columns, count)
    }

    /// The pairs whose keys are equal, in the order of their left rows, unless they are over `most`.
    fn pairs(&self, sides: [&RecordBatch; 2], most: usize) -> Result<Pairs> {
        let mut distinct = (!self.key_schema.fields().is_empty())
            .then(|| new_group_values(self.key_schema.clone(), &GroupOrdering::None))
            .transpose()?;
        // For each row, a number for its keys, unless they can match none.
        let mut numbers = |side: usize| -> Result<Vec<Option<usize>>> {
            let keys = self.keys[side].iter().map(|key| evaluate(key, sides[side]));
            let (keys, mut numbers) =
                (keys.collect::<Result<Vec<_>>>()?, vec![0; sides[side].num_rows()]);
            if let Some(distinct) = &mut distinct {
                distinct.intern(&keys, &mut numbers)?;
            }
            let nulls: Vec<_> = keys.iter().filter_map(|key| key.logical_nulls()).collect();
            let can_match = |row| self.nulls_match || nulls.iter().all(|it| it.is_valid(row));
            Ok(numbers
                .into_iter()
                .enumerate()
                .map(|(row, it)| can_match(row).then_some(it))
                .collect())
        };
        let (right, left) = (numbers(1)?, numbers(0)?);
        // The right rows in the order of their numbers, and where those of each number start.
        let mut starts = vec![0; right.iter().flatten().max().map_or(0, |it| it + 1) + 1];
        right.iter().flatten().for_each(|&number| starts[number] += 1);
        (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
        let mut rows = vec![0; starts[starts.len() - 1]];
        for (row, number) in right.iter().enumerate().rev() {
            let Some(number) = *number else { continue };
            starts[number] -= 1;
            rows[starts[number]] = row as u32;
        }
        let matches = |number: &Option<usize>| match number.and_then(|it| starts.get(it..it + 2)) {
            Some(&[start, end]) => &rows[start..end],
            _ => &[][..],
        };
        if left.iter().map(|number| matches(number).len()).sum::<usize>() > most {
            return too_large();
        }
        let pairs = (0u32..).zip(&left).flat_map(|(row, number)| {
            matches(number).iter().map(move |&other| (Some(row), Some(other)))
        });
        Ok(<(Vec<_>, Vec<_>)>::from_iter(pairs).into())
    }
}

/// The columns of each batch at some of its rows, with nulls where there is none.
fn gather(sides: &[&RecordBatch], rows: &[Vec<Option<u32>>]) -> Result<Vec<ArrayRef>> {
    let mut columns = Vec::new();
    for (side, rows) in sides.iter().zip(rows) {
        let rows: UInt32Array = rows.iter().collect();
        for column in side.columns() {
            columns.push(match column.is_empty() {
                true => arrow::array::new_null_array(column.data_type(), rows.len()),
                false => take(column, &rows, None)?,
            });
        }
    }
    Ok(columns)
}
