"""The long run: many trials at once, with new seeds unless one is given."""

import argparse
import math
import multiprocessing
import os
import secrets
import sys
import time
from concurrent.futures import ProcessPoolExecutor, as_completed

from . import aggregates, beside, definitions, expressions, gaps, joined, panels, policies, rules, studies, trial

#: A dropped table's partitions stay until the horizon passes, so a cluster is not used for ever.
TRIALS_IN_A_CLUSTER = 4


def main():
    parser = argparse.ArgumentParser("cargo xtask differential", description=__doc__)
    parser.add_argument(
        "--queries", type=int, default=trial.QUERIES_IN_A_TRIAL, help="how many [one trial's]"
    )
    parser.add_argument(
        "--seed", type=int, default=secrets.randbelow(10**9), help="the first trial's [a new one]"
    )
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 2), help="clusters at once")
    parser.add_argument("--only-panels", action="store_true", help="only dashboards over dense series")
    parser.add_argument("--only-structures", action="store_true", help="only those beside PostgreSQL")
    parser.add_argument("--only-rules", action="store_true", help="only shapes that mislead an optimiser")
    parser.add_argument("--only-expressions", action="store_true", help="only scalar expressions")
    parser.add_argument("--only-deletes", action="store_true", help="only DELETEs by such shapes")
    parser.add_argument("--only-studies", action="store_true", help="only joins and windows by tags")
    parser.add_argument("--only-joined", action="store_true", help="only readings joined to small tables")
    parser.add_argument("--only-aggregates", action="store_true", help="only continuous aggregates")
    parser.add_argument("--only-definitions", action="store_true", help="only changes to ordinary tables")
    options = parser.parse_args()

    sizes = {
        panels.PanelTrial: panels.QUERIES_IN_A_TRIAL,
        panels.GeneralPanelTrial: panels.QUERIES_IN_A_TRIAL,
        panels.NestedPanelTrial: panels.QUERIES_IN_A_TRIAL,
        panels.OrderedPanelTrial: panels.QUERIES_IN_A_TRIAL,
        aggregates.AggregateTrial: aggregates.AggregateTrial.QUERIES,
        trial.Trial: trial.QUERIES_IN_A_TRIAL,
        beside.StructureTrial: beside.StructureTrial.QUERIES,
        studies.StudyTrial: studies.StudyTrial.QUERIES,
        joined.JoinedTrial: joined.JoinedTrial.QUERIES,
        policies.PolicyTrial: 2 * policies.PolicyTrial.QUERIES,
        gaps.GapTrial: gaps.GapTrial.QUERIES,
        definitions.DefinitionTrial: definitions.DefinitionTrial.QUERIES,
        rules.RuleTrial: rules.RuleTrial.QUERIES,
        expressions.ExpressionTrial: expressions.ExpressionTrial.QUERIES,
    }
    only = [panels.PanelTrial, *panels.PanelTrial.__subclasses__()] * options.only_panels
    only += [beside.StructureTrial] * options.only_structures
    only += [rules.RuleTrial] * options.only_rules
    only += [expressions.ExpressionTrial] * options.only_expressions
    only += [rules.DeleteTrial] * options.only_deletes
    only += [studies.StudyTrial] * options.only_studies
    only += [joined.JoinedTrial] * options.only_joined
    only += [aggregates.AggregateTrial] * options.only_aggregates
    only += [definitions.DefinitionTrial] * options.only_definitions
    kinds = only or list(sizes)
    sizes[rules.DeleteTrial] = rules.DeleteTrial.QUERIES
    each = sum(sizes[kind] for kind in kinds)
    seeds = range(options.seed, options.seed + math.ceil(options.queries / each))
    print(f"seeds {seeds[0]} to {seeds[-1]}; `--seed N` replays one", flush=True)
    share = min(TRIALS_IN_A_CLUSTER, math.ceil(len(seeds) / options.jobs))
    total, began = trial.Outcome(), time.monotonic()
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        runs = [
            pool.submit(trial.run_trials, seeds[at : at + share], kinds)
            for at in range(0, len(seeds), share)
        ]
        for outcome in (run.result() for run in as_completed(runs)):
            total.add(outcome)
            print(*(f"\n{finding}\n" for finding in outcome.findings), sep="", end="")
            print(f"{total.counts['queries']:,} queries, {len(total.findings)} findings", flush=True)
    print(f"{total}\n{len(total.findings)} findings in {time.monotonic() - began:.0f} s")
    return 1 if total.findings else 0


if __name__ == "__main__":
    sys.exit(main())
