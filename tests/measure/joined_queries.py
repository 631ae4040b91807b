"""The tables and queries of `measure.joins`. Each text is one that both Trefoil and DuckDB understand."""

from typing import NamedTuple

TABLES = {
    "assets": "turbine text PRIMARY KEY, site text, owner text, market text, rated float8, hottest float8",
    "services": "turbine text, firm text, PRIMARY KEY (turbine, firm)",
    "modes": "code integer PRIMARY KEY, label text, is_available boolean",
    "curve": "wind integer PRIMARY KEY, expected float8",
    "events": "id bigint PRIMARY KEY, turbine text, started timestamptz, ended timestamptz, kind text, code integer, notes integer",
    "forecasts": "at_time timestamptz, site text, forecast float8, PRIMARY KEY (at_time, site)",
    "prices": "at_time timestamptz, market text, price float8, PRIMARY KEY (at_time, market)",
}


class Query(NamedTuple):
    name: str
    sql: str
    #: A form that is written by hand for DuckDB, mostly over its rollup.
    tuned: str | None = None


TEN, QUARTER = (f"time_bucket(interval '{it} minutes', r.time)" for it in (10, 15))
MINUTE = "date_trunc('minute', r.time)"
ASSETS = "JOIN assets a ON a.turbine = r.turbine"
FORECASTS = f"JOIN forecasts f ON f.site = r.site AND f.at_time = {TEN}"
PRICES = f"{ASSETS} JOIN prices p ON p.market = a.market AND p.at_time = {QUARTER}"
DURING = "e.turbine = r.turbine AND r.time >= e.started AND r.time < e.ended"
RECENT = "e.started < {end} AND e.ended > {start}"
POWER, WIND, HEAT, MODE = (f"WHERE r.{{{it}}} AND r.{{last}}" for it in ("power", "speed", "temp", "mode"))
ON_ROLLUP = {
    "readings r": "minutes r",
    "count(r.time)": "sum(n)",
    "avg(r.value)": "sum(total) / sum(n)",
    "max(r.value)": "max(most)",
    "min(r.value)": "min(least)",
    "sum(r.value)": "sum(total)",
    "count(*)": "sum(n)",
    "sum(r.value * p.price)": "sum(total * p.price)",
    "avg(r.value / a.rated)": "sum(total / a.rated) / sum(n)",
    "max(r.value / a.rated)": "max(most / a.rated)",
    "avg(r.value - f.forecast)": "sum(total - n * f.forecast) / sum(n)",
    "avg(100 * r.value / a.rated)": "sum(100 * total / a.rated) / sum(n)",
}


def rolled_up(name: str, sql: str) -> Query:
    tuned = sql
    for plain, quick in ON_ROLLUP.items():
        tuned = tuned.replace(plain, quick)
    return Query(name, sql, tuned)


def within_window(name: str, sql: str) -> Query:
    """DuckDB is told which events can matter."""
    return Query(name, sql, sql.replace(DURING, f"{DURING} AND {RECENT}"))


QUERIES = [
    rolled_up("by_owner", f"SELECT a.owner, avg(r.value), max(r.value) FROM readings r {ASSETS} {POWER} GROUP BY 1 ORDER BY 1"),
    rolled_up(
        "by_firm",
        f"SELECT s.firm, avg(r.value), count(*) FROM readings r JOIN services s ON s.turbine = r.turbine {POWER} GROUP BY 1 ORDER BY 1",
    ),
    rolled_up(
        "against_forecast",
        f"SELECT f.at_time, avg(r.value), avg(f.forecast) FROM readings r {FORECASTS} {POWER} GROUP BY 1 ORDER BY 1",
    ),
    rolled_up(
        "site_forecast",
        f"SELECT {MINUTE}, avg(r.value), max(f.forecast) FROM readings r LEFT {FORECASTS} {POWER} AND r.site = {{site}} GROUP BY 1 ORDER BY 1",
    ),
    rolled_up(
        "dear_hours",
        f"SELECT a.owner, sum(r.value), count(*) FROM readings r {PRICES} {POWER} AND p.price > 50 GROUP BY 1 ORDER BY 1",
    ),
    rolled_up(
        "every_asset",
        "SELECT a.turbine, count(r.time), max(r.value) FROM assets a LEFT JOIN readings r ON r.turbine = a.turbine AND r.{temp} AND r.{last} "
        "GROUP BY 1 ORDER BY 1",
    ),
    rolled_up("revenue", f"SELECT a.owner, sum(r.value * p.price) FROM readings r {PRICES} {POWER} GROUP BY 1 ORDER BY 1"),
    rolled_up(
        "forecast_bias", f"SELECT r.site, avg(r.value - f.forecast) FROM readings r {FORECASTS} {POWER} GROUP BY 1 ORDER BY 1"
    ),
    Query(
        "forecast_error",
        f"SELECT f.at_time, avg(abs(r.value - f.forecast)) FROM readings r {FORECASTS} {POWER} GROUP BY 1 ORDER BY 1",
    ),
    rolled_up("capacity_factor", f"SELECT r.site, avg(r.value / a.rated) FROM readings r {ASSETS} {POWER} GROUP BY 1 ORDER BY 1"),
    rolled_up(
        "capacity_chart", f"SELECT {MINUTE}, avg(100 * r.value / a.rated) FROM readings r {ASSETS} {POWER} GROUP BY 1 ORDER BY 1"
    ),
    rolled_up(
        "peak_load",
        f"SELECT r.turbine, max(r.value / a.rated) FROM readings r {ASSETS} {POWER} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    ),
    Query(
        "too_hot",
        f"SELECT r.turbine, count(*), max(r.value) FROM readings r {ASSETS} {HEAT} AND r.value > a.hottest GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "at_full_load",
        f"SELECT a.owner, count(*) FILTER (WHERE r.value > 0.9 * a.rated), count(*) FROM readings r {ASSETS} {POWER} GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "time_in_modes",
        f"SELECT m.label, count(*) FROM readings r JOIN modes m ON m.code = r.value::int {MODE} GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "expected_power",
        f"SELECT r.site, avg(c.expected) FROM readings r JOIN curve c ON c.wind = floor(r.value) {WIND} GROUP BY 1 ORDER BY 1",
    ),
    within_window(
        "during_faults",
        f"SELECT e.code, count(*), avg(r.value) FROM readings r JOIN events e ON {DURING} {POWER} AND e.kind = 'fault' GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "before_each_event",
        "SELECT e.id, max(r.value), avg(r.value) FROM events e JOIN readings r ON r.turbine = e.turbine "
        "AND r.time BETWEEN e.started - interval '2 minutes' AND e.started WHERE r.{temp} AND e.kind = 'service' "
        "AND e.started >= {start} AND e.started < {end} GROUP BY 1 ORDER BY 1",
    ),
    within_window(
        "without_downtime",
        f"SELECT r.site, avg(r.value) FROM readings r {POWER} AND NOT EXISTS (SELECT 1 FROM events e WHERE {DURING}) GROUP BY 1 ORDER BY 1",
    ),
    within_window(
        "rows_of_events",
        f"SELECT e.id, r.time, r.value FROM readings r JOIN events e ON {DURING} {HEAT} AND e.code = 7 ORDER BY 1, 2",
    ),
    Query(
        "open_events",
        "SELECT a.owner, e.kind, count(*) FROM events e JOIN assets a ON a.turbine = e.turbine "
        "WHERE e.started >= {start} AND e.started < {end} GROUP BY 1, 2 ORDER BY 1, 2",
    ),
    Query(
        "hottest_moment",
        f"SELECT DISTINCT ON (r.turbine) r.turbine, r.time, r.value FROM readings r {HEAT} ORDER BY r.turbine, r.value DESC, r.time",
        f"SELECT turbine, arg_max(time, value), max(value) FROM readings r {HEAT} GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "peak_by_number",
        "SELECT turbine, time, value FROM (SELECT r.turbine, r.time, r.value, row_number() OVER (PARTITION BY r.turbine "
        f"ORDER BY r.value DESC, r.time) AS n FROM readings r {POWER}) x WHERE n = 1 ORDER BY 1",
        f"SELECT turbine, arg_max(time, value), max(value) FROM readings r {POWER} GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "small_groups",
        "SELECT floor(w), avg(p), count(*) FROM (SELECT r.turbine, r.time, max(r.value) FILTER (WHERE r.{speed}) AS w, "
        "max(r.value) FILTER (WHERE r.{power}) AS p FROM readings r WHERE (r.{speed} OR r.{power}) AND r.{last} GROUP BY 1, 2) x "
        "WHERE w IS NOT NULL GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "ramps",
        "SELECT turbine, max(abs(value - before)) FROM (SELECT r.turbine, r.value, lag(r.value) OVER (PARTITION BY r.turbine "
        f"ORDER BY r.time) AS before FROM readings r {POWER}) x GROUP BY 1 ORDER BY 1",
    ),
]

#: These mix the kinds above.
ASIDE = [
    rolled_up(
        "cheap_power",
        f"SELECT p.at_time, CASE WHEN p.price < 20 THEN 'low' ELSE 'usual' END, sum(r.value), min(r.value), count(DISTINCT r.turbine) "
        f"FROM readings r {PRICES} {POWER} GROUP BY 1, 2 ORDER BY 1, 2",
    ),
    Query(
        "spread_by_firm",
        f"SELECT s.firm, {TEN}, stddev(r.value), avg(r.value / a.rated) FROM services s JOIN assets a ON a.turbine = s.turbine "
        f"JOIN readings r ON r.turbine = a.turbine {POWER} GROUP BY 1, 2 ORDER BY 1, 2",
    ),
    Query(
        "margin",
        f"SELECT a.owner, min(a.hottest - r.value), sum(CASE WHEN r.value > a.hottest - 3 THEN 1 ELSE 0 END) FROM readings r {ASSETS} {HEAT} "
        "GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "lost_power",
        "SELECT e.kind, sum(a.rated - r.value) FROM events e JOIN assets a ON a.turbine = e.turbine JOIN readings r ON r.turbine = e.turbine "
        f"AND r.time BETWEEN e.started AND coalesce(e.ended, {{end}}) {POWER} AND e.started >= {{start}} GROUP BY 1 ORDER BY 1",
    ),
    within_window(
        "chart_by_state",
        f"SELECT {TEN}, coalesce(e.kind, 'running'), avg(r.value) FROM readings r LEFT JOIN events e ON {DURING} {POWER} "
        "AND r.site = {site} GROUP BY 1, 2 ORDER BY 1, 2",
    ),
    Query(
        "below_forecast",
        f"SELECT r.site, count(*) FROM readings r {FORECASTS} {POWER} AND r.value < 0.5 * f.forecast GROUP BY 1 ORDER BY 1",
    ),
]

#: These are of other shapes. None had been tried when it was written.
OTHERS = [
    Query(
        "time_between_faults",
        "SELECT a.owner, avg(gap), count(*) FROM (SELECT turbine, extract(epoch FROM started - lag(started) OVER (PARTITION BY turbine "
        "ORDER BY started, id))::float8 AS gap FROM events WHERE kind = 'fault' AND started < {end}) e JOIN assets a USING (turbine) GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "last_event_of_each",
        "SELECT DISTINCT ON (e.turbine) e.turbine, e.kind, e.started FROM events e JOIN assets a USING (turbine) "
        "WHERE a.site = {site} AND e.started < {end} ORDER BY e.turbine, e.started DESC, e.id",
    ),
    Query(
        "worst_codes",
        "SELECT code, count(*), count(DISTINCT turbine) FROM events WHERE started >= {start}::timestamp - interval '7 days' "
        "GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
    ),
    Query(
        "overlapping_events",
        "SELECT a.kind, b.kind, count(*) FROM events a JOIN events b ON a.turbine = b.turbine AND a.id < b.id AND b.started < a.ended "
        "WHERE a.started >= {start} AND b.started >= {start} GROUP BY 1, 2 ORDER BY 1, 2",
    ),
    Query(
        "silent_assets",
        "SELECT a.turbine FROM assets a WHERE NOT EXISTS (SELECT 1 FROM readings r WHERE r.turbine = a.turbine AND r.{power} AND r.{last} "
        "AND r.value > 1500) ORDER BY 1",
    ),
    Query(
        "hotter_than_site",
        "SELECT r.turbine, count(*) FROM readings r JOIN (SELECT r.site, avg(r.value) AS mean FROM readings r "
        f"{HEAT} GROUP BY 1) s ON s.site = r.site {HEAT} AND r.value > round(s.mean) + 2 GROUP BY 1 ORDER BY 1",
    ),
    rolled_up(
        "share_of_owner",
        "SELECT owner, turbine, total / sum(total) OVER (PARTITION BY owner) FROM (SELECT a.owner, r.turbine, sum(r.value) AS total "
        f"FROM readings r {ASSETS} {POWER} GROUP BY 1, 2) x ORDER BY 1, 2",
    ),
    Query(
        "load_histogram",
        f"SELECT floor(10 * r.value / a.rated), count(*) FROM readings r {ASSETS} {POWER} GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "median_by_owner",
        f"SELECT a.owner, percentile_cont(0.5) WITHIN GROUP (ORDER BY r.value / a.rated) FROM readings r {ASSETS} {POWER} GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "shortfall",
        f"SELECT p.market, sum(greatest(f.forecast - r.value, 0) * p.price) FROM readings r {PRICES} {FORECASTS} {POWER} GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "forecast_fit",
        f"SELECT r.site, corr(r.value, f.forecast), sqrt(avg((r.value - f.forecast) * (r.value - f.forecast))) FROM readings r {FORECASTS} "
        f"{POWER} GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "value_at_event",
        "SELECT e.id, (SELECT r.value FROM readings r WHERE r.turbine = e.turbine AND r.{speed} AND r.time <= e.started "
        "AND r.time > e.started - interval '1 minute' ORDER BY r.time DESC LIMIT 1) FROM events e "
        "WHERE e.kind = 'service' AND e.started >= {start} AND e.started < {end} ORDER BY 1",
    ),
    Query(
        "before_and_after",
        "SELECT e.code, avg(r.value) FILTER (WHERE r.time < e.started), avg(r.value) FILTER (WHERE r.time >= e.started) FROM events e "
        "JOIN readings r ON r.turbine = e.turbine AND r.time >= e.started - interval '1 minute' AND r.time < e.started + interval '1 minute' "
        f"{HEAT} AND e.started >= {{start}} GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "minutes_over_limit",
        f"SELECT a.owner, count(*) FROM (SELECT r.turbine, {MINUTE} AS m, avg(r.value) AS mean FROM readings r {HEAT} GROUP BY 1, 2) x "
        "JOIN assets a USING (turbine) WHERE mean > a.hottest - 5.003 GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "smoothed_peak",
        "SELECT turbine, max(smooth) FROM (SELECT r.turbine, avg(r.value) OVER (PARTITION BY r.turbine ORDER BY r.time "
        f"ROWS 29 PRECEDING) AS smooth FROM readings r {WIND}) x GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "gaps_in_data",
        "SELECT turbine, count(*) FROM (SELECT r.turbine, r.time - lag(r.time) OVER (PARTITION BY r.turbine ORDER BY r.time) AS gap "
        f"FROM readings r {POWER}) x WHERE gap >= interval '1.5 seconds' GROUP BY 1 ORDER BY 1",
    ),
    Query(
        "latest_with_limit",
        "SELECT a.owner, x.turbine, x.value - a.hottest FROM (SELECT DISTINCT ON (r.turbine) r.turbine, r.value FROM readings r "
        f"{HEAT} ORDER BY r.turbine, r.time DESC) x JOIN assets a USING (turbine) ORDER BY 3 DESC, 2 LIMIT 10",
    ),
    Query(
        "newest_too_hot",
        f"SELECT r.time, r.turbine, r.value FROM readings r {ASSETS} {HEAT} AND r.value > a.hottest ORDER BY 1 DESC, 2 LIMIT 20",
    ),
]
