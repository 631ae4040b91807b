//! Runs an order-blind aggregate in each of the ways that DataFusion asks for.
//!
//! An aggregate is written once, as a [`Fold`]: a state, and how to add a row to it, merge two of
//! them and finish. From that come the accumulators for one group, for many groups and for sliding
//! window frames. A state travels between nodes, and spills, as one `LargeBinary` value in
//! postcard's encoding.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, LargeBinaryBuilder};
use arrow::buffer::NullBuffer;
use datafusion::common::{Result, ScalarValue, exec_datafusion_err};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::framed::Framed;
use super::sliding::Sliding;

/// An aggregate whose result depends on which rows it was given, and never on their order.
pub trait Fold: Debug + Send + Sync + 'static {
    /// What is kept for a group. The default is that of no rows.
    type State: Clone + Debug + Default + Send + Sync + Serialize + DeserializeOwned;
    /// A batch's arguments, ready to be read row by row.
    type Rows;
    /// Whether a state grows with the rows that are added to it.
    const GROWS: bool = false;
    /// Whether [`add_picked`](Self::add_picked) repays dealing a batch's rows out by group, where
    /// they do not come in long runs anyway.
    const PICKS: bool = false;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows>;

    /// Marks the rows that the aggregate passes over.
    fn nulls(&self, args: &[ArrayRef]) -> Option<NullBuffer> {
        args[0].logical_nulls()
    }

    fn add(&self, state: &mut Self::State, rows: &Self::Rows, row: usize);

    /// Adds neighbouring rows, for aggregates that can do better than one at a time.
    fn add_run(&self, state: &mut Self::State, rows: &Self::Rows, run: Range<usize>) {
        run.for_each(|row| self.add(state, rows, row));
    }

    /// Adds rows from anywhere in a batch.
    fn add_picked(&self, state: &mut Self::State, rows: &Self::Rows, picks: &[u32]) {
        picks.iter().for_each(|&row| self.add(state, rows, row as usize));
    }

    fn merge(&self, state: &mut Self::State, other: &Self::State);

    /// The same for some states that are still bytes.
    fn merge_encoded<'a>(
        &self,
        state: &mut Self::State,
        others: impl Iterator<Item = &'a [u8]>,
    ) -> Result<()> {
        others.map(decode).try_for_each(|other| other.map(|it| self.merge(state, &it)))
    }

    /// Readies a state to be serialised, if that would otherwise take a copy of it.
    fn tidy(&self, _state: &mut Self::State) {}

    /// One result for each state. A state may be rearranged, but must stay usable.
    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef>;

    /// The memory that a state holds besides its own size. It is asked twice for every row.
    fn heap_bytes(_state: &Self::State) -> usize {
        0
    }
}

/// A [`Fold`] whose types are hidden.
pub trait Accumulators: Debug + Send + Sync {
    fn single(self: Arc<Self>) -> Box<dyn Accumulator>;
    fn grouped(self: Arc<Self>) -> Box<dyn GroupsAccumulator>;
    fn sliding(self: Arc<Self>) -> Box<dyn Accumulator>;
}

impl<F: Fold> Accumulators for F {
    fn single(self: Arc<Self>) -> Box<dyn Accumulator> {
        Box::new(Single { fold: self, state: [F::State::default()] })
    }

    fn grouped(self: Arc<Self>) -> Box<dyn GroupsAccumulator> {
        Box::new(Grouped { fold: self, states: Vec::new(), heap_bytes: 0 })
    }

    fn sliding(self: Arc<Self>) -> Box<dyn Accumulator> {
        match F::GROWS {
            true => Box::new(Sliding::new(self)),
            false => Box::new(Framed::new(self)),
        }
    }
}

#[derive(Debug)]
struct Single<F: Fold> {
    fold: Arc<F>,
    state: [F::State; 1],
}

impl<F: Fold> Accumulator for Single<F> {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        let rows = self.fold.read(args)?;
        for_each_stretch(self.fold.nulls(args), args[0].len(), |stretch| {
            self.fold.add_run(&mut self.state[0], &rows, stretch);
        });
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let others = states[0].as_binary::<i64>().iter().map(Option::unwrap_or_default);
        self.fold.merge_encoded(&mut self.state[0], others)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.fold.tidy(&mut self.state[0]);
        Ok(vec![ScalarValue::try_from_array(&encode(self.state.iter())?, 0)?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.fold.finish(&mut self.state)?, 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + F::heap_bytes(&self.state[0])
    }
}

struct Grouped<F: Fold> {
    fold: Arc<F>,
    states: Vec<F::State>,
    /// The sum of [`Fold::heap_bytes`] over the states.
    heap_bytes: usize,
}

/// Rows come sorted, so a group's rows often come together. They are looked for this many at a time.
const STRIDE: usize = 16;
/// Fewer rows of one group than this are added one by one.
const SHORTEST_RUN: usize = 4;

impl<F: Fold> Grouped<F> {
    fn add_stretch(&mut self, rows: &F::Rows, groups: &[usize], stretch: Range<usize>) {
        let (fold, states, mut heap_bytes) = (&*self.fold, &mut self.states[..], self.heap_bytes);
        let mut start = stretch.start;
        while start < stretch.end {
            let ahead = &groups[start..stretch.end];
            let run = run_length(ahead);
            if run >= SHORTEST_RUN {
                tracked::<F, _>(&mut heap_bytes, &mut states[ahead[0]], |state| {
                    fold.add_run(state, rows, start..start + run);
                });
                start += run;
                continue;
            }
            for &group in ahead.iter().take(STRIDE) {
                tracked::<F, _>(&mut heap_bytes, &mut states[group], |state| {
                    fold.add(state, rows, start);
                });
                start += 1;
            }
        }
        self.heap_bytes = heap_bytes;
    }

    /// Adds all of each group's wanted rows at once.
    fn add_by_group(&mut self, rows: &F::Rows, groups: &[usize], wanted: Option<NullBuffer>) {
        let mut ends = vec![0; self.states.len()];
        for_each_stretch(wanted.clone(), groups.len(), |stretch| {
            groups[stretch].iter().for_each(|&group| ends[group] += 1);
        });
        let count = ends.iter_mut().fold(0, |before, it| before + std::mem::replace(it, before));
        let mut picks = vec![0; count];
        for_each_stretch(wanted, groups.len(), |stretch| {
            for (row, &group) in stretch.clone().zip(&groups[stretch]) {
                picks[ends[group]] = row as u32;
                ends[group] += 1;
            }
        });
        let mut start = 0;
        for (state, end) in self.states.iter_mut().zip(ends) {
            let picks = &picks[std::mem::replace(&mut start, end)..end];
            tracked::<F, _>(&mut self.heap_bytes, state, |it| {
                self.fold.add_picked(it, rows, picks)
            });
        }
    }

    fn take(&mut self, emit_to: EmitTo) -> Vec<F::State> {
        let states = emit_to.take_needed(&mut self.states);
        self.heap_bytes -= states.iter().map(F::heap_bytes).sum::<usize>();
        states
    }
}

/// How many rows at the front are all of one group.
#[inline]
fn run_length(groups: &[usize]) -> usize {
    let first = groups[0];
    let uniform = |stride: &&[usize; STRIDE]| {
        stride[STRIDE - 1] == first
            && stride.iter().fold(0, |any, group| any | (group ^ first)) == 0
    };
    let whole = groups.as_chunks::<STRIDE>().0.iter().take_while(uniform).count() * STRIDE;
    whole + groups[whole..].iter().take_while(|&&group| group == first).count()
}

fn has_long_runs(groups: &[usize]) -> bool {
    let changes = groups.iter().zip(&groups[1.min(groups.len())..]).filter(|(a, b)| a != b);
    changes.count() * 8 * STRIDE <= groups.len()
}

/// Changes a state, and keeps `heap_bytes` up to date with it.
#[inline(always)]
fn tracked<F: Fold, T>(
    heap_bytes: &mut usize,
    state: &mut F::State,
    change: impl FnOnce(&mut F::State) -> T,
) -> T {
    let before = F::heap_bytes(state);
    let outcome = change(state);
    *heap_bytes = *heap_bytes + F::heap_bytes(state) - before;
    outcome
}

impl<F: Fold> GroupsAccumulator for Grouped<F> {
    fn update_batch(
        &mut self,
        args: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.states.resize_with(group_count, Default::default);
        let rows = self.fold.read(args)?;
        let wanted = wanted(self.fold.nulls(args), filter);
        if F::PICKS && group_count * STRIDE <= groups.len() && !has_long_runs(groups) {
            self.add_by_group(&rows, groups, wanted);
        } else {
            for_each_stretch(wanted, groups.len(), |it| self.add_stretch(&rows, groups, it));
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.states.resize_with(count, Default::default);
        let mut others = states[0].as_binary::<i64>().iter().map(Option::unwrap_or_default);
        for same in groups.chunk_by(|a, b| a == b) {
            tracked::<F, _>(&mut self.heap_bytes, &mut self.states[same[0]], |state| {
                self.fold.merge_encoded(state, others.by_ref().take(same.len()))
            })?;
        }
        Ok(())
    }

    fn convert_to_state(
        &self,
        args: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let wanted = wanted(self.fold.nulls(args), filter);
        Ok(vec![encode(row_states(&*self.fold, args, wanted)?)?])
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let states = self.take(emit_to).into_iter().map(|mut state| {
            self.fold.tidy(&mut state);
            state
        });
        Ok(vec![encode(states)?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let mut states = self.take(emit_to);
        self.fold.finish(&mut states)
    }

    fn size(&self) -> usize {
        self.states.capacity() * size_of::<F::State>() + self.heap_bytes
    }
}

/// A state for each row: of that row alone if it is wanted, and otherwise of no rows.
pub fn row_states<F: Fold>(
    fold: &F,
    args: &[ArrayRef],
    wanted: Option<NullBuffer>,
) -> Result<impl ExactSizeIterator<Item = F::State>> {
    let rows = fold.read(args)?;
    Ok((0..args[0].len()).map(move |row| {
        let mut state = F::State::default();
        if wanted.as_ref().is_none_or(|wanted| wanted.is_valid(row)) {
            fold.add(&mut state, &rows, row);
        }
        state
    }))
}

/// The rows that are not null, and for which a `FILTER` clause is true.
fn wanted(nulls: Option<NullBuffer>, filter: Option<&BooleanArray>) -> Option<NullBuffer> {
    let Some(filter) = filter else { return nulls };
    let passed = NullBuffer::union(Some(&filter.values().clone().into()), filter.nulls());
    NullBuffer::union(nulls.as_ref(), passed.as_ref())
}

fn for_each_stretch(wanted: Option<NullBuffer>, len: usize, mut visit: impl FnMut(Range<usize>)) {
    match wanted {
        None => visit(0..len),
        Some(wanted) => wanted.valid_slices().for_each(|(start, end)| visit(start..end)),
    }
}

pub fn encode<S: Serialize>(states: impl ExactSizeIterator<Item = S>) -> Result<ArrayRef> {
    let mut column = LargeBinaryBuilder::with_capacity(states.len(), states.len() * 20);
    for state in states {
        postcard::to_io(&state, &mut column)
            .map_err(|error| exec_datafusion_err!("cannot encode an aggregate's state: {error}"))?;
        column.append_value([]);
    }
    Ok(Arc::new(column.finish()))
}

pub fn decode<'a, S: Deserialize<'a>>(bytes: &'a [u8]) -> Result<S> {
    postcard::from_bytes(bytes)
        .map_err(|error| exec_datafusion_err!("cannot decode an aggregate's state: {error}"))
}
