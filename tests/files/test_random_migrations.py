"""Tables of random shapes arrive whole through migrations that are killed. MIGRATION_SEEDS names other seeds."""

import os
import random

import pytest

from harness import PATIENCE, Postgres, command, ports, trefoil, wait_until

#: The first value of each may be in a key.
VALUES = {
    "smallint": ["-32768", "32767"],
    "bigint": ["9007199254740993", "-9223372036854775808"],
    "text": [" é,\"", "", "\\N", "a\nb"],
    "varchar(4)": ["E1  ", ""],
    "date": ["2024-02-29", "0001-01-01", "infinity"],
    "real": ["0.1", "NaN", "-0", "3.4e38"],
    "float8": ["1e-310", "-Infinity", "0.30000000000000004"],
    "numeric": ["1.2300", "NaN", "123456789012345678901234567890.000000000000000000001"],
    "numeric(6, 2)": ["1.055", "-9999.99"],
    "boolean": ["true", "false"],
    "bytea": ["\\x00ff", ""],
    "time": ["24:00", "12:34:56.000001"],
    "timestamp(3)": ["1969-12-31 23:59:59.9994", "-infinity"],
    "interval": ["1 mon -2 days 00:00:03.5", "0"],
    "integer[]": ["{1,NULL}", "{}"],
    "text[]": ['{"a,b","",NULL,"NULL"}'],
}
TAG_TYPES = list(VALUES)[:5]
#: From another cluster, only tables of readings in `public` are carried, with these types.
PLAIN_TYPES = ["smallint", "bigint", "text", "real", "float8", "boolean"]
TABLES = 6


def draw_table(chance, name, is_plain):
    """The statements that make and fill a table of readings, an ordinary one, or one without a key."""
    types = PLAIN_TYPES if is_plain else list(VALUES)
    tag = chance.choice([it for it in TAG_TYPES if it in types])
    columns = {
        '"When" timestamptz NOT NULL': "timestamptz '2026-01-01 00:00Z' + n % 50 * interval '1 hour'",
        "id integer": "n / 2",
        "odd integer": "n % 2",
        f"tag {tag}": f"'{VALUES[tag][0]}'::{tag}",
    }
    keys = [', PRIMARY KEY (id, "When", tag)', ", PRIMARY KEY (tag, odd, id)", ""]
    key = keys[0] if is_plain else chance.choice(keys)
    if not key:
        del columns["id integer"]
    for at, type in enumerate(chance.sample(types, chance.randint(1, min(8, len(types))))):
        cases = " ".join(f"WHEN {n} THEN '{it}'::{type}" for n, it in enumerate(VALUES[type]))
        columns[f'"C {at}" {type}'] = f"CASE n % {chance.randint(4, 7)} {cases} END"
    order = chance.sample(list(columns), len(columns))
    return [
        f"CREATE TABLE {name} ({', '.join(order)}{key})",
        f"INSERT INTO {name} SELECT {', '.join(map(columns.get, order))} FROM generate_series(1, {chance.choice([1, 300, 5000])}) n",
    ]


def lines(server, table):
    with server.connect() as connection:
        connection.execute("SET TimeZone = 'UTC'")
        with connection.cursor().copy(f"COPY (SELECT * FROM {table}) TO STDOUT") as copy:
            return sorted(b"".join(copy).splitlines())


@pytest.fixture(params=["trefoil", "postgres"])
def source(request, up):
    if request.param == "trefoil":
        cluster = up(1)
        yield cluster, cluster.url
    else:
        with ports.claim() as port, Postgres(port) as server:
            yield server, f"postgres://trefoil@127.0.0.1:{port}/trefoil"


@pytest.mark.parametrize("seed", os.environ.get("MIGRATION_SEEDS", "1 2").split())
def test_random_tables_arrive_whole_through_kills(source, up, tmp_path, seed):
    (server, url), target, chance = source, up(1), random.Random(seed)
    is_plain = not isinstance(server, Postgres)
    tables = [chance.choice(["t{}", "t{}" if is_plain else '"Site A".t{}', '"T, {}"']).format(n) for n in range(TABLES)]
    with server.connect() as connection:
        for statement in ['CREATE SCHEMA "Site A"', *(it for table in tables for it in draw_table(chance, table, is_plain))]:
            connection.execute(statement)

    migrate = ["migrate", "--from", url, "--url", target.url]
    for done in sorted(chance.sample(range(1, TABLES), 3)):
        output = tmp_path / f"output-{done}"
        target.processes.append(running := command.spawn(*migrate, "--jobs", chance.randint(1, 3), output=output))

        def has_got_there(running=running, output=output, done=done):
            return running.poll() is not None or output.read_text().count("rows copied") >= done

        wait_until(has_got_there, "some tables are copied")
        running.kill()
        # With it goes any batch that is still on its way.
        target.node(1).kill()
        running.wait(PATIENCE)
        target.node(1).start()
        wait_until(lambda: target.sql("SELECT now()"), "the target serves again")

    assert f"rows of {TABLES} tables" in trefoil(*migrate).stdout
    for table in tables:
        assert lines(target, table) == lines(server, table), table
