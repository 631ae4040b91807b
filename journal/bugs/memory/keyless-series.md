# A table without a key would run out of room for series

**Found by** an independent test of storage, by reading.

**How it showed.** It was not seen. Each node made a new series every 10 s while it wrote to such a table, which fills a third of 1 GiB in about two months.

**Cause.** A node gave up its name as a writer 10 s after it took it, so that a machine which is resumed from an old image repeats no key.

**Fix.** It gives the name up after a *pause* of 10 s, which is what a resumed machine sees, or after a million rows. A writer that always pauses for longer still makes a series for each write. Putting a period's number into the hidden time would mend that, but a machine that was resumed within the period of its original's last write could then overwrite rows.

**Test.** `a_steady_writer_takes_one_series_for_a_million_rows`.
