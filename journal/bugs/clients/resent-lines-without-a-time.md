# A line without a time was saved twice when its request was sent again

**Found by** a reading of the manual against itself.

**How it showed.** The table of statuses said to send a request again after 5xx. Its lines without a time then got another `now()`, and so a second row.

**Cause.** Nothing connected a resend with the first try.

**Fix.** A request that fails, or whose client hangs up, after such lines may have been saved tells all nodes its digest and their time. The next request with that digest takes that time. A node that is killed tells nobody, which stays a known issue.

**Test.** `test_a_fraction_that_meets_a_lock_holds_up_nobody_else_and_its_resend_duplicates_nothing` sends one request through three nodes. The session's test of failures has three such lines.
