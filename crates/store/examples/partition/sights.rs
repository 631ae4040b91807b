//! What a row costs a panel that is seen for the first time, and that no summary serves.

use std::time::Duration;

use anyhow::Result;
use trefoil_fleet::data::Fleet;
use trefoil_fleet::traffic::varied::{Expression, Function, Key, Measure, Panel, Tag, Test, Top};
use trefoil_fleet::traffic::{Bucket, Class};
use trefoil_model::{Filter, Stamp, TagSet, TimeRange};
use trefoil_store::{Aggregate, Cache, View};

use crate::workload::{SECOND, START, position};
use crate::{Arguments, panels, timed};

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
                Ok((filter, rows, f64::INFINITY))
            };
            queries.push(sensors.iter().map(query).collect::<Result<Vec<_>>>()?);
        }
    }

    let panels = panels(fleet).into_iter().filter(|it| it.0.starts_with(&arguments.query));
    let mut panels = Vec::from_iter(panels.map(|(name, it)| (name, it, queries.clone())));
    for _ in 0..arguments.repeats {
        for (_, aggregate, queries) in &mut panels {
            for (filter, _, quickest) in queries.iter_mut().flatten() {
                let mut time = Duration::ZERO;
                let outcome = timed(&mut time, || {
                    let mut work = view.aggregate(NOW, filter, aggregate, Some(&cache))?;
                    while work.step()?.is_none() {}
                    anyhow::Ok(())
                });
                // One that is declined stays infinite.
                outcome.into_iter().for_each(|()| *quickest = time.as_secs_f64().min(*quickest));
            }
        }
    }
    let titles = ["a sensor", "of one site", "all of one site"].map(|it| format!("{it:>20}"));
    println!("  {:<28}{}", "ns a row, in files and packed", titles.concat());
    for (name, _, queries) in panels {
        print!("  {name:<28}");
        for some in queries {
            let (rows, time) = (some.iter().map(|it| it.1), some.iter().map(|it| it.2));
            print!("{:>10.2}", time.sum::<f64>() * 1e9 / rows.sum::<usize>() as f64);
        }
        println!();
    }
    Ok(())
}

fn panels(fleet: &Fleet) -> Vec<(&'static str, Aggregate)> {
    use Function::{ApproximatePercentile, Avg, Count, Deviation, Last, Max, Min};
    let ([sensor, model, turbine], median) =
        ([Tag::Sensor, Tag::Model, Tag::Turbine].map(Key::Tag), ApproximatePercentile(0.5));
    let by = |seconds| Key::Bucket(seconds, Bucket::DateBin);
    let panel = |keys: &[Key], functions: &[Function]| Panel {
        class: Class::OfFleet,
        selections: Vec::new(),
        window: None,
        condition: None,
        keys: keys.into(),
        measures: functions.iter().map(|&it| Measure::plain(it)).collect(),
        top: Top::Nothing,
        is_sampled: false,
    };
    let of = |of, function| Panel {
        measures: vec![Measure { of, ..Measure::plain(function) }],
        ..panel(&[by(7), sensor], &[])
    };
    let condition = Some(Test::Above(20.0));
    let all = [
        ("count by 7 s", of(Expression::One, Count)),
        ("mean and extremes by 7 s", panel(&[by(7), sensor], &[Avg, Min, Max])),
        ("the same by 37 s", panel(&[by(37), sensor], &[Avg, Min, Max])),
        ("mean by 1 s", panel(&[by(1), sensor], &[Avg])),
        ("mean by model and 7 s", panel(&[by(7), model], &[Avg])),
        ("mean by turbine and 7 s", panel(&[by(7), turbine], &[Avg])),
        (
            "sum of those",
            Panel { top: Top::Aggregate(Function::Sum), ..panel(&[by(7), turbine], &[Avg]) },
        ),
        ("mean above 20 by 7 s", Panel { condition, ..panel(&[by(7), sensor], &[Avg]) }),
        ("mean in other units by 7 s", of(Expression::Times(3.6), Avg)),
        ("mean in Fahrenheit by 7 s", of(Expression::Fahrenheit, Avg)),
        ("deviation by 7 s", panel(&[by(7), sensor], &[Deviation])),
        ("last by 7 s", panel(&[by(7), sensor], &[Last])),
        ("percentile by 1 s", panel(&[by(1), sensor], &[median])),
        ("percentile by 15 s", panel(&[by(15), sensor], &[median])),
        ("percentile of all", panel(&[sensor], &[median])),
        ("percentile by turbine", panel(&[turbine], &[median])),
    ];
    all.iter().map(|(name, panel)| (*name, panels::aggregate(fleet, panel))).collect()
}
