//! What a query should find, computed by generating again every row that it covers.
//!
//! Nearly all of those rows are *settled*: the same whichever writes in flight the query saw. They
//! are tallied once. The few other seconds of each site are tallied once for each prefix of its
//! writes in flight.

use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;

use super::ledger::{Ledger, Span, in_flight};
use super::scan::SiteScan;
use super::tally::Tally;
use crate::clock::{Micros, SECOND};
use crate::data::{Fleet, Version};
use crate::traffic::{Key, Measure, Query};

/// The cells of a group's keys. A query with one key leaves the second zero.
pub type Group = [u64; 2];
pub type Groups = HashMap<Group, Tally>;

pub struct Reference {
    pub settled: Groups,
    pub unsettled: Vec<Unsettled>,
}

/// A site whose writes in flight matter to the query.
pub struct Unsettled {
    /// Only those that change what the query finds.
    pub writes: Vec<Span>,
    /// What the site adds to the settled rows if the query saw none of them, the first, and so on.
    pub outcomes: Vec<Groups>,
}

pub fn reference(
    fleet: &Fleet,
    ledger: &Ledger,
    query: &Query,
    times: RangeInclusive<Micros>,
    asked: Span,
) -> Reference {
    let mut reference = Reference { settled: Groups::default(), unsettled: vec![] };
    for scan in SiteScan::all(fleet, ledger, &query.scope) {
        let open = in_flight(&scan.written.spans, asked);
        let mut in_doubt = vec![];
        for second in scan.seconds(&times, open.end) {
            let version = scan.version(second, open.start);
            if open.is_empty() || version == scan.version(second, open.end) {
                tally(query, &scan, second, &times, version, &mut reference.settled);
            } else {
                in_doubt.push(second);
            }
        }
        if !in_doubt.is_empty() {
            reference.unsettled.push(unsettled(query, &scan, &in_doubt, &times, open));
        }
    }
    reference
}

fn unsettled(
    query: &Query,
    scan: &SiteScan,
    seconds: &[i64],
    times: &RangeInclusive<Micros>,
    open: Range<usize>,
) -> Unsettled {
    let outcome = |writes| {
        let mut groups = Groups::default();
        for &second in seconds {
            tally(query, scan, second, times, scan.version(second, writes), &mut groups);
        }
        groups
    };
    let mut unsettled = Unsettled { writes: vec![], outcomes: vec![outcome(open.start)] };
    for write in open {
        let after = outcome(write + 1);
        if unsettled.outcomes.last() != Some(&after) {
            unsettled.writes.push(scan.written.spans[write]);
            unsettled.outcomes.push(after);
        }
    }
    unsettled
}

fn tally(
    query: &Query,
    scan: &SiteScan,
    second: i64,
    times: &RangeInclusive<Micros>,
    version: Option<Version>,
    all: &mut Groups,
) {
    let counts_turbines = query.measures.contains(&Measure::DistinctTurbines);
    let bucket = query.keys.iter().find_map(|key| match key {
        Key::Time(width, _) => Some((second - second % width) * SECOND),
        _ => None,
    });
    scan.rows(second, times, version, |time, turbine, sensor, value| {
        let mut group = Group::default();
        for (cell, key) in group.iter_mut().zip(&query.keys) {
            *cell = match key {
                Key::Time(..) => bucket.unwrap_or_default() as u64,
                Key::Site => scan.site as u64,
                Key::Turbine => turbine as u64,
                Key::Sensor => sensor as u64,
            };
        }
        let tally = all.entry(group).or_default();
        tally.add(time, value);
        if counts_turbines {
            tally.turbines.insert(turbine);
        }
    });
}
