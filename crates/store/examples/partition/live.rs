//! Dashboards that refresh while the partition is written to, as they do in the benchmark.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use trefoil_fleet::data::{Fleet, MODELS, REGIONS};
use trefoil_fleet::traffic::{self, Class, Key, Query, REFRESH};
use trefoil_model::{Filter, Function, Grid, Grouping, Measure, Stamp, TagSet, TimeRange};
use trefoil_store::{Aggregate, Cache, Replica};

use crate::timed;
use crate::workload::{SECOND, position};

const CACHE_BYTES: u64 = 1 << 30;

/// The panels that reach one partition, and what they have cost it.
pub struct Live {
    /// In order of their phases.
    panels: Vec<Panel>,
    cache: Cache,
    /// The last refresh was at this time, and the first at that.
    now: i64,
    began: i64,
    /// For the first refresh of each and for the later ones: how many, their blocks, and their time.
    costs: BTreeMap<Class, [(u32, u64, Duration); 2]>,
}

struct Panel {
    class: Class,
    phase: i64,
    window: Option<i64>,
    filter: Filter,
    grouping: Aggregate,
}

impl Live {
    /// `fleet` is one of so many `shards`, which together get `rate` panels a second. Only those of
    /// classes whose names begin with `only` are run.
    pub fn new(fleet: &Fleet, seed: u64, rate: f64, shards: usize, began: i64, only: &str) -> Self {
        let mut panels = Vec::new();
        for dashboard in traffic::dashboards(fleet, seed, rate) {
            for (class, query) in &dashboard.panels {
                // A region and model, or a turbine, has its rows in few partitions; a model in many.
                let share = match class {
                    Class::FleetSensor | Class::Reporting => 1,
                    Class::TopTen => 2,
                    Class::RegionModel => shards.div_ceil(8),
                    _ => shards,
                };
                if dashboard.number % share == 0 && class.name().starts_with(only) {
                    let (filter, grouping) = (filter(fleet, query), grouping(query).into());
                    let window = query.window.map(|window| window.seconds * SECOND);
                    panels.push(Panel {
                        class: *class,
                        phase: dashboard.phase,
                        window,
                        filter,
                        grouping,
                    });
                }
            }
        }
        Self { panels, cache: Cache::new(CACHE_BYTES), now: began, began, costs: BTreeMap::new() }
    }

    /// Runs the panels that are due before `until`.
    pub fn refresh(&mut self, replica: &Replica, until: Stamp) -> Result<()> {
        let since = self.now;
        self.now = until.0.max(since);
        for Panel { class, phase, window, filter, grouping } in &self.panels {
            let due = since + (phase - since).rem_euclid(REFRESH);
            if due >= until.0 {
                continue;
            }
            let first = window.map_or(i64::MIN, |window| due - window);
            let filter = Filter { time: TimeRange { first, last: i64::MAX }, ..filter.clone() };
            let is_warm = due >= self.began + REFRESH;
            let (count, blocks, time) =
                &mut self.costs.entry(*class).or_default()[usize::from(is_warm)];
            *count += 1;
            *blocks += timed(time, || -> Result<u64> {
                let mut aggregation =
                    replica.view().aggregate(Stamp(due), &filter, grouping, Some(&self.cache))?;
                while aggregation.step()?.is_none() {}
                Ok(aggregation.blocks_read())
            })?;
        }
        Ok(())
    }

    pub fn print(&self, shards: usize) {
        println!("  {:<16}{:>22}{:>32}", "", "first refresh", "later ones");
        let titles =
            ["CPU-s", "blocks", "us", "cores", "blocks", "us"].map(|title| format!("{title:>9}"));
        println!("  {:<16}{}", "all shards", titles.concat());
        let later_seconds = (self.now - self.began - REFRESH) as f64 / SECOND as f64;
        for (class, costs) in &self.costs {
            print!("  {:<16}", class.name());
            for (&(count, blocks, time), seconds) in costs.iter().zip([1.0, later_seconds]) {
                let (count, time) = (f64::from(count), time.as_secs_f64());
                let all = time * shards as f64 / seconds;
                print!("{all:>9.2}{:>9.1}{:>9.0}", blocks as f64 / count, time * 1e6 / count);
            }
            println!();
        }
        println!("  cached in all shards: {} MiB", (self.cache.bytes() * shards as u64) >> 20);
    }
}

fn filter(fleet: &Fleet, Query { scope, .. }: &Query) -> Filter {
    let sensors = scope.sensors.iter().flatten().map(|&at| fleet.sensors[at].name.as_str());
    let tags: [(&str, Vec<&str>); 5] = [
        ("region", scope.region.iter().map(|&at| REGIONS[at]).collect()),
        ("site", scope.site.iter().map(|&at| fleet.sites[at].name.as_str()).collect()),
        ("model", scope.model.iter().map(|&at| MODELS[at]).collect()),
        ("turbine", scope.turbine.iter().map(|&at| fleet.turbines[at].name.as_str()).collect()),
        ("sensor", sensors.collect()),
    ];
    let named = tags.into_iter().filter(|(_, values)| !values.is_empty());
    let tags =
        named.map(|(tag, values)| (position(tag), TagSet::of(values.into_iter().map(Into::into))));
    Filter { tags: tags.collect(), ..Filter::default() }
}

fn grouping(query: &Query) -> Grouping {
    let (mut grouping, value) = (Grouping::default(), position("value"));
    for key in &query.keys {
        match key {
            Key::Time(seconds, _) => {
                grouping.grid = Some(Grid { width: seconds * SECOND, origin: 0 })
            }
            Key::Site => grouping.tags.push(position("site")),
            Key::Turbine => grouping.tags.push(position("turbine")),
            Key::Sensor => grouping.tags.push(position("sensor")),
        }
    }
    for measure in &query.measures {
        match measure {
            traffic::Measure::Count => grouping.measures.push(Measure::ROWS),
            traffic::Measure::Sum => grouping.measures.push(Measure::of(Function::Sum, value)),
            traffic::Measure::Avg => grouping.measures.push(Measure::of(Function::Mean, value)),
            traffic::Measure::Min => grouping.measures.push(Measure::of(Function::Min, value)),
            traffic::Measure::Max => grouping.measures.push(Measure::of(Function::Max, value)),
            traffic::Measure::Last => grouping.measures.push(Measure::of(Function::Last, value)),
            traffic::Measure::DistinctTurbines => grouping.tags.push(position("turbine")),
        }
    }
    grouping
}
