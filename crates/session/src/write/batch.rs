//! The rows of one or more `INSERT ... VALUES`, which are saved in one write.
//!
//! A write costs a round trip to a majority and an fsync, however few its rows. Drivers send a batch
//! as one statement for each row, so those statements are gathered here. Each is checked by itself.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use trefoil_cluster::Settings;
use trefoil_model::{ErrorKind, OnConflict, Result, cut_name};
use trefoil_query::Engine;
use trefoil_sql::statement::{Command, Statement, Target, Values};

use super::builder::RowsBuilder;
use super::declared::Rules;
use super::{Budget, Destination, Load, insert, target_columns};
use crate::Session;
use crate::progress::Tally;

/// A batch that has this many bytes of statements and parameters takes no more.
pub(super) const FULL_BYTES: usize = 8 << 20;

/// What came of saving the statements of a batch.
pub enum BatchOutcome {
    /// All of them, with this many rows.
    Saved(usize),
    /// None, since the statement after so many has a duplicate key.
    RefusedAt(usize, trefoil_model::Error),
}

pub(crate) struct Batch {
    pub(super) load: Load,
    target: Target,
    /// The table's column for each position of the statements.
    pub(super) columns: Vec<usize>,
    pub(super) builder: RowsBuilder,
    /// The rows of the statements that were accepted.
    pub(super) rows: usize,
    pub(super) statements: usize,
    pub(super) bytes: usize,
}

impl Session {
    /// From now on `INSERT ... VALUES` only adds its rows to a batch, so that a pipeline of them
    /// costs one write. The caller must [`save_batch`](Self::save_batch) before it reports any of
    /// them as done, and before it executes a statement that does not [join](Self::joins_batch) it.
    pub fn batch_inserts(&mut self) {
        self.batches_inserts = true;
    }

    /// Whether there is a batch whose saving has not begun.
    pub fn has_batch(&self) -> bool {
        self.batch.is_some()
    }

    /// Whether there is a batch, and this statement's rows can be saved with it.
    pub fn joins_batch(&self, statement: &Statement) -> bool {
        match (&self.batch, &*statement.0) {
            (Some(batch), Command::InsertValues(target, values)) => batch.takes(target, values),
            _ => false,
        }
    }

    /// Has its loads, and the batch that it has, draw on other memory. Returns what they drew on before.
    pub fn draw_on(&mut self, loads: Budget) -> Budget {
        if let Some(batch) = &mut self.batch {
            batch.draw_on(&loads);
        }
        std::mem::replace(&mut self.loads, loads)
    }

    /// Adds the batch to the transaction, and returns the number of its rows. It may commit, if its message has no more statements.
    ///
    /// The future owns the batch before it is first polled, so one that is stopped leaves no rows behind.
    pub fn save_batch(&mut self) -> impl Future<Output = Result<usize>> + use<> {
        let batch = self.take_batch();
        async move {
            match batch {
                Some(batch) => batch.save().await,
                None => Ok(0),
            }
        }
    }

    /// The same, given the number of rows of each statement, so that a duplicate key can be traced to its own.
    pub fn save_statements(
        &mut self,
        rows: Vec<usize>,
    ) -> impl Future<Output = Result<BatchOutcome>> + use<> {
        let batch = self.take_batch();
        async move {
            match batch {
                Some(batch) => batch.save_statements(&rows).await,
                None => Ok(BatchOutcome::Saved(0)),
            }
        }
    }

    fn take_batch(&mut self) -> Option<Box<Batch>> {
        let mut batch = self.batch.take()?;
        batch.load.set_commits(self.commits_by_rows());
        Some(batch)
    }

    /// Gives the batch a later `clock_timestamp()` and new defaults, so that it takes another statement with expressions.
    /// Those cannot see its rows. Says whether there is a batch with room for it, and it cannot need them.
    pub async fn renew_batch(&mut self, statement: &Statement) -> Result<bool> {
        let Command::InsertValues(target, values) = &*statement.0 else { return Ok(false) };
        let names_target = || statement.has_name(|name| name == cut_name(&target.table));
        if statement.may_read() && (names_target() || self.names_a_view(statement)) {
            return Ok(false);
        }
        self.keep_time();
        let settings = self.at_held_snapshot(Cow::Borrowed(&self.variables.settings)).into_owned();
        let Some(batch) = self.batch.as_mut().filter(|it| it.has_room(target, values)) else {
            return Ok(false);
        };
        batch.load.refresh().await?;
        batch.load.ties.iter_mut().for_each(|it| it.note_time(batch.load.snapshot.now()));
        if batch.has_computed_default()
            && let Some(rules) = Rules::of(&batch.load.table, batch.load.style)
        {
            let settings = insert::at_snapshot_of(&batch.load, &settings);
            batch.builder.follow(
                Box::pin(rules.with_defaults(&self.engine, &settings, &batch.load.computed_times))
                    .await?,
            );
        }
        Ok(true)
    }
}

impl Batch {
    /// An empty batch, for statements like this one.
    pub fn new(mut load: Load, target: &Target, values: &Values) -> Result<Self> {
        let columns = target_columns(&load.table, &target.columns, values.width)?;
        load.assign(&columns);
        load.obey(target)?;
        let builder = load.builder(&columns);
        let (rows, statements, bytes) = Default::default();
        let target = target.clone();
        Ok(Self { load, target, columns, builder, rows, statements, bytes })
    }

    /// Gives back its memory, and reserves it from this budget when it next grows.
    pub fn draw_on(&mut self, loads: &Budget) {
        self.load.memory = loads.reservation();
    }

    /// Whether a statement has its table, its columns and its rule.
    pub fn is_for(&self, target: &Target, values: &Values) -> bool {
        (target, values.width) == (&self.target, self.columns.len())
    }

    /// Whether another statement may be added. One with an expression may not, since that has to
    /// see the rows before it, and a later `clock_timestamp()`.
    pub fn takes(&self, target: &Target, values: &Values) -> bool {
        self.has_room(target, values)
            && !self.has_computed_default()
            && insert::is_plain(values, &self.load.table, &self.columns)
    }

    fn has_room(&self, target: &Target, values: &Values) -> bool {
        self.bytes + values.bytes() < FULL_BYTES && self.is_for(target, values)
    }

    fn has_computed_default(&self) -> bool {
        self.load.rules.as_ref().is_some_and(|it| it.has_computed)
    }

    /// Checks a statement's rows and adds them. Returns their number.
    pub async fn add(
        &mut self,
        evaluator: (&Arc<Engine>, &Settings),
        values: &Values,
        bound: (&[ScalarValue], &[DataType]),
    ) -> Result<usize> {
        let Self { load, builder, columns, .. } = self;
        load.progress.lock().unfinished = Some(Tally::default());
        self.bytes += values.bytes() + bound.0.iter().map(ScalarValue::size).sum::<usize>();
        load.memory.grow_to(self.bytes).await?;
        insert::build((load, &mut self.bytes), builder, evaluator, columns, values, bound).await?;
        let times = &builder.times()[self.rows..];
        load.check_times(times, 0)?;
        load.progress.lock().unfinished = None;
        self.statements += 1;
        self.rows += times.len();
        Ok(times.len())
    }

    /// Saves statements of so many rows each. A partition does not say which has a duplicate key, so that is found by halving.
    pub async fn save_statements(mut self: Box<Self>, counts: &[usize]) -> Result<BatchOutcome> {
        let (Destination::Transaction { rows: transaction, .. }, 2.., OnConflict::Fail) =
            (&self.load.destination, self.statements, &self.load.on_conflict)
        else {
            return self.save().await.map(BatchOutcome::Saved);
        };
        let (transaction, rows) = (transaction.clone(), self.load.take_from(&mut self.builder));
        let mut load = self.load;
        load.record(0);
        load.refresh().await?;
        let (mut next, mut at_once) = (0, counts.len());
        while next < counts.len() {
            let tried = &counts[next..counts.len().min(next + at_once)];
            let (savepoint, first) = (transaction.savepoint(), load.saved);
            let some = rows.slice(first..first + tried.iter().sum::<usize>());
            match load.save_keeping_memory(some, tried.len() == counts.len()).await {
                Ok(()) => next += tried.len(),
                Err(error) if error.kind != ErrorKind::DuplicateKey => {
                    return Err(
                        error.context(format_args!("a batch of {} statements", counts.len()))
                    );
                }
                Err(error) if tried.len() == 1 => return Ok(BatchOutcome::RefusedAt(next, error)),
                Err(_) => {
                    transaction.roll_back_to(savepoint);
                    (load.held, load.oldest, load.keys) = Default::default();
                    (load.saved, at_once) = (first, tried.len().div_ceil(2));
                }
            }
        }
        load.finish(rows.slice(0..0)).await.map(BatchOutcome::Saved)
    }

    /// Saves its rows, and returns their number.
    pub async fn save(mut self: Box<Self>) -> Result<usize> {
        let rows = self.load.take_from(&mut self.builder);
        self.load.record(0);
        let statements = self.statements;
        let saving = async {
            // The later statements may have begun after the snapshot that the first one took.
            if statements > 1 {
                self.load.refresh().await?;
            }
            self.load.finish(rows).await
        };
        saving.await.map_err(|error| match statements {
            1 => error,
            several => error.context(format_args!("a batch of {several} statements")),
        })
    }
}
