"""Steps of `clients/test_collectors.py` that other tests share."""

import json

from harness.steps.http import post


def send(node, *lines, path="/api/v2/write?precision=s", **headers):
    status, body = post(node, path, "\n".join(lines).encode(), **headers)
    return status, json.loads(body or "{}")
