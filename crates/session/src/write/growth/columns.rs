//! The columns that a request's lines lack in one table, and the statements that make them.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_model::{ColumnType, ErrorKind, Result};

use crate::write::builder::in_column;
use crate::write::line_protocol::Value;

/// A statement that adds so many fits in the audit log, whatever their names.
const ADDED_AT_ONCE: usize = 128;

/// A tag or a field of a line.
pub(super) struct Given<'a> {
    pub name: &'a str,
    pub value: &'a Value<'a>,
    pub is_tag: bool,
}

#[derive(Default)]
pub(super) struct Wanted {
    /// Whether the table itself is lacking.
    pub is_new: bool,
    lines: usize,
    columns: BTreeMap<String, Column>,
}

struct Column {
    /// Its place in the order in which they came, and the number of the first line that has it.
    place: usize,
    first_line: usize,
    /// None for a tag.
    ty: Option<ColumnType>,
    /// Whether a line has an integer for it that a double would round.
    has_long_integer: bool,
    lines: usize,
}

impl Wanted {
    pub fn new(is_new: bool) -> Self {
        Self { is_new, ..Self::default() }
    }

    /// How many columns it would have with those of another line.
    pub fn width_with(&self, line: &[Given]) -> usize {
        self.columns.len() + line.iter().filter(|it| !self.columns.contains_key(it.name)).count()
    }

    /// As if the lines came one by one, the first that has a column decides its type. Only a fraction widens that.
    fn type_with(&self, given: &Given) -> Option<ColumnType> {
        let own = (!given.is_tag).then_some(match given.value {
            Value::Text(_) => ColumnType::Text,
            Value::Integer(_) => ColumnType::Int64,
            Value::Number(_) => ColumnType::Float64,
            Value::Boolean(_) => ColumnType::Boolean,
        });
        match self.columns.get(given.name).map(|it| it.ty) {
            Some(Some(ColumnType::Int64)) if own == Some(ColumnType::Float64) => own,
            earlier => earlier.unwrap_or(own),
        }
    }

    /// Fails if the columns would not take these values of a line.
    pub fn check(&self, line: &[Given]) -> Result<()> {
        let mut seen = BTreeSet::from_iter(self.is_new.then_some("time"));
        for given in line {
            let outcome = match seen.insert(given.name) {
                true => given.value.as_field().check(self.type_with(given)),
                false => Err(ErrorKind::BadData.error("the line gives it twice")),
            };
            outcome.map_err(|error| in_column(error, given.name))?;
        }
        Ok(())
    }

    pub fn add(&mut self, line: &[Given]) {
        self.lines += 1;
        for given in line {
            let (place, first_line, ty) = (self.columns.len(), self.lines, self.type_with(given));
            let first = Column { place, first_line, ty, has_long_integer: false, lines: 0 };
            let column = self.columns.entry(given.name.into()).or_insert(first);
            let is_short = |it: i64| it.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS;
            column.has_long_integer |=
                matches!(given.value, Value::Integer(it) if !it.parse().is_ok_and(is_short));
            (column.ty, column.lines) = (ty, column.lines + 1);
        }
    }

    /// The names of all its columns, with the tags first.
    pub fn names(&self) -> Vec<&str> {
        let mut all = Vec::from_iter(&self.columns);
        all.sort_by_key(|(_, it)| (it.ty.is_some(), it.place));
        all.into_iter().map(|it| &**it.0).collect()
    }

    /// The same, in one list for each line that was the first to have some.
    pub fn names_by_line(&self) -> Vec<Vec<&str>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for name in self.names() {
            all.entry(self.columns[name].first_line).or_default().push(name);
        }
        all.into_values().collect()
    }

    /// The statements that give a table these of its columns.
    pub fn statements(&self, table: &str, names: &[&str]) -> Vec<String> {
        let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
        let defined = |name: &&str| {
            let column = &self.columns[*name];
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
        };
        if !self.is_new {
            let adding = |some: &[&str]| {
                let added = some.iter().map(|it| format!("ADD IF NOT EXISTS {}", defined(it)));
                format!("ALTER TABLE public.{} {}", quoted(table), Vec::from_iter(added).join(", "))
            };
            return names.chunks(ADDED_AT_ONCE).map(adding).collect();
        }
        let tags = names.iter().filter(|it| self.columns[**it].ty.is_none());
        vec![format!(
            "CREATE TABLE IF NOT EXISTS public.{} (time timestamptz, {}PRIMARY KEY (time{})) WITH (on_duplicate = 'replace')",
            quoted(table),
            String::from_iter(names.iter().map(|it| defined(it) + ", ")),
            String::from_iter(tags.map(|it| format!(", {}", quoted(it))))
        )]
    }
}

#[cfg(test)]
mod tests {
    use trefoil_sql::statement::Statement;

    use super::*;
    use crate::write::line_protocol::{Parser, Point};

    /// What these lines want of a table, and whether each is taken.
    fn wanted(is_new: bool, text: &str) -> (Wanted, Vec<bool>) {
        let (mut wanted, mut are_taken) = (Wanted::new(is_new), Vec::new());
        let (mut parser, mut point) = (Parser::new(text.as_bytes()), Point::default());
        while parser.next(&mut point, &|_| false).unwrap() {
            let line = Vec::from_iter(super::super::given(&point));
            are_taken.push(wanted.check(&line).map(|()| wanted.add(&line)).is_ok());
        }
        (wanted, are_taken)
    }

    #[test]
    fn a_line_that_would_be_refused_wants_no_column() {
        let long = format!("m,x={} y=1", "x".repeat(5000));
        for bad in [
            "m,kw=rated x=5",
            "m,x=a x=5",
            "m kw=t,x=5",
            "m site=t,x=5",
            "m x=\"\0\"",
            "m x=1e999",
            "m x=18446744073709551615u",
            "m time=1,x=5",
            &long,
        ] {
            let (wanted, are_taken) = wanted(true, &format!("m,site=a kw=1i\n{bad}\nm kw=1.5"));
            assert_eq!(are_taken, [true, false, true], "{bad}");
            let statement = &wanted.statements("m", &wanted.names())[0];
            assert!(
                statement.contains("\"site\" text DEFAULT '', \"kw\" double precision, PRIMARY")
            );
        }
    }

    #[test]
    fn the_audit_log_takes_every_statement() {
        let fields = (0..1599).map(|it| format!("{it:04}{}=1.5", "\"".repeat(59)));
        let (wanted, _) = wanted(false, &format!("m {}", Vec::from_iter(fields).join(",")));
        let statements = wanted.statements(&"\"".repeat(63), &wanted.names());
        assert_eq!(statements.concat().matches(" ADD ").count(), 1599);
        for sql in statements {
            assert_eq!(Statement::parse_all(&sql).unwrap()[0].check_can_be_recorded(), Ok(()));
        }
    }
}
