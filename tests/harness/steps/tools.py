"""Steps of `clients/test_tools.py` that other tests share."""

import re
from pathlib import Path

DOCS = Path(__file__).parents[3] / "docs"


def snippet(heading):
    section = (DOCS / "clients.md").read_text().partition(f"\n## {heading}\n")[2]
    return re.search(r"```\w+\n(.*?)```", section, re.DOTALL)[1]
