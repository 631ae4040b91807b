//! `EXPLAIN`: for each scan what the router saw and chose, and then the plan.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use chrono::DateTime;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::display::DisplayableExecutionPlan;
use datafusion_distributed::{DistributedExec, display_plan_ascii};
use trefoil_cluster::Clearance;
use trefoil_model::{Filter, Result, Table, Tag, TagRange, TagSet};
use trefoil_router::Quote;
use trefoil_scan::route::Route;
use trefoil_sql::failure::from_arrow;
use trefoil_store::Reads;

/// What running the query showed.
pub struct Analysis {
    /// How many rows it gave.
    pub rows: u64,
    /// How long it took.
    pub time: Duration,
}

pub(crate) fn schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("QUERY PLAN", DataType::Utf8, false)]))
}

/// The answer to `EXPLAIN`, a row for each line. If policies hide rows of a table, it has no estimates and no plan,
/// since those depend on such rows too.
pub fn explain(
    routes: &[Arc<Route>],
    plan: &dyn ExecutionPlan,
    analysis: Option<Analysis>,
    clearance: &Clearance,
) -> Result<RecordBatch> {
    let sees_all = routes.iter().all(|route| clearance.scope(route.entry.id).is_none());
    let mut lines = Vec::new();
    for route in routes {
        lines.push(format!("scan of {}", route.entry.table.name));
        lines.push(format!("  filter: {}", describe_filter(&route.entry.table, &route.filter)));
        if sees_all {
            describe_scan(route, analysis.is_some(), &mut lines);
        }
    }
    match sees_all {
        true => describe_plan(plan, analysis.is_some(), &mut lines),
        false => lines.push("plan: shown only to users who may read all rows of its tables".into()),
    }
    if let Some(Analysis { rows, time }) = analysis {
        lines.push(format!("rows: {rows}"));
        lines.push(format!("time: {:.3} ms", time.as_secs_f64() * 1000.0));
    }
    RecordBatch::try_new(schema(), vec![Arc::new(StringArray::from(lines))]).map_err(from_arrow)
}

fn describe_plan(plan: &dyn ExecutionPlan, analyzed: bool, lines: &mut Vec<String>) {
    let (place, text) = match (plan.is::<DistributedExec>(), analyzed) {
        (true, _) => ("in stages across nodes", display_plan_ascii(plan, false)),
        (false, false) => {
            ("on this node", DisplayableExecutionPlan::new(plan).indent(false).to_string())
        }
        (false, true) => {
            ("on this node", DisplayableExecutionPlan::with_metrics(plan).indent(false).to_string())
        }
    };
    lines.push(format!("plan, {place} (lines marked | run on the replicas)"));
    lines.extend(align_fragments(&text));
}

/// A leaf cannot know how far it is indented, so its fragment is put under it here. In a stage,
/// every task has the same fragment, and only the first shows it.
fn align_fragments(plan: &str) -> Vec<String> {
    let (mut lines, mut margin) = (Vec::new(), None);
    for line in plan.lines().filter(|line| !line.trim().is_empty()) {
        let text = line.trim_start_matches([' ', '│']);
        if text.starts_with("| ") {
            lines
                .extend(margin.map(|margin| {
                    format!("  {margin}  {}", text.trim_end_matches(", metrics=[]"))
                }));
        } else {
            let shows_fragment = text.starts_with("LeafExec") || text.starts_with("t0: ");
            margin = shows_fragment.then(|| &line[..line.len() - text.len()]);
            lines.push(format!("  {line}"));
        }
    }
    lines
}

fn describe_scan(route: &Route, analyzed: bool, lines: &mut Vec<String>) {
    let (table, partitions) = (&route.entry.table, route.targets.len());
    lines.push(format!("  partitions: {partitions} of {}", route.all_partitions));
    let mut prices = Vec::new();
    for (layout, quotes) in table.layouts.iter().zip(&route.quotes) {
        let (name, silent) = (&layout.name, partitions - quotes.len());
        if !quotes.is_empty() || silent == 0 {
            let blocks: u64 = quotes.iter().map(|quote| quote.blocks).sum();
            lines.push(format!("  {name}: {blocks} blocks estimated"));
            prices.push(format!("{name} {}", describe_price(quotes)));
        }
        if silent > 0 {
            lines.push(format!("  {name}: no estimate for {silent} of the partitions"));
        }
    }
    lines.push(format!("  price: {}", prices.join(", ")));
    let read = route.stats.get();
    let chosen: BTreeSet<usize> = match read.layouts.is_empty() {
        true => route.targets.iter().map(|target| target.replicas[0].layout).collect(),
        false => read.layouts,
    };
    for layout in chosen {
        lines.push(format!("  chosen: {}", table.layouts[layout].name));
        let reasons = route.reasons.iter().filter(|it| it.0 == layout).map(|it| it.1.text());
        lines.push(match Vec::from_iter(reasons).join("; ") {
            reasons if reasons.is_empty() => {
                "  because: the scan was moved after it had been routed".into()
            }
            reasons => format!("  because: {reasons}"),
        });
    }
    if analyzed {
        lines.push(format!("  blocks read: {}", read.blocks));
        let (work, Reads { bytes, requests }) = (milliseconds(read.work), read.reads);
        lines.push(format!(
            "  took: {work} of the replicas' time, {bytes} bytes in {requests} reads"
        ));
    }
}

fn describe_price(quotes: &[Quote]) -> String {
    let price = milliseconds(quotes.iter().map(Quote::price).sum());
    match quotes.iter().any(|quote| quote.cached > 0.0) {
        true => {
            format!("{price} ({} uncached)", milliseconds(quotes.iter().map(|it| it.cold).sum()))
        }
        false => price,
    }
}

fn milliseconds(time: Duration) -> String {
    format!("{:.2} ms", time.as_secs_f64() * 1000.0)
}

fn describe_filter(table: &Table, filter: &Filter) -> String {
    if filter.time.is_empty() {
        return "false".into();
    }
    let mut terms = Vec::new();
    for (op, micros) in [(">=", filter.time.first), ("<=", filter.time.last)] {
        // An open end is no date, and so is left out.
        if let Some(time) = DateTime::from_timestamp_micros(micros) {
            terms.push(format!("{} {op} '{time:?}'", table.columns[table.time].name));
        }
    }
    for (&column, set) in &filter.tags {
        terms.push(describe_set(&table.columns[column].name, set));
    }
    terms.extend(filter.tests.iter().map(|test| test.description().to_owned()));
    if terms.is_empty() { "none".into() } else { terms.join(" and ") }
}

fn describe_set(column: &str, set: &TagSet) -> String {
    let literal = |tag: &Tag| match tag {
        Tag::Integer(integer) => integer.to_string(),
        Tag::Text(text) => format!("'{}'", text.replace('\'', "''")),
    };
    if let Some(points) = set.points() {
        let points: Vec<_> = points.into_iter().map(literal).collect();
        return format!("{column} in ({})", points.join(", "));
    }
    let end = |bound: &Bound<Tag>, op| match bound {
        Bound::Included(tag) => Some(format!("{column} {op}= {}", literal(tag))),
        Bound::Excluded(tag) => Some(format!("{column} {op} {}", literal(tag))),
        Bound::Unbounded => None,
    };
    let range = |(low, high): &TagRange| {
        let ends: Vec<_> = end(low, '>').into_iter().chain(end(high, '<')).collect();
        if ends.is_empty() { "true".into() } else { ends.join(" and ") }
    };
    format!("({})", set.0.iter().map(range).collect::<Vec<_>>().join(" or "))
}
