# A Flight message of 700 bytes aborted a node

**How it showed.** A parameter or a dictionary that held 2^50 nulls ended the node with a failed allocation. Any account could send it. A handle of 16 MiB took 1.4 GiB, and a pattern of 3 MiB took 1.6 GiB.

**The cause.** An array of nulls or of runs has no buffers, and only a batch's outer length was checked.

**The fix.** Before Arrow reads a message, each array's length is held against the message's bytes, and types that SQL lacks are refused. Reading the library showed three more
lengths that it trusts. It inflates LZ4 to its end whatever was announced, so that is first inflated into nothing and counted. A header can share its parts, so its apparent size is limited.
It checks every view for UTF-8, so a message is first read as views of bytes, and refused if they name over 8 GiB. The arrays of one row of parameters have at most a million values and 64 MiB.
A handle's messages are counted before they are decoded, and a pattern has at most 510 bytes.

**The tests.** Those in `flight/ipc.rs`, `test_an_array_that_takes_no_bytes_is_refused` and `test_a_long_handle_or_pattern_is_refused`.

**The cost.** A message with LZ4 or with views of text is decoded twice.

**Review.** An independent review tried nulls behind dictionaries and lists, large dictionaries with many short batches, and ordinary uploads with every type of text, with LZ4 and zstd. The ordinary ones held, and it found two faults.
A null of a fixed-size binary takes its full width once it is written out, so a parameter of a few hundred bytes from any reader still ended the node. Widths over 64 are now refused (`test_nulls_of_a_wide_type_are_refused_before_they_are_written_out`).
And a whole dictionary was searched for zero bytes, and converted, for every batch, at up to 0.3 s for each row sent. Only the values that rows name are now read (`test_a_large_dictionary_is_not_read_again_for_each_batch`,
`test_a_large_dictionary_of_tags_is_not_converted_again_for_each_batch`).
