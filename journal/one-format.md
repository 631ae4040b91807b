# One format, with named fields

## The problem

72c7a752 could share a cluster with 0.2.0, by [the rule of mixed releases](mixed-releases.md). So it asked `has_format_17` 78 times in 39 files, and had two calls each for a write, a
deletion, a survey and more. Three known issues existed only in the mixed state, and two of them lost rows. Real transactions replace some 4,000 lines, and that rule would have kept all of those behind a `has_format_18`.

The encoding was the second cause. Postcard stores fields by position, so format 17 hid its additions: `Lineage` was a chain of nested variants, a declaration's notes rode in
its kind, and a stamp lay among a user's settings.

## Reaching format 18

| option | why, or why not |
| --- | --- |
| Roll from 17, as before. | Both kinds of transactions, scans and entries would live in one program, and a mixed cluster would have neither's promises. Not built. |
| Pack the old program into the new one. | A node would still switch at one moment with all others, which is a full stop with a larger binary. Not built. |
| Convert folders with a separate command. | One more step to get wrong, and a killed node's log must be replayed first anyway. Not built. |
| A full stop. The first leader logs `SetFormat` before it serves. | Chosen. It is an ordinary change, so a crash at any point repeats it, and a node that was down learns of it like any other. |

Only replay keeps old effects, behind `Catalog::replays_before`. One test replays the catalogs' logs of the saved folders, and compares the result with the catalog that the old program had saved.
Removing the tests of the format by hand nearly broke that: the order of `Catalog::trash()` looks like a matter of display, but `apply` purges by it when room is short.

**A node among older peers.** The first start makes a folder unreadable for the old program, so the node asks its peers first, with a handshake that names every format. Nodes that all start at once
would wait for one another's answers, since the port is open before anyone listens. So a node hangs up on callers while it asks. A peer that is frozen or out of reach cannot be told from one that has been stopped,
and the node then goes on after 5 s. That costs the way back for this one node, and no row: the old peers refuse it.

**A recovery of old disks** used to wait for an operator if a swapped table might lack rows, because format 15 could not store that. The plan is now always saved in format 18, so it marks the table, and 40 lines went.

**Nothing grows with the data.** Three nodes were killed and started again, one run each, on a host with a load of 60 to 110. The new program was an unoptimised build, and the old an optimised one.

| partitions, rows | files | until a count of all rows: old program again | the upgrade | new program again | files written in each |
| --- | --- | --- | --- | --- | --- |
| 32, 0.2 million | 1,824 | 2.3 s | 3.7 s | 1.6 s | 54, 63, 91 |
| 960, 6 million | 54,720 | 1.0 s | 1.3 s | 1.4 s | 2,860, 2,749, 2,825 |

Under the fault test's load, fresh reads stalled for 3.3 s in all, of which the nodes were down for 1.8 s. Six later runs, at a load of 90 to 160 on 24 cores, stalled for 5 to 24 s. Where we looked, the catalog had a leader 4 to 6 s after the start, and the next fault then prolonged the stall. No quiet host was at hand to tell the load from the code. A whole fleet's data was not tried. The first backup after the upgrade copies every partition again.

## The encoding

| option | why, or why not |
| --- | --- |
| Postcard, with an attribute on each new field. | It reads old files, and is kept for that. But an older node could not read a newer one's catalog, and every release would add a decoder. |
| Protocol buffers. | Tags by hand on some hundred types, or a second set of types. Not built. |
| JSON. | Its keys must be texts or numbers, and it has no bytes. Not built. |
| MessagePack with names (`rmp-serde`), and LZ4. | Chosen. The types keep their derives. CBOR would do as well. |

A catalog of 1,000 nodes, whose partitions lie on nodes drawn at random (`cargo test --profile checked -p trefoil-catalog encoding -- --nocapture`, the least of five, on the same busy host):

| partitions | by position | named | to encode: by position, named | to decode: by position, named |
| --- | --- | --- | --- | --- |
| 5,761 | 400 kB | 410 kB | 1.4 ms, 9.1 ms | 3.2 ms, 9.3 ms |
| 23,361 | 1,490 kB | 1,552 kB | 5.8 ms, 43 ms | 13 ms, 47 ms |

We had expected names to multiply the size. LZ4 takes them out again, and only the time is left. A node saves its copy at most once in 10 ms for each node of the cluster, so every 10 s at this size. The outline that a node
sends its workers at each change stays by position, since both are one build.

**One trap.** MessagePack has one nil, so `Some(None)` comes back as `None`, and `ALTER TABLE ... RESET (retention)` would have done nothing, on every node alike. Five fields have that shape. They wrap the inner value in
a tuple, which takes no bytes in postcard, and a checked build decodes each change that it logs, and compares.

## The tests

The plan was to keep only archives of 0.2.0, and build one old program. But about 25 tests need data whose age matters, such as windows in the trash, or run 0.2.0 as a client. So both programs are built, at two minutes each.
The archives of 12 and 15 turned out to have no `voter` file, so their whole catalog is replayed, but each node's copy was already current. In the two new ones, a folder in the way of `catalog.new` kept the last changes out of every file but the log.
