"""A continuous aggregate always equals its query, and outlives its rows. A plain materialized view is PostgreSQL's."""

from datetime import timedelta

import psycopg
import pytest

from harness import trefoil, wait_until

STATISTICS = """SELECT time_bucket('10 minutes', time) AS bucket, turbine,
    count(*) AS n, avg(kw) AS mean, min(kw) AS least, max(kw) AS most, stddev(kw) AS deviation
    FROM {} GROUP BY 1, 2"""


@pytest.fixture
def db(shared_cluster, request):
    """A connection with a schema of its own."""
    with shared_cluster.connect() as connection:
        schema = f"s{abs(hash(request.node.name))}"
        connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
        yield connection
        connection.execute(f"DROP SCHEMA {schema} CASCADE")


def create(db, query=STATISTICS, options="", window="25 minutes"):
    """Three hours of readings that end two hours ago, and the aggregate `ten`. Its buckets straddle the windows."""
    db.execute(f"""CREATE TABLE r (time timestamptz, turbine text, kw float8, state int, PRIMARY KEY (time, turbine))
        WITH (shards = 2, time_window = '{window}')""")
    db.execute("""INSERT INTO r SELECT date_trunc('minute', now()) - m * interval '1 minute', 'T' || t,
        sin(m * t) * 1e3, nullif(m % 3, 0) FROM generate_series(120, 299) m, generate_series(1, 5) t""")
    db.execute(f"CREATE MATERIALIZED VIEW ten WITH (timescaledb.continuous{options}) AS {query.format('r')}")


def rows(db, query):
    """As text, which tells all floats apart."""
    return sorted(repr(tuple(row)) for row in db.execute(query))


def assert_current(db, query=STATISTICS, table="r"):
    assert rows(db, "TABLE ten") == rows(db, query.format(table))


def store(db):
    db.execute("CALL refresh_continuous_aggregate('ten', NULL, NULL)")


def states(db):
    own = "view_name IN ('ten', current_schema() || '.ten') AND range_end <= now()"
    return {state for (state,) in db.execute(f"SELECT state FROM system.continuous_aggregates WHERE {own}")}


def store_all(db):
    """The background may have taken some of the buckets over."""
    wait_until(lambda: store(db) or "computed" not in states(db), "all buckets are stored")


def expire(db, retention="200 minutes"):
    db.execute(f"SELECT add_retention_policy('r', INTERVAL '{retention}')")
    old = f"SELECT count(*) FROM r WHERE time < now() - interval '{retention}' - interval '35 minutes'"
    wait_until(lambda: db.execute(old).fetchone()[0] == 0, "the old rows expire")


def refusal(db, statement):
    with pytest.raises(psycopg.Error) as error:
        db.execute(statement)
    return error.value.sqlstate


def test_late_rows_corrections_and_deletions_show_at_once_and_snapshots_keep_their_answers(db):
    create(db)
    history = []
    for change in [
        "INSERT INTO r VALUES (now() - interval '200 minutes', 'T9', 'NaN'), (now() - interval '9 hours', 'T1', '-0')",
        "UPDATE r SET kw = kw / 3 WHERE state = 1 AND time < now() - interval '280 minutes'",
        "DELETE FROM r WHERE kw > 990",
        "DELETE FROM r WHERE turbine = 'T2'",
        "TRUNCATE r",
    ]:
        for step in (store_all, lambda db, change=change: db.execute(change)):
            step(db)
            assert_current(db)
            history.append((db.execute("SELECT trefoil_snapshot()").fetchone()[0], rows(db, "TABLE ten")))
        assert "computed" in states(db)
    for snapshot, answer in history:
        db.execute(f"SET trefoil.snapshot = {snapshot}")
        assert rows(db, "TABLE ten") == answer
    db.execute("RESET trefoil.snapshot")


def test_a_cached_plan_does_not_outlive_the_buckets_that_it_was_made_for(db):
    create(db)
    store_all(db)
    total = "SELECT sum(n) FROM ten WHERE turbine = 'T1'"
    assert [db.execute(total).fetchone()[0] for _ in range(4)] == [180] * 4
    db.execute("INSERT INTO r VALUES (now() - interval '200 minutes', 'T1', 1)")
    assert db.execute(total).fetchone()[0] == 181


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*), time_bucket('1 hour', time, interval '7 minutes') FROM {} GROUP BY 2",
        """SELECT date_bin('7 minutes', time, timestamptz '2020-01-01 00:01') AS t, state, kw > 0 AS up,
            lower(turbine) AS name, sum(state::bigint) AS s, avg(state) AS a, sum(kw::numeric(9, 2)) AS d,
            max(time) AS latest, max(time) - min(time) AS span, last(kw, time), avg(kw)::real AS short,
            percentile_cont(0.5) WITHIN GROUP (ORDER BY kw) AS median, array_agg(state ORDER BY time) AS list
            FROM {} WHERE turbine <> 'T3' GROUP BY 1, 2, 3, 4 HAVING min(kw) < 900""",
        """SELECT turbine, time_bucket(interval '30 minutes', x.time) AS t, count(DISTINCT state) AS states,
            count(*) FILTER (WHERE extract(hour FROM time AT TIME ZONE 'Asia/Tokyo') < 12) AS mornings
            FROM {} x WHERE time > '2020-01-01' GROUP BY t, turbine ORDER BY t""",
    ],
    ids=["no_tags", "keys_and_types", "filters"],
)
def test_any_aggregate_is_stored_as_it_is_computed(db, query):
    create(db, query)
    db.execute("SET TimeZone = 'UTC'")
    assert_current(db, query)
    store_all(db)
    assert_current(db, query)
    db.execute("INSERT INTO r VALUES (now() - interval '200 minutes', 'T1', 1, 7)")
    assert states(db) == {"stored", "computed"}
    assert_current(db, query)


@pytest.mark.parametrize("bucket", ["'1 month', time", "'1 day', time, 'Europe/Paris'", "'1 week', time, 'America/Havana'"])
def test_buckets_may_follow_a_calendar(db, bucket):
    query = f"SELECT time_bucket({bucket}) AS bucket, count(*), avg(kw) FROM {{}} GROUP BY 1"
    create(db, query, window="50 days")
    db.execute("""TRUNCATE r; INSERT INTO r SELECT start + n * interval '30 minutes', 'T1', n FROM generate_series(0, 4000) n,
        (VALUES (timestamptz '1969-11-20'), ('2024-09-20')) starts (start)""")
    for late in ["2024-10-27 22:59:59Z", "2024-11-03 04:30:01Z", "1969-12-01 00:00:01Z", "2024-10-01 00:00:01Z"]:
        store_all(db)
        db.execute(f"INSERT INTO r VALUES ('{late}', 'T1', 1e6)")
        assert states(db) == {"stored", "computed"}
        assert_current(db, query)


def test_an_aggregate_of_its_buckets_is_left_to_the_store_and_stays_exact(db):
    create(db)
    db.execute("INSERT INTO r VALUES (now() - interval '280 minutes', 'T0', 1e100)")
    store_all(db)
    db.execute("INSERT INTO r VALUES (now(), 'T0', -1e100), (now() - interval '200 minutes', 'T0', 0.1)")
    measures = "count(*), count(deviation), sum(n), sum(mean), avg(mean), min(least), max(most) FILTER (WHERE n > 1)"
    for keys, rest in [("", ""), ("", "WHERE n < 0"), ("turbine,", "GROUP BY 1"), ("time_bucket('1 hour', bucket),", "GROUP BY 1")]:
        query = f"SELECT {keys} {measures} FROM ten {rest}"
        assert rows(db, query) == rows(db, f"WITH ten AS ({STATISTICS.format('r')}) {query}")
        assert "part of sum(mean)" in str(rows(db, f"EXPLAIN {query}"))


def test_buckets_outlive_their_rows_without_a_refresh_and_only_those_can_be_deleted(db):
    create(db)
    before = rows(db, "TABLE ten")
    expire(db)
    assert rows(db, "TABLE ten") == before

    assert refusal(db, "DELETE FROM ten WHERE turbine = 'T1'") == "42809"
    assert refusal(db, "UPDATE ten SET n = 0") == refusal(db, "INSERT INTO ten TABLE ten") == "42809"
    [(cutoff,)] = db.execute("SELECT now() - interval '250 minutes'")
    old = f"bucket < '{cutoff}'"
    left = rows(db, f"SELECT * FROM ten WHERE turbine <> 'T1' AND NOT ({old} AND mean > 0)")
    assert db.execute(f"DELETE FROM ten WHERE {old} AND mean > 0").rowcount > 0
    db.execute("DELETE FROM r WHERE turbine = 'T1'")
    assert db.execute("DELETE FROM ten WHERE turbine = 'T1'").rowcount > 0
    assert rows(db, "TABLE ten") == left


def test_rows_that_come_back_from_the_trash_count_again_and_purged_ones_are_not_replaced(db):
    create(db)
    late = "INSERT INTO r VALUES (now() - interval '280 minutes', 'T1', 1)"
    expire(db)
    db.execute("SELECT remove_retention_policy('r')")
    db.execute(late)
    assert_current(db)

    before = rows(db, "TABLE ten")
    expire(db)
    db.execute(f"PURGE TRASH OF {db.execute('SELECT current_schema()').fetchone()[0]}.r")
    db.execute("ALTER TABLE r RESET (retention)")
    assert refusal(db, late) == "22008"
    store(db)
    assert rows(db, "TABLE ten") == before


def test_an_aggregate_has_a_retention_and_layouts_of_its_own(db):
    create(db, options=", layouts = 'one (turbine, bucket)', time_window = '10 minutes'")
    expire(db, "1 minute")
    db.execute("SET trefoil.layout = one")
    assert db.execute("SELECT sum(n) FROM ten").fetchone()[0] == 900
    db.execute("ALTER MATERIALIZED VIEW ten SET (timescaledb.materialized_only = false)")
    db.execute("ALTER MATERIALIZED VIEW ten SET (retention = '3 hours')")
    oldest = "SELECT now() - min(bucket) FROM ten"
    wait_until(lambda: db.execute(oldest).fetchone()[0] < timedelta(minutes=191), "the old buckets expire")


def test_an_aggregate_follows_renames_and_keeps_its_table_from_being_dropped(db):
    with db.transaction():
        create(db)
        assert_current(db)
    db.execute("ALTER TABLE r RENAME turbine TO unit; ALTER TABLE r RENAME TO raw; ALTER TABLE raw ADD wind real")
    db.execute('ALTER MATERIALIZED VIEW ten RENAME turbine TO "the Unit"')
    store_all(db)
    assert_current(db, STATISTICS.replace("turbine", "unit"), "raw")
    assert refusal(db, "DROP TABLE raw") == refusal(db, "ALTER TABLE raw DROP kw") == "2BP01"
    assert refusal(db, "DROP TABLE ten") == refusal(db, "DROP VIEW ten") == "42809"
    db.execute("DROP MATERIALIZED VIEW ten; DROP TABLE raw")


def test_a_query_whose_buckets_could_change_by_themselves_is_refused(db):
    create(db)
    bucket = "time_bucket('1 hour', time)"
    for query in [
        "SELECT 1",
        "SELECT turbine, count(*) FROM r GROUP BY 1",
        f"SELECT {bucket}, count(*) FROM r GROUP BY 1, turbine",
        f"SELECT {bucket}, count(*) FROM r GROUP BY ROLLUP (1)",
        f"SELECT {bucket}, count(*) FROM r GROUP BY 1 LIMIT 1",
        f"SELECT {bucket}, count(*) FROM r WHERE time < now() GROUP BY 1",
        f"SELECT {bucket}, count(*) FROM r WHERE time < 'now' GROUP BY 1",
        f"SELECT {bucket}, count(*) FROM r WHERE turbine = current_user GROUP BY 1",
        f'SELECT {bucket}, count(*) FROM r WHERE turbine = "current_user"() GROUP BY 1',
        f"SELECT {bucket}, count(*) FROM r WHERE kw > (SELECT avg(kw) FROM r) GROUP BY 1",
        f"SELECT {bucket}, count(*) FROM r TABLESAMPLE BERNOULLI (50) GROUP BY 1",
        f"SELECT {bucket}, count(*) FROM r, generate_series(1, 2) GROUP BY 1",
        f"SELECT {bucket}, array_agg(kw) FROM r GROUP BY 1",
        f"SELECT {bucket}, sum(random()) FROM r GROUP BY 1",
        f"SELECT {bucket}, sum(count(*)) OVER () FROM r GROUP BY 1",
        f"SELECT {bucket}, max(extract(hour FROM time)) FROM r GROUP BY 1",
        f"SELECT {bucket}, max(time::date) FROM r GROUP BY 1",
        f"SELECT {bucket}, max(time)::text FROM r GROUP BY 1",
        "SELECT date_trunc('day', time), count(*) FROM r GROUP BY 1",
        "SELECT time_bucket('1 hour', bucket), sum(n) FROM ten GROUP BY 1",
    ]:
        assert refusal(db, f"CREATE MATERIALIZED VIEW v WITH (timescaledb.continuous) AS {query}") == "0A000", query
    assert refusal(db, "SELECT trefoil_sum_of_parts(1.5::numeric)") == "42883"
    assert refusal(db, "CALL refresh_continuous_aggregate('r', NULL, NULL)") == "42809"
    assert refusal(db, "SELECT add_continuous_aggregate_policy('none', NULL, NULL, '1 hour')") == "42P01"


def test_an_aggregate_comes_back_from_the_trash_and_from_a_backup(up, tmp_path):
    cluster, other = up(keep_free="0"), up(1)
    with cluster.connect() as db:
        create(db)
        store_all(db)
        db.execute("DROP MATERIALIZED VIEW ten")
        db.execute("DELETE FROM r WHERE turbine = 'T1'")
        db.execute("RESTORE TABLE ten")
        assert_current(db)
        before = rows(db, "TABLE ten")
        expire(db)
        store_all(db)
    trefoil("backup", tmp_path / "backups", "--url", cluster.url)
    cluster.verify()

    with other.connect() as db:
        trefoil("restore", tmp_path / "backups", "--url", other.url)
        assert rows(db, "TABLE ten") == before
        store_all(db)
        db.execute("INSERT INTO r VALUES (now() - interval '130 minutes', 'T1', 1)")
        assert len(rows(db, "TABLE ten")) == len(before) + 1


def test_a_temporary_view_fails_once_another_connection_has_dropped_its_column(db, shared_cluster):
    db.execute("CREATE TABLE t (k int, v int); CREATE TEMP VIEW own AS SELECT v FROM t")
    shared_cluster.sql(f"ALTER TABLE {db.execute('SELECT current_schema()').fetchone()[0]}.t DROP v")
    assert refusal(db, "TABLE own") == "42P01"


def test_a_plain_materialized_view_behaves_as_in_postgresql(db, postgres):
    steps = """
        CREATE TABLE t (k int PRIMARY KEY, v numeric); INSERT INTO t VALUES (1, 1.50), (2, NULL), (3, NULL)
        CREATE MATERIALIZED VIEW m (value) AS SELECT v FROM t
        CREATE MATERIALIZED VIEW IF NOT EXISTS m AS SELECT 1
        CREATE MATERIALIZED VIEW m AS SELECT 1
        CREATE VIEW above AS SELECT count(*) FROM m
        CREATE TEMP VIEW own AS SELECT count(*) FROM m
        CREATE MATERIALIZED VIEW second AS TABLE above WITH NO DATA
        TABLE second
        INSERT INTO t VALUES (4, 4); ALTER TABLE t RENAME v TO w; ALTER TABLE t RENAME TO u
        TABLE m
        BEGIN
        REFRESH MATERIALIZED VIEW m
        TABLE above
        ROLLBACK
        TABLE above
        REFRESH MATERIALIZED VIEW m; REFRESH MATERIALIZED VIEW m; REFRESH MATERIALIZED VIEW second
        TABLE second
        TABLE own
        DROP VIEW own
        DELETE FROM m
        INSERT INTO m VALUES (1)
        TRUNCATE m
        REFRESH MATERIALIZED VIEW above
        ALTER MATERIALIZED VIEW m RENAME TO n; COMMENT ON MATERIALIZED VIEW n IS 'kept'; CREATE INDEX ON n (value)
        REFRESH MATERIALIZED VIEW n WITH NO DATA
        TABLE above
        SELECT matviewname, ispopulated FROM pg_matviews WHERE schemaname = current_schema()
        SELECT relkind, obj_description(oid) FROM pg_class WHERE oid = 'n'::regclass
        DROP MATERIALIZED VIEW n
        DROP TABLE u CASCADE
        TABLE second"""

    def outcome(connection, step):
        try:
            cursor = connection.execute(step)
        except psycopg.Error as error:
            return error.sqlstate
        return sorted(repr(tuple(row)) for row in cursor) if cursor.description else cursor.statusmessage

    with postgres.connect() as peer:
        peer.execute("CREATE SCHEMA materialized; SET search_path = materialized")
        try:
            for step in steps.strip().splitlines():
                assert outcome(db, step) == outcome(peer, step), step
        finally:
            peer.execute("ROLLBACK; DROP SCHEMA materialized CASCADE")
