# A new column's default missed the rows that a policy hid

**Found by** an independent test of teams, on 0.3.0.

**How it showed.** A writer under a policy ran `ADD remark text DEFAULT ''`. The rows that it could not see kept null.

**Cause.** `EXTEND` allows the default `''` since a new tag has it. For a value it needs an `UPDATE`, which ran as that writer.

**Fix.** Only a tag may have it. A value with a default needs the ownership, as the docs said, and an owner reaches every row.

**Test.** `test_only_an_owner_adds_a_value_with_a_default` in `tests/rights/test_bystanders.py`.
