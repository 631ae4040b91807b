//! Expanding a block's [keys](super::keys) into a series, a time and perhaps a visibility for each wanted row.
//!
//! The part of each time vector that lies in the predicate's time is found once for the block. A run's
//! times are then copied from there, a stretch between two gaps at a time.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use foldhash::HashMap;
use trefoil_model::{Result, Stamp, TimeRange};

use super::column::Pick;
use super::keys::{Gap, Keys, Place, Run, VectorRef};
use super::read::Wanted;
use super::vectors::{Page, PageRef, page_with};
use super::{Index, malformed};
use crate::predicate::Predicate;
use crate::rowset::{RowSet, Visibility};

/// A reader holds on to pages of vectors until they have so many times.
const MAX_HELD_TIMES: usize = 1 << 20;

/// A segment, and the pages of vectors that the block at hand may use.
type Pages<'a> = (&'a Index, (&'a File, &'a Path), &'a [PageRef]);

/// The part of a vector that lies in the predicate's time.
#[derive(Clone)]
struct Window {
    /// Positions in the vector.
    within: Range<usize>,
    /// Where its first time is in [`Expander::times`].
    start: usize,
}

/// Expands one block after another, in the same memory.
#[derive(Default)]
pub struct Expander {
    /// By the numbers of their first vectors.
    held: HashMap<u32, Arc<Page>>,
    held_times: usize,
    /// For each of the block's vectors, once a run has wanted it.
    windows: Vec<Option<Window>>,
    /// The windows' times end to end, and for each the position of its visibility in the output.
    times: Vec<i64>,
    visibilities: Vec<u32>,
    picks: Vec<Pick>,
}

impl Expander {
    /// Appends the keys of the wanted rows to `out`, and says which rows of which runs they are. It passes
    /// over the runs that are `taken`, of which there is a flag for each or for none.
    pub fn expand(
        &mut self,
        pages: Pages,
        keys: &Keys,
        (predicate, wanted): (&Predicate, Wanted),
        taken: &[bool],
        out: &mut RowSet,
    ) -> Result<&[Pick]> {
        self.windows.clear();
        self.windows.resize(keys.vectors.len(), None);
        self.times.clear();
        self.visibilities.clear();
        self.picks.clear();
        let (mut untils, mut restamped) = (&keys.untils[..], &keys.restamped[..]);
        for (at, run) in keys.runs.iter().enumerate() {
            let has_untils = run.is_replaced && wanted.visibilities;
            let own_untils = if has_untils { untils.split_off(..run.len as usize) } else { None };
            if !predicate.wants(run.series)
                || run.is_replaced && !wanted.replaced
                || taken.get(at) == Some(&true)
            {
                continue;
            }
            let window = match &self.windows[run.vector as usize] {
                Some(window) => window.clone(),
                None => {
                    let vector = keys.vectors[run.vector as usize];
                    let window = self.open(pages, keys, vector, (predicate.time, wanted), out)?;
                    self.windows[run.vector as usize].insert(window).clone()
                }
            };
            let gaps = keys.gaps_of(run);
            let start = out.len();
            let first = for_each_stretch(gaps, &window, |stretch| {
                out.times.extend_from_slice(&self.times[stretch.clone()]);
                if wanted.visibilities {
                    out.visibility.extend_from_slice(&self.visibilities[stretch]);
                }
            });
            let rows = first..first + out.times.len() - start;
            if rows.is_empty() {
                continue;
            }
            out.series.resize(out.times.len(), run.series);
            out.long_runs.push(start as u32..out.len() as u32);
            if wanted.visibilities {
                while restamped.first().is_some_and(|&(row, _)| row < run.row) {
                    restamped = &restamped[1..];
                }
                correct_visibilities(run, rows.clone(), restamped, own_untils, out);
            }
            self.picks.push(Pick { run: at, rows });
        }
        Ok(&self.picks)
    }

    /// Finds the part of a vector that lies in `time`, and adds its visibilities to `out` if they are wanted.
    fn open(
        &mut self,
        pages: Pages,
        keys: &Keys,
        VectorRef { len, place }: VectorRef,
        (time, wanted): (TimeRange, Wanted),
        out: &mut RowSet,
    ) -> Result<Window> {
        let (len, start, page) = (len as usize, self.times.len(), &mut None);
        let (times, stamps, first) = match place {
            Place::Inline(first) => (&keys.times, &keys.stamps, first),
            Place::Regular { first, step, .. } if !wanted.visibilities => {
                let up_to = |time: i64| match time < first {
                    true => 0,
                    false => (time.abs_diff(first) / step as u64).min(len as u64 - 1) as usize + 1,
                };
                let from = time.first.checked_sub(1).map_or(0, up_to);
                let within = from..up_to(time.last).max(from);
                self.times.extend(within.clone().map(|at| first + at as i64 * step));
                return Ok(Window { within, start });
            }
            Place::Paged(number) | Place::Regular { number, .. } => {
                let (found, at) = self.page_with(number, pages, wanted.visibilities)?;
                let page: &Page = page.insert(found);
                let first = page.start_of(at, len).ok_or_else(|| malformed(pages.1.1))?;
                (&page.times, &page.stamps, first)
            }
        };
        let times = &times[first..first + len];
        let from = times.partition_point(|&it| it < time.first);
        let within = from..times.partition_point(|&it| it <= time.last).max(from);
        self.times.extend_from_slice(&times[within.clone()]);
        if wanted.visibilities {
            let stamps = stamps[first..][within.clone()].iter();
            self.visibilities.extend(
                stamps.map(|&stamp| out.add_visibility(Visibility::starting(Stamp(stamp)))),
            );
        }
        Ok(Window { within, start })
    }

    /// The page that has a vector, and the vector's position in it. Few queries want stamps, so pages
    /// that have them stay out of the cache.
    pub fn page_with(
        &mut self,
        number: u32,
        (index, (file, path), pages): Pages,
        with_stamps: bool,
    ) -> Result<(Arc<Page>, usize)> {
        let PageRef { first, extent } = page_with(pages, number).ok_or_else(|| malformed(path))?;
        let at = number.wrapping_sub(first) as usize;
        if let Some(page) = self.held.get(&first) {
            return Ok((Arc::clone(page), at));
        }
        let page = if with_stamps {
            let page = Page::decode(&extent.read(file, path)?, true);
            let mut page = page.ok_or_else(|| malformed(path))?;
            index.correct_stamps(&mut page.stamps);
            page.into()
        } else {
            index.cached.get(path, extent, |bytes| Page::decode(bytes, false))?
        };
        if self.held_times > MAX_HELD_TIMES {
            self.held.clear();
            self.held_times = 0;
        }
        self.held_times += page.times.len();
        self.held.insert(first, Arc::clone(&page));
        Ok((page, at))
    }
}

/// Gives `visit` the positions in [`Expander::times`] of each stretch that a run has within a window,
/// and says how many rows the run has before the window.
#[inline(always)]
fn for_each_stretch(gaps: &[Gap], window: &Window, mut visit: impl FnMut(Range<usize>)) -> usize {
    let Range { start, end } = window.within;
    let (mut gaps, mut at, mut before) = (gaps.iter(), 0, 0);
    while at < end {
        let (kept, skipped) = gaps.next().map_or((end, 0), |it| (it.kept as usize, it.skipped));
        let (from, to) = (at.max(start), (at + kept).min(end));
        before += (at + kept).min(start).saturating_sub(at);
        if from < to {
            visit(window.start + from - start..window.start + to - start);
        }
        at += kept + skipped as usize;
    }
    before
}

/// Gives the last rows of `out`, which are these `rows` of a run, the visibilities that its vector does not tell.
fn correct_visibilities(
    run: &Run,
    rows: Range<usize>,
    restamped: &[(u32, i64)],
    untils: Option<&[i64]>,
    out: &mut RowSet,
) {
    let first = out.visibility.len() - rows.len();
    let own = restamped.iter().map(|&(row, stamp)| (row.wrapping_sub(run.row) as usize, stamp));
    for (row, stamp) in own.take_while(|&(row, _)| row < rows.end) {
        if row >= rows.start {
            out.visibility[first + row - rows.start] =
                out.add_visibility(Visibility::starting(Stamp(stamp)));
        }
    }
    for (at, &until) in (first..).zip(untils.map_or(&[][..], |untils| &untils[rows])) {
        out.visibility[at] =
            out.add_visibility(Visibility { until: Stamp(until), ..out.visibility_of(at) });
    }
}
