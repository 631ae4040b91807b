"""A materialized view of 0.2.0 shows no rows that a later policy hides, although nothing says where they came from."""

import pytest
from psycopg import errors

from harness import releases, trefoil
from harness.steps.old_defaults import upgraded


def test_a_view_that_an_earlier_query_may_have_filled_is_locked(up):
    cluster = upgraded(
        up,
        "CREATE USER eve PASSWORD 'a long phrase' IN ROLE reader",
        "CREATE TABLE r AS SELECT 7 AS k; CREATE TABLE other AS SELECT 1 AS k; CREATE VIEW v AS TABLE r",
        *(f"CREATE MATERIALIZED VIEW {it}" for it in ("stale AS TABLE v", "fresh AS TABLE v", "direct AS TABLE other")),
        "CREATE OR REPLACE VIEW v AS TABLE other",
    )
    cluster.sql("CREATE TABLE later (k int)")
    cluster.sql("REFRESH MATERIALIZED VIEW fresh")
    cluster.sql("CREATE MATERIALIZED VIEW above AS TABLE stale")
    with cluster.connect(user="eve", password="a long phrase") as eve:
        cluster.sql("ALTER TABLE later ENABLE ROW LEVEL SECURITY")
        assert eve.execute("TABLE stale").fetchall() == [(7,)]
        cluster.sql("ALTER TABLE r ENABLE ROW LEVEL SECURITY")
        for view in "stale", "above":
            with pytest.raises(errors.InsufficientPrivilege):
                eve.execute(f"TABLE {view}")
        assert eve.execute("SELECT * FROM fresh, direct").fetchall() == [(1, 1)]
        cluster.sql("ALTER TABLE stale DISABLE ROW LEVEL SECURITY")
        assert eve.execute("TABLE stale").fetchall() == [(7,)]


@pytest.mark.parametrize("from_trash", [False, True])
def test_an_old_view_is_locked_by_row_security_from_before_the_upgrade(up, from_trash):
    hide = "ALTER TABLE r ENABLE ROW LEVEL SECURITY"
    cluster = upgraded(
        up,
        "CREATE USER eve PASSWORD 'a long phrase' IN ROLE reader",
        "CREATE TABLE r AS SELECT 7 AS k; CREATE VIEW v AS TABLE r; CREATE VIEW w AS SELECT 2 AS k",
        "CREATE MATERIALIZED VIEW stale AS TABLE v",
        "CREATE MATERIALIZED VIEW apart AS TABLE w",
        "CREATE OR REPLACE VIEW v AS SELECT 1 AS k; CREATE OR REPLACE VIEW w AS SELECT 3 AS k",
        "CREATE MATERIALIZED VIEW direct AS SELECT 2 AS k",
        "COMMENT ON VIEW v IS 'changed again'; ALTER TABLE r RENAME TO s; ALTER TABLE s RENAME TO r",
        "DROP MATERIALIZED VIEW stale" if from_trash else hide,
    )
    for statement in [hide, "RESTORE TABLE stale"] * from_trash:
        cluster.sql(statement)
    with cluster.connect(user="eve", password="a long phrase") as eve:
        for view in "stale", "apart":
            with pytest.raises(errors.InsufficientPrivilege):
                eve.execute(f"TABLE {view}")
        assert eve.execute("TABLE direct").fetchall() == [(2,)]
        cluster.sql("REFRESH MATERIALIZED VIEW stale; ALTER TABLE stale DISABLE ROW LEVEL SECURITY")
        assert eve.execute("TABLE stale").fetchall() == [(1,)]


def test_so_is_one_from_a_backup_in_another_cluster(up, tmp_path):
    with releases.of_format_15():
        old = up(1)
        for statement in [
            "CREATE USER eve PASSWORD 'a long phrase' IN ROLE reader",
            "CREATE TABLE r AS SELECT 7 AS k; CREATE VIEW v AS TABLE r",
            "CREATE MATERIALIZED VIEW stale AS TABLE v",
            "CREATE OR REPLACE VIEW v AS SELECT 1 AS k",
            "ALTER TABLE r ENABLE ROW LEVEL SECURITY",
        ]:
            old.sql(statement)
        trefoil("backup", tmp_path / "backups", "--url", old.url)
    new = up(1)
    trefoil("restore", tmp_path / "backups", "--url", new.url)
    with new.connect(user="eve", password="a long phrase") as eve, pytest.raises(errors.InsufficientPrivilege):
        eve.execute("TABLE stale")
