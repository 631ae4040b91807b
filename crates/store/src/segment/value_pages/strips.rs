//! Reading a block of [pages](super) as [strips](crate::strip).

use std::cell::{Cell, OnceCell};
use std::ops::Range;
use std::sync::Arc;

use trefoil_kernels::lanes::{Excerpt, LANES, Row, lanes_in};
use trefoil_kernels::prefetch::prefetch_one;
use trefoil_model::{Error, Result};

use super::{Directory, Head};
use crate::predicate::Predicate;
use crate::segment::clocks::{Axis, rows_within};
use crate::segment::read::Source;
use crate::segment::{Index, malformed, vectors};
use crate::strip::{Strip, Times, Visit};

/// The block that a source has at hand.
pub struct PagedBlock<'a> {
    pub index: &'a Index,
    pub source: &'a Source,
    pub directory: &'a [u8],
    /// What follows its keys.
    pub after_keys: &'a [u8],
    /// Each of the strip's values, unless it was added to the table after the segment was written.
    pub columns: &'a [Option<&'a [u8]>],
    pub pages: &'a VectorPages,
}

impl<'a> PagedBlock<'a> {
    /// Gives `visit` each live row that the predicate wants, and perhaps some of other times.
    pub fn read(&self, predicate: &Predicate, strip: &mut Strip, visit: Visit) -> Result<()> {
        let malformed = || malformed(&self.source.path);
        let mut directory = Directory::parse(self.directory).ok_or_else(malformed)?;
        let mut excerpts = Vec::with_capacity(LANES);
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
            self.fill((&directory, &head), (&rows, wanted), (strip, &mut excerpts))
                .ok_or_else(malformed)?;

            let (start, (vectors, ahead, last_row)) = (rows.start, Default::default());
            let times = Ticks { block: self, head: &head, start, vectors, ahead, last_row };
            visit(strip, &times)?;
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
        (directory, head): (&Directory<'a>, &Head),
        wanted @ (rows, _): (&Range<usize>, u16),
        (strip, excerpts): (&mut Strip, &mut Vec<Excerpt<'a>>),
    ) -> Option<()> {
        let len = rows.len();
        strip.present.resize(len, 0);
        // The only value's pages say which rows there are, and are then parsed once for both.
        let is_shared = directory.presence.is_none() && matches!(self.columns, [Some(_), ..]);
        if !is_shared {
            let own = || Some(directory.column(self.after_keys)?.1);
            directory.presence.or_else(own)?.excerpts(head, wanted, excerpts)?;
            excerpts.iter().try_for_each(|it| it.open(&mut strip.present, 1).map(drop))?;
        }
        for (numbers, bytes) in strip.columns.iter_mut().zip(self.columns) {
            numbers.reset(len);
            let Some(bytes) = bytes else {
                numbers.nulls.resize(len, u16::MAX);
                continue;
            };
            directory.column(bytes)?.1.excerpts(head, wanted, excerpts)?;
            if is_shared {
                numbers.unpack(excerpts, 1, &mut strip.present)?;
                continue;
            }
            let mut masks = std::mem::take(&mut numbers.nulls);
            masks.resize(len, 0);
            numbers.unpack(excerpts, 1, &mut masks)?;
            masks.iter_mut().zip(&strip.present).for_each(|(own, all)| *own = !*own & all);
            if masks.iter().all(|&nulls| nulls == 0) {
                masks.clear();
            }
            numbers.nulls = masks;
        }
        Some(())
    }
}

/// The pages of time vectors that the blocks of one stripe may use, each once it has been wanted.
pub type VectorPages = OnceCell<Box<[OnceCell<Arc<vectors::Page>>]>>;

/// The times of a strip's readings. Most questions want none, so the vectors of uneven clocks are only read on demand.
struct Ticks<'a> {
    block: &'a PagedBlock<'a>,
    head: &'a Head<'a>,
    /// The first of the stored strip's rows that is read.
    start: usize,
    /// After an error any time in the row's tick is given, and the strip's taker must fail.
    vectors: OnceCell<Result<[&'a [i64]; LANES], Error>>,
    /// By how much the position of each lane's last time was ahead of its row.
    ahead: [Cell<isize>; LANES],
    last_row: Cell<usize>,
}

impl Times for Ticks<'_> {
    fn of(&self, row: usize, lane: usize) -> i64 {
        let mut times = Row::default();
        self.of_row(row, 1 << lane, &mut times);
        times.0[lane] as i64
    }

    fn of_row(&self, row: usize, lanes: u16, out: &mut Row) {
        let (&Head { axis: Axis { step, origin }, phases, .. }, row) =
            (self.head, self.start + row);
        let [first, last] = phases.map(|phase| origin + step * row as i64 + phase);
        let vectors = (first < last).then(|| self.vectors.get_or_init(|| self.find_vectors()));
        let Some(Ok(vectors)) = vectors else { return out.0 = [first as u64; LANES] };
        // Each time is in another line of memory. So nothing branches on one until all have been asked for, and
        // those of a later bucket are asked for meanwhile.
        let (later, mut misfits) = (2 * row.saturating_sub(self.last_row.replace(row)), 0u16);
        for lane in lanes_in(lanes) {
            let at = row.wrapping_add_signed(self.ahead[lane].get());
            let time = *vectors[lane].get(at).unwrap_or(&i64::MIN);
            vectors[lane].get(at.wrapping_add(later)).into_iter().for_each(prefetch_one);
            misfits |= u16::from(time.wrapping_sub(first) as u64 > (last - first) as u64) << lane;
            out.0[lane] = time as u64;
        }
        for lane in lanes_in(misfits) {
            let (times, near) = (vectors[lane], row.wrapping_add_signed(self.ahead[lane].get()));
            let position = search(times, near, (first - phases[0], step));
            self.ahead[lane].set(position.wrapping_sub(row) as isize);
            out.0[lane] = times.get(position).map_or(first, |&it| it.clamp(first, last)) as u64;
        }
    }
}

impl<'a> Ticks<'a> {
    #[inline(never)]
    fn find_vectors(&self) -> Result<[&'a [i64]; LANES]> {
        let (&PagedBlock { index, source, pages, .. }, mut all) = (self.block, [&[][..]; LANES]);
        let (places, malformed, mut at) = (source.pages(), || malformed(&source.path), 0);
        let pages = pages.get_or_init(|| vec![OnceCell::new(); places.len()].into());
        for (own, number) in
            all.iter_mut().zip(self.head.vectors.iter().map(|&it| u32::from_le_bytes(it)))
        {
            let begins_by = |at: usize| places.get(at).is_some_and(|it| it.first <= number);
            if !begins_by(at) || begins_by(at + 1) {
                let after = places.partition_point(|it| it.first <= number);
                at = after.checked_sub(1).ok_or_else(malformed)?;
            }
            let page = match pages[at].get() {
                Some(page) => page,
                None => {
                    let decode = |bytes: &[u8]| vectors::Page::decode(bytes, false);
                    let page = index.cached.get(&source.path, places[at].extent, decode)?;
                    pages[at].get_or_init(|| page)
                }
            };
            let positions = page.positions_of((number - places[at].first) as usize);
            *own = &page.times[positions.ok_or_else(malformed)?];
        }
        Ok(all)
    }
}

/// The position of the time that a vector has in a tick, given one that is near.
#[inline]
fn search(times: &[i64], near: usize, (tick, step): (i64, i64)) -> usize {
    let near = near.min(times.len().saturating_sub(1));
    let Some(&time) = times.get(near) else { return 0 };
    // Unless a gap lies between, it is as many positions away as it is ticks.
    let guess = (near as i64).wrapping_sub(time.wrapping_sub(tick).div_euclid(step)) as usize;
    match times.get(guess) {
        Some(time) if (tick..tick + step).contains(time) => guess,
        _ => times.partition_point(|&it| it < tick),
    }
}
