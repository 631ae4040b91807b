# Windows of any length

## The problem

Four years of hourly weather, 35,064 rows in 17 columns, took 41 s to load and 59 MB. Each of 1,461 days opened a Raft group, and each hour became a segment in three replicas. `time_window` could not be changed,
since writers and stores found a window by dividing the time.

## Options

Only the last was built.

| design | why not |
| --- | --- |
| A default of a week | It gains 7 times, and makes every dense table's partitions 7 times as large. |
| Open many windows in one change | It saves round trips, and not the logs, folders and files. |
| Join sealed windows afterwards | The load is as slow, and joining logs needs a protocol of its own. |
| A schedule in the table: this length from that time on | It cannot give long windows to a past that is loaded later. |
| **The catalog's windows are any ranges that do not overlap, and the writer proposes the bounds** | |

The catalog cuts a proposal short where it meets another window, also one in the trash. So writers that race, or have an old `time_window`, cannot put one key in two windows.

Only the past is lengthened. A pilot with one turbine would otherwise get a window of a year, into which the whole fleet then writes with the pilot's one shard.

## What it gave

Single runs, of three nodes on a crowded host.

| 35,064 rows | windows | segments | load | on disk |
| --- | --- | --- | --- | --- |
| before, imported from a real file | 1,461 | | 41 s | 59 MB |
| now, as one `INSERT` of 15 random values | 4 | 12 | 0.14 s | 2.1 MB |

Those values hold 1.8 MB of entropy in three copies, so the size is within a fifth of the floor.

## What went wrong

- **Rows are not all that a window holds.** A test with a thousand new series of 4 KB each day ran out of room for good, since its days had become one window that never rested. Distinct tags now count as rows, and the limit fell from four million rows to one.
- **The node did not pass the window's bounds to the store**, which fell back on the table's `time_window`. An aggregate of aggregates then finished a bucket in one window that the next had rows of too: it counted
  101 groups for 51. Every test passed. It showed only as 1,536 segments in a window of 64 days. Three attempts at a test passed on the faulty build as well, since they compared with `trefoil.shortcuts = off`, which shares the fault.
  The test now compares with a table of daily windows.

## What is left

A table that gets a few rows each day as they happen still has a window for each day.
