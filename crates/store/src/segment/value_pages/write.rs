//! Coding the [planned](super::plan) strips of a block.

use std::ops::Range;

use trefoil_kernels::lanes::{Isa, LANES, Page, Row};
use trefoil_kernels::scale::{ladder, to_cells, to_integers};
use trefoil_kernels::varint::{put_section, put_signed, put_unsigned};
use trefoil_model::{ColumnType, Result};

use super::plan::{Planner, StripPlan};
use crate::segment::beat::Jump;
use crate::segment::keys::for_each_kept;
use crate::segment::plan::{Plan, Planned};
use crate::segment::{Ranks, Runs};
use crate::series::Dictionary;
use crate::value_column::is_odd;

/// Lanes that have no scale in common take far more room together than each would alone. So a strip's pages may take
/// only so many times the bits that the first few values of each lane do, and so many more for each value.
const MOST_GROWTH: usize = 2;
const SPARE_BITS: usize = 24;
const SAMPLE: usize = 16;

/// Codes the pages of one block after another, in the same memory.
#[derive(Default)]
pub struct PageEncoder {
    /// For each of the table's values, and then for the presence.
    columns: Vec<Column>,
    has_presence: bool,
    /// The strip at hand: the rows that one lane after another has readings in, and the lanes that each row has.
    places: Vec<Range<usize>>,
    present: Vec<u16>,
    /// One of its values.
    rows: Vec<Row>,
    masks: Vec<u16>,
    integers: Vec<i64>,
    cells: Vec<u64>,
}

#[derive(Default)]
struct Column {
    starts: Vec<[u8; 4]>,
    bytes: Vec<u8>,
}

impl Column {
    /// Appends the pages of a strip, and gives their bytes.
    fn push(&mut self, ty: ColumnType, rows: &[Row], masks: &[u16]) -> usize {
        let before = self.bytes.len();
        Isa::chosen().pack_pages(ty, rows, masks, &mut self.bytes);
        let mut start = before;
        while let Some(page) = Page::parse(&self.bytes[start..]) {
            self.starts.push((start as u32).to_le_bytes());
            start += page.len();
        }
        start - before
    }

    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.starts.as_flattened());
        out.extend_from_slice(&self.bytes);
    }
}

fn lanes_of<'a>(
    runs: &'a [&Planned],
    strip: &StripPlan,
) -> impl Iterator<Item = &'a Planned> + Clone + use<'a> {
    runs[strip.runs.clone()].iter().copied().filter(|run| !run.is_replaced())
}

impl PageEncoder {
    /// Codes the live ones of some runs, which `planner` has just planned. Says whether the pages are worth keeping.
    pub fn encode(
        &mut self,
        (all, plan): (&Runs, &Plan),
        runs: &[&Planned],
        planner: &Planner,
    ) -> Result<bool> {
        let values = &all.rows.values;
        self.columns.resize_with(values.len() + 1, Column::default);
        for column in &mut self.columns {
            column.starts.clear();
            column.bytes.clear();
        }
        self.has_presence = values.len() > 1 || values[0].ty == ColumnType::Text || {
            let is_null = |&row: &u32| values[0].is_null(row as usize);
            values[0].has_nulls() && runs.iter().any(|run| plan.loose_rows(run).iter().any(is_null))
        };
        for strip in &planner.strips {
            let lanes = lanes_of(runs, strip);
            self.place(plan, lanes.clone(), (planner, strip));
            let (mut bits, mut allowed) = (0, 0);
            for (value, ty) in values.iter().map(|it| it.ty).enumerate() {
                if ty == ColumnType::Text {
                    continue;
                }
                self.fill((all, plan), lanes.clone(), value)?;
                let own = 8 * self.columns[value].push(ty, &self.rows, &self.masks);
                let cells = self.present.len() * lanes.clone().count();
                let is_large = own > SPARE_BITS * cells;
                bits += own;
                allowed += SPARE_BITS * cells;
                allowed += if is_large { MOST_GROWTH * self.bits_apart(ty) } else { 0 };
            }
            if bits > allowed + 8 * 4 * LANES * values.len() {
                return Ok(false);
            }
            if self.has_presence {
                self.rows[..self.present.len()].fill(Row::default());
                self.columns[values.len()].push(ColumnType::Int64, &self.rows, &self.present);
            }
        }
        Ok(true)
    }

    /// Finds the rows of the readings of some lanes.
    fn place<'a>(
        &mut self,
        plan: &Plan,
        lanes: impl Iterator<Item = &'a Planned>,
        (planner, strip): (&Planner, &StripPlan),
    ) {
        let Self { places, present, rows, .. } = self;
        places.clear();
        present.clear();
        present.resize((strip.ticks.end - strip.ticks.start) as usize, 0);
        rows.resize(rows.len().max(present.len()), Row::default());
        for (lane, run) in lanes.enumerate() {
            let ticks = planner.ticks_of(run, strip);
            let (ahead, mut jumps) = (ticks.first - strip.ticks.start, &ticks.jumps[..]);
            let gaps = plan.sharing.differences.gaps_of(&run.fit);
            for_each_kept(gaps, jumps[jumps.len() - 1].position as usize, |mut kept| {
                while !kept.is_empty() {
                    while jumps[1].position as usize <= kept.start {
                        jumps = &jumps[1..];
                    }
                    let Jump { position, tick } = jumps[0];
                    let row = (ahead + i64::from(tick - position) + kept.start as i64) as usize;
                    let len = kept.end.min(jumps[1].position as usize) - kept.start;
                    present[row..row + len].iter_mut().for_each(|mask| *mask |= 1 << lane);
                    places.push(row..row + len);
                    kept.start += len;
                }
            });
        }
    }

    /// Puts one of the values of some lanes into their rows.
    fn fill<'a>(
        &mut self,
        (all, plan): (&Runs, &Plan),
        lanes: impl Iterator<Item = &'a Planned>,
        value: usize,
    ) -> Result<()> {
        let Self { places, present, rows, masks, integers, cells, .. } = self;
        let (column, mut places) = (&all.rows.values[value], places.iter());
        masks.clone_from(present);
        for (lane, run) in (0..LANES).zip(lanes) {
            let (len, loose) = (run.len as usize, plan.loose_rows(run));
            cells.clear();
            let cells: &[u64] = match plan.scaled(run, value) {
                Some(scaled) if let Some(own) = all.stock.cells(scaled.integers, len) => own,
                Some(scaled) => {
                    integers.resize(len, 0);
                    all.stock.read(scaled.integers, integers)?;
                    to_cells(ladder(column.ty)[usize::from(scaled.scale)], integers, cells);
                    cells
                }
                None => {
                    cells.extend(loose.iter().map(|&row| column.bits[row as usize]));
                    cells
                }
            };
            let mut done = 0;
            while done < len {
                let own = places.next().expect("each reading has a row").clone();
                let pairs = rows[own.clone()].iter_mut().zip(&cells[done..done + own.len()]);
                pairs.for_each(|(row, &cell)| row.0[lane] = cell);
                if column.has_nulls() && !loose.is_empty() {
                    for (mask, &row) in masks[own.clone()].iter_mut().zip(&loose[done..]) {
                        *mask &= !(u16::from(column.is_null(row as usize)) << lane);
                    }
                }
                done += own.len();
            }
        }
        Ok(())
    }

    /// About the bits that the value at hand would take if each lane had pages of its own.
    fn bits_apart(&mut self, ty: ColumnType) -> usize {
        let Self { rows, masks, integers, cells, .. } = self;
        let of_lane = |lane: usize| {
            let own = rows.iter().zip(&*masks).filter(|it| it.1 >> lane & 1 == 1);
            cells.clear();
            cells.extend(own.map(|it| it.0.0[lane]).filter(|&it| !is_odd(ty, it)).take(SAMPLE));
            cells.first()?;
            to_integers(ty, cells, integers);
            let reach = integers.iter().max()?.abs_diff(*integers.iter().min()?);
            Some((u64::BITS - reach.leading_zeros()) as usize)
        };
        (0..LANES).filter_map(of_lane).sum::<usize>() * masks.len()
    }

    /// Appends the start of the block. `vector` gives the number of a run's time vector.
    pub fn put_directory(
        &self,
        (runs, planner): (&[&Planned], &Planner),
        (ranks, dictionary): (&Ranks, &Dictionary),
        mut vector: impl FnMut(&Planned) -> Result<u32>,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let (mut bytes, mut presence) = (Vec::new(), Vec::new());
        let pages = self.columns.iter().map(|it| it.starts.len()).max().unwrap_or(0);
        put_unsigned(&mut bytes, pages as u64);
        self.columns.last().into_iter().for_each(|column| column.put(&mut presence));
        put_section(&mut bytes, &presence);
        for strip @ StripPlan { step, ticks, phases, .. } in &planner.strips {
            let lanes = lanes_of(runs, strip);
            put_unsigned(&mut bytes, lanes.clone().count() as u64);
            put_unsigned(&mut bytes, (ticks.end - ticks.start) as u64);
            for number in [*step, ticks.start, phases[0], phases[1]] {
                put_signed(&mut bytes, number);
            }
            let ids = Vec::from_iter(lanes.clone().map(|run| ranks.series[run.rank as usize]));
            put_unsigned(&mut bytes, dictionary.read().differing_tags(&ids).into());
            bytes.extend(ids.into_iter().flat_map(u32::to_le_bytes));
            for run in lanes.take_while(|_| phases[0] < phases[1]) {
                bytes.extend(vector(run)?.to_le_bytes());
            }
        }
        out.push(0);
        put_section(out, &bytes);
        Ok(())
    }

    /// Appends the pages of one of the table's values.
    pub fn put_pages(&self, value: usize, out: &mut Vec<u8>) {
        self.columns[value].put(out);
    }
}
