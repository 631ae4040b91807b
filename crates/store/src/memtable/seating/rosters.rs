//! Makes rosters of the series that a write has brought.

use std::ops::Range;

use foldhash::HashMap;
use trefoil_kernels::bitset::BitSet;

use crate::memtable::Roster;
use crate::rowset::RowSet;
use crate::series::{Series, SeriesGrouping};

/// The rows of a frame may always be so many microseconds apart.
const LEAST_REACH: u64 = 1_500_000;

/// A series, and the time of its first row if it has one.
pub type Arrival = (u32, Option<i64>);

/// The series of some rows, all of which are below `bound`.
pub fn first_times(rows: &RowSet, some: &[Range<usize>], bound: usize) -> Vec<Arrival> {
    let (mut seen, mut arrivals) = (BitSet::of(bound, []), Vec::new());
    for row in some.iter().cloned().flatten() {
        if !seen.contains(rows.series[row]) {
            seen.insert(rows.series[row]);
            arrivals.push((rows.series[row], Some(rows.times[row])));
        }
    }
    arrivals
}

/// Rosters of at most so many slots for two series or more, each with how far its frames reach in time.
///
/// A line is a stem if the stems have about the same last tags, and the series of each mostly share their times.
pub fn rosters(mut series: Vec<Arrival>, all: &Series, most: usize) -> Vec<(Roster, u64)> {
    let mut times = Vec::from_iter(series.iter().filter_map(|&(_, time)| time));
    let (timed, quarter) = (times.len(), times.len() / 4);
    let [early, late] = [quarter, timed - 1 - quarter].map(|at| *times.select_nth_unstable(at).1);
    let reach = late.abs_diff(early).saturating_mul(3).max(LEAST_REACH);

    series.sort_unstable_by_key(|&(id, _)| id);
    let (mut stems, mut codes) = (Numbering::default(), Numbering::default());
    let (mut stem_times, mut in_step) = (Vec::new(), 0);
    let place = |&(id, time): &Arrival| {
        let stem = stems.number(all.leader(SeriesGrouping::Stem, id));
        stem_times.resize(stems.0.len(), None);
        in_step +=
            time.map_or(0, |time| usize::from(*stem_times[stem].get_or_insert(time) == time));
        (id, stem, codes.number(all.last_code(id)))
    };
    let mut places = Vec::from_iter(series.iter().map(place));
    let (mut lines, mut columns) = (stems.0.len(), codes.0.len());
    if columns > most || 3 * lines * columns > 4 * places.len() || 2 * in_step < timed {
        (lines, columns) = (places.len(), 1);
        (0..).zip(&mut places).for_each(|(line, place)| *place = (place.0, line, 0));
    }

    let each = lines.div_ceil(lines.div_ceil(most / columns));
    let lines_of = |part: usize| each.min(lines - part * each);
    let mut parts = vec![Vec::new(); lines.div_ceil(each)];
    for (id, line, column) in places {
        parts[line / each].push((id, (column * lines_of(line / each) + line % each) as u16));
    }
    let roster = |(part, members): (usize, Vec<_>)| {
        (Roster::new((lines_of(part), lines_of(part) * columns), &members, all), reach)
    };
    parts.into_iter().enumerate().map(roster).collect()
}

/// Numbers things as they first come.
#[derive(Default)]
struct Numbering(HashMap<u32, usize>);

impl Numbering {
    fn number(&mut self, thing: u32) -> usize {
        let next = self.0.len();
        *self.0.entry(thing).or_insert(next)
    }
}
