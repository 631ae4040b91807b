# `greatest` of a null reading, with a joined constant, was left out of its aggregate

**Found by** an independent test of the ways from a written row to a panel's answer.

**How it showed.** `avg(greatest(value, 0) / rated)` gave a capacity factor of 0.5 for 0.375, where a quarter of the readings were null. `greatest(NULL, 0)` is 0, but those rows were not counted. With the constant from a tag, a continuous aggregate stored that figure.

**Cause.** Kernels mask null readings out, which is right only for a formula that gives null for null. Each of the three kinds of input decided by itself whether it could take a strip with nulls, and the newest, with constants, did not ask.

**Fix.** `Input::suits` decides for all of them, before any kernel sees the strip. `Chain::gives_null_for_null` names each step, with no arm for the rest. Taking `greatest` and `least` out of such chains would have deleted more, but the clipped capacity factor would then leave the kernels for all strips, and not only for those with a null.

**Stored figures.** As format 20 begins, every node is known to compute rightly. The catalog then reopens the live buckets of each aggregate whose text calls one of the functions that could be wrong, and warns of final and kept ones, and of plain materialized views. It goes by the text, since it has no binder, and so doubts too much and never too little.

**Tests.** `tests/queries/test_runs_of_nulls.py` and `tests/upgrades/test_doubted_figures.py`.
