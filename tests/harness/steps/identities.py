"""Steps of `definitions/test_identities.py` that other tests share."""

import itertools

import pytest

_schemas = itertools.count()


@pytest.fixture
def db(shared_cluster):
    """A connection whose search path is two new schemas, `db.first` and `db.second`."""
    with shared_cluster.connect() as connection:
        connection.first, connection.second = first, second = f"s{next(_schemas)}", f"s{next(_schemas)}"
        connection.execute(f"CREATE SCHEMA {first}; CREATE SCHEMA {second}; SET search_path = {first}, {second}")
        yield connection


def rows(db, query, **options):
    return db.execute(query, **options).fetchall()
