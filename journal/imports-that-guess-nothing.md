# Imports that guess nothing, and migrating

## The problem

`trefoil import` passed CSV to `COPY` as text. So it had PostgreSQL's defaults: a week of January written as `04.01.2026` went into
seven months, the repeated hour of autumn lost a row in two, and `a, b` made a turbine called `" b"`. Each time it said `ok`.
Parquet was converted in the command, in UTC whatever the connection said.

## Where the fields are read

Options of `COPY` that refuse doubtful times would have served CSV only, and the server sees one batch at a time, so it cannot
count repeated keys over an import. The command now reads both formats into columns, converts them with the server's code and sends
binary `COPY`. No CSV library was used for the fields, since none says whether a field was quoted, which tells `""` from null.

| doubt | considered | chosen |
| --- | --- | --- |
| order of a date | Look for a day over 12 further on. That needs two passes, which the standard input does not allow, and fails on the first twelve days of a month. | Read it in all three orders, and refuse it if the valid readings differ. |
| the repeated hour | PostgreSQL's choice, the later instant, with a count of the rows lost. Or the file's order, which is wrong for a file that is newest first, or has one of the two. | Refuse it, as pandas does, with a flag for each meaning. |
| spaces | Always trim, which changes texts that `COPY TO` wrote, since it does not quote for spaces. | Trim where the header, a number or a time shows padding. Refuse a tag without such evidence. |
| repeated keys | A set in memory has no bound. Runs of times for each series are small only for regular data. | 72 bits of each key's hash, in 256 buckets that spill. A billion rows give a false pair once in 10,000 imports. |

## Migrating

Releases compute digests differently and 0.1.0 has no hash in SQL, so `trefoil migrate` hashes the rows of binary `COPY` itself,
on both sides. A file of finished ranges would make a resumed run cheaper, but it is wrong as soon as a late row or a correction
reaches the source. Comparing each range again needs no state, and makes the same command the catch-up before a cut-over.

A window outlives its retention by up to its length, and a new table refuses those rows. Making the table without a retention and
setting it at the end would carry them. But a resumed run could not tell its own unfinished table from one that a user made to keep
rows for ever, and would expire that user's rows. So they are counted and named instead.

## Variants of a file

Of 73 variants of a small SCADA file, as spreadsheets and people save it, 44 load with no flag and give the same rows. Nine differ only as they were meant to, or keep a text as it was typed. Twenty are refused. We read 17 of
those messages: each names the cause, and the flag if one would help. None is misread.
