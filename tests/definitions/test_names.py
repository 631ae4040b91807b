"""Names have PostgreSQL's 63 bytes, and the longer ones that format 12 stored are still found."""

import tarfile
import urllib.request
from datetime import UTC, datetime
from pathlib import Path

import pyarrow as pa
import pytest
from psycopg import errors

from harness import flight, trefoil
from harness.conversation import assert_goes_as_with
from old_data.long_names import ALONE, COLUMN, STEM

TABLE, TAG, VALUE = "t" * 70, "é" * 40, "v" * 64
CREATE = f"CREATE TABLE {TABLE} (time timestamptz, {TAG} text, PRIMARY KEY (time, {TAG}x))"


def test_a_long_name_is_cut_in_every_statement(shared_cluster, postgres):
    query = f'SELECT {TABLE}.{TAG}, max({VALUE}z) AS "{"A" * 80}" FROM {TABLE}y GROUP BY {TAG}y'
    steps = f"""{CREATE} | {CREATE.replace(TABLE, TABLE + "x")}
        | ALTER TABLE {TABLE}x ADD {VALUE} int | ALTER TABLE {TABLE} ADD {VALUE}x int
        | ALTER TABLE {TABLE} ADD IF NOT EXISTS {VALUE}x int
        | INSERT INTO {TABLE[:63]} (time, {TAG}, {VALUE}y) VALUES ('2026-03-04', 'a', 1)
        | TABLE {TABLE} | {query} | {query} | {query} | SELECT 1 AS {VALUE}
        | WITH {VALUE}a ({TAG}a) AS (SELECT 1) SELECT {TAG}b FROM {VALUE}b
        | SELECT relname AS {VALUE} FROM pg_class WHERE relname LIKE 'ttt%' ORDER BY 1
        | SELECT attname FROM pg_attribute WHERE attrelid = '{TABLE}'::regclass AND attnum > 0
            ORDER BY 1
        | PREPARE {VALUE}a AS SELECT 1 | EXECUTE {VALUE}b | BEGIN | SAVEPOINT {VALUE}a
        | DECLARE {VALUE}a CURSOR FOR SELECT 1 | FETCH {VALUE}b | RELEASE {VALUE}b | COMMIT
        | DELETE FROM {TABLE} WHERE upper({TAG}) = 'A' | DROP TABLE {TABLE}z"""
    assert_goes_as_with(postgres, shared_cluster, steps)


def test_the_catalog_finds_a_table_by_its_long_name_when_postgres_does(shared_cluster, postgres):
    tests = ["relname = @", "@ = relname", "relname IN (@, 'a')", "relname = @::name"]
    tests += ["relname = coalesce(@, relname)", "oid IN (SELECT oid FROM pg_class WHERE relname = @)"]
    tests += ["relname IN (SELECT nspname FROM pg_namespace UNION SELECT @)"]
    tests += ["relname = 'pg_am' AND @ IN (SELECT tablename FROM pg_tables)"]

    def counts(connection):
        connection.execute(CREATE)
        for test in tests:
            for rest in ["", f" AND NOT EXISTS (TABLE {TABLE})"]:
                for oid in (None, 0, 19, 25, 1043):
                    sql = f"SELECT count(*) FROM pg_class WHERE {test}{rest}"
                    sql = sql.replace("@", f"'{TABLE}'" if oid is None else "$1")
                    given = [[]] if oid is None else [[TABLE.encode()], [oid]]
                    result = connection.pgconn.exec_params(sql.encode(), *given)
                    yield test, bool(rest), oid, result.error_message or result.get_value(0, 0)
        connection.execute(f"DROP TABLE {TABLE}")

    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        assert set(counts(ours)) == set(counts(theirs))


def test_a_definition_says_what_it_cuts_and_every_way_in_finds_that(shared_cluster, tmp_path):
    node, notices = shared_cluster.node(1), []
    with node.connect() as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.sqlstate))
        connection.execute(f"{CREATE} WITH (layouts = '{VALUE} (time)', shard_by = '{TAG}')")
        connection.execute(f"SET client_min_messages = error; ALTER TABLE {TABLE} ADD {VALUE} int")
        assert notices == ["42622"] * 3
        copying = f"COPY {TABLE} (time, {TAG}, {VALUE}) FROM STDIN CSV FORCE NULL {VALUE}"
        with connection.cursor().copy(copying) as copy:
            copy.write("2026-03-04,a,1\n")
    rows = {"time": [datetime(2026, 3, 4, tzinfo=UTC)], TAG: ["b"], VALUE: [2]}
    flight.ingest(node, TABLE, pa.table(rows))
    line = f"{TABLE},{TAG}=c {VALUE}=4i".encode()
    urllib.request.urlopen(f"http://127.0.0.1:{node.http_port}/api/v2/write", line).close()
    (tmp_path / "rows.csv").write_text(f"time,{TAG},{VALUE}\n2026-03-04,d,8\n")
    trefoil("import", TABLE, tmp_path / "rows.csv", "--url", node.url)
    node.sql(f"DROP TABLE {TABLE}; RESTORE TABLE {TABLE} AS u{TABLE}")
    assert node.value(f"SELECT sum({VALUE}) FROM u{TABLE[:62]}", layout=VALUE) == 15


@pytest.fixture
def restored(up, tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "old_data" / "long_names.tar.gz") as tar:
        tar.extractall(tmp_path, filter="tar")
    cluster = up(1)
    trefoil("restore", tmp_path / "backup", "--url", cluster.url)
    return cluster


def test_migrate_merges_no_tables_whose_names_are_cut_to_one(restored, up):
    restored.sql(f"DROP TABLE {STEM}")
    target = up(1)
    done = trefoil("migrate", "--from", restored.url, "--url", target.url, check=False)
    assert done.returncode != 0 and done.stderr.count("it shares those with") == 2
    assert target.sql("SELECT table_name FROM system.tables") == [(ALONE[:63],)]


def test_longer_names_that_are_stored_are_found_whole_and_cut(restored):
    with restored.connect() as connection:

        def rows(sql):
            """The last runs have a cached plan."""
            [answer] = {tuple(connection.execute(sql).fetchall()) for _ in range(3)}
            return list(answer)

        listing = "SELECT column_name FROM information_schema.columns WHERE table_name = '{}'"
        assert rows(listing.format(ALONE)) == [("time",), (COLUMN[:63],)]
        connection.execute(f"CREATE TABLE IF NOT EXISTS {ALONE} (time timestamptz PRIMARY KEY)")
        for n, (table, column) in enumerate([(ALONE, COLUMN), (ALONE[:63], COLUMN[:63])], 2):
            connection.execute(f"INSERT INTO {table} (time, {column}) VALUES ('2026-03-04', {n})")
            assert rows(f"SELECT {column} FROM {table} WHERE {table}.{column} > 0") == [(n,)]

        # These differ only beyond 63 bytes.
        for n, end in enumerate(["", "_a", "_b"]):
            assert rows(f"SELECT {STEM}_max, {STEM}_min FROM {STEM}{end}") == [(n + 10, n)]
        assert rows(listing.format(f"{STEM}_a")) == [("time",), (f"{STEM}_min",), (f"{STEM}_max",)]
        with pytest.raises(errors.UndefinedColumn):
            rows(f"SELECT {STEM} FROM {STEM}_a")
        assert connection.execute(f"DELETE FROM {STEM}_a").rowcount == 1
        connection.execute(f"DROP TABLE {STEM}_b; RESTORE TABLE {STEM}_b")
        assert [len(rows(f"TABLE {STEM}{end}")) for end in ["", "_a", "_b"]] == [1, 0, 1]


def test_the_catalog_hides_no_table_that_format_12_could_name(up):
    cluster, name = up(1), "pg_stat_activity"
    queries = [f"SELECT count(*) FROM {name} WHERE state = 'idle'", f"SELECT count(*) FROM {name}, pg_am WHERE false"] * 3
    assert {cluster.value(it) for it in queries} == {0}
    cluster.sql(f"CREATE TABLE {name} AS SELECT 'idle' AS state")
    for query in queries:
        with pytest.raises(errors.FeatureNotSupported, match=f"Write public.{name} or pg_catalog.{name}"):
            cluster.sql(query)
    for schema, count in ("public", 1), ("pg_catalog", 0):
        assert cluster.value(queries[0].replace(name, f"{schema}.{name}")) == count
    with cluster.connect() as db:
        db.execute("SET search_path = public, pg_catalog")
        assert db.execute(queries[0]).fetchall() == [(1,)]
