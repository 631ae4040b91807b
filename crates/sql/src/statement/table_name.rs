//! The name of a table that can be defined or written. All of those are in the schema `public`.

use std::fmt;
use std::ops::Deref;

use trefoil_model::{Error, ErrorKind, Namespace, Result};

use crate::lexer::Lexer;

/// A table's own name, as a statement gives it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableName {
    name: String,
    /// Without one, it goes by `search_path`.
    pub has_schema: bool,
}

impl Deref for TableName {
    type Target = str;

    fn deref(&self) -> &str {
        &self.name
    }
}

impl fmt::Display for TableName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self)
    }
}

pub(super) fn table_name(lexer: &mut Lexer) -> Result<TableName> {
    let mut name = lexer.name()?;
    if name == "trefoil" && lexer.symbol(b'.') {
        name = lexer.name()?;
    }
    if !lexer.symbol(b'.') {
        return Ok(TableName { name, has_schema: false });
    }
    match Namespace::named(&name) {
        Some(Namespace::Public) => Ok(TableName { name: lexer.name()?, has_schema: true }),
        Some(other) => Err(only_read(other)),
        None => Err(ErrorKind::UndefinedObject
            .error(format!("schema \"{name}\" does not exist"))
            .with_hint("All tables are in the schema \"public\".")),
    }
}

/// The error for a change to a schema other than `public`.
pub fn only_read(schema: Namespace) -> Error {
    ErrorKind::Forbidden.error(format!("the schema \"{}\" can only be read", schema.name()))
}
