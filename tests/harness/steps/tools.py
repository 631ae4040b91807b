"""Steps of `clients/test_tools.py` that other tests share."""

import re
from pathlib import Path

DOCS = Path(__file__).parents[3] / "docs"
EXAMPLES = Path(__file__).parents[2] / "clients/examples"


def snippet(name):
    """The code under a heading of clients.md, or a file of the examples that it links to."""
    page = (DOCS / "clients.md").read_text()
    if f"/clients/examples/{name})" in page:
        return (EXAMPLES / name).read_text()
    return re.search(r"```\w+\n(.*?)```", page.partition(f"\n## {name}\n")[2], re.DOTALL)[1]
