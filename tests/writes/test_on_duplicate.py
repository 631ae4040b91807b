"""A reading is replaced only where its table or its statement asks for that."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest
from psycopg.errors import UniqueViolation

from harness import eventually, flight, wait_until
from harness.steps.backup import backup, restore
from harness.steps.collectors import send
from harness.steps.migrate import migrate

COLUMNS = "(time timestamptz, turbine text, site text, kw float8, PRIMARY KEY (turbine, time))"
_names = (f"history_{n}" for n in itertools.count())


def create(cluster, options="", name=None):
    name = name or next(_names)
    cluster.sql(f"CREATE TABLE {name} {COLUMNS} {options and f'WITH ({options})'}")
    cluster.sql(insert(name, "north"))
    return name


def insert(table, site, turbine="T1"):
    return f"INSERT INTO {table} VALUES ('1970-01-02', '{turbine}', '{site}')"


def sites(cluster, table):
    return [site for (site,) in cluster.sql(f"SELECT site FROM {table} ORDER BY turbine, time")]


def replaces(cluster, table):
    try:
        cluster.sql(insert(table, next(_names)))
    except UniqueViolation:
        return False
    return True


def by_copy(cluster, table, rows):
    with cluster.connect() as connection, connection.cursor().copy(f"COPY {table} (time, turbine, site) FROM STDIN") as copy:
        for turbine, site in rows:
            copy.write_row(("1970-01-02", turbine, site))


def values(rows):
    return ", ".join(f"(timestamptz '1970-01-02', '{turbine}', '{site}')" for turbine, site in rows)


def by_values(cluster, table, rows):
    cluster.sql(f"INSERT INTO {table} VALUES {values(rows)}")


def by_query(cluster, table, rows):
    cluster.sql(f"INSERT INTO {table} SELECT * FROM (VALUES {values(rows)}) v ORDER BY 3")


def by_batch(cluster, table, rows):
    with cluster.connect() as connection:
        connection.cursor().executemany(f"INSERT INTO {table} VALUES ('1970-01-02', %s, %s)", rows)


def by_flight(cluster, table, rows):
    turbines, names = zip(*rows, strict=True)
    batch = pa.table({"time": ["1970-01-02"] * len(rows), "turbine": turbines, "site": names})
    with flight.connect(cluster.node(1)) as connection, connection.cursor() as cursor:
        try:
            cursor.adbc_ingest(table, batch, mode="append")
        except Exception as error:
            raise UniqueViolation(str(error)) if "23505" in str(error) else error from None


@pytest.mark.parametrize("write", [by_values, by_query, by_copy, by_batch, by_flight])
def test_a_table_without_options_refuses_other_values_for_a_key(shared_cluster, write):
    table = create(shared_cluster)
    for rows in [("T1", "south")], [("T2", "east"), ("T2", "west")]:
        with pytest.raises(UniqueViolation, match="on_duplicate = 'replace'"):
            write(shared_cluster, table, rows)
        assert sites(shared_cluster, table) == ["north"]
    write(shared_cluster, table, [("T1", "north"), ("T2", "east"), ("T2", "east")])
    assert sites(shared_cluster, table) == ["north", "east"]


def test_such_a_table_takes_further_columns_and_explicit_changes(shared_cluster):
    table = create(shared_cluster)
    shared_cluster.sql(f"INSERT INTO {table} (time, turbine, kw) VALUES ('1970-01-02', 'T1', 5)")
    shared_cluster.sql(f"{insert(table, 'south')} ON CONFLICT DO NOTHING")
    assert shared_cluster.sql(f"SELECT site, kw FROM {table}") == [("north", 5)]
    shared_cluster.sql(f"{insert(table, 'south')} ON CONFLICT (time, turbine) DO UPDATE SET site = excluded.site")
    shared_cluster.sql(f"UPDATE {table} SET kw = 6")
    assert shared_cluster.sql(f"SELECT site, kw FROM {table}") == [("south", 6)]
    with shared_cluster.connect() as connection, connection.cursor().copy(f"COPY {table} FROM STDIN (ON_DUPLICATE 'replace')") as copy:
        copy.write_row(("1970-01-02", "T1", "west", 7))
    assert sites(shared_cluster, table) == ["west"]


def test_of_clients_that_write_one_key_at_once_only_one_succeeds(shared_cluster):
    table = create(shared_cluster)

    def write(number):
        try:
            shared_cluster.node(number % 3 + 1).sql(insert(table, number, "T2"))
        except UniqueViolation:
            return []
        return [str(number)]

    with ThreadPoolExecutor(9) as pool:
        winners = [it for some in pool.map(write, range(9)) for it in some]
    assert sites(shared_cluster, table) == ["north", *winners]


@pytest.mark.parametrize("options", ["", "on_duplicate = 'error'"])
def test_line_protocol_saves_all_lines_but_those_with_other_values(shared_cluster, options):
    table = create(shared_cluster, options)
    points = [("T1", "south"), ("T2", "east"), ("T2", "west"), ("T2", "east"), ("T3", "north")]
    status, body = send(shared_cluster.node(1), *(f'{table},turbine={it} site="{site}" 86400' for it, site in points))
    assert (status, sorted((it["line"], it["sqlstate"]) for it in body["lines"])) == (422, [(1, "23505"), (3, "23505")])
    assert sites(shared_cluster, table) == ["north", "east", "north"]


@pytest.mark.parametrize(
    ("options", "rule"),
    [
        ("", "match"),
        ("shards = 1", "replace"),
        ("time_window = '1 day'", "replace"),
        ("layouts = 'by_time (time)'", "replace"),
        ("on_duplicate = 'replace'", "replace"),
        ("on_duplicate = 'match', shards = 2", "match"),
        ("on_duplicate = 'error'", "error"),
    ],
)
def test_the_options_decide_whether_a_table_replaces(shared_cluster, options, rule):
    table = create(shared_cluster, options)
    assert shared_cluster.value(f"SELECT on_duplicate FROM system.tables WHERE table_name = '{table}'") == rule
    if rule == "error":
        with pytest.raises(UniqueViolation):
            shared_cluster.sql(insert(table, "north"))
    assert replaces(shared_cluster, table) == (rule == "replace")


def test_only_its_own_option_changes_the_rule(shared_cluster):
    table = create(shared_cluster)
    for change, expected in ("SET (shards = 2)", False), ("SET (on_duplicate = 'replace')", True), ("RESET (on_duplicate)", False):
        shared_cluster.sql(f"ALTER TABLE {table} {change}")
        assert replaces(shared_cluster, table) == expected, change
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="one of replace, match"):
        shared_cluster.sql(f"ALTER TABLE {table} SET (on_duplicate = 'merge')")
    with pytest.raises(psycopg.errors.InvalidTableDefinition):
        shared_cluster.sql("CREATE TABLE ordinary (k int PRIMARY KEY) WITH (on_duplicate = 'replace')")


def test_a_table_that_line_protocol_makes_replaces(shared_cluster):
    table = next(_names)
    assert [send(shared_cluster.node(1), f"{table} kw={kw} 60")[0] for kw in (1, 2)] == [204, 204]
    assert shared_cluster.sql(f"SELECT kw FROM {table}") == [(2,)]


def test_a_table_keeps_its_rule_through_a_restart_a_restore_and_a_migration(up, tmp_path):
    source, target = up(1), up(1)
    create(source, name="strict")
    create(source, "on_duplicate = 'replace'", name="loose")
    backup(source, tmp_path / "place")
    migrate(source, target)
    source.sql("UPDATE strict SET site = 'south'")
    migrate(source, target, "--overwrite")
    assert sites(target, "strict") == ["south"]
    for table in "strict", "loose":
        restore(source, tmp_path / "place", f"--table={table}", f"--as={table}_restored")
    source.node(1).kill()
    source.node(1).start()
    for cluster, suffix in (source, ""), (source, "_restored"), (target, ""):
        wait_until(lambda cluster=cluster, suffix=suffix: cluster.sql(f"TABLE strict{suffix}"), "it serves the table")
        assert [replaces(cluster, it + suffix) for it in ("strict", "loose")] == [False, True]


@pytest.mark.parametrize("between", [0, 300_000])
def test_a_query_without_an_order_gives_no_key_two_values(shared_cluster, between):
    table, last = create(shared_cluster, "on_duplicate = 'replace'"), between + 1
    copy = f"""INSERT INTO {table} (time, turbine, kw)
        SELECT timestamptz '1970-01-03' + n % {last} * interval '1 ms', 'T1', {{}} FROM generate_series(0, {last}) n"""
    first = f"SELECT kw FROM {table} WHERE time = '1970-01-03'"
    with pytest.raises(UniqueViolation, match="ORDER BY"):
        shared_cluster.sql(copy.format("n"))
    assert shared_cluster.sql(first) == []
    shared_cluster.sql(copy.format("7"))
    assert shared_cluster.sql(first) == [(7,)]
    shared_cluster.sql(copy.format("n") + " ORDER BY n")
    assert shared_cluster.sql(first) == [(last,)]
    shared_cluster.sql(copy.format("n") + " ON CONFLICT DO NOTHING")


def test_readings_that_another_connection_copies_from_a_staging_table_do_not_replace_one_another(shared_cluster):
    table, staging = create(shared_cluster, "shards = 1"), next(_names)
    shared_cluster.sql(f"CREATE TABLE {staging} (time timestamptz DEFAULT now(), kw float8)")
    shared_cluster.sql(f"INSERT INTO {staging} (kw) VALUES (1), (2)")
    with pytest.raises(UniqueViolation):
        shared_cluster.sql(f"INSERT INTO {table} SELECT date_trunc('second', time), 'T1', 'north', kw FROM {staging}")


@pytest.mark.parametrize("options", ["", "on_duplicate = 'error'"])
def test_a_transaction_is_held_to_its_own_rows(shared_cluster, options):
    table = create(shared_cluster, options)
    with shared_cluster.connect() as connection, connection.transaction():
        connection.execute(insert(table, "east", "T2"))
        for turbine in "T1", "T2":
            with pytest.raises(UniqueViolation), connection.transaction():
                connection.execute(insert(table, "west", turbine))
        with connection.transaction(force_rollback=True):
            connection.execute(insert(table, "gone", "T3"))
        connection.execute(insert(table, "west", "T3"))
        connection.execute(f"DELETE FROM {table} WHERE turbine = 'T1'")
        connection.execute(insert(table, "south"))
    assert sites(shared_cluster, table) == ["south", "east", "west"]


def test_a_transaction_does_not_replace_a_row_that_another_has_added_meanwhile(shared_cluster):
    table = create(shared_cluster)
    with shared_cluster.node(1).connect() as connection:
        connection.execute(f"BEGIN; {insert(table, 'east', 'T2')}")
        shared_cluster.node(2).sql(insert(table, "west", "T2"))
        with pytest.raises((UniqueViolation, psycopg.errors.SerializationFailure)):
            connection.execute("COMMIT")
    assert sites(shared_cluster, table) == ["north", "west"]


@pytest.mark.parametrize("options", ["on_duplicate = 'match'", "on_duplicate = 'replace'"])
def test_a_duplicate_in_a_later_batch_and_another_partition_saves_nothing(shared_cluster, options):
    table = create(shared_cluster, f"{options}, shards = 3")
    with shared_cluster.connect() as connection:
        connection.execute("SET trefoil.transaction_buffer = '64kB'")
        with pytest.raises(UniqueViolation):
            connection.execute(f"""INSERT INTO {table} SELECT timestamptz '1970-01-03' + n % 40000 * interval '1 ms', 'T' || n % 10,
                repeat(md5(n::text), 20) FROM generate_series(0, 40000) n""")
    assert sites(shared_cluster, table) == ["north"]


def test_the_rule_holds_after_a_node_is_lost(cluster):
    table = create(cluster)
    cluster.node(1).kill()
    for number in 2, 3:
        eventually(lambda number=number: cluster.node(number).sql(insert(table, "north")))
        assert not replaces(cluster.node(number), table)
