"""A materialized view from a backup shows no rows that its table has hidden since."""

import psycopg
import pytest

from harness import releases, trefoil
from harness.steps.final_buckets import LATE, READINGS, upgrade


@pytest.mark.parametrize("release", [releases.current, releases.of_format_15])
@pytest.mark.parametrize("is_copy", [False, True])
def test_a_restored_view_is_locked_although_another_table_has_taken_the_name_of_its_own(up, tmp_path, release, is_copy):
    with release():
        cluster = up()
        cluster.sql("CREATE USER guest PASSWORD 'a long phrase' IN ROLE reader")
        for statement in READINGS, LATE, "CREATE MATERIALIZED VIEW m AS TABLE r":
            cluster.sql(statement)
        trefoil("backup", tmp_path / "backups", "--url", cluster.url)
    if release is releases.of_format_15:
        upgrade(cluster)
    if is_copy:
        cluster.sql("DROP TABLE r CASCADE")
        trefoil("restore", tmp_path / "backups", "--url", cluster.url, "--table=r")
    for statement in "ALTER TABLE r ENABLE ROW LEVEL SECURITY", "ALTER TABLE r RENAME TO r_2026", READINGS:
        cluster.sql(statement)
    trefoil("restore", tmp_path / "backups", "--url", cluster.url, "--table=m", "--as=m_before")
    with cluster.connect(user="guest", password="a long phrase") as guest, pytest.raises(psycopg.errors.InsufficientPrivilege):
        guest.execute("TABLE m_before")
