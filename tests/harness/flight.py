"""Flight SQL, through the ADBC driver and as a bare upload."""

import contextlib
import socket
import struct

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
    """A bulk ingest that stays open: its client and its writer."""
    client = pa.flight.connect(f"grpc://127.0.0.1:{node.flight_port}")
    descriptor = pa.flight.FlightDescriptor.for_command(_command(table))
    return client, client.do_put(descriptor, schema, pa.flight.FlightCallOptions(**options))[0]


@contextlib.contextmanager
def unfinished_upload(node, table, data):
    """Sends a small table, and yields a function that cancels the call but keeps its connection.

    No client offers that at a moment of our choosing, so this speaks HTTP/2 itself.
    """
    with socket.create_connection(("127.0.0.1", node.flight_port)) as peer:
        peer.sendall(b"".join(upload_frames(table, data)[:-1]))
        yield lambda: peer.sendall(_frame(3, 0, 1, struct.pack("!I", 8)))


def upload_frames(table, data):
    """All that a client sends on a new connection for a small bulk ingest. The last frame ends it."""

    def flight_data(serialized, descriptor=b""):
        message = pa.ipc.read_message(serialized)
        body = descriptor + _field(2, bytes(message.metadata)) + _field(1000, bytes(message.body))
        return _frame(0, 0, 1, struct.pack("!BI", 0, len(body)) + body)

    headers = {
        b":method": b"POST",
        b":scheme": b"http",
        b":path": b"/arrow.flight.protocol.FlightService/DoPut",
        b"content-type": b"application/grpc",
    }
    block = b"".join(b"\0%c%s%c%s" % (len(k), k, len(v), v) for k, v in headers.items())
    return [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + _frame(4, 0, 0) + _frame(1, 4, 1, block),
        flight_data(data.schema.serialize(), _field(1, _field(2, _command(table)))),
        *(flight_data(batch.serialize()) for batch in data.to_batches()),
        _frame(0, 1, 1),
    ]


def _frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + struct.pack("!BBI", kind, flags, stream) + body


def _command(table):
    kind = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementIngest"
    return _field(1, kind) + _field(2, _field(2, table.encode()))


def _field(number, value):
    """A protobuf field of bytes."""
    varint = lambda n: bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)
    return varint(number << 3 | 2) + varint(len(value)) + value
