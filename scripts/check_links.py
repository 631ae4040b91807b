"""Checks that the links in the given Markdown files lead to files and headings that exist."""

import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token
from mdit_py_plugins.anchors import anchors_plugin

PARSER = MarkdownIt().enable("table").use(anchors_plugin, max_level=6)


@cache
def tokens(page: Path) -> list[Token]:
    return PARSER.parse(page.read_text(encoding="utf-8"))


def links(page: Path) -> Iterator[str]:
    for block in tokens(page):
        for token in block.children or []:
            if link := token.attrGet("href") or token.attrGet("src"):
                yield str(link)


def is_broken(page: Path, link: str) -> bool:
    """Other sites are not asked."""
    url = urlsplit(link)
    if url.scheme:
        return False
    target = page.parent / unquote(url.path) if url.path else page
    if not target.exists():
        return True
    if url.fragment and target.suffix == ".md":
        return all(token.attrGet("id") != unquote(url.fragment) for token in tokens(target.resolve()))
    return False


def main() -> None:
    pages = map(Path, sys.argv[1:])
    broken = [f"{page}: broken link to {link}" for page in pages for link in links(page) if is_broken(page, link)]
    if broken:
        sys.exit("\n".join(broken))


if __name__ == "__main__":
    main()
