//! Repairing damaged segments with rows from peers that are damaged too.
//!
//! A damaged replica is normally replaced by a copy of a sound one. When none is sound, all the rows
//! may still exist, since a bad block in one order holds other rows than a bad block in another. So
//! the damaged segments are written again, as in a merge, except that a piece which cannot be read
//! here is read from a peer's files, the *donor*. A piece that nobody can read whole is halved, by
//! time and by series in turn, until each part has a source or a single row is found to have none.
//!
//! A donor may number its series otherwise, so they are matched by their tags. One that is further along
//! the log is read as it was at this replica's stamp. None of that is taken on trust: the result
//! counts only if the whole replica then adds up to the digest that it kept while applying.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use trefoil_model::{ErrorKind, PartNumbers, Result, Stamp, TimeRange, TransactionId};

use super::directory::{MANIFEST, StoredFile};
use super::manifest::Manifest;
use crate::audit::{check_rollup, check_segment};
use crate::memtable::{Home, Unread, check_pack};
use crate::predicate::Predicate;
use crate::rowset::{RowSet, Visibility};
use crate::segment::Runs;
use crate::series::{Dictionary, Renumbering, Selection};
use crate::transaction::staged::{PartId, StagedPart, Transactions};
use crate::version::Version;

/// What is wrong with a replica's segments, packs, rollups and staged parts.
#[derive(Debug)]
pub struct Damage {
    /// The times whose segments and packed chunks must be written again. None of those lies partly in one.
    pub(crate) times: Vec<TimeRange>,
    /// The numbers of the damaged rollups, which are simply made again.
    pub(crate) rollups: Vec<u64>,
    /// The damaged parts, which are copied from a donor that still has them.
    parts: Vec<PartId>,
    /// The damaged parts that will never be published, which are dropped.
    void_parts: Vec<PartId>,
}

impl Damage {
    /// Reads every segment, pack, rollup and staged part of a version that is awake.
    pub(crate) fn of(version: &Version) -> Result<Self> {
        let mut segments = Vec::new();
        for segment in version.segments.iter() {
            segments.push((segment.time, is_corrupt(check_segment(version, segment))?));
        }
        for pack in version.packs() {
            let is_damaged = is_corrupt(check_pack(&pack.path))?;
            let is_own = |home: &Home| home.file.number == pack.number;
            let own =
                version.packed().iter().filter(|it| it.data.home.as_ref().is_some_and(is_own));
            segments.extend(own.map(|chunk| (chunk.time, is_damaged)));
        }
        segments.extend(version.unread.iter().map(|it| (it.time, true)));
        let mut rollups = Vec::new();
        for rollup in version.rollups.iter() {
            rollups.extend(is_corrupt(check_rollup(rollup))?.then_some(rollup.data.file.number));
        }
        let mut parts = Vec::new();
        for (id, part) in version.flushed_transactions.parts() {
            parts.extend(is_corrupt(part.read().map(drop))?.then_some(id));
        }
        Ok(Self { times: damaged_times(segments), rollups, parts, void_parts: Vec::new() })
    }

    /// Whether a staged part is damaged.
    pub fn has_parts(&self) -> bool {
        !self.parts.is_empty()
    }

    /// Does without the damaged parts of a transaction that an entry of the log ends, but for those that it commits.
    /// That entry must be committed, and be the first since the last flush to end the transaction.
    pub fn note_end(&mut self, transaction: TransactionId, committed: &PartNumbers) {
        let is_void =
            |id: &mut PartId| id.0 == transaction && committed.iter().all(|it| it != id.1);
        self.void_parts.extend(self.parts.extract_if(.., is_void));
    }

    /// Drops the parts that it does without.
    pub(crate) fn drop_void_parts(&self, transactions: &mut Arc<Transactions>) {
        self.void_parts.iter().for_each(|&id| Arc::make_mut(transactions).remove_part(id));
    }

    /// Whether every segment, pack, rollup and staged part that is needed is sound.
    pub fn is_empty(&self) -> bool {
        self.times.is_empty() && self.rollups.is_empty() && self.parts.is_empty()
    }

    /// Given a donor's manifest in `staging`, names the other files of it that are needed.
    pub fn files_needed(&self, staging: &Path) -> Result<Vec<String>> {
        let donor = load(staging)?;
        let segments = donor.segments.iter().filter(|segment| self.touches(segment.time));
        let read = donor.packed().iter().filter_map(|it| Some((it.time, it.data.home.as_ref()?)));
        let packs = read.chain(donor.unread.iter().map(|it| (it.time, &it.home)));
        let packs = packs.filter(|it| self.touches(it.0)).map(|it| &*it.1.file);
        let series = donor.series_file.iter().map(|series| &series.file);
        let parts = self.parts.iter().filter_map(|&id| donor.transactions.get(id)?.file());
        let files = series.chain(segments.map(|it| &it.data.file)).chain(parts.map(|it| &**it));
        Ok(BTreeSet::from_iter(files.chain(packs).map(StoredFile::name)).into_iter().collect())
    }

    /// A version's flushed parts, with the damaged ones read from donors into memory. A donor that is behind may
    /// have them too.
    pub(crate) fn mended_parts(
        &self,
        own: &Version,
        donors: &[impl AsRef<Path>],
    ) -> Result<Arc<Transactions>> {
        let mut mended = Arc::clone(&own.flushed_transactions);
        self.drop_void_parts(&mut mended);
        let donors = donors.iter().filter_map(|staging| load(staging.as_ref()).ok());
        let donors = Vec::from_iter(donors.filter(|donor| donor.owner == own.owner));
        for &id @ (transaction, number) in &self.parts {
            if mended.get(id).is_none() {
                continue;
            }
            let sound = donors.iter().find_map(|donor| donor.transactions.get(id)?.read().ok());
            let lost = format!("no copy at hand has part {number} of transaction {transaction}");
            let part = sound.ok_or_else(|| ErrorKind::Corrupt.error(lost))?;
            Arc::make_mut(&mut mended).replace(id, StagedPart::of(&part));
        }
        Ok(mended)
    }

    pub(crate) fn touches(&self, time: TimeRange) -> bool {
        self.times.iter().any(|damaged| damaged.overlaps(time))
    }
}

fn is_corrupt(outcome: Result<()>) -> Result<bool> {
    match outcome {
        Err(error) if error.kind == ErrorKind::Corrupt => Ok(true),
        outcome => outcome.map(|()| false),
    }
}

/// Joins the ranges that overlap, and keeps those that include a damaged one. A donor cannot tell
/// which of two overlapping segments a row was in, so they are written again together.
pub fn damaged_times(mut segments: Vec<(TimeRange, bool)>) -> Vec<TimeRange> {
    segments.sort_by_key(|(time, _)| time.first);
    let mut joined: Vec<(TimeRange, bool)> = Vec::new();
    for (time, is_damaged) in segments {
        match joined.last_mut() {
            Some((last, has_damage)) if last.overlaps(time) => {
                last.last = last.last.max(time.last);
                *has_damage |= is_damaged;
            }
            _ => joined.push((time, is_damaged)),
        }
    }
    joined.into_iter().filter(|&(_, has_damage)| has_damage).map(|(time, _)| time).collect()
}

/// The version that a peer's manifest in `staging` describes. Its files are read where they lie.
fn load(staging: &Path) -> Result<Version> {
    let manifest = Manifest::read(&staging.join(MANIFEST))?;
    manifest.load(|kind, number| Ok(StoredFile::listed(staging, kind, number)))
}

/// A replica's own segments and its donors', in the order in which they are tried.
pub struct Sources {
    /// Each with its ids for the series of the segments that are to be written.
    versions: Vec<(Arc<Version>, Renumbering)>,
    /// The replica's own last flushed write. Every source is read as of this.
    stamp: Stamp,
}

impl Sources {
    /// Leaves out the donors that cannot be opened, or are behind `own` and so may lack rows.
    pub fn new(own: &Arc<Version>, donors: &[impl AsRef<Path>]) -> Self {
        let stamp = own.flushed.stamp;
        let open = |staging: &Path| Arc::new(load(staging)?).awake();
        let donors = donors.iter().filter_map(|staging| open(staging.as_ref()).ok());
        let donors =
            donors.filter(|donor| donor.owner == own.owner && donor.flushed.stamp >= stamp);
        let all = [Arc::clone(own)].into_iter().chain(donors);
        Self::of(&own.dictionary, stamp, all.map(|it| it.with_mended_packs()))
    }

    /// Versions that are awake, whose rows are wanted with the ids of a dictionary.
    pub fn of(
        dictionary: &Dictionary,
        stamp: Stamp,
        all: impl Iterator<Item = Arc<Version>>,
    ) -> Self {
        let with_ids =
            |it: Arc<Version>| (Arc::clone(&it), Renumbering::between(dictionary, &it.dictionary));
        Self { versions: all.map(with_ids).collect(), stamp }
    }

    /// The id that a series of the replica's own segments is given.
    pub fn id_of_own(&self, id: u32) -> Option<u32> {
        self.versions[0].1.ours(id)
    }

    /// The oldest snapshot that every source could still answer.
    pub fn horizon(&self) -> Stamp {
        self.versions.iter().map(|it| it.0.horizon()).max().unwrap_or(Visibility::ALWAYS)
    }

    /// Adds the stored rows of some series in some time, with their visibilities. It keeps within so many bytes as
    /// a segment's `read_runs` does, and likewise says whether it came to the end.
    pub fn read(
        &self,
        series: &[u32],
        time: TimeRange,
        out: &mut Runs,
        most_bytes: usize,
        mut drain: impl FnMut(&mut Runs) -> Result<bool>,
    ) -> Result<bool> {
        let (mut rows, mut pieces) = (out.rows.emptied(), vec![(series, time, true)]);
        while let Some((series, time, by_time)) = pieces.pop() {
            if let Some((at, predicate)) = self.first_sound(series, time, &mut rows)? {
                let (version, ids) = &self.versions[at];
                let take = |rows: &RowSet| {
                    let start = out.rows.len();
                    append_as_of(self.stamp, rows, &mut out.rows);
                    for id in &mut out.rows.series[start..] {
                        *id = ids.ours(*id).expect("only such series are read");
                    }
                    Ok(out.bytes() <= most_bytes || drain(out)?)
                };
                if !read_stored(version, &predicate, &mut rows, take)? {
                    return Ok(false);
                }
            } else if time.first < time.last && (by_time || series.len() == 1) {
                let middle = time.first + (time.last - time.first) / 2;
                pieces.push((series, TimeRange { first: middle + 1, ..time }, false));
                pieces.push((series, TimeRange { last: middle, ..time }, false));
            } else if series.len() > 1 {
                let (first, second) = series.split_at(series.len() / 2);
                pieces.extend([(second, time, true), (first, time, true)]);
            } else {
                let (sources, at) = (self.versions.len(), Stamp(time.first));
                let message =
                    format!("the rows at {at} are damaged in all {sources} copies at hand");
                return Err(ErrorKind::Corrupt.error(message));
            }
        }
        Ok(true)
    }

    /// The first source that can read all of some rows, and how it finds them. It keeps none, since they may be too many.
    fn first_sound(
        &self,
        series: &[u32],
        time: TimeRange,
        rows: &mut RowSet,
    ) -> Result<Option<(usize, Predicate)>> {
        for (at, (version, ids)) in self.versions.iter().enumerate() {
            let theirs = series.iter().filter_map(|&id| ids.theirs(id)).collect();
            let series = Some(Selection::of(version.series(), theirs));
            let predicate = Predicate { stamp: self.stamp, time, series, ..Predicate::ALL };
            if !is_corrupt(read_stored(version, &predicate, rows, |_| Ok(true)).map(drop))? {
                return Ok(Some((at, predicate)));
            }
        }
        Ok(None)
    }
}

/// Reads a block at a time into `rows`, for as long as `take` asks for more. Says whether it came to the end.
fn read_stored(
    version: &Version,
    predicate: &Predicate,
    rows: &mut RowSet,
    mut take: impl FnMut(&RowSet) -> Result<bool>,
) -> Result<bool> {
    let mut pruner = predicate.pruner(version);
    rows.clear();
    // A damaged chunk may be wrong about its series too. Rows are then missed, which the replica's digest shows.
    let is_wanted = |it: &&Unread| {
        it.time.overlaps(predicate.time)
            && it.series.as_ref().is_none_or(|ids| {
                ids.iter().any(|&id| id as usize >= version.series() || predicate.wants(id))
            })
    };
    if let Some(unread) = version.unread.iter().find(is_wanted) {
        return Err(unread.why.clone());
    }
    for chunk in version.packed().iter().filter(|it| it.may_match(predicate)) {
        for part in chunk.data.parts(predicate) {
            chunk.read_stored_part((predicate, part), rows)?;
            if !take(rows)? {
                return Ok(false);
            }
            rows.clear();
        }
    }
    for segment in version.segments.iter() {
        let blocks = pruner.blocks_of(&segment.data);
        if !blocks.is_empty() {
            let mut stored = segment.stored(predicate, blocks, rows)?;
            while stored.read(rows)? {
                if !take(rows)? {
                    return Ok(false);
                }
                rows.clear();
            }
        }
    }
    Ok(true)
}

/// Appends `rows` as they were known at `stamp`: without those written later, or later replacements.
fn append_as_of(stamp: Stamp, rows: &RowSet, out: &mut RowSet) {
    let known = (0..rows.len()).filter(|&row| rows.visibility_of(row).from <= stamp);
    out.extend(rows, known.clone());
    for visibility in known.map(|row| rows.visibility_of(row)) {
        let visibility = out.add_visibility(if visibility.until > stamp {
            Visibility::starting(visibility.from)
        } else {
            visibility
        });
        out.visibility.push(visibility);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_segment_takes_with_it_all_that_overlap_it_directly_or_not() {
        let range = |first, last| TimeRange { first, last };
        let segments = [(8, 9, false), (0, 3, false), (3, 5, false), (4, 7, true), (10, 12, true)];
        let segments = segments.map(|(first, last, is_damaged)| (range(first, last), is_damaged));
        assert_eq!(damaged_times(segments.into()), [range(0, 7), range(10, 12)]);
    }
}
