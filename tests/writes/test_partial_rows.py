"""A write of a key that exists changes only the columns that it names."""

import hashlib
import itertools
import random
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import adbc_driver_flightsql.dbapi
import psycopg
import pyarrow as pa
import pyarrow.parquet
import pytest

from harness import eventually, releases, trefoil, wait_until
from harness.steps.final_buckets import upgrade

TIME = datetime(2026, 3, 1, tzinfo=UTC)
COLUMNS = "time timestamptz, k int, kw float8, wind float8, note text, PRIMARY KEY (time, k)"
LAYOUTS = ["a", "b", "c"]
_names = itertools.count()


def create(cluster, shards=4):
    name = f"partial_{next(_names)}_{random.getrandbits(32)}"
    options = f"layouts = 'a (time, k), b (k, time), c (time)', shards = {shards}"
    cluster.sql(f"CREATE TABLE {name} ({COLUMNS}) WITH ({options})")
    return name


def read(cluster, query):
    first, *others = [cluster.sql(query, layout=layout) for layout in LAYOUTS]
    assert others == [first, first]
    return first


def flight(node):
    url = f"grpc://127.0.0.1:{node.flight_port}"
    return adbc_driver_flightsql.dbapi.connect(url, autocommit=True)


def by_insert(node, table, column, value, _):
    node.sql(f"INSERT INTO {table} (time, k, {column}) VALUES (%s, 1, %s)", [TIME, value])


def by_select(node, table, column, value, _):
    node.sql(f"INSERT INTO {table} ({column}, time, k) SELECT %s::float8, %s, 1", [value, TIME])


def by_copy(node, table, column, value, _):
    statement = f"COPY {table} (time, k, {column}) FROM STDIN"
    with node.connect() as connection, connection.cursor().copy(statement) as copy:
        copy.write_row([TIME, 1, value])


def arrow_row(column, value):
    return pa.table({"time": [TIME], "k": [1], column: pa.array([value], pa.float64())})


def by_flight(node, table, column, value, _):
    with flight(node) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest(table, arrow_row(column, value), mode="append")


def by_csv(node, table, column, value, folder):
    (folder / "rows.csv").write_text(f"time,k,{column}\n{TIME},1,{value or ''}\n")
    trefoil("import", table, folder / "rows.csv", "--url", node.url)


def by_parquet(node, table, column, value, folder):
    pyarrow.parquet.write_table(arrow_row(column, value), folder / "rows.parquet")
    trefoil("import", table, folder / "rows.parquet", "--url", node.url)


def by_line(node, table, column, value, _):
    url = f"http://127.0.0.1:{node.http_port}/api/v2/write?precision=s"
    line = f"{table},k=1 {column}={value} {TIME.timestamp():.0f}"
    urllib.request.urlopen(url, line.encode()).close()


@pytest.mark.parametrize(
    "write", [by_insert, by_select, by_copy, by_flight, by_csv, by_parquet, by_line]
)
def test_every_way_in_keeps_the_other_columns_and_a_null_clears(shared_cluster, write, tmp_path):
    table = create(shared_cluster)
    query = f"SELECT kw, wind, note FROM {table}"
    write(shared_cluster.node(1), table, "kw", 100.0, tmp_path)
    by_insert(shared_cluster.node(2), table, "note", "kept", None)
    before = shared_cluster.value("SELECT trefoil_snapshot()")
    write(shared_cluster.node(3), table, "wind", 7.0, tmp_path)
    assert read(shared_cluster, query) == [(100, 7, "kept")]
    assert shared_cluster.sql(query, snapshot=before) == [(100, None, "kept")]
    if write is not by_line:
        write(shared_cluster.node(1), table, "kw", None, tmp_path)
        assert read(shared_cluster, query) == [(None, 7, "kept")]


def test_on_conflict_leaves_the_rows_and_gives_the_counts_of_postgresql(shared_cluster, postgres):
    table, draw = create(shared_cluster), random.Random(1)
    values = ["excluded.{0}", "t.{0}", "coalesce(excluded.{0}, t.{0})"]
    values.append("coalesce(t.{0}, excluded.{0})")

    def statement(number):
        named, assigned = (draw.sample(["kw", "wind", "note"], draw.randint(1, 3)) for _ in "ab")
        if draw.random() < 0.4:
            keys = draw.choices(range(number, number + 12), k=8)
            clause = f"{draw.choice(['', '(k, time)'])} DO NOTHING"
        else:
            keys = draw.sample(range(number, number + 8), 4)
            sets = (f"{name} = {draw.choice(values).format(name)}" for name in ["k", *assigned])
            key = draw.choice(["(time, k)", f"ON CONSTRAINT {table}_pkey"])
            clause = f"{key} DO UPDATE SET {', '.join(sets)}"

        def cell(name):
            value = draw.choice(["NULL", f"'{draw.randrange(100)}'"])
            return f"{value}::{'text' if name == 'note' else 'float8'}"

        rows = ", ".join(f"('{TIME}'::timestamptz, {k}, {','.join(map(cell, named))})" for k in keys)
        source = draw.choice([f"VALUES {rows}", f"SELECT * FROM (VALUES {rows}) v"])
        return f"INSERT INTO {table} AS t (time, k, {','.join(named)}) {source} ON CONFLICT {clause}"

    with postgres.connect() as oracle, shared_cluster.connect() as ours:
        oracle.execute(f"CREATE TEMP TABLE {table} ({COLUMNS})")
        for number in range(120):
            sql = statement(number // 2)
            assert ours.execute(sql).statusmessage == oracle.execute(sql).statusmessage, sql
            query = f"SELECT * FROM {table} ORDER BY k"
            assert ours.execute(query).fetchall() == oracle.execute(query).fetchall(), sql
            if number % 40 == 20:
                ours.execute("CHECKPOINT")


@pytest.mark.parametrize(
    "clause, sqlstate",
    [
        ("(k) DO NOTHING", "42P10"),
        ("(time, k, kw) DO NOTHING", "42P10"),
        ("(time, nothing) DO NOTHING", "42703"),
        ("ON CONSTRAINT other DO NOTHING", "42704"),
        ("(time, k) DO UPDATE SET nothing = excluded.nothing", "42703"),
        ("(time, k) DO UPDATE SET kw = excluded.kw, kw = t.kw", "42601"),
        ("(time, k) DO UPDATE SET kw = t.kw + excluded.kw", "0A000"),
        ("(time, k) DO UPDATE SET kw = excluded.kw WHERE t.kw IS NULL", "0A000"),
    ],
)
def test_a_clause_that_is_not_obeyed_is_refused(shared_cluster, clause, sqlstate):
    table = create(shared_cluster)
    for source in [f"VALUES ('{TIME}', 1, 1)", f"SELECT '{TIME}'::timestamptz, 1, 1"]:
        with pytest.raises(psycopg.Error) as caught:
            shared_cluster.sql(f"INSERT INTO {table} AS t {source} ON CONFLICT {clause}")
        assert caught.value.sqlstate == sqlstate
    assert shared_cluster.value(f"SELECT count(*) FROM {table}") == 0


def test_a_drivers_batch_counts_only_its_new_rows(shared_cluster):
    table = create(shared_cluster)
    insert = f"INSERT INTO {table} (time, k) VALUES ('{TIME}', %s) ON CONFLICT DO NOTHING"
    with shared_cluster.connect() as connection, connection.cursor() as cursor:
        cursor.executemany(insert, [[1], [2], [1], [3]], returning=True)
        assert [it.rowcount for it in cursor.results()] == [1, 1, 0, 1]
    with flight(shared_cluster.node(2)) as connection, connection.cursor() as cursor:
        cursor.executemany(insert % "$1", [[3], [4], [4], [5]])
        assert cursor.rowcount == 2


def test_of_clients_that_race_for_keys_just_one_is_told_that_it_added_each(shared_cluster):
    table = create(shared_cluster)

    def claim(client):
        with shared_cluster.nodes[client % 3].connect() as connection:
            insert = f"""INSERT INTO {table} SELECT %s, k, {client}
                FROM generate_series(%s::int, %s::int) s(k) ON CONFLICT DO NOTHING"""
            return sum(connection.execute(insert, [TIME, k, k + 9]).rowcount for k in range(40))

    with ThreadPoolExecutor(6) as pool:
        told = [(client, rows) for client, rows in enumerate(pool.map(claim, range(6))) if rows]
    assert sum(rows for _, rows in told) == 49
    assert read(shared_cluster, f"SELECT kw, count(*) FROM {table} GROUP BY 1 ORDER BY 1") == told


@pytest.mark.parametrize("prompt", [1, 2, 3])
def test_any_one_replica_can_tell_a_count_and_that_an_attempt_is_stale(cluster, prompt):
    table = create(cluster, shards=1)
    by_insert(cluster, table, "kw", 1, None)
    lagging = [node for node in cluster.nodes if node is not cluster.node(prompt)]
    for node in lagging:
        (node.data / "apply-delay").write_text("60000")
    wait_until(lambda: all("apply-delay" in node.log() for node in lagging), "two nodes lag")

    def send(attempt):
        statement = f"COPY {table} (time, k) FROM STDIN (ATTEMPT '8f3a0c6d51e2b947/{attempt}')"
        with connection.cursor().copy(statement) as copy:
            copy.write_row([TIME, 9])

    with cluster.connect() as connection:
        rows = ", ".join(f"('{TIME}', {k})" for k in range(3))
        insert = f"INSERT INTO {table} VALUES {rows} ON CONFLICT DO NOTHING"
        assert connection.execute(insert).rowcount == 2
        send(2)
        with pytest.raises(psycopg.Error, match="a higher number has been saved"):
            send(1)


def test_history_that_is_sent_again_is_counted_and_merged_rightly(shared_cluster):
    """So many old rows are looked up by their leader before they are logged."""
    table = create(shared_cluster, shards=1)

    def send(column, value, rows, clause=""):
        source = f"SELECT '{TIME}'::timestamptz, k, {value} FROM generate_series(1, {rows}) s(k)"
        with shared_cluster.connect() as connection:
            insert = f"INSERT INTO {table} (time, k, {column}) {source} {clause}"
            return connection.execute(insert).rowcount

    nothing = "ON CONFLICT DO NOTHING"
    counts = [send("kw", 1, 6000, nothing), send("kw", 2, 6000, nothing)]
    counts += [send("kw", 3, 7000, nothing), send("wind", 1, 7000), send("wind", 1, 7000)]
    assert counts == [6000, 0, 1000, 7000, 7000]
    assert read(shared_cluster, f"SELECT sum(kw), sum(wind) FROM {table}") == [(9000, 7000)]


def test_merged_rows_survive_a_crash_and_a_restore_and_deleted_values_stay_gone(up, tmp_path):
    cluster = up()
    table = create(cluster)

    def send(cluster, column, value):
        source = f"SELECT '{TIME}'::timestamptz, k, {value} FROM generate_series(1, 100) s(k)"
        cluster.sql(f"INSERT INTO {table} (time, k, {column}) {source}")

    send(cluster, "kw", 1)
    cluster.sql("CHECKPOINT")
    cluster.sql(f"DELETE FROM {table} WHERE k <= 10")
    cluster.sql(f"ALTER TABLE {table} ADD COLUMN pitch int")
    send(cluster, "pitch", 2)
    send(cluster, "wind", 3)
    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        node.start()
    trefoil("status", "--wait", "--url", cluster.url)
    query = f"SELECT sum(kw), sum(pitch), sum(wind), count(note) FROM {table}"
    assert eventually(lambda: read(cluster, query)) == [(90, 200, 300, 0)]
    cluster.verify()

    trefoil("backup", tmp_path / "backup", "--url", cluster.url)
    restored = up()
    trefoil("restore", tmp_path / "backup", "--url", restored.url)
    trefoil("status", "--wait", "--url", restored.url)
    send(restored, "note", "'x'")
    assert read(restored, query) == [(90, 200, 300, 100)]
    restored.verify()


def test_a_short_write_may_keep_more_text_than_the_node_has_memory(small):
    table, rows, text = create(small, shards=1), 2400, "x" * (256 << 10)
    with small.connect() as connection:
        for first in range(0, rows, 100):
            with connection.cursor().copy(f"COPY {table} (time, k, note) FROM STDIN") as copy:
                for k in range(first, first + 100):
                    copy.write_row([TIME, k, text])
        source = f"SELECT %s, k, 1 FROM generate_series(0, {rows}) s(k)"
        connection.execute(f"INSERT INTO {table} (time, k, kw) {source}", [TIME])
    query = f"SELECT md5(note), sum(kw) FROM {table} GROUP BY 1 ORDER BY 1"
    assert small.sql(query) == [(hashlib.md5(text.encode()).hexdigest(), rows), (None, 1)]


def test_a_row_cannot_grow_without_bound_by_keeping_its_text(shared_cluster):
    table = create(shared_cluster, shards=1)
    by_insert(shared_cluster, table, "note", "x" * (9 << 20), None)
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="too much text"):
        shared_cluster.sql(f"INSERT INTO {table} VALUES ('{TIME}', 0, 5), ('{TIME}', 1, 5)")
    assert read(shared_cluster, f"SELECT k, kw, length(note) FROM {table}") == [(1, None, 9 << 20)]


@pytest.mark.parametrize("columns", ["v int, doc text)", "v int); ALTER TABLE t ADD doc text"])
@pytest.mark.parametrize("write", ["INSERT INTO t VALUES ('2026-01-01', 2)", "UPDATE t SET v = 2"])
def test_a_row_can_be_written_again_once_its_long_text_is_dropped(up, columns, write):
    cluster = up(1)
    cluster.sql(f"CREATE TABLE t (time timestamptz PRIMARY KEY, {columns}; ALTER TABLE t SET (on_duplicate = 'replace')")
    cluster.sql("INSERT INTO t VALUES ('2026-01-01', 1, repeat('x', 9000000))")
    cluster.sql("ALTER TABLE t DROP COLUMN doc")
    cluster.sql(write)
    assert cluster.value("SELECT v FROM t") == 2


def test_a_write_keeps_the_text_of_a_column_that_an_open_transaction_has_added_or_dropped(up):
    cluster = up(1)
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, v int)")
    with cluster.connect() as db:
        db.execute("BEGIN; ALTER TABLE t ADD doc text; INSERT INTO t VALUES ('2026-01-01', 1, 'kept'); TABLE t")
        cluster.sql("UPDATE t SET v = 2")
        db.execute("COMMIT")
        db.execute("BEGIN; ALTER TABLE t DROP doc; UPDATE t SET v = 3; TABLE t")
        db.close()
    assert cluster.value("SELECT doc FROM t") == "kept"


def test_a_row_can_be_changed_whose_long_text_the_previous_release_added_and_dropped(up):
    with releases.of_format_15():
        cluster = up()
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, v int)")
    cluster.sql("ALTER TABLE t ADD doc text, ADD note text")
    cluster.sql("INSERT INTO t VALUES ('2026-01-01', 1, repeat('x', 9000000), 'kept')")
    cluster.sql("ALTER TABLE t DROP doc")
    upgrade(cluster)
    cluster.sql("UPDATE t SET v = 2")
    cluster.sql("ALTER TABLE t ADD doc text")
    assert cluster.value("SELECT concat(v, note, doc) FROM t") == "2kept"


def test_a_dropped_text_stays_while_an_aggregate_that_the_previous_release_restored_reads_it(up):
    with releases.of_format_15():
        cluster = up()
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, v int, doc text)")
    cluster.sql("INSERT INTO t VALUES ('2026-01-01', 1, 'hi')")
    query = "SELECT time_bucket('1 day', time), doc, sum(v) FROM t GROUP BY 1, 2"
    cluster.sql(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {query}")
    cluster.sql("ALTER TABLE t DROP doc CASCADE")
    cluster.sql("RESTORE TABLE daily")
    upgrade(cluster)
    cluster.sql("UPDATE t SET v = 2")
    assert cluster.value("SELECT concat(doc, sum) FROM daily") == "hi2"
