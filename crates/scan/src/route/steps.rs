//! Makes rows of the lists that [`STEPS`](trefoil_dialect::STEPS) gives for some groups.

use arrow::array::{Array, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::{filter_record_batch, partition, take};
use arrow::datatypes::{Int64Type, SchemaRef, TimestampMicrosecondType};
use datafusion::common::Result;
use trefoil_dialect::from_bits;

/// A row's time and value, and those of the row before.
const FIELDS: usize = 4;

/// Says that a grouping has only tags, and then the steps from row to row within the partitions of a window.
#[derive(Clone, Copy, Debug)]
pub struct Steps {
    /// So many of its first tags make a partition.
    pub keys: usize,
}

impl Steps {
    /// A row for each step, unless they are only counted. Nothing if a partition has several groups, whose rows
    /// would have to be put in one order.
    pub(super) fn rows(
        self,
        groups: &RecordBatch,
        schema: &SchemaRef,
    ) -> Result<Option<RecordBatch>> {
        let (steps, tags) = groups.columns().split_last().expect("it has its measure");
        let partitions = match self.keys {
            0 => 1,
            keys if keys == tags.len() => groups.num_rows(),
            keys => partition(&tags[..keys])?.len(),
        };
        if partitions < groups.num_rows() {
            return Ok(None);
        }
        let Some(lists) = steps.as_list_opt::<i32>() else { return Ok(Some(groups.clone())) };
        let owners = (0..).zip(lists.offsets().lengths());
        let owners = owners.flat_map(|(group, length)| std::iter::repeat_n(group, length / FIELDS));
        let (owners, all) =
            (UInt32Array::from_iter_values(owners), lists.values().as_primitive::<Int64Type>());
        let mut columns: Vec<_> =
            tags.iter().map(|tag| take(tag, &owners, None)).collect::<Result<_, _>>()?;
        for (first, field) in schema.fields()[tags.len()..].iter().enumerate() {
            let bits = (first..all.len())
                .step_by(FIELDS)
                .map(|at| all.is_valid(at).then(|| all.value(at)));
            columns.push(from_bits(Int64Array::from_iter(bits), field.data_type())?);
        }
        Ok(Some(RecordBatch::try_new(schema.clone(), columns)?))
    }

    /// Those of such rows that are later than every partition's first. Earlier rows, if they were read too, would
    /// neither change these nor add any among them.
    pub fn after_the_firsts(rows: &RecordBatch) -> Result<RecordBatch> {
        let [times, before] = [FIELDS, FIELDS / 2].map(|back| {
            rows.column(rows.num_columns() - back).as_primitive::<TimestampMicrosecondType>()
        });
        let firsts = (0..rows.num_rows()).filter(|&row| before.is_null(row));
        let latest = firsts.map(|row| times.value(row)).max();
        Ok(filter_record_batch(rows, &times.iter().map(|time| Some(time > latest)).collect())?)
    }
}
