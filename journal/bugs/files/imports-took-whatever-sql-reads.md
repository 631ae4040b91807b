# An import took whatever SQL could read for a time

**Found by** an independent test of a data engineer's day.

**How it showed.** `--create` made 2010-12-03 of the firmware `3.12.10`. The period `08:00-08:10` was saved at 16:10.

**Cause.** SQL's reader of times is lenient, and its success was taken for proof.

**Fix.** Beside the key, `--create` makes a time only of forms that are listed as safe, and any other column stays a text. A west offset must be one that a zone has had since 1980.
That leaves periods of whole hours, such as `08:00-09:00`, which is also a time in Alaska. Those are refused if all the rows of a chunk are periods of one length.
Comparing two neighbours would not do: in New York's autumn, `00:00-04:00` is followed two hours later by `01:00-05:00`.

**Tests.** `test_create_makes_no_date_of_a_version`, `test_the_end_of_a_period_is_not_taken_for_a_zone`, and the tables in `import/date_forms.rs` and `import/periods.rs`.
