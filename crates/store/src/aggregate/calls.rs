//! The states of aggregate functions that the store does not know, such as `stddev` or a percentile.
//!
//! To the store, such a state is bytes. A cell holds a list of them, which it shares, so merging two cells only
//! joins their lists. The function's own [`Accumulator`] is needed to add rows, to make one state of a
//! list before it is cached or sent, and to finish.

use std::ops::{Deref, Range};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, LargeBinaryArray, LargeBinaryBuilder, UInt32Array};
use arrow::compute::{concat, take};
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trefoil_model::{Result, TimeRange};

use super::formulas::{Accumulator, Compiled, Outline};
use super::names::Plain;
use super::own_states;
use crate::read::scan::bug;

/// Cells are merged about so many bytes at a time, which stay near the processor, in memory that is used again.
const CHUNK_BYTES: usize = 96 << 10;
/// A cell of states that are so long on average is quicker passed on than merged. A replica passes on so many bytes.
pub const LONG_BYTES: usize = 192;
const PASSED_BYTES: usize = 384 << 10;

/// Which cells are left with one state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Compaction {
    All,
    /// Not some of long states. They are about to be merged with other replicas', which would read each value again.
    Most,
}

/// One state. Short ones lie side by side in their tile's memory, so that using many misses the processor's cache seldom.
#[derive(Clone, Debug)]
pub struct State {
    memory: Arc<[u8]>,
    place: Range<u32>,
}

impl State {
    pub fn within(memory: &Arc<[u8]>, place: Range<u32>) -> Self {
        Self { memory: Arc::clone(memory), place }
    }
}

impl From<&[u8]> for State {
    fn from(bytes: &[u8]) -> Self {
        let end = bytes.len().try_into().expect("the memory for queries bounds a state");
        Self { memory: bytes.into(), place: 0..end }
    }
}

impl Deref for State {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.memory[self.place.start as usize..self.place.end as usize]
    }
}

/// Any number of states.
#[derive(Clone, Debug)]
pub enum States {
    One(State),
    List(Vec<State>),
}

impl Default for States {
    fn default() -> Self {
        Self::List(Vec::new())
    }
}

impl States {
    pub fn push(&mut self, state: &[u8]) {
        self.add(state.into());
    }

    pub fn add(&mut self, state: State) {
        *self = match std::mem::take(self) {
            Self::List(list) if list.is_empty() => Self::One(state),
            Self::List(mut list) => {
                list.push(state);
                Self::List(list)
            }
            Self::One(first) => {
                let mut list = Vec::with_capacity(8);
                list.extend([first, state]);
                Self::List(list)
            }
        };
    }

    pub fn all(&self) -> &[State] {
        match self {
            Self::One(state) => std::slice::from_ref(state),
            Self::List(list) => list,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.all().iter().for_each(|state| self.add(state.clone()));
    }

    /// Copies those that would keep other states' memory alive.
    pub fn detach(&mut self) {
        let all = match self {
            Self::One(state) => std::slice::from_mut(state),
            Self::List(list) => list,
        };
        for state in all.iter_mut().filter(|it| it.len() < it.memory.len()) {
            *state = State::from(&**state);
        }
    }

    /// As if it shared none.
    pub fn heap_bytes(&self) -> usize {
        self.all().iter().map(|state| size_of::<[usize; 2]>() + state.len()).sum()
    }
}

impl Serialize for States {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.all().iter().map(|state| Plain(state)))
    }
}

impl<'de> Deserialize<'de> for States {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for States {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a list of states")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        while let Some(state) = list.next_element()? {
            self.push(state);
        }
        Ok(self)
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

    /// Says that each cell has been given all its rows of some time.
    pub fn close(&mut self, time_of: impl Fn(usize) -> TimeRange) -> Result<()> {
        self.accumulator.close(&Vec::from_iter(self.cells.iter().map(|&it| time_of(it as usize))))
    }

    /// Gives each cell the state of its rows.
    pub fn finish(self, all: &mut [States]) -> Result<()> {
        let states = self.accumulator.states()?;
        let pairs = self.cells.iter().zip(states.iter().flatten());
        pairs.for_each(|(&cell, state)| all[cell as usize].push(state));
        Ok(())
    }
}

/// An accumulator that has a group for each of the first few `cells`, none of which is empty, and how many those are.
fn merge_some<'a>(
    call: &dyn Compiled,
    cells: impl Iterator<Item = &'a States> + Clone,
) -> Result<(Box<dyn Accumulator>, usize)> {
    let (mut count, mut all, mut bytes) = (0, 0, 0);
    for cell in cells.clone() {
        (count, all, bytes) = (count + 1, all + cell.all().len(), bytes + cell.heap_bytes());
        if bytes >= CHUNK_BYTES {
            break;
        }
    }
    let (mut states, mut groups) =
        (LargeBinaryBuilder::with_capacity(all, bytes), Vec::with_capacity(all));
    let mut own: Vec<&State> = Vec::new();
    for (group, cell) in cells.take(count).enumerate() {
        // A merge may take as long as its larger side, so the short states go first.
        own.extend(cell.all());
        own.sort_by_key(|state| state.len());
        for state in own.drain(..) {
            states.append_value(&**state);
            groups.push(group);
        }
    }
    let mut accumulator = call.accumulator()?;
    accumulator.merge(states.finish(), &groups, count)?;
    Ok((accumulator, count))
}

/// Leaves cells with at most one state.
pub fn compact(call: &dyn Compiled, all: &mut [States], which: Compaction) -> Result<()> {
    let mut room = if which == Compaction::Most { PASSED_BYTES } else { 0 };
    let mut is_passed = |cell: &States| {
        let bytes = cell.heap_bytes();
        let is_passed = (LONG_BYTES * cell.all().len()..=room).contains(&bytes);
        room -= if is_passed { bytes } else { 0 };
        is_passed
    };
    let mut long = Vec::from_iter(all.iter_mut().filter(|it| it.all().len() > 1 && !is_passed(it)));
    if let Some(outline) = call.outline() {
        let mut bytes = Vec::new();
        long.retain_mut(|cell| {
            let merged = own_states::merge(outline, cell.all(), &mut bytes);
            merged.map(|()| **cell = States::One(bytes[..].into())).is_none()
        });
    }
    let mut long = &mut long[..];
    while !long.is_empty() {
        let (merged, count) = merge_some(call, long.iter().map(|it| &**it))?;
        let states: LargeBinaryArray = merged.states()?;
        let some = long.split_off_mut(..count).expect("it takes no more than there are");
        for (cell, state) in some.iter_mut().zip(states.iter().flatten()) {
            **cell = States::One(state.into());
        }
    }
    Ok(())
}

/// Takes the rows of `old` out of a cell, if the function can do that. The cell's last states are those of `new`, which
/// stay as they are. Each of the two has at most one.
pub fn take_out(call: &dyn Compiled, cell: &mut States, [old, new]: [&States; 2]) -> Option<()> {
    let Some(old) = old.all().first() else { return Some(()) };
    if matches!(call.outline(), Some(Outline::Distinct | Outline::OfDifferent)) {
        return None;
    }
    let earlier = cell.all().len().checked_sub(new.all().len())?;
    let mut earlier = [States::List(cell.all()[..earlier].into())];
    compact(call, &mut earlier, Compaction::All).ok()?;
    *cell = States::One(call.without(earlier[0].all().first()?, old)?[..].into());
    cell.merge(new);
    Some(())
}

/// The function's result for each of `cells`.
pub fn finish(call: &dyn Compiled, all: &[States], cells: &[usize]) -> Result<ArrayRef> {
    let has_rows = |cell: &&States| !cell.all().is_empty();
    let each = || cells.iter().map(|&cell| &all[cell]);
    let (mut rest, mut results) = (each().filter(has_rows).peekable(), Vec::new());
    while rest.peek().is_some() {
        let (merged, count) = merge_some(call, rest.clone())?;
        results.push(merged.finish()?);
        rest.nth(count - 1);
    }
    if results.is_empty() {
        return take(&call.of_nothing()?, &UInt32Array::from_value(0, cells.len()), None)
            .map_err(bug);
    }
    let results = concat(&Vec::from_iter(results.iter().map(AsRef::as_ref))).map_err(bug)?;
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
