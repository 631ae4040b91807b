# Process 1 could miss a SIGTERM as it started over

**Found by** reading.

**How it showed.** The node ran on until the signal was repeated.

**Cause.** Before `exec` the signals get their default action, and the kernel drops such signals for process 1.

**Fix.** Process 1 blocks them until the next run listens. Its other threads get a handler that exits.

**Test.** `test_process_1_misses_no_request_to_stop_as_it_starts_over` in `tests/recovery/test_recovery.py`.
