# A second recovery overtook the first on one node

**How it showed.** In one of two thousand new seeds of the simulation of recoveries, two partitions never had a majority again, and a node that had taken part retired its disk.

**Cause.** `recover --lost` was given again just after a plan had been made, while one node had yet to get it. That node was surveyed for the second plan, and then adopted the first. So it
had missed the second, which counted on its replicas.

**Fix.** A survey reports for which disks the plan of the node's epoch was made. No plan is made while one of those has yet to adopt it. That node fetches the first plan, and the second follows.

**Tests.** `no_plan_counts_on_a_disk_that_may_yet_adopt_an_earlier_one`.

**Cost.** The repeated command may fail, and be given once more.

**Review.** An independent review read the fix, and found nothing wrong.
