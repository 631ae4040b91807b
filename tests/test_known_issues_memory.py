"""Ways in which readers still take a node past its --memory, or make a statement panic. Each test is expected to fail until that is mended."""

import contextlib

import adbc_driver_manager
import psycopg
import pyarrow as pa
import pytest

from harness import eventually, flight
from harness.container import MIB
from test_eviction import DAYS, late_rows, restart, with_many_series


class OverBudget(Exception):
    pass


class Panicked(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=OverBudget, reason="a scan that began while a replica was awake keeps its series, in no share")
def test_idle_cursors_do_not_keep_the_series_of_partitions_that_were_being_written(up):
    cluster = with_many_series(up)
    restart(cluster.node(1))
    with contextlib.ExitStack() as cursors:
        for day in range(1, DAYS + 1):
            eventually(lambda: cluster.sql(late_rows([day])))
            eventually(lambda: cluster.sql(f"SELECT time FROM t WHERE time = '2026-06-{day:02} 00:01'"))
            connection = cursors.enter_context(cluster.connect())
            # A node that is near its budget may refuse it.
            with contextlib.suppress(psycopg.OperationalError):
                query = f"SELECT k FROM t WHERE time >= '2026-06-{day:02}' AND time < '2026-06-{day + 1:02}'"
                connection.execute(f"BEGIN; DECLARE c CURSOR FOR {query}; FETCH 1 FROM c")
    peak = eventually(lambda: cluster.value("SELECT peak_memory_bytes FROM system.nodes"))
    print(f"peak: {peak // MIB} MiB")
    if peak > 512 * MIB:
        raise OverBudget(f"{peak // MIB} MiB")


@pytest.mark.xfail(strict=True, raises=Panicked, reason="Arrow's cast panics at a null in a list that is declared to have none")
def test_a_list_with_nulls_that_its_type_forbids_is_answered_or_refused(up):
    nulls = pa.DictionaryArray.from_arrays(pa.array([0, 0, 0], pa.int8()), pa.nulls(1))
    type = pa.large_list(pa.field("item", nulls.type, nullable=False))
    parameter = pa.Array.from_buffers(type, 1, [None, pa.array([0, 3]).buffers()[1]], children=[nulls])
    with flight.connect(up(1).node(1)) as connection, connection.cursor() as cursor:
        try:
            cursor.execute("SELECT 'x' = ANY ($1)", pa.record_batch({"a": parameter}))
            cursor.fetchall()
        except adbc_driver_manager.Error as error:
            if "panicked" in str(error):
                raise Panicked(error) from None
