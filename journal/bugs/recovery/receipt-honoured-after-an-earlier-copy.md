# A receipt was honoured after an earlier copy of the disk had run

**How it showed.** A node stopped with a receipt, ran on an earlier copy while cut off from its only holder, and got the stopped disk back. The writes that the earlier copy had helped to save were lost.

**The cause.** A process revoked earlier receipts only by telling the holders itself.

**The fix.** The entry by which a leader vouches for a member names its process, and whoever receives that entry revokes. It must commit without the member, so among three voters the holder has it.
The first version revoked for committed entries too. A new replica that read an old log then voided a sound receipt, which seed 122 of the operator's simulation found.

**Tests.** `a_receipt_is_void_once_its_holder_has_stored_the_entry_that_vouches_for_an_earlier_copy`.

**The cost.** That entry is 16 bytes longer.

**Review.** An independent review read this fix, and took up the case that it had left open. The holders are the catalog's voters, and a node that is not one may share no group with them.
Its earlier copy could also get its vote from a follower that it never talked to, or by a survey before it had saved a batch by which peers could know its run.

Now a member in doubt saves a batch before it asks to be vouched for, or moves the voters to a new term. The vouching entry carries that mark, and whoever stores the entry remembers it (`log/src/lineage.rs`).
So every majority has a member that knows of the earlier copy's run, and it refuses the stopped disk, whatever the holders say. To have the copy wait for its revocations was dropped: it has an old list of voters,
and every reboot would have depended on the catalog.

The test that was expected to fail took the receipt off one disk and put it back on the same, with packets' marks blanked, so its disk lacked nothing. Two stories with real copies replace it:
`a_disk_with_a_receipt_is_refused_by_a_follower_that_only_stored_the_word_for_an_earlier_copy` and `a_disk_with_a_receipt_is_refused_by_a_voter_that_an_earlier_copy_surveyed`.
A doubt now ends one fsync later, a packet is one byte longer, and a vouching entry eight.
