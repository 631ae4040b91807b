# A pipeline that began with `COPY` was half saved

**Found by** an independent test of collectors and drivers.

**How it showed.** The `COPY` was saved, and the `INSERT` after it got `40003`.

**Cause.** A statement that is followed by a `Sync` commits by itself. But a `COPY` ignores the `Sync` that drivers send before its data, so the transaction goes on.

**Fix.** The `COPY` decides at its end. It commits by itself only if a `Sync` has come right after that, so the usual load costs no more.

**Test.** `test_a_pipeline_that_begins_with_a_copy_is_one_transaction`.
