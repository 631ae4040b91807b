//! Keeps the readings that a transaction dates by `now()` from replacing one another.
//!
//! `now()` stands still in a transaction, so two statements can give one series the same time. PostgreSQL would refuse
//! the second. Here it runs again with its own time as `now()`, and so do that table's later ones.
//! The transaction's time follows, so that no reading lies in its future.

use std::sync::Arc;

use foldhash::HashSet;
use parking_lot::Mutex;
use trefoil_model::{Error, ErrorKind, Result, Rows, TableId, TableKind};
use trefoil_sql::lexer::mentions;
use trefoil_sql::statement::{Command, Statement};

use super::Load;
use super::waiting::key_hash;
use crate::Session;

/// A table whose keys are not all remembered counts as having had one twice.
const MOST_KEYS: usize = 200_000;

/// The readings that one transaction may have dated by its clock.
#[derive(Default)]
pub(crate) struct Dated {
    keys: HashSet<(TableId, u64)>,
    /// The tables in which each statement has its own time.
    crowded: HashSet<TableId>,
    /// The last such time.
    pub last_time: Option<i64>,
}

/// A load's part in that.
pub(super) struct Dating {
    dated: Arc<Mutex<Dated>>,
    /// Whether its statement says what becomes of a row with the same key, or has its own time.
    has_rule: bool,
    /// The transaction's time, if the statement can have that only as a value, and so cannot be given another.
    passed_on: Option<i64>,
}

/// Has a statement run again. No client sees it.
pub(crate) fn time_is_taken() -> Error {
    ErrorKind::Internal.error("an earlier statement has given a reading the same time")
}

fn may_read_clock(text: &str) -> bool {
    ["now", "_timestamp", "localtime", "current_time"].iter().any(|word| mentions(text, word))
}

impl Load {
    /// The same, for a statement of this session's, or else for rows that come without one.
    pub fn dating_in(mut self, session: &Session, statement: Option<&Statement>) -> Self {
        let stands_still = session.transaction.is_some() || session.is_isolated();
        let is_timed = self.table.declaration.kind == TableKind::Readings;
        let Some(open) = session.open().filter(|_| stands_still && is_timed) else { return self };
        let command = statement.map(|it| &*it.0);
        let target = match command {
            Some(
                Command::InsertValues(to, _)
                | Command::InsertQuery(to, _)
                | Command::CopyIn(to, ..),
            ) => Some(to),
            _ => None,
        };
        let time = self.table.time;
        let position = target.and_then(|to| match &to.columns[..] {
            [] => super::shown_columns(&self.table).position(|it| it == time),
            names => names.iter().position(|it| self.table.column(it) == Some(time)),
        });
        let default = self.table.declared_at(time).and_then(|it| it.default.clone());
        let by_default = default.is_some_and(|it| may_read_clock(&it));
        let (is_dated, can_run_again) = match command {
            Some(Command::InsertValues(_, values)) => {
                let mut is_dated = by_default && position.is_none_or(|it| it >= values.width);
                let look = |cell: trefoil_sql::statement::Cell| {
                    is_dated |= Some(cell.position) == position
                        && (may_read_clock(cell.text)
                            || by_default && mentions(cell.text, "default"));
                    Ok(())
                };
                // A fault in the rows is reported when they are built.
                let _ = trefoil_sql::off_the_reactor(values.bytes(), || values.for_each(look));
                (is_dated, true)
            }
            Some(Command::InsertQuery(_, query)) => {
                let has_view = || statement.is_some_and(|it| session.names_a_view(it));
                (by_default || may_read_clock(&query.text) || has_view(), true)
            }
            _ => (by_default && position.is_none(), false),
        };
        let passed_on = session.variables.settings.transaction_time.filter(|_| !is_dated);
        if !is_dated && passed_on.is_none() {
            return self;
        }
        let (dated, has_rule) = (open.dated.lock(), target.is_some_and(|it| it.conflict.is_some()));
        self.has_own_time = is_dated
            && !has_rule
            && (dated.crowded.contains(&self.id)
                || !can_run_again && dated.keys.iter().any(|it| it.0 == self.id));
        let has_rule = has_rule || self.has_own_time;
        self.dating = Some(Dating { dated: open.dated.clone(), has_rule, passed_on });
        self
    }

    /// Whether saving its rows may fail with [`time_is_taken`].
    pub fn may_have_to_run_again(&self) -> bool {
        self.dating.as_ref().is_some_and(|it| !it.has_rule && it.passed_on.is_none())
    }

    /// Takes note of its next rows. Fails if an earlier statement has dated one of them alike.
    pub(super) fn check_dates(&mut self, rows: &Rows) -> Result<()> {
        let Some(Dating { dated, has_rule, passed_on }) = &self.dating else { return Ok(()) };
        let mut dated = dated.lock();
        let places =
            rows.keys.rows().filter(|it| passed_on.is_none_or(|now| rows.keys.times[it.0] == now));
        for key in places.map(|place| (self.id, key_hash(rows, place)[0])) {
            if !has_rule && dated.keys.contains(&key) {
                dated.crowded.insert(self.id);
                return Err(match self.saved {
                    0 if passed_on.is_none() => time_is_taken(),
                    _ => ErrorKind::DuplicateKey
                        .error(time_is_taken().message)
                        .with_hint("Date the rows by clock_timestamp(), or write ON CONFLICT."),
                });
            } else if dated.keys.len() + self.dated_keys.len() < MOST_KEYS {
                self.dated_keys.push(key);
            } else {
                dated.crowded.insert(self.id);
            }
        }
        Ok(())
    }

    /// Leaves its keys to the statements that follow.
    pub(super) fn end_dating(&mut self) {
        if let Some(dating) = &self.dating {
            let mut dated = dating.dated.lock();
            dated.keys.extend(self.dated_keys.drain(..));
            dated.last_time = dated.last_time.max(self.has_own_time.then(|| self.snapshot.now()));
        }
    }
}
