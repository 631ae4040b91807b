//! What the clients of `--derived` send: a continuous aggregate, ordinary tables, updates, views and transactions.
//!
//! The raw table's rows expire within the run, and its buckets straddle its windows. Some rows are corrected and deleted, so
//! one query reads the aggregate beside its raw rows. Others are only ever added, so their number can be told from the history.

use std::collections::BTreeMap;

use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::history::{Call, Outcome, Snapshot};

pub const CONFLICT: &str = "40001";
pub const DUPLICATE_KEY: &str = "23505";
/// The rows of each generation of a swapped table.
pub const SWAPPED_ROWS: u64 = 20;
/// The keys of `tickets`, which are there from the start.
const TICKETS: u32 = 5000;
/// What a table without a key is sorted by.
const HIDDEN_TIME: &str = "trefoil_row";
const STATISTICS: &str = "SELECT time_bucket('3 seconds', time) AS bucket, site, count(*) AS n, \
    avg(value) AS mean, stddev(value) AS deviation, max(value) AS most FROM raw GROUP BY 1, 2";

/// A number that each saved statement of one kind raises by one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tally {
    /// Rows of the raw table, as the aggregate counts them.
    Aggregated,
    /// One value that all clients update.
    Updated,
    /// The rows of a table without a key.
    Keyless,
}

/// A statement that can succeed only once for a number, whoever sends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Race {
    InsertKey,
    DeleteByValue,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Act {
    Raise(Tally),
    Race(Race, u32),
    /// Replaces a node's table, its view and its materialized view by this generation, in one transaction.
    Swap(usize, u64),
    Correct,
    Refresh,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    Tally(Tally),
    Swapped(usize),
    Buckets,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Done {
    pub act: Act,
    /// The number in the reply's tag.
    pub rows: u64,
    pub call: Call,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sight {
    pub subject: Subject,
    pub snapshot: Snapshot,
    pub stamp: Option<i64>,
    /// A tally. Or the rows and the least and the greatest generation, of the view and then of the materialized view.
    pub numbers: Vec<u64>,
    /// The rows of each bucket, by its second.
    pub aggregate: Vec<(i64, String)>,
    pub raw: Vec<(i64, String)>,
    pub call: Call,
}

/// The statements that make everything, in a schema of its own.
pub fn create(schema: &str, nodes: impl Iterator<Item = usize>) -> Vec<String> {
    let [by_bucket, by_key, by_row] = ["bucket", "k", HIDDEN_TIME].map(layouts);
    let shared = [
        format!("CREATE SCHEMA {schema}; SET search_path = {schema}"),
        "CREATE TABLE raw (time timestamptz, site int, serial bigint, value float8, \
         PRIMARY KEY (time, site, serial)) WITH (shards = 2, time_window = '5 s', retention = '15 s')"
            .into(),
        format!("CREATE MATERIALIZED VIEW statistics WITH (timescaledb.continuous, shards = 2, {by_bucket}) AS {STATISTICS}"),
        format!("CREATE TABLE counter (k int PRIMARY KEY, n bigint) WITH ({by_key})"),
        format!("CREATE TABLE notes (note text) WITH ({by_row})"),
        format!("CREATE TABLE claims (k int PRIMARY KEY, owner bigint) WITH ({by_key})"),
        format!("CREATE TABLE tickets (k int PRIMARY KEY, number int) WITH ({by_key})"),
        format!("INSERT INTO tickets SELECT n, n FROM generate_series(0, {TICKETS}) n"),
        "INSERT INTO counter VALUES (0, 0)".into(),
    ];
    let own = nodes.map(|node| {
        let copy =
            format!("CREATE MATERIALIZED VIEW copy_{node} WITH ({by_row}) AS TABLE view_{node}");
        format!("{}; {copy}", next_generation(node, 0))
    });
    shared.into_iter().chain(own).collect()
}

/// A cluster counts as whole only if each partition has three layouts.
fn layouts(column: &str) -> String {
    format!("layouts = 'one ({column}), two ({column}), three ({column})'")
}

fn next_generation(node: usize, generation: u64) -> String {
    let layouts = layouts(HIDDEN_TIME);
    format!(
        "CREATE TABLE next_{node} WITH ({layouts}) AS \
         SELECT {generation} AS generation FROM generate_series(1, {SWAPPED_ROWS}); \
         CREATE OR REPLACE VIEW view_{node} AS TABLE next_{node}; DROP TABLE IF EXISTS table_{node}; \
         ALTER TABLE next_{node} RENAME TO table_{node}"
    )
}

impl Act {
    /// `round` grows with time, so that clients race for the same numbers. `serial` is unique in the run.
    pub fn choose(node: usize, round: u32, serial: u64, rng: &mut impl Rng) -> Self {
        match rng.random_range(0..20) {
            0..3 => Self::Raise(Tally::Aggregated),
            3..6 => Self::Raise(Tally::Updated),
            6 => Self::Raise(Tally::Keyless),
            7..9 => Self::Race(Race::InsertKey, round),
            9..11 => Self::Race(Race::DeleteByValue, round),
            11 => Self::Swap(node, serial),
            12..16 => Self::Correct,
            _ => Self::Refresh,
        }
    }

    pub fn sql(self, serial: u64, rng: &mut impl Rng) -> String {
        let late =
            format!("date_trunc('second', now()) - interval '{} s'", rng.random_range(0..13));
        let (site, value) = (rng.random_range(1..4), rng.random::<f64>());
        match self {
            Self::Raise(Tally::Aggregated) => {
                format!("INSERT INTO raw VALUES ({late}, 0, {serial}, {value})")
            }
            Self::Raise(Tally::Updated) => "UPDATE counter SET n = n + 1".into(),
            Self::Raise(Tally::Keyless) => "INSERT INTO notes VALUES ('the same')".into(),
            Self::Race(Race::InsertKey, k) => format!("INSERT INTO claims VALUES ({k}, {serial})"),
            Self::Race(Race::DeleteByValue, k) => format!("DELETE FROM tickets WHERE number = {k}"),
            Self::Swap(node, generation) => {
                format!(
                    "{}; REFRESH MATERIALIZED VIEW copy_{node}",
                    next_generation(node, generation)
                )
            }
            Self::Refresh => "CALL refresh_continuous_aggregate('statistics', NULL, NULL)".into(),
            Self::Correct => match rng.random_range(0..6) {
                0 => format!("DELETE FROM raw WHERE site = {site} AND time <= {late}"),
                1 => {
                    format!("DELETE FROM raw WHERE site > 0 AND time = {late} AND value < {value}")
                }
                2 => format!("UPDATE raw SET value = value / 3 WHERE time = {late}"),
                _ => format!(
                    "INSERT INTO raw SELECT {late}, {site}, n, {value} / n FROM generate_series(1, 4) n"
                ),
            },
        }
    }
}

impl Done {
    pub fn may_have_landed(&self) -> bool {
        self.call.outcome() != Outcome::Refused
            && !matches!(code_of(&self.call), Some(CONFLICT | DUPLICATE_KEY))
    }
}

pub fn code_of(call: &Call) -> Option<&str> {
    call.failure.as_ref()?.code.as_deref()
}

impl Subject {
    /// Its query, whose first column is the stamp.
    pub fn sql(self) -> String {
        let rows = match self {
            Self::Tally(Tally::Aggregated) => {
                "SELECT coalesce(sum(n), 0) FROM statistics WHERE site = 0".into()
            }
            Self::Tally(Tally::Updated) => "SELECT n FROM counter".into(),
            Self::Tally(Tally::Keyless) => "SELECT count(*) FROM notes".into(),
            Self::Swapped(node) => {
                let of = |name| {
                    format!(
                        "(SELECT count(*), min(generation), max(generation) FROM {name}_{node}) AS of_{name}"
                    )
                };
                format!("SELECT * FROM {}, {}", of("view"), of("copy"))
            }
            Self::Buckets => {
                let row = "extract(epoch FROM bucket)::bigint, concat_ws(' ', site, n, mean, deviation, most)";
                format!(
                    "SELECT true, {row} FROM statistics UNION ALL SELECT false, {row} FROM ({STATISTICS}) r"
                )
            }
        };
        format!("SELECT trefoil_snapshot(), * FROM ({rows}) answer")
    }
}

impl Sight {
    /// `None` if a row makes no sense.
    pub fn of(
        subject: Subject,
        snapshot: Snapshot,
        rows: &[Vec<Option<&str>>],
        call: Call,
    ) -> Option<Self> {
        let (mut stamp, mut numbers) = (None, Vec::new());
        let mut sides = [BTreeMap::<i64, Vec<&str>>::new(), BTreeMap::new()];
        for row in rows {
            stamp = Some(row[0]?.parse().ok()?);
            if let (Subject::Buckets, &[_, side, bucket, text]) = (subject, &row[..]) {
                sides[usize::from(side? == "f")]
                    .entry(bucket?.parse().ok()?)
                    .or_default()
                    .push(text?);
            } else {
                for number in &row[1..] {
                    numbers.push(number.map_or(Some(u64::MAX), |it| it.parse().ok())?);
                }
            }
        }
        let joined = |(bucket, mut rows): (i64, Vec<&str>)| {
            rows.sort_unstable();
            (bucket, rows.join("; "))
        };
        let [aggregate, raw] = sides.map(|side| side.into_iter().map(joined).collect());
        Some(Self { subject, snapshot, stamp, numbers, aggregate, raw, call })
    }
}
