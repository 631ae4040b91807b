//! Keeps the file of one series from replacing another's rows, in a table whose key was guessed.
//!
//! A column that never changes in the first file may be a status, or the name of its series. Only a later file can
//! tell. So such a column gets a comment, and while it has that, no import changes a value that is stored in it.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use tokio_postgres::types::{FromSql, Type};
use trefoil_auth::Login;
use trefoil_sql::literal::POSTGRES_EPOCH;

use super::batcher::Batch;
use super::columns::plain_name;
use crate::binary_rows::{FRESH_AND_PATIENT, fields, rows_of, split};
use crate::client::{Client, insist, quoted_list, quoted_name, quoted_text};
use crate::definition::Definition;
use crate::table_name::TableName;

const COMMENT: &str = "trefoil import: may name a series";
/// A longer list of values is left out of the query, which then reads more rows.
const MOST_LISTED_BYTES: usize = 16 << 10;

/// Gives these columns the comment.
pub async fn mark(client: &Client, table: &TableName, columns: &[String]) -> Result<()> {
    let comment = |it: &String| {
        format!("COMMENT ON COLUMN {}.{} IS '{COMMENT}';", table.quoted(), quoted_name(it))
    };
    let statements = String::from_iter(columns.iter().map(comment));
    insist(async || client.run(&statements).await.map(drop)).await
}

/// Holds batches against a table's stored rows.
pub struct Guard<'a> {
    table: &'a Definition,
    /// Its columns that have the comment.
    marked: Vec<String>,
    login: &'a Login,
    client: Option<Client>,
}

impl<'a> Guard<'a> {
    /// Whoever names the table's `key` vouches for it. Another may only have been meant for a table to `create`.
    pub async fn new(
        table: &'a Definition,
        (key, create): (&[String], bool),
        client: &Client,
        login: &'a Login,
    ) -> Result<Self> {
        let mut marked = Vec::new();
        let own = table.columns.iter().filter(|it| table.is_key(it));
        let own = Vec::from_iter(own.map(|it| plain_name(it)));
        if BTreeSet::from_iter(&own) != BTreeSet::from_iter(key) {
            ensure!(
                key.is_empty() || create,
                "--key cannot change the table's key, which is ({})",
                own.join(", ")
            );
            let query = format!(
                "SELECT attname FROM pg_catalog.pg_attribute
                WHERE attrelid = to_regclass({}) AND col_description(attrelid, attnum) = '{COMMENT}'",
                quoted_text(&table.name.quoted())
            );
            marked.extend(client.run(&query).await?.rows.into_iter().flatten().flatten());
        }
        Ok(Self { table, marked, login, client: None })
    }

    /// Fails if the batch would change a stored value of a marked column.
    pub async fn check(&mut self, batch: &Batch) -> Result<()> {
        let places = |test: &dyn Fn(&String) -> bool| {
            Vec::from_iter((0..batch.columns.len()).filter(|&at| test(&batch.columns[at])))
        };
        let (key, marked) =
            (places(&|it| self.table.is_key(it)), places(&|it| self.marked.contains(it)));
        // A series has a reading beside its name.
        if marked.is_empty() || batch.rows.is_empty() || batch.columns.len() < key.len() + 2 {
            return Ok(());
        }
        let changed = insist(async || {
            let client = match self.client.take() {
                Some(client) => client,
                None => Client::log_in(self.login).await?,
            };
            let changed = tokio::select! {
                changed = self.first_changed(&client, batch, &key, &marked) => changed?,
                error = client.falls_silent() => return Err(error),
            };
            self.client = Some(client);
            Ok(changed)
        })
        .await;
        let key = [std::slice::from_ref(&self.table.time), &self.table.tags].concat().join(",");
        let unread =
            || format!("cannot read the rows that it may replace, which --key {key} would skip");
        if let Some(name) = changed.with_context(unread)?.map(|at| &batch.columns[at]) {
            bail!(
                "it would replace rows that have another \"{name}\", which is not in the table's key\nIf that \
                 column names a series, import all files into a new table with --create --key {key},{name}. If \
                 this is a correction, give --key {key}."
            );
        }
        Ok(())
    }

    async fn first_changed(
        &self,
        client: &Client,
        batch: &Batch,
        key: &[usize],
        marked: &[usize],
    ) -> Result<Option<usize>> {
        let (rows, read) = (split(batch.rows.clone(), 0)?, [key, marked].concat());
        let rows = Vec::from_iter(rows.iter().map(|row| {
            let all = Vec::from_iter(fields(row));
            Vec::from_iter(read.iter().map(|&at| all[at]))
        }));
        let names = Vec::from_iter(read.iter().map(|&at| batch.columns[at].clone()));
        let changed = |old: &[&[u8]], new: &[&[u8]]| {
            old.iter().zip(new).position(|(old, new)| old != new && !is_null(old))
        };
        let mut new = HashMap::new();
        for (key, values) in rows.iter().map(|it| it.split_at(key.len())) {
            if let Some(at) = new.insert(key, values).and_then(|old| changed(old, values)) {
                return Ok(Some(marked[at]));
            }
        }
        client.run(FRESH_AND_PATIENT).await?;
        let mut stored = pin!(rows_of(client, &self.query(&names, key.len(), &rows)).await?);
        while let Some(some) = stored.try_next().await? {
            for row in some.iter().map(|it| Vec::from_iter(fields(it))) {
                let (key, old) = row.split_at(key.len());
                if let Some(at) = new.get(key).and_then(|new| changed(old, new)) {
                    return Ok(Some(marked[at]));
                }
            }
        }
        Ok(None)
    }

    /// A query for at least those stored rows that differ from one of `rows`, but not in their first `keys` columns.
    fn query(&self, names: &[String], keys: usize, rows: &[Vec<&[u8]>]) -> String {
        let types = self.table.sql_types_of(names);
        let condition = |at: usize| {
            let (name, fields) = (quoted_name(&names[at]), rows.iter().map(|it| it[at]));
            if names[at] == self.table.time {
                let times =
                    fields.filter_map(|it| Some(i64::from_be_bytes(it[4..].try_into().ok()?)));
                let text = |time: i64| {
                    chrono::DateTime::from_timestamp_micros(time.checked_add(POSTGRES_EPOCH)?)
                        .filter(|it| (1..=9999).contains(&chrono::Datelike::year(it)))
                        .map(|it| it.to_rfc3339())
                };
                return Some(format!(
                    "{name} BETWEEN '{}' AND '{}'",
                    text(times.clone().min()?)?,
                    text(times.max()?)?
                ));
            }
            let values = BTreeSet::from_iter(fields);
            (values.iter().map(|it| it.len()).sum::<usize>() <= MOST_LISTED_BYTES).then_some(())?;
            let list =
                values.iter().map(|it| literal(&types[at], it)).collect::<Option<Vec<_>>>()?;
            match &list[..] {
                _ if at < keys => Some(format!("{name} IN ({})", list.join(", "))),
                [only] => Some(format!("{name} <> {only}")),
                _ => None,
            }
        };
        let differs = (keys..names.len()).map(condition).collect::<Option<Vec<_>>>();
        let differs = differs.map_or("true".into(), |it| format!("({})", it.join(" OR ")));
        let conditions = Vec::from_iter((0..keys).filter_map(condition).chain([differs]));
        format!(
            "SELECT {} FROM {} WHERE {}",
            quoted_list(names),
            self.table.name.quoted(),
            conditions.join(" AND ")
        )
    }
}

fn is_null(field: &[u8]) -> bool {
    field == [0xff; 4]
}

/// A field as SQL writes it, if it is of one of the usual types.
fn literal(ty: &Type, field: &[u8]) -> Option<String> {
    let bytes = (!is_null(field)).then(|| &field[4..])?;
    let text = match *ty {
        Type::TEXT => String::from_sql(ty, bytes).ok().filter(|it| !it.contains('\0'))?,
        Type::INT8 => i64::from_sql(ty, bytes).ok()?.to_string(),
        Type::FLOAT8 => f64::from_sql(ty, bytes).ok()?.to_string(),
        _ => return None,
    };
    Some(quoted_text(&text))
}
