# A receipt was honoured after an earlier copy of the disk had run

**How it showed.** A node stopped with a receipt, ran on an earlier copy while cut off from its only holder, and got the stopped disk back. The writes that the earlier copy had helped to save were lost.

**The cause.** A process revoked earlier receipts only by telling the holders itself.

**The fix.** The entry by which a leader vouches for a member names its process, and whoever receives that entry revokes. It must commit without the member, so among three voters the holder has it.
The first version revoked for committed entries too. A new replica that read an old log then voided a sound receipt, which seed 122 of the operator's simulation found.

**Tests.** `a_receipt_is_void_once_its_holder_has_stored_the_entry_that_vouches_for_an_earlier_copy`.

**The cost.** That entry is 16 bytes longer.

**Still open.** The holders are the catalog's voters. If the node is not one, they may share no group with it. A fix would have it wait for the revocation before it votes, and was not built.
`a_receipt_is_void_even_if_its_holder_shares_no_group_with_the_earlier_copy_that_ran` is expected to fail.
