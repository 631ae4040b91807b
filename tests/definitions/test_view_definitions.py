"""The catalog shows a view's text with the names that its tables and columns have now."""

import itertools

import pytest
from psycopg import errors

_schemas = (f"defined_{n}" for n in itertools.count())

QUERIES = [
    "SELECT v FROM t",
    "SELECT 'é\n' AS mark,/* v */ E'v\\n' e, 1_000 n, \"v\", T.V + 1 FROM ONLY t WHERE v > 0 -- v\n ORDER BY v, t.v",
    "SELECT k AS v, v AS k FROM t ORDER BY v DESC LIMIT 1",
    "SELECT DISTINCT ON (v) -v AS v FROM t ORDER BY (v), v + 1 LIMIT 1",
    "SELECT k, v, sum(v) OVER w FROM t GROUP BY k HAVING max(v) > 0 WINDOW w AS (ORDER BY v)",
    "SELECT v::text, (v) AS other, t.a[1] FROM t",
    "SELECT t.a[1] AS one, a[2] AS two, count(t.*) FROM t GROUP BY 1, 2",
    "TABLE t",
    'SELECT"v"FROM"t"WHERE"v">1',
    "SELECT t.* FROM t",
    "SELECT {schema}.t.v FROM {schema}.t",
    "SELECT x.v, y.v AS other FROM t x JOIN t y ON x.k < y.k",
    "SELECT t.v, u.v AS other, w FROM t LEFT JOIN u ON t.k = u.k",
    "SELECT v, w FROM t JOIN u USING (v)",
    "SELECT w FROM t NATURAL JOIN u",
    "SELECT j.a FROM (t JOIN u ON t.k = u.k) j",
    "SELECT y FROM t AS q(x, y)",
    "SELECT v FROM (SELECT v FROM t WHERE v > 1) t WHERE t.v < 30",
    "WITH t AS (SELECT v + 1 AS v FROM t) SELECT v FROM t ORDER BY v",
    "WITH moved AS (SELECT 1 AS one) SELECT v FROM t, moved",
    "SELECT v FROM t UNION SELECT v FROM u ORDER BY v",
    "SELECT (SELECT max(v) FROM u WHERE u.v < t.v) AS below, (SELECT v) FROM t",
    "SELECT k FROM t WHERE EXISTS (SELECT FROM (SELECT 1 AS v) s WHERE v = 1) AND v IN (SELECT v FROM u)",
    "SELECT v, g FROM t, LATERAL generate_series(1, v / 10) g",
    "SELECT t.v, w FROM t ASOF JOIN u ON t.v >= u.v",
    "SELECT v FROM t TABLESAMPLE BERNOULLI (100)",
]


@pytest.fixture
def one(shared_cluster):
    schema = next(_schemas)
    with shared_cluster.connect() as connection:
        connection.execute(f"CREATE SCHEMA {schema}; CREATE SCHEMA {schema}_other; SET search_path = {schema}")
        connection.execute("CREATE TABLE t (k int PRIMARY KEY, v int, a int[]); CREATE TABLE u (k int, v int, w int)")
        connection.execute("INSERT INTO t VALUES (1, 20, '{1, 2}'), (2, 10, '{3}'); INSERT INTO u VALUES (1, 20, 7), (2, 5, 8)")
        yield connection
        connection.execute(f"DROP SCHEMA {schema}, {schema}_other CASCADE")


def test_the_definition_of_a_view_follows_a_rename(one):
    one.execute("CREATE VIEW w AS SELECT v FROM t WHERE t.v > 1; CREATE MATERIALIZED VIEW m AS SELECT v FROM t WHERE t.v > 1")
    one.execute('ALTER TABLE t RENAME v TO "Renamed"; ALTER TABLE t RENAME TO moved')
    for sql in [
        "SELECT definition FROM pg_views WHERE schemaname = current_schema",
        "SELECT definition FROM pg_matviews WHERE schemaname = current_schema",
        "SELECT view_definition FROM information_schema.views, u WHERE table_schema = current_schema AND k = 1",
        "SELECT pg_get_viewdef('w'::regclass, true)",
    ]:
        assert one.execute(sql).fetchall() == [('SELECT "Renamed" AS v FROM moved WHERE moved."Renamed" > 1',)], sql


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE t RENAME v TO renamed; ALTER TABLE t RENAME a TO list",
        "ALTER TABLE t RENAME TO moved; CREATE TABLE t (k int, v int, a int[])",
        "ALTER TABLE t RENAME v TO w; ALTER TABLE t SET SCHEMA {schema}_other",
        "ALTER TABLE t RENAME v TO x; ALTER TABLE t RENAME k TO v; ALTER TABLE t RENAME x TO k",
        "ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u; ALTER TABLE t RENAME v TO \"order\"",
    ],
)
def test_the_definition_still_gives_what_the_view_does(one, change):
    def answer(sql):
        cursor = one.execute(sql)
        return [it.name for it in cursor.description], sorted(cursor, key=repr)

    [schema] = one.execute("SELECT current_schema").fetchone()
    for n, query in enumerate(QUERIES):
        one.execute(f"CREATE VIEW w{n} AS {query.format(schema=schema)}")
    one.execute(change.format(schema=schema))
    for n in range(len(QUERIES)):
        [definition] = one.execute(f"SELECT pg_get_viewdef('w{n}'::regclass)").fetchone()
        assert answer(definition) == answer(f"TABLE w{n}"), definition


@pytest.mark.xfail(strict=True, raises=(errors.UndefinedColumn, errors.GroupingError), reason="it is respelt without the binder")
@pytest.mark.parametrize(
    "query, change",
    [
        ("(WITH c AS (SELECT 1) SELECT k FROM t) ORDER BY v LIMIT 1", ""),
        ("SELECT t.k, a, count(*) FROM t JOIN u USING (v) GROUP BY t.k", "ALTER TABLE t ADD v int"),
    ],
)
def test_the_definition_of_any_view_runs_after_a_rename(one, query, change):
    one.execute(f"CREATE VIEW w AS {query}")
    one.execute(f"ALTER TABLE t RENAME v TO renamed; {change}")
    [definition] = one.execute("SELECT pg_get_viewdef('w'::regclass)").fetchone()
    assert one.execute(definition).fetchall() == one.execute("TABLE w").fetchall()
