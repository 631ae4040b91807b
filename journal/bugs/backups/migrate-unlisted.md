# `migrate` dropped keys and defaults without listing them

An independent test of the operator's tools found it. It listed only what it gave up while creating a table, which took several commits. It now creates it in one, reads defaults in fixed styles, and at each run lists what the target's table lacks. `test_every_run_lists_the_keys_and_defaults_that_the_target_lacks` shows it.
