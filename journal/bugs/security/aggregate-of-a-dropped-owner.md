# An aggregate whose owner was dropped opened once its table was gone

**Found by** a reading of the fix of [stored rows](stored-rows-outlasted-the-check-of-their-sources.md), and then reproduced.

**How it showed.** A reader was refused an aggregate, since its owner had no right to the table. An admin dropped the aggregate, the owner and the table, and restored the aggregate. The reader then got all its buckets.

**Cause.** The catalog locks an aggregate that loses a table which its owner may not read. It looked the owner up first, and did nothing if there was none.

**Fix.** An owner who is gone may read nothing.

**Test.** `test_nor_does_it_to_the_readers_of_an_owner_who_has_been_dropped`.
