"""A scale or a precision survives Parquet and `migrate`, or the command says that it does not."""

import pyarrow as pa
import pyarrow.parquet
import pytest

from harness import Postgres, ports
from harness.steps.import_export import run
from harness.steps.import_forms import TIMES, Table
from harness.steps.migrate import migrate
from harness.steps.migrate_postgres import migrate as migrate_postgres

TYPES = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = '{}'::regclass AND attnum > 0 ORDER BY attnum"


def texts(table):
    return [it for (it,) in table.cluster.sql(f"SELECT amount::text FROM {table.name} ORDER BY time")]


@pytest.mark.parametrize(
    "amounts",
    [["100", "-7"], ["100.00", "1.50", "NaN"], ["100", "1.25", "0.00001"], ["123456789012345678.10", "5.00"], ["1" + "0" * 22]],
)
@pytest.mark.parametrize("flags", [[], ["--create"]])
def test_a_numeric_comes_back_from_parquet_with_its_scale(shared_cluster, tmp_path, amounts, flags):
    old, new = Table(shared_cluster, tmp_path).create("amount numeric"), Table(shared_cluster, tmp_path)
    rows = ", ".join(f"(to_timestamp({at}), 'T1', '{it}')" for at, it in enumerate(amounts))
    shared_cluster.sql(f"INSERT INTO {old.name} VALUES {rows}")
    run(shared_cluster, "export", old.name, tmp_path / "out.parquet")
    assert not pa.types.is_string(pyarrow.parquet.read_schema(tmp_path / "out.parquet").field("amount").type)
    run(shared_cluster, "import", (new if flags else new.create("amount numeric")).name, tmp_path / "out.parquet", *flags)
    assert texts(new) == amounts


def test_a_double_of_another_program_gains_no_decimal_place(shared_cluster, tmp_path):
    table = Table(shared_cluster, tmp_path).create("amount numeric")
    pyarrow.parquet.write_table(pa.table({"time": TIMES, "turbine": ["T1"] * 2, "amount": [100.0, 0.5]}), tmp_path / "in.parquet")
    run(shared_cluster, "import", table.name, tmp_path / "in.parquet")
    assert texts(table) == ["100", "0.5"]


def test_a_migration_from_trefoil_keeps_lengths_and_precisions(up):
    source, target = up(1), up(1)
    source.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, seen timestamptz(0), code varchar(3), note varchar)")
    source.sql("INSERT INTO t VALUES ('2026-01-01', '2026-01-01', 'E1', 'x')")
    assert "varchar" not in migrate(source, target).stdout
    assert target.sql(TYPES.format("t")) == source.sql(TYPES.format("t"))


def test_a_migration_from_postgres_names_each_precision_that_it_cannot_keep(up):
    target = up(1)
    with ports.claim() as port, Postgres(port) as server, server.connect() as source:
        source.execute("""CREATE TABLE precise (time timestamptz(0) PRIMARY KEY, seen timestamptz(0), due timestamptz(6),
            took interval(0), prices numeric(6, 2)[])""")
        done = migrate_postgres(server, target)
    named = [it for it in ("time", "seen", "due", "took", "prices") if f" of {it} in precise" in done.stdout + done.stderr]
    assert named == ["time", "took", "prices"]
    assert target.sql(TYPES.format("precise"))[1] == ("timestamp(0) with time zone",)
    assert target.value("SELECT on_duplicate FROM system.tables") == "match"
