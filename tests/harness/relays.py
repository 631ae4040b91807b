"""Nodes that reach one another through relays, which can delay, choke or cut the links between them."""

import contextlib
import queue
import random
import re
import socket
import threading
import time

from .waiting import eventually, wait_until

LARGE = 1400
STAMPS_CALL = re.compile(rb"petition|on-trust")
SAVE_CALL = re.compile(rb"\x04save|\x07save-if|\x08save-for")


def host_of(node):
    return f"127.0.1.{node.number}"


def _in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def _time_to_resend():
    """What a message waits if one packet in five is lost. TCP sends it again after 0.2 s, and doubles that each time."""
    losses = 0
    while random.random() < 0.2:
        losses += 1
    return 0.2 * (2**losses - 1)


class Relays:
    """Starts the nodes of an unstarted cluster. Each advertises an address of its own, where a relay listens."""

    def __init__(self, cluster, *arguments):
        self._cluster, self._arguments = cluster, arguments
        #: Seconds of delay for what a node sends on the connections that it opens, by its number and the callee's.
        self.delays = {}
        #: Seconds that all else takes to pass too, whichever node has opened its connection.
        self.one_way_delay = 0
        #: Nodes whose connections stall for good at their first large message, as with a wrong MTU.
        self.choked = set()
        #: The same for one direction of a link, as pairs of the node that sends and the one that would receive.
        self.choked_links = set()
        #: Nodes whose own calls are lost, while they can still be called.
        self.muzzled = set()
        #: The same for pairs of a caller and a callee.
        self.severed = set()
        #: Nodes whose connections stall for good at their first request for stamps, and those to which that has happened.
        self.starved, self.has_starved = set(), set()
        #: Nodes whose connections are closed at their next message, which is lost.
        self.cut = set()
        #: The same, at their next large message in either direction.
        self.reset = set()
        #: Nodes whose links behave as if they lost one packet in five.
        self.lossy = set()
        #: Nodes whose connections each carry a megabyte a second.
        self.slow = set()
        #: Connections that were opened before this moment stall for good at their next call to save rows.
        self.forgotten_before, self.forgotten = None, 0
        #: What follows these bytes on a connection is delivered only once `goes_on` is set.
        self.held_from, self.has_held, self.goes_on = None, threading.Event(), threading.Event()
        self._listeners = []

    def __enter__(self):
        nodes = self._cluster.nodes
        for node in nodes:
            self._listeners.append(socket.create_server((host_of(node), node.peer_port)))
            _in_background(self._accept, self._listeners[-1], node)
        seeds = ",".join(f"{host_of(node)}:{node.peer_port}" for node in nodes)
        nodes[0].init()
        for node in nodes:
            node.start(
                *("--id", node.number, "--join", seeds, "--advertise", host_of(node)),
                *("--base-port", node.port, "--data-dir", node.data, "--threads", 4, "--memory", "2GiB"),
                *("--pid-file", node.dir / "pid", *self._arguments),
            )
        for node in nodes:
            eventually(lambda: node.sql("SELECT trefoil_snapshot()"))
        wait_until(lambda: not self._cluster.sql("SELECT * FROM system.problems"), "the cluster has formed")
        return self

    def __exit__(self, *_):
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def _accept(self, listener, to):
        with contextlib.suppress(OSError):
            while True:
                caller, _ = listener.accept()
                try:
                    callee = socket.create_connection(("127.0.0.1", to.peer_port))
                except OSError:
                    caller.close()
                    continue
                for end in caller, callee:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                ends = [None, to.number]
                _in_background(self._pass_on, caller, callee, to.number, ends)
                _in_background(self._pass_on, callee, caller, None, ends)

    def _pass_on(self, source, sink, to, ends):
        """`ends` are the caller, once it is known, and the callee. `to` is the callee, unless this carries its replies."""
        line, sender, is_stalled, opened = queue.Queue(), None, False, time.monotonic()

        def deliver():
            with contextlib.suppress(OSError):
                for due, data in iter(line.get, None):
                    time.sleep(max(0, due - time.monotonic()))
                    if self.slow.intersection(ends):
                        time.sleep(len(data) / 1e6)
                    if self.held_from and self.held_from in data:
                        self.has_held.set()
                        self.goes_on.wait()
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_WR)

        _in_background(deliver)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if sender is None:
                    # A connection begins with a greeting, which has the caller's own address.
                    found = re.search(rb"127\.0\.1\.(\d+):", data)
                    sender = int(found[1]) if found else 0
                    ends[0] = sender if to else ends[0]
                if self.cut & {sender, to} or (len(data) > LARGE and self.reset.intersection(ends)):
                    break
                link = tuple(ends if to else reversed(ends))
                is_stalled |= len(data) > LARGE and bool(self.choked & {sender, to} or link in self.choked_links)
                is_stalled |= ends[0] in self.muzzled or tuple(ends) in self.severed
                if to and sender in self.starved and STAMPS_CALL.search(data):
                    is_stalled = True
                    self.has_starved.add(sender)
                if to and not is_stalled and opened < (self.forgotten_before or opened) and SAVE_CALL.search(data):
                    is_stalled = True
                    self.forgotten += 1
                if not is_stalled:
                    wait = _time_to_resend() if self.lossy.intersection(ends) else 0
                    line.put((time.monotonic() + self.delays.get((sender, to), self.one_way_delay) + wait, data))
        line.put(None)
