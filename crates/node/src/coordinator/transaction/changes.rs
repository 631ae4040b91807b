//! A transaction's list of parts. It does no I/O.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use trefoil_catalog::{Catalog, Footprint, Partition, TablePremise};
use trefoil_model::{
    LogIndex, NodeId, Part, PartChange, PartNumbers, PartitionId, Result, Staged, Stamp, TimeSet,
    TransactionId,
};

use crate::coordinator::write::Traits;
use crate::replica::cardinality::{Growth, no_room_for_series};
use crate::replica::footprint::joined;

/// What a part takes in the buffer besides its rows, and what the hash of a key takes.
const PART_OVERHEAD: usize = 128;
const KEY_BYTES: usize = 16;

/// The memory for the buffers of all a node's transactions. Each stages its parts at once while that is used up.
fn node_allowance() -> usize {
    trefoil_resources::Share::Loads.bytes() as usize / 2
}

pub(super) struct Changes {
    /// The last call that has added changes. The count goes on after a rollback.
    calls: u64,
    /// Every partition that has had a part, even if all have been rolled back.
    pub shares: BTreeMap<PartitionId, Share>,
    /// Each with the first call that rests on it.
    premises: Vec<(u64, TablePremise)>,
    /// The [partitions](trefoil_cluster::Counted::mends) that its deletions mend.
    mends: Vec<(u64, PartitionId)>,
    /// The memory that its new series will take on each node.
    series_bytes: BTreeMap<NodeId, u64>,
    /// The limit for the bytes of its parts, and again for those of its keys.
    buffer_bytes: usize,
    part_bytes: usize,
    key_bytes: usize,
    /// What it has added to the node's total, and that total.
    charged: usize,
    of_node: Arc<AtomicUsize>,
}

/// A transaction's changes to one partition.
pub(super) struct Share {
    pub partition: Arc<Partition>,
    /// The live parts, and their numbers again.
    live: Vec<LivePart>,
    numbers: PartNumbers,
    next_number: u32,
    /// The last live parts, which no leader has confirmed.
    buffer: VecDeque<Part>,
    /// Whether the partition may have any of its parts.
    pub was_sent: bool,
    logged: LogIndex,
    may_add_tags: bool,
    /// The memory that its new series will take in each replica.
    series_bytes: u64,
    /// The parts below this number have passed a check at this stamp.
    pub passed: Option<(u32, Stamp)>,
    summary: Summary,
}

struct LivePart {
    call: u64,
    number: u32,
    rows: u32,
    decoded_bytes: u32,
    guard: Option<Stamp>,
}

/// What is known of some parts without their rows. It may cover parts that have been rolled back.
struct Summary {
    /// The hashes of all the keys, unless they are too many, or a range is deleted.
    keys: Option<HashSet<u64>>,
    footprints: Vec<Footprint>,
    /// How a plain write would treat the rows, unless a range is deleted.
    traits: Option<Traits>,
}

impl Default for Summary {
    fn default() -> Self {
        let (keys, traits) = (Some(HashSet::new()), Some(Traits::default()));
        Self { keys, footprints: Vec::new(), traits }
    }
}

/// A part that has yet to get its number.
pub(super) struct NewPart<'a> {
    pub change: PartChange,
    pub guard: Option<Stamp>,
    /// How many rows it counts as saved.
    pub rows: usize,
    pub keys: Option<&'a [u64]>,
    pub footprint: Footprint,
    pub traits: Option<Traits>,
}

pub(super) fn size_of(part: &Part) -> usize {
    match &part.change {
        PartChange::Rows(rows) => PART_OVERHEAD + rows.size(),
        PartChange::Deletion { rows, .. } => PART_OVERHEAD * (1 + rows.combinations.len()),
    }
}

impl Changes {
    pub fn new(buffer_bytes: usize, of_node: Arc<AtomicUsize>) -> Self {
        let (calls, shares, premises, mends, series_bytes) = Default::default();
        let (part_bytes, key_bytes, charged) = (0, 0, 0);
        Self {
            calls,
            shares,
            premises,
            mends,
            series_bytes,
            buffer_bytes,
            part_bytes,
            key_bytes,
            charged,
            of_node,
        }
    }

    pub fn savepoint(&self) -> u64 {
        self.calls
    }

    pub fn is_empty(&self) -> bool {
        self.live_shares().next().is_none()
    }

    /// The partitions that have live parts, in order.
    pub fn live_shares(&self) -> impl Iterator<Item = &Share> {
        self.shares.values().filter(|it| !it.live.is_empty())
    }

    /// How many rows its live parts save.
    pub fn rows(&self) -> usize {
        self.shares.values().flat_map(|it| &it.live).map(|it| it.rows as usize).sum()
    }

    /// Begins a call that adds parts on this premise.
    pub fn begin_call(&mut self, premise: TablePremise, catalog: &Catalog) {
        self.calls += 1;
        // An earlier premise that still holds can move up to this one.
        let is_same = |earlier: &TablePremise| {
            *earlier == TablePremise { seen: earlier.seen, ..premise.clone() }
                && earlier.seen <= premise.seen
                && earlier.check(catalog, premise.seen).is_ok()
        };
        match self.premises.iter_mut().rev().find(|it| is_same(&it.1)) {
            Some(earlier) => earlier.1 = premise,
            None => self.premises.push((self.calls, premise)),
        }
    }

    /// Moves each premise that holds at a fresh stamp up to it, since the catalog forgets old definitions.
    pub fn refresh_premises(&mut self, catalog: &Catalog, stamp: Stamp) {
        for (_, premise) in &mut self.premises {
            if premise.check(catalog, stamp).is_ok() {
                premise.seen = premise.seen.max(stamp);
            }
        }
    }

    pub fn premises(&self) -> Vec<TablePremise> {
        self.premises.iter().map(|it| it.1.clone()).collect()
    }

    pub fn note_mends(&mut self, partitions: &[PartitionId]) {
        self.mends.extend(partitions.iter().map(|&it| (self.calls, it)));
    }

    pub fn mends(&self) -> Vec<PartitionId> {
        self.mends.iter().map(|it| it.1).collect()
    }

    /// Adds a part of the present call to the buffer. Its footprint must not grow to touch the `finals`.
    pub fn push(&mut self, partition: &Arc<Partition>, new: NewPart, finals: &TimeSet) {
        let more_keys = KEY_BYTES * new.keys.map_or(0, <[u64]>::len);
        let has_room = self.key_bytes + more_keys <= self.buffer_bytes
            && self.of_node.load(Relaxed) + more_keys <= node_allowance();
        let share =
            self.shares.entry(partition.id).or_insert_with(|| Share::new(partition.clone()));
        let (number, summary) = (share.next_number, &mut share.summary);
        share.next_number += 1;

        self.key_bytes -= summary.key_bytes();
        match (&mut summary.keys, new.keys.filter(|_| has_room)) {
            (Some(keys), Some(more)) => keys.extend(more),
            (keys, _) => *keys = None,
        }
        self.key_bytes += summary.key_bytes();
        summary.traits = summary.traits.zip(new.traits).map(|(all, more)| all.and(more));
        let Footprint { times, read, deletes, .. } = &new.footprint;
        let is_like =
            |it: &Footprint| (it.read.is_some(), it.deletes) == (read.is_some(), *deletes);
        match summary.footprints.iter_mut().find(|it| is_like(it)) {
            Some(like) => {
                // The older stamp is the stricter.
                like.read = like.read.min(*read);
                like.times = joined(&like.times, times.iter(), finals);
            }
            None => summary.footprints.push(new.footprint),
        }

        let (call, guard) = (self.calls, new.guard);
        let decoded_bytes = match &new.change {
            PartChange::Rows(rows) => rows.decoded_bytes() as u32,
            PartChange::Deletion { .. } => 0,
        };
        share.live.push(LivePart { call, number, rows: new.rows as u32, decoded_bytes, guard });
        share.numbers.push(number);
        let part = Part { number, change: new.change, guard };
        self.part_bytes += size_of(&part);
        share.buffer.push_back(part);
        self.charge();
    }

    /// Whether the buffer should be staged now.
    pub fn is_full(&self) -> bool {
        self.part_bytes > self.buffer_bytes || self.of_node.load(Relaxed) > node_allowance()
    }

    /// The first buffered parts of a partition, up to so many bytes, or else one. They stay in the buffer.
    pub fn send_next(&mut self, partition: PartitionId, most: usize) -> Vec<Part> {
        let Some(share) = self.shares.get_mut(&partition) else { return Vec::new() };
        let (mut parts, mut bytes) = (Vec::new(), 0);
        for part in &share.buffer {
            bytes += size_of(part);
            if bytes > most && !parts.is_empty() {
                break;
            }
            parts.push(part.clone());
        }
        share.was_sent |= !parts.is_empty();
        parts
    }

    /// Takes note of a partition's new series, unless one of its nodes has no room for them beside those of its others.
    pub fn count_series(
        &mut self,
        partition: PartitionId,
        Growth { bytes, room }: Growth,
    ) -> Result<()> {
        let share = self.shares.get_mut(&partition).expect("a share is never removed");
        let more = bytes.saturating_sub(share.series_bytes);
        let of_node = |node| self.series_bytes.get(&node).unwrap_or(&0) + more;
        if more > 0 && share.partition.nodes().any(|node| of_node(node) > room) {
            return Err(no_room_for_series(partition));
        }
        share.series_bytes += more;
        share
            .partition
            .nodes()
            .for_each(|node| *self.series_bytes.entry(node).or_default() += more);
        Ok(())
    }

    /// Takes note that a majority holds a partition's parts up to the number `last`.
    pub fn confirm(&mut self, partition: PartitionId, last: u32, at: LogIndex, may_add_tags: bool) {
        let share = self.shares.get_mut(&partition).expect("a share is never removed");
        while let Some(part) = share.buffer.pop_front_if(|it| it.number <= last) {
            self.part_bytes -= size_of(&part);
        }
        share.logged = share.logged.max(at);
        share.may_add_tags |= may_add_tags;
        self.charge();
    }

    pub fn roll_back_to(&mut self, savepoint: u64) {
        self.premises.retain(|it| it.0 <= savepoint);
        self.mends.retain(|it| it.0 <= savepoint);
        for share in self.shares.values_mut() {
            let kept = share.live.partition_point(|it| it.call <= savepoint);
            let Some(first) = share.live.get(kept).map(|it| it.number) else { continue };
            share.live.truncate(kept);
            share.numbers = share.live.iter().map(|it| it.number).collect();
            while let Some(part) = share.buffer.pop_back_if(|it| it.number >= first) {
                self.part_bytes -= size_of(&part);
            }
            if kept == 0 {
                self.key_bytes -= std::mem::take(&mut share.summary).key_bytes();
            }
        }
        self.charge();
    }

    /// Lets go of the buffer, once the transaction has ended.
    pub fn clear(&mut self) {
        self.shares.clear();
        (self.part_bytes, self.key_bytes) = (0, 0);
        self.charge();
    }

    fn charge(&mut self) {
        let now = self.part_bytes + self.key_bytes;
        self.of_node.fetch_add(now, Relaxed);
        self.of_node.fetch_sub(std::mem::replace(&mut self.charged, now), Relaxed);
    }
}

impl Drop for Changes {
    fn drop(&mut self) {
        self.of_node.fetch_sub(self.charged, Relaxed);
    }
}

impl Summary {
    fn key_bytes(&self) -> usize {
        KEY_BYTES * self.keys.as_ref().map_or(0, HashSet::len)
    }
}

impl Share {
    fn new(partition: Arc<Partition>) -> Self {
        Self {
            partition,
            live: Vec::new(),
            numbers: PartNumbers::default(),
            next_number: 0,
            buffer: VecDeque::new(),
            was_sent: false,
            logged: LogIndex::default(),
            may_add_tags: false,
            series_bytes: 0,
            passed: None,
            summary: Summary::default(),
        }
    }

    pub fn has_live_parts(&self) -> bool {
        !self.live.is_empty()
    }

    pub fn has_buffered_parts(&self) -> bool {
        !self.buffer.is_empty()
    }

    /// What the rows of its live parts take in a replica's memory.
    pub fn decoded_bytes(&self) -> usize {
        self.live.iter().map(|it| it.decoded_bytes as usize).sum()
    }

    /// Covers the times of its rows.
    pub fn times(&self) -> TimeSet {
        self.summary.footprints.iter().flat_map(|it| it.times.iter()).collect()
    }

    /// Covers the times of those that it inserts or updates.
    pub fn times_of_values(&self) -> impl Iterator<Item = trefoil_model::TimeRange> {
        self.summary.footprints.iter().filter(|it| !it.deletes).flat_map(|it| it.times.iter())
    }

    /// False only if none of its parts touches a row with one of these keys, which have these times.
    pub fn may_touch(&self, keys: Option<&[u64]>, times: &TimeSet) -> bool {
        match self.summary.keys.as_ref().zip(keys) {
            Some((own, keys)) => keys.iter().any(|key| own.contains(key)),
            None => !self.times().intersect(times).is_empty(),
        }
    }

    /// The hashes of all its keys, if they are known and at most so many.
    pub fn keys(&self, most: usize) -> Option<Vec<u64>> {
        let keys = self.summary.keys.as_ref().filter(|it| it.len() <= most)?;
        let mut keys = Vec::from_iter(keys.iter().copied());
        keys.sort_unstable();
        Some(keys)
    }

    /// If it has guarded parts, the stamp up to which all their rows are known to be unchanged.
    pub fn unchanged_until(&self) -> Option<Stamp> {
        let passed = |part: &LivePart| self.passed.filter(|it| part.number < it.0).map(|it| it.1);
        self.live
            .iter()
            .filter_map(|part| Some(part.guard?.max(passed(part).unwrap_or_default())))
            .min()
    }

    /// The number that its next part will get.
    pub fn next_number(&self) -> u32 {
        self.next_number
    }

    /// Its live parts, none of which may be left in the buffer.
    pub fn staged(&self, transaction: TransactionId) -> Staged {
        assert!(self.buffer.is_empty(), "only parts that a majority holds are named");
        Staged { transaction, parts: self.numbers.clone(), logged: self.logged }
    }

    /// The same, as the catalog commits them.
    pub fn to_commit(
        &self,
        transaction: TransactionId,
        is_refresh: bool,
    ) -> trefoil_catalog::Share {
        let Staged { parts, logged, .. } = self.staged(transaction);
        trefoil_catalog::Share {
            partition: self.partition.key(),
            parts,
            logged,
            footprints: self.summary.footprints.clone(),
            may_add_tags: self.may_add_tags,
            must_stay_whole: !is_refresh,
        }
    }

    /// Its parts as the rows of a plain write, if all are blind and still in the buffer.
    pub fn as_plain_rows(&self) -> Option<(trefoil_model::Parts, Traits)> {
        let traits = self.summary.traits.filter(|_| self.buffer.len() == self.live.len())?;
        let mut all = trefoil_model::Parts::default();
        for part in &self.buffer {
            match (&part.change, part.guard) {
                (PartChange::Rows(rows), None) => all.push(rows.clone()).ok()?,
                _ => return None,
            }
        }
        Some((all, traits))
    }
}
