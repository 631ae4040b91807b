"""An import guesses no time and no tag, and says when its rows replace one another."""

import itertools
import json
from datetime import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import trefoil

numbers = itertools.count()
PARIS = ("--time-zone", "Europe/Paris")


class Table:
    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.name = cluster, folder, f"t{next(numbers)}"
        columns = "time timestamptz, turbine text, kw float8, note text, PRIMARY KEY (time, turbine)"
        cluster.sql(f"CREATE TABLE {self.name} ({columns}) WITH (on_duplicate = 'replace')")

    def load(self, contents, *flags, env=None, query=""):
        """Each of `contents` is the text of a CSV file, or the columns of a Parquet file."""
        files = []
        for content in contents if isinstance(contents, list) else [contents]:
            files.append(self.folder / f"{len(files)}.{'csv' if isinstance(content, str) else 'parquet'}")
            if isinstance(content, str):
                files[-1].write_text(content)
            else:
                pq.write_table(pa.table(content), files[-1])
        done = trefoil("import", self.name, *files, *flags, "--url", self.cluster.url + query, env=env, check=False)
        assert (done.returncode != 0) == done.stderr.startswith("error:")
        return done.stdout + done.stderr

    def rows(self, columns="to_char(time, 'YYYY-MM-DD HH24:MI'), kw"):
        return self.cluster.sql(f"SELECT {columns} FROM {self.name} ORDER BY turbine, time")


@pytest.fixture
def table(shared_cluster, tmp_path):
    return Table(shared_cluster, tmp_path)


def csv(*times, turbine="T1"):
    return "time,turbine,kw\n" + "".join(f"{time},{turbine},{kw}\n" for kw, time in enumerate(times))


def texts(*times):
    return {"time": times, "turbine": ["T1"] * len(times), "kw": range(len(times))}


def clocks(*times):
    return texts(*times) | {"time": pa.array(map(datetime.fromisoformat, times), pa.timestamp("ns"))}


@pytest.mark.parametrize("file", [csv, texts])
@pytest.mark.parametrize("date", ["04.03.2026 10:00", "4/3/2026", "04-03-26", "26-03-04", "4-Mar-26"])
def test_a_date_of_doubtful_order_is_refused_with_the_flag_that_gives_it(table, file, date):
    said = table.load(file("2026-01-01", date))
    assert 'column "time"' in said and date in said and "--date-order" in said
    assert table.rows() == []


@pytest.mark.parametrize(
    ("flags", "env", "day"),
    [
        (["--date-order", "dmy"], {}, "2026-03-04"),
        (["--date-order", "MDY"], {"PGDATESTYLE": "ISO, DMY"}, "2026-04-03"),
        (["--date-order", "ymd"], {}, "2004-03-26"),
        ([], {"PGDATESTYLE": "ISO, DMY"}, "2026-03-04"),
        ([], {"PGOPTIONS": "-c DateStyle=ISO,MDY"}, "2026-04-03"),
    ],
)
def test_an_order_that_is_given_is_obeyed(table, flags, env, day):
    assert "ok:" in table.load(csv("04.03.26 10:00"), *flags, env=env)
    assert table.rows() == [(f"{day} 10:00", 0)]


def test_a_date_with_one_meaning_needs_no_order(table):
    table.load(csv("01/01/2026", "13.01.2026", "1/14/2026", "15 Jan 2026", "20260116", "2026.01.17"))
    assert [time[8:10] for time, _ in table.rows()] == ["01", "13", "14", "15", "16", "17"]


@pytest.mark.parametrize("file", [csv, texts, clocks])
@pytest.mark.parametrize(
    ("flags", "env", "query"),
    [
        ([], {"PGTZ": "Europe/Paris"}, ""),
        ([], {"PGTZ": "GMT-2", "PGOPTIONS": "-c TimeZone=Asia/Tokyo"}, ""),
        ([], {"PGOPTIONS": "-c TimeZone=2"}, ""),
        ([], {"PGOPTIONS": "-c TimeZone=Asia/Tokyo"}, "?options=-c%20TimeZone%3DEurope/Paris"),
        (PARIS, {"PGTZ": "Asia/Tokyo"}, ""),
        (["--time-zone", "+02:00"], {}, ""),
    ],
)
def test_a_time_without_a_zone_is_in_the_one_that_was_given(table, file, flags, env, query):
    assert "ok:" in table.load(file("2026-07-01 12:00"), *flags, env=env, query=query)
    assert table.rows() == [("2026-07-01 10:00", 0)]


def test_a_time_keeps_a_zone_of_its_own(table):
    zoned = clocks("2025-10-26 02:30")
    zoned["time"] = zoned["time"].cast(pa.timestamp("ns", "UTC"))
    table.load([csv("2025-10-26 02:30+02"), zoned], *PARIS)
    assert table.rows() == [("2025-10-26 00:30", 0), ("2025-10-26 02:30", 0)]


@pytest.mark.parametrize("file", [csv, clocks])
def test_the_hour_that_comes_twice_is_refused_until_a_flag_says_what_it_means(table, file):
    autumn = file("2025-10-26 01:30", "2025-10-26 02:30", "2025-10-26 02:30", "2025-10-26 03:30")
    assert "--repeated-hour" in table.load(autumn, *PARIS) and table.rows() == []
    assert "replaced" not in table.load(autumn, *PARIS, "--repeated-hour", "in-order")
    assert table.rows() == [("2025-10-25 23:30", 0)] + [(f"2025-10-26 0{hour}:30", hour + 1) for hour in range(3)]


@pytest.mark.parametrize(("which", "hours"), [("in-order", "010"), ("earlier", "00"), ("later", "11")])
def test_each_series_has_the_repeated_hour_for_itself(table, which, hours):
    rows = "".join(f"2025-10-26 02:30,{turbine}\n" for turbine in ["T1", "T2", "T1"])
    said = table.load("time,turbine\n" + rows, *PARIS, "--repeated-hour", which)
    assert "".join(time[12] for time, _ in table.rows()) == hours
    assert ("1 replaced" in said) == (len(hours) == 2)


def test_a_time_that_the_clocks_skipped_is_refused(table):
    said = table.load(csv("2026-03-29 01:30", "2026-03-29 03:30", "2026-03-29 02:30"), *PARIS)
    assert "line 4" in said and "never came" in said and table.rows() == []


def test_the_count_says_how_many_rows_replaced_others_of_the_import(table):
    table.load(csv("2026-01-05"))
    first = csv("2026-01-01", "2026-01-02", "2026-01-01 01:00+01", "2026-01-05")
    other_values = "note,turbine,time\nx,T1,2026-01-01\n"
    files = [first, csv("2026-01-01", turbine="T2"), other_values, clocks("2026-01-02", "2026-01-03")]
    report = json.loads(table.load(files, "--json"))
    assert (report["rows"], report["replaced"], len(table.rows())) == (8, 2, 5)


@pytest.mark.parametrize(
    ("text", "flags", "saved"),
    [
        ("time, turbine, note\n2026-03-01, T1, b\n", [], ("T1", None, "b")),
        ('time,turbine,kw,note\n2026-03-01, T1 , 12.5, " b"\n', [], ("T1", 12.5, " b")),
        ("2026-03-01, T1, , \n", ["--no-header"], ("T1", None, None)),
        ('time,turbine,kw,note\n2026-03-01," T1",1, b \n', [], (" T1", 1, " b ")),
        ("time,turbine\n2026-03-01, T1\n", ["--spaces", "trim"], ("T1", None, None)),
        ("time, turbine\n2026-03-01, T1\n", ["--spaces", "keep"], (" T1", None, None)),
    ],
)
def test_padding_is_dropped_and_a_texts_own_spaces_are_kept(table, text, flags, saved):
    assert "ok:" in table.load(text, *flags)
    assert table.rows("turbine, kw, note") == [saved]


def test_spaces_that_may_be_part_of_a_tag_are_refused(table):
    said = table.load("time,turbine\n2026-03-01, T1\n")
    assert 'line 2, column "turbine"' in said and "--spaces" in said and table.rows() == []


@pytest.mark.parametrize("zone", ["UTC+1", "GMT+0100", "utc-05:00", "IST", "CST"])
def test_a_zone_that_could_mean_two_offsets_is_refused(table, zone):
    said = table.load(csv(f"2026-03-01 12:00 {zone}"), *PARIS)
    assert "ambiguous" in said and table.rows() == []


@pytest.mark.parametrize(
    ("own", "given", "clock"),
    [
        ("", "+0100", "11:00"),
        ("", "-0530", "17:30"),
        ("IST", "Asia/Kolkata", "06:30"),
        ("CST", "Asia/Shanghai", "04:00"),
        ("CST", "America/Chicago", "18:00"),
        ("UTC+00:00", "Europe/Paris", "12:00"),
        ("PM +01", "UTC", "11:00"),
    ],
)
def test_a_zone_with_one_meaning_is_obeyed(table, own, given, clock):
    table.load(csv(f"2026-07-01 12:00 {own}"), "--time-zone", given)
    assert table.rows() == [(f"2026-07-01 {clock}", 0)]


@pytest.mark.parametrize("time", ["040326 10:00", "040326T1000"])
def test_a_date_of_six_digits_needs_its_order_too(table, time):
    assert "--date-order" in table.load(csv(time))
    table.load(csv(time), "--date-order", "dmy")
    assert table.rows() == [("2026-03-04 10:00", 0)]


@pytest.mark.parametrize("notes", [['5" pipe', "ok", '6" pipe'], ['said "stop"'], ['"a" or "b"']])
def test_a_stray_quote_is_not_dropped_and_swallows_no_rows(table, notes):
    rows = "".join(f"2026-03-01,T{at},{note}\n" for at, note in enumerate(notes))
    said = table.load("time,turbine,note\n" + rows)
    assert 'line 2, column "note"' in said and "quote" in said and table.rows() == []


@pytest.mark.parametrize("files", [[["01:50", "02:50", "02:00", "02:50"]], [["01:50", "02:50"], ["02:00", "02:50"]]])
def test_the_second_pass_begins_where_the_clock_goes_back_in_any_file(table, files):
    said = table.load([csv(*(f"2025-10-26 {it}" for it in clocks)) for clocks in files], *PARIS, "--repeated-hour", "in-order")
    assert "replaced" not in said and [time[11:] for time, _ in table.rows()] == ["23:50", "00:50", "01:00", "01:50"]


def test_in_order_refuses_a_file_whose_newest_row_comes_first(table):
    said = table.load(csv(*(f"2025-10-26 0{hour}:00" for hour in "3221")), *PARIS, "--repeated-hour", "in-order")
    assert "line 3" in said and "order of time" in said and table.rows() == []


@pytest.mark.parametrize("periods", [["08:00-08:10", "08:10-08:30"], ["08:00-09:00", "09:00-10:00"], ["06:00 - 10:00"]])
def test_the_end_of_a_period_is_not_taken_for_a_zone(table, periods):
    said = table.load(csv(*(f"2026-03-01 {it}" for it in periods)))
    assert "line 2" in said and "period" in said and table.rows() == []


@pytest.mark.parametrize("periods", [["T08:00-09:00", "T09:00-10:00"], [" 00:00-06:00", " 06:00-08:00", " 08:00-12:00"]])
def test_nor_is_the_end_of_a_period_of_whole_hours_that_is_written_otherwise(table, periods):
    assert "period" in table.load(csv(*(f"2026-03-01{it}" for it in periods))) and table.rows() == []


@pytest.mark.parametrize("clocks", [["01:40", "02:00", "02:20", "02:20", "02:40"], ["01:00", "01:40", "02:00", "02:00", "03:00"]])
def test_a_line_that_may_be_a_duplicate_or_begin_the_second_pass_is_refused(table, clocks):
    said = table.load(csv(*(f"2025-10-26 {it}" for it in clocks)), *PARIS, "--repeated-hour", "in-order")
    assert "line 5" in said and "duplicate" in said and table.rows() == []


def test_a_mark_for_null_needs_no_seconds_in_parquet(table):
    table.cluster.sql(f"ALTER TABLE {table.name} ADD due timestamptz")
    rows = clocks("2026-03-01", "2026-03-02") | {"due": clocks("1900-01-01", "2026-03-03")["time"]}
    table.load(rows, "--null", "1900-01-01 00:00")
    assert table.rows("due IS NULL") == [(True,), (False,)]


def test_an_offset_west_of_greenwich_is_no_period(table):
    table.load([csv("2026-03-01 04:00-05:00", "2026-03-01 05:00-05:00"), csv("2026-03-01T08:00:00-03:30")])
    assert [time[11:] for time, _ in table.rows()] == ["09:00", "10:00", "11:30"]
