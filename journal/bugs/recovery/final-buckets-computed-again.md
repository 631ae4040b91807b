# A recovery mixed old and new final buckets

**Found by** an independent test of the operator's tools.

**How it showed.** Buckets were final when three of four disks were copied. They were then computed again from corrected rows, and became final again, before the fourth was copied. The restored aggregate had 13 old sums and 51 new ones, for good.

**Cause.** A recovery took every bucket that was final in the oldest copy to be on the disks as it is now.

**Fix.** The catalog notes when any of an aggregate's buckets last ceased to be final. If that was after the oldest copy, no bucket is taken for granted. The buckets' own stamps would be more exact, but are forgotten after half an hour, and copies can be days apart.

**Test.** The aggregate `recomputed` in `test_copies_from_around_any_transaction_refuse_just_the_tables_that_have_a_part_of_one`.
