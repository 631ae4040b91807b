//! `GRANT` and `REVOKE` on tables, `CREATE POLICY` and `DROP POLICY`.

use trefoil_model::{Error, ErrorKind, Privilege, Result, cut_name};

use super::objects::cascade;
use super::{Command, Definition, TableName, table_name};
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
        privileges: Vec<Privilege>,
        on: Granted,
        to: Vec<String>,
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
            Self::Grant { revokes: false, .. } => "GRANT",
            Self::Grant { revokes: true, .. } => "REVOKE",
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
    let words = lexer.list(Lexer::name)?;
    lexer.keywords("privileges");
    if !lexer.keywords("on") {
        return Err(unsupported("a right on columns, or to pass rights on,"));
    }
    let other = lexer.any_of(&["schema", "database"]);
    let on = match lexer.keywords("all tables in schema") || other.is_some() {
        true => Granted::InSchemas(lexer.list(|it| Ok(cut_name(&it.name()?).into()))?),
        false => {
            lexer.keywords("table");
            Granted::Tables(lexer.list(table_name)?)
        }
    };
    lexer.expect_keywords(if revokes { "from" } else { "to" })?;
    let to = lexer.list(Lexer::name)?;
    cascade(lexer);
    if lexer.keywords("with grant option") {
        return Err(unsupported("WITH GRANT OPTION"));
    }
    if let Some(other) = other {
        // Whoever may read a table may reach it.
        return match !revokes && words.iter().all(|it| ["usage", "connect"].contains(&&**it)) {
            true => Ok(Command::ClearNothing("GRANT")),
            false => Err(unsupported(&format!("this change of the rights on a {other}"))),
        };
    }
    let privilege = |word: &String| {
        Privilege::named(word).ok_or_else(|| unsupported(&format!("the privilege {word}")))
    };
    let privileges = match words == ["all"] {
        true => Privilege::ALL.into(),
        false => words.iter().map(privilege).collect::<Result<_>>()?,
    };
    Ok(RightsStatement::Grant { revokes, privileges, on, to }.into())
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
