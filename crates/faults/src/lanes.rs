//! The rows that the workload writes, chosen so that any answer tells which writes it includes.
//!
//! A *lane* is a short series of statements from one client, numbered from 0, on keys that nobody
//! else touches. A *cell* is one site in one time window, so it lies in one partition. In each of
//! its cells, statement `n` writes:
//!
//! - two *receipts*, new rows of value `2^n`. They are never replaced, so a lost write stays
//!   lost, and their sum is the set of statements that are visible;
//! - two *registers*, the same keys each time, of value `n`. These are corrections;
//! - in some lanes, *ballast*: many rows whose sum depends on the order of adding.
//!
//! The two of each pair are far apart in every layout, so that a torn write shows.
//!
//! A client goes on in a lane only once its last statement is known to be saved or refused, or
//! has been seen. Otherwise it leaves the lane for good. So however late a write of unknown outcome
//! lands, a cell's registers must hold the number of its last visible receipt, and checking needs no
//! search.

use std::collections::{BTreeMap, HashSet};

use chrono::{DateTime, Days, NaiveTime, TimeDelta, Utc};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::history::{Answer, Form};

pub const LAYOUTS: [&str; 3] = ["by_time", "by_region", "by_sensor"];
/// A sum of distinct powers of two below this one is exact in a double.
pub const STATEMENTS_IN_LANE: u32 = 48;
pub const SITES: u8 = 6;
/// Window `w` is the day that is `w` days before the run's first.
pub const WINDOWS: u8 = 6;
/// The windows from this one on get only late rows.
pub const BUSY_WINDOWS: u8 = 2;

const RECEIPTS: [&str; 2] = ["a-receipt", "z-receipt"];
const REGISTERS: [&str; 2] = ["b-register", "y-register"];
const BALLAST: &str = "m-ballast";

pub type Lane = u32;

/// A site and a window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cell(pub u8, pub u8);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    pub lane: Lane,
    pub number: u32,
    pub cells: Vec<Cell>,
    /// Rows of ballast in each cell.
    pub ballast: u32,
    /// Whether its last row has a null key, for which all of it must be refused.
    pub spoiled: bool,
}

/// The rows that a read asks for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scope {
    pub lanes: Vec<Lane>,
    pub site: Option<u8>,
    pub window: Option<u8>,
}

impl Scope {
    pub fn covers(&self, Cell(site, window): Cell) -> bool {
        self.site.is_none_or(|only| only == site) && self.window.is_none_or(|only| only == window)
    }
}

/// What an answer holds of one lane in one cell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// For each of the pair, bit `n` says that statement `n`'s is there.
    pub receipts: [u64; 2],
    pub registers: [Option<u32>; 2],
    /// The count of the ballast, and the bits of its sum. Only totals tell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ballast: Option<(u64, u64)>,
}

/// The fields of a row as text, in the table's order.
pub type Row = [Option<String>; 7];

/// The table of one run.
pub struct Table {
    pub name: String,
    midnight: DateTime<Utc>,
}

impl Table {
    pub fn new(began: DateTime<Utc>) -> Self {
        let midnight = began.date_naive().and_time(NaiveTime::MIN).and_utc();
        Self { name: format!("faults_{}", began.timestamp_millis()), midnight }
    }

    pub fn create(&self) -> String {
        format!(
            "CREATE TABLE {} (time timestamptz, region text, site text, model text, turbine text, \
             sensor text, value double precision, \
             PRIMARY KEY (time, region, site, model, turbine, sensor)) WITH (layouts = \
             'by_time (time, site), by_region (region, model, time), by_sensor (sensor, model, time)', \
             shard_by = 'site', shards = 4, time_window = '1 day', retention = '90 days')",
            self.name
        )
    }

    /// The number of the window that begins at this second since 1970.
    pub fn window_at(&self, second: i64) -> Option<u8> {
        u8::try_from((self.midnight.timestamp() - second) / 86_400).ok()
    }

    /// Every row lies in the first hour of its day, so that none of today's is too far ahead.
    fn time(&self, lane: Lane, window: u8, second: u32) -> DateTime<Utc> {
        self.midnight - Days::new(window.into()) + TimeDelta::seconds((lane % 3000 + second).into())
    }

    pub fn rows(&self, statement: &Statement) -> Vec<Row> {
        let &Statement { lane, number, ballast, .. } = statement;
        let mut rows = Vec::new();
        for &Cell(site, window) in &statement.cells {
            let mut push = |time: DateTime<Utc>, model: usize, sensor: &str, value: f64| {
                let fields = [
                    time.format("%F %T%.6f+00").to_string(),
                    format!("r{window}"),
                    format!("s{site}"),
                    format!("m{model}"),
                    format!("t{lane}"),
                    sensor.to_owned(),
                    format!("{value:?}"),
                ];
                rows.push(fields.map(Some));
            };
            let (origin, now) = (self.time(lane, window, 0), self.time(lane, window, number));
            // Within one statement the last row of a key wins, so this one must never be seen.
            push(origin, 0, REGISTERS[0], -1.0);
            for i in 0..2 {
                push(now, i, RECEIPTS[i], (1u64 << number) as f64);
                push(origin, i, REGISTERS[i], number.into());
            }
            // The same rows each time, since a statement may be sent again.
            let mut rng = SmallRng::seed_from_u64(u64::from(lane) << 8 | u64::from(number));
            for i in 0..ballast {
                let value = rng.random_range(-1.0..1.0) * 10f64.powi(rng.random_range(0..12));
                push(now + TimeDelta::microseconds(i.into()), i as usize % 4, BALLAST, value);
            }
        }
        if statement.spoiled {
            let mut row = rows[0].clone();
            row[5] = None;
            rows.push(row);
        }
        rows
    }

    pub fn select(&self, scope: &Scope, form: Form) -> String {
        let lanes: Vec<_> = scope.lanes.iter().map(|lane| format!("'t{lane}'")).collect();
        let mut filter = format!("turbine IN ({})", lanes.join(", "));
        if let Some(site) = scope.site {
            filter += &format!(" AND site = 's{site}'");
        }
        if let Some(window) = scope.window {
            let from = self.time(0, window, 0);
            let [from, to] = [from, from + Days::new(1)].map(|time| time.format("%F %T+00"));
            filter += &format!(" AND time >= '{from}' AND time < '{to}'");
        }
        let (name, key) = (&self.name, "turbine, site, region, sensor");
        match form {
            Form::Rows => format!(
                "SELECT trefoil_snapshot(), {key}, value, time, model FROM {name} \
                 WHERE {filter} AND sensor <> '{BALLAST}'"
            ),
            Form::Totals => format!(
                "SELECT trefoil_snapshot(), {key}, sum(value), count(*) FROM {name} \
                 WHERE {filter} GROUP BY {key}"
            ),
        }
    }

    /// Condenses the reply to [`Self::select`]. Whatever does not fit is kept word for word.
    pub fn answer<'a>(&self, rows: impl Iterator<Item = Vec<Option<&'a str>>>) -> Answer {
        const STRANGE_ROWS_KEPT: usize = 8;
        let mut answer = Answer::default();
        let (mut seen, mut keys) = (BTreeMap::new(), HashSet::new());
        for row in rows {
            let mut absorb = || {
                let fields: Vec<_> = row.iter().copied().collect::<Option<_>>()?;
                let [stamp, lane, site, window, sensor, value, ref rest @ ..] = fields[..] else {
                    return None;
                };
                let stamp = stamp.parse().ok()?;
                (*answer.stamp.get_or_insert(stamp) == stamp).then_some(())?;
                let lane = lane.strip_prefix('t')?.parse().ok()?;
                let site = site.strip_prefix('s')?.parse().ok()?;
                let cell = Cell(site, window.strip_prefix('r')?.parse().ok()?);
                let into = seen.entry((lane, cell)).or_default();
                let second = self.absorb(into, (lane, cell), sensor, value.parse().ok()?, rest)?;
                keys.insert((lane, cell, sensor, second)).then_some(())
            };
            if absorb().is_none() && answer.strange.len() < STRANGE_ROWS_KEPT {
                answer.strange.push(format!("{row:?}"));
            }
        }
        answer.seen = seen.into_iter().map(|((lane, cell), seen)| (lane, cell, seen)).collect();
        answer
    }

    /// Adds a row or a total to `seen`, and returns its second in the lane. `rest` is a row's time
    /// and model, or a total's count.
    fn absorb(
        &self,
        seen: &mut Seen,
        (lane, Cell(_, window)): (Lane, Cell),
        sensor: &str,
        value: f64,
        rest: &[&str],
    ) -> Option<u32> {
        if let (BALLAST, [count]) = (sensor, rest) {
            seen.ballast = Some((count.parse().ok()?, value.to_bits()));
            return Some(0);
        }
        let whole = Some(value as u64).filter(|&whole| whole as f64 == value)?;
        let (i, rows, second) = match RECEIPTS.iter().position(|name| *name == sensor) {
            Some(i) => {
                seen.receipts[i] |= whole;
                (i, whole.count_ones(), whole.trailing_zeros())
            }
            None => {
                let i = REGISTERS.iter().position(|name| *name == sensor)?;
                seen.registers[i] = Some(whole.try_into().ok()?);
                (i, 1, 0)
            }
        };
        match rest {
            [count] => (count.parse() == Ok(rows)).then_some(0),
            [time, model] => {
                let time = DateTime::parse_from_str(time, "%F %T%.f%#z").ok()?;
                let in_place = time == self.time(lane, window, second) && *model == format!("m{i}");
                (rows == 1 && in_place).then_some(second)
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(rows: &[&str]) -> Answer {
        let table = Table::new("2030-05-02T10:00:00Z".parse().unwrap());
        table.answer(rows.iter().map(|row| row.split(',').map(Some).collect()))
    }

    #[test]
    fn rows_and_totals_tell_the_same_writes() {
        let rows = answer(&[
            "9,t5,s2,r1,a-receipt,1,2030-05-01 00:00:05+00,m0",
            "9,t5,s2,r1,a-receipt,4,2030-05-01 00:00:07+00,m0",
            "9,t5,s2,r1,y-register,2,2030-05-01 00:00:05+00,m1",
        ]);
        let totals = answer(&["9,t5,s2,r1,a-receipt,5,2", "9,t5,s2,r1,y-register,2,1"]);
        let seen = Seen { receipts: [5, 0], registers: [None, Some(2)], ballast: None };
        for answer in [rows, totals] {
            assert_eq!(answer.seen, [(5, Cell(2, 1), seen.clone())]);
            assert_eq!((answer.stamp, answer.strange.len()), (Some(9), 0));
        }
    }

    #[test]
    fn a_row_that_nobody_wrote_or_that_comes_twice_is_strange() {
        let good = "9,t5,s2,r1,a-receipt,1,2030-05-01 00:00:05+00,m0";
        for bad in [
            good,
            "8,t5,s2,r1,a-receipt,2,2030-05-01 00:00:06+00,m0",
            "9,t5,s2,r1,a-receipt,2,2030-05-01 00:00:09+00,m0",
            "9,t5,s2,r1,b-register,-1,2030-05-01 00:00:05+00,m0",
            "9,t5,s2,r1,z-receipt,2,2",
            "9,t5,s2,r1,b-register,3,2",
        ] {
            assert_eq!(answer(&[good, bad]).strange.len(), 1, "{bad}");
        }
    }
}
