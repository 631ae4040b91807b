//! The statements that define views and schemas, and that drop or describe anything.

use trefoil_model::{ErrorKind, Result, TEMPORARY, TableDefinition, cut_name};

use super::alteration::{self, Alteration};
use super::materialized::{self, Materialization};
use super::query::Allowance;
use super::table_name::{dotted, of_parts};
use super::{Command, TableName, definition, hypertables, table_name, users};
use crate::Query;
use crate::lexer::{Lexer, Token};

/// A statement that changes definitions.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "variants and fields are named after their SQL")]
pub enum Definition {
    CreateTableAs {
        name: TableName,
        if_not_exists: bool,
        /// It has nothing else.
        options: Box<TableDefinition>,
        /// The names of its first columns.
        columns: Vec<String>,
        query: Query,
        with_data: bool,
    },
    CreateView {
        name: TableName,
        or_replace: bool,
        columns: Vec<String>,
        query: Query,
    },
    Materialize {
        name: TableName,
        action: Materialization,
    },
    Alter {
        noun: Noun,
        name: TableName,
        if_exists: bool,
        alterations: Vec<Alteration>,
    },
    Drop {
        noun: Noun,
        names: Vec<TableName>,
        if_exists: bool,
        cascade: bool,
    },
    Comment {
        noun: Option<Noun>,
        name: TableName,
        column: Option<String>,
        text: Option<String>,
    },
    CreateSchema {
        name: String,
        if_not_exists: bool,
        owner: Option<String>,
    },
    DropSchemas {
        names: Vec<String>,
        if_exists: bool,
        cascade: bool,
    },
    /// An index that is not unique changes no answer, so it is only checked. pandas makes one for each table.
    CreateIndex {
        name: TableName,
        columns: Vec<String>,
        /// If it is unique.
        key: Option<hypertables::Key>,
    },
    /// A call of one of TimescaleDB's functions for hypertables.
    Hypertable {
        name: TableName,
        function: &'static str,
        /// What it asks for, unless that is only a way to store the rows.
        wanted: Option<hypertables::Hypertable>,
    },
    Rights(super::RightsStatement),
    /// `RESTORE WINDOWS OF name AS new_name`, which copies a table's expired windows to a table of their own.
    RestoreWindows {
        name: TableName,
        new_name: TableName,
    },
    /// `DISCARD TEMP`.
    DropTemporary,
}

/// What a statement calls the thing that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Noun {
    /// `TABLE`.
    Table,
    /// `VIEW`.
    View,
    /// `MATERIALIZED VIEW`.
    MaterializedView,
}

impl Definition {
    /// The tables and views that it names, apart from those in its query.
    pub fn tables(&self) -> &[TableName] {
        match self {
            Self::CreateTableAs { name, .. }
            | Self::CreateView { name, .. }
            | Self::CreateIndex { name, .. }
            | Self::Hypertable { name, .. }
            | Self::Materialize { name, .. }
            | Self::Alter { name, .. }
            | Self::Comment { name, .. } => std::slice::from_ref(name),
            Self::Drop { names, .. } => names,
            Self::Rights(_) | Self::RestoreWindows { .. } => &[],
            Self::CreateSchema { .. } | Self::DropSchemas { .. } | Self::DropTemporary => &[],
        }
    }

    /// The query that it runs.
    pub fn query(&self) -> Option<&Query> {
        match self {
            Self::CreateTableAs { query, .. }
            | Self::Materialize {
                action:
                    Materialization::Store(query)
                    | Materialization::DropChunks(query)
                    | Materialization::Recompute { from: query, .. }
                    | Materialization::Policy { arguments: Some(query), .. },
                ..
            } => Some(query),
            _ => None,
        }
    }

    /// The function that it calls, if it is written as a `SELECT`.
    pub fn function(&self) -> Option<&'static str> {
        match *self {
            Self::Materialize { action: Materialization::Policy { function, .. }, .. } => {
                Some(function)
            }
            Self::Materialize { action: Materialization::DropChunks(_), .. } => Some("drop_chunks"),
            Self::Hypertable { function, .. } => {
                Some(function).filter(|it| !it.contains("columnstore"))
            }
            _ => None,
        }
    }

    /// The same statement, running another query.
    pub(super) fn with_query(&self, other: Query) -> Self {
        let mut changed = self.clone();
        if let Self::CreateTableAs { query, .. }
        | Self::Materialize {
            action:
                Materialization::Store(query)
                | Materialization::DropChunks(query)
                | Materialization::Recompute { from: query, .. }
                | Materialization::Policy { arguments: Some(query), .. },
            ..
        } = &mut changed
        {
            *query = other;
        }
        changed
    }

    /// What the client is told once it is done.
    pub fn tag(&self) -> &'static str {
        match self {
            Self::CreateTableAs { .. } => "CREATE TABLE AS",
            Self::CreateView { .. } => "CREATE VIEW",
            Self::CreateIndex { .. } => "CREATE INDEX",
            Self::Alter { noun: Noun::Table, .. } => "ALTER TABLE",
            Self::Alter { noun: Noun::View, .. } => "ALTER VIEW",
            Self::Drop { noun: Noun::Table, .. } => "DROP TABLE",
            Self::Drop { noun: Noun::View, .. } => "DROP VIEW",
            Self::Alter { noun: Noun::MaterializedView, .. } => "ALTER MATERIALIZED VIEW",
            Self::Drop { noun: Noun::MaterializedView, .. } => "DROP MATERIALIZED VIEW",
            Self::RestoreWindows { .. } => "RESTORE WINDOWS",
            Self::Hypertable { .. } => "CALL",
            Self::Materialize { action, .. } => match action {
                Materialization::Create(_) => "CREATE MATERIALIZED VIEW",
                Materialization::Refresh(_) => "REFRESH MATERIALIZED VIEW",
                Materialization::Store(_) => "CALL",
                Materialization::Recompute { .. } => "ALTER MATERIALIZED VIEW",
                Materialization::Policy { .. } | Materialization::DropChunks(_) => "SELECT",
            },
            Self::Comment { .. } => "COMMENT",
            Self::CreateSchema { .. } => "CREATE SCHEMA",
            Self::DropSchemas { .. } => "DROP SCHEMA",
            Self::Rights(statement) => statement.tag(),
            Self::DropTemporary => "DISCARD TEMP",
        }
    }
}

/// Parses what follows `CREATE`, `ALTER`, `DROP` or `COMMENT`, if that is about a table, a view or a schema.
pub(super) fn parse(
    verb: &str,
    lexer: &mut Lexer,
    allowance: &mut Allowance,
) -> Result<Option<Command>> {
    let definition = match verb {
        _ if let Some(definition) = hypertables::call(verb, lexer)? => definition,
        _ if let Some(definition) = materialized::parse(verb, lexer, allowance)? => definition,
        "create" if lexer.keywords("schema") => {
            let if_not_exists = lexer.keywords("if not exists");
            let is_unnamed = { *lexer }.keywords("authorization");
            let name = (!is_unnamed).then(|| lexer.name()).transpose()?;
            let owner = lexer.keywords("authorization").then(|| users::user(lexer)).transpose()?;
            if lexer.peek()? != Token::End {
                return Err(unsupported("a schema with contents"));
            }
            let name = cut_name(&name.or(owner.clone()).unwrap_or_default()).into();
            Definition::CreateSchema { name, if_not_exists, owner }
        }
        "create" if lexer.keywords("extension") => return hypertables::extension(lexer).map(Some),
        "comment" if lexer.keywords("on extension") => {
            hypertables::check_extension(&lexer.name()?)?;
            lexer.expect_keywords("is").and_then(|()| lexer.value())?;
            return Ok(Some(Command::ClearNothing("COMMENT")));
        }
        "create" if lexer.keywords("index") => index(lexer, false)?,
        "create" if lexer.keywords("unique index") => index(lexer, true)?,
        "drop" if lexer.keywords("index if exists") => {
            lexer.list(table_name)?;
            cascade(lexer);
            return Ok(Some(Command::ClearNothing("DROP INDEX")));
        }
        "create" => return create(lexer, allowance),
        "drop" if lexer.keywords("schema") => {
            let if_exists = lexer.keywords("if exists");
            let names = lexer.list(|lexer| Ok(cut_name(&lexer.name()?).into()))?;
            Definition::DropSchemas { names, if_exists, cascade: cascade(lexer) }
        }
        "drop" if let Some(noun) = noun(lexer) => {
            let if_exists = lexer.keywords("if exists");
            let names = lexer.list(table_name)?;
            Definition::Drop { noun, names, if_exists, cascade: cascade(lexer) }
        }
        "alter" if let Some(noun) = noun(lexer) => {
            let if_exists = lexer.keywords("if exists");
            lexer.keywords("only");
            let name = table_name(lexer)?;
            Definition::Alter { noun, name, if_exists, alterations: lexer.list(alteration::parse)? }
        }
        "comment" if lexer.keywords("on") => comment(lexer)?,
        _ => return Ok(None),
    };
    Ok(Some(Command::Define(definition.into())))
}

fn noun(lexer: &mut Lexer) -> Option<Noun> {
    Some(match lexer.any_of(&["table", "view", "materialized view"])? {
        "table" => Noun::Table,
        "view" => Noun::View,
        _ => Noun::MaterializedView,
    })
}

pub(super) fn cascade(lexer: &mut Lexer) -> bool {
    lexer.any_of(&["cascade", "restrict"]) == Some("cascade")
}

fn create(lexer: &mut Lexer, allowance: &mut Allowance) -> Result<Option<Command>> {
    let or_replace = lexer.keywords("or replace");
    lexer.any_of(&["global", "local"]);
    let is_temporary = lexer.any_of(&["temporary", "temp"]).is_some();
    // That only allows PostgreSQL to lose the rows.
    lexer.keywords("unlogged");
    let Some(noun) = noun(lexer).filter(|&it| it == Noun::View || it == Noun::Table && !or_replace)
    else {
        return Ok(None);
    };
    let if_not_exists = noun == Noun::Table && lexer.keywords("if not exists");
    let mut name = table_name(lexer)?;
    if is_temporary && *name.schema.get_or_insert(TEMPORARY.into()) != TEMPORARY {
        let message = "a temporary table or view cannot be in another schema";
        return Err(ErrorKind::InvalidTableDefinition.error(message));
    }
    let mut ahead = *lexer;
    let listed = ahead.group(|lexer| Ok(cut_name(&lexer.name()?).to_owned()));
    let columns = listed.inspect(|_| *lexer = ahead).unwrap_or_default();
    if noun == Noun::Table && columns.is_empty() && lexer.peek()? == Token::Symbol(b'(') {
        let table = definition::table(lexer, &name)?;
        return Ok(Some(Command::CreateTable { name, table, if_not_exists }));
    }
    if noun == Noun::View && lexer.keywords("with") {
        return Err(unsupported("a view with options"));
    }
    let mut options = Box::<TableDefinition>::default();
    definition::options(lexer, &mut options)?;
    lexer.expect_keywords("as")?;
    let (text, ending) = query_and_ending(lexer)?;
    let query = allowance.parse(text)?;
    let definition = match (noun, ending) {
        (Noun::Table, None | Some("with data" | "with no data")) => {
            let with_data = ending != Some("with no data");
            Definition::CreateTableAs { name, if_not_exists, options, columns, query, with_data }
        }
        (_, None) => Definition::CreateView { name, or_replace, columns, query },
        (_, Some(ending)) => return Err(unsupported(&ending.to_uppercase())),
    };
    Ok(Some(Command::Define(definition.into())))
}

/// Reads the rest of a statement, which is a query and perhaps some words after it.
pub(super) fn query_and_ending<'a>(
    lexer: &mut Lexer<'a>,
) -> Result<(&'a str, Option<&'static str>)> {
    const ENDINGS: &[&str] = &[
        "with data",
        "with no data",
        "with check option",
        "with local check option",
        "with cascaded check option",
    ];
    if { *lexer }.keywords("explain") {
        return Err(lexer.expected("a query"));
    }
    let start = *lexer;
    loop {
        let mut ahead = *lexer;
        let ending = ahead.any_of(ENDINGS);
        if ahead.peek()? == Token::End {
            return Ok((std::mem::replace(lexer, ahead).since(start).trim(), ending));
        }
        lexer.next()?;
    }
}

fn index(lexer: &mut Lexer, is_unique: bool) -> Result<Definition> {
    lexer.keywords("concurrently");
    lexer.keywords("if not exists");
    if !lexer.keywords("on") {
        lexer.name()?;
        lexer.expect_keywords("on")?;
    }
    lexer.keywords("only");
    let name = table_name(lexer)?;
    lexer.any_of(&["using btree", "using brin", "using hash"]);
    let column = |lexer: &mut Lexer| {
        let name = lexer.name();
        lexer.any_of(&["asc", "desc"]);
        lexer.any_of(&["nulls first", "nulls last"]);
        name
    };
    let refusal = || unsupported("this index");
    let columns = lexer.group(column).map_err(|_| refusal())?;
    for clause in ["include", "with"] {
        lexer.keywords(clause).then(|| lexer.group(Lexer::list_item)).transpose()?;
    }
    if !is_unique && lexer.keywords("where") {
        lexer.list_item()?;
    }
    let key = is_unique.then(|| hypertables::Key {
        columns: columns.clone(),
        name: None,
        is_primary: false,
    });
    (lexer.peek()? == Token::End)
        .then_some(Definition::CreateIndex { name, columns, key })
        .ok_or_else(refusal)
}

fn comment(lexer: &mut Lexer) -> Result<Definition> {
    let noun = noun(lexer);
    if noun.is_none() && !lexer.keywords("column") {
        return Err(unsupported("a comment on anything but a table, a view or a column"));
    }
    let mut parts = dotted(lexer)?;
    let column = if noun.is_none() { parts.pop() } else { None };
    if parts.is_empty() {
        return Err(lexer.expected("a column's name after its table's"));
    }
    lexer.expect_keywords("is")?;
    let start = *lexer;
    let text = match lexer.next()? {
        Token::Text(text) => Some(text.into_owned()).filter(|it| !it.is_empty()),
        Token::Word(word) if word.eq_ignore_ascii_case("null") => None,
        _ => return Err(start.expected("a text in single quotes, or NULL")),
    };
    Ok(Definition::Comment { noun, name: of_parts(parts)?, column, text })
}

pub(super) fn unsupported(what: &str) -> trefoil_model::Error {
    ErrorKind::Unsupported
        .error(format!("{what} is not supported"))
        .with_hint("docs/tables.md says what a definition can have.")
}
