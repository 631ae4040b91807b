//! Panels that are drawn from a grammar, so that no list of shapes can cover them.
//!
//! This file says what a panel can be, `grammar` draws panels, and `sql` writes them out. The
//! checker works from the description here and never from the SQL, so a mistake in either shows.

mod audience;
mod grammar;
mod sql;
#[cfg(test)]
mod tests;

pub use self::audience::Source;
pub use self::grammar::{Grammar, SHARE_SAMPLED};
pub use self::sql::{ASSETS, asset_statements};
use super::{Bucket, Class, Edges};
use crate::clock::{MILLISECOND, Micros};
use crate::data::{Fleet, MODELS, REGIONS};

/// One query of a page.
#[derive(Clone, Debug)]
pub struct Panel {
    pub class: Class,
    /// A row must be in all of these.
    pub selections: Vec<Selection>,
    pub window: Option<Window>,
    pub condition: Option<Test>,
    /// At most [`MOST_KEYS`]. Rows are in their order, unless they are ranked.
    pub keys: Vec<Key>,
    /// A drop-down has none.
    pub measures: Vec<Measure>,
    pub top: Top,
    /// Whether two last columns give its snapshot and `now()`, without which it cannot be checked.
    pub is_sampled: bool,
}

pub const MOST_KEYS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tag {
    Region,
    Site,
    Model,
    Turbine,
    Sensor,
}

/// Some values of a tag, and the way in which a query names them.
#[derive(Clone, Debug)]
pub struct Selection {
    pub tag: Tag,
    pub members: Vec<usize>,
    pub form: Form,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Form {
    /// An equality, or `IN` for several.
    List,
    /// `~ '^(a|b)$'`, as dashboards write a variable with several values.
    Regex,
    /// `LIKE` this pattern.
    Like(String),
    /// A join with `VALUES`.
    Values,
    /// A subquery on the table of [`ASSETS`].
    Subquery,
    /// A join with that table.
    Join,
}

#[derive(Clone, Copy, Debug)]
pub enum Window {
    /// It moves with the clock, and ends `delay` before now.
    Moving { length: Micros, delay: Micros, edges: Edges },
    /// Somebody has zoomed in on these times, both included.
    Zoomed(Micros, Micros),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Key {
    /// Buckets of this many seconds.
    Bucket(i64, Bucket),
    /// The time itself, for raw points.
    Time,
    Tag(Tag),
}

/// A condition on one row.
#[derive(Clone, Copy, Debug)]
pub enum Test {
    Above(f64),
    Below(f64),
    Between(f64, f64),
    Is(Tag, usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Measure {
    pub function: Function,
    pub of: Expression,
    pub only: Option<(Test, Guard)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Function {
    Count,
    Sum,
    Avg,
    Min,
    Max,
    First,
    Last,
    Deviation,
    DistinctValues,
    DistinctTurbines,
    ApproximatePercentile(f64),
}

#[derive(Clone, Copy, Debug)]
pub enum Expression {
    Value,
    One,
    Times(f64),
    Over(f64),
    Fahrenheit,
    Absolute,
    DistanceFrom(f64),
    AtLeast(f64),
    Clipped(f64, f64),
}

/// How a measure is kept to the rows that pass a test.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    Filter,
    Case,
    /// The other rows count as zero.
    CaseElseZero,
}

/// What is done with the groups. All but `Ratio` go by the first measure.
#[derive(Clone, Copy, Debug)]
pub enum Top {
    Nothing,
    Ranking {
        rows: usize,
        is_descending: bool,
    },
    HavingAbove(f64),
    /// An aggregate over the last key.
    Aggregate(Function),
    /// The first of two measures, as a percentage of the second.
    Ratio,
    /// One more column, from the buckets so far of the same series.
    Running(Running),
    /// No grouping: the one measure's expression, for each row of one series.
    Raw,
}

#[derive(Clone, Copy, Debug)]
pub enum Running {
    Change,
    Total,
    /// The mean of this bucket and so many before it.
    Mean(usize),
}

impl Tag {
    /// How many values it has.
    pub fn count(self, fleet: &Fleet) -> usize {
        match self {
            Self::Region => REGIONS.len(),
            Self::Site => fleet.sites.len(),
            Self::Model => MODELS.len(),
            Self::Turbine => fleet.turbines.len(),
            Self::Sensor => fleet.sensors.len(),
        }
    }

    pub fn name(self, fleet: &Fleet, member: usize) -> &str {
        match self {
            Self::Region => REGIONS[member],
            Self::Site => &fleet.sites[member].name,
            Self::Model => MODELS[member],
            Self::Turbine => &fleet.turbines[member].name,
            Self::Sensor => &fleet.sensors[member].name,
        }
    }

    /// Its value in the rows of one series.
    pub fn of(self, fleet: &Fleet, turbine: usize, sensor: usize) -> usize {
        match self {
            Self::Region => fleet.sites[fleet.turbines[turbine].site].region,
            Self::Site => fleet.turbines[turbine].site,
            Self::Model => fleet.turbines[turbine].model,
            Self::Turbine => turbine,
            Self::Sensor => sensor,
        }
    }
}

impl Window {
    /// The bounds, both included, that a browser would write for it at that time.
    pub fn literal_bounds(self, due: Micros) -> (Micros, Micros) {
        match self {
            Self::Moving { length, delay, .. } => {
                let end = due - due.rem_euclid(MILLISECOND) - delay;
                (end - length, end)
            }
            Self::Zoomed(from, to) => (from, to),
        }
    }
}

impl Panel {
    /// The keys that its answer has as columns.
    pub fn shown_keys(&self) -> &[Key] {
        &self.keys[..self.keys.len() - usize::from(matches!(self.top, Top::Aggregate(_)))]
    }
}

impl Measure {
    pub fn plain(function: Function) -> Self {
        Self { function, of: Expression::Value, only: None }
    }
}
