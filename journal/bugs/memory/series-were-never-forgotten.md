# An empty table refused new keys for good

**Found by** an independent test of ordinary tables.

**How it showed.** 100,000 new keys were loaded and truncated, again and again. On a node of 512 MiB the seventh load got `53200`, and still did after a restart.

**Cause.** A replica's dictionary only grew, and a table without a time never gets a new partition.

**Fix.** Once a replica has a quarter fewer stored rows than series, merging makes a new dictionary, and writes the segments again by way of salvage. Applying waits for that, so a large replica does it only if its dictionary takes a twelfth of the node's memory. No format changes, and each replica decides alone, which two things had to allow for:

- Salvage took a series to have one id in all replicas. It now matches them by their tags.
- The directory of tags takes a leader's word that a write brings no new value. If a follower had dropped that value from its listing, queries would pass the partition over. So the new dictionary keeps every value that is listed, and a tag that had too many to list keeps just too many.

An entry in the log would have kept the ids equal, but would have paused all three replicas at one moment, and helped nobody before `FINISH UPGRADE`.

**Test.** `test_a_table_that_was_emptied_takes_new_keys_again`, and `crates/store/tests/replica/forgetting.rs`.
