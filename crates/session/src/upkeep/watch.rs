//! Finds the groups that a statement must have aggregates keep, from the keys of the very rows that it changes.
//!
//! | statement | keeps |
//! | --- | --- |
//! | a deletion of raw rows | their groups, in the buckets that begin before a [policy's start](super::policy) |
//! | a change of an aggregate's own rows | their groups, so that the raw rows never undo it |
//! | a change of raw rows' tags | the old and the new groups, in each bucket where an old one is frozen and so still counts its rows |

use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_catalog::{Frozen, TableEntry};
use trefoil_cluster::{Counted, Snapshot};
use trefoil_model::{
    Continuous, Error, ErrorKind, Keys, OnConflict, Result, Stamp, TableId, Tag, TimeRange, TimeSet,
};
use trefoil_sql::lexer::Lexer;
use trefoil_sql::statement::Modification;

use super::policy::start_of;
use super::touched::{Times, Touched};
use crate::Session;
use crate::moving::changes_key;

/// How many rows it remembers one by one.
const MOST_ROWS: usize = 256;

/// Sees the keys of one statement's rows.
pub(crate) struct Watch {
    /// It knows of all that was frozen up to this.
    pub stamp: Stamp,
    /// The stamp at which the statement has read its rows.
    pub(super) read: Stamp,
    pub(super) table: Arc<TableEntry>,
    pub(super) aggregates: Vec<Watched>,
}

/// What the statement means for one aggregate.
pub(super) struct Watched {
    pub entry: Arc<TableEntry>,
    pub cause: Cause,
    /// The buckets that it may have to keep.
    pub buckets: TimeSet,
    /// Covers the times of the raw rows whose changes in this transaction the stored buckets would lack.
    pub written: TimeSet,
    /// For each key that is a tag, its position in the aggregate and in the statement's table.
    pub keys: Vec<(usize, usize)>,
    pub seen: Mutex<Seen>,
}

pub(super) enum Cause {
    /// It must delete no row of these times, which are before the start and in a bucket that has not ended.
    Thinning(TimeRange),
    Correction,
    /// With whether it changes nothing that the aggregate reads but the tags that it groups by.
    Move(Box<Frozen>, bool),
}

pub(super) struct Seen {
    pub touched: Touched,
    /// By all the tags of the statement's table, if the aggregate's query may leave series out.
    pub series: Option<Touched>,
    /// The time and all the tags of each row, unless they are too many.
    pub rows: Option<Vec<(i64, Vec<Tag>)>>,
    /// The buckets in which it has moved a row out of a frozen group.
    pub left_frozen: Times,
}

impl Session {
    /// The watch for a statement that has `read` a table at a stamp, if it may have to keep anything.
    pub(crate) async fn watch(
        &self,
        statement: &Modification,
        table: TableId,
        read: Stamp,
    ) -> Result<Option<Arc<Watch>>> {
        if !self.engine.cluster().catalog().watches_writes(table) {
            return Ok(None);
        }
        let Snapshot { catalog, stamp } = self.latest_known();
        let Some(entry) = catalog.tables.get(&table) else { return Ok(None) };
        let moves = changes_key(statement, &entry.table);
        let mut aggregates = Vec::new();
        if let Some(Continuous { holdings, .. }) = entry.table.continuous() {
            // In a live bucket it meets only groups that are kept, unless it makes new ones.
            let spared = if moves { TimeSet::default() } else { holdings.live() };
            aggregates.push(Watched::new(
                entry,
                Cause::Correction,
                &TimeSet::all().without(&spared),
            ));
        } else if moves {
            let assigned = statement.assignments.iter().map(|it| entry.table.declared_named(&it.0));
            let assigned = assigned.collect::<Result<Vec<_>>>()?;
            for frozen in catalog.frozen(table) {
                let view = frozen.aggregate.clone();
                let aggregate = view.table.continuous().expect("only an aggregate freezes rows");
                let is_key = |at| aggregate.keys.iter().any(|it| it.tag == Some(at));
                let renames = assigned.iter().all(|&at| is_key(at) || !frozen.reads(at));
                let buckets = aggregate.holdings.frozen();
                aggregates.push(Watched::new(&view, Cause::Move(frozen.into(), renames), &buckets));
            }
        } else if statement.assignments.is_empty() {
            let (now, zone) = (catalog.time.at(read.max(stamp)), self.time_style().zone);
            for (view, holdings) in catalog.aggregates_of(table) {
                let start = view.table.continuous().and_then(|it| start_of(it, now, zone));
                let Some(start) = start else { continue };
                // As in TimescaleDB, a policy covers only the buckets that lie wholly after its start.
                let (last, unended) = (start.min(now) - 1, holdings.grid.bucket(now).first);
                let ended = TimeRange { last: last.min(unended - 1), ..TimeRange::default() };
                let cause = Cause::Thinning(TimeRange { first: unended, last });
                let buckets =
                    holdings.buckets_of(&ended.into()).intersect(&catalog.wanted_buckets(view));
                let mut watched = Watched::new(&catalog.tables[&view.id], cause, &buckets);
                watched.seen.get_mut().series =
                    watched.may_leave_out().then(|| Touched::new(entry.table.tags.clone()));
                aggregates.push(watched);
            }
        }
        aggregates.retain(|it| match it.cause {
            Cause::Thinning(unended) => !it.buckets.is_empty() || !unended.is_empty(),
            Cause::Correction => !it.buckets.is_empty(),
            Cause::Move(..) => true,
        });
        for it in aggregates.iter_mut().filter(|it| it.entry.id != table) {
            it.written = self.times_unstorable(it.entry.id, table, statement.is_truncate).await?;
        }
        Ok((!aggregates.is_empty()).then(|| {
            Watch { stamp: read.max(stamp), read, table: entry.clone(), aggregates }.into()
        }))
    }
}

impl Watch {
    /// Whether it judges which of a table's rows may move to other keys.
    pub fn follows_moved_rows(&self) -> bool {
        self.aggregates.iter().any(|it| matches!(it.cause, Cause::Move(..)))
    }

    /// Whether a deletion may have rows that matter to it.
    pub fn meets(&self, deletion: &Counted) -> bool {
        let times = times_of(deletion);
        self.aggregates
            .iter()
            .any(|it| !it.buckets.union(&it.unended().into()).intersect(&times).is_empty())
    }

    /// Takes note of the next rows. A move first deletes all its rows, and then inserts their successors.
    pub fn note(&self, keys: &Keys, rule: &OnConflict) -> Result<()> {
        let table = &self.table.table;
        let keys = &*keys.with_tags(table.tags.len());
        for watched in &self.aggregates {
            let (seen, grid) = (&mut *watched.seen.lock(), &watched.aggregate().holdings.grid);
            if keys.times.iter().any(|&it| watched.unended().contains(it)) {
                return Err(watched.has_not_ended());
            }
            if let Cause::Move(frozen, renames) = &watched.cause {
                let left = seen.left_frozen.all();
                for time in frozen.rows_among(keys).into_iter().map(|it| keys.times[it.0]) {
                    match rule {
                        OnConflict::DeleteAsRead(_) if *renames => {
                            seen.left_frozen.add(grid.bucket(time))
                        }
                        _ if *renames && left.contains(time) => {}
                        _ => return Err(frozen.refusal(time)),
                    }
                }
            }
            let tags =
                watched.keys.iter().filter_map(|key| table.tags.iter().position(|&it| it == key.1));
            let (tags, mut group) = (Vec::from_iter(tags), Vec::new());
            for place in keys.rows().filter(|it| watched.buckets.contains(keys.times[it.0])) {
                let time = keys.times[place.0];
                group.clear();
                group.extend(tags.iter().map(|&tag| keys.tag(tag, place).clone()));
                seen.touched.add(grid.bucket(time), &group);
                let series = || {
                    Vec::from_iter((0..table.tags.len()).map(|tag| keys.tag(tag, place).clone()))
                };
                seen.series.iter_mut().for_each(|it| it.add(grid.bucket(time), &series()));
                seen.rows.iter_mut().for_each(|it| it.push((time, series())));
                seen.rows.take_if(|it| it.len() > MOST_ROWS);
            }
        }
        Ok(())
    }
}

impl Watched {
    fn new(entry: &Arc<TableEntry>, cause: Cause, buckets: &TimeSet) -> Self {
        let aggregate = entry.table.continuous().expect("only aggregates are watched");
        let is_own = matches!(cause, Cause::Correction);
        let keys = aggregate.keys.iter().filter_map(|key| {
            key.tag.map(|tag| (key.column, if is_own { key.column } else { tag }))
        });
        let keys = Vec::from_iter(keys);
        let touched = Touched::new(keys.iter().map(|it| it.0).collect());
        let seen =
            Seen { touched, series: None, rows: Some(Vec::new()), left_frozen: Times::default() }
                .into();
        let buckets = buckets.intersect(&aggregate.holdings.keepable());
        Self { entry: entry.clone(), cause, buckets, written: TimeSet::default(), keys, seen }
    }

    pub fn aggregate(&self) -> &Continuous {
        self.entry.table.continuous().expect("only aggregates are watched")
    }

    /// Whether the aggregate may ignore some series, and gives a group for any row that it does not ignore.
    pub fn may_leave_out(&self) -> bool {
        let text = self.entry.table.query().map_or("", |it| &it.text);
        let has = |word| Lexer::new(text).names().any(|it| it == word);
        matches!(self.cause, Cause::Thinning(_)) && has("where") && !has("having")
    }

    /// The times whose rows must stay, since their bucket can be neither kept nor computed without them.
    pub fn unended(&self) -> TimeRange {
        match self.cause {
            Cause::Thinning(times) => times,
            Cause::Correction | Cause::Move(..) => TimeRange { first: 1, last: 0 },
        }
    }

    pub fn has_not_ended(&self) -> Error {
        let (name, start) = (&self.entry.table.name, self.unended().first);
        let start = chrono::DateTime::from_timestamp_micros(start).unwrap_or_default();
        ErrorKind::NotPopulated
            .error(format!(
                "rows before the start_offset of \"{name}\" belong to a bucket that has not ended, which would lose them"
            ))
            .with_hint(format!(
                "Delete only rows before '{}'. To take rows out of the statistics too, remove the policy first.",
                start.to_rfc3339()
            ))
    }
}

/// Covers the times of a deletion's rows.
pub(super) fn times_of(deletion: &Counted) -> TimeSet {
    deletion.partitions.iter().map(|it| it.0.time.intersect(deletion.rows.time)).collect()
}
