//! The series that a source sends together, as a matrix that its [frames](super::Frame) share.
//!
//! A *line* has series that share their times: the sensors of one machine. A *column* has those with one value of
//! the last tag: one sensor of all the machines. A series' *slot* is `column * lines + line`, so a column lies
//! together, and that is what most panels read. Series that make no such matrix are one column.
//!
//! The slots are cut into *strips* of at most 16, for vectors. A strip ends with its column, unless columns are short.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use trefoil_kernels::bitset::BitSet;
use trefoil_kernels::lanes::LANES;
use trefoil_kernels::prefetch::prefetch;

use super::stretches::{Stretch, add_stretches, are_all_wanted, for_each_member};
use crate::series::{Selection, Series, Tags};

/// In a slot that has no series.
pub const VACANT: u32 = u32::MAX;
/// A slot is numbered in 16 bits.
pub const MAX_SLOTS: usize = 1 << 16;
/// It is quicker to find the slots of up to so many series than to go through all.
const FEW: usize = 32;

pub struct Roster {
    /// No other roster of this process has had the same.
    pub id: u64,
    pub lines: usize,
    /// The slots after which a strip must end, the strips that those make, and all its strips.
    band: u32,
    strips_of_a_band: u32,
    strips: usize,
    /// For each strip, the lanes that have a series.
    occupied: Box<[u16]>,
    /// That of each slot. No series has two.
    pub series: Box<[u32]>,
    /// The code of each tag that is the same in all of them.
    pub(super) shared_codes: Arc<[Option<u32>]>,
    /// That of the last tag in each column, if each has but one.
    last_codes: Option<Box<[u32]>>,
    /// For each line, the tags in which its series differ from those of the line before, in any one column.
    differences: Box<[Tags]>,
    /// Those of all lines after the first together.
    any_differences: Tags,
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
        let last_code = |column: &[u32]| {
            let mut codes = column.iter().filter(|&&id| id != VACANT).map(|&id| all.last_code(id));
            let first = codes.next().unwrap_or(0);
            codes.all(|code| code == first).then_some(first)
        };
        let last_codes: Option<_> = series.chunks(lines).map(last_code).collect();
        let any_of =
            |line: usize| series[line..].iter().copied().step_by(lines).find(|&id| id != VACANT);
        let differences: Box<[Tags]> = match (0..lines).map(any_of).collect::<Option<Vec<_>>>() {
            Some(ids) if series.len() == lines => all.differences(&ids, all.tag_count()),
            Some(ids) if last_codes.is_some() => all.differences(&ids, all.tag_count() - 1),
            _ => vec![Tags::MAX; lines].into(),
        };
        let band = if lines >= LANES / 2 { lines } else { series.len() };
        let lanes =
            |strip: &[u32]| strip.iter().rfold(0, |all, &id| all << 1 | u16::from(id != VACANT));
        Self {
            occupied: series.chunks(band).flat_map(|it| it.chunks(LANES)).map(lanes).collect(),
            band: band as u32,
            strips_of_a_band: band.div_ceil(LANES) as u32,
            strips: series.len() / band * band.div_ceil(LANES),
            last_codes,
            any_differences: differences.iter().skip(1).fold(0, |any, tags| any | tags),
            differences,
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
        size_of_val(&*self.series)
            + size_of_val(&*self.slots)
            + 2 * self.strips
            + 10 * self.stretches.len()
    }

    /// Begins to load into the processor's cache what [its wanted strips](Self::strips_with) are found by.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(&self.shared_codes);
        self.last_codes.iter().for_each(|codes| prefetch(&codes[..codes.len().min(256)]));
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
        if let Some(few) = wanted.filter(|it| it.len() <= FEW) {
            let slots = Vec::from_iter(few.sorted().iter().filter_map(|&id| self.slot_of(id)));
            return Some(BitSet::of(self.series.len(), slots));
        }
        let wanted = wanted.filter(|wanted| !are_all_wanted(&self.stretches, wanted))?;
        let mut words = vec![0; self.series.len().div_ceil(64)];
        for_each_member(0, &self.stretches, Some(wanted), |at, _| {
            let slot = usize::from(self.slots[at]);
            words[slot / 64] |= 1 << (slot % 64);
        });
        Some(BitSet::of_words(words))
    }

    /// The columns, ascending, that may have wanted series, if the filter names values of the last tag.
    #[inline]
    fn columns_for(&self, wanted: &Selection) -> Option<impl Iterator<Item = usize>> {
        let codes = wanted.last_codes().filter(|_| !self.shared_codes.is_empty())?;
        let own = self.last_codes.as_ref()?.iter().enumerate();
        Some(own.filter(|(_, code)| codes.contains(**code)).map(|it| it.0))
    }

    #[inline]
    pub fn strips(&self) -> usize {
        self.strips
    }

    /// The slots of a strip.
    #[inline]
    pub fn slots_of(&self, strip: usize) -> Range<usize> {
        let (band, within) =
            (strip as u32 / self.strips_of_a_band, strip as u32 % self.strips_of_a_band);
        let start = (band * self.band) as usize + within as usize * LANES;
        start..(start + LANES).min(((band + 1) * self.band) as usize)
    }

    #[inline]
    pub fn strip_of(&self, slot: usize) -> usize {
        let (band, within) = (slot as u32 / self.band, slot as u32 % self.band);
        (band * self.strips_of_a_band) as usize + within as usize / LANES
    }

    /// The strips, ascending, that have wanted series, each with the lanes of those.
    pub fn strips_with(&self, wanted: Option<&Selection>) -> Vec<(usize, u16)> {
        let mut strips = Vec::with_capacity(32);
        self.list_strips(wanted, &mut strips);
        strips
    }

    /// Appends the same.
    fn list_strips(&self, wanted: Option<&Selection>, out: &mut Vec<(usize, u16)>) {
        let mut add_all = |strips: Range<usize>| {
            out.extend(
                strips.clone().zip(self.occupied[strips].iter().copied()).filter(|it| it.1 != 0),
            );
        };
        let has_all =
            |it: &Selection| it.len() >= self.members() && are_all_wanted(&self.stretches, it);
        let Some(wanted) = wanted.filter(|it| !has_all(it)) else { return add_all(0..self.strips) };
        let each = self.strips_of_a_band as usize;
        match self.columns_for(wanted) {
            // A strip has several such short columns.
            Some(columns) if self.band as usize != self.lines => {
                let slots = columns.flat_map(|it| it * self.lines..(it + 1) * self.lines);
                for slot in slots.filter(|&slot| wanted.contains(self.series[slot])) {
                    let (strip, lane) = (slot / LANES, 1 << (slot % LANES));
                    match out.last_mut().filter(|last| last.0 == strip) {
                        Some((_, lanes)) => *lanes |= lane,
                        None => out.push((strip, lane)),
                    }
                }
            }
            Some(columns) if wanted.goes_by_last_tag(&self.shared_codes, self.ends()[1]) => {
                columns.for_each(|column| add_all(column * each..(column + 1) * each));
            }
            Some(columns) => {
                let lanes = |ids: &[u32]| {
                    ids.iter().rfold(0, |all, &id| all << 1 | u16::from(wanted.contains(id)))
                };
                for column in columns {
                    let all =
                        self.series[column * self.lines..][..self.lines].chunks(LANES).map(lanes);
                    out.extend((column * each..).zip(all).filter(|it| it.1 != 0));
                }
            }
            None => {
                let Some(slots) = self.select(Some(wanted)) else { return add_all(0..self.strips) };
                let lanes = |Range { start, end }: Range<usize>| {
                    slots.window(start as u32) as u16 & u16::MAX >> (LANES - (end - start))
                };
                let mut next = 0;
                for slot in slots.iter() {
                    if slot as usize >= next {
                        let strip = self.strip_of(slot as usize);
                        out.push((strip, lanes(self.slots_of(strip))));
                        next = self.slots_of(strip).end;
                    }
                }
            }
        }
    }

    /// How many slots from this one on are in its column, and agree with it in the `telling` tags, up to so many.
    #[inline]
    pub fn alike_from(&self, slot: u32, telling: Tags, most: usize) -> usize {
        let later = &self.differences[(slot % self.lines as u32) as usize + 1..];
        let later = &later[..later.len().min(most - 1)];
        if self.any_differences & telling == 0 {
            return 1 + later.len();
        }
        1 + match later.iter().fold(0, |any, tags| any | tags) & telling {
            0 => later.len(),
            _ => later.iter().take_while(|&&tags| tags & telling == 0).count(),
        }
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
