//! Framing a write that is in [sheets](trefoil_model::Sheets), whose cells go from the log's entry straight to their slots.

use trefoil_kernels::bitset::{BitSet, ones};
use trefoil_model::{Burst, Piece, Rows, Sheets, Stamp, Table};

use super::Seating;
use super::bursts::{BurstPlanner, NO_COLUMN};
use super::plan::Plan;
use crate::memtable::Chunk;
use crate::series::{Dictionary, Series};
use crate::value_column::ValueColumn;

/// Where a write's cells go.
struct Routes {
    plan: Plan,
    /// For each hall that it has rows in, the first slot of each of its columns.
    columns: Vec<Vec<u16>>,
    /// For each of its lines, the position of its hall there, and its line in that hall.
    visits: Vec<usize>,
    lines: Vec<u16>,
    /// That of each burst, unless its rows are left over.
    frames: Vec<Option<u32>>,
}

/// A frame that is being filled.
struct Filling {
    values: Vec<ValueColumn>,
    has_row: Vec<u8>,
}

/// The lines of a sheet that go to one frame.
struct Share {
    frame: usize,
    visit: usize,
    lines: Vec<u64>,
}

impl Seating {
    /// As [`Self::frame_bursts`], but it returns the other rows themselves.
    pub fn frame_sheets(
        &mut self,
        (sheets, table): (&Sheets, &Table),
        last_wins: bool,
        stamp: Stamp,
        dictionary: &Dictionary,
    ) -> Option<(Vec<Chunk>, Rows)> {
        let all = dictionary.read();
        let routes = self.route(sheets, &all)?;
        let blank = |frame: usize| {
            let slots = self.hall(routes.plan.frames[frame].hall).roster.series.len();
            let with_cells = sheets.values().enumerate().filter(|(_, (_, has_cells))| *has_cells);
            let values = with_cells.map(|(value, _)| ValueColumn::zeros(table, value, slots));
            Filling { values: values.collect(), has_row: vec![0; slots.next_multiple_of(64)] }
        };
        let mut fillings = Vec::from_iter(routes.plan.frames.iter().map(|_| None));
        let others = routes.fill(sheets, &mut fillings, blank)?;
        let fillings: Vec<Filling> = fillings.into_iter().collect::<Option<_>>()?;

        let mut used = BitSet::default();
        let chunk = |(draft, Filling { values, has_row })| {
            self.frame((draft, &has_row), values, stamp, &mut used)
        };
        let chunks = Vec::from_iter(routes.plan.frames.iter().zip(fillings).map(chunk));
        self.keep_bursts(&routes.plan, &chunks, (sheets.rows(), others.len()), last_wins, &all)?;
        Some((chunks, others))
    }

    fn route(&self, sheets: &Sheets, all: &Series) -> Option<Routes> {
        let mut planner = BurstPlanner::new(self, all, (sheets.bursts(), sheets.rows()))?;
        let (columns, mut seats) = (sheets.dictionaries().last()?, vec![None; sheets.lines()]);
        for at in 0..sheets.bursts() {
            let Burst { line, time, rows, .. } = sheets.burst(at);
            if seats[line].is_none() {
                let any_series = || all.find_one(&sheets.any_key_of(at)?, (0, 0));
                let columns = columns.iter().copied();
                seats[line] = Some(planner.find_line(sheets.stem(line), any_series, columns)?);
            }
            planner.add(seats[line]?, time, rows)?;
        }
        let (plan, visits) = planner.finish(Vec::new())?;
        let mut pieces = plan.pieces.iter().peekable();
        let frame_of = |burst: usize| {
            while pieces.next_if(|it| it.rows.end <= sheets.burst(burst).rows.start).is_some() {}
            pieces.peek()?.frame
        };
        let frames = (0..sheets.bursts()).map(frame_of).collect();
        let columns = visits.into_iter().map(|visit| visit.columns).collect();
        let (visits, lines) = seats.into_iter().map(Option::unwrap_or_default).unzip();
        Some(Routes { plan, columns, visits, lines, frames })
    }
}

impl Routes {
    /// Returns the rows that are left over. Nothing if a row has a column that its roster lacks. A frame is made `blank` only
    /// when its turn comes, and so is filled while it is in the processor's cache.
    fn fill(
        &self,
        sheets: &Sheets,
        fillings: &mut [Option<Filling>],
        blank: impl Fn(usize) -> Filling,
    ) -> Option<Rows> {
        let left_over = (0..sheets.bursts()).filter(|&burst| self.frames[burst].is_none());
        let (mut shares, mut has_stranger) = (Vec::<Share>::new(), false);
        let others = sheets.read(&Vec::from_iter(left_over), |piece| match piece {
            Piece::Sheet(bursts) => {
                shares.clear();
                for (burst, frame) in bursts.filter_map(|it| Some((it, self.frames[it]? as usize)))
                {
                    let Burst { line, is_loose: false, .. } = sheets.burst(burst) else { continue };
                    let at = shares.iter().rposition(|it| it.frame == frame).unwrap_or_else(|| {
                        let lines = vec![0; sheets.lines().div_ceil(64)];
                        shares.push(Share { frame, visit: self.visits[line], lines });
                        shares.len() - 1
                    });
                    shares[at].lines[line / 64] |= 1 << (line % 64);
                }
            }
            Piece::Column { value, column, present, cells } => {
                for Share { frame, visit, lines } in &shares {
                    let own = present.iter().zip(lines).map(|(present, own)| present & own);
                    match self.columns[*visit][column] {
                        NO_COLUMN => has_stranger |= own.into_iter().any(|word| word != 0),
                        first => fillings[*frame].get_or_insert_with(|| blank(*frame)).put(
                            (value, first),
                            own,
                            &self.lines,
                            cells,
                        ),
                    }
                }
            }
            Piece::Loose { value, burst, columns, cells } => {
                let Some(frame) = self.frames[burst] else { return };
                let (line, frame) = (sheets.burst(burst).line, frame as usize);
                let filling = fillings[frame].get_or_insert_with(|| blank(frame));
                for (&column, &cell) in columns.iter().zip(cells) {
                    match self.columns[self.visits[line]][column as usize] {
                        NO_COLUMN => has_stranger = true,
                        first => filling.put((value, first), [1], &self.lines[line..], &[cell]),
                    }
                }
            }
        })?;
        (!has_stranger).then_some(others)
    }
}

impl Filling {
    /// Puts the cells that have their bits in `picked` each in its line of the column that begins at a slot.
    #[inline]
    fn put(
        &mut self,
        (value, first): (usize, u16),
        picked: impl IntoIterator<Item = u64>,
        lines: &[u16],
        cells: &[u64],
    ) {
        let slots = &mut self.values[value].bits[usize::from(first)..];
        let has_row = &mut self.has_row[usize::from(first)..][..slots.len()];
        let lines = &lines[..cells.len()];
        for (start, word) in (0..).step_by(64).zip(picked) {
            for at in ones(word).map(|at| start + at as usize) {
                let line = usize::from(lines[at]);
                (slots[line], has_row[line]) = (cells[at], 1);
            }
        }
    }
}
