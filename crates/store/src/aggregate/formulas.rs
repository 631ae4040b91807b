//! What the store needs from the SQL layer to run a grouping's formulas.
//!
//! The store decides which rows a formula sees, and keeps and caches what comes of it, but knows
//! nothing of its encoding. A formula that fails makes the whole aggregate [`declined`]: it may have
//! been given a series that the query would never have met, so only a plain scan can say whether the
//! query has an error.

use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, LargeBinaryArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use trefoil_kernels::lanes::Arithmetic;
use trefoil_model::{Error, ErrorKind, Grouping, Result, TimeRange};

use super::constants::Chain;
use super::known::Known;
use super::shortening::Shortening;

/// A grouping, with its formulas ready to run.
#[derive(Clone)]
pub struct Aggregate {
    /// What is asked.
    pub grouping: Arc<Grouping>,
    /// One for each of [`Grouping::formulas`].
    pub formulas: Arc<[Box<dyn Compiled>]>,
    /// Buckets that the asker has already.
    pub known: Option<Known>,
    /// What its totals may lack.
    pub shortening: Shortening,
    /// That of [`Grouping::outer`].
    pub outer: Option<Arc<Aggregate>>,
    /// Shared by its clones, which must keep its grouping.
    pub derived: Arc<Derived>,
}

/// What follows from an aggregate's grouping alone, and is worked out once for all the replicas that are asked.
#[derive(Default)]
pub struct Derived {
    pub(super) digest: OnceLock<(Arc<Grouping>, u128)>,
    inner: OnceLock<Aggregate>,
}

impl Aggregate {
    /// The aggregate whose columns its answer has: the outer one, or else itself.
    pub fn answer(&self) -> &Self {
        self.outer.as_deref().unwrap_or(self)
    }

    /// Whether one of its calls [is a walk](Compiled::is_walk).
    pub fn has_walk(&self) -> bool {
        self.formulas.iter().any(|formula| formula.is_walk())
    }

    /// The same aggregate, without any outer one, and with no buckets known.
    pub fn inner(&self) -> Self {
        let inner = || Self { formulas: self.formulas.clone(), ..self.grouping.inner().into() };
        self.derived.inner.get_or_init(inner).clone()
    }
}

/// For a grouping that has no formulas.
impl From<Grouping> for Aggregate {
    fn from(grouping: Grouping) -> Self {
        Self {
            grouping: Arc::new(grouping),
            formulas: Arc::new([]),
            known: None,
            shortening: Shortening::default(),
            outer: None,
            derived: Arc::default(),
        }
    }
}

/// A formula of one column of doubles, in terms that the store knows. For usual values, it gives the same.
#[derive(Clone, Debug)]
pub enum Outline {
    /// An expression.
    Value(Arithmetic),
    /// A call whose state is the [`Moments`](trefoil_exact::Moments) of its argument, in postcard's encoding.
    Moments(Arithmetic),
    /// The same for a [`Sketch`](trefoil_exact::Sketch).
    Sketch(Arithmetic),
    /// The same for the [`Distinct`](trefoil_exact::Distinct) values of the column itself.
    Distinct,
    /// As [`Value`](Self::Value) or [`Moments`](Self::Moments), for a formula that also reads constants.
    WithConstants(Chain),
    /// A call to which a value that it has had already makes no difference.
    OfDifferent,
}

/// One formula. It is given the [columns that it reads](trefoil_model::Formula::columns), in order, and then its constants.
pub trait Compiled: Send + Sync {
    /// The type of its result.
    fn data_type(&self) -> &DataType;

    /// An expression's value in each of so many `rows`.
    fn evaluate(&self, columns: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef>;

    /// How the store can work it out by itself, if it can.
    fn outline(&self) -> Option<&Outline> {
        None
    }

    /// If it is a call that picks a row by the greatest or the least value of one of its columns: which of those, and whether by the greatest.
    /// Of a group's other rows, only those in which that is null can matter.
    fn picks_by(&self) -> Option<(usize, bool)> {
        None
    }

    /// Whether it is a call that goes from each row to the next in time. Its states are small only once they have been
    /// [closed](Accumulator::close), and then take no further row of their time.
    fn is_walk(&self) -> bool {
        false
    }

    /// For a walk, if it can tell without the times: whether the step from each row to the one so many places later may count.
    /// Its accumulator then takes a further column, with the time from which each row has been leapt to, or else the row's own.
    fn notable_steps(&self, _columns: Vec<ArrayRef>, _places: usize) -> Option<BooleanBuffer> {
        None
    }

    /// For a call of an aggregate function: a state without some of its rows, whose state is given too,
    /// if that can be told.
    fn without(&self, _state: &[u8], _some: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// For a call of an aggregate function: an accumulator that has no groups yet.
    fn accumulator(&self) -> Result<Box<dyn Accumulator>>;

    /// For a call of an aggregate function: its one result for no rows.
    fn of_nothing(&self) -> Result<ArrayRef>;
}

/// The states of an aggregate function for some groups. Groups are numbered in the order in which
/// they are first given, and each call says how many there are by then.
pub trait Accumulator: Send {
    /// Adds each row to its own of `groups`.
    fn add(&mut self, columns: Vec<ArrayRef>, groups: &[usize], count: usize) -> Result<()>;

    /// Adds each of some earlier [`states`](Self::states) to its own of `groups`.
    fn merge(&mut self, states: LargeBinaryArray, groups: &[usize], count: usize) -> Result<()>;

    /// Says that each group's rows are all that the replica has for it in its own of these times.
    fn close(&mut self, _times: &[TimeRange]) -> Result<()> {
        Ok(())
    }

    /// Each group's state, which means the same on every node.
    fn states(self: Box<Self>) -> Result<LargeBinaryArray>;

    /// Each group's result.
    fn finish(self: Box<Self>) -> Result<ArrayRef>;

    /// About the memory that it takes.
    fn bytes(&self) -> usize;
}

/// The error that has a query planned again as a plain scan. No client sees it.
pub fn declined(why: impl std::fmt::Display) -> Error {
    ErrorKind::TooLarge.error(format!("the store declines an aggregate: {why}"))
}
