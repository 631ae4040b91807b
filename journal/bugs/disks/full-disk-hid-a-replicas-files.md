# A replica was taken for damaged when its folder could not be made again

**How it showed.** The simulation's new storms, in which calls on files fail for a while, started a node while `mkdir` failed with `ENOSPC`. Sound
replicas were reported as damaged, with their files "missing". A local file system of Linux says `EEXIST` first, so this would take another kind.

**The cause.** Opening a replica makes its folder if need be. If that found no room, the folder was taken to be absent, and was not listed.

**The fix.** It is listed in any case, and counts as empty only if it is not there.

**The test.** `no_error_that_passes_ends_a_node_or_outlasts_itself`, at seeds 12 and 37. The fix costs nothing.

**Review.** An independent review read the change, and found nothing. A folder counts as empty only if listing it says that it is not there, and any other error of making or listing it fails the opening, which is tried again.
