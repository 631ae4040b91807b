//! The rows of one or more `INSERT ... VALUES`, which are saved in one write.
//!
//! A write costs a round trip to a majority and an fsync, however few its rows. Drivers send a batch
//! as one statement for each row, so those statements are gathered here. Each is checked by itself,
//! and one that is refused leaves the rows before it as they were.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use trefoil_cluster::Settings;
use trefoil_model::{ErrorKind, OnConflict, Result, cut_name};
use trefoil_query::Engine;
use trefoil_sql::statement::{Command, Statement, Target, Values};

use super::builder::RowsBuilder;
use super::declared::Rules;
use super::{Budget, Load, Tally, insert, target_columns};
use crate::Session;
use crate::isolation::may_read;

/// A batch that has this many bytes of statements and parameters takes no more.
pub(super) const FULL_BYTES: usize = 8 << 20;

/// What came of saving the statements of a batch.
pub enum BatchOutcome {
    /// All of them, with this many rows.
    Saved(usize),
    /// Only so many, since the next has a duplicate key.
    RefusedAt(usize, trefoil_model::Error),
}

pub(crate) struct Batch {
    pub(super) load: Load,
    target: Target,
    /// The table's column for each position of the statements.
    pub(super) columns: Vec<usize>,
    pub(super) builder: RowsBuilder,
    /// The rows of the statements that were accepted. Part of a refused one may follow them.
    pub(super) rows: usize,
    /// Whether every statement so far was accepted.
    pub(super) is_whole: bool,
    pub(super) statements: usize,
    pub(super) bytes: usize,
}

impl Session {
    /// Gives the batch a later `now()` and new defaults, so that it takes another statement with expressions.
    /// Those cannot see its rows. Says whether there is a batch with room for it, and it cannot need them.
    pub async fn renew_batch(&mut self, statement: &Statement) -> Result<bool> {
        let Command::InsertValues(target, values) = &*statement.0 else { return Ok(false) };
        let names_target = || statement.has_name(|name| name == cut_name(&target.table));
        if may_read(statement) && (names_target() || self.names_a_view(statement)) {
            return Ok(false);
        }
        let Some(batch) = self.batch.as_mut().filter(|it| it.has_room(target, values)) else {
            return Ok(false);
        };
        batch.load.refresh().await?;
        if batch.has_computed_default()
            && let Some(rules) = Rules::of(&batch.load.table, batch.load.style)
        {
            let settings = insert::at_snapshot_of(&batch.load, &self.variables.settings);
            batch.builder.follow(Box::pin(rules.with_defaults(&self.engine, &settings)).await?);
        }
        Ok(true)
    }
}

impl Batch {
    /// An empty batch, for statements like this one.
    pub fn new(mut load: Load, target: &Target, values: &Values) -> Result<Self> {
        let columns = target_columns(&load.table, &target.columns, values.width)?;
        load.assign(&columns);
        load.is_batch = true;
        load.obey(target)?;
        let builder = load.builder(&columns);
        let (rows, statements, bytes) = Default::default();
        let target = target.clone();
        Ok(Self { load, target, columns, builder, rows, is_whole: true, statements, bytes })
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    /// Whether its rows will wait for their transaction's end.
    pub fn is_deferred(&self) -> bool {
        self.load.deferred.is_some()
    }

    /// Whether it must be saved by its one statement, which may then have to [run again](super::dating).
    pub fn is_dated(&self) -> bool {
        self.load.may_have_to_run_again()
    }

    /// Leaves it without rows.
    pub fn give_up(&mut self) {
        (self.rows, self.statements, self.is_whole) = (0, 1, false);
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
    /// see the rows before it, and a later `now()`.
    pub fn takes(&self, target: &Target, values: &Values) -> bool {
        self.has_room(target, values)
            && !self.has_computed_default()
            && insert::is_plain(values, &self.load.table, &self.columns)
    }

    fn has_room(&self, target: &Target, values: &Values) -> bool {
        self.is_whole && self.bytes + values.bytes() < FULL_BYTES && self.is_for(target, values)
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
        self.is_whole = false;
        load.progress.lock().unfinished = Some(Tally::default());
        self.bytes += values.bytes() + bound.0.iter().map(ScalarValue::size).sum::<usize>();
        load.memory.grow_to(self.bytes).await?;
        insert::build((load, &mut self.bytes), builder, evaluator, columns, values, bound).await?;
        let times = &builder.times()[self.rows..];
        load.check_times(times, 0)?;
        load.progress.lock().unfinished = None;
        self.is_whole = true;
        self.statements += 1;
        self.rows += times.len();
        Ok(times.len())
    }

    /// Saves statements of so many rows each, up to the first with a duplicate key. A partition does not say which that is, so it is found by halving.
    pub async fn save_statements(mut self: Box<Self>, counts: &[usize]) -> Result<BatchOutcome> {
        if self.statements < 2 || self.load.on_conflict != OnConflict::Fail || self.is_deferred() {
            return self.save().await.map(BatchOutcome::Saved);
        }
        let rows = self.load.take_from(&mut self.builder);
        let mut load = self.load;
        load.record(0);
        load.refresh().await?;
        let (mut next, mut at_once) = (0, counts.len());
        while next < counts.len() {
            let tried = &counts[next..counts.len().min(next + at_once)];
            let end = load.saved + tried.iter().sum::<usize>();
            match load.save(rows.slice(load.saved..end)).await {
                Ok(()) => next += tried.len(),
                Err(error) if error.kind != ErrorKind::DuplicateKey => {
                    return Err(
                        error.context(format_args!("a batch of {} statements", counts.len()))
                    );
                }
                Err(error) if tried.len() == 1 => {
                    load.progress.lock().unfinished = Some(Tally::default());
                    return Ok(BatchOutcome::RefusedAt(next, error));
                }
                Err(_) => {
                    (load.held, load.oldest, load.keys) = Default::default();
                    at_once = tried.len().div_ceil(2);
                }
            }
        }
        load.finish(rows.slice(0..0)).await.map(BatchOutcome::Saved)
    }

    /// Saves the rows of the statements that were accepted, and returns their number.
    pub async fn save(mut self: Box<Self>) -> Result<usize> {
        let rows = self.load.take_from(&mut self.builder);
        let rows = if self.is_whole { rows } else { rows.slice(0..self.rows) };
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
