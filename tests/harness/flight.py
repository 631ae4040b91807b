"""Flight SQL, through the ADBC driver and as a bare upload."""

import adbc_driver_flightsql.dbapi
import pyarrow as pa
import pyarrow.flight

from .readings import Row


def connect(node):
    url = f"grpc://127.0.0.1:{node.flight_port}"
    return adbc_driver_flightsql.dbapi.connect(url, autocommit=True)


def arrow(rows):
    """Rows of the example table, in the types that pyarrow picks for them."""
    return pa.table(dict(zip(Row._fields, map(list, zip(*rows)))))


def ingest(node, table, data, mode="append"):
    with connect(node) as connection, connection.cursor() as cursor:
        return cursor.adbc_ingest(table, data, mode=mode)


def begin_upload(node, table, schema, **options):
    """A bulk ingest that stays open: its client, its writer and the reader of its result."""

    def field(number, value):
        assert len(value) < 128
        return bytes([number << 3 | 2, len(value)]) + value

    kind = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementIngest"
    command = field(1, kind) + field(2, field(2, table.encode()))
    client = pa.flight.connect(f"grpc://127.0.0.1:{node.flight_port}")
    descriptor = pa.flight.FlightDescriptor.for_command(command)
    return client, *client.do_put(descriptor, schema, pa.flight.FlightCallOptions(**options))
