//! Cuts the names in a query to 63 bytes, as PostgreSQL's parser does.

use std::borrow::Cow;

use trefoil_cluster::Snapshot;
use trefoil_model::{NAME_BYTES, cut_name};

use crate::lexer::{Lexer, Token};

/// The names in a statement that are longer than that.
pub fn long_names(sql: &str) -> impl Iterator<Item = String> {
    Lexer::new(sql).names().filter(|name| name.len() > NAME_BYTES)
}

/// The same query with each such name cut, unless a table or a column has all of it in the snapshot.
pub fn with_cut_names<'a>(sql: &'a str, snapshot: &Snapshot) -> Cow<'a, str> {
    let (mut lexer, mut text, mut copied) = (Lexer::new(sql), String::new(), 0);
    while let Ok(start) = lexer.next_start()
        && let Some(token) = lexer.next().ok().filter(|token| *token != Token::End)
    {
        if let Some(name) = token.name().filter(|name| name.len() > NAME_BYTES)
            && !snapshot.catalog.stores_name(&name, snapshot.stamp)
        {
            text += &sql[copied..sql.len() - start.len()];
            text += &format!("\"{}\"", cut_name(&name).replace('"', "\"\""));
            copied = sql.len() - lexer.rest().len();
        }
    }
    if text.is_empty() { sql.into() } else { (text + &sql[copied..]).into() }
}
