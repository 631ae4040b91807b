//! The keys of rows that fill most of a [roster](super::Roster): one reading of each series of a source.

use std::sync::Arc;

use trefoil_kernels::bitset::BitSet;
use trefoil_model::{ErrorKind, Result, Stamp, TimeRange};

use super::Roster;
use crate::predicate::Predicate;
use crate::replacements::Replacements;
use crate::rowset::{RowSet, range_of};
use crate::value_column::ValueColumn;

pub struct Frame {
    pub roster: Arc<Roster>,
    /// When its rows were written.
    pub stamp: Stamp,
    pub times: Times,
    /// The slots that have a row.
    pub present: BitSet,
    /// How many of those each line has.
    pub rows_of_lines: Box<[u32]>,
}

/// The time of each line's rows. A line without any has that of some other.
pub enum Times {
    Same(i64),
    OfLines(Box<[i64]>),
}

impl Times {
    pub fn new(of_lines: Vec<i64>) -> Self {
        match of_lines.iter().all(|&time| time == of_lines[0]) {
            true => Self::Same(of_lines[0]),
            false => Self::OfLines(of_lines.into()),
        }
    }

    #[inline]
    pub fn of(&self, line: usize) -> i64 {
        match self {
            Self::Same(time) => *time,
            Self::OfLines(times) => times[line],
        }
    }

    pub fn all(&self) -> &[i64] {
        match self {
            Self::Same(time) => std::slice::from_ref(time),
            Self::OfLines(times) => times,
        }
    }

    pub fn range(&self) -> TimeRange {
        range_of(self.all().iter().copied())
    }
}

impl Frame {
    pub fn bytes(&self) -> usize {
        self.roster.series.len() / 8 + size_of_val(self.times.all()) + 4 * self.roster.lines
    }

    #[inline]
    pub fn time_of(&self, slot: u32) -> i64 {
        self.times.of(slot as usize % self.roster.lines)
    }

    /// The number, the time and the count of rows of each line that has some in `time`.
    pub fn lines_in(&self, time: TimeRange) -> impl Iterator<Item = (usize, i64, u32)> {
        let all = self.rows_of_lines.iter().enumerate();
        let all = all.map(|(line, &rows)| (line, self.times.of(line), rows));
        all.filter(move |&(_, own, rows)| rows > 0 && time.contains(own))
    }

    /// The slots, ascending, of the rows that are in `time`, and among those `wanted` if that says anything.
    pub fn slots(&self, wanted: Option<&BitSet>, time: TimeRange) -> Vec<u32> {
        let mut slots = Vec::new();
        wanted.unwrap_or(&self.present).append_common(&self.present, &mut slots);
        if !self.times.all().iter().all(|&own| time.contains(own)) {
            let mut are_in = Vec::new();
            self.roster.by_line(&slots, |line| time.contains(self.times.of(line)), &mut are_in);
            let mut are_in = are_in.into_iter();
            slots.retain(|_| are_in.next() == Some(true));
        }
        slots
    }

    /// Appends the rows in these ascending slots, without their visibilities.
    pub fn copy(&self, slots: &[u32], values: &[ValueColumn], out: &mut RowSet) {
        out.series.extend(slots.iter().map(|&slot| self.roster.series[slot as usize]));
        match &self.times {
            Times::Same(time) => out.times.resize(out.len(), *time),
            Times::OfLines(times) => self.roster.by_line(slots, |line| times[line], &mut out.times),
        }
        out.extend_values(values, slots);
    }

    /// The slots, ascending, of the rows that a predicate would pass if they had not been replaced or deleted by
    /// its stamp, each with the stamp of that.
    pub fn ended(&self, marks: &Replacements, predicate: &Predicate) -> Result<Vec<(u32, Stamp)>> {
        let mut ended = Vec::new();
        for replacement in marks.hiding(predicate) {
            let has_it =
                |&slot: &u32| self.present.contains(slot) && self.time_of(slot) == replacement.time;
            let slot = self.roster.slot_of(replacement.series).filter(has_it);
            let slot = slot.ok_or_else(|| ErrorKind::Corrupt.error("a replacement fits no row"))?;
            ended.push((slot, replacement.until));
        }
        for tombstone in marks.tombstones.as_of(predicate.stamp) {
            let wanted = self.roster.select(predicate.series.as_ref());
            let slots = self.slots(wanted.as_ref(), predicate.time.intersect(tombstone.time));
            let is_covered = |&slot: &u32| tombstone.has(self.roster.series[slot as usize]);
            ended.extend(slots.into_iter().filter(is_covered).map(|slot| (slot, tombstone.until)));
        }
        ended.sort_unstable();
        ended.dedup_by_key(|&mut (slot, _)| slot);
        Ok(ended)
    }
}
