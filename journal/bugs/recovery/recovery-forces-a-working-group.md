# A recovery forced a group that had a leader

**How it showed.** In one of three thousand seeds of the simulation of recoveries, two partitions were never readable on every replica
again after `recover --lost`.

**Cause.** The recovery within an epoch judged each group by the catalog from before its three seconds of survey. A move finished
meanwhile, and the new replica took the lead. Nobody that the old catalog named was leading, so a follower was forced to go on alone.

**Fix.** A leader on any node counts. A group whose replicas changed during the survey is not forced, and is left to a new epoch.

**Tests.** `a_group_is_not_forced_while_a_member_that_joined_during_the_survey_leads_it`.

**Cost.** Such a recovery may restart every node.

**Review.** An independent review read the fix, and found nothing wrong with it. The same choice passed over a survivor with a longer log if its store was hollow. Such a group is now left to a new epoch.
