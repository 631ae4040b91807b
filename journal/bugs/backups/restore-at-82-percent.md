# A nearly full cluster's backup fitted no cluster like it

An independent test of the operator's tools found it. A restore's windows counted as far ones, which may claim 80% of the room. From format 17 they may claim the 90% of tables. `test_a_backup_that_claims_less_than_nine_tenths_of_the_room_is_restored` shows it.
