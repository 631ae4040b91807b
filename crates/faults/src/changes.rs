//! What the clients of `--changes` do: `DELETE` and `ALTER TABLE`, among inserts of some columns,
//! in a table of their own.
//!
//! A *script* is a series of steps from one client, on the rows of one turbine that nobody else touches. Each
//! step does the same at two sites, which lie in different partitions. A client leaves a script for good after a
//! step of unknown outcome. So what a site holds must always be the result of its script's first so many
//! steps, and a read can be held against each of those.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::rc::Rc;

use chrono::{DateTime, Days, NaiveTime, TimeDelta, Utc};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::history::{Call, Form, Snapshot};

pub const SITES: [&str; 2] = ["s0", "s1"];
const SECONDS: u32 = 900;
/// Steps use the others, so that a script which has begun always has a row, in which a read can say its stamp.
const LAST_SENSOR: u32 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// Writes rows with this value, and the same in the added column of this number, if one is named.
    Insert {
        script: u32,
        sensors: Range<u32>,
        seconds: Range<u32>,
        value: i64,
        column: Option<u32>,
        form: Upsert,
    },
    /// `spelling` chooses among conditions that mean the same.
    Delete { script: u32, sensors: Range<u32>, seconds: Range<u32>, spelling: u8 },
    /// Adds the column of this number, from 0, and changes the retention.
    AddColumn(u32),
}

/// What an insert does to a row that exists. Each leaves the added columns that it does not name as they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Upsert {
    /// Sets the value and the added column.
    Plain,
    /// Sets the value, and sends null for the added column.
    Clear,
    /// Sets only the added column, by `DO UPDATE`.
    DoUpdate,
    DoNothing,
}

/// A step that was sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sent {
    pub step: Step,
    /// How many rows the server said that it had changed.
    pub rows: u64,
    pub call: Call,
}

/// What is asked about one script.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Look {
    pub script: u32,
    pub form: Form,
    pub snapshot: Snapshot,
    pub layout: Option<String>,
    /// An added column that totals include.
    pub column: Option<u32>,
}

/// A look and its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Looked {
    pub look: Look,
    pub stamp: Option<i64>,
    /// How many added columns its rows had, if it had rows.
    pub columns: Option<u32>,
    pub sites: [Totals; 2],
    pub call: Call,
}

/// What an answer says of one site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub rows: u64,
    pub sum: i64,
    pub greatest: i64,
    /// For rows, a digest of all their fields. For totals, the sum of the look's column.
    pub more: u64,
}

/// A site's rows by sensor and second, each with its value and its added columns that are not null, in order.
pub type Rows = BTreeMap<(u32, u32), (i64, Rc<[(u32, i64)]>)>;

impl Step {
    /// Step `number` of a script, given how many columns are known to have been added.
    pub fn choose(script: u32, number: u32, columns: u32, rng: &mut impl Rng) -> Self {
        let mut part_of = |end: u32| {
            let start = rng.random_range(0..end);
            if rng.random_ratio(1, 3) { 0..end } else { start..rng.random_range(start..end) + 1 }
        };
        let (sensors, seconds) = match number {
            0 => (0..LAST_SENSOR + 1, 0..SECONDS),
            _ => (part_of(LAST_SENSOR), part_of(SECONDS)),
        };
        if number > 0 && rng.random() {
            return Self::Delete { script, sensors, seconds, spelling: rng.random_range(0..3) };
        }
        let column = columns.checked_sub(rng.random_range(1..4));
        let forms =
            [Upsert::Plain, Upsert::Plain, Upsert::Clear, Upsert::DoUpdate, Upsert::DoNothing];
        let form = *forms.choose(rng).expect("there are some");
        Self::Insert { script, sensors, seconds, value: i64::from(number) + 1, column, form }
    }

    pub fn script(&self) -> Option<u32> {
        match *self {
            Self::Insert { script, .. } | Self::Delete { script, .. } => Some(script),
            Self::AddColumn(_) => None,
        }
    }

    /// Takes the step at one site, and returns how many rows that wrote or deleted.
    pub fn apply(&self, rows: &mut Rows) -> u64 {
        match self {
            &Self::Insert { ref sensors, ref seconds, value, column, form, .. } => {
                let keys = sensors.clone().flat_map(|it| seconds.clone().map(move |at| (it, at)));
                let mut written = 0;
                for key in keys {
                    let (value_now, added) = match (rows.get(&key), form) {
                        (Some(_), Upsert::DoNothing) => continue,
                        (Some((old, added)), Upsert::DoUpdate) => (*old, &added[..]),
                        (Some((_, added)), _) => (value, &added[..]),
                        (None, _) => (value, &[][..]),
                    };
                    let mut added =
                        Vec::from_iter(added.iter().copied().filter(|it| Some(it.0) != column));
                    added.extend(column.filter(|_| form != Upsert::Clear).map(|it| (it, value)));
                    added.sort_unstable();
                    rows.insert(key, (value_now, added.into()));
                    written += 1;
                }
                written
            }
            Self::Delete { sensors, seconds, .. } => {
                let before = rows.len();
                rows.retain(|(sensor, second), _| {
                    !sensors.contains(sensor) || !seconds.contains(second)
                });
                (before - rows.len()) as u64
            }
            Self::AddColumn(_) => 0,
        }
    }
}

impl Totals {
    /// What a look should say of these rows.
    pub fn of(rows: &Rows, form: Form, column: Option<u32>) -> Self {
        let mut totals = Self::default();
        for (&key, &(value, ref added)) in rows {
            let more = match form {
                Form::Rows => digest(key, value, added),
                Form::Totals => {
                    added.iter().find(|it| Some(it.0) == column).map_or(0, |it| it.1 as u64)
                }
            };
            totals.add(value, more);
        }
        totals
    }

    fn add(&mut self, value: i64, more: u64) {
        (self.rows, self.sum) = (self.rows + 1, self.sum + value);
        (self.greatest, self.more) = (self.greatest.max(value), self.more.wrapping_add(more));
    }
}

fn digest(key: (u32, u32), value: i64, added: &[(u32, i64)]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((key, value, added))
}

/// The table of one run's scripts.
pub struct Table {
    name: String,
    start: DateTime<Utc>,
}

impl Table {
    pub fn new(began: DateTime<Utc>) -> Self {
        let start = began.date_naive().and_time(NaiveTime::MIN).and_utc() - Days::new(1);
        Self { name: format!("changes_{}", began.timestamp_millis()), start }
    }

    pub fn create(&self) -> String {
        format!(
            "CREATE TABLE {} (time timestamptz, site text, turbine integer, sensor integer, value bigint, \
             PRIMARY KEY (time, site, turbine, sensor)) WITH (layouts = 'by_time (time, site), \
             by_region (site, time), by_sensor (sensor, time)', shard_by = 'site', shards = 4, \
             retention = '90 days')",
            self.name
        )
    }

    fn time(&self, second: u32) -> String {
        (self.start + TimeDelta::seconds(second.into())).format("'%F %T+00'").to_string()
    }

    pub fn statement(&self, step: &Step) -> String {
        let name = &self.name;
        match step {
            Step::Insert { script, sensors, seconds, value, column, form } => {
                let again =
                    if *form == Upsert::Clear { ", NULL".into() } else { format!(", {value}") };
                let (added, again) =
                    column.map(|it| (format!(", c{it}"), again)).unwrap_or_default();
                let set = column.map_or("site".into(), |it| format!("c{it}"));
                let clause = match form {
                    Upsert::Plain | Upsert::Clear => String::new(),
                    Upsert::DoUpdate => format!(
                        " ON CONFLICT (time, site, turbine, sensor) DO UPDATE SET {set} = excluded.{set}"
                    ),
                    Upsert::DoNothing => " ON CONFLICT DO NOTHING".into(),
                };
                let mut rows = Vec::new();
                for time in seconds.clone().map(|second| self.time(second)) {
                    for (site, sensor) in
                        SITES.iter().flat_map(|site| sensors.clone().map(move |it| (site, it)))
                    {
                        rows.push(format!(
                            "({time}, '{site}', {script}, {sensor}, {value}{again})"
                        ));
                    }
                }
                format!(
                    "INSERT INTO {name} (time, site, turbine, sensor, value{added}) VALUES {}{clause}",
                    rows.join(", ")
                )
            }
            Step::Delete { script, sensors: Range { start, end }, seconds, spelling } => {
                let series = match spelling {
                    0 => format!("turbine = {script} AND sensor >= {start} AND sensor < {end}"),
                    1 => format!(
                        "turbine * 10 + sensor BETWEEN {script}{start} AND {script}{}",
                        end - 1
                    ),
                    _ => format!(
                        "turbine = {script} AND sensor IN (SELECT * FROM generate_series({start}, {}))",
                        end - 1
                    ),
                };
                let (from, to) = (self.time(seconds.start), self.time(seconds.end));
                format!("DELETE FROM {name} WHERE {series} AND time >= {from} AND time < {to}")
            }
            Step::AddColumn(number) => format!(
                "ALTER TABLE {name} ADD COLUMN IF NOT EXISTS c{number} bigint, SET (retention = '{} days')",
                60 + number % 2
            ),
        }
    }

    pub fn select(&self, look: &Look) -> String {
        let rest = format!("FROM {} WHERE turbine = {}", self.name, look.script);
        let more = look.column.map_or("0".into(), |it| format!("coalesce(sum(c{it}), 0)"));
        match look.form {
            Form::Rows => format!("SELECT trefoil_snapshot(), * {rest}"),
            Form::Totals => format!(
                "SELECT trefoil_snapshot(), site, count(*), sum(value), max(value), {more} {rest} GROUP BY site"
            ),
        }
    }

    /// Adds a row of the reply to [`Self::select`] to an answer, unless it makes no sense.
    pub fn absorb(&self, into: &mut Looked, row: &[Option<&str>]) -> Option<()> {
        let number = |at: usize| row.get(at).copied().flatten()?.parse::<i64>().ok();
        let site = |at: usize| SITES.iter().position(|site| row.get(at) == Some(&Some(site)));
        into.stamp = number(0);
        if into.look.form == Form::Totals {
            let (rows, more) = (number(2)? as u64, number(5)? as u64);
            into.sites[site(1)?] = Totals { rows, sum: number(3)?, greatest: number(4)?, more };
            return Some(());
        }
        let time = DateTime::parse_from_str(row.get(1).copied()??, "%F %T%#z").ok()?;
        let key = (number(4)? as u32, (time.to_utc() - self.start).num_seconds() as u32);
        let added = (6..row.len()).filter_map(|at| Some((at as u32 - 6, number(at)?)));
        into.sites[site(2)?].add(number(5)?, digest(key, number(5)?, &Vec::from_iter(added)));
        into.columns = Some(row.len() as u32 - 6);
        Some(())
    }
}
