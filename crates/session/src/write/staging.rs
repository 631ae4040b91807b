//! Follows the times that transactions take from `now()` through columns that are in no key.
//!
//! Rows of a staging table can share such a time without harm. If one statement copies them on as readings of one
//! series, all but the last would be lost. It is refused instead, as in PostgreSQL.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{Int64Type, Schema};
use parking_lot::Mutex;
use trefoil_cluster::Snapshot;
use trefoil_model::{ErrorKind, Result, Rows, Table, TableKind};
use trefoil_plan::provenance::is_of_the_clock;
use trefoil_sql::lexer::mentions;
use trefoil_sql::off_the_reactor;
use trefoil_sql::statement::{Cell, Target, Values};

use super::Load;
use super::dating::{about, may_read_clock};
use super::waiting::key_hash;
use crate::Session;

const MOST_TIMES: usize = 1000;
const SECOND: i64 = 1_000_000;

/// The latest such times of one connection.
pub(crate) type StagedTimes = Arc<Mutex<BTreeSet<i64>>>;

/// A load's part in that.
pub(super) struct Staging {
    times: StagedTimes,
    now: i64,
    /// The columns that could take such a time. There are none unless `now()` stands still.
    columns: Vec<TimeColumn>,
    /// Whether its rows are readings that may come from a staging table.
    copies: bool,
}

struct TimeColumn {
    at: usize,
    /// Its place among the table's values.
    value: usize,
    has_dated_default: bool,
    is_dated_by_statement: bool,
}

impl Staging {
    pub fn new(session: &Session, table: &Table, snapshot: &Snapshot) -> Self {
        let column = |(value, &at): (usize, &usize)| {
            let declared = table.declaration.columns.get(&at)?.as_ref()?;
            matches!(&*declared.ty.name, "timestamptz" | "timestamp").then(|| TimeColumn {
                at,
                value,
                has_dated_default: declared.default.as_deref().is_some_and(may_read_clock),
                is_dated_by_statement: false,
            })
        };
        let values = table.values.iter().enumerate().take_while(|_| session.has_one_time());
        Self {
            times: session.staged.clone(),
            now: session.variables.settings.now(snapshot),
            columns: values.filter_map(column).collect(),
            copies: false,
        }
    }

    /// Takes note of the cells that go to these columns.
    pub fn note_values(&mut self, values: &Values, columns: &[usize]) {
        if !self.columns.iter().any(|it| columns.contains(&it.at)) {
            return;
        }
        let has_dated_ctes = may_read_clock(values.ctes());
        let look = |cell: Cell| {
            for it in
                self.columns.iter_mut().filter(|it| Some(&it.at) == columns.get(cell.position))
            {
                it.is_dated_by_statement |= may_read_clock(cell.text)
                    || has_dated_ctes && cell.literal().is_none()
                    || it.has_dated_default && mentions(cell.text, "default");
            }
            Ok(())
        };
        // A fault in the rows is reported when they are built.
        let _ = off_the_reactor(values.bytes(), || values.for_each(look));
    }

    /// Whether it must be [told](Self::note_answer) what a query's columns are made of.
    pub fn may_be_dated_by(&self, query: &str) -> bool {
        !self.columns.is_empty() && may_read_clock(query)
    }

    /// Takes note of a described answer that goes to these columns.
    pub fn note_answer(&mut self, answer: &Schema, columns: &[usize]) {
        for it in &mut self.columns {
            let position = columns.iter().position(|&at| at == it.at);
            it.is_dated_by_statement = position.is_some_and(|it| is_of_the_clock(answer.field(it)));
        }
    }
}

impl Load {
    /// Says that its rows are a query's.
    pub(super) fn copies_to(&mut self, target: &Target) {
        self.staging.copies = self.table.declaration.kind == TableKind::Readings
            && target.conflict.is_none()
            && !self.may_be_dated();
    }

    /// Takes note of the times in its next rows. Fails if one would replace another of its batch for sharing such a time.
    pub(super) fn check_staged(&mut self, rows: &Rows) -> Result<()> {
        let Staging { times, now, columns, copies } = &self.staging;
        let (mut times, first) = (times.lock(), self.next_row());
        let is_taken = |&place: &(usize, usize)| {
            times.contains(&rows.keys.times[place.0]) && !self.keys.insert(key_hash(rows, place))
        };
        if *copies
            && !times.is_empty()
            && let Some((_, row)) = off_the_reactor(rows.len(), || rows.keys.rows().find(is_taken))
        {
            let error = ErrorKind::DuplicateKey
                .error("it would replace a reading of its series to which now() has given the same time")
                .with_hint("Date the rows by clock_timestamp(), or write ON CONFLICT.");
            return Err(self.numbering.locate(error, first + row));
        }
        let is_dated = |it: &&TimeColumn| {
            let is_update = self.rounds.is_some();
            it.is_dated_by_statement
                || if self.columns.contains(&it.at) { is_update } else { it.has_dated_default }
        };
        // A column that reads the clock may also have rounded times, and others' own. Those have other microseconds.
        let is_of_now = |time: &i64| {
            about(*now).contains(time) || time.rem_euclid(SECOND) == now.rem_euclid(SECOND)
        };
        let arrays = columns.iter().filter(is_dated).filter_map(|it| rows.values.get(it.value));
        for array in arrays.filter_map(|it| it.as_primitive_opt::<Int64Type>()) {
            off_the_reactor(rows.len(), || {
                for time in array.iter().flatten().filter(is_of_now) {
                    if times.insert(time) && times.len() > MOST_TIMES {
                        times.pop_first();
                    }
                }
            });
        }
        Ok(())
    }
}
