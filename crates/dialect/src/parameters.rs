//! `$1`, `$2` and so on: their types, and their values.
//!
//! Values are bound before the plan is optimised, so they fold and prune exactly as literals do.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Cast, Expr, LogicalPlan, TryCast};
use trefoil_model::ErrorKind;
use trefoil_sql::failure::into_datafusion;

/// The most that the PostgreSQL protocol can bind.
const MAX_PARAMETERS: usize = u16::MAX as usize;

/// Each parameter's type: as declared, or else as its first use suggests, or else text.
/// `first_uses` has those too that the plan has no need of.
pub fn infer(
    plan: &LogicalPlan,
    declared: &[Option<DataType>],
    first_uses: &HashMap<String, DataType>,
) -> Result<Vec<DataType>> {
    let mut types = declared.to_vec();
    let mut suggest = |expr: &Expr, ty: Option<&DataType>| {
        let Expr::Placeholder(placeholder) = expr else { return Ok(()) };
        let number = placeholder.id.get(1..).and_then(|digits| digits.parse::<usize>().ok());
        let Some(number @ 1..=MAX_PARAMETERS) = number else {
            return plan_err!("{} is not a parameter: write $1, $2 and so on", placeholder.id);
        };
        types.resize(types.len().max(number), None);
        let ty = placeholder.field.as_ref().map(|field| field.data_type()).or(ty);
        if types[number - 1].is_none() {
            types[number - 1] = ty.filter(|ty| !ty.is_null()).cloned();
        }
        Ok(())
    };
    plan.apply_with_subqueries(|node| {
        let count = matches!(node, LogicalPlan::Limit(_)).then_some(&DataType::Int64);
        node.apply_expressions(|root| {
            root.apply(|expr| {
                match expr {
                    Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
                        suggest(expr, Some(field.data_type()))?;
                    }
                    other => suggest(other, count)?,
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    for (name, ty) in first_uses {
        suggest(&Expr::Placeholder(Placeholder::new_with_field(name.clone(), None)), Some(ty))?;
    }
    Ok(types.into_iter().map(|ty| ty.unwrap_or(DataType::Utf8)).collect())
}

/// Which of the client's parameters a placeholder is, counting from zero, if it is one.
pub fn position(placeholder: &Placeholder) -> Option<usize> {
    placeholder.id.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
}

/// The types to plan with, for these values.
pub fn types_of(values: &[ScalarValue]) -> Vec<Option<DataType>> {
    values.iter().map(|value| Some(value.data_type()).filter(|ty| !ty.is_null())).collect()
}

/// Replaces each parameter by its value.
pub fn bind(plan: LogicalPlan, values: &[ScalarValue]) -> Result<LogicalPlan> {
    if !values.is_empty() {
        return plan.with_param_values(values.to_vec());
    }
    let Some(name) = plan.get_parameter_names()?.into_iter().min() else { return Ok(plan) };
    Err(into_datafusion(
        ErrorKind::UndefinedParameter.error(format!("there is no parameter {name}")),
    ))
}
