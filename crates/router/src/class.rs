//! Which queries run with the panels, and which get only the time that those leave.
//!
//! Clients say nothing, so the class follows from a query's plan and its [price](crate::price). It
//! matters for the work above the replicas, which cannot be taken in slices and so must be admitted
//! whole. The replicas' own work is ordered by their [queues](crate::Queue), whatever its class.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A query whose rows all come to the gateway is an analyst's from this price on, or if a dashboard has
/// sent it, from the second.
const DEAR_ROWS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

/// The kinds of query that have budgets, threads and connections of their own.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Class {
    /// Cheap, and somebody is watching.
    #[default]
    Panel,
    /// Dear. It gets the time that panels leave.
    Analyst,
}

/// What a query's plan makes of the rows that it reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Groups that the replicas total by themselves, and so can summarise and cache: a chart.
    Totals,
    /// Anything else that leaves little to do after the replicas.
    Rows,
    /// A large join, sort or grouping.
    Shuffle,
}

impl Class {
    /// Its name in the metrics, the logs and the `system` tables.
    pub fn name(self) -> &'static str {
        match self {
            Self::Panel => "panel",
            Self::Analyst => "analyst",
        }
    }

    /// The class of a query whose scans have this price.
    ///
    /// Totals are a panel's at any price. They leave little to do above the replicas, and what the
    /// replicas work out is cached, so a chart that is dear today is cheap at its next refresh.
    pub fn of(kind: Kind, price: Duration, is_dashboards: bool) -> Self {
        match kind {
            Kind::Totals => Self::Panel,
            Kind::Rows if price < DEAR_ROWS[usize::from(is_dashboards)] => Self::Panel,
            Kind::Rows | Kind::Shuffle => Self::Analyst,
        }
    }
}

/// A statement without its constants. Two that collide are only admitted alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct QueryFingerprint {
    hash: u64,
    names_system: bool,
}

impl QueryFingerprint {
    /// The fingerprint of a statement, under those `settings` that change its plan.
    pub fn of(sql: &str, settings: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        settings.hash(&mut hasher);
        let mut names_system = false;
        for unquoted in sql.as_bytes().split(|&byte| byte == b'\'').step_by(2) {
            unquoted.split(|byte| b"0123456789.-".contains(byte)).for_each(|run| hasher.write(run));
            names_system |=
                unquoted.windows(7).any(|it| it[6] == b'.' && it.eq_ignore_ascii_case(b"system."));
        }
        Self { hash: hasher.finish(), names_system }
    }

    /// Whether it seems to read a `system` table. Only its plan shows whether it reads others too.
    pub fn may_be_monitoring(self) -> bool {
        self.names_system
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fingerprint_forgets_constants() {
        let fingerprint =
            |site, above| QueryFingerprint::of(&format!("SELECT s = '{site}' AND v > {above}"), ());
        assert_eq!(fingerprint("north", "1"), fingerprint("the south", "-31.5"));
        assert_ne!(fingerprint("north", "1"), fingerprint("north", "w"));
    }

    #[test]
    fn monitoring_is_known_before_it_is_planned() {
        let statements = ["TABLE SYSTEM.queries", "SELECT 'system.nodes'", "SELECT system FROM t"];
        let found = statements.map(|sql| QueryFingerprint::of(sql, ()).may_be_monitoring());
        assert_eq!(found, [true, false, false]);
    }

    #[test]
    fn totals_never_wait_with_the_analysts() {
        for (kind, ms, expected) in [
            (Kind::Totals, 60_000, Class::Panel),
            (Kind::Rows, 20, Class::Panel),
            (Kind::Rows, 200, Class::Analyst),
            (Kind::Shuffle, 20, Class::Analyst),
        ] {
            assert_eq!(Class::of(kind, Duration::from_millis(ms), false), expected, "{kind:?}");
        }
    }
}
