//! The objects that the catalog lists, each with its oid and its name.

use std::cell::OnceCell;
use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use trefoil_model::{
    Declared, ErrorKind, FIRST_USER, Holder, NAME_BYTES, Result, Role, TEMPORARY, Table, TableId,
    TableKind, View, cut_name,
};
use trefoil_scalar::Type;

use crate::Database;
use crate::contents::procedures::PROCEDURES;
use crate::eval::Column;
use crate::types::{self, Collation, Object, TypeName};

pub(crate) const PG_CATALOG: i64 = 11;
const PUBLIC: i64 = 2200;
const INFORMATION_SCHEMA: i64 = 13_000;
const SYSTEM: i64 = 14_000;
const SCHEMAS: [(i64, &str); 4] = [
    (PG_CATALOG, "pg_catalog"),
    (PUBLIC, "public"),
    (INFORMATION_SCHEMA, "information_schema"),
    (SYSTEM, "system"),
];
/// The first user, who is shown as the owner of all that has no other.
pub(crate) const OWNER: i64 = 10;
const FIRST_VIEW: i64 = 12_000;
/// Tools take the oids below this one for the system's own.
const FIRST_TABLE: i64 = 16_384;
pub(crate) const DATABASE_OID: i64 = 16_383;
/// Users' schemas have the oids from here on.
const FIRST_SCHEMA: i64 = 3 << 29;
/// Users have the oids from here on, which no table reaches.
const FIRST_OTHER_USER: i64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Table,
    View,
    Materialized,
    /// The index that stands for a table's primary key. Its oid follows its table's, and that of
    /// the constraint follows its own.
    Index,
}

/// One row of `pg_class`.
pub(crate) struct Relation {
    pub oid: i64,
    pub schema: i64,
    schema_name: String,
    pub name: String,
    pub kind: Kind,
    pub columns: Vec<Column>,
    /// For each column, whether it is never null.
    pub not_null: Vec<bool>,
    /// The same columns, if it is a user's table or view.
    pub declared: Vec<Declared>,
    /// The table that it is, or is the index of, if a user created that.
    pub table: Option<Arc<Table>>,
}

/// The relations of `pg_catalog` and `information_schema`.
pub(crate) static BUILT_IN: LazyLock<Vec<Relation>> = LazyLock::new(|| {
    let definitions = include_str!("relations.txt").split("\n\n").skip(1);
    let parse = |(text, oid)| Relation::parse(text, oid).expect("relations.txt is well formed");
    definitions.zip(FIRST_VIEW..).map(parse).collect()
});

impl Relation {
    fn parse(definition: &str, oid_if_view: i64) -> Option<Self> {
        let (head, body) = definition.split_once(':')?;
        let (schema, head) = head.split_once('.')?;
        let (name, oid, kind) = match head.split_once(' ') {
            Some((name, oid)) => (name, oid.parse().ok()?, Kind::Table),
            None => (head, oid_if_view, Kind::View),
        };
        let column = |text: &str| {
            let (name, ty) = text.trim().split_once(' ')?;
            let mut column = Column::new(name, TypeName::parse(ty.trim_end_matches('!'))?.ty());
            // The other views get their texts from functions.
            if column.ty.collation_oid() != 0
                && (kind == Kind::Table || schema == "information_schema")
            {
                column.ty.collation = Collation::C;
            }
            Some((column, ty.ends_with('!')))
        };
        let (columns, not_null) = body.split(',').map(column).collect::<Option<_>>()?;
        Some(Self { not_null, ..Self::new(oid, schema, name, kind, columns) })
    }

    fn new(oid: i64, schema: &str, name: &str, kind: Kind, columns: Vec<Column>) -> Self {
        Self {
            oid,
            schema: schema_oid(schema),
            schema_name: schema.into(),
            name: name.into(),
            kind,
            not_null: vec![false; columns.len()],
            columns,
            declared: Vec::new(),
            table: None,
        }
    }

    /// A user's table or view, and its index if it has a key.
    fn of_table(id: TableId, table: &Arc<Table>) -> impl Iterator<Item = Self> {
        let relation = |offset, name: &str, kind, columns: &[Declared]| {
            let column = |it: &Declared| {
                Column::new(&it.name, Type::named(&it.ty.name).unwrap_or(Type::Text))
            };
            let (oid, columns) =
                (FIRST_TABLE + 3 * id.0 as i64 + offset, columns.iter().map(column));
            let table = table.clone();
            let bare = Self::new(oid, table.schema(), name, kind, columns.collect());
            Self { table: Some(table), ..bare }
        };
        let (key, (positions, declared)): (_, (Vec<_>, Vec<_>)) =
            (table.key(), table.declared().into_iter().unzip());
        let (kind, key) = match table.view() {
            Some(_) => (Kind::View, key),
            None if table.materialized().is_some() => (Kind::Materialized, Vec::new()),
            None => (Kind::Table, key),
        };
        let not_null =
            positions.iter().zip(&declared).map(|(at, it)| it.not_null || key.contains(at));
        let (not_null, own) = (not_null.collect(), relation(0, table.own_name(), kind, &declared));
        let key = Vec::from_iter(key.iter().filter_map(|&at| table.declared_at(at)));
        let index = (!key.is_empty()).then(|| relation(1, &table.key_name(), Kind::Index, &key));
        [Self { not_null, declared, ..own }].into_iter().chain(index)
    }

    pub fn schema_name(&self) -> &str {
        &self.schema_name
    }

    /// Its query, if it is a user's view.
    pub fn view(&self) -> Option<&View> {
        self.table.as_ref()?.query()
    }

    /// False for a materialized view that is `WITH NO DATA`.
    pub fn is_populated(&self) -> bool {
        self.table.iter().filter_map(|it| it.materialized()).all(|it| it.is_populated)
    }

    /// Whether it is a user's table.
    pub fn takes_rows(&self) -> bool {
        self.kind == Kind::Table && self.table.is_some()
    }

    pub fn has_row_security(&self) -> bool {
        self.kind == Kind::Table
            && self.table.as_ref().is_some_and(|it| it.declaration.rights.has_row_security)
    }

    pub fn has_key(&self) -> bool {
        self.kind == Kind::Table && self.table.as_ref().is_some_and(|it| !it.key().is_empty())
    }

    pub fn is_temporary(&self) -> bool {
        self.schema_name == TEMPORARY
    }

    /// The comment on the column with this number, or with 0 on itself.
    pub fn comment(&self, number: i64) -> Option<&str> {
        match usize::try_from(number).ok()?.checked_sub(1) {
            Some(at) => self.declared.get(at)?.comment.as_deref(),
            None => self
                .table
                .as_ref()
                .filter(|_| self.kind != Kind::Index)?
                .declaration
                .comment
                .as_deref(),
        }
    }

    /// The names of its columns, as they are written in SQL.
    pub fn column_list(&self) -> String {
        let names: Vec<_> = self.columns.iter().map(|column| quote(&column.name)).collect();
        names.join(", ")
    }

    /// The statement that would create this index in PostgreSQL.
    pub fn index_definition(&self, is_qualified: bool) -> Option<String> {
        let table = quote(self.table.as_ref().filter(|_| self.kind == Kind::Index)?.own_name());
        let schema = if is_qualified { quote(&self.schema_name) + "." } else { String::new() };
        let name = quote(&self.name);
        Some(format!(
            "CREATE UNIQUE INDEX {name} ON {schema}{table} USING btree ({})",
            self.column_list()
        ))
    }

    /// A table's options, each as `name=value` and as `CREATE TABLE` would take it.
    pub fn options(&self) -> Option<Vec<String>> {
        let table = self
            .table
            .as_ref()
            .filter(|_| matches!(self.kind, Kind::Table | Kind::Materialized))?;
        let table =
            (table.declaration.kind == TableKind::Readings).then(|| table.clone().as_written())?;
        let names = |columns: &[usize]| {
            columns.iter().map(|&at| quote(&table.columns[at].name)).collect::<Vec<_>>().join(", ")
        };
        let layouts =
            table.layouts.iter().map(|it| format!("{} ({})", quote(&it.name), names(&it.order)));
        let options = [
            Some(format!("layouts={}", layouts.collect::<Vec<_>>().join(", "))),
            (!table.shard_by.is_empty()).then(|| format!("shard_by={}", names(&table.shard_by))),
            Some(format!("shards={}", table.shards)),
            Some(format!("time_window={}", duration(table.time_window))),
            table.retention.map(|retention| format!("retention={}", duration(retention))),
            table.max_ahead.map(|lead| format!("max_ahead={}", duration(lead))),
            // With any other option, a table replaces unless it is told otherwise.
            Some(table.declaration.on_duplicate)
                .filter(|&it| {
                    it != trefoil_model::OnDuplicate::Replace && table.materialized().is_none()
                })
                .map(|it| format!("on_duplicate={}", it.name())),
        ];
        Some(options.into_iter().flatten().collect())
    }
}

/// The numbers of the columns of a table's key. It keeps the order of its tags but not the place of the time
/// among them, which is shown first.
pub(crate) fn primary_key(table: &Table) -> Vec<usize> {
    let shown = table.shown_columns();
    let number = |at| 1 + shown.iter().position(|&it| it == at).expect("SQL sees all of its key");
    table.key().into_iter().map(number).collect()
}

/// In the largest unit that it is a whole number of.
fn duration(length: Duration) -> String {
    const UNITS: [(u128, &str); 4] = [
        (86_400_000_000, "day"),
        (3_600_000_000, "hour"),
        (60_000_000, "minute"),
        (1_000_000, "second"),
    ];
    let micros = length.as_micros();
    let unit = UNITS.into_iter().find(|(size, _)| micros.is_multiple_of(*size));
    let (size, unit) = unit.unwrap_or((1, "microsecond"));
    format!("{} {unit}{}", micros / size, if micros == size { "" } else { "s" })
}

pub(crate) fn schema_oid(name: &str) -> i64 {
    let of_user =
        || FIRST_SCHEMA + (BuildHasherDefault::<DefaultHasher>::new().hash_one(name) >> 35) as i64;
    SCHEMAS.iter().find(|it| it.1 == name).map_or_else(of_user, |it| it.0)
}

pub(crate) fn quote(name: &str) -> String {
    trefoil_scalar::quote_name(name)
}

/// The parts of a name such as `public."Readings"`, folded to lower case unless they are quoted.
pub(crate) fn name_parts(written: &str) -> Vec<String> {
    let (mut parts, mut is_quoted) = (vec![String::new()], false);
    let mut characters = written.chars().peekable();
    while let Some(character) = characters.next() {
        let part = parts.last_mut().expect("there is always one");
        match character {
            '"' if is_quoted && characters.next_if_eq(&'"').is_some() => part.push('"'),
            '"' => is_quoted = !is_quoted,
            _ if is_quoted => part.push(character),
            '.' => parts.push(String::new()),
            _ if character.is_whitespace() => {}
            _ => part.push(character.to_ascii_lowercase()),
        }
    }
    parts
}

/// Cuts the long names that tables of format 12 can have, but for those that could not then be told apart.
fn cut_long_names(tables: &mut [(TableId, Arc<Table>)]) {
    fn cuts<'a>(names: impl Iterator<Item = &'a str> + Clone) -> Vec<(usize, usize)> {
        let is_alone =
            |name| names.clone().filter(|it| cut_name(it) == cut_name(name)).count() == 1;
        let long = names.clone().enumerate().filter(|it| it.1.len() > NAME_BYTES && is_alone(it.1));
        long.map(|(at, name)| (at, cut_name(name).len())).collect()
    }
    for (at, length) in cuts(tables.iter().map(|it| it.1.own_name())) {
        Arc::make_mut(&mut tables[at].1).name.truncate(length);
    }
    for (_, table) in tables {
        for (at, length) in cuts(table.columns.iter().map(|it| &*it.name)) {
            Arc::make_mut(table).columns[at].name.truncate(length);
        }
    }
}

/// Everything that one query can see.
pub(crate) struct Catalog {
    pub database: Database,
    /// The relations that are not [`BUILT_IN`], in the order of their oids.
    own: Vec<Relation>,
    /// Their names, and their columns', that are longer than [`NAME_BYTES`].
    long_names: OnceCell<HashSet<String>>,
}

impl Catalog {
    pub fn new(mut database: Database) -> Self {
        cut_long_names(&mut database.tables);
        let system =
            database.system_tables.iter().zip(SYSTEM + 1..).map(|((name, schema), oid)| {
                let column = |field: &Arc<arrow::datatypes::Field>| {
                    Column::new(field.name(), Type::of(field.data_type()).unwrap_or(Type::Text))
                };
                Relation::new(
                    oid,
                    "system",
                    name,
                    Kind::View,
                    schema.fields().iter().map(column).collect(),
                )
            });
        let tables = database.tables.iter().flat_map(|(id, table)| Relation::of_table(*id, table));
        let mut own: Vec<_> = system.chain(tables).collect();
        own.sort_by_key(|relation| relation.oid);
        Self { database, own, long_names: OnceCell::new() }
    }

    /// A text as a `name`. It is cut as in PostgreSQL, unless it is one of the few that are
    /// [listed whole](cut_long_names).
    pub fn as_name<'a>(&self, text: &'a str) -> &'a str {
        let long_names = || {
            let columns = self.own.iter().flat_map(|it| &it.columns).map(|it| &it.name);
            let names = self.own.iter().map(|it| &it.name).chain(columns);
            names.filter(|name| name.len() > NAME_BYTES).map(|name| name.to_string()).collect()
        };
        if text.len() <= NAME_BYTES || self.long_names.get_or_init(long_names).contains(text) {
            return text;
        }
        cut_name(text)
    }

    pub fn relations(&self) -> impl Iterator<Item = &Relation> + Clone {
        BUILT_IN.iter().chain(&self.own)
    }

    pub fn relation(&self, oid: i64) -> Option<&Relation> {
        match self.own.binary_search_by_key(&oid, |relation| relation.oid) {
            Ok(at) => Some(&self.own[at]),
            Err(_) => BUILT_IN.iter().find(|relation| relation.oid == oid),
        }
    }

    /// Whether a relation's name means it, without its schema's.
    pub fn is_visible(&self, relation: &Relation) -> bool {
        let has_one = |schema: &&str| {
            *schema == relation.schema_name()
                || self
                    .relations()
                    .any(|it| it.name == relation.name && it.schema_name() == *schema)
        };
        self.database.searched().into_iter().find(has_one) == Some(relation.schema_name())
    }

    /// The oid and the name of each schema.
    pub fn schemas(&self) -> impl Iterator<Item = (i64, &str)> {
        let temporary = self.database.conventions.search_path.has_temporary.then_some(TEMPORARY);
        let made = self.database.schemas.iter().map(String::as_str).chain(temporary);
        SCHEMAS.into_iter().chain(made.map(|name| (schema_oid(name), name)))
    }

    /// The users' tables and views.
    pub fn users_relations(&self) -> impl Iterator<Item = (&Relation, &Arc<Table>)> {
        let own = self.own.iter().filter(|relation| relation.kind != Kind::Index);
        own.filter_map(|relation| Some((relation, relation.table.as_ref()?)))
    }

    /// Each index, with its table.
    pub fn indexes(&self) -> impl Iterator<Item = (&Relation, &Arc<Table>)> {
        let indexes = self.own.iter().filter(|relation| relation.kind == Kind::Index);
        indexes.filter_map(|index| Some((index, index.table.as_ref()?)))
    }

    /// The oid and the name of each role, and then of each user.
    pub fn roles(&self) -> impl Iterator<Item = (i64, &str)> {
        let users = self.database.users.iter().zip(FIRST_OTHER_USER..);
        let users = users
            .map(|(user, oid)| (if user.name == FIRST_USER { OWNER } else { oid }, &*user.name));
        Role::ALL.into_iter().map(|role| (role_oid(role), role.name())).chain(users)
    }

    /// The oid of the object that this text names, as a cast to `regclass` or the like reads it.
    pub fn find(&self, object: Object, written: &str) -> Result<i64> {
        if let Ok(oid) = written.trim().parse::<u32>() {
            return Ok(oid.into());
        }
        let parts = name_parts(written);
        let (name, schema) = (parts.last().map_or("", String::as_str), parts.iter().rev().nth(1));
        let (found, noun) = match object {
            Object::Relation => {
                let listed = trefoil_model::find_named(
                    self.relations().map(|it| (&*it.name, &it.name)),
                    name,
                );
                let is_it = |it: &&Relation| {
                    Some(&it.name) == listed
                        && schema.map_or_else(
                            || self.is_visible(it),
                            |schema| schema == it.schema_name(),
                        )
                };
                // A table may have the name that another's index is shown with.
                let first = self.relations().filter(is_it).min_by_key(|it| it.kind == Kind::Index);
                (first.map(|it| it.oid), "relation")
            }
            Object::Type => {
                let pseudo = types::PSEUDO_TYPES.iter().find(|it| it.1 == name).map(|it| it.0);
                (TypeName::parse(written).map(|it| it.oid()).or(pseudo), "type")
            }
            Object::Function => {
                (PROCEDURES.iter().find(|it| it.name == name).map(|it| it.oid), "function")
            }
            Object::Schema => (self.schemas().find(|it| it.1 == name).map(|it| it.0), "schema"),
            Object::Role => (self.roles().find(|it| it.1 == name).map(|it| it.0), "role"),
        };
        let kind = match object {
            Object::Relation => ErrorKind::UndefinedTable,
            Object::Function => ErrorKind::UndefinedFunction,
            _ => ErrorKind::UndefinedObject,
        };
        found.ok_or_else(|| kind.error(format!("{noun} \"{}\" does not exist", parts.join("."))))
    }

    /// The text of a `regclass` or the like.
    pub fn name_of(&self, object: Object, oid: i64) -> String {
        let name = match object {
            _ if oid == 0 => Some("-".into()),
            Object::Relation => self.relation(oid).map(|it| match self.is_visible(it) {
                true => quote(&it.name),
                false => format!("{}.{}", quote(it.schema_name()), quote(&it.name)),
            }),
            Object::Type => types::format(oid),
            Object::Function => {
                PROCEDURES.iter().find(|it| it.oid == oid).map(|it| it.name.clone())
            }
            Object::Schema => self.schemas().find(|it| it.0 == oid).map(|it| quote(it.1)),
            Object::Role => self.roles().find(|it| it.0 == oid).map(|it| quote(it.1)),
        };
        name.unwrap_or_else(|| oid.to_string())
    }

    /// The user with a name, as rights know it.
    pub fn holder(&self, name: &str) -> Option<Holder<'_>> {
        let user = self.database.users.iter().find(|user| user.name == name)?;
        Some(Holder { name: &user.name, id: user.id, role: user.role, teams: &user.teams })
    }

    /// The oid and the name of a user. The first user stands for the admins, and for one who is gone.
    pub fn owner(&self, id: Option<trefoil_model::UserId>) -> (i64, &str) {
        let users = self.roles().skip(Role::ALL.len()).zip(&self.database.users);
        let found = id.and_then(|id| users.into_iter().find(|it| it.1.id == id));
        found.map_or((OWNER, FIRST_USER), |it| it.0)
    }

    /// The same for the owner of a relation.
    pub fn owner_of(&self, relation: &Relation) -> (i64, &str) {
        self.owner(relation.table.as_ref().and_then(|it| it.declaration.rights.owner))
    }

    /// The same for the owner of a schema.
    pub fn owner_of_schema(&self, name: &str) -> (i64, &str) {
        self.owner(self.database.schema_rights.get(name).and_then(|it| it.owner))
    }

    /// The strongest role that a user or a role has.
    pub fn strongest_role(&self, name: &str) -> Option<Role> {
        match self.database.users.iter().find(|user| user.name == name) {
            Some(user) => user.role,
            None => Role::ALL.into_iter().find(|role| role.name() == name),
        }
    }
}

pub(crate) fn role_oid(role: Role) -> i64 {
    6000 + role as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_folded_unless_it_is_quoted() {
        assert_eq!(name_parts(r#"Public . "A.""b""#), ["public", "A.\"b"]);
    }
}
