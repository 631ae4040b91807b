//! `SHOW TABLES` and `DESCRIBE`, which other databases have and PostgreSQL lacks. Each stands for a
//! query of the catalog.

use trefoil_model::Result;

use crate::lexer::Lexer;

pub(super) const TABLES: &str = "SELECT tablename::text AS table_name FROM pg_catalog.pg_tables WHERE schemaname = 'public' ORDER BY 1";

/// The query for the columns of the table whose name comes next.
pub(super) fn columns(lexer: &mut Lexer) -> Result<String> {
    let mut parts = Vec::new();
    while parts.is_empty() || (parts.len() < 3 && lexer.symbol(b'.')) {
        parts.push(format!("\"{}\"", lexer.name()?.replace('"', "\"\"").replace('\'', "''")));
    }
    Ok(format!(
        "SELECT attname::text AS column_name, pg_catalog.format_type(atttypid, atttypmod) AS data_type, \
           EXISTS (SELECT 1 FROM pg_catalog.pg_constraint WHERE conrelid = attrelid AND attnum = ANY (conkey)) \
             AS primary_key \
         FROM pg_catalog.pg_attribute WHERE attrelid = '{}'::regclass ORDER BY attnum",
        parts.join(".")
    ))
}
