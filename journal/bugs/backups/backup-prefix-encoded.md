# A backup's prefix was percent-encoded

**Found by** an independent test of the tools.

**How it showed.** A backup to `s3://bucket/südwind` landed under `s%C3%BCdwind`.

**Cause.** The library's `Path::from` encodes, and `Path::parse` does not.

**Fix.** The prefix is parsed. If only the encoded one is marked as a place of backups, that goes on being used.

**Test.** `test_a_prefix_is_used_as_it_was_named` in tests/backups/test_backup_stores.py, and the test after it for the backups of 0.2.0.
