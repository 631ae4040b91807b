# Idle cursors counted as load, and shut out analysts

**How it showed.** With a few idle cursors over large scans, new analysts' queries got `53000` for minutes. That was seen twice on a crowded host, and was not tried again on real processes. The cause was confirmed in the queue itself.

**The cause.** A scan's price counted as work left until the scan ended, even while it waited for its client. So the node seemed saturated, and on a saturated node the places at the gate lapse 32 times more slowly.

**The fix.** A request that has neither had nor wanted a thread for a second is left out of the load, until it wants one again.

**The test.** `a_request_that_waits_for_its_client_is_no_load_until_it_goes_on`.

**The cost.** The queue looks at all its requests four times a second, while it is asked for its load.

**Review.** An independent review read the queue's accounts of a request that stalls, goes on or ends, and found them right. It opened 16 idle cursors in a row over one large scan on a real node, and all were let in.
