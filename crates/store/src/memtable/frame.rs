//! The keys of rows that fill most of a [roster](super::Roster): one reading of each series of a source.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_kernels::bitset::BitSet;
use trefoil_kernels::lanes::{LANES, Row};
use trefoil_model::{ErrorKind, Result, Stamp, TimeRange};

use super::Roster;
use crate::predicate::Predicate;
use crate::replacements::Replacements;
use crate::rowset::{RowSet, range_of};
use crate::value_column::ValueColumn;

pub struct Frame {
    pub roster: Arc<Roster>,
    pub tick: Tick,
    /// The slots that have a row.
    pub present: BitSet,
}

/// When a frame's rows were read and written. A frame keeps this when it is packed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tick {
    pub stamp: Stamp,
    pub times: Times,
    /// The least range that has those.
    pub time: TimeRange,
    /// How many rows each line has.
    pub rows_of_lines: Box<[u32]>,
}

/// The time of each line's rows. A line without any has that of some other.
#[derive(Clone, Serialize, Deserialize)]
pub enum Times {
    Same(i64),
    OfLines(Box<[i64]>),
}

impl Times {
    #[inline]
    pub fn of(&self, line: usize) -> i64 {
        match self {
            Self::Same(time) => *time,
            Self::OfLines(times) => times[line],
        }
    }

    /// Those of the slots from one on, in a roster of so many lines.
    #[inline]
    pub fn of_slots(&self, first: u32, lines: u32, out: &mut Row) {
        let Self::OfLines(times) = self else { return out.0 = [self.of(0) as u64; LANES] };
        let later = &times[(first % lines) as usize..];
        match later.first_chunk::<LANES>() {
            Some(own) => out.0 = own.map(i64::cast_unsigned),
            None => {
                let all = later.iter().chain(times.iter().cycle());
                out.0.iter_mut().zip(all).for_each(|(own, &time)| *own = time as u64);
            }
        }
    }

    pub fn all(&self) -> &[i64] {
        match self {
            Self::Same(time) => std::slice::from_ref(time),
            Self::OfLines(times) => times,
        }
    }
}

impl Tick {
    pub fn new(stamp: Stamp, of_lines: Vec<i64>, rows_of_lines: Box<[u32]>) -> Self {
        let time = range_of(of_lines.iter().copied());
        let times = match time.first == time.last {
            true => Times::Same(time.first),
            false => Times::OfLines(of_lines.into()),
        };
        Self { stamp, times, time, rows_of_lines }
    }

    /// Whether it fits a roster of so many lines, as it does unless it is damaged.
    pub fn is_sound(&self, lines: usize) -> bool {
        self.rows_of_lines.len() == lines
            && (matches!(self.times, Times::Same(_)) || self.times.all().len() == lines)
            && self.time == range_of(self.times.all().iter().copied())
    }

    pub fn bytes(&self) -> usize {
        size_of_val(self.times.all()) + size_of_val(&*self.rows_of_lines)
    }

    pub fn rows(&self) -> usize {
        self.rows_of_lines.iter().map(|&rows| rows as usize).sum()
    }

    /// The time of a line's rows, if it has any.
    #[inline]
    pub fn of_line(&self, line: usize) -> Option<i64> {
        (self.rows_of_lines[line] > 0).then(|| self.times.of(line))
    }

    /// The number, the time and the count of rows of each line that has some in `time`.
    pub fn lines_in(&self, time: TimeRange) -> impl Iterator<Item = (usize, i64, u32)> {
        let all = self.rows_of_lines.iter().enumerate();
        let all = all.map(|(line, &rows)| (line, self.times.of(line), rows));
        all.filter(move |&(_, own, rows)| rows > 0 && time.contains(own))
    }
}

impl Frame {
    pub fn bytes(&self) -> usize {
        self.roster.series.len() / 8 + self.tick.bytes()
    }

    #[inline]
    pub fn time_of(&self, slot: u32) -> i64 {
        self.tick.times.of(slot as usize % self.roster.lines)
    }

    /// A bit for each of the slots of a strip that has a row.
    #[inline]
    pub fn mask_of(&self, slots: Range<usize>) -> u16 {
        self.present.window(slots.start as u32) as u16 & u16::MAX >> (LANES - slots.len())
    }

    /// The slots, ascending, of the rows that are in `time`, and among those `wanted` if that says anything.
    pub fn slots(&self, wanted: Option<&BitSet>, time: TimeRange) -> Vec<u32> {
        let mut slots = Vec::new();
        wanted.unwrap_or(&self.present).append_common(&self.present, &mut slots);
        if time.intersect(self.tick.time) != self.tick.time {
            let mut are_in = Vec::new();
            self.roster.by_line(
                &slots,
                |line| time.contains(self.tick.times.of(line)),
                &mut are_in,
            );
            let mut are_in = are_in.into_iter();
            slots.retain(|_| are_in.next() == Some(true));
        }
        slots
    }

    /// Appends the rows in these ascending slots, without their visibilities.
    pub fn copy(&self, slots: &[u32], values: &[ValueColumn], out: &mut RowSet) {
        out.series.extend(slots.iter().map(|&slot| self.roster.series[slot as usize]));
        match &self.tick.times {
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
