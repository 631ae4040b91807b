//! Giving the values of strips to formulas that have no kernel, from a [backlog](super::backlog).
//!
//! Readings repeat a great deal, and are quick to count. So where that will do, a formula sees each value of a cell once.

use std::ops::Range;

use foldhash::HashMap;
use trefoil_exact::{Decimals, Sketch};
use trefoil_kernels::lanes::{Arithmetic, Row};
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

/// What the values are added to.
type Target<'a> = (&'a Question, &'a mut Partial, &'a mut Adder);

enum Purpose {
    /// The part at this position is a sketch of what some arithmetic makes of the values.
    Sketch(usize, Arithmetic),
    /// Some parts take the values, and perhaps need each only once.
    Parts { parts: Range<usize>, ignore_repeats: bool },
    /// The values have yet to meet the question's formulas for rows and keys, and then all its parts. Their cells are places.
    Question,
}

pub struct Feed {
    purpose: Purpose,
    /// The position of its value among those that are read.
    value: usize,
    backlog: Backlog,
    /// That of each cell, and their memory.
    sketches: HashMap<u32, Sketch>,
    sketch_bytes: usize,
}

impl Feed {
    /// For some parts that have one formula, of one value.
    pub fn of_parts(parts: Range<usize>, outline: Option<&Outline>, value: usize) -> Box<Self> {
        let purpose = match outline {
            Some(Outline::Sketch(it)) => Purpose::Sketch(parts.start, it.clone()),
            _ => Purpose::Parts {
                parts,
                ignore_repeats: matches!(outline, Some(Outline::OfDifferent)),
            },
        };
        Self::new(purpose, value)
    }

    /// For a question that [is of one double](Question::is_of_one_double).
    pub fn of_question() -> Box<Self> {
        Self::new(Purpose::Question, 0)
    }

    fn new(purpose: Purpose, value: usize) -> Box<Self> {
        let (backlog, sketches) = Default::default();
        Box::new(Self { purpose, value, backlog, sketches, sketch_bytes: 0 })
    }

    pub fn bytes(&self) -> usize {
        self.backlog.bytes()
            + self.sketch_bytes
            + self.sketches.capacity() * size_of::<(u32, Sketch)>()
    }

    /// Whether it does arithmetic itself, which is only right for [usual](trefoil_kernels::lanes::Isa::are_usual) values.
    pub fn computes(&self) -> bool {
        matches!(&self.purpose, Purpose::Sketch(_, it) if !it.is_empty())
    }

    /// Takes the readings that some masks have. Says how many values it gave to formulas.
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

    /// Adds the values that wait, and moves any sketches into their cells.
    pub fn finish(&mut self, (question, partial, adder): Target) -> Result<()> {
        self.drain((question, partial, adder))?;
        let mut bytes = Vec::new();
        if let Purpose::Sketch(part, _) = self.purpose
            && let Column::Calls(_, cells) = &mut partial.sheet.columns[part]
        {
            for (cell, mut sketch) in self.sketches.drain() {
                sketch.tidy();
                bytes.clear();
                postcard::to_io(&sketch, &mut bytes).expect("plain data serialises");
                cells[cell as usize].push(&bytes);
            }
        }
        self.sketch_bytes = 0;
        Ok(())
    }

    fn drain(&mut self, (question, partial, adder): Target) -> Result<usize> {
        let Self { purpose, value, backlog, sketches, sketch_bytes } = self;
        if let Purpose::Sketch(_, arithmetic) = purpose {
            backlog.drain(|cell, values| {
                let sketch = sketches.entry(cell).or_default();
                *sketch_bytes -= sketch.heap_bytes();
                sketch.add_after(arithmetic.steps(), values);
                *sketch_bytes += sketch.heap_bytes();
                Ok(())
            })?;
            return Ok(0);
        }
        let (rows, mut given) = (RowSet::of(question.blank_values()), 0);
        let mut batch =
            Batch { rows, stretches: Stretches::default(), repeats: Vec::new(), readings: 0 };
        let mut give = |Batch { rows, stretches, repeats, readings }: &mut Batch| {
            let stretches = std::mem::take(stretches);
            given += stretches.rows();
            match &*purpose {
                _ if *readings == 0 => {}
                Purpose::Parts { parts, .. } => {
                    adder.add_passed(rows, stretches, partial, parts.clone())?
                }
                _ => adder.add_placed((rows, stretches, Some(repeats)), partial, false)?,
            }
            rows.clear();
            repeats.clear();
            *readings = 0;
            Ok(())
        };
        let needs_each = matches!(purpose, Purpose::Parts { ignore_repeats: false, .. });
        backlog.drain(|cell, values| {
            let bits = &mut batch.rows.values[*value].bits;
            if !needs_each && let Some(different) = Decimals::of(values) {
                bits.extend(different.iter().map(|it| it.0.to_bits()));
                batch.repeats.extend(different.iter().map(|it| it.1));
            } else {
                bits.extend(values.iter().map(|it| it.to_bits()));
                batch.repeats.resize(bits.len(), 1);
            }
            batch.stretches.extend(cell, bits.len());
            batch.readings += values.len();
            if batch.readings >= BATCH_VALUES { give(&mut batch) } else { Ok(()) }
        })?;
        give(&mut batch)?;
        Ok(given)
    }
}

/// Values on their way to a formula, how many readings each stands for, and the sum of those.
struct Batch {
    rows: RowSet,
    stretches: Stretches,
    repeats: Vec<u32>,
    readings: usize,
}
