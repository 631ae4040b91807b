//! The kinds of query that `--panels mixed` and [`joined`] add: those that are more than a grouped aggregate.
//!
//! As for the varied panels, this file says what a query can be, `grammar` draws it, `sql` writes it
//! out, and the checker works from the description.

mod grammar;
pub mod joined;
mod sql;

pub use self::grammar::Mixer;
pub use self::sql::CREATE_VIEW;
use super::varied::{Selection, Tag, Window};
use super::{Bucket, Class, STUDY_TARGET};
use crate::clock::Micros;
use crate::data::Fleet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Events,
    Latest,
    Beyond,
    Overlay,
    Totals,
    Calendar,
    Joins,
    Unions,
    Timeline,
    DailyPeaks,
    Quantiles,
    Extract,
    Episodes,
    AfterEvents,
    Rated,
    Limits,
    Forecast,
    Revenue,
    During,
    Outside,
    Logbook,
    Earnings,
    WorstForecasts,
    LeadUp,
    Availability,
    Overheating,
}

/// A line of the report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Category {
    /// Of a panel, which then has the fleet's target.
    pub is_fleet_wide: bool,
    pub kind: Kind,
}

/// A panel or a study.
#[derive(Clone, Debug)]
pub struct Query {
    pub category: Category,
    /// None for the whole fleet.
    pub scope: Option<Selection>,
    /// One, unless the shape says otherwise.
    pub sensors: Vec<usize>,
    pub window: Option<Window>,
    pub shape: Shape,
    /// Picks among the ways to write the shape, which all have one answer.
    pub spelling: usize,
    /// Whether two last columns give its snapshot and `now()`, without which it cannot be checked.
    pub is_sampled: bool,
}

/// Each says what columns its answer has. Rows are in their order, unless they are the newest or highest first.
#[derive(Clone, Copy, Debug)]
pub enum Shape {
    /// Time, turbine, value and the value before, of the newest events.
    EventLog { event: Event, rows: usize },
    /// Each member of the tag, and its number of events.
    EventCounts { event: Event, by: Tag },
    /// Turbine, time and value of each turbine's last reading: all, or the highest few.
    LatestOfEach { highest: Option<usize> },
    /// Time, turbine and value of the newest readings: any, or those above a level.
    Newest { above: Option<f64>, rows: usize },
    /// Bucket, its level, and the level so many seconds earlier, if there was one.
    Overlay { buckets: Buckets, level: Level, shift: i64 },
    /// Bucket, any member of the tag, and the sum of its turbines' means over the divisor.
    Totals { buckets: Buckets, by: Option<Tag>, divisor: f64 },
    /// The start of each local period, any member of the tag, and its level, rounded.
    Calendar { period: Period, zone: &'static str, by: Option<Tag>, level: Level, decimals: i32 },
    /// The assets' name for each member of the tag, and the mean of its turbines' levels.
    Lookup { by: Tag, level: Level },
    /// Bucket and level, for every bucket of the window.
    EveryBucket { seconds: i64, level: Level },
    /// The number of each of the three bands that two limits make, and its count of readings, if any.
    Bands { limits: [f64; 2] },
    /// Bucket, sensor and level, of several sensors that are each aggregated by themselves.
    Union { buckets: Buckets, level: Level },
    /// Each member of the tag that has both of two sensors, and the level of each.
    Pair { by: Tag, level: Level },
    /// Bucket and level, for every bucket of the window. An empty one has the level before it.
    Filled { seconds: i64, level: Level },
    /// Each member of the tag, and how far its turbines' counters have risen.
    Rises { by: Tag },
    /// Turbine, local day, and the time and value of its earliest highest reading.
    DailyPeaks { zone: &'static str },
    /// Each member of the tag, its median, and this percentile, both interpolated.
    Quantiles { by: Tag, fraction: f64 },
    /// Time, turbine, and a column for each of several sensors.
    Extract,
    /// Turbine, first and last time, and count, of the longest runs of readings above a level.
    Episodes { above: f64, rows: usize },
    /// For each time that the first of two sensors rose past a level: turbine, time, and the mean and count
    /// of the second sensor in the seconds from then on.
    AfterEvents { above: f64, seconds: i64 },
    /// A question to the operator's other tables. One about events alone has no sensors.
    Joined(joined::Question),
}

/// Of a reading, beside the one before it in its series.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    Change,
    RisePast(f64),
}

/// Their width in seconds, and how they are written.
#[derive(Clone, Copy, Debug)]
pub struct Buckets(pub i64, pub Bucket);

#[derive(Clone, Copy, Debug)]
pub enum Level {
    Mean,
    Least,
    Greatest,
    Range,
}

#[derive(Clone, Copy, Debug)]
pub enum Period {
    Hour,
    Day,
    Month,
}

impl Kind {
    pub const PANELS: [Self; 9] = [
        Self::Events,
        Self::Latest,
        Self::Beyond,
        Self::Overlay,
        Self::Totals,
        Self::Calendar,
        Self::Joins,
        Self::Unions,
        Self::Timeline,
    ];

    pub const STUDIES: [Self; 5] =
        [Self::DailyPeaks, Self::Quantiles, Self::Extract, Self::Episodes, Self::AfterEvents];

    pub const JOINED_PANELS: [Self; 7] = [
        Self::Rated,
        Self::Limits,
        Self::Forecast,
        Self::Revenue,
        Self::During,
        Self::Outside,
        Self::Logbook,
    ];

    pub const JOINED_STUDIES: [Self; Self::STUDIES.len()] =
        [Self::Earnings, Self::WorstForecasts, Self::LeadUp, Self::Availability, Self::Overheating];
}

impl Query {
    /// Whether a turbine is in its scope.
    pub fn covers(&self, fleet: &Fleet, turbine: usize) -> bool {
        self.scope.as_ref().is_none_or(|it| it.members.contains(&it.tag.of(fleet, turbine, 0)))
    }
}

impl Category {
    pub fn name(self) -> &'static str {
        let name = match self.kind {
            Kind::Events => "fleet_events",
            Kind::Latest => "fleet_latest",
            Kind::Beyond => "fleet_beyond",
            Kind::Overlay => "fleet_overlay",
            Kind::Totals => "fleet_totals",
            Kind::Calendar => "fleet_calendar",
            Kind::Joins => "fleet_joins",
            Kind::Unions => "fleet_unions",
            Kind::Timeline => "fleet_timeline",
            Kind::DailyPeaks => "daily_peaks",
            Kind::Quantiles => "quantiles",
            Kind::Extract => "extract",
            Kind::Episodes => "episodes",
            Kind::AfterEvents => "after_events",
            Kind::Rated => "fleet_rated",
            Kind::Limits => "fleet_limits",
            Kind::Forecast => "fleet_forecast",
            Kind::Revenue => "fleet_revenue",
            Kind::During => "fleet_during",
            Kind::Outside => "fleet_outside",
            Kind::Logbook => "fleet_logbook",
            Kind::Earnings => "earnings",
            Kind::WorstForecasts => "worst_forecasts",
            Kind::LeadUp => "lead_up",
            Kind::Availability => "availability",
            Kind::Overheating => "overheating",
        };
        if self.is_fleet_wide { name } else { name.trim_start_matches("fleet_") }
    }

    pub fn is_panel(self) -> bool {
        Kind::PANELS.contains(&self.kind) || Kind::JOINED_PANELS.contains(&self.kind)
    }

    pub fn target(self) -> Micros {
        match (self.is_panel(), self.is_fleet_wide) {
            (false, _) => STUDY_TARGET,
            (true, false) => Class::OfSite.target(),
            (true, true) => Class::OfFleet.target(),
        }
    }
}
