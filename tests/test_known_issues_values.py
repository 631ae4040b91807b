"""Answers that are known to differ from PostgreSQL's. The README's known issues describe them."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a name and a regtype are sent as text")
@pytest.mark.parametrize("value", ["current_user", "'a'::name", "pg_typeof(1)"])
def test_a_value_of_one_of_the_catalogs_types_is_described_as_that_type(shared_cluster, postgres, value):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        [[own], [expected]] = (it.execute(f"SELECT {value}").description for it in (ours, theirs))
    assert own.type_code == expected.type_code


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="cbrt is correctly rounded, and glibc's is not")
def test_cbrt_has_the_last_digit_that_postgres_has_on_glibc(shared_cluster):
    assert shared_cluster.value("SELECT cbrt(2)") == 1.2599210498948734
