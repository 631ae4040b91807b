# `in-order` meant `earlier` outside the key

An independent test of files found it. Only the key's time is followed through the repeated hour, and any other got the earlier instant in silence. Such a row is now refused. `test_in_order_refuses_a_repeated_time_that_it_cannot_follow` shows it.
