"""A row that a view hides fails no query of a user who may read only the view."""

import psycopg
import pytest

from harness.steps.users import new_user

ROWS = """CREATE TABLE t (time timestamptz, k text, firm text, note text, n int, PRIMARY KEY (time, k));
    INSERT INTO t SELECT timestamptz '2026-01-01Z' + i * interval '1 min', k, firm, k, n
        FROM generate_series(1, 3000) i, (VALUES ('1', 'acme', 1), ('x', 'other', 0)) v(k, firm, n);
    CREATE TABLE own (k text PRIMARY KEY, firm text); INSERT INTO own VALUES ('1', 'acme')"""
COLUMNS = "time, t.k, note, n, 1 / n AS share"
VIEWS = {
    "value": f"SELECT {COLUMNS} FROM t WHERE firm = 'acme'",
    "tag": f"SELECT {COLUMNS} FROM t WHERE k <> 'x'",
    "call": f"SELECT {COLUMNS} FROM t WHERE upper(k) <> 'X'",
    "join": f"SELECT {COLUMNS} FROM t JOIN own USING (firm)",
    "join by a tag": f"SELECT {COLUMNS} FROM t JOIN own USING (k)",
    "subquery": f"SELECT {COLUMNS} FROM t WHERE firm IN (SELECT firm FROM own)",
    "groups": f"SELECT {COLUMNS} FROM t GROUP BY 1, 2, 3, 4 HAVING max(firm) = 'acme'",
}
PROBES = [
    "SELECT count(*) FROM v WHERE k::int > 0",
    "SELECT count(*) FROM v WHERE note::int > 0 AND time > '2026-01-01Z'",
    "SELECT count(*) FROM v WHERE 1 / n > 0 OR k = 'y'",
    "SELECT count(*) FROM v WHERE share > 0",
    "SELECT count(*) FROM v WHERE n - 2147483647 - 2 < 0",
    "SELECT count(*) FROM v WHERE CASE WHEN k = 'x' THEN (k || 'y')::int ELSE 1 END = 1",
    "SELECT count(*) FILTER (WHERE k::int > 0) FROM v",
    "SELECT sum(k::int) FROM v",
    "SELECT sum(1 / n) FROM v",
    "SELECT count(*) FROM v GROUP BY k::int",
    "SELECT count(*) FROM v GROUP BY k HAVING k::int > 0",
    "SELECT count(*) FROM (SELECT note::int AS i FROM v UNION ALL SELECT 0) s WHERE i > 0",
    "SELECT count(*) FROM v JOIN (VALUES (1)) w(i) ON k::int = i",
    "SELECT count(*) FROM v JOIN mine m ON v.k = m.k WHERE m.k::int > 0",
    "SELECT count(*) FROM v JOIN mine m ON v.k = m.k AND note::int = m.i",
    "SELECT count(*) FROM v WHERE k::int IN (SELECT i FROM mine)",
    "SELECT (SELECT count(*) FROM v WHERE note::int = i) FROM mine",
    "SELECT count(*) FROM v WHERE EXISTS (SELECT FROM mine WHERE i <= v.k::int)",
    "SELECT 3000 * k::int FROM v ORDER BY note::int, time LIMIT 1",
    "SELECT DISTINCT 3000 * k::int FROM v",
]
#: Only a hidden row would reach what fails in these.
CONSTANTS = [
    "n = 1 OR 1 / {} = 1",
    "k = 'x' AND n < 1 / {}",
    "coalesce(nullif(n < 1, true), 1 / {} = 1)",
    "CASE WHEN n < 1 THEN (SELECT true FROM generate_series({}, 1)) END",
    "n = 1 OR 1 / (SELECT {} * i FROM mine) = 1",
    "n = 1 OR k ~ 'a{{1,{}}}'",
    "k = 'x' AND note ~* 'a{{1,{}}}'",
    "CASE WHEN n < 1 THEN k !~ 'a{{1,{}}}' END",
    "CASE WHEN n < 1 THEN regexp_like(k, 'a{{1,' || {} || '}}') END",
    "CASE WHEN n < 1 THEN k ~ (SELECT 'a{{1,' || {} * i || '}}' FROM mine) END",
    "CASE WHEN n < 1 THEN k ILIKE 'a{}' ESCAPE '0' END",
    "k ~ ('a{{1,' || n + {} || '}}')",
]


@pytest.mark.parametrize("view", VIEWS)
def test_a_row_that_a_view_hides_fails_no_query(shared_secure_cluster, view):
    user = new_user(shared_secure_cluster)
    path = f"SET search_path = {user.name}"
    shared_secure_cluster.sql(f"""CREATE SCHEMA {user.name}; {path}; {ROWS}; CREATE VIEW v AS {VIEWS[view]};
        CREATE TABLE mine AS SELECT '1' AS k, 1 AS i; GRANT SELECT ON v, mine TO {user.name}""")
    wrong = {}
    with user.postgres() as db:
        db.execute(path)
        # The later runs are from a cached plan.
        for probe in PROBES * 3:
            try:
                assert db.execute(probe).fetchall() == [(3000,)], probe
            except psycopg.DataError as error:
                wrong[probe] = error.sqlstate
        for probe in CONSTANTS:
            for run, divisor in enumerate([0, 1, 1, 1, 1, 0]):
                try:
                    db.execute(f"SELECT count(*) FROM v WHERE {probe.format(divisor)}")
                except psycopg.Error as error:
                    wrong[probe, run] = error.sqlstate
    assert not wrong


@pytest.mark.parametrize(
    "test, value",
    [("= ANY({})", "{y,z}"), ("~ {}", "^(y|z)$"), ("~* {}", "y"), ("ILIKE {}", "Y_"), ("SIMILAR TO {}", "y|z"), ("^@ {}", "y")],
)
def test_a_list_of_tags_or_a_pattern_still_narrows_the_scan(shared_secure_cluster, test, value):
    user = new_user(shared_secure_cluster)
    shared_secure_cluster.sql(f"""CREATE SCHEMA {user.name}; SET search_path = {user.name}; {ROWS};
        CREATE VIEW v AS {VIEWS["value"]}; GRANT SELECT ON v TO {user.name}""")
    shared_secure_cluster.sql("CHECKPOINT")
    with user.postgres() as db:
        query = f"SELECT n FROM {user.name}.v WHERE k {test}"
        for _ in range(3):
            db.execute(query.format("%s"), [["y", "z"] if "ANY" in test else value])
            db.execute(query.format(f"'{value}'"))
    assert user.node.sql("SELECT blocks FROM system.queries WHERE user_name = %s", [user.name]) == [(0,)] * 6
