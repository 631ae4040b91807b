"""pg_catalog and information_schema say what PostgreSQL's do, and a query of them gets PostgreSQL's answer."""

import re
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from harness import readings
from harness.postgres import Postgres

TABLES = [
    readings.create().partition("WITH")[0],
    '''CREATE TABLE "Odd ""one""" (s smallint, "At" timestamptz, flag boolean, "select" bigint, r real, i integer,
       PRIMARY KEY ("At", i, "select"))''',
]
TEXT = re.sub("--.*", "", (Path(__file__).parent / "catalog_queries.sql").read_text())
MINE = "c.relnamespace = 'public'::regnamespace"
QUERIES = [re.sub(r"\bmine\b", MINE, sql).strip() for sql in TEXT.split(";")[:-1]]


def with_tables(server):
    with server.connect(row_factory=psycopg.rows.tuple_row) as connection:
        for sql in TABLES:
            connection.execute(sql)
        yield connection


@pytest.fixture(scope="module")
def connection(shared_cluster):
    yield from with_tables(shared_cluster.node(1))


@pytest.fixture(scope="module")
def oracle():
    with Postgres() as server:
        yield from with_tables(server)


def outcome(connection, sql, parameters=None, **how):
    try:
        cursor = connection.execute(sql, parameters, **how)
        return [(column.name, column.type_code) for column in cursor.description], cursor.fetchall()
    except psycopg.Error as error:
        # Only the class, since fewer kinds of error are told apart here.
        return error.sqlstate[:2]


@pytest.mark.parametrize("binary", [False, True], ids=["simple", "prepared"])
def test_each_query_gets_postgres_answer(connection, oracle, binary):
    failures = 0
    for sql in QUERIES:
        expected = outcome(oracle, sql, binary=binary)
        assert outcome(connection, sql, binary=binary) == expected, sql
        failures += isinstance(expected, str)
    assert failures == 9, "only some are meant to fail"


def test_a_parameter_takes_the_type_of_its_place(connection, oracle):
    sql = """SELECT attname FROM pg_attribute WHERE attrelid = %s::regclass AND atttypid = ANY (%s::oid[])
             AND attname LIKE %s AND attnum > %s ORDER BY 1 LIMIT %s"""
    for binary in (False, True):
        given = ["readings", "{25,701}", "%e%", "2", "3"]
        assert outcome(connection, sql, given, binary=binary) == outcome(oracle, sql, given, binary=binary)


@pytest.fixture
def beyond_ascii(connection, oracle):
    for it in (connection, oracle):
        it.execute('CREATE TABLE "éa Éb" (time timestamptz, "größe" text, PRIMARY KEY (time, "größe"))')
    yield
    for it in (connection, oracle):
        it.execute('DROP TABLE "éa Éb"')


#: Texts in the C collation and in the default one.
COLLATED = [
    *("relname", "relname::text", "relname || 'é'", "c.oid::regclass::text", "'é'::name", "'é'::name::text", "'é'::text::name"),
    *('relname COLLATE "default"', """'é' COLLATE "C\"""", """relname || ('é' COLLATE "default")""", "quote_ident(relname)"),
    *("coalesce('é'::text, relname)", "nullif('é'::text, relname)", "CASE relname WHEN '' THEN '' ELSE 'é' END", "relkind::text || 'é'"),
    *("(SELECT relname::text)", '(SELECT relname COLLATE "default") || relname', "(ARRAY[relname::text])[1]", "length(relname) || 'é'"),
    "(SELECT max(x) FROM (SELECT 'é'::text UNION SELECT relname::text) q (x))",
    "(SELECT string_agg(x, '') FROM unnest(string_to_array(relname, ' ')) x)",
    """(SELECT x FROM (SELECT 'é' COLLATE "C") q (x))""",
    "(SELECT min(data_type) || 'é' FROM information_schema.columns WHERE table_name = relname)",
    "(SELECT indexdef FROM pg_indexes WHERE tablename = relname)",
]
BY_LETTERS = r"""upper(@), lower(@), initcap(@), @ ILIKE '%É%', @ ~* '^"?É', @ ~* '^[À-Ý]', @ ~ ANY ('{^\\w}'), @ SIMILAR TO '\w%',
    regexp_replace(@, '\m\w|[[:upper:]]\M', '_', 'g'), regexp_replace(@, '\W\y|\Y\S', '_', 'g'), substring(@ FROM '[[:alpha:]]+')"""


def test_only_ascii_has_letters_in_the_c_collation(connection, oracle, beyond_ascii):
    for text in COLLATED:
        sql = f"SELECT {BY_LETTERS.replace('@', f'({text})')} FROM pg_class c WHERE relname = 'éa Éb'"
        expected = outcome(oracle, sql)
        assert expected[1] and outcome(connection, sql)[1] == expected[1], text


def test_the_planner_refuses_the_case_of_a_name_only_if_it_is_beyond_ascii(connection, beyond_ascii):
    sql = "SELECT upper(relname) FROM pg_class WHERE relname = %s AND NOT EXISTS (SELECT FROM readings)"
    assert connection.execute(sql, ["readings"]).fetchall() == [("READINGS",)]
    assert outcome(connection, sql, ["éa Éb"]) == "0A"


#: Places where a text meets a name. PostgreSQL cuts it in most.
BESIDE_A_NAME = """length(@::name); n = @; @ = n; n < @; n IN (@); n IN (@, 'a'); n IN (@, n || 'a'); n IS DISTINCT FROM @; nullif(n, @)::text;
    coalesce(NULL::name, @)::text; coalesce(@, n); nullif(@, n); greatest(n, @)::text; CASE n WHEN @ THEN 1 END; n = ANY (ARRAY[@]);
    CASE WHEN true THEN @ ELSE n END::text; CASE WHEN false THEN n ELSE @ END::text; ARRAY[n, @]::text; array_position(ARRAY[n], @);
    n LIKE @; n = @::text; (SELECT max(length(x)) FROM (SELECT n UNION SELECT @) u (x));
    (SELECT max(length(x)) FROM (SELECT @ UNION SELECT n) u (x))"""


@pytest.mark.parametrize("rest", ["", "WHERE NOT EXISTS (SELECT FROM readings WHERE false)"], ids=["alone", "beside a table"])
def test_a_text_is_cut_where_it_becomes_a_name(connection, oracle, rest):
    def both_give(value, given=(), types=None):
        sql = f"SELECT {value} FROM (SELECT repeat('x', 63)::name AS n FROM pg_namespace LIMIT 1) q {rest}"
        ours, theirs = (it.pgconn.exec_params(sql.encode(), [it.encode() for it in given], types) for it in (connection, oracle))
        if rest and "ARRAY[n" in value and ours.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"0A000":
            return
        assert (ours.ntuples, ours.error_message) == (theirs.ntuples, theirs.error_message) == (1, b""), (value, types)
        assert ours.get_value(0, 0) == theirs.get_value(0, 0), (value, types)

    long = "x" * 70
    for use in BESIDE_A_NAME.split(";"):
        for text in (f"'{long}'", f"'{long}'::text", f"'{long}'::varchar", f"'{'x' * 62}é'"):
            both_give(use.replace("@", text))
        for oid in (0, 25, 1043):
            both_give(use.replace("@", "$1"), [long], [oid])
    for oid in (0, 1009):
        both_give("n = ANY ($1)", [f"{{{long}}}"], [oid])


GATHERED = {
    "aggregate": "SELECT array_agg(n) AS a FROM names",
    "window": "SELECT array_agg(n) OVER () AS a FROM names",
    "subquery": "SELECT ARRAY(SELECT n FROM names) AS a",
    "correlated": "SELECT ARRAY(SELECT n FROM names WHERE n = o.n) AS a FROM names o",
    "scalar": "SELECT (SELECT (array_agg(DISTINCT n)) FROM names) AS a",
    "grouped": "SELECT a FROM (SELECT array_agg(n) AS a FROM names) q GROUP BY a",
    "greatest": "SELECT max(a) AS a FROM (SELECT array_agg(n) AS a FROM names) q",
}
FOLLOWED = """a; @ = ANY (a); @ <> ALL (a); @::text = ANY (a); a[1] = @; cardinality(a); array_length(a, 1); array_to_string(a, ',') = @;
    (SELECT u = @ FROM unnest(a) u); (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n) = @ FROM names)"""
OR_REFUSED = """a = ARRAY[@]::name[]; a = '{#}'; a @> '{#}'; a && '{#}'; array_position(a, @); array_remove(a, @); a || '{#}'; @ = ANY (a || a);
    array_append(a, @::text); array_prepend(@::text, a); array_prepend(@, a); @ = ANY (a::text[]); @ = ANY (a[1:1]);
    @ = ANY (coalesce(a, '{}')); @ = ANY (CASE WHEN true THEN a END); @ = ANY (nullif(a, '{}')); @ = ANY (greatest(a, a)); a IN ('{#}', '{}');
    (SELECT count(*) FROM (SELECT a FROM gathered UNION SELECT '{#}') q); (SELECT @ = ANY (v) FROM (VALUES (a)) q (v)); '{#}' IN (SELECT a FROM gathered);
    @ = ANY (lag(a, 1, '{#}') OVER ()); @ = ANY (first_value(a) OVER ()); (SELECT @ = ANY (a) FROM gathered JOIN gathered o USING (a))"""


@pytest.mark.parametrize("array", GATHERED)
@pytest.mark.parametrize("rest", ["", "WHERE NOT EXISTS (SELECT FROM readings WHERE false)"], ids=["alone", "beside a table"])
def test_a_literal_is_cut_beside_a_gathered_array_of_names(connection, oracle, array, rest):
    names, long = "SELECT repeat('x', 63)::name AS n FROM pg_namespace LIMIT 1", "x" * 70
    for uses in (FOLLOWED, OR_REFUSED):
        for use in uses.split(";"):
            value = use.replace("@>", "\0").replace("@", "'#'").replace("#", long).replace("\0", "@>")
            sql = f"WITH names AS ({names}), gathered AS ({GATHERED[array]}) SELECT {value} FROM gathered {rest}"
            ours, theirs = (it.pgconn.exec_(sql.encode()) for it in (connection, oracle))
            if uses is FOLLOWED or ours.error_field(psycopg.pq.DiagnosticField.SQLSTATE) != b"0A000":
                assert ours.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == theirs.error_field(psycopg.pq.DiagnosticField.SQLSTATE), (use, ours.error_message)
                assert theirs.error_message or ours.get_value(0, 0) == theirs.get_value(0, 0), use


def test_a_literal_is_cut_to_be_compared_with_an_aggregated_array_of_names(cluster):
    name = "a" * 63
    cluster.sql(f"CREATE TABLE {name} (time timestamptz PRIMARY KEY)")
    cluster.sql(f"INSERT INTO {name} VALUES ('2026-10-07')")
    assert cluster.value(f"SELECT '{name}b' = ANY(array_agg(relname)) FROM pg_class, {name}") is True


def test_show_tables_and_describe(connection):
    assert connection.execute("SHOW TABLES").fetchall() == [('Odd "one"',), ("readings",)]
    described = connection.execute('DESCRIBE public."Odd ""one"""').fetchall()
    assert described[:2] == [("s", "smallint", False), ("At", "timestamp with time zone", True)]
    with pytest.raises(errors.UndefinedTable):
        connection.execute("DESCRIBE nowhere")


def test_every_node_lists_a_table_at_once_and_a_pinned_snapshot_keeps_its_own(cluster):
    before = cluster.node(1).value("SELECT trefoil_snapshot()")
    count = "SELECT count(*) FROM information_schema.tables WHERE table_name = 'readings'"
    cluster.node(1).sql(readings.create())
    assert [node.value(count) for node in cluster.nodes] == [1, 1, 1]
    assert cluster.node(2).value(count, snapshot=before) == 0
    cluster.node(2).sql("DROP TABLE readings")
    assert [node.value(count) for node in cluster.nodes] == [0, 0, 0]


def test_a_tables_options_create_the_same_table_again(cluster):
    options = "SELECT reloptions FROM pg_class WHERE relname = %s"
    cluster.sql(readings.create())
    first = cluster.node(1).value(options, ["readings"])
    written = ", ".join("{} = '{}'".format(*option.split("=")) for option in first)
    cluster.sql(f"{readings.create('again').partition('WITH')[0]} WITH ({written})")
    assert cluster.node(1).value(options, ["again"]) == first and "retention=90 days" in first


def test_every_relation_can_be_read_whole(connection):
    for schema, name in connection.execute("SELECT table_schema, table_name FROM information_schema.tables").fetchall():
        if schema != "public":
            listed = f"SELECT attname FROM pg_attribute WHERE attrelid = '{schema}.{name}'::regclass ORDER BY attnum"
            columns = connection.execute(f"SELECT * FROM {schema}.{name}", binary=True).description
            assert [(column.name,) for column in columns] == connection.execute(listed).fetchall()


def test_the_catalog_can_be_joined_with_other_tables(connection):
    sql = """SELECT count(*) FROM system.tables t JOIN information_schema.columns c USING (table_name)
             WHERE c.table_name = 'readings' AND NOT EXISTS (SELECT 1 FROM readings)"""
    assert connection.execute(sql).fetchall() == [(7,)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT relname FROM pg_class FULL JOIN pg_type ON relname = typname WHERE pg_table_is_visible(reltype)",
        "SELECT lag(oid::regclass) OVER () FROM pg_class",
        "SELECT pg_postmaster_start_time() FROM pg_class",
        "SELECT oid::regclass::varchar(2) FROM pg_class",
        "SELECT (SELECT max(c.oid::regclass)) FROM pg_class c",
        "SELECT oid::regclass FROM pg_class GROUP BY ROLLUP (oid)",
    ],
)
def test_what_is_not_understood_is_refused(connection, sql):
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM pg_attribute a, pg_attribute b, pg_attribute c",
        "SELECT count(*) FROM pg_am, generate_series(1, 1000000000000)",
        "SELECT repeat('x', 10000000) FROM pg_attribute",
        "WITH RECURSIVE r(t) AS (SELECT amname::text FROM pg_am UNION ALL SELECT t FROM r) SELECT count(*) FROM r",
    ],
)
def test_endless_work_is_refused(connection, sql):
    with pytest.raises(errors.ProgramLimitExceeded):
        connection.execute(sql)
