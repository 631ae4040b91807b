//! Changes that no replica's rows show yet: entries of a log or a tail, and staged parts.
//!
//! Each becomes an object, whose key says what it does: `row`, `update`, `deleted_row`, `deletion` or `change`.

use std::ops::Bound;

use anyhow::Result;
use serde_json::{Map, Value, json};
use trefoil_model::{
    Assignment, ColumnRole, Deletion, OnConflict, Part, PartChange, PartNumbers, Rows, Tag,
    TimeRange, TransactionId,
};
use trefoil_store::{time_text, value_text};

use super::legend::{Heading, Legend};

/// Takes the changes in turn.
pub type Sink<'a> = &'a mut dyn FnMut(Map<String, Value>) -> Result<()>;

pub fn object<const N: usize>(fields: [(&str, Value); N]) -> Map<String, Value> {
    fields.into_iter().map(|(name, value)| (name.into(), value)).collect()
}

/// Describes a part of a transaction, given the parts that it has `committed`, if that is known. Any other
/// part's changes lie one level down, so that nobody takes them for saved ones.
pub fn of_part(
    (transaction, part): (TransactionId, &Part),
    committed: Option<&PartNumbers>,
    legend: &Legend,
    sink: Sink,
) -> Result<()> {
    let is_committed = committed.map(|all| all.iter().any(|it| it == part.number));
    let sink: Sink = &mut |change| {
        let mut change = match is_committed {
            Some(true) => change,
            Some(false) => object([("rolled_back", change.into())]),
            None => object([("undecided", change.into())]),
        };
        change.insert("transaction".into(), transaction.to_string().into());
        sink(change)
    };
    match &part.change {
        PartChange::Rows(rows) => of_rows(&rows.decode()?, legend, sink),
        PartChange::Deletion { rows, .. } => sink(of_deletion(rows, legend)),
    }
}

pub fn of_rows(rows: &Rows, legend: &Legend, sink: Sink) -> Result<()> {
    let (keys, tags) = (&rows.keys, rows.keys.tags.len());
    let key = [ColumnRole::Time].into_iter().chain((0..tags).map(ColumnRole::Tag));
    let all = key.clone().chain((0..rows.values.len()).map(ColumnRole::Value));
    let rule = |role| match role {
        ColumnRole::Value(value) => Some(rows.on_conflict.of(value)),
        ColumnRole::Time | ColumnRole::Tag(_) => None,
    };
    let (kind, roles, if_key_exists): (_, Vec<_>, Option<Value>) = match &rows.on_conflict {
        OnConflict::Replace => ("row", all.collect(), Some("replace".into())),
        OnConflict::Nothing => ("row", all.collect(), Some("keep".into())),
        OnConflict::Fail => ("row", all.collect(), Some("fail".into())),
        OnConflict::Update(_) => {
            let named = |it| Some((legend.heading(it, tags).name, words_for(rule(it)?).into()));
            let rules = Map::from_iter(all.clone().filter_map(named));
            ("row", all.collect(), Some(rules.into()))
        }
        // The columns that it leaves as they are hold nothing true.
        OnConflict::UpdateAsRead(..) => {
            ("update", all.filter(|&it| rule(it) != Some(Assignment::Old)).collect(), None)
        }
        OnConflict::DeleteAsRead(_) => ("deleted_row", key.collect(), None),
        OnConflict::Clear(rows, ..) => return sink(of_deletion(rows, legend)),
    };
    let columns = Vec::from_iter(roles.into_iter().map(|it| (it, legend.heading(it, tags))));
    let mut common = object([("columns", columns.iter().map(|it| &*it.1.name).collect())]);
    common.extend(if_key_exists.map(|it| ("if_key_exists".into(), it)));
    for place @ (burst, row) in keys.rows() {
        let cell = |(role, heading): &(ColumnRole, Heading)| {
            let stored = match *role {
                ColumnRole::Time => time_text(keys.times[burst]),
                ColumnRole::Tag(tag) => keys.tag(tag, place).to_string(),
                ColumnRole::Value(value) => value_text(&rows.values[value], row)?,
            };
            Some(heading.text(stored))
        };
        let mut change = common.clone();
        change.insert(kind.into(), columns.iter().map(cell).collect());
        sink(change)?;
    }
    Ok(())
}

fn words_for(rule: Assignment) -> &'static str {
    match rule {
        Assignment::New => "new",
        Assignment::Old => "old",
        Assignment::NewUnlessNull => "coalesce(new, old)",
        Assignment::OldUnlessNull => "coalesce(old, new)",
    }
}

/// The rows are those of the partition that meet all its conditions. Each lists alternatives.
pub fn of_deletion(rows: &Deletion, legend: &Legend) -> Map<String, Value> {
    let heading = |at: usize| {
        legend.heading_at(at).unwrap_or_else(|| Heading::plain(format!("column {}", at + 1)))
    };
    let mut conditions = Vec::new();
    let (all, TimeRange { first, last }) = (TimeRange::default(), rows.time);
    let ends = [(">=", first, all.first), ("<=", last, all.last)].into_iter();
    let ends = ends.filter(|it| it.1 != it.2).map(|it| (it.0.into(), time_text(it.1).into()));
    if rows.time != all {
        let time = legend.heading(ColumnRole::Time, 0).name;
        conditions.push(json!({ "column": time, "ranges": [Map::from_iter(ends)] }));
    }
    for (&at, set) in &rows.tags {
        let heading = heading(at);
        let end = |bound: &Bound<Tag>, sign: &str| match bound {
            Bound::Included(tag) => {
                Some((format!("{sign}="), heading.text(tag.to_string()).into()))
            }
            Bound::Excluded(tag) => Some((sign.into(), heading.text(tag.to_string()).into())),
            Bound::Unbounded => None,
        };
        let range =
            |(low, high): &_| Map::from_iter(end(low, ">").into_iter().chain(end(high, "<")));
        let ranges = Vec::from_iter(set.0.iter().map(range));
        conditions.push(json!({ "column": heading.name, "ranges": ranges }));
    }
    if !rows.listed.is_empty() {
        let headings = Vec::from_iter(rows.listed.iter().copied().map(heading));
        let texts = |tags: &Vec<Tag>| {
            Vec::from_iter(headings.iter().zip(tags).map(|(it, tag)| it.text(tag.to_string())))
        };
        conditions.push(json!({
            "columns": Vec::from_iter(headings.iter().map(|it| &it.name)),
            "in": Vec::from_iter(rows.combinations.iter().map(texts)),
        }));
    }
    object([("deletion", conditions.into())])
}
