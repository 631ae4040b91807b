# Checking release 0.2

The tests open a small folder of format 12. That says little about a real upgrade, or about programs that were written for the old release. [The promises](checking-the-promises.md) are checked apart.

## The upgrade from 9b22ba1

A release build of 9b22ba1 ran four nodes with TLS. It got 2.6 million rows from its own benchmark, a user, a deletion, a backup, and then corrections that were only in its logs.
It was upgraded by the steps of [upgrading.md](../docs/upgrading.md), four times over. In three of them, all nodes lost their power at the 4th, 26th or 81st fsync of the new program, and kept half of their unsynced blocks.

Each time, the old user read the same rows from each layout, the digests agreed, `system.problems` was empty, and the old backup restored to the rows that it was taken of.
`test_old_data.py` now cuts the power in the same way.

## Programs for 9b22ba1

Its own tests are the most complete programs that follow its documents. So 638 of them, in the 25 files about clients, SQL, commands and guides, ran against the new program.
613 passed. Of the other 25:

| tests | why they fail | in the changelog |
| ---: | --- | --- |
| 5 | They expect a refusal of what now works. | |
| 8 | Line protocol saves good lines, and makes tables. | yes |
| 4 | `init` is needed, and there is no file `peers`. | yes |
| 4 | Names are cut, decimal literals are `numeric`, and a write changes only its columns. | yes |
| 4 | `READ WRITE` after a query is refused, where it was ignored. | **no**, until this check |

## Installing

The program was installed outside a checkout from `cargo xtask package`, and by `cargo install --git` from a local clone. Each ran `varied` on one partition of full size, with no miss and no wrong answer.
`cargo xtask old-releases` migrated from formats 3 and 10. dbt, pandas, Ibis and Superset worked as [clients.md](../docs/clients.md) says.

Following the README in a fresh clone found two small faults, both mended. The demo's first hint named a program that was not on the path, and at 1,280 pixels the console cut a label short and left one chart alone in its row.

## What the differential test did not draw

Policies, gap filling, definitions in transactions and changes of layouts had only tests of their own. They now have trials, the first three beside PostgreSQL.
Some 15,000 statements found one difference: `CREATE TABLE AS` drops the precision of a `numeric`. Mending it means carrying modifiers through the binder, so it is a known issue, and the trial writes values that need no rounding.
