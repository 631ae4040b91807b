//! What each query asks, as JSON, from which `tests/peers/shapes.py` writes it for another database.
//!
//! A description has the `rows` that it covers, a `shape`, which names a function in that file, and
//! that function's `arguments`. It says nothing of how the query was spelled for Trefoil.

use serde_json::{Map, Value, json};

use crate::clock::Micros;
use crate::data::Fleet;
use crate::traffic::mixed::{self, Event, Level, Period, Shape};
use crate::traffic::varied::{
    Expression, Function, Guard, Key, Measure, Panel, Running, Tag, Test, Top,
};
use crate::traffic::{self, Question, Scope, Study, WORST_TURBINES};

/// Some members of each of some tags.
type Series = Vec<(Tag, Vec<usize>)>;

/// A shape's name and its arguments.
type Call = (&'static str, Value);

pub fn assets(fleet: &Fleet) -> impl Iterator<Item = Value> {
    (0..fleet.turbines.len()).map(|turbine| {
        let labels = [Tag::Turbine, Tag::Site, Tag::Region, Tag::Model]
            .map(|tag| (tag.asset_column(), tag.asset_name(tag.of(fleet, turbine, 0))));
        labels.into_iter().chain([("turbine", fleet.turbines[turbine].name.clone())]).collect()
    })
}

pub fn fixed(fleet: &Fleet, query: &traffic::Query, due: Micros) -> Value {
    let keys = Vec::from_iter(query.keys.iter().map(|key| match *key {
        traffic::Key::Time(seconds, style) => Key::Bucket(seconds, style),
        traffic::Key::Site => Key::Tag(Tag::Site),
        traffic::Key::Turbine => Key::Tag(Tag::Turbine),
        traffic::Key::Sensor => Key::Tag(Tag::Sensor),
    }));
    let functions = query.measures.iter().map(|measure| match measure {
        traffic::Measure::Count => Function::Count,
        traffic::Measure::Sum => Function::Sum,
        traffic::Measure::Avg => Function::Avg,
        traffic::Measure::Min => Function::Min,
        traffic::Measure::Max => Function::Max,
        traffic::Measure::Last => Function::Last,
        traffic::Measure::DistinctTurbines => Function::DistinctTurbines,
    });
    let measures = Vec::from_iter(functions.map(Measure::plain));
    let top = query.top.map_or(Top::Nothing, |rows| Top::Ranking { rows, is_descending: true });
    let window = query.window.map(|window| window.literal_bounds(due));
    description(fleet, series(&query.scope), window, None, grouping(fleet, &keys, &measures, top))
}

pub fn varied(fleet: &Fleet, panel: &Panel, due: Micros) -> Value {
    let series = panel.selections.iter().map(|it| (it.tag, it.members.clone())).collect();
    let window = panel.window.map(|window| window.literal_bounds(due));
    let call = grouping(fleet, &panel.keys, &panel.measures, panel.top);
    description(fleet, series, window, panel.condition, call)
}

pub fn mixed(fleet: &Fleet, query: &mixed::Query, due: Micros) -> Value {
    let column = Tag::column_name;
    let past = |event| match event {
        Event::Change => None,
        Event::RisePast(level) => Some(level),
    };
    let name = |level| match level {
        Level::Mean => "avg",
        Level::Least => "min",
        Level::Greatest => "max",
        Level::Range => "range",
    };
    let call = match query.shape {
        Shape::Joined(question) => super::operations::call(question),
        Shape::EventLog { event, rows } => ("event_log", json!([past(event), rows])),
        Shape::EventCounts { event, by } => ("event_counts", json!([past(event), column(by)])),
        Shape::LatestOfEach { highest } => ("latest_of_each", json!([highest])),
        Shape::Newest { above, rows } => ("newest", json!([above, rows])),
        Shape::Overlay { buckets, level, shift } => {
            ("overlay", json!([buckets.0, name(level), shift]))
        }
        Shape::Totals { buckets, by, divisor } => {
            ("totals", json!([buckets.0, by.map(column), divisor]))
        }
        Shape::Calendar { period, zone, by, level, decimals } => {
            let unit = match period {
                Period::Hour => "hour",
                Period::Day => "day",
                Period::Month => "month",
            };
            ("calendar", json!([unit, zone, by.map(column), name(level), decimals]))
        }
        Shape::Lookup { by, level } => ("lookup", json!([by.asset_column(), name(level)])),
        Shape::EveryBucket { seconds, level } => ("every_bucket", json!([seconds, name(level)])),
        Shape::Bands { limits } => ("bands", json!(limits)),
        Shape::Union { buckets, level } => ("union", json!([buckets.0, name(level)])),
        Shape::Pair { by, level } => ("pair", json!([column(by), name(level)])),
        Shape::Filled { seconds, level } => ("filled", json!([seconds, name(level)])),
        Shape::Rises { by } => ("rises", json!([column(by)])),
        Shape::DailyPeaks { zone } => ("daily_peaks", json!([zone])),
        Shape::Quantiles { by, fraction } => ("quantiles", json!([column(by), fraction])),
        Shape::Extract => ("extract", json!([])),
        Shape::Episodes { above, rows } => ("episodes", json!([above, rows])),
        Shape::AfterEvents { above, seconds } => ("after_events", json!([above, seconds])),
    };
    let scope = query.scope.iter().map(|it| (it.tag, it.members.clone()));
    let series = scope.chain([(Tag::Sensor, query.sensors.clone())]).collect();
    description(fleet, series, query.window.map(|it| it.literal_bounds(due)), None, call)
}

pub fn study(fleet: &Fleet, study: &Study) -> Value {
    let name = |sensor| Tag::Sensor.name(fleet, sensor);
    let call = match study.question {
        Question::PowerCurve { wind, power, bins_per_unit } => {
            ("power_curve", json!([name(wind), name(power), bins_per_unit]))
        }
        Question::Threshold { limit } => ("threshold", json!([limit, WORST_TURBINES])),
        Question::Correlation { with } => ("correlation", json!([name(with)])),
        Question::Steps => ("steps", json!([])),
        Question::Percentiles { fraction } => ("percentiles", json!([fraction])),
        Question::Export => ("export", json!([])),
    };
    description(fleet, series(&study.scope), Some(study.times.clone().into_inner()), None, call)
}

fn description(
    fleet: &Fleet,
    series: Series,
    window: Option<(Micros, Micros)>,
    condition: Option<Test>,
    (shape, arguments): Call,
) -> Value {
    let tags = Map::from_iter(series.into_iter().map(|(tag, members)| {
        (tag.column_name().into(), members.iter().map(|&it| tag.name(fleet, it)).collect())
    }));
    let condition = condition.map(|it| test(fleet, it));
    let rows = json!({"tags": tags, "window": window, "condition": condition});
    json!({"rows": rows, "shape": shape, "arguments": arguments})
}

fn series(scope: &Scope) -> Series {
    let Scope { region, site, model, turbine, ref sensors } = *scope;
    let tags =
        [(Tag::Region, region), (Tag::Site, site), (Tag::Model, model), (Tag::Turbine, turbine)];
    let named = tags.into_iter().filter_map(|(tag, member)| Some((tag, vec![member?])));
    named.chain(sensors.clone().map(|sensors| (Tag::Sensor, sensors))).collect()
}

fn grouping(fleet: &Fleet, keys: &[Key], measures: &[Measure], top: Top) -> Call {
    let keys = Value::from_iter(keys.iter().map(|key| match *key {
        Key::Bucket(seconds, _) => json!(seconds),
        Key::Time => json!("time"),
        Key::Tag(tag) => json!(tag.column_name()),
    }));
    let all = Value::from_iter(measures.iter().map(|measure| {
        json!({
            "function": function(measure.function),
            "of": expression(measure.of),
            "only": measure.only.map(|(only, _)| test(fleet, only)),
            "else_zero": matches!(measure.only, Some((_, Guard::CaseElseZero))),
        })
    }));
    match top {
        Top::Nothing => ("groups", json!([keys, all])),
        Top::Ranking { rows, is_descending } => {
            ("ranking", json!([keys, all, rows, is_descending]))
        }
        Top::HavingAbove(limit) => ("having", json!([keys, all, limit])),
        Top::Aggregate(outer) => ("aggregate", json!([keys, all, function(outer)[0]])),
        Top::Ratio => ("ratio", json!([keys, all])),
        Top::Running(Running::Change) => ("running", json!([keys, all, "change"])),
        Top::Running(Running::Total) => ("running", json!([keys, all, "sum"])),
        Top::Running(Running::Mean(before)) => ("running", json!([keys, all, "avg", before])),
        Top::Raw => ("points", json!([expression(measures[0].of)])),
    }
}

/// Like an expression and a test, it is a name and then any constants.
fn function(function: Function) -> Value {
    match function {
        Function::Count => json!(["count"]),
        Function::Sum => json!(["sum"]),
        Function::Avg => json!(["avg"]),
        Function::Min => json!(["min"]),
        Function::Max => json!(["max"]),
        Function::First => json!(["first"]),
        Function::Last => json!(["last"]),
        Function::Deviation => json!(["deviation"]),
        Function::DistinctValues => json!(["distinct_values"]),
        Function::DistinctTurbines => json!(["distinct_turbines"]),
        Function::ApproximatePercentile(fraction) => json!(["approximate_percentile", fraction]),
    }
}

fn expression(expression: Expression) -> Value {
    match expression {
        Expression::Value => json!(["value"]),
        Expression::One => json!(["one"]),
        Expression::Times(factor) => json!(["times", factor]),
        Expression::Over(divisor) => json!(["over", divisor]),
        Expression::Fahrenheit => json!(["fahrenheit"]),
        Expression::Absolute => json!(["absolute"]),
        Expression::DistanceFrom(level) => json!(["distance_from", level]),
        Expression::AtLeast(low) => json!(["at_least", low]),
        Expression::Clipped(low, high) => json!(["clipped", low, high]),
    }
}

fn test(fleet: &Fleet, test: Test) -> Value {
    match test {
        Test::Above(limit) => json!(["above", limit]),
        Test::Below(limit) => json!(["below", limit]),
        Test::Between(low, high) => json!(["between", low, high]),
        Test::Is(tag, member) => json!(["is", tag.column_name(), tag.name(fleet, member)]),
    }
}
