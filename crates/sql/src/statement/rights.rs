//! `GRANT` and `REVOKE` on tables and schemas, default privileges, owners and policies.

use trefoil_model::{Error, ErrorKind, Privilege, Result, WHOLE_DATABASE, cut_name};

use super::objects::cascade;
use super::{Command, Definition, TableName, table_name, users};
use crate::Query;
use crate::lexer::{Lexer, Token};

/// The words that a condition may have, besides the names of tags. None depends on the time, the user or a table.
const CONSTANT_WORDS: &str = "and or not in like between any all array is null true false \
    text varchar smallint int integer bigint date";
const CURRENT_USER: &[&str] = &["current_user", "current_role", "session_user"];

/// A statement that changes the rights on tables.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "variants and fields are named after their SQL")]
pub enum RightsStatement {
    Grant {
        revokes: bool,
        /// Each with the columns that it is for, unless it is for the whole table.
        privileges: Vec<(Privilege, Vec<String>)>,
        on: Granted,
        to: Vec<String>,
    },
    GrantCreate {
        revokes: bool,
        schemas: Vec<String>,
        to: Vec<String>,
    },
    Defaults {
        makers: Vec<String>,
        schemas: Vec<String>,
        revokes: bool,
        privileges: Vec<Privilege>,
        to: Vec<String>,
    },
    SchemaOwner {
        schema: String,
        owner: String,
    },
    Reassign {
        from: Vec<String>,
        to: String,
    },
    CreatePolicy {
        name: String,
        on: TableName,
        command: Option<Privilege>,
        to: Vec<String>,
        condition: String,
    },
    DropPolicy {
        name: String,
        on: TableName,
        if_exists: bool,
    },
}

/// What a `GRANT` is on.
#[derive(Clone, Debug)]
pub enum Granted {
    /// These tables and views.
    Tables(Vec<TableName>),
    /// All that these schemas have now.
    InSchemas(Vec<String>),
}

/// One of the things that a policy's condition joins by `OR`.
pub enum Alternative {
    /// The tag with this name is the user's own name.
    Owner(String),
    /// The rows that a query gives, and the names in its condition, each of which must be a tag's.
    Rows(Query, Vec<String>),
}

impl RightsStatement {
    pub(super) fn tag(&self) -> &'static str {
        match self {
            Self::Grant { revokes: false, .. } | Self::GrantCreate { revokes: false, .. } => {
                "GRANT"
            }
            Self::Grant { .. } | Self::GrantCreate { .. } => "REVOKE",
            Self::Defaults { .. } => "ALTER DEFAULT PRIVILEGES",
            Self::SchemaOwner { .. } => "ALTER SCHEMA",
            Self::Reassign { .. } => "REASSIGN OWNED",
            Self::CreatePolicy { .. } => "CREATE POLICY",
            Self::DropPolicy { .. } => "DROP POLICY",
        }
    }
}

impl From<RightsStatement> for Command {
    fn from(statement: RightsStatement) -> Self {
        Self::Define(Definition::Rights(statement).into())
    }
}

/// Whether what follows `GRANT` or `REVOKE` is about objects, and not about roles.
pub(super) fn is_on_objects(lexer: Lexer) -> bool {
    lexer.names().find(|it| ["on", "to", "from"].contains(&&**it)).is_some_and(|it| it == "on")
}

/// Reads that.
pub(super) fn grant(lexer: &mut Lexer, revokes: bool) -> Result<Command> {
    let words = privilege_words(lexer)?;
    let statement = match lexer.any_of(&["schema", "database", "all tables in schema"]) {
        Some(kind @ ("schema" | "database")) => {
            let (names, to) = (schemas(lexer)?, grantees(lexer, revokes)?);
            // Whoever may read a table may reach it, and make temporary ones. So those rights cannot be taken away.
            let is_moot = |it: &str| ["usage", "connect", "temp", "temporary"].contains(&it);
            let is_known = |it: &str| it == "create" || !revokes && (it == "all" || is_moot(it));
            if !words.iter().all(|it| is_known(&it.0) && it.1.is_empty()) {
                return Err(unsupported(&format!("this change of the rights on a {kind}")));
            } else if words.iter().all(|it| is_moot(&it.0)) {
                return Ok(Command::ClearNothing("GRANT"));
            }
            let schemas = if kind == "schema" { names } else { vec![WHOLE_DATABASE.into()] };
            RightsStatement::GrantCreate { revokes, schemas, to }
        }
        all => {
            let on = match all {
                Some(_) => Granted::InSchemas(schemas(lexer)?),
                None => {
                    lexer.keywords("table");
                    Granted::Tables(lexer.list(table_name)?)
                }
            };
            let (to, privileges) = (grantees(lexer, revokes)?, privileges(words, revokes)?);
            RightsStatement::Grant { revokes, privileges, on, to }
        }
    };
    Ok(statement.into())
}

/// Reads what follows `ALTER DEFAULT PRIVILEGES`.
pub(super) fn defaults(lexer: &mut Lexer) -> Result<Command> {
    let (mut makers, mut within) = (vec![users::CURRENT_USER.into()], vec![WHOLE_DATABASE.into()]);
    let revokes = loop {
        match lexer.any_of(&["for role", "for user", "in schema", "grant", "revoke"]) {
            Some("for role" | "for user") => makers = lexer.list(users::user)?,
            Some("in schema") => within = schemas(lexer)?,
            Some(verb) => break verb == "revoke",
            None => return Err(lexer.expected("GRANT or REVOKE")),
        }
    };
    let words = privilege_words(lexer)?;
    if !lexer.keywords("tables") || words.iter().any(|it| !it.1.is_empty()) {
        return Err(unsupported("a default privilege on anything but tables"));
    }
    let privileges = privileges(words, revokes)?.into_iter().map(|it| it.0).collect();
    let to = grantees(lexer, revokes)?;
    Ok(RightsStatement::Defaults { makers, schemas: within, revokes, privileges, to }.into())
}

/// Reads what follows `ALTER SCHEMA`.
pub(super) fn schema_owner(lexer: &mut Lexer) -> Result<Command> {
    let schema = cut_name(&lexer.name()?).into();
    if !lexer.keywords("owner to") {
        return Err(unsupported("changing anything of a schema but its owner"));
    }
    Ok(RightsStatement::SchemaOwner { schema, owner: users::user(lexer)? }.into())
}

/// Reads what follows `REASSIGN OWNED BY`.
pub(super) fn reassign(lexer: &mut Lexer) -> Result<Command> {
    let from = lexer.list(users::user)?;
    lexer.expect_keywords("to")?;
    Ok(RightsStatement::Reassign { from, to: users::user(lexer)? }.into())
}

/// Reads the names of privileges, each with any columns, and the `ON` after them.
fn privilege_words(lexer: &mut Lexer) -> Result<Vec<(String, Vec<String>)>> {
    let words = lexer.list(|lexer| {
        let word = lexer.name()?;
        lexer.keywords("privileges");
        let has_columns = lexer.peek()? == Token::Symbol(b'(');
        Ok((word, if has_columns { lexer.group(Lexer::name)? } else { Vec::new() }))
    })?;
    lexer.keywords("on").then_some(words).ok_or_else(|| unsupported("a right to pass rights on"))
}

fn privileges(
    words: Vec<(String, Vec<String>)>,
    revokes: bool,
) -> Result<Vec<(Privilege, Vec<String>)>> {
    const ON_COLUMNS: [Privilege; 3] = [Privilege::Select, Privilege::Insert, Privilege::Update];
    let mut all = Vec::new();
    for (word, columns) in words {
        let meant = match Privilege::named(&word) {
            None if word == "all" && !columns.is_empty() => ON_COLUMNS.into(),
            None if word == "all" => {
                Privilege::ALL.into_iter().chain(revokes.then_some(Privilege::Extend)).collect()
            }
            Some(one) if columns.is_empty() || ON_COLUMNS.contains(&one) => vec![one],
            Some(_) => return Err(unsupported(&format!("the privilege {word} on a column"))),
            None => return Err(unsupported(&format!("the privilege {word}"))),
        };
        all.extend(meant.into_iter().map(|it| (it, columns.clone())));
    }
    Ok(all)
}

fn schemas(lexer: &mut Lexer) -> Result<Vec<String>> {
    lexer.list(|it| Ok(cut_name(&it.name()?).into()))
}

fn grantees(lexer: &mut Lexer, revokes: bool) -> Result<Vec<String>> {
    lexer.expect_keywords(if revokes { "from" } else { "to" })?;
    let to = lexer.list(Lexer::name)?;
    cascade(lexer);
    if lexer.keywords("with grant option") { Err(unsupported("WITH GRANT OPTION")) } else { Ok(to) }
}

/// Reads what follows `CREATE POLICY`.
pub(super) fn create_policy(lexer: &mut Lexer) -> Result<Command> {
    let (name, on) = name_and_table(lexer)?;
    if lexer.any_of(&["as permissive", "as restrictive"]) == Some("as restrictive") {
        return Err(unsupported("a restrictive policy"));
    }
    let command =
        lexer.any_of(&["for all", "for select", "for insert", "for update", "for delete"]);
    let command = command.and_then(|it| Privilege::named(&it["for ".len()..]));
    let to = if lexer.keywords("to") { lexer.list(Lexer::name)? } else { vec!["public".into()] };
    let mut clause = |words| lexer.keywords(words).then(|| in_brackets(lexer)).transpose();
    let condition = match (clause("using")?, clause("with check")?) {
        (Some(using), Some(check)) if using != check => {
            return Err(unsupported("a WITH CHECK that differs from its USING"));
        }
        (Some(only), _) => only.into(),
        (None, Some(check)) if command == Some(Privilege::Insert) => check.into(),
        (None, _) => return Err(unsupported("a policy without USING, unless it is FOR INSERT,")),
    };
    Ok(RightsStatement::CreatePolicy { name, on, command, to, condition }.into())
}

/// Reads what follows `DROP POLICY`.
pub(super) fn drop_policy(lexer: &mut Lexer) -> Result<Command> {
    let if_exists = lexer.keywords("if exists");
    let (name, on) = name_and_table(lexer)?;
    cascade(lexer);
    Ok(RightsStatement::DropPolicy { name, on, if_exists }.into())
}

fn name_and_table(lexer: &mut Lexer) -> Result<(String, TableName)> {
    let name = cut_name(&lexer.name()?).into();
    lexer.expect_keywords("on")?;
    Ok((name, table_name(lexer)?))
}

fn in_brackets<'a>(lexer: &mut Lexer<'a>) -> Result<&'a str> {
    lexer.expect_symbol(b'(')?;
    let text = lexer.list_item()?;
    lexer.expect_symbol(b')').map(|()| text)
}

impl Alternative {
    /// Those of a condition on a table.
    pub fn all_in(condition: &str, table: &TableName) -> Result<Vec<Self>> {
        let (mut lexer, mut depth, mut all) = (Lexer::new(condition), 0, Vec::new());
        let mut start = lexer;
        loop {
            let before = lexer;
            match lexer.next()? {
                Token::Symbol(b'(') => depth += 1,
                Token::Symbol(b')') => depth -= 1,
                Token::Word(word) if depth == 0 && word.eq_ignore_ascii_case("or") => {
                    all.push(Self::of(before.since(std::mem::replace(&mut start, lexer)), table));
                }
                Token::End => break,
                _ => {}
            }
        }
        all.push(Self::of(lexer.since(start), table));
        Ok(all)
    }

    fn of(text: &str, table: &TableName) -> Self {
        if let Some(tag) = owner_in(&mut Lexer::new(text)) {
            return Self::Owner(tag);
        }
        let names = Lexer::new(text).names();
        let tags = names.filter(|name| !CONSTANT_WORDS.split(' ').any(|it| it == name)).collect();
        Self::Rows(Query::new(&format!("SELECT 1 FROM {} WHERE ({text})", table.quoted())), tags)
    }
}

/// The tag, if all that follows is `tag = current_user`, either way round.
fn owner_in(lexer: &mut Lexer) -> Option<String> {
    let is_first = lexer.any_of(CURRENT_USER).is_some();
    (!is_first || lexer.symbol(b'=')).then_some(())?;
    let tag = lexer.name().ok()?;
    (is_first || lexer.symbol(b'=') && lexer.any_of(CURRENT_USER).is_some()).then_some(())?;
    lexer.expect_end().ok().map(|()| tag)
}

fn unsupported(what: &str) -> Error {
    ErrorKind::Unsupported
        .error(format!("{what} is not supported"))
        .with_hint("docs/rights.md lists the grants and policies that there are.")
}
