# A restore from copies empties a replaced column

Found by an independent test of clients' records. A column was widened by `ADD`, `UPDATE`, `DROP` and `RENAME` between the copies of two disks. After the restore it was null in every row, with no warning.

**Cause.** The latest catalog had the swap, and the partition lacked the `UPDATE`. The leader noted last writes only when a table took a name.

**Open.** A fix was built, and gave `55000` both for this restore and for `recover --lost` with a survivor that was behind. It changes what the leader logs and how a recovery reads that, and came too late for format 17. All of it is in `catalog/src/fillings.rs`:

- A column counts as replaced if its name has gone to another, or it was dropped and one that was added after it stays.
- `times_counted_on_since` and `named_below_floor` treat that like a new name, so the change carries its last writes.
- `do_without_fillings` and `may_lack_note_since` make the same comparison with the oldest copy's catalog.
- `filling` does not call a table only renamed if a dropped column's stored name leads to another. `recover --lost` has no earlier catalog, so it would still miss a copy under a new name.

**Test.** `test_a_column_that_was_replaced_between_the_copies_is_not_read_as_null` is expected to fail.
