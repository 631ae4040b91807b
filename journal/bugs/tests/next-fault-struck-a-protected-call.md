# The fault test blamed a graceful restart for its own next fault

**Found by** running CI's fault runs again and again, once, on a host with a load of over 500.

**How it showed.** The upgrade's run ended in `Disturbed`. A write began on node 1 just 7 ms before node 2's graceful restart was over. It was still running 1.16 s later, when the test killed node 1.

**Cause.** The test was wrong. A call that begins during a graceful restart must succeed, but nothing kept the next fault from striking it.

**Fix.** The next fault waits until those calls have ended. The checker is unchanged, so each must still succeed within its 15 s. To excuse calls that outlast the next fault's start would have hidden those that a restart leaves hanging.

**Test.** `a_fault_waits_only_for_the_calls_from_before_the_end_of_a_graceful_restart`.
