# A partition cannot be taken past an entry that no replica can apply

**How it showed.** The writes that [were larger than they were sent](../memory/writes-larger-than-they-were-sent.md) were such entries. No client is known to be able to log one now, so the simulation makes them below SQL:
rows of the wrong type, and a panic in applying.

**What holds.** Only that partition's replicas fail. The nodes start again and serve their other tables and the table's other shards. `status` names the partition and says what can be done, and the table can be dropped.

**What the test found.** The log of such a partition went on acknowledging writes that no replica would apply, and that the advice of `status` would lose. A leader whose store has failed now refuses them, unless a peer's is in service.

**What is open.** Nothing gets the partition past the entry. To skip it by itself would drop an acknowledged write because of an error that a restart or a mended release may cure, and replicas that failed for different reasons would then differ.
It needs an operator's command that is itself replicated, which was not built. The entry stays in the log, so a release that can apply it carries on from there.
`recover` is no way out either: it keeps each partition's longest log, and so the entry, and to have it drop saved writes from a log that is whole would be that same command.

**The tests.** `an_entry_that_no_replica_can_apply_fails_only_its_partition`, and `a_partition_gets_past_an_entry_that_no_replica_can_apply`, which is expected to fail.

**Review.** An independent review tried a restart on mended code, which applies the entry on all three replicas and takes writes again (`a_restart_on_mended_code_applies_the_entry_that_had_failed`).
It also tried rows that have their checksum and do not decode. Those counted as damage, so the replicas tried repairs for ever and never said `failed`, which is what makes a leader refuse writes. They now fail like the others
(`rows_that_do_not_decode_fail_their_partition_like_any_other_such_entry`). Rows with a wrong checksum still count as damage, since a peer may have them whole.

A later review read that change. Decoding depends on nothing but bytes that have passed their checksum, so neither damage nor an error that passes can be taken for it.
