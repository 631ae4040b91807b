"""Wrong answers that have not been mended. docs/known-issues.md describes each."""

import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.fixture
def db(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE curves (model text PRIMARY KEY, kw int[], peak float8)")
        connection.execute("INSERT INTO curves VALUES ('a', '{2, 3, 1}', NULL), ('b', NULL, NULL)")
        yield connection


def test_unnest_in_a_select_list_keeps_its_order(db):
    query = "SELECT array_agg(x) FROM (SELECT unnest(kw) AS x FROM curves WHERE model = 'a') points"
    assert db.execute(query).fetchone()[0] == [2, 3, 1]


def test_percentiles_of_no_values_are_null(db):
    query = "SELECT percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY peak) FROM curves"
    assert db.execute(query).fetchone()[0] is None


def test_lag_by_a_null_parameter_is_null(db):
    query = "SELECT lag(model, %s::integer) OVER (ORDER BY model) FROM curves"
    assert [row[0] for row in db.execute(query, [None])] == [None, None]
