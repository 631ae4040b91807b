# Leads that nobody has followed

Independent tests saw each of these once, or read it in the code. None was repeated with a control, so none is among the [known issues](../docs/known-issues.md).

- `migrate` carries a key's `DEFAULT clock_timestamp()` over without a word. That clock stands still within a statement, so an `INSERT` of two rows kept one.
- `EXECUTE p(now())` may get a stale time after a read in the same message, with `max_staleness`, in `REPEATABLE READ` without `BEGIN`.
- In `SERIALIZABLE`, a `23505` that a savepoint catches did not count as a read.
- In `REPEATABLE READ`, a write that is sent to its partition twice may carry too late a stamp, and so miss another's update.
- An aggregate showed a returning row that its transaction had deleted, until the commit.
- `ADD COLUMN` on a table from an older backup made a restored aggregate's sums null.
- `restore --as` brought back revoked grants without a word.
- An aggregate that `CASCADE` dropped had one day in the trash, and its table seven.
- A view got `42P01` on its own table, from a backup before an `ADD COLUMN`.
- A round trip through Parquet turned the `numeric` 100 into 100.0. `migrate` dropped the precision of a `timestamptz(0)`.
- At a host's load of over 80, rolling restarts gave `53000` on other nodes. One write stalled for 6.6 s while large packets were dropped.
