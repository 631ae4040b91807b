# The first rolling upgrade

## The problem

Format 18 promised that the next upgrade would go node by node, and no test had run one. Some fixes need a new format, and [the last time](one-format.md) that two releases shared a cluster, 78 questions about the format were spread over 39 files.

## Fixes that wait

| option | why, or why not |
| --- | --- |
| Compare the catalog's format with 20 wherever it matters. | Nothing could tell an operator what is still broken before `FINISH UPGRADE`. |
| A named `Fix` with its format and a line for `status`, which is the only way to ask. | Chosen. The list cannot fall behind the code, and the next release finds what to delete by name. |

## From formats 12 to 17

Their first leader used to raise the format to the previous release's. That would now have left them at 18, with an upgrade to finish that has no way back to offer, and with the fixes off until somebody did.
So the first start marks such a folder as prepared for 20, which turns away any peer that does not know it, and the leader raises the catalog straight to that.

## What is tested

- `tests/upgrades/test_rolling_upgrade.py` goes forward, all the way back and forward again under load. At each stage it makes or reads every kind of object, commits over many partitions, withdraws a right, and compares queries through every node with the old cluster's answers.
  An empty node of each release is filled by the other, and backups go both ways.
- The fault test's `--roll-from` has a round of faults with one new node, with one old node, and after the end. It kills a node within 40 ms of sending `FINISH UPGRADE`.
  Unlike the run from format 17, its checker excuses no torn statement.
- `tests/old_data/format-18.tar.xz` was killed with two open transactions, and with a commit that no replica had applied.

Earlier releases are built in one folder, and two of them have the same version. Their files were unpacked with their commits' times, so Cargo could take one's crates for the other's. They are now unpacked with the present time.
