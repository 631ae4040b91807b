//! The benchmark's varied dashboards of a whole fleet, as they reach one of its partitions while that is written to.
//!
//! Each layout gets the panels that favour it. Costs are of the second half of the time, when all are warm.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use trefoil_fleet::data::{Fleet, Outbox};
use trefoil_fleet::traffic::varied::{Function, Grammar, Key, Panel, Tag, Top};
use trefoil_fleet::traffic::{Class, Dashboard, Layout, REFRESH};
use trefoil_model::{Filter, LogIndex, LogPosition, Stamp, Term, TimeRange, WriteId};
use trefoil_store::{Aggregate, Cache, Known, Options, Replica, Write};

use crate::workload::{SECOND, START, rows, table};
use crate::{Arguments, panels, timed};

const CACHE_BYTES: u64 = 4 << 30;
/// The time whose buckets an asker wants again at each refresh, once it has met corrections.
const MARGIN: i64 = 375 * SECOND;
const STEP: i64 = SECOND / 50;

struct Live<'a> {
    arguments: &'a Arguments,
    fleet: &'a Fleet,
    grammar: &'a Grammar,
    turbines: Range<usize>,
    layout: Layout,
    replica: Replica,
    cache: Cache,
    /// For each kind of panel: how many were asked, their blocks, and their time.
    costs: BTreeMap<String, (u32, u64, Duration)>,
}

/// Has dashboards refresh during so many of the last `seconds`.
pub fn measure(arguments: &Arguments, seconds: i64) -> Result<()> {
    let &Arguments { seed, turbines, sites, shards, .. } = arguments;
    let fleet = Fleet::new(seed, turbines * shards, sites * shards)?;
    let fleet = Arc::new(if arguments.uneven_clocks { fleet.with_uneven_clocks(seed) } else { fleet });
    let of = |first: usize| {
        fleet.sites[first].turbines.start..fleet.sites[first + sites - 1].turbines.end
    };
    let first = (0..=fleet.sites.len() - sites).min_by_key(|&it| of(it).len().abs_diff(turbines));
    let (first, table) = (first.context("there is no site")?, Arc::new(table()?));
    let grammar = &Grammar::new(fleet.clone(), seed, START * SECOND);
    for (own, layout) in table.layouts.iter().zip(Layout::ALL) {
        if arguments.layout.as_ref().is_none_or(|name| *name == own.name) {
            let (dir, cache) = (tempfile::tempdir()?, Cache::new(CACHE_BYTES));
            let replica = Replica::open(dir.path(), table.clone(), own.clone(), Options::default())?;
            let (fleet, turbines, costs) = (&*fleet, of(first), BTreeMap::new());
            println!("{}: {} turbines", own.name, turbines.len());
            Live { arguments, fleet, grammar, turbines, layout, replica, cache, costs }
                .run(first..first + sites, seconds)?;
        }
    }
    Ok(())
}

impl Live<'_> {
    fn run(mut self, sites: Range<usize>, seconds: i64) -> Result<()> {
        let end = (START + self.arguments.seconds) * SECOND;
        let dashboards = self.grammar.dashboards(self.arguments.panel_rate);
        let mut outboxes = Vec::from_iter(sites.map(|site| (site, Outbox::new(START))));
        for now in (START * SECOND..end).step_by(STEP as usize) {
            for (offset, (site, outbox)) in (-STEP + 1..).zip(&mut outboxes) {
                if outbox.peek(&self.fleet.sites[*site]).due <= now - STEP {
                    let sequence = self.replica.applied().index.0 + 1;
                    let id = WriteId { writer: 1, sequence, settled_below: sequence };
                    let rows = rows(self.fleet, *site, outbox, now - STEP);
                    let position = LogPosition { index: LogIndex(sequence), term: Term(1) };
                    let write = Write { id, stamp: Stamp(now + offset), rows };
                    self.replica.apply(position, Some(&write))?;
                }
            }
            // Flushes keep no step with the clock.
            if (now + 13 * SECOND) % (self.arguments.flush_seconds as i64 * SECOND) == 0 {
                self.replica.flush()?;
                while self.replica.merge()? {}
            }
            if now == end - seconds / 2 * SECOND {
                self.costs.clear();
            }
            let from = |phase| dashboards.partition_point(|it| it.phase < phase);
            let due = &dashboards[from(now % REFRESH)..from(now % REFRESH + STEP)];
            for dashboard in due.iter().filter(|_| now >= end - seconds * SECOND) {
                self.refresh(dashboard, now + dashboard.phase % STEP, end - seconds * SECOND)?;
            }
        }
        self.print((seconds / 2) as f64);
        Ok(())
    }

    fn refresh(&mut self, dashboard: &Dashboard, due: i64, opened: i64) -> Result<()> {
        let Self { fleet, grammar, turbines, replica, cache, .. } = &*self;
        let page = grammar.page(dashboard.number, due);
        // Only somebody who is browsing has pages of changing lengths.
        let is_new = grammar.page(dashboard.number, due - REFRESH).len() != page.len();
        for panel in page.iter().filter(|it| !matches!(it.top, Top::Raw)) {
            let of_turbines = || panel.selections.iter().filter(|it| it.tag != Tag::Sensor);
            let has = |turbine| of_turbines().all(|it| it.members.contains(&it.tag.of(fleet, turbine, 0)));
            let kind = if is_new { "first sight".into() } else { kind(panel) };
            if panel.favours() != self.layout
                || !turbines.clone().any(has)
                || !kind.starts_with(&self.arguments.query)
            {
                continue;
            }
            let window = |due| {
                let bounds = panel.window.map(|window| window.literal_bounds(due));
                bounds.map(|(first, last)| TimeRange { first, last }).unwrap_or_default()
            };
            let filter = Filter { time: window(due), ..panels::filter(fleet, panel) };
            let aggregate = panels::aggregate(fleet, panel);
            let grid = aggregate.answer().grouping.grid.filter(|_| !is_new && due >= opened + REFRESH);
            let settled = TimeRange { last: window(due - REFRESH).last - MARGIN, ..filter.time };
            let known = grid.map(|grid| grid.whole_buckets(settled)).filter(|it| !it.is_empty());
            let known = known.map(|time| Known { stamp: Stamp(due - REFRESH), time });
            let aggregate = Aggregate { known, ..aggregate };
            let (count, blocks, time) = self.costs.entry(kind).or_default();
            *count += 1;
            *blocks += timed(time, || answer(replica, Stamp(due), (&filter, &aggregate), cache))?;
        }
        Ok(())
    }

    fn print(&self, seconds: f64) {
        let shards = self.arguments.shards as f64;
        let titles = ["a second", "blocks", "us", "cores"].map(|title| format!("{title:>10}"));
        println!("  {:<34}{}", "in all shards", titles.concat());
        let add = |a: (u32, u64, Duration), b: &(u32, u64, Duration)| (a.0 + b.0, a.1 + b.1, a.2 + b.2);
        let all = ("all".to_owned(), self.costs.values().fold(Default::default(), add));
        for (kind, &(count, blocks, time)) in self.costs.iter().chain([(&all.0, &all.1)]) {
            let (count, time) = (f64::from(count), time.as_secs_f64());
            print!("  {kind:<34}{:>10.0}{:>10.1}", count * shards / seconds, blocks as f64 / count);
            println!("{:>10.0}{:>10.2}", time * 1e6 / count, time * shards / seconds);
        }
        for it in trefoil_resources::cache_reports().iter().filter(|it| it.bytes > 0) {
            println!("  {}: {:.0} MiB", it.name, it.bytes as f64 * shards / f64::from(1 << 20));
        }
    }
}

/// Returns the blocks that it read. It has a frame of its own, for profiles.
#[inline(never)]
fn answer(
    replica: &Replica,
    stamp: Stamp,
    (filter, aggregate): (&Filter, &Aggregate),
    cache: &Cache,
) -> Result<u64> {
    let mut aggregation = replica.view().aggregate(stamp, filter, aggregate, Some(cache))?;
    while aggregation.step()?.is_none() {}
    Ok(aggregation.blocks_read())
}

fn kind(panel: &Panel) -> String {
    use Function::{ApproximatePercentile, Deviation, DistinctValues};
    let has = |is: fn(Function) -> bool| panel.measures.iter().any(|it| is(it.function));
    let shape = match (panel.top, panel.keys.first()) {
        _ if matches!(panel.class, Class::OfTurbine | Class::OfSite) => return "refresh: narrow".into(),
        (Top::Aggregate(_), Some(Key::Bucket(..))) => "chart of turbines' means",
        (Top::Aggregate(_), _) => "table of buckets' means",
        (_, Some(Key::Bucket(..))) => "chart",
        (_, Some(Key::Tag(Tag::Turbine))) => "ranking",
        _ => "table",
    };
    let states = match () {
        () if has(|it| matches!(it, ApproximatePercentile(_) | DistinctValues)) => ", sketch",
        () if has(|it| it == Deviation) => ", deviation",
        () => "",
    };
    format!("refresh: {shape}{states}")
}
