//! Keeps a write from replacing a reading where nobody has asked for that.
//!
//! A table's [`OnDuplicate`] can forbid it, and a query without an order must not give one key two values, since chance
//! would pick one. The replicas hold such rows against the stored ones, as they do [rounded](trefoil_model::Rounded) rows.
//! A statement's own rows are held against one another here.

use arrow::array::RecordBatch;
use trefoil_model::{Error, ErrorKind, OnConflict, OnDuplicate, Result, Rows, Table, TableKind};
use trefoil_sql::failure::from_arrow;
use trefoil_sql::statement::Target;
use trefoil_sql::{Query, off_the_reactor};

use super::key_values::KeyValues;
use super::{Load, collisions};
use crate::Session;

/// What a load may replace, and what it has had so far.
pub(super) struct Duplicates {
    /// The table's, unless the statement has its own.
    pub rule: OnDuplicate,
    /// Whether its rows are the answer of a query without an order, and it has no `ON CONFLICT`.
    is_unordered: bool,
    /// Whether the time of any of its rows was rounded, which then is the likelier cause of a refusal.
    pub has_rounded: bool,
    seen: KeyValues,
}

impl Duplicates {
    pub fn new(session: &Session, table: &Table) -> Self {
        let seen = KeyValues::new(session.engine.spill_dir.clone());
        let (is_unordered, has_rounded) = Default::default();
        Self { rule: table.declaration.on_duplicate, is_unordered, has_rounded, seen }
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.seen.bytes()
    }
}

impl Load {
    /// Says that its rows are a query's.
    pub(super) fn takes_answer_of(&mut self, query: &Query, target: &Target) {
        self.duplicates.is_unordered = target.conflict.is_none() && !query.is_ordered();
    }

    /// Has it go by the rule that its client has `asked` for, or else by its table's. To SQL, a key that an ordinary
    /// table has is an error. Rows that are sent again after a fault may only repeat their values there.
    pub(super) fn follow_rule(&mut self, asked: Option<OnDuplicate>) {
        let is_ordinary = self.table.declaration.kind == TableKind::Keyed;
        let usual = if is_ordinary { OnDuplicate::Match } else { self.duplicates.rule };
        self.duplicates.rule = asked.unwrap_or(usual);
    }

    /// Whether its rows would change those that have their keys.
    fn is_upsert(&self) -> bool {
        !self.table.has_no_key() && matches!(self.on_conflict, OnConflict::Update(_))
    }

    /// Whether its table refuses a row that would change a stored value.
    pub(super) fn must_match(&self) -> bool {
        self.is_upsert()
            && match self.duplicates.rule {
                OnDuplicate::Replace => false,
                OnDuplicate::ReplaceExceptImport => self.attempt.is_some(),
                OnDuplicate::Match | OnDuplicate::Error => true,
            }
    }

    /// The error for a row that would change `what`, if it [must match](Self::must_match).
    pub(super) fn mismatch_with(&self, what: &str) -> Error {
        let error = ErrorKind::DuplicateKey.error(format!(
            "duplicate key value violates the table's primary key: {what} has its key and other values"
        ));
        if self.table.declaration.kind == TableKind::Keyed {
            return error.with_hint("Use UPDATE, or ask for on_duplicate=replace.");
        }
        error.with_hint(format!(
            "Use UPDATE or ON CONFLICT. To have writes replace rows, create the table WITH (on_duplicate = 'replace'), or \
             run ALTER TABLE {} SET (on_duplicate = 'replace').",
            self.name
        ))
    }

    /// Takes note of its next rows, if no key may have two values.
    pub(super) fn note_values(&mut self, rows: &Rows) -> Result<()> {
        let is_unordered = self.duplicates.is_unordered && self.is_upsert();
        if !(self.must_match() || is_unordered) || rows.values.is_empty() {
            return Ok(());
        }
        self.duplicates.has_rounded |= !self.traces.is_empty();
        let first = self.next_row();
        off_the_reactor(rows.len() * rows.values.len(), || {
            let values = RecordBatch::try_from_iter(rows.values.iter().map(|it| ("", it.clone())));
            let hashes = trefoil_query::row_hashes::of(&values.map_err(from_arrow)?)?;
            let trace = collisions::tracer(rows);
            let mut all = hashes.into_iter().enumerate();
            all.try_for_each(|(row, hash)| {
                self.duplicates.seen.add(trace(row, 0, 0).key, hash, first + row)
            })
        })
    }

    /// Refuses the batch that is about to be saved, if two rows have given one key different values.
    pub(super) fn check_values(&mut self, is_last: bool) -> Result<()> {
        // Where stored values may be replaced, no replica would notice that a later batch has replaced an earlier one's.
        if !self.must_match() && !is_last {
            return Ok(());
        }
        let seen = &mut self.duplicates.seen;
        let Some((row, earlier)) = off_the_reactor(seen.len(), || seen.take_first_mismatch())?
        else {
            return Ok(());
        };
        let earlier = self.numbering.place(earlier);
        let error = match self.must_match() {
            true => self.mismatch_with(&earlier),
            false => ErrorKind::DuplicateKey
                .error(format!("{earlier} has its key and other values, and the query does not say which comes last"))
                .with_hint("To keep both, give them different times or tags. To keep the last, add an ORDER BY."),
        };
        Err(self.numbering.locate(error, row))
    }
}
