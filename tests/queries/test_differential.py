"""Random queries have one answer, and the right one. `differential/` has the workings."""

import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from differential import aggregates, beside, buckets, definitions, gaps, joined, panels, policies, rules, studies, trial
from differential.table import LAYOUTS
from harness import eventually, listing, wait_until

SECONDS_BEHIND = 3


@pytest.mark.parametrize("seed", range(1, 13))
def test_every_layout_and_every_mix_of_them_gives_the_oracles_answer(unstarted, seed):
    cluster = trial.start(unstarted())
    outcome = trial.Trial([node.url for node in cluster.nodes], seed).run()
    print(outcome)
    assert not outcome.findings, "\n\n".join(outcome.findings)

    # A test of empty answers, or one without an oracle, would pass too.
    counts = outcome.counts
    assert counts["queries"] == trial.QUERIES_IN_A_TRIAL
    assert counts["queries that return rows"] > 0.75 * counts["queries"]
    assert counts["queries checked by no oracle"] < 0.15 * counts["queries"]


@pytest.mark.parametrize("seed", range(1, 6))
def test_refreshed_panels_give_the_oracles_answer_from_summaries_and_caches(unstarted, seed):
    cluster = trial.start(unstarted())
    outcome = panels.PanelTrial([node.url for node in cluster.nodes], seed).run()
    print(outcome)
    assert not outcome.findings, "\n\n".join(outcome.findings)

    counts = outcome.counts
    assert counts["panels"] + counts["panels whose sum overflows"] == panels.QUERIES_IN_A_TRIAL
    assert counts["panels whose sum overflows"] <= panels.REFRESHES
    # Seed 1 draws a panel whose sum overflows. That has had rows too.
    overflows = counts["panels whose sum overflows"] if seed == 1 else 0
    assert counts["queries that return rows"] + overflows > 0.75 * (counts["panels"] + overflows)
    assert counts["panels with a cached plan"] > 0.75 * counts["panels"]
    assert counts["panels that read fewer blocks by shortcuts"] > 0.15 * counts["panels"]


def test_refreshed_panels_with_any_keys_measures_and_conditions_give_the_oracles_answer(unstarted):
    cluster, outcome = trial.start(unstarted()), trial.Outcome()
    for seed in range(1, 4):
        outcome.add(panels.GeneralPanelTrial([node.url for node in cluster.nodes], seed).run())
    print(outcome)
    assert not outcome.findings, "\n\n".join(outcome.findings)

    counts = outcome.counts
    assert counts["queries that return rows"] > 0.6 * counts["panels"]
    assert counts["panels that read fewer blocks by shortcuts"] > 0.15 * counts["panels"]


def test_joins_and_windows_that_the_replicas_run_give_the_oracles_answer(unstarted):
    cluster, outcome = trial.start(unstarted()), trial.Outcome()
    for seed in range(1, 3):
        outcome.add(studies.StudyTrial([node.url for node in cluster.nodes], seed).run())
    print(outcome)
    assert not outcome.findings, "\n\n".join(outcome.findings)
    assert outcome.counts["studies that the replicas run"] > 0.15 * outcome.counts["queries"]


def test_refreshed_aggregates_of_aggregates_give_the_oracles_answer(unstarted):
    cluster, outcome = trial.start(unstarted()), trial.Outcome()
    for seed in range(1, 4):
        outcome.add(panels.NestedPanelTrial([node.url for node in cluster.nodes], seed).run())
    print(outcome)
    assert not outcome.findings, "\n\n".join(outcome.findings)
    assert outcome.counts["queries that return rows"] > 0.6 * outcome.counts["panels"]


def test_refreshed_steps_newest_rows_and_rankings_are_those_of_a_plain_scan(unstarted):
    cluster, outcome = trial.start(unstarted()), trial.Outcome()
    for seed in range(1, 3):
        outcome.add(panels.OrderedPanelTrial([node.url for node in cluster.nodes], seed).run())
    print(outcome)
    assert not outcome.findings, "\n\n".join(outcome.findings)
    assert outcome.counts["queries that return rows"] > 0.5 * outcome.counts["panels"]


@pytest.mark.parametrize("seed", range(1, 3))
def test_joins_subqueries_groups_and_windows_give_postgresqls_answer(unstarted, seed):
    cluster = trial.start(unstarted())
    outcome = beside.StructureTrial([node.url for node in cluster.nodes], seed).run()
    print(outcome)
    assert not outcome.findings, "\n\n".join(outcome.findings)

    # Refusing everything would pass too.
    counts = outcome.counts
    assert counts["queries beside PostgreSQL: equal"] > 0.95 * beside.StructureTrial.QUERIES
    assert counts["queries that return rows"] > 0.75 * beside.StructureTrial.QUERIES


@pytest.mark.parametrize(
    "kind, least",
    [
        (policies.PolicyTrial, {"queries beside PostgreSQL: equal": 280, "rows that policies hide": 5}),
        (
            joined.JoinedTrial,
            {
                "answers beside PostgreSQL: equal": 290,
                "answers that have rows": 240,
                "joined queries begun below a join": 25,
                "joined queries with constants of lanes": 8,
                "joined queries with spans": 8,
                "joined queries outside spans": 1,
                "joined queries that first ask for their machines": 8,
            },
        ),
        (gaps.GapTrial, {"queries beside PostgreSQL: equal": 150, "queries that return rows": 90}),
        (gaps.NestedGapTrial, {"queries beside PostgreSQL: equal": 150, "queries that return rows": 90}),
        (buckets.BucketTrial, {"queries beside PostgreSQL: equal": 250, "queries that return rows": 200}),
        (buckets.EpochTrial, {"queries beside PostgreSQL: equal": 150, "queries that return rows": 150}),
        (definitions.DefinitionTrial, {"changes beside PostgreSQL": 120, "rows compared after changes": 500}),
    ],
)
def test_policies_filled_gaps_and_changed_definitions_give_postgresqls_rows(unstarted, kind, least):
    cluster = trial.start(unstarted())
    outcome = kind([node.url for node in cluster.nodes], seed=1).run()
    assert not outcome.findings, "\n\n".join(outcome.findings)
    assert all(outcome.counts[what] >= number for what, number in least.items()), str(outcome)


def test_continuous_aggregates_give_the_oracles_answer_whichever_buckets_are_stored(unstarted):
    cluster = trial.start(unstarted())
    outcome = aggregates.AggregateTrial([node.url for node in cluster.nodes], seed=1).run()
    print(outcome)
    assert not outcome.findings, "\n\n".join(outcome.findings)
    assert outcome.counts["queries that return rows"] > 0.6 * aggregates.AggregateTrial.QUERIES
    assert outcome.counts["aggregates read with stored buckets"] > 0.3 * aggregates.AggregateTrial.QUERIES


def test_shapes_that_mislead_an_optimiser_give_postgresqls_answer_and_delete_its_rows(unstarted):
    cluster = trial.start(unstarted())
    outcome = rules.RuleTrial([node.url for node in cluster.nodes], seed=1).run()
    print(outcome)
    assert not outcome.findings, "\n\n".join(outcome.findings)

    counts = outcome.counts
    assert counts["queries beside PostgreSQL: equal"] > 0.8 * rules.RuleTrial.QUERIES
    assert counts["DELETEs beside PostgreSQL: equal"] > 0.03 * rules.RuleTrial.QUERIES


def test_a_snapshot_has_one_answer_while_one_replica_is_seconds_behind_and_another_merges(unstarted):
    first, *others = trial.NODES
    cluster = trial.start(unstarted(), [first | {"buffer": "1KiB"}, *others])
    merging, _, held = cluster.nodes
    run = trial.Trial([node.url for node in cluster.nodes], seed=1, sizes=[8000])
    random, problems = Random(1), []

    def draw():
        stamp = random.choice([run.stamps[0], run.stamps[-1]])
        return *run.draw_query(random, stamp, "UTC"), stamp

    def ask(query, expected, stamp, ways):
        ways = [{"layout": None, "routing": None, "snapshot": stamp} | way for way in ways]
        if problem := run.check(query, expected, stamp, ways):
            problems.append(f"{problem}\n{query.sql}")

    def segments():
        return set(listing((merging.data / "replicas"), "*/*.segment"))

    def write_until_merged(until, seen):
        """How many flushes it takes to bring on a merge is the policy's business."""
        run.history.advance(run.writers[:2], until, checkpoints=0)
        wait_until(
            lambda: seen.copy() - segments() or run.history.correct(run.writers[:2]), "a merge ends"
        )

    with run.begun(), ThreadPoolExecutor() as threads:
        run.history.advance(run.writers, until=0.2)
        run.take_snapshot()
        for until in (0.4, 0.8):
            with held.paused():
                eventually(lambda: merging.sql(f"SELECT count(*) FROM {run.table.name}"))
                run.history.advance(run.writers[:2], until, checkpoints=0)
                stamp, behind_since = run.take_snapshot(), time.monotonic()

                # The held node is asked now, and wakes to answer at a snapshot that it has not reached.
                whole = run.whole_table(stamp)
                own = {
                    replica.layout for replica in cluster.replicas(run.table.name) if replica.node == 3
                }
                on_waking = threads.submit(
                    ask, *whole, stamp, [{"node": 2, "layout": name} for name in sorted(own)]
                )

                # More writes keep the first node, whose buffers are tiny, flushing and merging.
                seen, asked = segments(), []
                writing = threads.submit(write_until_merged, until + 0.2, seen)
                while not writing.done() or time.monotonic() < behind_since + SECONDS_BEHIND:
                    asked.append(draw())
                    ask(*asked[-1], [{"node": 0}, {"node": 1, "routing": "round_robin"}])
                    seen |= segments()
                writing.result()
                assert seen - segments(), "no segment was merged away while the queries ran"

            on_waking.result()
            for query in asked[:30]:
                ask(*query, [{"node": node, "layout": name} for node, name in enumerate(LAYOUTS)])
    assert not problems, "\n\n".join(problems)
