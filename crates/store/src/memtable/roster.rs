//! The series that a source sends together, as a matrix that its [frames](super::Frame) share.
//!
//! A *line* has series that share their times: the sensors of one machine. A *column* has those with one value of
//! the last tag: one sensor of all the machines. A series' *slot* is `column * lines + line`, so a column lies
//! together, and that is what most panels read. Series that make no such matrix are one column.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use trefoil_kernels::bitset::BitSet;

use super::stretches::{Stretch, add_stretches, are_all_wanted, for_each_member};
use crate::series::{Selection, Series};

/// In a slot that has no series.
pub const VACANT: u32 = u32::MAX;
/// A slot is numbered in 16 bits.
pub const MAX_SLOTS: usize = 1 << 16;

pub struct Roster {
    /// No other roster of this process has had the same.
    pub id: u64,
    pub lines: usize,
    /// That of each slot. No series has two.
    pub series: Box<[u32]>,
    /// The code of each tag that is the same in all of them.
    pub(super) shared_codes: Arc<[Option<u32>]>,
    /// The series in ascending order, where each stretch begins among them, and the slot of each.
    stretches: Box<[Stretch]>,
    starts: Box<[u16]>,
    slots: Box<[u16]>,
}

impl Roster {
    /// Of so many lines and slots. `members` are at least one series, each with its slot, in ascending order.
    pub fn new((lines, slots): (usize, usize), members: &[(u32, u16)], all: &Series) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let mut series = vec![VACANT; slots];
        members.iter().for_each(|&(id, slot)| series[usize::from(slot)] = id);
        let (ids, slots): (Vec<u32>, Vec<u16>) = members.iter().copied().unzip();
        let mut stretches = Vec::new();
        add_stretches(&ids, &mut stretches);
        let start =
            |next: &mut u32, &(_, len): &Stretch| Some(std::mem::replace(next, *next + len) as u16);
        Self {
            id: NEXT_ID.fetch_add(1, Relaxed),
            lines,
            series: series.into(),
            shared_codes: all.shared_codes(&ids).into(),
            starts: stretches.iter().scan(0, start).collect(),
            stretches: stretches.into(),
            slots: slots.into(),
        }
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.series) + size_of_val(&*self.slots) + 10 * self.stretches.len()
    }

    /// Whether each series of another has the same slot and line in this one.
    pub fn extends(&self, other: &Self) -> bool {
        let mut slots = self.series.iter().zip(&other.series);
        (self.lines, self.series.len()) == (other.lines, other.series.len())
            && slots.all(|(&own, &its)| its == own || its == VACANT)
    }

    /// How many series it has.
    pub fn members(&self) -> usize {
        self.slots.len()
    }

    /// The least and the greatest of its series.
    pub fn ends(&self) -> [u32; 2] {
        let (first, len) = self.stretches[self.stretches.len() - 1];
        [self.stretches[0].0, first + len - 1]
    }

    /// The slots of the series that are wanted, or nothing if all are.
    pub fn select(&self, wanted: Option<&Selection>) -> Option<BitSet> {
        let wanted = wanted.filter(|wanted| !are_all_wanted(&self.stretches, wanted))?;
        let mut words = vec![0; self.series.len().div_ceil(64)];
        for_each_member(0, &self.stretches, Some(wanted), |at, _| {
            let slot = usize::from(self.slots[at]);
            words[slot / 64] |= 1 << (slot % 64);
        });
        Some(BitSet::of_words(words))
    }

    /// The slot of a series, if it has one.
    #[inline]
    pub fn slot_of(&self, id: u32) -> Option<u32> {
        let at = self.stretches.partition_point(|&(first, _)| first <= id).checked_sub(1)?;
        let (first, len) = self.stretches[at];
        let place = usize::from(self.starts[at]) + (id - first) as usize;
        (id - first < len).then(|| self.slots[place].into())
    }

    /// Appends the line of each of some ascending slots, as `of_line` has it.
    #[inline]
    pub fn by_line<T>(&self, slots: &[u32], of_line: impl Fn(usize) -> T, out: &mut Vec<T>) {
        let mut column = 0..0;
        out.extend(slots.iter().map(|&slot| {
            if slot as usize >= column.end {
                let start = slot as usize - slot as usize % self.lines;
                column = start..start + self.lines;
            }
            of_line(slot as usize - column.start)
        }));
    }
}
