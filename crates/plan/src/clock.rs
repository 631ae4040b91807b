//! The functions that read a query's stamp.
//!
//! The optimiser is given the time of the stamp as that at which the query started, and folds these into
//! constants. So no clock is ever read, and a pinned snapshot has the `now()` that it had at first.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};
use trefoil_cluster::Snapshot;

/// `now()` and `statement_timestamp()`, in microseconds like the time column, and `trefoil_snapshot()`.
pub(super) fn functions(time_zone: &str) -> [Arc<ScalarUDF>; 3] {
    let function = |name, ty| {
        let signature = Signature::nullary(Volatility::Stable);
        ScalarUDF::from(StampAs { name, ty, signature, stamp: None })
    };
    let time =
        |name| function(name, DataType::Timestamp(TimeUnit::Microsecond, Some(time_zone.into())));
    [time("now"), time("statement_timestamp"), function("trefoil_snapshot", DataType::Int64)]
        .map(Arc::new)
}

/// The function as a query at `snapshot` calls it. The optimiser knows only the snapshot's time, so the stamp
/// and a transaction's `now()` are given here.
pub(super) fn at_snapshot(
    function: &Arc<ScalarUDF>,
    snapshot: Option<&Snapshot>,
    transaction_time: Option<i64>,
    statement_time: Option<i64>,
) -> Arc<ScalarUDF> {
    match function.inner().downcast_ref::<StampAs>() {
        Some(own) if own.ty == DataType::Int64 => {
            let stamp = snapshot.map(|snapshot| snapshot.id().0);
            Arc::new(StampAs { stamp, ..own.clone() }.into())
        }
        Some(own) if own.name == "now" => {
            Arc::new(StampAs { stamp: transaction_time, ..own.clone() }.into())
        }
        // A write can have a later time than its transaction's snapshot.
        Some(own) if statement_time.max(transaction_time) > snapshot.map(Snapshot::now) => {
            let stamp = statement_time.max(transaction_time);
            Arc::new(StampAs { stamp, ..own.clone() }.into())
        }
        _ => function.clone(),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct StampAs {
    name: &'static str,
    ty: DataType,
    signature: Signature,
    stamp: Option<i64>,
}

impl ScalarUDFImpl for StampAs {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.ty.clone())
    }

    fn simplify(&self, args: Vec<Expr>, info: &SimplifyContext) -> Result<ExprSimplifyResult> {
        let Some(stamp) = info.query_execution_start_time() else {
            return Ok(ExprSimplifyResult::Original(args));
        };
        let micros = self.stamp.or(Some(stamp.timestamp_micros()));
        Ok(ExprSimplifyResult::Simplified(lit(match &self.ty {
            DataType::Timestamp(_, zone) => ScalarValue::TimestampMicrosecond(micros, zone.clone()),
            _ => ScalarValue::Int64(self.stamp),
        })))
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("{}() was not folded into a constant", self.name)
    }
}
