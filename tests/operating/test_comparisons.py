"""`cargo xtask peers` gives a peer the same rows and questions, and judges the bars without favour."""

from dataclasses import replace

import pyarrow as pa
import pytest

from peers import tuned
from peers.answers import disagreement
from peers.duck import Duck
from peers.joined import SHAPES as JOINED_SHAPES
from peers.ours import Trefoil
from peers.race import Race
from peers.shapes import SHAPES
from peers.tape import Query, Rows, Tape

#: Long enough for a rollup to have whole minutes.
SMALL = {"seed": 3, "turbines": 8, "sites": 4, "shards": 2, "history": "4m"}


@pytest.mark.parametrize(("panels", "panel_rate"), [("fixed", 10), ("mixed", 40), ("joined", 30)])
def test_every_query_as_written_for_duckdb_gives_trefoils_answer(cluster, tmp_path, panels, panel_rate):
    ours = Trefoil(cluster)
    report = ours.bench(**SMALL, panels=panels, panel_rate=1, warmup="0s", duration="1s")
    tape = Tape.of(report)
    queries = tape.queries("panels", panel_rate, 1) + tape.queries("studies", 22)
    _, answers = ours.ask(queries, set(queries))
    assert ours.failed == {}

    duck = Duck(tmp_path)
    duck.load(tape)
    assert duck.ask("SELECT count(*) FROM by_series.readings")[0][0].as_py() == report["table_rows"]
    race = Race(duck, {query: [answer] for query, answer in answers.items()})
    on_rows, on_rollup = (race.best(queries, [it[0], it[-1]]) for it in (race.on_rows, race.on_rollups))
    assert list(race.findings.wrong.values()) == list(race.findings.failed.values()) == []
    assert len(on_rows) == len(queries) and len(on_rollup) > len(queries) / 5
    # Most must agree as they are timed, and on more than an empty answer.
    assert len(race.findings.inexact) < len(queries) / 10
    assert sum(answer.num_rows > 0 for answer in answers.values()) > len(queries) * 0.7
    shapes = {query.shape for query in queries}
    assert panels != "mixed" or shapes == set(SHAPES)
    assert panels != "joined" or shapes >= set(JOINED_SHAPES)

    query = max(queries, key=lambda query: answers[query].num_rows)
    race = Race(duck, {query: [answers[query][1:]]})
    race.best([query], race.on_rows[:1])
    race.best([query], [replace(race.on_rows[0], order="missing")])
    assert list(race.findings.wrong) == list(race.findings.failed) == [query]


def test_trefoil_is_charged_for_its_workers(cluster):
    ours, counted = Trefoil(cluster), "SELECT sum(cpu_seconds) FROM system.nodes"
    cluster.sql("SELECT max(md5(n::text)) FROM generate_series(1, 3000000) AS numbers(n)")
    least = cluster.value(counted)
    assert ours.cpu_seconds() >= least - 0.1


def test_rounding_excuses_only_the_order_of_a_rankings_ties():
    mean = {"function": ["avg"]}
    query = Query(0, "site", 0, 0, True, "", Rows({}, None, None), "ranking", [["turbine"], [mean], 3, True])

    def table(turbines, levels=(2.0, 1.0, 1.0)):
        return pa.table({"turbine": list(turbines), "m1": levels})

    assert not disagreement(query, table("abc"), table("adb", (2.0, 1.0 + 1e-15, 1.0)))
    for wrong in [table("bac"), table("dbc"), table("abc", (2.0, 1.0, 0.9))]:
        assert disagreement(query, table("abc"), wrong)


@pytest.mark.parametrize(
    ("first_sight", "failed_by", "expected"),
    [
        ([1, 4], None, "0.20 against 0.5 HOLDS; worst 0.40 (b) HOLDS"),
        ([1, 16], None, "0.40 against 0.5 HOLDS; worst 1.60 (b) MISSED"),
        ([4, 9], None, "0.60 against 0.5 MISSED; worst 0.90 (b) HOLDS"),
        ([1, 4], "DuckDB", "0.20 against 0.5 UNPROVEN; worst 0.40 (b) UNPROVEN"),
        ([1, 4], "Trefoil", "inf against 0.5 MISSED; worst inf (a) MISSED"),
    ],
)
def test_a_bar_holds_only_if_everybody_ran_every_query(first_sight, failed_by, expected):
    figures = {
        "panels": {"a": 1, "b": 1},
        "studies": {},
        "cpu_ms": {"first_sight": dict(zip("ab", first_sight)), "peer": {"a": 10, "b": 10}},
        "inexact": {},
        "failed": [{"by": failed_by, "kind": "a", "error": "no"}] if failed_by else [],
    }
    assert f"   first sight: {expected}" in tuned.bars(figures)
