//! Giving the values of strips to formulas that have no kernel, from a [backlog](super::backlog).
//!
//! Readings repeat a great deal, and are quick to count. So where that will do, a formula sees each value of a cell once.

use std::ops::Range;

use foldhash::HashMap;
use serde::Serialize;
use trefoil_exact::{Decimals, Distinct, Sketch};
use trefoil_kernels::lanes::{Arithmetic, Digits, Isa, Row};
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
use crate::strip::Numbers;

/// A formula is given about so many values at a time.
const BATCH_VALUES: usize = 16 << 10;

/// What the values are added to.
type Target<'a> = (&'a Question, &'a mut Partial, &'a mut Adder);

enum Purpose {
    /// The part at this position is a sketch of what some arithmetic makes of the values.
    Sketch(usize, Arithmetic, OwnStates<Sketch>),
    /// That one is the set of the values.
    Distinct(usize, OwnStates<Distinct>),
    /// Some parts take the values, and perhaps need each only once.
    Parts { parts: Range<usize>, ignore_repeats: bool },
    /// The values have yet to meet the question's formulas for rows and keys, and then all its parts. Their cells are places.
    Question,
}

impl Purpose {
    /// Whether a value must come as often as it was read.
    fn needs_each(&self) -> bool {
        matches!(self, Self::Parts { ignore_repeats: false, .. })
    }
}

/// The state of a call for each cell, where the store knows what that is.
#[derive(Default)]
struct OwnStates<S> {
    of_cells: HashMap<u32, S>,
    heap_bytes: usize,
}

impl<S: Default + Serialize> OwnStates<S> {
    fn change(
        &mut self,
        cell: u32,
        heap_bytes: fn(&S) -> usize,
        change: impl FnOnce(&mut S),
    ) -> Result<()> {
        let state = self.of_cells.entry(cell).or_default();
        self.heap_bytes -= heap_bytes(state);
        change(state);
        self.heap_bytes += heap_bytes(state);
        Ok(())
    }

    fn bytes(&self) -> usize {
        self.heap_bytes + self.of_cells.capacity() * size_of::<(u32, S)>()
    }

    fn move_into(&mut self, column: &mut Column, tidy: fn(&mut S)) {
        let (Column::Calls(_, cells), mut bytes) = (column, Vec::new()) else {
            unreachable!("only a call has such states")
        };
        for (cell, mut state) in self.of_cells.drain() {
            tidy(&mut state);
            bytes.clear();
            postcard::to_io(&state, &mut bytes).expect("plain data serialises");
            cells[cell as usize].push(&bytes);
        }
        self.heap_bytes = 0;
    }
}

/// Some values of one cell.
enum Values<'a> {
    Doubles(&'a [f64]),
    /// With how many readings they stand for.
    Counted(Decimals, usize),
}

pub struct Feed {
    purpose: Purpose,
    /// The position of its value among those that are read.
    value: usize,
    backlog: Backlog<f64>,
    /// The codes of decimals that have so many places.
    codes: Backlog<i32>,
    places: u8,
}

impl Feed {
    /// For some parts that have one formula, of one value.
    pub fn of_parts(parts: Range<usize>, outline: Option<&Outline>, value: usize) -> Box<Self> {
        let purpose = match outline {
            Some(Outline::Sketch(it)) => {
                Purpose::Sketch(parts.start, it.clone(), OwnStates::default())
            }
            Some(Outline::Distinct) => Purpose::Distinct(parts.start, OwnStates::default()),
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
        let (backlog, codes) = Default::default();
        Box::new(Self { purpose, value, backlog, codes, places: 0 })
    }

    pub fn bytes(&self) -> usize {
        let own = match &self.purpose {
            Purpose::Sketch(.., sketches) => sketches.bytes(),
            Purpose::Distinct(_, sets) => sets.bytes(),
            Purpose::Parts { .. } | Purpose::Question => 0,
        };
        self.backlog.bytes() + self.codes.bytes() + own
    }

    /// Whether it does arithmetic itself, which is only right for [usual](trefoil_kernels::lanes::Isa::are_usual) values.
    pub fn computes(&self) -> bool {
        matches!(&self.purpose, Purpose::Sketch(_, it, _) if !it.is_empty())
    }

    /// Takes the readings that some masks have, and may use some `room` for rows. Says how many values it gave to formulas.
    pub fn add(
        &mut self,
        bands: &Bands,
        (numbers, masks): (&Numbers, &[u16]),
        room: &mut Vec<Row>,
        target: Target,
    ) -> Result<usize> {
        let (isa, len, portions) = (Isa::chosen(), masks.len(), bands.portions(masks));
        let digits = numbers.digits(len);
        let counts =
            |it: &Digits| !self.purpose.needs_each() && it.scale.places() <= Decimals::MAX_PLACES;
        if let Some(digits) = digits.filter(counts) {
            let is_due = self.codes.is_due(bands) || self.places != digits.scale.places();
            let given = if is_due { self.drain(target)? } else { 0 };
            self.places = digits.scale.places();
            self.codes.push(bands, len, |out| isa.gather_codes(digits, portions, &bands.sets, out));
            return Ok(given);
        }
        let mut rows = &numbers.rows;
        if let Some(digits) = digits {
            room.resize(room.len().max(len), Row::default());
            isa.widen(digits, room);
            rows = room;
        }
        let given = if self.backlog.is_due(bands) { self.drain(target)? } else { 0 };
        self.backlog.push(bands, len, |out| isa.gather(&rows[..len], portions, &bands.sets, out));
        Ok(given)
    }

    /// Adds the values that wait, and moves its own states into their cells.
    pub fn finish(&mut self, (question, partial, adder): Target) -> Result<()> {
        self.drain((question, partial, adder))?;
        let columns = &mut partial.sheet.columns;
        match &mut self.purpose {
            Purpose::Sketch(part, _, sketches) => {
                sketches.move_into(&mut columns[*part], Sketch::tidy)
            }
            Purpose::Distinct(part, sets) => sets.move_into(&mut columns[*part], Distinct::tidy),
            Purpose::Parts { .. } | Purpose::Question => {}
        }
        Ok(())
    }

    fn drain(&mut self, (question, partial, adder): Target) -> Result<usize> {
        let Self { purpose, value, backlog, codes, places } = self;
        if let Purpose::Distinct(_, sets) = purpose {
            let bytes = Distinct::heap_bytes;
            backlog.drain(|cell, values| sets.change(cell, bytes, |it| it.add_doubles(values)))?;
            codes
                .drain(|cell, codes| sets.change(cell, bytes, |it| it.add_codes(*places, codes)))?;
            return Ok(0);
        }
        let mut drain_both = |add: &mut dyn FnMut(u32, Values) -> Result<()>| {
            backlog.drain(|cell, values| add(cell, Values::Doubles(values)))?;
            codes.drain(|cell, codes| {
                let counted = Decimals::of_codes(*places, codes).expect("they have few places");
                add(cell, Values::Counted(counted, codes.len()))
            })
        };
        if let Purpose::Sketch(_, arithmetic, sketches) = purpose {
            drain_both(&mut |cell, values| {
                sketches.change(cell, Sketch::heap_bytes, |sketch| match values {
                    Values::Doubles(values) => sketch.add_after(arithmetic.steps(), values),
                    Values::Counted(decimals, _) => {
                        sketch.add_decimals(arithmetic.steps(), decimals)
                    }
                })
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
        drain_both(&mut |cell, mut values| {
            if let Values::Doubles(doubles) = values
                && let Some(different) =
                    (!purpose.needs_each()).then(|| Decimals::of(doubles)).flatten()
            {
                values = Values::Counted(different, doubles.len());
            }
            let bits = &mut batch.rows.values[*value].bits;
            batch.readings += match values {
                Values::Counted(mut different, readings) => {
                    different.tidy();
                    bits.extend(different.iter().map(|it| it.0.to_bits()));
                    batch.repeats.extend(different.iter().map(|it| it.1));
                    readings
                }
                Values::Doubles(doubles) => {
                    bits.extend(doubles.iter().map(|it| it.to_bits()));
                    batch.repeats.resize(bits.len(), 1);
                    doubles.len()
                }
            };
            batch.stretches.extend(cell, bits.len());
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
