# Samples of different streams replaced each other

**Found by** an independent test of collectors.

**How it showed.** Two services whose points had their own `service.name` left one row under a 200. So did two versions of a library, two units, `200` beside `"200"`, and the labels `value` and `label_value`. A line with the field `mode` replaced the point of the series with the tag `mode`. OTLP's integers above 2^53 were rounded.

**Cause.** The way from a stream to a key dropped all those, and nothing noted what it had dropped. A field could fill a column of the key, though only the reverse was guarded.

**Fix.** The first stream with a key keeps it, and the catalog notes a hash of its rest. Others get the tag `trefoil_stream`. A field in the key makes its line doubtful, as a tag that names a value does. The catalog notes the series of both, since a later plain line could otherwise replace them. Integers reach the column as digits, and are refused if it would round them.

**Test.** `different_streams_get_different_keys_and_each_keeps_its_own` draws streams with awkward names. `test_streams_with_the_same_labels_stay_apart_through_any_node`, `test_an_integer_is_not_rounded_in_silence` and `test_a_field_with_a_tags_name_and_that_tags_series_do_not_replace_each_other` use processes.
