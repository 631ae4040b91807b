//! Finding the stored rows that have the keys of a write's suspects.
//!
//! They are looked up together, by an ordinary scan of the chunks and blocks that could hold one. A
//! suspect that would change nothing is dropped. Any other that is found takes the values that it
//! [keeps](super::conflict), and leaves a replacement on the old row.
//! A source that sends hours again makes every row a suspect, so they are indexed
//! by counting and not by hashing.

use std::ops::Range;

use trefoil_exact::Digest;
use trefoil_model::{Assignment, OnConflict, Result, Stamp, TimeRange};

use super::repeats::Repeat;
use crate::changes::{Cells, Edit};
use crate::predicate::Predicate;
use crate::replacements::Batch;
use crate::rowset::{RowSet, Visibility, runs};
use crate::segment::Reader;
use crate::series::Selection;
use crate::value_column::ValueColumn;
use crate::version::Version;

/// What a write's suspects turn out to be.
#[derive(Clone, Default)]
pub struct Findings {
    /// New replacements, by position in the memtable and among the segments. One may come several times.
    pub chunk_replacements: Vec<(usize, Batch)>,
    pub segment_replacements: Vec<(usize, Batch)>,
    /// How many rows those are on, and their digest.
    pub removed: (u64, Digest),
    /// For each row of the write, whether it is there already or a later row has its key. Empty if
    /// there was no suspect.
    pub dropped: Vec<bool>,
    /// The bytes of text that the rows which were found keep. Counted only if there is a limit.
    pub kept_text: usize,
    /// The rows of each key for which the write changes a value that is not null. Listed only if they are only compared.
    pub overwriting: Vec<u32>,
    /// If the write is described by [edits](Edit): its rows that replace one, each with that one's values.
    pub replaced: Option<Vec<(usize, Cells)>>,
    /// The stored rows that it writes again with the values that they have.
    pub repeats: Vec<Repeat>,
}

impl Findings {
    /// Takes in the replacements that other keys of the same write make.
    pub fn add(&mut self, other: Self) {
        self.chunk_replacements.extend(other.chunk_replacements);
        self.segment_replacements.extend(other.segment_replacements);
        self.repeats.extend(other.repeats);
        self.removed.0 += other.removed.0;
        self.removed.1 += other.removed.1;
    }
}

/// The suspects by key.
struct Index {
    /// Their distinct times, ascending.
    times: Vec<i64>,
    /// The least of their series.
    first: u32,
    /// Their distinct series, ascending.
    series: Vec<u32>,
    /// Where in `entries` each series from `first` on begins, and where the last ends.
    starts: Vec<u32>,
    /// The time and row of each, sorted by series, time and row.
    entries: Vec<(i64, u32)>,
}

impl Index {
    /// For at least one suspect, in ascending order.
    fn new(rows: &RowSet, suspects: &[u32]) -> Self {
        let ids = || suspects.iter().map(|&row| rows.series[row as usize]);
        let (first, last) = ids().fold((u32::MAX, 0), |(a, b), id| (a.min(id), b.max(id)));
        let mut starts = vec![0; (last - first) as usize + 2];
        let mut series = Vec::new();
        for id in ids() {
            let count = &mut starts[(id - first) as usize];
            series.extend((*count == 0).then_some(id));
            *count += 1;
        }
        series.sort_unstable();
        let mut total = 0;
        for start in &mut starts {
            total += *start;
            *start = total;
        }

        // Dealt from the last to the first, each end moves down to its start.
        let (mut entries, mut times) = (vec![(0, 0); suspects.len()], Vec::new());
        for &row in suspects.iter().rev() {
            let (id, time) = (rows.series[row as usize], rows.times[row as usize]);
            let start = &mut starts[(id - first) as usize];
            *start -= 1;
            entries[*start as usize] = (time, row);
            times.extend((times.last() != Some(&time)).then_some(time));
        }
        if !times.is_sorted_by(|later, earlier| later >= earlier) {
            for at in series.iter().map(|&id| (id - first) as usize) {
                entries[starts[at] as usize..starts[at + 1] as usize].sort_unstable();
            }
        }
        times.sort_unstable();
        times.dedup();
        Self { times, first, series, starts, entries }
    }

    #[inline]
    fn of_series(&self, series: u32) -> &[(i64, u32)] {
        match self.starts.get(series.wrapping_sub(self.first) as usize..) {
            Some(&[start, end, ..]) => &self.entries[start as usize..end as usize],
            _ => &[],
        }
    }

    /// The last suspect with this key, which is the last row of the write with it.
    #[inline]
    fn winner(&self, time: i64, series: u32) -> Option<usize> {
        let entries = self.of_series(series);
        let &(found, row) = entries[..entries.partition_point(|entry| entry.0 <= time)].last()?;
        (found == time).then_some(row as usize)
    }

    /// For each row, whether a later one has its key. All but the first of those are suspects.
    fn losers(&self, rows: &RowSet, suspects: &[u32]) -> Vec<bool> {
        let mut losers = vec![false; rows.len()];
        for &id in &self.series {
            let pairs = self.of_series(id).windows(2);
            pairs
                .filter(|pair| pair[0].0 == pair[1].0)
                .for_each(|it| losers[it[0].1 as usize] = true);
        }
        if suspects.len() < rows.len() {
            for row in self.at_suspect_times(&rows.times).flatten() {
                let winner = self.winner(rows.times[row], rows.series[row]);
                losers[row] = winner.is_some_and(|winner| winner != row);
            }
        }
        losers
    }

    /// The least range that holds those of the suspects' times that are in `time`, if any are.
    fn times_in(&self, time: TimeRange) -> Option<TimeRange> {
        let later = &self.times[self.times.partition_point(|&at| at < time.first)..];
        let within = &later[..later.partition_point(|&at| at <= time.last)];
        Some(TimeRange { first: *within.first()?, last: *within.last()? })
    }

    /// Where `times` are those of some suspect. Rows come in runs of one time, and most runs have
    /// no suspect, so this is far cheaper than looking up each row's key.
    fn at_suspect_times<'a>(&'a self, times: &'a [i64]) -> impl Iterator<Item = Range<usize>> + 'a {
        runs(times).filter(|run| self.times.binary_search(&times[run.start]).is_ok())
    }

    /// Passes every row that has a suspect's key in `time`, and was live at `stamp`.
    fn predicate(&self, time: TimeRange, stamp: Stamp) -> Predicate {
        let end = self.first + self.starts.len() as u32 - 1;
        let has_one = |&id: &u32| self.of_series(id).iter().any(|entry| time.contains(entry.0));
        let series =
            Selection::of(end as usize, self.series.iter().copied().filter(has_one).collect());
        Predicate { stamp, time, series: Some(series), ..Predicate::ALL }
    }
}

struct Lookup<'a> {
    version: &'a Version,
    rows: &'a mut RowSet,
    rule: &'a OnConflict,
    most_text: usize,
    stamp: Stamp,
    index: Index,
    findings: Findings,
}

/// Looks up the rows at the ascending positions `suspects`, of a write at `stamp`, and completes them by its
/// `rule`. It gives up once they keep over `most_text` bytes of text. At [`Visibility::NEVER`] they are only compared.
pub fn look_up(
    version: &Version,
    (rows, rule): (&mut RowSet, &OnConflict),
    suspects: &[u32],
    stamp: Stamp,
    most_text: usize,
) -> Result<Findings> {
    if suspects.is_empty() {
        return Ok(Findings::default());
    }
    let index = Index::new(rows, suspects);
    let dropped = index.losers(rows, suspects);
    // From the last to the first, so that a key's last row always stands for all after the next loser.
    for loser in (0..rows.len()).rev().filter(|&row| dropped[row]) {
        let winner = index.winner(rows.times[loser], rows.series[loser]);
        rows.keep_of_own(winner.expect("a later row has its key"), loser, rule);
    }
    let replaced = Edit::suits(&version.table, rows.len()).then(Vec::new);
    let findings = Findings { dropped, replaced, ..Findings::default() };
    let mut lookup = Lookup { version, rows, rule, most_text, stamp, index, findings };
    for part in parts_of_time(lookup.rows, suspects) {
        lookup.search_memtable(part);
        lookup.search_segments(part)?;
    }
    lookup.rows.values.iter_mut().for_each(ValueColumn::trim_nulls);
    Ok(lookup.findings)
}

/// The time of most suspects, and the times before and after it. A few corrections that come with a batch must not
/// have all its series read as far back as they go.
fn parts_of_time(rows: &RowSet, suspects: &[u32]) -> Vec<TimeRange> {
    const SAMPLE: usize = 64;
    if suspects.len() < SAMPLE {
        return vec![TimeRange::default()];
    }
    let mut sample: [i64; SAMPLE] =
        std::array::from_fn(|at| rows.times[suspects[at * suspects.len() / SAMPLE] as usize]);
    sample.sort_unstable();
    let (early, late) = (sample[2], sample[SAMPLE - 3]);
    let margin = late.saturating_sub(early) / 8;
    let (first, last) = (early.saturating_sub(margin), late.saturating_add(margin));
    let before = first.checked_sub(1).map(|last| TimeRange { first: i64::MIN, last });
    let after = last.checked_add(1).map(|first| TimeRange { first, last: i64::MAX });
    before.into_iter().chain([TimeRange { first, last }]).chain(after).collect()
}

impl Lookup<'_> {
    /// A deletion that is only compared finds what it would have removed when its rows were read.
    fn read_at(&self) -> Stamp {
        match *self.rule {
            OnConflict::DeleteAsRead(read) if self.stamp == Visibility::NEVER => read,
            _ => self.version.present,
        }
    }

    fn search_memtable(&mut self, part: TimeRange) {
        let (mut found, mut predicate) = (RowSet::new(&self.version.table), None);
        for (at, chunk) in self.version.memtable.iter().enumerate() {
            let Some(time) = self.index.times_in(chunk.time.intersect(part)) else { continue };
            let predicate =
                predicate.get_or_insert_with(|| self.index.predicate(part, self.read_at()));
            predicate.time = time;
            if !chunk.may_match(predicate) {
                continue;
            }
            let mut replacements = Batch::default();
            for part in chunk.data.parts(predicate) {
                chunk.read((predicate, part), &mut found);
                self.compare(&mut found, &mut replacements);
            }
            self.findings
                .chunk_replacements
                .extend((replacements.len() > 0).then_some((at, replacements)));
        }
    }

    fn search_segments(&mut self, part: TimeRange) -> Result<()> {
        let mut found = RowSet::new(&self.version.table);
        for (at, segment) in self.version.segments.iter().enumerate() {
            let index = &segment.data.index;
            let Some(time) = self.index.times_in(segment.time.intersect(part)) else { continue };
            let predicate = self.index.predicate(time, self.read_at());
            let mut blocks = predicate.pruner(self.version).blocks_of(&segment.data);
            if blocks.is_empty() {
                continue;
            }
            let lists = index.lists(&segment.data.file.path, &blocks)?;
            blocks.retain(|&at| {
                self.index.times_in(lists.block(at).bounds.time.intersect(time)).is_some()
            });
            let mut reader = Reader::open(index, &segment.data.file.path, blocks, &found)?;
            let mut replacements = Batch::default();
            while self.findings.kept_text <= self.most_text
                && reader.read(segment, &predicate, &mut found)?
            {
                self.compare(&mut found, &mut replacements);
            }
            self.findings
                .segment_replacements
                .extend((replacements.len() > 0).then_some((at, replacements)));
        }
        Ok(())
    }

    /// Holds stored rows against the write, clears them, and adds replacements for those that it replaces.
    fn compare(&mut self, found: &mut RowSet, replacements: &mut Batch) {
        let (findings, mut replaced) = (&mut self.findings, Vec::new());
        let may_keep = (0..found.values.len()).any(|value| self.rule.of(value) != Assignment::New);
        for run in found.runs() {
            // Both the run and its series' suspects are in order of time, and the last of a time wins.
            let suspects = self.index.of_series(found.series[run.start]);
            let mut at = suspects.partition_point(|&(time, _)| time < found.times[run.start]);
            let (series, mut repeated) = (found.series[run.start], None);
            for (old, &time) in run.clone().zip(&found.times[run]) {
                at += suspects[at..].iter().take_while(|suspect| suspect.0 <= time).count();
                let Some(&(_, new)) = suspects[..at].last().filter(|last| last.0 == time) else {
                    continue;
                };
                let (new, stored) = (new as usize, (&*found, old));
                // Even if the row does not change, since an earlier part of the write may change it first.
                if self.most_text < usize::MAX {
                    findings.kept_text += self.rows.kept_text(new, stored, self.rule);
                }
                if let OnConflict::DeleteAsRead(_) = self.rule {
                    replaced.push(old);
                } else if !self.rows.changes(new, stored, self.rule) {
                    findings.dropped[new] = true;
                    repeated.get_or_insert(TimeRange { first: time, last: time }).last = time;
                } else if self.stamp == Visibility::NEVER {
                    if self.rows.overwrites(new, stored, self.rule) {
                        let of_key = suspects[..at].iter().rev().take_while(|it| it.0 == time);
                        findings.overwriting.extend(of_key.map(|it| it.1));
                    }
                } else if findings.kept_text <= self.most_text {
                    if may_keep {
                        self.rows.keep_of_stored(new, stored, self.rule);
                    }
                    if let Some(all) = &mut findings.replaced {
                        all.push((new, Edit::cells(found, old)));
                    }
                    replaced.push(old);
                }
            }
            let writes = self.stamp != Visibility::NEVER && *self.rule != OnConflict::Nothing;
            if let Some(time) = repeated.filter(|_| writes) {
                findings.repeats.push((self.version.dictionary.read().hash(series) as u64, time));
            }
        }
        findings.removed.0 += replaced.len() as u64;
        findings.removed.1 += found.digest_of(&replaced, &self.version.dictionary);
        replacements.add_rows(found, &replaced, self.stamp);
        found.clear();
    }
}
