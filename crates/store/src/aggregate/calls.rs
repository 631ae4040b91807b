//! The states of aggregate functions that the store does not know, such as `stddev` or a percentile.
//!
//! To the store, such a state is bytes. A cell holds a list of them, so merging two cells only joins
//! their lists. The function's own [`Accumulator`] is needed to add rows, to make one state of a
//! list before it is cached or sent, and to finish.

use arrow::array::{Array, ArrayRef, LargeBinaryArray, LargeBinaryBuilder, UInt32Array};
use arrow::compute::{concat, take};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trefoil_model::{Result, TimeRange};

use super::formulas::{Accumulator, Compiled};
use crate::read::scan::bug;

/// Any number of states, each after its length.
#[derive(Clone, Debug, Default)]
pub struct States(Vec<u8>);

impl States {
    pub fn push(&mut self, state: &[u8]) {
        self.0.reserve(4 + state.len());
        self.0.extend((state.len() as u32).to_le_bytes());
        self.0.extend_from_slice(state);
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let len = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
            rest.split_off(..len as usize)
        })
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.extend_from_slice(&other.0);
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity()
    }
}

impl Serialize for States {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for States {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from).map(|bytes| Self(bytes.into()))
    }
}

/// An accumulator that has a group for each cell that it has been given a row of.
pub struct Running {
    accumulator: Box<dyn Accumulator>,
    /// The group of each cell, plus one, or zero.
    groups: Vec<u32>,
    cells: Vec<u32>,
}

impl Running {
    pub fn new(call: &dyn Compiled) -> Result<Self> {
        Ok(Self { accumulator: call.accumulator()?, groups: Vec::new(), cells: Vec::new() })
    }

    /// Adds rows, which come in `stretches` of one cell, each given with its length.
    pub fn add(
        &mut self,
        columns: Vec<ArrayRef>,
        stretches: impl Iterator<Item = (usize, usize)>,
    ) -> Result<()> {
        let mut groups = Vec::with_capacity(columns.first().map_or(0, |it| it.len()));
        for (cell, len) in stretches {
            if self.groups.len() <= cell {
                self.groups.resize(cell + 1, 0);
            }
            if self.groups[cell] == 0 {
                self.cells.push(cell as u32);
                self.groups[cell] = self.cells.len() as u32;
            }
            groups.resize(groups.len() + len, self.groups[cell] as usize - 1);
        }
        self.accumulator.add(columns, &groups, self.cells.len())
    }

    pub fn bytes(&self) -> usize {
        self.accumulator.bytes() + 4 * (self.groups.len() + self.cells.len())
    }

    /// See [`Accumulator::close`].
    pub fn close(&mut self, time: TimeRange) -> Result<()> {
        self.accumulator.close(time, self.cells.len())
    }

    /// Gives each cell the state of its rows.
    pub fn finish(self, all: &mut [States]) -> Result<()> {
        let states = self.accumulator.states()?;
        let pairs = self.cells.iter().zip(states.iter().flatten());
        pairs.for_each(|(&cell, state)| all[cell as usize].push(state));
        Ok(())
    }
}

/// An accumulator that has a group for each of `cells`, none of which is empty.
fn merged<'a>(
    call: &dyn Compiled,
    cells: impl Iterator<Item = &'a States> + Clone,
) -> Result<Box<dyn Accumulator>> {
    let (count, bytes) = cells.clone().fold((0, 0), |(n, bytes), it| (n + 1, bytes + it.0.len()));
    let (mut states, mut groups) = (LargeBinaryBuilder::with_capacity(count, bytes), Vec::new());
    let mut own = Vec::new();
    for (group, cell) in cells.enumerate() {
        // A merge may take as long as its larger side, so the short states go first.
        own.extend(cell.iter());
        own.sort_by_key(|state| state.len());
        for state in own.drain(..) {
            states.append_value(state);
            groups.push(group);
        }
    }
    let mut accumulator = call.accumulator()?;
    accumulator.merge(states.finish(), &groups, count)?;
    Ok(accumulator)
}

/// Leaves each cell with at most one state.
pub fn compact(call: &dyn Compiled, all: &mut [States]) -> Result<()> {
    let mut long: Vec<&mut States> =
        all.iter_mut().filter(|it| it.iter().nth(1).is_some()).collect();
    if long.is_empty() {
        return Ok(());
    }
    let states: LargeBinaryArray = merged(call, long.iter().map(|it| &**it))?.states()?;
    for (cell, state) in long.iter_mut().zip(states.iter().flatten()) {
        **cell = States::default();
        cell.push(state);
    }
    Ok(())
}

/// Takes the rows of `old`, which has at most one state, out of a cell, if the function can do that.
pub fn take_out(call: &dyn Compiled, cell: &mut States, old: &States) -> Option<()> {
    let Some(old) = old.iter().next() else { return Some(()) };
    compact(call, std::slice::from_mut(cell)).ok()?;
    let rest = call.without(cell.iter().next()?, old)?;
    *cell = States::default();
    cell.push(&rest);
    Some(())
}

/// The function's result for each of `cells`.
pub fn finish(call: &dyn Compiled, all: &[States], cells: &[usize]) -> Result<ArrayRef> {
    let has_rows = |cell: &&States| !cell.0.is_empty();
    let each = || cells.iter().map(|&cell| &all[cell]);
    if each().all(|cell| !has_rows(&cell)) {
        return take(&call.of_nothing()?, &UInt32Array::from_value(0, cells.len()), None)
            .map_err(bug);
    }
    let results = merged(call, each().filter(has_rows))?.finish()?;
    if results.len() == cells.len() {
        return Ok(results);
    }
    let mut seen = 0;
    let places = each().map(|cell| {
        seen += u32::from(has_rows(&cell));
        if has_rows(&cell) { seen } else { 0 }
    });
    let choices = concat(&[&*call.of_nothing()?, &*results]).map_err(bug)?;
    take(&choices, &UInt32Array::from_iter_values(places), None).map_err(bug)
}
