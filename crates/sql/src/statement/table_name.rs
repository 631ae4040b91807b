//! The name of a table or a view that a statement defines or writes.

use std::fmt;
use std::ops::Deref;

use trefoil_model::{Error, ErrorKind, Namespace, Result, cut_name, full_name};

use crate::lexer::Lexer;

/// A table's own name, as a statement gives it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableName {
    name: String,
    /// Without one, it goes by `search_path`.
    pub schema: Option<String>,
}

impl TableName {
    /// A name in a schema.
    pub fn new(schema: &str, name: &str) -> Self {
        Self { name: name.into(), schema: Some(cut_name(schema).into()) }
    }

    /// As it can be written in a query.
    pub(super) fn quoted(&self) -> String {
        let parts = self.schema.iter().chain([&self.name]).map(|it| quoted(it));
        Vec::from_iter(parts).join(".")
    }
}

impl Deref for TableName {
    type Target = str;

    fn deref(&self) -> &str {
        &self.name
    }
}

/// With its schema, unless that is `public`.
impl fmt::Display for TableName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&full_name(self.schema.as_deref().unwrap_or("public"), self))
    }
}

pub(super) fn table_name(lexer: &mut Lexer) -> Result<TableName> {
    of_parts(dotted(lexer)?)
}

/// Names with dots between them.
pub(super) fn dotted(lexer: &mut Lexer) -> Result<Vec<String>> {
    let mut parts = vec![lexer.name()?];
    while parts.len() < 4 && lexer.symbol(b'.') {
        parts.push(lexer.name()?);
    }
    Ok(parts)
}

pub(super) fn of_parts(parts: Vec<String>) -> Result<TableName> {
    let (schema, name) = match &parts[..] {
        [name] => return Ok(TableName { name: name.clone(), schema: None }),
        [schema, name] => (schema, name),
        [database, schema, name] if database == "trefoil" => (schema, name),
        _ => {
            let message =
                format!("a table of another database, {}, is not supported", parts.join("."));
            return Err(ErrorKind::Unsupported.error(message));
        }
    };
    match Namespace::named(schema) {
        None | Some(Namespace::Public) => Ok(TableName::new(schema, name)),
        Some(other) => Err(only_read(other)),
    }
}

pub(super) fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// The error for a change to a schema that describes the cluster.
pub fn only_read(schema: Namespace) -> Error {
    ErrorKind::Forbidden.error(format!("the schema \"{}\" can only be read", schema.name()))
}
