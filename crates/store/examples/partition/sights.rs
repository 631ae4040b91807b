//! What a row costs a panel that is seen for the first time, and that no summary serves.

use std::time::Duration;

use anyhow::Result;
use trefoil_exact::rank;
use trefoil_fleet::data::Fleet;
use trefoil_model::{
    Condition, Filter, Function, Grid, Grouping, Measure, Stamp, TagSet, TimeRange, ValueSet,
};
use trefoil_store::{Aggregate, Cache, View};

use crate::workload::{SECOND, START, position};
use crate::{Arguments, timed};

/// So many seconds are written to a file at once, when as many again have passed.
const SPELL: i64 = 300;
/// One sensor in so many is read, each by a query of its own.
const SENSOR_STRIDE: usize = 11;
const NOW: Stamp = Stamp(i64::MAX);

pub fn measure(view: &View, fleet: &Fleet, arguments: &Arguments) -> Result<()> {
    let merged = ((arguments.seconds - 30) / SPELL - 1) * SPELL;
    let between =
        |from, to| TimeRange { first: (START + from) * SECOND, last: (START + to) * SECOND - 1 };
    let cache = Cache::new(crate::CACHE_BYTES).without_tiles();
    let times = [between(0, merged), between(merged, arguments.seconds - 30)];
    let site = &fleet.sites[fleet.turbines[fleet.turbines.len() / 2].site].name;
    let only = |tag, name: &str| (position(tag), TagSet::of([name.into()]));
    let sensors =
        Vec::from_iter(fleet.sensors.iter().step_by(SENSOR_STRIDE).map(|it| Some(&it.name)));
    let mut queries = Vec::new();
    for (site, sensors) in [(None, &sensors[..]), (Some(site), &sensors[..]), (Some(site), &[None])]
    {
        for time in times {
            let query = |sensor: &Option<&String>| {
                let tags = [site.map(|it| only("site", it)), sensor.map(|it| only("sensor", it))];
                let filter = Filter {
                    time,
                    tags: tags.into_iter().flatten().collect(),
                    ..Filter::default()
                };
                let batches = view.scan(NOW, &filter, &[0])?.into_iter().flatten();
                let rows = batches.map(|batch| Ok(batch?.num_rows())).sum::<Result<usize>>()?;
                Ok((filter, rows, Duration::MAX))
            };
            queries.push(sensors.iter().map(query).collect::<Result<Vec<_>>>()?);
        }
    }

    let panels = panels().into_iter().filter(|it| it.0.starts_with(&arguments.query));
    let mut panels =
        Vec::from_iter(panels.map(|(name, it)| (name, Aggregate::from(it), queries.clone())));
    for _ in 0..arguments.repeats {
        for (_, aggregate, queries) in &mut panels {
            for (filter, _, quickest) in queries.iter_mut().flatten() {
                let mut time = Duration::ZERO;
                timed(&mut time, || {
                    let mut work = view.aggregate(NOW, filter, aggregate, Some(&cache))?;
                    while work.step()?.is_none() {}
                    anyhow::Ok(())
                })?;
                *quickest = time.min(*quickest);
            }
        }
    }
    let titles = ["a sensor", "of one site", "all of one site"].map(|it| format!("{it:>20}"));
    println!("  {:<28}{}", "ns a row, in files and packed", titles.concat());
    for (name, _, queries) in panels {
        print!("  {name:<28}");
        for some in queries {
            let (rows, time) = (some.iter().map(|it| it.1), some.iter().map(|it| it.2));
            print!(
                "{:>10.2}",
                time.sum::<Duration>().as_nanos() as f64 / rows.sum::<usize>() as f64
            );
        }
        println!();
    }
    Ok(())
}

fn panels() -> Vec<(&'static str, Grouping)> {
    use Function::{Last, Max, Mean, Min};
    let value = position("value");
    let chart = |seconds: i64, functions: &[Function]| Grouping {
        tags: [position("sensor")].into(),
        grid: Some(Grid { width: seconds * SECOND, origin: 0 }),
        measures: functions.iter().map(|&it| Measure::of(it, value)).collect(),
        ..Grouping::default()
    };
    let by = |tag, rest| Grouping { tags: [position(tag)].into(), ..rest };
    let above = ValueSet { column: value, keys: [[rank(20.0), i64::MAX]].into() };
    let condition = Condition { on_values: [above].into(), ..Condition::default() };
    vec![
        ("count by 7 s", Grouping { measures: [Measure::ROWS].into(), ..chart(7, &[]) }),
        ("mean and extremes by 7 s", chart(7, &[Mean, Min, Max])),
        ("the same by 37 s", chart(37, &[Mean, Min, Max])),
        ("mean by 1 s", chart(1, &[Mean])),
        ("mean by model and 7 s", by("model", chart(7, &[Mean]))),
        ("mean by turbine and 7 s", by("turbine", chart(7, &[Mean]))),
        ("mean above 20 by 7 s", Grouping { condition, ..chart(7, &[Mean]) }),
        ("last by 7 s", chart(7, &[Last])),
    ]
}
