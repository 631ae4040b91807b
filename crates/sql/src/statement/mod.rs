//! From a client's text to statements.

mod alteration;
mod backup;
mod clauses;
mod column_type;
mod conflict;
mod copy;
mod definition;
mod grammar;
mod hypertables;
mod listing;
mod long_names;
mod materialized;
mod modification;
mod named;
mod objects;
mod placeholders;
mod query;
mod rights;
mod secrets;
mod signals;
mod table_name;
mod trash;
mod users;
mod values;

use std::collections::BTreeSet;
use std::sync::Arc;

pub use alteration::Alteration;
pub use conflict::{Arbiter, Conflict};
pub use copy::{CopyFormat, CopyOptions, Delimited, Quoting};
pub use hypertables::{Hypertable, Key};
pub use long_names::{long_names, with_cut_names};
pub use materialized::{Materialization, NewMaterializedView};
pub use named::{ASSIGN, ASSIGN_TO_COLUMN, Arguments, Declaration, Direction, Named};
pub use objects::{Definition, Noun};
pub use placeholders::number_placeholders;
pub use query::{parse as parse_query, parse_short, with_plain_literals};
pub use rights::{Alternative, Granted, RightsStatement};
pub use secrets::{beginning, discreet, redact, without_secrets};
pub use signals::{SIGNALLED, Signalling};
use trefoil_model::{Error, ErrorKind, NodeId, Result, Table, cut_name};
pub use users::CURRENT_USER;
pub use values::{Cell, Plain, Values};

use self::backup::Verb;
pub use self::modification::Modification;
use self::table_name::table_name;
pub use self::table_name::{TableName, only_read};
pub(super) use self::trash::TrashCommand;
use super::off_the_reactor;
use crate::Query;
use crate::lexer::{Lexer, Token};
use crate::modes::{GivenModes, Isolation};

const MAX_STATEMENTS: usize = 10_000;

/// One statement that has parsed, with its text for the audit log unless it reads or writes rows,
/// and the length of that text. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Statement(pub Arc<Command>, Option<Arc<str>>, usize);

/// What a statement asks for.
#[derive(Debug)]
#[expect(missing_docs, reason = "variants and fields are named after their SQL")]
pub enum Command {
    Query(Query),
    CreateTable {
        name: TableName,
        table: Table,
        if_not_exists: bool,
    },
    Define(Box<Definition>),
    InsertValues(Target, Values),
    InsertQuery(Target, Query),
    CopyIn(Target, CopyFormat, CopyOptions),
    CopyOut(Query, CopyFormat),
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    Reset(Option<String>),
    Show(Option<String>),
    Begin(GivenModes),
    SetTransaction(GivenModes),
    SetCharacteristics(GivenModes),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    DiscardAll,
    /// It clears something that no connection here can have, such as its sequences.
    ClearNothing(&'static str),
    Declare(Declaration, Query),
    Named(Named),
    Checkpoint,
    Drain {
        node: NodeId,
        draining: bool,
    },
    RemoveNode(NodeId),
    Recover {
        lost: Vec<NodeId>,
        emptied: Vec<trefoil_model::PartitionId>,
    },
    Users(users::UserStatement),
    AcceptClocks,
    FinishUpgrade,
    Trash(TrashCommand),
    CancelQuery(u64),
    Signal(Signalling, Query),
    Backup(trefoil_backup::Request),
    ShowBackupProgress(u64),
    Modify(Modification),
}

impl Command {
    /// Whether it creates a table or a view.
    pub fn creates(&self) -> bool {
        use Definition::{CreateTableAs, CreateView, Materialize};
        match self {
            Self::Define(it) => matches!(
                **it,
                CreateTableAs { .. }
                    | CreateView { .. }
                    | Materialize { action: Materialization::Create(_), .. }
            ),
            other => matches!(other, Self::CreateTable { .. }),
        }
    }

    /// Its name, if it takes effect at once, so that no rollback could undo it.
    pub fn irreversible_name(&self) -> Option<&'static str> {
        Some(match self {
            Self::Trash(command) => command.tag(),
            Self::Backup(it) if matches!(it.action, trefoil_backup::Action::Restore { .. }) => {
                "RESTORE"
            }
            Self::CopyIn(.., CopyOptions { attempt: Some(_), .. }) => "COPY with ATTEMPT",
            Self::Drain { draining: true, .. } => "DRAIN NODE",
            Self::Drain { draining: false, .. } => "UNDRAIN NODE",
            Self::RemoveNode(_) => "REMOVE NODE",
            Self::Recover { .. } => "RECOVER",
            Self::AcceptClocks => "ACCEPT CLOCKS",
            Self::FinishUpgrade => "FINISH UPGRADE",
            _ => return None,
        })
    }

    /// The tables that it defines or writes.
    pub fn changed_tables(&self) -> &[TableName] {
        std::slice::from_ref(match self {
            Self::CreateTable { name, .. } => name,
            Self::InsertValues(to, _) | Self::InsertQuery(to, _) | Self::CopyIn(to, ..) => {
                &to.table
            }
            Self::Modify(delete) => &delete.table,
            Self::Define(definition) => return definition.tables(),
            _ => return &[],
        })
    }
}

/// Where rows are written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// The table.
    pub table: TableName,
    /// If empty, the table's own, in their order.
    pub columns: Vec<String>,
    /// An `INSERT`'s `ON CONFLICT`.
    pub conflict: Option<Conflict>,
}

impl Statement {
    /// Parses statements that are separated by semicolons. Empty ones are left out.
    ///
    /// Of a query, only the tokens are read here: see `Session::check_syntax`.
    pub fn parse_all(sql: &str) -> Result<Vec<Self>> {
        off_the_reactor(sql.len(), || {
            let statements = split(sql)?;
            let mut allowance = query::Allowance::default();
            let parse = |sql| Ok(Self::new(command(sql, &mut allowance)?, sql));
            statements.into_iter().map(parse).collect::<Result<_>>()
        })
        .map_err(|error| discreet(sql, error))
    }

    fn new(command: Command, sql: &str) -> Self {
        use Command::*;
        let moves_rows = matches!(
            command,
            Query(_)
                | CopyOut(..)
                | Declare(..)
                | Named(_)
                | InsertValues(..)
                | InsertQuery(..)
                | CopyIn(..)
                | Modify(_)
        );
        use Definition::{CreateTableAs, CreateView, Materialize};
        let has_query = matches!(&command, Define(it)
            if matches!(**it, CreateTableAs { .. } | CreateView { .. } | Materialize { .. }));
        let shown = if has_query { secrets::without_secrets(sql) } else { sql.into() };
        Self(
            Arc::new(command),
            (!moves_rows).then(|| secrets::without_password(&shown).into()),
            sql.len(),
        )
    }

    /// What the audit log says of it. That holds no password, and no rows.
    pub fn summary(&self) -> String {
        match (&*self.0, &self.1) {
            (_, Some(text)) => text.to_string(),
            (
                Command::InsertValues(to, _)
                | Command::InsertQuery(to, _)
                | Command::CopyIn(to, ..),
                _,
            ) => writing_to(&to.table.to_string()),
            (Command::Modify(delete), _) => writing_to(&delete.table.to_string()),
            _ => "run a query".into(),
        }
    }

    /// Fails if the audit log could not show all that it does. A new table shows its own definition.
    pub fn check_can_be_recorded(&self) -> Result<()> {
        let most = trefoil_cluster::audit::MAX_STATEMENT_BYTES;
        if self.summary().len() <= most || self.0.creates() {
            return Ok(());
        }
        Err(trefoil_model::ErrorKind::TooLarge
            .error(format!("the audit log takes no statement of over {most} bytes"))
            .with_hint("Split it into several."))
    }

    /// Whether it only reads, so that abandoning it loses nothing.
    pub fn is_query(&self) -> bool {
        use Command::*;
        matches!(*self.0, Query(_) | CopyOut(..) | Show(_) | Declare(..))
    }

    /// What it asks of the gateway, if it is about a cursor or a prepared statement.
    pub fn named(&self) -> Option<&Named> {
        if let Command::Named(named) = &*self.0 { Some(named) } else { None }
    }

    /// Whether it is `INSERT ... VALUES`, which reads a text parameter as its column's type.
    pub fn inserts_values(&self) -> bool {
        matches!(*self.0, Command::InsertValues(..))
    }

    /// Whether it is `INSERT ... VALUES` whose count is known only once it is saved.
    pub fn may_skip_rows(&self) -> bool {
        let Command::InsertValues(target, _) = &*self.0 else { return false };
        matches!(target.conflict, Some(Conflict { assignments: None, .. }))
    }

    /// The parameters that its query uses without a cast to text, counting from zero.
    pub fn parameters_not_cast_to_text(&self) -> Result<BTreeSet<usize>> {
        placeholders::not_cast_to_text(self.query().map_or("", |query| &query.text))
    }

    /// The same statement, with a cast at each use of a parameter that has a type among these. That is how
    /// the planner learns of a type which Arrow lacks.
    pub fn with_parameters_cast(&self, types: &[Option<&str>]) -> Result<Self> {
        // Casts make a text longer, and that of `VALUES` has no other bound.
        let used = std::cell::Cell::new(0);
        let respell = |sql: &str| {
            used.set(used.get() + if sql.contains('$') { sql.len() } else { 0 });
            query::check_length(used.get()).and_then(|()| placeholders::with_casts(sql, types))
        };
        let cast = |query: &Query| Result::<_>::Ok(Query::new(&respell(&query.text)?));
        let command = off_the_reactor(self.2, || {
            Result::<_>::Ok(match &*self.0 {
                Command::Query(query) => Some(Command::Query(cast(query)?)),
                Command::InsertQuery(to, query) => {
                    Some(Command::InsertQuery(to.clone(), cast(query)?))
                }
                Command::CopyOut(query, format) => {
                    Some(Command::CopyOut(cast(query)?, format.clone()))
                }
                Command::Declare(cursor, query) => {
                    Some(Command::Declare(cursor.clone(), cast(query)?))
                }
                Command::Define(it) if let Some(query) = it.query() => {
                    Some(Command::Define(it.with_query(cast(query)?).into()))
                }
                Command::Signal(call, query) => Some(Command::Signal(call.clone(), cast(query)?)),
                Command::Modify(delete) => Some(Command::Modify(delete.respelled(respell)?)),
                Command::InsertValues(to, rows) => {
                    Some(Command::InsertValues(to.clone(), rows.respelled(respell)?))
                }
                _ => None,
            })
        })?;
        let bytes = |command: &Command| match command {
            Command::InsertValues(_, rows) => rows.bytes(),
            _ => 0,
        };
        Ok(command.map_or_else(
            || self.clone(),
            |it| {
                let bytes = self.2.max(bytes(&it));
                Self(Arc::new(it), self.1.clone(), bytes)
            },
        ))
    }

    /// About the memory that it takes.
    pub fn kept_bytes(&self) -> usize {
        /// Lists of names take several times their text, but none is very long.
        const LISTS_BYTES: usize = 64 << 10;

        let of = |inner: &Option<Self>| inner.as_ref().map_or(0, Self::kept_bytes);
        self.2
            + match (&*self.0, self.query()) {
                (Command::InsertValues(..), _) => 0,
                (Command::Named(Named::Prepare { types, statement, .. }), _) => {
                    of(types) + statement.kept_bytes()
                }
                (Command::Named(Named::Execute { arguments, .. }), _) => arguments.bytes(),
                (_, Some(query)) => query.shape.as_ref().map_or(0, |shape| shape.bytes()),
                _ => self.2 + 8 * self.2.min(LISTS_BYTES),
            }
    }

    /// The query that it is, or has in it.
    pub fn query(&self) -> Option<&Query> {
        match &*self.0 {
            Command::Query(query)
            | Command::InsertQuery(_, query)
            | Command::CopyOut(query, _)
            | Command::Modify(Modification { rows: query, .. })
            | Command::Signal(_, query)
            | Command::Declare(_, query) => Some(query),
            Command::Define(definition) => definition.query(),
            _ => None,
        }
    }

    /// The text of its query, or of the rows of its `VALUES`.
    pub fn source(&self) -> Option<&str> {
        match &*self.0 {
            Command::InsertValues(_, rows) => Some(rows.text()),
            _ => self.query().map(|query| &*query.text),
        }
    }

    /// Whether a name or a keyword in that passes a test.
    pub fn has_name(&self, test: impl Fn(&str) -> bool) -> bool {
        let is_in = |text| Lexer::new(text).names().any(|name| test(cut_name(&name)));
        off_the_reactor(self.2, || self.source().is_some_and(is_in))
    }

    /// False only if it reads no table's rows.
    pub fn may_read(&self) -> bool {
        matches!(&*self.0, Command::Define(it) if matches!(**it, Definition::Materialize { .. }))
            || self.has_name(|word| matches!(word, "from" | "table"))
    }

    /// Its text, if it can give names to tables or columns.
    pub fn definition(&self) -> Option<&str> {
        use Command::*;
        self.1.as_deref().filter(|_| matches!(*self.0, CreateTable { .. } | Define(_) | Trash(_)))
    }

    /// Whether its only effect is on the connection's later statements.
    pub fn is_about_the_connection(&self) -> bool {
        use Command::*;
        matches!(
            *self.0,
            Set { .. }
                | Reset(_)
                | Begin(_)
                | SetTransaction(_)
                | SetCharacteristics(_)
                | Commit
                | Rollback
        ) || matches!(*self.0, Savepoint(_) | Release(_) | RollbackTo(_) | Declare(..) | Named(_))
    }
}

/// What the audit log says of a write.
pub fn writing_to(table: &str) -> String {
    format!("write to {table}")
}

fn split(sql: &str) -> Result<Vec<&str>> {
    let mut statements = Vec::new();
    let mut lexer = Lexer::new(sql);
    loop {
        while lexer.symbol(b';') {}
        if lexer.peek()? == Token::End {
            return Ok(statements);
        }
        if statements.len() == MAX_STATEMENTS {
            let message = format!("a message has over {MAX_STATEMENTS} statements");
            return Err(ErrorKind::TooLarge.error(message));
        }
        let (start, mut end) = (lexer, lexer);
        while !matches!(lexer.next()?, Token::Symbol(b';') | Token::End) {
            end = lexer;
        }
        statements.push(end.since(start));
    }
}

fn node(lexer: &mut Lexer) -> Result<NodeId> {
    let start = *lexer;
    lexer.value()?.parse().map(NodeId).map_err(|_| start.expected("a node's number"))
}

/// What follows `RECOVER WITHOUT`: nodes, partitions or both.
fn recover(lexer: &mut Lexer) -> Result<Command> {
    let partition = |lexer: &mut Lexer| {
        let start = *lexer;
        let id = lexer.value()?.parse().map(trefoil_model::PartitionId);
        id.map_err(|_| start.expected("a partition's number"))
    };
    let lost = if lexer.keywords("node") { lexer.list(node)? } else { Vec::new() };
    let emptied = if lexer.keywords("partition") { lexer.list(partition)? } else { Vec::new() };
    if lost.is_empty() && emptied.is_empty() {
        return Err(lexer.expected("NODE or PARTITION"));
    }
    Ok(Command::Recover { lost, emptied })
}

fn command(sql: &str, allowance: &mut query::Allowance) -> Result<Command> {
    let lexer = &mut Lexer::new(sql);
    let Token::Word(verb) = lexer.next()? else {
        return allowance.parse(sql).map(Command::Query);
    };
    let (verb, mut ahead) = (verb.to_ascii_lowercase(), *lexer);
    if let Some(command) = objects::parse(&verb, &mut ahead, allowance)? {
        return ahead.expect_end().map(|()| command);
    }
    let command = match verb.as_str() {
        "select" if let Some(command) = signals::parse(sql, allowance)? => return Ok(command),
        "insert" => return insert(lexer, "", allowance),
        "with" if let Some(rest) = after_ctes(sql)? => {
            return insert(&mut { rest.1 }, rest.0, allowance);
        }
        "delete" => return modification::delete(lexer, allowance).map(Command::Modify),
        "update" => return modification::update(lexer, allowance).map(Command::Modify),
        "truncate" => return modification::truncate(lexer, allowance).map(Command::Modify),
        "copy" => copy::parse(lexer, allowance)?,
        "create" if lexer.keywords("external table") => return Err(touches_files()),
        "create" if lexer.keywords("user") => users::create(lexer, true)?,
        "create" if lexer.keywords("role") => users::create(lexer, false)?,
        "alter" if lexer.any_of(&["user", "role"]).is_some() => users::alter(lexer)?,
        "drop" if lexer.any_of(&["user", "role"]).is_some() => users::drop(lexer)?,
        "cancel" if lexer.keywords("query") => {
            let start = *lexer;
            let id = lexer.value()?.parse();
            Command::CancelQuery(id.map_err(|_| start.expected("an id from system.queries"))?)
        }
        "grant" if rights::is_on_objects(*lexer) => rights::grant(lexer, false)?,
        "revoke" if rights::is_on_objects(*lexer) => rights::grant(lexer, true)?,
        "alter" if lexer.keywords("default privileges") => rights::defaults(lexer)?,
        "alter" if lexer.keywords("schema") => rights::schema_owner(lexer)?,
        "reassign" if lexer.keywords("owned by") => rights::reassign(lexer)?,
        "create" if lexer.keywords("policy") => rights::create_policy(lexer)?,
        "drop" if lexer.keywords("policy") => rights::drop_policy(lexer)?,
        "grant" => users::grant(lexer)?,
        "revoke" => users::revoke(lexer)?,
        "set" => set(lexer)?,
        "reset" => Command::Reset(all_or(lexer, setting_name)?),
        "backup" if lexer.keywords("to") => Command::Backup(backup::parse(Verb::Backup, lexer)?),
        "restore" if lexer.keywords("from") => {
            Command::Backup(backup::parse(Verb::Restore, lexer)?)
        }
        "verify" if lexer.keywords("backup from") => {
            Command::Backup(backup::parse(Verb::Verify, lexer)?)
        }
        "show" if lexer.keywords("backup progress") => {
            let start = *lexer;
            let job = lexer.value()?.parse();
            Command::ShowBackupProgress(job.map_err(|_| start.expected("a job's number"))?)
        }
        "show" if lexer.keywords("tables") => Command::Query(Query::new(listing::TABLES)),
        "describe" | "desc" => Command::Query(Query::new(&listing::columns(lexer)?)),
        "show" => Command::Show(all_or(lexer, setting_name)?),
        "begin" | "start" => {
            lexer.any_of(&["work", "transaction"]);
            Command::Begin(transaction_modes(lexer)?)
        }
        "commit" | "end" => end_transaction(lexer, Command::Commit)?,
        "rollback" | "abort" => end_transaction(lexer, Command::Rollback)?,
        "savepoint" => Command::Savepoint(cut_name(&lexer.name()?).into()),
        "release" => Command::Release(savepoint_name(lexer)?),
        "discard" => match lexer.any_of(&["all", "plans", "sequences", "temp", "temporary"]) {
            Some("all") => Command::DiscardAll,
            Some("plans") => Command::ClearNothing("DISCARD PLANS"),
            Some("sequences") => Command::ClearNothing("DISCARD SEQUENCES"),
            Some(_) => Command::Define(Definition::DropTemporary.into()),
            None => return Err(lexer.expected("ALL, PLANS, SEQUENCES or TEMP")),
        },
        "unlisten" if lexer.symbol(b'*') || lexer.name().is_ok() => {
            Command::ClearNothing("UNLISTEN")
        }
        "declare" => return named::declare(sql, lexer, allowance),
        "fetch" => Command::Named(named::fetch(lexer, false)?),
        "move" => Command::Named(named::fetch(lexer, true)?),
        "close" => Command::Named(Named::Close(all_or(lexer, Lexer::name)?)),
        "prepare" => return named::prepare(sql, lexer, allowance).map(Command::Named),
        "execute" => Command::Named(named::execute(lexer, allowance)?),
        "deallocate" => Command::Named(named::deallocate(lexer)?),
        "checkpoint" => Command::Checkpoint,
        "confirm" if lexer.keywords("users") => users::confirm(),
        "accept" if lexer.keywords("clocks") => Command::AcceptClocks,
        "finish" if lexer.keywords("upgrade") => Command::FinishUpgrade,
        "restore" => trash::restore(lexer)?,
        "purge" => Command::Trash(trash::purge(lexer)?),
        "drain" if lexer.keywords("node") => Command::Drain { node: node(lexer)?, draining: true },
        "remove" if lexer.keywords("node") => Command::RemoveNode(node(lexer)?),
        "undrain" if lexer.keywords("node") => {
            Command::Drain { node: node(lexer)?, draining: false }
        }
        "recover" if lexer.keywords("without") => recover(lexer)?,
        _ => return allowance.parse(sql).map(Command::Query),
    };
    lexer.expect_end()?;
    Ok(command)
}

/// If a `WITH` clause is followed by an `INSERT`: that clause, and what follows the word.
fn after_ctes(sql: &str) -> Result<Option<(&str, Lexer<'_>)>> {
    if !crate::lexer::mentions(sql, "insert") {
        return Ok(None);
    }
    let (start, mut lexer, mut depth) = (Lexer::new(sql), Lexer::new(sql), 0usize);
    loop {
        match lexer.next()? {
            Token::End => return Ok(None),
            Token::Symbol(b'(') => depth += 1,
            Token::Symbol(b')') => depth = depth.saturating_sub(1),
            _ => continue,
        }
        if depth == 0 && { lexer }.keywords("insert into") {
            let ctes = lexer.since(start);
            return lexer.next().map(|_| Some((ctes, lexer)));
        }
    }
}

/// `ctes` is the `WITH` clause that came before it, if any did.
fn insert(lexer: &mut Lexer, ctes: &str, allowance: &mut query::Allowance) -> Result<Command> {
    lexer.expect_keywords("into")?;
    let table = table_name(lexer)?;
    let alias = if lexer.keywords("as") { lexer.name()? } else { str::to_owned(&table) };
    let (mut target, source) = (target(table, lexer)?, *lexer);
    if target.columns.is_empty() && lexer.keywords("default values") {
        let values = Values::of_row(&["DEFAULT"])?;
        target.conflict = Conflict::parse(lexer, &alias)?;
        return Ok(Command::InsertValues(target, values));
    }
    if let Some(values) = Values::of_insert(lexer, ctes)? {
        query::check_length(ctes.len())?;
        target.conflict = Conflict::parse(lexer, &alias)?;
        return Ok(Command::InsertValues(target, values));
    }
    *lexer = source;
    let query = match Conflict::query_before(lexer)? {
        query if ctes.is_empty() => allowance.parse(query)?,
        query if has_default(Lexer::new(query))? => {
            let error = ErrorKind::Unsupported.error("DEFAULT after WITH is not supported");
            return Err(error.with_hint("Name the other columns, and leave this one out."));
        }
        query => allowance.parse(&format!("{ctes} ({query}\n)"))?,
    };
    target.conflict = Conflict::parse(lexer, &alias)?;
    Ok(Command::InsertQuery(target, query))
}

/// Whether `DEFAULT` is an item of a list.
fn has_default(mut lexer: Lexer) -> Result<bool> {
    loop {
        match lexer.next()? {
            Token::End => return Ok(false),
            Token::Symbol(b'(' | b',') if lexer.keywords("default") => return Ok(true),
            _ => {}
        }
    }
}

/// Reads the list of columns that may follow the name of a `table`.
fn target(table: TableName, lexer: &mut Lexer) -> Result<Target> {
    let mut ahead = *lexer;
    let listed = ahead.symbol(b'(')
        && !ahead.symbol(b'(')
        && ahead.any_of(&["select", "with", "values"]).is_none();
    let columns = if listed { lexer.group(Lexer::name)? } else { Vec::new() };
    Ok(Target { table, columns, conflict: None })
}

fn set(lexer: &mut Lexer) -> Result<Command> {
    if lexer.keywords("session authorization default") {
        return Ok(Command::ClearNothing("SET"));
    }
    if lexer.keywords("transaction snapshot") {
        let (name, value) = ("trefoil.snapshot".into(), Some(lexer.value()?));
        return Ok(Command::Set { name, value, local: true });
    }
    if lexer.keywords("transaction") {
        return Ok(Command::SetTransaction(transaction_modes(lexer)?));
    }
    if lexer.keywords("session characteristics as transaction") {
        return Ok(Command::SetCharacteristics(transaction_modes(lexer)?));
    }
    let local = lexer.any_of(&["session", "local"]) == Some("local");
    let needs_no_sign = { *lexer }.any_of(&["time zone", "names", "schema", "role"]).is_some();
    let name = setting_name(lexer)?;
    if !(lexer.symbol(b'=') || lexer.keywords("to") || needs_no_sign) {
        return Err(lexer.expected("\"=\" or TO"));
    }
    let is = |setting| name.eq_ignore_ascii_case(setting);
    if lexer.keywords("default") || is("timezone") && lexer.keywords("local") {
        return Ok(Command::Set { name, value: None, local });
    }
    let mut items = lexer.list(Lexer::value)?;
    if is("search_path") {
        items.iter_mut().for_each(|item| *item = trefoil_scalar::quote_name(item));
    }
    Ok(Command::Set { name, value: Some(items.join(", ")), local })
}

fn setting_name(lexer: &mut Lexer) -> Result<String> {
    const PHRASES: [(&str, &str); 4] = [
        ("schema", "search_path"),
        ("time zone", "timezone"),
        ("names", "client_encoding"),
        ("transaction isolation level", "transaction_isolation"),
    ];
    if let Some(&(_, name)) = PHRASES.iter().find(|(words, _)| lexer.keywords(words)) {
        return Ok(name.into());
    }
    let name = lexer.name()?;
    Ok(if lexer.symbol(b'.') { format!("{name}.{}", lexer.name()?) } else { name })
}

/// `None` for `ALL`.
fn all_or<'a>(
    lexer: &mut Lexer<'a>,
    name: fn(&mut Lexer<'a>) -> Result<String>,
) -> Result<Option<String>> {
    if lexer.keywords("all") { Ok(None) } else { name(lexer).map(Some) }
}

/// `DEFERRABLE` is passed over. It asks for a snapshot that can cause no failure, which any is.
fn transaction_modes(lexer: &mut Lexer) -> Result<GivenModes> {
    const MODES: &[&str] =
        &["read only", "read write", "deferrable", "not deferrable", "isolation level"];
    let mut given = GivenModes::default();
    while let Some(mode) = lexer.any_of(MODES) {
        if mode.starts_with("read") {
            given.read_only = Some(mode == "read only");
        } else if mode == "isolation level" {
            let level = Isolation::ALL.into_iter().find(|it| lexer.keywords(it.name()));
            given.isolation = Some(level.ok_or_else(|| lexer.expected("a level of isolation"))?);
        }
        lexer.symbol(b',');
    }
    Ok(given)
}

fn end_transaction(lexer: &mut Lexer, command: Command) -> Result<Command> {
    lexer.any_of(&["work", "transaction"]);
    lexer.keywords("and no chain");
    if matches!(command, Command::Rollback) && lexer.keywords("to") {
        return savepoint_name(lexer).map(Command::RollbackTo);
    }
    match lexer.any_of(&["prepared", "and chain"]) {
        Some(_) => {
            Err(ErrorKind::Unsupported.error("chained and prepared transactions are not supported"))
        }
        None => Ok(command),
    }
}

/// A name, after the word `SAVEPOINT` unless that is the name.
fn savepoint_name(lexer: &mut Lexer) -> Result<String> {
    let mut ahead = *lexer;
    if ahead.keywords("savepoint") && ahead.peek()? != Token::End {
        *lexer = ahead;
    }
    Ok(cut_name(&lexer.name()?).into())
}

fn touches_files() -> Error {
    ErrorKind::Forbidden
        .error("SQL cannot read or write the server's files, or run its programs")
        .with_hint("Use COPY ... FROM STDIN or TO STDOUT, or psql's \\copy.")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn parsed(sql: &str) -> String {
        format!("{:?}", Statement::parse_all(sql).unwrap()[0].0)
    }

    #[test]
    fn only_bare_semicolons_separate_statements() {
        let sql = "; select ';' ;; /* ; */ select $$;$$ -- ;\n;";
        assert_eq!(split(sql).unwrap(), ["select ';'", "select $$;$$"]);
        assert!(split(" -- nothing").unwrap().is_empty());
    }

    #[test]
    fn different_spellings_mean_the_same() {
        for (one, other) in [
            ("SET TIME ZONE 'UTC'", "set session timezone to 'UTC'"),
            ("SET TIME ZONE LOCAL", "set timezone = default"),
            ("SET trefoil.layout = By_Time", "set trefoil.layout to 'by_time'"),
            (
                "START TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY",
                "begin read only isolation level serializable",
            ),
            ("DROP TABLE trefoil.public.T RESTRICT", "drop table public.\"t\""),
            ("END WORK", "commit"),
        ] {
            assert_eq!(parsed(one), parsed(other));
        }
    }

    #[test]
    fn each_refusal_has_its_own_kind() {
        use ErrorKind::*;
        for (sql, kind) in [
            ("selec 1", Syntax),
            ("select 1; checkpoint now", Syntax),
            ("insert into t values (1), (1, 2)", Syntax),
            ("insert into t values (1) returning *", Unsupported),
            ("insert into system.nodes values (1)", Forbidden),
            ("update t set v = 1 returning v", Unsupported),
            ("delete from t returning *", Unsupported),
            ("delete from t where k = 1 limit 1", Syntax),
            ("commit and chain", Unsupported),
            ("create external table t stored as csv location '/etc/passwd'", Forbidden),
            ("copy t from '/etc/passwd'", Forbidden),
            ("copy (select 1) to program 'true'", Forbidden),
        ] {
            let tree = |it: Vec<Statement>| parse_query(&it[0].query().unwrap().text).map(drop);
            assert_eq!(Statement::parse_all(sql).and_then(tree).unwrap_err().kind, kind, "{sql}");
        }
    }

    proptest! {
        #[test]
        fn no_text_makes_the_parser_panic(
            sql in r#"(insert into t values |prepare p |fetch |copy t |set |create table t |select )([-(),;'"$\\/*.:eé1 ]|E'|from stdin|::int){0,24}"#
        ) {
            let _ = Statement::parse_all(&sql);
        }
    }

    #[test]
    fn fuzz_statements() {
        let valid = [
            "CREATE TABLE t (time timestamptz, \"k\" text, PRIMARY KEY (time, k)) WITH (shards = 2, \
             layouts = 'a (k, time)', time_window = '1.5 hours', retention = '90 days')",
            "INSERT INTO t (time, k) VALUES ('2026-01-01'::timestamptz, E'\\u00e9\\101'), ($1, $q$x$q$)",
            "COPY t (k) FROM STDIN (FORMAT csv, DELIMITER ';', QUOTE '\"'); ALTER TABLE t SET (shards = 3)",
            "CREATE USER ada /* c */ PASSWORD 'é' CONNECTION LIMIT 3 IN ROLE reader; GRANT admin TO ada",
            "ALTER USER ada SET statement_timeout = '1.5s'; SET LOCAL TIME ZONE '+05:30'; CANCEL QUERY 7",
            "PREPARE p (int) AS SELECT $1; EXECUTE p (1); DECLARE c CURSOR FOR SELECT 1; FETCH 5 FROM c",
            "SELECT k, avg(v) FROM t WHERE time > now() - interval '1 hour' AND k IN ('a', 'b') GROUP BY 1",
        ];
        trefoil_fuzz::Fuzzer::new(100_000).run(&valid, |_, bytes| {
            let sql = String::from_utf8_lossy(bytes);
            redact(&sql);
            without_secrets(&sql);
            Statement::parse_all(&sql)
        });
    }
}
