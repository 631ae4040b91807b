//! Where a replica's latest writes fell, so that an earlier answer can be told to be still true.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use trefoil_model::{ColumnType, Result, Stamp, Table, Tag, TimeRange};
use trefoil_resources::accounts::TOUCHES;
use trefoil_resources::{Account, Charge};

use crate::View;
use crate::memtable::Chunk;
use crate::rowset::{RowSet, range_of};
use crate::series::Selection;

/// The touches that are remembered: some minutes of a busy partition.
const REMEMBERED: usize = 8192;
/// So many bytes of them are part of what every replica keeps. More are charged to [`TOUCHES`], in steps of this size.
const UNCHARGED_BYTES: usize = 16 << 10;
/// A write is described by at most so many touches.
const TOUCHES_PER_WRITE: usize = 32;
/// One to an ordinary table may be described by so many, each of series that are so near one another.
const MAX_RUNS: usize = 256;
const NEAR_SERIES: u32 = 4;
/// Wider rows are not remembered.
const MAX_EDITED_VALUES: usize = 8;
/// Rows whose times are within so many microseconds of a touch join it.
const NEAR: u64 = 2_000_000;

/// A box around some rows of a write. The rows that they replace have the same keys, so it is around
/// those too.
#[derive(Clone)]
pub struct Touch {
    /// That of the write, once it has been [recorded](Changes::record).
    pub stamp: Stamp,
    pub time: TimeRange,
    /// The least and the greatest.
    pub series: [u32; 2],
    /// If the box has just one key, this may say what became of its row.
    pub edit: Option<Arc<Edit>>,
    /// How many rows it has, if they are all in frames, replace none, and are all that the write has in its time.
    pub new_rows: Option<NonZeroU32>,
}

/// A row's values, by their positions among the table's. Any that are left out are null.
pub type Cells = Box<[Option<u64>]>;

/// What a key held before a write, if anything, and after it.
#[derive(Clone)]
pub struct Edit {
    pub old: Option<Cells>,
    pub new: Cells,
}

impl Edit {
    /// Whether a write of so many rows is described row by row.
    pub fn suits(table: &Table, rows: usize) -> bool {
        let is_text = |&column: &usize| table.columns[column].ty == ColumnType::Text;
        rows <= TOUCHES_PER_WRITE
            && table.values.len() <= MAX_EDITED_VALUES
            && !table.values.iter().any(is_text)
    }

    pub fn cells(rows: &RowSet, row: usize) -> Cells {
        let mut cells = vec![None; rows.values.iter().map(|it| it.value + 1).max().unwrap_or(0)];
        rows.values.iter().for_each(|column| cells[column.value] = column.number(row));
        cells.into()
    }
}

impl Touch {
    fn around(time: TimeRange, series: [u32; 2]) -> Self {
        Self { stamp: Stamp::default(), time, series, edit: None, new_rows: None }
    }

    /// About its memory.
    fn bytes(&self) -> usize {
        let of_edit = |it: &Arc<Edit>| {
            2 * size_of::<Edit>() + size_of_val(&*it.new) + it.old.as_deref().map_or(0, size_of_val)
        };
        size_of::<Self>() + self.edit.as_ref().map_or(0, of_edit)
    }

    /// Whether the two boxes may have a key in common.
    pub fn meets(&self, other: &Self) -> bool {
        self.time.overlaps(other.time)
            && self.series[0] <= other.series[1]
            && other.series[0] <= self.series[1]
    }

    fn widen(&mut self, other: Self) {
        self.new_rows = self.new_rows.zip(other.new_rows).and_then(|(a, b)| a.checked_add(b.get()));
        self.time = range_of([self.time.first, self.time.last, other.time.first, other.time.last]);
        self.series = [self.series[0].min(other.series[0]), self.series[1].max(other.series[1])];
    }
}

/// Boxes around all the rows that one write adds.
#[derive(Clone, Default)]
pub struct Touches(Vec<Touch>);

impl Touches {
    /// Adds a box around some time, and the series from one to another.
    pub fn add_box(&mut self, time: TimeRange, series: [u32; 2]) {
        self.0.push(Touch::around(time, series));
    }

    /// These and some others, each as it is.
    pub fn with(mut self, others: Self) -> Self {
        self.0.extend(others.0);
        self
    }

    /// Describes each of a write's rows that is not `dropped`, given what some of them replace.
    pub fn of_edits(rows: &RowSet, dropped: &[bool], mut replaced: Vec<(usize, Cells)>) -> Self {
        let touch = |row: usize| {
            let old = replaced.extract_if(.., |it| it.0 == row).next().map(|(_, cells)| cells);
            let edit = Some(Arc::new(Edit { old, new: Edit::cells(rows, row) }));
            Touch { edit, ..Touch::around(range_of([rows.times[row]]), [rows.series[row]; 2]) }
        };
        Self((0..rows.len()).filter(|&row| !dropped[row]).map(touch).collect())
    }

    /// A box for each run of series in a write to an ordinary table, if those are few. Its rows may be any of the table's.
    pub fn of_keys(table: &Table, rows: &RowSet) -> Option<Self> {
        (table.hides(table.time) && rows.len() <= REMEMBERED).then_some(())?;
        let (time, mut series) = (range_of(rows.times.iter().copied()), rows.series.clone());
        series.sort_unstable();
        let runs = series.chunk_by(|own, next| next - own <= NEAR_SERIES);
        let touch = |run: &[u32]| Touch::around(time, [run[0], run[run.len() - 1]]);
        Some(Self(runs.map(touch).collect())).filter(|it| it.0.len() <= MAX_RUNS)
    }

    /// Times that lie apart get boxes of their own while there are few, so that a correction which comes
    /// with fresh rows does not seem to touch all that lies between them. Fresh rows share a box even
    /// if each machine has its own clock.
    pub fn add(&mut self, chunk: &Chunk) {
        let new_rows = chunk.frame().and_then(|_| NonZeroU32::new(chunk.len().try_into().ok()?));
        chunk.for_each_box(|time, series| {
            let distance = |it: &Touch| {
                let nearest = time.first.clamp(it.time.first, it.time.last);
                nearest.abs_diff(nearest.clamp(time.first, time.last))
            };
            let (touch, is_full) = (
                Touch { new_rows, ..Touch::around(time, series) },
                self.0.len() == TOUCHES_PER_WRITE,
            );
            match self.0.iter_mut().min_by_key(|it| distance(it)) {
                Some(nearest) if is_full || distance(nearest) <= NEAR => nearest.widen(touch),
                _ => self.0.push(touch),
            }
        });
    }

    /// Leaves [`Touch::new_rows`] only to the boxes that are alone in their time, given the times in which the write
    /// has `replaced` rows.
    pub fn settle(&mut self, replaced: &[TimeRange]) {
        for at in 0..self.0.len() {
            let Touch { time, new_rows: Some(_), .. } = self.0[at] else { continue };
            let others = self.0.iter().enumerate().filter(|it| it.0 != at).map(|it| &it.1.time);
            if others.chain(replaced).any(|other| other.overlaps(time)) {
                self.0[at].new_rows = None;
            }
        }
    }
}

/// The recent touches of one replica, shared by its versions. A replica that is opened again or
/// copied starts afresh.
pub struct Changes {
    /// Differs from that of all others in this process.
    pub id: u64,
    recent: RwLock<Recent>,
}

#[derive(Default)]
struct Recent {
    /// Every write stamped after this is here. None until there has been one.
    since: Option<Stamp>,
    touches: VecDeque<Touch>,
    /// The memory of those.
    bytes: usize,
    charge: Option<Charge>,
}

impl Recent {
    fn forget_oldest(&mut self) {
        if let Some(oldest) = self.touches.pop_front() {
            (self.since, self.bytes) = (Some(oldest.stamp), self.bytes - oldest.bytes());
        }
    }

    /// Takes room for its touches, up to an equal part of an account, and forgets those that have none.
    fn fit_into(&mut self, account: &Arc<Account>) {
        let charge = self.charge.get_or_insert_with(|| account.open());
        let most = account.equal_part() / UNCHARGED_BYTES * UNCHARGED_BYTES;
        match charge.bytes() > most {
            true => charge.set(most),
            false => {
                _ = charge.try_raise_to(most.min(self.bytes / UNCHARGED_BYTES * UNCHARGED_BYTES))
            }
        }
        let room = UNCHARGED_BYTES + charge.bytes();
        while self.bytes > room {
            self.forget_oldest();
        }
        if self.touches.capacity() > 4 * self.touches.len() {
            self.touches.shrink_to(2 * self.touches.len());
        }
    }
}

impl Default for Changes {
    fn default() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), recent: RwLock::default() }
    }
}

impl Changes {
    /// Notes the write that follows the one stamped `previous`, before any view has it.
    pub fn record(&self, previous: Stamp, stamp: Stamp, touches: Touches) {
        let recent = &mut *self.recent.write();
        recent.since.get_or_insert(previous);
        for touch in touches.0 {
            if recent.touches.len() == REMEMBERED {
                recent.forget_oldest();
            }
            recent.bytes += touch.bytes();
            recent.touches.push_back(Touch { stamp, ..touch });
        }
        if recent.bytes > UNCHARGED_BYTES {
            recent.fit_into(&TOUCHES);
        }
    }

    /// Lets go of the touches. Answers from before the last of them will be worked out again.
    pub fn forget(&self) {
        let recent = &mut *self.recent.write();
        recent.since = recent.touches.back().map(|it| it.stamp).or(recent.since);
        (recent.touches, recent.bytes, recent.charge) = Default::default();
    }

    /// Boxes outside which these series have the same rows in `time` at both stamps, if that is known. Neither
    /// stamp is beyond the last write that was applied.
    pub fn between(
        &self,
        [a, b]: [Stamp; 2],
        time: TimeRange,
        series: Option<&Selection>,
    ) -> Option<Vec<Touch>> {
        let mut ours = Vec::new();
        let is_ours = |&&Touch { time: own, series: [first, last], .. }: &&Touch| {
            let has = |it: &Selection| {
                if first == last { it.contains(first) } else { it.any_in([first, last]) }
            };
            own.overlaps(time) && series.is_none_or(has)
        };
        let is_known =
            self.visit([a.min(b), a.max(b)], |it| ours.extend(Some(it).filter(is_ours).cloned()));
        is_known.then_some(ours)
    }

    /// Gives `visit` the touches of all series after one stamp and up to another, and says whether they are known.
    pub fn visit(&self, [earlier, later]: [Stamp; 2], visit: impl FnMut(&Touch)) -> bool {
        if earlier >= later {
            return true;
        }
        let recent = self.recent.read();
        if recent.since.is_none_or(|since| earlier < since) {
            return false;
        }
        // They are mostly the last few, and each step of a search through all would miss the processor's cache.
        let later_ones = recent.touches.iter().rev().take_while(|it| it.stamp > earlier).count();
        let touches = recent.touches.range(recent.touches.len() - later_ones..);
        touches.take_while(|it| it.stamp <= later).for_each(visit);
        true
    }
}

impl View {
    /// Some values of the tag in a `column`, outside which it has the same rows at two stamps. There are none if that is not known,
    /// or they would be of more than the `most` series. It must have every write up to both stamps.
    pub fn touched_keys(
        &self,
        column: usize,
        stamps: [Stamp; 2],
        most: usize,
    ) -> Result<Option<Vec<Tag>>> {
        let stamps = stamps.map(|it| it.min(self.0.applied.stamp));
        let touches = self.0.changes.between(stamps, TimeRange::default(), None);
        let tag = self.0.table.tags.iter().position(|&it| it == column);
        let Some((touches, tag)) = touches.zip(tag) else {
            return Ok(None);
        };
        let version = self.0.awake()?;
        let series = version.dictionary.read();
        let ids = |&Touch { series: [first, last], .. }: &Touch| {
            first..last.saturating_add(1).min(series.len() as u32)
        };
        if touches.iter().map(|it| ids(it).len()).sum::<usize>() > most {
            return Ok(None);
        }
        let mut keys = Vec::from_iter(touches.iter().flat_map(ids).map(|id| series.value(id, tag)));
        keys.sort_unstable();
        keys.dedup();
        Ok(Some(keys.into_iter().cloned().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_remember_equal_parts_of_one_account_and_say_what_they_have_forgotten() {
        let (account, mut all) = (Account::new(1 << 20), Vec::<Recent>::new());
        let edit = Arc::new(Edit { old: None, new: vec![None; 8].into() });
        for stamp in (1..20_000).map(Stamp) {
            all.resize_with(1 + stamp.0 as usize / 4000, Recent::default);
            for recent in &mut all {
                let around = Touch::around(TimeRange::default(), [0, 0]);
                let touch = Touch { stamp, edit: Some(edit.clone()), ..around };
                recent.bytes += touch.bytes();
                recent.touches.push_back(touch);
                recent.fit_into(&account);
            }
            let held: usize = all.iter().map(|it| it.bytes.saturating_sub(UNCHARGED_BYTES)).sum();
            assert!(held <= account.used() && account.used() <= account.limit());
        }
        for recent in &all {
            assert!(recent.bytes > account.limit() / all.len() * 9 / 10);
            assert_eq!(recent.since, Some(Stamp(recent.touches[0].stamp.0 - 1)));
        }
    }
}
