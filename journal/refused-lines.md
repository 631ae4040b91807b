# Bad lines in line protocol

## The problem

One bad line had its whole request refused with 400. A collector puts many sources in one batch and drops a batch that gets 400, so one turbine's clock cost all the others their readings.
And two points that were 100 ns apart became one, with 204.

## Statuses

We read Telegraf's output for InfluxDB 2 and the official Go client, and the documented defaults of the Python, Java and Ruby clients.

| status | Telegraf | the Go client |
| --- | --- | --- |
| 400, 404, 422, and other 4xx | drops the batch | drops it |
| 401, 403 | keeps it | drops it |
| 413 | splits it, and keeps a single line that still gets 413 | drops it |
| 429, 5xx | keeps it | sends it again, five times in three minutes |

So a status that drops is right only once every good line is saved, and one that keeps only if sending again can help.

- A partly saved request gets 422, as in InfluxDB 2. InfluxDB 3 gives 400, but ours has always meant that nothing was saved.
- A line that is too long gave 413, which Telegraf would never get past. It gives 400 or 422.
- A line can expire, or lose its table, between being read and being saved. That fails the write of its good neighbours, so it gives 503, and the next try refuses that line alone.
- A node that is starting over and a read-only user fell under the default, 400. They give 503 and 403.
- We meant to send `Retry-After: 1`. The clients would then use up their five retries in five seconds, so there is none.
- We meant to begin the message with "partial write", as InfluxDB does. The Go client looks for those words, and then keeps the error from the application.

A bad line must be skipped without being understood. Skipping to the next line break would read the rest of a quoted text as points. So a point's end is found first, by its quotes alone. [A quote that is left open](bugs/writes/open-quote-cost-good-lines.md) needs more care.

## Below a microsecond

| option | why not |
| --- | --- |
| keep nanoseconds | No client of PostgreSQL could read them, or name such a row. |
| refuse every time that is not a whole microsecond | Most sources read a clock in nanoseconds, and hardly any two of their points collide. |
| move the later point on by a microsecond | It changes a time, and sending again would make another row. |
| let no such point change a stored value | A correction has the same nanoseconds as its point, and would be refused. |
| **refuse the later of two that are seen to collide** | |

Within a request that is exact. Across requests the stored row cannot tell a collision from a correction. But a source sends in order, so each node remembers the last point of each series, in a fixed
table of 2 MiB. That misses a collision whose points go through two nodes, span a restart, come out of order, or lose their place in the table.

`INSERT`, `COPY` and Flight round times too, and at first still merged such rows. They share the check. Their rows come in parts, which are encoded before the last arrives, so each row leaves
24 bytes, with a 64-bit hash for its series. That begins only once a time has been rounded: pandas sends whole seconds as nanoseconds, and should not pay for it. The cost was not measured.

### The replicas judge

The memory of last points lost values in each of the cases that it missed, and `trefoil import` was not checked at all. So we took the option that we had first turned down: a rounded row may not
change a stored value. A correction is still possible, at the stored time, and an error is better than a silent loss. The table of last points is gone.

- Each rounded row carries its number into the log, so that the verdict can name it after any split or cut. A write without rounded rows is one byte longer, and waits for no verdict.
- SQL's writes are all or nothing in a partition, so all their parts are checked before the first is applied. Line protocol skips just the rows that collide. The verdict counts them and names a hundred.
- Keeping the nanoseconds in a hidden column would tell corrections from collisions, but would cost every such row ten bits for ever. We did not build it.

## Not done

InfluxDB makes tables and columns as they appear. Here such a line is refused and named.
