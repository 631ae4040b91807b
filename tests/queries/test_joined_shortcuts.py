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


OUTSIDE = """SELECT date_bin('10 s', time, '2000-01-01Z'), avg(value) FROM readings r WHERE NOT EXISTS (
    SELECT FROM {} e WHERE e.turbine = r.turbine AND r.time >= e.started AND r.time < e.ended) GROUP BY 1 ORDER BY 1"""


def test_the_readings_outside_events_need_no_join(db):
    (rows, plan), (expected, _) = (answer_and_plan(db, OUTSIDE.format("events"), it) for it in ("on", "off"))
    assert rows == expected
    assert "spans=[outside 7]" in plan and "Join" not in plan, plan


def test_tiles_outlive_a_change_of_the_events(db):
    db.execute("""
        CREATE TABLE stops (id int, turbine text, started timestamptz, ended timestamptz, PRIMARY KEY (started, id))
            WITH (layouts = 'by_time (started)');
        INSERT INTO stops SELECT * FROM events""")
    sql = OUTSIDE.format("stops").replace("WHERE NOT", f"WHERE time >= {START} AND time < {START} + interval '12 h' AND NOT")

    def blocks_of_readings():
        # Each replica has its own tiles.
        with db.transaction():
            db.execute("SET trefoil.tiles = on; SET trefoil.shortcuts = on; SET LOCAL trefoil.layout = by_time")
            plan = "\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}"))
            return blocks(plan[plan.rindex("scan of readings") :]), db.execute(sql).fetchall()

    first, _ = blocks_of_readings()
    # A replica keeps a long chart's old buckets once a second query has lacked them.
    db.execute("UPDATE stops SET ended = ended + interval '1 s' WHERE id = 4")
    blocks_of_readings()
    for change in "ended = ended + interval '9 s'", "ended = started + interval '1 s'", "turbine = 't2'":
        db.execute(f"UPDATE stops SET {change} WHERE id = 4")
        read, rows = blocks_of_readings()
        assert rows == answer_and_plan(db, sql, "off")[0] and read < first / 2


@pytest.fixture(scope="module")
def register(db):
    db.execute(f"""
        CREATE TABLE fleet (time timestamptz, site text, turbine text, sensor text, value float8, PRIMARY KEY (time, site, turbine, sensor));
        CREATE TABLE register (turbine text PRIMARY KEY, rated float8);
        INSERT INTO fleet SELECT {START} + i / 6 * interval '1 s', 's' || i % 2, 't' || i % 6, 'power', i FROM generate_series(0, 599) i;
        INSERT INTO register SELECT 't' || i, i + 1 FROM generate_series(0, 9999) i""")


@pytest.mark.parametrize("scope", ["site = 's1'", "turbine IN (SELECT 't' || 2 * id - 1 FROM events WHERE id <= 3)"])
def test_a_register_is_narrowed_to_the_machines_of_a_query(db, register, scope):
    sql = f"SELECT avg(value / rated) FROM fleet JOIN register USING (turbine) WHERE {scope} AND time >= {START}"
    (rows, plan), (expected, _) = (answer_and_plan(db, sql, it) for it in ("on", "off"))
    assert rows == expected
    assert re.search(r"scan of register\n  filter: .*t1.*t3.*t5", plan), plan


def test_a_node_reads_only_the_rows_of_a_log_that_have_changed(db):
    db.execute("""
        SET trefoil.shortcuts = on;
        CREATE TABLE log (id int PRIMARY KEY, turbine text, open boolean);
        INSERT INTO log SELECT i, 't' || i % 1000, i % 3 = 0 FROM generate_series(0, 99999) i""")
    db.execute("CHECKPOINT")

    def open_events():
        [(count,)] = db.execute("SELECT count(*) FROM log WHERE turbine = 't7' AND open")
        last = "SELECT blocks FROM system.queries WHERE sql LIKE 'SELECT count(*) FROM log%' ORDER BY started DESC LIMIT 1"
        return count, db.execute(last).fetchone()[0]

    (count, whole), again = open_events(), open_events()
    assert count == 33 and again == (33, 0)
    for change, expected in [
        ("UPDATE log SET open = true WHERE id IN (7, 99007)", 35),
        ("INSERT INTO log VALUES (-1, 't7', true)", 36),
        ("DELETE FROM log WHERE id = 7", 35),
        ("UPDATE log SET turbine = 't8' WHERE id IN (-1, 2007)", 33),
    ]:
        db.execute(change)
        count, read = open_events()
        assert count == expected and read < whole / 2


def test_the_store_counts_the_changes_of_a_value(db):
    steps = "SELECT turbine, value, lag(value) OVER (PARTITION BY turbine ORDER BY time) AS before FROM readings"
    sql = f"SELECT turbine, count(*) FROM ({steps}) s WHERE value <> before GROUP BY 1 ORDER BY 1"
    (rows, plan), (expected, _) = (answer_and_plan(db, sql, it) for it in ("on", "off"))
    assert rows == expected
    assert "step_count" in re.search("Totals: .*", plan)[0], plan
