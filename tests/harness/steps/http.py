"""Steps of `clients/test_http.py` that other tests share."""

import json
import urllib.error
import urllib.parse
import urllib.request

import pytest
from influxdb_client import InfluxDBClient, WritePrecision
from influxdb_client.client.write_api import SYNCHRONOUS
from influxdb_client.rest import ApiException


def influx(node, **options):
    return InfluxDBClient(f"http://127.0.0.1:{node.http_port}", token="trefoil:", org="any", **options)


def write(node, record, precision=WritePrecision.NS, **options):
    with influx(node, **options) as client:
        client.write_api(SYNCHRONOUS).write("any", record=record, write_precision=precision)


def refusal(node, record, **options):
    with pytest.raises(ApiException) as caught:
        write(node, record, **options)
    return caught.value.status, json.loads(caught.value.body)


def post(node, path, body, **headers):
    """The status and the body of the response."""
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    request = urllib.request.Request(f"http://127.0.0.1:{node.http_port}{path}", body, headers)
    try:
        with urllib.request.urlopen(request) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.status, error.read()
