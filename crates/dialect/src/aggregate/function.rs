//! Presents a fold to DataFusion's planner as an aggregate function.

use std::fmt::Debug;
use std::hash::Hash;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::common::{Result, ScalarValue, plan_datafusion_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, GroupsAccumulator, ReversedUDAF,
    Signature, Volatility,
};

use super::distinct::Distinct;
use super::fold::Accumulators;

/// What a function accepts and returns, and which fold computes it.
pub trait Definition: Clone + Debug + Eq + Hash + Send + Sync + 'static {
    /// Completes "the function takes ...", for the error about other arguments.
    fn takes(&self) -> &'static str;

    /// The types to cast these arguments to, unless they are refused.
    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>>;

    /// The result's type, given those that [`Self::coerce`] asked for.
    fn returns(&self, types: &[DataType]) -> DataType {
        types[0].clone()
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>>;

    fn order(&self) -> Order {
        Order::None
    }

    /// The result for no rows, if that is not null.
    fn of_nothing(&self) -> Option<ScalarValue> {
        None
    }
}

/// Where a function takes an `ORDER BY` that it reads. None of them needs its input sorted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    None,
    /// `f(...) WITHIN GROUP (ORDER BY ...)`.
    WithinGroup,
    /// `f(... ORDER BY ...)`. Such a fold also sees to `DISTINCT` and `IGNORE NULLS`.
    Inside,
}

/// The function with the first of these names, which also answers to the rest.
pub fn function(names: &[&str], definition: impl Definition) -> Arc<AggregateUDF> {
    Arc::new(AggregateUDF::new_from_impl(Function {
        name: names[0].into(),
        aliases: names[1..].iter().map(ToString::to_string).collect(),
        signature: Signature::user_defined(Volatility::Immutable),
        definition,
    }))
}

/// The value of an argument that has to be the same for all rows.
pub fn constant(args: &AccumulatorArgs, index: usize) -> Result<ScalarValue> {
    match args.exprs[index].evaluate(&RecordBatch::new_empty(Arc::new(Schema::empty()))) {
        Ok(ColumnarValue::Scalar(value)) => Ok(value),
        _ => {
            Err(plan_datafusion_err!("argument {} of {} must be a constant", index + 1, args.name))
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Function<D> {
    name: String,
    aliases: Vec<String>,
    signature: Signature,
    definition: D,
}

impl<D: Definition> Function<D> {
    fn accumulators(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        let fold = self.definition.fold(args)?;
        let needs_distinct = args.is_distinct && self.definition.order() != Order::Inside;
        Ok(if needs_distinct { Arc::new(Distinct::new(fold, args.expr_fields)?) } else { fold })
    }
}

// Two methods are left at their defaults on purpose. `simplify_expr_op_literal` is how `sum(x + c)`
// becomes `sum(x) + c * count(x)`, and `value_from_stats` would take a sum that someone else added.
impl<D: Definition> AggregateUDFImpl for Function<D> {
    fn name(&self) -> &str {
        &self.name
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let plain = |data_type: &DataType| match data_type {
            DataType::Dictionary(_, values) => (**values).clone(),
            other => other.clone(),
        };
        self.definition
            .coerce(&types.iter().map(plain).collect::<Vec<_>>())
            .ok_or_else(|| plan_datafusion_err!("{} takes {}", self.name, self.definition.takes()))
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(self.definition.returns(&self.coerce_types(types)?))
    }

    fn is_nullable(&self) -> bool {
        self.definition.of_nothing().is_none()
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.definition.of_nothing().map_or_else(|| data_type.try_into(), Ok)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let name = format_state_name(args.name, "state");
        Ok(vec![Arc::new(Field::new(name, DataType::LargeBinary, true))])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.accumulators(&args)?.single())
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        args: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(self.accumulators(&args)?.grouped())
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.accumulators(&args)?.sliding())
    }

    fn supports_within_group_clause(&self) -> bool {
        self.definition.order() == Order::WithinGroup
    }

    fn supports_null_handling_clause(&self) -> bool {
        self.definition.order() == Order::Inside
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        // Neither asks for sorted input, but DataFusion drops an insensitive function's ORDER BY.
        match self.definition.order() {
            Order::None => AggregateOrderSensitivity::Insensitive,
            _ => AggregateOrderSensitivity::Beneficial,
        }
    }

    fn with_beneficial_ordering(
        self: Arc<Self>,
        _: bool,
    ) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        Ok(Some(self))
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        match self.definition.order() {
            Order::None => ReversedUDAF::Identical,
            _ => ReversedUDAF::NotSupported,
        }
    }
}
