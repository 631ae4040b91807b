//! Applying a write: finding out which rows are new, which replace others, and which are repeats.
//!
//! A row that is later than all others of its series is new, and that settles nearly every row. The
//! rest are *suspects*. They are looked up together, by an ordinary scan of the chunks and blocks
//! that could hold one. A suspect that is found bit for bit is dropped; one that is found with
//! other values leaves a mark on the old row.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use trefoil_exact::Digest;
use trefoil_model::{ErrorKind, Result, Rows, Stamp, Table, TimeRange, WriteId};

use crate::buffer::Chunk;
use crate::changes::Touches;
use crate::marks::{Mark, Marked};
use crate::rowset::{Life, RowSet};
use crate::scan::Sieve;
use crate::segment::Reader;
use crate::series::Selection;
use crate::version::Version;
use crate::writers::Writers;

/// The rows of one statement that fall in one partition: one log entry, all or nothing.
#[derive(Clone, Debug)]
pub struct Write {
    /// The same in every retry, so that only the first copy counts.
    pub id: WriteId,
    /// Above the stamp of every earlier write of the log.
    pub stamp: Stamp,
    /// The rows.
    pub rows: Rows,
}

/// What only applying needs to know.
pub struct Applier {
    pub writers: Writers,
    /// How many chunks at the start of the buffer are being flushed, and must stay as they are.
    pub frozen: usize,
    /// No row of each series is later than this.
    last_times: Vec<i64>,
}

/// What a write does to a replica.
#[derive(Default)]
pub struct Change {
    /// New marks, by position in the buffer and among the segments.
    chunk_marks: Vec<(usize, Vec<Mark>)>,
    segment_marks: Vec<(usize, Vec<Mark>)>,
    chunks: Vec<Chunk>,
    /// Whether the first of `chunks` takes the place of the buffer's last.
    joined: bool,
    added: (u64, Digest),
    removed: (u64, Digest),
    touches: Touches,
}

impl Applier {
    /// For a replica with nothing in its buffer.
    pub fn new(version: &Version, writers: Writers) -> Self {
        // The last time of each series is not saved. Any later time is as safe, and costs only
        // some lookups until the series has passed it.
        let last = version.segments.iter().map(|segment| segment.data.index.time.last).max();
        let last_times = vec![last.unwrap_or(i64::MIN); version.dictionary.len()];
        Self { writers, frozen: 0, last_times }
    }

    /// Works out what `write` changes. A failure leaves nothing to undo.
    pub fn resolve(
        &mut self,
        version: &Version,
        write: &Write,
        block_rows: usize,
    ) -> Result<Change> {
        check(&version.table, version.applied.stamp, write)?;
        let mut change = Change::default();
        if !self.writers.admit(write.id) {
            return Ok(change);
        }

        let mut rows = RowSet::new(&version.table);
        rows.series = version.dictionary.intern(&write.rows);
        rows.times.clone_from(&write.rows.times);
        for (cells, array) in rows.values.iter_mut().zip(&write.rows.values) {
            cells.extend_from_arrow(array);
        }

        let suspects = self.suspects(&rows, version.dictionary.len());
        let dropped = match suspects.is_empty() {
            true => Vec::new(),
            false => Lookup::new(version, &rows, &suspects, write.stamp).run(&mut change)?,
        };
        for rows in into_blocks(rows, &dropped, block_rows) {
            change.touches.add(&rows);
            let chunk =
                Chunk::new(rows, write.stamp, &version.dictionary, version.table.tags.len());
            change.added.0 += chunk.rows.len() as u64;
            change.added.1 += chunk.digest;
            change.chunks.push(chunk);
        }
        self.join_small(version, &mut change, block_rows)?;
        Ok(change)
    }

    /// The rows that are not the latest of their series so far.
    fn suspects(&mut self, rows: &RowSet, series: usize) -> Vec<usize> {
        self.last_times.resize(series, i64::MIN);
        let mut suspects = Vec::new();
        for (row, (&id, &time)) in rows.series.iter().zip(&rows.times).enumerate() {
            let last = &mut self.last_times[id as usize];
            if time > *last {
                *last = time;
            } else {
                suspects.push(row);
            }
        }
        suspects
    }

    /// Joins a small write to the small chunk before it, so that a trickle makes few chunks.
    fn join_small(&self, version: &Version, change: &mut Change, block_rows: usize) -> Result<()> {
        if let ([chunk], [.., last]) = (&mut change.chunks[..], &version.buffer[self.frozen..])
            && last.data.rows.len() + chunk.rows.len() <= block_rows / 4
        {
            let mut last = last.clone();
            let at = version.buffer.len() - 1;
            if let Some((_, marks)) = change.chunk_marks.pop_if(|(marked, _)| *marked == at) {
                last.add(marks);
            }
            *chunk = last.joined(chunk)?;
            change.joined = true;
        }
        Ok(())
    }
}

impl Change {
    /// Makes the change, in the version that it was worked out from.
    pub fn commit(self, version: &mut Version, stamp: Stamp) {
        version.changes.record(version.applied.stamp, stamp, self.touches);
        for (at, marks) in self.chunk_marks {
            version.buffer[at].add(marks);
        }
        for (at, marks) in self.segment_marks {
            Arc::make_mut(&mut version.segments)[at].add(marks);
        }
        if let Some(last) = version.buffer.pop_if(|_| self.joined) {
            version.buffer_bytes -= last.data.rows.bytes();
        }
        version.buffer_bytes += self.chunks.iter().map(|chunk| chunk.rows.bytes()).sum::<usize>();
        version.buffer.extend(self.chunks.into_iter().map(Marked::new));

        let applied = &mut version.applied;
        applied.stamp = stamp;
        applied.rows = applied.rows + self.added.0 - self.removed.0;
        applied.digest += self.added.1;
        applied.digest -= self.removed.1;
    }
}

/// Cuts `rows` into blocks, leaving out those at the ascending positions `dropped`.
fn into_blocks(rows: RowSet, dropped: &[usize], block_rows: usize) -> Vec<RowSet> {
    if dropped.is_empty() && (1..=block_rows).contains(&rows.len()) {
        return vec![rows];
    }
    let kept = rows.len() - dropped.len();
    let empty = |start: usize| {
        let mut block = rows.emptied();
        block.reserve(block_rows.min(kept - start));
        block
    };
    let mut blocks: Vec<RowSet> = (0..kept).step_by(block_rows).map(empty).collect();
    let (mut row, mut placed) = (0, 0);
    for end in dropped.iter().copied().chain([rows.len()]) {
        while row < end {
            let count = (end - row).min(block_rows - placed % block_rows);
            blocks[placed / block_rows].extend_by_range(&rows, row..row + count);
            (row, placed) = (row + count, placed + count);
        }
        row += 1;
    }
    blocks
}

/// The search for the stored rows that have the keys of a write's suspects.
struct Lookup<'a> {
    version: &'a Version,
    rows: &'a RowSet,
    stamp: Stamp,
    /// The last row of the write with each suspect time and series.
    winners: HashMap<(i64, u32), usize>,
    /// The same keys, by time.
    keys: Vec<(i64, u32)>,
    /// For each row of the write, whether it is there already.
    repeated: Vec<bool>,
}

impl<'a> Lookup<'a> {
    fn new(version: &'a Version, rows: &'a RowSet, suspects: &[usize], stamp: Stamp) -> Self {
        let key = |row: usize| (rows.times[row], rows.series[row]);
        let winners = suspects.iter().map(|&row| (key(row), row)).collect();
        let mut keys: Vec<(i64, u32)> = suspects.iter().map(|&row| key(row)).collect();
        keys.sort_by_key(|&(time, _)| time);
        Self { version, rows, stamp, winners, keys, repeated: vec![false; rows.len()] }
    }

    /// Notes the replaced rows in `change`, and returns the rows of the write that are to be dropped.
    fn run(mut self, change: &mut Change) -> Result<Vec<usize>> {
        let (version, mut found) = (self.version, self.rows.emptied());

        let mut sieve = self.sieve(TimeRange::default());
        for (at, chunk) in version.buffer.iter().enumerate() {
            if let keys @ [(first, _), ..] = self.keys_in(chunk.data.time) {
                sieve.time = TimeRange { first: *first, last: keys[keys.len() - 1].0 };
                chunk.read(&sieve, &mut found);
                let marks = self.compare(&mut found, change);
                change.chunk_marks.extend((!marks.is_empty()).then_some((at, marks)));
            }
        }

        for (at, segment) in version.segments.iter().enumerate() {
            let index = &segment.data.index;
            if self.keys_in(index.time).is_empty() {
                continue;
            }
            let sieve = self.sieve(index.time);
            let mut blocks = sieve.pruner(version).blocks_of(&segment.data);
            blocks.retain(|&at| !self.keys_in(index.blocks[at as usize].bounds.time).is_empty());
            if blocks.is_empty() {
                continue;
            }
            let mut reader = Reader::open(index, &segment.data.file.path, blocks, &found)?;
            let mut marks = Vec::new();
            while reader.read(segment, &sieve, &mut found)? {
                marks.extend(self.compare(&mut found, change));
            }
            change.segment_marks.extend((!marks.is_empty()).then_some((at, marks)));
        }

        // Of rows with one key, all but the first are suspects, so the last is among the winners.
        let rows = self.rows;
        let loses = |row: usize| {
            let winner = self.winners.get(&(rows.times[row], rows.series[row]));
            winner.is_some_and(|&winner| winner != row)
        };
        let at_risk = self.at_suspect_times(&rows.times).into_iter().flatten();
        Ok(at_risk.filter(|&row| self.repeated[row] || loses(row)).collect())
    }

    /// Where `times` are those of some suspect. Rows come in runs of one time, and most runs have
    /// no suspect, so this is far cheaper than looking up each row's key.
    fn at_suspect_times(&self, times: &[i64]) -> Vec<Range<usize>> {
        let (mut ranges, mut start) = (Vec::new(), 0);
        for run in times.chunk_by(|a, b| a == b) {
            if self.keys.binary_search_by_key(&run[0], |&(time, _)| time).is_ok() {
                ranges.push(start..start + run.len());
            }
            start += run.len();
        }
        ranges
    }

    fn keys_in(&self, time: TimeRange) -> &[(i64, u32)] {
        let later = &self.keys[self.keys.partition_point(|key| key.0 < time.first)..];
        &later[..later.partition_point(|key| key.0 <= time.last)]
    }

    /// Passes every live row that has a suspect's key in `time`, which holds at least one.
    fn sieve(&self, time: TimeRange) -> Sieve {
        let keys = self.keys_in(time);
        let series = keys.iter().map(|&(_, series)| series).collect();
        Sieve {
            stamp: Life::NEVER,
            time: TimeRange { first: keys[0].0, last: keys[keys.len() - 1].0 },
            series: Some(Selection::of(self.version.dictionary.len(), series)),
        }
    }

    /// Holds stored rows against the write, clears them, and returns marks for those it replaces.
    fn compare(&mut self, found: &mut RowSet, change: &mut Change) -> Vec<Mark> {
        let mut replaced = Vec::new();
        for old in self.at_suspect_times(&found.times).into_iter().flatten() {
            match self.winners.get(&(found.times[old], found.series[old])) {
                Some(&new) if self.rows.same_values(new, found, old) => self.repeated[new] = true,
                Some(_) => replaced.push(old),
                None => {}
            }
        }
        change.removed.0 += replaced.len() as u64;
        change.removed.1 += found.digest_of(&replaced, &self.version.dictionary);
        let until = self.stamp;
        let mark = |old: usize| Mark { time: found.times[old], series: found.series[old], until };
        let marks = replaced.into_iter().map(mark).collect();
        found.clear();
        marks
    }
}

/// Refuses a write that its node should never have logged, before it can do harm.
fn check(table: &Table, last: Stamp, write: &Write) -> Result<()> {
    if write.stamp <= last || write.stamp == Life::NEVER {
        let message = format!("a write stamped {} follows one stamped {last}", write.stamp);
        return Err(ErrorKind::Internal.error(message));
    }
    let rows = &write.rows;
    let tags_fit = rows.tags.len() == table.tags.len()
        && rows.tags.iter().all(|tag| {
            let highest = tag.codes.iter().copied().max();
            tag.codes.len() == rows.len()
                && highest.is_none_or(|code| (code as usize) < tag.dictionary.len())
        });
    let values_fit = rows.values.len() == table.values.len()
        && rows.values.iter().zip(&table.values).all(|(array, &column)| {
            array.len() == rows.len() && *array.data_type() == table.columns[column].ty.arrow()
        });
    if tags_fit && values_fit {
        return Ok(());
    }
    Err(ErrorKind::Internal.error(format!("a write does not fit table \"{}\"", table.name)))
}
