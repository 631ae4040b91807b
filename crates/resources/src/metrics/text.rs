//! The metrics as Prometheus reads them.

use std::sync::LazyLock;

use parking_lot::Mutex;
use prometheus_client::encoding::text::encode_registry;
use prometheus_client::registry::Registry;

use super::{CACHE_BYTES, CACHE_CAPACITY, CACHE_HITS, CACHE_MISSES, register_all};
use crate::cache_reports;

/// Held while the metrics are brought up to date and written, so that no reader sees another's half-done work.
static REGISTRY: LazyLock<Mutex<Registry>> = LazyLock::new(|| {
    let mut registry = Registry::with_prefix("trefoil");
    register_all(&mut registry);
    Mutex::new(registry)
});

/// All metrics, in Prometheus's text format 0.0.4. `refresh` first sets those that describe a present state.
pub fn render(refresh: impl FnOnce()) -> String {
    let registry = REGISTRY.lock();
    refresh();
    refresh_caches();
    let mut text = String::new();
    encode_registry(&mut text, &registry).expect("a string takes any text");
    with_counters_named_in_full(&text)
}

fn refresh_caches() {
    [&CACHE_HITS, &CACHE_MISSES].iter().for_each(|family| family.clear());
    [&CACHE_BYTES, &CACHE_CAPACITY].iter().for_each(|family| family.clear());
    for cache in cache_reports() {
        CACHE_HITS.with([cache.name]).inc_by(cache.hits);
        CACHE_MISSES.with([cache.name]).inc_by(cache.misses);
        CACHE_BYTES.with([cache.name]).inc_by(cache.bytes as f64);
        CACHE_CAPACITY.with([cache.name]).inc_by(cache.capacity as f64);
    }
}

/// The library writes OpenMetrics, in which a counter's `HELP` and `TYPE` lines leave out the `_total`. The
/// older format, which every scraper reads and `promtool` checks, differs only in that.
fn with_counters_named_in_full(text: &str) -> String {
    let mut written = String::with_capacity(text.len() + text.len() / 16);
    let mut lines = text.lines().peekable();
    while let Some(line) = lines.next() {
        let counter =
            lines.peek().and_then(|it| it.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
        match counter {
            Some(name) => {
                written += &line.replacen(name, &format!("{name}_total"), 1);
                written += &format!("\n# TYPE {name}_total counter");
                lines.next();
            }
            None => written += line,
        }
        written.push('\n');
    }
    written
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metrics::FSYNC;

    #[test]
    fn counters_are_there_before_they_count_and_labels_are_escaped() {
        let text = render(|| FSYNC.with(["a \"b\"\n"]).observe(0.003));
        assert!(text.contains("# TYPE trefoil_hedges_total counter\ntrefoil_hedges_total 0\n"));
        assert!(text.contains("# HELP trefoil_hedges_total "));
        assert!(text.contains(r#"trefoil_fsync_seconds_count{file="a \"b\"\n"} 1"#), "{text}");
    }
}
