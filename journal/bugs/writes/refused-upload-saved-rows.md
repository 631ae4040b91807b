# A refused upload left its rows

**How it showed.** A Flight upload ended in `22008 ... 0 rows were saved`, and 4,200 of its rows were there.

**Cause.** A small upload was first tried on the node's last snapshot, and again on a fresh one if it was refused. A compressed one can be large enough to be saved in batches. The second attempt began a new count, so its refusal looked clean.

**Fix.** An upload now takes a fresh snapshot and is tried once, which it also needs in order to find the right table. If it fails after saving rows, the client gets `40003` with their count.

**Tests.** `test_an_upload_that_has_saved_rows_is_not_begun_again` in `tests/writes/test_outcomes.py`. It shows the second attempt by the rows written, since the false refusal itself needs a race with the retention.

**Cost.** A small upload waits for a snapshot.

**Review.** An independent review ended uploads of 36 and 84 MB with a bad time. The first was refused and left nothing, and the second gave `40003` with the true count. By reading, a second schema in one upload cannot begin a new count either.
