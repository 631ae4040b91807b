"""A write is whole, lands where its statement meant it to, and undoes nothing that others saved meanwhile."""

import contextlib
import itertools
import os
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

import pytest
from psycopg import errors

from harness import eventually, wait_until
from harness.known_issues import StillBroken, known_issue
from harness.relays import Relays
from harness.steps.concurrent_writes import leader_and_another, leader_and_sender
from harness.steps.http import post
from harness.steps.recovery import until_whole
from harness.waiting import PATIENCE
from harness.wire import Wire, message, query


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t, u, old, r, kept CASCADE")
    with shared_cluster.node(1).connect() as connection:
        connection.execute("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 10)")
        yield connection


@pytest.fixture
def other(shared_cluster):
    return shared_cluster.node(2)


REPLACEMENTS = [
    "ALTER TABLE t ADD w bigint; UPDATE t SET w = v; ALTER TABLE t DROP v; ALTER TABLE t RENAME w TO v",
    "ALTER TABLE t RENAME TO old; CREATE TABLE t AS TABLE old; DROP TABLE old",
]
SWAPS = [
    "CREATE TABLE u AS TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t",
    "CREATE TABLE u AS TABLE t; ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t",
]


@pytest.mark.parametrize("replace", REPLACEMENTS)
def test_a_replacement_among_steady_writers_commits_and_loses_none_of_their_rows(one, shared_cluster, replace):
    keys, saved, done = itertools.count(2), [1], threading.Event()

    def write(node):
        with node.connect() as connection:
            while not done.is_set():
                k = next(keys)
                try:
                    connection.execute(f"INSERT INTO t (k, v) VALUES ({k}, {10 * k})")
                    saved.append(k)
                except (errors.SerializationFailure, errors.UndefinedTable):
                    pass

    def commits():
        before = len(saved)
        wait_until(lambda: len(saved) > before + 5, "rows are being written")
        try:
            for statement in ["BEGIN", *replace.split(";"), "COMMIT"]:
                one.execute(statement)
        except errors.SerializationFailure:
            return False
        return True

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write, node) for node in shared_cluster.nodes]
        try:
            for _ in range(3):
                # A stall of the host can let a writer through.
                assert any(commits() for _ in range(5))
        finally:
            done.set()
    assert [writer.result() for writer in writers]
    assert one.execute("SELECT k, v FROM t ORDER BY k").fetchall() == [(k, 10 * k) for k in sorted(saved)]


@pytest.mark.parametrize("replace", REPLACEMENTS + SWAPS)
def test_a_replacement_commits_only_if_nobody_else_has_written(one, other, replace):
    one.execute(f"BEGIN; {replace}")
    other.sql("INSERT INTO t (k, v) VALUES (2, 20)")
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")
    one.execute(f"BEGIN; {replace}; COMMIT")
    assert other.sql("SELECT k, v FROM t ORDER BY k") == [(1, 10), (2, 20)]


@pytest.mark.parametrize(
    "replace",
    [
        *SWAPS,
        "INSERT INTO old SELECT * FROM shown; DROP TABLE t CASCADE",
        "UPDATE t SET w = v; ALTER TABLE t DROP v",
    ],
)
def test_a_replacement_fails_if_a_row_was_written_just_after_its_copy(one, other, replace):
    one.execute("ALTER TABLE t ADD w int")
    copy, rest = replace.split(";", 1)
    one.execute("BEGIN")
    if "shown" in copy:
        one.execute("CREATE TABLE old (k int, v int); CREATE VIEW shown AS SELECT k, v FROM t")
    one.execute(copy)
    other.sql("INSERT INTO t (k, v) VALUES (2, 20)")
    with pytest.raises(errors.SerializationFailure):
        one.execute(f"{rest}; COMMIT")
    assert other.sql("SELECT k, v FROM t ORDER BY k") == [(1, 10), (2, 20)]


@pytest.mark.parametrize(
    "copy",
    ["SELECT k, v FROM hourly", "SELECT k, 0 FROM (SELECT DISTINCT ON (k) * FROM r) r", "VALUES (1, (SELECT sum(v) FROM r))"],
)
def test_a_drop_fails_if_a_row_was_written_since_any_kind_of_copy(one, other, copy):
    one.execute("CREATE TABLE r (time timestamptz, k int, v int, PRIMARY KEY (time, k)); CREATE TABLE kept (k int, v bigint)")
    one.execute("""CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous) AS
        SELECT time_bucket('1 hour', time), k, sum(v) AS v FROM r GROUP BY 1, 2""")
    one.execute(f"BEGIN; INSERT INTO kept {copy}")
    other.sql("INSERT INTO r VALUES (now(), 2, 20)")
    with pytest.raises(errors.SerializationFailure):
        one.execute("DROP MATERIALIZED VIEW hourly; ALTER TABLE r DROP v; COMMIT")
    assert other.sql("SELECT k, v FROM r") == [(2, 20)]


def test_a_copy_of_other_columns_does_not_fail_the_drop_of_one(one, other):
    one.execute("BEGIN; CREATE TABLE u AS SELECT k FROM t")
    other.sql("INSERT INTO t VALUES (2, 20)")
    one.execute("ALTER TABLE t DROP v; COMMIT")
    assert other.sql("SELECT * FROM t ORDER BY k") == [(1,), (2,)]


@pytest.mark.parametrize("change", ["DELETE FROM u WHERE k = 0", "ALTER TABLE u RENAME w TO x"])
@pytest.mark.parametrize("write", ["INSERT INTO u VALUES (now(), 1, 1)", "UPDATE u SET v = 2", "DELETE FROM u WHERE k = 1", "line"])
def test_a_writer_does_not_wait_for_transactions_that_began_after_it(one, shared_cluster, other, change, write):
    one.execute("CREATE TABLE u (time timestamptz, k int, v int, w int, PRIMARY KEY (time, k))")
    one.execute("INSERT INTO u VALUES (now(), 0)")
    ended, done = [], threading.Event()

    def hold(node):
        with node.connect() as connection:
            while not done.is_set() and len(ended) < 200:
                connection.execute(f"BEGIN; {change}")
                time.sleep(0.2 + 0.07 * node.number)
                ended.append(connection.execute("ROLLBACK"))

    with ThreadPoolExecutor() as pool:
        holders = [pool.submit(hold, node) for node in shared_cluster.nodes]
        try:
            wait_until(lambda: len(ended) > 3, "the transactions are under way")
            for _ in range(5):
                if write == "line":
                    assert post(other, "/api/v2/write", b"u,k=1 v=1i")[0] == 204
                else:
                    other.sql(write)
            assert len(ended) < 200
        finally:
            done.set()
    assert [holder.result() for holder in holders]


def test_a_column_that_the_client_has_copied_is_not_dropped_with_anothers_value(one, other):
    one.execute("BEGIN; ALTER TABLE t ADD w int; TABLE t")
    other.sql("INSERT INTO t VALUES (2, 20)")
    one.execute("INSERT INTO t (k, w) VALUES (1, 10) ON CONFLICT (k) DO UPDATE SET w = excluded.w")
    with pytest.raises(errors.SerializationFailure):
        one.execute("ALTER TABLE t DROP v; COMMIT")
    assert other.sql("SELECT * FROM t ORDER BY k") == [(1, 10), (2, 20)]


def test_a_copy_is_refused_if_its_column_was_replaced(one, other):
    with pytest.raises(errors.SerializationFailure), one.cursor().copy("COPY t (k, v) FROM STDIN") as copy:
        other.sql("ALTER TABLE t DROP v; ALTER TABLE t ADD v bigint")
        copy.write_row([2, 20])
    assert other.sql("SELECT k FROM t") == [(1,)]


def test_writers_and_the_drop_of_another_column_do_not_fail_one_another(one, other):
    one.execute("BEGIN; ALTER TABLE t DROP v")
    other.sql("INSERT INTO t (k) VALUES (2)")
    with other.connect() as writer, writer.cursor().copy("COPY t (k) FROM STDIN") as copy:
        one.execute("COMMIT")
        copy.write_row([3])
    assert other.sql("SELECT * FROM t ORDER BY k") == [(1,), (2,), (3,)]


def test_a_portal_reads_the_snapshot_of_its_binding(one, other):
    with Wire(other) as wire:
        wire.send(query("BEGIN"))
        wire.tags()
        wire.send(message(b"P", b"\0SELECT k FROM t\0\0\0"), message(b"B", b"c\0\0" + bytes(6)), message(b"S"))
        assert wire.tags() == b"12Z"
        one.execute("DELETE FROM t")
        wire.send(message(b"E", b"c\0" + struct.pack("!I", 0)), message(b"S"))
        assert wire.tags() == b"DCZ"


@pytest.mark.parametrize("time", ["to_timestamp(1772323200)", "timestamptz '2026-03-01'"])
def test_a_bound_portal_keeps_its_snapshot_and_its_meaning_in_another_zone(one, other, time):
    sql = f"SELECT concat(v, ' at ', {time}) FROM t".encode()
    with Wire(other) as wire:
        wire.send(query("BEGIN"))
        wire.tags()
        wire.send(message(b"P", b"\0" + sql + b"\0\0\0"), message(b"B", b"c\0\0" + bytes(6)), message(b"S"))
        assert wire.tags() == b"12Z"
        one.execute("DELETE FROM t")
        wire.send(query("SET TIME ZONE 'Asia/Tokyo'"))
        wire.tags()
        wire.send(message(b"E", b"c\0" + struct.pack("!I", 0)), message(b"S"))
        tag, body = wire.until(b"Z")[0]
        assert (tag, body[6:]) == (b"D", b"10 at 2026-03-01 09:00:00+09")


@pytest.mark.parametrize("change", ["UPDATE u SET v = 2", "DELETE FROM u WHERE v = 1"])
def test_a_large_change_of_one_partition_is_never_seen_in_part(one, other, change):
    rows = 200_000
    one.execute("CREATE TABLE u (time timestamptz, tag text, v int, PRIMARY KEY (time, tag)) WITH (shards = 1)")
    one.execute(
        "INSERT INTO u SELECT timestamptz '2026-03-01Z' + g * interval '1 ms', repeat('x', 900), 1 "
        f"FROM generate_series(1, {rows}) g"
    )
    unchanged, seen = "SELECT count(*) FROM u WHERE v = 1", {rows}
    with ThreadPoolExecutor(1) as pool:
        changing = pool.submit(one.execute, change)
        while not changing.done():
            seen.add(other.value(unchanged))
        assert changing.result().rowcount == rows
    assert seen | {other.value(unchanged)} == {0, rows}


def test_an_insert_that_times_out_leaves_no_rows_for_the_next(up):
    """A time-out must come just as the saving begins, so the node has far more threads than cores."""
    node = up(1).node(1)
    node.sql("CREATE TABLE u (k int PRIMARY KEY); CREATE TABLE t (k int PRIMARY KEY)")
    for thread in os.listdir(f"/proc/{node.pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), sorted(os.sched_getaffinity(0))[-1:])
    keys, refused, end = itertools.count(), set(), time.monotonic() + 15

    def insert_in_turn(_):
        with node.connect(options="-c statement_timeout=1") as connection:
            while time.monotonic() < end:
                k = next(keys)
                result = connection.pgconn.exec_(f"INSERT INTO {'ut'[k % 2]} VALUES ({k}) ON CONFLICT DO NOTHING".encode())
                if result.error_field(ord("C")) == b"57014":
                    refused.add(k)

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(insert_in_turn, range(12)))
    for parity, table in enumerate("ut"):
        assert not [k for (k,) in node.sql(f"SELECT k FROM {table}") if k % 2 != parity or k in refused]


def wait_past_deadlines(node):
    sent, is_late = eventually(lambda: node.value("SELECT now()")), "SELECT now() > %s + interval '12 s'"
    wait_until(lambda: eventually(lambda: node.value(is_late, [sent])), "the deadlines of earlier writes have passed")


def test_a_write_that_was_stuck_on_a_link_does_not_undo_a_later_correction(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, v text) WITH (shards = 1)")
        write = "INSERT INTO t VALUES ('2026-03-01', '{}')".format
        cluster.sql(write("first"))
        [[leader]] = wait_until(lambda: cluster.sql("SELECT node FROM system.replicas WHERE leader"), "it has a leader")
        leader, sender = cluster.node(leader), cluster.node(leader % 3 + 1)
        sender.sql(write("second"))
        relays.held_from = b"stuck"
        with Wire(sender) as wire:
            wire.send(query(write("stuck")))
            assert relays.has_held.wait(PATIENCE)
            with sender.paused():
                wait_past_deadlines(leader)
                eventually(lambda: leader.sql(write("corrected")))
                relays.goes_on.set()
                assert {eventually(lambda: leader.value("SELECT v FROM t")) for _ in range(20)} == {"corrected"}
            wire.tags()
        assert eventually(lambda: leader.value("SELECT v FROM t")) == "corrected"


@pytest.mark.parametrize("time_out", [0, 2000])
def test_a_write_does_not_land_once_its_node_has_given_it_up(unstarted, time_out):
    cluster = unstarted()
    with Relays(cluster) as relays:
        leader, sender = leader_and_sender(cluster)
        write = "INSERT INTO t VALUES ('2026-03-01', '{}')".format
        relays.held_from = b"stuck"
        with Wire(sender) as wire:
            wire.send(query(f"SET statement_timeout = {time_out}"))
            wire.tags()
            wire.send(query(write("stuck")))
            assert relays.has_held.wait(PATIENCE)
            relays.delays = {(sender.number, node.number): 3600 for node in cluster.nodes}
            assert wire.sqlstate() == "40003"
        eventually(lambda: leader.sql(write("corrected")))
        relays.goes_on.set()
        assert {eventually(lambda: leader.value("SELECT v FROM t")) for _ in range(20)} == {"corrected"}


@pytest.mark.parametrize("dropped, status", [("w", 204), ("v", 503)])
def test_lines_that_are_under_way_fail_only_for_a_dropped_column_that_they_give(unstarted, dropped, status):
    cluster = unstarted()
    with Relays(cluster) as relays, ThreadPoolExecutor() as pool:
        leader, sender = leader_and_sender(cluster)
        relays.held_from = b"stuck"
        sending = pool.submit(post, sender, "/api/v2/write?precision=s", b't v="stuck" 1772323201')
        assert relays.has_held.wait(PATIENCE)
        leader.sql(f"ALTER TABLE t DROP {dropped}")
        relays.goes_on.set()
        assert sending.result()[0] == status


def write_before_reading(one):
    one.execute("CREATE TABLE u (k int PRIMARY KEY, v int, w int); INSERT INTO u VALUES (1, 0), (2, 0)")
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO u VALUES (7, 7)")
    one.execute("UPDATE u SET v = v + 1 WHERE k <> 2; INSERT INTO u VALUES (1, 9), (2, 9) ON CONFLICT DO NOTHING")


@pytest.mark.parametrize("between", ["", "TABLE t"])
def test_repeatable_read_reads_its_own_rows_beside_others_changes_of_other_rows(one, other, between):
    write_before_reading(one)
    other.sql("INSERT INTO u VALUES (3, 3)")
    one.execute(between)
    assert one.execute("SELECT k, v FROM u ORDER BY k").fetchall() == [(1, 1), (2, 0), (7, 8)]
    one.execute("COMMIT")
    assert other.sql("SELECT k, v FROM u ORDER BY k") == [(1, 1), (2, 0), (3, 3), (7, 8)]


@pytest.mark.parametrize(
    "steps",
    [
        "DELETE FROM u WHERE k = 7",
        "TRUNCATE u; INSERT INTO u VALUES (7, 1)",
        "ALTER TABLE u ADD x text; UPDATE u SET x = 'a'",
        "ALTER TABLE u DROP w",
        "CREATE TABLE r (k int); INSERT INTO r VALUES (1); TRUNCATE r; INSERT INTO r VALUES (2); DROP TABLE u; ALTER TABLE r RENAME TO u",
    ],
)
def test_repeatable_read_takes_no_change_of_its_own_for_anothers(one, other, steps):
    write_before_reading(one)
    other.sql("INSERT INTO u VALUES (3, 3)")
    one.execute(steps)
    assert one.execute("TABLE u").fetchall()
    if steps.startswith("TRUNCATE"):
        # The other's row would be left.
        with pytest.raises(errors.SerializationFailure):
            one.execute("COMMIT")


SET_V = "INSERT INTO t VALUES ('2026-03-01', '{}')".format
#: What a client sends first (`None` if it speaks HTTP), the statement that gets stuck, and some bytes of its call.
LATE_WRITES = {
    "write": ("", SET_V("stuck"), b"stuck"),
    "line": (None, 't v="stuck" 1772323200', b"stuck"),
    "deletion": ("", "DELETE FROM t", b"\x0adelete-for"),
    "commit": (f"BEGIN; {SET_V('late')}; COMMENT ON TABLE t IS 'stuck'", "COMMIT", b"stuck"),
}


@pytest.mark.parametrize("kind", LATE_WRITES)
def test_a_write_whose_client_has_hung_up_undoes_no_correction(unstarted, kind):
    cluster = unstarted()
    first, late, mark = LATE_WRITES[kind]
    with Relays(cluster) as relays:
        until_whole(cluster)
        leader, sender = leader_and_sender(cluster)
        with Wire(sender) as wire, contextlib.closing(HTTPConnection("127.0.0.1", sender.http_port)) as http:
            wire.send(query(first or ""))
            assert b"E" not in wire.tags()
            relays.held_from = mark
            http.request("POST", "/api/v2/write?precision=s", late) if first is None else wire.send(query(late))
            assert relays.has_held.wait(PATIENCE)
        eventually(lambda: leader.sql(SET_V("corrected")))
        relays.goes_on.set()
        with pytest.raises(TimeoutError):
            wait_until(lambda: eventually(lambda: leader.sql("SELECT v FROM t")) != [("corrected",)], "it has landed", 2)


def test_nor_does_it_once_its_table_has_got_a_tag(unstarted):
    cluster = unstarted()
    path, line = "/api/v2/write?precision=s", 't,{} v="{}" 60'.format

    def save(node, *fields):
        wait_until(lambda: post(node, path, line(*fields).encode())[0] == 204, "it is saved")

    with Relays(cluster) as relays:
        until_whole(cluster)
        cluster.sql("CREATE TABLE t (time timestamptz, a text, v text, PRIMARY KEY (time, a)) WITH (shards = 1)")
        save(cluster.node(1), "a=x1", "first")
        leader, sender = leader_and_another(cluster)
        # With a fresh stamp, so that the first line does not count as overtaking it.
        sender.sql("TABLE t")
        relays.held_from = b"stuck"
        with contextlib.closing(HTTPConnection("127.0.0.1", sender.http_port)) as client:
            client.request("POST", path, line("a=x1", "stuck"))
            assert relays.has_held.wait(PATIENCE)
        save(leader, "a=x2,b=z", "other")
        save(leader, "a=x1", "corrected")
        relays.goes_on.set()
        value = "SELECT v FROM t WHERE a = 'x1'"
        with pytest.raises(TimeoutError):
            wait_until(lambda: eventually(lambda: leader.value(value)) != "corrected", "it has landed", 2)


@known_issue("a statement that finds no row logs nothing, and so overtakes no write")
def test_a_row_whose_client_has_hung_up_does_not_land_after_its_deletion(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        # On a busy host the deletion may outlast the deadline.
        for attempt in range(10):
            until_whole(cluster)
            leader, sender = leader_and_sender(cluster)
            sender.sql("TABLE t")
            stuck, time_of_row = f"stuck {attempt}", "'2026-03-01 00:00:01'"
            relays.has_held, relays.goes_on, relays.held_from = threading.Event(), threading.Event(), stuck.encode()
            with Wire(sender) as wire:
                wire.send(query(f"INSERT INTO t VALUES ({time_of_row}, '{stuck}')"))
                relays.has_held.wait(5)
            eventually(lambda: leader.sql(f"DELETE FROM t WHERE time = {time_of_row}"))
            relays.goes_on.set()
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: (stuck,) in eventually(lambda: leader.sql("SELECT v FROM t")), "it has landed", 5)
                raise StillBroken("the deletion is undone")
            eventually(lambda: leader.sql("DROP TABLE IF EXISTS t"))


def test_other_writes_go_on_while_a_leader_asks_a_slow_node_after_its_clients(unstarted):
    cluster = unstarted()
    is_over, saved = threading.Event(), []

    def write(node):
        with node.connect() as own:
            while not is_over.is_set():
                own.execute(SET_V("again"))
                saved.append(node)

    def many_pass_one_write():
        before = saved.count(leader)
        sender.sql(SET_V("slow"))
        return saved.count(leader) - before > 12

    with Relays(cluster) as relays, ThreadPoolExecutor(7) as pool:
        until_whole(cluster)
        leader, sender = leader_and_sender(cluster)
        relays.delays[leader.number, sender.number] = 0.5
        writers = [pool.submit(write, node) for node in [leader] + [sender] * 6]
        try:
            wait_until(lambda: sender in saved, "the slow node's writes are saved")
            wait_until(many_pass_one_write, "many writes have passed one of the slow node's")
        finally:
            is_over.set()
        for writer in writers:
            writer.result()


def test_writes_that_overtake_one_another_are_all_saved_while_their_clients_wait(one, shared_cluster):
    one.execute("CREATE TABLE r (time timestamptz PRIMARY KEY, v int) WITH (shards = 1, time_window = '1 day')")

    def write(client):
        rows = "('2026-03-01', {0})" + ", ('2026-03-05', {0})" * (client % 2)
        with shared_cluster.node(1 + client % 3).connect() as own:
            return [own.execute(f"INSERT INTO r VALUES {rows.format(it)}").rowcount for it in range(40)]

    with ThreadPoolExecutor(6) as pool:
        assert list(pool.map(write, range(6))) == [[1] * 40, [2] * 40] * 3
    assert one.execute("SELECT v FROM r").fetchall() == [(39,)] * 2
