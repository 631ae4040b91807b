//! Reading a block of [pages](super) as [strips](crate::strip).

use std::cell::{OnceCell, RefCell};
use std::ops::Range;

use trefoil_kernels::lanes::{LANES, PAGE_ROWS, Page};
use trefoil_model::{Error, Result};

use super::{Directory, Head, Pages};
use crate::predicate::Predicate;
use crate::segment::clocks::{Axis, Clocks, HeldVector, rows_within};
use crate::segment::read::Source;
use crate::segment::{Index, malformed};
use crate::strip::{Strip, Visit};

/// The block that a source has at hand.
pub struct PagedBlock<'a> {
    pub index: &'a Index,
    pub source: &'a Source,
    pub directory: &'a [u8],
    /// What follows its keys.
    pub after_keys: &'a [u8],
    /// Each of the strip's values, unless it was added to the table after the segment was written.
    pub columns: &'a [Option<&'a [u8]>],
}

impl PagedBlock<'_> {
    /// Gives `visit` each live row that the predicate wants, and perhaps some of other times.
    pub fn read(
        &self,
        predicate: &Predicate,
        (strip, clocks): (&mut Strip, &mut Clocks),
        visit: Visit,
    ) -> Result<()> {
        let malformed = || malformed(&self.source.path);
        let mut directory = Directory::parse(self.directory).ok_or_else(malformed)?;
        let clocks = RefCell::new(clocks);
        while directory.has_more() {
            let head = directory.next_head().ok_or_else(malformed)?;
            let wanted = self.name_lanes(&head, predicate, strip).ok_or_else(malformed)?;
            if wanted == 0 {
                continue;
            }
            let rows = rows_within(head.axis, head.phases, predicate.time, head.rows as u32);
            let rows = rows.start as usize..rows.end as usize;
            if rows.is_empty() {
                continue;
            }
            strip.shared_tags = head.shared_tags;
            strip.set_ticks((head.axis.origin, head.axis.step), head.phases, rows.clone());
            self.fill((&directory, &head), (rows.clone(), wanted), strip).ok_or_else(malformed)?;

            let times =
                Times { block: self, head: &head, clocks: &clocks, vectors: OnceCell::new() };
            visit(strip, &|row, lane| times.of(rows.start + row, lane))?;
            times.vectors.into_inner().transpose()?;
        }
        Ok(())
    }

    /// Gives a strip its series, and says which lanes are wanted. Any other gets the series of a neighbour that is.
    #[inline]
    fn name_lanes(&self, head: &Head, predicate: &Predicate, strip: &mut Strip) -> Option<u16> {
        let (all, mut wanted, mut greatest) = (&mut strip.series, 0u16, 0);
        all.clear();
        all.extend(head.series.iter().map(|&bytes| u32::from_le_bytes(bytes)));
        for (lane, &series) in all.iter().enumerate() {
            wanted |= u16::from(predicate.wants(series)) << lane;
            greatest = greatest.max(series);
        }
        if wanted != 0 && u32::from(wanted) + 1 != 1 << all.len() {
            all.truncate(LANES - wanted.leading_zeros() as usize);
            let mut last = all[wanted.trailing_zeros() as usize];
            for (lane, series) in all.iter_mut().enumerate() {
                last = if wanted >> lane & 1 == 1 { *series } else { last };
                *series = last;
            }
        }
        (greatest < self.index.series_bound).then_some(wanted)
    }

    /// Gives a strip some rows of some lanes.
    #[inline]
    fn fill(
        &self,
        (directory, head): (&Directory, &Head),
        (rows, wanted): (Range<usize>, u16),
        strip: &mut Strip,
    ) -> Option<()> {
        let len = rows.len();
        strip.present.resize(len, 0);
        // The only value's pages say which rows there are, and are then parsed once for both.
        let is_shared = directory.presence.is_none() && matches!(self.columns, [Some(_), ..]);
        if !is_shared {
            let own = || Some(directory.column(self.after_keys)?.1);
            for_each_page((directory.presence.or_else(own)?, head), &rows, |page, some, at| {
                page.masks(some, &mut strip.present[at..], 1);
            })?;
        }
        for (numbers, bytes) in strip.columns.iter_mut().zip(self.columns) {
            numbers.reset(len);
            let Some(bytes) = bytes else {
                numbers.nulls.resize(len, u16::MAX);
                continue;
            };
            let mut masks = std::mem::take(&mut numbers.nulls);
            masks.resize(if is_shared { 0 } else { len }, 0);
            let own = if is_shared { &mut strip.present } else { &mut masks };
            for_each_page((directory.column(bytes)?.1, head), &rows, |page, some, at| {
                page.masks(some.clone(), &mut own[at..], 1);
                numbers.unpack(page, some, at);
            })?;
            masks.iter_mut().zip(&strip.present).for_each(|(own, all)| *own = !*own & all & wanted);
            if masks.iter().all(|&nulls| nulls == 0) {
                masks.clear();
            }
            numbers.nulls = masks;
        }
        strip.present.iter_mut().for_each(|mask| *mask &= wanted);
        Some(())
    }
}

/// Gives `visit` each page that has some rows of a strip, which of its own rows those are, and how many come before them.
#[inline(always)]
fn for_each_page(
    (pages, head): (Pages, &Head),
    rows: &Range<usize>,
    mut visit: impl FnMut(&Page, Range<usize>, usize),
) -> Option<()> {
    for at in rows.start / PAGE_ROWS..rows.end.div_ceil(PAGE_ROWS) {
        let start = at * PAGE_ROWS;
        let own = rows.start.saturating_sub(start)..PAGE_ROWS.min(rows.end - start);
        visit(&pages.page(head, at)?, own.clone(), start + own.start - rows.start);
    }
    Some(())
}

/// The times of a strip's readings. Most questions want none, so the vectors of uneven clocks are only read on demand.
struct Times<'a, 'b> {
    block: &'a PagedBlock<'a>,
    head: &'a Head<'a>,
    clocks: &'a RefCell<&'b mut Clocks>,
    /// After an error any time in the row's tick is given, and the strip's taker must fail.
    vectors: OnceCell<Result<[HeldVector; LANES], Error>>,
}

impl Times<'_, '_> {
    #[inline]
    fn of(&self, row: usize, lane: usize) -> i64 {
        let Head { axis: Axis { step, origin }, phases, .. } = *self.head;
        let tick = origin + step * row as i64;
        let (first, last) = (tick + phases[0], tick + phases[1]);
        if first == last {
            return first;
        }
        let Ok(vectors) = self.vectors.get_or_init(|| self.find_vectors()) else { return first };
        let clocks = self.clocks.borrow();
        let times = clocks.times_in(&vectors[lane % LANES]);
        match times.get(row) {
            Some(&time) if (first..=last).contains(&time) => time,
            _ => search(times, row, (tick, step)).clamp(first, last),
        }
    }

    #[inline(never)]
    fn find_vectors(&self) -> Result<[HeldVector; LANES]> {
        let (mut all, mut clocks) = ([HeldVector::default(); LANES], self.clocks.borrow_mut());
        for (own, &number) in all.iter_mut().zip(self.head.vectors) {
            *own = clocks.hold(u32::from_le_bytes(number), self.block.index, self.block.source)?;
        }
        Ok(all)
    }
}

/// The time that a vector has in a tick, where that is not at the position of its row.
#[inline(never)]
fn search(times: &[i64], row: usize, (tick, step): (i64, i64)) -> i64 {
    let near = row.min(times.len().saturating_sub(1));
    let Some(&time) = times.get(near) else { return tick };
    // Unless a gap lies between, it is as many positions away as it is ticks.
    let guess = (near as i64).wrapping_sub(time.wrapping_sub(tick).div_euclid(step));
    let found = times.get(guess as usize).filter(|it| (tick..tick + step).contains(it));
    *found.or_else(|| times.get(times.partition_point(|&it| it < tick))).unwrap_or(&tick)
}
