"""Runs the sqllogictest files in `sql/`, each query on every layout, alone and in stages.

Of that format it knows `statement ok`, `statement error REGEX`, `query TYPES [rowsort]` and
`query error REGEX`. Values are compared as the text that psql would show.
"""

import re
from pathlib import Path

import psycopg
import pytest

FILES = sorted((Path(__file__).parents[1] / "sql").glob("*.slt"))


def records(file):
    """The line number, the words of the header, the SQL and the expected lines of each."""
    text = file.read_text()
    for match in re.finditer(r"(?m)^[^#\n].*(\n.+)*", text):
        header, _, rest = match[0].partition("\n")
        sql, _, expected = rest.partition("\n----")
        yield (
            text.count("\n", 0, match.start()) + 1,
            header.split(maxsplit=2),
            sql,
            expected.splitlines()[1:],
        )


def shown(result):
    def cell(row, column):
        value = result.get_value(row, column)
        return "NULL" if value is None else value.decode() or "(empty)"

    return [
        " ".join(cell(row, column) for column in range(result.nfields)) for row in range(result.ntuples)
    ]


def mismatch(connection, header, sql, expected):
    kind, types, option = [*header, ""][:3]
    assert kind in ("statement", "query"), header
    try:
        result = connection.execute(sql).pgresult
    except psycopg.Error as error:
        return None if types == "error" and re.search(option, str(error)) else f"failed: {error}"
    if kind == "statement" or types == "error":
        return None if types == "ok" else "did not fail"
    lines = sorted(shown(result)) if option == "rowsort" else shown(result)
    is_right = result.nfields == len(types) and [l.split() for l in lines] == [
        l.split() for l in expected
    ]
    return None if is_right else "gave\n" + "\n".join(lines)


@pytest.mark.parametrize("file", FILES, ids=lambda file: file.stem)
def test_the_dialect_is_as_its_examples_say(cluster, file):
    problems = {}
    with cluster.connect(prepare_threshold=None) as connection:
        layouts = ["auto"]
        for line, header, sql, expected in records(file):
            ways = [(layout, staged) for layout in layouts for staged in ("off", "on")]
            for layout, staged in ways if header[0] == "query" else [("auto", "auto")]:
                connection.execute(f"SET trefoil.layout = '{layout}'; SET trefoil.distribute = {staged}")
                if problem := mismatch(connection, header, sql, expected):
                    problems.setdefault(
                        line, f"{file.name}:{line}, on {layout} with stages {staged}, {problem}"
                    )
            # Rows are in a layout's order only once they have been flushed.
            if sql.startswith("INSERT"):
                connection.execute("CHECKPOINT")
                layouts = sorted(
                    {replica.layout for replica in cluster.sql("SELECT * FROM system.replicas")}
                )
    assert not problems, "\n\n".join(problems.values())
