# Adding a tag to a live table

## The problem

Collectors gain tags: a new Telegraf plugin, a label on one metric, a blade's number on newer turbines. Such a line was refused, and the collector dropped it.
Tags are the key. They decide a row's shard, its series, and its place in all three sort orders, so the only way to add one was to copy the table.

## Options

| option | why not |
| --- | --- |
| Copy the table | A collector's line cannot wait for that. |
| Pack late tags into one text tag, and unpack them in SQL | Every filter, grouping and policy on such a tag would miss the paths that know tags. |
| Give each table a spare hidden tag | Tables that never use it would pay for it, and stored tables have none. |
| New partitions from the next time window | The current window, where the point belongs, would still refuse it. |
| **Widen the series dictionary** | chosen |

A stored row names its series by a number, and only the dictionary has the tags. So a replica gives its dictionary one more column, in which every known series has `''`.
No number changes, and since all old series have the same value in the new tag, no order changes either.

## What makes it hold

- **A series' hash skips an added tag that is empty.** So old series keep their shards, and the replicas' digests agree although they learn of the tag at different moments.
- **A writer with an older definition is padded,** not refused. So is an entry in the log from before the change.
- **A tag has a place and an ordinal.** We first meant to append it. But bursts, stems, cohorts and the planner all take the last tag for the sensor, which every machine has, and the table would have lost those paths.
  So an added tag's place is before the last tag, and whatever is stored names tags by their ordinals, which never change.
- **Only text, with `''` for a missing one.** Line protocol has no other tags, and a key has no nulls.

A table to which no tag was added takes none of these paths.

## What we missed

Whatever kept a tag by its place had to be found: bits in value pages, listings, a door's feeds, the router's cached profiles, and the codes that a memtable's chunk has in common.
We missed the last, and blamed the profiles for its panic. With only the panic mended, a filter on the new tag would have been held against the old chunks' sensors.
So the tests compare each answer, in each layout, with that of a table that has always had the tag.

## Fractions

`kw=7i` makes a `bigint`, and then `kw=7.5` was refused for ever. Making every integer field a float would lose digits of counters. So the first fraction
[rewrites](rewriting-in-a-transaction.md) the field, as a `numeric` if a stored value would not survive as a float. It is limited to ten million values, since writers wait for it.
