# A forced recovery showed a part of a transaction, and said nothing

**Found by** independent tests of the operator's tools, and of a recorded history. The case of inserts had been listed as a limit.

**How it showed.** Three disks of four were copied before a statement, and one after. The restored cluster had 49 of an `INSERT`'s 64 rows. So it was with `ON CONFLICT DO UPDATE`, and with an `UPDATE` of an aggregate's final buckets. Naming all nodes of a partition tore any transaction.

**Cause.** The catalog counted only on commits that a coordinator had marked as rewriting rows. The mark came from the stamp of a read, which an upsert lacks. Aggregates were left out, as if all their buckets could be computed again.

**Fix.** [Every commit with several shares counts](../../whole-through-a-recovery.md), except a refresh. A partition that begins empty is no exception.

**Test.** `test_copies_from_around_any_transaction_refuse_just_the_tables_that_have_a_part_of_one`, and `a_lost_share_tears_a_commit_only_if_another_share_or_a_definition_may_survive`. The simulation and the fault test now allow a torn statement only in a table that was refused.
