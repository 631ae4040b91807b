"""The differential test: random tables, writes and queries, each query answered many ways.

A *trial* follows from one seed. It makes a table (`table`), writes to it (`history`), and between
the writes asks queries (`queries`) at the latest snapshot and at older ones. Each query is answered
by each layout and by mixes of them, through different nodes, alone and in stages (`trial`). The
answers must be the same bits, and must agree with DuckDB's (`oracle`). Wherever DuckDB would round
on the way, it only gathers the values, and Python's integers do the arithmetic (`exact`).

A second kind of trial refreshes the same few queries over dense series (`panels`), which is what
reaches summaries, cached aggregates and cached plans.

No query is meant to fail, so an error on either side is a finding like any other.
"""

import os

# DuckDB brings numpy, whose idle threads would spin on every core.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
