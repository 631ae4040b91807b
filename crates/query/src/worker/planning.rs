//! One query in a worker: from its text to its types, or to its rows.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;
use futures::TryStreamExt;
use tokio::sync::mpsc;
use trefoil_model::{ErrorKind, Result};
use trefoil_pgcatalog::Database;

use super::columns::{decode_scalars, decode_types, encode_schema, encode_types, next_piece};
use super::messages::{Freshness, Report, Task};
use super::remote::Remote;
use crate::execution::Execution;
use crate::failure::from_datafusion;
use crate::plan::logical::{Needs, Planner};
use crate::plan::parameters;
use crate::plan::statement::{self, Admitted, Wanted};
use crate::plan::states::ZoneStates;
use crate::session::{discreet, parse_query};
use crate::template::{self, Key, Sighting, Template, Venue};
use crate::{Answer, Query, Settings, Snapshot, pg_catalog};

struct Planning<'a> {
    node: Arc<Remote>,
    states: Arc<ZoneStates>,
    query: Query,
    settings: Settings,
    reports: &'a mpsc::Sender<Result<Report>>,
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
        Task::Run { parameters, sighting, native } => {
            planning.run(&decode_scalars(&parameters)?, sighting, native).await
        }
    }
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
        let snapshot = self.node.snapshot(Freshness::AsSet).await?;
        let outcome = evaluate(query, pg_catalog::database(&snapshot, &*self.node, &self.settings));
        let is_lacking = outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Unsupported);
        if is_lacking && self.planner(Some(&snapshot)).plan(admitted.query, types).is_ok() {
            return Ok(None);
        }
        outcome.map(Some)
    }

    async fn describe(&self, declared: &[Option<DataType>]) -> Result<()> {
        let tree = parse(&self.query.text)?;
        let admitted = statement::admit(&tree)?;
        let describe = |query: &_, database| trefoil_pgcatalog::describe(query, declared, database);
        if let Some((types, columns)) = self.if_of_catalog(admitted, declared, describe).await? {
            let parameters = encode_types(&types.into_iter().map(Some).collect::<Vec<_>>())?;
            let columns = encode_schema(&columns)?;
            return self.report(Report::Described { parameters, columns, tables: None }).await;
        }
        let (mut plan, snapshot) = self.plan(admitted, declared).await?;
        let planner = self.planner(snapshot.as_ref());
        let parameters = parameters::infer(&plan, declared).map_err(from_datafusion)?;
        let types: Vec<_> = parameters.into_iter().map(Some).collect();
        if types != declared {
            plan = planner.plan(admitted.query, &types).map_err(from_datafusion)?;
        }
        let plan = planner.analyze(plan).map_err(from_datafusion)?;
        let columns = encode_schema(&admitted.wanted.schema(&plan))?;
        let (parameters, tables) = (encode_types(&types)?, template::tables_of(&plan));
        self.report(Report::Described { parameters, columns, tables }).await
    }

    async fn run(
        &self,
        parameters: &[ScalarValue],
        sighting: Sighting,
        native: bool,
    ) -> Result<()> {
        let execution = |snapshot, wanted| Execution {
            host: self.node.clone(),
            bulk: self.node.worker.bulk.clone(),
            states: self.states.clone(),
            distribute: self.settings.distribute,
            snapshot,
            wanted,
            native,
        };
        let shape = self.query.shape.as_ref().filter(|_| sighting != Sighting::First);
        let keyed = shape.and_then(|it| Some((it, Key::new(it, &self.states.zone, parameters)?)));
        let template = |shape, key: &Key, snapshot: &Snapshot| {
            let planner = Planner::new(&self.states, &*self.node, Some(snapshot));
            let build = || Template::build(shape, parameters, &planner, &self.states);
            self.node.worker.plans.keep(key.clone(), snapshot, build)
        };
        if let Some((shape, key)) = &keyed
            && sighting == Sighting::Later
            && let snapshot = self.node.snapshot(Freshness::AsSet).await?
            && let Some(template) = template(shape, key, &snapshot)
            && let Some(bound) = template.bind(shape, parameters, &snapshot)
        {
            let answer =
                template.answer(bound, &mut execution(Some(snapshot), Wanted::Rows)).await?;
            return self.send(answer, true).await;
        }

        let tree = parse(&self.query.text)?;
        let admitted = statement::admit(&tree)?;
        let types = parameters::types_of(parameters);
        let evaluate = |query: &_, database| pg_catalog::answer(query, parameters, database);
        if let Some(answer) = self.if_of_catalog(admitted, &types, evaluate).await? {
            return self.send(answer, false).await;
        }
        let (plan, snapshot) = self.plan(admitted, &types).await?;
        let plan = parameters::bind(plan, parameters).map_err(from_datafusion)?;
        if let (Some((shape, key)), Sighting::Second) = (&keyed, sighting) {
            let template = snapshot.as_ref().and_then(|snapshot| template(shape, key, snapshot));
            self.report(Report::Rehearsed(template.map_or(Venue::Nowhere, |it| it.venue())))
                .await?;
        }
        let answer = execution(snapshot, admitted.wanted).answer(plan).await?;
        self.send(answer, false).await
    }

    async fn send(&self, mut answer: Answer, is_cached: bool) -> Result<()> {
        let columns = encode_schema(&answer.schema)?;
        self.report(Report::Planned { columns, is_cached }).await?;
        while let Some(mut batch) = answer.batches.try_next().await? {
            while batch.num_rows() > 0 {
                self.report(Report::Batch(next_piece(&mut batch)?)).await?;
            }
        }
        Ok(())
    }

    /// Plans a query, at a snapshot only if it needs one: `SELECT 1` works without a majority.
    ///
    /// Unless it plainly reads a table, which it is shows by trying without.
    async fn plan(
        &self,
        Admitted { query, reads_table, .. }: Admitted<'_>,
        types: &[Option<DataType>],
    ) -> Result<(LogicalPlan, Option<Snapshot>)> {
        let plan_at = |snapshot: Option<&Snapshot>| {
            let planner = self.planner(snapshot);
            (planner.plan(query, types), planner.needs())
        };
        let unstamped = (!reads_table).then(|| plan_at(None));
        let needs = unstamped.as_ref().map_or(Needs::Snapshot, |&(_, needs)| needs);
        let snapshot = match needs {
            Needs::Nothing => None,
            Needs::Catalog => self.node.snapshot(Freshness::CurrentIfPrompt).await.ok(),
            Needs::Snapshot => Some(self.node.snapshot(Freshness::AsSet).await?),
        };
        let (plan, _) = match (&snapshot, unstamped) {
            (None, Some(unstamped)) => unstamped,
            _ => plan_at(snapshot.as_ref()),
        };
        let may_be_old = self.settings.snapshot.is_none() && !self.settings.max_staleness.is_zero();
        match plan.map_err(from_datafusion) {
            // An old snapshot may be older than the table.
            Err(error) if error.kind == ErrorKind::UndefinedTable && may_be_old => {
                let fresh = self.node.snapshot(Freshness::Current).await?;
                Ok((plan_at(Some(&fresh)).0.map_err(from_datafusion)?, Some(fresh)))
            }
            plan => Ok((plan?, snapshot)),
        }
    }
}
