//! A node's settings. A flag overrides the environment, which overrides the file.
//!
//! One struct defines all three, so `query_memory` in the file is `--query-memory` on the command
//! line and `TREFOIL_QUERY_MEMORY` in the environment.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::{NonZeroU16, NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::BoolishValueParser;
use serde::{Deserialize, Serialize};
use trefoil_auth::{Limits, Tls};
use trefoil_gateway::Security;
use trefoil_model::NodeId;
use trefoil_node::{Addresses, Config};
use trefoil_store::Isa;

use crate::logging::LogFormat;

/// A connection may hold about 100 KiB that no share counts, with part of a message.
const BUDGET_FOR_A_CONNECTION: u64 = 512 << 10;
/// The PostgreSQL port of a node, or of a local cluster's first node, unless one is given.
pub const DEFAULT_BASE_PORT: u16 = 5432;

/// Where a node keeps its state, or `up` its nodes, unless told otherwise.
pub const DEFAULT_DIR: &str = "trefoil-data";

/// What a node can be told. Whatever is absent has a default.
#[derive(Clone, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// This node's number [default: the next free one]
    #[arg(long, env = "TREFOIL_ID")]
    pub id: Option<NonZeroU32>,

    /// Where all of the node's state is kept [default: trefoil-data]
    #[arg(long, env = "TREFOIL_DATA_DIR", value_name = "DIR")]
    pub data_dir: Option<PathBuf>,

    /// The address to listen on [default: 127.0.0.1]
    #[arg(long, env = "TREFOIL_LISTEN", value_name = "IP")]
    pub listen: Option<IpAddr>,

    /// The PostgreSQL port; HTTP, Flight SQL and peers take the next three [default: 5432]
    #[arg(long, env = "TREFOIL_BASE_PORT", value_name = "PORT")]
    pub base_port: Option<u16>,

    /// The name by which peers and clients reach this node [default: the listen address]
    #[arg(long, env = "TREFOIL_ADVERTISE", value_name = "HOST")]
    pub advertise: Option<String>,

    /// The id of the node's cluster, as `trefoil init` prints it. The node joins no other, and refuses
    /// another's disk [default: that of its disk, or of its seeds]
    #[arg(long, env = "TREFOIL_CLUSTER", value_name = "ID")]
    pub cluster: Option<String>,

    /// Peer addresses of a few nodes of the cluster. Give every node the same list. A first node
    /// without one runs alone, and admits no others.
    #[arg(long, env = "TREFOIL_JOIN", value_name = "HOST:PORT", value_delimiter = ',')]
    pub join: Vec<String>,

    /// Has no effect. The configs that came with folders of format 12 have it.
    #[arg(long, hide = true)]
    pub peers_file: Option<PathBuf>,

    /// The failure domains that this node is in, widest first, such as a or a/rack3/host7. A
    /// partition's replicas are kept as far apart as they can be.
    #[arg(long, env = "TREFOIL_ZONE", value_name = "PATH")]
    pub zone: Option<String>,

    /// A folder on tmpfs, for the mark by which a node knows that its disk is as it left it.
    /// Anywhere else, every start counts as a reboot [default: /dev/shm]
    #[arg(long, env = "TREFOIL_MARK_DIR", value_name = "DIR")]
    pub mark_dir: Option<PathBuf>,

    /// This host's folder from `trefoil certs`. With it, every client needs TLS and a password, and
    /// every peer a certificate. Changes to its files are taken up without a restart.
    #[arg(long, env = "TREFOIL_TLS_DIR", value_name = "DIR")]
    pub tls_dir: Option<PathBuf>,

    /// Listen beyond loopback without --tls-dir. Whoever can reach the ports can then read, change
    /// and drop everything.
    #[arg(long, env = "TREFOIL_INSECURE", value_parser = BoolishValueParser::new())]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub insecure: bool,

    /// A file to write the process id to at each start
    #[arg(long, env = "TREFOIL_PID_FILE", value_name = "FILE")]
    pub pid_file: Option<PathBuf>,

    /// A file to append messages to, filtered by RUST_LOG [default: standard error]
    #[arg(long, env = "TREFOIL_LOG_FILE", value_name = "FILE")]
    pub log_file: Option<PathBuf>,

    #[command(flatten)]
    #[serde(flatten)]
    pub tuning: Tuning,
}

/// The settings that can be the same on every node, and so the ones that `up` takes too.
#[derive(Clone, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Tuning {
    /// Threads for queries [default: one for each core; under `up`, a share of them]
    #[arg(long, env = "TREFOIL_THREADS", value_name = "N")]
    pub threads: Option<NonZeroUsize>,

    /// All the memory that a node may use, with its workers, such as 16GiB. Every cache and buffer is cut from it
    /// [default: three quarters of the machine's or the container's; under `up`, a share of that]
    #[arg(long, env = "TREFOIL_MEMORY", value_name = "SIZE")]
    pub memory: Option<Size>,

    /// The vector instructions to use: avx512, avx2 or portable. All give the same answers [default: the
    /// quickest that the processor has]
    #[arg(long, env = "TREFOIL_VECTORS", value_name = "SET")]
    pub vectors: Option<String>,

    /// How long a query takes to be logged as slow [default: 250ms for a panel, and 10s for an analyst's]
    #[arg(long, env = "TREFOIL_SLOW_QUERY", value_name = "TIME")]
    pub slow_query: Option<Span>,

    /// How to write a node's messages: as lines for people, or as one JSON object each [default: text]
    #[arg(long, env = "TREFOIL_LOG_FORMAT", value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,

    /// Connections that have logged in, on each of the three ports for clients [default: 5000, or
    /// two for each MiB of --memory]
    #[arg(long, env = "TREFOIL_MAX_CONNECTIONS", value_name = "N")]
    pub max_connections: Option<NonZeroUsize>,

    /// How long a client has to log in [default: 30s]
    #[arg(long, env = "TREFOIL_LOGIN_TIMEOUT", value_name = "TIME")]
    pub login_timeout: Option<Span>,

    /// Rows in each block that it writes: the least that a scan can read [default: 4096]
    #[arg(long, env = "TREFOIL_BLOCK_ROWS", value_name = "N")]
    pub block_rows: Option<NonZeroU16>,

    /// Rows that a replica gathers in memory before it writes a segment [default: 32MiB]
    #[arg(long, env = "TREFOIL_BUFFER", value_name = "SIZE")]
    pub buffer: Option<Size>,

    /// Memory for all running queries together [default: their share of --memory]
    #[arg(long, env = "TREFOIL_QUERY_MEMORY", value_name = "SIZE")]
    pub query_memory: Option<Size>,

    /// How long a replica may always keep a panel waiting, before one that reads more is asked too,
    /// or instead [default: 20ms]
    #[arg(long, env = "TREFOIL_TOLERATED_WAIT", value_name = "TIME")]
    pub tolerated_wait: Option<Span>,

    /// Log to keep for a follower that is away. One that misses more copies a checkpoint instead
    /// [default: 128MiB]
    #[arg(long, env = "TREFOIL_LOG_TAIL", value_name = "SIZE")]
    pub log_tail: Option<Size>,

    /// Log that a replica may have yet to flush. With more, it takes no writes until it has caught up
    /// [default: 512MiB]
    #[arg(long, env = "TREFOIL_LOG_LIMIT", value_name = "SIZE")]
    pub log_limit: Option<Size>,

    /// The size at which the write-ahead log drops old files. A sixteenth as much is set aside for a
    /// full disk [default: 512MiB; under `up`, less if there are over 32 nodes]
    #[arg(long, env = "TREFOIL_WAL_SIZE", value_name = "SIZE")]
    pub wal_size: Option<Size>,

    /// How long a partition goes without a write before it is sealed and sleeps [default: 5m]
    #[arg(long, env = "TREFOIL_SEAL_AFTER", value_name = "TIME")]
    pub seal_after: Option<Span>,

    /// How long a node may be away before its replicas are rebuilt elsewhere [default: 5m]
    #[arg(long, env = "TREFOIL_GRACE", value_name = "TIME")]
    pub grace: Option<Span>,

    /// Bytes of replicas that a node sends each second, and receives, for rebuilds and repairs.
    /// Less than 16KiB counts as that [default: 128MiB]
    #[arg(long, env = "TREFOIL_COPY_RATE", value_name = "SIZE")]
    pub copy_rate: Option<Size>,

    /// How often a node sets out to check all its files, and its digests against its peers'
    /// [default: 1h]
    #[arg(long, env = "TREFOIL_SCRUB_INTERVAL", value_name = "TIME")]
    pub scrub_interval: Option<Span>,

    /// The most nodes that share a proxy for their stamps. A cluster of no more nodes than this asks
    /// the catalog's leader directly [default: 32]
    #[arg(long, env = "TREFOIL_STAMP_GROUP", value_name = "N")]
    pub stamp_group: Option<NonZeroUsize>,

    /// How many replicas a node has room for [default: as many as --memory allows, up to 65536]
    #[arg(long, env = "TREFOIL_MAX_REPLICAS", value_name = "N")]
    pub max_replicas: Option<u32>,

    /// A node purges the trash early while its disk has less than this free [default: a twentieth of
    /// the disk, from 128MiB to 16GiB]
    #[arg(long, env = "TREFOIL_KEEP_FREE", value_name = "SIZE")]
    pub keep_free: Option<Size>,
}

impl Tuning {
    /// The vector instructions that it names, if this processor has them.
    pub fn isa(&self) -> Result<Option<Isa>> {
        let Some(name) = &self.vectors else { return Ok(None) };
        let isa = Isa::all().find(|isa| isa.name() == name).with_context(|| {
            let names = Vec::from_iter(Isa::all().map(Isa::name)).join(", ");
            format!("--vectors cannot be {name} on this processor, which has {names}")
        });
        isa.map(Some)
    }

    fn or(self, fallback: Self) -> Self {
        Self {
            threads: self.threads.or(fallback.threads),
            memory: self.memory.or(fallback.memory),
            vectors: self.vectors.or(fallback.vectors),
            slow_query: self.slow_query.or(fallback.slow_query),
            log_format: self.log_format.or(fallback.log_format),
            max_connections: self.max_connections.or(fallback.max_connections),
            login_timeout: self.login_timeout.or(fallback.login_timeout),
            block_rows: self.block_rows.or(fallback.block_rows),
            buffer: self.buffer.or(fallback.buffer),
            query_memory: self.query_memory.or(fallback.query_memory),
            tolerated_wait: self.tolerated_wait.or(fallback.tolerated_wait),
            log_tail: self.log_tail.or(fallback.log_tail),
            log_limit: self.log_limit.or(fallback.log_limit),
            wal_size: self.wal_size.or(fallback.wal_size),
            seal_after: self.seal_after.or(fallback.seal_after),
            grace: self.grace.or(fallback.grace),
            copy_rate: self.copy_rate.or(fallback.copy_rate),
            scrub_interval: self.scrub_interval.or(fallback.scrub_interval),
            stamp_group: self.stamp_group.or(fallback.stamp_group),
            max_replicas: self.max_replicas.or(fallback.max_replicas),
            keep_free: self.keep_free.or(fallback.keep_free),
        }
    }
}

impl Settings {
    /// The variables that say which node this is. They cannot be meant for several nodes at once.
    pub const IDENTITY_VARIABLES: [&str; 10] = [
        "TREFOIL_ID",
        "TREFOIL_DATA_DIR",
        "TREFOIL_LISTEN",
        "TREFOIL_BASE_PORT",
        "TREFOIL_ADVERTISE",
        "TREFOIL_JOIN",
        "TREFOIL_CLUSTER",
        "TREFOIL_TLS_DIR",
        "TREFOIL_PID_FILE",
        "TREFOIL_LOG_FILE",
    ];

    /// Reads a TOML file. Its relative paths start from the folder that it is in.
    pub fn read(file: &Path) -> Result<Self> {
        let cannot_read = || format!("cannot read {}", file.display());
        let text = std::fs::read_to_string(file).with_context(cannot_read)?;
        // Only for its error, which can name the line. That of a flattened field cannot.
        toml::from_str::<Tuning>(&text).with_context(cannot_read)?;
        let mut settings: Self = toml::from_str(&text).with_context(cannot_read)?;
        let folder = file.parent().unwrap_or(Path::new(""));
        settings.data_dir.get_or_insert_with(|| DEFAULT_DIR.into());
        let paths = [
            &mut settings.data_dir,
            &mut settings.mark_dir,
            &mut settings.tls_dir,
            &mut settings.pid_file,
            &mut settings.log_file,
        ];
        paths.into_iter().flatten().for_each(|path| *path = folder.join(&path));
        Ok(settings)
    }

    /// These settings, and `fallback`'s where these say nothing.
    pub fn or(self, fallback: Self) -> Self {
        Self {
            id: self.id.or(fallback.id),
            data_dir: self.data_dir.or(fallback.data_dir),
            listen: self.listen.or(fallback.listen),
            base_port: self.base_port.or(fallback.base_port),
            advertise: self.advertise.or(fallback.advertise),
            join: if self.join.is_empty() { fallback.join } else { self.join },
            cluster: self.cluster.or(fallback.cluster),
            peers_file: None,
            zone: self.zone.or(fallback.zone),
            mark_dir: self.mark_dir.or(fallback.mark_dir),
            tls_dir: self.tls_dir.or(fallback.tls_dir),
            insecure: self.insecure || fallback.insecure,
            pid_file: self.pid_file.or(fallback.pid_file),
            log_file: self.log_file.or(fallback.log_file),
            tuning: self.tuning.or(fallback.tuning),
        }
    }

    /// Where the node's state is kept.
    pub fn data_dir(&self) -> &Path {
        self.data_dir.as_deref().unwrap_or(Path::new(DEFAULT_DIR))
    }

    /// Where the node listens.
    pub fn ports(&self) -> Result<Ports> {
        let ip = self.listen.unwrap_or(Ipv4Addr::LOCALHOST.into());
        Ports::new(ip, self.base_port.unwrap_or(DEFAULT_BASE_PORT).into())
    }

    /// How the node lets others in. It fails if that would be anyone at all, unless told so.
    pub fn security(&self) -> Result<Security> {
        let ip = self.ports()?.ip;
        ensure!(
            ip.to_canonical().is_loopback() || self.tls_dir.is_some() || self.insecure,
            "a node that listens on {ip} needs passwords and TLS. Run `trefoil certs create HOST...`, \
             and give it --tls-dir certs/hosts/HOST; or give it --insecure, to let in whoever can reach it"
        );
        let (usual, tuning) = (Limits::default(), &self.tuning);
        let fitting = crate::memory::budget(tuning)?.total() / BUDGET_FOR_A_CONNECTION;
        let connections = usual.connections.min(fitting as usize);
        let limits = Limits {
            connections: tuning.max_connections.map_or(connections, NonZeroUsize::get),
            login_time: tuning.login_timeout.map_or(usual.login_time, |span| span.0),
            ..usual
        };
        ensure!(!limits.login_time.is_zero(), "--login-timeout must be longer than nothing");
        let tls = self.tls_dir.as_deref().map(Tls::open).transpose()?;
        Ok(Security { insecure: self.insecure && tls.is_none(), tls, limits })
    }

    /// What the node itself needs to know, checked.
    pub fn config(&self) -> Result<Config> {
        let ports = self.ports()?;
        let host = match &self.advertise {
            Some(host) => host.clone(),
            None if ports.ip.is_unspecified() => bail!(
                "a node that listens on {} needs --advertise, the name by which others reach it",
                ports.ip
            ),
            None => ports.ip.to_string(),
        };
        let host = if host.parse::<Ipv6Addr>().is_ok() { format!("[{host}]") } else { host };
        ensure!(!has_port(&host), "--advertise takes a host name without a port, not {host}");
        let advertised = |service| format!("{host}:{}", ports.of(service).port());

        let zone = self.zone.clone().filter(|zone| !zone.is_empty());
        zone.as_deref().map_or(Ok(()), trefoil_catalog::check_zone)?;

        let join: Vec<_> = self.join.iter().filter(|peer| !peer.is_empty()).cloned().collect();
        if let Some(peer) = join.iter().find(|peer| !has_port(peer)) {
            bail!("--join takes host:port, where the port is a node's base port + 3, not {peer}");
        }
        let tuning = &self.tuning;
        ensure!(tuning.buffer != Some(Size(0)), "--buffer must be larger than nothing");
        Ok(Config {
            id: self.id.map(|id| NodeId(id.get())),
            data_dir: self.data_dir().to_owned(),
            advertise: Addresses {
                postgres: advertised(Service::Postgres),
                http: advertised(Service::Http),
                flight: advertised(Service::Flight),
                peer: advertised(Service::Peer),
            },
            join,
            cluster: self.cluster.as_deref().map(str::parse).transpose().context("--cluster")?,
            block_rows: tuning.block_rows.map(|rows| rows.get().into()),
            buffer_bytes: tuning.buffer.map(|size| size.0.try_into()).transpose()?,
            query_memory_bytes: tuning.query_memory.map(|size| size.0.try_into()).transpose()?,
            slow_query: tuning.slow_query.map(|span| span.0),
            tolerated_wait: tuning.tolerated_wait.map(|span| span.0),
            threads: tuning.threads.map(NonZeroUsize::get),
            log_tail_bytes: tuning.log_tail.map(|size| size.0),
            log_limit_bytes: tuning.log_limit.map(|size| size.0),
            wal_bytes: tuning.wal_size.map(|size| size.0),
            seal_after: tuning.seal_after.map(|span| span.0),
            zone,
            grace: tuning.grace.map(|span| span.0),
            copy_rate: tuning.copy_rate.map(|size| size.0),
            scrub_interval: tuning.scrub_interval.map(|span| span.0),
            stamp_group: tuning.stamp_group.map(NonZeroUsize::get),
            max_replicas: tuning.max_replicas.map(u64::from),
            keep_free: tuning.keep_free.map(|size| size.0),
            mark_dir: self.mark_dir.clone(),
            tls: None,
        })
    }
}

fn has_port(address: &str) -> bool {
    address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
}

/// A length of time, written as `90s` or `5m`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Span(pub Duration);

impl FromStr for Span {
    type Err = humantime::DurationError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        humantime::parse_duration(text).map(Self)
    }
}

impl TryFrom<String> for Span {
    type Error = humantime::DurationError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Span> for String {
    fn from(span: Span) -> Self {
        humantime::format_duration(span.0).to_string()
    }
}

/// What a node listens for, in the order of its ports.
#[derive(Clone, Copy, Debug)]
pub enum Service {
    Postgres,
    Http,
    Flight,
    Peer,
}

impl Service {
    /// All of them, in the order of their ports.
    pub const ALL: [Self; 4] = [Self::Postgres, Self::Http, Self::Flight, Self::Peer];

    /// Its name, for people.
    pub fn name(self) -> &'static str {
        match self {
            Self::Postgres => "PostgreSQL",
            Self::Http => "HTTP",
            Self::Flight => "Flight SQL",
            Self::Peer => "peers",
        }
    }
}

/// A node's four consecutive ports.
#[derive(Clone, Copy, Debug)]
pub struct Ports {
    ip: IpAddr,
    base: u16,
}

impl Ports {
    /// The ports from `base` on, if there is room for all of them.
    pub fn new(ip: IpAddr, base: usize) -> Result<Self> {
        let last = base + Service::ALL.len() - 1;
        ensure!(base > 0 && last <= u16::MAX.into(), "ports {base} to {last} do not all exist");
        Ok(Self { ip, base: base as u16 })
    }

    /// Where the node listens for `service`.
    pub fn of(self, service: Service) -> SocketAddr {
        SocketAddr::new(self.ip, self.base + service as u16)
    }

    /// The URL by which a client on this host reaches the node.
    pub fn url(self) -> String {
        format!("postgres://trefoil@{}/trefoil", self.of(Service::Postgres))
    }
}

/// A number of bytes, written as `512MiB`, `4GB` or `1048576`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "String")]
pub struct Size(pub u64);

impl Size {
    const UNITS: [(&str, u64); 9] = [
        ("TiB", 1 << 40),
        ("TB", 1_000_000_000_000),
        ("GiB", 1 << 30),
        ("GB", 1_000_000_000),
        ("MiB", 1 << 20),
        ("MB", 1_000_000),
        ("KiB", 1 << 10),
        ("kB", 1_000),
        ("B", 1),
    ];
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let digits = text.find(|c: char| !c.is_ascii_digit()).unwrap_or(text.len());
        let (number, unit) = text.split_at(digits);
        let unit = if unit.is_empty() { "B" } else { unit.trim() };
        let unit = Self::UNITS.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit));
        unit.and_then(|&(_, scale)| number.parse::<u64>().ok()?.checked_mul(scale))
            .map(Self)
            .ok_or_else(|| format!("{text} is not a size such as 512MiB or 4GiB"))
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let whole = Self::UNITS.into_iter().find(|&(_, scale)| self.0.is_multiple_of(scale));
        let (unit, scale) = whole.expect("the last unit is one byte");
        write!(f, "{}{unit}", self.0 / scale)
    }
}

impl TryFrom<toml::Value> for Size {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse)
    }
}

impl From<Size> for String {
    fn from(size: Size) -> Self {
        size.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settings(text: &str) -> Settings {
        toml::from_str(text).unwrap()
    }

    #[test]
    fn sizes_are_read_in_any_unit_and_written_in_the_largest_whole_one() {
        for (text, written) in [("1024", "1KiB"), ("4 gib", "4GiB"), ("1500MB", "1500MB")] {
            assert_eq!(text.parse::<Size>().unwrap().to_string(), written);
        }
        for text in ["", "MiB", "-1", "1.5GiB", "4 cows", "99999999999TiB"] {
            assert!(text.parse::<Size>().is_err(), "{text}");
        }
        assert_eq!(settings("log_tail = 2048"), settings("log_tail = '2KiB'"));
    }

    #[test]
    fn a_misspelt_setting_is_an_error() {
        assert!(toml::from_str::<Settings>("thread = 4").is_err());
    }

    #[test]
    fn flags_override_only_what_they_name() {
        let merged = settings("threads = 2").or(settings("threads = 8\njoin = ['a:1']"));
        assert_eq!(merged, settings("threads = 2\njoin = ['a:1']"));
    }

    #[test]
    fn a_node_advertises_its_listen_address_unless_that_is_every_address() {
        let peer = |text| settings(text).config().map(|config| config.advertise.peer).ok();
        assert_eq!(peer("base_port = 100").unwrap(), "127.0.0.1:103");
        assert_eq!(peer("base_port = 100\nlisten = '::1'").unwrap(), "[::1]:103");
        assert_eq!(peer("base_port = 9\nlisten = '0.0.0.0'\nadvertise = 'db'").unwrap(), "db:12");
        for wrong in
            ["listen = '0.0.0.0'", "advertise = 'a:1'", "base_port = 65533", "join = ['a']"]
        {
            assert_eq!(peer(wrong), None, "{wrong}");
        }
    }
}
