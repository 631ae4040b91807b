"""Parquet as Spark, Hive and DuckDB write it: old instants, and columns in the names of folders."""

from datetime import UTC, datetime

import duckdb
import pyarrow as pa
import pyarrow.parquet
import pytest

from harness.steps.import_export import run
from harness.steps.import_forms import TIMES, Table

NOON = datetime(2026, 7, 1, 12, tzinfo=UTC)


@pytest.fixture
def table(shared_cluster, tmp_path):
    return Table(shared_cluster, tmp_path)


def write(file, **columns):
    file.parent.mkdir(parents=True, exist_ok=True)
    pyarrow.parquet.write_table(pa.table(columns), file)
    return file


def load(table, *arguments):
    done = run(table.cluster, "import", table.name, *arguments, check=False)
    return done.stderr if done.returncode else ""


@pytest.mark.parametrize(
    ("time", "has_arrow_schema", "hour"),
    [
        (NOON, False, 12),
        (NOON.replace(year=1500), False, 12),
        (NOON, True, 12),
        (NOON.replace(year=1500), True, 12),
        (NOON.replace(tzinfo=None), True, 10),
    ],
)
def test_an_int96_is_an_instant_unless_its_file_says_that_it_has_no_zone(table, tmp_path, monkeypatch, time, has_arrow_schema, hour):
    rows, file = pa.table({"time": [time], "turbine": ["T1"], "kw": [1.0]}), tmp_path / "spark.parquet"
    pyarrow.parquet.write_table(rows, file, use_deprecated_int96_timestamps=True, store_schema=has_arrow_schema)
    with monkeypatch.context() as environment:
        environment.setenv("PGTZ", "Europe/Berlin")
        assert load(table.create(), file) == ""
    assert table.rows()[0].time == time.replace(hour=hour, tzinfo=UTC)


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_each_file_of_a_lake_gets_its_turbine_from_its_folder(table, tmp_path, suffix):
    for turbine in "T1", "7", "T3":
        file = write(tmp_path / f"turbine={turbine}" / f"0.{suffix}", time=TIMES, kw=[1.5, 2.5])
        if suffix == "csv":
            file.write_text("time,kw\n2026-03-01,1.5\n2026-03-02,2.5\n")
        assert load(table, file, "--create") == ""
    assert table.cluster.sql(f"SELECT turbine, sum(kw) FROM {table.name} GROUP BY 1 ORDER BY 1") == [("7", 4), ("T1", 4), ("T3", 4)]


def test_a_whole_lake_arrives_as_duckdb_reads_it(table, tmp_path):
    lake = tmp_path / "lake"
    duckdb.sql(f"""COPY (SELECT to_timestamp(n // 6) AS time, n::double AS kw, ['North/East', 'a=b c'][n % 2 + 1] AS site,
        'T' || n % 3 AS turbine FROM range(18) t(n)) TO '{lake}' (FORMAT parquet, PARTITION_BY (site, turbine))""")
    expected = duckdb.sql(f"SELECT kw, site, turbine FROM '{lake}/*/*/*.parquet' ORDER BY 1").fetchall()
    (lake / "_SUCCESS").touch()
    (lake / ".part.crc").touch()
    write(lake / "_temporary" / "0.parquet", time=TIMES, kw=[99.0, 99.0])
    assert load(table, lake, "--create") == ""
    assert table.rows("kw, site, turbine") == expected
    (lake / "_delta_log").mkdir()
    assert "deleted rows" in load(table, lake)
    (tmp_path / "empty").mkdir()
    assert "has no files" in load(table, tmp_path / "empty")


def test_the_file_and_the_flags_come_before_a_folder(table, tmp_path):
    table.create()
    own = write(tmp_path / "turbine=T1" / "own.parquet", time=TIMES[:1], Turbine=["T2"], kw=[2.0])
    bare = write(tmp_path / "turbine=T1" / "starts=__HIVE_DEFAULT_PARTITION__" / "bare.parquet", time=TIMES[:1], kw=[3.0])
    renamed = write(tmp_path / "unit=T4" / "starts=5" / "0.parquet", time=TIMES[:1], kw=[4.0])
    assert load(table, own) == load(table, bare, "--set", "turbine=T3") == load(table, renamed, "--rename", "unit=turbine") == ""
    assert table.rows("turbine, kw, starts") == [("T2", 2, None), ("T3", 3, None), ("T4", 4, 5)]


def test_files_whose_folders_have_a_column_that_the_table_lacks_replace_nothing(table, tmp_path):
    table.cluster.sql(f"CREATE TABLE {table.name} (time timestamptz PRIMARY KEY, kw float8) WITH (on_duplicate = 'replace')")
    first, second = (write(tmp_path / f"turbine=T{it}" / "0.parquet", time=TIMES[:1], kw=[float(it)]) for it in (1, 2))
    assert load(table, first) == ""
    assert "--key time,turbine" in load(table, second)
    assert table.cluster.value(f"SELECT kw FROM {table.name}") == 1
    assert load(table, second, "--ignore", "turbine") == ""
    assert table.cluster.value(f"SELECT kw FROM {table.name}") == 2


def test_duckdbs_folder_for_a_null_is_not_taken_for_a_text(table, tmp_path):
    table.cluster.sql(f"CREATE TABLE {table.name} (kw float8, site text)")
    file = write(tmp_path / "site=NULL" / "0.parquet", kw=[1.0])
    assert "--null NULL" in load(table, file)
    assert load(table, file, "--null", "NULL") == load(table, file, "--set", "site=NULL") == ""
    assert table.cluster.sql(f"SELECT site FROM {table.name} ORDER BY 1") == [("NULL",), (None,)]


@pytest.mark.parametrize("log", ["_delta_log/0.json", ".hoodie/hoodie.properties", "metadata/v1.metadata.json"])
def test_no_part_of_a_table_with_a_log_is_imported(table, tmp_path, log):
    file = write(tmp_path / "table" / "data" / "turbine=T1" / "0.parquet", time=TIMES, kw=[1.0, 2.0])
    (tmp_path / "table" / log).parent.mkdir()
    (tmp_path / "table" / log).touch()
    (tmp_path / "link").symlink_to(file.parents[1])
    table.create()
    for named in file, *file.parents[:3], tmp_path / "link":
        assert "deleted rows" in load(table, named)
    assert table.rows() == []
