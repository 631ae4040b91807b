# Large overwrites can leave followers minutes behind

This bug is still open. An independent review found it, on a very busy host.

**How it shows.** One client overwrote a partition again and again, with writes of about 90 MB in memory that compress to almost nothing. A replica that was being rebuilt did not catch up within 90 s.
While the leader's own store was being repaired, a backlog grew that took three minutes to apply, and a damaged replica found no peer far enough along to copy. No answer was wrong.

**The likely cause.** It was read, not shown. A writer waits for the leader's store alone, and not at all while that is out of service. A straggler slows writers by the size of its log, in which these writes are tiny.

**Why it is not fixed.** No fix was tried. Peers would have to report the decoded bytes that they have yet to apply. There is no test, since no way was found in time to make the lag certain.
