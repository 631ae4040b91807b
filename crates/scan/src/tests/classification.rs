//! Every function that could depend on order has been looked at. When an upgrade of DataFusion
//! fails these tests, decide about its new functions, and add them to `docs/sql.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::filter_record_batch;
use arrow::datatypes::TimestampMicrosecondType;
use datafusion::prelude::SessionConfig;
use trefoil_dialect::{COUNTERS, ORDERED, RANKS};

use super::shuffle::{answer, awkward, check_refused, context};

/// DataFusion's aggregates that are kept as they are, each with arguments to try it on.
const KEPT: [(&str, &str); 7] = [
    ("count", "v"),
    ("approx_distinct", "tag"),
    ("bit_and", "n"),
    ("bit_or", "n"),
    ("bit_xor", "n"),
    ("bool_and", "v > 0"),
    ("bool_or", "v > 0"),
];

/// It is replaced while planning, and reads no rows.
const GROUPING: &str = "grouping";

const REFUSED: &str = "approx_percentile_cont_with_weight";

#[test]
fn every_aggregate_is_replaced_ordered_or_kept_under_all_its_names() {
    let ours = trefoil_dialect::aggregates();
    let state = context(SessionConfig::new()).state();
    let unclassified: BTreeSet<_> = (state.aggregate_functions().iter())
        .filter(|(_, function)| {
            let name = function.name();
            let is_ours = ours.iter().any(|own| own == *function);
            let is_kept = name == GROUPING || KEPT.iter().any(|kept| kept.0 == name);
            !(is_ours || is_kept || ORDERED.contains(&name))
        })
        .map(|(name, _)| name)
        .collect();
    assert_eq!(unclassified, BTreeSet::new());
}

#[test]
fn every_window_function_is_known_to_the_rewrite() {
    let state = context(SessionConfig::new()).state();
    for function in state.window_functions().values() {
        let name = function.name();
        assert!(
            RANKS.iter().chain(&COUNTERS).chain(&ORDERED).any(|known| *known == name),
            "{name}"
        );
    }
}

#[test]
fn the_rules_that_are_removed_still_have_those_names() {
    let plain = datafusion::prelude::SessionContext::new().state();
    let ours = context(SessionConfig::new()).state();
    // One is added before each of the two rules that move projections, which are also found by name.
    let added = ours.physical_optimizers().iter().filter(|it| it.name() == "split_filter_columns");
    assert_eq!(added.count(), 2);
    let names = |state: &datafusion::execution::SessionState| {
        let logical = state.optimizers().iter().map(|it| it.name().to_owned());
        Vec::from_iter(logical.chain(state.physical_optimizers().iter().map(|it| it.name().into())))
    };
    let (mut removed, kept) = (names(&plain), names(&ours));
    removed.retain(|name| !kept.contains(name));
    removed.sort();
    let mut untrusted = trefoil_dialect::UNTRUSTED.to_vec();
    untrusted.sort();
    assert_eq!(removed, untrusted);
}

fn arguments(name: &str) -> &'static str {
    match name {
        "first" | "last" | "corr" => "v, n",
        "string_agg" => "tag, ','",
        "nth_value" => "v, 3",
        "trefoil_in_order" => "v, 5, n",
        "trefoil_average" | "trefoil_integral" => "time, v, 'linear'",
        "trefoil_count_distinct" => "v",
        "trefoil_steps" | "trefoil_step_count" => "time, v, v < 1, n > 0, true",
        _ if name.starts_with("trefoil_") => "time, v",
        _ if name.starts_with("regr_") || name.starts_with("covar") => "v, n",
        _ if name.contains("percentile") => "v, 0.3",
        _ => KEPT.iter().find(|kept| kept.0 == name).map_or("v", |kept| kept.1),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_aggregate_has_one_answer_alone_in_groups_and_over_frames() {
    let state = context(SessionConfig::new()).state();
    let names: BTreeSet<_> = state.aggregate_functions().values().map(|f| f.name()).collect();
    let names = Vec::from_iter(names.into_iter().filter(|it| !trefoil_dialect::is_of_parts(it)));
    let rows = Arc::new(awkward().slice(0, 120));
    // Steps refuse two rows of one time, so they get only the first.
    let times = rows["time"].as_primitive::<TimestampMicrosecondType>();
    let mut seen = BTreeSet::new();
    let are_first = Vec::from_iter(times.iter().map(|time| seen.insert(time)));
    let untied = Arc::new(filter_record_batch(&rows, &are_first.into()).unwrap());
    let mut checks = tokio::task::JoinSet::new();
    for name in names.into_iter().filter(|name| ![GROUPING, REFUSED].contains(name)) {
        let rows = if name.starts_with("trefoil_step") { &untied } else { &rows };
        let (rows, call) = (Arc::clone(rows), format!("{name}({})", arguments(name)));
        // DataFusion's own cannot take a row out of a frame again, and say so.
        let slides = ["count", "bit_xor"].contains(&name) || KEPT.iter().all(|kept| kept.0 != name);
        checks.spawn(async move {
            let filtered = format!("{call} FILTER (WHERE v < 1)");
            answer(&rows, &format!("SELECT {call}, {filtered} FROM t WHERE tag <> 'odd'")).await;
            answer(&rows, &format!("SELECT tag, {call}, {filtered} FROM t GROUP BY 1")).await;
            let frames =
                ["", "ORDER BY n", "ORDER BY n ROWS 3 PRECEDING", "ORDER BY n RANGE 2 PRECEDING"];
            for frame in &frames[..if slides { 4 } else { 2 }] {
                answer(&rows, &format!("SELECT n, {call} OVER (PARTITION BY tag {frame}) FROM t"))
                    .await;
            }
        });
    }
    checks.join_all().await;
}

#[tokio::test]
async fn a_sum_of_parts_is_the_sum_of_their_rows() {
    for rows in ["t", "t WHERE tag <> 'odd'", "t WHERE false"] {
        let whole = format!("SELECT sum(v) AS s, avg(v) AS a FROM {rows}");
        let in_parts = format!(
            "SELECT trefoil_sum_of_parts(0e0, 0, p) AS s, trefoil_avg_of_parts(0e0, 0, p) AS a \
             FROM (SELECT trefoil_part_of_sum(v) AS p FROM {rows} GROUP BY n)"
        );
        assert_eq!(answer(&awkward(), &in_parts).await, answer(&awkward(), &whole).await);
    }
}

#[tokio::test]
async fn a_refusal_names_the_alternative() {
    let sql = format!("SELECT {REFUSED}(n, 0.5) WITHIN GROUP (ORDER BY v) FROM t");
    check_refused(&awkward(), &sql, "use approx_percentile_cont or percentile_cont").await;
}
