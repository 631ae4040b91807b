# Arrow answers carried bytes of hidden rows

**Found by** an independent test of rights.

**How it showed.** `COPY ... (FORMAT arrow)` listed another maker's tags.

**Cause.** The replica's whole dictionary was sent. The bytes under a null were sent as they were too, also by Flight SQL.

**Fix.** `gateway/src/scrub.rs` keeps only the values of the rows. That costs a pass over each column that is coded, boolean, an array or has nulls. It was not measured.

**Test.** `test_no_byte_of_any_reply_is_from_a_hidden_row` in `tests/rights/test_hidden_rows.py`.
