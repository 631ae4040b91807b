# An aggregate misjudged two kinds of restored table

**Found by** an independent test of aggregates.

**How it showed.** It missed the corrections in a copy of a copy of its table. And buckets that were final by expiry were computed again from an older backup, and lost rows.

**Cause.** Only one restore was traced, and it was handed all windows, also those that had expired since.

**Fix.** A backup also records when its table parted from the first. Expired windows are not handed over, so their rows are compared.

**Test.** `tests/aggregates/test_restored_aggregates.py`.
