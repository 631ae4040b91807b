"""Sends the fuzzer's statements to a cluster."""

import collections
import tempfile

from harness import Cluster, ports

from .fuzzer import Fuzzer
from .siege import OPTIONS, WAYS, Harm, Siege


def attack(siege, seed):
    """Sends the statement of one seed, and returns its outcome."""
    fuzzer = Fuzzer(seed)
    sql, way = fuzzer.statement(), fuzzer.random.choice(WAYS + ["repeated"] * 4)
    try:
        return siege.attack(sql, way)
    except Harm as harm:
        raise Harm(f"seed {seed}, by {way}: {harm}\n{sql[:1000]}") from None


def run(seeds, patience):
    """Returns the outcomes, the harm if there was any, and the most memory and work that were seen."""
    outcomes, harm = collections.Counter(), None
    with ports.claim() as base_port, tempfile.TemporaryDirectory() as dir:
        cluster = Cluster(dir, base_port, 3, **OPTIONS)
        try:
            siege = Siege(cluster.start(), patience)
            try:
                for seed in seeds:
                    outcomes[attack(siege, seed)] += 1
            except Harm as error:
                harm = str(error)
        finally:
            cluster.close()
    return outcomes, harm, siege.most_growth, siege.most_seconds_after
