# Four statements went by the wrong user's rights

**Found by** an independent test of teams, on 0.3.0. The tests are in `tests/rights/test_withdrawals.py`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After an admin's `REFRESH`, a user's materialized view of `system.queries` had that admin's statements. | The refresh set only the role, and `system` tables go by the login. | It runs as a client of the owner, without the refresher's prepared statements and cursors. | `test_a_refresh_shows_the_owner_none_of_the_refreshers_queries` |
| A pool logged in with `-c role=ada`, and had its login's rights after `DISCARD ALL`. | That set the role `none`. | It does what `RESET ROLE` does. | `test_discard_all_keeps_the_role_of_the_login` |
| After `OWNER TO`, the former owner still read the table by a grant to itself. | Only the owner was changed. | Its grants go too, as in PostgreSQL. | `test_a_former_owner_keeps_no_grant` |
| A table that returned from the trash was its former owner's again, after `REASSIGN OWNED`. | No change could reach a dropped table. | A new one does, from `FINISH UPGRADE` on. Letting the usual edit do so would have a `REVOKE` succeed on a table that was replaced meanwhile, and miss its successor. | `test_what_was_reassigned_in_the_trash_does_not_return_to_its_former_owner` |
