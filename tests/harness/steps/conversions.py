"""Steps of `writes/test_conversions.py` that other tests share."""

import urllib.error
import urllib.request


def post(node, body, query=""):
    """The status for some line protocol."""
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{node.http_port}/api/v2/write{query}", body.encode()).status
    except urllib.error.HTTPError as error:
        return error.code
