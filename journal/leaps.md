# Leaping over the rows that cannot matter to a walk

## The problem

[Walks](steps-from-row-to-row.md) (`value <> lag(value)`, crossings of a level, counters) were the only common aggregates that the store still took row by row. They were 24% of the replicas' CPU in `mixed`.
On a [slice](ranking-first-sights.md) a row cost 55 to 100 ns. Picking it out of its strip was a quarter of that, its time a sixth, the call a quarter, and sorting and closing a sixth. Yet one site's pump had 262 changes in 849,000 rows.

## The options

| option | |
| --- | --- |
| Hand the rows over lane by lane, and nothing else | About twice as quick, going by the profile. It is part of what was built, and all that time-weighted means get. |
| Teach the store the tests, as ranges of values | About 2 ns a row quicker than asking the call. But it serves only plain comparisons, and is a second meaning of them. Not built. |
| Drop rows only where no other file or chunk covers their time | Late rows and corrections make that nearly nowhere. Not built. |
| **Ask the call which steps may count, leap over the other rows, and check afterwards** | Chosen. |

A strip's values go to the call's own expressions as they lie, 16 lanes to a row, so that the bits which come back are the lanes' masks. The call is then given the rows at the ends of notable steps, of gaps and of cells. Only those need times.

Dropping rows makes neighbours of rows that were none, which is why this was rejected before. So each leap is named. Closing takes no step across it, and fails if any other row has come to lie within it, as one off the beat does while it is in the memtable.
The replica then begins again without leaps, and the query pays at most twice. No message or cached state has changed.

## Measured

Milliseconds of CPU in three nodes for a first sight with its plan cached. The two programs took turns, three times, on a host with a load of 70 to 220 and no steal. All answers were the same.

| | before | after |
| --- | --- | --- |
| 40 panels of events | 29.0, 30.4, 29.6 | **11.5, 11.5, 11.7** |
| 14 of counters | 15.9, 21.3, 19.2 | **7.6, 7.2, 6.9** |

About 4 ms of each is what any panel costs. Refreshes were not timed, nor was the whole fleet.

## The distance to the roofline

Unpacking a row takes about 1 ns, and is 4% of what is left. Asking the call is 16%. **We expected ten times, and got three.** The wrong guess was that gaps are rare: 3% of the readings are missing one by one, and a gap keeps the rows on both its sides, since a late row may fill it.
Those rows, with their leaps, are half of what is left, and closing and merging each turbine's state every five minutes is a fifth. Leaping over gaps too would make each late row cost a second pass.
