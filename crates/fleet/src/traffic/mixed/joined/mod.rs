//! The queries of `--panels joined`: readings beside an operator's [other tables](crate::data::operations).
//!
//! This file says what such a query can be, `grammar` draws it, and `sql` writes it out.

mod grammar;
mod sql;

use crate::traffic::varied::Tag;

/// The most keys that a query groups by.
pub const MOST_KEYS: usize = 2;

#[derive(Clone, Copy, Debug)]
pub enum Question {
    /// The keys, an aggregate of the joined readings, and their count.
    Readings(Aggregate),
    /// Id, turbine, kind, beginning and end of the newest events that began in the window.
    NewestEvents { rows: usize },
    /// The key and the count of the events that began in the window: all, or those that are still open.
    EventCounts { by: Key, are_open: bool },
}

#[derive(Clone, Copy, Debug)]
pub struct Aggregate {
    pub join: Join,
    pub keys: [Option<Key>; MOST_KEYS],
    pub function: Function,
    pub of: Term,
    /// Only this many rows, with the greatest aggregates first. Those must be exact, so no sums or means.
    pub top: Option<usize>,
}

/// What readings are joined to. Kinds of event are places in [`crate::data::operations::EVENT_KINDS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Join {
    Register,
    /// The register, for the readings that are above their turbine's limit.
    AboveLimit,
    Forecasts,
    Prices,
    /// Each event of a kind, for the readings from its beginning until just before its end.
    During(usize),
    /// Each event of a kind, for the readings in so many seconds before it.
    Before(usize, i64),
    /// Nothing, for the readings that fall in no event of a kind.
    Outside(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Key {
    /// Buckets of so many seconds.
    Bucket(i64),
    Tag(Tag),
    /// It joins the register too.
    Owner,
    EventId,
    EventKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Function {
    Avg,
    Sum,
    Min,
    Max,
}

/// What is aggregated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Term {
    Value,
    /// The value over its turbine's rated power.
    OfRated,
    /// The value less its turbine's limit.
    Excess,
    /// The value less its forecast.
    Error,
    AbsoluteError,
    /// What a second at this power earns.
    Earnings,
}

impl Question {
    pub fn reads_events(self) -> bool {
        let Self::Readings(Aggregate { join, .. }) = self else { return true };
        matches!(join, Join::During(_) | Join::Before(..) | Join::Outside(_))
    }
}

impl Aggregate {
    pub fn keys(&self) -> impl Iterator<Item = Key> + use<> {
        self.keys.into_iter().flatten()
    }
}
