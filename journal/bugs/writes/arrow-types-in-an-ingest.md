# An ingest misread some of Arrow's values

**Found by** an independent test of the clients.

**How it showed.** A null among a dictionary's values became `''`, the `large_binary` `abc` became `NaN`, and a `uint32` of 4,000,000,000 became negative. A time of 25:00 was saved too.

**Cause.** Arrow's cast of a dictionary to views drops such nulls. The engine holds numerics and oids in those two types, and only parameters were converted first. Nothing checked the range of times.

**Fix.** Such a dictionary is unpacked first. An ingest shares the parameters' conversion. `assign` checks every value's range.

**Test.** `test_an_ingest_reads_arrows_types_as_their_client_means_them` in tests/writes/test_conversions.py.
