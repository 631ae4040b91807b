"""A proxy that breaks a connection just as the answer to a chosen request comes back."""

import contextlib
import select
import socket
import socketserver
import threading


@contextlib.contextmanager
def losing_answers(port, to):
    """Yields a port that leads to `port`. A request that has the bytes `to` is passed on, and never answered."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            client, sent = self.request, b""
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as server:
                while data := (ready := select.select([client, server], [], [])[0][0]).recv(65536):
                    if ready is client:
                        sent += data
                        server.sendall(data)
                    elif to in sent:
                        return
                    else:
                        client.sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy.server_address[1]
        finally:
            proxy.shutdown()
