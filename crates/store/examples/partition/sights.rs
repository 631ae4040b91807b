//! What a row costs a panel that is seen for the first time, and that no summary serves.

use std::collections::BTreeMap;

use anyhow::Result;
use trefoil_exact::rank;
use trefoil_fleet::data::Fleet;
use trefoil_model::{
    Condition, Filter, Function, Grid, Grouping, Measure, Stamp, TagSet, TimeRange, ValueSet,
};
use trefoil_store::{Cache, View};

use crate::workload::{SECOND, START, position};
use crate::{Arguments, quickest};

/// So many seconds are merged at once, when as many again have passed.
const SPELL: i64 = 300;
/// One sensor in so many is read, each by a query of its own.
const SENSOR_STRIDE: usize = 11;

pub fn measure(view: &View, fleet: &Fleet, arguments: &Arguments) -> Result<()> {
    let merged = (arguments.seconds / SPELL - 1) * SPELL;
    let between = |from, to| TimeRange {
        first: (START + from) * SECOND,
        last: (START + to) * SECOND - 1,
    };
    let cache = Cache::new(crate::CACHE_BYTES).without_tiles();
    let times = [between(0, merged), between(merged, arguments.seconds)];
    let site = &fleet.sites[fleet.turbines[fleet.turbines.len() / 2].site].name;
    println!("  {:<28}{:>10}{:>10}{:>10}{:>10}", "ns a row", "merged", "flushed", "a site", "");
    for (name, grouping) in panels().into_iter().filter(|it| it.0.starts_with(&arguments.query)) {
        print!("  {name:<28}");
        let aggregate = grouping.into();
        for (site, time) in [None, Some(site)].into_iter().flat_map(|it| times.map(|at| (it, at))) {
            let (mut nanoseconds, mut rows) = (0, 0);
            for sensor in fleet.sensors.iter().step_by(SENSOR_STRIDE) {
                let only = |tag, name: &str| (position(tag), TagSet::of([name.into()]));
                let mut tags = BTreeMap::from([only("sensor", &sensor.name)]);
                tags.extend(site.map(|site| only("site", site)));
                let filter = Filter { time, tags: tags.into_iter().collect(), ..Filter::default() };
                for batch in view.scan(Stamp(i64::MAX), &filter, &[0])?.into_iter().flatten() {
                    rows += batch?.num_rows();
                }
                let (time, ()) = quickest(arguments.repeats, || {
                    let mut work =
                        view.aggregate(Stamp(i64::MAX), &filter, &aggregate, Some(&cache))?;
                    while work.step()?.is_none() {}
                    Ok(())
                })?;
                nanoseconds += time.as_nanos();
            }
            print!("{:>10.2}", nanoseconds as f64 / rows as f64);
        }
        println!();
    }
    Ok(())
}

fn panels() -> Vec<(&'static str, Grouping)> {
    use Function::{Last, Max, Mean, Min};
    let value = position("value");
    let chart = |seconds: i64, functions: &[Function]| Grouping {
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
