//! The formulas of a [`Grouping`]: how they are encoded, and how a node runs them for its store.
//!
//! A formula is a [`fragment`] of one operator: a projection of one expression, or the partial half of
//! one aggregate. So it travels as any fragment does, must be `bounded` as any must, and runs the
//! same code as a plain scan would.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, LargeBinaryArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow::row::{RowConverter, SortField};
use datafusion::common::{DFSchema, Result as PlanResult};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{EmitTo, Expr, GroupsAccumulator};
use datafusion::physical_expr::aggregate::{AggregateFunctionExpr, LoweredAggregateBuilder};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{GroupsAccumulatorAdapter, PhysicalExprRef, create_physical_expr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::projection::ProjectionExec;
use trefoil_dialect::bounded::Footprint;
use trefoil_model::{Formula, Grouping, Result, TimeRange};
use trefoil_resources::{Cache, Share};
use trefoil_store::{Accumulator, Aggregate, Compiled, Outline, declined};

use super::morsels::{ScanExec, in_zone_of};
use super::{footprint, fragment, outline};
use crate::operators::coded;
use crate::states::{States, ZoneStates};

/// A formula is part of every request and of every cached tile's key.
const MAX_CODE_BYTES: usize = 5 << 20;
const MAX_TEXT_CHARACTERS: usize = 200;
/// A formula cannot be stopped within a batch, so it may make no more than this of one.
const MAX_STEP_BYTES: usize = 32 << 20;
/// Decoded formulas get one part in so many of the memory for plans, and take so many times their code.
/// Code beyond some length is the arrays of lookups, which take twice their bytes.
const CACHE_SHARE: u64 = 8;
const GROWTH: usize = 16;
const LONGEST_CODE: usize = 8 << 10;

/// A formula, and what planning needs to know of it.
pub struct Encoded {
    /// What the replicas are sent.
    pub formula: Formula,
    /// The type of its result.
    pub ty: DataType,
    /// What it makes of each row, besides copies of texts. Its time is roughly in proportion.
    pub row_bytes: usize,
}

/// An expression over a table's `rows`, or an aggregate's call without a filter, unless it is volatile
/// or not bounded.
pub fn encode(expr: &Expr, rows: &Schema, states: &ZoneStates) -> Option<Encoded> {
    let columns = expr.column_refs().into_iter().map(|column| rows.index_of(&column.name).ok());
    let mut columns: Vec<usize> = columns.collect::<Option<_>>().filter(|_| !expr.is_volatile())?;
    columns.sort_unstable();
    let schema = Arc::new(rows.project(&columns).ok()?);
    let names = DFSchema::try_from(schema.clone()).ok()?;
    let (props, context) = (states.narrow.execution_props(), PhysicalPlanningContext::default());
    let scan = Arc::new(ScanExec::placeholder(schema.clone()));
    let (plan, ty): (Arc<dyn ExecutionPlan>, _) = if let Expr::AggregateFunction(_) = expr {
        let named = expr.clone().alias("call");
        let call = LoweredAggregateBuilder::new(&named, &names, &schema, props, &context);
        let call = call.build().ok()?.aggregate;
        let (order, ty) = (call.order_sensitivity(), call.field().data_type().clone());
        (order.is_insensitive() || order.is_beneficial()).then_some(())?;
        let (mode, keys) = (AggregateMode::Partial, PhysicalGroupBy::new_single(Vec::new()));
        (
            Arc::new(
                AggregateExec::try_new(mode, keys, vec![call], vec![None], scan, schema).ok()?,
            ),
            ty,
        )
    } else {
        let expr = create_physical_expr(expr, &names, props, &context).ok()?;
        let ty = expr.data_type(&schema).ok()?;
        (Arc::new(ProjectionExec::try_new([(expr, "value".to_owned())], scan).ok()?), ty)
    };
    let row_bytes = footprint::of(&plan)?.fixed_bytes();
    let code = fragment::encode(&plan).ok().filter(|code| code.len() <= MAX_CODE_BYTES)?;
    let text: String = expr.human_display().to_string().chars().take(MAX_TEXT_CHARACTERS).collect();
    let formula = Formula {
        columns,
        constants: Vec::new(),
        code,
        zone: states.zone.clone(),
        text: text.into(),
    };
    Some(Encoded { formula, ty, row_bytes })
}

/// The formulas that a node has decoded lately. Decoding takes longer than a refresh does.
pub(crate) struct Formulas(Cache<Vec<Formula>, Arc<[Box<dyn Compiled>]>>);

impl Default for Formulas {
    fn default() -> Self {
        Self(Cache::new("formulas", Share::Plans, Share::Plans.bytes() / CACHE_SHARE, 4 << 10))
    }
}

impl Formulas {
    pub fn compile(&self, grouping: &Arc<Grouping>, states: &States) -> Result<Aggregate> {
        let all = &grouping.formulas;
        let load = || {
            let decoded =
                all.iter().map(|it| Ok(Box::new(Decoded::of(it, states)?) as Box<dyn Compiled>));
            let bytes = |code: usize| GROWTH * code.min(LONGEST_CODE) + 2 * code;
            let bytes = all.iter().map(|formula| bytes(formula.code.len())).sum::<usize>();
            Result::<_>::Ok((decoded.collect::<Result<_>>()?, bytes as u64))
        };
        let formulas =
            if all.is_empty() { Arc::default() } else { self.0.get_or_load(all, load)? };
        let outer = grouping.outer.as_ref().map(|it| self.compile(&it.grouping, states));
        let outer = outer.transpose()?.map(Arc::new);
        Ok(Aggregate {
            grouping: grouping.clone(),
            formulas,
            known: None,
            shortening: Default::default(),
            outer,
            derived: Arc::default(),
        })
    }
}

#[derive(Clone)]
struct Decoded {
    input: SchemaRef,
    footprint: Footprint,
    /// The expression, or the call's arguments and then the keys of its order.
    expressions: Arc<[PhysicalExprRef]>,
    call: Option<Arc<AggregateFunctionExpr>>,
    outline: Option<Outline>,
    is_walk: bool,
    ty: DataType,
}

impl Decoded {
    fn of(formula: &Formula, states: &States) -> Result<Self> {
        let task = &states.in_zone(&formula.zone)?.task;
        let plan = fragment::decode(&formula.code, task, &[], 1).map_err(declined)?;
        let footprint = footprint::of(&plan).ok_or_else(|| declined("it is not bounded"))?;
        let input = plan.children().first().map_or_else(|| plan.schema(), |scan| scan.schema());
        if let Some([call]) = plan.downcast_ref::<AggregateExec>().map(AggregateExec::aggr_expr) {
            let order = call.order_bys().iter().map(|key| key.expr.clone());
            let expressions = call.expressions().into_iter().chain(order).collect();
            let ty = call.field().data_type().clone();
            let (is_walk, call) = (trefoil_dialect::is_walk(call.fun().name()), Some(call.clone()));
            return Ok(Self { input, footprint, expressions, call, outline: None, is_walk, ty }
                .outlined(formula));
        }
        let Some([only]) = plan.downcast_ref::<ProjectionExec>().map(ProjectionExec::expr) else {
            return Err(declined("it is not a formula"));
        };
        let (expressions, ty) =
            ([only.expr.clone()].into(), plan.schema().field(0).data_type().clone());
        Ok(Self { input, footprint, expressions, call: None, outline: None, is_walk: false, ty }
            .outlined(formula))
    }

    fn outlined(self, formula: &Formula) -> Self {
        let is_of_doubles = formula.columns.len() == 1
            && self.input.fields().iter().all(|it| *it.data_type() == DataType::Float64);
        let of = if formula.constants.is_empty() { outline::of } else { outline::with_constants };
        let outline = of(self.call.as_deref(), &self.expressions).filter(|_| is_of_doubles);
        Self { outline, ..self }
    }

    fn evaluate_all(&self, columns: Vec<ArrayRef>, rows: usize) -> Result<Vec<ArrayRef>> {
        let batch = self.batch(columns, rows).map_err(declined)?;
        if self.footprint.bytes_for(&batch) > MAX_STEP_BYTES {
            return Err(declined("a formula makes too much of one batch"));
        }
        let evaluate = |expr: &PhysicalExprRef| expr.evaluate(&batch)?.into_array_of_size(rows);
        self.expressions.iter().map(evaluate).collect::<PlanResult<_>>().map_err(declined)
    }

    /// The store's times are in UTC, and a formula's in the zone of its session.
    fn batch(&self, columns: Vec<ArrayRef>, rows: usize) -> PlanResult<RecordBatch> {
        let columns =
            columns.iter().zip(self.input.fields()).map(|(it, field)| in_zone_of(field, it));
        Ok(coded::batch(&self.input, columns.collect(), rows)?)
    }

    fn call(&self) -> Result<&Arc<AggregateFunctionExpr>> {
        self.call.as_ref().ok_or_else(|| declined("an expression was taken for a call"))
    }
}

impl Compiled for Decoded {
    fn data_type(&self) -> &DataType {
        &self.ty
    }

    fn evaluate(&self, columns: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef> {
        let value = self.evaluate_all(columns, rows)?.pop();
        value.filter(|it| *it.data_type() == self.ty).ok_or_else(|| declined("a type has changed"))
    }

    fn outline(&self) -> Option<&Outline> {
        self.outline.as_ref()
    }

    fn picks_by(&self) -> Option<(usize, bool)> {
        outline::picks_by(self.call.as_deref()?)
    }

    fn is_walk(&self) -> bool {
        self.is_walk
    }

    fn notable_steps(&self, columns: Vec<ArrayRef>, places: usize) -> Option<BooleanBuffer> {
        let is_time = |it: Column| self.input.field(it.index()).data_type().is_temporal();
        let (time, others) = self.expressions.split_first()?;
        (time.is::<Column>() && !others.iter().flat_map(collect_columns).any(is_time))
            .then_some(())?;
        let rows = columns.first()?.len();
        let arguments = self.evaluate_all(columns, rows).ok()?;
        trefoil_dialect::notable_steps(self.call.as_ref()?.fun().name(), &arguments, places)
    }

    fn without(&self, state: &[u8], some: &[u8]) -> Option<Vec<u8>> {
        outline::without(self.call.as_deref()?, state, some)
    }

    fn accumulator(&self) -> Result<Box<dyn Accumulator>> {
        let call = self.call()?.clone();
        let fields = call.state_fields().map_err(declined)?;
        let converter = match &fields[..] {
            [only] if *only.data_type() == DataType::LargeBinary => None,
            _ => {
                let fields = fields.iter().map(|it| SortField::new(it.data_type().clone()));
                Some(RowConverter::new(fields.collect()).map_err(declined)?)
            }
        };
        let states = match call.groups_accumulator_supported() {
            true => call.create_groups_accumulator().map_err(declined)?,
            false => Box::new(GroupsAccumulatorAdapter::new(move || call.create_accumulator())),
        };
        Ok(Box::new(Running { formula: self.clone(), states, converter }))
    }

    fn of_nothing(&self) -> Result<ArrayRef> {
        let result = self.call()?.create_accumulator().and_then(|mut it| it.evaluate()?.to_array());
        result.map_err(declined)
    }
}

/// One of DataFusion's accumulators, as the store uses it.
struct Running {
    formula: Decoded,
    states: Box<dyn GroupsAccumulator>,
    /// Makes bytes of a state, unless it is bytes already, as those of the dialect's functions are.
    converter: Option<RowConverter>,
}

impl Accumulator for Running {
    fn add(&mut self, mut columns: Vec<ArrayRef>, groups: &[usize], count: usize) -> Result<()> {
        let leaps = columns.split_off(self.formula.input.fields().len());
        let mut arguments = self.formula.evaluate_all(columns, groups.len())?;
        arguments.extend(leaps);
        self.states.update_batch(&arguments, groups, None, count).map_err(declined)
    }

    fn merge(&mut self, states: LargeBinaryArray, groups: &[usize], count: usize) -> Result<()> {
        let columns = match &self.converter {
            None => vec![Arc::new(states) as ArrayRef],
            Some(converter) => {
                let parser = converter.parser();
                let rows = states.iter().flatten().map(|bytes| parser.parse(bytes));
                converter.convert_rows(rows).map_err(declined)?
            }
        };
        self.states.merge_batch(&columns, groups, count).map_err(declined)
    }

    fn close(&mut self, times: &[TimeRange]) -> Result<()> {
        if !self.formula.is_walk {
            return Ok(());
        }
        let states = trefoil_dialect::closing(times).map_err(declined)?;
        self.states
            .merge_batch(&[states], &Vec::from_iter(0..times.len()), times.len())
            .map_err(declined)
    }

    fn states(mut self: Box<Self>) -> Result<LargeBinaryArray> {
        let columns = self.states.state(EmitTo::All).map_err(declined)?;
        match &self.converter {
            None if columns[0].null_count() == 0 => Ok(columns[0].as_binary().clone()),
            None => Err(declined("a state is null")),
            Some(converter) => {
                let rows = converter.convert_columns(&columns).map_err(declined)?;
                Ok(LargeBinaryArray::from_iter_values(rows.iter().map(|row| row.data())))
            }
        }
    }

    fn finish(mut self: Box<Self>) -> Result<ArrayRef> {
        self.states.evaluate(EmitTo::All).map_err(declined)
    }

    fn bytes(&self) -> usize {
        self.states.size()
    }
}
