"""Splits a psql script into statements."""

import hashlib
import re
from dataclasses import dataclass

_TOKEN = re.compile(
    r"""(?P<comment>--[^\n]*|/\*.*?\*/)
      | (?P<command>\\[^\n]*)
      | (?P<quoted>\b[eE]'(?:[^'\\]|\\.|'')*'|'(?:[^']|'')*'|"[^"]*"|\$(?P<tag>[A-Za-z_]*)\$.*?\$(?P=tag)\$)
      | \w+ | .""",
    re.S | re.X,
)


@dataclass
class Statement:
    line: int
    sql: str
    #: Its words outside quotes, in lower case, each with the depth of the brackets around it.
    words: list
    #: What a `COPY ... FROM STDIN` reads.
    data: str = None

    @property
    def id(self):
        """A name for it that outlasts changes elsewhere in its file."""
        return hashlib.sha256(" ".join(self.sql.split()).encode()).hexdigest()[:10]

    @property
    def vocabulary(self):
        return {word for word, _ in self.words}

    @property
    def is_query(self):
        writes = self.vocabulary & {"insert", "update", "delete", "merge", "into"}
        return self.words[0][0] in ("select", "with", "values", "table") and not writes

    @property
    def is_ordered(self):
        return ("order", self.words[0][1]) in self.words or ("order", 0) in self.words


def statements(text, folder):
    """Those of a script. `folder` is the one that holds `sql` and `data`."""
    at, parts, words, depth, line, data_file = 0, [], [], 0, 0, None
    while token := _TOKEN.match(text, at):
        at = token.end()
        if token["command"]:
            if found := re.match(r"\\set filename :abs_srcdir '/(.*)'", token[0]):
                data_file = folder / found[1]
            elif token[0].startswith("\\g"):
                parts, words, depth = [], [], 0
        elif token["comment"]:
            parts.append(" ")
        elif token[0] != ";" or depth > 0:
            parts.append(token[0])
            depth += {"(": 1, ")": -1}.get(token[0], 0)
            if not token["quoted"] and token[0].isidentifier():
                line = line if words else text.count("\n", 0, at) + 1
                words.append((token[0].lower(), depth))
        elif words:
            statement = Statement(line, "".join(parts).strip(), words)
            if words[0][0] == "copy" and "stdin" in statement.vocabulary:
                start, at = text.index("\n", at) + 1, text.index("\\.\n", at)
                statement.data = text[start:at]
            elif words[0][0] == "copy" and "from :'filename'" in statement.sql.lower():
                statement.sql = statement.sql.replace(":'filename'", "STDIN")
                statement.data = data_file.read_text()
            yield statement
            parts, words, depth = [], [], 0
