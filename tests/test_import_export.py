"""Files that `trefoil export` writes are read by DuckDB and by `trefoil import`, which names a bad row."""

import gzip
import itertools
import math
from datetime import datetime, timezone

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import trefoil

COLUMNS = """time timestamptz, "the key" text, n smallint, d double precision, r real, b boolean, i integer,
             big bigint, note text, PRIMARY KEY (time, "the key", n)"""
TIME = datetime(2026, 3, 4, 5, 6, 7, 89, timezone.utc)
ROWS = [
    (TIME, "plain", 1, 0.1, 0.5, True, -5, 2**63 - 1, "a"),
    (TIME, 'with "quotes", and\na line', 2, -0.0, math.inf, False, 2**31 - 1, -(2**63), ""),
    (datetime(1969, 1, 1, tzinfo=timezone.utc), "é", -3, 1e-310, None, None, None, None, None),
    (TIME, "\\.", 4, math.nan, 1.5, True, 0, 0, "\\."),
]
numbers = itertools.count()


@pytest.fixture
def table(shared_cluster):
    def make():
        name = f"t{next(numbers)}"
        shared_cluster.sql(f"CREATE TABLE {name} ({COLUMNS})")
        return name

    return make


def run(cluster, *arguments, **options):
    return trefoil(*arguments, "--url", cluster.url, **options)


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
