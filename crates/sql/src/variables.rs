//! The settings of one connection: what `SET` accepts, and what `SHOW` says.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::timezone::Tz;
use trefoil_catalog::{ClusterId, User};
use trefoil_cluster::{Distribute, Settings};
use trefoil_model::{Client, DateOrder, Error, ErrorKind, Result, Role, SnapshotId, UserId};
use trefoil_router::Policy;

use super::literal::{self, excerpt};
use crate::modes::{Isolation, Modes};

const MAX_VALUE_BYTES: usize = 1024;
const MAX_CUSTOM: usize = 64;
/// Long enough for any query that someone is waiting for. It ends those that have been forgotten.
const READERS_TIMEOUT: &str = "5min";

/// What setting a variable does.
#[derive(Clone, Copy)]
enum Rule {
    /// It describes the server.
    Fixed,
    /// It tunes something of PostgreSQL's that Trefoil lacks, such as its JIT, so it can change no result.
    Remembered,
    /// Values that pass the test describe what Trefoil does anyway.
    Only(fn(&str) -> bool),
    /// Applies a value, and returns it as `SHOW` spells it.
    Applied(fn(&mut Variables, &str) -> Result<String>),
    /// It is one of the modes of the transaction, which the first shows and the second changes.
    OfTransaction(fn(Modes) -> &'static str, fn(&mut Modes, &str) -> Result<String>),
}

/// The default of `trefoil.transaction_buffer`, which can only be lowered.
const MOST_BUFFERED: usize = 16 << 20;

/// Each variable's name, its default and its rule.
const VARIABLES: &[(&str, &str, Rule)] = &[
    ("trefoil.cluster", "", Rule::Applied(cluster)),
    ("trefoil.snapshot", "", Rule::Applied(snapshot)),
    ("trefoil.max_staleness", "0", Rule::Applied(max_staleness)),
    ("trefoil.layout", "auto", Rule::Applied(layout)),
    ("trefoil.routing", "adaptive", Rule::Applied(routing)),
    ("trefoil.shortcuts", "on", Rule::Applied(shortcuts)),
    ("trefoil.tiles", "on", Rule::Applied(tiles)),
    ("trefoil.plan_cache", "on", Rule::Applied(plan_cache)),
    ("trefoil.distribute", "auto", Rule::Applied(distribute)),
    ("trefoil.transaction_buffer", "16MB", Rule::Applied(transaction_buffer)),
    ("TimeZone", "UTC", Rule::Applied(time_zone)),
    ("statement_timeout", "0", Rule::Applied(|it, value| limit(&mut it.statement_timeout, value))),
    (
        "default_transaction_read_only",
        "off",
        Rule::Applied(|it, value| read_only(&mut it.defaults, value)),
    ),
    ("client_encoding", "UTF8", Rule::Only(|it| literal::names_utf8(it) || it == "sql_ascii")),
    ("DateStyle", "ISO, MDY", Rule::Applied(date_style)),
    ("IntervalStyle", "postgres", Rule::Only(|it| it == "postgres")),
    ("standard_conforming_strings", "on", Rule::Only(|it| literal::boolean(it) == Ok(true))),
    ("bytea_output", "hex", Rule::Only(|it| it == "hex")),
    ("application_name", "", Rule::Remembered),
    ("search_path", "public", Rule::Applied(search_path)),
    ("extra_float_digits", "1", Rule::Only(|it| ["1", "2", "3"].contains(&it))),
    ("client_min_messages", "notice", Rule::Applied(|_, level| Ok(level.to_lowercase()))),
    (
        "default_transaction_isolation",
        "read committed",
        Rule::Applied(|it, value| isolation(&mut it.defaults, value)),
    ),
    ("synchronous_commit", "on", Rule::Remembered),
    ("lock_timeout", "0", Rule::Applied(|it, value| limit(&mut it.lock_timeout, value))),
    (
        "idle_in_transaction_session_timeout",
        "0",
        Rule::Applied(|it, value| limit(&mut it.idle_transaction_timeout, value)),
    ),
    ("work_mem", "4MB", Rule::Remembered),
    ("password_encryption", "scram-sha-256", Rule::Only(|it| it == "scram-sha-256")),
    ("jit", "off", Rule::Remembered),
    (
        "idle_session_timeout",
        "0",
        Rule::Applied(|it, value| limit(&mut it.idle_session_timeout, value)),
    ),
    ("role", "none", Rule::Only(|it| it == "none")),
    ("row_security", "on", Rule::Applied(row_security)),
    ("synchronize_seqscans", "on", Rule::Remembered),
    ("lc_messages", "C", Rule::Only(|it| is_c_locale(it) || it.starts_with("en"))),
    ("lc_monetary", "C", Rule::Only(is_c_locale)),
    ("geqo", "on", Rule::Remembered),
    ("lc_collate", "C", Rule::Fixed),
    ("lc_ctype", "C", Rule::Fixed),
    ("max_index_keys", "256", Rule::Fixed),
    ("max_prepared_transactions", "0", Rule::Fixed),
    ("default_table_access_method", "trefoil", Rule::Fixed),
    ("default_tablespace", "", Rule::Fixed),
    ("block_size", "8192", Rule::Fixed),
    ("server_version", "16.0", Rule::Fixed),
    ("server_version_num", "160000", Rule::Fixed),
    ("server_encoding", "UTF8", Rule::Fixed),
    ("integer_datetimes", "on", Rule::Fixed),
    ("in_hot_standby", "off", Rule::Fixed),
    ("max_identifier_length", "63", Rule::Fixed),
    (
        "transaction_isolation",
        "read committed",
        Rule::OfTransaction(|it| it.isolation.name(), isolation),
    ),
    ("transaction_read_only", "off", Rule::OfTransaction(|it| on_or_off(it.read_only), read_only)),
];

const POLICIES: [(&str, Policy); 3] = [
    ("adaptive", Policy::Adaptive),
    ("fewest_blocks", Policy::FewestBlocks),
    ("round_robin", Policy::RoundRobin),
];

/// The value of every variable.
#[derive(Clone, Debug, Default)]
pub struct Variables {
    /// The cluster that the connection is to.
    cluster: Option<ClusterId>,
    /// Those that queries run under.
    pub settings: Settings,
    /// Each time-out is zero for none.
    pub statement_timeout: Duration,
    /// `lock_timeout`.
    pub lock_timeout: Duration,
    /// `idle_in_transaction_session_timeout`.
    pub idle_transaction_timeout: Duration,
    /// `idle_session_timeout`.
    pub idle_session_timeout: Duration,
    /// `trefoil.transaction_buffer`, if it has been set.
    transaction_buffer: Option<usize>,
    /// What a transaction begins with.
    pub defaults: Modes,
    /// A copy of those of the one that is open, to be shown.
    pub in_transaction: Option<Modes>,
    /// What `SHOW` says about those that have been set.
    shown: BTreeMap<&'static str, String>,
    /// Those that an application has made up, with a dot in their names, as PostgreSQL allows.
    custom: BTreeMap<String, String>,
}

impl Variables {
    /// What a session of this user begins with.
    pub fn of(client: &Arc<Client>, user: Option<&User>) -> Self {
        let mut variables = Self::default();
        variables.settings.client = Some(client.clone());
        let is_reader = user.is_none_or(|user| !user.has(Role::Writer));
        let timeout = is_reader.then_some(("statement_timeout", READERS_TIMEOUT));
        let own = user.into_iter().flat_map(User::settings);
        for (name, value) in timeout.into_iter().chain(own.map(|(k, v)| (k.as_str(), v.as_str()))) {
            // It was checked when it was stored, perhaps by a version with other settings.
            let _ = variables.set(name, value);
        }
        variables
    }

    /// Has the connection use a role's rights, or else its user's again. Only a session can tell whether it may.
    pub fn set_role(&mut self, role: Option<(String, UserId)>) {
        self.shown.insert("role", role.as_ref().map_or("none", |it| &it.0).into());
        self.settings.cleared_at = Default::default();
        if let Some(client) = &mut self.settings.client {
            Arc::make_mut(client).role = role;
        }
    }

    /// Tells it which cluster a client may name.
    pub fn connect_to(&mut self, cluster: ClusterId) {
        self.cluster = Some(cluster);
        self.shown.insert("trefoil.cluster", cluster.to_string());
    }

    /// Sets a variable, or fails and changes nothing.
    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        if name.split_once('.').is_some_and(|(owner, _)| !owner.eq_ignore_ascii_case("trefoil")) {
            return self.set_custom(name.to_lowercase(), value);
        }
        let &(name, _, rule) = find(name)?;
        let shown = match rule {
            _ if value.len() > MAX_VALUE_BYTES => Err(invalid(value, "a shorter value")),
            Rule::Fixed => Err(ErrorKind::InvalidParameter.error("it cannot be changed")),
            Rule::Only(test) if test(&value.to_lowercase()) => return Ok(()),
            Rule::Only(_) => Err(invalid(value, "its default")),
            Rule::Remembered => Ok(value.into()),
            Rule::Applied(apply) => apply(self, value),
            Rule::OfTransaction(_, apply) => {
                apply(self.in_transaction.get_or_insert(self.defaults), value)
            }
        };
        let shown = shown.map_err(|error| error.context(format_args!("setting \"{name}\"")))?;
        self.shown.insert(name, shown);
        Ok(())
    }

    fn set_custom(&mut self, name: String, value: &str) -> Result<()> {
        // A URL whose space was encoded as a plus gives `+trefoil.cluster`, which must not pass for such a name.
        if !name.starts_with(|first: char| first.is_alphabetic() || first == '_') {
            return Err(
                ErrorKind::InvalidParameter.error("a setting's name must begin with a letter")
            );
        }
        let is_one_more = self.custom.len() == MAX_CUSTOM && !self.custom.contains_key(&name);
        if is_one_more || name.len().max(value.len()) > MAX_VALUE_BYTES {
            return Err(ErrorKind::TooLarge.error(format!(
                "a connection has at most {MAX_CUSTOM} settings of its own, of {MAX_VALUE_BYTES} bytes"
            )));
        }
        self.custom.insert(name, value.into());
        Ok(())
    }

    /// A variable's proper name, and its value.
    pub fn get(&self, name: &str) -> Result<(&str, &str)> {
        find(name).map(|variable| self.show(variable)).or_else(|error| {
            let found = self.custom.get_key_value(&name.to_lowercase());
            found.map(|(name, value)| (name.as_str(), value.as_str())).ok_or(error)
        })
    }

    /// Each one's name and value, as `SHOW ALL` gives them.
    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        VARIABLES.iter().map(|variable| self.show(variable))
    }

    /// Brings the list up to date that queries have for `pg_settings`, which any view may read.
    pub fn publish(&mut self) {
        if !self.settings.variables.iter().map(|it| &it.1).eq(self.all().map(|it| it.1)) {
            self.settings.variables =
                self.all().map(|(name, value)| (name.into(), value.into())).collect();
        }
    }

    /// How many bytes of rows a transaction gathers before it stages them.
    pub fn transaction_buffer(&self) -> usize {
        self.transaction_buffer.unwrap_or(MOST_BUFFERED)
    }

    /// Those of the transaction that a statement would now run in.
    pub fn modes(&self) -> Modes {
        self.in_transaction.unwrap_or(self.defaults)
    }

    /// The session's time zone.
    pub fn zone(&self) -> Tz {
        self.settings.time_zone.parse().expect("a zone is checked when it is set")
    }

    fn show(
        &self,
        &(name, default, rule): &(&'static str, &'static str, Rule),
    ) -> (&'static str, &str) {
        match rule {
            Rule::OfTransaction(show, _) => (name, show(self.modes())),
            _ => (name, self.shown.get(name).map_or(default, String::as_str)),
        }
    }
}

/// Whether there is a variable of this name.
pub fn exists(name: &str) -> bool {
    VARIABLES.iter().any(|(known, ..)| known.eq_ignore_ascii_case(name))
}

/// Whether a variable belongs to one transaction, and not to the connection.
pub fn is_of_transaction(name: &str) -> bool {
    matches!(find(name), Ok((.., Rule::OfTransaction(..))))
}

fn find(name: &str) -> Result<&'static (&'static str, &'static str, Rule)> {
    VARIABLES.iter().find(|(known, ..)| known.eq_ignore_ascii_case(name)).ok_or_else(|| {
        if ["session_authorization", "is_superuser"].contains(&&*name.to_lowercase()) {
            return ErrorKind::Unsupported
                .error(format!("the setting \"{name}\" is not supported"))
                .with_hint("SELECT current_user names the user who is connected.");
        }
        if ["trefoil.max_statement_time", "trefoil.max_running_queries"]
            .contains(&&*name.to_lowercase())
        {
            return ErrorKind::Forbidden
                .error(format!("permission denied: {name} is a role's limit"))
                .with_hint("An admin sets it with ALTER ROLE, and system.users shows it.");
        }
        ErrorKind::UndefinedObject
            .error(format!("there is no setting \"{}\"", excerpt(name.as_bytes())))
            .with_hint("SHOW ALL lists the settings.")
    })
}

fn snapshot(variables: &mut Variables, value: &str) -> Result<String> {
    let parse =
        || value.trim().parse().map_err(|_| invalid(value, "a stamp from trefoil_snapshot()"));
    variables.settings.snapshot = if value.is_empty() { None } else { Some(SnapshotId(parse()?)) };
    Ok(value.into())
}

/// It changes nothing, but fails unless the client is where it means to be.
fn cluster(variables: &mut Variables, value: &str) -> Result<String> {
    let Some(own) = variables.cluster else {
        return Err(ErrorKind::InvalidParameter.error("only a connection can name a cluster"));
    };
    let parse = || value.parse().map_err(|_| invalid(value, "the id that `trefoil status` shows"));
    let named = if value.is_empty() { own } else { parse()? };
    if named != own {
        return Err(ErrorKind::LoginRefused
            .error(format!("this is cluster {own}, and not {named}"))
            .with_hint("Check the address. A forced recovery gives a cluster a new id."));
    }
    Ok(own.to_string())
}

/// A number of bytes, which may have one of PostgreSQL's units.
fn transaction_buffer(variables: &mut Variables, value: &str) -> Result<String> {
    let (number, unit) =
        value.split_at(value.find(|it: char| !it.is_ascii_digit()).unwrap_or(value.len()));
    let unit = [("", 1), ("B", 1), ("kB", 1 << 10), ("MB", 1 << 20)]
        .into_iter()
        .find(|it| it.0 == unit.trim());
    let bytes = number
        .parse::<usize>()
        .ok()
        .zip(unit)
        .and_then(|(number, unit)| number.checked_mul(unit.1));
    let bytes = bytes
        .filter(|&it| it <= MOST_BUFFERED)
        .ok_or_else(|| invalid(value, "a size from 0 to 16MB"))?;
    variables.transaction_buffer = Some(bytes);
    Ok(value.into())
}

fn max_staleness(variables: &mut Variables, value: &str) -> Result<String> {
    variables.settings.max_staleness = literal::duration(value, "ms")?;
    Ok(value.into())
}

/// Layouts belong to tables, so it is each query that checks the name.
fn layout(variables: &mut Variables, value: &str) -> Result<String> {
    variables.settings.layout = (!value.eq_ignore_ascii_case("auto")).then(|| value.into());
    Ok(value.into())
}

fn distribute(variables: &mut Variables, value: &str) -> Result<String> {
    let (name, distribute) = match literal::boolean(value) {
        Ok(true) => ("on", Distribute::On),
        Ok(false) => ("off", Distribute::Off),
        Err(_) if value.eq_ignore_ascii_case("auto") => ("auto", Distribute::Auto),
        Err(_) => return Err(invalid(value, "auto, on or off")),
    };
    variables.settings.distribute = distribute;
    Ok(name.into())
}

fn routing(variables: &mut Variables, value: &str) -> Result<String> {
    let found = POLICIES.iter().find(|(name, _)| name.eq_ignore_ascii_case(value));
    let &(name, policy) =
        found.ok_or_else(|| invalid(value, "adaptive, fewest_blocks or round_robin"))?;
    variables.settings.routing = policy;
    Ok(name.into())
}

fn shortcuts(variables: &mut Variables, value: &str) -> Result<String> {
    switch(&mut variables.settings.shortcuts, value)
}

fn tiles(variables: &mut Variables, value: &str) -> Result<String> {
    switch(&mut variables.settings.tiles, value)
}

fn plan_cache(variables: &mut Variables, value: &str) -> Result<String> {
    switch(&mut variables.settings.plan_cache, value)
}

fn row_security(variables: &mut Variables, value: &str) -> Result<String> {
    variables.settings.cleared_at = Default::default();
    switch(&mut variables.settings.row_security, value)
}

fn isolation(modes: &mut Modes, value: &str) -> Result<String> {
    let level = Isolation::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(value));
    modes.isolation =
        level.ok_or_else(|| invalid(value, "read committed, repeatable read or serializable"))?;
    Ok(modes.isolation.name().into())
}

fn read_only(modes: &mut Modes, value: &str) -> Result<String> {
    switch(&mut modes.read_only, value)
}

fn switch(flag: &mut bool, value: &str) -> Result<String> {
    *flag = literal::boolean(value).map_err(|_| invalid(value, "on or off"))?;
    Ok(on_or_off(*flag).into())
}

fn on_or_off(flag: bool) -> &'static str {
    if flag { "on" } else { "off" }
}

fn is_c_locale(name: &str) -> bool {
    matches!(name, "c" | "posix" | "c.utf8" | "c.utf-8")
}

fn time_zone(variables: &mut Variables, value: &str) -> Result<String> {
    let zone = literal::zone(value).filter(|zone| zone.parse::<Tz>().is_ok());
    let zone = zone.ok_or_else(|| invalid(value, "a name like Europe/Berlin, or an offset"))?;
    variables.settings.time_zone.clone_from(&zone);
    let is_west = zone.starts_with('-') && zone != "-00:00";
    let (sign, opposite) = if is_west { ('-', '+') } else { ('+', '-') };
    Ok(match zone.strip_prefix(['+', '-']).map(|it| it.trim_end_matches(":00")) {
        None => zone,
        Some(_) if zone == "+00:00" => "UTC".into(),
        // As PostgreSQL does, a number of hours is shown in the notation of POSIX.
        Some(offset) if value.parse::<f64>().is_ok() => {
            format!("<{sign}{offset}>{opposite}{offset}")
        }
        Some(_) => value.to_uppercase(),
    })
}

/// Times are always shown in the style ISO, so only the order in which they are read can change.
fn date_style(variables: &mut Variables, value: &str) -> Result<String> {
    let (wrong, mut given) = (|| invalid(value, "ISO, with one of MDY, DMY and YMD"), None);
    for word in value.to_lowercase().split([',', ' ']) {
        let order = match word {
            "iso" | "" => continue,
            "mdy" | "us" | "noneuro" | "noneuropean" => DateOrder::Mdy,
            "dmy" | "euro" | "european" => DateOrder::Dmy,
            "ymd" => DateOrder::Ymd,
            _ => return Err(wrong()),
        };
        if *given.get_or_insert(order) != order {
            return Err(wrong());
        }
    }
    let order = &mut variables.settings.conventions.date_order;
    *order = given.unwrap_or(*order);
    Ok(format!("ISO, {order:?}").to_uppercase())
}

fn search_path(variables: &mut Variables, value: &str) -> Result<String> {
    let user = variables.settings.client.as_ref().map_or("", |client| &client.user);
    let path = super::search_path::parse(value, user);
    variables.settings.conventions.search_path = path
        .ok_or_else(|| invalid(value, "up to eight names of schemas, with commas between them"))?;
    Ok(value.into())
}

fn limit(limit: &mut Duration, value: &str) -> Result<String> {
    *limit = literal::duration(value, "ms")?;
    Ok(value.into())
}

fn invalid(value: &str, expected: &str) -> Error {
    ErrorKind::InvalidParameter
        .error(format!("it cannot be \"{}\"", excerpt(value.as_bytes())))
        .with_hint(format!("Use {expected}."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_reach_queries_and_their_defaults_undo_them() {
        let mut variables = Variables::default();
        let changes = [
            ("trefoil.snapshot", "42"),
            ("trefoil.max_staleness", "5s"),
            ("trefoil.layout", "by_time"),
            ("trefoil.routing", "round_robin"),
            ("trefoil.shortcuts", "off"),
            ("timezone", "asia/tokyo"),
        ];
        changes.iter().for_each(|(name, value)| variables.set(name, value).unwrap());
        let expected = Settings {
            snapshot: Some(SnapshotId(42)),
            max_staleness: Duration::from_secs(5),
            layout: Some("by_time".into()),
            routing: Policy::RoundRobin,
            shortcuts: false,
            time_zone: "Asia/Tokyo".into(),
            ..Settings::default()
        };
        assert_eq!(variables.settings, expected);
        assert_eq!(variables.get("TIMEZONE"), Ok(("TimeZone", "Asia/Tokyo")));

        for (name, _) in changes {
            variables.set(name, Variables::default().get(name).unwrap().1).unwrap();
        }
        assert_eq!(variables.settings, Settings::default());
    }

    #[test]
    fn bad_names_and_values_are_refused() {
        use ErrorKind::*;
        for (name, value, kind) in [
            ("trefoil.lay_out", "by_time", UndefinedObject),
            ("trefoil.routing", "random", InvalidParameter),
            ("trefoil.snapshot", "yesterday", InvalidParameter),
            ("trefoil.max_staleness", "-5s", InvalidParameter),
            ("client_encoding", "LATIN1", InvalidParameter),
            ("server_version", "9", InvalidParameter),
        ] {
            assert_eq!(Variables::default().set(name, value).unwrap_err().kind, kind, "{name}");
        }
    }
}
