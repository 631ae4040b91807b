//! Keeps the readings that a transaction dates by `now()` from replacing one another.
//!
//! `now()` stands still in a transaction, so two statements can give one series the same time. PostgreSQL would refuse
//! the second. Here it runs again with its own time as `now()`, and so do that table's later ones.
//! The transaction's time follows, so that no reading lies in its future.

use std::cell::LazyCell;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::datatypes::Schema;
use foldhash::HashSet;
use parking_lot::Mutex;
use trefoil_model::{Error, ErrorKind, Result, Rows, TableId, TableKind};
use trefoil_sql::lexer::mentions;
use trefoil_sql::off_the_reactor;
use trefoil_sql::statement::{Command, Statement};

use super::Load;
use super::waiting::{key_hash, only};
use crate::Session;

/// In a table whose keys are not all remembered, each is looked up.
const MOST_KEYS: usize = 200_000;

/// The readings that one transaction may have dated by its clock.
#[derive(Default)]
pub(crate) struct Dated {
    keys: HashSet<(TableId, u64)>,
    /// The tables that have had more.
    unlisted: HashSet<TableId>,
    /// The tables in which each statement has its own time.
    crowded: HashSet<TableId>,
    /// The last such time, or the one that has replaced a stale snapshot's.
    pub last_time: Option<i64>,
    /// Whether the transaction's time may still be a stale snapshot's.
    pub may_be_stale: bool,
    /// Whether an argument of an `EXECUTE` has read the clock.
    is_in_parameters: bool,
}

/// A load's part in that.
pub(super) struct Dating {
    dated: Arc<Mutex<Dated>>,
    /// Whether its statement says what becomes of a row with the same key, or has its own time.
    has_rule: bool,
    /// The times that may be the transaction's, if the statement has that only as a value, and so cannot be given another.
    passed_on: Option<RangeInclusive<i64>>,
    /// Whether earlier statements have dated more of its table's rows than are remembered.
    follows_unlisted: bool,
    /// The columns of the key whose defaults read the clock.
    by_default: Vec<usize>,
}

impl Dating {
    /// The keys of those of these rows that an earlier statement may have had. Adds to the statement's `own`.
    fn suspects(&self, table: TableId, rows: &Rows, own: &mut Vec<(TableId, u64)>) -> Rows {
        let mut dated = self.dated.lock();
        only(&Rows::new(rows.keys.clone(), Vec::new()), |place| {
            if self.passed_on.as_ref().is_some_and(|it| !it.contains(&rows.keys.times[place.0])) {
                return false;
            }
            let key = (table, key_hash(rows, place)[0]);
            if dated.keys.len() + own.len() < MOST_KEYS {
                own.push(key);
            } else {
                dated.unlisted.insert(table);
            }
            !self.has_rule && (self.follows_unlisted || dated.keys.contains(&key))
        })
    }
}

/// Has a statement run again. No client sees it.
pub(crate) fn time_is_taken() -> Error {
    ErrorKind::Internal.error("an earlier statement has given a reading the same time")
}

pub(super) fn may_read_clock(text: &str) -> bool {
    ["now", "_timestamp", "localtime", "current_time"].iter().any(|word| mentions(text, word))
}

/// What a time can be once it has been through a client that knows only milliseconds.
pub(super) fn about(time: i64) -> RangeInclusive<i64> {
    time - 999..=time + 999
}

impl Session {
    /// Whether its statements share their `now()`.
    pub(super) fn has_one_time(&self) -> bool {
        self.transaction.is_some() || self.is_isolated()
    }

    /// Whether the next statement's `now()` may be that of a stale snapshot, which other connections share.
    pub(crate) fn may_have_stale_time(&self) -> bool {
        let settings = &self.variables.settings;
        match &self.transaction {
            _ if settings.snapshot.is_some() => false,
            Some(open) => open.dated.lock().may_be_stale,
            None => !settings.max_staleness.is_zero() && self.is_isolated(),
        }
    }

    /// Moves `now()` on to the present, for the next statement and the rest of its transaction.
    pub(crate) async fn renew_time(&mut self) -> Result<()> {
        let now = Some(self.fresh_snapshot().await?.now());
        self.variables.settings.transaction_time = now;
        if let Some(open) = &self.transaction {
            let mut dated = open.dated.lock();
            (dated.last_time, dated.may_be_stale) = (now, false);
        }
        Ok(())
    }

    /// Keeps the query that computes a write's arguments from taking a stale snapshot's time.
    pub async fn freshen_arguments(
        &mut self,
        statement: &Statement,
        texts: &[String],
    ) -> Result<()> {
        if statement.0.changed_tables().is_empty() || !texts.iter().any(|it| may_read_clock(it)) {
            return Ok(());
        }
        self.variables.settings.recency.note_write();
        if self.may_have_stale_time() { self.renew_time().await } else { Ok(()) }
    }

    /// Says what the next statement's parameters were computed from.
    pub fn note_arguments(&self, texts: &[String]) {
        if let Some(open) = self.open() {
            open.dated.lock().is_in_parameters |= texts.iter().any(|it| may_read_clock(it));
        }
    }
}

impl Load {
    fn is_key(&self, column: usize) -> bool {
        column == self.table.time || self.table.tags.contains(&column)
    }

    /// The same, for a statement of this session's, or else for rows that come without one.
    pub fn dating_in(mut self, session: &Session, statement: Option<&Statement>) -> Self {
        let stands_still = session.has_one_time();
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
        let columns = match target.map(|to| &to.columns[..]) {
            None => Vec::new(),
            Some([]) => Vec::from_iter(super::shown_columns(&self.table)),
            Some(names) => names.iter().filter_map(|it| self.table.column(it)).collect(),
        };
        let by_default = Vec::from_iter(super::shown_columns(&self.table).filter(|&column| {
            let default = self.table.declared_at(column).and_then(|it| it.default.clone());
            self.is_key(column) && default.is_some_and(|it| may_read_clock(&it))
        }));
        let omits_one = |width: usize| {
            by_default.iter().any(|it| !columns.iter().take(width).any(|given| given == it))
        };
        let has_view = LazyCell::new(|| statement.is_some_and(|it| session.names_a_view(it)));
        let (is_dated, can_run_again) = match command {
            Some(Command::InsertValues(_, values)) => {
                let (mut is_dated, mut has_query) = (omits_one(values.width), false);
                let look = |cell: trefoil_sql::statement::Cell| {
                    if let Some(column) = columns.get(cell.position).filter(|&&it| self.is_key(it))
                    {
                        has_query |= mentions(cell.text, "select") || mentions(cell.text, "table");
                        is_dated |= may_read_clock(cell.text)
                            || by_default.contains(column) && mentions(cell.text, "default");
                    }
                    Ok(())
                };
                // A fault in the rows is reported when they are built.
                let _ = off_the_reactor(values.bytes(), || values.for_each(look));
                (is_dated || has_query && (may_read_clock(values.ctes()) || *has_view), true)
            }
            Some(Command::InsertQuery(_, query)) => {
                (!by_default.is_empty() || may_read_clock(&query.text) || *has_view, true)
            }
            _ => (omits_one(usize::MAX), false),
        };
        let dated = open.dated.lock();
        let has_parameters = match command {
            Some(Command::InsertValues(_, values)) => values.parameters > 0,
            Some(Command::InsertQuery(_, query)) => query.text.contains('$'),
            _ => false,
        };
        let passed_on = match session.variables.settings.transaction_time.filter(|_| !is_dated) {
            Some(_) if dated.is_in_parameters && has_parameters => Some(i64::MIN..=i64::MAX),
            time => time.map(about),
        };
        if !is_dated && passed_on.is_none() {
            return self;
        }
        let has_rule = target.is_some_and(|it| it.conflict.is_some());
        self.has_own_time = is_dated
            && !has_rule
            && (dated.crowded.contains(&self.id)
                || !can_run_again && dated.keys.iter().any(|it| it.0 == self.id));
        let has_rule = has_rule || self.has_own_time;
        let follows_unlisted = dated.unlisted.contains(&self.id);
        self.dating = Some(Dating {
            dated: open.dated.clone(),
            has_rule,
            passed_on,
            follows_unlisted,
            by_default,
        });
        self
    }

    /// Whether its statement or its defaults may read the clock of a transaction.
    pub(super) fn may_be_dated(&self) -> bool {
        self.dating.as_ref().is_some_and(|it| it.passed_on.is_none())
    }

    /// Says what query gives it these columns. That may read the clock for another purpose than its keys.
    pub(super) fn dates_by(&mut self, columns: &[usize], answer: &Schema, now: Option<i64>) {
        let mut keys = columns.iter().zip(answer.fields()).filter(|it| self.is_key(*it.0));
        let is_dated = keys.any(|it| trefoil_plan::provenance::is_of_the_clock(it.1));
        let is_undated =
            |it: &mut Dating| !is_dated && it.by_default.iter().all(|it| columns.contains(it));
        if let Some(dating) = self.dating.take_if(is_undated) {
            self.dating = now.map(|now| Dating { passed_on: Some(about(now)), ..dating });
        }
    }

    /// Whether saving its rows may fail with [`time_is_taken`].
    pub fn may_have_to_run_again(&self) -> bool {
        self.dating.as_ref().is_some_and(|it| !it.has_rule && it.passed_on.is_none())
    }

    /// Takes note of its next rows. Fails if one would replace a row that an earlier statement has dated alike.
    pub(super) async fn check_dates(&mut self, rows: &Rows) -> Result<()> {
        let Some(dating) = &self.dating else { return Ok(()) };
        let suspects =
            off_the_reactor(rows.len(), || dating.suspects(self.id, rows, &mut self.dated_keys));
        if suspects.is_empty() || !self.has_any_of(&suspects).await? {
            return Ok(());
        }
        dating.dated.lock().crowded.insert(self.id);
        Err(match self.saved {
            0 if dating.passed_on.is_none() => time_is_taken(),
            _ => ErrorKind::DuplicateKey
                .error(time_is_taken().message)
                .with_hint("Date the rows by clock_timestamp(), or write ON CONFLICT."),
        })
    }

    /// Whether its table has one of these keys. The transaction may have deleted them, or rolled them back.
    async fn has_any_of(&self, keys: &Rows) -> Result<bool> {
        let (id, stamp) = (self.id, self.snapshot.stamp);
        let are_taken = match &self.deferred {
            Some(deferred) => deferred.are_taken((id, stamp), keys, false).await?,
            None => self.cluster.find_stored(stamp, id, keys).await?,
        };
        Ok(are_taken.contains(&true))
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
