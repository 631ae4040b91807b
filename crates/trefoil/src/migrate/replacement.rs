//! Replaces rows that an earlier run has copied, unless a client changes them first.
//!
//! A `COPY` takes effect over whatever is there. But a transaction fails with `40001` if anybody changes a row that it
//! has updated, between its snapshot and its commit. So one transaction updates the rows, compares them with those that
//! were read before, and writes the new values.

use std::collections::HashSet;
use std::error::Error;

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use tokio_postgres::Row;
use tokio_postgres::types::{FromSql, IsNull, ToSql, Type, to_sql_checked};

use super::copier::Transfer;
use crate::binary_rows::fields;
use crate::client::{Client, explain, quoted_list, quoted_name};
use crate::file_format::put_bytes;

/// A statement can have 32,767.
pub const MOST_PARAMETERS: usize = 30_000;

/// A value of any type, in its binary form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Binary<'a>(&'a [u8]);

impl ToSql for Binary<'_> {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        out.extend_from_slice(self.0);
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

impl<'a> FromSql<'a> for Binary<'a> {
    fn from_sql(_: &Type, raw: &'a [u8]) -> Result<Self, Box<dyn Error + Sync + Send>> {
        Ok(Self(raw))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

fn values(row: &[u8]) -> impl Iterator<Item = Option<Binary<'_>>> {
    fields(row).map(|field| (field[..4] != (-1_i32).to_be_bytes()).then(|| Binary(&field[4..])))
}

/// A query's row as binary `COPY` has it.
fn as_copied(row: &Row) -> Result<Vec<u8>> {
    let mut bytes = (row.len() as u16).to_be_bytes().to_vec();
    for at in 0..row.len() {
        put_bytes(row.try_get::<_, Option<Binary>>(at)?.map(|it| it.0), &mut bytes);
    }
    Ok(bytes)
}

/// Saves those of the `rows` whose stored row `is_as_read`, and returns them. A failure leaves the transaction open.
pub async fn replace(
    target: &Client,
    transfer: &Transfer,
    mut rows: Vec<Bytes>,
    is_as_read: impl Fn(&[u8]) -> bool,
) -> Result<Vec<Bytes>> {
    target.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    let stored = hold(target, transfer, &rows).await?;
    let untouched = stored.iter().filter(|it| is_as_read(it)).map(|it| transfer.key_of(it));
    let mut untouched = HashSet::<_>::from_iter(untouched);
    rows.retain(|row| untouched.remove(&transfer.key_of(row)));
    if !rows.is_empty() {
        upsert(target, transfer, &rows).await?;
    }
    target.run("COMMIT").await?;
    Ok(rows)
}

/// Updates the stored rows with the keys of these to what they are. Returns them.
async fn hold(target: &Client, transfer: &Transfer, rows: &[Bytes]) -> Result<Vec<Vec<u8>>> {
    let Transfer { table, columns, key, .. } = transfer;
    let positions = Vec::from_iter((0..columns.len()).filter(|&at| key[at]));
    let names = Vec::from_iter(positions.iter().map(|&at| columns[at].clone()));
    let list = |&at: &usize| Vec::from_iter(rows.iter().filter_map(|it| values(it).nth(at)));
    let (keys, lists) = (quoted_list(&names), Vec::from_iter(positions.iter().map(list)));
    let described = target.driver().prepare(&format!("SELECT {keys} FROM {table}")).await;
    let types =
        Vec::from_iter(described.map_err(explain)?.columns().iter().map(|it| it.type_().clone()));
    let arrays = Vec::from_iter((1..).zip(types).map(|(at, ty)| format!("${at}::{}[]", ty.name())));
    // Each column's own list narrows the scan. Together they would also match the other combinations of their values.
    let each =
        names.iter().zip(&arrays).map(|(name, it)| format!("{} = ANY({it})", quoted_name(name)));
    let exact = format!("({keys}) IN (SELECT * FROM unnest({}))", arrays.join(", "));
    let condition = Vec::from_iter(each.chain([exact])).join(" AND ");
    let value = transfer.value_columns().next().expect("rows of one key differ in a value");
    let update = format!("UPDATE {table} SET {value} = {value} WHERE {condition}");
    target.driver().execute_raw(&update, &lists).await.map_err(explain)?;
    let select = format!("SELECT {} FROM {table} WHERE {condition}", quoted_list(columns));
    let lists = Vec::from_iter(lists.iter().map(|it| it as &(dyn ToSql + Sync)));
    target.driver().query(&select, &lists).await.map_err(explain)?.iter().map(as_copied).collect()
}

async fn upsert(target: &Client, transfer: &Transfer, rows: &[Bytes]) -> Result<()> {
    let Transfer { table, columns, whole_key, .. } = transfer;
    let tuple = |row: usize| {
        let parameters = (1..=columns.len()).map(|at| format!("${}", row * columns.len() + at));
        format!("({})", Vec::from_iter(parameters).join(", "))
    };
    let assignments = transfer.value_columns().map(|it| format!("{it} = excluded.{it}"));
    let statement = format!(
        "INSERT INTO {table} ({}) VALUES {} ON CONFLICT ({}) DO UPDATE SET {}",
        quoted_list(columns),
        Vec::from_iter((0..rows.len()).map(tuple)).join(", "),
        quoted_list(whole_key),
        Vec::from_iter(assignments).join(", ")
    );
    let parameters = Vec::from_iter(rows.iter().flat_map(|it| values(it)));
    target.driver().execute_raw(&statement, parameters).await.map(drop).map_err(explain)
}
