//! Reading a [packed](super::Packed) chunk as [strips](crate::strip): a page is a strip, with the lanes that are not
//! wanted left out of its masks.

use std::ops::Range;

use trefoil_kernels::lanes::{Isa, LANES, Magnitudes};
use trefoil_model::Result;

use super::{Packed, ticks_in};
use crate::memtable::{Chunk, Ended, MADE_FROM_ITS_ROWS};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::series::Tags;
use crate::strip::{STACK_ROWS, Strip, Visit};

/// About so many readings are read at a time.
const READINGS: usize = 16 << 10;

/// Reads one packed chunk after another, in the same memory.
#[derive(Default)]
pub struct PageReader {
    /// The frames that are read, and a bit for each that the predicate's stamp has.
    rows: Range<usize>,
    written: u32,
    /// The roster's strips with the lanes that are still to be read, and how many have none left.
    strips: Vec<(usize, u16)>,
    done: usize,
    hidden: Vec<Ended>,
    /// The strips of the stack at hand, each with its first slot and its lanes.
    stack: Vec<(usize, usize, u16)>,
}

impl PageReader {
    pub fn open(&mut self, chunk: &WithReplacements<Chunk>, packed: &Packed, wanted: &Predicate) {
        self.rows = ticks_in(&packed.ticks, wanted.time);
        let is_written = |&row: &usize| packed.ticks[row].stamp <= wanted.stamp;
        self.written = self.rows.clone().filter(is_written).fold(0, |all, row| all | 1 << row);
        self.strips.clear();
        if self.written != 0 {
            self.strips = packed.roster.strips_with(wanted.series.as_ref());
        }
        let hidden = packed.ended(&chunk.replacements, wanted);
        (self.hidden, self.done) = (hidden.expect(MADE_FROM_ITS_ROWS), 0);
    }

    /// Gives `visit` some more strips, and says whether any are left after those. Series that agree in the `telling`
    /// tags may be stacked.
    pub fn read(
        &mut self,
        (chunk, packed): (&Chunk, &Packed),
        (strip, telling): (&mut Strip, Tags),
        visit: Visit,
    ) -> Result<bool> {
        let end = self.strips.len().min(self.done + READINGS / LANES / self.rows.len().max(1));
        for near in self.strips[self.done..end].chunk_by(|a, b| a.0 + 1 == b.0) {
            let values = strip.columns.iter().filter_map(|it| chunk.position_of(it.value));
            values.for_each(|at| packed.prefetch(at, near[0].0..near[0].0 + near.len()));
        }
        while self.done < end {
            self.take_stack(packed, telling);
            self.fill((strip, telling), chunk, packed);
            let (stack, ticks) = (&self.stack[..], &packed.ticks[self.rows.clone()]);
            let (width, lines) = (stack.len() as u32, packed.roster.lines as u32);
            visit(strip, &|row, lane| {
                let slot = (stack[(row as u32 % width) as usize].1 + lane) as u32;
                ticks[(row as u32 / width) as usize].times.of((slot % lines) as usize)
            })?;
        }
        Ok(self.done < self.strips.len())
    }

    /// Takes the next strip, or as much of the next few as has only series that are like its first.
    fn take_stack(&mut self, Packed { roster, .. }: &Packed, telling: Tags) {
        let (strip, lanes) = self.strips[self.done];
        let slots = roster.slots_of(strip);
        let first = slots.start + lanes.trailing_zeros() as usize;
        let end = slots.end.max(first + roster.alike_from(first as u32, telling));
        self.stack.clear();
        while let Some((strip, lanes)) = self.strips.get_mut(self.done)
            && self.stack.len() < STACK_ROWS / self.rows.len()
            && let start = roster.slots_of(*strip).start
            && let alike @ 1.. =
                *lanes & ((1u32 << end.saturating_sub(start).min(LANES)) - 1) as u16
        {
            self.stack.push((*strip, start, alike));
            *lanes &= !alike;
            if *lanes != 0 {
                break;
            }
            self.done += 1;
        }
    }

    fn fill(&self, (strip, telling): (&mut Strip, Tags), chunk: &Chunk, packed: &Packed) {
        let (rows, width) = (&self.rows, self.stack.len());
        let (len, (_, first, lanes)) = (width * rows.len(), self.stack[0]);
        strip.is_stack = width > 1;
        // Each lane that any row uses needs a series. One that the first strip does not want has that of one that it does.
        let mut slot = first + lanes.trailing_zeros() as usize;
        let end = LANES - self.stack.iter().fold(0, |all, it| all | it.2).leading_zeros() as usize;
        let are_alike = slot + packed.roster.alike_from(slot as u32, telling) >= first + end;
        strip.shared_tags = if are_alike { telling } else { 0 };
        strip.series.clear();
        strip.series.extend((0..end).map(|lane| {
            slot = if lanes >> lane & 1 == 1 { first + lane } else { slot };
            packed.roster.series[slot]
        }));
        strip.step = 0;
        strip.spans.clear();
        for tick in &packed.ticks[rows.clone()] {
            strip.spans.extend(std::iter::repeat_n(tick.time, width));
        }
        strip.present.resize(len, 0);
        strip.columns.iter_mut().for_each(|numbers| numbers.reset(len));

        for (block, &(own, first, lanes)) in self.stack.iter().enumerate() {
            let masks = &mut strip.present[block..];
            packed.page(0, own).masks(rows.clone(), masks, width);
            for (row, mask) in rows.clone().zip(masks.iter_mut().step_by(width)) {
                *mask &= lanes & ((self.written >> row & 1) as u16).wrapping_neg();
            }
            let hidden =
                &self.hidden[self.hidden.partition_point(|it| (it.slot as usize) < first)..];
            for it in hidden.iter().take_while(|it| (it.slot as usize) < first + LANES) {
                masks[(it.row as usize - rows.start) * width] &= !(1 << (it.slot as usize - first));
            }
        }
        for numbers in &mut strip.columns {
            let Some(at) = chunk.position_of(numbers.value) else {
                (0..len).for_each(|row| numbers.set_nulls(row, u16::MAX, len));
                continue;
            };
            if let [(own, ..)] = self.stack[..] {
                numbers.unpack(&packed.page(at, own), rows.clone(), 0);
                continue;
            }
            let mut magnitudes = Some(Magnitudes::NONE);
            for (block, &(own, ..)) in self.stack.iter().enumerate() {
                let (page, out) = (packed.page(at, own), &mut numbers.rows[block..]);
                let own = Isa::chosen().unpack_numbers(&page, rows.clone(), out, width);
                magnitudes = magnitudes.zip(own).map(|(all, own)| all.with(own));
            }
            (numbers.are_decimals, numbers.magnitudes) = (magnitudes.is_some(), magnitudes);
        }
    }
}
