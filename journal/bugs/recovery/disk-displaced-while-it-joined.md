# A disk that was displaced while it joined was turned down for good

**How it showed.** Two of 1,000 new seeds of the storm of replaced disks failed on 9b22ba1. In 70320 a node stayed down after its disk was replaced. In 70924 the wait for equal digests never ended.

**A wrong guess.** 70924 looked like replicas that differ. They did not: all 18 replicas of its six partitions were ready, and each three had the same position, rows and digest. The check always asks
node 1, which was drained and so not missed, and was not running. A failed wait now names the nodes that are not.

**Cause.** Both seeds have the same one. The stuck node's folder held only its disk's id, and the catalog listed that id among the node's former disks. The disk had been admitted, had not heard so, and was then replaced by another empty disk's request:
in 70924 the operator swapped disks 40 ms after emptying one, and in 70320 the request of a disk that had been taken out came late. The catalog refuses a former disk's request, since it may be a late one itself.
The seed took that refusal for one of a machine at a new address, and told the node to ask again, which it did for ever.

**Options.** The catalog could admit a former disk as a new member. But then a late request of a real disk, taken out by mistake, would keep that disk from being taken back. Only the applicant knows that its request is not a late one.

**Fix.** An applicant that is told this draws another id and starts over. A retired disk that asks for a new name does the same.

**Tests.** `an_empty_disk_joins_although_it_was_displaced_before_it_heard_of_its_admission` has the order of 70320, and `test_a_disk_that_was_replaced_while_it_joined_comes_back_by_itself` that of 70924.
