# A transaction ended without word that its writes stay

Found by an independent test of tables. `DELETE FROM t; BEGIN` and then `ROLLBACK` succeeded. A failed `COMMIT`, and `UPDATE ...; SELECT 1/0`, gave a bare error.

**Cause.** Five flags recorded what a transaction had done, and each path kept up some.

**Fix.** One list of effects, which every end reads.

**Test.** `test_every_end_of_a_transaction_owns_up_to_what_stays`.
