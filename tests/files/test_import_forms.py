"""A file as it is published gives the clean file's rows, or an error that names the flag with which it does."""

import subprocess
from datetime import datetime
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet
import pytest

from harness import command
from harness.steps.import_forms import TIMES, Table

HEADER, FIRST, SECOND = "time,turbine,kw,starts", "2026-03-01 00:10,Süd,1250.5,3", "2026-03-25 13:20,Süd,-12.25,1200"
CLEAN = f"{HEADER}\n{FIRST}\n{SECOND}\n"
ROWS = [(TIMES[0], "Süd", 1250.5, 3), (TIMES[1], "Süd", -12.25, 1200)]


@pytest.fixture
def table(shared_cluster, tmp_path):
    return Table(shared_cluster, tmp_path)


def with_times(first, second):
    return CLEAN.replace("2026-03-01 00:10", first).replace("2026-03-25 13:20", second)


@pytest.mark.parametrize(
    "content",
    [
        CLEAN.replace(HEADER, "Time,TURBINE,kW ,Starts"),
        CLEAN.replace("\n", ",\n") + ",,,,\n  \n",
        f'{HEADER},\n{FIRST}\n,,,\n"","","",""\n{SECOND},,\n',
        CLEAN.replace("\n", "\r"),
        CLEAN.replace(",", ";"),
        CLEAN.replace(",", "\t").encode("utf-16"),
        CLEAN.encode("utf-8-sig"),
        CLEAN.replace(",3\n", ",3.0\n").replace("1200", "1.2e3").replace("-12.25", "−12.25"),
    ],
)
def test_these_forms_need_no_flag(table, content):
    assert table.create().load(content) == "" and table.rows() == ROWS


@pytest.mark.parametrize(
    ("content", "flags"),
    [
        (f'# A 5" title\n\n{CLEAN}', "--skip 2"),
        (CLEAN.replace(HEADER, f"{HEADER}\n,,kW,n"), "--skip-after-header 1"),
        (CLEAN + "Total,,1238.25,1203\n", "--skip-footer 1"),
        (CLEAN.replace(HEADER, ""), "--no-header"),
        (CLEAN.replace("kw", "Power (kW)"), "--rename 'Power (kW)=kw'"),
        (f"{HEADER},pitch\n{FIRST},1\n{SECOND},x\n", "--ignore-unknown"),
        (f",{HEADER}\n0,{FIRST}\n1,{SECOND}\n", "--ignore-unknown"),
        (CLEAN.replace("turbine,", "").replace("Süd,", ""), "--set turbine=Süd"),
        (CLEAN.replace(",", ";").replace(".", ","), "--decimal ,"),
        (CLEAN.replace("1250", '"1,250').replace(".5", '.5"'), "--thousands ,"),
        (CLEAN.encode("cp1252"), "--encoding windows-1252"),
        (with_times("1772323800", "1774444800"), "--time-format %s"),
        (with_times("46082.0069444444", "46106.5555555556"), "--time-format excel"),
        (with_times("01032026_0010", "25032026_1320"), "--time-format %d%m%Y_%H%M"),
        (CLEAN.replace("time", "Day,Time").replace(" ", ","), "--rename Day=time"),
    ],
)
def test_the_error_names_the_flag_that_helps(table, content, flags):
    assert flags.split()[0] in table.create().load(content) and table.rows() == []
    assert table.load(content, flags) == "" and table.rows() == ROWS


@pytest.mark.parametrize(
    ("content", "flags", "error"),
    [
        (CLEAN.replace(",", ";"), "--decimal ,", 'line 2, column "kw"'),
        (CLEAN.replace(",3\n", ",3.5\n"), "", 'line 2, column "starts"'),
        (CLEAN.replace("-12.25", "n/a"), "", '--null "n/a"'),
        (CLEAN.replace("starts", "KW"), "", "given twice"),
        (CLEAN, "--set turbine=T1", "given twice"),
        (CLEAN, "--rename kw=power --ignore-unknown", '"power" is not in the table'),
        (CLEAN.replace("Süd", "\x81").encode("latin-1"), "--encoding shift_jis", 'line 2, column "turbine"'),
    ],
)
def test_a_flag_excuses_nothing_else(table, content, flags, error):
    assert error in table.create().load(content, flags) and table.rows() == []


def test_a_long_file_is_saved_in_order_without_its_footer(table):
    lines = "".join(f"2026-03-01,T{n % 1000},{n},1\n" for n in range(200_000))
    assert table.create().load(f"{HEADER}\n{lines}Total\nMean\n", "--skip-footer 2") == ""
    assert sorted(row.kw for row in table.rows()) == list(range(199_000, 200_000))
    assert "line 200002," in table.load(f"{HEADER}\n{lines}Total\n{lines}Mean\n")


WIDE = "Date and time,Turbine,Power (kW),Wind,Unit\n2026-03-01 00:10,007,1.5,,kW\n2026-03-01 00:10,008,2,7,kW\n"


def test_a_column_for_each_sensor_becomes_rows(table):
    table.create("sensor text, value real", ", sensor")
    flags = "--rename 'Date and time=time' --unpivot sensor=value --rename 'Power (kW)=kw'"
    assert 'line 2, column "Unit"' in table.load(WIDE, flags)
    assert table.load(WIDE, flags + " --ignore unit") == ""
    assert table.rows("turbine, sensor, value") == [("007", "kw", 1.5), ("008", "Wind", 7), ("008", "kw", 2)]


def test_a_table_is_made_from_its_file_and_takes_the_next(table):
    assert "--create" in table.load(WIDE)
    assert "--key" in table.load(WIDE.replace("00", "1").replace("1:10", "00:10"), "--create")
    assert table.load(WIDE, "--create") == table.load(WIDE.replace("008", "009")) == ""
    assert table.rows("date_and_time, turbine, power_kw, wind, unit") == [
        (TIMES[0], "007", 1.5, None, "kW"),
        *((TIMES[0], it, 2, 7, "kW") for it in ["008", "009"]),
    ]


def test_a_narrow_table_is_made_from_parquet(table):
    table.file = table.file.with_suffix(".parquet")
    pyarrow.parquet.write_table(pa.table({"at": [1772323800000] * 2, "id": [1, 2], "a": [0.5, None], "b": [3, 4]}), table.file)
    assert table.load(None, "--create --key at,id --time-format unix-ms --unpivot sensor=value") == ""
    assert table.rows() == [(TIMES[0], 1, "a", 0.5), (TIMES[0], 1, "b", 3), (TIMES[0], 2, "b", 4)]


def test_an_ordinary_table_takes_its_own_types_and_rows_that_repeat_or_are_null(table):
    table.cluster.sql(f"CREATE TABLE {table.name} (name varchar(5), price numeric(6, 2), day date, at timestamp)")
    assert table.load("Name;Price;Day;At\n" + "a;-1,5;01.03.2026;29.03.2026 02:30\n" * 2 + ";;;\n", "--decimal , --date-order dmy --time-zone Europe/Paris") == ""
    row = ("a", -1.5, TIMES[0].date(), datetime(2026, 3, 29, 2, 30))
    assert table.rows() == [row, row, (None,) * 4]


@pytest.mark.parametrize(("name", "codec", "text"), [("WIN1252", "cp1252", "Süd"), ("SJIS", "shift_jis", "風ソ表")])
def test_copy_reads_other_encodings(table, name, codec, text):
    def copy(data):
        statement = f"COPY {table.name} FROM STDIN (ENCODING '{name}')"
        with table.cluster.connect() as connection, connection.cursor().copy(statement) as stream:
            for byte in data:
                stream.write(bytes([byte]))

    table.create("kw float8")
    copy(f"2026-03-01\t{text}\t1\n".encode(codec))
    assert table.rows("turbine, kw, 1") == [(text, 1, 1)]
    if name == "SJIS":
        with pytest.raises(psycopg.errors.DataError, match='line 1, column "turbine"'):
            copy(b"2026-03-01\t\x81\t1\n")


def test_latin1_is_read_as_copy_reads_it_or_refused(table):
    content = CLEAN.replace("Süd", "Süd €").encode("cp1252")
    assert "if it is €, give --encoding windows-1252" in table.create().load(content, "--encoding latin1")
    assert table.load(CLEAN.encode("latin-1"), "--encoding latin1") == ""
    assert table.rows() == ROWS


def test_versions_are_made_a_text(table):
    versions = ["1.2", "1.10", "1.3.1"]
    lines = (f"2026-03-01,T{n},5,{it}\n" for n, it in enumerate(versions))
    assert table.load("time,turbine,kw,firmware\n" + "".join(lines), "--create") == ""
    assert [it.firmware for it in table.rows()] == versions


def test_readings_that_parquet_holds_as_texts_stay_out_of_the_key(table):
    table.file = table.file.with_suffix(".parquet")
    for kw in "1.5", "1.75":
        pyarrow.parquet.write_table(pa.table({"time": TIMES, "string": ["1.1"] * 2, "kw": [kw, "2"]}), table.file)
        if kw == "1.5":
            assert 'column "kw" has numbers as texts' in table.load(None, "--create")
        assert table.load(None, "--create --key=time,string") == ""
    assert table.rows() == [(TIMES[0], "1.1", "1.75"), (TIMES[1], "1.1", "2")]
    assert table.cluster.value(f"SELECT tags FROM system.tables WHERE table_name = '{table.name}'") == "string"


@pytest.mark.parametrize("versions, times", [(["1.1", "1.2"] * 5, range(10)), ([f"1.{n}" for n in range(1, 10)], [0] * 9)])
def test_fractions_in_parquets_texts_are_tags_if_they_are_few_or_tell_rows_apart(table, versions, times):
    table.file = table.file.with_suffix(".parquet")
    times = pa.array([1767268800 + it for it in times], pa.timestamp("s", "UTC"))
    for turbine in "T1", "T2":
        rows = {"time": times, "version": versions, "turbine": [turbine] * len(times), "kw": [1.5] * len(times)}
        pyarrow.parquet.write_table(pa.table(rows), table.file)
        assert table.load(None, "--create") == ""
    assert len(table.rows()) == 2 * len(times)


def test_a_text_that_may_name_the_files_series_is_not_left_out_of_the_key_unasked(table):
    first, second = (f"time,kw,turbine\n2026-01-01,1,{it}\n2026-01-02,2,{it}\n" for it in ("T1", "T2"))
    assert "--key time,turbine" in table.load(first, "--create")
    assert table.load(first, "--create --key time,turbine") == table.load(second, "--create") == ""
    assert len(table.rows()) == 4


def test_a_number_with_a_comma_is_not_taken_for_a_day_of_a_year(table):
    content = 'time,turbine,kw\n2026-01-01,T1,"12,345"\n'
    assert "--thousands" in table.load(content, "--create")
    assert table.load(content, "--create --thousands ,") == ""
    assert table.rows()[0].kw == 12345


def test_nor_is_a_serial_number(table):
    for serial in "2024-001", "2024-002":
        assert table.load(f"time,serial,kw\n2026-01-01,{serial},1\n", "--create") == ""
    assert [it.serial for it in table.rows()] == ["2024-001", "2024-002"]


def test_parquet_on_the_standard_output_has_every_digit_of_a_quotient(shared_cluster):
    export = [command.BINARY, "export", "SELECT 1::numeric / 3 AS third", "-", "--format=parquet", f"--url={shared_cluster.url}"]
    written = subprocess.run(export, env=command.environment(None), stdout=subprocess.PIPE, check=True).stdout
    assert pyarrow.parquet.read_table(pa.BufferReader(written)).to_pylist() == [{"third": Decimal("0." + "3" * 20)}]
