# A deletion was refused for writes that it would not have taken

Found by an independent test of [another fix](../transactions/truncation-after-a-lapsed-hold.md). After `ALTER TABLE` and three idle seconds beside ingest, a `DELETE` got `40001` although the others wrote other series, or the `ALTER` had been rolled back.

**Cause.** Any write to the table counted, and `ROLLBACK TO` kept the note of the lock.

**Fix.** A savepoint restores those notes. If the table was written, the series and times that the deletion's plan reads are counted as they were at the lock and as they are now, and it goes on if the digests agree. A join or a subquery can depend on any row, so there every write still counts.

**Cost.** Up to four more counts, only where the statement would have failed.

**Tests.** `test_such_a_deletion_minds_only_the_series_that_it_reads` and the one after it.
