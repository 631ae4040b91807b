"""Steps of `rights/test_users.py` that other tests share."""

import contextlib
import itertools

import psycopg
import pytest

from harness.clients import Refused, User

ENDLESS = "SELECT count(*) FROM generate_series(1, 9000000000000) AS t(n) WHERE n % 7 = 9"
_numbers = itertools.count()


def new_user(cluster, role=None, node=2):
    """Made through node 1, and used at once through another."""
    name = f"user{next(_numbers)}"
    cluster.sql(f"CREATE USER {name} WITH PASSWORD 'pass: wörd {name}'")
    if role:
        cluster.sql(f"GRANT {role} TO {name}")
    return User(cluster.node(node), name, f"pass: wörd {name}")


@contextlib.contextmanager
def refused(*sqlstates):
    with pytest.raises((Refused, psycopg.Error)) as caught:
        yield
    assert caught.value.sqlstate in sqlstates, caught.value
