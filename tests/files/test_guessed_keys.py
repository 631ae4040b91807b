"""One series' file replaces no rows of another, although `import --create` has left its name out of the key."""

from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet
import pytest

from harness.steps.import_export import run
from harness.steps.import_forms import TIMES, Table


@pytest.fixture
def table(shared_cluster, tmp_path):
    return Table(shared_cluster, tmp_path)


@pytest.mark.parametrize("flags", ["", "--create"])
@pytest.mark.parametrize(
    ("form", "key"),
    [
        ("time,site,kw,turbine\n2026-01-01,S'1\\,1,T{0}\n2026-01-02,S'1\\,2,T{0}\n", "time,site"),
        ("time,turbine,kw\n2026-01-01,{0},1\n2026-01-02,{0},2\n", "time"),
        ("time,kw,turbine\n2026-01-01,1.5,T{0}\n", "time"),
    ],
    ids=["beside_a_tag", "number", "one_row"],
)
def test_the_next_file_replaces_no_rows_of_another_name_unless_the_key_is_confirmed(table, form, key, flags):
    assert table.load(form.format(1), "--create") == ""
    before = table.rows()
    assert f"--key {key},turbine" in table.load(form.format(2), flags)
    assert table.rows() == before
    assert table.load(form.format(2).replace("2026", "2025"), flags) == ""
    assert table.load(form.format(2), f"{flags} --key {key}") == ""
    assert len(table.rows()) == 2 * len(before) and not set(table.rows()) & set(before)


@pytest.mark.parametrize("kind", [int, Decimal])
def test_nor_does_a_parquet_file_of_the_same_import(table, tmp_path, kind):
    files = [tmp_path / f"{it}.parquet" for it in (1, 2)]
    for number, file in enumerate(files):
        pyarrow.parquet.write_table(pa.table({"time": TIMES, "turbine": [kind(number)] * 2, "kw": [1.5, 2.5]}), file)
    assert "--key time,turbine" in run(table.cluster, "import", table.name, *files, "--create", check=False).stderr
    assert [it.turbine for it in table.rows()] == [0, 0]


def test_readings_are_corrected_beside_a_status_that_has_begun_to_change(table):
    first = "time,site,kw,status\n2026-01-01,S,1,ok\n2026-01-02,S,2,ok\n"
    assert table.load(first, "--create") == table.load(first + "2026-01-03,S,3,\n") == ""
    assert table.load(first.replace(",2,", ",5,") + "2026-01-03,S,3,fault\n") == ""
    assert [(it.kw, it.status) for it in table.rows()] == [(1, "ok"), (5, "ok"), (3, "fault")]
    table.cluster.sql(f"COMMENT ON COLUMN {table.name}.status IS NULL")
    assert table.load(first.replace("ok", "idle")) == ""


def test_imports_that_create_one_table_at_once_all_succeed(table, tmp_path):
    def load(site):
        (file := tmp_path / f"{site}.csv").write_text(f"time,site,kw,status\n2026-01-01,S{site},1,ok\n")
        run(table.cluster, "import", table.name, file, "--create")

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(load, range(6)))
    assert len(table.rows()) == 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a status, and the next file like a correction")
def test_a_first_file_with_two_names_is_not_replaced_either(table):
    first, second = (f"time,kw,turbine\n2026-01-01,1,T{it}\n2026-01-02,2,T{it + 1}\n" for it in (1, 3))
    assert table.load(first, "--create") or table.load(second) or len(table.rows()) == 4


def test_a_key_that_is_not_the_tables_confirms_nothing(table):
    form = "time,turbine,kw\n2026-01-01,{},1.5\n".format
    assert table.load(form(1), "--create") == ""
    assert "cannot change the table's key" in table.load(form(2), "--key time,turbine")
    assert "would replace rows" in table.load(form(2), "--create --key time,turbin")
    assert [it.turbine for it in table.rows()] == [1]


def test_two_names_in_one_later_file_do_not_replace_one_another(table):
    assert table.load("time,turbine,kw\n2026-01-01,1,1.5\n", "--create") == ""
    assert "would replace rows" in table.load("time,turbine,kw\n2026-02-01,1,1\n2026-02-01,2,5\n")


def test_create_takes_parquets_bytes_for_a_text(table):
    table.file = table.file.with_suffix(".parquet")
    pyarrow.parquet.write_table(pa.table({"time": TIMES, "kw": [1.5, 2.5], "note": [b"a", b"b"]}), table.file)
    assert table.load(None, "--create") == ""
    assert [it.note for it in table.rows()] == ["a", "b"]
