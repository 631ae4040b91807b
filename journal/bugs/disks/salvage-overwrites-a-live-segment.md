# Salvaging overwrote the last good copy of some rows

**How it showed.** A node was killed between installing a copy and removing `from-node-N`. All three replicas were then damaged, with each
row sound in one. That node salvaged first, and the rows that only it could read were lost.

**The cause.** An installed segment is a hard link to the one in `from-node-N`. Fetching the peer's file of the same name opened that link
and truncated it, and so filled the live segment with the peer's damaged bytes.

**The fix.** A fetch only ever writes to a file that it has just created. A name that is taken is unlinked first.

**The test.** `test_salvaging_spares_a_segment_that_an_earlier_copy_left_a_link_to`, in `tests/disks/test_failing_calls.py`. The fix costs nothing.

**Review.** An independent review read every place that creates or overwrites a file in the store, the node and backups, for a name that may be a link to a live file. A restore fetches only into a folder
that nothing links to until it has been renamed, an export that is rewritten starts from an empty folder, and all else writes under a new number or to a draft. It found nothing, and ran only the test above.
