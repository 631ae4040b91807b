# Writes were dated by a stale snapshot

**Found by** an independent test of the fixes to `now()`.

**How it showed.** With `trefoil.max_staleness`, ten connections in turn each read and then inserted a reading by `now()`. Two were kept.

**Cause.** A transaction had the time of its first snapshot, and a node's connections share the stale one.

**Fix.** A transaction that may have read stale takes a fresh time at its first write, for one round trip. So does a write's `EXECUTE` with `now()` as an argument, which had lost readings on 0.2.0 too. To ignore stale snapshots' times would have moved `now()` in transactions that only read, and missed the snapshot that `REPEATABLE READ` holds.

**Test.** `test_no_write_is_dated_by_a_stale_snapshot`.
