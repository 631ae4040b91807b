//! Gives fields of integers a type that takes fractions, and that keeps each of their values exact.

use std::time::Duration;

use trefoil_cluster::{Snapshot, find_table};
use trefoil_model::{ColumnType, Error, ErrorKind, Result, Table};
use trefoil_scalar::quote_name;
use trefoil_sql::Query;

use super::run;
use crate::Session;
use crate::upkeep::rows_of;

/// A field with more integers than this is not rewritten for a fraction. Its table's writers would wait for too long.
const MOST_REWRITTEN: i64 = 10_000_000;
/// How long it waits for the table's rows to be free of locks. Other collectors are not held back meanwhile.
const LOCK_PATIENCE: Duration = Duration::from_secs(1);

/// Whether a fraction can widen the column at this position.
pub(in crate::write) fn is_of_integers(table: &Table, at: usize) -> bool {
    table.columns[at].ty == ColumnType::Int64
        && table.converted(at).is_none()
        && table.values.contains(&at)
}

pub(super) fn statement(table: &str, field: &str, ty: &str) -> String {
    format!("ALTER TABLE public.{} ALTER {} TYPE {ty}", quote_name(table), quote_name(field))
}

/// Each field comes with whether the request has an integer for it that a double would round.
///
/// None is changed if one of them is refused.
pub(super) async fn widen(
    mut session: Session,
    table: String,
    fields: Vec<(String, bool)>,
) -> Result<()> {
    let snapshot = session.fresh_snapshot().await?;
    let (mut surveyed, (_, definition)) = (Vec::new(), find_table(&snapshot, &table)?);
    for (field, gets_long_integer) in fields {
        if is_due(&snapshot, &table, &field)? {
            let at = definition.declared_named(&field)?;
            let mut views = snapshot.catalog.views_of(&table, snapshot.stamp);
            let is_free = !views.any(|it| it.table.may_use(&table, at));
            let is_long = has_long_integer(&session, &table, &field).await? || gets_long_integer;
            surveyed.push((is_free, is_long, field));
        }
    }
    // A field that a view uses comes first, since that is refused.
    surveyed.sort_by_key(|it| it.0);
    for (_, is_long, field) in surveyed {
        let was_in_message = session.begin_steps();
        let outcome = Box::pin(rewrite(&mut session, &table, &field, is_long)).await;
        Box::pin(session.end_steps(was_in_message, outcome)).await?;
    }
    Ok(())
}

/// Whether the field is still one of integers.
fn is_due(snapshot: &Snapshot, name: &str, field: &str) -> Result<bool> {
    let (_, table) = find_table(snapshot, name)?;
    Ok(is_of_integers(&table, table.declared_named(field)?))
}

/// Whether a double would not hold all its stored values. Fails if they are too many.
async fn has_long_integer(session: &Session, table: &str, field: &str) -> Result<bool> {
    let (table, field, exact) =
        (quote_name(table), quote_name(field), 1u64 << f64::MANTISSA_DIGITS);
    let survey = Query::new(&format!(
        "SELECT count({field}) > {MOST_REWRITTEN}, min({field}) < -{exact} OR max({field}) > {exact} FROM public.{table}"
    ));
    // It reads what is committed, also in the transaction that has changed the type.
    let committed =
        Session::new(session.engine.clone(), session.loads.clone(), session.client.clone());
    let found = session.engine.run(&survey, Vec::new(), &committed.cleared_settings()).await?;
    let found = rows_of(found).await?;
    if found[0][0] == true.into() {
        let message = format!("No line changes the type of over {MOST_REWRITTEN} values");
        return Err(ErrorKind::TooLarge.error(message));
    }
    Ok(found[0][1] == true.into())
}

/// The lock comes before writers are held back, so that they never wait for a row. It also lets only one widening run.
async fn rewrite(session: &mut Session, table: &str, field: &str, is_long: bool) -> Result<()> {
    session.variables.lock_timeout = LOCK_PATIENCE;
    let (id, _) = find_table(&session.fresh_snapshot().await?, table)?;
    session.rows()?.lock_table(id).await.map_err(|error| match error.kind {
        ErrorKind::LockNotAvailable => is_locked(table, field),
        _ => error,
    })?;
    if !is_due(&session.fresh_snapshot().await?, table, field)? {
        return Ok(());
    }
    let ty = if is_long { "numeric" } else { "double precision" };
    Box::pin(run(session, &statement(table, field, ty))).await?;
    // Writers are held back only now, and one may have saved a long integer since the survey.
    if !is_long && has_long_integer(session, table, field).await? {
        return Err(ErrorKind::Conflict.error(format!("table \"{table}\" was changed meanwhile")));
    }
    Ok(())
}

fn is_locked(table: &str, field: &str) -> Error {
    ErrorKind::LockNotAvailable.error(format!(
        "column \"{field}\" of table \"{table}\" cannot take fractions while a transaction has locked rows there"
    ))
}
