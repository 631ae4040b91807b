# A disk that goes back in time

Raft assumes that a disk never forgets. A restored snapshot of a volume, or a drive that lied about its cache, forgets
votes and acknowledgements and looks just like an honest crash. If A and B saved a write, B is down and A's disk goes
back, then A and C elect a leader without it. In the simulation, trusting a disk after a reboot broke 181 of 2,000 seeds.

A mark in tmpfs settles every restart of the process (`mark.rs`). The hard case is a reboot, which loses the mark. The
member is then in doubt, and `doubt.rs` has the two ways out. This is why they are as they are. The options that were
dropped were dropped by argument and never built, so they have no numbers.

## With a leader: an entry, not a question

The plan was to have the leader confirm, as for a fence, that a majority without the member still follows it. That is
enough for three voters, and not for five. M voted for C in the next term and forgot; the vote is still on its way.
L, D and E confirm. M then helps L and D to commit an entry, E votes for C, and C leads without that entry.

So the leader appends an empty entry, which must commit while the member is silent. C's campaign is older than that
entry, so L, D and E will refuse it for ever. It costs one small entry for each group and reboot. A newcomer takes the
same path, which is what makes it safe to give it the name of a member that was removed.

## Without one: ask twice

The plan was one round of reports, and then to catch up with the most advanced. Both halves changed.

- **One round is not enough.** With 4 of 5, the fifth may be a leader that still holds M's forgotten acknowledgement,
  and gets its third after the reports are in. So the first round only finds the highest term, the voters are moved
  beyond it, and the logs that they report after that are the ones that count. How far beyond? A candidate could be any
  number of terms ahead of everyone, so a pre-vote is now granted only from the term before it. That makes it two.
- **Nobody can catch up without a leader.** Instead the member votes at once, but only for a log that reaches the most
  advanced one reported. That refuses all that its honest self would have refused, and the election does the rest.

Even groups need one report more than their own majorities call for (4 of 4), since a leader may still be counting by
the three voters before. And a leader takes no proposal while a change of voters is under way, one round trip, so that
whoever holds an entry knows which voters committed it.

A voter whose disk is known to be gone is not waited for: it is the one bad disk, so a majority is enough. That passes
2,000 seeds of its own, and gives up on an old disk elsewhere in the group at the same time.

In 100 simulated power cuts, every group had a leader within 2 s of the last node's start.

## What the simulation found

    TREFOIL_SEEDS=0..40000 cargo test --profile checked -p trefoil-log --lib every_upheaval -- --nocapture

These 40,000 seeds pass: 11 million acknowledged entries, 39,000 old disks, 29,000 emptied ones, 231,000 members removed
and 23,000 groups forced by an operator. On the way there:

1. **A committed entry lost** (seed 13610, one in 20,000). Three voters became two, and the change was committed by the
   leader and the member that was leaving. The leader's disk went back. The survey asked "the voters", and the only
   honest holder no longer was one. A floor now covers every commit that anyone reports, and if no voter has it, it
   comes by checkpoint.
2. **Asking the wrong nodes for ever.** An old membership names voters that have left. The member now also asks whoever
   calls on it.
3. **Nobody could stand.** Both voters had skipped to a checkpoint and waited for a leader to tell them the membership.
   Any peer that knows may now say.
4. **A floor that nobody had.** The disk that reported it went back afterwards. A survey is repeated after six seconds
   without a leader.
5. **A forced membership could be ignored**, by a survivor that had heard of a change at the same index. Seen in a trace
   rather than as a failure. Memberships are now ordered by term first.

The new parts of the simulation were themselves wrong five times, and were corrected with no limit, seed or check of
the checker changed. It emptied the disk of a lone founder that had committed by itself, which nothing can survive. Its
operator took a newcomer's empty membership, or no membership at all, for the group's, and never came. It read on from a
log that was asking for a checkpoint. It forgot that a node which was down had an old disk, and took the mark's verdict
for a false alarm. And one story meant an old disk to go unnoticed, but another group's leader gave it away.

To learn what it can see, we removed one rule at a time:

| rule removed | seeds that failed, of 2,000 | how |
| --- | --- | --- |
| a newcomer starts in doubt | 353 | no recovery |
| a reboot puts every group in doubt | 181 | entries lost |
| a newcomer does not report | 84 | no recovery |
| the reports say who votes | 17 | no recovery |
| more than a majority must report | 9 | entries lost, no recovery |
| vote only for a log that reaches the floor | 7 | entries lost |
| vouch only once the entry has committed | 5 | entries lost |
| the survey moves the voters to a new term; a pre-vote only from the term before | 0 each | |
| a silent member confirms no fence; a member in doubt ignores a heartbeat's commit | 0 each | |
| a leader forgets what a member in doubt acknowledged; an old roster is ignored | 0 each | |

So the argument above for asking twice is an argument only: random faults did not arrange it. Each of the last six
rules has a small test of its own.

## The price, and what is not caught

A node that was stopped cleanly has since been spared the first of these, by a [receipt](receipts.md). The others have since been mended, as far as
that is possible, by [what peers remember](bugs/recovery/disk-goes-back-with-its-mark.md) and by [holding a sole voter](bugs/recovery/founders-early-disk.md).

- Of three voters, if one reboots while another is down, the group waits for that one or for `trefoil recover`, though
  both disks are almost surely honest. Its status names the node. The same holds for a group that is down to two voters.
- A voter whose disk goes back to before it joined knows that it has forgotten, and does not report. If another voter
  reboots at the same time, the group needs the operator.
- Two old or emptied disks in one group, with no leader left that remembers.
- A disk that goes back to when its member was the only voter, together with a reboot. It has nobody to ask. For the
  catalog that is the founder's disk from before a second node joined.
- A whole machine resumed from a snapshot, memory included: the mark goes back with the disk.
