//! The functions that narrow a join on ranges of time. See `trefoil_plan::joins`.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, TimestampMicrosecondType, UInt32Type};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

/// `trefoil_span(owner, time, [owner], [first], [last])`: the first time of the owner's span that holds the time, or null.
/// The arrays are constants without nulls, and are sorted together. An owner's spans are apart.
pub static SPAN: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| Spans::shared(true));

/// `trefoil_round_time(time, up)`: the time, rounded to a quarter of an hour. It cannot fail.
pub static ROUND_TIME: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| Spans::shared(false));

const QUARTER: i64 = 900_000_000;

#[derive(Debug, PartialEq, Eq, Hash)]
struct Spans {
    is_search: bool,
    signature: Signature,
}

impl Spans {
    fn shared(is_search: bool) -> Arc<ScalarUDF> {
        let signature = Signature::variadic_any(Volatility::Immutable);
        Arc::new(Self { is_search, signature }.into())
    }
}

impl ScalarUDFImpl for Spans {
    fn name(&self) -> &str {
        if self.is_search { "trefoil_span" } else { "trefoil_round_time" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        match types.get(usize::from(self.is_search)) {
            Some(time) => Ok(time.clone()),
            None => internal_err!("{} takes a time", self.name()),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        use ColumnarValue::Scalar;
        use ScalarValue::{Boolean, List};
        let (rows, ty) = (call.number_rows, call.return_type().clone());
        let times: TimestampMicrosecondArray = match &call.args[..] {
            &[ref times, Scalar(Boolean(Some(is_up)))] => {
                let round = |time: i64| match time.rem_euclid(QUARTER) {
                    // An infinity stays one.
                    _ if time.unsigned_abs() > 1 << 62 => time,
                    past => time - past + i64::from(is_up && past > 0) * QUARTER,
                };
                times.to_array(rows)?.as_primitive::<TimestampMicrosecondType>().unary(round)
            }
            [owners, times, Scalar(List(all)), Scalar(List(firsts)), Scalar(List(lasts))] => {
                let (owners, times) = (owners.to_array(rows)?, times.to_array(rows)?);
                let [all, firsts, lasts] = [all, firsts, lasts].map(|it| it.value(0));
                let [times, firsts, lasts] = [&times, &firsts, &lasts]
                    .map(|it| it.as_primitive::<TimestampMicrosecondType>());
                let (owners, all) =
                    (owners.as_primitive::<UInt32Type>(), all.as_primitive::<UInt32Type>());
                // Rows come in runs of one series.
                let mut own = (None, 0..0);
                let find = |row: usize| {
                    let owner =
                        (owners.is_valid(row) && times.is_valid(row)).then(|| owners.value(row))?;
                    if own.0 != Some(owner) {
                        let all = all.values();
                        let end = all.partition_point(|&it| it <= owner);
                        own = (Some(owner), all.partition_point(|&it| it < owner)..end);
                    }
                    let (time, lasts) = (times.value(row), &lasts.values()[own.1.clone()]);
                    let at = own.1.start + lasts.partition_point(|&last| last < time);
                    (at < own.1.end).then(|| firsts.value(at)).filter(|&first| first <= time)
                };
                (0..rows).map(find).collect()
            }
            _ => return internal_err!("{} was given other arguments", self.name()),
        };
        Ok(ColumnarValue::Array(Arc::new(times.with_data_type(ty))))
    }
}
