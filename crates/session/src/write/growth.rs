//! Makes the tables, the tags and the fields that a request in line protocol needs, as InfluxDB does.
//!
//! They are made by ordinary statements, so only for a user who may run those, and the audit log has them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use trefoil_catalog::Catalog;
use trefoil_cluster::holder;
use trefoil_model::{
    Client, ColumnType, Error, ErrorKind, MAX_COLUMNS, Privilege, Result, Table, cut_name,
};
use trefoil_scalar::quote_name;
use trefoil_sql::Query;
use trefoil_sql::literal::excerpt;
use trefoil_sql::statement::Statement;

use super::line_protocol::{Point, Value};
use super::points::Points;
use crate::Session;
use crate::definitions::check_may_create;
use crate::upkeep::rows_of;

/// A source that puts an id in its measurements must not fill the catalog.
const MOST_TABLES: usize = 1000;
/// So many tables are made or widened for one request.
const MOST_AT_ONCE: usize = 32;
/// A field with more integers than this is not rewritten for a fraction. Its table's writers would wait for too long.
const MOST_REWRITTEN: i64 = 10_000_000;

/// What one request's lines lack.
pub(super) struct Growth {
    catalog: Arc<Catalog>,
    client: Arc<Client>,
    /// Whether a new table is made with only its last tag, which is then the one that it is sharded and sorted by.
    begins_with_last_tag: bool,
    /// How many more tables there may be, and how many more may be made or widened.
    room: usize,
    changes_left: usize,
    wanted: BTreeMap<String, Wanted>,
    /// The tables whose statements were refused.
    refused: BTreeMap<String, Error>,
    /// The table and the name of each field of integers that has got a fraction, with the error if it could not be changed.
    fractions: BTreeMap<(String, String), Option<Error>>,
}

#[derive(Default)]
struct Wanted {
    is_new: bool,
    lines: usize,
    columns: BTreeMap<String, Column>,
}

struct Column {
    /// Its place in the order in which they came.
    place: usize,
    /// None for a tag.
    ty: Option<ColumnType>,
    /// Whether a line has an integer for it that a double would round.
    has_long_integer: bool,
    lines: usize,
}

impl Growth {
    pub fn new(session: &Session, points: Points) -> Self {
        let catalog = session.engine.cluster().catalog();
        Self {
            client: session.client.clone(),
            begins_with_last_tag: matches!(points, Points::Samples(..)),
            room: MOST_TABLES.saturating_sub(catalog.tables_at(catalog.changed).count()),
            changes_left: MOST_AT_ONCE,
            wanted: BTreeMap::new(),
            refused: BTreeMap::new(),
            fractions: BTreeMap::new(),
            catalog,
        }
    }

    pub fn is_wanted(&self) -> bool {
        !self.wanted.is_empty() || self.fractions.values().any(Option::is_none)
    }

    /// Whether the user may add columns to a table, or else make one.
    fn is_allowed(&self, table: Option<&Table>) -> bool {
        holder(&self.catalog, &self.client).is_ok_and(|user| match table {
            Some(table) => table.declaration.rights.allow(user, Privilege::Extend),
            None => check_may_create(&self.catalog, user, "public").is_ok(),
        })
    }

    /// Notes the fractions that a line has for `bigint` fields. Returns the error that it gets if those stay so.
    pub fn note_fractions(&mut self, point: &Point, table: &Table, mut error: Error) -> Error {
        for (name, value) in &point.pairs[point.tags..] {
            let is_of_integers = |&at: &usize| {
                table.columns[at].ty == ColumnType::Int64
                    && table.converted(at).is_none()
                    && table.values.contains(&at)
            };
            let is_fraction = matches!(value, Value::Number(it) if it.parse().is_ok_and(|it: f64| it.is_finite() && it.fract() != 0.0));
            let Some(at) = table.column(name).filter(|at| is_fraction && is_of_integers(at)) else {
                continue;
            };
            let field = (table.name.clone(), table.columns[at].name.clone());
            let by_hand =
                || format!("Have its owner run: {}", retyping(&field, "double precision"));
            match self.fractions.get(&field) {
                Some(Some(refusal)) => error = error.with_hint(format!("{refusal}. {}", by_hand())),
                Some(None) => {}
                None if !self.is_allowed(Some(table)) => error = error.with_hint(by_hand()),
                None if self.fractions.len() < MOST_AT_ONCE => {
                    _ = self.fractions.insert(field, None)
                }
                None => {}
            }
        }
        error
    }

    /// Notes a line that lacks its `table`, or a column of it. Returns the error that it gets if it stays so.
    pub fn note(&mut self, point: &Point, table: Option<&Table>, error: Error) -> Error {
        let name = &*point.measurement;
        if let Some(refusal) = self.refused.get(name) {
            return refusal.clone();
        }
        let is_new =
            |column: &str| table.map_or(column != "time", |it| it.column(column).is_none());
        let first = if table.is_none() && self.begins_with_last_tag { point.tags - 1 } else { 0 };
        let new = || point.pairs.iter().enumerate().skip(first).filter(|(_, pair)| is_new(&pair.0));
        if !self.is_allowed(table) {
            let mut alone = Wanted { is_new: table.is_none(), lines: 1, ..Wanted::default() };
            new().for_each(|(at, (name, value))| {
                alone.add(&excerpt(name.as_bytes()), value, at < point.tags)
            });
            let statement = alone.statement(&excerpt(name.as_bytes()));
            let right =
                if table.is_some() { "EXTEND on the table" } else { "CREATE on schema public" };
            return error
                .with_hint(format!("Ask an admin to GRANT {right}, or to run: {statement}"));
        }
        let known = self.wanted.get(name);
        let is_wanted = |column: &str| known.is_some_and(|it| it.columns.contains_key(column));
        let columns =
            table.map_or(1, |it| it.columns.len()) + known.map_or(0, |it| it.columns.len());
        let why_not = match new().map(|(_, pair)| &*pair.0).chain([name]) {
            names
                if names.clone().any(|it| cut_name(it) != it || it.contains(char::is_control)) =>
            {
                "A name of over 63 bytes, or with a control character, is not added.".into()
            }
            _ if columns + new().filter(|(_, pair)| !is_wanted(&pair.0)).count() > MAX_COLUMNS => {
                format!("A table has at most {MAX_COLUMNS} columns.")
            }
            _ if known.is_none() && table.is_none() && self.room == 0 => {
                format!("No line makes a table once there are {MOST_TABLES}. Use CREATE TABLE.")
            }
            _ if known.is_none() && self.changes_left == 0 => {
                format!(
                    "One request makes or widens at most {MOST_AT_ONCE} tables. Send the line again."
                )
            }
            _ => String::new(),
        };
        if !why_not.is_empty() {
            return error.with_hint(why_not);
        }
        let wanted = self.wanted.entry(name.into()).or_insert_with(|| {
            (self.room, self.changes_left) =
                (self.room - usize::from(table.is_none()), self.changes_left - 1);
            Wanted { is_new: table.is_none(), ..Wanted::default() }
        });
        wanted.lines += 1;
        new().for_each(|(at, (name, value))| wanted.add(name, value, at < point.tags));
        error
    }

    /// Makes what has been noted. It fails only if sending the request again may help.
    pub async fn carry_out(&mut self, session: &mut Session) -> Result<()> {
        for (name, wanted) in std::mem::take(&mut self.wanted) {
            if let Some(error) = refusal(Box::pin(run(session, &wanted.statement(&name))).await)? {
                self.refused.insert(name, error);
            }
        }
        let mut changed = Vec::new();
        for (field, outcome) in self.fractions.iter_mut().filter(|it| it.1.is_none()) {
            // A collector may hang up before it is done, and would begin it anew each time.
            let own =
                Session::new(session.engine.clone(), session.loads.clone(), session.client.clone());
            let done = tokio::spawn(take_fractions(own, field.clone())).await;
            *outcome =
                refusal(done.unwrap_or_else(|it| Err(ErrorKind::Internal.error(it.to_string()))))?;
            changed.extend(outcome.is_none().then(|| field.clone()));
        }
        self.fractions.retain(|field, _| !changed.contains(field));
        Ok(())
    }
}

async fn run(session: &mut Session, sql: &str) -> Result<()> {
    let statement = Statement::parse_all(sql)?.remove(0);
    session.execute(&statement, &[], &[], Instant::now()).await.map(drop)
}

/// The error of a statement, if sending it again would not help.
fn refusal(outcome: Result<()>) -> Result<Option<Error>> {
    match outcome {
        Err(error) if ["0A", "22", "42", "54"].contains(&&error.kind.sqlstate()[..2]) => {
            Ok(Some(error))
        }
        other => other.map(|()| None),
    }
}

/// Gives a field of integers a type that takes fractions, and that keeps each of its values exact.
async fn take_fractions(mut session: Session, field: (String, String)) -> Result<()> {
    let (table, column, exact) =
        (quote_name(&field.0), quote_name(&field.1), 1u64 << f64::MANTISSA_DIGITS);
    let survey = Query::new(&format!(
        "SELECT count({column}) > {MOST_REWRITTEN}, min({column}) < -{exact} OR max({column}) > {exact} FROM public.{table}"
    ));
    let (engine, settings) = (session.engine.clone(), session.cleared_settings().into_owned());
    let found = rows_of(engine.run(&survey, Vec::new(), &settings).await?).await?;
    let [is_large, is_long] = [0, 1].map(|at| found[0][at] == true.into());
    if is_large {
        return Err(ErrorKind::TooLarge
            .error(format!("No line changes the type of over {MOST_REWRITTEN} values")));
    }
    let changed = || ErrorKind::Conflict.error(format!("table {table} was changed meanwhile"));
    let was_in_message = session.begin_steps();
    let steps = async {
        let ty = if is_long { "numeric" } else { "double precision" };
        Box::pin(run(&mut session, &retyping(&field, ty))).await?;
        // Writers are held back only now, and one may have saved a long integer since the survey.
        let found = rows_of(engine.run(&survey, Vec::new(), &settings).await?).await?;
        if !is_long && found[0][1] == true.into() { Err(changed()) } else { Ok(()) }
    };
    let outcome = steps.await;
    let outcome = Box::pin(session.end_steps(was_in_message, outcome)).await;
    outcome.map_err(|it| if it.kind == ErrorKind::UndefinedTable { changed() } else { it })
}

fn retyping((table, column): &(String, String), ty: &str) -> String {
    format!("ALTER TABLE public.{} ALTER {} TYPE {ty}", quote_name(table), quote_name(column))
}

impl Wanted {
    fn add(&mut self, name: &str, value: &Value, is_tag: bool) {
        let ty = (!is_tag).then_some(match value {
            Value::Text(_) => ColumnType::Text,
            Value::Integer(_) => ColumnType::Int64,
            Value::Number(_) => ColumnType::Float64,
            Value::Boolean(_) => ColumnType::Boolean,
        });
        let place = self.columns.len();
        let first = Column { place, ty, has_long_integer: false, lines: 0 };
        let column = self.columns.entry(name.into()).or_insert(first);
        let is_short = |it: i64| it.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS;
        column.has_long_integer |=
            matches!(value, Value::Integer(it) if !it.parse().is_ok_and(is_short));
        column.lines += 1;
        // What is a tag in any line may tell series apart.
        if is_tag || (column.ty, ty) == (Some(ColumnType::Int64), Some(ColumnType::Float64)) {
            column.ty = ty;
        }
    }

    fn statement(&self, table: &str) -> String {
        let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
        let mut columns = Vec::from_iter(&self.columns);
        columns.sort_by_key(|(_, it)| (it.ty.is_some(), it.place));
        let defined = columns.iter().map(|(name, column)| {
            let of_tag = match self.is_new {
                true if column.lines < self.lines => "text DEFAULT ''",
                true => "text",
                false => "text PRIMARY KEY",
            };
            let ty = match column.ty {
                Some(ColumnType::Float64) if column.has_long_integer => "numeric",
                ty => ty.map_or(of_tag, |ty| ty.sql_name()),
            };
            format!("{} {ty}", quoted(name))
        });
        if !self.is_new {
            let added = Vec::from_iter(defined.map(|it| format!("ADD IF NOT EXISTS {it}")));
            return format!("ALTER TABLE public.{} {}", quoted(table), added.join(", "));
        }
        let tags =
            columns.iter().filter(|it| it.1.ty.is_none()).map(|it| format!(", {}", quoted(it.0)));
        format!(
            "CREATE TABLE IF NOT EXISTS public.{} (time timestamptz, {}PRIMARY KEY (time{})) WITH (on_duplicate = 'replace')",
            quoted(table),
            String::from_iter(defined.map(|it| it + ", ")),
            String::from_iter(tags)
        )
    }
}
