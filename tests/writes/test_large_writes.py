"""Writes that are small on the wire and large in a replica are saved whole, or refused whole."""

import base64
import contextlib
import http.client
import os
import re
import shutil
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import adbc_driver_manager
import numpy as np
import psycopg
import pyarrow as pa
import pytest

from harness import PATIENCE, eventually, flight, trefoil, wait_until
from harness.command import spawn
from harness.container import MIB
from harness.fsync import Fsyncs
from harness.steps.large_writes import KEY, NOTES, copy

START = 1_780_272_000_000_000
WIDE = f"CREATE TABLE t ({KEY}, {', '.join(f'v{n} float8' for n in range(254))}) WITH (on_duplicate = 'replace')"


def times(micros):
    return pa.array(START + np.asarray(micros), pa.timestamp("us", "UTC"))


def repeated(text, rows, type=pa.string()):
    return pa.DictionaryArray.from_arrays(pa.array(np.zeros(rows, "int8")), pa.array([text], type))


def shared_views(text, rows):
    _, view, *data = pa.array([text], pa.string_view()).buffers()
    return pa.Array.from_buffers(pa.string_view(), rows, [None, pa.py_buffer(view.to_pybytes()[:16] * rows), *data])


def lines(rows, rest="1"):
    return "".join(f"2026-06-01 00:{n // 60 % 60:02}:{n % 60:02}\t{n // 3600}\t{rest}\n" for n in range(rows))


def after_a_restart(cluster, query):
    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        node.start()
    return tuple(eventually(lambda: cluster.node(1).sql(query))[0])


ROWS = 150_000
BACKFILLS = {
    "copy": lambda node: copy(node, "t (time, k, v0)", lines(ROWS)),
    "copy of empty fields": lambda node: copy(node, "t", lines(ROWS, "1" + "\t\\N" * 253)),
    "upload": lambda node: flight.ingest(node, "t", pa.table({"time": times(np.arange(ROWS)), "k": np.zeros(ROWS, "int32"), "v0": np.ones(ROWS)})),
    "values": lambda node: node.sql("INSERT INTO t (time, k, v0) VALUES " + ",".join(f"('2026-06-01 00:00:00.{n:06}',0,1)" for n in range(ROWS))),
    "select": lambda node: node.sql(f"INSERT INTO t (time, k, v0) SELECT timestamptz '2026-06-01' + g * interval '1 ms', 0, 1 FROM generate_series(1, {ROWS}) g"),
}


@pytest.mark.parametrize("way", BACKFILLS)
def test_one_column_of_a_wide_table_is_filled_within_a_nodes_memory(small, way):
    small.sql(WIDE)
    BACKFILLS[way](small.node(1))
    small.sql("CHECKPOINT")
    assert after_a_restart(small, "SELECT count(*), sum(v0), count(v253) FROM t") == (ROWS, ROWS, 0)


@pytest.mark.parametrize("way", BACKFILLS)
def test_no_query_sees_part_of_a_backfill_of_a_wide_table(cluster, way):
    cluster.sql(WIDE.replace("WITH (", "WITH (shards = 1, "))
    seen = set()
    with ThreadPoolExecutor() as pool:
        load = pool.submit(BACKFILLS[way], cluster.node(1))
        while not load.done():
            seen.add(eventually(lambda: cluster.node(2).value("SELECT count(*) FROM t")))
        load.result()
    assert seen <= {0, ROWS}
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t")) == ROWS


def test_a_small_copy_into_one_partition_of_a_wide_table_is_all_or_nothing(small):
    small.sql(f"CREATE TABLE t ({KEY}, {', '.join(f'v{n} float8' for n in range(12))})")
    # Its 18 MB have more series than the node has room for.
    rows = 1_000_000
    with contextlib.suppress(psycopg.OperationalError):
        copy(small.node(1), "t (time, k)", "".join(f"2026-06-01\t{k}\n" for k in range(rows)))
    assert eventually(lambda: small.value("SELECT count(*) FROM t")) in (0, rows)


def test_a_series_that_is_in_every_part_of_a_write_takes_its_room_once(small):
    series, rounds = 7000, 20
    small.sql(WIDE.replace("k int", "k text"))
    tags = pa.DictionaryArray.from_arrays(np.arange(series * rounds, dtype="int32") % series, [f"{n:1000}" for n in range(series)])
    data = pa.table({"time": times(np.arange(series * rounds) // series), "k": tags})
    assert flight.ingest(small.node(1), "t", data) == series * rounds


def test_a_write_is_whole_after_a_crash_that_had_flushed_some_of_it(unstarted, tmp_path):
    fsyncs, rows = Fsyncs(tmp_path), 3000
    cluster = unstarted(nodes=1).start(env=fsyncs.env)
    cluster.sql(f"{NOTES}; INSERT INTO t VALUES ('2026-06-01Z', 0, 'old'); CHECKPOINT")
    # The last row has the key of the first, and so has the row that was there.
    notes = pa.DictionaryArray.from_arrays(np.arange(rows + 1, dtype="int32") // rows, ["x" * 100_000, "last"])
    data = pa.table({"time": times(np.arange(rows + 1) % rows), "k": np.zeros(rows + 1, "int32"), "note": notes})
    with fsyncs.killing("*/replicas/*/manifest*", skip=1, times=1) as hits:
        with contextlib.suppress(adbc_driver_manager.Error):
            flight.ingest(cluster.node(1), "t", data)
        wait_until(hits, "it dies in its second flush")
    wait_until(lambda: not cluster.node(1).is_running(), "it has gone")
    cluster.node(1).start()
    query = "SELECT count(*), count(*) FILTER (WHERE note = 'last') FROM t"
    assert tuple(eventually(lambda: cluster.sql(query))[0]) == (rows, 1)
    cluster.verify()


def test_a_recovery_from_a_store_that_has_part_of_a_write_and_a_log_that_lacks_it_has_none_of_it(unstarted, tmp_path):
    """A replica is in that state once it has copied a peer in the middle of a write."""
    fsyncs, rows = Fsyncs(tmp_path), 6000
    cluster = unstarted(nodes=1, memory="512MiB").start(env=fsyncs.env)
    node, earlier = cluster.node(1), tmp_path / "earlier"
    cluster.sql(f"{NOTES}; INSERT INTO t VALUES ('2026-06-01Z', 0, 'old'); CHECKPOINT")
    with node.paused():
        shutil.copytree(node.data, earlier, ignore=shutil.ignore_patterns("replicas"))
    data = pa.table({"time": times(np.arange(rows)), "k": np.zeros(rows, "int32"), "note": repeated("x" * 100_000, rows)})
    with fsyncs.killing("*/replicas/*/manifest*", skip=2, times=1):
        with contextlib.suppress(adbc_driver_manager.Error):
            flight.ingest(node, "t", data)
        wait_until(lambda: not node.is_running(), "it dies in its third flush")
    shutil.move(node.data / "replicas", earlier)
    shutil.rmtree(node.data)
    shutil.move(earlier, node.data)
    trefoil("recover", "--trust-disk", node.dir / "config.toml", "--replace")
    node.start()
    query = "SELECT count(*), min(left(note, 3)) FROM t"
    assert tuple(eventually(lambda: node.sql(query))[0]) == (1, "old")
    eventually(lambda: node.sql("INSERT INTO t VALUES ('2026-06-01Z', 1, 'new')"))
    assert after_a_restart(cluster, query) == (2, "new")
    cluster.verify()


def test_no_number_that_is_pinned_as_a_snapshot_shows_part_of_a_write(up):
    node = up(1).node(1)
    node.sql(WIDE)
    without = node.value("SELECT trefoil_snapshot()")
    BACKFILLS["upload"](node)
    whole = eventually(lambda: node.value("SELECT trefoil_snapshot()"))

    def count(stamp):
        try:
            return eventually(lambda: node.value("SELECT count(*) FROM t", snapshot=stamp))
        except psycopg.errors.InvalidParameterValue:
            return None

    while whole - without > 1:
        middle = (without + whole) // 2
        without, whole = (without, middle) if count(middle) == ROWS else (middle, whole)
    assert {count(whole - back) for back in range(1, 40)} <= {0, None}


@pytest.mark.parametrize("flushed", [False, True])
@pytest.mark.parametrize("change", ["replace", "delete"])
def test_a_scan_goes_on_after_megabytes_of_text_that_it_must_not_see(up, change, flushed):
    node, rows, gone = up(1).node(1), 500, 400
    node.sql(NOTES)

    def upload(count, letter):
        data = {"time": times(np.arange(count)), "k": np.zeros(count, "int32"), "note": repeated(letter * 30_000, count)}
        flight.ingest(node, "t", pa.table(data))

    upload(rows, "a")
    if flushed:
        node.sql("CHECKPOINT")
    if change == "replace":
        upload(gone, "b")
    else:
        node.sql(f"DELETE FROM t WHERE time < '2026-06-01 00:00:00.{gone:06}Z'")
    expected = ["a"] * (rows - gone) + ["b"] * gone * (change == "replace")
    assert sorted(letter for [letter] in node.sql("SELECT left(note, 1) FROM t")) == expected


def test_the_writes_of_one_large_copy_do_not_overload_the_log_for_one_another(small):
    rows = 100_000
    small.sql(NOTES.replace("shards = 1", "shards = 16"))
    copy(small.node(1), "t", "".join(f"2026-06-01 00:00:00.{n:06}\t{n % 1000}\t{base64.b64encode(os.urandom(420)).decode()}\n" for n in range(rows)))
    assert eventually(lambda: small.value("SELECT count(*) FROM t")) == rows


def test_a_long_text_for_all_rows_is_not_logged_for_each(small):
    rows = 2000
    small.sql(NOTES)
    data = {"time": times(np.arange(rows)), "k": np.zeros(rows, "int32"), "note": repeated(os.urandom(50_000).hex(), rows)}
    assert flight.ingest(small.node(1), "t", pa.table(data)) == rows
    assert eventually(lambda: small.value("SELECT count(*) FROM t")) == rows


def test_rows_that_no_log_entry_can_hold_are_saved_whole(small):
    texts, rows = 160, 2000
    small.sql(NOTES)
    notes = pa.DictionaryArray.from_arrays(np.arange(rows, dtype="int32") % texts, [os.urandom(50_000).hex() for _ in range(texts)])
    flight.ingest(small.node(1), "t", pa.table({"time": times(np.arange(rows)), "k": np.zeros(rows, "int32"), "note": notes}))
    assert after_a_restart(small, "SELECT count(*), sum(length(note)) FROM t") == (rows, rows * 100_000)


def test_a_long_upload_is_cut_into_batches_that_log_entries_can_hold(up):
    node, texts, rows = up(1).node(1), 160, 2000
    node.sql(NOTES)
    notes = pa.array([os.urandom(50_000).hex() for _ in range(texts)])
    # The nulls make it over 64 MiB as it is sent.
    keys = pa.array(np.arange(rows + 5_000_000, dtype="int32") % texts, mask=np.arange(rows + 5_000_000) >= rows)
    data = pa.table({"time": times(np.arange(len(keys))), "k": np.zeros(len(keys), "int32"), "note": pa.DictionaryArray.from_arrays(keys, notes)})
    assert flight.ingest(node, "t", pa.Table.from_batches(data.to_batches(500_000))) == len(keys)
    assert tuple(eventually(lambda: node.sql("SELECT count(*), count(note) FROM t"))[0]) == (len(keys), rows)


def test_a_copy_of_nothing_but_digits_fits_a_log_entry(up):
    node, rows = up(1).node(1), 128_000
    node.sql(WIDE)
    cells = np.full((rows, 2 * 254), ord("\t"), "uint8")
    cells[:, 1::2] = np.random.default_rng(1).integers(ord("0"), ord("9") + 1, (rows, 254), "uint8")
    copy(node, "t", b"".join(b"epoch\t%d%s\n" % (k, line.tobytes()) for k, line in enumerate(cells)))
    assert tuple(eventually(lambda: node.sql("SELECT count(*), sum(v253) FROM t"))[0]) == (rows, (cells[:, -1] - ord("0")).sum())


@pytest.mark.peak_memory
def test_the_longest_rows_fit_the_smallest_node(small):
    small.sql(NOTES)
    insert = lambda k, text: eventually(lambda: small.sql(f"INSERT INTO t VALUES ('2026-06-01', {k}, %s)", [text]))
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="row 1: it has over 25 MiB of text"):
        insert(0, os.urandom(31 * MIB).hex())
    for k in range(24):
        insert(k, os.urandom(25 * MIB // 2).hex())
        if k % 8 == 7:
            eventually(lambda: small.sql("CHECKPOINT"))
    assert eventually(lambda: small.value("SELECT peak_memory_bytes FROM system.nodes")) <= 512 * MIB
    assert eventually(lambda: small.value("SELECT count(*) FROM t")) == 24


def test_an_upload_of_one_row_at_a_time_is_saved_within_a_nodes_memory(small):
    small.sql(WIDE)
    rows = 40_000
    data = pa.table({"time": times(np.arange(rows)), "k": np.zeros(rows, "int32"), "v0": np.ones(rows)})
    assert flight.ingest(small.node(1), "t", pa.Table.from_batches(data.to_batches(1))) == rows
    assert after_a_restart(small, "SELECT count(*), sum(v0) FROM t") == (rows, rows)


def test_many_series_of_a_wide_table_are_summarised_within_a_nodes_memory(small):
    series = 70_000
    small.sql(WIDE)
    copy(small.node(1), "t (time, k, v0)", "".join(f"2026-06-01\t{k}\t{k}\n" for k in range(series)))
    small.sql("CHECKPOINT")
    query = "SELECT count(*), sum(v0), max(v0), count(v1) FROM t"
    assert after_a_restart(small, query) == (series, sum(range(series)), series - 1, 0)


@pytest.mark.parametrize("form", [repeated, lambda *it: repeated(*it, pa.string_view()), shared_views], ids=["dictionary", "dictionary of views", "views"])
def test_a_text_that_is_sent_once_for_all_rows_is_saved_within_a_nodes_memory(small, form):
    rows, length = 6000, 100_000
    small.sql(NOTES)
    data = {"time": times(np.arange(rows)), "k": np.zeros(rows, "int32"), "note": form("x" * length, rows)}
    assert flight.ingest(small.node(1), "t", pa.table(data)) == rows
    small.sql("CHECKPOINT")
    assert after_a_restart(small, "SELECT count(*), count(note) FROM t") == (rows, rows)
    assert small.value("SELECT length(note) FROM t WHERE time = '2026-06-01 00:00:00.005999Z'") == length


def test_the_versions_of_one_long_row_are_merged_within_a_nodes_memory(small):
    small.sql(NOTES)
    with small.connect() as connection:
        for version in range(130):
            connection.execute("INSERT INTO t VALUES ('2026-06-01', 1, %s)", [f"{version:03}" + "x" * 10_000_000])
    small.sql("CHECKPOINT")
    assert after_a_restart(small, "SELECT count(*), max(left(note, 3)) FROM t") == (1, "129")


def test_a_load_that_must_be_cut_is_still_checked_whole_and_its_last_row_wins(cluster):
    node, rows = cluster.node(1), 60_000
    node.sql(WIDE)
    for last, sqlstate in [("2026-06-01\t1\twindy\n", "22P02"), ("2999-01-01\t1\t1\n", "22008"), ("2026-06-01\t1", "22P04")]:
        with pytest.raises(psycopg.Error, match=f"line {rows + 1}.*0 rows were saved") as refusal:
            copy(node, "t (time, k, v0)", lines(rows) + last)
        assert refusal.value.sqlstate == sqlstate
    for column, last in [("k", pa.array([0] * (rows - 1) + [None], pa.int32())), ("time", times([0] * (rows - 1) + [10**16]))]:
        data = {"time": times(np.arange(rows)), "k": np.zeros(rows, "int32"), column: last}
        with pytest.raises(adbc_driver_manager.Error, match=f"row {rows},.*0 rows were saved"):
            flight.ingest(node, "t", pa.table(data))
    assert node.value("SELECT count(*) FROM t") == 0

    copy(node, "t (time, k, v0)", lines(rows) + "2026-06-01\t0\t7")
    assert tuple(node.sql("SELECT count(*), sum(v0) FROM t")[0]) == (rows, rows + 6)


def test_a_long_tag_or_name_is_refused_by_every_way_in(up):
    node, longest = up(1).node(1), "x" * 4096
    node.sql("CREATE TABLE t (time timestamptz, k text, PRIMARY KEY (time, k))")
    upload = lambda tags: flight.ingest(node, "t", pa.table({"time": times([0]), "k": tags}))
    for write in [
        lambda tag: node.sql(f"INSERT INTO t VALUES ('2026-06-01Z', '{tag}')"),
        lambda tag: node.sql("INSERT INTO t VALUES ('2026-06-01Z', %s)", [tag]),
        lambda tag: node.sql(f"INSERT INTO t SELECT '2026-06-01Z', repeat('x', {len(tag)})"),
        lambda tag: copy(node, "t", f"2026-06-01Z\t{tag}\n"),
        lambda tag: upload([tag]),
        lambda tag: upload(repeated(tag, 1)),
    ]:
        write(longest)
        with pytest.raises((psycopg.Error, adbc_driver_manager.Error), match='1, column "k": a tag has at most 4096 bytes'):
            write(longest + "x")
    assert node.value("SELECT count(*) FROM t") == 1

    for statement in [f"CREATE TABLE {{}} ({KEY})", f"CREATE TABLE u ({KEY}, {{}} int)", "ALTER TABLE t ADD {} int", "BEGIN; SAVEPOINT {}"]:
        with pytest.raises(psycopg.Error, match="a name has at most 255 bytes"):
            node.sql(statement.format("n" * 256))
        node.sql(statement.format("n" * 255))


def test_new_series_are_refused_before_they_take_a_nodes_memory(small):
    rows = 5_000_000
    small.sql(f"CREATE TABLE t ({KEY})")
    data = pa.table({"time": times(np.zeros(rows, "int64")), "k": np.arange(rows, dtype="int32")})
    data = pa.Table.from_batches(data.to_batches(500_000))
    with pytest.raises(adbc_driver_manager.Error, match="no room for more series"):
        flight.ingest(small.node(1), "t", data)
    assert small.value("SELECT count(*) FROM t") == 0

    def has_room_again():
        try:
            return flight.ingest(small.node(1), "t", data.slice(0, 300_000))
        except adbc_driver_manager.Error as error:
            assert "no room for more series" in str(error)

    # The series of a refused transaction are freed within a second.
    wait_until(has_room_again, "their room is free")
    with pytest.raises(adbc_driver_manager.Error, match="no room for more series"):
        for first in range(300_000, rows, 100_000):
            flight.ingest(small.node(1), "t", data.slice(first, 100_000))
    saved = small.value("SELECT count(*) FROM t")
    known = data.slice(0, saved).set_column(0, "time", times(np.ones(saved, "int64")))
    known = pa.Table.from_batches(known.to_batches(500_000))
    assert flight.ingest(small.node(1), "t", known) == saved > 100_000
    small.sql("CHECKPOINT")
    assert after_a_restart(small, "SELECT count(*) FROM t") == (2 * saved,)


def test_new_series_must_fit_a_follower_too(cluster):
    cluster.sql(f"CREATE TABLE t ({KEY}); INSERT INTO t VALUES ('2026-06-01', 0)")
    cluster.settle()
    follower = cluster.node(cluster.value("SELECT min(node) FROM system.replicas WHERE NOT leader"))
    follower.kill()
    follower.start("--config", follower.dir / "config.toml", "--memory", "512MiB")
    cluster.settle()
    with pytest.raises(psycopg.Error, match="no room for more series"):
        for first in range(0, 3_000_000, 50_000):
            # Reading it back has the follower keep up, and gives the leader time to hear of it.
            insert = f"INSERT INTO t SELECT '2026-06-01', g FROM generate_series({first}, {first + 49_999}) g"
            eventually(lambda: follower.sql(insert))
            eventually(lambda: follower.sql("CHECKPOINT"))

    # What it last said no longer counts once it has more memory.
    follower.kill()
    follower.start("--config", follower.dir / "config.toml", "--memory", "2GiB")
    cluster.settle()
    eventually(lambda: cluster.sql("INSERT INTO t VALUES ('2026-06-01', -1)"))


def test_columns_that_are_added_after_a_write_take_no_memory_in_it(small):
    rows = 4_000_000
    small.sql(f"CREATE TABLE t ({KEY})")
    with small.connect() as connection:
        connection.execute(f"INSERT INTO t SELECT timestamptz '2026-06-01' + g / 100 * interval '1 ms', g % 100 FROM generate_series(1, {rows}) g")
        connection.execute(f"ALTER TABLE t {', '.join(f'ADD v{n} float8' for n in range(254))}")
        connection.execute("INSERT INTO t (time, k, v149) VALUES ('2026-06-01', 1, 7)")
    assert after_a_restart(small, "SELECT count(*), count(v0), sum(v149) FROM t") == (rows, 0, 7)


def test_requests_of_line_protocol_for_a_wide_table_are_saved_or_refused_within_a_nodes_memory(small):
    small.sql(WIDE)

    def post(rows):
        body = "".join(f"t,k={n % 100} v0=1 {(START + n // 100) * 1000}\n" for n in range(rows))
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", small.node(1).http_port, timeout=PATIENCE)) as connection:
            connection.request("POST", "/api/v2/write", body)
            response = connection.getresponse()
            return response.status, response.read()

    status, error = post(120_000)
    assert 400 <= status < 500 and b"rows take over 80 MiB in memory" in error
    assert post(20_000) == (204, b"")
    assert after_a_restart(small, "SELECT count(*), sum(v0) FROM t") == (20_000, 20_000)


def test_nulls_of_a_wide_type_are_refused_before_they_are_written_out(small):
    node, rows = small.node(1), 100_000
    node.sql(NOTES)
    nothing = pa.Array.from_buffers(pa.binary(2_000_000_000), 0, [None, pa.py_buffer(b"")])
    nulls = pa.DictionaryArray.from_arrays(pa.nulls(rows, pa.int8()), nothing)
    with pytest.raises(adbc_driver_manager.Error, match="a type that SQL lacks"):
        flight.ingest(node, "t", pa.table({"time": times(np.arange(rows)), "k": np.zeros(rows, "int32"), "note": nulls}))
    for parameter in [nulls.slice(0, 1), pa.ListArray.from_arrays([0, rows], nulls)]:
        with flight.connect(node) as connection, connection.cursor() as cursor:
            with pytest.raises(adbc_driver_manager.Error, match="a type that SQL lacks"):
                cursor.execute("SELECT $1 IS NULL", pa.record_batch({"a": parameter}))
                cursor.fetchall()


def test_a_large_dictionary_is_not_read_again_for_each_batch(small):
    """Reading it 3,000 times would be 3 TB."""
    node, rows = small.node(1), 3000
    node.sql(NOTES)
    texts = pa.concat_arrays([pa.array(["short", "a\0"], pa.string_view()), shared_views("x" * 1_000_000, 1000)])

    def upload(keys):
        note = pa.DictionaryArray.from_arrays(pa.array(keys, pa.int16()), texts)
        data = pa.table({"time": times(np.arange(len(keys))), "k": np.zeros(len(keys), "int32"), "note": note})
        client, writer = flight.begin_upload(node, "t", data.schema, timeout=PATIENCE)
        with client, writer:
            writer.write_table(data, 1)

    with pytest.raises(pa.ArrowException, match='row 3, column "note"'):
        upload([0, None, 1])
    upload([0] * rows)
    assert node.value("SELECT count(*) FROM t WHERE note = 'short'") == rows


def test_a_large_dictionary_of_tags_is_not_converted_again_for_each_batch(small):
    node, rows = small.node(1), 20_000
    node.sql("CREATE TABLE t (time timestamptz, k text, PRIMARY KEY (time, k))")
    keys = np.arange(rows, dtype="int32") % 100 * 7
    tags = pa.DictionaryArray.from_arrays(keys, pa.array(np.arange(3_000_000)).cast(pa.string()))
    data = pa.table({"time": times(np.arange(rows)), "k": tags})
    client, writer = flight.begin_upload(node, "t", data.schema, timeout=PATIENCE)
    with client, writer:
        writer.write_table(data, 1)
    assert tuple(node.sql("SELECT count(*), sum(k::int) FROM t")[0]) == (rows, keys.sum())


def test_an_import_waits_for_room_for_its_series(small, tmp_path):
    node = small.node(1)
    node.sql("CREATE TABLE t (time timestamptz, k text, PRIMARY KEY (time, k))")
    with pytest.raises(psycopg.Error, match="no room for more series"):
        for day in range(1, 29):
            node.sql(f"INSERT INTO t SELECT '2026-05-{day:02}', lpad(g::text, 4000) FROM generate_series(1, 1000) g")
    node.sql("CHECKPOINT")
    (file := tmp_path / "rows.csv").write_text("time,k\n" + "".join(f"2026-06-01,{k:04000}\n" for k in range(2000)))

    def refusals():
        with urllib.request.urlopen(f"http://127.0.0.1:{node.http_port}/metrics") as metrics:
            return float(re.search(r'writes\w*\{outcome="refused"\} (\S+)', metrics.read().decode())[1])

    before = refusals()
    importer = spawn("import", "t", file, "--url", node.url, output=tmp_path / "output")
    try:
        wait_until(lambda: refusals() > before + 1 or importer.poll() is not None, "it is refused twice")
        # That is quicker than waiting for the partitions to rest.
        node.kill()
        node.start()
        assert importer.wait(PATIENCE) == 0, (tmp_path / "output").read_text()
    finally:
        importer.kill()
    assert eventually(lambda: node.value("SELECT count(*) FROM t WHERE time >= '2026-06-01'")) == 2000


def test_one_write_to_many_partitions_cannot_take_the_room_for_series_in_each(small):
    node, tags, rows = small.node(1), [f"k{n}" for n in range(20)], np.arange(100_000)
    node.sql(f"CREATE TABLE t (time timestamptz, {', '.join(f'{tag} text' for tag in tags)}, PRIMARY KEY (time, {', '.join(tags)}))")
    node.sql("ALTER TABLE t SET (time_window = '1 day')")
    # Each of 100 days gets the same 1,000 series, which take 8 MB in each.
    texts = pa.DictionaryArray.from_arrays(pa.array(rows % 1000, pa.int16()), pa.array([f"{n:0120}" for n in range(1000)]))
    data = pa.table({"time": times(rows // 1000 * -86_400_000_000)} | dict.fromkeys(tags, texts))
    with pytest.raises(adbc_driver_manager.Error, match="53200"):
        flight.ingest(node, "t", data)
    assert node.value("SELECT count(*) FROM t") == 0
    assert after_a_restart(small, "SELECT count(*) FROM t") == (0,)


def test_long_texts_are_aggregated_and_filtered_within_a_nodes_memory(small):
    rows, length = 1200, 1_000_000
    small.sql(NOTES)
    for first in range(0, rows, 200):
        data = {"time": times(first + np.arange(200)), "k": np.zeros(200, "int32"), "note": repeated("x" * length, 200)}
        flight.ingest(small.node(1), "t", pa.table(data))
    assert tuple(eventually(lambda: small.sql("SELECT count(note), max(length(note)) FROM t"))[0]) == (rows, length)
    lengths = eventually(lambda: small.sql("SELECT length(note) FROM t WHERE extract(year FROM time) > length(left(note, 1))"))
    assert [found for [found] in lengths] == [length] * rows
