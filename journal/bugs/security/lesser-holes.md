# Three holes that had been left by choice

**Found by** independent reviews of security. The docs of 0.3.0 listed them as limits.

| the hole | fix | cost | test |
| --- | --- | --- | --- |
| A thief's connection outlived a new password, unless it was an admin's. | Every connection goes by the password that it logged in with. It is closed after its first refusal, since a pool would keep it otherwise. | A gateway's password can no longer be replaced while it writes. That takes a second user. | `test_a_new_password_ends_its_users_other_connections` in `tests/rights/test_logins.py` |
| `TRUNCATE` was not in the audit log. | It is recorded like a definition, unless its table is temporary. | Two changes of the catalog for each. | `test_truncate_is_on_record_unless_its_table_is_temporary` in `tests/rights/test_bystanders.py` |
| A stranger could have a node sign handshakes without limit. | Each address gets 5,000, and then 1,000 a second. One limit for all would let a flood keep everyone out. | A flood from many addresses still needs a firewall. | `a_flood_is_slowed_and_then_refused_and_holds_up_no_other_address` in `crates/auth/src/handshakes.rs` |
