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


def primary_keys(node, table, schema=None):
    fields = (_field(2, schema.encode()) if schema else b"") + _field(3, table.encode())
    command = _field(1, b"type.googleapis.com/arrow.flight.protocol.sql.CommandGetPrimaryKeys") + _field(2, fields)
    with pa.flight.connect(f"grpc://127.0.0.1:{node.flight_port}") as client:
        [endpoint] = client.get_flight_info(pa.flight.FlightDescriptor.for_command(command)).endpoints
        return client.do_get(endpoint.ticket).read_all()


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
    return put_frames(_command(table), [data.schema, *data.to_batches()])


def compressed_upload_frames(table, batches):
    """The same, for batches that zstd makes small."""
    stream = pa.BufferOutputStream()
    with pa.ipc.new_stream(stream, batches[0].schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
        for batch in batches:
            writer.write(batch)
    return put_frames(_command(table), list(pa.ipc.MessageReader.open_stream(stream.getvalue())))


def send_at_once(node, frames):
    """Sends a call's frames in one piece, and waits for the end of its reply."""
    with socket.create_connection(("127.0.0.1", node.flight_port)) as peer, peer.makefile("rb") as reply:
        peer.sendall(b"".join(frames))
        while True:
            length, (kind, flags, _) = int.from_bytes(reply.read(3), "big"), struct.unpack("!BBI", reply.read(6))
            reply.read(length)
            if kind == 1 and flags & 1:
                return


def put_frames(command, parts=()):
    """The same for any command, with a schema and batches or with none."""
    parts = [pa.ipc.read_message(part.serialize()) for part in parts]
    bodies = [_field(2, bytes(it.metadata)) + _field(1000, bytes(it.body)) for it in parts] or [b""]
    bodies[0] = _field(1, _field(2, command)) + bodies[0]
    headers = {
        b":method": b"POST",
        b":scheme": b"http",
        b":path": b"/arrow.flight.protocol.FlightService/DoPut",
        b"content-type": b"application/grpc",
    }
    block = b"".join(b"\0%c%s%c%s" % (len(k), k, len(v), v) for k, v in headers.items())
    return [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + _frame(4, 0, 0) + _frame(1, 4, 1, block),
        *(_frame(0, 0, 1, struct.pack("!BI", 0, len(body)) + body) for body in bodies),
        _frame(0, 1, 1),
    ]


def _frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + struct.pack("!BBI", kind, flags, stream) + body


def command(name, text, field=1, others=None):
    """One of Flight SQL's commands, with one field of text or bytes, and perhaps `others` by their numbers."""
    kind = f"type.googleapis.com/arrow.flight.protocol.sql.Command{name}"
    more = b"".join(_field(*it) for it in (others or {}).items())
    return _field(1, kind.encode()) + _field(2, _field(field, text.encode() if isinstance(text, str) else text) + more)


def _command(table):
    return command("StatementIngest", table, field=2)


def _field(number, value):
    """A protobuf field of bytes."""
    varint = lambda n: bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)
    return varint(number << 3 | 2) + varint(len(value)) + value
