"""A view, a default or an aggregate goes on meaning what it meant to the connection that defined it."""

import pytest

from harness.steps import identities
from harness.steps.identities import rows
from harness.steps.users import refused

db = identities.db

ELSEWHERE = "SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'ISO, DMY'"


@pytest.mark.parametrize(
    ("type", "default"),
    [
        ("timestamptz", "CAST('2026-01-01' AS timestamptz)"),
        ("timestamptz", "('03/04/2026')"),
        ("timestamptz", "timestamptz '2026-01-01' + interval '1 hour'"),
        ("timestamptz", "greatest(now(), '03/04/2226')"),
        ("timestamptz", "'now'"),
        ("timestamptz[]", "'{2026-01-01}'"),
        ("date[]", "ARRAY['03/04/2026']::date[]"),
        ("float8", "extract(epoch FROM timestamptz '2026-01-01')"),
        ("text", "'03/04/2026'"),
    ],
)
def test_a_default_is_the_same_for_every_writer(db, type, default):
    db.execute(f"CREATE TABLE t (k int, a {type} DEFAULT {default}, b {type}); ALTER TABLE t ALTER b SET DEFAULT {default}")
    db.execute("INSERT INTO t VALUES (1)")
    db.execute(f"{ELSEWHERE}; INSERT INTO t VALUES (1)")
    assert rows(db, "SELECT count(a) FROM t GROUP BY a::text, b::text") == [(2,)]


def test_a_views_literal_now_is_when_it_was_made(db):
    [(before,)] = rows(db, "SELECT now()")
    db.execute("CREATE VIEW v AS SELECT 'now'::timestamptz AS made, 'today' AS label")
    [(after,)] = rows(db, "SELECT now()")
    [(made, label)] = rows(db, "TABLE v")
    assert before <= made <= after and label == "today"
    db.execute("""CREATE VIEW w AS SELECT 'today' AS label
        WHERE 'today' BETWEEN date '2000-01-01' AND date '3000-01-01' AND now() >= 'today'""")
    assert rows(db, "TABLE w") == [("today",)]


def test_a_view_does_not_take_one_catalog_table_for_another(db):
    db.execute(f"SET search_path = {db.first}, system")
    with refused("0A000"):
        db.execute("CREATE VIEW v AS SELECT count(*) FROM tables")
    db.execute("CREATE VIEW v AS SELECT count(*) FROM nodes")
    assert rows(db, "TABLE v") == rows(db, "SELECT count(*) FROM nodes")


def test_an_aggregate_reads_dates_as_its_author_did(db):
    db.execute(f"{ELSEWHERE}; CREATE TABLE t (time timestamptz PRIMARY KEY, due text, received timestamptz)")
    db.execute("INSERT INTO t VALUES ('2026-01-01', '03/04/2026')")
    db.execute("""CREATE MATERIALIZED VIEW m WITH (timescaledb.continuous)
        AS SELECT time_bucket('1 hour', time), min(due::date) AS due FROM t GROUP BY 1 WITH NO DATA""")
    for step in ["SET DateStyle = 'MDY'", "CALL refresh_continuous_aggregate('m', NULL, NULL)"]:
        db.execute(step)
        assert rows(db, "SELECT due::text FROM m") == [("2026-04-03",)]


@pytest.mark.parametrize(
    ("query", "uses"),
    [
        ("SELECT a.note FROM a JOIN b USING (k)", False),
        ("SELECT a.* FROM a JOIN b USING (k)", False),
        ("SELECT k AS note FROM b ORDER BY note", False),
        ("SELECT x FROM b c (x, y)", False),
        ("SELECT y FROM b c (x, y)", True),
        ("SELECT a.k FROM a JOIN b USING (note)", True),
        ("SELECT k FROM a NATURAL JOIN b", True),
        ("SELECT k FROM (TABLE b) c", True),
        ("WITH c AS (SELECT b.* FROM b) SELECT k FROM c", True),
        ("SELECT k FROM b WHERE b IS NOT NULL", True),
        ("SELECT k FROM b WHERE EXISTS (SELECT FROM a WHERE a.note = b.note)", True),
        ("SELECT k FROM b ORDER BY note", True),
        ("SELECT count(*) FROM b GROUP BY note", True),
        ("SELECT rank() OVER w FROM b WINDOW w AS (ORDER BY note)", True),
        ("SELECT DISTINCT ON (note) k FROM b", True),
    ],
)
def test_a_dropped_column_takes_just_the_views_that_use_it(db, query, uses):
    db.execute(f"CREATE TABLE a AS SELECT 1 AS k, 'x' AS note; CREATE TABLE b AS TABLE a; CREATE VIEW v AS {query}")
    before = rows(db, "TABLE v")
    if uses:
        with refused("2BP01"):
            db.execute("ALTER TABLE b DROP note")
    else:
        db.execute("ALTER TABLE b DROP note CASCADE")
    assert rows(db, "TABLE v") == before


def test_a_view_and_an_insert_see_the_settings(db):
    query = "SELECT setting FROM pg_settings WHERE name = 'TimeZone'"
    db.execute(f"CREATE VIEW v AS {query}; CREATE TABLE t (setting text)")
    db.execute(f"{ELSEWHERE}; INSERT INTO t {query}")
    assert rows(db, "TABLE v") == rows(db, "TABLE t") == [("Asia/Tokyo",)]
