//! The manifest: the one file that says which others make up the replica, and at what position.
//!
//! Replacing it is the only step that changes a replica on disk. The position, the memory of
//! retries and the list of files are all in it, so a crash cannot separate them. It also has all
//! that a replica keeps in memory of each file, so opening one need read nothing else but its packs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use trefoil_model::format::since_18;
use trefoil_model::{ErrorKind, TimeRange};
use trefoil_model::{
    KnownColumns, LogPosition, Part, Result, Stamp, Table, TableId, TransactionId,
};

use super::directory::{Kind, MANIFEST, StoredFile, corrupt, failed, unseal};
use crate::Owner;
use crate::compaction::rollup::Rollup;
use crate::memtable::{Home, PackReader, Unread};
use crate::replacements::{Replacements, WithReplacements};
use crate::segment::{Extent, Index, Segment};
use crate::series::Handle;
use crate::tombstone::Tombstone;
use crate::transaction::staged::{Listing, Transactions};
use crate::version::{Progress, SeriesFile, Version};
use crate::write::repeats::Record;
use crate::write::writers::Writers;

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// Lets the files be checked and inspected without the catalog.
    #[serde(with = "trefoil_model::format::named")]
    pub table: Arc<Table>,
    pub owner: Owner,
    pub progress: Progress,
    pub writers: Writers,
    donors_horizon: Stamp,
    midway: Vec<Range<Stamp>>,
    /// Its number, its series, its length, and the memory that they take.
    series_file: Option<(u64, usize, u64, u64)>,
    segments: Vec<(Entry, Replacements)>,
    /// Each with the positions of the segments that have it, which the packed chunks follow.
    tombstones: Vec<(Arc<Tombstone>, Vec<usize>)>,
    /// Each with its level and the numbers of its segments.
    rollups: Vec<(Entry, usize, Arc<[u64]>)>,
    #[serde(default, deserialize_with = "since_18")]
    transactions: Listing,
    #[serde(default, deserialize_with = "since_18")]
    repeats: Option<Record>,
    /// Those of one file are together.
    #[serde(default, deserialize_with = "since_18")]
    packed: Vec<(PackedEntry, Replacements)>,
}

#[derive(Serialize, Deserialize)]
struct PackedEntry {
    /// Its file, its position there, and the stamp at which that was written.
    home: (u64, usize, Stamp),
    time: TimeRange,
    rows: u64,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    number: u64,
    index_extent: Extent,
    index: Arc<Index>,
}

impl Entry {
    fn of(Segment { file, index_extent, index, .. }: &Segment) -> Self {
        Self { number: file.number, index_extent: *index_extent, index: Arc::clone(index) }
    }
}

/// How far a replica has got, and which columns its rows can have.
#[derive(Clone, Default)]
pub struct Reach {
    /// The last entry applied.
    pub position: LogPosition,
    /// The stamp of the last write, if there has been one.
    pub last_write: Option<Stamp>,
    /// Its columns.
    pub columns: KnownColumns,
    /// The numbers of the parts that each transaction has staged.
    pub staged: BTreeMap<TransactionId, BTreeSet<u32>>,
    /// For each table that a [`Publish`](crate::Publish) has named, the stamp of the last that found all its parts.
    pub last_commits: BTreeMap<TableId, Stamp>,
    transactions: Transactions,
}

impl Reach {
    /// Reads a part that the replica had staged, unless that is damaged or gone.
    pub fn staged_part(&self, transaction: TransactionId, number: u32) -> Option<Part> {
        self.transactions.get((transaction, number))?.read().ok()
    }

    /// That of the replica in `dir` as of its last flush, without opening it.
    pub fn read(dir: &Path, owner: Owner) -> Result<Self> {
        let path = dir.join(MANIFEST);
        if !path.try_exists().map_err(failed(&path))? {
            return Ok(Self::default());
        }
        let manifest = Manifest::read(&path)?;
        let transactions =
            manifest.transactions.load(|it| Ok(StoredFile::listed(dir, Kind::Staged, it)))?;
        match manifest.owner == owner {
            true => Ok(Self::of(manifest.progress, &manifest.table, &transactions)),
            false => Err(corrupt(&path, "belongs to another partition")),
        }
    }

    pub(crate) fn of(
        Progress { position, stamp, .. }: Progress,
        table: &Table,
        transactions: &Transactions,
    ) -> Self {
        let last_write = (stamp != Progress::default().stamp).then_some(stamp);
        let mut staged = BTreeMap::<_, BTreeSet<u32>>::new();
        for ((transaction, number), _) in transactions.parts() {
            staged.entry(transaction).or_default().insert(number);
        }
        let last_commits = BTreeMap::clone(&transactions.last_commits);
        Self {
            position,
            last_write,
            columns: table.known_columns(),
            staged,
            last_commits,
            transactions: transactions.clone(),
        }
    }
}

impl Manifest {
    /// Describes the flushed part of `version`, given the writers as they then were.
    pub fn of(version: &Version, writers: &Writers) -> Self {
        // After a crash the later replacements are made again, by the writes that made them.
        let segment = |WithReplacements { data, replacements, .. }: &WithReplacements<Segment>| {
            (Entry::of(data), replacements.as_of(version.flushed.stamp))
        };
        let rollup = |it: &Rollup| (Entry::of(&it.data), it.level, Arc::clone(&it.segments));
        let mut tombstones = BTreeMap::new();
        let read =
            version.packed().iter().filter_map(|WithReplacements { data, replacements, time }| {
                Some((data.home.as_ref()?, *time, data.len() as u64, replacements))
            });
        let unread = version.unread.iter().map(|it| (&it.home, it.time, it.rows, &it.replacements));
        let packed = Vec::from_iter(read.chain(unread));
        let of_segments = version.segments.iter().map(|segment| &segment.replacements);
        for (at, replacements) in of_segments.chain(packed.iter().map(|it| it.3)).enumerate() {
            for it in replacements.tombstones.as_of(version.flushed.stamp) {
                tombstones.entry(it.until).or_insert((Arc::clone(it), Vec::new())).1.push(at);
            }
        }
        let (flushed, horizon) = (version.flushed.stamp, version.flushed.stamp.horizon());
        let midway = version.midway.iter().filter(|it| it.start <= flushed && it.end > horizon);
        let chunk = |(home, time, rows, replacements): (&Home, _, _, &Replacements)| {
            let home = (home.file.number, home.position, home.stamp);
            (PackedEntry { home, time, rows }, replacements.as_of(flushed))
        };
        Self {
            midway: midway.cloned().collect(),
            tombstones: tombstones.into_values().collect(),
            table: Arc::clone(&version.table),
            owner: version.owner,
            progress: version.flushed,
            writers: writers.clone(),
            donors_horizon: version.donors_horizon,
            series_file: version
                .series_file
                .as_ref()
                .map(|it| (it.file.number, it.series, it.bytes, it.memory)),
            segments: version.segments.iter().map(segment).collect(),
            rollups: version.rollups.iter().map(rollup).collect(),
            transactions: version.flushed_transactions.listing(),
            repeats: Some(version.repeats.until(flushed)),
            packed: packed.into_iter().map(chunk).collect(),
        }
    }

    pub fn read(path: &Path) -> Result<Self> {
        unseal(path)
    }

    /// Reads a manifest that must be `owner`'s and of `table`, though either table may have more columns
    /// than the other.
    pub fn read_of(path: &Path, owner: Owner, table: &Arc<Table>) -> Result<Self> {
        let manifest = Self::read(path)?;
        let joined = table.with_columns_of(&manifest.table);
        let joined = joined.ok_or_else(|| corrupt(path, "belongs to another table"))?;
        if manifest.owner.cluster != owner.cluster {
            return Err(corrupt(path, "belongs to another cluster"));
        } else if manifest.owner.partition != owner.partition {
            return Err(corrupt(path, "belongs to another partition"));
        }
        let table = if joined == **table { Arc::clone(table) } else { Arc::new(joined) };
        Ok(Self { table, ..manifest })
    }

    /// The name of each file that it lists, and for a segment or a rollup where its index is.
    pub fn files(&self) -> impl Iterator<Item = (String, Option<Extent>)> {
        let series = self.series_file.map(|(number, ..)| (Kind::Series.name(number), None));
        let segments = self.segments.iter().map(|(entry, _)| (Kind::Segment, entry));
        let rollups = self.rollups.iter().map(|(entry, ..)| (Kind::Rollup, entry));
        let named = |(kind, it): (Kind, &Entry)| (kind.name(it.number), Some(it.index_extent));
        let staged = self.transactions.files().map(|number| (Kind::Staged.name(number), None));
        let packs = self.packs().map(|own| (Kind::Pack.name(own[0].0.home.0), None));
        series.into_iter().chain(segments.chain(rollups).map(named)).chain(packs).chain(staged)
    }

    /// The packed chunks of each file.
    fn packs(&self) -> impl Iterator<Item = &[(PackedEntry, Replacements)]> {
        self.packed.chunk_by(|a, b| a.0.home.0 == b.0.home.0)
    }

    /// Some replacements, with the tombstones of the segment or the packed chunk at a position.
    fn with_tombstones(&self, at: usize, replacements: &Replacements) -> Replacements {
        let own = self.tombstones.iter().filter(|(_, places)| places.binary_search(&at).is_ok());
        replacements.clone().with(own.map(|(it, _)| Arc::clone(it)).collect())
    }

    /// Gives a version its packed chunks. Those of a file that is damaged or missing are left [unread](Version::unread).
    fn load_packed(
        &self,
        version: &mut Version,
        find: impl Fn(Kind, u64) -> Result<StoredFile>,
    ) -> Result<()> {
        let dictionary = version.dictionary.filled(&self.table);
        let series = dictionary.as_ref().map(|it| it.read()).map_err(Clone::clone);
        let mut reader = series.as_ref().map(|series| PackReader::new(&self.table, series));
        let mut places = self.segments.len()..;
        for own in self.packs() {
            let file = Arc::new(find(Kind::Pack, own[0].0.home.0)?);
            let home = |(PackedEntry { home, .. }, _): &_| Home {
                file: Arc::clone(&file),
                position: home.1,
                stamp: home.2,
            };
            let homes = Vec::from_iter(own.iter().map(home));
            let marks = own.iter().zip(&mut places).map(|(it, at)| self.with_tombstones(at, &it.1));
            match reader.as_mut().map_err(|error| (*error).clone()).and_then(|it| it.read(&homes)) {
                Ok(chunks) => version.memtable.extend(chunks.into_iter().zip(marks).map(
                    |(chunk, replacements)| WithReplacements {
                        replacements,
                        ..WithReplacements::new(chunk)
                    },
                )),
                Err(why) if why.kind == ErrorKind::Corrupt => {
                    for ((&(PackedEntry { time, rows, .. }, _), home), replacements) in
                        own.iter().zip(homes).zip(marks)
                    {
                        version.unread.push(Unread {
                            home,
                            time,
                            rows,
                            replacements,
                            why: why.clone(),
                            series: None,
                        });
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The dormant version of its files, which `find` supplies by kind and number. Only packs are read, and
    /// whoever needs all the rows must [check](Version::check_unread) that they could be.
    pub fn load(&self, find: impl Fn(Kind, u64) -> Result<StoredFile>) -> Result<Version> {
        let mut version = Version::empty(Arc::clone(&self.table));
        (version.applied, version.flushed) = (self.progress, self.progress);
        (version.owner, version.donors_horizon) = (self.owner, self.donors_horizon);
        version.midway = Arc::new(self.midway.iter().cloned().collect());
        let unknown = || Record::unknown_until(self.progress.stamp);
        version.repeats = Arc::new(self.repeats.clone().unwrap_or_else(unknown).into());
        version.transactions = Arc::new(self.transactions.load(|it| find(Kind::Staged, it))?);
        version.flushed_transactions = Arc::clone(&version.transactions);
        if let Some((number, series, bytes, memory)) = self.series_file {
            let file = find(Kind::Series, number)?;
            let file = Arc::new(SeriesFile { file, series, bytes, memory });
            version.dictionary = Handle::to_file(Arc::clone(&file));
            version.series_file = Some(file);
        }
        let series = version.series();
        let open = |kind, entry: &Entry| {
            let file = find(kind, entry.number)?;
            if entry.index.series_bound as usize > series {
                return Err(corrupt(&file.path, "has series that the series file lacks"));
            }
            if !entry.index.is_sound() {
                return Err(corrupt(&file.path, "has an index that makes no sense"));
            }
            Ok(Arc::new(Segment::new(file, entry.index_extent, Arc::clone(&entry.index))))
        };

        // A copy's files have other numbers than they had.
        let (mut segments, mut numbers) = (Vec::new(), HashMap::default());
        for (at, (entry, replacements)) in self.segments.iter().enumerate() {
            let data = open(Kind::Segment, entry)?;
            numbers.insert(entry.number, data.file.number);
            segments.push(WithReplacements::with(data, self.with_tombstones(at, replacements)));
        }
        let mut rollups = Vec::new();
        for (entry, level, own) in &self.rollups {
            let data = open(Kind::Rollup, entry)?;
            let own: Option<Vec<u64>> = own.iter().map(|old| numbers.get(old).copied()).collect();
            let mut own = own.ok_or_else(|| corrupt(&data.file.path, "has lost a segment"))?;
            own.sort_unstable();
            rollups.push(Rollup { data, level: *level, segments: own.into() });
        }
        if !self.packed.is_empty() {
            self.load_packed(&mut version, &find)?;
        }
        Ok(Version { segments: segments.into(), rollups: rollups.into(), ..version })
    }
}
