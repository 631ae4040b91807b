# One node with slow links held up a partition's writes and queries

**Found by** an independent test of writes, a few commits after [the check for overtaken writes](../../overtaken-writes.md) had brought it. No release has it.

**How it showed.** A node that led nothing had a delay of 120 ms each way. Other nodes' writes then took over 200 ms instead of 7, and fresh queries up to 112 instead of 4. At 300 ms all of the slow node's own writes failed. No two writers shared a key.

**Cause.** The leader asked after an overtaken write's client from within the partition's queue, and gave up after 200 ms, three times for each write. And over 32 values of a tag counted as all values, so every real batch overtook every other.

**Fix.** An overtaken write leaves the queue while its node is asked. The answer may take 1 s, and a write is sent again at most once for lack of it. A node whose round trips take 500 ms is not asked. An extent has the hashes of up to 512 values of each tag.

**Tests.** `test_other_writes_go_on_while_a_leader_asks_a_slow_node_after_its_clients` and `batches_meet_if_they_share_a_value_of_each_tag_or_differ_in_their_tags`.
