"""The structure of everyday queries means what it does in PostgreSQL, which is asked beside Trefoil."""

import re

import psycopg
import pytest

from differential.verdict import EQUAL, judge, reply

BRACKETS = r"\([^()]*\)"
TABLE = """TABLE r (time timestamptz, turbine text, sensor text, value double precision, level real,
    n integer, total bigint, PRIMARY KEY (time, turbine, sensor))"""
ROWS = [
    f"('2024-03-{day} 0{hour}:00Z', 'T{t}', '{sensor}', {'NULL' if i % 7 == 3 else (i * 37 % 11) / 4}, "
    f"{i % 5 / 2}, {'NULL' if i % 5 == 4 else i % 4}, {2**62 + i})"
    for i, (day, hour, t, sensor) in enumerate(
        (day, hour, t, sensor)
        for day in (21, 30, 31)
        for hour in (0, 3)
        for t in (1, 2, 3)
        for sensor in ("power", "wind")
        if (t, day) != (3, 31)
    )
]

POWER = "(SELECT * FROM r WHERE sensor = 'power') AS p"
FALLING = "(SELECT time, value FROM r WHERE sensor = 'wind' AND turbine = 'T1' ORDER BY time DESC) AS s"

#: Each ends with a semicolon. One with an ORDER BY outside all brackets must keep to it.
AS_IN_POSTGRES = f"""
SELECT turbine, time, sum(value) OVER (w ORDER BY time ROWS 1 PRECEDING), count(*) OVER (w), max(n) OVER w2
  FROM {POWER} WINDOW w AS (PARTITION BY turbine), w2 AS (w ORDER BY time);
SELECT turbine, time FROM {POWER} WINDOW w AS (ORDER BY time DESC, turbine) ORDER BY row_number() OVER w;
SELECT lag(value, 1, value) OVER w, lead(n, 2, 0) OVER w, ntile(4) OVER w, rank() OVER w, percent_rank() OVER w
  FROM {POWER} WINDOW w AS (ORDER BY time, turbine);
SELECT time, count(*) OVER (ORDER BY time RANGE interval '1 day' PRECEDING) FROM r;
SELECT turbine, count(*) / sum(count(*)) OVER () FROM r GROUP BY 1;
SELECT sum(total), sum(n), sum(level), avg(n), avg(level), count(*), regr_count(value, n) FROM r;
SELECT turbine, sum(total) FROM r GROUP BY 1;
SELECT sum(gap), avg(gap), min(gap), max(gap) FROM
  (SELECT time - lag(time) OVER (PARTITION BY turbine, sensor ORDER BY time) AS gap FROM r) AS gaps;
SELECT min(i), max(i) FROM (VALUES (interval '1 day'), ('25 hours'), ('1 month'), ('31 days')) AS v(i);
SELECT mode() WITHIN GROUP (ORDER BY n), percentile_cont(ARRAY[0.5, 0.75]) WITHIN GROUP (ORDER BY value),
  every(n < 3), count(DISTINCT (turbine, n)), bit_or(n), bit_and(n), bit_xor(n) FROM r;
SELECT a.turbine, count(b.*), count(b), count(*) FROM r a LEFT JOIN r b ON b.turbine = a.turbine AND b.n > 5
  GROUP BY 1;
SELECT t FROM (VALUES ('T1'), ('T9')) AS v(t) LEFT JOIN (SELECT DISTINCT turbine FROM r) b ON turbine = t
  WHERE b IS NULL;
SELECT time, lag(value) OVER (), row_number() OVER () FROM {FALLING};
SELECT array_agg(value), string_agg(time::date::text, ' ') FROM {FALLING};
SELECT array_agg(x), string_agg(y, '') FROM (VALUES (3, 'c'), (1, 'a'), (2, 'b')) AS v(x, y);
SELECT EXISTS (SELECT 1 FROM r WHERE n = 3), NOT EXISTS (SELECT FROM r WHERE n = 9), 9 IN (SELECT n FROM r);
SELECT count(*) FROM r WHERE n NOT IN (SELECT n FROM r WHERE turbine = 'T3');
SELECT n, n > ALL (SELECT n FROM r WHERE n < 2), n = ANY (SELECT n FROM r WHERE n > 2 OR n IS NULL) FROM r;
SELECT turbine, (SELECT value FROM r b WHERE b.turbine = a.turbine ORDER BY time DESC, sensor LIMIT 1)
  FROM r a GROUP BY turbine;
SELECT time, turbine FROM r a WHERE value > (SELECT avg(value) FROM r b WHERE b.turbine = a.turbine);
SELECT time, (SELECT count(*) FROM r b WHERE b.n = a.n AND b.time < a.time) FROM r a;
SELECT t, l.* FROM unnest(ARRAY['T1', 'T3', 'T9']) AS t LEFT JOIN LATERAL
  (SELECT time, value FROM r WHERE turbine = t AND sensor = 'wind' ORDER BY time DESC LIMIT 2) AS l ON true;
SELECT turbine, ARRAY(SELECT DISTINCT n FROM r b WHERE b.turbine = a.turbine ORDER BY 1 DESC) FROM r a;
SELECT turbine, sensor, grouping(turbine, sensor), sum(n) FROM r GROUP BY CUBE (1, 2);
SELECT turbine, count(*) FROM r WHERE false GROUP BY GROUPING SETS (turbine, (), ());
SELECT n % 2 AS n, count(*) FROM r GROUP BY n ORDER BY n, 2;
SELECT -n AS n FROM r ORDER BY n + 0, 1;
SELECT turbine, avg(value) AS value FROM r GROUP BY 1 HAVING max(value) > 2 ORDER BY avg(value), 1;
SELECT sum(n), sum(n::real), sum(n) FROM r;
SELECT *, count(*) FROM r GROUP BY time, turbine, sensor;
SELECT 1 FROM r HAVING true;
SELECT DISTINCT ON (turbine) turbine, time, value FROM r ORDER BY turbine DESC, time DESC, sensor;
SELECT * FROM (VALUES (1, 'a'), (2, 'b')) a(x, p) NATURAL FULL JOIN (VALUES (2::bigint, 'c'), (3, 'd')) b(x, q);
SELECT NULL UNION SELECT '2' UNION ALL SELECT 'a';
SELECT n FROM r EXCEPT ALL SELECT '1' ORDER BY 1;
SELECT 2 IN ((SELECT 1) UNION SELECT 2), (VALUES (1));
SELECT g FROM generate_series(1, 10, 3) g;
SELECT * FROM generate_series(3, 1, -1) WITH ORDINALITY;
SELECT generate_series(1, 3), unnest(ARRAY['a', 'b']);
SELECT * FROM generate_series(0, 1, 0.1);
SELECT d FROM generate_series((SELECT min(time) FROM r), (SELECT max(time) FROM r), '1 day') AS d;
SELECT * FROM generate_series(date '2024-01-31', date '2024-05-01', interval '1 month');
SELECT DISTINCT n, g FROM r, generate_series(1, n) AS g;
SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a']) WITH ORDINALITY AS u(a, b, c);
SELECT n FROM r ORDER BY n OFFSET 1 FETCH FIRST 2 ROWS WITH TIES;
SELECT n FROM ONLY r ORDER BY n USING > LIMIT NULL;
WITH RECURSIVE t(n) AS (VALUES (1) UNION SELECT n % 5 + 1 FROM t) SELECT sum(n) FROM t;
WITH RECURSIVE t(n) AS (SELECT 9 UNION ALL SELECT n - 1 FROM t) SELECT n FROM t LIMIT 3;
SELECT array_agg(x) FROM (SELECT 3 AS x UNION ALL SELECT min(n) FROM r UNION ALL VALUES (2), (1)) AS u;
SELECT count(*) OVER (ORDER BY time RANGE '1 day'::interval PRECEDING) FROM r GROUP BY ALL time;
SELECT count(*) FROM (SELECT WHERE true) AS nothing;
SELECT count(*) FROM r a JOIN r b ON a.n IS NOT DISTINCT FROM b.n WHERE a.value = b.value;
SELECT count(*) FROM (SELECT DISTINCT turbine, m FROM (SELECT DISTINCT turbine, n AS m, 1 FROM
  (SELECT turbine FROM r GROUP BY 1) AS a JOIN r USING (turbine) ORDER BY 1, 2 LIMIT 99) AS b) AS c;
SELECT a.turbine FROM r a CROSS JOIN LATERAL
  (SELECT count(*) AS c FROM r b WHERE b.time > a.time GROUP BY b.n, b.value) AS l WHERE l.c IS NOT NULL;
SELECT * FROM (SELECT total FROM r ORDER BY total OFFSET 30) AS s ORDER BY total DESC;
SELECT (SELECT count(*) FROM r b WHERE b.turbine < x OR b.n = 1) FROM
  (SELECT (SELECT turbine FROM r WHERE n = 9 LIMIT 1) AS x) AS s;
SELECT x FROM (SELECT (SELECT g FROM generate_series(1, 2) AS g WHERE g > 2) AS x FROM r) AS s
  WHERE EXISTS (SELECT count(*) FROM r b WHERE b.n < x);
SELECT s, c FROM (SELECT b.time, a.sensor AS s, CASE WHEN b.n <> a.n THEN a.value END AS c
  FROM r a RIGHT JOIN r b ON a.value = b.value WHERE a.time IS NULL ORDER BY c, 2, 1) AS t;
WITH t AS (SELECT 1 AS x) SELECT * FROM t, (WITH t AS (SELECT 2 AS y) TABLE t) AS u
""".split(";")

WITH_PARAMETERS = [
    ("SELECT * FROM generate_series($1::int, $2::int) AS g", ["2", "4"]),
    ("SELECT * FROM generate_series(1, $1) AS g", ["3"]),
    ("SELECT * FROM generate_series($1::timestamptz, $2, $3)", ["2024-03-30", "2024-04-01", "1 day"]),
    ("SELECT * FROM unnest($1::text[]) WITH ORDINALITY", [["b", "a"]]),
    ("SELECT lag(n, $1) OVER (ORDER BY time, turbine, sensor) FROM r", [2]),
    ("SELECT n FROM r ORDER BY 1 LIMIT $1 OFFSET $2", ["3", "5"]),
]

REFUSED = [
    "SELECT r FROM r",
    "SELECT * FROM r FOR UPDATE",
    "SELECT sum(n) OVER (ORDER BY time ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM r",
    "SELECT rank(1) WITHIN GROUP (ORDER BY n) FROM r",
    "SELECT (SELECT sum(a.n)) FROM r a",
    "SELECT (SELECT sum((SELECT a.n))) FROM r a",
    "SELECT count(*) FROM r a JOIN r b JOIN r c ON b.n = c.n ON a.n = b.n",
    "SELECT count(*) OVER (ORDER BY t RANGE '1 day' PRECEDING) FROM (SELECT '2024-04-01 02:30'::timestamptz) v(t)",
    "WITH RECURSIVE t AS (SELECT n FROM r UNION ALL TABLE t) SELECT * FROM t LIMIT 3",
    "SELECT to_timestamp('2011-12-18 11:38 MSK', 'YYYY-MM-DD HH24:MI TZ')",
    "SELECT string_agg('a'::bytea, '')",
    "SELECT lag(value, n) OVER () FROM r",
    "WITH t AS (SELECT random() AS x) SELECT a.x = b.x FROM t a, t b",
]


@pytest.fixture(scope="module")
def both(shared_cluster, postgres):
    """A connection to Trefoil and one to PostgreSQL, with the same rows in each."""
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        for connection, kind in [(ours, ""), (theirs, "TEMPORARY")]:
            connection.execute(f"CREATE {kind} {TABLE}")
            connection.execute(f"INSERT INTO r VALUES {', '.join(ROWS)}")
            connection.execute("SET TimeZone = 'Europe/Berlin'")
        yield ours, theirs


def test_everyday_queries_give_postgresqls_answers(both):
    problems = []
    for sql, parameters in [(sql, None) for sql in AS_IN_POSTGRES] + WITH_PARAMETERS:
        outside_brackets = sql
        while re.search(BRACKETS, outside_brackets):
            outside_brackets = re.sub(BRACKETS, "", outside_brackets)
        ordered = "ORDER BY" in outside_brackets
        verdict = judge(*(reply(connection, sql, parameters) for connection in both), ordered, 1e-12)
        if verdict.kind != EQUAL:
            problems.append(f"{sql.strip()}\n  {verdict}")
    assert not problems, "\n\n".join(problems)


@pytest.mark.parametrize("sql", REFUSED)
def test_what_is_not_supported_is_refused_with_advice(both, sql):
    ours, theirs = both
    theirs.execute(sql)
    with pytest.raises(psycopg.errors.FeatureNotSupported) as refusal:
        ours.execute(sql)
    assert refusal.value.diag.message_hint


def test_groups_that_arrive_in_order_can_be_sorted_further_in_stages(shared_cluster, both):
    sql = """SELECT mode() WITHIN GROUP (ORDER BY coalesce(k, k)), k FROM
        (SELECT dense_rank() OVER (PARTITION BY time, n) AS k FROM (SELECT DISTINCT time, n FROM r) AS a
         ORDER BY 1 DESC LIMIT 1) AS b
        GROUP BY k HAVING mode() WITHIN GROUP (ORDER BY coalesce(k, k)) IS NOT DISTINCT FROM k
        ORDER BY 2 DESC NULLS LAST, 1 DESC NULLS LAST"""
    with shared_cluster.connect() as ours:
        ours.execute("SET trefoil.distribute = 'on'")
        verdict = judge(reply(ours, sql), reply(both[1], sql), True)
    assert verdict.kind == EQUAL, verdict


def test_a_correlated_subquery_with_two_rows_is_an_error(both):
    with pytest.raises(psycopg.errors.CardinalityViolation):
        both[0].execute("SELECT (SELECT value FROM r b WHERE b.turbine = a.turbine) FROM r a")


def test_a_sample_has_about_its_share_and_is_the_same_on_every_layout(shared_cluster):
    shared_cluster.sql(
        "CREATE TABLE s (time timestamptz, a text, b integer, PRIMARY KEY (time, a, b)) "
        "WITH (layouts = 'by_time (time), by_a (a), by_b (b)')"
    )
    rows = (f"('2024-01-01 00:00:{i % 50:02}Z', 'a{i // 50 % 10}', {i // 500})" for i in range(5000))
    shared_cluster.sql(f"INSERT INTO s VALUES {', '.join(rows)}")
    shared_cluster.sql("CHECKPOINT")

    def sample(how, **settings):
        return set(shared_cluster.sql(f"SELECT * FROM s TABLESAMPLE {how}", **settings))

    tenth = sample("BERNOULLI (10) REPEATABLE (0)")
    assert 400 < len(tenth) < 600
    assert all(sample("SYSTEM (10) REPEATABLE (0)", layout=name) == tenth for name in ("by_time", "by_a", "by_b"))
    assert len(sample("BERNOULLI (10) REPEATABLE (7)") & tenth) < 100
    assert sample("BERNOULLI (10)") != sample("BERNOULLI (10)")
    assert [len(sample(f"BERNOULLI ({percent})")) for percent in (0, 100)] == [0, 5000]


def test_a_series_streams_in_its_order(shared_cluster):
    endless = "SELECT n, -n FROM generate_series(1000000000000000, 1, -1) AS n LIMIT 2 OFFSET 1"
    with shared_cluster.connect() as connection:
        connection.execute("SET statement_timeout = '90s'")
        assert [row[0] for row in connection.execute(endless)] == [10**15 - 1, 10**15 - 2]
