"""Scalar expressions give PostgreSQL's answers. `differential/expressions.py` makes up the random ones."""

import psycopg
import pytest

from differential.expressions import ExpressionTrial
from differential.operands import ZONES
from differential.verdict import EQUAL, judge, reply

READINGS = """(VALUES
    ('2024-03-22 00:30Z'::timestamptz, 'T1', 0::float8), ('2024-03-31 02:30Z', 'T1', 2.5),
    ('2024-04-01 02:30Z', 'T2', 161.2), ('2024-10-27 00:30Z', 'T3', 99.9), ('2024-10-27 01:30Z', 'T3', 99.9)
) AS readings(time, turbine, value)"""

#: What people write every day, and the syntax that the random expressions do not have.
EVERYDAY = f"""
SELECT time - lag(time) OVER (ORDER BY time) > interval '1 day' FROM {READINGS} ORDER BY time
SELECT extract(hour from max(time) - min(time)), extract(minute from min(time)) / 60 FROM {READINGS}
SELECT count(*) FROM {READINGS} WHERE turbine = ANY('{{T1,T2}}'::text[]) AND turbine <> ALL(ARRAY['T2'])
SELECT to_char(time, 'YYYY-MM'), count(*), count(*) / sum(count(*)) OVER () FROM {READINGS} GROUP BY 1 ORDER BY 1
SELECT time AT TIME ZONE 'Europe/Berlin', time::timestamp, date(time), time::time AS clock FROM {READINGS} ORDER BY readings.time
SELECT date_trunc('day', time, 'Asia/Tokyo'), time + 2 * interval '1 day', age(time, '2020-01-31') FROM {READINGS} ORDER BY time
SELECT round(value::numeric, 2), count(*), round(avg(value)::numeric, 3) FROM {READINGS} GROUP BY 1 ORDER BY 1
SELECT sum(value::numeric(6, 2)), avg(value::numeric), max(value::numeric(6, 3)) FROM {READINGS}
SELECT turbine FROM {READINGS} WHERE value <> 0 AND 100 / value > 1 AND ln(100 / value) > 0 ORDER BY 1
SELECT value = 0 OR 1 / value > 1, CASE WHEN value = 0 THEN false ELSE 1 / value > 0 END FROM {READINGS} ORDER BY time
SELECT min(x), max(x), sum(x), avg(x) FROM (VALUES (interval '25 hours'), ('1 day'), ('1 mon')) AS v(x)
SELECT DISTINCT x FROM (VALUES (interval '36 hours'), ('1 day'), ('1 mon'), ('1 mon')) AS v(x) ORDER BY 1
SELECT round(mean), mean::int, round(mean, 1) FROM (SELECT avg(n) AS mean FROM generate_series(2, 3) AS n) AS means
SELECT round(stddev(x::numeric), 2), sum(round(x)), round(max(x)) FROM (VALUES (2.5), (1), (0.5)) AS v(x)
SELECT substring('abc123' similar '%#"[0-9]+#"' escape '#'), 1e23::float8, 121634816::real, - (-2147483648)
SELECT x FROM (VALUES (ARRAY['-0'::float8, 1]), (ARRAY[0::float8, 0]), (ARRAY[-'NaN'::float8])) AS v(x) ORDER BY x
SELECT current_date - interval '12 hours' < current_date, 'today'::date = current_date, 'yesterday' < now()
SELECT 99.9::int, 2.5::int, 2.5::float8::int, 1799056801::float, 1.50::text, 12345678901234567890, 1 / 3::numeric
SELECT to_char(0.5::float8, 'RN'), to_char(2.5::real, 'RN'), to_char(2.5, 'RN')
SELECT sum(x::float8)::int, sum(x)::int, (SELECT 2.5)::int, (SELECT 2.5)::float8::int FROM (VALUES (2.5)) AS v(x)
SELECT sind('-0')::text, sind(-360)::text, 'infinity'::timestamp AT TIME ZONE 'Mars/Olympus'
SELECT 1000000000000161.25::float8::text, (-0.000012)::float8::text, 1e15::float8::text, 2e6::real::text, 5e-324::float8::text
SELECT mod(7, 2), sign(-2), -2 ^ 2, 5 % 2.5, 'power' SIMILAR TO 'p%', 1 IS DISTINCT FROM 2 AND false, 1 ISNULL
SELECT interval '1' day, interval '1:30' minute to second, interval(0) '1.5 s', '1'::interval day
SELECT trim(leading from '  a'), trim(both 'x' from 'xax'), substring('foobar' similar '%#"o_b#"%' escape '#')
SELECT make_interval(days => 3), make_interval(mins := 2), date 'January 8, 1999', timestamptz '1999-01-08 4:05 PM PST'
SELECT 'a'::pg_catalog.text OPERATOR(pg_catalog.~) 'a', 'B' COLLATE "C" < 'a', 1::float(10), 1::varchar
""".replace(READINGS, READINGS.replace("\n", " ")).strip().splitlines()


@pytest.mark.parametrize("seed", [1, 2])
def test_every_signature_gives_postgresqls_answer(shared_cluster, seed):
    trial = ExpressionTrial([node.url for node in shared_cluster.nodes], seed)
    with trial.begun():
        number = 0
        for signature in trial.signatures:
            # Errors and nulls agree too easily, so each is tried until it has also given a value.
            for attempt in range(300):
                if attempt >= 3 and signature in trial.confirmed:
                    break
                trial.try_query(number := number + 1, signature, level=attempt % 3)
    print(trial.outcome)
    assert not trial.outcome.findings, "\n\n".join(trial.outcome.findings)
    assert [it.text for it in trial.signatures if it not in trial.confirmed] == []
    assert len(trial.signatures) > 500


@pytest.mark.parametrize("zone", [*ZONES[:3], "+02:00", "-7"])
def test_everyday_expressions_are_answered_and_not_refused(shared_cluster, postgres, zone):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        for connection in (ours, theirs):
            connection.execute(f"SET TimeZone = '{zone}'")
        verdicts = {sql: judge(reply(ours, sql), reply(theirs, sql)) for sql in EVERYDAY}
    assert {sql: verdict for sql, verdict in verdicts.items() if verdict.kind != EQUAL} == {}


@pytest.mark.parametrize(
    "expression, sqlstate, message",
    [
        ("arrow_cast(1, 'Int8')", "42883", "function arrow_cast(integer, unknown) does not exist"),
        ("array_repeat(1, 2)", "42883", "function array_repeat(integer, integer) does not exist"),
        ("trefoil_canonical(1)", "42883", "function trefoil_canonical(integer) does not exist"),
        ("sum('a'::text)", "42883", "function sum(text) does not exist"),
        ("now() + 1", "42883", "operator does not exist: timestamp with time zone + integer"),
        ("to_json(1)", "0A000", "function to_json(integer) is not supported"),
        ("'{}'::json", "0A000", "the type json is not supported"),
        ("2147483647 + 1", "22003", "integer out of range"),
        ("1.0 / 0", "22012", "division by zero"),
    ],
)
def test_an_error_speaks_sql(shared_cluster, expression, sqlstate, message):
    with shared_cluster.connect() as connection, pytest.raises(psycopg.Error) as error:
        connection.execute(f"SELECT {expression}")
    assert (error.value.sqlstate, error.value.diag.message_primary) == (sqlstate, message)


@pytest.mark.parametrize(
    "before, after", [("replace(", ", 'a', 'b')"), ("coalesce(", ", 'c')"), ("lower(CASE WHEN x > '' THEN ", " END)")]
)
def test_planning_does_not_double_with_each_level_of_nesting(shared_cluster, before, after):
    # Doubling 40 times would take years.
    with shared_cluster.connect() as connection:
        connection.execute("SET statement_timeout = '90s'")
        sql = f"SELECT {before * 40}x{after * 40} FROM (VALUES ('b'), ('b')) AS v(x)"
        assert [row[0] for row in connection.execute(sql)] == ["b", "b"]


def test_random_gives_each_row_its_own_value(shared_cluster):
    with shared_cluster.connect() as connection:
        values = {row[0] for row in connection.execute("SELECT random() FROM generate_series(1, 100)")}
    assert len(values) == 100 and all(0 <= value < 1 for value in values)
