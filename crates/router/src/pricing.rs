//! Prices a scan of a replica from the replica's [`Profile`], on the node that routes it.
//!
//! An order cuts a file into *units* at each of its *levels*: `(sensor, model, time)` into sensors, those into models,
//! and those into periods. A scan that reads the wanted units of one level takes their share of the blocks, and one
//! more block for each unit. Deeper levels have a smaller share and more units, and the best level gives the cost.
//! Summaries are in the same order, without the level of time. See journal/prices-from-profiles.md.

use std::time::Duration;

use trefoil_model::{
    Cardinalities, ColumnRole, ColumnSet, Cost, Filter, Function, Grid, Grouping, Operand, Profile,
    Stretch, Table, TimeRange,
};

use crate::cost::{self, Quote, price};

/// Later tags of an order are taken not to help.
const MAX_LEVELS: usize = 12;
/// A tag determines another if no more of its values go with one value, on average.
const DETERMINED: f64 = 1.1;
/// The series or cohorts in one page of summaries.
const PAGE_RANKS: f64 = 256.0;
/// Summaries leave this share of the rows to be read, if there is a condition on the value.
const UNSETTLED: f64 = 0.5;
/// A search for the latest rows reads the last two seconds, and this share of the rest.
const SEARCHED: (i64, f64) = (2_000_000, 1.0 / 32.0);

/// What a scan wants of every partition.
#[derive(Clone, Copy, Debug)]
pub struct Wish {
    time: TimeRange,
    /// The work on each value that it decodes and on each row that it wants, in the units of a [`Cost`].
    effort: (f64, f64),
    reads_strips: bool,
    is_search: bool,
    summaries: Option<Summaries>,
}

/// How far summaries can stand in for a scan's rows.
#[derive(Clone, Copy, Debug)]
struct Summaries {
    grid: Option<Grid>,
    of_cohorts: bool,
    has_ends: bool,
    tests_values: bool,
}

impl Wish {
    /// A scan whose rows the replicas make a `grouping` of, if there is one, and that may take `shortcuts`.
    pub fn new(
        table: &Table,
        filter: &Filter,
        grouping: Option<&Grouping>,
        shortcuts: bool,
    ) -> Self {
        let rows = Self {
            time: filter.time,
            effort: (1.0, cost::SCAN_OPERATIONS),
            reads_strips: false,
            is_search: false,
            summaries: None,
        };
        let Some(grouping) = grouping else { return rows };
        let is_call = |it: &&trefoil_model::Measure| {
            matches!((it.function, it.of), (Function::Call { .. }, Operand::Formula(_)))
        };
        let calls = grouping.measures.iter().filter(is_call).count() + grouping.row_keys.len();
        let operations =
            (1 + grouping.measures.len() / 2 + grouping.formulas.len() + 2 * calls) as f64;
        if !shortcuts {
            return Self { effort: (1.0, operations), ..rows };
        }
        let tests_values = grouping.all_conditions().any(|it| !it.on_values.is_empty());
        let tags =
            filter.tag_columns().chain(grouping.columns()).filter(|it| table.tags.contains(it));
        let has_ends = grouping.has_ends();
        let of_cohorts =
            !tests_values && !has_ends && table.cohort_tags().includes(ColumnSet::from_iter(tags));
        Self {
            effort: (1.0 / cost::STRIP_VALUES, operations / cost::STRIP_ROWS),
            reads_strips: true,
            is_search: grouping.needs_only_latest(),
            summaries: (grouping.fits_summaries_but_for_ends()).then_some(Summaries {
                grid: grouping.grid,
                of_cohorts,
                has_ends,
                tests_values,
            }),
            ..rows
        }
    }
}

/// The share of a partition's values that a filter wants, for each tag that it restricts.
#[derive(Clone, Debug, Default)]
pub struct Selectivity(Vec<(usize, f64)>);

impl Selectivity {
    /// Of tags by their positions in [`Table::tags`]. One that follows from a narrower one, as a region does from a site, is left out.
    pub fn new(shares: &[(usize, f64)], counts: &Cardinalities) -> Self {
        let follows = |&(tag, share): &(usize, f64)| {
            let implies = |&(other, narrower): &(usize, f64)| {
                (narrower, other) < (share, tag) && counts.fanout(other, tag) <= DETERMINED
            };
            shares.iter().any(implies)
        };
        Self(shares.iter().copied().filter(|it| !follows(it)).collect())
    }

    /// The share of the series that are wanted.
    pub fn of_series(&self) -> f64 {
        self.0.iter().map(|(_, share)| share).product()
    }
}

/// The units into which the first few columns of an order cut the series.
#[derive(Debug)]
struct Level {
    units: f64,
    /// For each tag, how many of its values one unit has.
    fanouts: Vec<f64>,
    /// Whether the time is among those columns, so that each unit is also cut into periods.
    has_time: bool,
}

/// A level as one scan sees it.
#[derive(Clone, Copy, Default)]
struct Wanted {
    units: f64,
    share: f64,
    has_time: bool,
}

/// One replica's profile, ready to price scans.
#[derive(Debug)]
pub struct Pricer {
    stretches: Vec<Stretch>,
    /// Those of each of the profile's orders.
    levels: Vec<Vec<Level>>,
    series: f64,
    read_wait: Duration,
}

impl Pricer {
    /// `counts` may come from another replica of the partition. `read_wait` stands in if the profile has none.
    pub fn new(
        table: &Table,
        profile: &Profile,
        counts: &Cardinalities,
        read_wait: Duration,
    ) -> Self {
        let levels = |order: &Vec<usize>| {
            let (mut tags, mut has_time, mut levels) = (Vec::new(), false, Vec::new());
            for &column in order.iter().take(MAX_LEVELS) {
                match table.role(column) {
                    ColumnRole::Tag(tag) => tags.push(tag),
                    _ => has_time = true,
                }
                let units = counts.distinct(tags.clone());
                let fanout =
                    |tag: usize| (counts.distinct([&tags[..], &[tag]].concat()) / units).max(1.0);
                levels.push(Level {
                    units,
                    fanouts: (0..table.tags.len()).map(fanout).collect(),
                    has_time,
                });
            }
            levels
        };
        Self {
            stretches: profile.stretches.clone(),
            levels: profile.orders.iter().map(levels).collect(),
            series: counts.series.max(1.0),
            read_wait: profile.read_wait.unwrap_or(read_wait),
        }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let level = |it: &Level| size_of::<Level>() + size_of_val(&it.fanouts[..]);
        size_of::<Self>()
            + size_of_val(&self.stretches[..])
            + self.levels.iter().flatten().map(level).sum::<usize>()
    }

    /// What a scan would take with no tiles cached. The replica has been written to for so many microseconds
    /// since its profile was made, and is taken to have `grown` at the same rate.
    pub fn quote(&self, wish: &Wish, selectivity: &Selectivity, grown: i64) -> Quote {
        let newest = self.stretches.iter().map(|it| it.time.last).max().unwrap_or(0);
        let (mut total, mut whole, mut rows) = (Tally::default(), Tally::default(), 0.0);
        let (mut levels, mut count, mut order) = ([Wanted::default(); MAX_LEVELS], 0, None);
        for stretch in &self.stretches {
            let stretch =
                if stretch.time.last == newest { extended(stretch, grown) } else { *stretch };
            if !stretch.time.overlaps(wish.time) {
                continue;
            }
            if order.replace(stretch.order) != Some(stretch.order) {
                count = self.levels[stretch.order].len();
                for (wanted, level) in levels.iter_mut().zip(&self.levels[stretch.order]) {
                    let share =
                        |&(tag, share): &(usize, f64)| (share * level.fanouts[tag]).min(1.0);
                    let share = selectivity.0.iter().map(share).product();
                    *wanted =
                        Wanted { units: level.units * share, share, has_time: level.has_time };
                }
            }
            let share = selectivity.of_series();
            let scan = Scan { stretch, wish, levels: &levels[..count], share, series: self.series };
            let all = scan.rows(wish.time);
            rows += stretch.rows * stretch.time.share_in(wish.time) * share;
            whole.add(all, 1.0);
            if wish.is_search {
                let last = wish.time.last.min(newest.saturating_add(grown));
                total.add(
                    scan.rows(
                        wish.time
                            .intersect(TimeRange { first: last.saturating_sub(SEARCHED.0), last }),
                    ),
                    1.0,
                );
                total.add(all, SEARCHED.1);
            } else {
                total.add(
                    wish.summaries.and_then(|it| scan.with_summaries(it, all)).unwrap_or(all),
                    1.0,
                );
            }
        }
        let reads = total.requests + total.bytes / cost::BYTES_LIKE_A_READ;
        let cold = price(total.cost()) + self.read_wait.mul_f64(reads.min(1e9));
        Quote {
            blocks: whole.blocks.ceil() as u64,
            rows: rows.ceil() as u64,
            cold,
            cached: 0.0,
            is_from_disk: !self.read_wait.is_zero(),
        }
    }
}

/// The same files, and as many more as so many microseconds would bring. Few rows say nothing of the rate, so they at most double.
fn extended(stretch: &Stretch, by: i64) -> Stretch {
    let factor = (1.0 + by as f64 / stretch.time.length()).min(2.0);
    let Stretch { time, rows, blocks, bytes, file_span, .. } = *stretch;
    let time = TimeRange { last: time.last.saturating_add(by), ..time };
    let file_span = file_span * time.length() / stretch.time.length();
    Stretch {
        time,
        file_span,
        rows: rows * factor,
        blocks: blocks * factor,
        bytes: bytes * factor,
        ..*stretch
    }
}

/// A [`Cost`] in fractions.
#[derive(Clone, Copy, Default)]
struct Tally {
    blocks: f64,
    bytes: f64,
    requests: f64,
    values: f64,
    rows: f64,
}

impl Tally {
    fn add(&mut self, other: Self, times: f64) {
        self.blocks += other.blocks * times;
        self.bytes += other.bytes * times;
        self.requests += other.requests * times;
        self.values += other.values * times;
        self.rows += other.rows * times;
    }

    fn cost(self) -> Cost {
        let Self { blocks, bytes, requests, values, rows } = self;
        let [blocks, bytes, requests, values, rows] =
            [blocks, bytes, requests, values, rows].map(|it| it.ceil() as u64);
        Cost { blocks, bytes, requests, values, rows }
    }

    /// Reading some of so many `pieces` of so many `bytes` each. Each of the `ways` has their share, and the separate places
    /// that they lie in. Pieces that lie close together are read at once with what is between, as in an earlier way.
    fn of_pieces(pieces: f64, bytes: f64, ways: impl Iterator<Item = (f64, f64)>) -> Self {
        let (mut best, mut least) = (Self { blocks: pieces, ..Self::default() }, f64::MAX);
        for (share, places) in ways {
            let taken = (pieces * share + places).min(pieces);
            let requests = places.min(pieces) + taken * bytes / cost::LONGEST_REQUEST;
            best.blocks = best.blocks.min(taken);
            let time = cost::of_reading(taken * bytes, requests);
            if time < least {
                (least, best.bytes, best.requests) = (time, taken * bytes, requests);
            }
        }
        best
    }
}

/// One scan of one stretch.
struct Scan<'a> {
    stretch: Stretch,
    wish: &'a Wish,
    levels: &'a [Wanted],
    /// That of the series which it wants.
    share: f64,
    /// All the replica's, of which a file may have only some.
    series: f64,
}

impl Scan<'_> {
    /// How many files have rows in a time.
    fn files_in(&self, time: TimeRange) -> f64 {
        let Stretch { files, file_span, time: all, .. } = self.stretch;
        files * ((all.intersect(time).length() + file_span) / all.length()).min(1.0)
    }

    /// The cost of reading the rows of some time.
    fn rows(&self, time: TimeRange) -> Tally {
        let (stretch, (of_value, of_row)) = (&self.stretch, self.wish.effort);
        let time = time.intersect(stretch.time);
        if time.is_empty() {
            return Tally::default();
        }
        let (grid, files) = (Grid { width: stretch.grain, origin: 0 }, self.files_in(time));
        let around =
            TimeRange { first: grid.bucket(time.first).first, last: grid.bucket(time.last).last };
        let (in_files, period) =
            (files / stretch.files, stretch.file_span.min(stretch.grain as f64));
        let in_periods = stretch.time.share_in(around).min(in_files);
        let periods = (stretch.files * stretch.file_span / period * in_periods).max(files);
        let present = (stretch.file_series / self.series).min(1.0);
        // The wanted periods of a unit follow one another, until a later tag cuts them.
        let mut is_cut = false;
        let way = |level: &Wanted| {
            let (share, each) = match level.has_time {
                false => (level.share, files),
                true => {
                    let each = if std::mem::replace(&mut is_cut, true) { periods } else { files };
                    (level.share * in_periods / in_files, each)
                }
            };
            (share, each * (level.units * present).max(level.units.min(1.0)))
        };
        let ways = [(1.0, files)].into_iter().chain(self.levels.iter().map(way));
        let mut tally = Tally::of_pieces(
            stretch.blocks * in_files,
            stretch.bytes / stretch.blocks.max(1.0),
            ways,
        );
        let run = (stretch.rows / stretch.files / stretch.file_series.max(1.0) * period
            / stretch.file_span)
            .max(1.0);
        let in_blocks = tally.blocks * stretch.rows / stretch.blocks.max(1.0);
        let wanted = |share_of_time: f64| stretch.rows * self.share * share_of_time;
        // A run is decoded from its start.
        let decoded =
            wanted(stretch.time.share_in(TimeRange { first: around.first, ..time }).min(in_files));
        // Strips decode a run's values more quickly, but take as long to set out. Only files have summaries, and the memtable has
        // no runs until it has become one.
        let of_run = if stretch.series_period > 0 { 1.0 } else { of_value };
        tally.values = decoded * of_value
            + (cost::RUN * of_run * wanted(in_periods) + cost::KEY * in_blocks) / run;
        if self.wish.reads_strips {
            let of_pages = cost::PAGED_VALUE * wanted(stretch.time.share_in(time));
            tally.values += stretch.paged * (of_pages - tally.values);
        }
        tally.rows = wanted(stretch.time.share_in(time)) * of_row;
        tally
    }

    /// The cost if summaries stand in for the rows where they can, given that of `all` the rows.
    fn with_summaries(&self, usable: Summaries, all: Tally) -> Option<Tally> {
        let (stretch, time) = (&self.stretch, self.wish.time.intersect(self.stretch.time));
        let (ranks, tiers) = match usable.of_cohorts && stretch.cohort_periods[0] > 0 {
            true => (stretch.file_cohorts, stretch.cohort_periods),
            false => (stretch.file_series, [stretch.series_period, 0, 0, 0]),
        };
        let interval =
            usable.grid.map_or(time.length(), |grid| time.length().min(grid.width as f64));
        let (finest, fits) = (tiers[0], |period: i64| {
            period > 0 && stretch.file_span.min(period as f64) <= interval
        });
        if !fits(finest) {
            return None;
        }
        let nests =
            |period| usable.grid.is_none_or(|it| it.width % period == 0 && it.origin % period == 0);
        // The rows of one period in each interval are read, and all those of its run.
        let borders = (finest.max(stretch.grain) as f64).min(stretch.file_span) / interval;
        let scanned = if usable.has_ends || !nests(finest) { borders } else { 0.0 };
        let scanned = scanned + if usable.tests_values { UNSETTLED } else { 0.0 };
        if scanned >= 1.0 {
            return None;
        }
        let period = tiers.into_iter().rfind(|&it| fits(it) && nests(it)).unwrap_or(finest);
        let files = self.files_in(time);
        let in_time = stretch.files * stretch.file_span * stretch.time.share_in(time);
        let (periods, rosters) =
            ((in_time / period as f64).max(files), (ranks / PAGE_RANKS).ceil().max(1.0));
        // A file's rosters are read once, and cost about as much as one period's pages.
        let rounds = periods + files;
        let ways = self.levels.iter().map(|it| (it.share, it.units.max(1.0) * rounds));
        let ways = [(1.0, 2.0 * files)].into_iter().chain(ways);
        let mut tally =
            Tally::of_pieces(rosters * rounds, ranks / rosters * cost::SUMMARY_BYTES, ways);
        let (listed, wanted) =
            (tally.blocks / rounds * ranks / rosters, (ranks * self.share).max(1.0));
        tally.values = cost::KEY * listed * files + cost::SUMMARY * wanted * periods;
        tally.add(all, scanned);
        let grid = Grid { width: finest, origin: 0 };
        let (first, last) = (grid.bucket(time.first), grid.bucket(time.last));
        if time.first > first.first.max(stretch.time.first) {
            tally.add(self.rows(time.intersect(first)), 1.0 - scanned);
        }
        if time.last < last.last.min(stretch.time.last) {
            tally.add(self.rows(time.intersect(last)), 1.0 - scanned);
        }
        Some(tally)
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Column, ColumnType, Measure, TableDefinition};

    use super::*;

    const SECOND: i64 = 1_000_000;
    const TAGS: [&str; 5] = ["region", "site", "model", "turbine", "sensor"];
    const REGION: usize = 0;
    const SITE: usize = 1;
    const MODEL: usize = 2;
    const TURBINE: usize = 3;
    const SENSOR: usize = 4;

    fn table() -> Table {
        let column = |name: &str, ty| Column { name: name.into(), ty };
        let mut columns = vec![column("time", ColumnType::Timestamp)];
        columns.extend(TAGS.map(|name| column(name, ColumnType::Text)));
        let primary_key = columns.iter().map(|it| it.name.clone()).collect();
        columns.push(column("value", ColumnType::Float64));
        let definition =
            TableDefinition { name: "r".into(), columns, primary_key, ..Default::default() };
        Table::new(definition).unwrap()
    }

    /// Six sites in three regions, with 600 turbines of five models, and 120 sensors.
    fn counts() -> Cardinalities {
        let pairs = [&[][..], &[6.0], &[12.0, 18.0], &[600.0; 3], &[360.0, 720.0, 600.0, 72_000.0]];
        Cardinalities {
            series: 72_000.0,
            values: vec![3.0, 6.0, 5.0, 600.0, 120.0],
            pairs: pairs.map(Vec::from).into(),
        }
    }

    /// An hour in files of five minutes, by time, by region and by sensor.
    fn quotes(seconds: i64, tags: &[usize], grouping: Option<&Grouping>) -> [Quote; 3] {
        quotes_of(|stretch| stretch, (seconds, tags), grouping)
    }

    /// The same, with some change to each layout's files.
    fn quotes_of(
        change: fn(Stretch) -> Stretch,
        (seconds, tags): (i64, &[usize]),
        grouping: Option<&Grouping>,
    ) -> [Quote; 3] {
        let (table, counts) = (table(), counts());
        let time = TimeRange { first: 3_590 * SECOND - seconds * SECOND, last: 3_590 * SECOND - 1 };
        let wish = Wish::new(&table, &Filter { time, ..Filter::default() }, grouping, true);
        let shares = Vec::from_iter(tags.iter().map(|&tag| (tag, 1.0 / counts.values[tag])));
        // Each order is written out, so that the prices do not depend on how a layout's ties are broken.
        let orders =
            [([0, 2, 1, 3, 4, 5], 30), ([1, 3, 0, 2, 4, 5], 300), ([5, 3, 0, 1, 2, 4], 300)];
        orders.map(|(order, grain)| {
            let rows = 72_000.0 * 3_600.0;
            let stretch = Stretch {
                time: TimeRange { first: 0, last: 3_600 * SECOND - 1 },
                grain: grain * SECOND,
                files: 12.0,
                file_span: 300e6,
                file_series: 72_000.0,
                rows,
                blocks: rows / 4_096.0,
                bytes: rows * 0.6,
                series_period: 300 * SECOND,
                ..Stretch::default()
            };
            let orders = vec![order.to_vec()];
            let profile =
                Profile { orders, stretches: vec![change(stretch)], ..Profile::default() };
            Pricer::new(&table, &profile, &counts, Duration::ZERO).quote(
                &wish,
                &Selectivity::new(&shares, &counts),
                0,
            )
        })
    }

    #[test]
    fn each_kind_of_scan_is_cheapest_in_the_order_that_keeps_its_rows_together() {
        for (seconds, tags, best) in [
            (5, &[][..], 0),
            (5, &[SITE], 0),
            (600, &[REGION, MODEL], 1),
            (3_000, &[TURBINE], 1),
            (3_000, &[SENSOR], 2),
            (3_000, &[SITE, SENSOR], 2),
        ] {
            let all = quotes(seconds, tags, None);
            assert_eq!((0..3).min_by_key(|&at| all[at].cold), Some(best), "{tags:?}: {all:?}");
        }
    }

    #[test]
    fn minutes_of_all_sensors_are_cheaper_from_pages_than_from_short_runs() {
        let recent = |it: Stretch| match it.grain > 30 * SECOND {
            true => Stretch { paged: 1.0, bytes: 1.05 * it.rows, blocks: it.rows / 12_000.0, ..it },
            false => it,
        };
        let grid = Some(Grid { width: 7 * SECOND, origin: 0 });
        let chart = Grouping { grid, measures: vec![Measure::ROWS], ..Grouping::default() };
        let prices = |seconds| quotes_of(recent, (seconds, &[]), Some(&chart)).map(|it| it.cold);
        let ([short_runs, pages, _], [for_seconds, in_pages, _]) = (prices(300), prices(5));
        assert!(3 * pages < 2 * short_runs, "{pages:?} {short_runs:?}");
        assert!(for_seconds < in_pages);
    }

    #[test]
    fn a_tag_that_follows_from_another_does_not_narrow_the_rows() {
        let rows = |tags| quotes(100, tags, None)[0].rows / 100;
        assert_eq!(
            [&[SITE][..], &[SITE, REGION], &[TURBINE, MODEL, SENSOR]].map(rows),
            [12_000, 12_000, 1]
        );
    }

    #[test]
    fn summaries_count_only_for_buckets_that_hold_their_periods() {
        let chart = |seconds: i64| {
            let grid = Some(Grid { width: seconds * SECOND, origin: 0 });
            let grouping = Grouping { grid, measures: vec![Measure::ROWS], ..Grouping::default() };
            quotes(3_590, &[REGION], Some(&grouping))[1].cold
        };
        assert!(chart(600) < chart(7) / 3);
    }
}
