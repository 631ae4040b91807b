"""Answers that are known to differ from PostgreSQL's. The README's known issues describe them."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a name that is merged with other values becomes text")
@pytest.mark.parametrize("value", ["coalesce(current_user, 'a')", "current_user UNION SELECT 'a'", "ARRAY[current_user]"])
def test_a_name_keeps_its_type_among_other_values(shared_cluster, postgres, value):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        [[own], [expected]] = (it.execute(f"SELECT {value}").description for it in (ours, theirs))
    assert own.type_code == expected.type_code
