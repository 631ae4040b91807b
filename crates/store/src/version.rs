//! Everything that a replica holds at one moment.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use serde::{Deserialize, Serialize};
use trefoil_exact::Digest;
use trefoil_model::{ErrorKind, KnownColumns, LogPosition, Result, Rows, Stamp, Table, TimeRange};

use crate::Owner;
use crate::alarm::Alarm;
use crate::changes::Changes;
use crate::compaction::rollup::{Plan, Rollup};
use crate::files::directory::StoredFile;
use crate::memtable::{Chunk, Unread, check_pack};
use crate::midway::Midway;
use crate::replacements::{Replacements, WithReplacements};
use crate::rowset::Visibility;
use crate::segment::Segment;
use crate::series::{Dictionary, Handle, Reading};
use crate::tombstone::Tombstones;
use crate::transaction::staged::Transactions;
use crate::write::repeats::Repeats;

/// Where a replica stands in its log, and what it then holds. Equal on all replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub position: LogPosition,
    /// The stamp of the last write.
    pub stamp: Stamp,
    /// Live rows.
    pub rows: u64,
    /// The digest of the live rows.
    pub digest: Digest,
}

impl Default for Progress {
    fn default() -> Self {
        let (position, digest) = Default::default();
        Self { position, stamp: Visibility::ALWAYS, rows: 0, digest }
    }
}

/// The file that holds the dictionary's first so many series.
pub struct SeriesFile {
    pub file: StoredFile,
    pub series: usize,
    pub bytes: u64,
    /// About what they take once they are read.
    pub memory: u64,
}

impl SeriesFile {
    /// The file for all of a dictionary's series, and the bytes to write to it.
    pub fn of(dictionary: &Dictionary, file: StoredFile) -> (Self, Vec<u8>) {
        let (bytes, series) = dictionary.to_file();
        (Self { file, series, bytes: bytes.len() as u64, memory: dictionary.bytes() }, bytes)
    }

    pub fn read(&self, table: &Arc<Table>) -> Result<Dictionary> {
        let _reading = Reading::begin(self.memory);
        Dictionary::load(Arc::clone(table), &self.file.path, self.series)
    }
}

/// A replica's content. Changes copy it if a view has it, so no reader ever waits or sees one.
#[derive(Clone)]
pub struct Version {
    pub owner: Owner,
    pub table: Arc<Table>,
    /// That of the replica's layout. A segment in any other is foreign.
    pub order: Arc<[usize]>,
    /// See [`Options::window`](crate::Options::window).
    pub window: Option<TimeRange>,
    /// Not to be used before the version is [awake](Self::awake).
    pub dictionary: Handle,
    /// Covers every series in `segments` and in the packed chunks.
    pub series_file: Option<Arc<SeriesFile>>,
    pub segments: Arc<Vec<WithReplacements<Segment>>>,
    /// Of some of `segments`, the highest level first.
    pub rollups: Arc<Vec<Rollup>>,
    /// Oldest first, and so those that are [packed](Self::packed) before the others.
    pub memtable: Vec<WithReplacements<Chunk>>,
    /// The packed chunks that it should have, and lacks.
    pub unread: Vec<Unread>,
    /// The memory of the chunks that are not packed.
    pub buffer_bytes: usize,
    pub applied: Progress,
    /// What the files cover: every row of `segments` and of the packed chunks, and the replacements up to its stamp.
    pub flushed: Progress,
    /// The horizon of the peers that it was [salvaged](crate::files::salvage) from, which may be ahead of
    /// its own until it has caught up. After a write has been taken back, the stamp before that write.
    pub donors_horizon: Stamp,
    /// The stamps at which it holds only some parts of a write, for each such write since the horizon.
    pub midway: Arc<Midway>,
    /// As of `applied`, and as of `flushed`.
    pub transactions: Arc<Transactions>,
    pub flushed_transactions: Arc<Transactions>,
    /// A write finds the rows that are live at this stamp. It is [`Visibility::NEVER`], except in a
    /// [branch](crate::transaction::branch).
    pub present: Stamp,
    /// Covers the memory that a branch does not share with its replica, for as long as any view has it.
    pub charge: Option<Arc<parking_lot::Mutex<trefoil_resources::Charge>>>,
    pub changes: Arc<Changes>,
    pub repeats: Arc<Repeats>,
    pub alarm: Arc<Alarm>,
    /// Shared by all versions of a replica. See [`Self::time_of`].
    pub time_offset: Arc<AtomicI64>,
    /// Likewise: the last time that it was [told](crate::Replica::set_time), since its stamps stand still without writes.
    pub time_told: Arc<AtomicI64>,
}

impl Version {
    pub fn empty(table: Arc<Table>) -> Self {
        Self {
            dictionary: Handle::holding(Dictionary::new(Arc::clone(&table))),
            table,
            owner: Owner::NONE,
            order: Arc::default(),
            window: None,
            series_file: None,
            segments: Arc::default(),
            rollups: Arc::default(),
            memtable: Vec::new(),
            unread: Vec::new(),
            buffer_bytes: 0,
            applied: Progress::default(),
            flushed: Progress::default(),
            donors_horizon: Visibility::ALWAYS,
            midway: Arc::default(),
            transactions: Arc::default(),
            flushed_transactions: Arc::default(),
            present: Visibility::NEVER,
            charge: None,
            changes: Arc::default(),
            repeats: Arc::default(),
            alarm: Arc::default(),
            time_offset: Arc::default(),
            time_told: Arc::new(i64::MIN.into()),
        }
    }

    /// About the time of a recent stamp. It says where new rows are likely to fall, and so what is worth
    /// caching or merging. No answer depends on it.
    pub fn time_of(&self, stamp: Stamp) -> i64 {
        stamp.0.saturating_add(self.time_offset.load(Ordering::Relaxed))
    }

    /// Whether rows of some time are worth storing as pages at a recent stamp.
    pub fn is_recent(&self, time: TimeRange, stamp: Stamp) -> bool {
        /// Dashboards seldom look further back than a day, so rows that are this old are stored for their size.
        const PAGED_AGE: i64 = 26 * 3_600_000_000;
        let now = self.time_of(stamp).max(self.time_told.load(Ordering::Relaxed));
        now.saturating_sub(time.last) < PAGED_AGE
    }

    /// The same version, with its dictionary at hand even if the replica is dormant.
    pub fn awake(self: &Arc<Self>) -> Result<Arc<Self>> {
        if !self.dictionary.is_empty() {
            return Ok(Arc::clone(self));
        }
        let filled = self.dictionary.filled(&self.table);
        let dictionary = filled.inspect_err(|error| self.alarm.note(error))?;
        Ok(self.with_dictionary(dictionary))
    }

    /// The same version without what only the next flush needs, for work that should not keep that in memory.
    pub fn flushed_part(&self) -> Self {
        let transactions = Arc::clone(&self.flushed_transactions);
        Self { memtable: self.packed().to_vec(), transactions, ..self.clone() }
    }

    /// The chunks that are in a pack.
    pub fn packed(&self) -> &[WithReplacements<Chunk>] {
        &self.memtable[..self.memtable.partition_point(|chunk| chunk.data.home.is_some())]
    }

    /// The files of those, and of the unread ones.
    pub fn packs(&self) -> impl Iterator<Item = &StoredFile> {
        let homes = self.packed().iter().filter_map(|chunk| chunk.data.home.as_ref());
        let (homes, mut last) = (homes.chain(self.unread.iter().map(|it| &it.home)), None);
        homes
            .map(|home| &*home.file)
            .filter(move |file| last.replace(file.number) != Some(file.number))
    }

    /// Fails if it lacks a packed chunk.
    pub fn check_unread(&self) -> Result<()> {
        self.unread.first().map_or(Ok(()), |unread| Err(unread.why.clone()))
    }

    /// The same, and holds every pack against its checksum.
    pub fn check_packs(&self) -> Result<()> {
        self.check_unread()?;
        self.packs().try_for_each(|file| check_pack(&file.path))
    }

    /// The time that its durable rows have moved on to. History is loaded long after its time, and one source's clock may
    /// be ahead of the stamps.
    pub fn front(&self) -> i64 {
        let bodies = self.segments.iter().filter(|it| !it.data.index.stray).map(|it| it.time.last);
        let last = bodies.chain(self.packed().iter().map(|chunk| chunk.time.last)).max();
        last.unwrap_or(i64::MIN).min(self.time_of(self.flushed.stamp))
    }

    /// The same content, with another handle on its dictionary.
    pub fn with_dictionary(&self, dictionary: Handle) -> Arc<Self> {
        Arc::new(Self { dictionary, ..self.clone() })
    }

    /// How many series there are.
    pub fn series(&self) -> usize {
        let stored = self.series_file.as_ref().filter(|_| self.dictionary.is_empty());
        stored.map_or_else(|| self.dictionary.len(), |file| file.series)
    }

    /// About the memory of its replacements.
    pub fn replacement_bytes(&self) -> u64 {
        let chunks = self.memtable.iter().map(|chunk| &chunk.replacements);
        let all = self.segments.iter().map(|segment| &segment.replacements).chain(chunks);
        all.map(Replacements::bytes).sum()
    }

    /// Checks that its files are there and seem whole, without reading their rows.
    pub fn check_files(&self) -> Result<()> {
        self.dictionary.filled(&self.table)?;
        self.indexed_files().try_for_each(Segment::check_ends)
    }

    /// The oldest stamp that it can be read at.
    pub fn horizon(&self) -> Stamp {
        self.applied.stamp.horizon().max(self.donors_horizon)
    }

    /// The stamps of the first and the last part of a write that it has begun and not finished.
    pub fn unfinished(&self) -> Option<&Range<Stamp>> {
        self.midway.last().filter(|stamps| stamps.contains(&self.applied.stamp))
    }

    /// Notes that a part has been applied, of a write whose last part has this stamp.
    pub fn note_part(&mut self, last: Stamp) {
        if self.applied.stamp < last && self.unfinished().is_none() {
            let (horizon, midway) = (self.horizon(), Arc::make_mut(&mut self.midway));
            midway.forget_until(horizon);
            midway.push(self.applied.stamp..last);
        }
    }

    /// Refuses a stamp below the horizon, or between the parts of a write.
    pub fn check_readable(&self, stamp: Stamp) -> Result<()> {
        if self.midway.contains(stamp) {
            return Err(ErrorKind::InvalidParameter
                .error("the snapshot was not issued, and lies within a write")
                .with_hint("Use a stamp from SELECT trefoil_snapshot()."));
        }
        let horizon = self.horizon();
        if stamp >= horizon {
            return Ok(());
        }
        let message =
            format!("the snapshot's stamp, {stamp}, is older than the horizon, {horizon}");
        Err(ErrorKind::SnapshotTooOld.error(message))
    }

    /// Refuses columns that it has yet to hear of.
    pub fn check_columns(&self, mut columns: impl Iterator<Item = usize>) -> Result<()> {
        if columns.all(|column| self.table.knows_column(column)) {
            return Ok(());
        }
        Err(has_yet_to_hear())
    }

    /// Its table with the columns that some rows have gained, if they have any. The log does not wait for the
    /// catalog, which will bring their names.
    pub fn table_for(&self, rows: &Rows) -> Option<Table> {
        let is_wider = rows.values.len() > self.table.values.len()
            || rows.keys.tags.len() > self.table.tags.len() && rows.keys.is_sound();
        is_wider.then(|| self.table.with_known(&KnownColumns::of_rows(rows)))?
    }

    /// Takes a later definition of its table. Its files and its memtable stay as they are, and its series keep their ids.
    /// Says whether it has other tags, in which case what was known of series by their tags is void.
    pub fn widen(&mut self, table: Table) -> bool {
        let has_other_tags = table.tags != self.table.tags;
        self.table = Arc::new(table);
        if has_other_tags {
            self.dictionary = match self.series_file.clone().filter(|_| self.dictionary.is_empty())
            {
                Some(file) => Handle::to_file(file),
                None => Handle::holding(self.dictionary.widened(Arc::clone(&self.table))),
            };
            // Earlier views keep the old dictionary, and must find no cached answer with series that it lacks.
            self.changes = Arc::default();
        }
        has_other_tags
    }

    /// The numbered files that the manifest names.
    pub fn files(&self) -> impl Iterator<Item = &StoredFile> {
        let series = self.series_file.iter().map(|series| &series.file);
        let indexed = self.indexed_files().map(|segment| &segment.file);
        series.chain(indexed).chain(self.packs()).chain(self.flushed_transactions.files())
    }

    /// Notes that the staged parts of some position are now all in files.
    pub fn note_saved(&mut self, saved: &Arc<Transactions>) {
        if saved.parts().next().is_some() {
            Arc::make_mut(&mut self.transactions).use_files_of(saved);
        }
        self.flushed_transactions = Arc::clone(saved);
    }

    /// The segments, and then the rollups.
    pub fn indexed_files(&self) -> impl Iterator<Item = &Segment> {
        let rollups = self.rollups.iter().map(|rollup| &*rollup.data);
        self.segments.iter().map(|segment| &*segment.data).chain(rollups)
    }

    /// Adds the rollup that was made by a plan.
    pub fn add_rollup(&mut self, data: Arc<Segment>, plan: &Plan) {
        let new = Rollup { data, level: plan.level, segments: Arc::clone(&plan.segments) };
        let rollups = Arc::make_mut(&mut self.rollups);
        rollups.insert(rollups.partition_point(|it| it.level > new.level), new);
    }

    /// Puts `outputs` in the place of the `inputs` that they were made from, as those were known at
    /// `stamp`, and drops the rollups of the inputs.
    pub fn replace_segments(
        &mut self,
        inputs: &[&WithReplacements<Segment>],
        outputs: &[Arc<Segment>],
        stamp: Stamp,
    ) {
        self.replace_holders((inputs, &[]), outputs, stamp);
    }

    /// The same, if they were also made from chunks that it no longer has, and that had these replacements.
    pub fn replace_holders(
        &mut self,
        (inputs, of_chunks): (&[&WithReplacements<Segment>], &[Replacements]),
        outputs: &[Arc<Segment>],
        stamp: Stamp,
    ) {
        let is_input = |segment: &mut WithReplacements<Segment>| {
            inputs.iter().any(|input| Arc::ptr_eq(&input.data, &segment.data))
        };
        let replaced: Vec<_> = Arc::make_mut(&mut self.segments).extract_if(.., is_input).collect();
        let replacements = replaced.iter().map(|segment| &segment.replacements);
        self.add_segments(outputs, stamp, replacements.chain(of_chunks));
        let is_whole = |it: &Rollup| !inputs.iter().any(|input| it.has(input.data.file.number));
        Arc::make_mut(&mut self.rollups).retain(is_whole);
    }

    /// Adds segments that were made from rows as they were known at `stamp`, and hands them those
    /// of the rows' `replacements` that came later. No two of them hold the same time.
    pub fn add_segments<'a>(
        &mut self,
        segments: &[Arc<Segment>],
        stamp: Stamp,
        replacements: impl Iterator<Item = &'a Replacements> + Clone,
    ) {
        let tombstones =
            replacements.clone().flat_map(|replacements| replacements.tombstones.iter());
        let tombstones: Tombstones = tombstones.filter(|it| it.until > stamp).cloned().collect();
        let later = [Stamp(stamp.0.saturating_add(1)), Visibility::NEVER];
        Arc::make_mut(&mut self.segments).extend(segments.iter().map(|segment| {
            let covering = tombstones.iter().filter(|it| it.time.overlaps(segment.index.time));
            let mut own = Replacements::default().with(covering.cloned().collect());
            replacements.clone().for_each(|all| own.add_some(all, segment.index.time, later));
            WithReplacements::with(Arc::clone(segment), own)
        }));
    }
}

pub fn has_yet_to_hear() -> trefoil_model::Error {
    ErrorKind::Unavailable.error("the replica has yet to hear of a column that was added")
}
