//! Deciding the runs of a segment, and putting them in a layout's order: (group, time at the grain, rank, time).
//!
//! Each series in turn is [joined](super::strand) or [sorted](super::sort), cut where the grain's periods end, and
//! given [time vectors](super::sharing). Only the runs, of which there are far fewer than rows, are sorted by comparing.

use std::ops::Range;

use trefoil_model::{Result, TimeRange};

use super::runs::{Clock, Runs, Scaled, within};
use super::sharing::{Fit, Sharing};
use super::sort::{Order, Sorter};
use super::strand::Strand;
use super::write::BLOCK_BYTES;
use crate::rowset::Visibility;

/// Rows of one series in one period of the grain, with rising times. All are live, or all replaced.
pub struct Planned {
    pub rank: u32,
    pub len: u32,
    pub time: TimeRange,
    pub fit: Fit,
    pub source: Source,
}

/// Where a run's values are.
#[derive(Clone, Copy)]
pub enum Source {
    /// In the loose rows that [`Sorter::rows`] names from this position on.
    Loose { start: u32, is_replaced: bool },
    /// In the columns from this position of [`Plan::columns`] on.
    Scaled(u32),
}

/// The runs of one batch after another, in the same memory.
#[derive(Default)]
pub struct Plan {
    pub sorter: Sorter,
    pub sharing: Sharing,
    runs: Vec<Planned>,
    /// Where each rank's are among them.
    of_ranks: Vec<Range<u32>>,
    /// The period and the position of each, in the layout's order.
    order: Vec<(i64, u32)>,
    columns: Vec<Scaled>,
    strand: Strand,
    /// The text of each loose row, if any has some.
    texts: Vec<usize>,
    /// The positions of the pieces by rank, and where each rank's end.
    pieces: Vec<u32>,
    ends: Vec<u32>,
    /// For each clock: its period, if it is no longer than a run, and its fit, once a piece has been kept.
    periods: Vec<Option<i64>>,
    fits: Vec<Option<Fit>>,
}

impl Plan {
    /// About the memory that each run takes, with so many values.
    pub const fn bytes_of_a_run(values: usize) -> usize {
        size_of::<Planned>() + size_of::<(i64, u32)>() + values * (size_of::<Scaled>() + 16)
    }

    /// Takes the rows in `time` of runs whose ranks all lie in `some`. No loose row lies outside it.
    pub fn make(
        &mut self,
        all: &mut Runs,
        (some, time): (Range<u32>, TimeRange),
        order: &Order,
    ) -> Result<()> {
        all.forget_stamps(order.horizon);
        let from =
            |it: &Visibility| it.above(order.horizon).map_or(Visibility::ALWAYS, |it| it.from).0;
        let of_visibilities = Vec::from_iter(all.rows.visibilities.iter().map(from));
        self.sorter.take(&all.rows, some.clone(), order.ranks);
        self.deal_pieces(all, some.clone(), order);
        self.texts = all.rows.text_of_rows();
        self.runs.clear();
        self.columns.clear();

        let period = |at: usize| {
            let [times, _] = all.clock(Clock(at as u32));
            let first = times.first().filter(|_| within(times, time).len() == times.len())?;
            (order.run_length(times, false) == times.len()).then(|| first.div_euclid(order.grain))
        };
        self.periods = (0..all.clocks()).map(period).collect();
        self.fits = vec![None; all.clocks()];
        self.of_ranks.clear();
        self.of_ranks.resize(some.len(), 0..0);

        let (mut cuts, mut stamps) = (Vec::new(), Vec::new());
        for at in self.visiting_order(all, (some.clone(), time), order) {
            let (at, rank, first_run) = (at as usize, some.start + at, self.runs.len() as u32);
            let [mut live, replaced] = self.sorter.sort(&all.rows, at, order.horizon);
            let own = self.pieces_of(at);
            if !(own.is_empty() || live.is_empty() && self.keep_pieces(all, rank, own.clone())) {
                let pieces = &self.pieces[own];
                let stamp_of =
                    |row: u32| of_visibilities[all.rows.visibility[row as usize] as usize];
                self.strand.join(
                    all,
                    pieces,
                    &self.sorter.rows[std::mem::take(&mut live)],
                    stamp_of,
                );
                self.cut_strand(rank, (time, order), all.rows.values.len(), &mut cuts);
                self.strand.code(all, (&cuts, order.has_pages), &mut self.columns)?;
            }
            for (mut pile, is_replaced) in [(live, false), (replaced, true)] {
                while !pile.is_empty() {
                    let times = &self.sorter.times[pile.clone()];
                    let times = &times[..order.run_length(times, is_replaced)];
                    let rows = self.within_a_block(&self.sorter.rows[pile.start..][..times.len()]);
                    let times = &times[..rows];
                    let rows = self.sorter.rows[pile.start..][..rows].iter();
                    stamps.clear();
                    stamps.extend(
                        rows.map(|&row| {
                            of_visibilities[all.rows.visibility[row as usize] as usize]
                        }),
                    );
                    let source = Source::Loose { start: pile.start as u32, is_replaced };
                    self.runs.push(Planned::new(
                        rank,
                        times,
                        self.sharing.find(times, &stamps),
                        source,
                    ));
                    pile.start += times.len();
                }
            }
            self.of_ranks[at] = first_run..self.runs.len() as u32;
        }

        self.order.clear();
        let mut of_ranks = self.of_ranks.iter().cloned();
        for group in
            order.ranks.groups[some.start as usize..some.end as usize].chunk_by(|a, b| a == b)
        {
            let start = self.order.len();
            for at in of_ranks.by_ref().take(group.len()).flatten() {
                let run = &mut self.runs[at as usize];
                self.sharing.refresh(&mut run.fit);
                self.order.push((run.time.first.div_euclid(order.grain), at));
            }
            self.order[start..].sort_by_key(|&(period, _)| period);
        }
        Ok(())
    }

    /// The positions of some ranks, in the order in which to plan them. Going from one layout to another misses the
    /// cache for each piece or else for each run, so the series are taken as the more numerous of those lie.
    fn visiting_order(
        &self,
        all: &Runs,
        (some, time): (Range<u32>, TimeRange),
        order: &Order,
    ) -> Vec<u32> {
        let periods = time.last.abs_diff(time.first) / order.grain as u64 + 1;
        let ranks = 0..some.len() as u32;
        if all.pieces.len() as u64 / periods <= some.len() as u64 / 2 {
            return ranks.collect();
        }
        const NONE: u32 = u32::MAX;
        let (mut visits, mut by_first_piece) = (Vec::new(), vec![NONE; all.pieces.len()]);
        for at in ranks {
            match self.pieces[self.pieces_of(at as usize)].first() {
                Some(&piece) => by_first_piece[piece as usize] = at,
                None => visits.push(at),
            }
        }
        visits.extend(by_first_piece.into_iter().filter(|&at| at != NONE));
        visits
    }

    /// Where those of the rank at this position are in [`Self::pieces`].
    #[inline]
    fn pieces_of(&self, at: usize) -> Range<usize> {
        (if at == 0 { 0 } else { self.ends[at - 1] as usize })..self.ends[at] as usize
    }

    /// Makes each of a series' pieces a run as it is, if all can be, and says whether it did. No time is then copied.
    #[inline]
    fn keep_pieces(&mut self, all: &Runs, rank: u32, own: Range<usize>) -> bool {
        let (pieces, mut before) = (&self.pieces[own], None);
        let has_own_period = |&at: &u32| {
            let piece = &all.pieces[at as usize];
            let period = self.periods[piece.clock.0 as usize];
            std::mem::replace(&mut before, period) < period && piece.restamped.is_empty()
        };
        if !pieces.iter().all(has_own_period) {
            return false;
        }
        let (runs, columns, values) = (self.runs.len(), self.columns.len(), all.rows.values.len());
        for &at in pieces {
            let (piece, source) =
                (&all.pieces[at as usize], Source::Scaled(self.columns.len() as u32));
            let [times, stamps] = all.clock(piece.clock);
            let whole = self.fits[piece.clock.0 as usize]
                .get_or_insert_with(|| self.sharing.find(times, stamps));
            let Some(fit) = self.sharing.with_gaps(whole, all.gaps_of(piece), piece.len as usize)
            else {
                self.runs.truncate(runs);
                self.columns.truncate(columns);
                return false;
            };
            self.runs.push(Planned { rank, len: piece.len, time: all.time_of(piece), fit, source });
            self.columns.extend_from_slice(&all.columns[at as usize * values..][..values]);
        }
        true
    }

    /// How many of some loose rows have no more text than a block should. That is at least one.
    fn within_a_block(&self, rows: &[u32]) -> usize {
        let mut bytes = 0;
        let overflows = |text: usize| {
            bytes += text;
            bytes > BLOCK_BYTES
        };
        self.texts_of(rows).position(overflows).map_or(rows.len(), |fitting| fitting.max(1))
    }

    /// The bytes of a run's text.
    pub fn text_bytes(&self, run: &Planned) -> usize {
        self.texts_of(self.loose_rows(run)).sum()
    }

    /// The positions of a run's rows, if they are loose.
    #[inline]
    pub fn loose_rows(&self, run: &Planned) -> &[u32] {
        let Source::Loose { start, .. } = run.source else { return &[] };
        &self.sorter.rows[start as usize..][..run.len as usize]
    }

    fn texts_of(&self, rows: &[u32]) -> impl Iterator<Item = usize> {
        rows.iter().map_while(|&row| self.texts.get(row as usize).copied())
    }

    pub fn in_order(&self) -> impl Iterator<Item = &Planned> {
        self.order.iter().map(|&(_, at)| &self.runs[at as usize])
    }

    /// One of a run's values, unless its rows are loose.
    #[inline]
    pub(super) fn scaled(&self, run: &Planned, value: usize) -> Option<Scaled> {
        match run.source {
            Source::Scaled(first) => Some(self.columns[first as usize + value]),
            Source::Loose { .. } => None,
        }
    }

    /// Adds the runs of the strand's rows in `time`, and says where they are in it.
    fn cut_strand(
        &mut self,
        rank: u32,
        (time, order): (TimeRange, &Order),
        values: usize,
        cuts: &mut Vec<Range<usize>>,
    ) {
        let Strand { times, stamps, .. } = &self.strand;
        let mut rest = within(times, time);
        cuts.clear();
        while !rest.is_empty() {
            let cut = rest.start..rest.start + order.run_length(&times[rest.clone()], false);
            let fit = self.sharing.find(&times[cut.clone()], &stamps[cut.clone()]);
            let source = Source::Scaled((self.columns.len() + cuts.len() * values) as u32);
            self.runs.push(Planned::new(rank, &times[cut.clone()], fit, source));
            rest.start = cut.end;
            cuts.push(cut);
        }
    }

    /// Sorts the pieces by rank, keeping their order.
    fn deal_pieces(&mut self, all: &Runs, some: Range<u32>, order: &Order) {
        let piles =
            all.pieces.iter().map(|it| (order.ranks.of[it.series as usize] - some.start) as usize);
        super::sort::deal(piles, some.len(), (&mut self.ends, &mut self.pieces));
    }
}

impl Planned {
    #[inline]
    pub fn is_replaced(&self) -> bool {
        matches!(self.source, Source::Loose { is_replaced: true, .. })
    }

    #[inline]
    fn new(rank: u32, times: &[i64], fit: Fit, source: Source) -> Self {
        let time = TimeRange { first: times[0], last: times[times.len() - 1] };
        Self { rank, len: times.len() as u32, time, fit, source }
    }
}
