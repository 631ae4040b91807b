# The owner of a materialized view passed its lock

**Found by** an independent test of teams, on 0.3.0.

**How it showed.** An admin filled a materialized view through a view of a table with policies, and gave both views to a
user. That user replaced the inner view, and then read every row.

**Cause.** The catalog locks such a view by turning on its row security, and owners are exempt from row security.

**Fix.** A materialized view can have no policy, so its row security is nothing but that lock. It now binds the owner too,
and only an admin may switch it. A new field for the lock would have left open the views that 0.3.0 has locked.

**Test.** `test_only_an_admin_passes_or_lifts_the_lock_of_a_materialized_view` in `tests/rights/test_withdrawals.py`.
