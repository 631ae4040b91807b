//! Applying a `DELETE`: a [tombstone](crate::tombstone), and less in the replica's digest.
//!
//! To know how much less, the rows must be read, and a partition's writes would wait for that. So they are
//! counted before the entry is logged, at an earlier stamp. Applying reads only what has changed since.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_exact::Digest;
use trefoil_model::{
    ColumnRole, Content, Deletion, ErrorKind, Filter, MAX_COLUMNS, Result, Stamp, WriteId,
};

use crate::View;
use crate::changes::Touches;
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::range_of;
use crate::series::Selection;
use crate::tombstone::Tombstone;
use crate::version::{Version, has_yet_to_hear};

/// The part of a `DELETE` that falls in one partition: one log entry, all or nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delete {
    /// The same in every retry, so that only the first copy counts.
    pub id: WriteId,
    /// The rows. All that are live when it is applied are deleted.
    pub rows: Deletion,
    /// A stamp before the entry's own, and the [content of those rows](View::content_of) then.
    pub counted: (Stamp, Content),
}

impl View {
    /// The content of the rows that a deletion would have removed at `stamp`. It reads them, in constant
    /// memory, and fails as soon as it is no longer `wanted`.
    pub fn content_of(
        &self,
        rows: &Deletion,
        stamp: Stamp,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Content> {
        self.0.check_readable(stamp)?;
        let version = self.0.awake()?;
        let content = version.content_of(&predicate_of(&version, rows, stamp)?, is_wanted);
        content.inspect_err(|error| version.alarm.note(error))
    }

    /// Whether one of the rows that a filter passes at the first stamp may be gone, or changed, at the second.
    pub fn may_lose(&self, filter: &Filter, [earlier, later]: [Stamp; 2]) -> Result<bool> {
        self.0.check_readable(earlier)?;
        self.0.check_columns(filter.tag_columns())?;
        let version = self.0.awake()?;
        let outcome = version.may_lose(Predicate::new(&version, earlier, filter), later);
        outcome.inspect_err(|error| version.alarm.note(error))
    }

    /// The stamp from which a write would move the horizon past the last deletion, if merging is waiting
    /// for that to drop its rows.
    pub fn deletions_expire_at(&self) -> Option<Stamp> {
        let deleted = self.0.segments.iter().filter_map(|segment| {
            let index = &segment.data.index;
            let absorbed =
                crate::compaction::policy::is_worth_dropping(index.replaced_rows, index.rows);
            let last = segment.replacements.tombstones.iter().last().map(|it| it.until);
            last.or(absorbed.then_some(index.last_replaced))
        });
        let last = deleted.max().filter(|&last| last > self.last_write().horizon())?;
        Some(last.plus(Stamp::HORIZON_LAG))
    }
}

pub(crate) fn predicate_of(version: &Version, rows: &Deletion, stamp: Stamp) -> Result<Predicate> {
    let tag_of = |&column: &usize| match version.table.role(column) {
        _ if column < MAX_COLUMNS && !version.table.knows_column(column) => Err(has_yet_to_hear()),
        ColumnRole::Tag(tag) => Ok(tag),
        _ => Err(ErrorKind::Internal.error("a deletion names a column that is not a tag")),
    };
    rows.tags.keys().try_for_each(|column| tag_of(column).map(drop))?;
    let listed = rows.listed.iter().map(tag_of).collect::<Result<Vec<usize>>>()?;
    let mut predicate = Predicate::new(version, stamp, &rows.filter());
    if !listed.is_empty() {
        let all = version.dictionary.read();
        let is_listed = |&id: &u32| {
            let combination = listed.iter().map(|&tag| all.value(id, tag).clone());
            rows.combinations.contains(&combination.collect::<Vec<_>>())
        };
        let every = || Selection::of(all.len(), (0..all.len() as u32).collect());
        predicate.series = Some(predicate.series.unwrap_or_else(every).only(is_listed));
    }
    Ok(predicate)
}

/// What a [`Delete`] does to a replica.
#[derive(Default)]
pub struct Removal(Option<(Arc<Tombstone>, Content)>);

impl Removal {
    /// Works it out, for a version that is awake. A failure leaves nothing to undo.
    pub fn of(
        version: &Version,
        (rows, (counted_at, counted)): (&Deletion, (Stamp, Content)),
        stamp: Stamp,
    ) -> Result<Self> {
        let Some(predicate) = within_rows_held(version, rows)? else { return Ok(Self(None)) };
        let content = match version.check_readable(counted_at) {
            Ok(()) => counted + version.change_since(counted_at, &predicate)?,
            Err(_) => version.content_of(&predicate, || true)?,
        };
        let tombstone = || Arc::new(Tombstone::new(stamp, &predicate, version.dictionary.len()));
        Ok(Self((content.rows > 0).then(|| (tombstone(), content))))
    }

    /// The same for a branch. Unless that `counts` its rows, none is read.
    pub fn in_branch(
        version: &Version,
        rows: &Deletion,
        stamp: Stamp,
        counts: bool,
    ) -> Result<Self> {
        let Some(predicate) = within_rows_held(version, rows)? else { return Ok(Self(None)) };
        let content = counts.then(|| version.content_of(&predicate, || true)).transpose()?;
        let tombstone = Arc::new(Tombstone::new(stamp, &predicate, version.dictionary.len()));
        Ok(Self(Some((tombstone, content.unwrap_or_default()))))
    }

    /// Makes the change, in the version that it was worked out from.
    pub fn commit(self, version: &mut Version, stamp: Stamp) {
        let mut touches = Touches::default();
        if let Some((tombstone, content)) = self.0 {
            lay(&tombstone, &mut version.memtable);
            lay(&tombstone, &mut Arc::make_mut(&mut version.segments)[..]);
            tombstone.ends().into_iter().for_each(|series| touches.add_box(tombstone.time, series));
            version.applied.rows -= content.rows;
            version.applied.digest -= Digest(content.digest);
        }
        version.changes.record(version.applied.stamp, stamp, touches);
        version.applied.stamp = stamp;
    }
}

/// A deletion's predicate, narrowed to the times at which a version has rows. `None` if it is sure to pass none.
fn within_rows_held(version: &Version, rows: &Deletion) -> Result<Option<Predicate>> {
    let mut predicate = predicate_of(version, rows, version.present)?;
    let segments = version.segments.iter().map(|segment| segment.time);
    let held = segments.chain(version.memtable.iter().map(|chunk| chunk.time));
    predicate.time = predicate.time.intersect(range_of(held.flat_map(|it| [it.first, it.last])));
    let has_series = predicate.series.as_ref().is_none_or(|it| it.len() > 0);
    Ok((has_series && !predicate.time.is_empty()).then_some(predicate))
}

pub fn lay<T>(tombstone: &Arc<Tombstone>, holders: &mut [WithReplacements<T>]) {
    for holder in holders.iter_mut().filter(|it| it.time.overlaps(tombstone.time)) {
        let own = &mut holder.replacements.tombstones;
        *own = own.iter().chain([tombstone]).cloned().collect();
    }
}
