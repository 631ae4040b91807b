//! PostgreSQL as a source: which tables it has, and what each becomes.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::Deserialize;

use super::copier::Transfer;
use super::slices::{self, Slice};
use crate::client::{Client, explain, quoted_list, quoted_name, quoted_text, typed};

/// A table with a key but no time takes the memory of a series for each row.
const MOST_KEYED_ROWS: i64 = 1_000_000;
/// The types that Trefoil has, by their short names. It has arrays of them too, but not in a key.
const KEY_TYPES: &str = "timestamptz timestamp time date text varchar int2 int4 int8 bool bytea";
const VALUE_TYPES: &str = "numeric float4 float8 interval";

/// Partitions, and TimescaleDB's chunks, are read through their parents.
const RELATIONS: &str = "SELECT c.oid, relkind, nspname::text AS schema, relname::text AS own_name,
        CASE nspname WHEN 'public' THEN '' ELSE nspname || '.' END || relname AS name
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE NOT relispartition AND nspname !~ '^(pg_|_?timescaledb_|information_schema$)'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE objid = c.oid AND deptype = 'e')";

const INHERITS: &str = "oid IN (SELECT inhrelid FROM pg_inherits)";

/// One of the source's tables.
#[derive(Deserialize)]
pub struct Table {
    oid: i64,
    schema: String,
    own_name: String,
    /// With its schema, unless that is `public`.
    pub name: String,
}

#[derive(Deserialize)]
struct Column {
    name: String,
    /// Of a domain, these are of its base type.
    short_type: String,
    full_type: String,
    not_null: bool,
    default: Option<String>,
    comment: Option<String>,
    leads_an_index: bool,
}

impl Column {
    fn is_known(&self) -> bool {
        let element = self.short_type.strip_prefix('_').unwrap_or(&self.short_type);
        KEY_TYPES.split(' ').chain(VALUE_TYPES.split(' ')).any(|it| it == element)
    }

    fn new_type(&self) -> &str {
        match &*self.short_type {
            "interval" => "interval",
            _ if self.is_known() => &self.full_type,
            _ => "text",
        }
    }

    fn suits_a_key(&self) -> bool {
        let has_scale = self.short_type == "numeric" && self.full_type != "numeric";
        has_scale || !self.is_known() || KEY_TYPES.split(' ').any(|it| it == self.short_type)
    }

    fn is_time(&self) -> bool {
        self.short_type == "timestamptz"
    }
}

pub async fn tables(source: &Client) -> Result<Vec<Table>> {
    let query = format!(
        "SELECT oid::bigint, schema, own_name, name FROM ({RELATIONS}) c
        WHERE relkind IN ('r', 'p') AND NOT {INHERITS} ORDER BY name"
    );
    typed(&source.records(&query).await?)
}

/// What the source may have besides its tables, each with a query for the names.
pub fn others() -> Vec<(&'static str, String)> {
    let which =
        |condition| format!("SELECT name FROM ({RELATIONS}) c WHERE {condition} ORDER BY 1");
    let users = "SELECT rolname FROM pg_roles WHERE rolcanlogin AND rolname <> current_user";
    vec![
        ("users, who must be created again with their passwords and grants", users.into()),
        ("views and foreign tables", which("relkind IN ('v', 'm', 'f')")),
        (
            "child tables, whose rows come with their parents but without their own columns",
            which(INHERITS),
        ),
        ("the row policies of", which("oid IN (SELECT polrelid FROM pg_policy)")),
        (
            "the triggers of",
            which("oid IN (SELECT tgrelid FROM pg_trigger WHERE NOT tgisinternal)"),
        ),
        (
            "checks, unique constraints and foreign keys of",
            which(
                "oid IN (SELECT conrelid FROM pg_constraint WHERE contype IN ('c', 'u', 'f', 'x'))",
            ),
        ),
    ]
}

impl Table {
    fn quoted(&self) -> String {
        format!("{}.{}", quoted_name(&self.schema), quoted_name(&self.own_name))
    }

    /// Makes it on the target, unless it is there, and says how its rows are to be copied.
    pub async fn prepare(
        &self,
        (source, target): (&Client, &Client),
        left_behind: &mut Vec<String>,
    ) -> Result<(Transfer, Vec<Slice>)> {
        let (columns, name) = (self.columns(source).await?, &self.name);
        let listing =
            format!("SELECT * FROM system.tables WHERE table_name = {}", quoted_text(name));
        if target.records(&listing).await?.is_empty() {
            self.create(&columns, (source, target), left_behind).await?;
        }
        let made = target.records(&listing).await?.pop().context("it has just been dropped")?;
        let names = Vec::from_iter(columns.iter().map(|it| it.name.clone()));
        let query = format!("SELECT {} FROM {}", quoted_list(&names), self.quoted());
        let there = target.driver().prepare(&query).await.map_err(explain).context("the target")?;
        let mut selected = Vec::new();
        for (column, there) in columns.iter().zip(there.columns()) {
            let (Column { name: own, full_type, .. }, new) = (column, there.type_().name());
            if new != column.short_type && new != column.short_type.replace("varchar", "text") {
                left_behind
                    .push(format!("the type {full_type} of {own} in {name}, which is {new} here"));
            }
            selected.push(format!("{}::{new}", quoted_name(own)));
        }
        // Without an index, each slice would read the whole table.
        let time = columns.iter().find(|it| it.is_time() && it.leads_an_index).map(|it| &it.name);
        let slices = self.slices(source, time).await?;
        let retention = made["retention_seconds"].as_u64().map(Duration::from_secs);
        let expiring = made["time_column"].as_str().filter(|_| retention.is_some());
        let is_sliced = expiring.is_none() || expiring == time.map(String::as_str);
        let transfer = Transfer {
            table: self.quoted(),
            columns: names,
            selected: selected.join(", "),
            time: expiring.or(time.map(String::as_str)).unwrap_or_default().into(),
            retention,
        };
        let rows = slices.iter().map(|it| it.rows).sum();
        Ok((transfer, if is_sliced { slices } else { vec![Slice::whole(rows)] }))
    }

    async fn columns(&self, source: &Client) -> Result<Vec<Column>> {
        let query = format!(
            "SELECT attname::text AS name, base.typname::text AS short_type, attnotnull AS not_null,
                format_type(base.oid, greatest(atttypmod, own.typtypmod)) AS full_type,
                CASE attidentity WHEN '' THEN pg_get_expr(adbin, adrelid) ELSE 'the next identity' END AS \"default\",
                col_description(attrelid, attnum) AS comment,
                EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indkey[0] = attnum) AS leads_an_index
            FROM pg_attribute JOIN pg_type own ON own.oid = atttypid
            JOIN pg_type base ON base.oid = coalesce(nullif(own.typbasetype, 0), own.oid)
            LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
            self.oid
        );
        typed(&source.records(&query).await?)
    }

    /// The columns of its primary key, or else of a unique index that could be one.
    async fn key(&self, source: &Client) -> Result<Vec<String>> {
        let query = format!(
            "SELECT array_agg(attname::text ORDER BY place) FROM pg_index
            CROSS JOIN unnest(indkey) WITH ORDINALITY AS part(number, place)
            LEFT JOIN pg_attribute ON (attrelid, attnum) = (indrelid, number)
            WHERE indrelid = {} AND indisunique AND indisvalid AND indpred IS NULL AND place <= indnkeyatts
            GROUP BY indexrelid, indisprimary HAVING bool_and(attnotnull IS TRUE)
            ORDER BY bool_or(atttypid = 'timestamptz'::regtype) DESC, indisprimary DESC, indexrelid LIMIT 1",
            self.oid
        );
        let row = source.driver().query_opt(&query, &[]).await.map_err(explain)?;
        Ok(row.map(|it| it.try_get(0)).transpose()?.unwrap_or_default())
    }

    /// What follows its columns in a `CREATE TABLE`.
    async fn key_and_options(
        &self,
        columns: &[Column],
        source: &Client,
        left_behind: &mut Vec<String>,
    ) -> Result<String> {
        let (key, table) = (self.key(source).await?, self.quoted());
        let in_key = || key.iter().filter_map(|name| columns.iter().find(|it| it.name == *name));
        let number = async |query: String| -> Result<i64> {
            Ok(source.driver().query_one(&query, &[]).await.map_err(explain)?.try_get(0)?)
        };
        let clause = format!(", PRIMARY KEY ({}))", quoted_list(&key));
        let is_usable = !key.is_empty() && in_key().all(Column::suits_a_key);
        if is_usable && let Some(time) = in_key().find(|it| it.is_time()) {
            let time = quoted_name(&time.name);
            let ahead = format!(
                "SELECT coalesce(extract(day FROM max({time}) - now()) + 1, 0)::bigint FROM {table}
                WHERE isfinite({time}) AND {time} > now() + interval '30 minutes'"
            );
            return Ok(match number(ahead).await? {
                0 => clause,
                days => format!("{clause} WITH (max_ahead = '{days} days')"),
            });
        }
        let count =
            format!("SELECT count(*) FROM (SELECT FROM {table} LIMIT {MOST_KEYED_ROWS} + 1) t");
        if is_usable && number(count).await? <= MOST_KEYED_ROWS {
            return Ok(clause);
        }
        if !key.is_empty() {
            left_behind.push(format!("the key ({}) of {}", key.join(", "), self.name));
        }
        Ok(")".into())
    }

    async fn create(
        &self,
        columns: &[Column],
        (source, target): (&Client, &Client),
        left_behind: &mut Vec<String>,
    ) -> Result<()> {
        let declared = columns.iter().map(|it| {
            let rule = if it.not_null { " NOT NULL" } else { "" };
            format!("{} {}{rule}", quoted_name(&it.name), it.new_type())
        });
        let (table, declared) = (self.quoted(), Vec::from_iter(declared).join(", "));
        let rest = self.key_and_options(columns, source, left_behind).await?;
        target.run(&format!("CREATE SCHEMA IF NOT EXISTS {}", quoted_name(&self.schema))).await?;
        target.run(&format!("CREATE TABLE {table} ({declared}{rest}")).await?;
        for Column { name, default, comment, .. } in columns {
            let column = quoted_name(name);
            if let Some(text) = comment {
                target
                    .run(&format!("COMMENT ON COLUMN {table}.{column} IS {}", quoted_text(text)))
                    .await?;
            }
            if let Some(it) = default
                && target
                    .run(&format!("ALTER TABLE {table} ALTER {column} SET DEFAULT {it}"))
                    .await
                    .is_err()
            {
                left_behind.push(format!("DEFAULT {it} of the column {name} in {}", self.name));
            }
        }
        Ok(())
    }

    async fn slices(&self, source: &Client, time: Option<&String>) -> Result<Vec<Slice>> {
        let hour = time.map(|it| quoted_name(it)).map_or("NULL::timestamptz".into(), |it| {
            format!("CASE WHEN {it} BETWEEN '1000-01-01' AND '9000-01-01' THEN date_trunc('hour', {it}) END")
        });
        let query = format!("SELECT {hour}, count(*) FROM {} GROUP BY 1 ORDER BY 1", self.quoted());
        let (mut hours, mut others) = (Vec::new(), 0);
        for row in source.driver().query(&query, &[]).await.map_err(explain)? {
            match (row.try_get::<_, Option<SystemTime>>(0)?, row.try_get::<_, i64>(1)? as u64) {
                (Some(start), rows) => hours.push((start.into(), rows)),
                (None, rows) => others = rows,
            }
        }
        let mut slices = slices::joined(slices::cut(hours, Duration::from_secs(3600)));
        slices[0].rows += others;
        Ok(slices)
    }
}
