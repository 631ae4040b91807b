"""Queries whose outcome is still not PostgreSQL's. Each test fails, and will say so once it no longer does."""

import psycopg
import pytest

RATIO = "(SELECT max(g / n) FROM generate_series(0, 4) g WHERE g = n)"
CHAIN = " OR ".join(f"(SELECT max(g + n + {k}) FROM generate_series(1, 4) g) = 4" for k in range(8, -1, -1))
UNPROTECTED = {
    "chain": f"SELECT {CHAIN} OR {RATIO} > 0 FROM (VALUES (0), (2)) v(n)",
    "draw": f"SELECT CASE WHEN random() > 2 THEN {RATIO} END FROM (VALUES (0), (2)) v(n)",
    "other_side": f"SELECT n FROM (VALUES (0), (2)) v(n) LEFT JOIN (VALUES (0), (1)) w(m) ON CASE WHEN m > 1 THEN {RATIO} END = m",
    "random_rows": f"SELECT CASE WHEN n > 0 THEN {RATIO} END FROM (SELECT n FROM (VALUES (0), (2)) v(n) WHERE random() < 2) x",
    "recursion": f"""WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL
        SELECT CASE WHEN n > 0 THEN {RATIO} ELSE 2 END + n FROM r WHERE n < 3) SELECT * FROM r""",
}


@pytest.mark.xfail(strict=True, raises=psycopg.errors.DivisionByZero, reason="the test cannot be made a second time")
@pytest.mark.parametrize("case", UNPROTECTED)
def test_any_earlier_test_protects_a_correlated_subquery(shared_cluster, case):
    assert shared_cluster.sql(UNPROTECTED[case])
