"""A plan's shortcuts are not taken where they would change the answer."""

import pytest


@pytest.fixture(scope="module")
def node(shared_cluster):
    shared_cluster.sql("""CREATE TABLE aged (time timestamptz, site text, age float8, PRIMARY KEY (time, site));
        INSERT INTO aged SELECT now() - g * interval '1 minute', 's', g FROM generate_series(0, 3000) g;
        CREATE TABLE aged_sites (site text PRIMARY KEY, top int); INSERT INTO aged_sites VALUES ('s', 2)""")
    return shared_cluster.node(1)


def test_a_count_over_a_join_to_one_row_is_one_row(node):
    query = "WITH limits (high) AS (VALUES (9000::float8)) SELECT count(*), max(age) FROM aged, limits WHERE age > high"
    assert node.sql(query) == [(0, None)]


def test_a_computed_limit_chooses_among_all_the_latest_rows(node):
    query = """WITH latest AS (SELECT time, top, age FROM aged JOIN aged_sites USING (site) ORDER BY time DESC LIMIT 1000)
        SELECT top, age FROM latest ORDER BY age DESC LIMIT (SELECT top FROM aged_sites WHERE site = 's')"""
    assert [node.sql(query) for _ in range(3)] == [[(2, 999), (2, 998)]] * 3
