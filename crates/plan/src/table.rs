//! A user's table, as one query sees it.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::Transformed;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, internal_datafusion_err};
use datafusion::datasource::{DefaultTableSource, provider_as_source};
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, TableProviderFilterPushDown, TableScan, TableType,
};
use datafusion::physical_expr::conjunction_opt;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExecBuilder;
use futures::future::BoxFuture;
use trefoil_catalog::TableEntry;
use trefoil_dialect::bounded::{self, Footprint};
use trefoil_model::{Filter, Grouping, Stamp};
use trefoil_scan::leaf::{LeafExec, Source, TotalsExec};
use trefoil_scan::route::{Route, Steps};
use trefoil_scan::serve::ScanExec;
use trefoil_scan::states::ZoneStates;

use super::{aggregate_pushdown, filter, spans};

/// A table at one stamp. Its time column is in the session's zone, so that days and literals are.
#[derive(Clone, Debug)]
pub struct UserTable {
    /// The table in the catalog.
    pub entry: Arc<TableEntry>,
    /// The stamp that it is read at.
    pub stamp: Stamp,
    /// The session's time zone.
    pub zone: Arc<str>,
    /// In a template's run: its filter, which the scan's own predicates can only narrow in time.
    within: Option<Filter>,
    schema: SchemaRef,
    /// About how many rows its scan reads, if the plan has joins that may be rewritten.
    pub(crate) joined_rows: Option<u64>,
    /// Once the plan is optimised: which of its [`scans`] this is, and the predicates left after its filter.
    pub place: usize,
    residual: Option<Vec<Expr>>,
    /// After that: where it goes.
    route: Option<Arc<Route>>,
}

/// The groups that the store makes of a table's rows: a bucket's start, tags, and measures.
#[derive(Clone, Debug)]
pub struct GroupedTable {
    /// The rows that are grouped.
    pub rows: UserTable,
    /// What the store makes of them.
    pub grouping: Arc<Grouping>,
    /// Whether those hold the steps from row to row.
    pub steps: Option<Steps>,
    /// The only ones that a template needs, if it ranks them.
    pub best: Option<trefoil_store::Best>,
    /// The columns of the groups.
    pub schema: SchemaRef,
}

impl GroupedTable {
    /// A scan of the groups, to stand in for one of the rows.
    pub(crate) fn scan_for(self, rows: &TableScan) -> Result<LogicalPlanBuilder> {
        LogicalPlanBuilder::scan(rows.table_name.clone(), provider_as_source(Arc::new(self)), None)
    }

    /// The groups that a scan reads, unless it reads something else.
    pub fn of(scan: &TableScan) -> Option<&Self> {
        scan.source.downcast_ref::<DefaultTableSource>()?.table_provider.downcast_ref()
    }
}

/// A scan in an optimised plan, which has yet to be routed.
pub struct PlannedScan {
    /// What it reads.
    pub table: UserTable,
    /// Which rows it reads.
    pub filter: Filter,
    /// What the store would be asked to make of its rows.
    pub grouping: Option<Arc<Grouping>>,
}

impl UserTable {
    /// The whole table, not yet routed.
    pub fn new(entry: Arc<TableEntry>, stamp: Stamp, zone: Arc<str>) -> Self {
        let mut fields = entry.table.arrow_schema().fields().to_vec();
        let time = &mut fields[entry.table.time];
        let ty = DataType::Timestamp(TimeUnit::Microsecond, Some(zone.clone()));
        *time = Arc::new(Field::new(time.name(), ty, false));
        let schema = Arc::new(Schema::new(fields));
        let (within, joined_rows, place, residual, route) = Default::default();
        Self { entry, stamp, zone, within, schema, joined_rows, place, residual, route }
    }

    /// A copy, for the scan with this number in its plan.
    pub fn placed(&self, place: usize) -> Self {
        Self { place, ..self.clone() }
    }

    /// The same, with only the rows that pass a filter.
    pub fn within(self, filter: Filter) -> Self {
        Self { within: Some(filter), ..self }
    }

    /// The filter of a scan with these predicates, and those of them that remain to be checked.
    pub fn split(&self, predicates: Vec<Expr>) -> (Filter, Vec<Expr>) {
        if let Some(within) = &self.within {
            let (own, residual) = filter::boxed(&self.entry.table, &self.zone, &predicates);
            return (Filter { time: within.time.intersect(own.time), ..within.clone() }, residual);
        }
        let (filter, residual) = filter::split(&self.entry.table, &self.zone, &predicates);
        match bounded::is_small_filter(&filter) {
            true => (filter, residual),
            false => (Filter { time: filter.time, ..Filter::default() }, predicates),
        }
    }

    /// The columns that a scan must read, and the operators that check its residual predicates and
    /// leave its `projection`. They read what `leaf` makes of those columns and their bare scan.
    pub fn filtered(
        &self,
        projection: Option<&Vec<usize>>,
        residual: &[Expr],
        leaf: impl FnOnce(&[usize], Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan>,
    ) -> Result<(Vec<usize>, Arc<dyn ExecutionPlan>)> {
        let all = || (0..self.schema.fields().len()).collect();
        let mut columns = projection.cloned().unwrap_or_else(all);
        let wanted = columns.len();
        for column in residual.iter().flat_map(Expr::column_refs) {
            let position = self.schema.index_of(&column.name)?;
            if !columns.contains(&position) {
                columns.push(position);
            }
        }
        let schema = Arc::new(self.schema.project(&columns)?);
        let mut plan = leaf(&columns, Arc::new(ScanExec::placeholder(schema.clone())));

        // Those that the replicas may run have a filter of their own, which can move there.
        let (mut footprint, mut groups) = (Footprint::default(), [Vec::new(), Vec::new()]);
        let fields = DFSchema::try_from(schema.clone())?;
        for predicate in residual {
            let predicate = bounded::try_lower(predicate, &fields)?;
            let is_bounded = footprint.try_add(&predicate, &schema);
            groups[usize::from(!is_bounded)].push(predicate);
        }
        let mut groups = groups.into_iter().filter_map(conjunction_opt).peekable();
        while let Some(predicate) = groups.next() {
            let projection = groups.peek().is_none().then(|| (0..wanted).collect());
            let filter = FilterExecBuilder::new(predicate, plan).apply_projection(projection)?;
            plan = Arc::new(filter.build()?);
        }
        Ok((columns, plan))
    }

    /// The table that a scan reads, unless it reads something else.
    pub fn of(scan: &TableScan) -> Option<&Self> {
        scan.source.downcast_ref::<DefaultTableSource>()?.table_provider.downcast_ref()
    }

    /// Whether it has no time in its key.
    pub fn is_ordinary(&self) -> bool {
        self.entry.table.hides(self.entry.table.time)
    }

    /// Whether its scan is in a plan whose joins may have been rewritten.
    pub fn is_joined(&self) -> bool {
        self.joined_rows.is_some()
    }

    /// Where its scan goes, once that has been routed.
    pub fn route(&self) -> Option<&Route> {
        self.route.as_deref()
    }

    /// Those of its scan's predicates that do not fit its filter, or all until it has one.
    pub fn residual(&self, scan: &TableScan) -> Vec<Expr> {
        self.residual.clone().unwrap_or_else(|| unnormalize_cols(scan.filters.iter().cloned()))
    }
}

/// All of a plan's scans, those of its subqueries included.
pub fn scans_of(plan: &LogicalPlan) -> Vec<TableScan> {
    let mut scans = Vec::new();
    let walk = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            scans.push(scan.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    });
    walk.map_or(Vec::new(), |_| scans)
}

/// The plan's scans of users' tables, in the order in which [`with_routes`] takes their routes.
pub fn scans(plan: &LogicalPlan) -> Result<Vec<PlannedScan>> {
    let mut scans = Vec::new();
    plan.apply(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && let Some(table) = UserTable::of(scan)
        {
            let (filter, residual) = table.split(unnormalize_cols(scan.filters.iter().cloned()));
            let table = UserTable { place: scans.len(), residual: Some(residual), ..table.clone() };
            scans.push(PlannedScan { table, filter, grouping: None });
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(scans)
}

/// Finds which of the plan's [`scans`] the store would aggregate, since that decides their prices.
pub fn find_groupings(
    plan: &LogicalPlan,
    states: &ZoneStates,
    scans: &mut [PlannedScan],
) -> Result<()> {
    let plan = with_tables(plan.clone(), scans.iter().map(|scan| scan.table.clone()))?;
    let scans = RefCell::new(scans);
    let note = |table: &UserTable, _: &TableScan, grouping: &Grouping| {
        scans.borrow_mut()[table.place].grouping.get_or_insert_with(|| Arc::new(grouping.clone()));
        false
    };
    aggregate_pushdown::rewrite(plan, states, note).map(drop)
}

/// Gives each of the plan's [`scans`] its route.
pub fn with_routes(
    plan: LogicalPlan,
    scans: Vec<PlannedScan>,
    routes: &[Arc<Route>],
) -> Result<LogicalPlan> {
    let routed = scans.into_iter().zip(routes);
    with_tables(
        plan,
        routed.map(|(scan, route)| UserTable { route: Some(route.clone()), ..scan.table }),
    )
}

fn with_tables(
    plan: LogicalPlan,
    mut tables: impl Iterator<Item = UserTable>,
) -> Result<LogicalPlan> {
    let routed = plan.transform_down(|node| match node {
        LogicalPlan::TableScan(mut scan) if UserTable::of(&scan).is_some() => {
            scan.source = provider_as_source(Arc::new(tables.next().ok_or_else(unrouted)?));
            Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
        }
        other => Ok(Transformed::no(other)),
    })?;
    Ok(routed.data)
}

fn unrouted() -> datafusion::common::DataFusionError {
    internal_datafusion_err!("a scan has no route")
}

/// Implements [`TableProvider::scan`] by the table's `exec`. With `#[async_trait]` the future would
/// hold the predicates, and proving an `Expr` to be `Send` there takes the compiler seconds.
macro_rules! scan_at_once {
    () => {
        fn scan<'table: 'scan, 'state: 'scan, 'projection: 'scan, 'predicates: 'scan, 'scan>(
            &'table self,
            state: &'state dyn Session,
            projection: Option<&'projection Vec<usize>>,
            _predicates: &'predicates [Expr],
            _limit: Option<usize>,
        ) -> BoxFuture<'scan, Result<Arc<dyn ExecutionPlan>>> {
            Box::pin(std::future::ready(self.exec(state, projection)))
        }
    };
}

impl TableProvider for UserTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    /// Takes every predicate, and checks the residual ones itself. The optimiser goes on rewriting
    /// those that it has handed over, so whether one fits a filter can only be judged at the end.
    fn supports_filters_pushdown(
        &self,
        predicates: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        let support = |predicate: &&Expr| {
            let nested = predicate.exists(|expr| {
                Ok(matches!(
                    expr,
                    Expr::Exists(_)
                        | Expr::InSubquery(_)
                        | Expr::ScalarSubquery(_)
                        | Expr::SetComparison(_)
                        | Expr::OuterReferenceColumn(..)
                ))
            })?;
            Ok(match nested {
                true => TableProviderFilterPushDown::Unsupported,
                false => TableProviderFilterPushDown::Exact,
            })
        };
        predicates.iter().map(support).collect()
    }

    scan_at_once!();
}

impl UserTable {
    fn exec(
        &self,
        state: &dyn Session,
        projection: Option<&Vec<usize>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (route, residual) =
            self.route.as_ref().zip(self.residual.as_ref()).ok_or_else(unrouted)?;
        let leaf = |columns: &[usize], rows| -> Arc<dyn ExecutionPlan> {
            let (filter, zone) = (route.filter.clone(), self.zone.clone());
            let excerpts = spans::excerpts(&self.entry.table, residual);
            let source =
                Source::new(route, filter, columns.into(), zone).with_excerpts(excerpts, route);
            Arc::new(LeafExec::new(source, rows, route, state.config().target_partitions()))
        };
        Ok(self.filtered(projection, residual, leaf)?.1)
    }
}

impl TableProvider for GroupedTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    scan_at_once!();
}

impl GroupedTable {
    fn exec(
        &self,
        _: &dyn Session,
        projection: Option<&Vec<usize>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        assert!(projection.is_none(), "groups are put into a plan after it has been optimised");
        let route = self.rows.route.as_ref().ok_or_else(unrouted)?;
        Ok(Arc::new(TotalsExec::new(
            route.clone(),
            self.grouping.clone(),
            self.steps,
            self.schema(),
        )))
    }
}
