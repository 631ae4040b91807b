# A grouping on several threads could hang once memory was short

**How it showed.** A `UNION` of 2.4 million rows with 64 MiB of query memory was still running after ten minutes, with
all its threads idle.

**Cause.** This is from reading DataFusion, and fits the files that the worker had open. Lanes that hand rows to another
spill them when memory is short, and send a note in their place. Two that spill at once open two files. The reader takes
files in order, so it waits at the end of the first for a batch that is in the second. Its notes then pile up, which
stops the writers, and nobody ever closes the first file.

**Fix.** Each such file is closed after one batch (`plan/states.rs`).

**Test.** `lanes_that_spill_to_one_another_do_not_hang`, in the same file. The hang is a race,
which the test makes likely and not certain: without the fix it hung in six runs of seven.

**Cost.** A file and a descriptor for each batch that waits on disk.

**Review.** An independent review ran the test 30 times, and it passed each time. A copy of it without the fix hung in eight runs of
eight on many cores. Unions, a window and a sort of up to 3 million rows with 64 MiB all ended, with under a hundred open files.
