# What a collector may be told to drop

A collector has two answers to a failure: drop the batch, or send it again while all later points wait. The first loses data if we are wrong, and the second blocks for good.
Version 0.3.0 chose by the error's kind, in five lists whose default was "drop". An independent test lost data both ways.

## The status

| sender | sends again after | read in |
| --- | --- | --- |
| Prometheus | 5xx, and 429 only with `retry_on_http_429` | its `storage/remote` client |
| Telegraf's `influxdb` output | 5xx. It drops after any 4xx. | its source |
| InfluxDB's Go client | 5xx and 429, unless the message has words such as "partial write" | its source |
| OTLP | 429, 502, 503 and 504 only | a pull request of the Python SDK that quotes the specification |
| OpenTelemetry's Python exporter | 5xx and 408, and not 429 | the same |

A table for each protocol was the first idea. But 503 is in every row, so one status does. What remained was to stop asking the kind: `54000` means "this request is too large"
at the door, and "this statement is too long" in the middle of a table's growth. So the type says where it failed, and `?` gives the safe case.

The price is that an unknown lasting error is sent again for ever. It is listed in `system.problems`, and the two known ones, series and windows without room, refuse points by name.

For series, halving the write needs no new call, but takes a write for each new series: 40,000 for one bad batch. Asking a replica which series it has takes one call, and halving only the new ones about 30 writes.

## Streams

The key must be one-to-one, and yet series that are stored must keep theirs. Those have no unit or version in them.

| option | why not |
| --- | --- |
| Always add the unit and the version as tags. | Every stored series would break in two at the upgrade, and a resend across it would be saved twice. |
| Do that only for new tables. | Old tables would stay wrong, and need a second mechanism. |
| Refuse a sample that would change a stored value. | Equal values still merge, streams at different times mix in one series, and an SDK that gives all its points one time loses a stream for good. |
| Tag the later stream within a request. | Its key would depend on what else is in the batch. |
| **Note the first stream of each key in the catalog.** | Chosen. The feeds already did this for long names, with the race between nodes solved, so it needs no format. |

An entry for every series would not fit in the catalog. So the first 2,048 are exact, and then one entry stands for a family: a metric of a service and a scope, with its labels' names.
There a stream can be tagged although no other has its key, as when two hosts run two versions. After 8,192 entries, which take about 150 kB, every new stream is tagged. Each level errs towards more tags.
A request of 1,000 samples with awkward attributes, saved by 0.3.0 and sent again after the upgrade, left the same 1,000 rows.
One gap is left: just as a table passes 2,048 entries, two nodes could at once give two streams of one key an entry at different levels.

## Lines without a time

| option | why not |
| --- | --- |
| Save such a request in one transaction. | It costs a commit, and an unknown outcome or a client's time-out still duplicates. |
| Derive the time from the request. | A sensor that reports the same value sends the same bytes. |
| **Remember the time of a request that has failed.** | Chosen. It costs a hash, and a call to each node only after a failure. |

The next request with those bytes is taken for the resend. If the sender did not resend, and its next reading is the same, that reading gets the earlier time.
So nothing is remembered if nothing can have been saved, and nothing for over five minutes.

## What a refused line can still change

A line's collision with a stored row, and a lack of room, show only when it is written, which is after its columns were added. Such a line leaves its new columns behind. They are those that a good line with its names would have made.
