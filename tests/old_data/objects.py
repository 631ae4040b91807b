"""Every kind of object that format 15 has, the statements that make them, and what they must then answer.

The archive of format 15 was made from it, so it must not change.
"""

import psycopg
import pytest

from harness import wait_until

_HOURS = """SELECT timestamptz '{day} 00:00Z' + m * interval '1 minute', t, m FROM generate_series(0, 179) a(m),
    unnest(ARRAY['T1', 'T2']) b(t)"""

STATEMENTS = [
    "CREATE SCHEMA {s}",
    """CREATE TABLE {s}.kinds (
        name varchar(8) PRIMARY KEY, rated integer NOT NULL DEFAULT 2000, built date, price numeric(6, 2),
        exact numeric, at timestamp(0), shift time, photo bytea, wait interval, parts integer[], doomed text)""",
    """INSERT INTO {s}.kinds VALUES ('Ø1', 1500, '2020-02-29', 12.345, 1e-30, '2020-01-01 10:00', '06:30',
        '\\x00ff', '1 mon 2 days', ARRAY[1, NULL], 'x')""",
    "ALTER TABLE {s}.kinds DROP COLUMN doomed",
    "ALTER TABLE {s}.kinds RENAME built TO raised",
    "ALTER TABLE {s}.kinds ADD COLUMN doomed boolean",
    "ALTER TABLE {s}.kinds ALTER rated SET DEFAULT 3000",
    "INSERT INTO {s}.kinds (name, doomed) VALUES ('two', true), ('three', false)",
    "UPDATE {s}.kinds SET rated = rated + 1 WHERE doomed",
    "DELETE FROM {s}.kinds WHERE NOT doomed",
    "COMMENT ON TABLE {s}.kinds IS 'of a table'",
    "COMMENT ON COLUMN {s}.kinds.rated IS 'of a column'",
    "CREATE TABLE {s}_keyless (note text)",
    "INSERT INTO {s}_keyless VALUES ('gone')",
    "TRUNCATE {s}_keyless",
    "INSERT INTO {s}_keyless VALUES ('same'), ('same'), (NULL)",
    "ALTER TABLE {s}_keyless SET SCHEMA {s}",
    "ALTER TABLE {s}.{s}_keyless RENAME TO keyless",
    "CREATE VIEW {s}.strong AS SELECT name, rated FROM {s}.kinds WHERE rated > 2000",
    "CREATE VIEW {s}.names AS SELECT upper(name) AS name FROM {s}.strong",
    "DROP VIEW {s}.names",
    "RESTORE TABLE {s}.names",
    "CREATE MATERIALIZED VIEW {s}.total AS SELECT sum(rated) FROM {s}.kinds WITH NO DATA",
    "REFRESH MATERIALIZED VIEW {s}.total",
    "CREATE TABLE {s}.swapped WITH (trash_retention = '100 years') AS SELECT 1 AS generation",
    """BEGIN; CREATE TABLE {s}.next AS SELECT 2 AS generation; DROP TABLE {s}.swapped;
        ALTER TABLE {s}.next RENAME TO swapped; COMMIT""",
    """CREATE TABLE {s}.power (time timestamptz, turbine text, kw float8, PRIMARY KEY (time, turbine))
        WITH (time_window = '30 days', trash_retention = '100 years')""",
    """CREATE MATERIALIZED VIEW {s}.hourly WITH (timescaledb.continuous) AS
        SELECT time_bucket('1 hour', time) AS hour, turbine, count(*) AS n, sum(kw) AS kw FROM {s}.power GROUP BY 1, 2""",
    *(f"INSERT INTO {{s}}.power {_HOURS.format(day=day)}" for day in ["1971-01-01", "1971-06-03", "2026-03-01"]),
    "CALL refresh_continuous_aggregate('{s}.hourly', NULL, NULL)",
    "ALTER TABLE {s}.power SET (retention = '50 years')",
    "INSERT INTO {s}.power VALUES ('2026-03-01 00:00:30Z', 'T1', 1000)",
    "CREATE USER {s}_maker PASSWORD 'maker-secret'",
    "GRANT SELECT ON {s}.power, {s}.hourly, {s}.strong TO {s}_maker",
    "CREATE POLICY own ON {s}.power FOR SELECT TO {s}_maker USING (turbine = 'T2')",
    "ALTER TABLE {s}.power ENABLE ROW LEVEL SECURITY",
]

ANSWERS = {
    """SELECT concat_ws('|', name, rated, raised, price, exact = 1e-30, at, shift, photo, wait, parts, doomed)
        FROM {s}.kinds ORDER BY rated""": [
        ("Ø1|1500|2020-02-29|12.35|t|2020-01-01 10:00:00|06:30:00|\\x00ff|1 mon 2 days|{1,NULL}",),
        ("two|3001|t",),
    ],
    "SELECT obj_description('{s}.kinds'::regclass, 'pg_class'), col_description('{s}.kinds'::regclass, 2)": [
        ("of a table", "of a column")
    ],
    "SELECT note FROM {s}.keyless ORDER BY 1": [("same",), ("same",), (None,)],
    "TABLE {s}.names": [("TWO",)],
    "TABLE {s}.total": [(4501,)],
    "TABLE {s}.swapped": [(2,)],
    "SELECT count(*), sum(kw) FROM {s}.power": [(361, 33220)],
    "SELECT count(*), sum(n), sum(kw) FROM {s}.hourly": [(18, 1081, 97660)],
}

MAKERS_ANSWERS = {
    "SELECT turbine, count(*) FROM {s}.power GROUP BY 1": [("T2", 180)],
    "SELECT turbine, sum(n) FROM {s}.hourly GROUP BY 1": [("T2", 540)],
    "TABLE {s}.strong": [("two", 3001)],
}


def create(nodes, schema):
    """Sends the statements through these nodes in turn, and waits until the two old windows have expired."""
    for number, statement in enumerate(STATEMENTS):
        nodes[number % len(nodes)].sql(statement.format(s=schema))
    wait_until(lambda: nodes[0].value(f"SELECT count(*) FROM {schema}.power") == 361, "old windows have expired")


def assert_whole(node, schema):
    for query, rows in ANSWERS.items():
        assert (found := node.sql(query.format(s=schema))) == rows, (query, found)
    with node.connect(user=f"{schema}_maker", password="maker-secret") as maker:
        for query, rows in MAKERS_ANSWERS.items():
            assert (found := maker.execute(query.format(s=schema)).fetchall()) == rows, (query, found)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            maker.execute(f"TABLE {schema}.kinds")


def assert_can_change(node, schema):
    """Defaults, lengths and views still apply, and the aggregate follows its table but for its final buckets."""
    node.sql(f"INSERT INTO {schema}.kinds (name, price) VALUES ('new', 1.005)")
    assert node.sql(f"SELECT rated, price::text FROM {schema}.kinds WHERE name = 'new'") == [(3000, "1.01")]
    node.sql(f"REFRESH MATERIALIZED VIEW {schema}.total")
    assert node.value(f"TABLE {schema}.total") == 7501
    node.sql(f"INSERT INTO {schema}.power VALUES ('2026-03-01 01:00:30Z', 'T1', 40)")
    with pytest.raises(psycopg.errors.DatetimeFieldOverflow):
        node.sql(f"INSERT INTO {schema}.power VALUES ('1971-01-01 01:00:30Z', 'T1', 40)")
    node.sql(f"CALL refresh_continuous_aggregate('{schema}.hourly', NULL, NULL)")
    assert node.sql(f"SELECT sum(n), sum(kw) FROM {schema}.hourly") == [(1082, 97700)]


def assert_trash_comes_back(node, schema):
    node.sql(f"RESTORE TABLE {schema}.swapped AS {schema}.earlier")
    assert node.value(f"TABLE {schema}.earlier") == 1
    node.sql(f"ALTER TABLE {schema}.power RESET (retention)")
    node.sql(f"RESTORE WINDOWS OF {schema}.power AS {schema}.expired")
    node.sql(f"ALTER MATERIALIZED VIEW {schema}.hourly COMPUTE FROM '1971-01-01'")
    node.sql(f"INSERT INTO {schema}.power TABLE {schema}.expired")
    node.sql(f"DELETE FROM {schema}.power WHERE time < '1971-01-01 00:10Z'")
    raw = node.sql(f"SELECT count(*), sum(kw) FROM {schema}.power WHERE time < '2000-01-01'")
    assert raw == [(700, 64350)]
    assert node.sql(f"SELECT sum(n), sum(kw) FROM {schema}.hourly WHERE hour < '2000-01-01'") == raw
