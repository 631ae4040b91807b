# A node that is behind at the upgrade from format 12 sets sound replicas aside

It is still open, and loses nothing.

**Cause.** Format 12 kept no hashes of the entries that it dropped. The group then holds the same whether the returning node has its entries, or others of the same terms.

**Why it stays.** To go by terms alone would delete the last copy of lost writes, [as happened elsewhere](../recovery/uncompared-disk-deleted.md). Comparing rows would not settle it either, since a row that was corrected or deleted since looks like one that was lost. Neither was built.

**Test.** `a_member_is_vouched_for_although_format_12_kept_no_hashes_of_what_it_dropped` is expected to fail.
