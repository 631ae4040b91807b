"""Fuzzes whole conversations with a running node. The parsers by themselves are fuzzed in Rust.

The node may answer what it likes, but it must not panic, which fails any test, and must go on serving.
`cargo xtask fuzz` gives these more time and a new seed.
"""

import contextlib
import gzip
import os
import random
import socket
import struct
import time

import pyarrow as pa
import pytest

from harness import PATIENCE, flight, readings
from harness.wire import message, query

SEED = int(os.environ.get("TREFOIL_FUZZ_SEED", 1))
SECONDS = int(os.environ.get("TREFOIL_FUZZ_SECONDS", 0))
TRIES = 500
SPECIAL = [b"\0", b"\xff", b"\x7f\xff\xff\xff", b"\xff\xff\xff\xff", b"\0\0\0\0", b"\n", b"-", b"99999999999"]
TABLE = "CREATE TABLE t (time timestamptz, tag text, value float8, PRIMARY KEY (time, tag))"


def mutated(parts, rng):
    """Changes some bytes, and now and then the order of the messages."""
    parts = list(parts)
    for _ in range(rng.choice([1, 1, 2, 4])):
        at = rng.randrange(len(parts))
        if rng.random() < 0.3:
            parts.insert(at, rng.choice(parts)) if rng.random() < 0.5 else parts.append(parts.pop(at))
        else:
            start, new = rng.randrange(len(parts[at]) + 1), rng.choice([*SPECIAL, *[rng.randbytes(1)] * 8])
            parts[at] = parts[at][:start] + new + parts[at][start + len(new) :]
    return b"".join(parts)


def postgres():
    bind = b"p\0s\0\0\0\0\1" + struct.pack("!I", 1) + b"7\0\0"
    return [
        message(b"", struct.pack("!I", 3 << 16) + b"user\0trefoil\0options\0-c statement_timeout=5s\0\0"),
        query("BEGIN"),
        message(b"P", b"s\0VALUES ($1::int), (2)\0\0\0"),
        *(message(b"B", bind), message(b"D", b"Pp\0"), message(b"E", b"p\0\0\0\0\1"), message(b"S")),
        *(query("FETCH p"), message(b"C", b"Ss\0"), message(b"H"), query("COMMIT")),
        query("COPY t FROM STDIN"),
        *(message(b"d", f"{readings.START}\ta\t1\n".encode()), message(b"c"), message(b"f", b"no\0")),
    ]


def scram():
    first = b"n,,n=,r=abc"
    return [
        message(b"", struct.pack("!HH", 1234, 5679)),
        message(b"", struct.pack("!I", 3 << 16) + b"user\0ada\0\0"),
        message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first)) + first),
        message(b"p", b"c=biws,r=abc,p=" + b"A" * 43 + b"="),
    ]


def http():
    def post(path, header, body):
        return [f"POST {path} HTTP/1.1\r\nHost: localhost\r\n{header}\r\nContent-Length: {len(body)}\r\n\r\n".encode(), body]

    lines = gzip.compress(b"t,tag=a value=1\n" * 3, mtime=0)
    return [
        *post("/api/v2/write?precision=s", "Content-Encoding: gzip", lines),
        *post("/sql?format=csv&TimeZone=UTC", "Content-Type: application/json", b'{"query": "SELECT $1", "parameters": [1]}'),
        *post("/sql", "Authorization: Basic YWRhOng=", b"SELECT 1"),
    ]


def flight_sql():
    tags = pa.array(["a", "b"])
    return flight.upload_frames("t", pa.table({"time": [readings.START] * 2, "tag": tags, "value": [1.0, None]}))


@pytest.fixture(scope="module")
def node(shared_cluster):
    shared_cluster.sql(TABLE)
    return shared_cluster.node(1)


@pytest.mark.parametrize("conversation, port", [(postgres, 0), (scram, 0), (http, 1), (flight_sql, 2)])
def test_a_node_survives_mutated_conversations(node, conversation, port):
    rng, parts, end = random.Random(SEED), conversation(), time.monotonic() + SECONDS
    tries = answered = 0
    while time.monotonic() < end if SECONDS else tries < TRIES:
        tries += 1
        with socket.create_connection(("127.0.0.1", node.port + port), PATIENCE) as peer:
            peer.sendall(mutated(parts, rng))
            # Hanging up at once would cancel the work. A mutated length may leave the node waiting, though.
            peer.settimeout(0.01)
            with contextlib.suppress(OSError):
                answered += bool(peer.recv(1 << 16))
                while peer.recv(1 << 16):
                    pass
    print(f"seed {SEED}: {tries} conversations, of which {answered} were answered")
    assert node.value("SELECT count(*) >= 0 FROM t")
