//! Finds a filter on `lag(x) OVER (PARTITION BY tags ORDER BY time)`: changes of state, or crossings of a level.
//!
//! The store lists the *steps* from one row to the next that may pass, as the state of a call, so tiles keep them.
//! They stand in for the window's rows, and the filter stays. If the store's test is the whole filter and the rows are only
//! counted, the store counts them.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, AggregateUDF, BinaryExpr, Expr, Filter, LogicalPlan, LogicalPlanBuilder, Operator,
    Projection, TableScan, Window, cast, lit, when,
};
use trefoil_dialect::fill::Filler;
use trefoil_dialect::{CANONICAL, STEP_COUNT, STEPS};
use trefoil_model::{Function, Grouping, Measure, Operand, WHOLE_NUMBER};
use trefoil_scan::route::Steps;
use trefoil_scan::states::ZoneStates;

use super::{Request, inline, named};
use crate::table::{GroupedTable, UserTable};

/// A filter, in terms of the table's columns and those of the window beneath it.
pub(super) struct Found<'a> {
    pub scan: &'a TableScan,
    pub request: Request<'a>,
    window: &'a Window,
    keys: usize,
    /// The time, and the only value that is read or else a constant.
    point: [Expr; 2],
    /// The column of each call of `lag`, and its argument.
    lags: Vec<(Column, Expr)>,
    /// What must hold of the earlier row, and of the later.
    tests: [Vec<Expr>; 2],
    must_differ: bool,
    /// The other tests, which read both rows.
    comparisons: Vec<Expr>,
    /// Whether one of the `tests` fails for a partition's first row.
    fails_the_first: bool,
}

impl<'a> Found<'a> {
    fn of(filter: &'a Filter, states: &'a ZoneStates) -> Option<Self> {
        let LogicalPlan::Window(window) = inline::source(&filter.input) else { return None };
        let scan = inline::scan_under(&window.input)?;
        let mut request = Request::new(UserTable::of(scan)?, scan, states)?;
        let (table, given) = (request.table, window.input.schema().fields().len());

        let (mut lags, mut partition) = (Vec::new(), None);
        for (at, call) in inline::all(&window.window_expr, &window.input)?.into_iter().enumerate() {
            let Expr::WindowFunction(call) = call else { return None };
            let WindowFunction { fun, params } = *call;
            let (key, (argument, offset)) = (params.order_by.first()?, params.args.split_first()?);
            let qualifies = fun.name() == "lag"
                && params.null_treatment.is_none()
                && params.filter.is_none()
                && matches!(
                    offset,
                    [] | [Expr::Literal(
                        ScalarValue::Int64(Some(1)) | ScalarValue::Int32(Some(1)),
                        _
                    )]
                )
                && key.asc
                && request.column(&key.expr) == Some(table.time)
                && *partition.get_or_insert(params.partition_by.clone()) == params.partition_by;
            lags.push(
                qualifies
                    .then(|| (Column::from_name(format!("\u{2063}lag {at}")), argument.clone()))?,
            );
        }
        for key in partition? {
            request.group_by(request.tag(&key)?);
        }
        let (keys, mut values) = (request.grouping.tags.len(), Vec::new());
        for field in scan.projected_schema.fields() {
            match table.column(field.name())? {
                column if table.tags.contains(&column) => request.group_by(column),
                column if column == table.time => {}
                _ => values.push(Column::from_name(field.name()).into()),
            }
        }
        let value = values.pop().unwrap_or(lit(0i64));
        let point = values
            .is_empty()
            .then(|| [Column::from_name(&table.columns[table.time].name).into(), value])?;

        let definition = |column: &Column| {
            let fields = window.schema.fields().iter().enumerate();
            let mut alike = fields.filter(|(_, field)| *field.name() == column.name);
            match alike.next().filter(|_| alike.next().is_none())?.0 {
                at if at >= given => Some(lags[at - given].0.clone().into()),
                at => inline::all(
                    &[Column::from(window.schema.qualified_field(at)).into()],
                    &window.input,
                )?
                .pop(),
            }
        };
        let predicate =
            inline::all(std::slice::from_ref(&filter.predicate), &filter.input)?.pop()?;
        let predicate = inline::with_columns(predicate, definition)?;
        let (tests, must_differ, comparisons, fails_the_first) = Default::default();
        let mut found = Self {
            scan,
            request,
            window,
            keys,
            point,
            lags,
            tests,
            must_differ,
            comparisons,
            fails_the_first,
        };
        for test in split_conjunction(&predicate) {
            let reads = |is: &dyn Fn(&Column) -> bool| test.column_refs().into_iter().any(is);
            if !reads(&|it| found.argument_of(it).is_some()) {
                found.tests[1].push(test.clone());
            } else if !reads(&|it| found.point.contains(&it.clone().into())) {
                found.tests[0].push(found.of_own_row(test)?);
                found.fails_the_first |= found.fails_without_a_row_before(test);
            } else {
                found.must_differ |= found.needs_a_change(test);
                found.comparisons.push(test.clone());
            }
        }
        // A test of one side alone, such as that there is a row before, mostly passes.
        (found.must_differ || found.tests.iter().all(|it| !it.is_empty())).then_some(found)
    }

    fn argument_of(&self, lag: &Column) -> Option<&Expr> {
        self.lags.iter().find(|it| it.0 == *lag).map(|it| &it.1)
    }

    /// An expression with `x` for each `lag(x)`.
    fn of_own_row(&self, expr: &Expr) -> Option<Expr> {
        let own =
            |it: &Column| Some(self.argument_of(it).cloned().unwrap_or_else(|| it.clone().into()));
        inline::with_columns(expr.clone(), own)
    }

    fn fails_without_a_row_before(&self, test: &Expr) -> bool {
        let null = |it: &Column| {
            ScalarValue::try_new_null(&self.request.type_of(self.argument_of(it)?)?).ok().map(lit)
        };
        let value = inline::with_columns(test.clone(), null)
            .and_then(|it| Filler::new(&|_| None).expr(it).ok());
        matches!(value, Some(Expr::Literal(ScalarValue::Boolean(None | Some(false)), _)))
    }

    /// Whether a test fails where a row has the very value of the row before, and that is not null.
    fn needs_a_change(&self, test: &Expr) -> bool {
        use Operator::{Gt, IsDistinctFrom, Lt, NotEq, Or};
        match test {
            Expr::IsNull(of) => self.of_own_row(of).as_ref() == Some(&self.point[1]),
            Expr::BinaryExpr(BinaryExpr { left, op: Or, right }) => {
                self.needs_a_change(left) && self.needs_a_change(right)
            }
            Expr::BinaryExpr(BinaryExpr { left, op: NotEq | Lt | Gt | IsDistinctFrom, right }) => {
                let reads_time = |it: &Expr| {
                    it.column_refs().into_iter().any(|it| self.point[0].try_as_col() == Some(it))
                };
                self.of_own_row(left)
                    .is_some_and(|left| !reads_time(&left) && Some(left) == self.of_own_row(right))
            }
            _ => false,
        }
    }

    /// The same, if the store can pass just the steps that end with the rows which pass the filter. Its points may then be of an expression.
    fn exactly(mut self) -> Option<Self> {
        let Some(comparison) = self.comparisons.pop() else {
            return self.fails_the_first.then_some(self);
        };
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::NotEq, right }) = comparison else {
            return None;
        };
        // Whether all the columns of a side are of the earlier row, or none is.
        let is_of = |side: &Expr, earlier: bool| {
            side.column_refs().into_iter().all(|it| self.argument_of(it).is_some() == earlier)
        };
        let (own, earlier) = if is_of(&left, false) { (*left, *right) } else { (*right, *left) };
        // Two such values differ just if their bits do, and a null makes a null of either.
        let (plain, is_canonical) = match &own {
            Expr::ScalarFunction(call) if call.func == *CANONICAL => (&call.args[0], true),
            other => (other, false),
        };
        let suits = self.comparisons.is_empty()
            && *plain == self.point[1]
            && (is_canonical || !self.request.type_of(plain)?.is_floating())
            && is_of(&earlier, true)
            && self.of_own_row(&earlier)? == own
            && self.fails_without_a_row_before(&earlier.is_not_null());
        self.tests.iter_mut().for_each(|tests| tests.push(plain.clone().is_not_null()));
        self.point[1] = own;
        suits.then_some(self)
    }

    fn asking(mut self, function: &AggregateUDF) -> Option<Self> {
        let tests = self.tests.clone().map(|it| conjunction(it).unwrap_or(lit(true)));
        let call = function.call([&self.point[..], &tests, &[lit(self.must_differ)]].concat());
        self.request.type_of(&call)?;
        let (function, of) = (
            Function::Call { needs_only_latest: false },
            Operand::Formula(self.request.formula(&call)?),
        );
        self.request.measure(Measure { function, of, only: None });
        Some(self)
    }

    /// The steps that a filter needs, if the store can list them.
    pub fn listed(filter: &'a Filter, states: &'a ZoneStates) -> Option<Self> {
        Self::of(filter, states)?.asking(&STEPS)
    }

    /// The steps that an aggregate counts, and its keys, if it does no more.
    pub fn counted(aggregate: &'a Aggregate, states: &'a ZoneStates) -> Option<(Self, Vec<Expr>)> {
        let LogicalPlan::Filter(filter) = inline::source(&aggregate.input) else { return None };
        let counts_rows = |call: &Expr| {
            matches!(call.clone().unalias(), Expr::AggregateFunction(call) if call.func.name() == "count"
                && !call.params.distinct
                && call.params.filter.is_none()
                && matches!(&call.params.args[..], [Expr::Literal(one, _)] if !one.is_null()))
        };
        matches!(&aggregate.aggr_expr[..], [call] if counts_rows(call)).then_some(())?;
        let found = Self::of(filter, states)?.exactly()?;
        let mut keys = aggregate.group_expr.clone();
        for plan in [&aggregate.input, &filter.input, &found.window.input] {
            keys = inline::all(&keys, plan)?;
        }
        let is_of_tags = |key: &Expr| {
            !matches!(key, Expr::GroupingSet(_)) && found.request.only_tags(key).is_some()
        };
        let are_unique = |plan: &LogicalPlan| {
            DFSchema::try_from(plan.schema().as_arrow().clone())
                .and_then(|it| it.check_names())
                .is_ok()
        };
        (keys.iter().all(is_of_tags)
            && are_unique(&filter.input)
            && are_unique(&found.window.input))
        .then_some(())?;
        Some((found.asking(&STEP_COUNT)?, keys))
    }

    fn groups(&self, rows: &UserTable, schema: Schema) -> Result<LogicalPlanBuilder> {
        let (grouping, steps) =
            (Arc::new(self.request.grouping.clone()), Some(Steps { keys: self.keys }));
        GroupedTable { rows: rows.clone(), grouping, steps, best: None, schema: schema.into() }
            .scan_for(self.scan)
    }

    /// What stands in for the window.
    pub fn rows(self, table: &UserTable) -> Result<Option<LogicalPlan>> {
        let mut fields = self.request.schema().fields().to_vec();
        fields.pop();
        let hidden = |name: &str| Column::from_name(format!("\u{2063}{name}"));
        let own = self.point.clone().map(|it| it.try_as_col().cloned().unwrap_or(hidden("value")));
        let before = ["time before", "value before"].map(hidden);
        for (column, like) in own.iter().chain(&before).zip(self.point.iter().cycle()) {
            let Some(ty) = self.request.type_of(like) else { return Ok(None) };
            fields.push(Field::new(&column.name, ty, *column != own[0]).into());
        }
        let given =
            Vec::from_iter(self.window.input.schema().columns().into_iter().map(Expr::Column));
        let Some(mut columns) = inline::all(&given, &self.window.input) else { return Ok(None) };
        for (_, argument) in &self.lags {
            let earlier = |it: &Column| {
                Some(
                    own.iter()
                        .position(|own| own == it)
                        .map_or(it, |at| &before[at])
                        .clone()
                        .into(),
                )
            };
            let Some(lag) = inline::with_columns(argument.clone(), earlier) else {
                return Ok(None);
            };
            columns.push(match lag.try_as_col() {
                Some(column) if before.contains(column) => lag,
                _ => when(Expr::from(before[0].clone()).is_not_null(), lag).end()?,
            });
        }
        let (input, schema) =
            (self.groups(table, Schema::new(fields))?.build()?, self.window.schema.clone());
        let rows = Projection::try_new_with_schema(named(columns, &schema), input.into(), schema)?;
        Ok(Some(LogicalPlan::Projection(rows)))
    }

    /// What stands in for the aggregate.
    pub fn counts(
        self,
        table: &UserTable,
        aggregate: &Aggregate,
        keys: Vec<Expr>,
    ) -> Result<LogicalPlan> {
        let (count, schema) =
            (Expr::from(Column::from_name(Grouping::measure_name(0))), aggregate.schema.clone());
        let sum = &self.request.states.narrow.aggregate_functions()["sum"];
        let keys = keys.into_iter().enumerate().map(|(at, key)| key.alias(super::key_name(at)));
        let sums = (self.groups(table, Arc::unwrap_or_clone(self.request.schema()))?)
            .filter(count.clone().gt(lit(0i64)))?
            .aggregate(keys, [sum.call(vec![cast(count, WHOLE_NUMBER)])])?
            .build()?;
        let mut columns = Vec::from_iter(sums.schema().columns().into_iter().map(Expr::Column));
        let sum = columns.pop().expect("it comes last");
        columns.push(
            when(sum.clone().is_null(), lit(0i64))
                .otherwise(cast(sum, arrow::datatypes::DataType::Int64))?,
        );
        Ok(LogicalPlan::Projection(Projection::try_new_with_schema(
            named(columns, &schema),
            sums.into(),
            schema,
        )?))
    }
}
