//! Tables: their columns, their layouts, and which partition a key belongs to.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::format::named::nested;
use crate::format::{since_15, since_18};
use crate::layout::{layouts, with_grains};
use crate::stamp::micros;
use crate::{
    ColumnSet, Declaration, Error, ErrorKind, Layout, NamedLayout, OnDuplicate, Result, ShardKey,
    TableKind, Tag, TimeRange, check_name, find_named,
};

/// The most columns that a table has, as in PostgreSQL. Those that SQL does not see count too, except for a hidden key.
pub const MAX_COLUMNS: usize = 1600;
const MAX_SHARDS: u32 = 1024;
const DEFAULT_WINDOW: Duration = Duration::from_secs(86_400);
const MIN_WINDOW: Duration = Duration::from_secs(1);
pub(crate) const MAX_WINDOW: Duration = Duration::from_secs(3660 * 86_400);
/// How far ahead of the present a row may be, unless its table says otherwise.
const MAX_LEAD: Duration = Duration::from_secs(3600);
/// How long what is dropped or expires waits in the trash, unless its table says otherwise.
const TRASH_RETENTION: Duration = Duration::from_secs(86_400);
/// 0001-01-01: the oldest time of a table without retention, so that window arithmetic is safe.
pub(crate) const DAWN: i64 = -62_135_596_800_000_000;

/// The types that a column can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    /// `timestamptz`: microseconds since 1970, UTC. Only the time column has it.
    Timestamp,
    /// `text`.
    Text,
    /// `smallint`.
    Int16,
    /// `integer`.
    Int32,
    /// `bigint`.
    Int64,
    /// `real`.
    Float32,
    /// `double precision`.
    Float64,
    /// `boolean`.
    Boolean,
}

impl ColumnType {
    /// The Arrow type in which the column is written and read.
    pub fn arrow(self) -> DataType {
        match self {
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
            Self::Text => DataType::Utf8View,
            Self::Int16 => DataType::Int16,
            Self::Int32 => DataType::Int32,
            Self::Int64 => DataType::Int64,
            Self::Float32 => DataType::Float32,
            Self::Float64 => DataType::Float64,
            Self::Boolean => DataType::Boolean,
        }
    }

    /// The type's name in SQL.
    pub fn sql_name(self) -> &'static str {
        match self {
            Self::Timestamp => "timestamptz",
            Self::Text => "text",
            Self::Int16 => "smallint",
            Self::Int32 => "integer",
            Self::Int64 => "bigint",
            Self::Float32 => "real",
            Self::Float64 => "double precision",
            Self::Boolean => "boolean",
        }
    }

    fn can_be_a_tag(self) -> bool {
        matches!(self, Self::Text | Self::Int16 | Self::Int32 | Self::Int64)
    }
}

/// A column of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// Its type.
    pub ty: ColumnType,
}

/// What a column is to its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnRole {
    /// The time column.
    Time,
    /// The tag at this position of [`Table::tags`].
    Tag(usize),
    /// The value at this position of [`Table::values`].
    Value(usize),
}

/// A `CREATE TABLE` as it was written, with columns by name and nothing checked.
#[derive(Clone, Debug, Default)]
pub struct TableDefinition {
    /// The table's name.
    pub name: String,
    /// Its columns.
    pub columns: Vec<Column>,
    /// The time column and the tags.
    pub primary_key: Vec<String>,
    /// Each layout's name and leading columns. If empty, three are derived from the key.
    pub layouts: Vec<NamedLayout>,
    /// The grains of some layouts, by name. The others' follow from how often the series report.
    pub grains: Vec<(String, Duration)>,
    /// The tags whose hash picks the shard. If empty, all of them.
    pub shard_by: Vec<String>,
    /// The tags by which a key that is too large for one shard may be split. If empty, none is.
    pub split_by: Vec<String>,
    /// Shards in each window; one by default.
    pub shards: Option<u32>,
    /// The time that one partition covers; by default a day, or more for sparse history.
    pub time_window: Option<Duration>,
    /// How long rows are kept; for ever by default.
    pub retention: Option<Duration>,
    /// How long the table or a window of it waits in the trash; up to a day by default.
    pub trash_retention: Option<Duration>,
    /// How far ahead of the present a row may be; an hour by default.
    pub max_ahead: Option<Duration>,
    /// What a plain write does to a stored reading. By default it replaces it only if another option is set.
    pub on_duplicate: Option<OnDuplicate>,
    /// What SQL says of it besides.
    pub declaration: Declaration,
}

/// The options that an `ALTER TABLE` sets. Those that are `None` stay as they are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableChanges {
    /// Shards in each new window.
    pub shards: Option<u32>,
    /// The tags by which new windows may split large keys, or none.
    pub split_by: Option<Vec<String>>,
    /// How long rows are kept, or that they are kept for ever.
    #[serde(with = "nested")]
    pub retention: Option<Option<Duration>>,
    /// How long the table or a window of it waits in the trash, or that this is the default.
    #[serde(with = "nested")]
    pub trash_retention: Option<Option<Duration>>,
    /// Value columns to add. One that the table has already is passed over, so that a retry is harmless.
    pub added_columns: Vec<Column>,
    /// How far ahead of the present a row may be, or that this is the default.
    #[serde(default, serialize_with = "nested::serialize", deserialize_with = "nested::since_15")]
    pub max_ahead: Option<Option<Duration>>,
    /// Its layouts. If empty, three are derived from the key.
    #[serde(default, deserialize_with = "since_15")]
    pub layouts: Option<Vec<NamedLayout>>,
    /// The grains of some layouts, by name. The others then have none.
    #[serde(default, deserialize_with = "since_15")]
    pub grains: Option<Vec<(String, Duration)>>,
    /// The time that each new window covers, or that this is the default.
    #[serde(default, serialize_with = "nested::serialize", deserialize_with = "nested::since_15")]
    pub time_window: Option<Option<Duration>>,
    /// What a plain write does to a stored reading.
    #[serde(default, deserialize_with = "since_18")]
    pub on_duplicate: Option<OnDuplicate>,
}

/// A checked table definition. Columns are referred to by their position in `columns`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// The table's name, after that of its schema unless that is `public`.
    pub name: String,
    /// Its columns, as they are stored.
    pub columns: Vec<Column>,
    /// The time column.
    pub time: usize,
    /// The rest of the primary key, in the key's order but for [added ones](Self::ordinal_of_tag). One combination of tags is a *series*.
    pub tags: Vec<usize>,
    /// The columns outside the key.
    pub values: Vec<usize>,
    /// One to three layouts. With fewer than three, replicas take them in turn.
    pub layouts: Vec<Layout>,
    /// The tags whose hash picks the shard.
    pub shard_by: Vec<usize>,
    /// The tags by which a new window may split a key that is too large for one shard, if any.
    pub split_by: Vec<usize>,
    /// Shards in each new window.
    pub shards: u32,
    /// The time that a new window covers. Each that exists has its own bounds.
    #[serde(deserialize_with = "checked_window")]
    pub time_window: Duration,
    /// How long rows are kept, if not for ever.
    pub retention: Option<Duration>,
    /// How long the table or a window of it waits in the trash, if not the default.
    pub trash_retention: Option<Duration>,
    /// How far ahead of the present a row may be, if not an hour.
    #[serde(default, deserialize_with = "since_15")]
    pub max_ahead: Option<Duration>,
    /// What SQL says of it besides. Replicas take no notice of that.
    #[serde(default, deserialize_with = "since_15")]
    pub declaration: Arc<Declaration>,
    /// Whether no `time_window` was declared, so that sparse history may get longer windows.
    #[serde(default, deserialize_with = "since_15")]
    pub adapts_windows: bool,
    /// Where the time is in the primary key.
    #[serde(default, deserialize_with = "since_15")]
    pub tags_before_time: usize,
    /// Once its layouts have been changed, the [tags of its cohorts](Self::cohort_tags) before the first change.
    #[serde(default, deserialize_with = "since_15")]
    pub replaced_cohort_tags: Option<ColumnSet>,
    /// How many of its tags were added after it was created.
    #[serde(default, deserialize_with = "since_18")]
    pub added_tags: usize,
}

/// Times are divided by it, so it is checked even when it comes from a peer or a file.
fn checked_window<'a, D: serde::Deserializer<'a>>(from: D) -> Result<Duration, D::Error> {
    let window = Some(Duration::deserialize(from)?);
    let window = window.filter(|window| (MIN_WINDOW..=MAX_WINDOW).contains(window));
    window.ok_or_else(|| serde::de::Error::custom("a table's time_window is out of range"))
}

impl Table {
    /// Checks a definition, and fills in what it left out.
    pub fn new(definition: TableDefinition) -> Result<Self> {
        let TableDefinition { name, columns, .. } = &definition;
        check_name(name)?;
        columns.iter().try_for_each(|column| check_name(&column.name))?;
        if columns.len() - definition.declaration.hidden_columns() > MAX_COLUMNS {
            return Err(invalid(format!("a table has at most {MAX_COLUMNS} columns")));
        }
        if let Some(twice) = first_repeat(columns.iter().map(|column| &column.name)) {
            return Err(invalid(format!("column \"{twice}\" is declared twice")));
        }

        let key = resolve(columns, &definition.primary_key, "the primary key")?;
        let time = time_column(columns, &key)?;
        let tags: Vec<usize> = key.iter().copied().filter(|&column| column != time).collect();
        if let Some(&tag) = tags.iter().find(|&&tag| !columns[tag].ty.can_be_a_tag()) {
            let name = &columns[tag].name;
            return Err(invalid(format!("key column \"{name}\" must be text or an integer")));
        }

        let mut shard_by = resolve(columns, &definition.shard_by, "shard_by")?;
        if let Some(&column) = shard_by.iter().find(|column| !tags.contains(column)) {
            let name = &columns[column].name;
            return Err(invalid(format!("shard_by names \"{name}\", which is not a tag"))
                .with_hint("Shard by columns of the primary key other than the time."));
        }
        if shard_by.is_empty() {
            shard_by.clone_from(&tags);
        }

        let shards = checked_shards(definition.shards.unwrap_or(1))?;
        let time_window = window_or_default(definition.time_window)?;

        let table = Self {
            name: name.clone(),
            values: (0..columns.len()).filter(|column| !key.contains(column)).collect(),
            layouts: with_grains(
                layouts(&definition.layouts, columns, &key, time, &tags)?,
                &definition.grains,
            )?,
            columns: columns.clone(),
            time,
            tags,
            shard_by,
            split_by: Vec::new(),
            shards,
            time_window,
            retention: checked_retention(definition.retention)?,
            trash_retention: definition.trash_retention,
            max_ahead: checked_lead(definition.max_ahead)?,
            declaration: definition.declaration.clone().into(),
            adapts_windows: definition.time_window.is_none(),
            tags_before_time: key.iter().take_while(|&&column| column != time).count(),
            replaced_cohort_tags: None,
            added_tags: 0,
        };
        table.check_declared_names()?;
        Ok(Self { split_by: table.split_columns(&definition.split_by)?, ..table })
    }

    /// The same table, with other options and more columns.
    pub fn altered(&self, changes: &TableChanges) -> Result<Self> {
        let split_by = changes.split_by.as_ref().map(|names| self.split_columns(names));
        let mut wider = self.clone();
        changes.added_columns.iter().try_for_each(|column| wider.add_column(column, false))?;
        wider.check_declared_names()?;
        let is_of_time = changes.retention.or(changes.max_ahead).flatten().is_some()
            || changes.time_window.is_some()
            || changes.on_duplicate.is_some();
        if is_of_time && self.declaration.kind != TableKind::Readings {
            return Err(crate::declaration::needs_a_time());
        }
        if let Some(rule) = changes.on_duplicate {
            Arc::make_mut(&mut wider.declaration).on_duplicate = rule;
        }
        let layouts = self.layouts_after(changes)?;
        let has_changed_layouts = self.has_changed_layouts() || layouts != self.layouts;
        Ok(Self {
            layouts,
            replaced_cohort_tags: has_changed_layouts.then(|| self.first_cohort_tags()),
            time_window: changes.time_window.map_or(Ok(self.time_window), window_or_default)?,
            adapts_windows: changes.time_window.map_or(self.adapts_windows, |it| it.is_none()),
            split_by: split_by.transpose()?.unwrap_or_else(|| self.split_by.clone()),
            shards: checked_shards(changes.shards.unwrap_or(self.shards))?,
            retention: checked_retention(changes.retention.unwrap_or(self.retention))?,
            trash_retention: changes.trash_retention.unwrap_or(self.trash_retention),
            max_ahead: checked_lead(changes.max_ahead.unwrap_or(self.max_ahead))?,
            ..wider
        })
    }

    /// How long the table waits in the trash once it has been dropped.
    pub fn table_grace(&self) -> Duration {
        self.trash_retention.unwrap_or(TRASH_RETENTION)
    }

    /// How long an expired window waits in the trash. By default that ends once the window would have
    /// expired even if the time had been wrong, so that a short retention does not keep a day's rows.
    pub fn window_grace(&self) -> Duration {
        let longest_life = self.retention.map(|it| it.saturating_add(self.time_window + MAX_LEAD));
        let default = longest_life.map_or(TRASH_RETENTION, |life| life.min(TRASH_RETENTION));
        self.trash_retention.unwrap_or(default)
    }

    /// The table's columns as Arrow fields. Only values can be null.
    pub fn arrow_schema(&self) -> SchemaRef {
        let field = |(position, column): (usize, &Column)| {
            Field::new(&column.name, column.ty.arrow(), self.values.contains(&position))
        };
        Arc::new(Schema::new(self.columns.iter().enumerate().map(field).collect::<Vec<_>>()))
    }

    /// The name that SQL knows its primary key by.
    pub fn key_name(&self) -> String {
        const SUFFIX: &str = "_pkey";
        if let Some(given) = &self.declaration.key_name {
            return given.clone();
        }
        let name = self.own_name();
        [&name[..name.floor_char_boundary(crate::NAME_BYTES - SUFFIX.len())], SUFFIX].concat()
    }

    /// The position of the column with this name.
    pub fn column(&self, name: &str) -> Option<usize> {
        find_named(self.columns.iter().map(|column| &*column.name).zip(0..), name)
    }

    /// What the column at this position is to the table.
    pub fn role(&self, column: usize) -> ColumnRole {
        let among = |columns: &[usize]| columns.iter().position(|&other| other == column);
        match (among(&self.tags), among(&self.values)) {
            (Some(tag), _) => ColumnRole::Tag(tag),
            (_, Some(value)) => ColumnRole::Value(value),
            _ => ColumnRole::Time,
        }
    }

    /// The span of its present `time_window` that holds `time`, which must be one that the table accepts.
    /// Only the catalog knows the bounds of the windows that exist.
    pub fn window_of(&self, time: i64) -> TimeRange {
        let length = micros(self.time_window);
        let first = time.saturating_sub(time.rem_euclid(length));
        TimeRange { first, last: first.saturating_add(length - 1) }
    }

    /// The times that a row may have if it is written at the time `now`.
    pub fn accepted_times(&self, now: i64) -> TimeRange {
        let oldest = |retention| now.saturating_sub(micros(retention)).max(DAWN);
        let last = now.saturating_add(micros(self.max_ahead.unwrap_or(MAX_LEAD)));
        TimeRange { first: self.retention.map_or(DAWN, oldest), last }
    }

    /// The times that a table without options accepts.
    pub fn default_times(now: i64) -> TimeRange {
        TimeRange { first: DAWN, last: now.saturating_add(micros(MAX_LEAD)) }
    }

    /// The shard, out of `shards`, of the rows whose `shard_by` tags have these values, unless their
    /// window's [`ShardMap`](crate::ShardMap) says otherwise.
    pub fn shard_of<'a>(tags: impl IntoIterator<Item = &'a Tag>, shards: u32) -> u32 {
        ShardKey::of(tags).among(shards)
    }

    /// The columns with these names, if they can divide the rows of one shard key.
    fn split_columns(&self, names: &[String]) -> Result<Vec<usize>> {
        let columns = resolve(&self.columns, names, "split_by")?;
        if columns.iter().any(|&it| self.is_added_tag(it)) {
            return Err(invalid("split_by cannot name a tag that was added".into()));
        }
        match columns.iter().find(|it| !self.tags.contains(it) || self.shard_by.contains(it)) {
            None => Ok(columns),
            Some(&column) => {
                let name = &self.columns[column].name;
                Err(invalid(format!(
                    "split_by names \"{name}\", which is not a tag outside shard_by"
                )))
            }
        }
    }
}

fn window_or_default(window: Option<Duration>) -> Result<Duration> {
    let window = window.unwrap_or(DEFAULT_WINDOW);
    if !(MIN_WINDOW..=MAX_WINDOW).contains(&window) {
        let message = "time_window must be from a second to ten years";
        return Err(ErrorKind::InvalidParameter.error(message));
    }
    Ok(window)
}

fn checked_shards(shards: u32) -> Result<u32> {
    if !(1..=MAX_SHARDS).contains(&shards) {
        let message = format!("shards must be from 1 to {MAX_SHARDS}");
        return Err(ErrorKind::InvalidParameter.error(message));
    }
    Ok(shards)
}

fn checked_retention(retention: Option<Duration>) -> Result<Option<Duration>> {
    if retention.is_some_and(|retention| retention.is_zero()) {
        return Err(ErrorKind::InvalidParameter.error("retention must be longer than zero"));
    }
    Ok(retention)
}

fn checked_lead(lead: Option<Duration>) -> Result<Option<Duration>> {
    if lead.is_some_and(|lead| lead > 10 * MAX_WINDOW) {
        return Err(ErrorKind::InvalidParameter.error("max_ahead must be at most a hundred years"));
    }
    Ok(lead)
}

pub(crate) fn invalid(message: String) -> Error {
    ErrorKind::InvalidTableDefinition.error(message)
}

pub(crate) fn first_repeat<T: PartialEq>(items: impl IntoIterator<Item = T>) -> Option<T> {
    let mut seen = Vec::new();
    for item in items {
        if seen.contains(&item) {
            return Some(item);
        }
        seen.push(item);
    }
    None
}

/// The positions of the columns that `place` names.
pub(crate) fn resolve(columns: &[Column], names: &[String], place: &str) -> Result<Vec<usize>> {
    if let Some(twice) = first_repeat(names) {
        return Err(invalid(format!("{place} names \"{twice}\" twice")));
    }
    let position = |name: &String| {
        find_named(columns.iter().map(|column| &*column.name).zip(0..), name).ok_or_else(|| {
            ErrorKind::UndefinedColumn
                .error(format!("column \"{name}\" named in {place} does not exist"))
        })
    };
    names.iter().map(position).collect()
}

fn time_column(columns: &[Column], key: &[usize]) -> Result<usize> {
    let mut times = (0..columns.len()).filter(|&at| columns[at].ty == ColumnType::Timestamp);
    match (times.next(), times.next()) {
        (Some(time), None) if key.contains(&time) => Ok(time),
        _ => {
            Err(invalid("a table needs exactly one timestamptz column, in its primary key".into())
                .with_hint("Write PRIMARY KEY (time, ...) with the tags that tell series apart."))
        }
    }
}
