# Backups

## The problem

Kestrel keeps 37 trillion rows, some 25 TB in one layout. A backup must be of one snapshot, must not stop writes, may take
days, and should cost a day's changes from the second day on. A snapshot can be read for only 15 minutes. A restore must
work on any number of nodes, and must never leave half of a backup visible.

## Files, and not rows

| option | what speaks against it |
| --- | --- |
| Rows through a client, as Parquet | One client carries everything. A restore is an ingest: at twice Kestrel's rate, 90 days take 45. |
| Each node writes its partitions as Parquet | The same restore. Each backup decodes all that it sends, and a changed partition is sent whole. |
| Copies of the nodes' directories | Three times the size, no common snapshot, and only the same nodes can take it back. |
| **One replica's files for each partition** | The backup is in our own format, so a later release must be able to read it. |

Only the last was built; the others fail by the arithmetic. It rests on two things that were there already. Segments never
change, so they can be shared between backups. And a replica can begin from a peer's files in another order, so one layout is enough.
`trefoil export` is for those who want rows in an open format.

## One snapshot, for days

A replica that has reached the stamp has usually gone past it too, and its files have those later rows, hidden by their stamps.
To restore such files, every reader would have to know of a second stamp. So the *export* (`store/src/export.rs`) is made exact
at the source. Segments whose changes are all at or before the stamp are taken as they are, with the marks up to the stamp. The buffer,
and any segment that was flushed since, are read at the stamp and written again. That is about a second's rows more than a flush.
The digest at the stamp is the one that the replica keeps, corrected by reading only those same places.

The first design kept each replica's view in memory until its files were sent. That holds the buffer of every open partition
for days, and is lost with a restart or a move of the replica. Hard links in a folder of the backup's own cost no memory and
survive both. All three replicas make them, so that the loss of a node costs the backup only the partition that it was sending.

The links are not synced. After a power cut they may be damaged, but every file is checked before it is sent, and then another
replica sends.

## What has changed

A partition whose digest is that of the last backup needs nothing sent, whichever replica says so. In any other, a segment is named
by a hash of its index, which has the digest of its rows and checksums that lead to every byte. So a node finds out what the store
lacks from its manifest and one listing, without reading a segment. In the test, a correction and a new series in a table of 18,000 rows
send under 5% of the first backup.

The price is that the next backup should come from the same replica, since the other two have other files. It does while that
node is there. Merges after a backup are sent again, which for Kestrel is the last ten minutes or so of each open partition.

## Restoring without making a log depend on the store

| option | what speaks against it |
| --- | --- |
| A log entry that says where to fetch the files | Credentials in the log, and a replica that is rebuilt next year needs the bucket. |
| Put the files in place before the group starts | A later replica that replays the log from its start never learns of them. |
| **Fetch first, then log the digest** | One more kind of entry. |

A majority have the files durably before the entry is logged. A replica that comes to it without them copies a peer, as one does that
the log has left behind. Installing reads every row against the digest, so "the same digests" is checked by every restore, and not only by tests.

The files have stamps of the old cluster, and the new one's must be above them. They nearly always are, since both count from the
time of day. A standby that was switched off for a week is the exception, and refusing to restore there would be a bad surprise on a
bad day. So in that case the replica first writes the rows again without their stamps, with the code that writes an export's buffer.

The tables are unseen until one change of the catalog shows them all. A table in the trash would have been unseen too, with no new
state, but `RESTORE TABLE` could then have brought back half of one.

## What it costs

On one partition of 55 million rows, on three nodes of one host, with a folder in memory and a build with assertions:

| | sent or fetched | CPU-seconds of all nodes |
| --- | --- | --- |
| first backup | 38.8 MB | 0.20 |
| again, with nothing changed | 0 | 0.03 |
| again, after deleting 7.5 million rows | 4 kB | 0.08 |
| restore on one node, checking every row | 38.8 MB | 1.2 |
| for comparison, `export` of 7 million of the rows to Parquet | 11.7 MB | 5.0, and the client's |
| and `import` of those on one node | | 3.2, and the client's |

Those were measured before a backup [read the files that it shares](bugs/backups/damaged-backup-file-was-shared-again.md), so the second and the third now also read up to 38.8 MB.

So for each row, a backup costs about a two-hundredth of an export. Its effect on panels' waits has not been measured.

## What the tests found

- Files were first fetched in ranges of 8 MiB, to pace them. The S3 server of the tests answers a range with status 200, which
  object_store refuses. A store in a folder or in memory would never have shown that. Files are now fetched whole.
- One backup was slowed to over 17 minutes with `copy_rate = 16KiB`, while rows were deleted and then replaced in all its 48 partitions. One node was frozen
  for the last part of it, and two were killed and restarted after the fifteenth minute. By its end SQL refused its snapshot as too old. The restore had the
  count and sums of the start. That is too long for the test suite, and was run once.
- object_store does not sync what it writes to a folder, and follows links there. So [our own code](bugs/backups/backup-files-were-named-before-they-were-durable.md) writes folders.

## Two TLS providers

object_store's HTTP client compiles ring into rustls, beside our aws-lc. With both, `ClientConfig::builder()` and
`ServerConfig::builder()` panic, since there is no default. All of our own configurations name their provider, and the HTTP client
names its own. Clippy now refuses those functions, and a test backs a cluster that speaks TLS up to a server that does.
