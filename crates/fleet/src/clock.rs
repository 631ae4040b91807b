//! The driver's one clock: it reads as the time of day, and never steps.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use chrono::{DateTime, SecondsFormat, Utc};

/// Microseconds: since 1970, or between two times.
pub type Micros = i64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

static ORIGIN: LazyLock<(Instant, Micros)> =
    LazyLock::new(|| (Instant::now(), Utc::now().timestamp_micros()));

/// The checker orders writes and panels by these readings, so they must be monotonic.
pub fn now() -> Micros {
    ORIGIN.1 + micros(ORIGIN.0.elapsed())
}

/// How long it is until then; nothing, if that is past.
pub fn until(time: Micros) -> Duration {
    Duration::from_micros(u64::try_from(time - now()).unwrap_or(0))
}

/// Saturates far enough below the limit that a few results can be added.
pub fn micros(duration: Duration) -> Micros {
    duration.as_micros().min(1 << 58) as Micros
}

pub fn seconds(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}

/// ISO 8601 in UTC, with as many decimals as it takes.
pub fn iso(time: Micros) -> String {
    DateTime::from_timestamp_micros(time)
        .map_or_else(|| time.to_string(), |time| time.to_rfc3339_opts(SecondsFormat::AutoSi, true))
}

/// Reads a `timestamptz` as PostgreSQL writes it.
pub fn parse(text: &str) -> Option<Micros> {
    let time = DateTime::parse_from_str(text, "%Y-%m-%d %H:%M:%S%.f%#z").ok()?;
    Some(time.timestamp_micros())
}
