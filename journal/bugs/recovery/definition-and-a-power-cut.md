# A definition that a power cut overtook got 72000

Found by an independent check of clients' requests. A `REFRESH` was told to take a new snapshot, and had pinned none.

**Cause.** Only queries and writes turned that refusal into `57P03`.

**Fix.** So does every statement that is recorded in the audit log.

**Test.** `test_a_refresh_that_a_power_cut_overtakes_is_not_told_of_a_pin`.
