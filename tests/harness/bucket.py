"""As much of S3 as backups need, kept in a folder that a test may look into and change."""

import contextlib
import dataclasses
import hashlib
import http.server
import os
import re
import shutil
import tempfile
import threading
import time
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

PAGE = 1000


@dataclasses.dataclass
class Request:
    method: str
    key: str
    query: dict
    headers: dict
    body: bytes


@dataclasses.dataclass
class Answer:
    status: int = 200
    body: bytes = b""
    headers: dict = dataclasses.field(default_factory=dict)
    #: If set, half of the body is sent, and the connection is closed so many seconds later.
    breaks_after: float | None = None


def refusal(status, code):
    return Answer(status, f"<Error><Code>{code}</Code></Error>".encode())


def unfinished_uploads(folder):
    """The multipart uploads to the bucket in `folder` that were neither completed nor aborted."""
    return list(Path(folder).parent.glob("upload-*"))


class Objects:
    """Carries out requests, one at a time."""

    def __init__(self, folder):
        self.folder = folder

    def carry_out(self, request):
        if "uploads" in request.query or "uploadId" in request.query:
            return self.multipart(request)
        if request.method == "GET":
            return self.get(request) if request.key else self.listing(request.query)
        if request.method == "PUT":
            if request.headers.get("if-none-match") == "*" and (self.folder / request.key).exists():
                return refusal(412, "PreconditionFailed")
            return self.put(request.key, request.body)
        keys = re.findall("<Key>(.*?)</Key>", request.body.decode()) if request.method == "POST" else [request.key]
        for key in keys:
            (self.folder / key).unlink(missing_ok=True)
        deleted = "".join(f"<Deleted><Key>{it}</Key></Deleted>" for it in keys)
        return Answer(body=f"<DeleteResult>{deleted}</DeleteResult>".encode())

    def get(self, request):
        if not (file := self.folder / request.key).is_file():
            return Answer(404)
        body = file.read_bytes()
        headers = {"etag": f'"{hashlib.sha256(body).hexdigest()}"'}
        if request.headers.get("if-match", headers["etag"]) != headers["etag"]:
            return refusal(412, "PreconditionFailed")
        if not (wanted := re.fullmatch(r"bytes=(\d+)-(\d*)", request.headers.get("range", ""))):
            return Answer(200, body, headers)
        first, last = int(wanted[1]), min(int(wanted[2] or len(body)), len(body) - 1)
        return Answer(206, body[first : last + 1], headers | {"content-range": f"bytes {first}-{last}/{len(body)}"})

    def put(self, key, body):
        (self.folder / key).parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=self.folder.parent, delete=False) as draft:
            draft.write(body)
        os.rename(draft.name, self.folder / key)
        return Answer(body=b'<Result><ETag>"0"</ETag></Result>')

    def multipart(self, request):
        if "uploads" in request.query:
            name = Path(tempfile.mkdtemp(prefix="upload-", dir=self.folder.parent)).name
            return Answer(body=f"<Result><UploadId>{name}</UploadId></Result>".encode())
        parts = next((it for it in unfinished_uploads(self.folder) if it.name == request.query["uploadId"]), None)
        if not parts:
            return refusal(404, "NoSuchUpload")
        if request.method == "PUT":
            (parts / f"{int(request.query['partNumber']):05}").write_bytes(request.body)
            return Answer()
        whole = b"".join(part.read_bytes() for part in sorted(parts.iterdir()))
        shutil.rmtree(parts)
        return self.put(request.key, whole) if request.method == "POST" else Answer(204)

    def listing(self, query):
        prefix, delimiter, entries = query.get("prefix", ""), query.get("delimiter"), {}
        keys = (str(it.relative_to(self.folder)) for it in self.folder.rglob("*") if it.is_file())
        for key in (key for key in keys if key.startswith(prefix)):
            if delimiter and delimiter in key[len(prefix) :]:
                common = key[: key.index(delimiter, len(prefix)) + 1]
                entries[common] = f"<CommonPrefixes><Prefix>{common}</Prefix></CommonPrefixes>"
            else:
                stat = (self.folder / key).stat()
                modified = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(stat.st_mtime))
                fields = f"<Key>{key}</Key><Size>{stat.st_size}</Size><LastModified>{modified}</LastModified>"
                entries[key] = f"<Contents>{fields}</Contents>"
        names = sorted(name for name in entries if name > query.get("continuation-token", ""))
        more = f"<NextContinuationToken>{names[PAGE - 1]}</NextContinuationToken>" if len(names) > PAGE else ""
        return Answer(body=f"<ListBucketResult>{''.join(entries[it] for it in names[:PAGE])}{more}</ListBucketResult>".encode())


@contextlib.contextmanager
def bucket(folder, port, before_each_request=lambda: None, intercept=lambda request, carry_out: carry_out(request)):
    """Serves `folder` as every bucket, and gives the variables by which a command finds it.

    `intercept` sees each `Request`, and returns its `Answer`."""
    objects, lock = Objects(Path(folder)), threading.Lock()
    objects.folder.mkdir(parents=True)

    class Handler(http.server.BaseHTTPRequestHandler):
        def answer(self):
            url, length = urlsplit(self.path), int(self.headers["content-length"] or 0)
            if len(body := self.rfile.read(length)) < length:
                return
            key, query = unquote(url.path[1:].partition("/")[2]), dict(parse_qsl(url.query, keep_blank_values=True))
            request = Request(self.command, key, query, {name.lower(): it for name, it in self.headers.items()}, body)
            with lock:
                before_each_request()
                answer = intercept(request, objects.carry_out)
            usual = {"content-length": len(answer.body), "etag": '"0"', "last-modified": self.date_time_string()}
            with contextlib.suppress(ConnectionError):
                self.send_response(answer.status)
                for header in (usual | answer.headers).items():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(answer.body if answer.breaks_after is None else answer.body[: len(answer.body) // 2])
                time.sleep(answer.breaks_after or 0)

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
