# A killed INSERT ... SELECT left holes

Found by an independent test with dbt. 1.9 million of 2.3 million rows were saved, in no order, and the next run skipped the rest. A repeated key likewise saved a part.

**Cause.** It was saved every 64 MiB of the answer, although a write is bounded only by its compressed size.

**Fix.** It is one write up to 4 million rows, 1 GiB, or 64 MiB compressed. A longer one still goes in batches, since to refuse it would refuse every large copy.

**Test.** `test_a_long_insert_from_a_query_is_one_write`.
