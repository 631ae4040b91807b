"""A transaction of any size is read back, and then saved or undone whole."""

import contextlib
import random

import pytest
from psycopg import errors

from harness import container, eventually, listing, wait_until
from harness.known_issues import StillBroken, known_issue
from harness.steps.transactions import FILL, KINDS, LOOK, REPLACING, ROWS, outcome, put, rows, waiting

VALUES = [f"v{it}" for it in range(32)]
BULKY = f"CREATE TABLE bulky ({', '.join(f'{it} float8' for it in VALUES)})"
#: About 60 MiB, which do not compress.
LARGE = f"INSERT INTO bulky SELECT {', '.join(['random()'] * len(VALUES))} FROM generate_series(1, 240000)"


@pytest.fixture
def one(node):
    with contextlib.closing(node.connect()) as connection:
        yield connection


def fill(node, table, count):
    node.sql(f"CREATE TABLE {table} (time timestamptz, k int, v int, PRIMARY KEY (time, k)) WITH (shards = 1)")
    node.sql(f"""INSERT INTO {table} SELECT '2026-03-01Z'::timestamptz + g / 100 * interval '1 s', g % 100, 100
        FROM generate_series(0, {count - 1}) g""")
    eventually(lambda: node.sql(f"SELECT count(*) FROM {table}"))


def bytes_on_disk(cluster):
    total = 0
    for file in listing(cluster.node(1).data, "replicas/**"):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def load_gibibytes(connection, count):
    """Rows whose notes have 4 KiB, and compress to about a quarter. Returns their number."""
    digits, seconds = random.Random(1).randbytes(4 << 20).hex(), 4096
    for gibibyte in range(count):
        with connection.cursor().copy("COPY t FROM STDIN") as copy:
            for n in range(gibibyte * seconds * 64, (gibibyte + 1) * seconds * 64):
                second, at = n // 64, n * 2053 % (len(digits) - 2048)
                time = f"2026-03-01 {second // 3600}:{second // 60 % 60}:{second % 60}Z"
                copy.write(f"{time}\t{n % 64}\t{n}\t{digits[at : at + 2048] * 2}\n")
    return count * seconds * 64


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
def test_a_load_of_four_times_the_memory_is_read_back_and_ended(small, end):
    small.sql("CREATE TABLE t (time timestamptz, k int, v int, note text, PRIMARY KEY (time, k)) WITH (shards = 2)")
    small.sql("INSERT INTO t VALUES ('2026-03-01Z', -1, -1, '')")
    summary, before = "SELECT count(*), sum(v), sum(length(note)) FROM t", [(1, -1, 0)]
    with contextlib.closing(small.connect()) as one:
        one.execute("BEGIN")
        count = load_gibibytes(one, 2)
        after = [(count + 1, sum(range(count)) - 1, 4 * 512 * container.MIB)]
        assert (one.execute(summary).fetchall(), small.sql(summary)) == (after, before)
        one.execute(end)
    assert eventually(lambda: small.sql(summary)) == (after if end == "COMMIT" else before)
    if end == "ROLLBACK":
        wait_until(lambda: bytes_on_disk(small) < 64 * container.MIB, "the staged rows have left the disk")
    small.verify()


def test_a_large_reload_that_was_read_back_is_undone_by_a_hang_up(one, node):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}; ALTER TABLE t ADD note text")
    one.execute("BEGIN; DELETE FROM t; INSERT INTO t SELECT g, 0, repeat('x', 100000) || g FROM generate_series(2, 200) g")
    assert one.execute("SELECT count(*) FROM t").fetchone() == (199,)
    one.close()
    assert rows(node) == ROWS


@pytest.mark.parametrize("distribute", ["auto", "on"])
def test_so_is_a_large_deletion(one, node, distribute):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}")
    one.execute(f"SET trefoil.distribute = {distribute}; INSERT INTO t SELECT g, 0 FROM generate_series(4, 120000) g")
    one.execute(f"BEGIN; DELETE FROM t WHERE k > 2; {put((5, 50))}; UPDATE t SET v = v + 1 WHERE k > 1")
    assert one.execute(LOOK).fetchall() == [(1, 10), (2, 21), (5, 51)]
    one.close()
    assert node.sql("SELECT count(*), sum(v) FROM t") == [(120_000, 60)]


def test_a_large_move_to_a_new_column_that_is_read_back_outlasts_a_rollback(up):
    fill(node := up(1, memory="1GiB"), "t", 1_500_000)
    with contextlib.closing(node.connect()) as one:
        one.execute("BEGIN; ALTER TABLE t ADD w bigint; UPDATE t SET w = v, v = NULL")
        assert one.execute("SELECT count(v), count(w) FROM t").fetchone() == (0, 1_500_000)
        one.execute("ROLLBACK")
    assert eventually(lambda: node.value("SELECT count(v) FROM t")) == 1_500_000


def test_a_large_serializable_reload_beside_another_writer_leaves_the_old_rows_or_the_new(up):
    node = up(1, memory="1GiB")
    fill(node, "t", 2_000_000), fill(node, "staging", 2_000_000)
    with contextlib.closing(node.connect()) as one:
        one.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM t WHERE time >= (SELECT min(time) FROM staging)")
        eventually(lambda: node.sql("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t VALUES ('2026-03-05Z', 500, 1); COMMIT"))
        assert outcome(one, "INSERT INTO t TABLE staging; COMMIT") == "40001"
    assert eventually(lambda: node.value("SELECT count(*) FROM t")) == 2_000_001


def test_a_large_deletion_hides_no_update_of_anothers(one, node):
    fill(node, "t", 200_000)
    node.sql(f"{BULKY}; INSERT INTO t VALUES ('2026-03-05Z', 1, 100)")
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE time < '2026-03-02Z'")
    assert one.execute("SELECT v FROM t").fetchall() == [(100,)]
    node.sql("INSERT INTO t VALUES ('2026-03-05Z', 1, 110)")
    one.execute(LARGE)
    upsert = "INSERT INTO t VALUES ('2026-03-05Z', 1, 101) ON CONFLICT (time, k) DO UPDATE SET v = excluded.v"
    assert outcome(one, f"{upsert}; COMMIT") == "40001"
    assert node.sql("SELECT count(*), max(v) FROM t") == [(200_001, 110)]


def test_repeatable_read_reads_its_own_large_update_and_not_a_later_one(one, node):
    one.execute(f"CREATE TABLE t {REPLACING}; INSERT INTO t SELECT generate_series(1, 110000), 0")
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET v = v + 1")
    node.sql("INSERT INTO t SELECT generate_series(1, 120000), 7")
    assert one.execute("SELECT v, count(*) FROM t GROUP BY v").fetchall() == [(1, 110_000)]
    assert outcome(one, "COMMIT") == "40001"
    assert node.sql("SELECT DISTINCT v FROM t") == [(7,)]


@pytest.mark.parametrize("change", ["UPDATE t SET v = v + 1", "TRUNCATE t; INSERT INTO t VALUES (1, 1)"])
def test_an_update_waits_for_a_large_change_of_its_table(one, node, change):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; INSERT INTO t SELECT generate_series(1, 120000), 0")
    one.execute(f"BEGIN; {change}")
    with contextlib.closing(node.connect()) as second, waiting(second, "UPDATE t SET v = v + 10 WHERE k = 1", "UPDATE 1"):
        one.execute("COMMIT")
    assert node.value("SELECT v FROM t WHERE k = 1") == 11


def test_a_duplicate_key_is_found_after_a_large_deletion(one, node):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; INSERT INTO t SELECT generate_series(1, 120000), 0")
    assert outcome(one, f"DELETE FROM t WHERE k > 2; {put((2, 0), (3, 0))}") == "23505"
    assert node.value("SELECT count(*) FROM t") == 120_000
    one.execute(f"DELETE FROM t WHERE k > 2; {put((0, 1), (3, 1))}")
    assert rows(node) == [(0, 1), (1, 0), (2, 0), (3, 1)]


def test_a_long_insert_with_too_many_series_at_its_end_saves_nothing(up):
    node = up(1, memory="1GiB")
    node.sql("CREATE TABLE t (time timestamptz, k bigint, v bigint, PRIMARY KEY (time, k))")
    rows = "SELECT to_timestamp(1772323200 + g / 1000::float8), greatest(g, 4000000), g FROM generate_series(1::bigint, 8000000) g"
    with pytest.raises(errors.OutOfMemory, match="series"):
        node.sql(f"INSERT INTO t {rows}")
    assert eventually(lambda: node.value("SELECT count(*) FROM t")) == 0


@known_issue("a leader does not see the series that other leaders have admitted")
def test_transactions_on_different_leaders_share_the_room_for_series(up):
    cluster, tables = up(memory="1GiB"), "abc"
    for table in tables:
        cluster.sql(f"CREATE TABLE {table} (time timestamptz, k text, PRIMARY KEY (time, k)) WITH (shards = 1)")
        cluster.sql(f"INSERT INTO {table} VALUES ('2026-03-01', 'first')")

    def with_two_leaders():
        led = {it.node: table for table in tables for it in cluster.replicas(table) if it.leader}
        return len(led) > 1 and list(led.values())[:2]

    # A node has room for 341 MiB of series, and each load has over 200.
    load = "INSERT INTO {} SELECT '2026-03-01', repeat(md5(n::text), 4) FROM generate_series(1, 450000) n".format
    first, second = wait_until(with_two_leaders, "two tables have different leaders")
    with contextlib.closing(cluster.connect()) as one, contextlib.closing(cluster.connect()) as other:
        one.execute(f"BEGIN; {load(first)}")
        outcomes = [outcome(other, f"BEGIN; {load(second)}"), outcome(one, "COMMIT"), outcome(other, "COMMIT")]
    counts = [eventually(lambda: cluster.value(f"SELECT count(*) FROM {it}")) for it in (first, second)]
    if counts == [450_001, 450_001]:
        raise StillBroken("both loads were saved")
    assert sorted(counts) == [1, 450_001], outcomes


def test_a_long_insert_from_a_query_is_one_write(one, node):
    one.execute("CREATE TABLE u (k int PRIMARY KEY, note text)")
    insert = "INSERT INTO u SELECT g % 90000, repeat('x', 1000) || g FROM generate_series({}, 90000) g ORDER BY g".format
    assert outcome(one, insert(0)) == "23505"
    assert node.value("SELECT count(*) FROM u") == 0
    assert one.execute(insert(1)).rowcount == 90_000


@pytest.mark.parametrize("last_key", [1, 4])
def test_an_insert_of_over_a_gibibyte_with_a_key_twice_saves_nothing(one, node, last_key):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}; ALTER TABLE t ADD note text")
    keys = f"coalesce(nullif(g, 140000), {last_key})"
    assert outcome(one, f"INSERT INTO t SELECT {keys}, 0, repeat('x', 8000) FROM generate_series(4, 140000) g") == "23505"
    assert rows(node) == ROWS


def test_an_insert_of_over_four_million_rows_saves_each_once(one, node):
    one.execute("CREATE TABLE u (a bigint, b bigint, c bigint)")
    count = one.execute("INSERT INTO u SELECT g, g, g FROM generate_series(1::bigint, 7500000) g").rowcount
    assert (count, node.value("SELECT count(*) FROM u")) == (7_500_000, 7_500_000)


@pytest.mark.parametrize("kind", ["keyed", "series"])
@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_a_large_reload_can_change_its_own_rows(one, node, kind, level):
    one.execute(f"CREATE TABLE t {KINDS[kind]}; {FILL}; CREATE TABLE u AS SELECT k, v FROM t")
    one.execute("INSERT INTO t SELECT g, 0 FROM generate_series(4, 110000) g")
    one.execute(f"BEGIN ISOLATION LEVEL {level}; TRUNCATE t; {put((4, 4), (5, 5), (6, 6))}")
    one.execute(f"UPDATE t SET v = 40 WHERE k = 4; DELETE FROM t WHERE v < 9; {put((5, 50))}; INSERT INTO t TABLE u; COMMIT")
    assert rows(node) == [*ROWS, (4, 40), (5, 50)]


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_a_large_update_does_not_conflict_with_its_own_transaction(one, level):
    columns = ", ".join(f"{it} float8" for it in VALUES)
    one.execute(f"CREATE TABLE t (time timestamptz, {columns}, PRIMARY KEY (time)) WITH (time_window = '1 day', shards = 1)")
    one.execute(f"""INSERT INTO t SELECT '2026-03-01Z'::timestamptz + g * interval '1 s' {", 1 + random()" * len(VALUES)}
        FROM generate_series(0, 345599) g""")
    one.execute("CREATE TABLE factor AS SELECT 1000 AS n")
    eventually(lambda: one.execute("SELECT count(*) FROM t"))
    one.execute(f"BEGIN ISOLATION LEVEL {level}; DELETE FROM t WHERE time = '2026-03-01Z'")
    one.execute("UPDATE t SET v0 = 7 WHERE time = '2026-03-04 23:00Z'")
    scaled = ", ".join(f"{it} = {it} * (SELECT max(n) FROM factor)" if it == "v0" else f"{it} = {it} * 1000" for it in VALUES)
    assert one.execute(f"UPDATE t SET {scaled}").rowcount == 345599
    one.execute("COMMIT")
    found = eventually(lambda: one.execute("SELECT count(*), min(v1) >= 1000, max(v1) < 2000, max(v0) FROM t"))
    assert found.fetchone() == (345599, True, True, 7000)


def test_a_deletion_of_many_series_is_undone_by_its_savepoint(one, node):
    one.execute("CREATE TABLE t (time timestamptz, k int, v int, PRIMARY KEY (time, k)) WITH (shards = 1)")
    one.execute("""INSERT INTO t SELECT '2026-03-01Z'::timestamptz + g / 10 * interval '1 s', g % 10, 0
        FROM generate_series(0, 1199999) g""")
    eventually(lambda: one.execute("SELECT count(*) FROM t"))
    for end, left in ("ROLLBACK", (1200000, 0)), ("COMMIT", (119999, 7)):
        assert one.execute("BEGIN").execute("DELETE FROM t WHERE time < '2026-03-01 00:00:02Z'").rowcount == 20
        one.execute("SAVEPOINT s")
        for is_kept in False, True:
            assert one.execute("DELETE FROM t WHERE k > 0").rowcount == 1080000 - 18
            assert one.execute("SELECT count(*) FROM t").fetchone() == (119998,)
            if not is_kept:
                one.execute("ROLLBACK TO s")
                assert one.execute("SELECT count(*) FROM t").fetchone() == (1199980,)
        one.execute("INSERT INTO t VALUES ('2026-03-01Z', 1, 7)")
        assert node.value("SELECT count(*) FROM t") == 1200000
        one.execute(end)
        assert node.sql("SELECT count(*), max(v) FROM t") == [left]


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
def test_a_reload_puts_its_rows_back_after_a_large_write_to_another_table(one, node, level):
    one.execute(f"CREATE TABLE t {REPLACING}; {FILL}; CREATE TABLE factor AS SELECT k, 7 AS v FROM t WHERE k > 1; {BULKY}")
    one.execute(f"BEGIN ISOLATION LEVEL {level}; DELETE FROM t WHERE k IN (SELECT k FROM factor)")
    node.sql(put((1, 8)))
    one.execute(LARGE)
    assert (rows(node), node.value("SELECT count(*) FROM bulky")) == ([(1, 8), *ROWS[1:]], 0)
    one.execute("INSERT INTO t (k, v) TABLE factor; COMMIT")
    assert (rows(node), node.value("SELECT count(*) FROM bulky")) == ([(1, 8), (2, 7), (3, 7)], 240_000)


@pytest.fixture(
    params=[f"{put((1, 0), (7, 0))} ON CONFLICT DO NOTHING", "INSERT INTO t (k, v) SELECT generate_series(-100100, 7), 0"],
    ids=["do nothing", "many rows"],
)
def has_written(one, request):
    one.execute(f"CREATE TABLE t {REPLACING}; {FILL}")
    one.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; {request.param}")
    return one


def test_repeatable_read_writes_its_own_rows_again_beside_other_writers(has_written, node):
    node.sql(put((9, 7)))
    has_written.execute("INSERT INTO t (k, v) SELECT generate_series(-100100, 7), 7; COMMIT")
    assert node.sql("SELECT v, count(*) FROM t GROUP BY v") == [(7, 100_109)]


def test_but_none_of_anothers(has_written, node):
    node.sql(put((7, 8)))
    assert outcome(has_written, f"{put((7, 7))}; COMMIT") == "40001"
    assert rows(node) == [*ROWS, (7, 8)]
