# One voter replaces another by joint consensus

## The problem

A move promoted the new replica and then demoted the old one. For a few round trips the group had four voters and needed three. The two are mostly in one zone, so losing that
zone just then stopped the partition. `test_each_zone_can_be_lost_in_turn` failed one time in 21, and the zone simulation excused up to one storm in 20.

| option | why not |
| --- | --- |
| Promote only just as the successor answers. | This was done already. It shortens the window, and cannot close it. |
| Demote first. | The group has two voters for a moment, and stops with either of the *other* zones. |
| Change both in one entry. | With `a`, `b`, `old` and `new`, the majorities `{a, old}` and `{b, new}` do not meet. |
| **Joint consensus.** | Chosen. It takes the same two entries as before. |

## What it is

Call the voters before the swap O and those after it N. During the swap, J, a decision needs a majority of O and one of N. With three voters that is `{a, b}`, or any three of the four.
So J allows all that four plain voters allowed, and also a majority of those that stay. That holds for any odd number. An even number, one voter, and several changes at once go by single steps, as before:
the log knows no zones, and could not tell who replaces whom.

Only two changes touch J: O to J, and J to N. A swap is never taken back, and nothing else changes meanwhile. If the roster has changed, the swap ends and another undoes it. That cannot block, since whoever can commit in J is a
majority of N. Two ideas that looked harmless are not:

- Demoting an overdue `a` during the swap leaves `{b, old, new}`, whose majority `{old, new}` does not meet `{a, b}`.
- raft-rs can leave J only for N. Going back to O would pass through N in memory, and it commits what it can at each step.

Records and entries have no version, and those of format 12 must be read. So the stored form has no new field: the old voter is listed among the learners too, and the new one is the last voter.

## Why it is safe

Every majority of J is one of O and one of N, so neighbouring memberships' majorities meet, which is all that Raft asks. The rest of the system reads the voters too:

| reader | what it does in J | why that is enough |
| --- | --- | --- |
| commits, elections | raft-rs's own joint majority | |
| fences; a leader's tests for desertion, room and stalls | one function, `Membership::reached_by_majority` | It is the same majority. |
| the survey of a member in doubt | asks enough of O *and* enough of N | Every majority of O, J or N then has two who reported. After the swap, enough of N also covers a leader that still counts by J. |
| lapses | finds one if most of O *or* most of N have no mark | What committed before the swap may be on a majority of O alone. |
| a marked member's bounded wait | ends with a majority of each | So `a` can restart while the zone is away. |
| the term check for stamps, and the look for a majority before a write | count all four, and want three | Three of four is a majority of J. If they are not found, both fall back on a fence. |
| the voters' clocks | are those of N | A leader of J reaches a majority of N. |
| redundancy reports, and `recover`'s test of whether a node can be spared | count all four, and want at least three | They may say "not yet" for the moment of a swap, and never "yes" wrongly. |
| receipts, check-ins | use the catalog's list of voters, not the group's | Unchanged. |
| forced recoveries | write a whole new membership | `adopt` first leaves J. Its test goes from each kind of membership to each other. |

The entry that ends a swap can now commit without `new`. That is like any follower that is one entry behind: `new` had caught up, is in no doubt, and votes when it is asked, whether or not it knows that it is a voter.

## Tests

The zone simulation has lost its excuse, and `cargo xtask test` now has a fault run that loses each zone.
