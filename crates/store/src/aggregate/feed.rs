//! Giving the values of strips to a formula that has no kernel, from its [backlog](super::backlog).

use std::ops::Range;

use foldhash::HashMap;
use trefoil_exact::{Decimals, Sketch};
use trefoil_kernels::lanes::Row;
use trefoil_model::Result;

use super::backlog::Backlog;
use super::bands::Bands;
use super::formulas::Outline;
use super::partial::Partial;
use super::question::Question;
use super::rows::Adder;
use super::sheet::Column;
use super::stretches::Stretches;
use crate::rowset::RowSet;

/// A formula is given about so many values at a time.
const BATCH_VALUES: usize = 16 << 10;

/// The parts that the formula is for, and what has them.
type Target<'a> = (&'a Question, &'a Range<usize>, &'a mut Partial, &'a mut Adder);

pub struct Feed {
    outline: Option<Outline>,
    /// The position of the formula's value among those that are read.
    value: usize,
    backlog: Backlog,
    /// That of each cell, if the formula's state is one, and their memory.
    sketches: HashMap<u32, Sketch>,
    sketch_bytes: usize,
}

impl Feed {
    pub fn new(outline: Option<Outline>, value: usize) -> Self {
        let (backlog, sketches) = Default::default();
        Self { outline, value, backlog, sketches, sketch_bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.backlog.bytes()
            + self.sketch_bytes
            + self.sketches.capacity() * size_of::<(u32, Sketch)>()
    }

    /// Whether it does arithmetic itself, which is only right for [usual](trefoil_kernels::lanes::Isa::are_usual) values.
    pub fn computes(&self) -> bool {
        matches!(&self.outline, Some(Outline::Sketch(it)) if !it.is_empty())
    }

    /// Takes the readings that some masks have. Says how many values the formula itself was given.
    pub fn add(
        &mut self,
        bands: &Bands,
        (rows, masks): (&[Row], &[u16]),
        target: Target,
    ) -> Result<usize> {
        let given = if self.backlog.is_due(bands) { self.drain(target)? } else { 0 };
        self.backlog.push(bands, rows, masks);
        Ok(given)
    }

    /// Moves its sketches into their cells, or gives the formula the values that wait.
    pub fn finish(&mut self, (question, parts, partial, adder): Target) -> Result<()> {
        self.drain((question, parts, partial, adder))?;
        let mut bytes = Vec::new();
        if let Column::Calls(_, cells) = &mut partial.sheet.columns[parts.start] {
            for (cell, sketch) in self.sketches.drain() {
                bytes.clear();
                postcard::to_io(&sketch, &mut bytes).expect("plain data serialises");
                cells[cell as usize].push(&bytes);
            }
        }
        self.sketch_bytes = 0;
        Ok(())
    }

    fn drain(&mut self, (question, parts, partial, adder): Target) -> Result<usize> {
        if let Some(Outline::Sketch(arithmetic)) = &self.outline {
            self.backlog.drain(|cell, values| {
                let sketch = self.sketches.entry(cell).or_default();
                self.sketch_bytes -= sketch.heap_bytes();
                sketch.add_after(arithmetic.steps(), values);
                self.sketch_bytes += sketch.heap_bytes();
                Ok(())
            })?;
            return Ok(0);
        }
        let (mut rows, mut stretches, mut given) =
            (RowSet::of(question.blank_values()), Stretches::default(), 0);
        let mut give = |rows: &mut RowSet, stretches: &mut Stretches| {
            given += stretches.rows();
            let outcome = adder.add_passed(rows, std::mem::take(stretches), partial, parts.clone());
            rows.clear();
            outcome
        };
        let ignores_repeats = matches!(self.outline, Some(Outline::OfDifferent));
        self.backlog.drain(|cell, values| {
            let bits = &mut rows.values[self.value].bits;
            match ignores_repeats.then(|| Decimals::of(values)).flatten() {
                Some(different) => bits.extend(different.iter().map(|it| it.0.to_bits())),
                None => bits.extend(values.iter().map(|it| it.to_bits())),
            }
            stretches.extend(cell, bits.len());
            if bits.len() >= BATCH_VALUES { give(&mut rows, &mut stretches) } else { Ok(()) }
        })?;
        if stretches.rows() > 0 {
            give(&mut rows, &mut stretches)?;
        }
        Ok(given)
    }
}
