//! A varied panel as SQL, and the table of metadata that some of them consult.

use super::{
    Expression, Form, Function, Guard, Key, Measure, Panel, Running, Selection, Tag, Test, Top,
    Window,
};
use crate::clock::{self, Micros, SECOND};
use crate::data::Fleet;
use crate::traffic::query::interval;
use crate::traffic::{self, Edges};

/// A row for each turbine, with the names that people know it and its site, region and model by.
pub const ASSETS: &str = "fleet_assets";

const LABELLED: [Tag; 4] = [Tag::Turbine, Tag::Site, Tag::Region, Tag::Model];
const ASSETS_PER_INSERT: usize = 1_000;

/// The statements that create and fill the table of assets. Every table needs a time in its key.
pub fn asset_statements(fleet: &Fleet, registered: Micros) -> Vec<String> {
    let columns = list(LABELLED.map(|tag| format!("{} text", tag.label_column())));
    let create = format!(
        "CREATE TABLE {ASSETS} (registered timestamptz, turbine text, {columns}, \
         PRIMARY KEY (registered, turbine))"
    );
    let row = |turbine: usize| {
        let labels = list(LABELLED.map(|tag| tag.label(tag.of(fleet, turbine, 0))));
        format!("('{}', '{}', {labels})", clock::iso(registered), fleet.turbines[turbine].name)
    };
    let rows: Vec<String> = (0..fleet.turbines.len()).map(row).collect();
    let insert = |rows: &[String]| format!("INSERT INTO {ASSETS} VALUES {}", rows.join(", "));
    [create].into_iter().chain(rows.chunks(ASSETS_PER_INSERT).map(insert)).collect()
}

impl Panel {
    pub fn sql(&self, fleet: &Fleet, due: Micros) -> String {
        self.text(fleet, Some(due))
    }

    /// Its SQL with parameters in place of any literal times, and those times.
    pub fn statement(&self, fleet: &Fleet, due: Micros) -> (String, Vec<Micros>) {
        let literal = self.window.filter(|window| window.relative_sql().is_none());
        let bounds = literal.map(|window| window.literal_bounds(due));
        (self.text(fleet, None), bounds.map_or(vec![], |(from, to)| vec![from, to]))
    }

    fn text(&self, fleet: &Fleet, due: Option<Micros>) -> String {
        let source = self.source(fleet, due);
        let sample = if self.is_sampled { ", trefoil_snapshot(), now() AS as_of" } else { "" };
        let keys = || self.keys.iter().map(|key| key.sql());
        let names = || self.shown_keys().iter().map(|key| key.name().to_owned());
        let measure = |index: usize| self.measures[index].sql(fleet);
        let measures = (0..self.measures.len()).map(|n| format!("{} AS m{}", measure(n), n + 1));
        let columns = list(keys().chain(measures));
        let group = by_position("GROUP", self.keys.len());
        let order = by_position("ORDER", self.shown_keys().len());
        match self.top {
            Top::Nothing if self.measures.is_empty() => {
                format!("SELECT DISTINCT {columns}{sample} {source}{order}")
            }
            Top::Nothing => format!("SELECT {columns}{sample} {source}{group}{order}"),
            Top::Ranking { rows, is_descending } => {
                let direction = if is_descending { " DESC NULLS LAST" } else { "" };
                let order = format!("m1{direction}, {}", list(names()));
                format!("SELECT {columns}{sample} {source}{group} ORDER BY {order} LIMIT {rows}")
            }
            Top::HavingAbove(limit) => {
                let having = format!("HAVING {} > {limit}", measure(0));
                format!("SELECT {columns}{sample} {source}{group} {having}{order}")
            }
            Top::Aggregate(function) => {
                let outer = list(names().chain([function.sql("m1")]));
                let inner = format!("SELECT {columns} {source}{group}");
                let group = by_position("GROUP", self.shown_keys().len());
                format!("SELECT {outer}{sample} FROM ({inner}) AS parts{group}{order}")
            }
            Top::Ratio => {
                let ratio = format!("100.0 * {} / nullif({}, 0) AS ratio", measure(0), measure(1));
                format!("SELECT {}{sample} {source}{group}{order}", list(keys().chain([ratio])))
            }
            Top::Running(running) => {
                let series = clause("PARTITION BY ", list(names().skip(1)), " ");
                let running = running.sql(&format!("{series}ORDER BY bucket"));
                format!(
                    "WITH buckets AS (SELECT {columns} {source}{group}) \
                     SELECT *, {running} AS running{sample} FROM buckets{order}"
                )
            }
            Top::Raw => {
                format!("SELECT time, {}{sample} {source}{order}", self.measures[0].of.sql())
            }
        }
    }

    /// `FROM` and `WHERE`. Without a time at which it is due, literal bounds are two parameters.
    fn source(&self, fleet: &Fleet, due: Option<Micros>) -> String {
        let (joins, mut filters): (String, Vec<Option<String>>) =
            self.selections.iter().map(|selection| selection.sql(fleet)).unzip();
        filters.push(self.window.map(|window| {
            window.relative_sql().unwrap_or_else(|| {
                match due.map(|due| window.literal_bounds(due)) {
                    Some((from, to)) => {
                        format!("time BETWEEN '{}' AND '{}'", clock::iso(from), clock::iso(to))
                    }
                    None => "time BETWEEN $1 AND $2".to_owned(),
                }
            })
        }));
        filters.push(self.condition.map(|test| test.sql(fleet)));
        let filters: Vec<String> = filters.into_iter().flatten().collect();
        format!("FROM readings{joins}{}", clause(" WHERE ", filters.join(" AND "), ""))
    }
}

impl Selection {
    /// What it adds to `FROM readings`, and to `WHERE`.
    pub fn clauses(&self, fleet: &Fleet) -> (String, Option<String>) {
        self.sql(fleet)
    }

    /// The condition that finds its turbines in the table of [`ASSETS`].
    pub fn of_assets(&self) -> String {
        among(self.tag.label_column(), self.members.iter().map(|&member| self.tag.label(member)))
    }

    /// What it adds to `FROM`, and to `WHERE`.
    fn sql(&self, fleet: &Fleet) -> (String, Option<String>) {
        let Self { tag, members, form } = self;
        let (column, names) = (tag.column(), members.iter().map(|&member| tag.name(fleet, member)));
        let labelled = || among(tag.label_column(), members.iter().map(|&m| tag.label(m)));
        let filter = match form {
            Form::List => among(column, names.map(|name| format!("'{name}'"))),
            Form::Regex => {
                let names: Vec<String> = names.map(|name| name.replace('.', "\\.")).collect();
                format!("{column} ~ '^({})$'", names.join("|"))
            }
            Form::Like(pattern) => format!("{column} LIKE '{pattern}'"),
            Form::Subquery => {
                format!("turbine IN (SELECT turbine FROM {ASSETS} WHERE {})", labelled())
            }
            Form::Join => return (format!(" JOIN {ASSETS} USING (turbine)"), Some(labelled())),
            Form::Values => {
                let rows = list(names.map(|name| format!("('{name}')")));
                return (
                    format!(" JOIN (VALUES {rows}) AS chosen({column}) USING ({column})"),
                    None,
                );
            }
        };
        (String::new(), Some(filter))
    }
}

impl Tag {
    /// Its column in `readings`.
    pub fn column_name(self) -> &'static str {
        self.column()
    }

    /// Its column in the table of [`ASSETS`].
    pub fn asset_column(self) -> &'static str {
        self.label_column()
    }

    /// What that column calls a member.
    pub fn asset_name(self, member: usize) -> String {
        self.label(member).replace('\'', "")
    }

    fn column(self) -> &'static str {
        match self {
            Self::Region => "region",
            Self::Site => "site",
            Self::Model => "model",
            Self::Turbine => "turbine",
            Self::Sensor => "sensor",
        }
    }

    fn label_column(self) -> &'static str {
        match self {
            Self::Region => "area",
            Self::Site => "farm",
            Self::Model => "product",
            Self::Turbine => "serial_number",
            Self::Sensor => unreachable!("sensors are not assets"),
        }
    }

    fn label(self, member: usize) -> String {
        format!("'{} {member}'", self.label_column())
    }
}

impl Window {
    /// None if its bounds are the client's to give.
    fn relative_sql(self) -> Option<String> {
        let Self::Moving { length, delay, edges: Edges::Relative } = self else { return None };
        let ago = |span: Micros| format!("now() - {}", interval(span / SECOND));
        Some(match delay {
            0 => format!("time > {}", ago(length)),
            _ => format!("time > {} AND time <= {}", ago(length + delay), ago(delay)),
        })
    }
}

impl Key {
    fn sql(self) -> String {
        match self {
            Self::Bucket(seconds, style) => traffic::Key::Time(seconds, style).sql(),
            _ => self.name().to_owned(),
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Bucket(..) => "bucket",
            Self::Time => "time",
            Self::Tag(tag) => tag.column(),
        }
    }
}

impl Test {
    fn sql(self, fleet: &Fleet) -> String {
        match self {
            Self::Above(limit) => format!("value > {limit}"),
            Self::Below(limit) => format!("value < {limit}"),
            Self::Between(low, high) => format!("value BETWEEN {low} AND {high}"),
            Self::Is(tag, member) => format!("{} = '{}'", tag.column(), tag.name(fleet, member)),
        }
    }
}

impl Measure {
    fn sql(self, fleet: &Fleet) -> String {
        let (function, of) = (self.function, self.of.sql());
        match self.only.map(|(test, guard)| (test.sql(fleet), guard)) {
            None => function.sql(&of),
            Some((test, Guard::Filter)) => format!("{} FILTER (WHERE {test})", function.sql(&of)),
            Some((test, Guard::Case)) => function.sql(&format!("CASE WHEN {test} THEN {of} END")),
            Some((test, Guard::CaseElseZero)) => {
                function.sql(&format!("CASE WHEN {test} THEN {of} ELSE 0 END"))
            }
        }
    }
}

impl Function {
    fn sql(self, of: &str) -> String {
        match self {
            Self::Count if of == "1" => "count(*)".to_owned(),
            Self::Count => format!("count({of})"),
            Self::Sum => format!("sum({of})"),
            Self::Avg => format!("avg({of})"),
            Self::Min => format!("min({of})"),
            Self::Max => format!("max({of})"),
            Self::First => format!("first({of}, time)"),
            Self::Last => format!("last({of}, time)"),
            Self::Deviation => format!("stddev({of})"),
            Self::DistinctValues => format!("count(DISTINCT {of})"),
            Self::DistinctTurbines => "count(DISTINCT turbine)".to_owned(),
            Self::ApproximatePercentile(fraction) => {
                format!("approx_percentile_cont({fraction}) WITHIN GROUP (ORDER BY {of})")
            }
        }
    }
}

impl Expression {
    fn sql(self) -> String {
        match self {
            Self::Value => "value".to_owned(),
            Self::One => "1".to_owned(),
            Self::Times(factor) => format!("value * {factor}"),
            Self::Over(divisor) => format!("value / {divisor}"),
            Self::Fahrenheit => "value * 1.8 + 32".to_owned(),
            Self::Absolute => "abs(value)".to_owned(),
            Self::DistanceFrom(level) => format!("abs(value - {level})"),
            Self::AtLeast(low) => format!("greatest(value, {low})"),
            Self::Clipped(low, high) => format!("least(greatest(value, {low}), {high})"),
        }
    }
}

impl Running {
    fn sql(self, window: &str) -> String {
        match self {
            Self::Change => format!("m1 - lag(m1) OVER ({window})"),
            Self::Total => format!("sum(m1) OVER ({window})"),
            Self::Mean(before) => {
                format!("avg(m1) OVER ({window} ROWS BETWEEN {before} PRECEDING AND CURRENT ROW)")
            }
        }
    }
}

fn list(items: impl IntoIterator<Item = String>) -> String {
    items.into_iter().collect::<Vec<_>>().join(", ")
}

/// Nothing, if the body is empty.
fn clause(before: &str, body: String, after: &str) -> String {
    if body.is_empty() { body } else { format!("{before}{body}{after}") }
}

fn by_position(verb: &str, columns: usize) -> String {
    clause(&format!(" {verb} BY "), list((1..=columns).map(|n| n.to_string())), "")
}

fn among(column: &str, literals: impl ExactSizeIterator<Item = String>) -> String {
    match literals.len() {
        1 => format!("{column} = {}", list(literals)),
        _ => format!("{column} IN ({})", list(literals)),
    }
}
