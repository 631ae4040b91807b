//! Makes the tables and the columns that a request in line protocol needs, as InfluxDB does.
//!
//! They are made by ordinary statements, so only for a user who may run those, and the audit log has them. A tag is
//! never added: it would have to join the key, or else rows that only it tells apart would replace one another.

use std::collections::BTreeMap;
use std::time::Instant;

use trefoil_cluster::require;
use trefoil_model::{ColumnType, Error, ErrorKind, MAX_COLUMNS, Result, Role, Table, cut_name};
use trefoil_sql::literal::excerpt;
use trefoil_sql::statement::Statement;

use super::line_protocol::{Point, Value};
use crate::Session;

/// A source that puts an id in its measurements must not fill the catalog.
const MOST_TABLES: usize = 1000;
/// So many tables are made or widened for one request.
const MOST_AT_ONCE: usize = 32;

/// What one request's lines lack.
pub(super) struct Growth {
    is_allowed: bool,
    /// How many more tables there may be, and how many more may be made or widened.
    room: usize,
    changes_left: usize,
    wanted: BTreeMap<String, Wanted>,
    /// The tables whose statements were refused.
    refused: BTreeMap<String, Error>,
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
    pub fn new(session: &Session) -> Self {
        let catalog = session.engine.cluster().catalog();
        Self {
            is_allowed: require(&catalog, &session.client, Some(Role::Admin)).is_ok(),
            room: MOST_TABLES.saturating_sub(catalog.tables_at(catalog.changed).count()),
            changes_left: MOST_AT_ONCE,
            wanted: BTreeMap::new(),
            refused: BTreeMap::new(),
        }
    }

    pub fn is_wanted(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// Notes a line that lacks its `table`, or a column of it. Returns the error that it gets if it stays so.
    pub fn note(&mut self, point: &Point, table: Option<&Table>, error: Error) -> Error {
        let (name, tags) = (&*point.measurement, &point.pairs[..point.tags]);
        if let Some(refusal) = self.refused.get(name) {
            return refusal.clone();
        }
        let is_new =
            |column: &str| table.map_or(column != "time", |it| it.column(column).is_none());
        let new = || point.pairs.iter().enumerate().filter(|(_, pair)| is_new(&pair.0));
        if table.is_some() && tags.iter().any(|tag| is_new(&tag.0)) {
            return error.with_hint(
                "A tag cannot be added to a table's key. Leave it out, or send it as a field.",
            );
        }
        if !self.is_allowed {
            let mut alone = Wanted { is_new: table.is_none(), lines: 1, ..Wanted::default() };
            new().for_each(|(at, (name, value))| {
                alone.add(&excerpt(name.as_bytes()), value, at < point.tags)
            });
            let statement = alone.statement(&excerpt(name.as_bytes()));
            return error.with_hint(format!(
                "Only an admin's lines add what they lack. Have one run: {statement}"
            ));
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
            let run = async {
                let statement = Statement::parse_all(&wanted.statement(&name))?.remove(0);
                session.execute(&statement, &[], &[], Instant::now()).await
            };
            match Box::pin(run).await {
                Ok(_) => {}
                Err(error)
                    if error.kind != ErrorKind::Forbidden
                        && ["0A", "22", "42", "54"].contains(&&error.kind.sqlstate()[..2]) =>
                {
                    self.refused.insert(name, error);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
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
            let of_tag = if column.lines < self.lines { "text DEFAULT ''" } else { "text" };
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
