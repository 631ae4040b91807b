# `migrate` never verified a `numeric` such as 5.00

**Found by** an independent test of the operator's tools.

**How it showed.** It failed, and each further run added those rows again to a table without a key.

**Cause.** Rows are compared in binary. Ours kept the trailing zero digits that PostgreSQL leaves out.

**Fix.** They are left out here too.

**Test.** `test_round_numerics_are_verified_and_arrive_once`.
