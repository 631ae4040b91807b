"""Files that `trefoil export` writes are read by DuckDB and by `trefoil import`, which names a bad row."""

import gzip
import itertools
import math
import os
import subprocess
from datetime import datetime, timezone
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.command import BINARY
from harness.steps.import_export import run

COLUMNS = """time timestamptz, "the key" text, n smallint, d double precision, r real, b boolean, i integer,
             big bigint, note text, PRIMARY KEY (time, "the key", n)"""
TIME = datetime(2026, 3, 4, 5, 6, 7, 89, timezone.utc)
ROWS = [
    (TIME, " spaced", 1, 0.1, 0.5, True, -5, 2**63 - 1, "a "),
    (TIME, 'with "quotes", and\na line', 2, -0.0, math.inf, False, 2**31 - 1, -(2**63), ""),
    (datetime(1969, 1, 1, tzinfo=timezone.utc), "é", -3, 1e-310, None, None, None, None, None),
    (TIME, "\\.", 4, math.nan, 1.5, True, 0, 0, "\\."),
]
numbers = itertools.count()


@pytest.fixture
def table(shared_cluster):
    def make():
        name = f"t{next(numbers)}"
        shared_cluster.sql(f"CREATE TABLE {name} ({COLUMNS}) WITH (on_duplicate = 'replace')")
        return name

    return make


def shown(rows):
    """As text, in which NaN equals itself and zero has its sign."""
    return sorted(repr((row[0].astimezone(timezone.utc), *row[1:])) for row in rows)


@pytest.mark.parametrize("name", ["out.csv", "out.csv.gz", "out.parquet"])
def test_an_export_is_read_by_duckdb_and_imported_as_it_was(shared_cluster, table, tmp_path, name):
    cluster, source, copy, file = shared_cluster, table(), table(), tmp_path / name
    for row in ROWS:
        cluster.sql(f"INSERT INTO {source} VALUES ({', '.join(['%s'] * len(row))})", row)
    assert "wrote 4 rows" in run(cluster, "export", source, file).stdout
    reader = f"'{file}'" if name.endswith("parquet") else f"read_csv('{file}', allow_quoted_nulls = false)"
    read = duckdb.sql(f"SELECT * FROM {reader}").to_arrow_table()
    assert shown(tuple(row.values()) for row in read.to_pylist()) == shown(ROWS)
    assert "saved 4 rows" in run(cluster, "import", copy, file).stdout
    assert shown(cluster.sql(f"SELECT * FROM {copy}")) == shown(ROWS)


MANY_TYPES = """
    SELECT n, n::smallint AS "a, b", n / 8.0::float8, n::real / 3, n / 7.0, n::numeric(12, 2), n % 2 = 0, NULL,
        nullif(repeat('a,"', n % 4), 'a,"'), n::varchar(9), timestamptz '2026-01-01' + n * interval '1.5 s',
        timestamp '2026-01-01' + n * interval '1 h', date '2026-01-01' + n, time '12:00', n * interval '1 h',
        ARRAY[n, NULL], ARRAY['a b', n::text], ARRAY[n / 4.0], 'ab'::bytea, pg_typeof(n)
    FROM generate_series(-9000, 9000) AS g(n)"""


@pytest.mark.parametrize(
    "query",
    [MANY_TYPES, f"{MANY_TYPES} WHERE n > 9000", "SELECT FROM generate_series(1, 3)", "SELECT * FROM pg_type WHERE oid < 9999"],
    ids=["many types", "no rows", "no columns", "the catalog"],
)
def test_a_csv_export_has_what_copy_gives(shared_cluster, tmp_path, query):
    run(shared_cluster, "export", query, tmp_path / "out.csv")
    with shared_cluster.connect() as connection:
        with connection.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT csv, HEADER)") as copy:
            assert (b"".join(copy) == (tmp_path / "out.csv").read_bytes()) is True


def test_duckdbs_files_of_several_batches_go_in_and_a_query_comes_out(shared_cluster, table, tmp_path):
    cluster = shared_cluster
    rows = """SELECT repeat('x', 500) AS note, 'k' || range AS "the key", range % 7 AS n,
                     timestamp '2026-01-01' + to_seconds(range) AS time, (range / 4)::decimal(12, 2) AS d
              FROM range(40000)"""
    for name in ["in.csv", "in.parquet"]:
        duckdb.sql(f"COPY ({rows}) TO '{tmp_path / name}'")
        run(cluster, "import", into := table(), tmp_path / name)
        run(cluster, "export", f"SELECT time, d, note FROM {into} WHERE n = 3;", tmp_path / "out.parquet")
        totals = "SELECT count(*), sum(d)::double, epoch(max(time)), min(note) FROM "
        assert duckdb.sql(f"{totals} '{tmp_path}/out.parquet'").fetchall() == duckdb.sql(f"{totals} ({rows}) WHERE n = 3").fetchall()


def test_a_bad_row_is_named_by_its_file_and_line(shared_cluster, table, tmp_path):
    cluster, into = shared_cluster, table()
    header, good = 'n,"the key",time,note\n', '1,"two\nlines",2026-01-01,' + "x" * 1000 + "\n"
    for text, problem in [
        (header + good + "\nx,k,2026-01-01,\n", 'line 5, column "n"'),
        (header + good * 20000 + "1,,2026-01-01,\n", 'line 40002, column "the key"'),
        (header + good + "1,k,2999-01-01,\n", 'line 4, column "time"'),
        (header + good + '1,"k,2026-01-01,\n2,k,2026-01-01,\n', "line 4: a quotation is never closed"),
        ("n,nothing\n1,2\n", 'column "nothing"'),
    ]:
        (file := tmp_path / "bad.csv.gz").write_bytes(gzip.compress(text.encode(), 1))
        failed = run(cluster, "import", into, file, check=False)
        assert failed.returncode != 0 and f"{file}: {problem}" in failed.stderr

    for keys, n, problem in [
        (["a", "b"], [1, 70000], 'row 2, column "n": 70000 does not fit'),
        (["a", "b"], [1.0, 1.5], 'row 2, column "n": 1.5 does not fit'),
        (["a", None], [1, 2], 'row 2, column "the key"'),
    ]:
        pq.write_table(pa.table({"time": [TIME] * 2, "the key": keys, "n": n}), file := tmp_path / "bad.parquet")
        assert f"{file}: {problem}" in run(cluster, "import", into, file, check=False).stderr


def test_an_export_that_fails_leaves_no_file(shared_cluster, tmp_path):
    query = "SELECT 1 / (100000 - n) AS x FROM generate_series(1, 100000) s(n)"
    for name in ["out.csv", "out.parquet"]:
        assert "division by zero" in run(shared_cluster, "export", query, tmp_path / name, check=False).stderr
    assert list(tmp_path.iterdir()) == []


def test_parquet_values_are_saved_as_copy_would_save_them_or_refused(shared_cluster, table, tmp_path):
    cluster, into, file = shared_cluster, table(), tmp_path / "in.parquet"
    int96 = {"use_deprecated_int96_timestamps": True, "store_schema": False}

    def imported(column, values, **options):
        pq.write_table(pa.table({"time": [TIME], "the key": ["k"], "n": [1], column: values}), file, **options)
        return run(cluster, "import", into, file, check=False)

    for column, values, options in [
        ("i", pa.array([2.7]).dictionary_encode(), {}),
        ("r", pa.array([1e60]).dictionary_encode(), {}),
        ("r", ["1e50"], {}),
        ("r", [1e-60], {}),
        ("d", ["1e400"], {}),
        ("big", [2.0**63], {}),
        ("big", pa.array([2**63], pa.uint64()), {}),
        ("i", pa.array([Decimal("2.5")]), {}),
        ("big", [TIME], {}),
        ("b", [5], {}),
        ("note", [b"\xff"], {}),
        ("time", pa.array([1767225600]).dictionary_encode(), {}),
        ("time", [datetime(2600, 1, 1)], int96),
        ("time", pa.array([2**62], pa.timestamp("ms")), {}),
    ]:
        done = imported(column, values, **options)
        assert done.returncode != 0 and f'row 1, column "{column}"' in done.stderr, (values, done)
    assert cluster.sql(f"SELECT * FROM {into}") == []

    for column, values, options, saved in [
        ("i", pa.array([2.0]).dictionary_encode(), {}, 2),
        ("i", pa.array([Decimal("3.00")]), {}, 3),
        ("i", [True], {}, 1),
        ("i", [None], {}, None),
        ("r", pa.array(["1.5"]).dictionary_encode(), {}, 1.5),
        ("d", pa.array([Decimal("0.123456789012345678")]), {}, 0.123456789012345678),
        ("b", [1.0], {}, True),
        ("b", ["off"], {}, False),
        ("note", ["é".encode()], {}, "é"),
        ("note", [1.5], {}, "1.5"),
        ("time", [TIME], int96, TIME),
        ("time", [TIME.isoformat()], {}, TIME),
        ("time", pa.array([int(TIME.timestamp()) * 10**9 + 89_999], pa.timestamp("ns", "Asia/Tokyo")), {}, TIME),
    ]:
        assert imported(column, values, **options).returncode == 0, values
        assert cluster.value(f"SELECT {column} FROM {into}") == saved


def test_no_line_of_csv_is_passed_over_unless_it_is_empty_or_a_header(shared_cluster, table, tmp_path):
    into, file = table(), tmp_path / "in.csv"
    for text, flags, problem in [
        (b"time,the key,n\r2026-01-01,a,1\r2026-01-01,b,x\r", [], 'line 3, column "n"'),
        (b"2026-01-01,a,1\n", [], 'column "2026-01-01"'),
        (b"", [], "the file is empty"),
        (b"", ["--no-header"], "the file is empty"),
        (b"time\tthe key\tn\n\t\t1\n", ["--delimiter", "\t"], "line 2"),
    ]:
        file.write_bytes(text)
        done = run(shared_cluster, "import", into, file, *flags, check=False)
        assert done.returncode != 0 and problem in done.stderr, done
    for text, count in [(b"time,the key,n\r\n", 0), (b'time,the key,n\r\n2026-01-01,"a\r\r\nb",1\r\n\r\n', 1)]:
        file.write_bytes(text)
        assert f"saved {count} rows" in run(shared_cluster, "import", into, file).stdout
    assert shared_cluster.value(f'SELECT "the key" FROM {into}') == "a\r\r\nb"


def test_an_export_replaces_only_a_plain_file_and_keeps_it_as_private(shared_cluster, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe.csv")
    assert run(shared_cluster, "export", "SELECT 1", pipe, check=False).returncode != 0 and pipe.is_fifo()
    (file := tmp_path / "private.csv").touch(0o600)
    run(shared_cluster, "export", "SELECT 1 AS n", file)
    assert (file.read_text(), file.stat().st_mode & 0o777) == ("n\n1\n", 0o600)


def test_an_export_does_not_replace_a_link_to_its_own_output(shared_cluster, tmp_path):
    (link := tmp_path / "stdout.csv").symlink_to("/proc/self/fd/1")  # As /dev/stdout is.
    with open(tmp_path / "out", "w") as out:
        done = subprocess.run([BINARY, "export", "SELECT 1", link, "--url", shared_cluster.url], stdout=out)
    assert done.returncode != 0 and link.is_symlink()


def test_a_list_is_not_flattened_into_text(shared_cluster, table, tmp_path):
    into, file = table(), tmp_path / "in.parquet"
    pq.write_table(pa.table({"time": [TIME], "the key": ["k"], "n": [1], "note": [["a, b", None]]}), file)
    done = run(shared_cluster, "import", into, file, check=False)
    assert done.returncode != 0 and 'column "note"' in done.stderr, done


def test_a_numeric_goes_to_parquet_as_a_double_unless_it_would_lose_digits(shared_cluster, tmp_path):
    file = tmp_path / "out.parquet"
    run(shared_cluster, "export", "SELECT unnest(ARRAY[100.0 / 8, -3 * 0.1, 0, -7, NULL, '-Infinity']) AS x", file)
    assert pq.read_table(file)["x"].to_pylist() == [12.5, -0.3, 0, -7, None, -math.inf]
    run(shared_cluster, "export", f"SELECT sum({2**53 + 1})", file)
    assert pq.read_table(file)["sum"].to_pylist() == [2**53 + 1]
