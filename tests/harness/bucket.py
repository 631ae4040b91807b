"""As much of S3 as small backups need, kept in a folder that a test may look into and change."""

import contextlib
import http.server
import os
import re
import tempfile
import threading
import time
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit


@contextlib.contextmanager
def bucket(folder, port, before_each_request=lambda: None):
    """Serves `folder` as every bucket, and gives the variables by which a command finds it."""
    folder, lock = Path(folder), threading.Lock()
    folder.mkdir(parents=True)

    def listing(prefix, delimiter):
        keys = sorted(str(it.relative_to(folder)) for it in folder.rglob("*") if it.is_file())
        entries = {}
        for key in (key for key in keys if key.startswith(prefix)):
            if delimiter and delimiter in key[len(prefix) :]:
                common = key[: key.index(delimiter, len(prefix)) + 1]
                entries[common] = f"<CommonPrefixes><Prefix>{common}</Prefix></CommonPrefixes>"
            else:
                stat = (folder / key).stat()
                modified = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(stat.st_mtime))
                fields = f"<Key>{key}</Key><Size>{stat.st_size}</Size><LastModified>{modified}</LastModified>"
                entries[key] = f"<Contents>{fields}</Contents>"
        return f"<ListBucketResult>{''.join(sorted(entries.values()))}</ListBucketResult>"

    def carry_out(method, key, query, body):
        file = folder / key
        if method == "GET" and not key:
            return 200, listing(query.get("prefix", [""])[0], query.get("delimiter", [""])[0]).encode()
        if method == "GET":
            return (200, file.read_bytes()) if file.is_file() else (404, b"")
        if method == "PUT":
            file.parent.mkdir(parents=True, exist_ok=True)
            with tempfile.NamedTemporaryFile(dir=folder.parent, delete=False) as draft:
                draft.write(body)
            os.rename(draft.name, file)
            return 200, b""
        keys = re.findall("<Key>(.*?)</Key>", body.decode()) if method == "POST" else [key]
        for key in keys:
            (folder / key).unlink(missing_ok=True)
        return 200, f"<DeleteResult>{''.join(f'<Deleted><Key>{it}</Key></Deleted>' for it in keys)}</DeleteResult>".encode()

    class Handler(http.server.BaseHTTPRequestHandler):
        def answer(self):
            url, length = urlsplit(self.path), int(self.headers["content-length"] or 0)
            if len(body := self.rfile.read(length)) < length:
                return
            with lock:
                before_each_request()
                status, answer = carry_out(self.command, unquote(url.path[1:].partition("/")[2]), parse_qs(url.query), body)
            with contextlib.suppress(ConnectionError):
                self.send_response(status)
                for header in [("content-length", len(answer)), ("etag", '"0"'), ("last-modified", self.date_time_string())]:
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(answer)

        do_GET = do_PUT = do_POST = do_DELETE = answer

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 512

    with Server(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
        finally:
            server.shutdown()
