//! Deciding the runs of a segment, and putting them in a layout's order: (group, time at the grain, rank, time).
//!
//! Each series in turn is [joined](super::strand) or [sorted](super::sort), cut where the grain's periods end, and
//! given [time vectors](super::sharing). Only the runs, of which there are far fewer than rows, are sorted by comparing.

use std::ops::Range;

use trefoil_model::{Result, TimeRange};

use super::runs::{Runs, Scaled, within};
use super::sharing::{Fit, Sharing};
use super::sort::{Order, Sorter};
use super::strand::Strand;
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
    /// By rank, and the period and the position of each in the layout's order.
    runs: Vec<Planned>,
    order: Vec<(i64, u32)>,
    columns: Vec<Scaled>,
    strand: Strand,
    /// The positions of the pieces by rank, and where each rank's end.
    pieces: Vec<u32>,
    ends: Vec<u32>,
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
        self.runs.clear();
        self.columns.clear();

        let (mut start, mut cuts, mut stamps) = (0, Vec::new(), Vec::new());
        for (at, rank) in some.enumerate() {
            let [mut live, replaced] = self.sorter.sort(&all.rows, at, order.horizon);
            let pieces = &self.pieces[start..self.ends[at] as usize];
            start += pieces.len();
            if !pieces.is_empty() {
                let stamp_of =
                    |row: u32| of_visibilities[all.rows.visibility[row as usize] as usize];
                self.strand.join(
                    all,
                    pieces,
                    &self.sorter.rows[std::mem::take(&mut live)],
                    stamp_of,
                );
                self.cut_strand(rank, (time, order), all.rows.values.len(), &mut cuts);
                self.strand.code(all, &cuts, &mut self.columns)?;
            }
            for (mut pile, is_replaced) in [(live, false), (replaced, true)] {
                while !pile.is_empty() {
                    let times = &self.sorter.times[pile.clone()];
                    let times = &times[..order.run_length(times, is_replaced)];
                    let rows = self.sorter.rows[pile.start..][..times.len()].iter();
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
        }

        self.order.clear();
        for (run, at) in self.runs.iter_mut().zip(0..) {
            self.sharing.refresh(&mut run.fit);
            self.order.push((run.time.first.div_euclid(order.grain), at));
        }
        let group = |run: &Planned| order.ranks.groups[run.rank as usize];
        let mut rest = &mut self.order[..];
        for runs in self.runs.chunk_by(|a, b| group(a) == group(b)) {
            let own;
            (own, rest) = rest.split_at_mut(runs.len());
            own.sort_by_key(|&(period, _)| period);
        }
        Ok(())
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
    fn new(rank: u32, times: &[i64], fit: Fit, source: Source) -> Self {
        let time = TimeRange { first: times[0], last: times[times.len() - 1] };
        Self { rank, len: times.len() as u32, time, fit, source }
    }
}
