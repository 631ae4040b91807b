//! A replica, and how applying, flushing and merging stay out of one another's way.
//!
//! Flushes and merges do their long work on a version that nobody can change, holding no lock that
//! applying or scanning needs. Then they *commit*: they save a manifest, and make the same edit to
//! the current version, handing the replacements that were made meanwhile to their new segments.
//!
//! A replica that nobody writes to is *dormant*: it keeps only what its manifest holds. Readers borrow
//! the rest from caches of bounded size, and a write takes it back.
//!
//! Locks are taken in the order in which the fields are declared.

mod flushing;
mod transactions;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use trefoil_model::{
    Assignment, ColumnSet, ColumnType, Content, Deletion, EncodedRows, Error, Layout, LogPosition,
    OnConflict, ReplicaStats, Result, Rows, Stamp, Table, TransactionId, WriteId,
};

use crate::audit::{check_files, check_manifest, check_rows};
use crate::compaction::forget;
use crate::compaction::policy::{self, Candidate, Situation};
use crate::compaction::rewrite::Rewriter;
use crate::compaction::roll::roll_up;
use crate::compaction::rollup::{self, Plan, Rollup};
use crate::files::checkpoint::{self, Checkpoint, Predecessor};
use crate::files::difference::date_outputs;
use crate::files::directory::{Directory, Kind, MANIFEST, StoredFile, corrupt, failed, seal};
use crate::files::export;
use crate::files::manifest::Manifest;
use crate::files::salvage::{Damage, Sources};
use crate::memtable::Chunk;
use crate::replacements::{Gauge, WithReplacements};
use crate::segment::Segment;
use crate::transaction::prepared::Prepared;
use crate::version::{SeriesFile, Version};
use crate::write::apply::{Applier, Change, Step, check_order};
use crate::write::delete::{Delete, Removal};
use crate::write::recount::is_as_counted;
use crate::write::writers::{Verdict, Writers};
use crate::{Options, View, Write};

/// The folder in which a replica is put together without an unfinished write.
const TAKING_BACK: &str = "taking-back";
/// How long a merge waits for applying to pause. It must give up, since an entry may be waiting for the merge.
const PAUSE_PATIENCE: Duration = Duration::from_secs(1);

/// How a replica writes its new files.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Arrangement {
    /// The order of their rows.
    pub layout: Layout,
    /// See [`Table::cohort_tags`].
    pub cohort_tags: ColumnSet,
}

/// One copy of a partition, in one layout. All methods may be called concurrently.
pub struct Replica {
    directory: Directory,
    options: Options,
    /// Held while an entry is applied, and by whoever needs that none is.
    applying: Mutex<()>,
    /// Shared only by those who sort a segment each.
    merging: RwLock<()>,
    /// The numbers of those segments.
    sorting: Mutex<HashSet<u64>>,
    flushing: Mutex<()>,
    /// Held by whoever takes packed chunks out of the memtable.
    settling: Mutex<()>,
    /// Held for a commit: whoever has it knows that the current version's files are the manifest's.
    saved: Mutex<Saved>,
    /// Held by whoever changes the current version.
    applier: Mutex<Applier>,
    current: RwLock<Arc<Version>>,
    arrangement: RwLock<Arc<Arrangement>>,
    /// The commits that are prepared, and without a value those that are being prepared.
    prepared: Mutex<HashMap<TransactionId, Option<Prepared>>>,
    /// Whether segments in another order are left to [`sort`](Self::sort), unless they are merged anyway.
    defers_sorting: AtomicBool,
    /// Whether rows have stopped coming since the last flush.
    is_at_rest: AtomicBool,
    /// Whether every row of its files has been read and digested since it was opened.
    has_read_all: AtomicBool,
    wants_merge: AtomicBool,
    wants_cheap_merge: AtomicBool,
    merge_backlog: AtomicU64,
    commit_backlog: Mutex<transactions::CommitBacklog>,
    /// Changed only by whoever holds the applier.
    replacement_bytes: Gauge,
    replacements_made: AtomicU64,
}

/// What the disk holds besides the current version's files.
struct Saved {
    has_manifest: bool,
    /// Whether the current version only stands in for a manifest that could not be read.
    is_wreck: bool,
    /// As of the last flush.
    writers: Writers,
    /// The files of a replica that could not be opened. They stay until a checkpoint is installed.
    wreckage: Vec<PathBuf>,
}

/// What is asked of the files that the manifest names, as a replica is opened.
#[derive(Clone, Copy, PartialEq)]
enum Check {
    Nothing,
    Presence,
    Ends,
}

impl Replica {
    /// Opens the replica in `dir`, as of its last flush, or creates an empty one. Fails if any of
    /// its files does not seem whole.
    pub fn open(dir: &Path, table: Arc<Table>, layout: Layout, options: Options) -> Result<Self> {
        Self::open_checking(dir, table, layout, options, Check::Ends)
    }

    /// The same, but reads only the manifest and any packs. The other files need only be there: damage to them
    /// is left for a reader or a [`Scrub`](crate::Scrub) to find.
    pub fn open_on_trust(
        dir: &Path,
        table: Arc<Table>,
        layout: Layout,
        options: Options,
    ) -> Result<Self> {
        Self::open_checking(dir, table, layout, options, Check::Presence)
    }

    /// The same for a replica that is to be [salvaged](Self::salvage). Files may be missing, and none is removed.
    pub fn open_damaged(
        dir: &Path,
        table: Arc<Table>,
        layout: Layout,
        options: Options,
    ) -> Result<Self> {
        Self::open_checking(dir, table, layout, options, Check::Nothing)
    }

    fn open_checking(
        dir: &Path,
        table: Arc<Table>,
        layout: Layout,
        options: Options,
        check: Check,
    ) -> Result<Self> {
        assert!(options.block_rows > 0 && options.segment_bytes > 0, "sizes are positive");
        let (directory, files) = Directory::open(dir)?;
        let path = dir.join(MANIFEST);
        let has_manifest = path.try_exists().map_err(failed(&path))?;
        let (version, writers) = if has_manifest {
            let manifest = Manifest::read_of(&path, options.owner, &table)?;
            (
                manifest.load(|kind, number| Ok(StoredFile::listed(dir, kind, number)))?,
                manifest.writers,
            )
        } else if files.is_empty() {
            (Version::empty(table), Writers::default())
        } else {
            return Err(corrupt(&path, "is missing"));
        };

        let present: HashSet<u64> = files.iter().map(|&(number, _)| number).collect();
        for file in version.files().filter(|file| !present.contains(&file.number)) {
            if check != Check::Nothing {
                return Err(corrupt(&file.path, "is missing"));
            }
            directory.retire_number(file.number);
        }
        if check != Check::Nothing {
            version.check_unread()?;
        }
        match check {
            Check::Ends => version.check_files()?,
            Check::Presence => version.repeats.doze(),
            Check::Nothing => {}
        }
        if has_manifest {
            // Before files are removed or the log is cut on the strength of it.
            directory.settle_manifest()?;
        }
        let listed: HashSet<u64> = version.files().map(|file| file.number).collect();
        let orphans = files.into_iter().filter(|(number, _)| !listed.contains(number));
        let mut wreckage: Vec<_> = orphans.map(|(_, path)| path).collect();
        if check != Check::Nothing {
            // What cannot be removed now is an orphan for the next open.
            wreckage.drain(..).for_each(|orphan| _ = fs::remove_file(orphan));
        }

        let saved = Saved { has_manifest, is_wreck: false, writers, wreckage };
        Ok(Self::new(directory, layout, options, version, saved))
    }

    /// Stands in for a replica that cannot be opened, and touches none of its files. It is empty,
    /// and good for nothing until a checkpoint has been [installed](Self::install), or it has been
    /// [reopened](Self::reopen).
    pub fn wrecked(
        dir: &Path,
        table: Arc<Table>,
        layout: Layout,
        options: Options,
    ) -> Result<Self> {
        let (directory, files) = Directory::open(dir)?;
        let wreckage = files.into_iter().map(|(_, path)| path).collect();
        let saved =
            Saved { has_manifest: true, is_wreck: true, writers: Writers::default(), wreckage };
        Ok(Self::new(directory, layout, options, Version::empty(table), saved))
    }

    /// If it is [wrecked](Self::wrecked) or could not read a pack, tries again to [open it as damaged](Self::open_damaged), since
    /// the error may have passed. Says whether it did.
    pub fn reopen(&self) -> Result<bool> {
        self.directory.check_healthy()?;
        let mut saved = self.saved.lock();
        if !saved.is_wreck && self.version().unread.is_empty() {
            return Ok(false);
        }
        let (old, layout, options) =
            (self.version(), self.arrangement().layout.clone(), self.options.clone());
        let new = Self::open_damaged(self.dir(), Arc::clone(&old.table), layout, options)?;
        let version =
            Version { time_offset: old.time_offset.clone(), ..Version::clone(&new.version()) };
        *saved = new.saved.into_inner();
        let mut applier = self.applier.lock();
        *applier = new.applier.into_inner();
        self.replacement_bytes.set(version.replacement_bytes());
        *self.current.write() = Arc::new(version);
        Ok(true)
    }

    fn new(
        directory: Directory,
        layout: Layout,
        options: Options,
        version: Version,
        saved: Saved,
    ) -> Self {
        let version = Version {
            owner: options.owner,
            order: layout.order[..].into(),
            window: options.window,
            ..version
        };
        let arrangement = Arrangement { layout, cohort_tags: version.table.cohort_tags() };
        let has_read_all = AtomicBool::new(!saved.has_manifest);
        let replica = Self {
            has_read_all,
            directory,
            arrangement: RwLock::new(arrangement.into()),
            defers_sorting: AtomicBool::default(),
            prepared: Mutex::default(),
            options,
            applying: Mutex::default(),
            merging: RwLock::default(),
            sorting: Mutex::default(),
            flushing: Mutex::default(),
            settling: Mutex::default(),
            applier: Mutex::new(Applier::new(saved.writers.clone())),
            saved: Mutex::new(saved),
            current: RwLock::new(Arc::new(version)),
            is_at_rest: AtomicBool::default(),
            wants_merge: AtomicBool::default(),
            wants_cheap_merge: AtomicBool::default(),
            merge_backlog: AtomicU64::default(),
            commit_backlog: Mutex::default(),
            replacement_bytes: Gauge::default(),
            replacements_made: AtomicU64::default(),
        };
        replica.replacement_bytes.set(replica.version().replacement_bytes());
        replica.reconsider_merging();
        replica
    }

    /// How it writes its new files.
    pub fn arrangement(&self) -> Arc<Arrangement> {
        Arc::clone(&self.arrangement.read())
    }

    /// Changes that. The files that it has stay as they are until they are sorted, like those of a copy.
    pub fn rearrange(&self, arrangement: Arrangement) {
        let _no_commit = self.saved.lock();
        {
            let _no_other_change = self.applier.lock();
            Arc::make_mut(&mut self.current.write()).order = arrangement.layout.order[..].into();
        }
        *self.arrangement.write() = arrangement.into();
        self.reconsider_merging();
    }

    /// Says whether [`merge`](Self::merge) is to leave segments in another order to [`sort`](Self::sort).
    pub fn defer_sorting(&self, defers: bool) {
        if self.defers_sorting.swap(defers, Ordering::Relaxed) != defers {
            let _no_commit = self.saved.lock();
            self.reconsider_merging();
        }
    }

    /// Whether it does.
    pub fn defers_sorting(&self) -> bool {
        self.defers_sorting.load(Ordering::Relaxed)
    }

    /// Says what must be added to a new stamp to give its time. Only speed depends on it.
    pub fn set_time_offset(&self, offset: i64) {
        if self.version().time_offset.swap(offset, Ordering::Relaxed) != offset {
            self.reconsider_merging();
        }
    }

    /// Whether any of its segments has pages, which merging packs once they are old.
    pub fn has_pages(&self) -> bool {
        self.version().segments.iter().any(|it| it.data.index.paged_rows > 0)
    }

    /// Says what time it is, which a replica without writes cannot tell. Only its size and speed depend on that.
    pub fn set_time(&self, now: i64) {
        let _no_commit = self.saved.lock();
        self.version().time_told.store(now, Ordering::Relaxed);
        self.reconsider_merging();
    }

    /// Has `listener` told of the first damage that any view comes across. Installing a checkpoint
    /// forgets it.
    pub fn on_damage(&self, listener: impl FnOnce(Error) + Send + 'static) {
        self.version().alarm.set(Some(Box::new(listener)));
    }

    /// The failed fsync that has put an end to all writing, until the replica starts over.
    pub fn poison(&self) -> Option<Error> {
        self.directory.check_healthy().err()
    }

    /// Lets writing go on after a failed fsync, once all that was under way then has been given up.
    /// The next commit names only files that were synced without an error, in a manifest written anew.
    pub fn start_over(&self) {
        let _idle =
            (self.merging.write(), self.flushing.lock(), self.settling.lock(), self.saved.lock());
        self.directory.forget_poison();
    }

    /// The directory that it is in.
    pub fn dir(&self) -> &Path {
        &self.directory.path
    }

    /// Fails with `Corrupt` if the manifest has been lost or damaged, alone or with its directory.
    pub fn check_manifest(&self) -> Result<()> {
        let saved = self.saved.lock();
        if saved.has_manifest {
            let path = self.dir().join(MANIFEST);
            Manifest::read_of(&path, self.options.owner, &self.version().table).map(drop)
        } else {
            Ok(())
        }
    }

    /// Applies the next entry of the log: a write, or one that only moves the position.
    ///
    /// An entry that has been applied already changes nothing, and neither does a failure.
    pub fn apply(&self, position: LogPosition, write: Option<&Write>) -> Result<()> {
        self.apply_rows(position, write.map(Write::step), None)
    }

    /// Must come before the first part of a write that has several. Says whether they are to be applied. If one would
    /// keep [too much text](Verdict::TooMuchText) or [collide](Verdict::Collided), the entry has been applied instead,
    /// as one that changes nothing.
    pub fn admit_parts(
        &self,
        position: LogPosition,
        (id, last): (WriteId, Stamp),
        parts: &[EncodedRows],
    ) -> Result<bool> {
        self.directory.check_healthy()?;
        let (_applying, mut applier) = (self.applying.lock(), self.applier.lock());
        let mut version = self.version();
        let table = Arc::clone(&version.table);
        let is_text = |value: &usize| table.columns[table.values[*value]].ty == ColumnType::Text;
        let texts = Vec::from_iter((0..table.values.len()).filter(is_text));
        if !applier.writers.admit(id) {
            return Ok(true);
        }
        let mut may_keep_text = !texts.is_empty();
        for part in parts {
            if !may_keep_text && !part.may_be_refused_for_keys() && part.counted_at().is_none() {
                continue;
            }
            // Applying it will tell what is wrong.
            let Ok(rows) = part.decode() else { break };
            // All parts have the same rule.
            may_keep_text = rows.on_conflict != OnConflict::Nothing
                && texts.iter().any(|&value| rows.on_conflict.of(value) != Assignment::New);
            self.prepare_for(&rows, &mut version, &mut applier)?;
            let refusal = match &rows.on_conflict {
                OnConflict::Clear(rows, counted, _)
                    if !is_as_counted(&version, (rows, *counted), &parts[1..], last)? =>
                {
                    Some(Verdict::Unexpected)
                }
                _ => applier.refusal_of_part(&version, &rows, last)?,
            };
            if let Some(refusal) = refusal {
                return self.refuse(&mut applier, position, (id, last), refusal).map(|()| false);
            }
        }
        Ok(true)
    }

    /// Applies a write's entry as one that changes nothing.
    fn refuse(
        &self,
        applier: &mut Applier,
        position: LogPosition,
        (id, stamp): (WriteId, Stamp),
        why: Verdict,
    ) -> Result<()> {
        let mut current = self.current.write();
        check_order(current.applied.stamp, stamp)?;
        let version = Arc::make_mut(&mut current);
        Change::default().commit(version, stamp);
        version.applied.position = position;
        applier.writers.note_part(id, Some(why), true);
        Ok(())
    }

    /// Applies a part of the next entry's write. Its last part, whose stamp is `last`, is left to
    /// [`apply`](Self::apply).
    ///
    /// Each part has a stamp of its own, and is a write like any other to flushes, merges and peers that copy
    /// the replica. But the position stays before the entry, so the log keeps it, and brings it again after
    /// a crash. The stamps are consecutive, so no snapshot lies between them, and a reader of a later one waits
    /// for the last.
    pub fn apply_part(&self, position: LogPosition, part: &Write, last: Stamp) -> Result<()> {
        if let OnConflict::Clear(rows, counted, content) = &part.rows.on_conflict {
            let deletion = (&**rows, (*counted, **content));
            return self.delete(position, (Some(part.id), part.stamp), deletion, Some(last));
        }
        self.apply_rows(position, Some(part.step()), Some(last))
    }

    /// Takes back the parts that it holds of an [unfinished](View::unfinished_write) write, which a forced recovery
    /// has lost. Earlier snapshots are lost with it. Nothing may be applied meanwhile.
    pub fn take_back_unfinished_write(&self) -> Result<()> {
        // The staged parts must be in files.
        self.flush()?;
        let (view, dir) = (self.view(), self.dir().join(TAKING_BACK));
        let Some(stamps) = view.0.unfinished() else { return Ok(()) };
        let before = Stamp(stamps.start.0 - 1);
        let _ = fs::remove_dir_all(&dir);
        let (content, writers) = (view.content_at(before)?, self.applier.lock().writers.finished());
        let take_back = || {
            self.export(&view, (before, Arc::clone(&view.0.table)), content, &dir)?;
            export::as_own_checkpoint(&dir, &view.0, before, &writers)?;
            self.install(&dir).map(drop)
        };
        let outcome = take_back();
        let _ = fs::remove_dir_all(&dir);
        outcome
    }

    fn apply_rows(
        &self,
        position: LogPosition,
        write: Option<Step>,
        ends_at: Option<Stamp>,
    ) -> Result<()> {
        self.directory.check_healthy()?;
        let (_applying, mut applier) = (self.applying.lock(), self.applier.lock());
        let mut version = self.version();
        if position.index <= version.applied.position.index {
            return Ok(());
        }
        if let Some(write) = write {
            self.prepare_for(write.rows, &mut version, &mut applier)?;
        }
        let (is_whole, block_rows) =
            (ends_at.is_none() && version.unfinished().is_none(), self.options.block_rows);
        let change = write.map(|write| applier.resolve(&version, write, is_whole, block_rows));
        let mut change = change.transpose()?;
        drop(version);
        if let Some((write, change)) = write.zip(change.as_mut())
            && let Some(rows) = change.oversize.take()
        {
            drop(applier);
            let part = Step { rows: &rows, ..write };
            return self.apply_oversize(position, part, ends_at, change.verdict.take());
        }

        let write = write.map(|it| (it.id, it.stamp));
        self.commit_entry(&mut applier, (position, ends_at), write.zip(change));
        Ok(())
    }

    /// As [`Self::apply`] or, below the `last` stamp, [`Self::apply_part`], if the part's cells can go to the memtable without
    /// being decoded to rows. Says whether they could. Otherwise it has changed nothing.
    pub fn apply_sheets(
        &self,
        position: LogPosition,
        (id, stamp): (WriteId, Stamp),
        part: &EncodedRows,
        last: Stamp,
    ) -> Result<bool> {
        let Some(sheets) = part.sheets() else { return Ok(false) };
        self.directory.check_healthy()?;
        let (_applying, mut applier) = (self.applying.lock(), self.applier.lock());
        let mut version = self.version();
        if position.index <= version.applied.position.index {
            return Ok(true);
        }
        self.wake(&mut version, &mut applier)?;
        let change =
            applier.resolve_sheets(&version, (id, stamp), &sheets, self.options.block_rows)?;
        drop(version);
        let Some(change) = change else { return Ok(false) };
        let ends_at = (stamp < last).then_some(last);
        self.commit_entry(&mut applier, (position, ends_at), Some(((Some(id), stamp), change)));
        Ok(true)
    }

    /// Makes the change of an entry's write, if it has one, and moves on.
    fn commit_entry(
        &self,
        applier: &mut Applier,
        (position, ends_at): (LogPosition, Option<Stamp>),
        write: Option<((Option<WriteId>, Stamp), Change)>,
    ) {
        let mut current = self.current.write();
        let version = Arc::make_mut(&mut current);
        if let Some(((id, stamp), mut change)) = write {
            if let bytes @ 1.. = change.replacement_bytes() {
                self.replacement_bytes.set(self.replacement_bytes() + bytes);
                self.replacements_made.fetch_add(bytes, Ordering::Relaxed);
            }
            if let Some(id) = id {
                applier.writers.note_part(id, change.verdict.take(), ends_at.is_none());
            }
            change.commit(version, stamp);
        }
        advance(version, position, ends_at);
    }

    /// Applies a part that does not fit in memory and flushes it, in one commit.
    fn apply_oversize(
        &self,
        position: LogPosition,
        part: Step,
        ends_at: Option<Stamp>,
        verdict: Option<Verdict>,
    ) -> Result<()> {
        // From this flush on, every row that the part may replace stays in the segment where it is.
        let (_merging, _flushing) = (self.merging.write(), self.flushing.lock());
        self.flush_alone()?;
        let mut applier = self.applier.lock();
        let (mut version, mut segments) = (self.version(), Vec::new());
        self.prepare_for(part.rows, &mut version, &mut applier)?;
        let (rows, rewriter) = ((part.rows, part.stamp), self.rewriter(&version, part.stamp));
        let change =
            applier.resolve_in_slices(&version, rows, self.options.block_rows, |chunks| {
                rewriter.flush(chunks).map(|written| segments.extend(written))
            })?;
        let series_file = self.save_series(&version)?;
        let mut writers = applier.writers.clone();
        drop(applier);

        if let Some(id) = part.id {
            writers.note_part(id, verdict, ends_at.is_none());
        }
        self.replacements_made.fetch_add(change.replacement_bytes(), Ordering::Relaxed);
        self.commit(Some(writers.clone()), |version, applier| {
            change.clone().commit(version, part.stamp);
            advance(version, position, ends_at);
            version.add_segments(&segments, part.stamp, std::iter::empty());
            version.series_file.clone_from(&series_file);
            version.flushed = version.applied;
            if let Some(applier) = applier {
                applier.writers.clone_from(&writers);
            }
        })
    }

    /// Has the current `version` ready to look up these rows.
    fn prepare_for(
        &self,
        rows: &Rows,
        version: &mut Arc<Version>,
        applier: &mut Applier,
    ) -> Result<()> {
        self.wake(version, applier)?;
        if let Some(wider) = version.table_for(rows) {
            applier.widen(Arc::make_mut(version), wider);
            *self.current.write() = Arc::clone(version);
        }
        Ok(())
    }

    /// What came of a write, if its entry has been applied. Waits for an entry that is being applied.
    pub fn verdict(&self, id: WriteId) -> Option<Verdict> {
        self.applier.lock().writers.verdict(id)
    }

    /// The same, but `None` also while an entry is being applied. Cheap.
    pub fn verdict_unless_busy(&self, id: WriteId) -> Option<Verdict> {
        self.applier.try_lock()?.writers.verdict(id)
    }

    /// Applies an entry that deletes rows, at `stamp`.
    pub fn apply_delete(&self, position: LogPosition, stamp: Stamp, delete: &Delete) -> Result<()> {
        self.delete(position, (Some(delete.id), stamp), (&delete.rows, delete.counted), None)
    }

    /// The same, unless those rows have changed since they were counted. Its verdict is then [`Verdict::Unexpected`].
    pub fn apply_delete_as_counted(
        &self,
        position: LogPosition,
        stamp: Stamp,
        delete: &Delete,
    ) -> Result<()> {
        self.directory.check_healthy()?;
        {
            let (_applying, mut applier) = (self.applying.lock(), self.applier.lock());
            let mut version = self.version();
            if position.index > version.applied.position.index && applier.writers.admit(delete.id) {
                self.wake(&mut version, &mut applier)?;
                if !is_as_counted(&version, (&delete.rows, delete.counted.0), &[], stamp)? {
                    return self.refuse(
                        &mut applier,
                        position,
                        (delete.id, stamp),
                        Verdict::Unexpected,
                    );
                }
            }
        }
        self.apply_delete(position, stamp, delete)
    }

    fn delete(
        &self,
        position: LogPosition,
        (id, stamp): (Option<WriteId>, Stamp),
        deletion: (&Deletion, (Stamp, Content)),
        ends_at: Option<Stamp>,
    ) -> Result<()> {
        self.directory.check_healthy()?;
        let (_applying, mut applier) = (self.applying.lock(), self.applier.lock());
        let mut version = self.version();
        if position.index <= version.applied.position.index {
            return Ok(());
        }
        check_order(version.applied.stamp, stamp)?;
        self.wake(&mut version, &mut applier)?;
        let is_new = id.is_none_or(|id| applier.writers.admit(id));
        let removal = is_new.then(|| Removal::of(&version, deletion, stamp));
        let removal = removal.transpose()?.unwrap_or_default();
        drop(version);

        let mut current = self.current.write();
        let version = Arc::make_mut(&mut current);
        removal.commit(version, stamp);
        advance(version, position, ends_at);
        if let Some(id) = id {
            applier.writers.note_part(id, None, ends_at.is_none());
        }
        Ok(())
    }

    /// Whether it knows all the columns of a definition of its table. Cheap.
    pub fn knows_columns_of(&self, table: &Table) -> bool {
        self.current.read().table.knows_column(table.columns.len() - 1)
    }

    /// Takes in the columns that a definition of its table has added. Its rows have nulls in them, or empty tags.
    pub fn add_columns_of(&self, table: &Table) {
        let _applying = self.applying.lock();
        self.widen_to(table);
    }

    /// The same, for whoever holds `applying`.
    fn widen_to(&self, table: &Table) {
        let mut applier = self.applier.lock();
        let mut version = Version::clone(&self.version());
        if let Some(wider) = version.table.with_columns_of(table) {
            applier.widen(&mut version, wider);
            *self.current.write() = Arc::new(version);
        }
    }

    /// Takes back what the current `version` let go of, if it is dormant.
    fn wake(&self, version: &mut Arc<Version>, applier: &mut Applier) -> Result<()> {
        if version.dictionary.is_empty() {
            *version = version.awake()?;
            version.dictionary.take_back();
            applier.wake(version);
            *self.current.write() = Arc::clone(version);
        }
        Ok(())
    }

    /// How far it has got, flushed or not.
    pub fn reach(&self) -> crate::Reach {
        let version = self.version();
        crate::Reach::of(version.applied, &version.table, &version.transactions)
    }

    /// The last entry applied.
    pub fn applied(&self) -> LogPosition {
        self.current.read().applied.position
    }

    /// The replica as it is now. Cheap, and unaffected by whatever happens next.
    pub fn view(&self) -> View {
        View(self.version())
    }

    /// Sizes and positions. Cheap.
    pub fn stats(&self) -> ReplicaStats {
        let version = self.version();
        let segments = || version.segments.iter().map(|segment| &*segment.data);
        let foreign = || segments().filter(|segment| self.is_foreign(segment));
        let series_bytes = version.series_file.as_ref().map_or(0, |series| series.bytes);
        ReplicaStats {
            applied: version.applied.position.index,
            flushed: version.flushed.position.index,
            rows: version.applied.rows,
            buffered_rows: version.memtable.iter().map(|chunk| chunk.data.len() as u64).sum(),
            bytes: version.indexed_files().map(|it| it.index_extent.end()).sum::<u64>()
                + series_bytes
                + version.flushed_transactions.file_bytes(),
            series: version.series() as u64,
            segments: segments().count() as u64,
            merge_backlog: self.merge_backlog(),
            foreign_segments: foreign().count() as u64,
            foreign_bytes: foreign().map(|segment| segment.index_extent.end()).sum(),
            digest: version.applied.digest.0,
        }
    }

    /// The memory that the memtable takes, without its packed chunks but with the staged parts that are in no file yet.
    pub fn buffer_bytes(&self) -> usize {
        let version = self.current.read();
        version.buffer_bytes + version.transactions.memory_bytes()
    }

    /// About the memory that the replacements on its replaced rows take.
    pub fn replacement_bytes(&self) -> u64 {
        self.replacement_bytes.get()
    }

    /// The same for all the replacements that it has made since it was opened.
    pub fn replacements_made(&self) -> u64 {
        self.replacements_made.load(Ordering::Relaxed)
    }

    /// Whether the memtable is large enough to be worth a flush, whatever its age.
    pub fn wants_flush(&self) -> bool {
        self.buffer_bytes() >= self.options.buffer_bytes
    }

    /// Whether flushing is so far behind that applying should wait for it.
    pub fn is_full(&self) -> bool {
        self.buffer_bytes() >= self.full_bytes()
    }

    /// The size from which its memtable [is full](Self::is_full).
    pub fn full_bytes(&self) -> usize {
        self.options.buffer_bytes.saturating_mul(2)
    }

    /// A file with all of a version's series: its own, or else a new one.
    fn save_series(&self, version: &Version) -> Result<Option<Arc<SeriesFile>>> {
        let Version { series_file, dictionary, .. } = version;
        if series_file.as_ref().is_some_and(|file| file.series >= dictionary.len()) {
            return Ok(series_file.clone());
        }
        let (new, bytes) = SeriesFile::of(dictionary, self.directory.claim(Kind::Series));
        self.directory.write(&new.file.path, &bytes)?;
        Ok(Some(Arc::new(new)))
    }

    /// Says that rows have stopped coming, so that merging need wait for no late ones. That holds
    /// until more are flushed.
    pub fn come_to_rest(&self) {
        let _no_commit = self.saved.lock();
        self.is_at_rest.store(true, Ordering::Relaxed);
        self.reconsider_merging();
    }

    /// Makes it dormant, unless its memtable has rows.
    pub fn doze(&self) {
        let mut applier = self.applier.lock();
        let mut version = Version::clone(&self.version());
        if let (Some(file), []) = (&version.series_file, &version.memtable[..]) {
            version.dictionary.put_away(file);
        }
        if version.dictionary.is_empty() {
            version.changes.forget();
            version.repeats.doze();
            applier.doze();
            *self.current.write() = Arc::new(version);
        }
    }

    /// Whether [`merge`](Self::merge) has anything to do. Cheap.
    pub fn wants_merge(&self) -> bool {
        self.wants_merge.load(Ordering::Relaxed)
    }

    /// Whether the next thing that it would do takes next to no time.
    pub fn wants_cheap_merge(&self) -> bool {
        self.wants_cheap_merge.load(Ordering::Relaxed)
    }

    /// How many fewer segments there would be if merging were not behind. Cheap.
    pub fn merge_backlog(&self) -> u64 {
        self.merge_backlog.load(Ordering::Relaxed)
    }

    /// Does one bounded piece of merging, re-sorting or rolling up, and says whether there was any to do.
    /// Scanning goes on meanwhile, and so do applying and flushing unless series are forgotten.
    pub fn merge(&self) -> Result<bool> {
        self.directory.check_healthy()?;
        let _merging = self.merging.write();
        if self.spares_segments() {
            return Ok(false);
        }
        if forget::is_due(&self.version(), &self.options)
            && let Some(_no_entry) = self.applying.try_lock_for(PAUSE_PATIENCE)
        {
            return self.forget_unused_series().map(|()| true);
        }
        let before = self.version().awake()?.flushed_part();
        let situation = self.situation(&before);
        let Some(chosen) = situation.next_merge() else {
            let plan = self.next_rollup(&before, &situation);
            if plan.is_none() && self.wants_merge() {
                // New rows may have taken up the series that were to be forgotten.
                let _no_commit = self.saved.lock();
                self.reconsider_merging();
            }
            return plan.map_or(Ok(false), |plan| self.roll_up(&before, &plan).map(|()| true));
        };
        self.rewrite(&before, &chosen).map(|()| true)
    }

    /// For whoever holds `applying` and `merging`.
    fn forget_unused_series(&self) -> Result<()> {
        let _flushing = self.flushing.lock();
        self.flush_alone()?;
        let before = self.version().awake()?;
        let after = self.rewriter(&before, before.flushed.stamp).without_unused_series()?;
        // It is left dormant, and the next write wakes it.
        let mut dictionary = after.dictionary.clone();
        after.series_file.iter().for_each(|file| dictionary.put_away(file));
        self.commit(None, |version, applier| {
            let (table, order) = (Arc::clone(&version.table), Arc::clone(&version.order));
            *version = Version { table, order, dictionary: dictionary.clone(), ..after.clone() };
            applier.into_iter().for_each(Applier::doze);
        })
    }

    /// Sorts the most wanted of the segments that are in another order and that no other call has taken, and says
    /// whether there was one. Unlike merges, several of these run at once.
    pub fn sort(&self) -> Result<bool> {
        self.directory.check_healthy()?;
        let (_merging, mut taken) = (self.merging.read(), self.sorting.lock());
        let before = Arc::new(self.version().flushed_part());
        let number = |at: usize| before.segments[at].data.file.number;
        let Some(at) =
            self.situation_for(&before, true).next_to_sort(|at| !taken.contains(&number(at)))
        else {
            return Ok(false);
        };
        taken.insert(number(at));
        drop(taken);
        let outcome = before.awake().and_then(|before| self.rewrite(&before, &[at]));
        self.sorting.lock().remove(&number(at));
        outcome.map(|()| true)
    }

    /// How many queries have wanted the segment that [`sort`](Self::sort) would take, and the time of its last row.
    pub fn most_wanted_unsorted(&self) -> Option<(u64, i64)> {
        let version = self.version();
        let foreign = version.segments.iter().filter(|it| self.is_foreign(&it.data));
        foreign.map(|it| (it.data.demand.load(Ordering::Relaxed), it.time.last)).max()
    }

    /// Whether every row of its files has been read and digested since it was opened.
    pub fn has_read_all(&self) -> bool {
        self.has_read_all.load(Ordering::Relaxed)
    }

    /// The digest of a view of it, once its files have passed their checksums. If that is to be borne out `by_rows`,
    /// they are all read too, unless they [have been](Self::has_read_all).
    pub fn vouch_for(&self, view: &View, by_rows: bool) -> Result<u128> {
        if by_rows && !self.has_read_all() {
            return view.audit().map(|audit| audit.digest);
        }
        let checked = check_manifest(&view.0).and_then(|()| check_files(&view.0, &drop));
        checked.inspect_err(|error| view.0.alarm.note(error))?;
        Ok(view.digest())
    }

    /// Rewrites the segment whose flushed replacements take the most memory, which frees that. Says whether any has some.
    pub fn absorb_replacements(&self) -> Result<bool> {
        self.directory.check_healthy()?;
        let _merging = self.merging.write();
        let before = Arc::new(self.version().flushed_part());
        let bytes = |it: &WithReplacements<Segment>| -> u64 {
            it.replacements.as_of(before.flushed.stamp).bytes()
        };
        match before.segments.iter().map(bytes).zip(0..).max() {
            Some((1.., at)) => self.rewrite(&*before.awake()?, &[at]).map(|()| true),
            _ => Ok(false),
        }
    }

    /// Merges the segments at these positions.
    fn rewrite(&self, before: &Version, chosen: &[usize]) -> Result<()> {
        let inputs: Vec<&WithReplacements<Segment>> =
            chosen.iter().map(|&at| &before.segments[at]).collect();
        let mut outputs = self.rewriter(before, before.flushed.stamp).merge(&inputs)?;
        date_outputs(&mut outputs, &inputs, before.flushed.stamp.horizon());
        self.commit(None, |version, _| {
            version.replace_segments(&inputs, &outputs, before.flushed.stamp)
        })
    }

    /// Reads every segment, rollup and staged part, and says which are damaged.
    pub fn damage(&self) -> Result<Damage> {
        Damage::of(&*self.version().awake()?)
    }

    /// Writes the damaged segments again, taking the rows that cannot be read here from peers' files.
    /// Each of `donors` is a folder with a peer's manifest, and the files that `damage` needs of it.
    ///
    /// It changes nothing unless the whole replica then passes an audit. Nothing may be applied meanwhile.
    /// If no segment is damaged, that audit and a new manifest are all that it does.
    pub fn salvage(&self, damage: &Damage, donors: &[PathBuf]) -> Result<()> {
        self.directory.check_healthy()?;
        let (_merging, _flushing) = (self.merging.write(), self.flushing.lock());
        let _settling = self.settling.lock();
        if self.saved.lock().is_wreck {
            return Err(corrupt(&self.dir().join(MANIFEST), "could not be read"));
        }
        let before = self.version().awake()?;
        let (sources, stamp) = (Sources::new(&before, donors), before.flushed.stamp);
        let inputs: Vec<_> = before.segments.iter().filter(|it| damage.touches(it.time)).collect();
        let mut outputs = Vec::new();
        for &time in &damage.times {
            outputs.extend(self.rewriter(&before, stamp).salvage(time, &sources)?);
        }
        let transactions = damage.mended_parts(&before, donors)?.saved(&self.directory)?;

        // Readers of the old files say nothing about the new ones.
        let alarm = Arc::default();
        let edit = |version: &mut Version| {
            let is_gone = |it: &mut WithReplacements<Chunk>| {
                it.data.home.is_some() && damage.touches(it.time)
            };
            let gone = Vec::from_iter(version.memtable.extract_if(.., is_gone));
            let gone = Vec::from_iter(gone.into_iter().map(|chunk| chunk.replacements));
            version.unread.retain(|it| !damage.touches(it.time));
            version.replace_holders((&inputs, &gone), &outputs, stamp);
            damage.drop_void_parts(&mut version.transactions);
            version.note_saved(&transactions);
            let is_sound = |it: &Rollup| !damage.rollups.contains(&it.data.file.number);
            Arc::make_mut(&mut version.rollups).retain(is_sound);
            (version.donors_horizon, version.alarm) = (sources.horizon(), Arc::clone(&alarm));
        };
        let mut after = Version::clone(&before);
        edit(&mut after);
        check_rows(&after)?;
        self.commit(None, |version, _| edit(version))?;
        before.alarm.set(None);
        Ok(())
    }

    /// Fewer summaries than a block has rows are not worth a file.
    fn next_rollup(&self, version: &Version, situation: &Situation) -> Option<Plan> {
        rollup::next(version, situation.front, self.options.block_rows as u64)
    }

    fn roll_up(&self, version: &Version, plan: &Plan) -> Result<()> {
        let data = Arc::new(roll_up(&self.directory, version, &self.arrangement(), plan)?);
        self.commit(None, |version, _| version.add_rollup(Arc::clone(&data), plan))
    }

    /// Flushes, and pins the files that make up the replica.
    pub fn checkpoint(&self) -> Result<Checkpoint> {
        self.flush()?;
        self.pin_files()
    }

    /// Makes all that has been applied durable, and pins the files, for a peer to copy. Packed chunks suit every
    /// layout, so they go as they are, if they take at most so many bytes and their files are sound. A flush would
    /// write them in this replica's order, only for the peer to sort them again.
    pub fn lend(&self, most_packed_bytes: usize) -> Result<Checkpoint> {
        self.pack()?;
        match self.packed_bytes() <= most_packed_bytes && self.version().check_packs().is_ok() {
            true => self.pin_files(),
            false => self.checkpoint(),
        }
    }

    /// Pins the files as they are, without a flush, which a damaged replica must not attempt.
    pub fn pin_files(&self) -> Result<Checkpoint> {
        let mut saved = self.saved.lock();
        self.ensure_manifest(&mut saved)?;
        Checkpoint::new(&self.directory, &self.version(), &saved.writers)
    }

    /// Replaces the whole replica, atomically and durably, by a peer's checkpoint whose files have
    /// been copied into `staging`, a directory on the same file system. The files are checked first.
    /// They keep the peer's order until merged. Earlier views stay readable. Nothing of the
    /// replica is read, so it may be damaged in any way, and none of it is removed before the end.
    ///
    /// The caller removes `staging` afterwards, whatever the outcome.
    pub fn install(&self, staging: &Path) -> Result<LogPosition> {
        self.install_over(&Predecessor::Replaced, staging, &drop)
    }

    /// The same, given what this replica is to the copy. `checked` is told the bytes of each file that has passed.
    pub fn install_over(
        &self,
        predecessor: &Predecessor,
        staging: &Path,
        checked: &dyn Fn(u64),
    ) -> Result<LogPosition> {
        self.directory.check_healthy()?;
        self.directory.establish()?;
        self.prepare_folder()?;
        let own = (self.options.owner, &Arc::clone(&self.version().table));
        let (new, writers) =
            checkpoint::adopt(&self.directory, (staging, predecessor), own, checked)?;

        let (_merging, _flushing) = (self.merging.write(), self.flushing.lock());
        let _settling = self.settling.lock();
        let old_alarm = Arc::clone(&self.version().alarm);
        self.commit(Some(writers.clone()), |version, applier| {
            let (order, time_offset) = (version.order.clone(), version.time_offset.clone());
            let time_told = version.time_told.clone();
            *version =
                Version { order, time_offset, time_told, window: version.window, ..new.clone() };
            if let Some(applier) = applier {
                *applier = Applier::new(writers.clone());
            }
        })?;
        old_alarm.set(None);
        self.prepared.lock().clear();
        self.defer_sorting(false);
        self.has_read_all.store(matches!(predecessor, Predecessor::Replaced), Ordering::Relaxed);
        // What cannot be removed now is an orphan for the next open.
        self.saved.lock().wreckage.drain(..).for_each(|file| _ = fs::remove_file(file));
        Ok(new.applied.position)
    }

    /// Makes the folder `dir`, on the same file system, of a view of this replica as it was at `stamp`.
    /// `table` is its definition then, and `content` [that of the view](View::content_at).
    pub fn export(
        &self,
        view: &View,
        (stamp, table): (Stamp, Arc<Table>),
        content: Content,
        dir: &Path,
    ) -> Result<()> {
        view.0.check_readable(stamp)?;
        let values = table.values.len();
        let is_older = |it: &Segment| it.is_summarised_at(stamp) && it.index.values <= values;
        let mut version = Arc::clone(&view.0);
        if version.table.columns != table.columns {
            // Its series file may have tags that were added after the stamp, in series that have no rows by then.
            let mut table = Table::clone(&table);
            table.add_unnamed_tags(version.table.tags.len());
            Arc::make_mut(&mut version).widen(table);
        }
        if !version.memtable.is_empty() || !version.segments.iter().all(|it| is_older(&it.data)) {
            version = version.awake()?;
            self.prepare_folder()?;
        }
        let outcome = self.rewriter(&version, stamp).export(content, is_older, dir);
        outcome.inspect_err(|error| version.alarm.note(error))
    }

    /// Replaces the whole replica by an export that has been copied into `dir`, as if the entry at `position`
    /// had written its rows at `stamp`. In all else it is like [`install`](Self::install).
    pub fn install_export(
        &self,
        dir: &Path,
        content: Content,
        position: LogPosition,
        stamp: Stamp,
    ) -> Result<()> {
        self.prepare_folder()?;
        let rewrite = |version: &Version, dir: &Path| {
            self.rewriter(version, version.applied.stamp).export(content, |_| false, dir)
        };
        self.install(&export::as_checkpoint(
            dir,
            self.options.owner,
            content,
            (position, stamp),
            rewrite,
        )?)
        .map(drop)
    }

    fn version(&self) -> Arc<Version> {
        Arc::clone(&self.current.read())
    }

    pub(crate) fn options(&self) -> &Options {
        &self.options
    }

    /// Must come before any numbered file is written.
    pub(crate) fn prepare_folder(&self) -> Result<()> {
        self.ensure_manifest(&mut self.saved.lock())
    }

    pub(crate) fn rewriter<'a>(&'a self, version: &'a Version, stamp: Stamp) -> Rewriter<'a> {
        let Self { directory, options, .. } = self;
        Rewriter { directory, arrangement: self.arrangement(), options, version, stamp }
    }

    /// A manifest comes before any other file, so that files without one mean damage.
    fn ensure_manifest(&self, saved: &mut Saved) -> Result<()> {
        if !saved.has_manifest {
            let empty = Version::empty(Arc::clone(&self.version().table));
            let empty = Version { owner: self.options.owner, ..empty };
            self.save(saved, &Manifest::of(&empty, &Writers::default()), false)?;
        }
        Ok(())
    }

    fn save(&self, saved: &mut Saved, manifest: &Manifest, new_files: bool) -> Result<()> {
        if !saved.has_manifest {
            self.directory.establish()?;
        }
        self.directory.replace_manifest(&seal(manifest), new_files)?;
        saved.has_manifest = true;
        Ok(())
    }

    /// Makes an edit durable, and then visible.
    ///
    /// `edit` runs twice: on a copy, to find the manifest, and on the current version, with its
    /// applier. Only entries are applied in between, and the manifest holds nothing of those.
    fn commit(
        &self,
        writers: Option<Writers>,
        edit: impl Fn(&mut Version, Option<&mut Applier>),
    ) -> Result<()> {
        self.commit_holding(&mut self.saved.lock(), writers, edit)
    }

    /// The same, for whoever holds `saved`.
    fn commit_holding(
        &self,
        saved: &mut Saved,
        writers: Option<Writers>,
        edit: impl Fn(&mut Version, Option<&mut Applier>),
    ) -> Result<()> {
        let before = self.version();
        let mut after = Version::clone(&before);
        edit(&mut after, None);
        let numbers = |version: &Version| version.files().map(|file| file.number).collect();
        let (old, new): (HashSet<u64>, HashSet<u64>) = (numbers(&before), numbers(&after));

        let manifest = Manifest::of(&after, writers.as_ref().unwrap_or(&saved.writers));
        let outcome = self.save(saved, &manifest, !new.is_subset(&old));
        // If it is unknown which manifest a crash would leave, the files of both must stay.
        if outcome.is_ok() || self.directory.check_healthy().is_err() {
            after.files().for_each(|file| file.set_in_manifest(true));
        }
        outcome?;
        (saved.writers, saved.is_wreck) = (manifest.writers, false);
        before.files().for_each(|file| file.set_in_manifest(new.contains(&file.number)));

        {
            let mut applier = self.applier.lock();
            let mut version = Version::clone(&self.version());
            edit(&mut version, Some(&mut applier));
            self.replacement_bytes.set(version.replacement_bytes());
            *self.current.write() = Arc::new(version);
        }
        self.reconsider_merging();
        Ok(())
    }

    fn is_foreign(&self, segment: &Segment) -> bool {
        !segment.index.layout.sorts_like(&self.arrangement.read().layout)
    }

    /// Applying never gives a reason to merge.
    fn reconsider_merging(&self) {
        let version = self.version();
        let situation = self.situation(&version);
        let next = situation.next_merge();
        let wants_merge = next.is_some()
            || self.next_rollup(&version, &situation).is_some()
            || forget::is_due(&version, &self.options);
        self.wants_merge.store(wants_merge, Ordering::Relaxed);
        self.wants_cheap_merge.store(situation.cheap_merge().is_some(), Ordering::Relaxed);
        let backlog = situation.backlog();
        self.commit_backlog.lock().note(version.flushed.stamp, backlog);
        self.merge_backlog.store(backlog, Ordering::Relaxed);
    }

    fn situation(&self, version: &Version) -> Situation {
        self.situation_for(version, !self.defers_sorting())
    }

    fn situation_for(&self, version: &Version, sorting: bool) -> Situation {
        let (stamp, slice) =
            (version.flushed.stamp, policy::slice_micros(&version.table, self.options.window));
        let candidate = |segment: &WithReplacements<Segment>| {
            let index = &segment.data.index;
            let all_expired = index.last_replaced <= stamp.horizon();
            let replacements = segment.replacements.as_of(stamp).len() as u64;
            Candidate {
                stray: index.stray,
                time: index.time,
                bytes: index.row_bytes,
                rows: index.rows,
                is_in_slivers: policy::is_in_slivers(segment.data.index_extent.end(), index.groups),
                summaries: index.cohort_summaries(),
                foreign: sorting && self.is_foreign(&segment.data),
                demand: segment.data.demand.load(Ordering::Relaxed),
                replacements,
                expired_rows: if all_expired { index.replaced_rows } else { 0 },
                has_old_pages: index.paged_rows > 0 && !version.is_recent(index.time, stamp),
                has_due_tombstones: policy::are_tombstones_due(
                    segment.replacements.tombstones.as_of(stamp).count(),
                    segment.replacements.tombstones.as_of(stamp.horizon()).count(),
                ),
            }
        };
        let segments: Vec<Candidate> = version.segments.iter().map(candidate).collect();
        let front =
            if self.is_at_rest.load(Ordering::Relaxed) { i64::MAX } else { version.front() };
        // No spell counts as settled while it, or an earlier one, has packed chunks.
        let packed = version.packed().iter().map(|it| policy::spell_of(it.time.first, slice).last);
        let front = packed.fold(front, i64::min);
        Situation {
            segments,
            slice,
            max_bytes: self.options.segment_bytes as u64,
            front,
            now: version.time_of(stamp),
        }
    }
}

/// Moves a version past an entry, or past a part of one whose last stamp is `ends_at`.
fn advance(version: &mut Version, position: LogPosition, ends_at: Option<Stamp>) {
    match ends_at {
        Some(last) => version.note_part(last),
        None => version.applied.position = position,
    }
}
