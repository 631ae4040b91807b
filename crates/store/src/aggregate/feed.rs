//! Giving the values of strips to formulas that have no kernel, from a [backlog](super::backlog).
//!
//! Readings repeat a great deal, and are quick to count. So where that will do, a formula sees each value of a cell once.

use std::ops::Range;

use trefoil_exact::Decimals;
use trefoil_kernels::lanes::{Arithmetic, Digits, Isa, Row};
use trefoil_model::Result;

use super::backlog::{ALL_CELLS, Backlog};
use super::bands::Bands;
use super::calls::{self, Compaction};
use super::formulas::Outline;
use super::own_states::{Values, counted, set_of, sketch_of};
use super::partial::Partial;
use super::question::Question;
use super::rows::Adder;
use super::sheet::Column;
use super::stretches::Stretches;
use crate::rowset::RowSet;
use crate::strip::Numbers;

/// A formula is given about so many values at a time.
const BATCH_VALUES: usize = 16 << 10;
/// A cell's states are merged once it has so many.
const MAX_STATES: usize = 8;

/// What the values are added to.
type Target<'a> = (&'a Question, &'a mut Partial, &'a mut Adder);

enum Purpose {
    /// The part at this position is a sketch of what some arithmetic makes of the values.
    Sketch(usize, Arithmetic),
    /// That one is the set of the values.
    Distinct(usize),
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

pub struct Feed {
    purpose: Purpose,
    /// The position of its value among those that are read.
    value: usize,
    backlog: Backlog<f64>,
    /// The codes of decimals that have so many places.
    codes: Backlog<i32>,
    places: u8,
    /// The memory of the states that it has given to cells.
    state_bytes: usize,
}

impl Feed {
    /// For some parts that have one formula, of one value.
    pub fn of_parts(parts: Range<usize>, outline: Option<&Outline>, value: usize) -> Box<Self> {
        let purpose = match outline {
            Some(Outline::Sketch(it)) => Purpose::Sketch(parts.start, it.clone()),
            Some(Outline::Distinct) => Purpose::Distinct(parts.start),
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
        Box::new(Self { purpose, value, backlog, codes, places: 0, state_bytes: 0 })
    }

    pub fn bytes(&self) -> usize {
        self.backlog.bytes() + self.codes.bytes() + self.state_bytes
    }

    /// Whether it does arithmetic itself, which is only right for [usual](trefoil_kernels::lanes::Isa::are_usual) values.
    pub fn computes(&self) -> bool {
        matches!(&self.purpose, Purpose::Sketch(_, it) if !it.is_empty())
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
            let is_alike = self.places == digits.scale.places();
            let due = if is_alike { self.codes.due(bands) } else { Some(ALL_CELLS) };
            let given = due.map_or(Ok(0), |bound| self.drain(bound, target))?;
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
        let given = self.backlog.due(bands).map_or(Ok(0), |bound| self.drain(bound, target))?;
        self.backlog.push(bands, len, |out| isa.gather(&rows[..len], portions, &bands.sets, out));
        Ok(given)
    }

    /// Adds the values that wait.
    pub fn finish(&mut self, target: Target) -> Result<()> {
        self.drain(ALL_CELLS, target)?;
        self.state_bytes = 0;
        Ok(())
    }

    /// Adds those of the cells below a bound. Says how many it gave to formulas.
    fn drain(&mut self, bound: usize, target: Target) -> Result<usize> {
        match self.purpose {
            Purpose::Sketch(part, _) | Purpose::Distinct(part) => {
                self.drain_to_states(part, bound, target)
            }
            Purpose::Parts { .. } | Purpose::Question => self.drain_to_formulas(bound, target),
        }
    }

    /// Most cells get all their values at once. So each state is serialised while it is near the processor, and none is kept.
    fn drain_to_states(
        &mut self,
        part: usize,
        bound: usize,
        (question, partial, _): Target,
    ) -> Result<usize> {
        let Self { purpose, backlog, codes, places, state_bytes, .. } = self;
        let (Column::Calls(call, cells), mut bytes) =
            (&mut partial.sheet.columns[part], Vec::new())
        else {
            unreachable!("only a call has such states")
        };
        let mut add = |cell: u32, values: Values| {
            match &*purpose {
                Purpose::Sketch(_, arithmetic) => sketch_of(arithmetic.steps(), values, &mut bytes),
                _ => set_of(values, &mut bytes),
            }
            let own = &mut cells[cell as usize];
            let before = own.heap_bytes();
            own.push(&bytes);
            if own.all().len() >= MAX_STATES {
                let call = &*question.aggregate.formulas[*call];
                calls::compact(call, std::slice::from_mut(own), Compaction::All)?;
            }
            *state_bytes = (*state_bytes + own.heap_bytes()).saturating_sub(before);
            Ok(())
        };
        backlog.drain(bound, |cell, values| add(cell, Values::Doubles(values)))?;
        codes.drain(bound, |cell, codes| add(cell, Values::Codes(*places, codes)))?;
        Ok(0)
    }

    fn drain_to_formulas(
        &mut self,
        bound: usize,
        (question, partial, adder): Target,
    ) -> Result<usize> {
        let Self { purpose, value, backlog, codes, places, .. } = self;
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
        let mut add = |cell, values: Values| {
            let bits = &mut batch.rows.values[*value].bits;
            let (different, doubles, readings) = match values {
                Values::Codes(places, codes) => {
                    (Some(counted(places, codes)), &[][..], codes.len())
                }
                Values::Doubles(it) if purpose.needs_each() => (None, it, it.len()),
                Values::Doubles(it) => (Decimals::of(it), it, it.len()),
            };
            if let Some(mut different) = different {
                different.tidy();
                bits.extend(different.iter().map(|it| it.0.to_bits()));
                batch.repeats.extend(different.iter().map(|it| it.1));
            } else {
                bits.extend(doubles.iter().map(|it| it.to_bits()));
                batch.repeats.resize(bits.len(), 1);
            }
            batch.readings += readings;
            batch.stretches.extend(cell, bits.len());
            if batch.readings >= BATCH_VALUES { give(&mut batch) } else { Ok(()) }
        };
        backlog.drain(bound, |cell, all| {
            all.chunks(BATCH_VALUES).try_for_each(|some| add(cell, Values::Doubles(some)))
        })?;
        codes.drain(bound, |cell, all| {
            all.chunks(2 * BATCH_VALUES)
                .try_for_each(|some| add(cell, Values::Codes(*places, some)))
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
