"""The long run of the fuzzer of SQL, or of that of writes, with new seeds unless one is given."""

import argparse
import collections
import itertools
import multiprocessing
import os
import secrets
import sys
import time
from concurrent.futures import ProcessPoolExecutor, as_completed

from . import writes
from .siege import MIB
from .trial import run

STATEMENTS_IN_A_CLUSTER = 100
MOST_HARMS = 20


def fuzz_writes(first, seconds):
    total, began = collections.Counter(), time.monotonic()
    for seed in itertools.count(first):
        outcome, harm = writes.run(seed)
        total[outcome] += 1
        took = time.monotonic() - began
        print(f"\n{harm}\n\n" * bool(harm) + f"seeds {first} to {seed} in {took:.0f} s: {dict(total)}", flush=True)
        if took >= seconds or total["harm"] >= MOST_HARMS:
            return 1 if total["harm"] else 0


def main():
    parser = argparse.ArgumentParser("cargo xtask hostile", description=__doc__)
    parser.add_argument("--statements", type=int, default=2000, help="how many [2000]")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="the first one's")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4), help="clusters at once")
    parser.add_argument("--patience", type=float, default=1.5, help="seconds before each is stopped [1.5]")
    parser.add_argument("--writes", type=float, metavar="SECONDS", help="send writes instead; 0 replays one seed")
    options = parser.parse_args()
    if options.writes is not None:
        return fuzz_writes(options.seed, options.writes)

    seeds = range(options.seed, options.seed + options.statements)
    print(f"seeds {seeds[0]} to {seeds[-1]}; `--seed N --statements 1` replays one", flush=True)
    total, harms, growth, after = collections.Counter(), 0, 0, 0
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        shares = (seeds[at : at + STATEMENTS_IN_A_CLUSTER] for at in range(0, len(seeds), STATEMENTS_IN_A_CLUSTER))
        for done in as_completed([pool.submit(run, share, options.patience) for share in shares]):
            outcomes, harm, most_growth, most_after = done.result()
            total, harms = total + outcomes, harms + bool(harm)
            growth, after = max(growth, most_growth), max(after, most_after)
            print(f"\n{harm}\n\n" * bool(harm) + f"{total.total():,} statements, {harms} did harm", flush=True)
    print(f"outcomes: {dict(total.most_common())}")
    print(f"a node grew by at most {growth // MIB} MiB; a cluster used at most {after:.1f} CPU-seconds after a stop")
    return 1 if harms else 0


if __name__ == "__main__":
    sys.exit(main())
