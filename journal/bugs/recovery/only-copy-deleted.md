# A node deleted what may have been the only copy

**How it showed.** A disk that was named as lost, or came late for a restore, was deleted seconds after its node had joined again.
That made several other mistakes final.

**Cause.** A former disk was deleted once no partition named its member. A forced recovery brings that about without copying
anything. Entering an epoch also deleted every replica that the plan had no use for.

**Fix.** `former.rs` deletes a folder only in the same cluster, with no forced recovery since the disk's own catalog, and with a
catalog that is not behind it. Any other is kept, and named in `status`. A node that hears that it was written off removes no
replica. A plan lists the replicas that may have entries which it leaves out, and those are set aside with a copy of the log.

**Tests.** `test_a_disk_that_was_named_as_lost_is_kept_and_its_rows_can_be_read`, which follows the guide to read the rows, and
`an_earlier_disk_is_deleted_only_where_the_cluster_has_gone_on_from_it_without_a_loss`.

**Cost.** A kept folder takes room until an operator deletes it. Setting replicas aside needs room for a copy of the log.

**Review.** An independent review read every path that deletes a replica or a former disk, and ran the two that could still take an only copy. One was [a founder's early disk](emptied-founder-founded-a-rival.md) that had saved rows alone.
The other was [the holder of lost writes](proof-of-a-loss-was-outvoted.md), once it had been replaced. Both are now kept.

**Review.** Another independent review followed the guide's steps for a kept disk, and got its rows back. It also ran recoveries after a fork, and found that they [gave up a side, or deleted its only copy](recovery-chose-a-side-of-a-fork.md).
