# A cluster at its limit on definitions had backups that fitted no cluster like it

**Found by** an independent test of the operator's tools, on 0.3.0.

**How it showed.** Views filled the room for definitions, and then only readings were written. The backup verified, and its
restore on the same settings got `54000`.

**Cause.** An aggregate's record of its buckets counts as part of its definition, and grows unchecked. A restore was held to the limit.

**Fix.** A restore may fill twice the room, which the nodes allow for anyway: replaced definitions may take as much.

**Test.** `test_a_cluster_that_has_outgrown_the_limit_by_itself_has_backups_that_fit_its_like` in `tests/definitions/test_large_definitions.py`.
