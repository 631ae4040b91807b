//! `pg_catalog` and `information_schema`, and the queries that clients ask of them.
//!
//! Drivers and tools learn what tables there are by querying PostgreSQL's catalog, in SQL that uses
//! far corners of the language: correlated subqueries anywhere, `ARRAY(SELECT ...)`, functions that
//! return sets, recursion, and types such as `regclass`. A columnar planner cannot run much of that,
//! and need not, since the tables are tiny. So a query that reads only the catalog is evaluated here,
//! a row at a time. Its operators and ordinary functions are those of [`trefoil_scalar`].
//!
//! Everything is a pure function of a query and a [`Database`]. What is not understood is an error,
//! and no query is recognised by its text.

mod catalog;
mod contents;
mod database;
mod definition;
mod eval;
mod functions;
mod reach;
mod types;

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use sqlparser::ast::Query;
use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::{Type, to_array};

use catalog::Catalog;
pub use database::{Activity, Database, Size, User};
use eval::{Binder, Column, Env, Parameter, Plan};
pub use reach::{NEWER_RELATION, holds_names, is_catalog_relation, reads_only_the_catalog};

/// The name of the one database.
pub const DATABASE: &str = "trefoil";
/// What `version()` says. Drivers read the number after "PostgreSQL" to decide what they may send.
pub const VERSION: &str = concat!("PostgreSQL 16.0 (Trefoil ", env!("CARGO_PKG_VERSION"), ")");
/// The key in a column's metadata that holds the oid of its type, where Arrow's type does not say.
pub const TYPE_OID: &str = "postgres_type_oid";

type Value = trefoil_scalar::Value<'static>;

/// Checks a query, and returns the types of its parameters and its columns. `declared` holds the
/// types that the client gave.
pub fn describe(
    query: &Query,
    declared: &[Option<DataType>],
    database: Database,
) -> Result<(Vec<DataType>, SchemaRef)> {
    let parameters = declared.iter().map(|ty| Parameter::new(ty.as_ref(), None));
    let mut binder = Binder::new(Rc::new(Catalog::new(database)), parameters.collect(), true);
    let plan = binder.statement(query)?;
    let zone = &binder.catalog.database.zone;
    let arrow =
        |(at, ty): (usize, Type)| declared.get(at).cloned().flatten().unwrap_or(ty.arrow(zone));
    Ok((binder.parameter_types().enumerate().map(arrow).collect(), schema(&plan.columns, zone)))
}

/// Answers a query. Each of the `parameters` is an array of one value.
pub fn run(query: &Query, parameters: &[ArrayRef], database: Database) -> Result<RecordBatch> {
    let parameters = parameters
        .iter()
        .map(|array| Ok(Parameter::new(Some(array.data_type()), Value::all_of(array)?.pop())));
    let parameters = parameters.collect::<Result<_>>()?;
    let mut binder = Binder::new(Rc::new(Catalog::new(database)), parameters, false);
    let plan = binder.statement(query)?;
    collect(&plan, &binder.finish())
}

/// A whole relation for which [`is_catalog_relation`] holds, for a query that is planned as usual.
pub fn relation(schema: Option<&str>, name: &str, database: Database) -> Result<RecordBatch> {
    let mut binder = Binder::new(Rc::new(Catalog::new(database)), Vec::new(), false);
    let plan = binder.relation(schema, name)?;
    let mut plan = binder.for_client(plan)?;
    // A planner would keep an alias through expressions that make it untrue.
    plan.columns.iter_mut().for_each(|column| column.ty.alias = None);
    collect(&plan, &binder.finish())
}

fn schema(columns: &[Column], zone: &Arc<str>) -> SchemaRef {
    let field = |Column { name, ty }: &Column| {
        let named = ty.alias.map(|_| (TYPE_OID.to_owned(), ty.oid().to_string()));
        Field::new(name, ty.base.arrow(zone), true).with_metadata(HashMap::from_iter(named))
    };
    Arc::new(Schema::new(columns.iter().map(field).collect::<Vec<_>>()))
}

fn collect(plan: &Plan, env: &Env) -> Result<RecordBatch> {
    let (rows, schema) = ((plan.rows)(env)?, schema(&plan.columns, &env.catalog.database.zone));
    let column = |(at, field): (usize, &Arc<Field>)| {
        let values: Vec<_> = rows.iter().map(|row| row[at].clone()).collect();
        to_array(&values, field.data_type())
    };
    let columns = schema.fields().iter().enumerate().map(column).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    RecordBatch::try_new_with_options(schema, columns, &options)
        .map_err(|error| ErrorKind::Internal.error(error.to_string()))
}

fn unsupported(what: impl std::fmt::Display) -> trefoil_model::Error {
    let what: String = what.to_string().chars().take(100).collect();
    ErrorKind::Unsupported.error(format!("a query of the catalog cannot use {what}"))
}

/// The short name of the type with an oid, unless that is an array's.
pub fn type_name(oid: u32) -> Option<&'static str> {
    types::by_oid(oid.into()).filter(|(_, is_array)| !is_array).map(|(ty, _)| ty.name)
}
