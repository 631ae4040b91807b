//! What SQL says of a table, beyond what its replicas store.
//!
//! Replicas know one kind of table: a time, tags and values, of a few types, in columns that only grow in number.
//! A declaration lays everything else over that. A table without a time in its key gets one that no
//! client sees, another type is [stored](SqlType::stored) as an integer or as its text, and a column that is
//! renamed or dropped stays as it was. A view is a table that stores nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::table::MAX_WINDOW;
use crate::{
    Column, ColumnType, DateOrder, ErrorKind, OnDuplicate, Result, Table, TableDefinition,
    cut_name, find_named,
};

/// The schema of a connection's temporary tables.
pub const TEMPORARY: &str = "pg_temp";
/// The default of a tag that is added, which is what earlier rows have in it.
pub const EMPTY_TEXT: &str = "''";
const PUBLIC: &str = "public";
/// The hidden columns: the time of an ordinary table, and the tag of one that has no key.
const ROW: &str = "trefoil_row";
const WRITER: &str = "trefoil_writer";

/// The default declares nothing: the table is in `public`, and is just what is stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Declaration {
    /// Its schema, unless that is `public`. The table's name then begins with this and a dot.
    pub schema: Option<String>,
    /// What kind of table it is.
    pub kind: TableKind,
    /// If its rows are those of a query.
    pub materialized: Option<crate::Materialized>,
    /// The columns that are not just what is stored, by their positions. `None` hides one.
    pub columns: BTreeMap<usize, Option<Declared>>,
    /// From `COMMENT ON`.
    pub comment: Option<String>,
    /// Its grants and row policies.
    pub rights: Arc<crate::Rights>,
    /// What `CONSTRAINT` called its primary key. It never changes.
    pub key_name: Option<String>,
    /// What the catalog has noted. No snapshot's answer depends on it.
    pub notes: ColumnNotes,
    /// What a plain write does to a stored reading.
    #[serde(default)]
    pub on_duplicate: OnDuplicate,
    /// The `numeric` columns that `CREATE TABLE AS` has made of quotients or the like, whose last digits nobody chose.
    #[serde(default)]
    pub rounded: BTreeSet<usize>,
}

/// What the rest of a declaration cannot tell of columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnNotes {
    /// Hidden columns that were dropped. Any other may be one that an open transaction has added.
    pub dropped: BTreeSet<usize>,
    /// Only format 17 goes by this: for a continuous aggregate, the name and the type that each column which it uses last had, by its position in the raw table.
    pub read: BTreeMap<usize, (String, SqlType)>,
}

/// What tells a table's rows apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableKind {
    /// Its key has a time, or it has a time and [no key](Table::has_no_key).
    #[default]
    Readings,
    /// Its key has none. Every row is stored at the time 0.
    Keyed,
    /// It has no key. Each row is stored under a tag that names its writer, at a time that the writer counts up.
    Keyless,
    /// It has no rows of its own.
    View(View),
}

/// A stored query. It keeps what its names and literals meant when it was made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct View {
    /// As it was written.
    pub text: String,
    /// The tables and views that it names.
    pub sources: Vec<ViewSource>,
    /// The zone in which its literals are read.
    pub zone: String,
    /// How its dates are read.
    pub date_order: DateOrder,
    /// Whether it was made before format 17, and so keeps the `time_bucket` of then.
    pub has_old_buckets: bool,
}

/// A table or a view, as the text of a view knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSource {
    /// The schema that the text gives, if any, and the name.
    pub written: (Option<String>, String),
    /// Its [name](Table::name) now, which is empty while it is in the trash or gone.
    pub table: String,
    /// The position and the name of each column that it had.
    pub columns: Vec<(usize, String)>,
    /// The positions of those that the text may use.
    pub used: Vec<usize>,
    /// The stored columns that it had.
    pub stored: Vec<Column>,
}

/// A column as SQL sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declared {
    /// Its name.
    pub name: String,
    /// Its type.
    pub ty: SqlType,
    /// Whether it refuses nulls although it is not in the key.
    pub not_null: bool,
    /// The expression that gives its value if a write leaves it out.
    pub default: Option<String>,
    /// From `COMMENT ON`.
    pub comment: Option<String>,
    /// If it has replaced a column of another type, the position by which it is ordered among the table's columns.
    #[serde(default, deserialize_with = "crate::format::since_18")]
    pub place: Option<usize>,
}

/// One of PostgreSQL's types.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlType {
    /// Its short name, such as `int4` or `text[]`.
    pub name: String,
    /// The numbers in its brackets, as in `numeric(10, 2)`.
    pub modifiers: Vec<i32>,
}

/// The types that replicas know.
const NATIVE: [(&str, ColumnType); 8] = [
    ("timestamptz", ColumnType::Timestamp),
    ("text", ColumnType::Text),
    ("int2", ColumnType::Int16),
    ("int4", ColumnType::Int32),
    ("int8", ColumnType::Int64),
    ("float4", ColumnType::Float32),
    ("float8", ColumnType::Float64),
    ("bool", ColumnType::Boolean),
];

impl SqlType {
    /// The type with this short name, without modifiers.
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), modifiers: Vec::new() }
    }

    /// How a value of this type is stored, unless it is the table's time.
    pub fn stored(&self) -> ColumnType {
        match &*self.name {
            "timestamptz" | "timestamp" | "time" => ColumnType::Int64,
            "date" => ColumnType::Int32,
            name => NATIVE.iter().find(|it| it.0 == name).map_or(ColumnType::Text, |it| it.1),
        }
    }

    /// The same for a tag. `None` if equal values of it could be stored differently, as 1.0 and 1.00 would.
    fn stored_in_key(&self) -> Option<ColumnType> {
        match &*self.name {
            "bool" => Some(ColumnType::Text),
            "numeric" if self.modifiers.is_empty() => None,
            "float4" | "float8" | "interval" => None,
            name => (!name.ends_with("[]")).then(|| self.stored()),
        }
    }

    /// Whether its values are just those of a type that replicas know.
    pub fn is(&self, stored: ColumnType) -> bool {
        let name = if self.name == "varchar" { "text" } else { &self.name };
        self.modifiers.is_empty() && name == stored.short_name()
    }
}

impl ColumnType {
    /// Its name as a [`SqlType`].
    pub fn short_name(self) -> &'static str {
        NATIVE.iter().find(|it| it.1 == self).expect("every type is listed").0
    }
}

impl fmt::Display for SqlType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let modifiers = Vec::from_iter(self.modifiers.iter().map(i32::to_string));
        match modifiers.is_empty() {
            true => f.write_str(&self.name),
            false => write!(f, "{}({})", self.name, modifiers.join(",")),
        }
    }
}

impl Declared {
    /// A column that takes nulls, and has no default.
    pub fn new(name: impl Into<String>, ty: SqlType) -> Self {
        Self { name: name.into(), ty, not_null: false, default: None, comment: None, place: None }
    }

    fn as_stored(column: &Column) -> Self {
        Self::new(&column.name, SqlType::named(column.ty.short_name()))
    }
}

/// The name by which the server's own queries can select a stored column of a key, even a hidden one.
/// No column that SQL sees has it.
pub fn stored_name(table: &Table, column: usize) -> String {
    let shown = |at| match table.declaration.columns.get(&at) {
        Some(declared) => declared.as_ref().map(|it| &it.name),
        None => Some(&table.columns[at].name),
    };
    let mut name = format!("stored column {column}");
    while (0..table.columns.len()).any(|at| shown(at) == Some(&name)) {
        name.push('_');
    }
    name
}

/// The [name](Table::name) of a table in a schema.
pub fn full_name(schema: &str, name: &str) -> String {
    if schema == PUBLIC { name.into() } else { format!("{schema}.{name}") }
}

impl TableDefinition {
    /// Gives a definition without a key these columns, of which one is the time of its readings. Its rows may repeat.
    pub fn with_declared_and_time(mut self, columns: Vec<Declared>, time: &str) -> Result<Self> {
        self.primary_key = vec![time.into()];
        self.on_duplicate = Some(OnDuplicate::Replace);
        let mut stored = self.with_declared(columns)?;
        stored.hide_in_key(WRITER, ColumnType::Int64);
        if stored.layouts.is_empty() {
            stored.layouts = vec![(format!("by_{}", cut_name(time)), vec![time.into()])];
        }
        Ok(stored)
    }

    /// Gives a definition that has its key the columns that store these.
    pub fn with_declared(mut self, columns: Vec<Declared>) -> Result<Self> {
        let position = |name: &String| columns.iter().position(|it| it.name == cut_name(name));
        let key = Vec::from_iter(self.primary_key.iter().filter_map(position));
        let time = key.iter().copied().find(|&at| columns[at].ty.name == "timestamptz");
        for (at, mut column) in columns.into_iter().enumerate() {
            let ty = match key.contains(&at) {
                true if Some(at) == time => ColumnType::Timestamp,
                true => column.ty.stored_in_key().ok_or_else(|| cannot_be_in_a_key(&column))?,
                false => column.ty.stored(),
            };
            column.not_null &= !key.contains(&at);
            let stored = self.columns.push_mut(Column { name: column.name.clone(), ty });
            self.declaration.declare(at, Some(stored), column);
        }
        if time.is_some() {
            // Whoever sets an option of such tables has read what they are.
            let usual = if self.has_options() { OnDuplicate::Replace } else { OnDuplicate::Match };
            self.declaration.on_duplicate = self.on_duplicate.unwrap_or(usual);
            return Ok(self);
        }
        if self.time_window.or(self.retention).or(self.max_ahead).is_some()
            || self.on_duplicate.is_some()
        {
            return Err(needs_a_time());
        }
        let is_own = |name: &str| name == ROW || name == WRITER && self.primary_key.is_empty();
        if let Some(Column { name, .. }) = self.columns.iter().find(|it| is_own(&it.name)) {
            let message = format!("a column called \"{name}\" is not supported in this table");
            return Err(ErrorKind::Unsupported.error(message).with_hint("Give it another name."));
        }
        self.declaration.kind = TableKind::Keyed;
        if self.primary_key.is_empty() {
            self.declaration.kind = TableKind::Keyless;
            self.hide_in_key(WRITER, ColumnType::Int64);
        }
        self.hide_in_key(ROW, ColumnType::Timestamp);
        Ok(Self { time_window: Some(MAX_WINDOW), ..self })
    }

    fn has_options(&self) -> bool {
        let lengths = [self.time_window, self.retention, self.trash_retention, self.max_ahead];
        let lists =
            [self.layouts.len(), self.grains.len(), self.shard_by.len(), self.split_by.len()];
        self.shards.is_some() || lengths != [None; 4] || lists != [0; 4]
    }

    /// Makes it the definition of a view.
    pub fn with_view(mut self, view: View, columns: Vec<Declared>) -> Self {
        self.hide_in_key(ROW, ColumnType::Timestamp);
        self.declaration.kind = TableKind::View(view);
        self.declaration.columns.extend((1..).zip(columns.into_iter().map(Some)));
        self
    }

    fn hide_in_key(&mut self, name: &str, ty: ColumnType) {
        self.declaration.columns.insert(self.columns.len(), None);
        self.columns.push(Column { name: name.into(), ty });
        self.primary_key.push(name.into());
    }
}

fn cannot_be_in_a_key(Declared { name, ty, .. }: &Declared) -> crate::Error {
    ErrorKind::Unsupported
        .error(format!("column \"{name}\" of type {ty} is not supported in a primary key"))
        .with_hint("Use an integer, a text, a date or a time, or a numeric with a scale.")
}

pub(crate) fn needs_a_time() -> crate::Error {
    ErrorKind::InvalidTableDefinition.error(
        "time_window, retention, max_ahead and on_duplicate need a timestamptz in the primary key",
    )
}

impl Declaration {
    pub(crate) fn hidden_columns(&self) -> usize {
        self.columns.values().filter(|it| it.is_none()).count()
    }

    /// Shows the column at a position as this.
    pub(crate) fn declare(&mut self, at: usize, stored: Option<&Column>, column: Declared) {
        match stored.is_some_and(|it| Declared::as_stored(it) == column) {
            true => self.columns.remove(&at),
            false => self.columns.insert(at, Some(column)),
        };
    }
}

impl Table {
    /// The schema that it is in.
    pub fn schema(&self) -> &str {
        self.split_name().0
    }

    /// Its name within its schema.
    pub fn own_name(&self) -> &str {
        self.split_name().1
    }

    /// A table that is restored under a name without its schema is in `public`.
    fn split_name(&self) -> (&str, &str) {
        let schema = self.declaration.schema.as_deref();
        let split = |schema| Some((schema, self.name.strip_prefix(schema)?.strip_prefix('.')?));
        schema.and_then(split).unwrap_or((PUBLIC, &self.name))
    }

    /// The same table under another name.
    pub fn moved(&self, schema: &str, name: &str) -> Self {
        let mut moved = Self { name: full_name(schema, name), ..self.clone() };
        Arc::make_mut(&mut moved.declaration).schema = (schema != PUBLIC).then(|| schema.into());
        moved
    }

    /// Its query, if it is a view.
    pub fn view(&self) -> Option<&View> {
        if let TableKind::View(view) = &self.declaration.kind { Some(view) } else { None }
    }

    /// What SQL calls such a thing.
    pub fn noun(&self) -> &'static str {
        match self.view() {
            Some(_) => "view",
            None if self.materialized().is_some() => "materialized view",
            None => "table",
        }
    }

    /// Whether it is a view that names the table which has this name.
    pub fn reads(&self, table: &str) -> bool {
        self.query().is_some_and(|view| view.sources.iter().any(|it| it.table == table))
    }

    /// Whether it is a view that may use this column of that table.
    pub fn may_use(&self, table: &str, column: usize) -> bool {
        let mut sources = self.query().into_iter().flat_map(|it| &it.sources);
        sources.any(|it| it.table == table && it.used.contains(&column))
    }

    /// The column at a position, unless SQL does not see it.
    pub fn declared_at(&self, at: usize) -> Option<Declared> {
        match self.declaration.columns.get(&at) {
            Some(column) => column.clone(),
            None => self.columns.get(at).map(Declared::as_stored),
        }
    }

    /// The columns that SQL sees, in its order, each with its position.
    pub fn declared(&self) -> Vec<(usize, Declared)> {
        let end = self.declaration.columns.keys().last().map_or(0, |last| last + 1);
        let all = 0..end.max(self.columns.len());
        let mut columns = Vec::from_iter(all.filter_map(|at| Some((at, self.declared_at(at)?))));
        columns.sort_by_key(|(at, column)| column.place.unwrap_or(*at));
        columns
    }

    /// The positions of those alone.
    pub fn shown_columns(&self) -> Vec<usize> {
        let mut shown = Vec::from_iter((0..self.columns.len()).filter(|&at| !self.hides(at)));
        shown.sort_by_key(|at| {
            let declared = self.declaration.columns.get(at).and_then(Option::as_ref);
            declared.and_then(|it| it.place).unwrap_or(*at)
        });
        shown
    }

    /// The position of the column that a client means by a name.
    pub fn declared_named(&self, name: &str) -> Result<usize> {
        let columns = self.declared();
        find_named(columns.iter().map(|(at, it)| (&*it.name, *at)), name).ok_or_else(|| {
            ErrorKind::UndefinedColumn.error(format!(
                "column \"{name}\" of {} \"{}\" does not exist",
                self.noun(),
                self.name
            ))
        })
    }

    /// Whether SQL does not see the column at this position.
    pub fn hides(&self, at: usize) -> bool {
        matches!(self.declaration.columns.get(&at), Some(None))
    }

    /// The type of a column, if values of it are not stored as they are.
    pub fn converted(&self, at: usize) -> Option<&SqlType> {
        let ty = &self.declaration.columns.get(&at)?.as_ref()?.ty;
        (!ty.is(self.columns.get(at)?.ty)).then_some(ty)
    }

    /// The columns of the primary key that SQL sees, with the time first.
    pub fn key(&self) -> Vec<usize> {
        let key = [self.time].into_iter().chain(self.tags_in_key_order());
        key.filter(|&at| !self.hides(at) && !self.has_no_key()).collect()
    }

    /// Whether its rows may repeat, since a hidden tag that their writer chooses tells them apart.
    pub fn has_no_key(&self) -> bool {
        self.tags.iter().any(|&at| self.columns[at].ty == ColumnType::Int64 && self.hides(at))
    }

    /// Whether rows are stored just as clients write them, under the same names.
    pub fn is_plain(&self) -> bool {
        self.declaration.columns.iter().all(|(&at, column)| match (column, self.columns.get(at)) {
            (Some(it), Some(stored)) => {
                let has_rule = it.not_null || it.default.is_some() || it.place.is_some();
                it.name == stored.name && it.ty.is(stored.ty) && !has_rule
            }
            (column, stored) => column.is_none() && stored.is_none(),
        })
    }

    /// The table in which each stored column has the name that clients write. Hidden ones have none.
    pub fn as_written(self: Arc<Self>) -> Arc<Self> {
        if self.is_plain() {
            return self;
        }
        let mut table = Arc::unwrap_or_clone(self);
        for (&at, declared) in table.declaration.columns.range(..table.columns.len()) {
            table.columns[at].name = declared.as_ref().map_or("", |it| &it.name).into();
        }
        table.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(types: &[&str], key: &[usize]) -> Result<Table> {
        let column =
            |(at, ty): (usize, &&str)| Declared::new(format!("c{at}"), SqlType::named(*ty));
        let primary_key = key.iter().map(|at| format!("c{at}")).collect();
        let definition = TableDefinition { name: "t".into(), primary_key, ..Default::default() };
        Table::new(definition.with_declared(types.iter().enumerate().map(column).collect())?)
    }

    #[test]
    fn every_key_is_stored_as_a_time_and_tags() {
        let types = ["timestamptz", "date", "timestamptz", "float8"];
        for (key, kind, time, tags) in [
            (&[2, 0][..], TableKind::Readings, 2, &[0][..]),
            (&[1], TableKind::Keyed, 4, &[1]),
            (&[], TableKind::Keyless, 5, &[4]),
        ] {
            let table = table(&types, key).unwrap();
            assert_eq!((&table.declaration.kind, table.time, &*table.tags), (&kind, time, tags));
            assert_eq!((table.declared().len(), &*table.key()), (types.len(), key));
        }
        assert_eq!(table(&types, &[3]).unwrap_err().kind, ErrorKind::Unsupported);
    }

    #[test]
    fn a_table_of_native_types_declares_no_column() {
        let table = table(&["timestamptz", "text", "float8"], &[0, 1]).unwrap();
        let expected = Declaration { on_duplicate: OnDuplicate::Match, ..Default::default() };
        assert_eq!(*table.declaration, expected);
    }

    #[test]
    fn a_varchar_without_a_length_is_written_as_a_text_is() {
        let table = table(&["timestamptz", "varchar", "varchar"], &[0, 1]).unwrap();
        assert!(table.is_plain() && table.converted(1).is_none());
        assert_eq!(table.declared_at(2).unwrap().ty.name, "varchar");
    }
}
