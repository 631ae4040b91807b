//! The functions that describe the catalog's objects and the connection, such as `format_type`.

use trefoil_model::{ErrorKind, Privilege, Result, Role};

use crate::catalog::{Catalog, Kind, name_parts, quote};
use crate::contents::procedures::{PROCEDURES, Procedure};
use crate::types::{self, Object, Ty, TypeName};
use crate::{DATABASE, Size, VERSION, Value};

pub(crate) type Body = fn(&[Value], &Catalog) -> Result<Value>;

/// A function, or several that do the same.
pub(crate) struct Function {
    /// Separated by spaces.
    names: &'static str,
    /// Their types, separated by spaces. One that may be left out ends in `?`.
    parameters: &'static str,
    result: &'static str,
    /// It is not called if the first argument is null.
    pub body: Body,
}

impl Function {
    /// The types of its parameters, if it takes this many.
    pub fn parameters(&self, count: usize) -> Option<Vec<Ty>> {
        let all: Vec<_> = self.parameters.split_whitespace().collect();
        let (given, left_out) = all.split_at_checked(count)?;
        left_out.iter().all(|ty| ty.ends_with('?')).then(|| given.iter().map(|it| ty(it)).collect())
    }

    pub fn result(&self) -> Ty {
        ty(self.result)
    }
}

fn ty(name: &str) -> Ty {
    TypeName::parse(name.trim_end_matches('?')).expect("signatures name known types").ty()
}

/// The function of this name.
pub(crate) fn named(name: &str) -> Option<&'static Function> {
    is_among(OF_THE_CATALOG, name).or_else(|| is_among(OF_ANY_QUERY, name))
}

/// Whether a query that calls this function has to be evaluated here.
pub(crate) fn needs_the_catalog(name: &str) -> bool {
    is_among(OF_THE_CATALOG, name).is_some()
}

fn is_among(functions: &'static [Function], name: &str) -> Option<&'static Function> {
    functions.iter().find(|function| function.names.split_whitespace().any(|it| it == name))
}

macro_rules! functions {
    ($($names:literal ($parameters:literal) -> $result:literal = $body:expr;)*) => {
        &[$(Function { names: $names, parameters: $parameters, result: $result, body: $body }),*]
    };
}

fn give(value: impl Into<Value>) -> Result<Value> {
    Ok(value.into())
}

/// Those that queries of other tables can call too.
static OF_ANY_QUERY: &[Function] = functions! {
    "version" ("") -> "text" = |_, _| give(VERSION);
    "current_database current_catalog" ("") -> "name" = |_, _| give(DATABASE);
    "current_schema" ("") -> "name" =
        |_, catalog| give(catalog.database.listed().first().copied());
    "session_user" ("") -> "name" = |_, catalog| give(&*catalog.database.session_user);
    "current_user current_role user" ("") -> "name" =
        |_, catalog| give(&*catalog.database.current_user);
    "now current_timestamp transaction_timestamp" ("") -> "timestamptz" =
        |_, catalog| give(catalog.database.now);
    "statement_timestamp" ("") -> "timestamptz" = |_, catalog| give(catalog.database.statement_time);
    // The session has put each call's result in the place of its arguments.
    "trefoil.current_setting trefoil.set_config" ("text") -> "text" = |given, _| give(given[0].text());
};

static OF_THE_CATALOG: &[Function] = functions! {
    "current_schemas" ("bool") -> "name[]" = |given, catalog| {
        let shown = if given[0].bool() { catalog.database.searched() } else { catalog.database.listed() };
        give(Vec::from_iter(shown.into_iter().map(Value::from)))
    };
    // The session has answered the calls whose argument is a constant.
    "current_setting" ("text") -> "text" = |given, catalog| {
        let (name, settings) = (given[0].text(), &catalog.database.settings);
        let missing = || ErrorKind::UndefinedObject.error(format!("there is no setting \"{name}\""));
        give(&*settings.iter().find(|it| it.0.eq_ignore_ascii_case(name)).ok_or_else(missing)?.1)
    };
    "getdatabaseencoding pg_client_encoding" ("") -> "name" = |_, _| give("UTF8");
    "pg_encoding_to_char" ("int4") -> "name" = |given, _| give(if given[0].int() == 6 { "UTF8" } else { "" });
    "pg_char_to_encoding" ("name") -> "int4" =
        |given, _| give(if given[0].text().eq_ignore_ascii_case("utf8") { 6i64 } else { -1 });
    "pg_is_in_recovery" ("") -> "bool" = |_, _| give(false);
    "pg_my_temp_schema" ("") -> "oid" =
        |_, catalog| give(catalog.schemas().find(|it| it.1 == trefoil_model::TEMPORARY).map_or(0, |it| it.0));
    "pg_backend_pid" ("") -> "int4" = |_, catalog| give(i64::from(catalog.database.pid));
    "pg_is_other_temp_schema" ("oid") -> "bool" = |_, _| give(false);
    "pg_relation_is_publishable" ("regclass") -> "bool" = |_, _| give(false);
    // Connection pools call this. No connection can have taken a lock.
    "pg_advisory_unlock_all" ("") -> "text" = |_, _| give("");

    "parse_ident" ("text") -> "text[]" =
        |given, _| give(name_parts(given[0].text()).into_iter().map(Value::from).collect::<Vec<_>>());
    "to_regclass" ("text") -> "regclass" = |given, catalog| find(Object::Relation, given, catalog);
    "to_regtype" ("text") -> "regtype" = |given, catalog| find(Object::Type, given, catalog);
    "to_regproc" ("text") -> "regproc" = |given, catalog| find(Object::Function, given, catalog);
    "to_regnamespace" ("text") -> "regnamespace" = |given, catalog| find(Object::Schema, given, catalog);
    "to_regrole" ("text") -> "regrole" = |given, catalog| find(Object::Role, given, catalog);
    "pg_get_userbyid" ("oid") -> "name" = |given, catalog| {
        let (oid, mut roles) = (given[0].int(), catalog.roles());
        give(roles.find(|it| it.0 == oid).map_or_else(|| format!("unknown (OID={oid})"), |it| it.1.into()))
    };
    "pg_table_is_visible" ("oid") -> "bool" =
        |given, catalog| give(catalog.relation(given[0].int()).map(|it| catalog.is_visible(it)));
    // All objects of these kinds are in pg_catalog.
    "pg_type_is_visible pg_function_is_visible pg_collation_is_visible pg_operator_is_visible
     pg_opclass_is_visible pg_opfamily_is_visible pg_conversion_is_visible pg_statistics_obj_is_visible
     pg_ts_config_is_visible pg_ts_dict_is_visible pg_ts_parser_is_visible pg_ts_template_is_visible"
        ("oid") -> "bool" = |_, _| give(true);

    "format_type" ("oid int4") -> "text" = |given, _| format_type(given[0].int(), &given[1]);
    "pg_get_indexdef" ("oid int4? bool?") -> "text" = |given, catalog| {
        let index = catalog.relation(given[0].int()).filter(|it| it.kind == Kind::Index);
        give(index.and_then(|index| match given.get(1).and_then(Value::non_null).map_or(0, Value::int) {
            0 => index.index_definition(given.get(2) != Some(&true.into())),
            number => {
                let column = index.columns.get(usize::try_from(number - 1).ok()?);
                Some(column.map_or(String::new(), |column| quote(&column.name)))
            }
        }))
    };
    "pg_get_constraintdef" ("oid bool?") -> "text" = |given, catalog| {
        let index = catalog.relation(given[0].int() - 1).filter(|it| it.kind == Kind::Index);
        give(index.map(|index| format!("PRIMARY KEY ({})", index.column_list())))
    };
    "pg_get_function_result" ("oid") -> "text" =
        |given, _| give(procedure(given).and_then(|it| types::format(it.result)));
    "pg_get_function_arguments pg_get_function_identity_arguments" ("oid") -> "text" = |given, _| {
        let names = |it: &Procedure| it.parameters.iter().filter_map(|&oid| types::format(oid)).collect();
        give(procedure(given).map(names).map(|names: Vec<_>| names.join(", ")))
    };

    "has_table_privilege" ("text text text?") -> "bool" =
        |given, catalog| has_table_privilege(given, (3, false), catalog);
    "has_any_column_privilege" ("text text text?") -> "bool" =
        |given, catalog| has_table_privilege(given, (3, true), catalog);
    "has_schema_privilege" ("text text text?") -> "bool" =
        |given, catalog| has_schema_privilege(given, false, catalog);
    "has_database_privilege" ("text text text?") -> "bool" =
        |given, catalog| has_schema_privilege(given, true, catalog);
    "has_function_privilege has_type_privilege has_tablespace_privilege has_sequence_privilege"
        ("text text text?") -> "bool" = |given, catalog| has_privilege(given, 3, catalog);
    "has_column_privilege" ("text text text text?") -> "bool" =
        |given, catalog| has_table_privilege(given, (4, true), catalog);
    "pg_has_role" ("text text text?") -> "bool" = |given, catalog| {
        let (Some(user), Some(role)) = (subject(given, 3, catalog)?, given[given.len() - 2].non_null())
        else {
            return Ok(Value::Null);
        };
        let (role, held) = (role_name(role, catalog)?, catalog.strongest_role(&user));
        let includes = |wanted: Role| wanted.name() == role && held >= Some(wanted);
        let team = catalog.holder(&role).map(|it| it.id);
        let is_member = catalog.holder(&user).is_some_and(|it| it.acts_for(team));
        give(user == role || is_member || held == Some(Role::Admin) || Role::ALL.into_iter().any(includes))
    };

    "obj_description" ("oid name?") -> "text" = |given, catalog| {
        let is_relation = given.get(1).is_none_or(|it| *it == "pg_class".into());
        give(catalog.relation(given[0].int()).filter(|_| is_relation).and_then(|it| it.comment(0)))
    };
    "col_description" ("oid int4") -> "text" = |given, catalog| {
        let relation = catalog.relation(given[0].int()).zip(given[1].non_null());
        give(relation.and_then(|(it, number)| it.comment(number.int())))
    };
    // Expressions and views are kept as they were written.
    "pg_get_expr" ("text oid bool?") -> "text" = |given, _| give(given[0].text());
    "pg_get_viewdef" ("regclass bool?") -> "text" =
        |given, catalog| give(catalog.relation(given[0].int()).and_then(|it| catalog.definition(it)));
    // There are no sequences, triggers or partitions to describe, and the built-in functions have no text.
    "shobj_description" ("oid name?") -> "text" = nothing;
    "pg_get_serial_sequence" ("text text") -> "text" = nothing;
    "pg_get_triggerdef pg_get_ruledef pg_get_partkeydef pg_get_partition_constraintdef pg_get_functiondef
     pg_get_function_sqlbody pg_get_statisticsobjdef pg_get_statisticsobjdef_columns"
        ("oid bool?") -> "text" = nothing;
    "pg_tablespace_location" ("oid") -> "text" = |_, _| give("");
    // A table's other two copies do the work of indexes.
    "pg_table_size pg_relation_size" ("regclass text?") -> "int8" =
        |given, catalog| size(given, catalog, |it| it.one_copy);
    "pg_indexes_size" ("regclass") -> "int8" = |given, catalog| size(given, catalog, |it| it.all_copies - it.one_copy);
    "pg_total_relation_size" ("regclass") -> "int8" = |given, catalog| size(given, catalog, |it| it.all_copies);
    "pg_database_size pg_tablespace_size" ("text") -> "int8" =
        |_, catalog| give(catalog.database.sizes.values().map(|it| it.all_copies).sum::<i64>());
    "pg_stat_get_numscans pg_stat_get_live_tuples" ("oid") -> "int8" = nothing;
    "pg_size_pretty" ("int8") -> "text" = |given, _| give(size_pretty(given[0].int()));
};

fn nothing(_: &[Value], _: &Catalog) -> Result<Value> {
    Ok(Value::Null)
}

fn size(given: &[Value], catalog: &Catalog, part: fn(&Size) -> i64) -> Result<Value> {
    give(catalog.relation(given[0].int()).map(|relation| {
        let table = relation.table.as_ref().filter(|_| relation.takes_rows());
        table.and_then(|it| catalog.database.sizes.get(&it.name)).map_or(0, part)
    }))
}

fn find(object: Object, given: &[Value], catalog: &Catalog) -> Result<Value> {
    give(catalog.find(object, given[0].text()).ok())
}

fn procedure(given: &[Value]) -> Option<&'static Procedure> {
    PROCEDURES.binary_search_by_key(&given[0].int(), |it| it.oid).ok().map(|at| &PROCEDURES[at])
}

fn format_type(oid: i64, modifier: &Value) -> Result<Value> {
    let name = types::format(oid).unwrap_or_else(|| if oid == 0 { "-" } else { "???" }.into());
    give(match modifier.non_null().map(Value::int) {
        Some(modifier @ 0..) => types::with_modifier(&name, modifier),
        _ => name,
    })
}

fn size_pretty(bytes: i64) -> String {
    const UNITS: [&str; 6] = ["bytes", "kB", "MB", "GB", "TB", "PB"];
    let scaled = |step: usize| (bytes as f64 / 1024f64.powi(step as i32)).round();
    let step =
        (0..UNITS.len() - 1).find(|&step| scaled(step).abs() < 10_240.0).unwrap_or(UNITS.len() - 1);
    format!("{} {}", scaled(step), UNITS[step])
}

/// The name of a role that is given by its name or by its oid.
fn role_name(given: &Value, catalog: &Catalog) -> Result<String> {
    let mut roles = catalog.roles();
    let found = roles.find(|(oid, name)| *name == given.text() || given.text().parse() == Ok(*oid));
    let missing =
        || ErrorKind::UndefinedObject.error(format!("role \"{}\" does not exist", given.text()));
    found.map(|(_, name)| name.to_owned()).ok_or_else(missing)
}

/// Whom a question is about: the first of a `full` list of arguments, or else the current user.
fn subject(given: &[Value], full: usize, catalog: &Catalog) -> Result<Option<String>> {
    match given {
        _ if given.iter().any(Value::is_null) => Ok(None),
        [user, ..] if given.len() == full => role_name(user, catalog).map(Some),
        _ => Ok(Some(catalog.database.current_user.clone())),
    }
}

/// The table comes after the user, if that is given.
fn has_table_privilege(
    given: &[Value],
    (full, by_columns): (usize, bool),
    catalog: &Catalog,
) -> Result<Value> {
    let Some(user) = subject(given, full, catalog)? else { return Ok(Value::Null) };
    let oid = catalog.find(Object::Relation, given[given.len() + 1 - full].text())?;
    let table = catalog.users_relations().find(|it| it.0.oid == oid).map(|it| it.1);
    let wanted = given[given.len() - 1].text().split(',');
    let mut wanted = wanted.filter_map(|it| Privilege::named(it.trim()));
    let allows = |(table, user): (&std::sync::Arc<trefoil_model::Table>, _)| {
        let (rights, column) = (&table.declaration.rights, given[given.len() - 2].text());
        let mut columns = (1..).zip(table.declared());
        let named =
            columns.find(|(number, it)| it.1.name == column || column.parse() == Ok(*number));
        let columns = Vec::from_iter((full == 4).then(|| named.map_or(usize::MAX, |it| it.1.0)));
        wanted.any(|it| {
            rights.allow(user, it) || by_columns && rights.allow_columns(user, it, &columns)
        })
    };
    match table.zip(catalog.holder(&user)).is_some_and(allows) {
        true => give(true),
        false => has_privilege(given, full, catalog),
    }
}

fn has_schema_privilege(given: &[Value], is_database: bool, catalog: &Catalog) -> Result<Value> {
    let Some(user) = subject(given, 3, catalog)? else { return Ok(Value::Null) };
    let named = given[given.len() - 2].text();
    let by_oid = catalog.schemas().find(|it| named.parse() == Ok(it.0)).map_or(named, |it| it.1);
    let name = if is_database { trefoil_model::WHOLE_DATABASE } else { by_oid };
    let (rights, mut wanted) =
        (catalog.database.schema_rights.get(name), given[given.len() - 1].text().split(','));
    let may_create =
        rights.zip(catalog.holder(&user)).is_some_and(|(it, user)| it.let_create(user));
    let is_implied = |it: &str| {
        ["create", "usage", "connect"].iter().any(|known| it.trim().eq_ignore_ascii_case(known))
    };
    if may_create && wanted.any(is_implied) { give(true) } else { has_privilege(given, 3, catalog) }
}

/// Roles apply to all objects alike, so the object is not looked at.
fn has_privilege(given: &[Value], full: usize, catalog: &Catalog) -> Result<Value> {
    let Some(user) = subject(given, full, catalog)? else { return Ok(Value::Null) };
    let needed = |privilege: &str| match &*privilege.trim().to_lowercase() {
        "select" | "usage" | "connect" | "execute" => Role::Reader,
        "insert" | "update" | "delete" | "truncate" => Role::Writer,
        _ => Role::Admin,
    };
    let (held, mut wanted) =
        (catalog.strongest_role(&user), given[given.len() - 1].text().split(','));
    give(wanted.any(|privilege| held >= Some(needed(privilege))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_signature_names_known_types() {
        for function in OF_THE_CATALOG.iter().chain(OF_ANY_QUERY) {
            assert!(function.parameters(function.parameters.split_whitespace().count()).is_some());
            assert!(!function.result().is_unknown());
        }
    }

    #[test]
    fn a_size_keeps_at_least_two_digits() {
        assert_eq!([10_239, 10_240, 11 << 20].map(size_pretty), ["10239 bytes", "10 kB", "11 MB"]);
    }
}
