//! `CREATE USER`, `ALTER USER`, `DROP USER`, and `GRANT` and `REVOKE` of roles.

use trefoil_auth::password;
use trefoil_catalog::{UserChange, UserEdit};
use trefoil_model::{Client, ErrorKind, Result, Role};

use super::{Command, all_or, set, setting_name};
use crate::lexer::{Lexer, Token};
use crate::variables::Variables;

/// Stands for `CURRENT_USER` among the names. No user can have it.
pub const CURRENT_USER: &str = "";

/// Options of PostgreSQL's that ask for what is so anyway.
const NO_EFFECT: &[&str] =
    &["inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls"];

/// More than a statement can sensibly have.
const MAX_OPTIONS: usize = 16;

/// A statement about users.
#[derive(Debug)]
pub struct UserStatement {
    /// What the client is told once it is done.
    pub tag: &'static str,
    /// All that it does besides setting a password.
    change: UserChange,
    /// Its verifier is derived only once the statement is allowed to run, since that is slow by design.
    password: Option<Password>,
}

struct Password(String);

impl std::fmt::Debug for Password {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Password(..)")
    }
}

impl UserStatement {
    /// Whether all that it does is to give this client's own user a new password.
    pub fn sets_own_password(&self, client: &Client) -> bool {
        let UserChange::Alter(names, edits) = &self.change else { return false };
        let is_own = |name: &String| name == CURRENT_USER || *name == client.user;
        self.password.is_some() && edits.is_empty() && names.iter().all(is_own)
    }

    /// What it does when this client runs it.
    pub fn change(&self, client: &Client) -> Result<UserChange> {
        let mut change = self.change.clone();
        if let UserChange::Alter(names, _) = &mut change {
            let own = names.iter_mut().filter(|name| *name == CURRENT_USER);
            own.for_each(|name| name.clone_from(&client.user));
        }
        if let (Some(Password(text)), UserChange::Create(_, edits) | UserChange::Alter(_, edits)) =
            (&self.password, &mut change)
        {
            edits.push(UserEdit::Password(Some(password::verifier(text)?)));
        }
        Ok(change)
    }
}

/// Reads what follows `CREATE USER`, or `CREATE ROLE`, which cannot log in unless it says so.
pub(super) fn create(lexer: &mut Lexer, can_login: bool) -> Result<Command> {
    let name = lexer.name()?;
    let (edits, password) = options(lexer)?;
    let change = UserChange::Create(name, [vec![UserEdit::Login(can_login)], edits].concat());
    Ok(Command::Users(UserStatement { tag: "CREATE ROLE", change, password }))
}

/// Reads what follows `ALTER USER`.
pub(super) fn alter(lexer: &mut Lexer) -> Result<Command> {
    let name = user(lexer)?;
    let (edits, password) = if lexer.keywords("set") {
        let Command::Set { name, value, local: false } = set(lexer)? else {
            return Err(ErrorKind::Syntax.error("syntax error: expected the name of a setting"));
        };
        (vec![setting(&name, value)?], None)
    } else if lexer.keywords("reset") {
        let name = all_or(lexer, setting_name)?;
        (vec![name.map_or(Ok(UserEdit::Reset(None)), |name| setting(&name, None))?], None)
    } else {
        options(lexer)?
    };
    let change = UserChange::Alter(vec![name], edits);
    Ok(Command::Users(UserStatement { tag: "ALTER ROLE", change, password }))
}

/// Reads what follows `DROP USER`.
pub(super) fn drop(lexer: &mut Lexer) -> Result<Command> {
    let if_exists = lexer.keywords("if exists");
    Ok(command("DROP ROLE", UserChange::Drop { names: lexer.list(Lexer::name)?, if_exists }))
}

/// `CONFIRM USERS`.
pub(super) fn confirm() -> Command {
    command("ALTER ROLE", UserChange::Confirm)
}

/// Reads what follows `GRANT`.
pub(super) fn grant(lexer: &mut Lexer) -> Result<Command> {
    let edits = roles(lexer, true)?;
    lexer.expect_keywords("to")?;
    let names = lexer.list(user)?;
    if lexer.keywords("with") {
        return Err(ErrorKind::Unsupported.error("the options of a membership are not supported"));
    }
    Ok(command("GRANT ROLE", UserChange::Alter(names, edits)))
}

/// Reads what follows `REVOKE`.
pub(super) fn revoke(lexer: &mut Lexer) -> Result<Command> {
    let edits = roles(lexer, false)?;
    lexer.expect_keywords("from")?;
    let names = lexer.list(user)?;
    lexer.any_of(&["cascade", "restrict"]);
    Ok(command("REVOKE ROLE", UserChange::Alter(names, edits)))
}

fn command(tag: &'static str, change: UserChange) -> Command {
    Command::Users(UserStatement { tag, change, password: None })
}

pub(super) fn user(lexer: &mut Lexer) -> Result<String> {
    match lexer.any_of(&["current_user", "current_role", "session_user"]) {
        Some(_) => Ok(CURRENT_USER.into()),
        None => lexer.name(),
    }
}

/// The edits that grant a list of roles, or else revoke them.
fn roles(lexer: &mut Lexer, grants: bool) -> Result<Vec<UserEdit>> {
    lexer.list(|lexer| {
        let name = lexer.name()?;
        let built_in = match &*name {
            "pg_read_all_data" => Some(Role::Reader),
            "pg_write_all_data" => Some(Role::Writer),
            name => Role::named(name),
        };
        Ok(match (built_in, grants) {
            (Some(role), true) => UserEdit::Grant(role),
            (Some(role), false) => UserEdit::Revoke(role),
            (None, true) => UserEdit::Join(name),
            (None, false) => UserEdit::Leave(name),
        })
    })
}

fn options(lexer: &mut Lexer) -> Result<(Vec<UserEdit>, Option<Password>)> {
    lexer.keywords("with");
    let (mut edits, mut password) = (Vec::new(), None);
    while lexer.peek()? != Token::End {
        if lexer.keywords("password null") {
            edits.push(UserEdit::Password(None));
        } else if lexer.any_of(&["password", "encrypted password"]).is_some() {
            let start = *lexer;
            let Token::Text(text) = lexer.next()? else {
                return Err(start.expected("a password in single quotes, or NULL"));
            };
            password = Some(Password(text.into_owned()));
        } else if let Some(word) = lexer.any_of(&["login", "nologin"]) {
            edits.push(UserEdit::Login(word == "login"));
        } else if lexer.keywords("superuser") {
            edits.push(UserEdit::Grant(Role::Admin));
        } else if lexer.keywords("nosuperuser") {
            edits.push(UserEdit::Revoke(Role::Admin));
        } else if lexer.any_of(&["in role", "in group"]).is_some() {
            edits.extend(roles(lexer, true)?);
        } else if lexer.keywords("connection limit") {
            let (start, limit) = (*lexer, lexer.value()?);
            let parse = || limit.parse().map_err(|_| start.expected("a number, or -1"));
            edits.push(UserEdit::ConnectionLimit((limit != "-1").then(parse).transpose()?));
        } else if lexer.any_of(NO_EFFECT).is_none() {
            return Err(lexer.expected("PASSWORD, IN ROLE, [NO]LOGIN or CONNECTION LIMIT"));
        }
        if edits.len() > MAX_OPTIONS {
            return Err(ErrorKind::Syntax.error("conflicting or redundant options"));
        }
    }
    Ok((edits, password))
}

/// A setting for all of a user's sessions. It is checked now, so that it cannot fail at a login.
fn setting(name: &str, value: Option<String>) -> Result<UserEdit> {
    if name.eq_ignore_ascii_case("trefoil.max_statement_time") {
        let most = value.map(|it| crate::literal::duration(&it, "ms")).transpose()?;
        return Ok(UserEdit::StatementTime(most.filter(|it| !it.is_zero())));
    } else if name.eq_ignore_ascii_case("trefoil.max_running_queries") {
        let wrong = |_| ErrorKind::InvalidParameter.error("the limit must be a number of queries");
        let most: Option<u32> = value.map(|it| it.parse().map_err(wrong)).transpose()?;
        return Ok(UserEdit::RunningQueries(most.filter(|&it| it > 0)));
    }
    let mut variables = Variables::default();
    let name = variables.get(name)?.0.to_owned();
    let Some(value) = value else { return Ok(UserEdit::Reset(Some(name))) };
    variables.set(&name, &value)?;
    if variables.in_transaction.is_some() {
        let error = ErrorKind::InvalidParameter.error(format!("{name} is one transaction's"));
        return Err(error.with_hint(format!("Set default_{name}.")));
    }
    if variables.settings.snapshot.is_some() {
        return Err(ErrorKind::InvalidParameter.error("a user cannot be pinned to a snapshot"));
    }
    Ok(UserEdit::Set(name, value))
}
