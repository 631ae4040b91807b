# Correcting rows in bulk

## The problem

Writing stored rows again with other values cost 13 times what new rows did. A profile of `partition --turbines 625 --sites 6 --seconds 120 --uneven-clocks --write-seconds 12 --correct` showed
that it was the replacements, and not the lookup:

- Each was a struct with an allocation of its own, 80 bytes in all. A write cloned and sorted all that its segment had already.
- A merge searched them by key for each row: 16% of the time.
- Each manifest cloned, sorted and serialised them all.

## The options

| | |
| --- | --- |
| Keep them sorted by time, in levels that are merged | Not built. A merge reads by series, so each of its plots would go through all of them. |
| Have the flush rewrite the marked segments, so that no manifest holds them | Not built. Writes would wait for a segment of any size. |
| **A batch for each write, by columns, in runs of one series** | Built. A write copies no other's, but for small ones, which are joined up to 8 KiB. A merge indexes runs and not rows. |

A reader now goes through a batch's runs where it made a binary search by time. A live segment has a few hundred.

## What each step gave

CPU on a crowded host, one run each, in ns a row for one replica. New rows were timed in the same run, so trust the last column.

| step | new rows | apply | flush | merge | times new rows |
| --- | --- | --- | --- | --- | --- |
| before | 164 | 1,025 | 421 | 805 | 13.8 |
| batches of runs | 93 | 217 | 71 | 193 | 5.2 |
| strays looked up apart | 153 | 135 | 93 | 192 | 2.8 |

The second step was a surprise. A write of twelve seconds carried a few corrections from minutes before, so all its series were read back that far, and the
rows that earlier writes had replaced were sorted and taken out again each time. The time of most suspects is now searched apart from the times before and after it.
The host was busier while that run loaded its new rows, so its ratio may be up to 4.5.

On three nodes (`tests/measure/shapes.py bulk`), corrections went from 6,174 ns a row to 944: from 8.6 times new rows to 2.2.

## What is left

A merge decodes every row of a series that has a replacement, and runs that are replaced already, where it moves other runs as they are. A segment that is corrected
over several flushes is written again after each. Both tests were of two minutes of rows, so hours will cost more for each.
