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


def test_no_import_changes_a_value_until_the_key_is_confirmed(table):
    first = "time,site,kw,status\n2026-01-01,S,1,ok\n2026-01-02,S,2,ok\n"
    assert table.load(first, "--create") == table.load(first + "2026-01-03,S,3,\n") == table.load(first + "2026-01-03,S,3,fault\n") == ""
    assert "line 3: " in table.load(first.replace(",2,", ",5,"))
    table.cluster.sql(f"INSERT INTO {table.name} (time, site, kw) VALUES ('2026-01-03', 'S', 4)")
    assert [(it.kw, it.status) for it in table.rows()] == [(1, "ok"), (2, "ok"), (4, "fault")]
    assert table.load(first.replace(",2,", ",5,"), "--key time,site") == table.load(first.replace(",2,", ",6,")) == ""
    assert [it.kw for it in table.rows()] == [1, 6, 4]


def test_a_key_that_was_given_needs_no_confirming(table):
    form = "time,kw\n2026-01-01,{}\n".format
    assert table.load(form(1), "--create --key time") == table.load(form(2)) == ""
    assert table.cluster.value(f"SELECT kw FROM {table.name}") == 2


def test_the_comment_of_an_earlier_release_still_marks_a_guessed_key(table):
    table.cluster.sql(f"""CREATE TABLE {table.name} (time timestamptz PRIMARY KEY, kw float8, turbine text) WITH (shards = 1);
        COMMENT ON COLUMN {table.name}.turbine IS 'trefoil import: may name a series'""")
    form = "time,kw,turbine\n2026-01-01,1,T{}\n".format
    assert table.load(form(1)) == ""
    assert "would replace rows" in table.load(form(2))
    assert table.load(form(2), "--key time") == ""


def test_of_imports_that_run_at_once_none_replaces_the_rows_of_another(table, tmp_path):
    def load(turbine):
        (file := tmp_path / f"{turbine}.csv").write_text(f"time,kw,turbine\n2026-01-01,1,T{turbine}\n2026-01-01 00:10,1,U{turbine}\n")
        return run(table.cluster, "import", table.name, file, "--create", check=False).returncode == 0

    with ThreadPoolExecutor(6) as pool:
        saved = [turbine for turbine, is_saved in enumerate(pool.map(load, range(6))) if is_saved]
    assert [it.turbine for it in table.rows()] == [f"{it}{turbine}" for turbine in saved for it in "TU"]


def test_imports_that_create_one_table_at_once_all_succeed(table, tmp_path):
    def load(site):
        (file := tmp_path / f"{site}.csv").write_text(f"time,site,kw,status\n2026-01-01,S{site},1,ok\n")
        run(table.cluster, "import", table.name, file, "--create")

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(load, range(6)))
    assert len(table.rows()) == 6


def test_a_first_file_with_two_names_is_not_replaced_either(table):
    first, second = (f"time,kw,turbine\n2026-01-01,1,T{it}\n2026-01-02,2,T{it + 1}\n" for it in (1, 3))
    assert table.load(first, "--create") == ""
    assert "would replace rows" in table.load(second)
    assert [it.turbine for it in table.rows()] == ["T1", "T2"]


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
