//! PostgreSQL as a source: which tables it has, and what each becomes.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::copier::Transfer;
use super::slices::{self, Slice};
use super::{full_types, keep_closed};
use crate::binary_rows::FRESH_AND_PATIENT;
use crate::client::{Client, explain, quoted_list, quoted_name, quoted_text, typed};
use crate::definition::Definition;
use crate::table_name::TableName;

/// A table with a key but no time takes the memory of a series for each row.
const MOST_KEYED_ROWS: i64 = 1_000_000;
/// The types that Trefoil has, by their short names. It has arrays of them too, but not in a key.
const KEY_TYPES: &str = "timestamptz timestamp time date text varchar int2 int4 int8 bool bytea";
const VALUE_TYPES: &str = "numeric float4 float8 interval";

/// Partitions, and TimescaleDB's chunks, are read through their parents.
const RELATIONS: &str = "SELECT c.oid, relkind, relrowsecurity, relacl, relowner,
        nspname::text AS schema, relname::text AS own_name,
        CASE nspname WHEN 'public' THEN '' ELSE nspname || '.' END || relname AS name,
        EXISTS (SELECT FROM pg_depend WHERE objid = c.oid AND deptype = 'e') AS is_extensions
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE NOT relispartition";
/// Of a schema.
const USERS_OWN: &str =
    "nspname !~ '^(pg_|_timescaledb_|timescaledb_(information|experimental)$|information_schema$)'";
const COLLATED: &str = "oid IN (SELECT attrelid FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attcollation <> typcollation)";

/// A default, and a value of a type that Trefoil lacks, is read as a text, in the connection's styles.
pub(super) const PLAIN_STYLES: &str = "SET DateStyle = ISO; SET IntervalStyle = postgres;
    SET extra_float_digits = 3; SET standard_conforming_strings = on";

const INHERITS: &str = "oid IN (SELECT inhrelid FROM pg_inherits)";

/// One of the source's tables.
#[derive(Deserialize)]
pub struct Table {
    oid: i64,
    schema: String,
    own_name: String,
    relrowsecurity: bool,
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

/// A primary key, or another unique index.
struct Key {
    columns: Vec<String>,
    /// Whether it tells all rows apart, by columns that take no nulls.
    is_usable: bool,
}

impl Column {
    fn is_known(&self) -> bool {
        let element = self.short_type.strip_prefix('_').unwrap_or(&self.short_type);
        KEY_TYPES.split(' ').chain(VALUE_TYPES.split(' ')).any(|it| it == element)
    }

    /// An array, an interval and a key's time can have no length or precision.
    fn new_type(&self, key: &[String]) -> String {
        match &*self.short_type {
            _ if !self.is_known() => "text".into(),
            "interval" => self.short_type.clone(),
            "timestamptz" if key.contains(&self.name) => self.short_type.clone(),
            short => short.strip_prefix('_').map_or(self.full_type.clone(), |it| format!("{it}[]")),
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

/// Whether a type has a length, a precision or fields that make it round or refuse a value. Times keep six places anyway.
fn has_limit(full_type: &str) -> bool {
    let is_time = full_type.starts_with("time") || full_type.starts_with("interval(");
    (full_type.contains('(') || full_type.starts_with("interval "))
        && !(is_time && full_type.contains("(6)"))
}

pub async fn tables(source: &Client) -> Result<Vec<Table>> {
    let query = format!(
        "SELECT oid::bigint, schema, own_name, name, relrowsecurity FROM ({RELATIONS} AND {USERS_OWN}) c
        WHERE relkind IN ('r', 'p') AND NOT is_extensions AND NOT {INHERITS} ORDER BY name"
    );
    typed(&source.records(&query).await?)
}

/// What the source may have besides its tables, each with a query for the names.
pub fn others() -> Vec<(&'static str, String)> {
    let which = |condition| {
        format!("SELECT name FROM ({RELATIONS} AND {USERS_OWN}) c WHERE {condition} ORDER BY 1")
    };
    let tables = |condition: &str| {
        format!(
            "SELECT name FROM ({RELATIONS} AND {USERS_OWN}) c WHERE relkind IN ('r', 'p') AND NOT is_extensions AND {condition} ORDER BY 1"
        )
    };
    let users = "SELECT rolname FROM pg_roles WHERE rolcanlogin AND rolname <> current_user";
    let roles =
        "SELECT rolname FROM pg_roles WHERE NOT rolcanlogin AND rolname !~ '^pg_' ORDER BY 1";
    let schemas = |condition: &str| {
        format!(
            "SELECT nspname FROM pg_namespace n WHERE {USERS_OWN} AND nspname <> 'public' AND {condition} ORDER BY 1"
        )
    };
    let functions = format!(
        "SELECT DISTINCT proname FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE {USERS_OWN}
        AND NOT EXISTS (SELECT FROM pg_depend WHERE objid = p.oid AND deptype IN ('e', 'i')) ORDER BY 1"
    );
    let defaults = "SELECT DISTINCT pg_get_userbyid(defaclrole) FROM pg_default_acl ORDER BY 1";
    vec![
        ("users, who must be created again with their passwords and grants", users.into()),
        ("views and foreign tables", which("relkind IN ('v', 'm', 'f') AND NOT is_extensions")),
        ("the tables of extensions", which("relkind IN ('r', 'p') AND is_extensions")),
        ("the grants on", which("cardinality(relacl) > 1 AND NOT is_extensions")),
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
            "checks and foreign keys of",
            which("oid IN (SELECT conrelid FROM pg_constraint WHERE contype IN ('c', 'f', 'x'))"),
        ),
        ("roles, with their members", roles.into()),
        (
            "the grants on columns of",
            tables("oid IN (SELECT attrelid FROM pg_attribute WHERE cardinality(attacl) > 0)"),
        ),
        ("the default privileges of", defaults.into()),
        ("the owners of", tables("pg_get_userbyid(relowner) <> current_user")),
        ("the comments on", tables("obj_description(oid, 'pg_class') IS NOT NULL")),
        (
            "the owners, grants or comments of the schemas",
            schemas(
                "(pg_get_userbyid(nspowner) <> current_user OR cardinality(nspacl) > 1 OR obj_description(n.oid, 'pg_namespace') IS NOT NULL)",
            ),
        ),
        ("the rules of", tables("oid IN (SELECT ev_class FROM pg_rewrite)")),
        ("the collations of columns of", tables(COLLATED)),
        (
            "sequences that belong to no column",
            which(
                "relkind = 'S' AND NOT EXISTS (SELECT FROM pg_depend WHERE objid = c.oid AND deptype IN ('a', 'i', 'e'))",
            ),
        ),
        ("functions and procedures", functions),
    ]
}

impl Table {
    fn table_name(&self) -> TableName {
        TableName { schema: self.schema.clone(), own: self.own_name.clone() }
    }

    fn quoted(&self) -> String {
        self.table_name().quoted()
    }

    /// Makes it on the target, unless it is there, and says how its rows are to be copied.
    pub async fn prepare(
        &self,
        (source, target): (&Client, &Client),
        left_behind: &mut Vec<String>,
    ) -> Result<(Transfer, Vec<Slice>)> {
        source.run(PLAIN_STYLES).await?;
        let (columns, name) = (self.columns(source).await?, &self.name);
        let keys = self.keys(source).await?;
        let listing =
            format!("SELECT * FROM system.tables WHERE table_name = {}", quoted_text(name));
        if target.records(&listing).await?.is_empty() {
            let key = keys.iter().find(|it| it.is_usable).map_or(&[][..], |it| &it.columns);
            self.create(&columns, key, (source, target)).await?;
        }
        let made = Definition::read_any(target, &self.table_name()).await.context("the target")?;
        if self.relrowsecurity {
            keep_closed(target, &self.quoted()).await?;
        }
        let is_kept = |key: &&Key| {
            key.is_usable
                && made.columns.iter().all(|it| made.is_key(it) == key.columns.contains(it))
        };
        let lost = keys.iter().filter(|it| !is_kept(it));
        left_behind.extend(lost.map(|it| format!("the key ({}) of {name}", it.columns.join(", "))));
        left_behind.extend(self.rules_missing_in(target, &columns).await?);
        let names = Vec::from_iter(columns.iter().map(|it| it.name.clone()));
        let query = format!("SELECT {} FROM {}", quoted_list(&names), self.quoted());
        let there = target.driver().prepare(&query).await.map_err(explain).context("the target")?;
        let (mut selected, declared) = (Vec::new(), full_types(target, &self.table_name()).await?);
        for (column, there) in columns.iter().zip(there.columns()) {
            let (Column { name: own, full_type, .. }, new) = (column, there.type_().name());
            if new != column.short_type && new != column.short_type.replace("varchar", "text") {
                left_behind
                    .push(format!("the type {full_type} of {own} in {name}, which is {new} here"));
            } else if let Some(new) =
                declared.get(own).filter(|it| *it != full_type && has_limit(full_type))
            {
                left_behind
                    .push(format!("the type {full_type} of {own} in {name}, which is {new} here"));
            }
            let is_identifying = !made.has_key() || made.is_key(own);
            let own = quoted_name(own);
            // A cast would add `/32` to a host's address.
            selected.push(match &*column.short_type {
                "inet" | "_inet" if self.has_masks(target, &own, is_identifying).await? => {
                    format!("{own}::{new}")
                }
                "inet" => format!("abbrev({own})::{new}"),
                "_inet" => format!("{own}::text::{new}"),
                _ => format!("{own}::{new}"),
            });
        }
        // Without an index, each slice would read the whole table. Outside the key, a row could move to another slice.
        let mut fixed = columns.iter().filter(|it| !made.has_key() || made.is_key(&it.name));
        let time = fixed.find(|it| it.is_time() && it.leads_an_index).map(|it| &it.name);
        let slices = self.slices(source, time).await?;
        let retention = made.options.retention_seconds.map(Duration::from_secs);
        let expiring = retention.map(|_| &*made.time);
        let is_sliced = expiring.is_none() || expiring == time.map(String::as_str);
        let transfer = Transfer {
            table: self.quoted(),
            key: names.iter().map(|it| made.is_key(it)).collect(),
            whole_key: made.key(),
            types: made.sql_types_of(&names),
            columns: names,
            selected: selected.join(", "),
            time: expiring.or(time.map(String::as_str)).unwrap_or_default().into(),
            retention,
        };
        let rows = slices.iter().map(|it| it.rows).sum();
        Ok((transfer, if is_sliced { slices } else { vec![Slice::whole(rows)] }))
    }

    /// Whether the target has hosts' addresses with masks, as 0.2.0 copied them. Without, they would make other rows.
    async fn has_masks(&self, target: &Client, column: &str, is_identifying: bool) -> Result<bool> {
        target.run(FRESH_AND_PATIENT).await?;
        let has = async |address: &str| {
            let table = self.quoted();
            let query = format!(
                "SELECT 1 FROM {table} WHERE {column}::text ~ '(^|[{{,])({address})($|[,}}])' LIMIT 1"
            );
            target.run(&query).await.map(|it| !it.rows.is_empty())
        };
        if !has("[0-9.]+/32|[0-9a-f:.]+/128").await? {
            return Ok(false);
        }
        let has_both = has("[0-9a-f:.]+").await?;
        ensure!(
            !(has_both && is_identifying),
            "the target has hosts' addresses in {column} both with and without a mask, so rows could \
             arrive twice; rename that table, so that a new one is made"
        );
        Ok(!has_both)
    }

    async fn columns(&self, source: &Client) -> Result<Vec<Column>> {
        let query = format!(
            "SELECT attname::text AS name, attnotnull OR own.typnotnull AS not_null,
                CASE own.typoutput WHEN 'inet_out'::regproc THEN 'inet' ELSE base.typname::text END AS short_type,
                format_type(base.oid, greatest(atttypmod, own.typtypmod)) AS full_type,
                CASE attidentity WHEN '' THEN coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(own.typdefaultbin, 0))
                    ELSE 'the next identity' END AS \"default\",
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

    /// The defaults and `NOT NULL`s of its columns that the target's table lacks.
    async fn rules_missing_in(&self, target: &Client, columns: &[Column]) -> Result<Vec<String>> {
        let query = format!(
            "SELECT column_name, column_default, is_nullable FROM information_schema.columns
            WHERE table_schema = {} AND table_name = {}",
            quoted_text(&self.schema),
            quoted_text(&self.own_name)
        );
        let mut missing = Vec::new();
        for there in target.records(&query).await? {
            let Some(own) = columns.iter().find(|it| there["column_name"] == it.name) else {
                continue;
            };
            let default = own.default.as_ref().filter(|_| there["column_default"].is_null());
            let rules = [
                default.map(|it| format!("DEFAULT {it}")),
                (own.not_null && there["is_nullable"] == "YES").then(|| "NOT NULL".into()),
            ];
            let place = format!("of the column {} in {}", own.name, self.name);
            missing.extend(rules.into_iter().flatten().map(|rule| format!("{rule} {place}")));
        }
        Ok(missing)
    }

    /// Those with a time come first, and then the primary key.
    async fn keys(&self, source: &Client) -> Result<Vec<Key>> {
        let query = format!(
            "SELECT array_agg(coalesce(attname::text, 'an expression') ORDER BY place),
                bool_and(attnotnull IS TRUE AND indpred IS NULL) FROM pg_index
            CROSS JOIN unnest(indkey) WITH ORDINALITY AS part(number, place)
            LEFT JOIN pg_attribute ON (attrelid, attnum) = (indrelid, number)
            WHERE indrelid = {} AND indisunique AND indisvalid AND place <= indnkeyatts
            GROUP BY indexrelid, indisprimary
            ORDER BY bool_or(atttypid = 'timestamptz'::regtype) DESC, indisprimary DESC, indexrelid",
            self.oid
        );
        let rows = source.driver().query(&query, &[]).await.map_err(explain)?;
        rows.iter()
            .map(|it| Ok(Key { columns: it.try_get(0)?, is_usable: it.try_get(1)? }))
            .collect()
    }

    /// What follows its columns in a `CREATE TABLE`.
    async fn key_and_options(
        &self,
        columns: &[Column],
        key: &[String],
        source: &Client,
    ) -> Result<String> {
        let table = self.quoted();
        let in_key = || key.iter().filter_map(|name| columns.iter().find(|it| it.name == *name));
        let number = async |query: String| -> Result<i64> {
            Ok(source.driver().query_one(&query, &[]).await.map_err(explain)?.try_get(0)?)
        };
        let clause = format!(", PRIMARY KEY ({}))", quoted_list(key));
        let is_usable = !key.is_empty() && in_key().all(Column::suits_a_key);
        if is_usable && let Some(time) = in_key().find(|it| it.is_time()) {
            let time = quoted_name(&time.name);
            let ahead = format!(
                "SELECT coalesce(extract(day FROM max({time}) - now()) + 1, 0)::bigint FROM {table}
                WHERE isfinite({time}) AND {time} > now() + interval '30 minutes'"
            );
            return Ok(match number(ahead).await? {
                0 => clause,
                days => {
                    format!("{clause} WITH (max_ahead = '{days} days', on_duplicate = 'match')")
                }
            });
        }
        let count =
            format!("SELECT count(*) FROM (SELECT FROM {table} LIMIT {MOST_KEYED_ROWS} + 1) t");
        if is_usable && number(count).await? <= MOST_KEYED_ROWS {
            return Ok(clause);
        }
        Ok(")".into())
    }

    async fn create(
        &self,
        columns: &[Column],
        key: &[String],
        (source, target): (&Client, &Client),
    ) -> Result<()> {
        let declared = columns.iter().map(|it| {
            let rule = if it.not_null { " NOT NULL" } else { "" };
            format!("{} {}{rule}", quoted_name(&it.name), it.new_type(key))
        });
        let (table, declared) = (self.quoted(), Vec::from_iter(declared).join(", "));
        let rest = self.key_and_options(columns, key, source).await?;
        target.run(&format!("CREATE SCHEMA IF NOT EXISTS {}", quoted_name(&self.schema))).await?;
        // A later run finds it whole, or not at all.
        target.run("BEGIN").await?;
        target.run(&format!("CREATE TABLE {table} ({declared}{rest}")).await?;
        for Column { name, default, comment, .. } in columns {
            let column = quoted_name(name);
            if let Some(text) = comment {
                target
                    .run(&format!("COMMENT ON COLUMN {table}.{column} IS {}", quoted_text(text)))
                    .await?;
            }
            if let Some(it) = default {
                target.run("SAVEPOINT plain").await?;
                let set = format!("ALTER TABLE {table} ALTER {column} SET DEFAULT {it}");
                if target.run(&set).await.is_err() {
                    target.run("ROLLBACK TO plain").await?;
                }
                target.run("RELEASE plain").await?;
            }
        }
        target.run("COMMIT").await.map(drop)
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
