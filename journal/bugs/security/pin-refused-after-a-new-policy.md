# A pin was refused once its policy had changed

**Found by** an independent check of a record of requests.

**How it showed.** It got `42501`, although a change of policies is promised to hold at a pin too.

**Cause.** [An earlier fix](policy-at-earlier-snapshot.md) refused every snapshot from before a wider policy, since rows may have been deleted to keep them from the user.

**Fix.** Such a scan first asks whether that happened. The catalog knows of dropped columns and windows, and one replica of each partition that has been written since looks for rows that were deleted or replaced before the policy. Only then is it refused. Until format 17, any write counts. Comparing digests would have refused every table that is being appended to, and leaving the rows out would have given a snapshot that never was.

**Test.** `test_a_pin_follows_a_new_policy_unless_its_rows_were_gone_by_then` in `tests/rights/test_hidden_rows.py`.
