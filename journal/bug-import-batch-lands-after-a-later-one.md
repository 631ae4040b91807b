# A batch that an import gave up on can replace a later one

This bug is still open. An independent review found it.

**How it shows.** An import of two files with the same key loses its connection as the first ends. It sends that batch again, then the second file, and says "ok".
The first attempt, which was held up on its way, then lands, and the key has the first file's values. An attempt that ended in `40003` may land as late.

**The cause.** Sending a batch again is harmless only if no later batch has one of its keys. Nothing calls off a write whose outcome is unknown.

**Why it is not fixed.** No fix was built, and these were considered. Ending the old session misses a write that has left its node, and a node that cannot be reached.
The command cannot tell whether two batches have a key in common, since the server reads CSV's fields. Stopping at every doubt would end imports at each election, and
running them again has the same race. A sound fix needs each partition to refuse a client's write once it has taken a later one, which is a new entry in its log and state.

**Test.** `test_a_batch_that_an_import_gave_up_on_does_not_replace_a_later_one` in `tests/test_known_issues_backups.py` is expected to fail.
