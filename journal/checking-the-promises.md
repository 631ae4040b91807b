# Checking the promises

An independent check, by someone who wrote none of the code, held commit bb10f10 against the [93 promises](the-numbered-promises.md).
The program was optimised and had its assertions. No run was repeated, and no limit, workload or seed was changed.
The checker and its cases are not part of this repository.

## How

Every node ran as its own process, in its own network namespace, on one machine. About 35 clients wrote, corrected, deleted and queried
by every protocol while nodes were killed, frozen, cut off, drained and given old or empty disks. All that each client sent and got back was recorded, and
then checked against a model. At the end every row was read back from each layout. To show that the checker can fail,
30 lies were planted in a sound record, one at a time, and it caught them all.

The machine had 32 cores and was crowded: its load was between 60 and 290 for most of the time. So a stall proves little, and the races differ from a quiet machine's.

## The record

| nodes | seed | faults | number | writes saved | answers checked | load | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 510 | none | 0 | 1,056 | 2,599 | 60 | |
| 3 | 513 | a mix of kills, cuts, and old and empty disks | 13 | 4,869 | 9,211 | 120 to 221 | |
| 5 | 515 | the same | 19 | 5,032 | 10,353 | 120 to 224 | P53 |
| 7 | 517 | the same | 19 | 5,430 | 10,227 | 91 to 225 | P53 |
| 3 | 523 | mostly old and misplaced disks, and changes of membership | 13 | 9,280 | 22,799 | 99 to 150 | P54 |
| 5 | 515 | restores, forced recoveries, damage, a wrong clock | 7 | 3,370 | 7,272 | 126 to 205 | |
| 3 | 524 | the same, and restarts of all nodes without their marks | 10 | 4,323 | 9,740 | 87 to 146 | |
| 3 | 513 | the founder's early disk | 1 | 1,147 | 2,535 | 182 | |
| 3 | 513 | a machine resumed with its mark | 1 | 898 | 1,654 | 177 | |
| 3 | 513 | a folder with another partition's files | 1 | 987 | 1,992 | 196 | |
| 3 | 513 | two bad disks in one power cut | 1 | 328 | 905 | 179 | none: the cluster refused, as it must |
| 3 | 513 | one node lost, and the others rebooted | 1 | 206 | 646 | 178 | P47 |
| 3 | 513 | no file descriptors on two nodes | 1 | 730 | 1,946 | 177 | P19 |
| 4 | 514 | a disk from before it joined, and a power cut | 1 | 1,731 | 3,645 | 161 | |
| 4 | 514 | a rolling drain, and a restart of all | 1 | 2,620 | 5,307 | 191 | |
| 5 | 515 | a disk emptied as soon as a drain allows | 1 | 1,530 | 2,907 | 198 | |

**In these 16 runs, with 90 faults, 43,537 saved writes and 93,738 checked answers, no saved write was lost, no answer was wrong, and no node died.**
The last nine have the faults behind bugs of 860ddf4. There, three of them lost rows or gave wrong answers.

## The cases of known bugs

Each of the 172 cases that showed a bug at 860ddf4 was run once, and 168 now hold. Some are races, so one run proves little: the case of the link that drops
large packets held, although the record met that stall. The other four are known issues: a power cut long after a node was lost, the last digit of `cbrt`,
and a rolling restart during a query in stages or a long answer. A minute of random power cuts, which drop what was not synced, lost nothing.

## The project's fault test

All runs had three nodes.

| faults | seed | number | outcome |
| --- | --- | --- | --- |
| `--all-faults`, for 300 s | 510 | 46 | **Failed**: a full disk ended a node. Nothing else was wrong in 108,212 writes and 77,089 answers. |
| `--all-faults --changes`, for 300 s | 511 | 25 | **Failed**: `recover` was refused after `lose`, and the cluster stayed down. The run was stopped by hand. Its history up to then has no lost write or wrong answer. |
| `lose,restore` | 514 | 3 | **Failed** in the same way, as it was meant to show, and was stopped. |
| `--changes`, with kills, cuts and lost replies | 512 | 16 | Passed. |
| `--changes`, with damage, full and misplaced disks, `recover` and `readdress` | 513 | 11 | Passed. |

The last two were added for the kinds of fault that seed 511 never reached.

## What it found

Beside the known issues above, the check found these at bb10f10. The README's known issues say which are still open.

1. **A write in one partition is no longer all or nothing** (P10). One `COPY` of 5.5 MB gave three columns of a table of 102. A query beside it counted
   20,560 rows, then 41,120, and so on up to 150,000. At 860ddf4 it counts none or all. This is a cost of [the limit on a write's size](bugs/memory/writes-larger-than-they-were-sent.md).
2. **A full disk ends a node that is replacing its old disk** (P46, P66). The node had retired a disk that went back in time, and the disk filled while it waited to be admitted again.
   Saving its new id failed, and it exited. Nothing was lost, and it served once it was started again.
3. **A query in stages fails with `58030` on a node without file descriptors** (P19), where only `57P03` and `53000` are allowed. Other queries get `53000`.
4. **Fresh queries fail while the flushes of all three replicas hang.** Writes are still saved, and wait in the log. repair.md said that queries go on. 860ddf4 does the same.
5. **The fault test cannot follow `lose` with `recover` or `restore`.** A new epoch now waits for every node that has not been removed, and the test neither removes nor names
   the node that it lost. The refusal is sound and names the command that ends it, so the test is what is out of date.

## Direct tests

Twelve promises had never been put to a test by anyone but their authors: P29, P34, P43 to P45, P49, P59, P68, P69, P84, P86 and P93. Each got one short test on real processes,
and each held. [The list](the-numbered-promises.md) says what most of them covered. Two assertions were changed after a trial on 860ddf4. One took a `/health` that never answers for a failure,
although a node that has yet to be admitted is documented not to serve HTTP. The other became a test of its own, which is finding 4.

## What was not checked

- Any commit after bb10f10. Checks of e6783ca, 18fcd35, 53d1606, 9cf3e85 and 2128ddf follow below.
- Many faults. There were about 190 in all, where the check of 860ddf4 had 367.
- Backups, upgrades, TLS, zones, and the limits on memory and access, under faults. Most of their promises were checked only by the cases of their former bugs.
- Real power cuts and separate machines. In the record `kill -9` leaves the page cache, so it tests no fsync.
- Large tables. They had a few million rows.

## A second check, of e6783ca

Someone else repeated part of it after the fixes that reviews had led to. Each run was made once, at a load of up to 118.

| run | nodes | seed | faults | writes saved | answers checked | promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| the fault test, `--all-faults` | 3 | 510 | 46 | 104,525 | 75,452 | |
| the same, with `--changes` | 3 | 511 | 44 | 122,864 | 86,982 | |
| the record, with the mix of faults | 3 | 613 | 20 | 9,828 | 22,857 | |
| the same | 5 | 615 | 22 | 6,141 | 14,115 | |
| the same | 7 | 617 | 23 | 7,115 | 15,862 | P53, by two queries in stages |
| restores, forced recoveries, damage, a wrong clock | 5 | 615 | 10 | 4,641 | 11,698 | |
| no file descriptors | 3 | 613 | 1 | 1,118 | 3,311 | |
| a resumed machine | 3 | 613 | 1 | 1,701 | 4,563 | |
| the founder's early disk | 3 | 613 | 1 | 1,791 | 4,602 | P46 |

No saved write was lost, and no answer was wrong. Findings 2, 3 and 5 above had been fixed, and their runs now pass. The same 168 of the 172 cases hold.
P46 was broken by [a new finding](bugs/disks/log-failed-without-its-cause.md), which was fixed after this check.

## A third check, of 18fcd35

Someone else again checked in the same way, with new seeds. The machine's load was between 55 and 277, except in the last run of the record.
Reviews found and fixed more bugs meanwhile, among them a wrong answer, which this check did not meet.

### The record

| nodes | seeds | faults | number | writes saved | answers checked | promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 735 | none | 0 | 224 | 785 | |
| 3, 5, 7 | 723, 725, 727 | the mix, with each of its 29 kinds | 55 | 12,880 | 26,705 | P54, once |
| 3 | 743 | old and emptied disks, crashes of all, several faults at once | 12 | 8,244 | 20,316 | |
| 5, 3, 7 | 726, 734, 737 | restores, forced recoveries, damage, a wrong clock | 15 | 6,205 | 12,850 | |
| 5 | 733 | rolling restarts, one-way cuts, links that drop large packets | 16 | 2,502 | 4,879 | |
| 5 | 738 | links that reset connections or lose packets | 18 | 4,241 | 10,484 | P54, once |
| 5 | 745 | resets alone, at a load of under 9 | 11 | 3,570 | 10,135 | |
| 3, 5 | 720, 739 | a machine resumed with its mark | 2 | 2,297 | 5,726 | |
| 3 | 721 | the founder's early disk | 1 | 660 | 1,185 | |
| 3, 7 | 722, 744 | two bad disks in one power cut | 2 | 2,858 | 2,742 | |
| 3 | 724 | one node lost, and the others rebooted | 1 | 187 | 641 | P47, a known issue |
| 3 | 728, 729 | no file descriptors; a folder with another partition's files | 2 | 1,874 | 5,124 | |
| 4, 4, 5 | 730, 731, 732 | a disk from before it joined; a rolling drain; a disk emptied after a drain | 3 | 5,616 | 11,454 | |

**In these 22 runs, with 138 faults, 51,358 saved writes and 113,026 checked answers, no saved write was lost, no answer was wrong, and no node died.**
Of 32 lies that were planted in records with faults, the checker caught 31 under the right promise. It reported the other, a stamp that is ten seconds ahead, under P2 and P30
and not P42. In the record without faults it caught that one too.

Each of the 172 cases of former bugs was run once, and 171 hold. The other is the power cut long after a node was lost, a known issue. A minute of random power cuts lost nothing.

### The project's fault test

| faults | nodes | seed | number | writes saved | answers | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| `--all-faults --changes` | 3 | 740 | 46 | 138,995 | 100,566 | Passed. |
| `--all-faults` | 3 | 741 | 45 | 113,488 | 81,152 | Passed. |
| `--changes`, with full and old disks, recoveries and restores | 5 | 742 | 17 | 45,627 | 44,921 | Passed. |

Twice the test damaged a file in a `former-*` folder, which no longer serves, so those two faults tested nothing.

### Direct tests of what had changed

The record's writes and answers are small, so these were added. All had three nodes.

- **Writes in parts.** One client overwrote 100,000 rows of a table of 103 columns again and again, while nodes were killed, cut off and emptied. The first run failed, by finding 2.
  The second was ended by a mistake in the test, which took a `57P03` from one layout at the end for a failure. Neither got as far as checking its answers.
  In the third, with 14 faults and 27 saved writes, all 1,906 answers were whole and fresh, and 1,226 more queries failed with `57P03`.
- **Answers that lose a node.** Cursors over 400,000 rows that were being corrected lost a node to a kill, a stop or a cut. Fourteen answers of seven shapes had just the rows of their snapshot.
  The eighth shape, `LIMIT 300000`, failed both times with `53200`, which is the known issue of sorts that do not spill.
- **Series that are let go of.** Nodes of 512 MiB took late rows for eight partitions of 10,000 tags of 2 kB, through nine faults. All 761 answers were right. Of 836 writes, 320 were refused with `53200`.
  A first try ended in its set-up, which did not wait after that documented refusal.
- **Unreadable logs and full disks.** In 20 rounds under load, reads of the log failed for 21 s, or the disk was full for 8 s, or both, on one to three nodes, and often the power was then cut.
  No node exited, and every layout had the right rows after 19 of them. The other round is finding 4, and ended its run.

### What it found

1. **A pinned stamp between two parts of a write saw half of it** (P10): 55,680 of 100,000 rows. The cluster had never given out that stamp. It is [refused now](bugs/writes/part-of-a-write-was-seen.md).
2. **A replica was not rebuilt in 90 s under back-to-back overwrites** (P47), at a load of over 200. It is now a known issue. Replicas lag under that load at 860ddf4 too.
3. **A node whose connections are reset stalled the others for over 2 s** (P54): for 3.6 s at a load of 235, and 3.8 s at 72. On a quiet machine, 11 such faults stalled them for at most 1.3 s, so the load may be the cause.
   At a load of about 150, the fault test saw 2.2 s for one cut, and 2.0 s and 3.6 s for cuts of one node after another. At 160 to 240, it twice saw over 4 s for one full disk, each within a second of another node's return with an old or damaged disk.
4. **A replica was listed as `ready` just before it had to be copied.** Its disk had been full until a moment before, and a query that was forced to its layout failed with `57P03`. That error is allowed.

### What was not checked

- The direct tests of the first check were not repeated.
- Snapshots from a time that the disks have forgotten, restores with slow clocks, and a founder that founds a rival, beyond the cases of their former bugs and the faults above.
- All that the first check left out.

## A fourth check, of 53d1606

Someone else again, who wrote none of the code, checked in the same way, with new seeds. The machine's load was between 50 and 254.
Reviews found and fixed more bugs meanwhile.

### The record

| nodes | seeds | faults | number | writes saved | answers checked | promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 820 | none | 0 | 738 | 1,719 | |
| 3, 5, 7 | 823, 825, 827 | the mix, with 28 of its 29 kinds | 61 | 15,317 | 30,594 | P54, once |
| 5, 3 | 826, 837 | restores, forced recoveries, damage, a wrong clock, several faults at once | 14 | 6,964 | 14,607 | |
| 5 | 835, 836 | cuts, one way or both, to chase finding 3 | 40 | 4,055 | 8,605 | |
| 3 | 821, 822, 824 | a machine resumed with its mark; two bad disks in one power cut; the founder's early disk | 3 | 2,239 | 4,801 | |
| 3 | 830, 831 | a folder with another partition's files; no file descriptors | 2 | 1,968 | 4,865 | |
| 4, 4, 5 | 828, 829, 832 | a disk from before it joined; a rolling drain; a disk emptied after a drain | 3 | 6,321 | 13,499 | |
| 3 | 833 | one node lost, and the others rebooted | 1 | 329 | 929 | P47, a known issue |

**In these 17 runs, with 124 faults, 37,931 saved writes and 79,619 checked answers, no saved write was lost, no answer was wrong, and no node died.**
The checker caught all 30 lies that were planted in the record of seed 821. In that of seed 820 it caught 29, and had no place for the other.

Each of the 172 cases of former bugs was run once, and 171 hold. The other is the power cut long after a node was lost, a known issue.

### The project's own tests under faults

| test | seed | faults | writes saved | answers | outcome |
| --- | --- | --- | --- | --- | --- |
| the fault test, `--all-faults --changes` | 840 | 46 | 74,270 | 53,203 | Passed. |
| the fault test, `--all-faults` | 841 | 44 | 91,257 | 64,113 | **Failed**, by finding 1 alone. |
| `under_faults/protocols.py`, twice for 120 s | 842, 844 | 32 | 8,963 | 7,127 | Passed. |
| `under_faults/shortcuts.py`, twice for 120 s | 843, 845 | 15 | 3,487 | 12,681 | Passed. |

With seed 840, a one-way cut stalled the other nodes for 6.4 s while an emptied node had yet to be admitted, so that two of three were away.
A stop stalled them for 3.0 s, just over a second after a forced recovery that had emptied a disk. Neither is counted under P54.

### Direct tests

Each of the 26 promises that the third check had left out, or had checked only by the cases of their former bugs, got a short test on real processes.
All held but P83, and [the list](the-numbered-promises.md) says what each covered. These were added for what had changed lately, and held:

- **Forks.** A machine was resumed so that 30 saved rows were lost, as in the known issue. Their holder then returned: at once, after six restarts of the others, or without its mark.
  Each time the fork was reported, and the holder had all the rows after `recover --lost`.
- **Rehearsals.** Copies that were made one by one under load ran at other addresses, with and without `--rehearsal`, while the real cluster lost a node and then its power.
  Neither side took anything from the other, and the copies refused the real cluster's snapshot.
- **Bulk writers.** One client overwrote 40 MB back to back, at least 38 times, while a node was killed and two were emptied. Every answer was whole, and each rebuild took under 15 s.
- **Stamps within a write.** Of the 80 stamps around a write in parts, three were refused, and the others had all of it or none.
- **Answers that lose a node.** Cursors of twelve shapes, with and without stages, lost each of their three replicas in turn. All 24 had the rows of their snapshot.
- **Flight SQL.** Forty uploads at once to a node of 512 MiB were all saved whole, and a long answer was whole although another node was killed.

Most were first tried on an earlier program, where some mistakes in the tests were mended. Two more showed on 53d1606, and those tests were mended and run again. One expected `FINISH UPGRADE` to be
refused when there was nothing to finish, and one took the refusal of a stamp within a write for a failure. The test of P67 met all its assertions, but the harness marked it as failed,
since the log's library panics at a failed fsync. The node then stops, as documented.

### What it found

1. **A current row was refused as older than the retention** (P43), with `22008`. All nodes had been restarted with two clocks 1,000 days ahead, and the write came in the very moment at which the cluster's time moved back.
   From reading, `for_retention` takes the offset as of the snapshot's stamp, but the unconfirmed outage from the latest catalog, which no longer has one. Nothing was lost.
2. **Over 100 nested `CASE`s failed with `42601`** (P83), as a syntax error, and not with `54000`. That has been fixed since.
3. **One query stalled for 2.95 s during a one-way cut of another node** (P54), at a load of 175. It had begun just before its own node was cut off for 3.3 s, and ended 3.5 s after that cut did.
   It waited 6.3 s for one replica, which fits TCP's backoff. Eight more cuts of a node and 32 more one-way cuts did not show it again.

### What was not checked

- The faults of the known issues that lose rows, beyond the record's forms of them and the forks above. Their own tests show them.
- Reads of the log that fail, and a node's memory, beyond the cases of their former bugs. SQL's grammar only in its limits and in literals.
- Stalls on a quiet machine, real power cuts, separate machines, zones and large tables.

## A fifth check, of 9cf3e85

Someone else again, who wrote none of the code, checked in the same way, with new seeds and more weight on restores, recoveries and changes of address.
The machine's load was between 108 and 400. Each run was made once. **In 68 runs, with 878 faults, no saved write was found lost, no answer was wrong, and no node died.**
Twelve runs failed: one by a known issue, and the others by findings 1 to 3. A rolling restart, or several faults at once, counts as one fault.

### The record

| nodes | seeds | faults | number | writes saved | answers checked | promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1003 | none | 0 | 541 | 1,370 | |
| 3, 5, 7 | 1005, 1007, 1009, 1050, 1052 | the mix, with each of its 29 kinds | 97 | 28,316 | 56,829 | P54, once |
| 3, 4, 5, 7 | 1001, 1008, 1012, 1025, 1026, 1032, 1035, 1036 | restores, forced recoveries and new addresses, among other faults | 77 | 23,271 | 47,407 | |
| 3 | 1055 | old and emptied disks, crashes of all, several faults at once | 12 | 8,248 | 19,982 | |
| 3 | 1030 | links that lose packets, and kills, to chase finding 4 | 28 | 7,015 | 14,703 | |
| 3, 5 | 1011, 1038, 1042, 1062 | a machine resumed with its mark | 4 | 4,902 | 11,919 | |
| 3, 7 | 1013, 1037, 1043 | two bad disks in one power cut | 3 | 2,326 | 2,858 | none: the cluster refused, as it must |
| 3 | 1015, 1019, 1022 | the founder's early disk; a folder with another partition's files; no file descriptors | 3 | 2,567 | 6,195 | |
| 4, 4, 5 | 1016, 1017, 1023 | a disk from before it joined; a rolling drain; a disk emptied after a drain | 3 | 5,303 | 10,822 | |
| 3 | 1021 | one node lost, and the others rebooted | 1 | 211 | 669 | P47, a known issue |

These 30 runs had 228 faults, 82,700 saved writes and 172,754 checked answers. The checker caught all 32 lies that were planted in the records of seeds 1003 and 1008.

Twelve runs of a minute, each with its own seed, cut the power 280 times at a random call on a file, and dropped what was not synced. They lost nothing.
Each of the 172 cases of former bugs was run once, and 171 hold. The other is the power cut long after a node was lost, a known issue.

### The project's fault test

| faults | nodes | seeds | number | writes saved | answers | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| `--all-faults` | 3 | 1010 | 39 | 76,944 | 51,739 | Passed. |
| `--all-faults --changes` | 3 | 1002 | 42 | 81,327 | 56,958 | Passed. |
| the same | 5 | 1027 | 32 | 77,231 | 77,774 | **Failed**, by finding 3. |
| one round of `restore,recover,readdress`, as in CI | 4 | 1000, 1040, 1044, 1061, 1066, 1070 to 1075 | 47 | 82,687 | 77,033 | **Nine of eleven failed**, by finding 1 alone. |
| longer runs with `restore` and `readdress`, most with other faults too | 3, 4, 5, 7 | 1006, 1014, 1024, 1031, 1033, 1034, 1039, 1051 | 80 | 153,696 | 150,143 | Passed. |
| `restore,recover,readdress,lose` | 7 | 1020 | 5 | 6,273 | 6,368 | **Failed**, by finding 2. |
| kills, cuts, reboots and lost replies | 3, 7 | 1053, 1054, 1060 | 125 | 126,867 | 99,973 | Passed. |

### What it found

The README's known issues say which of these are still open.

1. **A query that had pinned nothing failed with `72000`** (P19), "from before the cluster was recovered". Such queries had waited for a majority on the survivors, and failed in the moment
   of `recover --lost`. Five to ten did in each of nine runs. Most were fresh, and some had a `max_staleness`. Only `57P03` and `53000` are allowed.
2. **The survivors of a lost node also wait after clean stops** (P47). One node of seven was lost, and 0.4 s later all were stopped with SIGTERM and started without their marks.
   The partitions that had a replica on the lost node took no more writes, so that run could not read its rows back. On three nodes it showed whether the two survivors stopped together or in turn,
   and with their marks they served after 3 s. The cause is that of [the known issue](bugs/cluster/survivors-wait-for-a-lost-node.md), which spoke only of unclean reboots.
3. **A replica was still `sorting` 90 s after the faults had ended**, at a load of 300. It voted already, and the cluster was whole 35 s later. Sorts run one at a time and at a low priority,
   so this is put down to the load. It was not tried on a quiet machine.
4. **A write stalled for 4.8 s while another node's links lost one packet in five** (P54), at a load of 174. That is one of 60 losses of a node that the record timed. Thirteen more faults of that kind,
   with 2% to 35% lost and at a higher load, stalled the others for at most 1.5 s. Whether the system or the load caused it is not known.

### What was not checked

- Any commit after 9cf3e85.
- The direct tests of the earlier checks were not repeated. Promises outside the record were checked only by the cases of their former bugs.
- The faults of the known issues that lose rows, beyond the record's forms of them. After two bad disks the cluster refused, so not all of its rows could be read back.
- Stalls on a quiet machine, real power cuts, separate machines, zones and large tables.

## A sixth check, of 2128ddf

Someone else again, who wrote none of the code, checked in the same way, with new seeds. **In 92 runs, with 2,005 faults, 934,097 saved writes and 866,219 checked answers,
no saved write was found lost, no answer was wrong, and no node died.** Most of those faults were quick kills and cuts, and only 141 were in the record.
Nine runs failed: one by a known issue, and the others by findings 1 to 3.

The machine's load was between 170 and 805. It was over 500 for four minutes, because the checker had by mistake left the runs of an earlier commit going beside these.
About 230 tasks were then waiting for the disk. The seven runs that failed in those minutes were each made once more with the same arguments, at a load of about 200 to 300, and passed. Both are counted.

| test | faults | nodes | runs | number | writes saved | answers | failed seeds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the record | the mix | 3, 5, 7 | 7 | 89 | 25,270 | 52,051 | 4010 and 4011, by finding 2 |
| the record | restores, forced recoveries, new addresses, damage, a wrong clock | 3, 5 | 4 | 18 | 5,648 | 12,760 | 4015, by finding 2; 4012, by finding 3 |
| the record | old and emptied disks, crashes of all, several faults at once | 3, 5 | 2 | 25 | 9,396 | 18,363 | |
| the record | each of the nine faults behind bugs of 860ddf4 | 3, 4, 5 | 9 | 9 | 7,038 | 17,248 | 4027, by finding 1; 4031, by the survivors' reboot, a known issue |
| the fault test | `--all-faults`, twice with `--changes` | 3, 5, 7 | 5 | 197 | 254,726 | 242,831 | |
| the fault test | `restore,recover,readdress` | 3, 4 | 6 | 32 | 43,772 | 42,096 | 4004, 4013 and 4014, by finding 2 |
| the fault test | kills, cuts, reboots and lost replies | 3, 5, 7 | 43 | 1,286 | 588,247 | 480,870 | |
| power cuts | at a random call on a file, dropping what was not synced | 3 | 16 | 349 | not counted | not counted | |

The seeds were 4000 to 4032, 4100 to 4147, and 4200 to 4203. The checker caught all 29 lies that were planted in two records, and had no place for three others.

Of the 172 cases of former bugs, 169 held at once. Two timed out in their set-up in those four minutes, and held when they were run again. The other is the power cut long after a node was lost, a known issue.
The 27 direct tests of the fourth check were repeated, and all met their assertions. As then, the harness marked that of P67 as failed, since the log's library panics at a failed fsync.

### What it found

1. **Stamps got 2.2 s ahead of the time** (P42), while the catalog's lead changed hands 33 times in 2.1 s. A direct test then brought that about at will. On five nodes, all logs' fsyncs hung for 0.6 or 1 s,
   and the catalog's leader was frozen for 0.7 s just after. Each time 43 to 66 leaders followed, and stamps were 3.8 s ahead after the first time and 8.8 s after the fourth. 860ddf4 reached 5.2 s.
   From reading, a new leader takes its followers for prompt until their first reply to a heartbeat, so nodes whose disks have all stalled hand the lead on in a circle. It is [a known issue now](bugs/cluster/hand-overs-push-stamps-ahead.md).
2. **Six clusters missed the limits for recovering** (P47) at a load of 700 to 800. Three were not ready 150 s after a fault, and three opened no window in time after a recovery. The latter three were whole by the end of their runs.
   All six failed in the same minutes, and this is put down to the host's disk.
3. **The checker was wrong once** (P75). It expected two reads at a pin to be refused after `recover --lost 3,5`. But node 5 was still drained, since its `UNDRAIN` had failed with `57P03`. So no group had lost its majority, and no epoch began.
4. **Stalls** (P54) prove little at such a load. The record timed 43 losses of a node, and one stalled the others for over 2 s: 5.9 s, at a load of 431. The fault test timed 577, and 44 did, for up to 110 s.
   Of those, 39 were in the runs' first five minutes, as the load rose to its peak. Four more were for 2.5 to 9.6 s at a load of about 420, and one for 2.2 s. Each of these five began within 3 s of the end of another fault.

### Two earlier commits

- **8353325** had 24 runs with 537 faults, at a load of 117 to 405, and none failed. Five had `restore,recover,readdress` in the fault test, and no query got the `72000` of the fifth check. Three losses of a node in the record
  stalled the others for 2.2 to 2.6 s, at a load of about 400. In the fault test seven did, for up to 6 s, each within 2 s of another node's return.
- **ab5c178** had seven runs with 136 faults, which passed. Eight more were killed unfinished, and prove nothing. One of those histories has rows that no recorded write had sent, from its last two seconds on, which fits writes that were under way at the kill and so were never recorded.
  Only 45 cases of former bugs were run. At the peak of the load two failed in their set-up and one timed out, and those three held on 2128ddf.

### What was not checked

- The faults of the known issues that lose rows, beyond the record's forms of them. After two bad disks the cluster refused, so not all of its rows could be read back.
- The record had no run without faults. It had each of the nine faults behind former bugs only once.
- Stalls on a quiet machine, real power cuts, separate machines, zones and large tables.

## A seventh check

Someone else again, who wrote none of the code, repeated the record once the nodes named their cluster, surveyed their peers at every start, and demoted silent voters.
**In these 44 runs, with 239 faults, 111,698 saved writes and 238,552 checked answers, no saved write was found lost, no answer was wrong, and no node died.**
The nodes' folders were on tmpfs, so that their marks counted. The load was mostly between 100 and 360 on 32 cores, and reached 640. The last commit had all of that round's fixes.

| commit | faults | nodes | seeds | runs | number | writes saved | answers | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b6c96b9 | none | 3 | 1080 | 2 | 0 | 620 | 2,131 | |
| b6c96b9 | the mix | 3, 5, 7 | 1083 to 1087 | 3 | 46 | 11,149 | 19,863 | 2, 4, 5 |
| b6c96b9 | restores, forced recoveries, damage, a wrong clock | 5 | 1085 | 1 | 7 | 3,595 | 8,037 | |
| b6c96b9 | the nine faults behind bugs of 860ddf4 | 3, 4, 5 | 1083 to 1085 | 9 | 9 | 10,433 | 20,086 | 1, 3, 4 |
| b6c96b9 | power cuts, old disks, an overdue node, a zone, an emptied founder | 3, 5, 6 | 1080 to 1095 | 5 | 37 | 15,681 | 32,601 | |
| aff1c63 | some of each | 3, 5, 7 | 1083, 1103 to 1117 | 9 | 74 | 32,935 | 76,803 | 3, and the known stall under resets |
| aae54ae | the mix | 3, 5, 7 | 1123 to 1127 | 3 | 45 | 15,587 | 28,786 | 2, 4 |
| aae54ae | restores, forced recoveries, damage, a wrong clock | 5 | 1125 | 1 | 4 | 4,512 | 8,240 | |
| aae54ae | the nine faults | 3, 4, 5 | 1123 to 1125 | 9 | 9 | 12,418 | 31,449 | 3 |
| aae54ae | power cuts, a restore, an overdue node, a zone, an emptied founder | 3, 6 | 1123, 1126 | 2 | 8 | 4,768 | 10,556 | |

Four short runs of b6c96b9 recorded too little to count by themselves. Their faults came again on later commits.
The 26 cases of former bugs about failing disks and access hold on b6c96b9. Two of them first failed with their marks on a disk, where marks do not count, and held on tmpfs.

### The checker had to change

As it was, it could not set up a restore or grow a lone node. It also took every column that a write had left alone for a breach of P18, and every power cut for one of P27 and P42.
It now works out each row column by column. A pin may be refused, and stamps may leap, only between the moment when a second node loses its mark and the cluster's next being ready, or in a recovery.
After a power cut a pin must be refused. `now()` says how far stamps have leapt, so the old bound holds on. For 8 of 40 leaps no `now()` was recorded, and their first stamp stood in for it.
Runs of their own added clients for bad lines, `DO NOTHING` and cluster ids.

It caught all 46 planted lies, of which 14 are new. Records from the busiest minutes had no place for some of them. On the last release it reports P13, as it should.

### What it found

1. **A leader that woke from a pause demoted a live node, and four partitions stopped for good** (P47). It had been frozen for longer than `grace`, and counted that as its peer's silence. It also still took the third node
   as answering, whose old disk had been retired meanwhile. That left two voters, one of them gone. A group now [falls to two voters](overdue-voters.md) only once the other has answered a new question.
   It is a race: the same seed passed twice more without the fix, so its passing with the fix shows little. A node's own pause still counts as its peers' silence.
2. **A node whose links lose one packet in five stalls the others** (P54). The fifth check saw this once, and could not tell the system from the load. So that fault was made 16 times on seven nodes, beside the last release.
   Writes stalled for over 2 s eight times, and for up to 7.6 s. On the last release it was ten times, and 9.0 s. In seven of the eight the node led the catalog, and the stall ended soon after another took over. It is a known issue now.
3. **Survivors that are rebooted within `grace` wait for a lost node** (P47), as the guarantees say.
4. **Four stops by SIGTERM took 5.0 to 7.1 s** (P61), at a load of over 200. This is put down to the host: `kill -9` took 5.3 s in the same minutes, and dying nodes were seen to wait for their threads of low priority to be scheduled.
5. **A long answer ran into its client's deadline of 25 s** after a rolling restart (P53). It had had 0.2 s of CPU time, at the analysts' low priority, and `verify` took 14 s beside it. This is put down to the host too.

### What was not checked

- Clones, a replacement that meets its original, forks and what is set aside, a machine resumed with its memory, and repairs that lack room.
- The other cases of former bugs, the direct tests and the project's fault test.
- After two bad disks the cluster refused, so not all of its rows could be read back.
- Stalls on a quiet machine, fsync, real power cuts, separate machines and large tables.

## An eighth check

Someone else again, who wrote none of the code, checked once the memtable, the log's entries, merges, the scan engine, the tiles, the routing and the swap of voters had been replaced,
and ordinary tables added. **In these 36 runs, with 320 faults, 163,602 saved writes and 241,426 checked answers, no saved write was found lost, no answer was wrong, and no node died.**
The program was optimised, without debug assertions or overflow checks. The nodes' folders were on tmpfs. The load was between 60 and 360 on 32 cores, so the clients did less than in earlier checks.

| commit | test | faults | nodes | seeds | number | writes saved | answers | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b1883de2 | the record | the mix | 3, 5, 7 | 9143, 9145, 9147 | 43 | 5,862 | 11,557 | 2, 3 |
| b1883de2 | the record | restores, forced recoveries, damage, a wrong clock | 5 | 9155 | 5 | 1,871 | 3,808 | |
| b1883de2 | the record | eight of the nine faults behind bugs of 860ddf4 | 3, 4, 5 | 9156 to 9159, 9161 to 9163, 9165 | 8 | 6,300 | 13,747 | 4 |
| b1883de2 | new clients | none; moves, rebuilds, kills, cuts, damage | 3, 4, 5 | 9142, 9152, 9164 | 28 | 14,434 | 21,278 | |
| b1883de2 | panels under faults | its own | 4 | 9150 | 15 | 4,406 | 10,456 | |
| b1883de2 | the fault test | `--changes`, with kills and lost, old and damaged disks; `replace-disks,kill` | 4 | 9151, 9170 | 18 | 27,492 | 27,401 | **1** |
| 78595f42 | the record | none; the founder's early disk; two bad disks | 3 | 9168, 9173, 9174 | 2 | 1,992 | 5,059 | |
| 78595f42 | new clients | moves, rebuilds, kills, cuts, damage | 3, 4 | 9166, 9167 | 33 | 19,592 | 32,205 | 2 |
| 78595f42 | panels under faults | its own | 5 | 9169 | 12 | 6,272 | 18,169 | |
| 78595f42 | the fault test | `--changes`, with kills, bad links, and old and damaged disks | 3 | 9175 | 16 | 19,742 | 15,645 | |
| 0a5d8342 | the record | the mix | 3, 5, 7 | 9183, 9185, 9187 | 51 | 8,845 | 19,576 | 2 |
| 0a5d8342 | new clients | moves, rebuilds, kills, cuts, damage | 4 | 9184 | 15 | 5,501 | 6,299 | |
| 0a5d8342 | panels under faults | its own | 3 | 9186 | 14 | 4,873 | 9,536 | |
| 0a5d8342 | the fault test | 9151 again, after the mend; the default faults with `--changes` | 4, 5 | 9151, 9188 | 31 | 24,544 | 21,445 | |
| 0abe02b0 | the record | the mix; restores and recoveries; losses of one node | 3, 5, 7 | 9193, 9195, 9197 | 22 | 5,860 | 13,343 | |
| 0abe02b0 | new clients | moves, rebuilds, kills, cuts | 4 | 9194 | 7 | 6,016 | 11,902 | |

Seed 9163, with two bad disks, recorded too little to count by itself, so that fault came again as 9174. Two runs of the founder's disk (9160, 9172) ended in the checker's set-up,
which had not restarted the lone node with a `join` list. They, three trials of the checker and one run of the last release are not counted.

### The checker

The record was adapted anew, as in the seventh check: rows are worked out column by column, and pins may be refused and stamps may leap only after a second node has lost its mark.
It caught all 32 planted lies, in the records of seeds 9168 and 9155. Busier records had no place for three or four of them, and none was missed. Nobody else has reviewed this adaptation.

The *new clients* ran on the record's cluster and faults, in place of its readers and half of its writers.

- Four each owned a table and a copy of it in DuckDB. They sent new and late rows, single corrections, nulls, new tag values, and `UPDATE` and `DELETE` by value. Between writes they refreshed panels
  through any node and layout, and some at earlier pins. Each answer had to be DuckDB's: exactly, or within 1e-11 in a panel with a mean or a variance. A new tag value was asked for just before and after its first write.
  A row that was dropped from an answer on purpose was caught.
- Four raised counters by `UPDATE`, read them through a view, raced for keys of an ordinary table, and made a table, its rows and a view in one transaction.

### What it found

1. **Two `ADD COLUMN IF NOT EXISTS` of one name at once failed one with `42701`** (P19). This was new with ordinary tables. On 78595f42, three clients in step met it in 38 of 90 statements.
   `DROP COLUMN IF EXISTS` failed likewise in 23 of 45, and `CREATE OR REPLACE VIEW` in 30 of 45. cb9488c4 decides such a statement again, and on 0a5d8342 none of them failed.
2. **Eleven of 86 losses of one node stalled the others for over 2 s**, and for up to 7.9 s (P54). All were at a load of over 220. Three of the four longest fell during a benchmark that had priority,
   and before the fourth, writes took 3 to 5 s without a fault. Three others were resets or lost packets, a known issue. None of the 42 at a load of under 200 took over 2 s, so this is put down to the host.
   The fault test, whose faults overlap, saw 53 s while disks were emptied in turn, at a load of over 300. At about 150 that took 6.4 s, and 9.5 s on the last release beside it.
3. **One stop by SIGTERM took 5.8 s** (P61), at a load of over 300. The node had left its receipt after 0.3 s. The seventh check saw the same.
4. **Survivors that are rebooted within `grace` wait for a lost node** (P47), as the guarantees say.

### What was not checked

- Any commit after 0abe02b0, and `--all-faults`: so no full disks, zones, or clocks that are wrong together.
- A copy that is damaged between a move's two checks. Damage and moves came only one after the other.
- Panels whose table is written while they run, beyond those of the record and of panels under faults. Each new client waited for its own write.
- [Tag values of writes that a forced recovery lost](bugs/memory/tags-of-lost-writes.md), which a review found meanwhile. The new clients ran through no recovery.
- The cases of former bugs, and the direct tests.
- Overload, caches that are full, stalls on a quiet machine, fsync, real power cuts, separate machines and large tables.

## A ninth check

Someone else again, who wrote none of the code, checked the new features and shortcuts. **It found a leak of hidden rows and a needless error, both since mended, and two runs of the fault test failed.**
In 12 runs, with 120 faults, 124,932 saved writes and 144,061 checked answers, no saved write was found lost, no answer was wrong, and no node died. The two that failed were not read back at their end.
The program had no debug assertions, its folders were on tmpfs, and the load was between 15 and 155 on 32 cores.

| commit | test | faults | nodes | seeds | number | writes saved | answers | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a40e47eb | the fault test | the default ones | 3 | 20301 | 24 | 25,686 | 19,663 | |
| a40e47eb | the record | the mix | 3 | 20303 | 8 | 1,943 | 4,414 | **2** |
| a40e47eb | panels | none; kills, pauses, an emptied disk | 3 | 20310, 20311 | 8 | 2,214 | 6,740 | **2** |
| 4afcca97 | panels | none | 3 | 20313 | 0 | 3,897 | 13,385 | **2** |
| 4afcca97 | the record | restores, a forced recovery, a wrong clock | 5 | 20305 | 4 | 2,602 | 6,128 | |
| 4afcca97 | the fault test | `kill,wipe,roll-back,reboot,corrupt-segment,corrupt-manifest,lose,restore,recover,rolling` | 4 | 20302 | 8 | 19,997 | 18,063 | **4** |
| 6bcc8bb0 | the record | the mix: 20303 again, after the mend | 3, 5 | 20303, 20315 | 29 | 8,877 | 20,168 | 7 |
| 6bcc8bb0 | panels | kills, pauses, reboots, emptied disks | 4 | 20314 | 11 | 2,395 | 8,010 | |
| 6bcc8bb0 | the fault test | `kill,pause,isolate,wipe,roll-back,corrupt-segment,lose,restore,recover,rolling` | 4 | 20304 | 11 | 37,362 | 30,563 | **3**, 6 |
| 6bcc8bb0 | the fault test | the default ones | 5 | 20306 | 17 | 19,959 | 16,927 | |

The record is the eighth check's, unchanged. The fault test always had `--derived --layouts --changes`, and its driver was from before 743a99ae.

### The new promises

| promise | how it was checked | result |
| --- | --- | --- |
| Plates, refreshes of changed buckets, short rankings, distinct counts, `lag`, time-weighted means, counters and local plans change no answer. | The panels. 2,316 answers against PostgreSQL, with NaN, -0, nulls and a turbine in several shards. 720 against plain scans, on tables of a million rows. | held, but see below |
| New layouts, or a new `time_window`, change no answer. | The panels changed both, and the fault test the layouts. | held |
| Sparse history gets long windows, and a continuous aggregate equals its query. | 864 answers against PostgreSQL, over windows of 4 to 512 days and four kinds of bucket, computed and stored. The panels and the fault test. | held |
| A materialized view is replaced at one stamp. | The fault test. | held; 6 |
| A policy holds through every view, cache and pin, and no error or plan quotes a hidden row. | 8,555 of the panels. Twelve views through renames, expiry and a truncation, and some through the trash and a backup. | **1**, **2** |
| `migrate` copies PostgreSQL's rows, or says what it has not. | Ten small tables with odd types and names, duplicates, later changes and a policy. | 5 |

The *panels* are four clients, each with a table and a copy in DuckDB. They refreshed 30 kinds of query, some at earlier pins. In between they sent late rows, corrections and deletions, moved turbines to other sites,
and changed layouts, windows and policies. Answers had to agree within 1e-9, and a fifth also bit for bit with `shortcuts = off`. With DuckDB held back by one write, 151 of 535 answers were reported.

**This check missed a wrong answer that was there.** 4afcca97 could read one cohort with another's clock, which the whole fleet's benchmark found and 0dc3db86 mends. The panels passed on it, and so did tables with gaps that were made to show it.

### What it found

1. **A materialized view showed rows that a policy hides,** once a plain view beneath it was replaced by one that no longer read the table. 18b22711 mends it. The stored view now stays refused to such users, even after a refresh.
2. **A `SELECT` failed with `40001` if its user's rights changed as it began** (P19). Twenty refreshes of a view that the user never read failed 52 of 933. The first guess was that a change which had returned did it, but 100 such did not.
   Since 18b22711 the query begins again. Of 2,589, none then got `40001`, and one got `57P03` while its role was changed without a pause.
3. **`recover --lost` was refused for 90 s over a partition of no live table,** and advised naming a live node too. `system.replicas` did not list it, so it is taken to be one of the trash, where drops and refreshes had left 221 entries.
   That node had been emptied 80 s before, and still lacked 82 replicas: about three were rebuilt a second, and fewer after another node was lost. The fault test judges by `system.replicas`, took the cluster for whole, and went on to lose nodes. Not mended in this check.
4. **109 of 285 partitions waited for a lost node, after a survivor was rebooted 5.75 s later** (P47). `grace` was 5 s, and the demotions had only just begun. So the price of old disks lasts a little beyond `grace`.
   The fault test counts a reboot as harmless after a loss, which the guarantees do not. Not mended in this check.
5. **`migrate` copied the rows of an inheriting table twice,** there and in its parent. It now lists such a table as not carried.
6. **After a restore from copies, a materialized view was empty until its next refresh.** It had been refreshed 3 s after the copying began, so P73 allows that. The old driver reports four `WrongRows`, and one with 743a99ae does not.
7. **One of the record's 18 losses of a node stalled the others for over 2 s** (P54): 2.5 s, with one packet in five lost, which is a known issue.

### What was not checked

- Any commit after 6bcc8bb0. Seeds 20302 and 20304 were stopped once they were stuck, and their histories checked as they stood.
- Policies by HTTP and Flight SQL, TimescaleDB as a source, and `advise`.
- Full disks, zones, overload, caches that are full, fsync, real power cuts, separate machines and partitions of full size.

The two runs that did not recover, for [the known issues](../docs/known-issues.md) about `grace` and the trash, were of `trefoil-faults --nodes 4 --derived --layouts --changes` with:

    --seed 20302 --duration 150s --faults kill,wipe,roll-back,reboot,corrupt-segment,corrupt-manifest,lose,restore,recover,rolling
    --seed 20304 --duration 130s --faults kill,pause,isolate,wipe,roll-back,corrupt-segment,lose,restore,recover,rolling

## A tenth check, of the release 0.2.0

Someone else again, who wrote none of the server, checked the release build of 9cdc2146. **In 63 runs, with 1,193 faults, 692,490 saved writes and 520,349 checked answers,
no saved write was found lost, no answer was wrong, and no node died.** Four runs failed, by findings 2 and 3, which are the checkers' mistakes. Each run was made once.
The nodes' folders were on tmpfs. The load was between 46 and 465 on 32 cores.

| test | faults | nodes | seeds | runs | number | writes saved | answers | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the fault test | `--all-faults --changes` | 3 | 32001 | 1 | 43 | 70,152 | 41,267 | 1 |
| the fault test | all 37 kinds, in groups; all but one run with `--derived --layouts --changes` | 3 to 6 | 32002, 32003, 32005, 32007, 32009, 32011, 32020, and the ninth check's 20304 | 8 | 77 | 152,056 | 109,194 | 1, **3** |
| the fault test | kills, cuts, reboots and lost replies | 3 to 7 | 32004, 32006, 32008, 32010, 32012, 32021 to 32027 | 12 | 431 | 347,711 | 228,183 | 1 |
| the fault test | `--stalls 1` | 3 | 32090 | 1 | 22 | 13,388 | 8,154 | |
| the record | all 29 of the mix; restores, recoveries, damage, a wrong clock | 3, 5, 7 | 32013 to 32015, 32019 | 4 | 80 | 22,664 | 39,520 | **2** |
| the record | eight of the nine faults behind bugs of 860ddf4 | 3 to 5 | 32033 to 32040 | 8 | 8 | 12,665 | 31,762 | |
| new clients | the mix | 4 | 32018 | 1 | 20 | 10,056 | 14,675 | |
| the ninth check's panels | kills, pauses, reboots, emptied disks | 3, 4 | 32028, 32029 | 2 | 23 | 2,754 | 7,465 | |
| panels, protocols and shortcuts under faults | their own | 3 | 32030 to 32032 | 3 | 44 | 15,804 | 36,046 | |
| slices of the fleet | lag, a slow node, a lost one | 4 | 32016, 32017 | 2 | 4 | 7,395 | 4,057 | |
| long answers | a kill or a stop, up to 0.4 s into each | 4 | 32041 | 1 | 26 | 15 | 26 | |
| power cuts | at a random call on a file, dropping what was not synced | 3 | 32042 to 32061 | 20 | 415 | 37,830 | not counted | |

The fault test's counts are of its main table alone. After each power cut, all three layouts were read back. In half of those runs a name counted only once its folder had been synced.
A *slice* is two partitions of full size, with uneven clocks and a site that sends its history again: `varied` on AVX2 and `mixed` on AVX-512. All their 304 million rows were checked.

Of the 186 cases of former bugs, 185 held at once. One could not set itself up at a load of about 400, and held when it was run again.
The differential test ran 28,821 queries without a finding: seed 32100 with another set of vector instructions on each node, and 32110, 32120 and 32130 with all on AVX2, AVX-512 and none.

Of 62 lies that were planted in three records, the record's checker caught 56, and five had no place. It missed one: a query just after a `REVOKE`, which it excuses for 30 s after a `GRANT` of unknown outcome.
Lies in the new clients' policies, and rows left out of the long answers, were caught too.

### The newer promises

| promise | checked under faults by | result |
| --- | --- | --- |
| An ordinary table takes a key once, and one without a key repeats no row. | `--derived`; new clients | held |
| An `UPDATE`, or a `DELETE` by value, overwrites no change that it did not read. | the same | held |
| A transaction's definitions, and a view's refresh, take effect at one stamp or not at all. | the same | held |
| `REPEATABLE READ` keeps one snapshot, through a view and an aggregate too. | new clients | held |
| A new policy holds from the next statement: by three protocols, through views and aggregates, and at earlier pins. | new clients; the ninth check's panels | held |
| New layouts change no answer, and the change outlasts any fault. | `--layouts`; those panels | held |
| A continuous aggregate equals its query, and outlives its rows. | `--derived`; those panels | held |
| Any one zone can be lost, also with the other disks nearly full. | seed 32002 | held. One of its six losses stalled the others for 2.6 s, in the four minutes of finding 1. |
| A long answer has each row once, bit for bit, although another node fails. | 300,000 odd values as text, binary, `COPY`, Flight SQL, CSV and JSON by HTTP, and both exports | held |

### What it found

1. **Twenty-five of the fault test's 294 losses of one node stalled the others for over 2 s, and for up to 61 s** (P54). Of those, 23 began within 3 s of another fault's end, and the other two took 2.2 and 2.6 s.
   All but one were in the first runs, which the checker had pinned to 14 cores. That was a mistake: for four minutes up to 32 threads queued on each of six cores, while others idled.
   So a node had not caught up when the next one failed, and one stall ran through several faults. Only the longest was traced through the logs: a node had lost its votes after a pause as long as `grace`, and lacked two when the next failed.
   In the ten later runs of kills and cuts, one of 221 losses took over 2 s. None of the record's 35 did, and the 22 of `--stalls` took at most 1.3 s at a load of over 250.
2. **The record took ten refusals of a pin for failures of a rolling restart** (P53), in three runs. Each pin was from before an earlier power cut, and had to get `72000`. With just those excused, the same records break nothing.
3. **The fault test took eleven such refusals for undocumented errors.** `fill-disk` had made the nodes purge expired windows of `--derived`, and pins that saw them got `72000`, as the guarantees say. That checker is not mended.

### The rehearsal

Four earlier builds, from bf39f63e to 7c2caf63, had 46 runs with 512 faults, 359,741 saved writes and 359,276 checked answers, at loads of up to 716. No write was lost and no answer was wrong.

| seed | what failed | cause |
| --- | --- | --- |
| 31004 | 97 of 447 partitions lacked a copy 90 s after a disk was emptied. | The ninth check's finding 3: small replicas were rebuilt at two or three a second. After the mend, this seed got through 15 faults before it was stopped. |
| 31001 | A replica was still `sorting` after 90 s, at a load of 150. | Not proven, since its files were gone. The trash was being rebuilt all the while, which goes first. |
| 20304 | A replica was still catching up after 90 s. | A benchmark had priority, and the nodes' threads waited 170 times as long as they ran. The seed passed on the release. |
| 31008 | After a power cut, the founder's replicas "had lost the entries after 0", in four runs of four. | The rig did not see `trefoil init` make and sync their folder, and so dropped it. The first guess was a missing fsync. The seed passes once `init` runs first. |
| 31002 | The record reported five rows under P18. | Its writers' numbers wrap at 64 bits, and one check's did not. That shows only after five minutes. |
| 31004 | `WrongRows`: a counter had no row, and in the second run a view and its table had none. | All three replicas of the first were on nodes that had been given up. The others were filled while disks were being copied. The fault test was made to allow both, [which was a mistake](bugs/tests/checker-excused-vanished-tables.md). |

Three cases of former bugs had to restart a lone founder with a `join` list, and those that restore copies had to say `--replace` or `--clone`. Nobody else has reviewed these changes, or those of the rig and the record.

Three failures had been left untraced:

- **The stall of 4.2 s with `--layouts`** has nothing to do with layouts. Seed 9 cuts off a node a second after it has emptied another. With `--layouts`, 41 plain cuts and kills took at most 1.2 s.
- **`no_tags`, in `test_materialized.py`, is still not explained.** The guess was the time of day, but it passed at 33 different ones, with those of the failure among them. Three other tests had failed with it, as the host ran out of memory.
- **Nor is the test of [clocks that differ in a pause](bugs/queries/clock-of-another-page.md).** It passed 41 more times, on new clusters at loads of over 100.

### The changes of fault tests

Each change since bf39f63e of a fault test or a simulation, other than the checker's own two, was read. None is less strict. Someone else read those two: each seemed to excuse only a loss that a forced recovery is allowed. [That was wrong.](bugs/tests/checker-excused-vanished-tables.md) Three stories are new, and the seeds of the old ones draw what they drew.
The test of idle cursors now measures the live heap, where it measured resident memory while it was expected to fail.

### What was not checked

- Any commit after 9cdc2146, and debug assertions.
- The three old disks that [can lose writes](../docs/guarantees.md#what-three-replicas-cannot-do), beyond the record's forms of them, and a reboot within a lost node's `grace`. After two bad disks the cluster refused, so not all of its rows could be read back.
- `--all-faults` in one run on five or six nodes. Seeds 31001 and 31004 were not run again on the release.
- Stalls on a quiet machine, overload, upgrades, real power cuts and separate machines.
