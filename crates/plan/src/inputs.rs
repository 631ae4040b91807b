//! Small queries that run before a plan does, at its snapshot, and give values to its placeholders.
//!
//! They are scalar subqueries, and the small sides of [joins](super::joins). That one is small is only
//! an estimate, and that its keys are unique only a guess. Both are checked on its rows.

use std::pin::pin;

use arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{
    SortColumn, cast, concat_batches, filter_record_batch, is_not_null, lexsort_to_indices,
    partition, take, take_record_batch,
};
use arrow::datatypes::{DataType, Schema};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, LogicalPlan};
use futures::{Stream, TryStreamExt};
use trefoil_dialect::bounded::expanded_bytes;
use trefoil_dialect::fill::placeholder;
use trefoil_dialect::held_as;
use trefoil_model::ErrorKind;
use trefoil_sql::failure::{from_arrow, into_datafusion};

use super::joins::Rewrites;
use super::joins::ranges::{self, End};

/// The most rows that an input may have.
pub const MAX_ROWS: usize = 200_000;
/// The most bytes that they may take.
pub const MAX_BYTES: usize = 32 << 20;
/// A lookup's arrays are sent to every replica. Its keys are sent once more, in a filter.
const MAX_LOOKUP_BYTES: usize = 4 << 20;
const MAX_KEY_BYTES: usize = 3 << 19;
/// The spans of up to so many keys prune the scan's series and times. Those of more change too often for that, since
/// each change would make the scan a new one, which has no tiles.
const FEW_OWNERS: usize = 32;
/// More keys than this cost more to send than they are likely to prune.
pub(crate) const MAX_PRUNING_KEYS: usize = 10_000;

/// A query that is run first. Each of its columns gives the value of one placeholder.
#[derive(Clone)]
pub struct Input {
    /// The query.
    pub plan: LogicalPlan,
    /// What is made of its rows.
    pub purpose: Purpose,
}

/// How an input's rows become the values of its placeholders.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Purpose {
    /// The values in its only row.
    Value,
    /// Each column as an array, in the order of the first `keys` of them. Rows with a null key are
    /// left out. A key that is there twice counts once.
    Lookup {
        /// How many columns make the key.
        keys: usize,
        /// Those with which the rewrite holds.
        repeats: Repeats,
    },
    /// For each column, a bound on the rows that can match it.
    Bounds(Vec<Bound>),
    /// The stretches of time in which each key has matches. The columns are `keys` keys, and then times at which those end.
    Spans {
        /// How many columns make the key.
        keys: usize,
        /// What each further column is.
        ends: Vec<End>,
    },
}

/// The rows that a lookup's key may have besides its first.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Repeats {
    /// It must be unique.
    None,
    /// Only rows that are the same in every column.
    Alike,
    /// Any rows.
    Any,
}

/// What is taken from a column of a join's small side, to prune the large one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Bound {
    /// Its distinct values as a sorted array, or null if they are many.
    Values,
    /// Its least value.
    Least,
    /// Its greatest value.
    Greatest,
}

/// The values of an input's placeholders, or else the rewrites that its rows still allow.
pub(crate) type Outcome = std::result::Result<Vec<ScalarValue>, Rewrites>;

/// The placeholder for one column of the input with this number.
pub fn reference(input: usize, column: usize, ty: DataType) -> Expr {
    placeholder(format!("$q{input}.{column}"), ty, true)
}

/// The type of the array that a column of this type becomes.
pub(crate) fn array_of(ty: &DataType) -> DataType {
    DataType::new_list(held_as(ty), true)
}

/// A placeholder's value among the outcomes of the inputs, if it is a [`reference()`] to one.
pub fn value_of<'a>(
    placeholder: &Placeholder,
    outcomes: &'a [impl AsRef<[ScalarValue]>],
) -> Option<&'a ScalarValue> {
    let (input, column) = placeholder.id.strip_prefix("$q")?.split_once('.')?;
    outcomes.get(input.parse::<usize>().ok()?)?.as_ref().get(column.parse::<usize>().ok()?)
}

/// All the rows of an answer, unless they are too many for an input. It then stops reading.
pub async fn collect(
    schema: &Schema,
    all: impl Stream<Item = trefoil_model::Result<RecordBatch>>,
) -> trefoil_model::Result<Option<RecordBatch>> {
    collect_up_to([MAX_ROWS, MAX_BYTES], schema, all).await
}

/// The same, for up to so many rows and bytes.
pub async fn collect_up_to(
    [most_rows, most_bytes]: [usize; 2],
    schema: &Schema,
    all: impl Stream<Item = trefoil_model::Result<RecordBatch>>,
) -> trefoil_model::Result<Option<RecordBatch>> {
    let mut all = pin!(all);
    let (mut batches, mut rows, mut bytes) = (Vec::new(), 0, 0);
    while let Some(batch) = all.try_next().await? {
        rows += batch.num_rows();
        bytes += batch.columns().iter().map(expanded_bytes).sum::<usize>();
        if rows > most_rows || bytes > most_bytes {
            return Ok(None);
        }
        batches.push(trefoil_scan::operators::coded::without_codes(batch).map_err(from_arrow)?);
    }
    concat_batches(&super::nullable(schema), &batches).map(Some).map_err(from_arrow)
}

impl Purpose {
    /// What comes of an input's rows.
    pub fn outcome(&self, rows: &RecordBatch) -> Result<Outcome> {
        Ok(match self {
            Self::Value => Ok(rows.columns().iter().map(only_value).collect::<Result<_>>()?),
            &Self::Lookup { keys, repeats } => {
                let (rows, has_repeats) = by_keys(rows, keys, repeats == Repeats::Alike)?;
                match repeats {
                    Repeats::None if has_repeats => return Ok(Err(Rewrites::Constants)),
                    Repeats::Alike if has_repeats => return Ok(Err(Rewrites::Filters)),
                    _ => {}
                }
                if are_too_large(rows.columns(), keys) {
                    return Ok(Err(Rewrites::Bounds));
                }
                Ok(rows.columns().iter().map(array).collect::<Result<_>>()?)
            }
            Self::Spans { keys, ends } => {
                let spans = ranges::spans(rows, *keys, ends)?;
                if are_too_large(&spans, *keys) {
                    return Ok(Err(Rewrites::Bounds));
                }
                let hull = [(Bound::Least, keys + 1), (Bound::Greatest, keys + 2)];
                let hull = hull.map(|(bound, at)| {
                    bound.of(&RecordBatch::try_from_iter([("", spans[at].clone())])?)
                });
                let has_many = Ok((*keys > 0 && spans[0].len() > FEW_OWNERS).into());
                Ok(spans.iter().map(array).chain(hull).chain([has_many]).collect::<Result<_>>()?)
            }
            Self::Bounds(bounds) => {
                let bound = |(at, bound): (usize, &Bound)| bound.of(&rows.project(&[at])?);
                Ok(bounds.iter().enumerate().map(bound).collect::<Result<_>>()?)
            }
        })
    }
}

impl Bound {
    fn of(self, column: &RecordBatch) -> Result<ScalarValue> {
        let values = by_keys(column, 1, false)?.0.column(0).clone();
        let is_few =
            || values.len() <= MAX_PRUNING_KEYS && compact_bytes(&values) <= MAX_KEY_BYTES / 4;
        match self {
            Self::Values if is_few() => array(&values),
            Self::Values => ScalarValue::try_new_null(&array_of(values.data_type())),
            _ if values.is_empty() => ScalarValue::try_new_null(values.data_type()),
            Self::Least => ScalarValue::try_from_array(&values, 0),
            Self::Greatest => ScalarValue::try_from_array(&values, values.len() - 1),
        }
    }
}

fn only_value(values: &ArrayRef) -> Result<ScalarValue> {
    match values.len() {
        0 => ScalarValue::try_new_null(values.data_type()),
        1 => ScalarValue::try_from_array(values, 0),
        _ => Err(into_datafusion(too_many_rows())),
    }
}

/// The error for an input that is too large.
pub fn too_many_rows() -> trefoil_model::Error {
    ErrorKind::Cardinality.error("a subquery that is used as a value returned more than one row")
}

/// One row for each key that is not null, in their order, and whether any key had several. Those may have to `differ` to count.
fn by_keys(rows: &RecordBatch, keys: usize, differ: bool) -> Result<(RecordBatch, bool)> {
    let mut rows = rows.clone();
    for key in 0..keys {
        if rows.column(key).logical_null_count() > 0 {
            rows = filter_record_batch(&rows, &is_not_null(rows.column(key))?)?;
        }
    }
    let key = |values: &ArrayRef| SortColumn { values: values.clone(), options: None };
    let order = lexsort_to_indices(&Vec::from_iter(rows.columns()[..keys].iter().map(key)), None)?;
    let sorted = rows.columns()[..keys].iter().map(|values| take(values, &order, None));
    let runs = partition(&sorted.collect::<Result<Vec<_>, _>>()?)?.ranges();
    let firsts = UInt32Array::from_iter_values(runs.iter().map(|run| order.value(run.start)));
    let distinct = match differ {
        true => partition(take_record_batch(&rows, &order)?.columns())?.len(),
        false => rows.num_rows(),
    };
    Ok((take_record_batch(&rows, &firsts)?, runs.len() < distinct))
}

/// Whether some columns are too large to send, of which the first so many are keys.
fn are_too_large(columns: &[ArrayRef], keys: usize) -> bool {
    let bytes = |columns: &[ArrayRef]| columns.iter().map(compact_bytes).sum::<usize>();
    bytes(columns) > MAX_LOOKUP_BYTES || bytes(&columns[..keys]) > MAX_KEY_BYTES
}

/// About the bytes that a column takes as an array.
fn compact_bytes(values: &ArrayRef) -> usize {
    match values.as_any().downcast_ref::<arrow::array::StringViewArray>() {
        Some(texts) => texts.lengths().map(|length| 4 + length as usize).sum(),
        None => expanded_bytes(values),
    }
}

fn array(values: &ArrayRef) -> Result<ScalarValue> {
    let values = cast(values, &held_as(values.data_type()))?;
    Ok(SingleRowListArrayBuilder::new(values).with_nullable(true).build_list_scalar())
}
