//! Keeps the file of one series from replacing another's rows, where the table's key may lack the series' name.
//!
//! One file cannot tell such a name from a status or a count. So a table whose key was guessed says so in its
//! [`OnDuplicate`], and its replicas let no import change a stored value until somebody confirms the key.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tokio_postgres::types::Type;
use trefoil_model::OnDuplicate;

use super::batcher::Batch;
use super::columns::plain_name;
use crate::binary_rows::{fields, split};
use crate::client::{Client, quoted_text};
use crate::definition::Definition;

/// In tables from before format 18, this comment on a column marks a guessed key.
const COMMENT: &str = "trefoil import: may name a series";

/// What is known of a table's key.
pub struct Key {
    /// Its columns, as `--key` takes them.
    names: String,
    is_guessed: bool,
    is_confirmed: bool,
    /// By `--on-duplicate`.
    asked: Option<OnDuplicate>,
}

impl Key {
    /// Whoever names the table's key confirms it, and for good if they may alter the table. Another key may only have
    /// been `given` for a table to `create`.
    pub async fn of(
        table: &Definition,
        given: &[String],
        create: bool,
        asked: Option<OnDuplicate>,
        client: &Client,
    ) -> Result<Self> {
        let own = Vec::from_iter(table.key().iter().map(|it| plain_name(it)));
        let is_confirmed = BTreeSet::from_iter(&own) == BTreeSet::from_iter(given);
        ensure!(
            is_confirmed || given.is_empty() || create,
            "--key cannot change the table's key, which is ({})",
            own.join(", ")
        );
        let (name, is_marked) =
            (table.name.quoted(), table.on_duplicate()? == OnDuplicate::ReplaceExceptImport);
        if is_confirmed && is_marked {
            let confirm = format!("ALTER TABLE {name} SET (on_duplicate = 'replace')");
            if let Err(error) = client.run(&confirm).await
                && !format!("{error:#}").contains("42501")
            {
                return Err(error);
            }
        }
        let commented = format!(
            "SELECT 1 FROM pg_catalog.pg_attribute
            WHERE attrelid = to_regclass({}) AND col_description(attrelid, attnum) = '{COMMENT}'",
            quoted_text(&name)
        );
        let is_guessed = is_marked || !client.run(&commented).await?.rows.is_empty();
        Ok(Self { names: own.join(","), is_guessed, is_confirmed, asked })
    }

    /// The rule for a file's rows, unless it is the table's. The table is `lacking` these columns of the file's folders.
    pub fn rule(&self, lacking: &[String]) -> Option<OnDuplicate> {
        self.asked.or(match self.is_confirmed {
            true => self.is_guessed.then_some(OnDuplicate::Replace),
            false => (self.is_guessed || !lacking.is_empty()).then_some(OnDuplicate::Match),
        })
    }

    /// A batch's error, with what to do about it if this rule has caused it.
    pub fn explain(
        &self,
        error: anyhow::Error,
        batch: &Batch,
        table: &Definition,
    ) -> anyhow::Error {
        let (text, key) = (format!("{error:#}"), &self.names);
        let fault = text.lines().next().unwrap_or_default();
        if self.asked.is_some() || !text.contains("has its key and other values") {
            return error;
        } else if self.rule(&batch.lacking) != Some(OnDuplicate::Match) {
            return anyhow::anyhow!(
                "{text}\nIf this is a correction, give --on-duplicate replace."
            );
        }
        let (why, column) = match batch.lacking.first() {
            Some(name) => (
                format!("the table lacks \"{name}\", which is in the name of its folder"),
                Some(name),
            ),
            None => {
                (format!("the table's key ({key}) was only guessed"), likely_name(batch, table))
            }
        };
        anyhow::anyhow!(
            "{fault}\nIt would replace rows, and {why}. If another column tells series apart, import all files into a new \
             table, as with --create --key {key},{}. If this is a correction, give --key {key}.",
            column.map_or("COLUMN".into(), |it| plain_name(it))
        )
    }
}

/// The column that most likely names a batch's series: one outside the key with the same value throughout, at best a text.
fn likely_name<'a>(batch: &'a Batch, table: &Definition) -> Option<&'a String> {
    let (rows, types) = (split(batch.rows.clone(), 0).ok()?, table.sql_types_of(&batch.columns));
    let mut constant = Vec::from_iter(fields(rows.first()?).map(Some));
    for row in &rows {
        constant
            .iter_mut()
            .zip(fields(row))
            .for_each(|(first, own)| *first = first.filter(|it| *it == own));
    }
    let places = (0..constant.len())
        .filter(|&at| constant[at].is_some() && !table.is_key(&batch.columns[at]));
    places.min_by_key(|&at| types[at] != Type::TEXT).map(|at| &batch.columns[at])
}
