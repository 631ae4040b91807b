//! The buckets that a row of `time_bucket_gapfill` is repeated for.
//!
//! A row stands for its own bucket and the empty ones up to the next row. The first also stands for those before it.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, ListArray, TimestampMicrosecondArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, TimestampMicrosecondType};
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use trefoil_model::ErrorKind;
use trefoil_scalar::time::is_finite;
use trefoil_sql::failure::into_datafusion;

use super::bucket::{Bucket, DAY};

/// The most buckets for one batch of rows.
const MAX_BUCKETS: usize = 1 << 23;

/// `trefoil_buckets(own, previous, next, is_row, start, finish, width [, zone])`, as an array. `is_row` is null
/// in what stands in for a result without rows. The arguments after it are the same for all rows.
pub static BUCKETS: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(Buckets(Signature::variadic_any(Volatility::Immutable)).into()));

#[derive(Debug, PartialEq, Eq, Hash)]
struct Buckets(Signature);

impl ScalarUDFImpl for Buckets {
    fn name(&self) -> &str {
        "trefoil_buckets"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(DataType::new_list(types[0].clone(), true))
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arrays = args.args.iter().map(|argument| argument.to_array(args.number_rows));
        buckets(&arrays.collect::<Result<Vec<_>>>()?, MAX_BUCKETS).map(ColumnarValue::Array)
    }
}

/// What [`BUCKETS`] gives. It fails if that is over `most` buckets in all.
pub fn buckets(arrays: &[ArrayRef], most: usize) -> Result<ArrayRef> {
    let result = arrays[0].data_type();
    let (ty, are_dates) = (arrays[4].data_type(), *result == DataType::Date32);
    let grid = match arrays[0].len() {
        0 => Vec::new(),
        _ => {
            let constants = arrays[4..].iter().map(|it| ScalarValue::try_from_array(it, 0));
            grid(&constants.collect::<Result<Vec<_>>>()?, ty, are_dates, most)?
        }
    };
    let times = [cast(&arrays[0], ty)?, cast(&arrays[1], ty)?, cast(&arrays[2], ty)?];
    let [own, previous, next] =
        times.each_ref().map(|it| it.as_primitive::<TimestampMicrosecondType>());
    let before = |time: i64| grid.partition_point(|&it| it < time);
    let (mut buckets, mut lengths) = (Vec::new(), Vec::new());
    for (row, (own, next)) in own.iter().zip(next).enumerate() {
        let start = buckets.len();
        if previous.is_null(row) {
            buckets.extend(grid[..own.map_or(grid.len(), before)].iter().copied().map(Some));
        }
        buckets.extend(arrays[3].is_valid(row).then_some(own));
        if let Some(own) = own {
            let later = &grid[..next.map_or(grid.len(), before)];
            buckets
                .extend(later[later.partition_point(|&it| it <= own)..].iter().copied().map(Some));
        }
        if buckets.len() > most {
            return Err(too_many());
        }
        lengths.push(buckets.len() - start);
    }
    let buckets = TimestampMicrosecondArray::from(buckets).with_data_type(ty.clone());
    let field = Arc::new(Field::new_list_field(result.clone(), true));
    let offsets = OffsetBuffer::from_lengths(lengths);
    Ok(Arc::new(ListArray::try_new(field, offsets, cast(&buckets, result)?, None)?))
}

/// The starts of all the buckets.
fn grid(
    constants: &[ScalarValue],
    times: &DataType,
    are_dates: bool,
    most: usize,
) -> Result<Vec<i64>> {
    use ScalarValue::TimestampMicrosecond as Time;
    let [Time(start, _), Time(finish, _), width, zone @ ..] = constants else {
        return internal_err!("the ends of the buckets are no times");
    };
    let ends = start.filter(|&it| is_finite(it)).zip(finish.filter(|&it| is_finite(it)));
    match (Bucket::time_bucket().grid(width, zone, times)?, ends) {
        (Some(grid), Some((start, finish))) if are_dates => {
            let midnight = |time: i64| time - time.rem_euclid(DAY);
            let starts = grid.starts(midnight(start - 1) + DAY, midnight(finish - 1) + 1, most);
            let starts = starts.ok_or_else(too_many)?;
            if starts.iter().any(|&it| it != midnight(it)) {
                let message = "the buckets of dates must be whole days";
                return Err(into_datafusion(ErrorKind::InvalidParameter.error(message)));
            }
            Ok(starts)
        }
        (Some(grid), Some((start, finish))) => {
            grid.starts(start, finish, most).ok_or_else(too_many)
        }
        _ => Err(into_datafusion(ErrorKind::InvalidParameter.error(
            "time_bucket_gapfill cannot have a null or infinite width, zone, start or finish",
        ))),
    }
}

fn too_many() -> DataFusionError {
    let error = ErrorKind::TooLarge.error("time_bucket_gapfill would make too many rows");
    into_datafusion(error.with_hint("Use wider buckets, or a shorter time."))
}
