# A retired disk was deleted at once if its node got another number

**Found by** an independent test of repairs and recoveries.

**How it showed.** A node without an `id` came back at a new address with a damaged log. It joined as node 6, and deleted the last copy of 100 rows.

**Cause.** It looked for partitions that still named its new number.

**Fix.** It goes by the member in the retired disk's own `identity`.

**Test.** `test_a_retired_disk_stays_until_it_is_rebuilt_although_its_node_has_another_number` in `tests/recovery/test_last_copies.py`.
