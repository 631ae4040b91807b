//! Makes the tables, the tags and the fields that a request in line protocol needs, as InfluxDB does.
//!
//! They are made by ordinary statements, so only for a user who may run those, and the audit log has them. A line asks
//! for them only if nothing else is wrong with it, and a change that fails concerns only the lines that need it.

mod columns;
mod widening;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use trefoil_catalog::Catalog;
use trefoil_cluster::holder;
use trefoil_model::{Client, Error, ErrorKind, MAX_COLUMNS, Privilege, Result, Table, cut_name};
use trefoil_sql::statement::Statement;

use self::columns::{Given, Wanted};
pub(super) use self::widening::is_of_integers;
use super::line_protocol::{Point, Value};
use super::points::{Points, would_round};
use crate::Session;
use crate::definitions::check_may_create;

/// A source that puts an id in its measurements must not fill the catalog.
const MOST_TABLES: usize = 1000;

/// What one request's lines lack.
pub(super) struct Growth {
    catalog: Arc<Catalog>,
    client: Arc<Client>,
    /// A new table for samples has only its last tag at first, which is then the one that it is sharded and sorted by.
    is_of_samples: bool,
    /// How many more tables there may be.
    room: usize,
    wanted: BTreeMap<String, Wanted>,
    /// The fields of integers that have got fractions, by table, in one list for each line that was the first to have some.
    fractions: BTreeMap<String, Vec<Vec<String>>>,
    /// By table.
    failures: BTreeMap<String, Vec<Failure>>,
    /// The statements that have succeeded, each with how often.
    made: BTreeMap<String, usize>,
    /// Why some line of this reading can be neither saved nor refused for now.
    pub postponed: Option<Error>,
}

/// A change that has failed. It concerns each line that needs all its columns, and so all lines if it has none.
struct Failure {
    columns: Vec<String>,
    error: Error,
}

/// Whether a change would fail in the same way for as long as nobody alters the table or the rights. Rows of final
/// buckets, whose times are out of range, cannot be rewritten.
fn is_refusal(error: &Error) -> bool {
    use ErrorKind::*;
    matches!(
        error.kind,
        Forbidden
            | Unsupported
            | TooLarge
            | WrongObjectType
            | InvalidTableDefinition
            | UndefinedSchema
            | TimeOutOfRange
    )
}

/// Whether it has only met another's change, so that it can be worked out anew at once.
fn is_race(error: &Error) -> bool {
    use ErrorKind::*;
    matches!(
        error.kind,
        Conflict | DuplicateColumn | DuplicateTable | UndefinedColumn | UndefinedTable
    )
}

fn given<'a>(point: &'a Point) -> impl Iterator<Item = Given<'a>> {
    let pairs = point.pairs.iter().enumerate();
    pairs.map(|(at, (name, value))| Given { name, value, is_tag: at < point.tags })
}

impl Growth {
    pub fn new(session: &Session, points: Points) -> Self {
        let (wanted, fractions, failures, made, postponed) = Default::default();
        Self {
            catalog: session.engine.cluster().catalog(),
            client: session.client.clone(),
            is_of_samples: matches!(points, Points::Samples(..)),
            room: 0,
            wanted,
            fractions,
            failures,
            made,
            postponed,
        }
    }

    /// Begins a reading of the request with this catalog.
    pub fn begin(&mut self, catalog: Arc<Catalog>) {
        self.room = MOST_TABLES.saturating_sub(catalog.tables_at(catalog.changed).count());
        (self.wanted, self.fractions, self.postponed) = Default::default();
        self.catalog = catalog;
    }

    pub fn is_wanted(&self) -> bool {
        !self.wanted.is_empty() || !self.fractions.is_empty()
    }

    /// Whether the user may add columns to a table, or else make one.
    fn is_allowed(&self, table: Option<&Table>) -> bool {
        holder(&self.catalog, &self.client).is_ok_and(|user| match table {
            Some(table) => table.declaration.rights.allow(user, Privilege::Extend),
            None => check_may_create(&self.catalog, user, "public").is_ok(),
        })
    }

    /// Notes a line that lacks its `table`, or columns of it, or types that take its fractions. Whatever the table has
    /// must take the rest of the line. Returns the error that the line gets if nothing changes, which may be `lack`.
    pub fn note(&mut self, point: &Point, table: Option<&Table>, lack: Error) -> Error {
        let name = table.map_or(&*point.measurement, |it| &it.name);
        let is_new = |it: &Given| table.is_none_or(|table| table.column(it.name).is_none());
        let (mut new, known): (Vec<_>, Vec<_>) = given(point).partition(is_new);
        let narrow = known.iter().filter(|it| it.value.is_fraction()).filter_map(|it| {
            let (table, at) = (table?, table?.column(it.name)?);
            is_of_integers(table, at).then_some(&*table.columns[at].name)
        });
        let narrow = Vec::from_iter(narrow);
        if let Err(error) = self.check(name, table, &new, &lack) {
            return error;
        }
        if table.is_none() && self.is_of_samples {
            new.drain(..point.tags - 1);
        }
        let ty = "double precision /* or numeric, to keep integers of over 15 digits */";
        let by_hand = |field| widening::statement(name, field, ty);
        if !self.is_allowed(table) {
            return lack.with_hint(match narrow.first() {
                Some(field) => format!("Have its owner run: {}", by_hand(field)),
                None => ask_an_admin(name, table.is_none(), &new),
            });
        }

        let needs = |it: &String| narrow.contains(&&**it) || new.iter().any(|new| new.name == it);
        let mut failures = self.failures.get(name).into_iter().flatten();
        if let Some(Failure { columns, error }) = failures.find(|it| it.columns.iter().all(needs)) {
            self.postponed = (!is_refusal(error)).then(|| error.clone()).or(self.postponed.take());
            return match columns.first().filter(|it| narrow.contains(&&***it)) {
                Some(it) => lack.with_hint(format!("{error}. Have its owner run: {}", by_hand(it))),
                None => error.clone(),
            };
        }
        if !narrow.is_empty() {
            // It asks for its columns at the next reading, once its fields are widened.
            let lines = self.fractions.entry(name.into()).or_default();
            let is_first = |it: &&str| !lines.iter().flatten().any(|noted| noted == it);
            let first = Vec::from_iter(narrow.into_iter().filter(is_first).map(String::from));
            lines.extend((!first.is_empty()).then_some(first));
        } else {
            self.room -= usize::from(table.is_none() && !self.wanted.contains_key(name));
            self.wanted
                .entry(name.into())
                .or_insert_with(|| Wanted::new(table.is_none()))
                .add(&new);
        }
        lack
    }

    /// Fails if a table cannot get the `new` columns of a line, or they would not take its values.
    fn check(&self, name: &str, table: Option<&Table>, new: &[Given], lack: &Error) -> Result<()> {
        let (known, none) = (self.wanted.get(name), Wanted::new(table.is_none()));
        let wanted = known.unwrap_or(&none);
        let mut names = new.iter().map(|it| it.name).chain(table.is_none().then_some(name));
        let is_bad =
            |it: &str| it.is_empty() || cut_name(it) != it || it.contains(char::is_control);
        let why_not = if names.any(is_bad) {
            "A name that is empty, has over 63 bytes or has a control character is not added."
                .into()
        } else if table.map_or(1, |it| it.columns.len()) + wanted.width_with(new) > MAX_COLUMNS {
            format!("A table has at most {MAX_COLUMNS} columns.")
        } else if table.is_none() && known.is_none() && self.room == 0 {
            format!("No line makes a table once there are {MOST_TABLES}. Use CREATE TABLE.")
        } else if self.is_of_samples && new.iter().any(|it| matches!(it.value, Value::Integer(_))) {
            return Err(would_round("value"));
        } else {
            return wanted.check(new);
        };
        Err(lack.clone().with_hint(why_not))
    }

    /// Makes what has been noted, as far as it can. The request has an integer that a double would round for each
    /// table's field in `long_integers`.
    pub async fn carry_out(&mut self, session: &Session, long_integers: BTreeSet<[String; 2]>) {
        let own =
            || Session::new(session.engine.clone(), session.loads.clone(), session.client.clone());
        for (table, wanted) in std::mem::take(&mut self.wanted) {
            let (all, by_line) = (wanted.names(), wanted.names_by_line());
            match self.make(own(), &table, wanted.statements(&table, &all)).await {
                Err(error) if is_refusal(&error) && !wanted.is_new => {
                    for names in by_line {
                        let outcome = self.make(own(), &table, wanted.statements(&table, &names));
                        let outcome = outcome.await;
                        self.record(&table, names.into_iter().map(String::from).collect(), outcome);
                    }
                }
                outcome => self.record(&table, Vec::new(), outcome),
            }
        }
        for (table, by_line) in std::mem::take(&mut self.fractions) {
            let mut passing = None;
            for names in by_line {
                let field = |it: &String| {
                    (it.clone(), long_integers.contains(&[table.clone(), it.clone()]))
                };
                let widening =
                    widening::widen(own(), table.clone(), names.iter().map(field).collect());
                // A collector may hang up before it is done, and would begin it anew each time.
                let outcome = match passing.take() {
                    None => tokio::spawn(widening)
                        .await
                        .unwrap_or_else(|it| Err(ErrorKind::Internal.error(it.to_string()))),
                    Some(error) => Err(error),
                };
                passing = outcome.clone().err().filter(|it| !is_refusal(it));
                self.record(&table, names, outcome);
            }
        }
    }

    async fn make(
        &mut self,
        mut session: Session,
        table: &str,
        statements: Vec<String>,
    ) -> Result<()> {
        for sql in statements {
            // One more try allows for a drop in between.
            if self.made.get(&sql) == Some(&2) {
                let message =
                    format!("another object has the name that \"{table}\" or its column needs");
                return Err(ErrorKind::WrongObjectType
                    .error(message)
                    .with_hint("Send other names."));
            }
            Box::pin(run(&mut session, &sql)).await?;
            *self.made.entry(sql).or_default() += 1;
        }
        Ok(())
    }

    fn record(&mut self, table: &str, columns: Vec<String>, outcome: Result<()>) {
        if let Some(error) = outcome.err().filter(|it| !is_race(it)) {
            self.failures.entry(table.into()).or_default().push(Failure { columns, error });
        }
    }
}

async fn run(session: &mut Session, sql: &str) -> Result<()> {
    let statement = Statement::parse_all(sql)?.remove(0);
    session.execute(&statement, &[], &[], Instant::now()).await.map(drop)
}

/// The hint for a user who may not make a table, or add columns to it.
fn ask_an_admin(table: &str, is_new: bool, columns: &[Given]) -> String {
    let mut alone = Wanted::new(is_new);
    alone.add(columns);
    let statements = alone.statements(table, &alone.names()).join("; ");
    let right = if is_new { "CREATE on schema public" } else { "EXTEND on the table" };
    format!("Ask an admin to GRANT {right}, or to run: {statements}")
}
