"""Each client of docs/clients.md does on Trefoil what it does on a real PostgreSQL with the same table."""

import asyncio
import json
import os
import pty
import re
import select
import subprocess
import sys
import types

import asyncpg
import pytest
import sqlalchemy as sa

from harness import PATIENCE, ports, programs, readings, wait_until
from harness.postgres import Postgres
from harness.steps.tools import DOCS, snippet

ROWS = readings.grid(range(0, 600, 20))


@pytest.fixture(scope="module")
def node(shared_cluster):
    node = shared_cluster.node(1)
    node.sql(readings.create())
    readings.copy(node, ROWS)
    return node


@pytest.fixture(scope="module")
def oracle():
    """A PostgreSQL of this file's own, since these clients list all of its tables."""
    with ports.claim() as port, Postgres(port) as server, server.connect() as connection:
        connection.execute(readings.create().partition("WITH")[0])
        readings.copy(server, ROWS)
        yield types.SimpleNamespace(port=server.port, url=f"postgres://trefoil@127.0.0.1:{server.port}/trefoil")


@pytest.fixture
def on_both(node, oracle):
    """Runs a function on each server, checks that it gives the same, and returns that."""

    def run(function):
        found, expected = function(node), function(oracle)
        assert found == expected
        return found

    return run


def python(source):
    return programs.run(sys.executable, source)


#: For each heading or example, the name of a file to put its snippet in, and how to run that.
SNIPPETS = {
    "psql": ("example.sh", lambda source: programs.run("sh", source)),
    "psycopg": ("example.py", python),
    "with_psycopg2.py": ("example.py", python),
    "with_asyncpg.py": ("example.py", python),
    "SQLAlchemy and pandas": ("example.py", python),
    "polars": ("example.py", python),
    "with_adbc.py": ("example.py", python),
    "DuckDB": ("example.py", programs.python_with_duckdb),
    "with_odbc.py": ("example.py", lambda source: programs.python_with_odbc(source, source.parent)),
    "Jdbc.java": ("Example.java", programs.java),
    "pgx.go": ("example.go", programs.go),
}


@pytest.mark.parametrize("heading", SNIPPETS)
def test_the_documented_snippet_prints_what_it_does_with_postgres(on_both, tmp_path, heading):
    name, run = SNIPPETS[heading]

    def printed(server):
        (tmp_path / name).write_text(snippet(heading).replace("5432", str(server.port)))
        return run(tmp_path / name)

    assert on_both(printed).strip()


#: The same for the other protocols. Each writes 1612.5 for a sensor, and most print it.
OTHER_SNIPPETS = {
    "ADBC by Flight SQL": ("example.py", python, "adbc"),
    "FlightJdbc.java": ("Example.java", lambda source: programs.java(source, **programs.FLIGHT_JDBC), "flight"),
    "InfluxDB's client": ("example.py", python, "influx"),
    "SQL by HTTP": ("example.sh", lambda source: programs.run("sh", "-e", source), "http"),
}


@pytest.mark.parametrize("heading", OTHER_SNIPPETS)
def test_the_documented_snippet_of_another_protocol_writes_and_reads(cluster, tmp_path, heading):
    (name, run, sensor), node = OTHER_SNIPPETS[heading], cluster.node(1)
    node.sql(readings.create())
    ports_here = {"5433": node.http_port, "5434": node.flight_port}
    source = re.sub(r"\b543[34]\b", lambda port: str(ports_here[port[0]]), snippet(heading))
    (tmp_path / name).write_text(source)
    assert ("1612.5" in run(tmp_path / name)) == ("SELECT" in source)
    assert node.sql("SELECT sensor, value FROM readings") == [(sensor, 1612.5)]


def psql(server, command):
    return programs.run("psql", server.url, "-XAt", "-v", "ON_ERROR_STOP=1", "-c", command).splitlines()


@pytest.mark.parametrize("command", [r"\d", r"\di", r"\d readings_pkey", r"\dt public.read*", r"\dv", r"\ds", r"\df"])
def test_psql_lists_what_it_does_in_postgres(on_both, command):
    on_both(lambda server: psql(server, command))


def test_psql_describes_the_cluster(node):
    assert psql(node, r"\l")[0].startswith("trefoil|trefoil|UTF8|")
    assert psql(node, r"\dn") == ["public|trefoil", "system|trefoil"]
    assert "node|bigint|||" in psql(node, r"\d system.nodes")
    assert "TimeZone|UTC" in psql(node, r"\dconfig timezone")
    assert "shards=4, time_window=1 day, retention=90 days" in programs.run("psql", node.url, "-Xc", r"\d+ readings")
    node.sql("CREATE USER ada; GRANT writer TO ada")
    assert any(line.startswith("ada|") for line in psql(node, r"\du"))
    for command in "dt+ di+ l+ dn+ du+ df+ dT+ dp dx dD+ db+ da do dd ddp dy dRp dO des dP dX drds dL dA dC dl".split():
        psql(node, f"\\{command}")


@pytest.mark.parametrize(
    "typed, completed", [("SELECT * FROM rea", "readings "), ("INSERT INTO readings (tur", "turbine"), ("TABLE system.nod", "nodes ")]
)
def test_psql_completes_names(node, typed, completed):
    ours, theirs = pty.openpty()
    arguments, shown = ["psql", "-X", node.url, "-v", "HISTFILE=/dev/null"], bytearray()

    def shows(text):
        while select.select([ours], [], [], 0)[0]:
            shown.extend(os.read(ours, 4096))
        return text.encode() in shown

    with subprocess.Popen(arguments, stdin=theirs, stdout=theirs, stderr=theirs) as process:
        try:
            wait_until(lambda: shows("trefoil="), "psql prompts")
            os.write(ours, f"{typed}\t".encode())
            wait_until(lambda: shows(completed), f"psql completes {completed}")
        finally:
            process.kill()
            os.close(ours), os.close(theirs)


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
def test_sqlalchemy_inspects_the_same_schema(on_both, driver):
    def inspect(server):
        engine = sa.create_engine(server.url.replace("postgres:", f"postgresql+{driver}:"), poolclass=sa.NullPool)
        found = sa.inspect(engine)
        of_schema = "table_names view_names materialized_view_names sequence_names temp_table_names enums domains"
        of_table = "columns pk_constraint foreign_keys indexes unique_constraints check_constraints table_comment"
        return repr(
            [found.default_schema_name, found.has_table("readings"), found.has_table("nowhere")]
            + [getattr(found, f"get_{name}")() for name in of_schema.split()]
            + [getattr(found, f"get_{name}")("readings") for name in of_table.split()]
        )

    assert "readings_pkey" in on_both(inspect)


def test_adbc_lists_the_same_objects(on_both):
    import adbc_driver_postgresql.dbapi

    def objects(server):
        with adbc_driver_postgresql.dbapi.connect(server.url) as connection:
            return connection.adbc_get_objects(catalog_filter="trefoil", db_schema_filter="public").read_all().to_pylist()

    assert "PRIMARY KEY" in repr(on_both(objects))


def jdbc_url(server):
    return f"jdbc:postgresql://127.0.0.1:{server.port}/trefoil?user=trefoil"


def test_jdbc_gives_the_same_metadata(on_both):
    assert "PK_NAME=readings_pkey" in on_both(lambda server: programs.java("Metadata.java", jdbc_url(server)))


def by_asyncpg(node, table, count):
    async def write():
        connection = await asyncpg.connect(node.url)
        rows = [readings.row(n // 100, n % 100, value=n) for n in range(count)]
        await connection.executemany(f"INSERT INTO {table} VALUES ($1, $2, $3, $4, $5, $6, $7)", rows, timeout=PATIENCE)
        await connection.close()

    asyncio.run(write())


BATCHES = {
    "jdbc": lambda node, table, count: programs.java("Batch.java", jdbc_url(node), table, count),
    "pgx": lambda node, table, count: programs.go("batch.go", node.url, table, count),
    "asyncpg": by_asyncpg,
}


@pytest.mark.parametrize("driver", BATCHES)
def test_a_drivers_batches_take_few_log_entries(cluster, driver):
    node, count = cluster.node(1), 12_000
    node.sql(readings.create(shards=1))
    BATCHES[driver](node, "readings", count)
    assert node.sql("SELECT count(*), sum(value) FROM readings") == [(count, sum(range(count)))]
    assert node.value("SELECT max(applied_index) FROM system.replicas WHERE table_name = 'readings'") < count / 50


def test_a_failed_batch_of_jdbc_saves_nothing(cluster):
    cluster.sql(readings.create())
    error = programs.java("Batch.java", jdbc_url(cluster.node(1)), "readings", 100, 70)
    assert error.startswith("23502 ")
    assert cluster.node(1).value("SELECT count(*) FROM readings") == 0


def expanded(sql):
    """A dashboard's query as it is sent, by the table of macros in Grafana's documentation."""
    start, end = (f"'{readings.at(second):%Y-%m-%dT%H:%M:%S}.123Z'" for second in (30, 500))
    seconds = {"$__interval": 30, "'1m'": 60}
    for pattern, replacement in [
        (r"\$__timeFilter\((\w+)\)", rf"\1 BETWEEN {start} AND {end}"),
        (r"\$__timeFrom\(\)", start),
        (r"\$__timeTo\(\)", end),
        (r"\$__time\((\w+)\)", r'\1 AS "time"'),
        (
            r"\$__timeGroupAlias\((\w+), ([^)]+)\)",
            lambda call: f'floor(extract(epoch from {call[1]})/{seconds[call[2]]})*{seconds[call[2]]} AS "time"',
        ),
        (r"\$site", "'s001','s002'"),
        (r"\$sensor", "x001"),
    ]:
        sql = re.sub(pattern, replacement, sql)
    return sql


def by_pgx(server, queries):
    def rounded(number):
        return round(float(number), 6)

    printed = programs.go("queries.go", server.url, input=json.dumps(queries))
    return json.loads(printed, parse_float=rounded, parse_int=rounded)


def test_the_sample_dashboard_gets_the_same_answers_through_pgx(on_both):
    dashboard = json.loads((DOCS / "grafana-dashboard.json").read_text())
    queries = [target["rawSql"] for panel in dashboard["panels"] for target in panel["targets"]]
    queries += [variable["query"] for variable in dashboard["templating"]["list"] if variable["type"] == "query"]
    answers = on_both(lambda server: by_pgx(server, list(map(expanded, queries))))
    assert len(answers) == 2 * 8 and all(answer["rows"] for answer in answers)


def test_a_query_builders_lookups_get_the_same_answers_through_pgx(node, on_both):
    path = "string_to_array(current_setting('search_path'), ',')"
    is_searched = f"""quote_ident(table_schema) IN (
        SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
        FROM generate_series(array_lower({path}, 1), array_upper({path}, 1)) AS i, {path} s)"""
    tables = f"""
        SELECT CASE WHEN {is_searched} THEN quote_ident(table_name)
                    ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
        FROM information_schema.tables
        WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog', 'system')
        ORDER BY CASE WHEN {is_searched} THEN 0 ELSE 1 END, 1"""
    columns = f"""
        SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
        WHERE CASE WHEN array_length(parse_ident('NAME'), 1) = 2
                   THEN quote_ident(table_schema) = (parse_ident('NAME'))[1]
                    AND quote_ident(table_name) = (parse_ident('NAME'))[2]
                   ELSE quote_ident(table_name) = 'NAME' AND {is_searched} END
        ORDER BY ordinal_position"""
    extension = "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'"
    lookups = [tables, columns.replace("NAME", "readings"), columns.replace("NAME", "public.readings"), extension]
    answers = on_both(lambda server: by_pgx(server, lookups))
    assert [len(answer["rows"]) for answer in answers[::2]] == [1, 7, 7, 0]
    version = "SELECT current_setting('server_version_num')::int / 100 AS version"
    assert by_pgx(node, [version])[0]["rows"] == [[1600]]
