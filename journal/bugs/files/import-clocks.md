# An import gave a date or a timestamp UTC's clock

An independent test of files found it. Only texts without `--time-format` kept their clocks. A format's offset is now ignored for those types too, and an instant gets the import's zone. A format also cut off nanoseconds that SQL rounds, and a date beside an empty clock became null. `test_a_date_and_a_timestamp_get_the_clock_that_sql_gives_them` and the three tests after it show these.
