//! Folds over the *steps* from each row to the next in time.
//!
//! Rows come in any order, so they are kept, and sorted at the end. But a replica knows when it has given all its
//! rows of some time, and [closes](closing) them into a *stretch*: the first, the last, and what the steps between
//! came to. Stretches of neighbouring times join, so a cached tile has one for each group, however many its rows.
//!
//! A row may turn up within a stretch all the same, if its group is also in another partition. The fold then
//! fails, and the query is run as a plain scan, which closes nothing.
//!
//! A replica may also *leap* over rows whose steps are not [notable](super::notable_steps), and says so in one more argument.
//! A state cannot be sent unless closing has found no other row within any leap.

use std::fmt::Debug;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::common::{Result, exec_datafusion_err};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trefoil_model::TimeRange;

use super::fold::{Fold, encode};

/// An aggregate of steps, which ignores the order of those.
pub trait Walk: Debug + Send + Sync + 'static {
    /// What is needed of a row besides its time.
    type Value: Copy + Debug + Default + Send + Sync + Serialize + DeserializeOwned;
    /// What some steps come to. The default is that of none.
    type Steps: Clone + Debug + Default + Send + Sync + Serialize + DeserializeOwned;
    /// As in [`Fold`].
    type Rows;

    /// How many its calls have.
    fn arguments(&self) -> usize;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows>;

    fn nulls(&self, args: &[ArrayRef]) -> Option<NullBuffer>;

    fn point(rows: &Self::Rows, row: usize) -> Point<Self::Value>;

    /// The value that counts of two that have one time, unless the walk then has no result.
    fn of_tied(one: Self::Value, other: Self::Value) -> Option<Self::Value>;

    fn step(&self, steps: &mut Self::Steps, from: Point<Self::Value>, to: Point<Self::Value>);

    fn merge(steps: &mut Self::Steps, other: &Self::Steps);

    /// One result for each stretch, which has all the rows of a group if that has any.
    fn finish(&self, all: Vec<Option<Stretch<Self::Value, Self::Steps>>>) -> Result<ArrayRef>;
}

pub type Point<Value> = (i64, Value);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch<Value, Steps> {
    pub first: Point<Value>,
    pub last: Point<Value>,
    pub steps: Steps,
    /// For how long before the first and after the last its replica had no other row.
    margins: [u64; 2],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State<Value, Steps> {
    loose: Vec<Point<Value>>,
    /// In order, and apart.
    stretches: Vec<Stretch<Value, Steps>>,
    /// Whether the order of its rows has been lost.
    is_tangled: bool,
    /// See [`closing`].
    closes: Option<TimeRange>,
    leaps: Leaps,
}

/// The times from and to which each leap among the loose rows goes.
#[derive(Clone, Debug, Default)]
struct Leaps(Vec<[i64; 2]>);

impl Serialize for Leaps {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.0.is_empty() {
            true => to.serialize_unit(),
            false => Err(serde::ser::Error::custom("a row may lie within a leap")),
        }
    }
}

impl<'de> Deserialize<'de> for Leaps {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <()>::deserialize(from).map(|()| Self::default())
    }
}

/// Whether each pair of values passes a test, as far as the second list goes.
#[inline]
pub(super) fn each_step(
    (from, to): (&[f64], &[f64]),
    test: impl Fn(f64, f64) -> bool,
) -> BooleanBuffer {
    let byte = |(from, to): (&[f64], &[f64])| {
        from.iter().zip(to).rfold(0, |all, (&from, &to)| all << 1 | u8::from(test(from, to)))
    };
    let ((eights, rest), (earlier, _)) = (to.as_chunks::<8>(), from.as_chunks::<8>());
    let mut bytes = Vec::from_iter(earlier.iter().zip(eights).map(|(from, to)| byte((from, to))));
    bytes.push(byte((&from[to.len() - rest.len()..to.len()], rest)));
    BooleanBuffer::new(bytes.into(), 0, to.len())
}

/// For each time a state which, merged into another, says that the rows added to that one are all that it has then.
pub fn closing(times: &[TimeRange]) -> Result<ArrayRef> {
    encode(times.iter().map(|&time| State::<(), ()> { closes: Some(time), ..State::default() }))
}

/// The fold of a walk.
#[derive(Debug)]
pub struct InOrder<W>(pub W);

impl<W: Walk> InOrder<W> {
    /// Leaves one for each time, in order.
    fn sort_loose(state: &mut <Self as Fold>::State) {
        state.loose.sort_by_key(|point| point.0);
        state.loose.dedup_by(|next, kept| {
            match (next.0 == kept.0).then(|| W::of_tied(kept.1, next.1)) {
                None => return false,
                Some(Some(value)) => kept.1 = value,
                Some(None) => state.is_tangled = true,
            }
            true
        });
    }

    fn stretch(&self, points: &[Point<W::Value>]) -> Option<Stretch<W::Value, W::Steps>> {
        self.stretch_with(points, &mut Vec::new())
    }

    /// Takes out of `leaps`, which has the earliest last, those that go from one point to the next.
    fn stretch_with(
        &self,
        points: &[Point<W::Value>],
        leaps: &mut Vec<[i64; 2]>,
    ) -> Option<Stretch<W::Value, W::Steps>> {
        let (&first, &last, mut steps) = (points.first()?, points.last()?, W::Steps::default());
        for pair in points.windows(2) {
            if leaps.pop_if(|it| *it == [pair[0].0, pair[1].0]).is_none() {
                self.0.step(&mut steps, pair[0], pair[1]);
            }
        }
        Some(Stretch { first, last, steps, margins: [0; 2] })
    }

    fn join(&self, own: &mut Stretch<W::Value, W::Steps>, next: &Stretch<W::Value, W::Steps>) {
        self.0.step(&mut own.steps, own.last, next.first);
        W::merge(&mut own.steps, &next.steps);
        (own.last, own.margins[1]) = (next.last, next.margins[1]);
    }

    fn insert(&self, state: &mut <Self as Fold>::State, stretch: Stretch<W::Value, W::Steps>) {
        let all = &mut state.stretches;
        let at = all.partition_point(|it| it.first.0 < stretch.first.0);
        all.reserve_exact(usize::from(all.len() < 2));
        all.insert(at, stretch);
        for next in [at + 1, at].into_iter().filter(|&next| next > 0) {
            let Some([own, other]) = all.get_mut(next - 1..=next) else { continue };
            state.is_tangled |= own.last.0 >= other.first.0;
            let known = own.margins[1].saturating_add(other.margins[0]);
            if other.first.0.abs_diff(own.last.0).saturating_sub(1) <= known {
                self.join(own, other);
                all.remove(next);
            }
        }
    }

    fn whole(
        &self,
        state: &mut <Self as Fold>::State,
    ) -> Result<Option<Stretch<W::Value, W::Steps>>> {
        Self::sort_loose(state);
        state.is_tangled |= !state.leaps.0.is_empty();
        let (mut whole, mut loose) = (None::<Stretch<_, _>>, &state.loose[..]);
        let mut add = |next: Stretch<_, _>| match &mut whole {
            Some(whole) => {
                state.is_tangled |= whole.last.0 >= next.first.0;
                self.join(whole, &next);
            }
            None => whole = Some(next),
        };
        for stretch in &state.stretches {
            let (before, rest) = loose.split_at(loose.partition_point(|it| it.0 < stretch.first.0));
            self.stretch(before).into_iter().chain([stretch.clone()]).for_each(&mut add);
            loose = rest;
        }
        self.stretch(loose).into_iter().for_each(add);
        let tangled = || exec_datafusion_err!("the order of a group's rows is not known");
        (!state.is_tangled).then_some(whole).ok_or_else(tangled)
    }
}

impl<W: Walk> Fold for InOrder<W> {
    type State = State<W::Value, W::Steps>;
    /// With the times from which they have been leapt to, if any have.
    type Rows = (W::Rows, Option<Int64Array>);
    const GROWS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        Ok((self.0.read(args)?, args.get(self.0.arguments()).map(|it| it.as_primitive().clone())))
    }

    fn nulls(&self, args: &[ArrayRef]) -> Option<NullBuffer> {
        self.0.nulls(args)
    }

    fn add(&self, state: &mut Self::State, rows: &Self::Rows, row: usize) {
        self.add_run(state, rows, row..row + 1);
    }

    fn add_run(
        &self,
        state: &mut Self::State,
        (rows, leaps): &Self::Rows,
        run: std::ops::Range<usize>,
    ) {
        let start = state.loose.len();
        state.loose.extend(run.clone().map(|row| W::point(rows, row)));
        if let Some(leaps) = leaps {
            let each = leaps.values()[run].iter().zip(&state.loose[start..]);
            state.leaps.0.extend(each.map(|(&from, to)| [from, to.0]).filter(|it| it[0] != it[1]));
        }
    }

    fn merge(&self, state: &mut Self::State, other: &Self::State) {
        state.loose.extend_from_slice(&other.loose);
        state.is_tangled |= other.is_tangled;
        other.stretches.iter().for_each(|stretch| self.insert(state, stretch.clone()));
        let Some(time) = other.closes else { return };
        let count = state.loose.len();
        Self::sort_loose(state);
        // Of two rows with one time, the one that is kept may not be that from which a leap began.
        if state.loose.len() < count && !state.leaps.0.is_empty() {
            return;
        }
        state.leaps.0.sort_by(|a, b| b.cmp(a));
        let loose = std::mem::take(&mut state.loose);
        if let Some(stretch) = self.stretch_with(&loose, &mut state.leaps.0) {
            let margins =
                [stretch.first.0.abs_diff(time.first), time.last.abs_diff(stretch.last.0)];
            self.insert(state, Stretch { margins, ..stretch });
        }
    }

    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef> {
        self.0.finish(states.iter_mut().map(|state| self.whole(state)).collect::<Result<_>>()?)
    }

    fn heap_bytes(state: &Self::State) -> usize {
        state.loose.capacity() * size_of::<Point<W::Value>>()
            + size_of_val(&state.stretches[..])
            + size_of_val(&state.leaps.0[..])
    }
}
