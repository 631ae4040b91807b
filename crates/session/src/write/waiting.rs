//! The changes that [wait](super::Deferred) for one table, and the writes that they come to.
//!
//! A partition applies the parts of a write in turn, but holds the expectations of each against what it had before them all.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use tokio::sync::OwnedSemaphorePermit;
use trefoil_catalog::table_was_dropped;
use trefoil_cluster::{Counted, Snapshot, Unsaved, recency};
use trefoil_model::{
    Deletion, EncodedRows, ErrorKind, Expectation, Gathered, OnConflict, PART_BYTES, Result, Rows,
    Scope, Stamp, Table, TableId, TableKind,
};

use super::passed_over::PassedOver;
use super::rights::is_in_scope;
use super::{Budget, collisions};
use crate::effects::{Effect, Moment};

/// With one more batch, a table's changes must still fit in one write.
const MOST_BYTES: usize = 48 << 20;
const KEY_BYTES: usize = 2 * size_of::<(KeyHash, Fate)>();
const STEP_BYTES: usize = 256;
/// Each query that is shown them must decode them all, and hold them in its worker.
const MOST_SHOWN_BYTES: usize = 16 << 20;
const MOST_SHOWN_PARTS: usize = 50_000;
const MOST_SHOWN_RANGES: usize = 100;
/// To show so many before each of as many statements would take quadratic time.
const MANY_STEPS: usize = 2000;
const MOST_SLOW_SHOWINGS: usize = 100;

pub(super) type KeyHash = [u64; 2];

pub(super) fn key_hash(rows: &Rows, place: (usize, usize)) -> KeyHash {
    [1, 2].map(|seed| {
        let mut hasher = foldhash::quality::FixedState::with_seed(seed).build_hasher();
        rows.keys.times[place.0].hash(&mut hasher);
        (0..rows.keys.tags.len()).for_each(|tag| rows.keys.tag(tag, place).hash(&mut hasher));
        hasher.finish()
    })
}

/// The rows at the places that pass a test.
pub(super) fn only(rows: &Rows, mut test: impl FnMut((usize, usize)) -> bool) -> Rows {
    let picked = Vec::from_iter(rows.keys.rows().filter(|&it| test(it)).map(|it| it.1 as u32));
    if picked.len() == rows.len() { rows.clone() } else { rows.select(picked) }
}

pub(super) struct Waiting {
    pub began: Moment,
    /// The snapshot of its first statement, and the table's committed definition then.
    pub seen: (Stamp, Arc<Table>),
    /// The stored rows that it changes were as it had read them until this stamp at least.
    pub verified: Stamp,
    pub columns: BTreeSet<usize>,
    /// A deletion of too many rows to list their keys. It counts as coming before the steps, and follows only deletions.
    pub series: Option<(Moment, Counted)>,
    steps: Vec<Step>,
    /// The error for a row of these that would change a stored value.
    pub collision: trefoil_model::Error,
    pub bytes: usize,
    pub passed_over: PassedOver,
    /// How often it has been shown with [`MANY_STEPS`].
    slow_showings: usize,
    /// Those that the steps have deleted. The others are listed only once a statement has needed them.
    keys: HashMap<KeyHash, Fate>,
    lists_all_keys: bool,
    /// How many of them the steps have room for.
    paid_keys: usize,
}

/// What the statements that wait took their table and its columns to be.
pub(super) struct Meaning {
    seen: (Stamp, Arc<Table>),
    columns: Vec<usize>,
}

impl Meaning {
    /// Fails if others have changed that.
    pub fn check(&self, table: TableId, Snapshot { stamp, catalog }: &Snapshot) -> Result<()> {
        let (seen, before) = &self.seen;
        catalog.check_barrier(*seen).map_err(recency::for_unpinned)?;
        let entry = catalog.tables.get(&table).filter(|it| it.dropped.is_none());
        let now = entry.ok_or_else(table_was_dropped)?.table_as_of(*stamp);
        if now.name != before.name {
            let message = format!("table \"{}\" was renamed meanwhile", before.name);
            return Err(ErrorKind::Conflict.error(message));
        }
        now.check_takes_rows_of(before, &self.columns)
    }
}

struct Step {
    at: Moment,
    effect: Effect,
    rows: EncodedRows,
    _room: Option<OwnedSemaphorePermit>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Written,
    Deleted,
    /// Deleted, and then written.
    Replaced,
}

impl Waiting {
    pub fn new(began: Moment, seen: (Stamp, Arc<Table>)) -> Self {
        let (columns, series, steps, bytes, keys, lists_all_keys, paid_keys) = Default::default();
        let verified = seen.0;
        Self {
            collision: collisions::collision_with_stored(),
            began,
            seen,
            verified,
            columns,
            series,
            steps,
            bytes,
            passed_over: PassedOver::default(),
            slow_showings: 0,
            keys,
            lists_all_keys,
            paid_keys,
        }
    }

    pub fn only_deletes(&self) -> bool {
        self.steps.iter().rev().all(|it| matches!(it.effect, Effect::Deleted(_)))
    }

    pub fn loses_values(&self) -> bool {
        let loses = |it: &Step| matches!(it.effect, Effect::Deleted(_) | Effect::Updated(_));
        self.series.is_some() || self.steps.iter().any(loses)
    }

    /// The columns that SQL sees and whose stored values it may overwrite. None stands for whole rows.
    pub fn losses(&self, table: &Table) -> Result<BTreeSet<Option<usize>>> {
        let mut lost = BTreeSet::from_iter(self.series.as_ref().map(|_| None));
        for step in &self.steps {
            match step.rows.decode()?.on_conflict {
                OnConflict::Fail => {}
                OnConflict::DeleteAsRead(_) => _ = lost.insert(None),
                rule => {
                    let values = table.values.iter().enumerate().filter(|it| !table.hides(*it.1));
                    let changed = values.filter(|it| !rule.of(it.0).keeps(false, false));
                    lost.extend(changed.map(|it| Some(*it.1)));
                }
            }
        }
        Ok(lost)
    }

    pub fn meaning(&self) -> Meaning {
        Meaning { seen: self.seen.clone(), columns: self.columns.iter().copied().collect() }
    }

    pub fn first_change(&self) -> Option<Moment> {
        self.series.iter().map(|it| it.0).chain(self.steps.first().map(|it| it.at)).min()
    }

    /// A hash of each key that it has deleted, unless there are more than so many.
    pub fn deleted_keys(&self, most: usize) -> Option<Vec<u64>> {
        let deleted = self.keys.iter().filter(|it| *it.1 != Fate::Written);
        let keys = Vec::from_iter(deleted.map(|it| it.0[0]).take(most + 1));
        (self.series.is_none() && keys.len() <= most).then_some(keys)
    }

    /// How many of the steps' keys a deletion covers.
    pub fn keys_within(&self, deletion: &Deletion) -> Result<usize> {
        let mut keys = HashSet::default();
        for step in &self.steps {
            let rows = step.rows.decode()?;
            let covers = deletion.coverage(&self.seen.1, &rows.keys);
            keys.extend(rows.keys.rows().filter(|&it| covers(it)).map(|it| key_hash(&rows, it)));
        }
        Ok(keys.len())
    }

    pub fn effects(&self, table: TableId) -> Vec<(Effect, Moment)> {
        let series = self.series.iter().map(|it| (Effect::Deleted(table), it.0));
        series.chain(self.steps.iter().map(|it| (it.effect, it.at))).collect()
    }

    /// Whether it may have rows that must be new.
    pub fn adds_keys(&self) -> bool {
        self.lists_all_keys && self.seen.1.declaration.kind == TableKind::Keyed
    }

    /// What a query needs to see those that lie in its scope, unless they are too many.
    pub fn shown(&mut self, table: TableId, scope: Option<&Scope>) -> Result<Option<Unsaved>> {
        let series = self.series.as_ref().map(|it| &*it.1.rows);
        let is_plain = |it: &Deletion| {
            let ranges = it.tags.values().filter(|it| it.points().is_none());
            ranges.map(|it| it.0.len()).sum::<usize>() <= MOST_SHOWN_RANGES
        };
        let is_slow = self.steps.len() > MANY_STEPS;
        self.slow_showings += usize::from(is_slow);
        if is_slow && self.slow_showings > MOST_SLOW_SHOWINGS
            || self.steps.iter().map(|it| it.rows.decoded_bytes()).sum::<usize>() > MOST_SHOWN_BYTES
            || !series.is_none_or(is_plain)
        {
            return Ok(None);
        }
        let mut parts = Vec::from_iter(self.steps.iter().map(|it| it.rows.clone()));
        if is_slow || scope.is_some() {
            let visible = |rows: Rows| {
                only(&rows, |place| {
                    scope.is_none_or(|it| is_in_scope(&self.seen.1, it, &rows, place))
                })
            };
            let all = joined(parts.iter().map(|it| it.decode().map(visible)))?;
            parts = all.earlier.into_iter().collect();
        }
        let fits = parts.len() <= MOST_SHOWN_PARTS;
        Ok(fits.then(|| Unsaved { table, series: series.cloned(), parts }))
    }

    /// Gives up all from this moment on.
    pub fn roll_back(&mut self, to: Moment) {
        self.series.take_if(|series| series.0 >= to);
        if self.steps.last().is_some_and(|step| step.at >= to) {
            self.steps.retain(|step| step.at < to);
            self.bytes = self.steps.iter().map(|step| step.rows.size()).sum();
            self.list_keys_anew();
            self.paid_keys = self.keys.len();
        }
    }

    fn list_keys_anew(&mut self) {
        self.keys.clear();
        for at in 0..self.steps.len() {
            self.list_keys(&self.steps[at].rows.decode().expect("they were encoded here"));
        }
    }

    fn list_all_keys(&mut self) {
        if !std::mem::replace(&mut self.lists_all_keys, true) {
            self.list_keys_anew();
        }
    }

    fn list_keys(&mut self, rows: &Rows) {
        for key in rows.keys.rows().map(|place| key_hash(rows, place)) {
            match self.keys.get(&key) {
                _ if is_deletion(rows) => self.keys.insert(key, Fate::Deleted),
                Some(Fate::Deleted) => self.keys.insert(key, Fate::Replaced),
                None if self.lists_all_keys => self.keys.insert(key, Fate::Written),
                _ => None,
            };
        }
    }

    fn fate(&self, rows: &Rows, place: (usize, usize)) -> Option<Fate> {
        self.keys.get(&key_hash(rows, place)).copied()
    }

    /// Tells whether the deletion of whole series covers the row at some place.
    fn is_in_series<'a>(&'a self, rows: &'a Rows) -> impl Fn((usize, usize)) -> bool + 'a {
        let covers = self.series.as_ref().map(|it| it.1.rows.coverage(&self.seen.1, &rows.keys));
        move |place| covers.as_ref().is_some_and(|covers| covers(place))
    }

    pub fn not_deleted(&self, rows: &Rows) -> Rows {
        only(rows, |place| self.fate(rows, place) != Some(Fate::Deleted))
    }

    /// The rounded rows whose keys no change so far has touched.
    pub fn rounded_and_untouched(&mut self, rows: &Rows) -> Rows {
        self.list_all_keys();
        let is_in_series = self.is_in_series(rows);
        only(rows, |place| {
            rows.rounded.numbers[place.1] != 0
                && self.fate(rows, place).is_none()
                && !is_in_series(place)
        })
    }

    /// For each row, whether its key is taken, unless that depends on the stored rows.
    pub fn are_taken(&mut self, rows: &Rows) -> Vec<Option<bool>> {
        self.list_all_keys();
        let (is_in_series, mut own) = (self.is_in_series(rows), HashSet::default());
        let is_taken = |place| match self.fate(rows, place) {
            _ if !own.insert(key_hash(rows, place)) => Some(true),
            Some(fate) => Some(fate != Fate::Deleted),
            None => is_in_series(place).then_some(false),
        };
        rows.keys.rows().map(is_taken).collect()
    }

    /// Keeps rows that follow the steps so far. Says whether they are within the limits on memory.
    pub fn push(
        &mut self,
        rows: &Rows,
        (effect, at): (Effect, Moment),
        memory: &Budget,
    ) -> Result<bool> {
        if !rows.rounded.is_empty() {
            self.check_collisions(rows)?;
        }
        let is_heir = |place| self.fate(rows, place).is_some_and(|it| it != Fate::Written);
        let mut heirs = Rows { rounded: Default::default(), ..only(rows, is_heir) };
        if heirs.on_conflict == OnConflict::Fail {
            heirs.on_conflict = OnConflict::Replace;
        }
        let (others, mut has_room) = (only(rows, |place| !is_heir(place)), true);
        self.list_keys(rows);
        if let Some(Expectation::AsRead(read)) = rows.on_conflict.expectation() {
            // It may be that of the transaction's snapshot.
            self.verified = self.verified.min(read);
        }
        for rows in [others, heirs].iter().filter(|it| !it.is_empty()) {
            let keys = self.keys.len() - std::mem::replace(&mut self.paid_keys, self.keys.len());
            let rows = rows.encode()?;
            let room = memory.try_keep(STEP_BYTES + rows.size() + keys * KEY_BYTES);
            self.bytes += rows.size();
            has_room &= room.is_some() && self.bytes <= MOST_BYTES;
            self.steps.push(Step { at, effect, rows, _room: room });
        }
        Ok(has_room)
    }

    /// Fails if a [rounded](trefoil_model::Rounded) row would change a value that waits.
    fn check_collisions(&mut self, rows: &Rows) -> Result<()> {
        self.list_all_keys();
        let is_suspect = |&place: &(usize, usize)| {
            rows.rounded.numbers[place.1] != 0
                && self.fate(rows, place).is_some_and(|it| it != Fate::Deleted)
        };
        let suspects = rows.keys.rows().filter(is_suspect).map(|it| (key_hash(rows, it), it.1));
        let (suspects, mut colliding) = (HashMap::from_iter(suspects), HashSet::default());
        for step in self.steps.iter().take_while(|_| !suspects.is_empty()) {
            let earlier = step.rows.decode()?;
            for place @ (_, old) in earlier.keys.rows() {
                let key = key_hash(&earlier, place);
                let Some(&new) = suspects.get(&key) else { continue };
                let mut values = earlier.values.iter().zip(&rows.values).enumerate();
                if is_deletion(&earlier) {
                    colliding.remove(&key);
                } else if values.any(|(value, (theirs, own))| {
                    theirs.is_valid(old)
                        && !rows.on_conflict.of(value).keeps(false, own.is_null(new))
                        && *theirs.slice(old, 1) != *own.slice(new, 1)
                }) {
                    colliding.insert(key);
                }
            }
        }
        if colliding.is_empty() { Ok(()) } else { Err(collisions::collision_with_stored()) }
    }

    /// The rows of each step, which expect the stored ones to be as when they were last verified.
    fn parts(&self) -> impl Iterator<Item = Result<Rows>> {
        use OnConflict::{DeleteAsRead, UpdateAsRead};
        self.steps.iter().map(|step| {
            let mut rows = step.rows.decode()?;
            if let DeleteAsRead(read) | UpdateAsRead(read, _) = &mut rows.on_conflict {
                *read = self.verified.max(*read);
            }
            Ok(rows)
        })
    }

    /// The keys of the rows that expect anything of the table as it is before the commit.
    pub fn expectations(&self) -> Result<Gathered> {
        joined(self.parts().map(|rows| {
            let keys = Rows { values: Vec::new(), rounded: Default::default(), ..rows? };
            let is_in_series = self.is_in_series(&keys);
            Ok(only(&keys, |place| {
                keys.on_conflict.expectation().is_some() && !is_in_series(place)
            }))
        }))
    }

    /// The rows that the deletion of whole series leaves alone, and those that it covers. Those expect nothing.
    fn after_series(&self, rows: &Rows) -> [Rows; 2] {
        use OnConflict::{DeleteAsRead, Fail, Replace, UpdateAsRead};
        let is_in_series = self.is_in_series(rows);
        let mut covered = Rows { rounded: Default::default(), ..only(rows, &is_in_series) };
        match &mut covered.on_conflict {
            DeleteAsRead(read) | UpdateAsRead(read, _) => *read = Stamp(i64::MAX),
            rule @ Fail => *rule = Replace,
            _ => {}
        }
        [only(rows, |place| !is_in_series(place)), covered]
    }

    /// The steps for the keys that have a row in the end.
    pub fn kept(&self) -> Result<Gathered> {
        self.gather(|rows| self.after_series(&self.not_deleted(rows)).into())
    }

    /// Those of them that the deletion of whole series covers.
    pub fn refill(&self) -> Result<Gathered> {
        self.gather(|rows| self.after_series(&self.not_deleted(rows))[1..].into())
    }

    /// The deletions of the rows that nothing replaces, but for those of whole series.
    pub fn removed(&self) -> Result<Gathered> {
        self.gather(|rows| {
            let is_gone = |at| is_deletion(rows) && self.fate(rows, at) == Some(Fate::Deleted);
            self.after_series(&only(rows, is_gone))[..1].into()
        })
    }

    fn gather(&self, pick: impl Fn(&Rows) -> Vec<Rows>) -> Result<Gathered> {
        let mut all = joined(self.parts().flat_map(|rows| match rows {
            Ok(rows) => pick(&rows).into_iter().map(Ok).collect(),
            error => vec![error],
        }))?;
        all.columns = self.columns.iter().copied().collect();
        Ok(all)
    }
}

pub(super) fn is_deletion(rows: &Rows) -> bool {
    matches!(rows.on_conflict, OnConflict::DeleteAsRead(_))
}

/// Joins the rows of small statements.
pub(super) fn joined(parts: impl Iterator<Item = Result<Rows>>) -> Result<Gathered> {
    let (mut all, mut run, mut bytes) = (Gathered::default(), Vec::<Rows>::new(), 0);
    for rows in parts.filter(|it| !it.as_ref().is_ok_and(Rows::is_empty)) {
        let rows = rows?;
        bytes += rows.bytes();
        if run.last().is_some_and(|last| bytes > PART_BYTES || !last.can_join(&rows)) {
            all.push(&Rows::join(std::mem::take(&mut run))?)?;
            bytes = rows.bytes();
        }
        run.push(rows);
    }
    if !run.is_empty() {
        all.push(&Rows::join(run)?)?;
    }
    Ok(all)
}
