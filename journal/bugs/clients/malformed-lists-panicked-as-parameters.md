# Two kinds of list panicked as parameters

**How it showed.** A [long run of a fuzzer](../../fuzzing.md) found two panics in the cast of a list among Flight SQL's parameters. With the first, the statement failed with `XX000`, and the node went on. The second has been seen only in the fuzzer.

**The cause.** Arrow's reader accepts a list whose items are declared to have no nulls and have some behind a dictionary, but its constructor panics at one. The second is probably a list of the fixed size 0, which from reading loses its one row when it is made a value.

**The fix.** Both are refused with `0A000`. The seed that found them then ran for 18 million tries without a finding, where the second had come at try 105,402.

**The tests.** `test_a_list_with_nulls_that_its_type_forbids_is_refused_as_a_parameter` and `a_parameter_that_is_a_list_of_the_fixed_size_0_is_refused`.

**The cost.** Such a list is refused even if the nulls are in another row's items, or in an entry of the dictionary that nothing uses.

**Review.** An independent review tried 84 parameters: lists, fixed lists, list views and structs with forbidden nulls or no items, bare and inside dictionaries, runs, lists and structs. None panicked, where four did in an earlier build.
