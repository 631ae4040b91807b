"""Queries that DataFusion's rules once got wrong give PostgreSQL's answers, however they are planned."""

import hashlib

import pytest

from differential.verdict import EQUAL, Failure, judge, reply

TABLES = {
    "power (time timestamptz, turbine text, unit int, kw float8, PRIMARY KEY (time, turbine, unit))": """
        SELECT timestamptz '2026-10-20 12:00Z' + d * interval '24 hours', 't' || u, u, (u * 7) % 5 * 100 + u
        FROM generate_series(0, 5) d, generate_series(1, 5) u""",
    "health (time timestamptz, turbine text, faults int, total bigint, PRIMARY KEY (time, turbine))": """
        VALUES ('2026-10-01Z', 't1', 3, 3), ('2026-10-01Z', 't2', 50, 1), ('2026-10-01Z', 't3', 1, NULL),
        ('2026-10-01Z', 't4', 40, 9223372036854775807), ('2026-10-01Z', 't5', 2, -9223372036854775807),
        ('2026-10-01Z', 't6', NULL, NULL)""",
    # This one has several batches of rows.
    "many (time timestamptz, site text, i int, k int, n int, ok boolean, PRIMARY KEY (time, site))": """
        SELECT timestamptz '2026-01-01Z' + i * interval '1 second', 's' || i % 4, i, i / 10, i % 7, i % 3 = 0
        FROM generate_series(0, 29999) i""",
}
WAYS = [("on", "off"), ("on", "off"), ("off", "off"), ("off", "on")]

BEST = "SELECT turbine FROM health ORDER BY faults DESC NULLS LAST"
SORTED_SIDES = """(SELECT i, site FROM many ORDER BY i LIMIT 12) x
    JOIN (SELECT k, site FROM many ORDER BY k, site LIMIT 29000) y ON x.site = y.site"""
MEANS = """WITH known AS (SELECT DISTINCT turbine FROM health),
    means AS (SELECT known.turbine, time, avg(kw) FROM known JOIN power USING (turbine) GROUP BY 1, 2)"""
GROUPS = "(SELECT site, time, max(i) AS i, max(n) AS n FROM many WHERE i < 400 GROUP BY 1, 2) z"
SAME_KEYS = "n = (SELECT max(n) FROM many) DESC, n = (SELECT max(unit) + 1 FROM power) DESC, time DESC"
SPELT = """(VALUES (1.50::numeric, interval '1 month'), ('1.50', '1 month'), ('2.0', '36 hours'),
    (NULL, NULL)) v(x, y)"""
ZEROS = "(VALUES ('-0'::float8, '-0'::real), (0, 0), (1, 1), ('NaN', 'NaN'), (NULL, NULL)) v(x, y)"
NOBODY = "(SELECT max(faults) FROM health WHERE turbine = 'none')"
COIN = "floor(random() * 2)"
#: Many rows that have only two values of `n`, and a column that has another value in each.
TWINS = "(SELECT i, i % 2 AS n, 's' || i % 2 AS site FROM many WHERE i < 200) o"
FOUR = "generate_series(1, 4) g"
SOME_ZEROS = "(VALUES (0), (2), (NULL), (1), (0)) v(n)"
RATIO = f"(SELECT max(g / n) FROM {FOUR})"

#: Each query ends with a semicolon, and has just one right order.
CASES = {
    "an offset skips rows in its own order": f"""
        SELECT turbine FROM health WHERE turbine IN ({BEST} OFFSET 2) ORDER BY 1;
        SELECT turbine FROM health WHERE turbine NOT IN ({BEST} OFFSET (SELECT 2)) ORDER BY 1;
        SELECT turbine, count(*) FROM power JOIN ({BEST} OFFSET 2) x USING (turbine) GROUP BY 1 ORDER BY 1;
        SELECT min(turbine), max(turbine) FROM ({BEST} OFFSET 4) x;
        SELECT turbine FROM ({BEST} OFFSET 2) x UNION ALL SELECT 'z' FROM health ORDER BY 1;
        SELECT turbine FROM (SELECT turbine FROM power GROUP BY 1 ORDER BY max(kw) DESC OFFSET 2) x,
          generate_series(1, 1) g ORDER BY 1;
        SELECT turbine FROM (SELECT * FROM ({BEST} OFFSET 1) x OFFSET 1) y, generate_series(1, 1) g ORDER BY 1;
        SELECT turbine FROM (SELECT * FROM ({BEST} LIMIT 4 OFFSET 1) x ORDER BY 1 DESC OFFSET 1) y ORDER BY 1;
        SELECT turbine FROM (SELECT turbine FROM health ORDER BY faults / 10, turbine OFFSET 1
          FETCH FIRST 2 ROWS WITH TIES) x, generate_series(1, 1) g ORDER BY 1;
        SELECT sum(k) FROM (SELECT k FROM many ORDER BY -i OFFSET 20000) x;
        SELECT k FROM many ORDER BY -i OFFSET 9000;
        {BEST} OFFSET 2""",
    "a limit has 64 bits": """
        SELECT count(*) FROM (SELECT 1 FROM power LIMIT 4294967296) x;
        SELECT count(*) FROM (SELECT 1 FROM power LIMIT 4294967295 OFFSET 2) x;
        SELECT count(*) FROM (SELECT unit FROM power ORDER BY kw OFFSET 4294967297) x, health;
        SELECT count(*) FROM (SELECT unit FROM power ORDER BY kw LIMIT 9223372036854775807 OFFSET 3) x;
        SELECT count(*) FROM (SELECT 1 FROM power, health LIMIT 9223372036854775807 OFFSET 5) x;
        SELECT count(*) FROM (SELECT unit FROM power ORDER BY 1 OFFSET 1
          FETCH FIRST 9223372036854775807 ROWS WITH TIES) x""",
    "conditions on one column all hold": """
        SELECT count(*) FROM (SELECT faults, NULL::int AS cap FROM health) x WHERE faults > cap AND faults > 10;
        SELECT count(*) FROM (SELECT *, NULL::int AS cap FROM health WHERE faults > 10) x WHERE cap < faults;
        SELECT count(*) FROM power WHERE unit >= 3 AND CASE WHEN 3 IS NULL THEN unit ELSE 3 END < unit;
        SELECT count(*) FROM (SELECT unit, 3 AS three FROM power) x WHERE unit <= 3 AND three > unit;
        SELECT count(*) FROM (SELECT unit, 3 AS three FROM power) x WHERE unit > 3 AND three <= unit;
        SELECT count(*) FROM (SELECT unit, 3 AS three FROM power) x WHERE unit = 3 AND three = unit;
        SELECT count(*) FROM (SELECT time, (SELECT max(time) FROM health WHERE turbine = 'none') AS since
          FROM power) x WHERE time > since AND time > '2026-10-22';
        SELECT turbine, faults FROM health GROUP BY ROLLUP (turbine, faults)
          HAVING max(faults) >= faults AND max(faults) >= 0 ORDER BY 1, 2""",
    "a null is in no list and outside none": """
        SELECT count(*) FROM health WHERE faults NOT IN (1, 2, 3, 4) OR 1 = 0 OR faults NOT IN (5, 6, 7, 8);
        SELECT count(*) FROM health WHERE NOT (faults IN (1, 2) AND true AND faults IN (3, 4));
        SELECT count(*) FROM (SELECT faults AS a, faults AS b FROM health) x
          WHERE a NOT IN (1, 2, 3, 4) OR b NOT IN (5, 6, 7, 8);
        SELECT faults IN (1, 2) AND coalesce(faults, faults) IN (3, 4) AND faults IN (5, 6) FROM health ORDER BY 1;
        SELECT (a = faults OR b = faults) AND (faults = 7 OR faults = 8)
          FROM (SELECT faults, 1 AS a, 2 AS b FROM health) x ORDER BY 1;
        SELECT faults IN (1, 2) AND faults IN (3, 4), count(*) FROM health GROUP BY 1 ORDER BY 1""",
    "a null from a subquery is in no list and outside none": f"""
        SELECT {NOBODY} NOT IN (1, 2, 3, 4) OR {NOBODY} NOT IN (5, 6, 7, 8) FROM health;
        SELECT {NOBODY} IN (1, 2, 3, 4) AND {NOBODY} IN (5, 6, 7, 8) FROM health""",
    "distinct rows are distinct": f"""
        {MEANS} SELECT DISTINCT turbine FROM means ORDER BY 1;
        {MEANS} SELECT turbine FROM means EXCEPT SELECT 't1' ORDER BY 1;
        {MEANS} SELECT turbine FROM means INTERSECT SELECT turbine FROM power ORDER BY 1;
        {MEANS} SELECT turbine FROM means EXCEPT ALL SELECT turbine FROM health ORDER BY 1;
        {MEANS} SELECT DISTINCT turbine, (SELECT count(*) FROM health h WHERE h.turbine > means.turbine)
          FROM means ORDER BY 1;
        SELECT DISTINCT turbine FROM (SELECT turbine, array_agg(kw) AS every FROM power GROUP BY 1) x,
          unnest(every) kw ORDER BY 1""",
    "a join of sorted sides is not sorted": f"""
        SELECT g, r.i FROM (SELECT i, n FROM many ORDER BY i LIMIT 21) r JOIN generate_series(0, 30) g ON r.n = g
          ORDER BY g, r.i;
        SELECT y.k, y.site, x.i FROM {SORTED_SIDES} ORDER BY 1, 2, 3;
        SELECT y.k, y.site, x.i, count(*) FROM {SORTED_SIDES} AND x.i + y.k >= 0 GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
        SELECT a.i, b.i FROM (SELECT k AS i FROM many ORDER BY 1 LIMIT 30) a,
          (SELECT k AS i FROM many ORDER BY 1 LIMIT 20) b WHERE a.i <> b.i ORDER BY 2, 1""",
    "sort keys may turn out to be the same": f"""
        SELECT DISTINCT ON (site) site, i FROM {GROUPS} ORDER BY site, {SAME_KEYS};
        SELECT DISTINCT ON (site) site, place FROM
          (SELECT site, ok, row_number() OVER (PARTITION BY site ORDER BY time) AS place FROM many) z
          ORDER BY site, ok IS TRUE, ok IS NOT DISTINCT FROM true, place DESC""",
    "set operations show values as they were given": f"""
        SELECT date '2026-02-01' + x FROM (SELECT interval '1 month' x EXCEPT SELECT interval '1 day') q;
        SELECT interval '36 hours' INTERSECT SELECT interval '36 hours';
        SELECT * FROM {SPELT} EXCEPT ALL SELECT 1.5, '30 days' ORDER BY 1;
        SELECT * FROM {SPELT} EXCEPT SELECT 2, '1 day 12 hours' ORDER BY 1;
        SELECT * FROM {SPELT} INTERSECT ALL VALUES (1.50::numeric, interval '1 month'), (NULL, NULL) ORDER BY 1;
        SELECT ARRAY[x] FROM {SPELT} EXCEPT ALL SELECT ARRAY[1.5::numeric] ORDER BY 1""",
    "a recursive union drops equal rows": """
        WITH RECURSIVE t(x) AS (SELECT 1.0::numeric UNION SELECT x * 1.0 FROM t WHERE scale(x) < 5) TABLE t;
        WITH RECURSIVE t(x) AS (SELECT interval '1 month' UNION SELECT interval '30 days' FROM t) TABLE t;
        WITH RECURSIVE t(x) AS (SELECT 0::float8 UNION SELECT -x FROM t) TABLE t;
        WITH RECURSIVE t(x) AS (SELECT unit * 0.50::numeric FROM power UNION SELECT x + 1 FROM t WHERE x < 4)
          SELECT a.x FROM t a JOIN t b USING (x) ORDER BY 1;
        WITH RECURSIVE t(x) AS (SELECT 1::float8 UNION SELECT x + 1 FROM t JOIN health ON x < faults / 10)
          SELECT x FROM t ORDER BY 1""",
    "a range of integers never reaches the nulls": """
        SELECT count(*) OVER (ORDER BY faults RANGE BETWEEN CURRENT ROW AND 9223372036854775807 FOLLOWING)
          FROM health ORDER BY turbine;
        SELECT count(*) OVER (ORDER BY total RANGE BETWEEN 2 PRECEDING AND 2 FOLLOWING),
          count(*) OVER (ORDER BY total DESC RANGE 5 PRECEDING),
          count(*) OVER (ORDER BY total NULLS FIRST RANGE BETWEEN 5 PRECEDING AND 2 PRECEDING),
          count(*) OVER (ORDER BY total RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)
          FROM health ORDER BY turbine""",
    "a key of a subquery is its own output before an outer column": """
        SELECT turbine FROM health WHERE faults IN (SELECT unit + 1 AS faults FROM power GROUP BY faults) ORDER BY 1;
        SELECT (SELECT count(*) FROM (SELECT 1 FROM power GROUP BY faults) x) FROM health""",
    "case protects a subquery": """
        SELECT CASE WHEN (SELECT count(*) FROM health) = 1 THEN (SELECT faults FROM health) END;
        SELECT coalesce(unit, (SELECT faults FROM health)) FROM power ORDER BY 1;
        SELECT count(*) FROM power WHERE unit < CASE WHEN kw < 0 THEN (SELECT max(1 / (unit - 1)) FROM power) ELSE 3 END""",
    "a filter protects the argument of its aggregate": """
        SELECT turbine, sum(10 / (unit - 1)) FILTER (WHERE unit <> 1) FROM power GROUP BY 1 ORDER BY 1;
        SELECT n, sum(10 / n) FILTER (WHERE n <> 0), array_agg(10 / n) FILTER (WHERE n <> 0)
          FROM (SELECT n FROM many ORDER BY i LIMIT 20) x GROUP BY 1 ORDER BY 1;
        SELECT ok, string_agg(DISTINCT (10 / n)::text, ',' ORDER BY (10 / n)::text) FILTER (WHERE n <> 0),
          percentile_disc(0.5) WITHIN GROUP (ORDER BY 10 / n) FILTER (WHERE n <> 0) FROM many GROUP BY 1 ORDER BY 1""",
    "keys and offsets may begin with brackets and quotes": """
        SELECT (unit > 2)::int, (unit) + 1, count(*) FROM power GROUP BY ROLLUP ((unit > 2)::int, (unit) + 1) ORDER BY 1, 2;
        SELECT (unit > 2)::int, count(*) FROM power GROUP BY GROUPING SETS ((unit > 2)::int, (), (kw, unit)) ORDER BY 1, 2;
        SELECT count(*) OVER (ORDER BY kw RANGE BETWEEN '150'::float8 PRECEDING AND '1'::double precision FOLLOWING)
          FROM power ORDER BY 1""",
    "a subquery sees the outer value as it was given": """
        SELECT (SELECT max(a.x::text || turbine) FROM health WHERE faults > a.x)
          FROM (VALUES (1.0::numeric), ('1.00'), (NULL)) a(x) ORDER BY 1;
        SELECT (SELECT a.x::text FROM health WHERE faults::numeric = a.x LIMIT 1)
          FROM (VALUES (1.0::numeric), ('1.00')) a(x) ORDER BY 1;
        SELECT (SELECT count(*) FROM power WHERE time < timestamptz '2026-08-22' + 2 * a.x)
          FROM (VALUES (interval '1 month'), ('30 days')) a(x) ORDER BY 1;
        SELECT l.y FROM (VALUES (1.0::numeric), ('1.00'), (2)) a(x),
          LATERAL (SELECT a.x::text AS y FROM health UNION SELECT a.x::text || turbine FROM power) l ORDER BY 1""",
    "a random condition stays where it is": """
        SELECT count(*) FROM (SELECT k, count(*) c FROM many GROUP BY 1) x WHERE random() < 0.5 AND c <> 10;
        SELECT min(c) FROM (SELECT count(*) c FROM many GROUP BY k HAVING k > 5 AND random() < 0.5) x;
        SELECT min(c) FROM (SELECT count(*) OVER (PARTITION BY k) c FROM many) x WHERE random() < 0.5;
        SELECT count(*) BETWEEN 1000 AND 2000 FROM (SELECT DISTINCT k FROM many) x WHERE random() < 0.5;
        SELECT count(DISTINCT a.i), count(DISTINCT b.time) FROM many a, power b WHERE a.i < 100 AND random() < 0.8;
        SELECT count(DISTINCT a.i), count(DISTINCT b.i) FROM many a JOIN many b ON a.n = b.n AND random() < 0.8
          WHERE a.i < 700 AND b.i < 700""",
    "a random equality is drawn for each pair of rows": f"""
        SELECT count(*) BETWEEN 14000 AND 16000 FROM many JOIN health ON faults + {COIN}::int * 100 = n % 3 + 1;
        SELECT count(*) BETWEEN 14000 AND 16000 FROM many, health WHERE faults + {COIN} * 100 = n % 3 + 1;
        SELECT count(*) BETWEEN 14000 AND 16000 FROM many WHERE EXISTS
          (SELECT FROM health WHERE faults + {COIN}::int * 100 IS NOT DISTINCT FROM n % 3 + 1)""",
    "a subquery sees the sign of an outer zero": f"""
        SELECT (SELECT max(x::text || y::text || turbine) FROM health) FROM {ZEROS} ORDER BY 1;
        SELECT (SELECT count(*) FROM power WHERE kw * 0 = x AND x::text <> '0') FROM {ZEROS} ORDER BY 1;
        SELECT l.* FROM {ZEROS}, LATERAL (SELECT atan2(x, -faults) FROM health ORDER BY faults LIMIT 2) l ORDER BY 1""",
    "a random value in a case is drawn once": f"""
        SELECT count(CASE {COIN}::int WHEN 0 THEN 'heads' WHEN 1 THEN 'tails' END) FROM many;
        SELECT count(CASE -{COIN} WHEN 0 THEN i WHEN -1 THEN 10 / 5 END) FROM generate_series(1, 999) i;
        SELECT count(CASE {COIN}::int * 1.0::numeric WHEN 0 THEN 1 WHEN 1 THEN 2 END) FROM many;
        SELECT count(*) FROM many WHERE CASE WHEN random() < 0.5 THEN n < 9 ELSE n < 8 END;
        SELECT count(*) FROM many WHERE CASE WHEN random() < 0.5 THEN 1 WHEN n > 9 THEN 3 ELSE 2 END <> 3;
        SELECT count(coalesce(CASE WHEN random() < 0.5 THEN 1 END, n + 1)) FROM many""",
    "a random key is drawn once": f"""
        SELECT count(*) FROM (SELECT DISTINCT ON (k) i, n FROM many ORDER BY k, random()) x WHERE n <> i % 7;
        SELECT count(*), count(r) FROM (SELECT DISTINCT ON (k) random() r, i, n FROM many) x WHERE n <> i % 7;
        SELECT max(r) < 0.1 FROM (SELECT DISTINCT ON (i / 1000) random() r FROM many ORDER BY i / 1000, r) x;
        SELECT r FROM (SELECT {COIN} r, count(*) FROM many GROUP BY 1) x WHERE r = 1;
        SELECT {COIN}::numeric, count(*) > 0 FROM many GROUP BY 1 ORDER BY 1;
        SELECT array_agg(DISTINCT {COIN} ORDER BY {COIN}) FROM many""",
    "a correlated subquery draws anew for each outer row": f"""
        SELECT count(DISTINCT (SELECT max(random()) FROM {FOUR} WHERE g > n)) > 190 FROM {TWINS};
        SELECT count(DISTINCT (SELECT max(random()) + n FROM {FOUR})) > 190 FROM {TWINS};
        SELECT count(DISTINCT (SELECT random() + n)) > 190, count(DISTINCT (SELECT random() - n)) > 190 FROM {TWINS};
        SELECT count(*), count(DISTINCT pick) > 100, count(*) FILTER (WHERE pick % 2 = n) FROM (SELECT n,
          (SELECT m.i FROM many m WHERE m.site = o.site AND m.i < 2000 ORDER BY random() LIMIT 1) pick FROM {TWINS}) x;
        SELECT count(*), count(DISTINCT r) > 690 FROM {TWINS}, LATERAL (SELECT random() r FROM {FOUR} WHERE g > n) l;
        SELECT count(*), count(r), count(DISTINCT r) > 90 FROM {TWINS}
          LEFT JOIN LATERAL (SELECT max(random()) r FROM {FOUR} WHERE g <= n GROUP BY g) l ON true;
        SELECT count(*) BETWEEN 1 AND 99 FROM {TWINS} WHERE EXISTS (SELECT FROM {FOUR} WHERE g = n * 4 AND random() < 0.5);
        SELECT count(DISTINCT (n, EXISTS (SELECT FROM {FOUR} WHERE g = n + 1 AND random() < 0.5 LIMIT 1))) FROM {TWINS};
        SELECT count(DISTINCT (SELECT sum(g + n * 0) FROM generate_series(1, 99) g WHERE random() < 0.5)) > 20 FROM {TWINS};
        SELECT count(DISTINCT (SELECT max((SELECT max(random()) FROM {FOUR} WHERE g >= h.g)) FROM generate_series(1, 2) h(g)
          WHERE h.g > n)) > 190 FROM {TWINS};
        SELECT count(DISTINCT (SELECT max(random()) FROM {FOUR} WHERE g > a.n)) > 990
          FROM (VALUES (1), (9)) a(n) LEFT JOIN (SELECT i FROM many WHERE i < 1000) b ON true;
        SELECT count(DISTINCT (SELECT max(random()) FROM {FOUR} WHERE g > x OR x IS NULL OR x = 'NaN')) > 140
          FROM {ZEROS}, generate_series(1, 30)""",
    "what is drawn once is not drawn for each outer row": f"""
        WITH c AS (SELECT g, random() r FROM {FOUR}) SELECT count(DISTINCT (SELECT max(r) FROM c WHERE g = n + 1)) FROM {TWINS};
        SELECT count(DISTINCT (WITH c AS (SELECT random() r) SELECT r + n FROM c)) FROM {TWINS};
        SELECT count(DISTINCT (SELECT (SELECT random()) + n)) FROM {TWINS};
        SELECT count(DISTINCT (SELECT max(random()) FROM {FOUR})) FROM {TWINS}""",
    "random values that are written alike are drawn apart": f"""
        SELECT {COIN} a, {COIN} b FROM many GROUP BY 1, 2 ORDER BY 2, 1;
        SELECT count(*) FROM (SELECT {COIN} a, {COIN} b, {COIN} c FROM {TWINS} GROUP BY a, b, c) x;
        SELECT DISTINCT ON (1, 2) {COIN}, {COIN} FROM many ORDER BY 1, 2;
        SELECT max(b) < 0.1 FROM (SELECT random() a, random() b FROM many ORDER BY 2 LIMIT 99) x;
        SELECT sum(random()) <> sum(random()), avg(random()) <> avg(random()) FROM many;
        SELECT bool_or(a <> b) FROM (SELECT max(kw + random()) a, max(kw + random()) b FROM power GROUP BY turbine) x;
        SELECT bool_or(a <> b) FROM (SELECT sum(random()) OVER () a, sum(random()) OVER () b FROM power) x;
        SELECT (SELECT max(random()) FROM health) <> (SELECT max(random()) FROM health);
        SELECT bool_or((SELECT random() + n) <> (SELECT random() + n)) FROM {TWINS};
        SELECT bool_or(a <> b) FROM (SELECT unnest(ARRAY[random()]) a, unnest(ARRAY[random()]) b FROM power) x""",
    "a key that repeats a random output is that output": f"""
        SELECT {COIN} a, {COIN} b FROM many GROUP BY 1 ORDER BY 1;
        SELECT {COIN} a, {COIN} b FROM many GROUP BY 2 ORDER BY 2;
        SELECT {COIN} a, {COIN} b FROM many GROUP BY {COIN}, {COIN} ORDER BY {COIN};
        SELECT max(r) < 0.1 FROM (SELECT sum(random()) r FROM many GROUP BY i ORDER BY SUM(random()) LIMIT 99) x;
        SELECT max(r) < 1.1 FROM (SELECT sum(random()), sum(random()) + 1 r FROM many GROUP BY i
          ORDER BY sum(random()) + 1 LIMIT 99) x;
        SELECT max(a) < 0.1 FROM (SELECT random(), random() FROM many ORDER BY random LIMIT 99) x(a, b);
        SELECT DISTINCT max({COIN}) FROM many GROUP BY i ORDER BY max({COIN});
        SELECT (SELECT {COIN} + n * 0) FROM {TWINS} GROUP BY (SELECT {COIN} + n * 0) ORDER BY 1""",
    "case protects a correlated subquery": f"""
        SELECT CASE WHEN n <> 0 THEN (SELECT max(g / n) FROM {FOUR}) END FROM {SOME_ZEROS} ORDER BY 1;
        SELECT coalesce(known, (SELECT g FROM {FOUR} WHERE g <= n)) FROM (VALUES (7, 2), (NULL, 1)) v(known, n) ORDER BY 1;
        SELECT CASE n WHEN 0 THEN 0 WHEN 2 THEN (SELECT count(*) FROM {FOUR} WHERE g / n > 0) ELSE -1 END
          FROM {SOME_ZEROS} ORDER BY 1;
        SELECT CASE WHEN n = 0 THEN false ELSE EXISTS (SELECT FROM {FOUR} WHERE 4 / n = g AND 2 / n > 1) END
          FROM {SOME_ZEROS} ORDER BY 1;
        SELECT CASE WHEN n <> 0 THEN 3 IN (SELECT g / n FROM {FOUR}) END FROM {SOME_ZEROS} ORDER BY 1;
        SELECT CASE WHEN n <> 0 THEN 4 / n IN (SELECT g FROM {FOUR} WHERE g >= n) END,
          CASE WHEN n <> 0 THEN 4 / n > ALL (SELECT g FROM {FOUR} WHERE g < 3) END FROM {SOME_ZEROS} ORDER BY n;
        SELECT n, m FROM {SOME_ZEROS} LEFT JOIN generate_series(0, 2) m
          ON CASE WHEN m <> 0 THEN (SELECT g FROM {FOUR} WHERE g = n) END = m ORDER BY 1, 2;
        SELECT n FROM {SOME_ZEROS} WHERE CASE WHEN n <> 0 THEN (SELECT max(g / n) FROM {FOUR}) > 2 ELSE true END ORDER BY 1;
        SELECT CASE WHEN unit <> 1 THEN (SELECT sum(10 / (q.unit - 1)) FROM power q WHERE q.unit = p.unit) END
          FROM power p ORDER BY 1;
        SELECT sum(CASE WHEN n <> 0 THEN (SELECT max(g / n) FROM {FOUR}) END) FROM many;
        SELECT n, CASE WHEN min(n) <> 0 THEN (SELECT max(g / n) FROM {FOUR}) END FROM many GROUP BY n ORDER BY 1;
        SELECT CASE WHEN n <> 0 THEN (SELECT max(g / n) FROM {FOUR}) END, count(*) FROM many
          GROUP BY CASE WHEN n <> 0 THEN (SELECT max(g / n) FROM {FOUR}) END ORDER BY 1;
        SELECT CASE WHEN n > 1 THEN (SELECT g FROM {FOUR} WHERE g = n) + 1 END FROM {SOME_ZEROS}
          GROUP BY n > 1, (SELECT g FROM {FOUR} WHERE g = n) + 1 ORDER BY 1;
        SELECT CASE WHEN n = 1 THEN (SELECT g FROM {FOUR} WHERE g = n) END, (SELECT g FROM {FOUR} WHERE g = n),
          CASE WHEN n = 2 THEN (SELECT g FROM {FOUR} WHERE g = n) END FROM {SOME_ZEROS} ORDER BY 2;
        SELECT coalesce((SELECT 7 WHERE n = 0), (SELECT g / n FROM {FOUR} WHERE g = 4), (SELECT g FROM {FOUR} WHERE n > 0))
          FROM {SOME_ZEROS} ORDER BY 1;
        SELECT (SELECT max(CASE WHEN n <> 0 THEN (SELECT max(h / n) FROM generate_series(1, g) h) END) FROM {FOUR})
          FROM {SOME_ZEROS} ORDER BY 1;
        SELECT count(DISTINCT CASE WHEN i % 4 <> 0 THEN (SELECT max(random() / (g + n)) FROM {FOUR}) END) > 145 FROM {TWINS};
        SELECT (SELECT count(*) FROM {FOUR} WHERE n <> 0 AND g / n > 0) FROM {SOME_ZEROS} ORDER BY 1""",
    "and and or protect a correlated subquery": f"""
        SELECT n = 0 OR {RATIO} > 2, n <> 0 AND {RATIO} > 2, NOT (n = 0 OR {RATIO} > 2) FROM {SOME_ZEROS} ORDER BY n;
        SELECT n FROM {SOME_ZEROS} WHERE n = 0 OR n IS NULL OR {RATIO} BETWEEN 1 AND 2 ORDER BY 1;
        SELECT n FROM {SOME_ZEROS} WHERE n = 0 OR EXISTS (SELECT FROM {FOUR} WHERE g = 8 / n) ORDER BY 1;
        SELECT n = 0 OR EXISTS (SELECT FROM {FOUR} WHERE nullif(g, 1) IS NOT DISTINCT FROM 8 / n),
          n = 0 OR EXISTS (SELECT FROM {FOUR} WHERE g = 8 / n AND g > 3 OR g / n > 3) FROM {SOME_ZEROS} ORDER BY n;
        SELECT n = 0 OR 3 IN (SELECT g / n FROM {FOUR}), n <> 0 AND 4 / n NOT IN (SELECT g FROM {FOUR} WHERE g > n)
          FROM {SOME_ZEROS} ORDER BY n;
        SELECT n > 1 OR (SELECT g FROM {FOUR} WHERE g <= n) = 1 FROM {SOME_ZEROS} ORDER BY n;
        SELECT n FROM {SOME_ZEROS} WHERE (SELECT count(*) FROM {FOUR} WHERE g <= n) > 0 AND {RATIO} > 0 ORDER BY 1;
        SELECT n FROM {SOME_ZEROS} WHERE (SELECT count(*) FROM {FOUR} WHERE g <= n) > 0
          AND EXISTS (SELECT FROM {FOUR} WHERE g / n > 2) ORDER BY 1;
        SELECT NOT EXISTS (SELECT FROM {FOUR} WHERE g = n) OR {RATIO} > 2 FROM {SOME_ZEROS} ORDER BY n;
        SELECT n FROM many GROUP BY n HAVING min(n) = 0 OR {RATIO} > 1 ORDER BY 1;
        SELECT n = 0 OR {RATIO} > 1, count(*) FILTER (WHERE n <> 0 AND {RATIO} > 0) FROM many GROUP BY 1 ORDER BY 1;
        SELECT n, m FROM {SOME_ZEROS} LEFT JOIN generate_series(0, 4) m ON m > n AND (n = 0 OR {RATIO} = m) ORDER BY 1, 2;
        SELECT n, m FROM {SOME_ZEROS} LEFT JOIN generate_series(0, 4) m ON m > n AND nullif(n, 0) > 0 AND {RATIO} > 2 ORDER BY 1, 2;
        SELECT n, m FROM generate_series(0, 4) m JOIN {SOME_ZEROS} ON m = n AND (n = 0 OR {RATIO} = m) ORDER BY 1, 2;
        SELECT {" OR ".join(f"(SELECT max(g + n) FROM {FOUR}) = {k}" for k in range(5, 25))} FROM {SOME_ZEROS} ORDER BY n""",
    "a guard holds for outer queries recursions draws and overflows": f"""
        SELECT (SELECT CASE WHEN n <> 0 THEN {RATIO} ELSE 0 END), (SELECT n = 0 OR {RATIO} > 2) FROM {SOME_ZEROS} ORDER BY n;
        SELECT (SELECT count(*) FROM generate_series(1, 2) h WHERE n <> 0 AND {RATIO} > h
          AND EXISTS (SELECT FROM {FOUR} WHERE g / n = h)) FROM {SOME_ZEROS} ORDER BY n;
        SELECT n, r FROM {SOME_ZEROS}, LATERAL (SELECT CASE WHEN n <> 0 THEN {RATIO} END r) x ORDER BY 1;
        SELECT (SELECT max(CASE WHEN h <= n THEN {RATIO} END) FROM generate_series(1, 2) h) FROM {SOME_ZEROS} ORDER BY n;
        WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL
          SELECT n + 1 FROM r WHERE n = 0 OR EXISTS (SELECT FROM {FOUR} WHERE g / n > 0)) SELECT * FROM r ORDER BY 1;
        SELECT CASE WHEN n <> 0 AND random() < 2 THEN {RATIO} END, n = 0 OR random() > 2 OR {RATIO} > 2
          FROM {SOME_ZEROS} ORDER BY n;
        SELECT n = 0 OR EXISTS (SELECT FROM {FOUR} WHERE g / n > 2) FROM (SELECT n FROM {SOME_ZEROS} WHERE random() < 2) x ORDER BY n;
        SELECT CASE WHEN total BETWEEN 0 AND 9 THEN (SELECT max(g * total) FROM {FOUR}) END FROM health ORDER BY turbine;
        SELECT n < 1 OR (SELECT max(substr('abc', g, n - 1)) FROM {FOUR}) > 'a' FROM {SOME_ZEROS} ORDER BY n""",
    "case does not make a recursion read its last round twice": f"""
        WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL
          SELECT CASE WHEN n > 0 THEN n + (SELECT max(4 / g) FROM {FOUR} WHERE g = n) ELSE 2 END FROM r WHERE n < 5)
        SELECT * FROM r ORDER BY 1""",
    "a bucket needs its origin only for a finite time": """
        SELECT date_bin('90 minutes', NULL::timestamptz, '-infinity'::timestamptz);
        SELECT date_bin('1 hour', t, 'infinity'::timestamptz) FROM (VALUES (timestamptz '-infinity'), (NULL)) v(t)""",
    "a plan that is rejected for many lanes is made for one": """
        SELECT count(*) FROM power o WHERE EXISTS (SELECT FROM health a FULL JOIN (SELECT turbine FROM power GROUP BY 1) b
          ON a.total IS NOT DISTINCT FROM 3 AND o.turbine = b.turbine WHERE b.turbine = o.turbine HAVING max(a.total) > 0)""",
    "a column can be two keys of a join": """
        SELECT count(y.turbine) FROM health x LEFT JOIN health y
          ON x.faults IS NOT DISTINCT FROM y.faults AND x.total IS NOT DISTINCT FROM y.faults;
        SELECT count(*) FROM (SELECT kw, kw::real AS r FROM power UNION ALL SELECT 1, 1) x
          JOIN (SELECT kw::real AS r FROM power UNION ALL SELECT 1) y ON x.r = y.r AND x.kw = y.r""",
}


@pytest.fixture(scope="module")
def both(shared_cluster, postgres):
    """A connection to Trefoil and one to PostgreSQL, with the same rows in each."""
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        for definition, rows in TABLES.items():
            ours.execute(f"CREATE TABLE {definition} WITH (shards = 3)")
            theirs.execute(f"CREATE TEMPORARY TABLE {definition}")
            for connection in (ours, theirs):
                connection.execute(f"INSERT INTO {definition.split()[0]} {rows}")
        yield ours, theirs


def each_way(connection):
    """A template is built by a worker the first time, and run by the node the second."""
    for plan_cache, staged in WAYS:
        connection.execute(f"SET trefoil.plan_cache = {plan_cache}; SET trefoil.distribute = {staged}")
        yield f"with cached plans {plan_cache} and stages {staged}"


def differences(both, sql, theirs=None):
    theirs = reply(both[1], theirs or sql)
    assert not isinstance(theirs, Failure), f"{sql}: {theirs}"
    verdicts = [(way, judge(reply(both[0], sql), theirs)) for way in each_way(both[0])]
    return [f"{sql.strip()}\n  {way}: {verdict.detail}" for way, verdict in verdicts if verdict.kind != EQUAL][:1]


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.replace(" ", "_"))
def test_as_in_postgresql(both, case):
    problems = [problem for sql in CASES[case].split(";") for problem in differences(both, sql)]
    assert not problems, "\n\n".join(problems)


def test_first_and_last_values_go_by_all_their_keys(both):
    ours = f"SELECT first_value(i ORDER BY {SAME_KEYS}) AS a, last_value(i ORDER BY {SAME_KEYS}) AS b FROM {GROUPS}"
    theirs = f"SELECT every[1] AS a, every[400] AS b FROM (SELECT array_agg(i ORDER BY {SAME_KEYS}) every FROM {GROUPS}) x"
    assert not differences(both, ours, theirs)


@pytest.mark.parametrize(
    "answer",
    [
        "abs(corr(DISTINCT random(), random())) < 0.5",
        "count(DISTINCT floor(random() * 2) + 10 / n * 0) FILTER (WHERE n > 0)",
        "array_agg(DISTINCT random() < 0.5 ORDER BY random() < 0.5) FILTER (WHERE random() < 0.5)",
    ],
)
def test_each_random_argument_is_its_own_draw_behind_the_filter(both, answer):
    assert not differences(both, f"SELECT {answer} FROM generate_series(0, 9999) n")


def test_a_random_value_that_cannot_be_drawn_once_is_refused(both):
    assert reply(both[0], f"SELECT nullif({COIN}, 1) FROM health").sqlstate == "0A000"


def test_a_finite_time_has_no_bucket_from_an_infinite_origin(both):
    sql = "SELECT date_bin('1 hour', time, '-infinity'::timestamptz), count(*) FROM power GROUP BY 1"
    for _ in each_way(both[0]):
        assert reply(both[0], sql).sqlstate == "22008"


def test_a_subquery_that_a_row_needs_still_fails(both):
    for _ in each_way(both[0]):
        outcome = reply(both[0], "SELECT CASE WHEN unit = 3 THEN (SELECT faults FROM health) END FROM power")
        assert outcome.sqlstate == "21000"
        for subquery, state in [(f"g FROM {FOUR} WHERE g <= n", "21000"), (f"max(g / n) FROM {FOUR}", "22012")]:
            outcome = reply(both[0], f"SELECT CASE WHEN n <> 1 THEN (SELECT {subquery}) END FROM {SOME_ZEROS}")
            assert outcome.sqlstate == state


@pytest.mark.parametrize("tie", ["b.i IS NOT DISTINCT FROM a.i + 1", "b.i + 1 = a.i AND b.n > 2 OR b.i + 1 = a.i AND b.n < 1"])
def test_a_guard_leaves_a_join_its_key(both, tie):
    sql = f"SELECT count(*) FROM many a WHERE n > 5 OR EXISTS (SELECT FROM many b WHERE {tie})"
    plan = str(both[0].execute(f"EXPLAIN {sql}").fetchall())
    assert "HashJoin" in plan and "NestedLoop" not in plan
    assert not differences(both, sql.replace("many", "(SELECT * FROM many WHERE i < 300)"))


def test_too_many_scans_are_over_the_limit_as_written_and_unsupported_by_expansion(both):
    def every(times):
        return " UNION ALL ".join(["SELECT faults FROM health"] * times)

    uses = ", ".join(f"(SELECT max(faults) + {n} FROM every)" for n in range(10))
    assert reply(both[0], f"WITH every AS ({every(101)}) SELECT {uses}").sqlstate == "0A000"
    assert reply(both[0], every(1001)).sqlstate == "54000"


@pytest.mark.parametrize(
    "condition",
    [
        f"turbine IN ({BEST} OFFSET 2)",
        "unit >= 3 AND CASE WHEN 3 IS NULL THEN unit ELSE 3 END < unit",
        """turbine IN (SELECT turbine FROM (SELECT *, (SELECT max(time) FROM health WHERE turbine = 'none') AS since
            FROM power) x WHERE time > since AND time > '2026-10-22' UNION ALL SELECT 'none' FROM generate_series(1, 1))""",
        """unit IN (SELECT coalesce(a, 4) FROM (SELECT faults AS a, faults AS b FROM health) x
            WHERE a NOT IN (1, 2, 3, 4) OR b NOT IN (5, 6, 7, 8) UNION ALL SELECT 0 FROM generate_series(1, 1))""",
        "unit = 1 OR (SELECT avg(faults * 2) FROM health WHERE faults = unit) > 5",
        """(SELECT count(*) FROM health WHERE faults = unit) = 1
            AND (SELECT sum(faults) / 2 FROM health WHERE faults = unit) > 0""",
        "unit = 2 OR (SELECT max(6 / (faults - 2)) FROM health WHERE faults = unit) > 0",
    ],
    ids=["offset", "strict_bound", "null_bound", "null_in_lists", "behind_or", "behind_and", "guarded"],
)
def test_a_delete_removes_the_rows_that_it_names(both, condition, request):
    table = f"doomed_{request.node.callspec.id}"
    definition = next(iter(TABLES)).replace("power", table)
    for connection, kind in zip(both, ("", "TEMPORARY")):
        connection.execute(f"CREATE {kind} TABLE {definition}")
    for way in each_way(both[0]):
        for connection in both:
            connection.execute(f"INSERT INTO {table} SELECT * FROM power ON CONFLICT DO NOTHING")
            connection.execute(f"DELETE FROM {table} WHERE {condition}")
        left = (reply(connection, f"SELECT * FROM {table} ORDER BY 1, 2") for connection in both)
        assert judge(*left).kind == EQUAL, way


def test_a_join_without_an_equality_loses_no_row_when_memory_is_short(up):
    """The wide side has fewer rows, so it is the one that is kept in memory, where it does not fit."""
    cluster = up(threads=2, query_memory=64 * 2**20)
    for table, first, last in [("few", 1, 100), ("many", 51, 3000)]:
        cluster.sql(f"CREATE TABLE {table} (time timestamptz, site text, n int, PRIMARY KEY (time, site))")
        cluster.sql(f"INSERT INTO {table} SELECT to_timestamp(n), 's', n FROM generate_series({first}, {last}) n")
    wide = " UNION ALL ".join(f"SELECT n, lpad(n::text, {150000 + n}) AS padding FROM few" for n in range(8))
    with cluster.connect() as connection:
        for join, rows in [("LEFT", 800), ("RIGHT", 400 + 2900), ("FULL", 800 + 2900)]:
            sql = f"""SELECT count(*), count(DISTINCT length(padding) + b.n)
                FROM ({wide}) a {join} JOIN many b ON a.n >= b.n AND a.n < b.n + 1"""
            for way in each_way(connection):
                outcome = reply(connection, sql)
                is_right = outcome.sqlstate == "53200" if isinstance(outcome, Failure) else outcome.rows == [(str(rows), "57")]
                assert is_right, f"{join} {way}: {outcome}"


def test_a_range_over_infinite_times_is_refused(both):
    sql = """SELECT count(*) OVER (ORDER BY t RANGE BETWEEN CURRENT ROW AND interval '1 hour' FOLLOWING)
        FROM (VALUES (timestamptz '2026-01-01Z'), ('2026-01-01 01:00Z'), ('{}'), (NULL)) v(t) ORDER BY t"""
    assert not differences(both, sql.format("9999-01-01Z"))
    assert reply(both[0], sql.format("-infinity")).sqlstate == "0A000"


def test_a_range_that_would_pass_the_end_of_the_calendar_is_refused(both):
    sql = """SELECT count(*) OVER (ORDER BY t RANGE BETWEEN CURRENT ROW AND interval '{} years' FOLLOWING)
        FROM (VALUES (timestamp '2020-01-01'), ('2021-01-01'), (NULL)) v(t) ORDER BY t"""
    assert not differences(both, sql.format(10000))
    assert reply(both[0], sql.format(270000)).sqlstate == "0A000"


def test_a_grouping_whose_lanes_crowd_one_another_out_spills_in_one(up):
    cluster = up(threads=8, query_memory=128 * 2**20)
    cluster.sql("CREATE TABLE t (time timestamptz, site text, n int, note text, PRIMARY KEY (time, site)) WITH (shards = 3)")
    for first in range(0, 1_000_000, 100_000):
        rows = f"generate_series({first}, {first + 99_999}) n"
        cluster.sql(f"INSERT INTO t SELECT to_timestamp(n / 100), 's' || n % 100, n, md5(n::text) FROM {rows}")
    latest = "SELECT count(note), max(site) FROM (SELECT DISTINCT ON (n) n, note, site FROM t ORDER BY n, time DESC) x"
    with cluster.connect() as connection:
        for staged in ("on", "off"):
            connection.execute(f"SET trefoil.distribute = {staged}")
            assert connection.execute(latest).fetchall() == [(1_000_000, "s99")]
            assert connection.execute("SELECT * FROM t ORDER BY note OFFSET 999999").fetchone()[2] == 40691


def test_a_sort_with_a_large_limit_spills(up):
    cluster = up(1, query_memory=64 * 2**20)
    rows = "SELECT n, lpad(md5(n::text), 200) FROM generate_series(1, 500000) n"
    last_but_one = sorted(range(1, 500001), key=lambda n: hashlib.md5(b"%d" % n).digest())[-2]
    assert [n for n, _ in cluster.sql(f"{rows} ORDER BY 2 LIMIT 1 OFFSET 499998")] == [last_but_one]

    # Replicas are sent such a sort too.
    cluster.sql("CREATE TABLE t (time timestamptz, site text, n int, note text, PRIMARY KEY (time, site))")
    for first in range(1, 500_000, 50_000):
        cluster.sql(f"INSERT INTO t SELECT to_timestamp(n / 100), 's' || n % 100, * FROM ({rows}) x(n) WHERE n BETWEEN {first} AND {first + 49_999}")
    for _ in range(2):
        assert [n for n, _ in cluster.sql("SELECT n, note FROM t ORDER BY 2 LIMIT 1 OFFSET 499998")] == [last_but_one]


def test_a_union_of_many_large_scans_fits_a_small_query_memory(up):
    cluster = up(threads=4, query_memory=64 * 2**20)
    cluster.sql("CREATE TABLE t (time timestamptz, site text, note text, PRIMARY KEY (time, site)) WITH (shards = 3)")
    for first in range(0, 150_000, 50_000):
        rows = f"generate_series({first}, {first + 49_999}) n"
        cluster.sql(f"INSERT INTO t SELECT to_timestamp(n / 100), 's' || n % 100, repeat(md5(n::text), 5) FROM {rows}")
    # There is room for seven replies, and each scan has three.
    union = " UNION ".join(f"SELECT note || {n} FROM t" for n in range(5))
    assert cluster.value(f"SELECT count(*) FROM ({union}) x") == 5 * 150_000
    with cluster.connect() as connection:
        for _ in each_way(connection):
            sql = f"SELECT count(*), min(v) FROM ({union.replace('UNION', 'UNION ALL')}) x(v)"
            assert connection.execute(sql).fetchone()[0] == 5 * 150_000


def test_a_stage_that_is_too_deep_to_send_runs_on_one_node(both):
    """The first branch has rows at once, after which a query that fails cannot be run again."""
    deep = "SELECT turbine, count(*) AS n FROM power GROUP BY 1"
    for level in range(15):
        deep = f"SELECT turbine, sum(n) OVER (ORDER BY n + {level}, turbine)::bigint AS n FROM ({deep}) x"
    sql = f"SELECT 'first', 0 UNION ALL SELECT turbine, max(n + faults) FROM ({deep}) y JOIN health USING (turbine) GROUP BY 1"
    ours, theirs = both
    ours.execute("SET trefoil.distribute = on")
    verdict = judge(reply(ours, sql), reply(theirs, sql), ordered=False)
    assert verdict.kind == EQUAL, verdict.detail
