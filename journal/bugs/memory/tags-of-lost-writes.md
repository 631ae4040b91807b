# A recovered leader knew tags that its peers did not

## The problem

A leader marks a write as one that may add tags unless its own dictionary has all the values. That is sound only while its peers' dictionaries have them too.
After a forced recovery they may not. A replica that takes back the parts of a lost write keeps their series, and a series file may be ahead of a log that has lost its end.
If that replica led, a later write of such a value was not marked. A listing from a peer then still counted as whole, and queries for the value passed over the partition.

It was found by reading. The model of coverage had every dictionary follow its log exactly. It now lets a recovery leave values behind, and finds wrong answers without the mend
(`RecoveredLeaderIsTrusted`). It was not reproduced on real nodes.

| option | why not |
| --- | --- |
| Cut the dictionary back. | Nothing records how long it was before the write, and one that is cut too far is as wrong. |
| Rebuild all replicas from one. | A recovery would copy all the data. |
| **Mark every write of a group whose term shows a forced recovery.** | Chosen. |

## What it costs

While such a partition takes writes, the directory cannot rule it out, so queries go to it as they did before there was one. That ends when it is sealed. Later windows are new groups, and lose nothing.
