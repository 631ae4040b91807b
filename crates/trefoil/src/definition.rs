//! A table's definition, as a client can learn it from any release.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use serde::Deserialize;
use tokio_postgres::types::Type;
use trefoil_model::{ColumnType, OnDuplicate, cut_name};

use crate::client::{Client, explain, quoted_list, quoted_name, quoted_text, typed};
use crate::table_name::TableName;

pub struct Definition {
    pub name: TableName,
    pub columns: Vec<String>,
    pub sql_types: Vec<Type>,
    /// For a column of another type, the nearest of these.
    pub types: Vec<ColumnType>,
    /// The type of each such column.
    pub declared: Vec<Option<Type>>,
    /// Empty if it has none. A hypertable has one even without a key.
    pub time: String,
    pub tags: Vec<String>,
    pub options: Listed,
}

/// A row of `system.tables`. Earlier releases lack some of its columns.
#[derive(Deserialize)]
pub struct Listed {
    time_column: Option<String>,
    tags: String,
    layouts: String,
    shard_by: String,
    split_by: Option<String>,
    shards: u32,
    pub time_window_seconds: u64,
    pub retention_seconds: Option<u64>,
    trash_retention_seconds: Option<u64>,
    max_ahead_seconds: Option<u64>,
    grains: Option<String>,
    #[serde(default)]
    adapts_windows: bool,
    on_duplicate: Option<String>,
    has_key: Option<bool>,
}

impl Definition {
    /// Fails if a column is of none of the stored types.
    pub async fn read(client: &Client, name: &TableName) -> Result<Self> {
        let table = Self::read_any(client, name).await?;
        if let Some(ty) = table.declared.iter().flatten().next() {
            bail!("rows cannot be loaded into a column of type {ty}");
        }
        Ok(table)
    }

    pub async fn read_any(client: &Client, name: &TableName) -> Result<Self> {
        let query = format!("SELECT * FROM {}", name.quoted());
        let described = client.driver().prepare(&query).await.map_err(explain)?;
        let columns = Vec::from_iter(described.columns().iter().map(|it| it.name().to_owned()));
        let (types, declared) =
            described.columns().iter().map(|it| column_type(it.type_())).unzip();
        let query = format!(
            "SELECT * FROM system.tables WHERE table_name IN ({}, {}) ORDER BY table_name",
            quoted_text(&name.listed()),
            quoted_text(cut_name(&name.listed()))
        );
        let options: Listed = typed(&client.records(&query).await?)?
            .pop()
            .context("it is a view, or the table has been dropped")?;
        Ok(Self {
            name: name.clone(),
            sql_types: described.columns().iter().map(|it| it.type_().clone()).collect(),
            types,
            declared,
            time: options.time_column.clone().unwrap_or_default(),
            tags: names_in(&options.tags, &columns).context("the table has just been replaced")?,
            columns,
            options,
        })
    }

    /// The types of some of its columns.
    pub fn sql_types_of(&self, columns: &[String]) -> Vec<Type> {
        let place = |name| self.columns.iter().position(|it| it == name);
        columns.iter().filter_map(place).map(|at| self.sql_types[at].clone()).collect()
    }

    pub fn has_key(&self) -> bool {
        self.options.has_key.unwrap_or(!self.time.is_empty() || !self.tags.is_empty())
    }

    pub fn is_key(&self, column: &String) -> bool {
        self.has_key() && (*column == self.time || self.tags.contains(column))
    }

    /// The columns of its key.
    pub fn key(&self) -> Vec<String> {
        let all = std::iter::once(&self.time).filter(|it| !it.is_empty()).chain(&self.tags);
        all.filter(|it| self.is_key(it)).cloned().collect()
    }

    /// What a plain write does to a stored reading. A release that does not say replaces it.
    pub fn on_duplicate(&self) -> Result<OnDuplicate> {
        Ok(self.options.on_duplicate.as_deref().map_or(Ok(OnDuplicate::Replace), str::parse)?)
    }

    /// The statement that makes such a table, unless there is one of its name. `full_types` has its columns' lengths and precisions.
    pub fn create_statement(&self, full_types: &HashMap<String, String>) -> Result<String> {
        let names = |list: &str| {
            let names = names_in(list, &self.columns);
            names.map(|it| quoted_list(&it)).with_context(|| format!("cannot read {list:?}"))
        };
        let unless_empty = |list: &str| (!list.is_empty()).then(|| names(list)).transpose();
        let (listed, seconds) = (&self.options, |count| format!("{count} seconds"));
        let options = [
            ("layouts", Some(self.layouts(&listed.layouts).context("cannot read its layouts")?)),
            ("grains", listed.grains.clone()),
            ("shard_by", unless_empty(&listed.shard_by)?),
            ("split_by", unless_empty(listed.split_by.as_deref().unwrap_or_default())?),
            ("shards", Some(listed.shards.to_string())),
            ("time_window", (!listed.adapts_windows).then(|| seconds(listed.time_window_seconds))),
            ("retention", listed.retention_seconds.map(seconds)),
            ("trash_retention", listed.trash_retention_seconds.map(seconds)),
            ("max_ahead", listed.max_ahead_seconds.map(seconds)),
            ("on_duplicate", Some(self.on_duplicate()?.name().into())),
        ];
        let option =
            |(name, value): (_, Option<String>)| Some(format!("{name} = {}", quoted_text(&value?)));
        let columns = self.columns.iter().zip(&self.types);
        let columns = columns.map(|(name, ty)| {
            format!("{} {}", quoted_name(name), full_types.get(name).map_or(ty.sql_name(), |it| it))
        });
        Ok(format!(
            "CREATE TABLE IF NOT EXISTS {} ({}, PRIMARY KEY ({})) WITH ({})",
            self.name.quoted(),
            Vec::from_iter(columns).join(", "),
            quoted_list(&[std::slice::from_ref(&self.time), &self.tags].concat()),
            Vec::from_iter(options.into_iter().filter_map(option)).join(", ")
        ))
    }

    /// Quotes the names in `by_time (time, site), by_site (site, time)`.
    fn layouts(&self, list: &str) -> Option<String> {
        list.match_indices(" (").find_map(|(open, _)| {
            let (name, rest) = (quoted_name(&list[..open]), &list[open + 2..]);
            rest.match_indices(')').find_map(|(close, _)| {
                let order = quoted_list(&names_in(&rest[..close], &self.columns)?);
                Some(match &rest[close + 1..] {
                    "" => format!("{name} ({order})"),
                    more => {
                        format!("{name} ({order}), {}", self.layouts(more.strip_prefix(", ")?)?)
                    }
                })
            })
        })
    }
}

/// Splits a list of `system.tables`. Its names are not quoted, and may have commas in them.
fn names_in(list: &str, columns: &[String]) -> Option<Vec<String>> {
    if list.is_empty() {
        return Some(Vec::new());
    }
    columns.iter().find_map(|name| {
        let rest = list.strip_prefix(name.as_str())?;
        let rest = if rest.is_empty() { rest } else { rest.strip_prefix(", ")? };
        Some([vec![name.clone()], names_in(rest, columns)?].concat())
    })
}

fn column_type(ty: &Type) -> (ColumnType, Option<Type>) {
    let stored = match *ty {
        Type::TIMESTAMPTZ => ColumnType::Timestamp,
        Type::TEXT => ColumnType::Text,
        Type::INT2 => ColumnType::Int16,
        Type::INT4 => ColumnType::Int32,
        Type::INT8 => ColumnType::Int64,
        Type::FLOAT4 => ColumnType::Float32,
        Type::FLOAT8 => ColumnType::Float64,
        Type::BOOL => ColumnType::Boolean,
        Type::TIMESTAMP | Type::DATE => return (ColumnType::Timestamp, Some(ty.clone())),
        Type::NUMERIC => return (ColumnType::Float64, Some(ty.clone())),
        _ => return (ColumnType::Text, Some(ty.clone())),
    };
    (stored, None)
}
