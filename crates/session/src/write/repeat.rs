//! Adds the same `INSERT` to its batch again and again, with other parameters.
//!
//! That is what `executemany` sends. Running each as a statement would cost many times what its row does, so a door
//! runs one, and then passes the parameters of those that have arrived behind it straight to the batch.

use datafusion::common::ScalarValue;
use trefoil_model::{ColumnType, Result};
use trefoil_sql::statement::{Cell, Command, Plain, Statement};

use super::batch::{Batch, FULL_BYTES};
use super::builder::Field;
use super::insert;
use crate::Session;
use crate::progress::Tally;

/// The memory for rows is reserved afterwards, and a cancel is seen only then, so there are few at a time.
const BYTES_AT_ONCE: usize = 256 << 10;
/// About what a value takes beside its text.
const CELL_BYTES: usize = 32;

/// The value of a parameter.
pub enum Argument<'a> {
    /// To be read as its column's type.
    Text(&'a [u8]),
    /// Of a type of its own.
    Value(ScalarValue),
}

/// A batch, and the statement that was last added to it.
pub struct Repeat<'a> {
    batch: &'a mut Batch,
    cells: Vec<Cell<'a>>,
    /// The batch's bytes at which this ends.
    limit: usize,
}

impl Session {
    /// For a statement that has just been [batched](crate::Outcome::Batched), if more like it may follow.
    pub fn repeat<'a>(&'a mut self, statement: &'a Statement) -> Option<Repeat<'a>> {
        let Command::InsertValues(target, values) = &*statement.0 else { return None };
        let is_short = values.bytes() * CELL_BYTES < BYTES_AT_ONCE;
        let batch = self.batch.as_deref_mut().filter(|it| is_short && it.takes(target, values))?;
        let mut cells = Vec::new();
        let keep = |cell| {
            cells.push(cell);
            Ok(())
        };
        values.for_each(keep).ok()?;
        Some(Repeat { limit: FULL_BYTES.min(batch.bytes + BYTES_AT_ONCE), batch, cells })
    }
}

impl Repeat<'_> {
    /// For each parameter, the type of the columns that it goes to, if they have one and store values as they are.
    pub fn column_types(&self, parameters: usize) -> Vec<Option<ColumnType>> {
        let (table, mut types) = (&self.batch.load.table, vec![None; parameters]);
        for cell in &self.cells {
            let column = self.batch.columns[cell.position];
            if let Some(&Plain::Parameter(index)) = cell.plain_in(table, column) {
                let ty = table.converted(column).is_none().then_some(table.columns[column].ty);
                types[index] = Some(ty.filter(|_| types[index].is_none_or(|known| known == ty)));
            }
        }
        types.into_iter().map(Option::flatten).collect()
    }

    /// Checks the statement's rows and adds them, as executing it would. Returns their number, or `None` if there is
    /// no room for them, and nothing has been done. After an error it must not be used again.
    pub fn push(&mut self, arguments: &[Argument]) -> Result<Option<usize>> {
        let Batch { load, builder, rows, statements, bytes, .. } = &mut *self.batch;
        let text_bytes = |cell: &Cell| match cell.literal() {
            Some(&Plain::Parameter(index)) => match &arguments[index] {
                Argument::Text(text) => text.len(),
                Argument::Value(ScalarValue::Float64(_)) => 0,
                Argument::Value(value) => value.size(),
            },
            _ => cell.text.len(),
        };
        let more = self.cells.len() * CELL_BYTES + self.cells.iter().map(text_bytes).sum::<usize>();
        if *bytes + more > self.limit {
            return Ok(None);
        }
        let before = builder.made_bytes();
        let push = |cell: &Cell| {
            let pushed = match cell.literal().expect("a batch takes no expression") {
                &Plain::Parameter(index) => match &arguments[index] {
                    Argument::Text(text) => builder.push(cell.position, Field::Text(text)),
                    Argument::Value(value) => insert::push_value(builder, cell.position, value),
                },
                literal => insert::push_plain(builder, cell.position, literal, &[]),
            };
            pushed.map_err(|error| load.numbering.locate(error, cell.row))
        };
        let pushed = self.cells.iter().try_for_each(push);
        *bytes += more.max(builder.made_bytes() - before);
        if let Err(error) = pushed.and_then(|()| load.check_times(&builder.times()[*rows..], 0)) {
            load.progress.lock().unfinished = Some(Tally::default());
            return Err(error);
        }
        *statements += 1;
        Ok(Some(builder.times().len() - std::mem::replace(rows, builder.times().len())))
    }

    /// Waits for the memory of what has been added.
    pub async fn finish(self) -> Result<()> {
        self.batch.load.memory.grow_to(self.batch.bytes).await
    }
}
