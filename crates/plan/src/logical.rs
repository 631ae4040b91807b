//! Names to tables and functions, and the logical plan that comes of it.
//!
//! A name can only mean a table of the snapshot, a `system` table or a function that computes its
//! rows. No file, URL or object store is known here, which is why SQL cannot reach one.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use chrono::{DateTime, Utc};
use datafusion::catalog::{TableFunctionArgs, TableProvider};
use datafusion::common::alias::AliasGenerator;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, DataFusionError, Result, TableReference, internal_err};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::planner::{
    ContextProvider, ExprPlanner, RelationPlanner, TypePlanner,
};
use datafusion::logical_expr::registry::FunctionRegistry;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    AggregateUDF, Expr, HigherOrderUDF, LogicalPlan, ScalarUDF, TableSource, Volatility, WindowUDF,
};
use datafusion::optimizer::OptimizerConfig;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::sql::sqlparser::ast::Statement;
use trefoil_catalog::TableEntry;
use trefoil_cluster::{Clearance, Settings, Snapshot};
use trefoil_model::{
    AggregatePart, Conventions, ErrorKind, FIRST_USER, Namespace, SearchPath, Table, TableId, View,
    ViewSource,
};
use trefoil_pgcatalog::{DATABASE, NEWER_RELATION, is_catalog_relation};
use trefoil_scan::states::ZoneStates;
use trefoil_sql::failure::into_datafusion;

use super::bind;
use super::clock;
use super::table::UserTable;
use crate::pg_catalog;
use crate::system::SystemTables;

/// Functions that are called without brackets, which the parser takes for tables in `FROM`.
const KEYWORD_FUNCTIONS: [&str; 12] = [
    "current_catalog",
    "current_date",
    "current_role",
    "current_schema",
    "current_time",
    "current_timestamp",
    "current_user",
    "localtime",
    "localtimestamp",
    "session_user",
    "system_user",
    "user",
];

/// Planning takes more than linear time in the columns. A planner of only tables takes so many in all, counted again if it binds again.
const FEW_COLUMNS: usize = 192;

/// What a query needs from the catalog's leader, in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Needs {
    /// It reads no table.
    #[default]
    Nothing,
    /// It describes the cluster, which must be possible with an old catalog too.
    Catalog,
    /// It reads a user's table, or otherwise depends on the stamp.
    Snapshot,
}

/// What the name of a table means.
pub(super) enum Found<'v> {
    /// A user's table or view, and what the view that names it knows of it.
    Users(Arc<TableEntry>, Option<&'v ViewSource>),
    /// A table that describes the cluster.
    Computed(Namespace, Arc<dyn TableProvider>),
}

/// The users' tables and views that a plan's names have meant.
#[derive(Default)]
pub struct Named {
    /// Those that its own text names.
    pub sources: Vec<ViewSource>,
    /// Every view that it has been made from.
    pub views: Vec<Arc<Table>>,
    /// Whether a new table or schema could give its text another meaning.
    pub may_be_hidden: bool,
    /// What else a definition must pin down.
    pub loose: Loose,
    /// Those of the materialized views whose numerics it reads.
    pub digits: crate::provenance::StoredDigits,
}

/// The parts of a query's text that another connection, or a later statement, would read otherwise.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Loose {
    /// The literals that it reads as times, each with the name of its type.
    pub times: Vec<(String, String)>,
    /// A name without a schema that means a `system` table, although an earlier schema on a view's path has it too.
    pub system_table: Option<String>,
    /// The outputs whose Arrow types hide their types in PostgreSQL, by position, as a double hides the `numeric` of a mean.
    pub types: Vec<(usize, String)>,
}

/// Plans one query, at one snapshot or at none.
pub struct Planner<'a> {
    states: &'a ZoneStates,
    system: &'a dyn SystemTables,
    /// The one that it plans at.
    pub snapshot: Option<&'a Snapshot>,
    /// Those of the connection, without which `pg_catalog` cannot be read.
    settings: Option<&'a Settings>,
    /// How dates and names are read.
    pub conventions: Conventions,
    pub(super) clearance: Clearance,
    /// Whether the plan is for a template, and so must not depend on the snapshot's time.
    is_generic: bool,
    /// Whether the plan will be run, so that subqueries which can fail need guards.
    pub is_to_run: bool,
    /// If names may mean only users' tables that have no query behind them: how many more columns those may have.
    only_tables: Cell<Option<usize>>,
    /// Which views of such tables they may mean all the same.
    admits_view: &'a (dyn Fn(&View) -> bool + Sync),
    aliases: Arc<AliasGenerator>,
    needs: Cell<Needs>,
    one_pass: Cell<bool>,
    /// The type that each untyped parameter of the last plan was first used as, by its name.
    pub first_uses: RefCell<HashMap<String, DataType>>,
    /// Whether a relation of `pg_catalog` or `information_schema` has been met.
    pub reads_catalog: Cell<bool>,
    /// What has been met of the users' tables and views.
    pub named: RefCell<Named>,
}

impl<'a> Planner<'a> {
    /// A planner for one query, in the time zone of `states`.
    pub fn new(
        states: &'a ZoneStates,
        system: &'a dyn SystemTables,
        snapshot: Option<&'a Snapshot>,
    ) -> Self {
        let (aliases, needs, one_pass) = Default::default();
        Self {
            states,
            system,
            snapshot,
            settings: None,
            conventions: Conventions::default(),
            clearance: Clearance::default(),
            is_generic: false,
            is_to_run: true,
            only_tables: None.into(),
            admits_view: &|_| false,
            aliases,
            needs,
            one_pass,
            first_uses: RefCell::default(),
            reads_catalog: Cell::new(false),
            named: RefCell::default(),
        }
    }

    /// The same planner, for a plan that only one connection will use.
    pub fn for_connection(self, settings: &'a Settings) -> Self {
        Self { settings: Some(settings), is_generic: false, ..self.generic(settings) }
    }

    /// The same planner, for a text with blanks, whose plan many queries will use.
    pub fn generic(self, settings: &Settings) -> Self {
        let (conventions, clearance) = (settings.conventions, settings.clearance.clone());
        Self { is_generic: true, conventions, clearance, ..self }
    }

    /// The same planner, for a plan that is only looked at.
    pub fn without_guards(self) -> Self {
        Self { is_to_run: false, ..self }
    }

    /// The same planner, which refuses views, computed tables and wide tables. The query's own text then bounds its work.
    pub fn only_tables(self) -> Self {
        Self { only_tables: Some(FEW_COLUMNS).into(), ..self }
    }

    /// The same planner of only tables, which also takes the views of those that pass a test.
    pub fn and_views(self, admits_view: &'a (dyn Fn(&View) -> bool + Sync)) -> Self {
        Self { admits_view, ..self }
    }

    /// As [`check_may_name`](Self::check_may_name), for a user's table or view that a query names, or else a view that it is `within`.
    fn check_is_plain(&self, table: &Table, within: Option<&View>) -> Result<()> {
        let is_admitted = |view| within.is_none() && (self.admits_view)(view);
        let is_plain = table.query().is_none() || table.view().is_some_and(is_admitted);
        self.check_may_name(&table.name, is_plain.then_some(table.columns.len()))
    }

    /// Fails if it may name [only tables](Self::only_tables), unless this is a plain one with few `columns`.
    fn check_may_name(&self, name: &str, columns: Option<usize>) -> Result<()> {
        let Some(left) = self.only_tables.get() else { return Ok(()) };
        let Some(left) = columns.and_then(|it| left.checked_sub(it)) else {
            return internal_err!("{name} is not a plain and narrow table");
        };
        self.only_tables.set(Some(left));
        Ok(())
    }

    /// Whether its plan is to be shared by many queries.
    pub fn is_generic(&self) -> bool {
        self.is_generic
    }

    /// Who is connected and whose rights it uses, if only that connection will use the plan.
    pub fn user(&self) -> Option<[&str; 2]> {
        let client = self.settings?.client.as_ref();
        Some(client.map_or([FIRST_USER; 2], |client| [&client.user, client.current_user()]))
    }

    /// See [`Settings::aggregate_part`].
    pub(super) fn aggregate_part(&self) -> Option<(TableId, AggregatePart)> {
        self.settings?.aggregate_part.clone()
    }

    /// See [`Settings::own_writes`].
    pub(super) fn own_writes(&self, table: TableId) -> Option<&'a trefoil_cluster::OwnWrites> {
        self.settings?.own_writes.get(&table)
    }

    /// What the names that were met so far call for, even if planning then failed.
    pub fn needs(&self) -> Needs {
        self.needs.get()
    }

    /// The plan as written, with parameters of these types still unbound.
    pub fn plan(&self, query: &Statement, types: &[Option<DataType>]) -> Result<LogicalPlan> {
        let Statement::Query(query) = query else {
            return internal_err!("only a query is planned");
        };
        bind::bind(self, query, types)
    }

    /// Settles the plan's types.
    pub fn analyze(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let state = &self.states.narrow;
        state.analyzer().execute_and_check(plan, state.config_options(), |_, _| {})
    }

    /// Settles a bound plan's types, and optimises it.
    pub fn optimize(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        self.optimize_analyzed(self.analyze(plan)?)
    }

    /// Optimises a plan whose types are settled.
    pub fn optimize_analyzed(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        self.one_pass.set(is_one_select(&plan)?);
        self.states.narrow.optimizer().optimize(plan, self, |_, _| {})
    }

    pub(crate) fn need(&self, needs: Needs) {
        self.needs.set(self.needs.get().max(needs));
    }

    /// The schemas that users have made, if the search path may name any.
    fn schemas(&self) -> Vec<&'a str> {
        if !self.conventions.search_path.depends_on_catalog() {
            return Vec::new();
        }
        self.need(Needs::Catalog);
        self.snapshot.into_iter().flat_map(|it| it.catalog.schemas_at(it.stamp)).collect()
    }

    /// Where a new table would go.
    pub(super) fn current_schema(&self) -> Option<String> {
        let path = self.conventions.search_path;
        let current = path.listed(self.schemas().into_iter()).first().copied();
        self.named.borrow_mut().may_be_hidden |=
            path.depends_on_catalog() && current.is_none_or(|it| path.may_hide(it));
        current.map(Into::into)
    }

    /// What a name means in a query, or `within` a view.
    pub(super) fn find<'v>(
        &self,
        name: &TableReference,
        within: Option<&'v View>,
    ) -> Result<Found<'v>> {
        let written = (name.schema().map(String::from), name.table().to_owned());
        let known = within.and_then(|view| view.sources.iter().find(|it| it.written == written));
        // The check of the outermost view's name has covered this source.
        if let Some((source, snapshot)) = known.zip(self.snapshot) {
            let gone = || {
                let name = if source.table.is_empty() { &source.written.1 } else { &source.table };
                let message =
                    format!("the table \"{name}\" that a view was made for has been dropped");
                let hint = "Restore that very table from the trash, or create the view again.";
                into_datafusion(ErrorKind::UndefinedTable.error(message).with_hint(hint))
            };
            let entry = snapshot.source(source).ok_or_else(gone)?.as_of(snapshot.stamp);
            self.check_is_plain(&entry.table, within)?;
            self.note_view(&entry.table);
            return Ok(Found::Users(entry, known));
        }
        let path = match within {
            Some(_) => SearchPath::of(["information_schema", "system"]).expect("it is short"),
            None => self.conventions.search_path,
        };
        let schemas = match name.schema() {
            _ if name.catalog().is_some_and(|it| it != DATABASE) => Vec::new(),
            Some(schema) => vec![schema],
            None => path.searched(self.schemas().into_iter()),
        };
        for &schema in &schemas {
            if let Some(own) = Namespace::named(schema).filter(|&it| it != Namespace::Public) {
                if own == Namespace::PgCatalog {
                    self.check_hides_none(name.table(), &schemas)?;
                }
                match self.computed(own, name.table())? {
                    Some(table) => {
                        if (own, name.schema()) == (Namespace::System, None)
                            && ["pg_catalog", "information_schema"]
                                .iter()
                                .any(|it| is_catalog_relation(Some(it), name.table()))
                        {
                            self.named.borrow_mut().loose.system_table = Some(written.1);
                        }
                        return Ok(Found::Computed(own, table));
                    }
                    None => continue,
                }
            }
            self.need(Needs::Snapshot);
            if let Some(snapshot @ Snapshot { stamp, catalog }) = self.snapshot
                && let Some(entry) = catalog.table_in(schema, name.table(), *stamp)
            {
                self.clearance.check_may_read(snapshot, entry).map_err(into_datafusion)?;
                let entry = entry.as_of(*stamp);
                self.check_is_plain(&entry.table, within)?;
                self.named.borrow_mut().may_be_hidden |=
                    name.schema().is_none() && path.may_hide(schema);
                self.note_source(written, &entry.table);
                return Ok(Found::Users(entry, None));
            }
        }
        if name.schema().is_none() && KEYWORD_FUNCTIONS.contains(&name.table()) {
            let error = ErrorKind::Unsupported.error(format!("{name} in FROM is not supported"));
            return Err(into_datafusion(error.with_hint("Call it in the select list.")));
        }
        Err(undefined(ErrorKind::UndefinedTable, "table", name))
    }

    /// Fails if a relation of the catalog would hide a table that an older release read by that name.
    fn check_hides_none(&self, name: &str, schemas: &[&str]) -> Result<()> {
        let Some(Snapshot { stamp, catalog }) = self.snapshot.filter(|_| name == NEWER_RELATION)
        else {
            return Ok(());
        };
        let own = schemas.iter().find(|it| catalog.table_in(it, name, *stamp).is_some());
        own.map_or(Ok(()), |own| {
            let error = ErrorKind::Unsupported.error(format!("the name \"{name}\" is ambiguous"));
            Err(into_datafusion(
                error.with_hint(format!("Write {own}.{name} or pg_catalog.{name}.")),
            ))
        })
    }

    fn note_view(&self, table: &Arc<Table>) {
        self.named.borrow_mut().views.extend(table.query().map(|_| table.clone()));
    }

    fn note_source(&self, written: (Option<String>, String), table: &Arc<Table>) {
        self.note_view(table);
        let columns = Vec::from_iter(table.declared().into_iter().map(|(at, it)| (at, it.name)));
        let (stored, table) = (table.columns.clone(), table.name.clone());
        let sources = &mut self.named.borrow_mut().sources;
        if sources.iter().all(|it| it.written != written) {
            sources.push(ViewSource { written, table, columns, used: Vec::new(), stored });
        }
    }

    /// A table of one of the schemas that describe the cluster, if that has it.
    fn computed(&self, schema: Namespace, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        if schema == Namespace::System && crate::system::TABLES.contains(&name) {
            self.check_may_name(name, None)?;
            self.need(Needs::Catalog);
            return Ok(self.system.table(name, self.snapshot));
        }
        if !is_catalog_relation(Some(schema.name()), name) {
            return Ok(None);
        }
        self.check_may_name(name, None)?;
        self.need(Needs::Snapshot);
        self.reads_catalog.set(true);
        let missing = || undefined(ErrorKind::UndefinedTable, "table", name);
        let (snapshot, settings) = self.snapshot.zip(self.settings).ok_or_else(missing)?;
        let database = pg_catalog::database(snapshot, self.system, settings);
        pg_catalog::table(Some(schema.name()), name, database).map(Some).map_err(into_datafusion)
    }

    /// The stored rows of a table that it has found.
    pub(super) fn provider(&self, entry: Arc<TableEntry>) -> Arc<dyn TableProvider> {
        let stamp = self.snapshot.expect("the table was found in it").stamp;
        Arc::new(UserTable::new(entry, stamp, self.states.zone.clone()))
    }

    /// An expression without columns, worked out as far as it can be.
    pub(super) fn constant(&self, argument: Expr) -> Result<Expr> {
        let context = SimplifyContext::builder()
            .with_config_options(self.states.narrow.config_options().clone())
            .with_query_execution_start_time(self.query_execution_start_time())
            .build();
        let simplifier = ExprSimplifier::new(context);
        let argument = simplifier.coerce(argument, &DFSchema::empty())?;
        simplifier.simplify(argument)
    }
}

/// Whether a plan is a plain `SELECT` from one table. The optimiser repeats its rules until a pass
/// changes nothing, but on such a plan the first does all that matters.
fn is_one_select(plan: &LogicalPlan) -> Result<bool> {
    use LogicalPlan::{Aggregate, Filter, Limit, Projection, Sort, TableScan};
    let walk = plan.apply_with_subqueries(|node| {
        Ok(match node {
            Aggregate(_) | Filter(_) | Limit(_) | Projection(_) | Sort(_) | TableScan(_) => {
                TreeNodeRecursion::Continue
            }
            _ => TreeNodeRecursion::Stop,
        })
    })?;
    Ok(walk == TreeNodeRecursion::Continue)
}

fn undefined(kind: ErrorKind, what: &str, name: impl std::fmt::Display) -> DataFusionError {
    into_datafusion(kind.error(format!("{what} \"{name}\" does not exist")))
}

impl ContextProvider for Planner<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        internal_err!("the binder finds table {name} itself")
    }

    fn get_table_function_source(
        &self,
        name: &str,
        arguments: Vec<Expr>,
    ) -> Result<Arc<dyn TableSource>> {
        let arguments: Vec<Expr> =
            arguments.into_iter().map(|argument| self.constant(argument)).collect::<Result<_>>()?;
        let state = &self.states.narrow;
        let table = if crate::system::FUNCTIONS.contains(&name) {
            self.need(Needs::Catalog);
            self.system.function(name, &arguments, self.snapshot).map_err(into_datafusion)?
        } else if let Some(function) = state.table_functions().get(name) {
            function.create_table_provider_with_args(TableFunctionArgs::new(&arguments, state))?
        } else if trefoil_scalar::is_in_postgres(name) {
            let error = ErrorKind::Unsupported.error(format!("function {name} is not supported"));
            return Err(into_datafusion(
                error.with_hint("docs/sql.md lists the functions that there are."),
            ));
        } else {
            return Err(undefined(ErrorKind::UndefinedFunction, "table function", name));
        };
        Ok(provider_as_source(table))
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> Result<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(name, schema))))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        self.states.narrow.expr_planners()
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        self.states.narrow.relation_planners()
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        self.states.type_planner.clone()
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        let name = name.strip_prefix("pg_catalog.").unwrap_or(name);
        let function = self.states.narrow.scalar_functions().get(name)?;
        // "Stable" is what a function is called that is constant within a query but not between
        // queries: one that reads the time.
        if function.signature().volatility == Volatility::Stable {
            self.need(Needs::Snapshot);
        }
        Some(clock::at_snapshot(
            function,
            self.snapshot,
            self.settings.and_then(|it| it.transaction_time),
            self.settings.and_then(|it| it.statement_time),
        ))
    }

    fn get_higher_order_meta(&self, name: &str) -> Option<Arc<HigherOrderUDF>> {
        self.states.narrow.higher_order_functions().get(name).cloned()
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        self.states
            .narrow
            .aggregate_functions()
            .get(name)
            .filter(|it| !trefoil_dialect::is_of_parts(it.name()))
            .cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.states.narrow.window_functions().get(name).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        self.states.narrow.config_options()
    }

    fn udf_names(&self) -> Vec<String> {
        self.states.narrow.scalar_functions().keys().cloned().collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        self.states.narrow.higher_order_functions().keys().cloned().collect()
    }

    fn udaf_names(&self) -> Vec<String> {
        self.states.narrow.aggregate_functions().keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        self.states.narrow.window_functions().keys().cloned().collect()
    }
}

impl OptimizerConfig for Planner<'_> {
    fn query_execution_start_time(&self) -> Option<DateTime<Utc>> {
        DateTime::from_timestamp_micros(self.snapshot.filter(|_| !self.is_generic)?.now())
    }

    fn alias_generator(&self) -> &Arc<AliasGenerator> {
        &self.aliases
    }

    fn options(&self) -> Arc<ConfigOptions> {
        let states = self.states;
        if self.one_pass.get() { &states.one_pass } else { states.narrow.config_options() }.clone()
    }

    fn function_registry(&self) -> Option<&dyn FunctionRegistry> {
        Some(&self.states.narrow)
    }
}
