# Steady batches, or small corrections, over many shards filled a node

An independent test of overload found both.

**How it showed.** With 320 shards, a node of 512 MiB reached 850 after 1,885 batches whose rows each had their own time, or after 270 corrections of the same 8,000 rows.

**The cause.** Two histories were bounded by their length alone. Each node kept the catalog's last 4,096 changes, and a commit has up to 64 ranges of time for each partition. Each awake replica kept 8,192 touches, and that of a corrected row has its old and new values.

**The fix.** The changes may take a sixty-fourth of the budget, and a node that lacks more gets the whole catalog. Replicas have equal parts of [one account](../../accounts-of-memory.md) for their touches.

**The tests.** `large_changes_are_remembered_by_their_bytes` and `replicas_remember_equal_parts_of_one_account_and_say_what_they_have_forgotten`.
