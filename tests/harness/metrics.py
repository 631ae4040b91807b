"""Reading a node's metrics, and Prometheus's own tools."""

import base64
import re
import ssl
import subprocess
import urllib.request

from . import system
from .waiting import PATIENCE


def fetch(node, path, user="trefoil", password=None):
    """The response to a GET of one of the node's pages."""
    scheme, tls = ("https", ssl.create_default_context(cafile=node.authorities)) if node.authorities else ("http", None)
    request = urllib.request.Request(f"{scheme}://127.0.0.1:{node.http_port}{path}")
    if password:
        request.add_header("Authorization", "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode())
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    return opener.open(request, timeout=PATIENCE)


def scrape(node):
    return fetch(node, "/metrics").read().decode()


def total(nodes, name, **labels):
    """The sum over these nodes of the series that have this name, after `trefoil_`, and these labels."""
    series = [found for node in nodes for found in re.findall(rf"^trefoil_{name}(\{{.*\}})? (\S+)$", scrape(node), re.M)]
    assert series, f"there is no metric {name}"
    return sum(float(value) for own, value in series if all(f'{k.rstrip("_")}="{v}"' in own for k, v in labels.items()))


def promtool(*arguments, input=None):
    done = subprocess.run([system.find("usr/bin/promtool"), *arguments], input=input, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
