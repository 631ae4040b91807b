//! Puts values in place of a plan's placeholders, after it has been optimised without them.
//!
//! The optimiser is not run again. But what has become constant is worked out, so that
//! `time > now() - $1` prunes as a literal does. This may happen inside a node, so each operation is
//! evaluated only if it is bounded for the values that it really has.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, internal_datafusion_err, resources_err};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{BinaryExpr, ColumnarValue, Expr, LogicalPlan, Operator, lit};

use crate::bounded::{self, Footprint};
use crate::called;
use crate::scalar::long_arrays::with_holders;

/// The most operations that are worked out for one run, and the most bytes that are copied into it.
const MAX_OPERATIONS: usize = 256;
const MAX_BYTES: usize = 8 << 20;

/// Stands for a value that is known only when the plan is run.
pub fn placeholder(name: String, ty: DataType, is_nullable: bool) -> Expr {
    let field = Field::new("", ty, is_nullable);
    Expr::Placeholder(Placeholder::new_with_field(name, Some(field.into())))
}

/// Whether any part of an expression is a placeholder.
pub fn has_placeholder(expr: &Expr) -> bool {
    expr.exists(|expr| Ok(matches!(expr, Expr::Placeholder(_)))).unwrap_or(true)
}

/// Adds the placeholders of an expression to a list, unless it has them.
pub fn note_placeholders(expr: &Expr, all: &mut Vec<Placeholder>) {
    let _ = expr.apply(|expr| {
        if let Expr::Placeholder(placeholder) = expr
            && !all.contains(placeholder)
        {
            all.push(placeholder.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    });
}

/// Gives a placeholder's value, if it has one.
pub type Values<'a> = &'a (dyn Fn(&Placeholder) -> Option<ScalarValue> + Sync);

/// Fills in the expressions of one run.
pub struct Filler<'a> {
    values: Values<'a>,
    operations: usize,
    bytes: usize,
}

impl<'a> Filler<'a> {
    /// One that takes each placeholder's value from `values`.
    pub fn new(values: Values<'a>) -> Self {
        Self { values, operations: 0, bytes: 0 }
    }

    /// Fills in a whole plan.
    pub fn plan(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        Ok(plan.transform_up(|node| self.node(node).map(Transformed::yes))?.data)
    }

    /// Fills in one node, whose columns keep their names. A filter that passes everything is dropped.
    pub fn node(&mut self, node: LogicalPlan) -> Result<LogicalPlan> {
        let names = NamePreserver::new(&node);
        let filled = node.map_expressions(|expr| {
            if !has_placeholder(&expr) {
                return Ok(Transformed::no(expr));
            }
            let name = names.save(&expr);
            Ok(Transformed::yes(name.restore(self.expr(expr)?)))
        })?;
        Ok(match filled.data {
            LogicalPlan::Filter(filter) if filter.predicate == lit(true) => {
                Arc::unwrap_or_clone(filter.input)
            }
            other => other,
        })
    }

    /// Fills in one expression.
    pub fn expr(&mut self, expr: Expr) -> Result<Expr> {
        let filled = expr.transform_up(|expr| {
            let Expr::Placeholder(placeholder) = &expr else {
                return Ok(self.folded(&expr).map_or_else(|| with_holders(expr), Transformed::yes));
            };
            let value = (self.values)(placeholder);
            let value = value.ok_or_else(|| internal_datafusion_err!("{expr} has no value"))?;
            // An array is shared, and not copied.
            self.bytes += if let ScalarValue::List(_) = value { 0 } else { value.size() };
            if self.bytes > MAX_BYTES {
                return resources_err!("the query's constants are too large");
            }
            Ok(Transformed::yes(lit(value)))
        });
        Ok(filled?.data)
    }

    /// What is left of an operation, if some of its operands are constants that settle it.
    fn folded(&mut self, expr: &Expr) -> Option<Expr> {
        match expr {
            Expr::Literal(..) | Expr::Column(_) | Expr::Alias(_) => return None,
            Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::GroupingSet(_) => {
                return None;
            }
            Expr::IsNull(inner) => return Some(lit(inner.as_literal()?.is_null())),
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Operator::And | Operator::Or),
                right,
            }) => {
                for (side, other) in [(left, right), (right, left)] {
                    if let Some(&ScalarValue::Boolean(Some(value))) = side.as_literal() {
                        let decides = value == (*op == Operator::Or);
                        return Some(if decides { side } else { other }.as_ref().clone());
                    }
                }
                // A list of placeholders was split up, and is looked up sooner than compared.
                if *op == Operator::Or
                    && let Some(((value, some), (same, others))) = listed(left).zip(listed(right))
                    && value == same
                {
                    return Some(value.clone().in_list([some, others].concat(), false));
                }
            }
            _ => {}
        }
        let is_constant = |operand: &Expr| {
            let is_one = operand.as_literal().is_some();
            Ok(if is_one { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop })
        };
        if expr.apply_children(is_constant).ok()? == TreeNodeRecursion::Stop {
            return self.as_list(expr);
        }
        self.operations += 1;
        let may_go_on = self.operations <= MAX_OPERATIONS && self.bytes <= MAX_BYTES;
        let value = (may_go_on && !expr.is_volatile()).then(|| evaluate(expr))??;
        self.bytes += bounded::constant_bytes(&value);
        Some(lit(value))
    }

    /// `x = ANY (array)` as `x IN (...)`, which prunes, and is looked up where the array is searched.
    fn as_list(&mut self, expr: &Expr) -> Option<Expr> {
        let (quantifier, [value, Expr::Literal(ScalarValue::List(list), _), operator]) =
            called(expr)?
        else {
            return None;
        };
        let (("any", "=") | ("all", "<>")) = (quantifier, operator.as_literal()?.try_as_str()??)
        else {
            return None;
        };
        let items = list.iter().next()??;
        if items.is_empty() {
            return Some(lit(quantifier == "all"));
        }
        let ty = items.data_type();
        self.bytes += items.len() * size_of::<Expr>() + bounded::expanded_bytes(&items);
        let is_plain = ty.is_string() || ty.is_integer() || matches!(ty, DataType::Timestamp(..));
        (is_plain && items.null_count() == 0 && self.bytes <= MAX_BYTES).then_some(())?;
        let item = |at| ScalarValue::try_from_array(&items, at).ok().map(lit);
        let items = (0..items.len()).map(item).collect::<Option<_>>()?;
        Some(value.clone().in_list(items, quantifier == "all"))
    }
}

/// A column and some texts or integers, if a test is just whether it is among those.
fn listed(test: &Expr) -> Option<(&Expr, &[Expr])> {
    let (value, items) = match test {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            (&**left, std::slice::from_ref(&**right))
        }
        Expr::InList(list) if !list.negated => (&*list.expr, &list.list[..]),
        _ => return None,
    };
    let is_plain = |it: &ScalarValue| {
        !it.is_null() && (it.data_type().is_string() || it.data_type().is_integer())
    };
    let are_plain = items.iter().all(|item| item.as_literal().is_some_and(is_plain));
    (are_plain && matches!(value, Expr::Column(_))).then_some((value, items))
}

/// The value of an operation on constants. One that fails is left to fail if a row ever reaches it.
fn evaluate(expr: &Expr) -> Option<ScalarValue> {
    static ONE_ROW: LazyLock<(DFSchema, RecordBatch)> = LazyLock::new(|| {
        let options = RecordBatchOptions::new().with_row_count(Some(1));
        let row = RecordBatch::try_new_with_options(Schema::empty().into(), Vec::new(), &options);
        (DFSchema::empty(), row.expect("it has no columns to disagree"))
    });
    let (schema, row) = &*ONE_ROW;
    // A driver's array of texts is often of another type of text than the column's.
    if let Expr::Cast(cast) = expr
        && let (Some(list @ ScalarValue::List(_)), DataType::List(item)) =
            (cast.expr.as_literal(), cast.field.data_type())
        && item.data_type().is_string()
    {
        return list.cast_to(cast.field.data_type()).ok();
    }
    let formula = bounded::lower(expr, schema)?;
    Footprint::default().add(&formula, schema.as_arrow())?;
    match formula.evaluate(row).ok()? {
        ColumnarValue::Scalar(value) => Some(value),
        ColumnarValue::Array(values) => ScalarValue::try_from_array(&values, 0).ok(),
    }
}
