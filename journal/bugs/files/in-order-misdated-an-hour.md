# `--repeated-hour in-order` misdated or replaced an hour

**Found by** an independent test of the operator's tools.

**How it showed.** If the first pass had a gap, rows of the second were saved in it. With a file for each hour, the second 02:00 replaced the first.

**Cause.** The rule asked whether this file had had that very key, and not whether the clock had gone back.

**Fix.** Each series' latest instant is kept through all the files, and a row takes the first of its two instants that follows. If both are past, as in a file with its newest row first, it is refused.
Files without a value column in common are followed separately, since each has the whole hour. If the clock never goes back, nothing tells the passes apart, and the rows stay in the first.

**Tests.** `test_the_second_pass_begins_where_the_clock_goes_back_in_any_file`, `test_in_order_refuses_a_file_whose_newest_row_comes_first`, and those in `import/passes.rs`.
