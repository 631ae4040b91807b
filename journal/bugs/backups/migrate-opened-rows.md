# `migrate` opened rows that were closed

An independent test of the operator's tools found it. It left row security off, and copied a continuous aggregate as a plain table. It now turns that on before the first row, and copies no view. `test_rows_that_were_closed_stay_closed_and_an_aggregate_becomes_no_table` shows it.
