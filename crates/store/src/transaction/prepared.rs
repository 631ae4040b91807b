//! Doing the work of a large commit before it commits, so that queries need not wait for that.
//!
//! Applying ten million rows takes from a fraction of a second to half a minute, and the partition's later queries
//! wait for it. So a replica first applies the parts to a [branch](super::branch), and writes all of that to segments.
//! Publishing then only *adopts* the segments and the replacements, with their stamps shifted to the commit's. The rows
//! and their stamps are exactly those that applying the parts would give, so replicas need not agree to do this.
//!
//! The work is void if others have meanwhile changed one of the keys, taken the ids of the new series, or had a segment
//! rewritten in which rows are replaced. The parts are then applied as usual.

use std::sync::Arc;

use trefoil_exact::Digest;
use trefoil_model::{PartNumbers, Result, Stamp, Table, TimeRange, TransactionId};
use trefoil_resources::Charge;
use trefoil_resources::accounts::BRANCHES;

use super::branch::{FIRST_STAMP, TransactionBranch, UNCOUNTED_ROWS};
use super::guard::Repeated;
use crate::changes::Touches;
use crate::replacements::{Replacements, WithReplacements};
use crate::segment::Segment;
use crate::series::Handle;
use crate::tombstone::Tombstones;
use crate::version::Version;
use crate::write::delete::lay;
use crate::write::repeats::Repeats;
use crate::{Replica, View};

/// What some parts of a transaction do to a replica as it was at a snapshot.
pub struct Prepared {
    transaction: TransactionId,
    parts: PartNumbers,
    snapshot: Stamp,
    /// The id of the replica's [`Changes`](crate::changes::Changes), which stands for its numbering of series.
    numbering: u64,
    pub table: Arc<Table>,
    /// If it has new series: a dictionary with those, and the id of the first.
    new_series: Option<(Handle, usize)>,
    /// The new rows.
    segments: Vec<WithReplacements<Segment>>,
    /// The replacements on the replica's segments, by the numbers of those.
    replaced: Vec<(u64, Replacements)>,
    tombstones: Tombstones,
    repeats: Arc<Repeats>,
    /// Covers all the rows that it changes.
    time: TimeRange,
    /// No new row of each series is later than this.
    pub last_times: Vec<i64>,
    /// What it adds to the count of live rows and to their digest, both wrapping.
    added: (u64, Digest),
    replacement_bytes: u64,
    _charge: Charge,
}

impl Prepared {
    /// Works it out from a view whose rows at `snapshot` are all in segments. `None` if the result would take too
    /// much memory, or as soon as it is no longer wanted.
    pub fn new(
        (replica, view): (&Replica, &View),
        (transaction, parts): (TransactionId, &PartNumbers),
        snapshot: Stamp,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Option<Self>> {
        let base = View(Arc::new(Version { memtable: Vec::new(), ..Version::clone(&view.0) }));
        let mut branch = base.branch(transaction, snapshot)?;
        (branch.counts_deletions, branch.may_share) = (true, false);
        for number in parts.iter() {
            if !is_wanted() {
                return Ok(None);
            }
            // It waits for no room, since a commit is published as well without it.
            while let Some(lack) = branch.apply_part(replica, view, number)? {
                let Some(room) = BRANCHES.overdraw(lack, BRANCHES.limit()) else { return Ok(None) };
                branch.give_room(room);
            }
        }
        branch.spill(replica)?;

        let TransactionBranch { version, first_new_series, time, replacement_bytes, .. } = branch;
        let Version { table, dictionary, segments, repeats, applied, .. } = version;
        let mut shared = Arc::unwrap_or_clone(segments);
        let own_stamps = [FIRST_STAMP, applied.stamp];
        let tombstones =
            shared.iter().flat_map(|it| it.replacements.tombstones.as_of(applied.stamp));
        let tombstones = tombstones.cloned().collect();
        let segments = shared.split_off(base.0.segments.len());
        let replaced = |segment: &WithReplacements<Segment>| {
            let mut own = Replacements::default();
            own.add_some(&segment.replacements, TimeRange::default(), own_stamps);
            (own.len() > 0).then_some((segment.data.file.number, own))
        };
        let mut last_times = vec![i64::MIN; dictionary.len()];
        for WithReplacements { data, time, .. } in &segments {
            data.for_each_series(|id| {
                last_times[id as usize] = time.last.max(last_times[id as usize])
            })?;
        }
        let mut charge = BRANCHES.open();
        charge.set(replacement_bytes as usize + size_of_val(&last_times[..]));
        let mut digest = applied.digest;
        digest -= base.0.applied.digest;
        Ok(Some(Self {
            transaction,
            parts: parts.clone(),
            snapshot,
            numbering: view.0.changes.id,
            table,
            new_series: first_new_series.map(|first| (dictionary, first)),
            replaced: shared.iter().filter_map(replaced).collect(),
            segments,
            tombstones,
            repeats,
            time,
            last_times,
            added: (applied.rows.wrapping_sub(UNCOUNTED_ROWS), digest),
            replacement_bytes,
            _charge: charge,
        }))
    }

    /// Whether applying these parts to a view that is awake would have the same effect.
    pub fn is_valid(&self, view: &View, parts: &PartNumbers) -> Result<bool> {
        let version = &*view.0;
        let series = self.new_series.as_ref();
        if *parts != self.parts
            || version.changes.id != self.numbering
            || version.table.tags != self.table.tags
            || series.is_some_and(|(own, first)| !version.dictionary.may_grow_into(own, *first))
            || !self.finds_its_segments(version)
        {
            return Ok(false);
        }
        let stamps = [self.snapshot.min(view.last_write()), view.last_write()];
        if version.changes.between(stamps, self.time, None).is_some_and(|it| it.is_empty()) {
            return Ok(true);
        }
        for number in parts.iter() {
            let part = version.transactions.require((self.transaction, number))?;
            if view.has_part_changed(part, self.snapshot, Repeated::IsIgnored)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether it replaces rows that the replica has.
    pub fn replaces_rows(&self) -> bool {
        !self.replaced.is_empty()
    }

    /// Whether a version still has the segments in which it replaces rows.
    pub fn finds_its_segments(&self, version: &Version) -> bool {
        let has = |number: u64| version.segments.iter().any(|it| it.data.file.number == number);
        self.replaced.iter().all(|it| has(it.0))
    }

    /// Adds its new series to the dictionary of a version for which it is valid.
    pub fn add_series(&self, version: &Version) {
        self.new_series.iter().for_each(|(own, _)| version.dictionary.grow_into(own));
    }

    /// Gives its parts the stamps that end with `last`. It must be called once.
    pub fn shift_to(&mut self, last: Stamp) {
        let shift = last.0 + 1 - self.parts.len() as i64 - FIRST_STAMP.0;
        for segment in &mut self.segments {
            let data = Arc::get_mut(&mut segment.data).expect("no view has its segments");
            Arc::get_mut(&mut data.index)
                .expect("no manifest has its segments")
                .shift_stamps(shift);
            segment.replacements.shift_stamps(shift);
        }
        self.replaced.iter_mut().for_each(|(_, own)| own.shift_stamps(shift));
        self.tombstones = self.tombstones.shifted(shift);
    }

    pub fn replacement_bytes(&self) -> u64 {
        self.replacement_bytes
    }

    /// Makes its changes to the rows of a version that has an empty memtable, once it has been shifted to `last`.
    pub fn apply_to(&self, version: &mut Version, last: Stamp) {
        assert!(version.memtable.is_empty(), "rows that a tombstone covers are all in segments");
        let (all, stamps) = (Arc::make_mut(&mut version.segments), [Stamp(i64::MIN), last]);
        for (number, own) in &self.replaced {
            let segment = all.iter_mut().find(|it| it.data.file.number == *number);
            segment.expect("it is valid").replacements.add_some(own, TimeRange::default(), stamps);
        }
        self.tombstones.iter().for_each(|tombstone| lay(tombstone, all));
        all.extend(self.segments.iter().cloned());
        version.applied.stamp = Stamp(last.0 + 1 - self.parts.len() as i64);
        version.note_part(last);
        version.applied.stamp = last;
        version.applied.rows = version.applied.rows.wrapping_add(self.added.0);
        version.applied.digest += self.added.1;
    }

    /// Notes it in the records that all of a replica's versions share, as the write at `last` after this version's.
    pub fn record_in(&self, version: &Version, last: Stamp) {
        let mut touches = Touches::default();
        if !self.time.is_empty() {
            touches.add_box(self.time, [0, (version.dictionary.len() as u32).saturating_sub(1)]);
        }
        version.changes.record(version.applied.stamp, last, touches);
        version.repeats.record_all_of(last, &self.repeats);
    }
}
