//! The write-ahead log that all groups share, on raft-engine.
//!
//! A batch is one checksummed record and one fsync, and the next begins only after it. So a crash
//! can tear only the last record, which nobody has been told of, and recovery drops that.
//!
//! But raft-engine takes any damage in its last file for such a tear, and drops everything after it.
//! To tell the two apart, batches are numbered, and a log that ends before a [mark](crate::mark) is
//! refused. If a loss of power takes the marks along, the groups are in doubt as after any reboot.
//! Each batch also says how far purges had written, since those have a last file of their own.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use raft::eraftpb::Entry;
use raft_engine::internals::LogQueue;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize, RecoveryMode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use trefoil_model::{Error, ErrorKind, MemberId, PartitionId, Result};
use trefoil_resources::metrics::FSYNC;

use crate::Options;
use crate::disk::{Batch, Disk, Record, gather};
use crate::doubt::Reboots;
use crate::files::{Files, catch_folder_failure, catch_unwrapped_error, purging};
use crate::format::{check_alignment, check_format, note_format};
use crate::mark::{MARK, Mark, boot_for};
use crate::readers::{Readers, on_own_thread};
use crate::receipt::Receipt;
use crate::remains::forget_cuts;
use crate::reserve::Reserve;
use crate::tail::{SET_ASIDE, Tail};
use crate::threads::without_panic;
use crate::turns::Turns;
use crate::{history, lineage};

pub(crate) const RECORD: &[u8] = b"record";
pub(crate) const HASHES: &[u8] = b"hashes";
const REACHED: &[u8] = b"reached";
const SEQUENCE: &[u8] = b"sequence";
const REWRITTEN: &[u8] = b"rewritten";
const REBOOTS: &[u8] = b"reboots";
const RECEIPT: &[u8] = b"receipt";
const LAST_RUN: &[u8] = b"last run";
const SIGHTINGS: &[u8] = b"sightings";
const EARLIER_RUNS: &[u8] = b"earlier runs";
/// Each peer has a key that begins with this, so that a batch writes only those that have news.
const HEARD: &[u8] = b"heard ";
/// raft-engine files every key under a group.
const NO_GROUP: u64 = u64::MAX;
pub(crate) const FILES: u64 = 16;
/// A read fails if its file is deleted after the entry was looked up. It is elsewhere by then. Nor should
/// one failed call end the log.
const ATTEMPTS: usize = 3;

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

pub(crate) struct Wal {
    engine: Engine<Files>,
    files: Files,
    set_aside: PathBuf,
    me: MemberId,
    /// Each with the boot that it names.
    marks: Vec<(File, Option<u32>)>,
    pub reserve: Mutex<Reserve>,
    readers: Readers,
    turns: Turns,
    /// The number of the last batch. Only one thread writes.
    sequence: AtomicU64,
    lacks_room: AtomicBool,
    /// How many files held what purges have moved, when all in them was last known to be needed.
    needed_rewrite_files: AtomicU64,
}

fn failure(error: raft_engine::Error) -> Error {
    use raft_engine::Error::{Codec, Corruption, Io, Protobuf};
    match error {
        Io(error) => io_failure(error),
        Corruption(_) | Codec(_) | Protobuf(_) => ErrorKind::Corrupt.error(error.to_string()),
        _ => ErrorKind::Io.error(error.to_string()),
    }
    .context("the write-ahead log")
}

/// The files are sound, but the engine may have forgotten what a purge had yet to write to them.
fn folder_failure(error: std::io::Error) -> Error {
    ErrorKind::Restart.error(error.to_string())
}

fn get<T: DeserializeOwned>(engine: &Engine<Files>, group: u64, key: &[u8]) -> Result<Option<T>> {
    let unreadable =
        |error| ErrorKind::Corrupt.error(format!("a record of the log is unreadable: {error}"));
    engine.get(group, key).map(|bytes| postcard::from_bytes(&bytes).map_err(unreadable)).transpose()
}

fn put(out: &mut LogBatch, group: u64, key: &[u8], value: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(value).expect("numbers serialise");
    out.put(group, key.to_vec(), bytes).map_err(failure)
}

fn open_mark(path: &Path) -> Result<File> {
    path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
    Ok(File::options().create(true).write(true).truncate(false).open(path)?)
}

/// For the errors of [`Files`], which has its own word for damage.
fn io_failure(error: std::io::Error) -> Error {
    match error.kind() {
        std::io::ErrorKind::InvalidData => ErrorKind::Corrupt.error(error.to_string()),
        _ => Error::from(error),
    }
}

impl Wal {
    pub fn open(dir: &Path, me: MemberId, options: &Options) -> Result<Self> {
        let not_text =
            || ErrorKind::InvalidParameter.error(format!("{} is not valid UTF-8", dir.display()));
        check_format(dir)?;
        std::fs::create_dir_all(dir)?;
        note_format(dir)?;
        check_alignment(dir)?;
        File::open(dir.join(".."))?.sync_all()?;
        let file_bytes = (options.wal_bytes as u64 / FILES).max(4096);
        let mut reserve = Reserve::open(dir, file_bytes)?;
        reserve.make_room(Batch::default().bytes());
        let files = Files::list(dir).map_err(|error| failure(error.into()))?;
        let config = Config {
            dir: dir.to_str().ok_or_else(not_text)?.to_owned(),
            recovery_mode: RecoveryMode::TolerateTailCorruption,
            // Entries arrive compressed.
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(file_bytes),
            purge_threshold: ReadableSize(file_bytes * FILES),
            enable_log_recycle: false,
            ..Config::default()
        };
        let engine = without_panic(|| {
            Engine::open_with_file_system(config, Arc::new(files.clone())).map_err(failure)
        });
        // It panics on some kinds of damage, and if it cannot start its threads. What looks like damage may
        // also come of a call that failed.
        let engine = engine.map_err(|error| match (error.kind, files.check_all_read()) {
            (ErrorKind::Corrupt | ErrorKind::Internal, Err(cause)) => failure(cause.into()),
            (ErrorKind::Internal, _) if !error.to_string().contains("ThreadPoolBuildError") => {
                Error { kind: ErrorKind::Corrupt, ..error }
            }
            _ => error,
        })?;
        files.finish_start().map_err(|error| failure(error.into()))?;
        if get(&engine, NO_GROUP, REWRITTEN)?.is_some_and(|end| files.rewritten() < end) {
            return Err(ErrorKind::Corrupt.error(format!(
                "the write-ahead log in {} has lost entries that it had moved to a newer file",
                dir.display()
            )));
        }

        let sequence = get(&engine, NO_GROUP, SEQUENCE)?.unwrap_or(0);
        let found = options.mark.as_deref().map(Mark::read).transpose()?.flatten();
        let own = options.mark.as_deref().map(open_mark).transpose()?;
        let boot = own.as_ref().and_then(boot_for);
        if let Some(path) = options.mark.as_ref().filter(|_| boot.is_none()) {
            tracing::warn!("{} is not on tmpfs, so every start counts as a reboot", path.display());
        }
        let end = Mark { member: me, batch: sequence, boot };
        let is_current = end.is_current(found, options.new_disk)?;
        let beside = dir.join(MARK);
        let marked = Mark::read(&beside)?.map_or(0, |mark| mark.batch);
        if sequence < marked {
            return Err(ErrorKind::Corrupt.error(format!(
                "the write-ahead log in {} ends at batch {sequence}, but batch {marked} had been saved",
                dir.display()
            )));
        }
        // The mark may be a batch behind. To die in the next batch too would leave it two, as no restart does.
        if let Some(file) = own.as_ref().filter(|_| is_current && sequence > 0) {
            files.persist(|_| false, || end.write(file))?;
        }
        let _ = forget_cuts(dir);
        let marks = own.map(|file| (file, boot)).into_iter().chain([(open_mark(&beside)?, None)]);
        let (marks, reserve) = (marks.collect(), reserve.into());
        let readers = Readers::new(options.readers);
        let wal = Self {
            engine,
            files,
            set_aside: dir.with_file_name(SET_ASIDE),
            me,
            marks,
            reserve,
            readers,
            turns: Turns::default(),
            sequence: sequence.into(),
            lacks_room: false.into(),
            needed_rewrite_files: 0.into(),
        };
        // The doubt is on disk before the mark says that there is no new one.
        let reboots = (!is_current).then_some(wal.reboots()?.one_more(rand::random()));
        wal.write(&Batch { reboots, ..Batch::default() })?;
        Ok(wal)
    }

    pub fn reboots(&self) -> Result<Reboots> {
        Ok(get(&self.engine, NO_GROUP, REBOOTS)?.unwrap_or_default())
    }

    pub fn receipt(&self) -> Result<Option<Receipt>> {
        Ok(get(&self.engine, NO_GROUP, RECEIPT)?.flatten())
    }

    pub fn lineage(&self) -> Result<lineage::Record> {
        let (mut keys, end) = (Vec::new(), [HEARD, &[u8::MAX; 9]].concat());
        let note = |key: &[u8], _: &[u8]| {
            keys.push(key.to_vec());
            true
        };
        self.engine
            .scan_raw_messages(NO_GROUP, Some(HEARD), Some(&end), false, note)
            .map_err(failure)?;
        let heard = keys.iter().filter_map(|key| get(&self.engine, NO_GROUP, key).transpose());
        Ok(lineage::Record {
            sightings: get(&self.engine, NO_GROUP, SIGHTINGS)?,
            last: get(&self.engine, NO_GROUP, LAST_RUN)?.unwrap_or_default(),
            earlier: get(&self.engine, NO_GROUP, EARLIER_RUNS)?,
            heard: heard.collect::<Result<_>>()?,
        })
    }

    /// Returns once the batch is durable. After an error nothing more may be written, unless it is
    /// a full disk: raft-engine takes such a write back before any fsync.
    pub fn write(&self, batch: &Batch) -> Result<()> {
        let write = || self.keep_tails(batch).and_then(|()| self.write_and_mark(batch));
        let outcome = self.turns.write(batch, |group| self.engine.last_index(group.0), write);
        let lacks_room = outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::DiskFull);
        self.lacks_room.store(lacks_room, Ordering::Relaxed);
        outcome
    }

    fn keep_tails(&self, batch: &Batch) -> Result<()> {
        for update in batch.updates.iter().filter(|it| !it.given_up.indexes.is_empty()) {
            let copy =
                || Tail::copy(self, &self.set_aside, update.group, update.given_up.indexes.clone());
            (1..ATTEMPTS).fold(copy(), |outcome, _| outcome.or_else(|_| copy()))?;
        }
        Ok(())
    }

    fn write_and_mark(&self, batch: &Batch) -> Result<()> {
        let mark =
            Mark { member: self.me, batch: self.sequence.load(Ordering::Relaxed) + 1, boot: None };
        self.files.persist(|_| false, || catch_folder_failure(|| self.append(batch, mark)))??;
        self.sequence.store(mark.batch, Ordering::Relaxed);
        let raise =
            |&(ref file, boot)| self.files.persist(|_| false, || Mark { boot, ..mark }.write(file));
        Ok(self.marks.iter().try_for_each(raise)?)
    }

    fn append(&self, batch: &Batch, mark: Mark) -> Result<()> {
        let mut out = LogBatch::default();
        for update in &batch.updates {
            let group = update.group.0;
            if update.reset {
                out.add_command(group, Command::Clean);
            }
            // Before the entries. A restart can bring dropped entries back, if the file that dropped
            // them was deleted first, and raft-engine panics on a gap between them and new ones.
            let index = update.record.base.index.0 + 1;
            if self.engine.first_index(group).is_some_and(|first| first < index) {
                out.add_command(group, Command::Compact { index });
            }
            out.add_entries::<Entries>(group, &update.entries).map_err(failure)?;
            put(&mut out, group, RECORD, &update.record)?;
            let history::Saved { hashes, reached } = &update.history;
            hashes.iter().try_for_each(|hashes| put(&mut out, group, HASHES, hashes))?;
            reached.iter().try_for_each(|reached| put(&mut out, group, REACHED, reached))?;
        }
        batch.removals.iter().for_each(|group| out.add_command(group.0, Command::Clean));

        batch.reboots.iter().try_for_each(|reboots| put(&mut out, NO_GROUP, REBOOTS, reboots))?;
        batch.receipt.iter().try_for_each(|receipt| put(&mut out, NO_GROUP, RECEIPT, receipt))?;
        if let Some(lineage::Record { last, earlier, heard, sightings }) = &batch.lineage {
            sightings.iter().try_for_each(|all| put(&mut out, NO_GROUP, SIGHTINGS, all))?;
            put(&mut out, NO_GROUP, LAST_RUN, last)?;
            earlier.iter().try_for_each(|runs| put(&mut out, NO_GROUP, EARLIER_RUNS, runs))?;
            for entry in heard {
                let key = [HEARD, &crate::membership::raft_id(*entry.0).to_be_bytes()].concat();
                put(&mut out, NO_GROUP, &key, &entry)?;
            }
        }

        put(&mut out, NO_GROUP, SEQUENCE, &mark.batch)?;
        put(&mut out, NO_GROUP, REWRITTEN, &self.files.rewritten())?;
        FSYNC.with(["log"]).time(|| self.engine.write(&mut out, true)).map(drop).map_err(failure)
    }

    /// Deletes old files if there are too many, after moving what is still needed out of them. It waits
    /// for room if it must. After an error there may be no other purge.
    ///
    /// Returns the groups that have many entries in old files, which are moved unless they are dropped soon.
    pub fn purge(&self) -> Result<Vec<PartitionId>> {
        let _turn = self.turns.of_a_purge();
        let purge = || purging(|| catch_folder_failure(|| self.engine.purge_expired_files()));
        // It reads the entries that it moves. It may wait for long, so it takes nobody's turn.
        let groups = on_own_thread(purge).map_err(folder_failure)?.map_err(failure)?;
        self.collect_garbage()?;
        Ok(groups.into_iter().map(PartitionId).collect())
    }

    /// Rewrites the files of moved entries each time that they have doubled.
    ///
    /// raft-engine does so only once most *items* in them have been dropped. The small records of many quiet
    /// groups would keep any number of bytes in a few large entries from being freed.
    fn collect_garbage(&self) -> Result<()> {
        let files = || {
            let (first, last) = self.engine.file_span(LogQueue::Rewrite);
            last - first + 1
        };
        let needed = self.needed_rewrite_files.fetch_min(files(), Ordering::Relaxed);
        if files() > (2 * needed).max(FILES / 4) {
            let rewrite = || self.engine.purge_manager().must_rewrite_rewrite_queue();
            let caught = || catch_unwrapped_error(|| catch_folder_failure(rewrite));
            let outcome = on_own_thread(|| purging(caught));
            outcome.map_err(|error| failure(error.into()))?.map_err(folder_failure)?;
            self.needed_rewrite_files.store(files(), Ordering::Relaxed);
        }
        Ok(())
    }

    fn read(&self, group: PartitionId, index: u64) -> Result<Option<Entry>> {
        let read = || self.engine.get_entry::<Entries>(group.0, index);
        (1..ATTEMPTS).fold(read(), |outcome, _| outcome.or_else(|_| read())).map_err(failure)
    }

    /// Has a purge or a write that is waiting fail instead.
    pub fn stop_waiting(&self) {
        self.files.close();
    }
}

impl Disk for Wal {
    fn lacks_room(&self) -> bool {
        self.lacks_room.load(Ordering::Relaxed)
    }

    fn take_unreadable(&self) -> Option<PathBuf> {
        self.files.take_unreadable()
    }

    fn record(&self, group: PartitionId) -> Result<Option<Record>> {
        get(&self.engine, group.0, RECORD)
    }

    fn history(&self, group: PartitionId) -> Result<history::Saved> {
        let hashes = get(&self.engine, group.0, HASHES)?;
        Ok(history::Saved { hashes, reached: get(&self.engine, group.0, REACHED)? })
    }

    fn entry(&self, group: PartitionId, index: u64) -> Result<Option<Entry>> {
        self.readers.run(|| self.read(group, index))
    }

    fn entries(
        &self,
        group: PartitionId,
        from: u64,
        to: u64,
        max_bytes: usize,
    ) -> Result<Vec<Entry>> {
        let read = |index| self.read(group, index);
        self.readers.run(|| gather(from..=to, max_bytes, read))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::disk::{GivenUp, Update};
    use crate::membership::member_id;

    type Model = BTreeMap<PartitionId, (Record, Vec<Entry>)>;

    /// Appends, overwrites, truncates, resets or removes; group 0 often, and the others rarely.
    fn random_batch(rng: &mut SmallRng, model: &mut Model, term: u64) -> Batch {
        let group = PartitionId(if rng.random_bool(0.1) { rng.random_range(1..5) } else { 0 });
        if rng.random_bool(0.02) {
            model.remove(&group);
            return Batch { removals: vec![group], ..Batch::default() };
        }
        let (record, log) = model.entry(group).or_default();
        let (reset, mut entries) = (rng.random_bool(0.05), Vec::new());
        if reset {
            log.clear();
            record.base.index.0 += rng.random_range(1..10);
        } else if rng.random_bool(0.4) {
            let dropped = log.len().min(rng.random_range(0..20));
            record.base.index.0 += log.drain(..dropped).len() as u64;
        }
        if rng.random_bool(0.6) {
            log.truncate(log.len().saturating_sub(rng.random_range(0..4usize).saturating_sub(1)));
            let indexes = record.base.index.0 + log.len() as u64 + 1..;
            let entry =
                |index| Entry { index, term, data: vec![7; 1000].into(), ..Entry::default() };
            entries.extend(indexes.take(rng.random_range(1..5)).map(entry));
            log.extend(entries.iter().cloned());
        }
        record.last = record.base.index.0 + log.len() as u64;
        let (history, given_up) = Default::default();
        let update = Update { group, reset, entries, record: record.clone(), history, given_up };
        Batch { updates: vec![update], ..Batch::default() }
    }

    fn assert_holds(wal: &Wal, model: &Model) {
        for group in (0..5).map(PartitionId) {
            let expected = model.get(&group);
            assert_eq!(wal.record(group).unwrap().as_ref(), expected.map(|(record, _)| record));
            if let Some((record, log)) = expected {
                let found = wal.entries(group, record.base.index.0 + 1, record.last, usize::MAX);
                assert!(found.unwrap() == *log, "group {group} differs");
            }
        }
    }

    /// A log that has purged files, and has lost its marks to a power cut. Returns its files of one kind.
    fn purged_log(dir: &Path, options: &Options, extension: &str) -> Vec<PathBuf> {
        let wal = Wal::open(dir, member_id(1), options).unwrap();
        let (rng, mut model) = (&mut SmallRng::seed_from_u64(0), Model::new());
        for term in 0..200 {
            wal.purge().unwrap();
            wal.write(&random_batch(rng, &mut model, term)).unwrap();
        }
        drop(wal);
        std::fs::remove_file(dir.join("mark")).unwrap();
        let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
        let mut paths =
            Vec::from_iter(paths.filter(|it| it.extension() == Some(extension.as_ref())));
        paths.sort();
        paths
    }

    fn verdict(dir: &Path, options: &Options) -> Result<(), ErrorKind> {
        Wal::open(dir, member_id(1), options).map(drop).map_err(|error| error.kind)
    }

    #[test]
    fn damage_to_the_last_file_of_a_purge_is_not_taken_for_a_tear() {
        let options = Options { wal_bytes: 1 << 16, ..Options::default() };
        let dir = tempfile::tempdir().unwrap();
        let last = purged_log(dir.path(), &options, "rewrite").pop().unwrap();
        let mut bytes = std::fs::read(&last).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(&last, bytes).unwrap();
        assert_eq!(verdict(dir.path(), &options), Err(ErrorKind::Corrupt));
    }

    #[test]
    fn entries_that_are_given_up_are_in_a_file_before_they_are_overwritten() {
        let (dir, group) = (tempfile::tempdir().unwrap(), PartitionId(7));
        let wal = Wal::open(&dir.path().join("log"), member_id(1), &Options::default()).unwrap();
        let write = |term, first, data: &[&'static str], indexes| {
            let entry = |(index, data): (u64, &&'static str)| Entry {
                index,
                term,
                data: (*data).into(),
                ..Entry::default()
            };
            let (record, history) = Default::default();
            let (entries, given_up) =
                ((first..).zip(data).map(entry).collect(), GivenUp { indexes, bytes: 0 });
            let update = Update { group, reset: false, entries, record, history, given_up };
            wal.write(&Batch { updates: vec![update], ..Batch::default() })
        };
        write(1, 1, &["a", "", "b", "c"], 0..0).unwrap();
        std::fs::write(&wal.set_aside, "no folder can be made here").unwrap();
        assert!(write(2, 2, &["x"], 2..5).is_err() && wal.entry(group, 4).unwrap().is_some());
        std::fs::remove_file(&wal.set_aside).unwrap();
        write(2, 2, &["x"], 2..5).unwrap();

        let path = std::fs::read_dir(&wal.set_aside).unwrap().next().unwrap().unwrap().path();
        let read = || -> Result<Vec<_>> {
            Tail::at(&path)
                .unwrap()
                .entries()?
                .map(|it| it.map(|it| (it.position.index.0, it.data)))
                .collect()
        };
        assert_eq!(read().unwrap(), [(3, "b".into()), (4, "c".into())]);
        let mut bytes = std::fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(&path, bytes).unwrap();
        assert_eq!(read().unwrap_err().kind, ErrorKind::Corrupt);
    }

    #[test]
    fn the_records_of_many_quiet_groups_do_not_keep_dropped_entries_on_the_disk() {
        let options = Options { wal_bytes: 1 << 20, ..Options::default() };
        let dir = tempfile::tempdir().unwrap();
        let wal = Wal::open(dir.path(), member_id(1), &options).unwrap();
        let update = |group, base, entries| {
            let (mut record, history, given_up): (Record, _, _) = Default::default();
            (record.base.index.0, record.last) = (base, 1);
            Update { group: PartitionId(group), reset: false, entries, record, history, given_up }
        };
        let quiet = (1000..1200).map(|group| update(group, 1, Vec::new())).collect();
        wal.write(&Batch { updates: quiet, ..Batch::default() }).unwrap();
        // Each entry is dropped only after a purge has moved it.
        for group in 0..150u64 {
            let entry = Entry { index: 1, data: vec![7; 1 << 16].into(), ..Entry::default() };
            let mut updates = vec![update(group, 0, vec![entry])];
            updates.extend(group.checked_sub(16).map(|old| update(old, 1, Vec::new())));
            wal.write(&Batch { updates, ..Batch::default() }).unwrap();
            wal.purge().unwrap();
            let files = std::fs::read_dir(dir.path()).unwrap();
            let bytes: u64 = files.map(|it| it.unwrap().metadata().unwrap().len()).sum();
            assert!(bytes < 4 << 20, "{bytes} bytes, of which 1 MiB is needed");
        }
    }

    #[test]
    fn a_gap_among_the_files_is_damage_and_not_a_purge() {
        let options = Options { wal_bytes: 1 << 16, ..Options::default() };
        let dir = tempfile::tempdir().unwrap();
        let files = purged_log(dir.path(), &options, "raftlog");
        std::fs::remove_file(&files[files.len() - 2]).unwrap();
        assert_eq!(verdict(dir.path(), &options), Err(ErrorKind::Corrupt));
    }

    #[test]
    fn a_group_may_begin_again_below_the_entries_that_a_purge_is_moving() {
        let options = Options { wal_bytes: 1 << 20, ..Options::default() };
        let batch = |group, indexes: std::ops::Range<u64>, bytes, reset| {
            let entry = |index| Entry { index, data: vec![7; bytes].into(), ..Entry::default() };
            let (group, entries) = (PartitionId(group), indexes.map(entry).collect());
            let (record, history, given_up) = Default::default();
            let update = Update { group, reset, entries, record, history, given_up };
            Batch { updates: vec![update], ..Batch::default() }
        };
        for is_reset in [true, false].repeat(3) {
            let dir = tempfile::tempdir().unwrap();
            let wal = Wal::open(dir.path(), member_id(1), &options).unwrap();
            (0..40).for_each(|group| wal.write(&batch(group, 5..15, 30_000, false)).unwrap());
            std::thread::scope(|scope| {
                let before = wal.files.rewritten();
                let purge = scope.spawn(|| wal.purge().unwrap());
                while wal.files.rewritten() == before && !purge.is_finished() {}
                if !is_reset {
                    let removals = (0..40).map(PartitionId).collect();
                    wal.write(&Batch { removals, ..Batch::default() }).unwrap();
                }
                let updates = (0..40).flat_map(|it| batch(it, 1..9, 1, is_reset).updates).collect();
                wal.write(&Batch { updates, ..Batch::default() }).unwrap();
            });
            drop(wal);
            let wal = Wal::open(dir.path(), member_id(1), &options).unwrap();
            for group in 0..40 {
                let found = wal.entries(PartitionId(group), 1, 8, usize::MAX).unwrap();
                assert!(found == batch(group, 1..9, 1, false).updates[0].entries);
            }
        }
    }

    #[test]
    fn what_was_written_comes_back_through_purges_and_restarts() {
        let options = Options { wal_bytes: 1 << 16, ..Options::default() };
        let run = |seed| {
            let (dir, mut model) = (tempfile::tempdir().unwrap(), Model::new());
            let rng = &mut SmallRng::seed_from_u64(seed);
            for life in 0..10 {
                let wal = Wal::open(dir.path(), member_id(1), &options).unwrap();
                assert_holds(&wal, &model);
                for round in 0..15 {
                    std::thread::scope(|scope| {
                        scope.spawn(|| wal.purge().unwrap());
                        for write in 0..10 {
                            wal.write(&random_batch(
                                rng,
                                &mut model,
                                life * 1000 + round * 10 + write,
                            ))
                            .unwrap();
                        }
                        assert_holds(&wal, &model);
                    });
                }
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|seed| drop(scope.spawn(move || run(seed)))));
    }
}
