//! Applying a write: finding out which rows are new, which replace others, and which are repeats.
//!
//! A row that is later than all others of its series is new, and that settles nearly every row, mostly a whole
//! machine's at once. The rest are *suspects*, and are [looked up](super::lookup).
//!
//! A short row may change one that has any amount of text, all of which is then copied. So a write is refused
//! if one of its parts would keep over [`MAX_KEPT_TEXT_BYTES`]. That depends on the log alone. So does whether
//! its [rounded](trefoil_model::Rounded) rows collide with stored ones, and whether those are as it
//! [expects](Expectation).

use std::cell::OnceCell;
use std::sync::Arc;

use trefoil_exact::Digest;
use trefoil_model::{
    Collisions, ColumnType, EncodedRows, ErrorKind, Expectation, MAX_KEPT_TEXT_BYTES, OnConflict,
    Result, Rows, Stamp, Table, WriteId, is_all_null,
};

use super::lookup::{Findings, look_up};
use super::slices::SLICE_TEXT_BYTES;
use super::writers::{Verdict, Writers};
use crate::View;
use crate::changes::Touches;
use crate::memtable::{Chunk, Seating, for_each_series};
use crate::replacements::WithReplacements;
use crate::rowset::{RowSet, Visibility, range_of, runs};
use crate::value_column::ValueColumn;
use crate::version::Version;

/// Joining copies both chunks, so those with more text than this are not small.
const MAX_JOINED_TEXT: usize = 1 << 20;

/// The rows of one statement that fall in one partition, or a [part](crate::Replica::apply_part) of them.
#[derive(Clone, Debug)]
pub struct Write {
    /// The same in every retry, so that only the first copy counts.
    pub id: WriteId,
    /// Above the stamp of every earlier write of the log.
    pub stamp: Stamp,
    /// The rows.
    pub rows: Rows,
}

/// Rows that are applied at one stamp: a [`Write`], or a part of a transaction.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    /// A transaction's part has none, since its stamp alone tells whether it has been applied.
    pub id: Option<WriteId>,
    pub stamp: Stamp,
    pub rows: &'a Rows,
}

impl Write {
    pub(crate) fn step(&self) -> Step<'_> {
        Step { id: Some(self.id), stamp: self.stamp, rows: &self.rows }
    }
}

/// The hashes of the new series that [`View::growth_of_series`] has counted.
pub type CountedSeries = foldhash::HashSet<u64>;

/// What only applying needs to know.
pub struct Applier {
    pub writers: Writers,
    /// How many chunks at the start of the memtable are being flushed, and must stay as they are.
    pub frozen: usize,
    pub(super) seating: Seating,
    /// Whether it knows nothing of each series, and so looks every row up and lists it.
    is_unseated: bool,
}

/// What a write does to a replica.
#[derive(Clone, Default)]
pub struct Change {
    pub(super) found: Findings,
    pub(super) chunks: Vec<WithReplacements<Chunk>>,
    /// Whether the first of `chunks` takes the place of the memtable's last.
    joined: bool,
    added: (u64, Digest),
    touches: Touches,
    /// Whether it was logged without its rows, since all were there already.
    is_emptied: bool,
    /// What its gateway may ask about.
    pub verdict: Option<Verdict>,
    /// The rows of a part, if they keep so much text that they must be applied in [slices](super::slices).
    /// Only the verdict has then been worked out.
    pub oversize: Option<Rows>,
}

impl Applier {
    /// For a replica that is empty or dormant.
    pub fn new(writers: Writers) -> Self {
        Self { writers, frozen: 0, seating: Seating::default(), is_unseated: false }
    }

    /// For a branch. It leaves that version's chunks as they are, and takes no memory for each series until it is
    /// [seated](Self::seat_all).
    pub fn for_branch(version: &Version) -> Self {
        Self { frozen: version.memtable.len(), is_unseated: true, ..Self::new(Writers::default()) }
    }

    pub fn is_unseated(&self) -> bool {
        self.is_unseated
    }

    /// Makes a branch's ready for many rows, given that none of its `series` has a row after `last_time`.
    pub fn seat_all(&mut self, series: usize, last_time: i64) {
        (self.seating, self.is_unseated) = (Seating::new(vec![last_time; series]), false);
    }

    /// Notes that there are so many series now, and that the new ones have no rows.
    pub fn note_series(&mut self, series: usize) {
        self.seating.note(std::iter::empty(), series);
    }

    /// Notes rows that it has not applied itself, given the last time of each of their series.
    pub fn note_last_times(&mut self, last_times: &[i64]) {
        self.seating.note((0..).zip(last_times.iter().copied()), last_times.len());
    }

    /// About the memory of what it knows of each series.
    pub fn bytes(&self) -> usize {
        self.seating.bytes()
    }

    /// Lets go of what it knows of each series.
    pub fn doze(&mut self) {
        self.seating = Seating::default();
    }

    /// Gives a version a later definition of its table.
    pub fn widen(&mut self, version: &mut Version, table: Table) {
        if version.widen(table) && !version.dictionary.is_empty() {
            self.wake(version);
        }
    }

    /// Makes ready for a write, knowing nothing but the version, as when a replica was dormant.
    pub fn wake(&mut self, version: &Version) {
        // The last time of each series is not saved. Any later time is as safe, and costs only
        // some lookups until the series has passed it. But one clock may be an hour ahead, so a
        // segment that reaches into the future speaks only for its own series, if they can be read.
        let (mut last_times, mut of_all) = (vec![i64::MIN; version.dictionary.len()], i64::MIN);
        for segment in version.segments.iter() {
            let last = segment.data.index.time.last;
            let raise = |id: u32| last_times[id as usize] = last_times[id as usize].max(last);
            if last <= version.time_of(version.flushed.stamp)
                || segment.data.for_each_series(raise).is_err()
            {
                of_all = of_all.max(last);
            }
        }
        for chunk in &version.memtable {
            let raise = |last: &mut i64| *last = chunk.time.last.max(*last);
            for_each_series(&[chunk], chunk.time, |ids| last_times[ids].iter_mut().for_each(raise));
        }
        last_times.iter_mut().for_each(|last| *last = of_all.max(*last));
        (self.seating, self.is_unseated) = (Seating::new(last_times), false);
    }

    /// Works out what `write` changes. A failure leaves nothing to undo. Unless it `is_whole`, it is a part
    /// that [`Self::refusal_of_part`] or a transaction's guard has passed, and is not refused.
    pub fn resolve(
        &mut self,
        version: &Version,
        write: Step,
        is_whole: bool,
        block_rows: usize,
    ) -> Result<Change> {
        check_order(version.applied.stamp, write.stamp)?;
        check_shape(&version.table, write.rows)?;
        let mut change = Change::default();
        if write.id.is_some_and(|id| !self.writers.admit(id)) {
            return Ok(change);
        }
        change.is_emptied = write.id.is_some() && write.rows.is_empty();

        if is_whole && !self.meets_expectation(version, write.rows, write.stamp)? {
            return Ok(Change { verdict: Some(Verdict::Unexpected), ..change });
        }
        let (mut sent, others) = (write.rows, OnceCell::new());
        if (is_whole || sent.rounded.skips_collisions)
            && let Some((colliding, verdict)) = self.collisions(version, sent)?
        {
            change.verdict = Some(verdict);
            if !sent.rounded.skips_collisions {
                return Ok(change);
            }
            let rest = (0..sent.len() as u32).filter(|row| colliding.binary_search(row).is_err());
            sent = others.get_or_init(|| sent.select(rest.collect()));
        }

        let rest = self.frame_bursts(version, sent, write.stamp).map(|(frames, others)| {
            change.add(frames);
            sent.select(others)
        });
        let rest = Step { rows: rest.as_ref().unwrap_or(sent), ..write };
        self.resolve_rest(version, rest, is_whole, block_rows, change)
    }

    /// Completes a change that has a write's frames, given the `rest` of its rows.
    pub(super) fn resolve_rest(
        &mut self,
        version: &Version,
        rest: Step,
        is_whole: bool,
        block_rows: usize,
        mut change: Change,
    ) -> Result<Change> {
        if (change.chunks.is_empty() || !rest.rows.is_empty())
            && let Some(instead) =
                self.resolve_rows(version, rest, is_whole, block_rows, &mut change)?
        {
            return Ok(instead);
        }
        if rest.rows.on_conflict == OnConflict::Nothing {
            change.verdict = Some(Verdict::Applied { added: change.added.0 });
        }
        self.join_small(version, &mut change, block_rows)?;
        Ok(change)
    }

    /// The frames of the rows that are later than all others of their lines, and the positions of the rest, if that
    /// can be worked out without finding each row's series.
    fn frame_bursts(
        &mut self,
        version: &Version,
        sent: &Rows,
        stamp: Stamp,
    ) -> Option<(Vec<Chunk>, Vec<u32>)> {
        let rule = &sent.on_conflict;
        let adds = matches!(
            rule,
            OnConflict::Replace | OnConflict::Update(_) | OnConflict::Nothing | OnConflict::Fail
        );
        let lacks_tags = sent.keys.tags.len() < version.table.tags.len();
        if !adds || lacks_tags || may_keep_text(&version.table, sent) {
            return None;
        }
        let last_wins = sent.values.iter().enumerate().all(|(value, array)| {
            is_all_null(array) || !rule.of(value).keeps(false, array.null_count() > 0)
        });
        let values = || cells_of(&version.table, sent);
        self.seating.frame_bursts((&sent.keys, values), last_wins, stamp, &version.dictionary)
    }

    /// Adds to a change what any rows do. Returns another change if the write is refused or oversize.
    fn resolve_rows(
        &mut self,
        version: &Version,
        write: Step,
        is_whole: bool,
        block_rows: usize,
        change: &mut Change,
    ) -> Result<Option<Change>> {
        let refused = || Some(Change { verdict: Some(Verdict::TooMuchText), ..Change::default() });
        let (sent, may_keep) = (write.rows, may_keep_text(&version.table, write.rows));
        let series = match (is_whole && may_keep).then(|| version.dictionary.find(sent)) {
            Some(Some(known)) => known,
            // A write that is refused must add no series.
            Some(None) if self.keeps_too_much_text(version, sent)? => return Ok(refused()),
            _ => version.dictionary.intern(sent),
        };
        let (mut rows, rule) = (row_set(&version.table, sent, series), &sent.on_conflict);

        let suspects = self.suspects(&rows, version.dictionary.len());
        let most_text = match (may_keep, is_whole) {
            (true, true) => MAX_KEPT_TEXT_BYTES,
            (true, false) => SLICE_TEXT_BYTES,
            (false, _) => usize::MAX,
        };
        change.found = look_up(version, (&mut rows, rule), &suspects, write.stamp, most_text)?;
        if change.found.kept_text > most_text {
            let oversize =
                |verdict| Change { verdict, oversize: Some(sent.clone()), ..Change::default() };
            return Ok(if is_whole { refused() } else { Some(oversize(change.verdict.take())) });
        }
        if let OnConflict::DeleteAsRead(_) = rule {
            let ids = rows.series.iter().fold([u32::MAX, 0], |[a, b], &id| [a.min(id), b.max(id)]);
            match Touches::of_keys(&version.table, &rows) {
                Some(keys) => change.touches = std::mem::take(&mut change.touches).with(keys),
                None => change.touches.add_box(range_of(rows.times.iter().copied()), ids),
            }
            return Ok(None);
        }
        let edits = change.found.replaced.take();
        let edits = edits.map(|old| Touches::of_edits(&rows, &change.found.dropped, old));
        let edits = edits.or_else(|| Touches::of_keys(&version.table, &rows));
        let edits = edits.map(|edits| change.touches.clone().with(edits));
        let dropped = std::mem::take(&mut change.found.dropped);
        self.seat((rows, &dropped), (version, write.stamp), block_rows, change);
        if let Some(edits) = edits {
            change.touches = edits;
        }
        Ok(None)
    }

    /// Adds chunks to a change, of the rows that are not `dropped`.
    pub(super) fn seat(
        &mut self,
        (rows, dropped): (RowSet, &[bool]),
        (version, stamp): (&Version, Stamp),
        block_rows: usize,
        change: &mut Change,
    ) {
        let rows = (without(rows, dropped), change.chunks.is_empty());
        if self.is_unseated {
            return change.add(Seating::lists(rows.0, stamp, &version.dictionary, block_rows));
        }
        change.add(self.seating.chunks(rows, stamp, &version.dictionary, block_rows));
    }

    /// Why a write that has this among its parts must change nothing, if so. Changes nothing itself.
    pub fn refusal_of_part(
        &self,
        version: &Version,
        rows: &Rows,
        stamp: Stamp,
    ) -> Result<Option<Verdict>> {
        check_shape(&version.table, rows)?;
        if !self.meets_expectation(version, rows, stamp)? {
            return Ok(Some(Verdict::Unexpected));
        }
        if !rows.rounded.skips_collisions
            && let Some((_, verdict)) = self.collisions(version, rows)?
        {
            return Ok(Some(verdict));
        }
        let keeps =
            may_keep_text(&version.table, rows) && self.keeps_too_much_text(version, rows)?;
        Ok(keeps.then_some(Verdict::TooMuchText))
    }

    fn meets_expectation(&self, version: &Version, rows: &Rows, stamp: Stamp) -> Result<bool> {
        let Some(expected) = rows.on_conflict.expectation() else { return Ok(true) };
        // A replica's own horizon is never later than this, but may differ from its peers'.
        if matches!(expected, Expectation::AsRead(read) if read < stamp.horizon()) {
            return Ok(false);
        }
        is_as_expected(version, rows, self.that_may_exist(version, rows).unzip(), expected)
    }

    /// Whether these rows would keep more text than one part may.
    fn keeps_too_much_text(&self, version: &Version, rows: &Rows) -> Result<bool> {
        let (picked, series) = self.that_may_exist(version, rows).unzip();
        let found = look_up_all(version, &rows.select(picked), series, MAX_KEPT_TEXT_BYTES)?;
        Ok(found.kept_text > MAX_KEPT_TEXT_BYTES)
    }

    /// The positions, ascending, of the rounded rows that would change a stored value, if there are any.
    fn collisions(&self, version: &Version, rows: &Rows) -> Result<Option<(Vec<u32>, Verdict)>> {
        if rows.rounded.is_empty() {
            return Ok(None);
        }
        let number = |&row: &u32| rows.rounded.numbers[row as usize];
        let (picked, series): (Vec<_>, _) =
            self.that_may_exist(version, rows).filter(|(row, _)| number(row) != 0).unzip();
        let found = look_up_all(version, &rows.select(picked.clone()), series, usize::MAX)?;
        let mut colliding = Vec::from_iter(found.overwriting.iter().map(|&at| picked[at as usize]));
        colliding.sort_unstable();
        let verdict = Verdict::Collided(Collisions::of(colliding.iter().map(number).collect()));
        Ok((!colliding.is_empty()).then_some((colliding, verdict)))
    }

    /// The position and the series of each row whose key may be stored.
    fn that_may_exist(&self, version: &Version, rows: &Rows) -> impl Iterator<Item = (u32, u32)> {
        let may_exist = |burst: usize, id: &u32| {
            self.is_unseated || self.seating.may_have(*id, rows.keys.times[burst])
        };
        let all = rows.keys.rows().zip(version.dictionary.find_each(rows));
        all.filter_map(move |((burst, row), id)| {
            Some((row as u32, id.filter(|id| may_exist(burst, id))?))
        })
    }

    /// The rows that are not the latest of their series so far.
    pub(super) fn suspects(&mut self, rows: &RowSet, series: usize) -> Vec<u32> {
        if self.is_unseated {
            return (0..rows.len() as u32).collect();
        }
        self.seating.note(rows.series.iter().copied().zip(rows.times.iter().copied()), series)
    }

    /// Joins a small list to the small list before it, so that a trickle makes few chunks.
    fn join_small(&self, version: &Version, change: &mut Change, block_rows: usize) -> Result<()> {
        if let ([chunk], [.., last]) = (&mut change.chunks[..], &version.memtable[self.frozen..])
            && last.data.home.is_none()
            && last.data.frame().or(chunk.data.frame()).is_none()
            && last.data.len() + chunk.data.len() <= block_rows / 4
            && last.data.text_bytes() + chunk.data.text_bytes() <= MAX_JOINED_TEXT
        {
            let mut last = last.clone();
            let at = version.memtable.len() - 1;
            let on_it = change.found.chunk_replacements.extract_if(.., |(marked, _)| *marked == at);
            on_it.for_each(|(_, replacements)| last.replacements.add(replacements));
            *chunk = WithReplacements::new(last.joined(chunk)?);
            change.joined = true;
        }
        Ok(())
    }
}

impl Change {
    pub(super) fn add(&mut self, chunks: Vec<Chunk>) {
        for chunk in chunks {
            self.touches.add(&chunk);
            self.added.0 += chunk.len() as u64;
            self.added.1 += chunk.digest;
            self.chunks.push(WithReplacements::new(chunk));
        }
    }

    /// About the memory of the replacements that it makes.
    pub fn replacement_bytes(&self) -> u64 {
        let all = self.found.chunk_replacements.iter().chain(&self.found.segment_replacements);
        all.map(|(_, batch)| batch.bytes()).sum()
    }

    /// Makes the change, in the version that it was worked out from.
    pub fn commit(mut self, version: &mut Version, stamp: Stamp) {
        let replacements =
            self.found.chunk_replacements.iter().chain(&self.found.segment_replacements);
        self.touches.settle(&Vec::from_iter(replacements.map(|(_, batch)| batch.time)));
        version.changes.record(version.applied.stamp, stamp, self.touches);
        let repeats = (!self.is_emptied).then_some(self.found.repeats);
        version.repeats.record(stamp, repeats);
        for (at, replacements) in self.found.chunk_replacements {
            version.memtable[at].replacements.add(replacements);
        }
        for (at, replacements) in self.found.segment_replacements {
            Arc::make_mut(&mut version.segments)[at].replacements.add(replacements);
        }
        if let Some(last) = version.memtable.pop_if(|_| self.joined) {
            version.buffer_bytes -= last.data.bytes();
        }
        version.buffer_bytes += self.chunks.iter().map(|chunk| chunk.data.bytes()).sum::<usize>();
        version.memtable.extend(self.chunks);

        let applied = &mut version.applied;
        applied.stamp = stamp;
        applied.rows = applied.rows + self.added.0 - self.found.removed.0;
        applied.digest += self.added.1;
        applied.digest -= self.found.removed.1;
    }
}

impl View {
    /// About how much more memory the replica's series would take with those of a write's parts. It stops
    /// counting once that is over `enough`, and leaves out the series whose hashes were `counted` before.
    pub fn growth_of_series(
        &self,
        parts: &[EncodedRows],
        enough: u64,
        counted: &mut CountedSeries,
    ) -> Result<u64> {
        let version = &self.0.awake()?;
        let mut bytes = 0;
        for part in parts {
            let rows = part.decode()?;
            check_shape(&version.table, &rows)?;
            bytes += version.dictionary.growth(&rows, counted);
            if bytes > enough {
                break;
            }
        }
        Ok(bytes)
    }

    /// The positions of the rows whose series the replica has.
    pub fn known_among(&self, rows: &Rows) -> Result<Vec<usize>> {
        let (picked, _) = of_known_series(&*self.0.awake()?, rows);
        Ok(picked.into_iter().map(|row| row as usize).collect())
    }

    /// The positions of the rows that have the key of a live row. No key may come twice.
    pub fn stored_among(&self, rows: &Rows) -> Result<impl Iterator<Item = usize> + use<>> {
        let version = &self.0.awake()?;
        let (picked, series) = of_known_series(version, rows);
        let known = Rows { on_conflict: OnConflict::Nothing, ..rows.select(picked.clone()) };
        let found = look_up_all(version, &known, series, usize::MAX);
        let dropped = found.inspect_err(|error| version.alarm.note(error))?.dropped;
        Ok(picked.into_iter().zip(dropped).filter(|it| it.1).map(|it| it.0 as usize))
    }

    /// The positions of the rows that would change a stored value.
    pub fn overwriting_among(&self, rows: &Rows) -> Result<impl Iterator<Item = usize> + use<>> {
        let version = &self.0.awake()?;
        let (picked, series) = of_known_series(version, rows);
        let mut known = rows.select(picked.clone());
        // A column that the replica has yet to hear of has no values.
        known.values.truncate(version.table.values.len());
        let found = look_up_all(version, &known, series, usize::MAX);
        let overwriting = found.inspect_err(|error| version.alarm.note(error))?.overwriting;
        Ok(overwriting.into_iter().map(move |at| picked[at as usize] as usize))
    }

    /// Whether writing `rows` now would change nothing. It takes as long as applying them would if
    /// so, and next to no time if their last is new.
    pub fn holds(&self, rows: &Rows) -> Result<bool> {
        let version = &self.0.awake()?;
        check_shape(&version.table, rows)?;
        if rows.on_conflict.expectation().is_some() {
            return Ok(false);
        }
        let holds = |rows: &Rows| {
            let Some(series) = version.dictionary.find(rows) else { return Ok(false) };
            look_up_all(version, rows, series, usize::MAX)
                .map(|found| !found.dropped.contains(&false))
        };
        let last = rows.slice(rows.len().saturating_sub(1)..rows.len());
        let outcome = holds(&last).and_then(|has_last| Ok(has_last && holds(rows)?));
        outcome.inspect_err(|error| version.alarm.note(error))
    }
}

/// The positions of the rows whose series the replica has, and those series.
pub(crate) fn of_known_series(version: &Version, rows: &Rows) -> (Vec<u32>, Vec<u32>) {
    let known = (0..).zip(version.dictionary.find_each(rows));
    known.filter_map(|(row, id)| Some((row, id?))).unzip()
}

/// Whether the stored rows with the keys of the `picked` ones are as expected.
fn is_as_expected(
    version: &Version,
    rows: &Rows,
    (picked, series): (Vec<u32>, Vec<u32>),
    expected: Expectation,
) -> Result<bool> {
    let mut keys = Rows::new(rows.select(picked).keys, Vec::new());
    let mut content_at = |stamp| {
        keys.on_conflict = OnConflict::DeleteAsRead(stamp);
        look_up_all(version, &keys, series.clone(), usize::MAX).map(|found| found.removed)
    };
    Ok(match expected {
        Expectation::Absent => content_at(Visibility::NEVER)?.0 == 0,
        Expectation::AsRead(read) => content_at(read)? == content_at(Visibility::NEVER)?,
    })
}

/// Looks up rows that are not going to be applied.
pub(super) fn look_up_all(
    version: &Version,
    rows: &Rows,
    series: Vec<u32>,
    most_text: usize,
) -> Result<Findings> {
    let (all, mut set) =
        (Vec::from_iter(0..rows.len() as u32), row_set(&version.table, rows, series));
    look_up(version, (&mut set, &rows.on_conflict), &all, Visibility::NEVER, most_text)
}

/// Whether a row that these change may keep a text, also in a column that was added after they were made.
fn may_keep_text(table: &Table, rows: &Rows) -> bool {
    let mut added = table.values[rows.values.len()..].iter();
    let has_added_text = added.any(|&column| table.columns[column].ty == ColumnType::Text);
    rows.may_keep_text()
        || (has_added_text
            && matches!(rows.on_conflict, OnConflict::Update(_) | OnConflict::UpdateAsRead(..)))
}

pub(super) fn row_set(table: &Table, rows: &Rows, series: Vec<u32>) -> RowSet {
    RowSet { series, times: rows.keys.times_of_rows(), ..RowSet::of(cells_of(table, rows)) }
}

fn cells_of(table: &Table, rows: &Rows) -> Vec<ValueColumn> {
    // A column that is all null gets no cells, except for the first, whose nulls count in a digest.
    let kept = rows.values.iter().enumerate().filter(|&(at, array)| at == 0 || !is_all_null(array));
    let cells = kept.map(|(value, array)| {
        let mut cells = ValueColumn::new(table, value);
        cells.extend_from_arrow(array);
        cells
    });
    cells.collect()
}

/// Leaves out the rows that are `dropped`, if that says anything.
fn without(rows: RowSet, dropped: &[bool]) -> RowSet {
    if !dropped.contains(&true) {
        return rows;
    }
    let mut kept = rows.emptied();
    runs(dropped)
        .filter(|run| !dropped[run.start])
        .for_each(|run| kept.extend_by_range(&rows, run));
    kept
}

/// Refuses a write that its node should never have logged, before it can do harm.
pub fn check_order(last: Stamp, stamp: Stamp) -> Result<()> {
    if stamp <= last || stamp == Visibility::NEVER {
        let message = format!("a write stamped {stamp} follows one stamped {last}");
        return Err(ErrorKind::Internal.error(message));
    }
    Ok(())
}

fn check_shape(table: &Table, rows: &Rows) -> Result<()> {
    let tags = table.tags.len() - table.added_tags..=table.tags.len();
    let tags_fit = tags.contains(&rows.keys.tags.len()) && rows.keys.is_sound();
    let values_fit = rows.values.len() <= table.values.len()
        && rows.values.iter().zip(&table.values).all(|(array, &column)| {
            array.len() == rows.len() && *array.data_type() == table.columns[column].ty.arrow()
        });
    if tags_fit && values_fit && [0, rows.len()].contains(&rows.rounded.numbers.len()) {
        return Ok(());
    }
    Err(ErrorKind::Internal.error(format!("a write does not fit table \"{}\"", table.name)))
}
