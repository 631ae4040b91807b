//! One query in a worker: from its text to its types, or to its rows.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;
use futures::TryStreamExt;
use tokio::sync::mpsc;
use trefoil_cluster::{Answer, Settings, Snapshot};
use trefoil_dialect::parameters;
use trefoil_model::{ErrorKind, Result};
use trefoil_pgcatalog::Database;
use trefoil_plan::joins::Rewrites;
use trefoil_plan::logical::{Needs, Planner};
use trefoil_plan::statement::{self, Admitted, Wanted};
use trefoil_plan::{deletion, pg_catalog, table};
use trefoil_scan::states::ZoneStates;
use trefoil_sql::failure::from_datafusion;
use trefoil_sql::statement::{discreet, long_names, parse_query, with_cut_names};
use trefoil_sql::{Query, Shape};

use super::columns::{decode_scalars, decode_types, encode_schema, encode_types, next_piece};
use super::messages::{Freshness, Report, Task};
use super::remote::Remote;
use crate::execution::{Execution, draws_lots};
use crate::prepared::{Bound, PreparedQuery};
use crate::template::{Arguments, Declined, Draft, Rehearsal, Run};

/// A node keeps no longer answer than this of a query that is [constant](Planning::is_constant).
const MAX_CONSTANT_BYTES: usize = 4 << 10;

struct Planning<'a> {
    node: Arc<Remote>,
    states: Arc<ZoneStates>,
    query: Query,
    settings: Settings,
    reports: &'a mpsc::Sender<Result<Report>>,
}

/// What comes of rehearsing a query's template.
enum Rehearsed {
    Answer(Answer),
    /// The node is to run it.
    HandedBack,
    /// It has one, but this query needs a plan of its own.
    Declined,
    Unfit,
}

pub(super) async fn answer(
    node: Arc<Remote>,
    query: Query,
    settings: Settings,
    task: Task,
    reports: &mpsc::Sender<Result<Report>>,
) -> Result<()> {
    let states = node.worker.states.in_zone(&settings.time_zone)?;
    let planning = Planning { node, states, query, settings, reports };
    match task {
        Task::Describe { declared } => planning.describe(&decode_types(&declared)?).await,
        Task::PlanDeletion { parameters } => {
            planning.plan_deletion(&decode_scalars(&parameters)?).await
        }
        Task::Run { parameters, rehearse, hands_back, push_aggregates } => {
            planning
                .run(&decode_scalars(&parameters)?, (rehearse, hands_back), push_aggregates)
                .await
        }
    }
}

/// A query as it is written.
struct Planned {
    bound: Bound,
    snapshot: Option<Snapshot>,
}

/// An error quotes no text that may hold a password.
pub(super) fn parse(text: &str) -> Result<Box<ast::Statement>> {
    parse_query(text).map_err(|error| discreet(text, error))
}

impl Planning<'_> {
    async fn report(&self, report: Report) -> Result<()> {
        let unheard = |_| ErrorKind::Cancelled.error("the query is over");
        self.reports.send(Ok(report)).await.map_err(unheard)
    }

    async fn snapshot(&self, freshness: Freshness) -> Result<Snapshot> {
        Ok(self.settings.view(self.node.snapshot(freshness).await?))
    }

    fn planner<'a>(&'a self, snapshot: Option<&'a Snapshot>) -> Planner<'a> {
        Planner::new(&self.states, &*self.node, snapshot).for_connection(&self.settings)
    }

    /// What `evaluate` gives, if the query reads only `pg_catalog`. If it has something that the
    /// evaluator lacks and the planner has, it is left to the planner like any other.
    async fn if_of_catalog<T>(
        &self,
        admitted: Admitted<'_>,
        types: &[Option<DataType>],
        evaluate: impl FnOnce(&ast::Query, Database) -> Result<T>,
    ) -> Result<Option<T>> {
        let Some(query) = pg_catalog::query(admitted) else { return Ok(None) };
        let snapshot = self.snapshot(Freshness::AsSet).await?;
        let mut database = pg_catalog::database(&snapshot, &*self.node, &self.settings);
        if database.hides_the_catalog_from(query) {
            return Ok(None);
        }
        let nodes = (&snapshot, &*self.node as _, &*self.states);
        Box::pin(pg_catalog::ask_the_nodes(&mut database, &self.query.text, nodes)).await?;
        let outcome = evaluate(query, database);
        let is_lacking = outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Unsupported);
        if is_lacking && self.planner(Some(&snapshot)).plan(admitted.query, types).is_ok() {
            return Ok(None);
        }
        outcome.map(Some)
    }

    /// The query's syntax. Only a long name makes that depend on the tables.
    async fn tree(&self) -> Result<Box<ast::Statement>> {
        let text = &self.query.text;
        if long_names(text).next().is_none() {
            return parse(text);
        }
        parse(&with_cut_names(text, &self.snapshot(Freshness::AsSet).await?))
    }

    async fn describe(&self, declared: &[Option<DataType>]) -> Result<()> {
        let tree = self.tree().await?;
        let admitted = statement::admit(&tree)?;
        let describe = |query: &_, database| trefoil_pgcatalog::describe(query, declared, database);
        if let Some((types, columns)) = self.if_of_catalog(admitted, declared, describe).await? {
            let parameters = encode_types(&types.into_iter().map(Some).collect::<Vec<_>>())?;
            let columns = encode_schema(&columns)?;
            let (tables, sources, loose, bucketing) = Default::default();
            return self
                .report(Report::Described {
                    parameters,
                    columns,
                    tables,
                    sources,
                    loose,
                    bucketing,
                })
                .await;
        }
        let Planned { bound, snapshot } = self.plan(admitted, declared, None).await?;
        let is_constant = snapshot.is_none() && self.is_constant(admitted, &bound.plan);
        let (PreparedQuery { parameters, schema, sources, loose, bucketing }, tables) = bound
            .describe(
                &self.planner(snapshot.as_ref()),
                admitted,
                declared,
                !self.settings.plan_cache,
            )
            .map_err(from_datafusion)?;
        let parameters = encode_types(&Vec::from_iter(parameters.into_iter().map(Some)))?;
        let columns = encode_schema(&schema)?;
        let tables = if is_constant { Some(Default::default()) } else { tables };
        self.report(Report::Described { parameters, columns, tables, sources, loose, bucketing })
            .await
    }

    async fn run(
        &self,
        parameters: &[ScalarValue],
        (rehearse, hands_back): (Option<Rewrites>, bool),
        push_aggregates: bool,
    ) -> Result<()> {
        let tree = self.tree().await?;
        let admitted = statement::admit(&tree)?;
        let types = parameters::types_of(parameters);
        let evaluate = |query: &_, database| pg_catalog::answer(query, parameters, database);
        if let Some(answer) = self.if_of_catalog(admitted, &types, evaluate).await? {
            return self.send(answer).await.map(drop);
        }
        let mut execution = Execution {
            host: self.node.clone(),
            pools: self.node.worker.pools.clone(),
            states: self.states.clone(),
            distribute: self.settings.distribute,
            clearance: self.settings.clearance.clone(),
            snapshot: None,
            wanted: admitted.wanted,
            push_aggregates,
            rewrites: rehearse.unwrap_or(Rewrites::allowed_by(&self.settings)),
            one_lane: false,
        };
        let mut unfit_at = None;
        if let Some(shape) =
            self.query.shape.as_ref().filter(|_| rehearse.is_some() && admitted.reads_table)
        {
            let snapshot =
                execution.snapshot.insert(self.snapshot(Freshness::AsSet).await?).clone();
            match self.rehearse(shape, parameters, &snapshot, &mut execution, hands_back).await? {
                Rehearsed::Answer(answer) => return self.send(answer).await.map(drop),
                Rehearsed::HandedBack => return Ok(()),
                Rehearsed::Declined => {}
                Rehearsed::Unfit => unfit_at = Some(snapshot.stamp),
            }
        }
        let Planned { bound: Bound { plan, .. }, snapshot } =
            self.plan(admitted, &types, execution.snapshot.take()).await?;
        let is_constant =
            snapshot.is_none() && parameters.is_empty() && self.is_constant(admitted, &plan);
        let plan = parameters::bind(plan, parameters).map_err(from_datafusion)?;
        // Only now is it known that this was not for want of a table, which may yet be created.
        if unfit_at.is_some() && unfit_at == snapshot.as_ref().map(|it| it.stamp) {
            self.report(Report::Rehearsed(None)).await?;
        }
        let answer = Execution { snapshot, ..execution }.answer(plan).await?;
        match self.send(answer).await? {
            (1, ..=MAX_CONSTANT_BYTES) if is_constant => self.report(Report::IsConstant).await,
            _ => Ok(()),
        }
    }

    /// Whether a query such as `SELECT 1`, with which pools test their connections, gives the same rows to
    /// every client at every time. It does if it is planned just so without a connection and a snapshot.
    fn is_constant(&self, admitted: Admitted<'_>, plan: &LogicalPlan) -> bool {
        let is_plain = |shape: &Shape| shape.literals.is_empty() && shape.parameters.is_empty();
        let planner = Planner::new(&self.states, &*self.node, None).generic(&self.settings);
        self.query.shape.as_ref().is_some_and(is_plain)
            && admitted.wanted == Wanted::Rows
            && table::scans_of(plan).is_empty()
            && !draws_lots(plan)
            && planner.plan(admitted.query, &[]).is_ok_and(|generic| generic == *plan)
            && planner.needs() == Needs::Nothing
    }

    async fn plan_deletion(&self, parameters: &[ScalarValue]) -> Result<()> {
        let (tree, types) = (self.tree().await?, parameters::types_of(parameters));
        let admitted = statement::admit(&tree)?;
        let Planned { bound: Bound { mut plan, .. }, snapshot } =
            self.plan(admitted, &types, None).await?;
        // That may be only for a subquery's guard. The query that finds the series keeps its guards.
        if deletion::reads_target_twice(&plan)? {
            let planner = self.planner(snapshot.as_ref()).without_guards();
            plan = planner.plan(admitted.query, &types).map_err(from_datafusion)?;
        }
        let plan = parameters::bind(plan, parameters).map_err(from_datafusion)?;
        let target = deletion::target(&plan)?;
        let execution = Execution {
            host: self.node.clone(),
            pools: self.node.worker.pools.clone(),
            states: self.states.clone(),
            distribute: self.settings.distribute,
            clearance: self.settings.clearance.clone(),
            snapshot: snapshot.clone(),
            wanted: Wanted::Rows,
            push_aggregates: true,
            rewrites: Rewrites::allowed_by(&self.settings),
            one_lane: false,
        };
        let (plan, _) = execution.without_scalar_subqueries(plan).await?;
        let plan = self.planner(snapshot.as_ref()).optimize(plan).map_err(from_datafusion)?;
        let (rows, fit) = deletion::of(&plan, &target)?;
        self.report(Report::Deletion(rows, fit)).await
    }

    /// Builds a query's template, tells the node how to do the same, and runs the query from it unless it `hands_back`.
    async fn rehearse(
        &self,
        shape: &Shape,
        parameters: &[ScalarValue],
        snapshot: &Snapshot,
        execution: &mut Execution,
        hands_back: bool,
    ) -> Result<Rehearsed> {
        let planner =
            || Planner::new(&self.states, &*self.node, Some(snapshot)).generic(&self.settings);
        let Some(draft) = Draft::of(shape, parameters, &planner()) else {
            return Ok(Rehearsed::Unfit);
        };
        let arguments = Arguments::new(shape, parameters, snapshot, &self.settings)?;
        let mut run = Run { arguments, execution, caches: None };
        let sizes = run.sizes(&draft).await?;
        loop {
            let rewrites = run.execution.rewrites;
            let Some(template) = draft.clone().finish(&sizes, rewrites, &planner()) else {
                return Ok(Rehearsed::Unfit);
            };
            // Queries like it need not wait for this one's answer, which may take long.
            let rehearsal =
                Rehearsal { tables: draft.tables.clone(), sizes: sizes.clone(), rewrites };
            self.report(Report::Rehearsed(template.is_quick_to_build().then_some(rehearsal)))
                .await?;
            if hands_back && template.is_quick_to_build() {
                return Ok(Rehearsed::HandedBack);
            }
            match run.answer(&template).await {
                Ok(answer) => return Ok(Rehearsed::Answer(answer)),
                Err(Declined::Misjudged(fewer)) if fewer < rewrites => {
                    run.execution.rewrites = fewer
                }
                Err(Declined::Failed(error)) => return Err(error),
                Err(_) => return Ok(Rehearsed::Declined),
            }
        }
    }

    /// Returns how many batches it has sent, and their bytes.
    async fn send(&self, mut answer: Answer) -> Result<(usize, usize)> {
        let (mut pieces, mut bytes) = (0, 0);
        let columns = encode_schema(&answer.schema)?;
        self.report(Report::Planned { columns }).await?;
        while let Some(mut batch) = answer.batches.try_next().await? {
            while batch.num_rows() > 0 {
                let piece = next_piece(&mut batch)?;
                (pieces, bytes) = (pieces + 1, bytes + piece.len());
                self.report(Report::Batch(piece)).await?;
            }
        }
        Ok((pieces, bytes))
    }

    /// Plans a query, at a snapshot only if it needs one: `SELECT 1` works without a majority.
    ///
    /// Unless it plainly reads a table, which it is shows by trying without. It may have `taken` one.
    async fn plan(
        &self,
        query: Admitted<'_>,
        types: &[Option<DataType>],
        taken: Option<Snapshot>,
    ) -> Result<Planned> {
        let plan_at = |snapshot: Option<&Snapshot>| {
            let planner = self.planner(snapshot);
            let planned = Bound::new(&planner, query, types)
                .map(|bound| Planned { bound, snapshot: snapshot.cloned() });
            (planned, planner.needs())
        };
        let unstamped = (!query.reads_table).then(|| plan_at(None));
        let needs = unstamped.as_ref().map_or(Needs::Snapshot, |&(_, needs)| needs);
        let snapshot = match needs {
            _ if taken.is_some() => taken,
            Needs::Nothing => None,
            Needs::Catalog => self.snapshot(Freshness::CurrentIfPrompt).await.ok(),
            Needs::Snapshot => Some(self.snapshot(Freshness::AsSet).await?),
        };
        let (plan, _) = match (&snapshot, unstamped) {
            (None, Some(unstamped)) => unstamped,
            _ => plan_at(snapshot.as_ref()),
        };
        let may_be_old = self.settings.snapshot.is_none() && !self.settings.max_staleness.is_zero();
        match plan.map_err(from_datafusion) {
            // An old snapshot may be older than the table.
            Err(error) if error.kind == ErrorKind::UndefinedTable && may_be_old => {
                let fresh = self.snapshot(Freshness::Current).await?;
                plan_at(Some(&fresh)).0.map_err(from_datafusion)
            }
            planned => planned,
        }
    }
}
