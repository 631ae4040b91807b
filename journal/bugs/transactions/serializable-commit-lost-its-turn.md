# A SERIALIZABLE commit lost its turn while it was being saved

Found by an independent test of the fixes to transactions. Both sides of a write skew were saved if one commit took over 30 s, or had a large deletion and was cancelled.

**Cause.** The turn ended with its statement, although the saving went on. It also had the limit that keeps a hold on a table from stopping ingest.

**Fix.** The turn has no limit, and lasts while a write of its connection may still land.

**Cost.** Other serializable commits wait meanwhile, and get `40001` after 15 s of asking for votes.

**Test.** `test_a_serializable_commit_keeps_its_turn_while_it_goes_on_without_its_client`, and the unit test in `crates/session/src/holding.rs`.
