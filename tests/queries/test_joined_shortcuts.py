"""Joins to small tables read little of a long history, and give the rows that the plain join gives."""

import re

import pytest

START = "timestamptz '2026-03-01Z'"
DURING = "readings r JOIN events e ON e.turbine = r.turbine AND r.time >= e.started AND r.time < e.ended"


@pytest.fixture(scope="module")
def db(shared_cluster):
    with shared_cluster.connect() as db:
        db.execute(f"""
            CREATE TABLE readings (time timestamptz, turbine text, value float8, PRIMARY KEY (time, turbine))
                WITH (shards = 1);
            CREATE TABLE events (id int PRIMARY KEY, turbine text, started timestamptz, ended timestamptz);
            CREATE TABLE prices (hour timestamptz PRIMARY KEY, price float8);
            CREATE TABLE assets (turbine text PRIMARY KEY, most float8);
            INSERT INTO readings SELECT {START} + i / 3 * interval '1 second', 't' || i % 3, i % 3 * 10 + i % 7 / 10.0
                + CASE WHEN i = 70000 THEN 5 ELSE 0 END FROM generate_series(0, 129599) i;
            INSERT INTO events SELECT id, turbine, {START} + since * interval '1 s', {START} + until * interval '1 s'
                FROM (VALUES (1, 't0', 30, 100), (2, 't0', 90, 200), (3, 't0', 250, 260), (4, 't1', 43000, 43100),
                    (5, 't2', 20000, 20003), (6, 't9', 0, 9000), (7, 't1', 500, NULL)) v (id, turbine, since, until);
            INSERT INTO prices SELECT {START} + i * interval '1 hour', i / 3.0 FROM generate_series(-20, 20) i;
            INSERT INTO assets VALUES ('t0', 1), ('t1', 11), ('t2', 21)""")
        db.execute("CHECKPOINT")
        yield db


def answer_and_plan(db, sql, shortcuts):
    db.execute(f"SET trefoil.tiles = off; SET trefoil.shortcuts = {shortcuts}")
    answers = [db.execute(sql).fetchall() for _ in range(2)]
    assert answers[0] == answers[1] != []
    return answers[0], "\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}"))


def blocks(plan):
    return sum(map(int, re.findall(r"blocks read: (\d+)", plan)))


def test_the_rows_of_a_few_events_are_read_in_excerpts(db):
    sql = f"SELECT e.id, r.time, r.value FROM {DURING} ORDER BY 1, 2"
    (rows, plan), (expected, plain) = (answer_and_plan(db, sql, it) for it in ("on", "off"))
    assert rows == expected and len(rows) == 70 + 110 + 10 + 100 + 3
    assert "in excerpts" in plan and blocks(plan) < blocks(plain), plan


@pytest.mark.parametrize(
    ("sql", "sign"),
    [
        (f"SELECT e.id, avg(r.value), count(*) FROM {DURING} GROUP BY 1 ORDER BY 1", "spans=[7]"),
        (f"SELECT e.id, avg(r.value) FROM {DURING.replace('JOIN', 'LEFT JOIN')} GROUP BY 1 ORDER BY 1", "spans=[7]"),
        ("SELECT avg(value), avg(price) FROM readings JOIN prices ON hour = date_trunc('hour', time)", "every 3600 s"),
        ("SELECT sum(value * price) FROM readings JOIN prices ON hour = date_trunc('hour', time)", "constants=["),
        ("SELECT count(*) FROM readings JOIN assets USING (turbine) WHERE value > most", "value > constant 0"),
        ("SELECT sum(most), avg(value) FROM readings JOIN assets USING (turbine)", "count(*)"),
    ],
)
def test_the_store_begins_an_aggregate_over_joined_rows(db, sql, sign):
    (rows, plan), (expected, plain) = (answer_and_plan(db, sql, it) for it in ("on", "off"))
    assert rows == expected
    assert "Totals" not in plain and sign in re.search("Totals: .*", plan)[0], plan


def test_the_store_works_out_a_formula_of_the_time_in_any_zone(db):
    sql = "SELECT turbine, regr_slope(value, extract(epoch FROM time)::float8) FROM readings GROUP BY 1 ORDER BY 1"
    with db.transaction():
        db.execute("SET LOCAL TimeZone = 'Europe/Berlin'")
        assert "Totals" in answer_and_plan(db, sql, "on")[1]
