//! Reads the times that an `INSERT` accepts and Arrow's casts do not: those without seconds, and
//! those that a zone's clocks skip or show twice.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, lit};

use crate::session::literal;

/// If the expression casts such a text to a time, puts the time itself in place of the text.
pub fn read_literal(mut expr: Expr) -> Transformed<Expr> {
    if let Expr::Cast(cast) = &mut expr
        && let Some(time) =
            cast.expr.as_literal().and_then(|text| read(text, cast.field.data_type()))
    {
        *cast.expr = lit(time);
        return Transformed::yes(expr);
    }
    Transformed::no(expr)
}

/// The time that a text stands for, if a cast to `to` would fail to read it.
pub fn read(value: &ScalarValue, to: &DataType) -> Option<ScalarValue> {
    let (DataType::Timestamp(_, zone), Some(Some(text))) = (to, value.try_as_str()) else {
        return None;
    };
    value.cast_to(to).err()?;
    let micros =
        literal::timestamp(text, zone.as_deref().unwrap_or("+00:00").parse().ok()?).ok()?;
    Some(ScalarValue::TimestampMicrosecond(Some(micros), zone.clone()))
}
