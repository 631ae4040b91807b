//! The benchmark's varied dashboards of a whole fleet, as they reach one of its partitions while that is written to.
//!
//! Each layout gets the panels that favour it. Costs are of the second half of the time, when all are warm.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use trefoil_fleet::data::{Fleet, Outbox};
use trefoil_fleet::traffic::varied::{Function, Grammar, Key, Panel, Tag, Top};
use trefoil_fleet::traffic::{Class, Dashboard, Layout, REFRESH};
use trefoil_model::{Filter, LogIndex, LogPosition, Stamp, Term, TimeRange, WriteId};
use trefoil_resources::cache_reports;
use trefoil_store::{Aggregate, Cache, Known, Options, Replica, Totals, Write};

use crate::workload::{SECOND, START, rows, table};
use crate::{Arguments, panels, timed};

/// What six nodes of 8 GiB have.
const CACHE_BYTES: u64 = 22_000_000_000;
/// The time whose buckets an asker wants again at each refresh, once it has met corrections.
const MARGIN: i64 = 375 * SECOND;
const STEP: i64 = SECOND / 50;

struct Live<'a> {
    arguments: &'a Arguments,
    fleet: &'a Fleet,
    grammar: &'a Grammar,
    turbines: Range<usize>,
    layout: Layout,
    /// All have the same rows. Costs are those of one.
    replicas: Vec<Replica>,
    cache: Cache,
    /// For each kind of panel: how many were asked, their blocks, their seconds, and the bytes of their tiles.
    costs: BTreeMap<String, [f64; 4]>,
}

/// Has dashboards refresh during so many of the last `seconds`.
pub fn measure(arguments: &Arguments, seconds: i64) -> Result<()> {
    let &Arguments { seed, turbines, sites, shards, .. } = arguments;
    let fleet = Fleet::new(seed, turbines * shards, sites * shards)?;
    let fleet =
        Arc::new(if arguments.uneven_clocks { fleet.with_uneven_clocks(seed) } else { fleet });
    let of = |first: usize| {
        fleet.sites[first].turbines.start..fleet.sites[first + sites - 1].turbines.end
    };
    let first = (0..=fleet.sites.len() - sites).min_by_key(|&it| of(it).len().abs_diff(turbines));
    let (first, table) = (first.context("there is no site")?, Arc::new(table()?));
    let grammar = &Grammar::new(fleet.clone(), seed, START * SECOND);
    for (own, layout) in table.layouts.iter().zip(Layout::ALL) {
        if arguments.layout.as_ref().is_none_or(|name| *name == own.name) {
            let (dir, sites) = (tempfile::tempdir()?, first..first + sites);
            let history = arguments.history.as_deref().unwrap_or(dir.path()).join(&own.name);
            let open = |paths: &[PathBuf]| -> Result<Live> {
                let open = |it| Replica::open(it, table.clone(), own.clone(), Options::default());
                Ok(Live {
                    arguments,
                    fleet: &fleet,
                    grammar,
                    turbines: of(first),
                    layout,
                    replicas: paths.iter().map(|it| open(it)).collect::<Result<_, _>>()?,
                    cache: Cache::new(CACHE_BYTES / shards as u64 * paths.len() as u64),
                    costs: BTreeMap::new(),
                })
            };
            let end = START + arguments.seconds;
            if !history.exists() {
                std::fs::create_dir_all(&history)?;
                let live = open(std::slice::from_ref(&history))?;
                live.run(sites.clone(), START..end - seconds, false)?.replicas[0].pack()?;
            }
            let copies = (0..arguments.copies).map(|copy| dir.path().join(copy.to_string()));
            let copies = Vec::from_iter(copies);
            for copy in &copies {
                std::fs::create_dir(copy)?;
                for file in std::fs::read_dir(&history)? {
                    let name = file?.file_name();
                    std::fs::copy(history.join(&name), copy.join(name))?;
                }
            }
            println!("{}: {} turbines", own.name, of(first).len());
            open(&copies)?.run(sites, end - seconds..end, true)?.print((seconds / 2) as f64);
        }
    }
    Ok(())
}

impl Live<'_> {
    fn run(mut self, sites: Range<usize>, seconds: Range<i64>, is_watched: bool) -> Result<Self> {
        let (start, end) = (seconds.start * SECOND, seconds.end * SECOND);
        let mut writing = Duration::ZERO;
        let dashboards = self.grammar.dashboards(self.arguments.panel_rate);
        let mut outboxes = Vec::from_iter(sites.map(|site| (site, Outbox::new(START))));
        for (site, outbox) in &mut outboxes {
            outbox.take(&self.fleet.sites[*site], start - 2 * STEP);
        }
        for now in (start..end).step_by(STEP as usize) {
            for (offset, (site, outbox)) in (-STEP + 1..).zip(&mut outboxes) {
                if outbox.peek(&self.fleet.sites[*site]).due <= now - STEP {
                    let sequence = self.replicas[0].applied().index.0 + 1;
                    let id = WriteId { writer: 1, sequence, settled_below: sequence };
                    let rows = rows(self.fleet, *site, outbox, now - STEP);
                    let position = LogPosition { index: LogIndex(sequence), term: Term(1) };
                    let write = Write { id, stamp: Stamp(now + offset), rows };
                    for replica in &self.replicas {
                        timed(&mut writing, || replica.apply(position, Some(&write)))?;
                    }
                }
            }
            // Flushes keep no step with the clock.
            if (now + 13 * SECOND) % (self.arguments.flush_seconds as i64 * SECOND) == 0 {
                for replica in &self.replicas {
                    timed(&mut writing, || replica.pack())?;
                    while timed(&mut writing, || replica.settle(Some(crate::PATIENCE)))? {}
                    while replica.merge()? {}
                }
            }
            if let Some([_, _, time, _]) = self.costs.get("all").filter(|_| now == start + REFRESH)
            {
                println!("  opening them all: {:.0} CPU-seconds", time * self.scale());
            }
            if now == start.midpoint(end) {
                self.costs.values_mut().for_each(|costs| costs[..3].fill(0.0));
            }
            let from = |phase| dashboards.partition_point(|it| it.phase < phase);
            let due = &dashboards[from(now % REFRESH)..from(now % REFRESH + STEP)];
            for dashboard in due.iter().filter(|_| is_watched) {
                self.refresh(dashboard, now + dashboard.phase % STEP, start)?;
            }
        }
        // This shows how quick the machine was meanwhile.
        let cores = writing.as_secs_f64() * self.scale() / (seconds.end - seconds.start) as f64;
        println!("  applying and flushing: {cores:.2} cores");
        Ok(self)
    }

    fn refresh(&mut self, dashboard: &Dashboard, due: i64, opened: i64) -> Result<()> {
        let Self { fleet, grammar, ref turbines, ref replicas, ref cache, .. } = *self;
        let page = grammar.page(dashboard.number, due);
        // Only somebody who is browsing has pages of changing lengths.
        let is_new = grammar.page(dashboard.number, due - REFRESH).len() != page.len();
        for panel in page.iter().filter(|it| !matches!(it.top, Top::Raw)) {
            let of_turbines = || panel.selections.iter().filter(|it| it.tag != Tag::Sensor);
            let has = |turbine| {
                of_turbines().all(|it| it.members.contains(&it.tag.of(fleet, turbine, 0)))
            };
            let kind = format!("{}: {}", if is_new { "first" } else { "refresh" }, kind(panel));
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
            let grid =
                aggregate.answer().grouping.grid.filter(|_| !is_new && due >= opened + REFRESH);
            let settled = TimeRange { last: window(due - REFRESH).last - MARGIN, ..filter.time };
            let known = grid.map(|grid| grid.whole_buckets(settled)).filter(|it| !it.is_empty());
            let known = known.map(|time| Known::new(Stamp(due - REFRESH), time));
            let aggregate = Aggregate { known, ..aggregate };
            let (mut time, before) = (Duration::ZERO, bytes_of_tiles());
            let answer = if is_new || due < opened + REFRESH { first_sight } else { answer };
            let outcome =
                timed(&mut time, || answer(replicas, Stamp(due), (&filter, &aggregate), cache));
            // A node would scan the rows of one that is declined.
            let (kind, blocks) =
                outcome.map_or_else(|error| (error.to_string(), 0), |it| (kind, it));
            let costs = [
                replicas.len() as f64,
                blocks as f64,
                time.as_secs_f64(),
                bytes_of_tiles() - before,
            ];
            for kind in [kind, "all".into()] {
                self.costs
                    .entry(kind)
                    .or_default()
                    .iter_mut()
                    .zip(costs)
                    .for_each(|(sum, it)| *sum += it);
            }
        }
        Ok(())
    }

    /// How many times as many partitions the fleet has.
    fn scale(&self) -> f64 {
        self.arguments.shards as f64 / self.replicas.len() as f64
    }

    fn print(&self, seconds: f64) {
        let shards = self.scale();
        let titles =
            ["a second", "blocks", "us", "cores", "MiB"].map(|title| format!("{title:>10}"));
        println!("  {:<36}{}", "in all shards", titles.concat());
        for (kind, [count, blocks, time, bytes]) in &self.costs {
            print!("  {kind:<36}{:>10.0}{:>10.1}", count * shards / seconds, blocks / count);
            print!("{:>10.0}{:>10.2}", time * 1e6 / count, time * shards / seconds);
            println!("{:>10.0}", bytes * shards / f64::from(1 << 20));
        }
        for it in cache_reports().iter().filter(|it| it.bytes > 0) {
            println!("  {}: {:.0} MiB", it.name, it.bytes as f64 * shards / f64::from(1 << 20));
        }
    }
}

fn bytes_of_tiles() -> f64 {
    cache_reports().iter().filter(|it| it.name == "tiles").map(|it| it.bytes as f64).sum()
}

/// Merges the totals of some replicas as a node does, and returns the blocks that they read. It has a frame of its own, for profiles.
#[inline(never)]
fn answer(
    replicas: &[Replica],
    stamp: Stamp,
    (filter, aggregate): (&Filter, &Aggregate),
    cache: &Cache,
) -> Result<u64> {
    let (mut all, mut blocks) = (Vec::new(), 0);
    for replica in replicas {
        let mut aggregation = replica.view().aggregate(stamp, filter, aggregate, Some(cache))?;
        all.extend(
            std::iter::repeat_with(|| aggregation.step())
                .find_map(Result::transpose)
                .transpose()?,
        );
        blocks += aggregation.blocks_read();
    }
    Totals::merge(all).compacted(aggregate)?;
    Ok(blocks)
}

/// The same, in a frame that tells it from a refresh.
#[inline(never)]
fn first_sight(
    replicas: &[Replica],
    stamp: Stamp,
    asked: (&Filter, &Aggregate),
    cache: &Cache,
) -> Result<u64> {
    std::hint::black_box(answer(replicas, stamp, asked, cache))
}

fn kind(panel: &Panel) -> String {
    use Function::{ApproximatePercentile, Deviation, DistinctValues};
    let has = |is: fn(Function) -> bool| panel.measures.iter().any(|it| is(it.function));
    let shape = match (panel.top, panel.keys.first()) {
        _ if panel.selections.iter().all(|it| it.tag != Tag::Sensor) => "overview",
        _ if matches!(panel.class, Class::OfTurbine | Class::OfSite) => return "narrow".into(),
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
    format!("{shape}{states}")
}
