"""A tag joins the key of a live table, and the table then answers like one that has always had it."""

import itertools
from datetime import UTC, datetime, timedelta

import pytest

from harness import eventually
from harness.steps.backup import backup, restore
from harness.steps.users import refused

#: Recent rows are stored in pages, and older ones are not.
START = f"timestamptz '{datetime.now(UTC) - timedelta(minutes=20):%F %H:%M}Z'"
OPTIONS = "WITH (shard_by = 'turbine', shards = 2, layouts = 'a (time), b (turbine, time), c (sensor, time)')"
ADD = "ALTER TABLE grown ADD blade text PRIMARY KEY"
QUERIES = [
    "SELECT time, turbine, sensor, blade, kw FROM {} WHERE turbine = 'T3' AND sensor < 'S2'",
    "SELECT count(*), sum(kw) FROM {}",
    "SELECT blade, count(*), max(kw) FROM {} GROUP BY 1",
    "SELECT sensor, count(*), sum(kw) FROM {} GROUP BY 1",
    "SELECT sensor, blade, sum(kw) FROM {} WHERE turbine IN ('T1', 'T20') GROUP BY 1, 2",
    "SELECT turbine, sum(kw) FROM {} WHERE blade = '' AND sensor = 'S4' GROUP BY 1",
    "SELECT time_bucket('10s', time), sum(kw) FROM {} WHERE blade = 'B' GROUP BY 1",
    "SELECT time_bucket('1m', time), turbine, min(kw) FROM {} WHERE sensor = 'S1' GROUP BY 1, 2",
    "SELECT DISTINCT ON (turbine, sensor, blade) turbine, sensor, blade, kw FROM {} ORDER BY 1, 2, 3, time DESC",
    "SELECT count(DISTINCT blade), count(DISTINCT sensor) FROM {}",
]


@pytest.fixture
def pair(cluster):
    """`grown` lacks the tag that `born` has."""
    columns = "time timestamptz, turbine text, sensor text, kw float8"
    cluster.sql(f"CREATE TABLE grown ({columns}, PRIMARY KEY (time, turbine, sensor)) {OPTIONS}")
    cluster.sql(f"CREATE TABLE born ({columns}, blade text DEFAULT '', PRIMARY KEY (time, turbine, sensor, blade)) {OPTIONS}")
    write(cluster, range(0, 40))
    cluster.sql("CHECKPOINT")
    write(cluster, range(40, 50))
    return cluster


def write(to, seconds, blade=None):
    """Each second's readings are one statement, in which a turbine's are together."""
    column, value = (", blade", f", '{blade}'") if blade else ("", "")
    for table, second in itertools.product(["grown", "born"], seconds):
        to.sql(f"""INSERT INTO {table} (time, turbine, sensor, kw{column})
            SELECT {START} + {second} * interval '1s', 'T' || n / 8, 'S' || n % 8,
                (n * 7 + {second} + {len(value)}) % 101{value}
            FROM generate_series(0, 319) n ORDER BY n""")


def assert_alike(node):
    for query in QUERIES:
        expected = sorted(node.sql(query.format("born")))
        for layout in ["auto", "a", "b", "c"]:
            found = eventually(lambda: node.sql(query.format("grown"), layout=layout))
            assert sorted(found) == expected, (query, layout)


def test_old_and_new_series_answer_together_in_memory_in_files_and_after_a_restart(pair):
    assert sorted(pair.sql(QUERIES[3].format("grown"))) == sorted(pair.sql(QUERIES[3].format("born")))
    digests = sorted(it["digest"] for it in pair.verify() if it["table_name"] == "grown")
    pair.sql(ADD)
    assert_alike(pair)
    assert sorted(it["digest"] for it in pair.verify() if it["table_name"] == "grown") == digests
    for seconds, blade in [(range(45, 55), "A"), (range(48, 56), None), (range(5, 8), "B"), (range(54, 60), "B")]:
        write(pair, seconds, blade)
    assert_alike(pair)
    for table in ["grown", "born"]:
        pair.sql(f"DELETE FROM {table} WHERE blade = 'A' AND sensor = 'S2'")
        pair.sql(f"UPDATE {table} SET kw = -kw WHERE blade = '' AND turbine = 'T1'")
    pair.sql("CHECKPOINT")
    assert_alike(pair)
    pair.stop()
    assert_alike(pair.start())
    pair.verify()


def test_a_node_that_was_away_learns_of_the_tag_from_its_log(pair):
    away, there = pair.node(3), pair.node(1)
    away.kill()
    eventually(lambda: there.sql(ADD.replace("ADD", "ADD IF NOT EXISTS")))
    eventually(lambda: there.sql("ALTER TABLE grown ADD IF NOT EXISTS note text, ADD IF NOT EXISTS side text PRIMARY KEY"))
    eventually(lambda: write(there, range(48, 52), "B"))
    for table in ["grown", "born"]:
        eventually(lambda: there.sql(f"DELETE FROM {table} WHERE blade = 'B' AND sensor = 'S0'"))
    away.start()
    pair.settle()
    assert_alike(away)
    pair.verify()


def test_an_earlier_snapshot_and_an_open_transaction_go_on_without_it(pair):
    before = pair.value("SELECT trefoil_snapshot()")
    with pair.connect() as writer:
        writer.execute("BEGIN; SET LOCAL trefoil.transaction_buffer = 0")
        for table in ["grown", "born"]:
            writer.execute(f"INSERT INTO {table} SELECT time + interval '1 min', turbine, sensor, 1 FROM {table} WHERE kw < 5")
        pair.sql(ADD)
        write(pair, range(49, 52), "A")
        assert writer.execute(QUERIES[2].format("grown") + " ORDER BY 1").fetchall() == (
            writer.execute(QUERIES[2].format("born") + " ORDER BY 1").fetchall()
        )
        writer.execute("COMMIT")
    assert_alike(pair)
    pinned = {"snapshot": str(before)}
    assert len(pair.sql("SELECT * FROM grown LIMIT 1", **pinned)[0]) == 4
    for query in [QUERIES[3], QUERIES[7]]:
        assert sorted(pair.sql(query.format("grown"), **pinned)) == sorted(pair.sql(query.format("born"), **pinned))


def test_one_that_is_rolled_back_leaves_no_trace(pair):
    with pair.connect() as db:
        db.execute(f"BEGIN; {ADD}; INSERT INTO grown SELECT time, turbine, sensor, kw, 'X' FROM grown")
        assert db.execute("SELECT count(*) FROM grown WHERE blade = 'X'").fetchone() == (16_000,)
        db.execute("ROLLBACK")
    write(pair, range(49, 52))
    with refused("42703"):
        pair.sql("SELECT blade FROM grown")
    pair.sql(ADD)
    write(pair, range(49, 52), "B")
    assert_alike(pair)


def test_views_aggregates_and_upserts_from_before_go_on_working(pair):
    hourly = "SELECT time_bucket('1m', time) AS minute, turbine, sensor, sum(kw) FROM {} GROUP BY 1, 2, 3"
    pair.sql("CREATE VIEW plain AS SELECT * FROM grown")
    pair.sql(f"CREATE MATERIALIZED VIEW sums WITH (timescaledb.continuous) AS {hourly.format('grown')}")
    pair.sql("CALL refresh_continuous_aggregate('sums', NULL, NULL)")
    pair.sql(ADD)
    write(pair, range(10, 12), "A")
    assert sorted(pair.sql("TABLE sums")) == sorted(pair.sql(hourly.format("born")))
    assert sorted(pair.sql("TABLE plain")) == sorted(pair.sql("SELECT time, turbine, sensor, kw FROM born"))
    pair.sql(f"INSERT INTO grown VALUES ({START}, 'T0', 'S0', -1) ON CONFLICT (time, turbine, sensor) DO UPDATE SET kw = excluded.kw")
    assert pair.sql("SELECT blade FROM grown WHERE kw = -1") == [("",)]


def test_a_view_that_groups_by_the_former_key_answers_as_its_query_does(node):
    node.sql("""CREATE TABLE grown (time timestamptz, turbine text, kw float8, PRIMARY KEY (time, turbine));
        CREATE VIEW summed AS SELECT turbine, sum(kw) FROM grown GROUP BY time, turbine;
        CREATE VIEW listed AS SELECT kw, count(*) FROM grown GROUP BY time, turbine""")
    node.sql(f"INSERT INTO grown VALUES ({START}, 'T1', 10)")
    assert node.sql("TABLE listed") == [(10, 1)]
    node.sql(ADD)
    node.sql(f"INSERT INTO grown VALUES ({START}, 'T1', 20, 'A'), ({START}, 'T1', 30, 'B')")
    assert node.sql("TABLE summed") == [("T1", 60)]
    with refused("42803"):
        node.sql("TABLE listed")


def test_a_layout_may_lead_with_it_and_a_backup_carries_it(pair, tmp_path):
    backup(pair, tmp_path / "backups")
    pair.sql(ADD)
    write(pair, range(30, 33), "B")
    backup(pair, tmp_path / "backups")
    pair.sql("DROP TABLE grown, born")
    restore(pair, tmp_path / "backups")
    assert_alike(pair)
    pair.sql("ALTER TABLE grown SET (layouts = 'a (time), b (blade, time), c (sensor, time)')")
    write(pair, range(32, 35), "A")
    pair.sql("CHECKPOINT")
    assert_alike(pair)
    pair.verify()


def test_a_table_without_tags_can_get_some(node):
    node.sql("CREATE TABLE bare (time timestamptz PRIMARY KEY, kw int); INSERT INTO bare VALUES ('2026-01-01', 1)")
    for tag, values in [("a", "2, 'x'"), ("b", "3, '', 'x'")]:
        node.sql(f"ALTER TABLE bare ADD {tag} text PRIMARY KEY")
        node.sql(f"INSERT INTO bare VALUES ('2026-01-01', {values})")
        node.sql("CHECKPOINT")
    assert node.sql("SELECT kw, a, b FROM bare ORDER BY 1") == [(1, "", ""), (2, "x", ""), (3, "", "x")]
    assert node.value("SELECT pg_get_indexdef('bare_pkey'::regclass)").endswith("""("time", a, b)""")
    node.sql("CREATE TABLE assets (id int PRIMARY KEY)")
    for wrong in ["bare ADD n int", "bare ADD n text DEFAULT 'x'", "assets ADD n text"]:
        with refused("0A000"):
            node.sql(f"ALTER TABLE {wrong} PRIMARY KEY")
    node.verify()


@pytest.mark.parametrize(
    "addition, statement",
    [
        ("blade text PRIMARY KEY", "UPDATE t SET kw = 2"),
        ("blade text PRIMARY KEY", "DELETE FROM t WHERE kw = 1"),
        ("blade text PRIMARY KEY", "UPDATE t SET turbine = 'T2'"),
        ("wind float8", "UPDATE t SET turbine = 'T2'"),
    ],
)
def test_a_snapshot_that_lacks_a_column_of_the_rows_that_it_changes_is_told_to_try_again(node, addition, statement):
    node.sql("CREATE TABLE t (time timestamptz, turbine text, kw float8, PRIMARY KEY (time, turbine)); INSERT INTO t VALUES (now(), 'T1', 1)")
    with node.connect() as db:
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
        node.sql(f"ALTER TABLE t ADD {addition}")
        with refused("40001"):
            db.execute(statement)
        db.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
        db.execute(f"ALTER TABLE t ADD own_{addition}")
        assert db.execute(statement).rowcount == 1
        db.execute("COMMIT")
