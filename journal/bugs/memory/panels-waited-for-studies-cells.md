# Panels waited for studies' cells

An independent test of the [accounts of memory](../../accounts-of-memory.md) found it. Those had brought it, and no release had it.

**How it showed.** Beside four aggregates with 1.5 million groups, a top ten of 10,000 turbines took 4.5 s at the median, and not 0.02.

**The cause.** All requests queued in one account, and one could hold all of it until it ended.

**The fix.** Panels have a second account. The class alone cannot choose it, since totals are a panel's at any price, so a request must also need at most an eighth of it. An overdraft for small requests would have put panels back in the one queue whenever it ran out.

The cells of both kinds together may now take two thirds of the share `queries`. Eight or more slow totals with few cells can still fill the panels' account.

**The test.** `a_panel_has_room_whatever_studies_hold`.
