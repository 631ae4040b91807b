# The fault test excused tables that vanished

An independent review of the checker found it, after 0.2.0 had been checked with it.

Seeds 20304 and 31004 had failed after forced recoveries, with an empty view, an empty table and a counter without its row. Each time the checker was given an excuse.
With those, a counter or a swapped table could vanish after any recovery that might have lost one write to it, and even come back, unnoticed.
Two more holes were older. Any pin could get `72000` once a recovery had begun, even one that was taken long after it. And buckets that had outlived their raw rows were counted, and never compared.

The excuses are gone. One function now says which refusals of a pin are due, by when the pin was taken, where three did. A final bucket must be the same at every later
snapshot, and count at least the rows that any earlier snapshot saw added to it.

`no_recovery_lets_a_counter_or_a_swapped_table_vanish`, `a_recovery_excuses_the_refusal_of_no_later_pin` and `a_bucket_may_lose_nothing_unless_a_recovery_may_have_lost_it` plant each lie.

What the excuses hid was [a bug of the product](../recovery/filled-between-copies.md).
