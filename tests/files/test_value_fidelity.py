"""An import or an export carries each value as it is, or names what stands in its way."""

import random
import subprocess
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from itertools import count

import duckdb
import pyarrow as pa
import pyarrow.parquet as parquet
import pytest

from harness import PATIENCE, trefoil, wait_until
from harness.command import BINARY
from harness.steps.reported_saves import load

READINGS = "time timestamptz, tag text, v float8, PRIMARY KEY (time, tag)"
PARIS = "--time-zone", "Europe/Paris"
FINE = "2026-03-01 00:30:00.1234567"
NAMES = (f"faithful_{number}" for number in count())


@pytest.fixture
def imported(shared_cluster, tmp_path):
    """Imports a text as CSV, or columns as Parquet, into a new table. Gives its name, and any error."""

    def run(columns, content, *flags):
        table = next(NAMES)
        if columns:
            shared_cluster.sql(f"CREATE TABLE {table} ({columns})")
        if isinstance(content, str):
            (file := tmp_path / "in.csv").write_bytes(content.encode())
        elif isinstance(content, bytes):
            (file := tmp_path / "in.parquet").write_bytes(content)
        else:
            parquet.write_table(pa.table(content), file := tmp_path / "in.parquet")
        done = load(shared_cluster, table, file, *flags, *([] if columns else ["--create"]))
        return table, done.stderr if done.returncode else None

    return run


def parquet_bytes(columns, **options):
    parquet.write_table(pa.table(columns), out := pa.BufferOutputStream(), **options)
    return out.getvalue().to_pybytes()


def begin_import(url, *flags):
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    return subprocess.Popen([BINARY, "import", "t", *flags, "--url", url], text=True, **pipes)


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE t RENAME kw TO before; ALTER TABLE t ADD kw float8",
        "ALTER TABLE t RENAME TO before; CREATE TABLE t (time timestamptz PRIMARY KEY, kw float8)",
    ],
)
def test_an_import_stops_if_a_column_gets_another_type(up, tmp_path, change):
    (cluster := up(1)).sql("CREATE TABLE t (time timestamptz PRIMARY KEY, kw bigint)")
    (first := tmp_path / "first.csv").write_text("time,kw\n2026-03-01,1500\n")
    running = begin_import(cluster.url, first, "-")
    wait_until(lambda: cluster.sql("TABLE t"), "the first file is saved")
    cluster.sql(change)
    assert '"kw" has changed from int8 to float8' in running.communicate("time,kw\n2026-03-02,1500\n", PATIENCE)[1]
    assert cluster.value("SELECT count(kw) FROM t") == 0


def test_an_import_goes_round_a_paused_node(cluster, tmp_path):
    cluster.sql("CREATE TABLE t (n int)")
    (first := tmp_path / "first.csv").write_text("n\n1\n")
    hosts = ",".join(f"127.0.0.1:{cluster.node(number).port}" for number in (1, 2))
    running = begin_import(f"postgres://trefoil@{hosts}/trefoil", first, "-")
    wait_until(lambda: cluster.sql("TABLE t"), "the first file is saved")
    with cluster.node(1).paused():
        try:
            said, warned = running.communicate("n\n2\n", 2 * PATIENCE)
        finally:
            running.kill()
    assert "saved 2 rows" in said and "has given no answer" in warned
    assert cluster.node(2).sql("TABLE t ORDER BY 1") == [(1,), (2,)]


def test_an_empty_cell_counts_as_a_pass_through_the_repeated_hour(shared_cluster, imported):
    text = "time,a,b\n2026-10-25 02:30,1,\n2026-10-25 02:30,3,4\n"
    table, _ = imported(READINGS, text, *PARIS, "--repeated-hour", "in-order", "--unpivot", "tag=v")
    assert shared_cluster.sql(f"SELECT v, extract(hour FROM time) FROM {table} ORDER BY v") == [(1, 0), (3, 1), (4, 1)]


@pytest.mark.parametrize(
    "values, flag", [(["912,5"], "--decimal"), (["1", "1,234.5"], "--thousands"), (["7", "n/a", "n/a"], "--null")]
)
def test_create_makes_no_text_of_numbers_that_lack_a_flag(shared_cluster, imported, values, flag):
    table, error = imported(None, "time;kw\n" + "".join(f"2026-03-0{n};{it}\n" for n, it in enumerate(values, 1)))
    assert flag in error and shared_cluster.value(f"SELECT to_regclass('{table}')") is None


@pytest.mark.parametrize(
    "values", [["89014103211118510721", "89014103211118510722"], ["1.2.3.4", "1.20.300.4000"], ["1", "2", "3a"], ["192.168.100.101"]]
)
def test_create_keeps_codes_as_they_are_written(shared_cluster, imported, values):
    table, _ = imported(None, "time,kw,code\n" + "".join(f"2026-03-0{n},1,{it}\n" for n, it in enumerate(values, 1)))
    assert shared_cluster.sql(f"SELECT code FROM {table} ORDER BY time") == [(it,) for it in values]


def test_create_keeps_every_digit_of_a_parquet_decimal(shared_cluster, imported):
    table, _ = imported(None, {"time": [date(2026, 3, 1)], "kwh": [sent := Decimal("12345678901234567.89")]})
    assert shared_cluster.value(f"SELECT kwh FROM {table}") == sent


def test_a_parquet_page_that_fails_its_checksum_is_refused(imported):
    sound = parquet_bytes({"x": ["turbine"]}, write_page_checksum=True, compression="none", write_statistics=False)
    assert imported("x text", sound)[1] is None
    assert "checksum" in imported("x text", sound.replace(b"turbine", b"turbing"))[1]


def test_a_parquet_file_whose_totals_of_rows_disagree_is_refused(imported):
    untotalled = parquet_bytes({"x": range(7)}).replace(b"\x16\x0e\x19\x1c", b"\x16\x00\x19\x1c", 1)
    assert "counts 0 rows, and its row groups 7" in imported("x bigint", untotalled)[1]


@pytest.mark.parametrize(
    "content, flags",
    [
        ("day,clock\n2026-03-01 00:30 +0900,2026-03-01 00:30 +0900\n", ["--time-format", "%F %R %z"]),
        ("day,clock\n1772321400,1772321400\n", ["--time-format", "unix"]),
        ({name: [datetime(2026, 2, 28, 23, 30, tzinfo=UTC)] for name in ("day", "clock")}, []),
    ],
)
def test_a_date_and_a_timestamp_get_the_clock_that_sql_gives_them(shared_cluster, imported, content, flags):
    table, _ = imported("day date, clock timestamp", content, *PARIS, *flags)
    assert shared_cluster.sql(f"SELECT day::text, clock::text FROM {table}") == [("2026-03-01", "2026-03-01 00:30:00")]


def test_a_time_that_is_too_large_is_not_taken_for_infinity(imported):
    assert "out of range" in imported("x date", {"x": pa.array([2**62], pa.timestamp("ms"))})[1]


def test_a_time_format_rounds_as_sql_does(shared_cluster, imported):
    table, _ = imported(READINGS, "time,tag,v\n2026-03-01 00:00:00.1234567,a,1\n", "--time-format", "%F %T.%f")
    assert shared_cluster.value(f"SELECT time FROM {table}").microsecond == 123457


def test_half_of_a_time_is_refused(imported):
    flags = "--rename", "day=cleared", "--rename", "clock=cleared"
    assert 'line 3, column "clock"' in imported("id int, cleared timestamptz", "id,day,clock\n1,,\n2,2026-03-01,\n", *flags)[1]


@pytest.mark.parametrize("empty, end", [(";;", "\n"), ("", "\n"), ("", "\r\n")])
def test_empty_rows_count_among_those_that_are_skipped(shared_cluster, imported, empty, end):
    lines = ["time;tag;v", ";;kW", empty, "2026-03-01;a;1", empty, "2026-03-02;a;2", empty, "Total;;3", "", ""]
    table, _ = imported(READINGS, end.join(lines), "--skip-after-header", 2, "--skip-footer", 2)
    assert shared_cluster.sql(f"SELECT v FROM {table} ORDER BY 1") == [(1,), (2,)]


@pytest.mark.parametrize("text, flags", [("x\n1\n2\n3\n\n", ["--skip-footer", 1]), ("x\r\r\n1\r\r\n2\r\r\n", [])])
def test_a_lone_column_gains_no_row_from_the_ends_of_its_lines(shared_cluster, imported, text, flags):
    table, _ = imported("x int", text, *flags)
    assert shared_cluster.sql(f"TABLE {table} ORDER BY 1") == [(1,), (2,)]


def test_create_puts_no_column_of_nulls_in_the_key(imported):
    assert imported(None, {"time": [date(2026, 3, 1)], "note": pa.nulls(1, pa.string()), "kwh": [1.5]})[1] is None


def test_ignore_spares_a_column_whose_name_differs_in_case(shared_cluster, imported):
    table, _ = imported('id int, "P" int', "id,p,P\n1,2,3\n", "--ignore", "p")
    assert shared_cluster.sql(f"TABLE {table}") == [(1, 3)]


def test_rows_that_a_default_gives_one_key_are_counted(shared_cluster, tmp_path):
    shared_cluster.sql("CREATE TABLE one_tag (time timestamptz, tag text DEFAULT 'a', v int, PRIMARY KEY (time, tag)) WITH (on_duplicate = 'replace')")
    (file := tmp_path / "in.csv").write_text("time,v\n2026-03-01,1\n2026-03-01,2\n2026-03-02,3\n")
    assert "; 1 replaced" in load(shared_cluster, "one_tag", file).stdout


def test_a_table_may_be_named_with_its_schema_or_in_another_case(up, tmp_path):
    (cluster := up(1)).sql("CREATE SCHEMA site; CREATE TABLE power (time timestamptz, kw int)")
    cluster.sql("ALTER USER trefoil SET search_path = site, public")
    for number, name in enumerate(["site.power", "Power", "public.power"], 1):
        (file := tmp_path / "in.csv").write_text(f"time,kw\n2026-03-0{number},{number}\n")
        assert load(cluster, name, file, "--create").returncode == 0
    assert [cluster.value(f"SELECT sum(kw) FROM {it}.power") for it in ("site", "public")] == [3, 3]
    assert [trefoil("export", f"{it}.power", "-", "--url", cluster.url).stdout.count("\n") for it in ("site", "public")] == [3, 2]


def test_a_script_may_have_a_byte_order_mark_and_a_comment_after_a_semicolon(shared_cluster, tmp_path):
    (file := tmp_path / "s.sql").write_text("CREATE TABLE scripted (a int); /* for\n us */\n\nSELECT 1 / 0;\n", "utf-8-sig")
    assert "line 4" in trefoil("sql", "-f", file, "--url", shared_cluster.url, check=False).stderr
    assert shared_cluster.sql("TABLE scripted") == []


def moment(rng):
    return datetime(1, 1, 2, tzinfo=UTC) + timedelta(microseconds=rng.randrange(9990 * 365 * 86400 * 10**6))


FAR = ["infinity", "-infinity", "0001-01-01", "4000-01-01 BC", "200000-01-01"]
FLOATS = ["NaN", "Infinity", "-Infinity", "-0"]
VALUES = {
    "smallint": ([-(2**15), 2**15 - 1], lambda rng: rng.randrange(2**15)),
    "integer": ([-(2**31), 2**31 - 1], lambda rng: rng.randrange(2**31)),
    "bigint": ([-(2**63), 2**63 - 1], lambda rng: rng.randrange(2**63)),
    "real": ([*FLOATS, 3.4e38, 1e-45], lambda rng: rng.random()),
    "float8": ([*FLOATS, 1.7e308, 5e-324], lambda rng: rng.random() * 10.0 ** rng.randint(-99, 99)),
    "boolean": ([], lambda rng: rng.random() < 0.5),
    "text": (["", " ", "\\.", "NULL"], lambda rng: "".join(rng.choices(' ,;"\r\n\t\\aé', k=4))),
    "numeric(8, 2)": ([0], lambda rng: Decimal(rng.randrange(10**8)) / 100),
    "numeric(24, 6)": ([0], lambda rng: Decimal(-rng.randrange(10**24)) / 10**6),
    "numeric(38)": ([0], lambda rng: rng.randrange(10**38)),
    "numeric": (["NaN", "Infinity"], lambda rng: f"{rng.randrange(10**50)}.{rng.randrange(10**30)}1"),
    "date": (FAR, lambda rng: moment(rng).date()),
    "timestamp": (FAR, moment),
    "timestamptz": (FAR, moment),
}


@pytest.mark.parametrize("ty", VALUES)
@pytest.mark.parametrize("ending", ["csv", "parquet"])
def test_an_export_comes_back_the_same(shared_cluster, tmp_path, ty, ending):
    (edges, draw), rng, table, back = VALUES[ty], random.Random(ty), next(NAMES), next(NAMES)
    rows = ", ".join(f"('{it}')" for it in [*edges, *(draw(rng) for _ in range(200))])
    shared_cluster.sql(f"CREATE TABLE {table} (x {ty}); CREATE TABLE {back} (x {ty}); INSERT INTO {table} VALUES {rows}, (NULL)")
    trefoil("export", table, file := tmp_path / f"out.{ending}", "--url", shared_cluster.url)
    trefoil("import", back, file, "--url", shared_cluster.url)
    there, again = (shared_cluster.sql(f"SELECT x::text FROM {it} ORDER BY 1") for it in (table, back))
    assert again == there and len(there) > 200


@pytest.mark.parametrize("version", ["3.12.10", "2024.3.1"])
def test_create_makes_no_date_of_a_version(shared_cluster, imported, version):
    table, _ = imported(None, f"time;kw;firmware;serviced\n01.03.2026 10:00;1;{version};24.12.2025\n", "--date-order", "dmy")
    assert shared_cluster.sql(f"SELECT firmware, serviced FROM {table}") == [(version, datetime(2025, 12, 24, tzinfo=UTC))]
    assert "--key" in imported(None, f"firmware;at;kw\n{version};2026-03-01 10:00;1\n", "--date-order", "dmy")[1]


@pytest.mark.parametrize(
    "content",
    [
        "kw,n,note,due\n-9999.0,-9999.0,n/a,9999-12-31\n800,-999,-9999.0,2026-03-01\n",
        {
            "kw": pa.array([-9999, 800], pa.float32()),
            "n": [-9999, -999],
            "note": pa.array(["n/a", "-9999.0"]).dictionary_encode(),
            "due": [date(9999, 12, 31), date(2026, 3, 1)],
        },
    ],
    ids=["csv", "parquet"],
)
def test_a_mark_for_null_holds_in_any_format_and_any_spelling_of_its_number(shared_cluster, imported, content):
    table, _ = imported("kw float8, n int, note text, due date", content, "--null", "-9999", "--null", "n/a", "--null", "9999-12-31")
    assert shared_cluster.sql(f"TABLE {table} ORDER BY kw") == [(800, -999, "-9999.0", date(2026, 3, 1)), (None,) * 4]


@pytest.mark.parametrize(
    "flag", ["--no-header", "--skip=1", "--skip-after-header=1", "--skip-footer=1", "--delimiter=;", "--encoding=latin1", "--spaces=trim"]
)
def test_a_flag_that_parquet_would_ignore_is_refused(imported, flag):
    assert f"{flag.split('=')[0]} is only for CSV" in imported("x int", {"x": [1]}, flag)[1]


@pytest.mark.parametrize("content", [f"a,b\n{FINE},{FINE}\n", dict.fromkeys("ab", pa.array([FINE]).cast(pa.timestamp("ns")))], ids=["csv", "parquet"])
def test_nanoseconds_outside_the_key_are_rounded_as_by_sql(shared_cluster, imported, content):
    table, _ = imported("a timestamptz, b timestamp", content)
    assert [it.microsecond for it in shared_cluster.sql(f"TABLE {table}")[0]] == [123_457, 123_457]


def test_an_import_changes_a_row_of_an_ordinary_table_only_if_it_is_asked_to(shared_cluster, imported, tmp_path):
    table, _ = imported("turbine text PRIMARY KEY, kw int", "turbine,kw\nT1,2000\n")
    assert load(shared_cluster, table, file := tmp_path / "in.csv", "--key", "turbine").returncode == 0
    file.write_text("turbine,kw\nT1,3000\n")
    said = load(shared_cluster, table, file).stderr
    assert "23505" in said and "--on-duplicate replace" in said and shared_cluster.value(f"SELECT kw FROM {table}") == 2000
    assert load(shared_cluster, table, file, "--on-duplicate", "replace").returncode == 0
    assert shared_cluster.value(f"SELECT kw FROM {table}") == 3000


def test_an_export_answers_in_the_connections_zone_and_spells_times_in_utc(shared_cluster, tmp_path):
    query = "SELECT t::date AS day, t FROM (VALUES (timestamptz '2026-03-01 20:00Z')) v (t)"
    flags = {"env": {"PGTZ": "Asia/Tokyo"}}
    assert trefoil("export", query, "-", "--url", shared_cluster.url, **flags).stdout == "day,t\n2026-03-02,2026-03-01 20:00:00+00\n"
    trefoil("export", query, file := tmp_path / "out.parquet", "--url", shared_cluster.url, **flags)
    assert parquet.read_table(file).to_pylist() == [{"day": date(2026, 3, 2), "t": datetime(2026, 3, 1, 20, tzinfo=UTC)}]


def test_duckdb_reads_exported_infinities_as_such(shared_cluster, tmp_path):
    query = "SELECT t::date AS a, t::timestamp AS b, t::timestamptz AS c FROM (VALUES ('-infinity'), ('infinity')) v (t)"
    trefoil("export", query, file := tmp_path / "out.parquet", "--url", shared_cluster.url)
    assert duckdb.sql(f"SELECT a::text, b::text, c::text FROM '{file}' ORDER BY 1").fetchall() == [("-infinity",) * 3, ("infinity",) * 3]


@pytest.mark.parametrize(("values", "loses_zeros"), [("(1.50), (2.5)", True), ("(1.50), (2.125), (100.00)", False)])
def test_an_export_says_if_parquet_cannot_keep_last_zeros(shared_cluster, tmp_path, values, loses_zeros):
    done = trefoil("export", f"SELECT x FROM (VALUES {values}) v (x)", tmp_path / "out.parquet", "--url", shared_cluster.url)
    assert ("several scales" in done.stderr) == loses_zeros
