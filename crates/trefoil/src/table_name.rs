//! A table's name with its schema, so that no `search_path` can make it mean another.

use anyhow::Result;
use trefoil_model::full_name;

use crate::client::{Client, quoted_name, quoted_text};

const PUBLIC: &str = "public";

#[derive(Clone)]
pub struct TableName {
    pub schema: String,
    pub own: String,
}

impl TableName {
    pub fn public(own: &str) -> Self {
        Self { schema: PUBLIC.into(), own: own.into() }
    }

    /// The table that a command line means, or the one that it would make. The name is taken as it is written,
    /// or else as a schema's and a table's, and then likewise in lower case.
    pub async fn meant_by(given: &str, client: &Client) -> Result<Self> {
        let first_row = async |query: String| -> Result<Option<Self>> {
            let mut fields = client.run(&query).await?.rows.into_iter().flatten().flatten();
            Ok(fields.next().zip(fields.next()).map(|(schema, own)| Self { schema, own }))
        };
        let parted = |name: &str| {
            name.split_once('.')
                .map(|(schema, own)| Self { schema: schema.into(), own: own.into() })
        };
        for name in [given, &given.to_ascii_lowercase()] {
            let whole =
                parted(name).is_none_or(|it| it.schema != PUBLIC).then(|| quoted_name(name));
            for spelling in whole.into_iter().chain(parted(name).map(|it| it.quoted())) {
                let query = format!(
                    "SELECT nspname, relname FROM pg_catalog.pg_class c
                    JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE c.oid = to_regclass({})",
                    quoted_text(&spelling)
                );
                if let Some(found) = first_row(query).await? {
                    return Ok(found);
                }
            }
        }
        if let Some(name) = parted(given) {
            let schema = quoted_text(&name.schema);
            let query = format!("SELECT 1 FROM pg_catalog.pg_namespace WHERE nspname = {schema}");
            if !client.run(&query).await?.rows.is_empty() {
                return Ok(name);
            }
        }
        let new = first_row(format!("SELECT current_schema(), {}", quoted_text(given))).await?;
        Ok(new.unwrap_or_else(|| Self::public(given)))
    }

    /// As SQL writes it.
    pub fn quoted(&self) -> String {
        format!("{}.{}", quoted_name(&self.schema), quoted_name(&self.own))
    }

    /// As `system.tables` has it.
    pub fn listed(&self) -> String {
        full_name(&self.schema, &self.own)
    }
}
