//! Checks a statement without running it, and finds the types that it takes and gives.

use std::time::Instant;

use arrow::datatypes::{DataType, SchemaRef};
use trefoil_model::Result;
use trefoil_sql::statement::{Command, Noun, Statement};

use crate::execute::recovered;
use crate::write::{self, insert};
use crate::{Session, backup, definitions, modification, parameters, setting_functions};

/// What a statement takes and gives.
#[derive(Clone, Debug, Default)]
pub struct Signature {
    /// The types of `$1`, `$2` and so on.
    pub parameters: Vec<DataType>,
    /// The columns of its answer, if it has one.
    pub schema: Option<SchemaRef>,
}

impl Session {
    /// Checks the syntax of a message's queries, since no statement of a message may run if a later
    /// one does not parse. One that comes alone is checked when it is prepared or run.
    pub async fn check_syntax(&self, statements: &[Statement]) -> Result<()> {
        let queries: Vec<_> = statements.iter().skip(1).filter_map(Statement::query).collect();
        self.engine.check_syntax(queries, &self.variables.settings).await
    }

    /// Checks a statement without running it. `declared` holds the types that the client gave.
    pub async fn prepare(
        &self,
        statement: &Statement,
        declared: &[Option<DataType>],
    ) -> Result<Signature> {
        let began = Instant::now();
        // Many drivers prepare every statement, and one that is refused here is never run.
        self.signature(statement, declared).await.inspect_err(|error| match &*statement.0 {
            _ if !trefoil_query::is_refusal(error) => {}
            Command::Query(query) | Command::Declare(_, query) | Command::CopyOut(query, _) => {
                self.engine.queries().refuse(&query.text, &self.client, began, error);
            }
            Command::InsertValues(..) | Command::InsertQuery(..) | Command::CopyIn(..) => {
                trefoil_resources::metrics::WRITES.with(["refused"]).inc();
            }
            _ => {}
        })
    }

    async fn signature(
        &self,
        statement: &Statement,
        declared: &[Option<DataType>],
    ) -> Result<Signature> {
        self.check_transaction(statement)?;
        self.look_for_grant(statement).await?;
        self.authorize(statement)?;
        self.variables.settings.recency.note_arrival(Instant::now());
        let settings = &self.at_held_snapshot(self.cleared_settings());
        let engine = &self.engine;
        let zone = settings.time_zone.as_str().into();
        let declared = declared.iter().map(|ty| Some(parameters::in_zone(ty.as_ref()?, &zone)));
        let declared = &Vec::from_iter(declared)[..];
        let as_declared =
            || declared.iter().map(|ty| ty.clone().unwrap_or(DataType::Utf8)).collect();
        let (parameters, schema) = match &*statement.0 {
            Command::Query(query) | Command::Declare(_, query) => {
                let answered = setting_functions::answer(query, &self.variables, None)?;
                let declared = answered.types(declared);
                let prepared = engine.prepare(&answered.query, &declared, settings).await?;
                let has_rows = matches!(*statement.0, Command::Query(_));
                (prepared.parameters, has_rows.then_some(prepared.schema))
            }
            Command::Modify(update) if !update.assignments.is_empty() => {
                let entry =
                    self.find_as(&self.fresh_snapshot().await?, &update.table, Some(Noun::Table))?;
                let (query, _) = modification::new_rows(update, &entry.table)?;
                (engine.prepare(&query, declared, settings).await?.parameters, None)
            }
            Command::Signal(call, query) => {
                let prepared = engine.prepare(query, declared, settings).await?;
                (prepared.parameters, Some(crate::signals::schema(call, &prepared.schema)))
            }
            Command::InsertQuery(_, query)
            | Command::CopyOut(query, _)
            | Command::Modify(trefoil_sql::statement::Modification { rows: query, .. }) => {
                (engine.prepare(query, declared, settings).await?.parameters, None)
            }
            Command::Define(it) if let Some(query) = it.query() => {
                let schema = it.function().map(|it| definitions::policy_answer(it).schema);
                (engine.prepare(query, declared, settings).await?.parameters, schema)
            }
            Command::Define(it) if let Some(function) = it.function() => {
                (as_declared(), Some(definitions::policy_answer(function).schema))
            }
            Command::InsertValues(target, values) => {
                let types = insert::parameter_types(engine, settings, target, values, declared);
                (Box::pin(types).await?, None)
            }
            // Some drivers lose their place in the protocol if a COPY fails only when it is executed.
            Command::CopyIn(target, ..) => {
                self.check_may_change(&target.table)?;
                write::check_target(&self.fresh_snapshot().await?, settings, target)?;
                (as_declared(), None)
            }
            Command::Show(name) => (as_declared(), Some(self.show(name.as_deref())?.schema)),
            Command::Recover { .. } => (as_declared(), Some(recovered(&[]).schema)),
            Command::Backup(_) => (as_declared(), Some(backup::report(&Default::default()).schema)),
            Command::ShowBackupProgress(_) => (as_declared(), Some(backup::progress(None).schema)),
            _ => (as_declared(), None),
        };
        Ok(Signature { parameters, schema })
    }
}
