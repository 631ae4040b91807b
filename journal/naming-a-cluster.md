# Naming a cluster, and saying what a restore is for

## The problem

Six open bugs had one cause: a node guessed what its operator meant.

| what was seen | the guess |
| --- | --- |
| Three nodes that started without their volumes founded an empty cluster, and saved rows in it. So did an emptied founder. | An empty disk means a new cluster. |
| Real nodes joined a rehearsal of a restore, and answered with its rows. | Copies at these addresses are a real restore. |
| Old machines served beside a real restore. | Copies at those addresses are a rehearsal. |
| After `recover --lost` named two paused nodes, the sides answered with 448 and 384 of 512 rows, although they had met. | A majority that has been serving cannot have been meant. |
| An empty cluster's `backup --keep` deleted another's only backup. | All backups in a place are ours. |
| A replaced password recovered a node that had missed the change. | Whoever knows a password is the operator. |

Each earlier fix had added evidence: a list of peers off the disk, a rival that gives itself up while it is empty, and a verdict on a later
epoch that weighed eight signs and had four outcomes. Every version had a counter-example, because both meanings leave the same bytes on the
disks and the wire. The information has to come from the operator.

## What was built

- `trefoil init` is the only way to found. It leaves an order, which the node carries out once its seeds are all empty.
- A cluster's id is the founding id mixed with the epoch's. It needs no storage, so folders of format 12 have one at once.
- A restore is a clone or a replacement. Epochs with no clone between them are totally ordered, and the lower gives way.
- Without the catalog's majority, a recovery needs a file in the node's data directory, besides the password.

The crates `node` and `catalog` lost 1,609 lines and gained 966. Eight of the new checks were switched off in turn, and each time a process test failed.

## The options

**Should `init` write a whole identity?** Then a second `init` with the same id, on a founder that has lost its disk or on all three nodes,
gives two histories under one name, and only the log's memory of disks could notice. An order costs one question to each seed.

**Does a replacement keep the id?** If it did, or if it accepted clients that name the old one, a client could write to it and then read from
old machines. So clients must name it exactly. Configs are different: a node that names an ancestor loses nothing by joining the
successor, and otherwise every recovery would be followed by an edit on every host.

**Does a node that has been replaced only stop, or rejoin?** Stopping makes a mistake easier to undo, but every lost node that returns then needs an
operator, where it needed none. It rejoins, and keeps its whole disk, from which a mistake can be overruled.

**Two separate replacements.** Stopping both would let one forgotten machine stop a healthy cluster. The later one wins, by a time that always exceeds
its parent's. Wrong clocks can choose the wrong side, whose disks are kept, but cannot leave both serving.

**What proves an operator?** A node's TLS key would leave out clusters that have passwords and no TLS. A secret in the statement would end up in the audit
log. A file needs neither, nor any new syntax.

**Growing from one node.** A copy of a lone node's disk cannot know that others joined later, unless something off the disk says so. The list of peers did,
except in containers, which lose it. The `join` list is in the config, so a lone node admits nobody without one. That costs a restart.

## Wrong guesses

- *The `join` list can replace the list of peers everywhere.* It cannot for the sole survivor of a recovery, whose list names the lost nodes. Waiting for them
  makes each of its reboots need an operator, and not waiting lets its old disk serve alone after a power cut. So a survivor notes whom it admits, in one small file.
- *A replacement meets the old machines anyway, since it calls its lost nodes.* After all nodes are restored elsewhere it has none, and the old
  ones know no new address. The catalog keeps the former addresses, and its voters call them each second.
- *A disk whose files cannot be read can take its epoch from its config.* Configs keep the old id, so the nodes that missed a recovery would have
  vouched for its survivor. The id is in a file's name instead.
- *An id says whose a backup is.* After a total loss, `init` with the old config gives an empty cluster the same id, and its `--keep` would delete
  the only backup. A backup's name also has a hash of something that is drawn at each founding.
- *The 2 s for which a lone node listens after a reboot can go.* It is the only guard when a machine's config goes back with its disk.

## What a review found

Following the documents with the usual mistakes, on real processes, showed these.

- **One id is not one history.** A node on an unmounted volume suggests `init`, and the config supplies the real id. When the volumes came back one at a time, the
  two clusters took each other's nodes for their own. In two runs a sound disk was retired and deleted, and in a third the real catalog forked and stayed down with
  all its disks back. Two forgotten nodes of an earlier cluster also retired all three of a new one. Refusing an id that has been used needs a memory that an
  empty disk lacks. So each founding draws a second id, which only nodes and backups see.
- **An order is no config.** `init` on all three nodes, with no `cluster` set, gave three ids, and two nodes waited for ever for theirs.
- **A copy that waited to be a clone had its original's name and epoch**, and so its lanes. `status` on it showed the original's nodes and exited with 0, and
  `system.queries` was asked of them. It greets with another epoch until it has its own.
- **A founder of format 12 may have peers and no `join` list.** On a disk from before they joined, it answered with one of two rows. Asking operators for a list
  left the default unsafe, so it uses the survivor's file.
- `init` checked the whole config, so the command in `compose.yaml` failed for want of `--advertise`.
- In a shared place, `--verify` vouched for another cluster's backup, and a restore brought that one's table.
- A killed `recover` left its permit in force until the next start. The permit is a lock.

Two conveniences were turned down. `--trust-disk` could default to `--replace` for a copy at its own address, but a rehearsal on a member's machine looks the same.
`recover` could find the data directory from the node's refusal, but then a server would choose where the command writes.

## What is left

A client that names an id cannot tell two clusters apart that were both founded with it.

Old machines that no message reaches serve clients that name no cluster, or the old one. Nothing on the servers can change that. Take a majority that is cut off from the third node. In one run that node has died. In another an operator has recovered it alone. The two hold and hear the same in both, and must go on serving in the first, since that is the loss of one node. Only a message could tell the runs apart: one from the replacement, which calls their addresses each second, or from a client that names the new id. A lease from outside the cluster would do, but there is no outside service.
