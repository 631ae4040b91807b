# A late `GRANT` undid a `REVOKE` that was committed with a row

**Found by** an independent check of a recorded history against the promises.

**How it showed.** The packet with a `GRANT` was lost, its node was frozen, and its client hung up. Elsewhere a transaction inserted a row and revoked the right. Once the link was mended, the user could read again, for good.

**Cause.** A late request is stopped by any later one with the same subject. Definitions that were committed with rows were no request, so they noted no subject, and could not be overtaken themselves.

**Fix.** The coordinator wraps them in `Change::Once`, like any others. A commit that is overtaken is sent anew if its client still waits. Every release applies that, so it needs no new format.

**Test.** `a_definition_that_is_committed_with_rows_overtakes_earlier_requests`.
