//! Totals of the queries that have ended, for each minute and each kind of query.
//!
//! `system.queries` holds only seconds of a busy node's traffic. These hold hours, so that a spike can be explained
//! afterwards: which kinds of query ran in that minute, how many, and where their time went.
//!
//! Their size is bounded twice. The present minute tells only so many kinds apart. When it is over, only the kinds
//! that took the most time, were refused most or had the longest wait are kept. The rest become one row for each
//! class, so the rows of a minute always add up to all its queries.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chrono::Utc;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_cluster::{Phase, PhaseTimes, Selection};
use trefoil_model::{Client, Error, ErrorKind, UserId};
use trefoil_resources::metrics;
use trefoil_router::Class;

use super::fingerprint::fingerprint;

const MINUTE_MICROS: i64 = 60_000_000;
const MINUTES_KEPT: usize = 6 * 60;
const KINDS_IN_THE_PRESENT: usize = 2000;
/// How many kinds are kept of a past minute, and by what.
type Measure = fn(&Sums) -> Duration;
const KEPT: [(usize, Measure); 3] = [
    (20, |sums| sums.phases.total()),
    (6, |sums| Duration::from_secs(sums.refused + sums.failed)),
    (6, |sums| sums.longest),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Finished,
    /// The cluster could not take it: it was overloaded, short of memory, or without a majority or a replica.
    Refused,
    /// Any other error, which is usually the query's own.
    Failed,
    /// It was cancelled, ran out of time, or lost its client.
    Cancelled,
}

/// Whether an error means that the cluster could not take a query, and not that the query is wrong.
pub fn is_refusal(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Overloaded | ErrorKind::Unavailable | ErrorKind::OutOfMemory)
}

impl Outcome {
    pub fn of(error: &Error) -> Self {
        match error.kind {
            _ if is_refusal(error) => Self::Refused,
            ErrorKind::Cancelled => Self::Cancelled,
            _ => Self::Failed,
        }
    }

    pub fn name(self) -> &'static str {
        ["finished", "refused", "failed", "cancelled"][self as usize]
    }
}

/// What is known of a query when it ends.
pub struct Ending<'a> {
    pub sql: &'a str,
    /// What may be shown of a text such as this.
    pub censor: fn(&str) -> Cow<'_, str>,
    pub client: Option<&'a Arc<Client>>,
    pub class: Class,
    pub outcome: Outcome,
    pub phases: PhaseTimes,
    /// The processor time of the replicas that it read.
    pub replica_cpu: Duration,
    pub blocks: u64,
    pub rows: u64,
}

impl Ending<'_> {
    /// Adds it to the metrics.
    pub(super) fn count(&self) {
        let class = self.class.name();
        metrics::QUERIES.with([class, self.outcome.name()]).inc();
        // A client may keep a cursor open for hours, which is no wait of the cluster's making.
        let wait = self.phases.total() - self.phases[Phase::Sending];
        // A quick refusal must not pass for a quick answer. One that was given up on took at least this long.
        if matches!(self.outcome, Outcome::Finished | Outcome::Cancelled) {
            metrics::QUERY_WAIT.with([class]).observe(wait.as_secs_f64());
        }
        for phase in Phase::ALL.into_iter().filter(|&phase| !self.phases[phase].is_zero()) {
            metrics::QUERY_PHASES
                .with([class, phase.name()])
                .inc_by(self.phases[phase].as_secs_f64());
        }
    }
}

/// A row of `system.query_totals`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TotalsRow {
    /// In microseconds since 1970, by the node's clock.
    pub minute: i64,
    pub class: Class,
    /// Their fingerprint, unless this row is for all the other kinds.
    pub kind: Option<Arc<str>>,
    /// One of the clients that sent them, all of which are of one user.
    pub client: Option<Arc<Client>>,
    pub sums: Sums,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Sums {
    pub queries: u64,
    pub slow: u64,
    pub refused: u64,
    pub failed: u64,
    pub cancelled: u64,
    pub longest: Duration,
    pub phases: PhaseTimes,
    pub replica_cpu: Duration,
    pub blocks: u64,
    pub rows: u64,
}

impl Sums {
    fn of(ending: &Ending<'_>, is_slow: bool) -> Self {
        let Ending { phases, replica_cpu, blocks, rows, outcome, .. } = *ending;
        let [refused, failed, cancelled] = [Outcome::Refused, Outcome::Failed, Outcome::Cancelled]
            .map(|it| u64::from(it == outcome));
        let (slow, longest) = (is_slow.into(), phases.total());
        Self {
            queries: 1,
            slow,
            refused,
            failed,
            cancelled,
            longest,
            phases,
            replica_cpu,
            blocks,
            rows,
        }
    }

    fn add(&mut self, other: &Self) {
        self.queries += other.queries;
        self.slow += other.slow;
        self.refused += other.refused;
        self.failed += other.failed;
        self.cancelled += other.cancelled;
        self.longest = self.longest.max(other.longest);
        self.phases += other.phases;
        self.replica_cpu += other.replica_cpu;
        self.blocks += other.blocks;
        self.rows += other.rows;
    }
}

#[derive(Default)]
pub(super) struct Totals(Mutex<Minutes>);

#[derive(Default)]
struct Minutes {
    minute: i64,
    /// By the hash of the fingerprint and the user, or by nothing for the other kinds.
    present: HashMap<(Class, Option<u64>), TotalsRow, foldhash::fast::RandomState>,
    past: VecDeque<Arc<[TotalsRow]>>,
}

impl Totals {
    pub fn add(&self, ending: &Ending<'_>, is_slow: bool) {
        self.add_at(Utc::now().timestamp_micros(), ending, is_slow);
    }

    fn add_at(&self, now: i64, ending: &Ending<'_>, is_slow: bool) {
        use std::hash::BuildHasher;
        let (kind, class, sums) =
            (fingerprint(ending.sql), ending.class, Sums::of(ending, is_slow));
        let user = ending.client.map(|client| client.user_id);
        let hash = foldhash::quality::FixedState::default().hash_one((&kind, user));

        let (mut minutes, minute) = (self.0.lock(), now - now.rem_euclid(MINUTE_MICROS));
        // Another thread may have begun the next minute since this one read the clock.
        if minute != minutes.minute && minute != minutes.minute - MINUTE_MICROS {
            minutes.begin(minute);
        }
        let (minute, present) = (minutes.minute, &mut minutes.present);
        let has_room =
            present.len() < KINDS_IN_THE_PRESENT || present.contains_key(&(class, Some(hash)));
        let new_row = || TotalsRow {
            minute,
            class,
            kind: has_room.then(|| (ending.censor)(&kind).into()),
            client: ending.client.filter(|_| has_room).cloned(),
            sums: Sums::default(),
        };
        present.entry((class, has_room.then_some(hash))).or_insert_with(new_row).sums.add(&sums);
    }

    pub fn rows(&self, wanted: Selection) -> Vec<TotalsRow> {
        let (past, present) = {
            let minutes = self.0.lock();
            (minutes.past.clone(), Vec::from_iter(minutes.present.values().cloned()))
        };
        let rows = past.iter().flat_map(|rows| rows.iter().cloned()).chain(present).collect();
        wanted.apply(rows, |row: &TotalsRow| (row.user(), row.sums.phases.total()))
    }
}

impl TotalsRow {
    fn user(&self) -> Option<UserId> {
        Some(self.client.as_ref()?.user_id)
    }
}

impl Minutes {
    fn begin(&mut self, minute: i64) {
        self.minute = minute;
        if self.past.len() == MINUTES_KEPT {
            self.past.pop_front();
        }
        self.past.push_back(condensed(self.present.drain().map(|(_, row)| row).collect()).into());
    }
}

/// The rows that are worth keeping, and for each class one that adds up the others.
fn condensed(mut rows: Vec<TotalsRow>) -> Vec<TotalsRow> {
    let mut kept = Vec::new();
    for (count, measure) in KEPT {
        let count = count.min(rows.len());
        if count < rows.len() {
            rows.select_nth_unstable_by_key(count, |row| {
                Reverse((row.kind.is_some(), measure(&row.sums)))
            });
        }
        kept.extend(rows.drain(..count));
    }
    for row in rows {
        match kept.iter_mut().find(|other| other.kind.is_none() && other.class == row.class) {
            Some(others) => others.sums.add(&row.sums),
            None => kept.push(TotalsRow { kind: None, client: None, ..row }),
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use trefoil_cluster::Stopwatch;

    use super::*;

    fn add(totals: &Totals, minute: i64, sql: &str, millis: u64, outcome: Outcome) {
        let start = Instant::now();
        let phases = Stopwatch::start(start).read(start + Duration::from_millis(millis));
        let (client, class, replica_cpu, blocks, rows) = Default::default();
        let censor = trefoil_sql::statement::redact;
        let ending =
            Ending { sql, censor, client, class, outcome, phases, replica_cpu, blocks, rows };
        totals.add_at(minute * MINUTE_MICROS, &ending, false);
    }

    #[test]
    fn a_spike_is_still_explained_hours_later_and_no_query_goes_uncounted() {
        let totals = Totals::default();
        (0..50)
            .for_each(|n| add(&totals, 10, &format!("SELECT dear, {n}"), 900, Outcome::Finished));
        add(&totals, 10, "SELECT refused", 0, Outcome::Refused);
        (0..3000).for_each(|n| add(&totals, 10, &format!("SELECT c{n}"), 1, Outcome::Finished));
        (11..300).for_each(|minute| add(&totals, minute, "SELECT 1", 1, Outcome::Finished));

        let mut rows = totals.rows(Selection { only: None, limit: usize::MAX });
        rows.retain(|row| row.minute == 10 * MINUTE_MICROS);
        let sums = |kind| rows.iter().find(|row| row.kind.as_deref() == Some(kind)).unwrap().sums;
        assert_eq!((sums("SELECT dear, ?").queries, sums("SELECT refused").refused), (50, 1));
        assert_eq!((rows.len(), rows.iter().map(|row| row.sums.queries).sum()), (33, 3051));

        let heaviest = totals.rows(Selection { only: None, limit: 1 });
        assert_eq!(heaviest[0].kind.as_deref(), Some("SELECT dear, ?"));
        (300..800).for_each(|minute| add(&totals, minute, "SELECT 1", 1, Outcome::Finished));
        assert_eq!(
            totals.rows(Selection { only: None, limit: usize::MAX }).len(),
            MINUTES_KEPT + 1
        );
    }
}
