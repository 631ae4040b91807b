"""A bare PostgreSQL connection, for what no driver would send."""

import socket
import struct

from .waiting import PATIENCE


def message(tag, body=b""):
    return tag + struct.pack("!I", 4 + len(body)) + body


def query(sql):
    return message(b"Q", sql.encode() + b"\0")


class Wire:
    def __init__(self, node, greet=True):
        self.socket = socket.create_connection(("127.0.0.1", node.port), PATIENCE)
        self._incoming = self.socket.makefile("rb")
        if greet:
            body = struct.pack("!I", 3 << 16) + b"user\0trefoil\0\0"
            self.send(message(b"", body))
            self._key = dict(self.until(b"Z"))[b"K"]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._incoming.close()
        self.socket.close()

    def send(self, *messages):
        self.socket.sendall(b"".join(messages))

    def read(self, count):
        """So many bytes, or fewer if the connection ends."""
        return self._incoming.read(count)

    def cancel(self):
        """Asks the node, on another connection, to cancel this one's statement."""
        with socket.create_connection(self.socket.getpeername(), PATIENCE) as other:
            other.sendall(message(b"", struct.pack("!I", 80877102) + self._key))
            other.recv(1)

    def until(self, last):
        """The messages up to the next with the tag `last`, as pairs of tag and body."""
        received = []
        while not received or received[-1][0] != last:
            header = self._incoming.read(5)
            assert header, f"the node hung up after {received}"
            tag, length = struct.unpack("!cI", header)
            received.append((tag, self._incoming.read(length - 4)))
        return received

    def tags(self):
        """The tags of the messages up to the next ReadyForQuery."""
        return b"".join(tag for tag, _ in self.until(b"Z"))

    def sqlstate(self):
        """The SQLSTATE of the next error."""
        fields = self.until(b"E")[-1][1].split(b"\0")
        return next(field[1:].decode() for field in fields if field.startswith(b"C"))
