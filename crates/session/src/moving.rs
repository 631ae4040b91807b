//! An `UPDATE` of the primary key, which moves rows to other series, and perhaps to other partitions.
//!
//! It deletes the rows and inserts their successors in one transaction. Both steps read one snapshot.

use datafusion::common::ScalarValue;
use trefoil_cluster::{Settings, Snapshot};
use trefoil_model::{ErrorKind, Privilege, Result, Table};
use trefoil_sql::Query;
use trefoil_sql::lexer::Lexer;
use trefoil_sql::statement::{Modification, Target};

use crate::Session;
use crate::modification::{TRIES, assignments, stored_key};
use crate::write::insert;

/// A condition with one of these would give each step other rows.
const VOLATILE: [&str; 5] = ["random", "random_normal", "gen_random_uuid", "uuid", "tablesample"];

pub(crate) fn changes_key(statement: &Modification, table: &Table) -> bool {
    let mut columns =
        statement.assignments.iter().filter_map(|it| table.declared_named(&it.0).ok());
    let is_grouped_by =
        |at| table.continuous().is_some_and(|it| it.keys.iter().any(|key| key.column == at));
    columns.any(|at| !table.values.contains(&at) || is_grouped_by(at))
}

impl Session {
    /// Its first try is at the `fresh` snapshot.
    pub(crate) async fn move_rows(
        &mut self,
        statement: &Modification,
        parameters: &[ScalarValue],
        settings: &Settings,
        mut fresh: Snapshot,
    ) -> Result<u64> {
        if Lexer::new(&statement.rows.text).names().any(|it| VOLATILE.contains(&&*it)) {
            return Err(ErrorKind::Unsupported.error("changing a key at random is not supported"));
        }
        Box::pin(self.store_before_moving(&fresh, &statement.table)).await?;
        let (rows, mut tries) = (self.rows()?, if self.is_isolated() { 1 } else { TRIES });
        let before = rows.savepoint();
        loop {
            tries -= 1;
            match self.try_to_move_rows(statement, parameters, settings, fresh).await {
                Err(error) if error.kind == ErrorKind::Conflict && tries > 0 => {
                    rows.roll_back_to(before)
                }
                count => return count,
            }
            fresh = self.snapshot_in_turn(&statement.table).await?;
        }
    }

    async fn try_to_move_rows(
        &mut self,
        statement: &Modification,
        parameters: &[ScalarValue],
        settings: &Settings,
        snapshot: Snapshot,
    ) -> Result<u64> {
        let load =
            self.load_in_transaction_at(snapshot.clone(), &statement.table, Privilege::Update)?;
        let (query, target) = successors(statement, load.table())?;
        let load = self.noting_ties(load.of_moved_rows()?);
        let (steps, mut watch) = ([&statement.as_deletion(), statement], None);
        let deleted = self
            .try_to_modify_rows(steps, parameters.into(), settings, Some(snapshot), &mut watch)
            .await?;
        let load = load.watched_by(watch.clone());
        let inserted =
            insert::query(load, &self.engine, settings, &target, &query, parameters.into()).await?;
        if inserted != deleted {
            return Err(ErrorKind::Unsupported.error(
                "changing the keys of rows that a condition picks by chance is not supported",
            ));
        }
        Box::pin(self.keep_watched(watch, Ok(inserted as u64))).await
    }
}

/// The query for the whole rows as they are to be, and the columns that it has.
fn successors(statement: &Modification, table: &Table) -> Result<(Query, Target)> {
    let (assigned, key, columns) =
        (assignments(statement, table)?, stored_key(table), table.declared());
    if table.continuous().is_some()
        && (assigned.iter().any(|it| it.0 == table.time)
            || table.tags.iter().any(|&it| table.hides(it)))
    {
        let message = "changing an aggregate's buckets, or the keys of one that groups by more than tags, is not supported";
        return Err(ErrorKind::Unsupported.error(message));
    }
    let expressions = Vec::from_iter(columns.iter().map(|(at, column)| {
        assigned
            .iter()
            .find(|it| it.0 == *at)
            .map_or_else(|| statement.column(&column.name), |it| it.1.clone())
    }));
    let outputs =
        Vec::from_iter((key.len()..key.len() + columns.len()).map(|at| format!("\"{at}\"")));
    let rows = statement.keys_and(&key, &expressions);
    let query =
        Query::new(&format!("SELECT {} FROM ({}\n) AS moved", outputs.join(", "), rows.text));
    let columns = columns.into_iter().map(|it| it.1.name).collect();
    Ok((query, Target { table: statement.table.clone(), columns, conflict: None }))
}
