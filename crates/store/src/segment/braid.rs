//! Joining and cutting the [pieces](super::runs) of a series without looking at their times.
//!
//! The series of one machine have pieces on the same clocks. So those clocks are joined, cut and given
//! [vectors](super::sharing) once, which makes a *braid*. For each series that leaves only its gaps to go through.

use std::ops::Range;

use foldhash::HashMap;
use trefoil_model::TimeRange;

use super::keys::{Gap, for_each_kept};
use super::runs::{Clock, Runs, within};
use super::sharing::{Fit, Sharing};
use super::sort::Order;
use super::strand::{Cut, Lap, Strand, interleave};

/// The part of times that a vector has, and none of the clocks.
const NO_PART: u32 = u32::MAX;

/// Those of one batch after another.
#[derive(Default)]
pub struct Braids {
    /// By their clocks. There is none for clocks that have a time in common, or other stamps than their vectors.
    all: HashMap<Vec<u32>, Option<Vec<Span>>>,
    /// How many more may be made. One that serves a single series costs more than it saves.
    room: usize,
    clocks: Vec<u32>,
    cursors: Vec<Cursor>,
    gaps: Vec<Gap>,
}

/// The times of one run.
struct Span {
    /// Its whole vector, or nothing for the times before those that are wanted.
    fit: Option<Fit>,
    /// Whose times come next, and how many.
    steps: Vec<(u32, u32)>,
}

/// How far a piece has been gone through.
struct Cursor {
    row: usize,
    gaps: usize,
    /// What is left of the last of those gaps.
    left: Gap,
}

impl Braids {
    pub fn begin(&mut self, runs: &Runs) {
        self.all.clear();
        self.room = if runs.pieces.len() >= 3 * runs.clocks() { 2 * runs.clocks() } else { 0 };
    }

    /// Sets the strand up for some pieces, with their cuts in `time`, and says whether it could.
    pub fn join(
        &mut self,
        (runs, pieces): (&Runs, &[u32]),
        wanted: (TimeRange, &Order),
        sharing: &mut Sharing,
        strand: &mut Strand,
    ) -> bool {
        let Self { all, room, clocks, cursors, gaps } = self;
        let own = || pieces.iter().map(|&at| &runs.pieces[at as usize]);
        if own().any(|piece| !piece.restamped.is_empty()) {
            return false;
        }
        clocks.clear();
        clocks.extend(own().map(|piece| piece.clock.0));
        let is_current = |braid: &&Option<Vec<Span>>| {
            braid.iter().flatten().flat_map(|span| &span.fit).all(|fit| sharing.is_current(fit))
        };
        let braid = match all.get(clocks).filter(is_current) {
            Some(braid) => braid,
            None if *room == 0 => return false,
            None => {
                *room -= 1;
                &*all
                    .entry(clocks.clone())
                    .insert_entry(braid(runs, clocks, wanted, sharing))
                    .into_mut()
            }
        };
        let Some(spans) = braid else { return false };

        let cursor = |rows: Range<usize>| Cursor {
            row: rows.start,
            gaps: 0,
            left: Gap { kept: 0, skipped: 0 },
        };
        cursors.clear();
        cursors.extend(strand.begin(runs, pieces, &[]).map(cursor));
        let mut rows = 0;
        for Span { fit, steps } in spans {
            // Positions in the vector: the next, that of the run's first row, and the ends of its last row and last gap.
            let (mut at, mut first, mut end, mut after_gap, start) = (0, u32::MAX, 0, 0, rows);
            gaps.clear();
            let mut pass = |Gap { kept, skipped }| {
                (first, end) = if kept > 0 { (first.min(at), at + kept) } else { (first, end) };
                at += kept;
                match gaps.last_mut() {
                    _ if skipped == 0 => return,
                    Some(last) if at == after_gap => last.skipped += skipped,
                    _ => gaps.push(Gap { kept: at - after_gap, skipped }),
                }
                at += skipped;
                after_gap = at;
            };
            for &(part, len) in steps {
                let Some(cursor) = cursors.get_mut(part as usize) else {
                    pass(Gap { kept: 0, skipped: len });
                    continue;
                };
                let piece = &runs.pieces[pieces[part as usize] as usize];
                let taken = cursor.take(runs.gaps_of(piece), len, &mut pass);
                if fit.is_some() && !taken.is_empty() {
                    rows += taken.len();
                    strand.laps.push(Lap { part: part as usize, rows: taken });
                }
            }
            let Some(whole) = fit.as_ref().filter(|_| start < rows) else { continue };
            let Some(fit) = sharing.with_gaps(whole, gaps, rows - start) else { return false };
            let times = &sharing.vectors[fit.vector as usize].times;
            let time = TimeRange { first: times[first as usize], last: times[end as usize - 1] };
            strand.cuts.push(Cut { rows: start..rows, time, fit });
        }
        true
    }
}

impl Cursor {
    /// Goes through so many more of the clock's times, gives `pass` what the piece has and lacks of them, and says
    /// which of its rows those were.
    #[inline(always)]
    fn take(&mut self, gaps: &[Gap], mut len: u32, mut pass: impl FnMut(Gap)) -> Range<usize> {
        let start = self.row;
        while len > 0 {
            if self.left.kept == 0 && self.left.skipped == 0 {
                self.left =
                    gaps.get(self.gaps).copied().unwrap_or(Gap { kept: u32::MAX, skipped: 0 });
                self.gaps += 1;
            }
            let kept = self.left.kept.min(len);
            let skipped = self.left.skipped.min(len - kept);
            self.left = Gap { kept: self.left.kept - kept, skipped: self.left.skipped - skipped };
            (self.row, len) = (self.row + kept as usize, len - kept - skipped);
            pass(Gap { kept, skipped });
        }
        start..self.row
    }
}

fn braid(
    runs: &Runs,
    clocks: &[u32],
    (time, order): (TimeRange, &Order),
    sharing: &mut Sharing,
) -> Option<Vec<Span>> {
    let clocks = Vec::from_iter(clocks.iter().map(|&clock| runs.clock(Clock(clock))));
    let keys = [0, 1].map(|at| Vec::from_iter(clocks.iter().map(|clock| clock[at])).concat());
    let mut laps = Vec::new();
    interleave(&keys[0], clocks.iter().map(|clock| clock[0].len()), &mut laps);
    let [times, stamps] =
        keys.map(|all| Vec::from_iter(laps.iter().map(|lap| &all[lap.rows.clone()])).concat());
    times.is_sorted_by(|a, b| a < b).then_some(())?;
    let parts =
        Vec::from_iter(laps.iter().flat_map(|lap| lap.rows.clone().map(|_| lap.part as u32)));

    let steps = |parts: &[u32]| {
        parts.chunk_by(PartialEq::eq).map(|same| (same[0], same.len() as u32)).collect()
    };
    let wanted = within(&times, time);
    let mut spans = vec![Span { fit: None, steps: steps(&parts[..wanted.start]) }];
    for cut in order.cuts(&times, wanted) {
        let mut fit = sharing.find(&times[cut.clone()], &stamps[cut.clone()]);
        fit.restamped.is_empty().then_some(())?;
        let (mut own, len) = (parts[cut].iter(), sharing.vectors[fit.vector as usize].times.len());
        let mut of_vector = vec![NO_PART; len];
        for_each_kept(sharing.differences.gaps_of(&fit), len, |kept| {
            of_vector[kept].iter_mut().zip(&mut own).for_each(|(place, &part)| *place = part);
        });
        fit.gaps = 0..0;
        spans.push(Span { fit: Some(fit), steps: steps(&of_vector) });
    }
    Some(spans)
}
