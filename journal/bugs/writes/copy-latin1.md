# COPY read LATIN1 as WIN1252

**Found by** an independent test of the clients.

**How it showed.** The bytes 0x80 to 0x9F of `LATIN1` and `LATIN5`, and two of `KOI8U`, gave other characters than in PostgreSQL.

**Cause.** `encoding_rs` follows the web, which takes those names for wider encodings.

**Fix.** `Charset` names the bytes that differ. `BIG5` and `GB18030` keep the web's editions.

**Test.** `test_copy_reads_every_byte_of_an_encoding_as_postgres_does` in tests/writes/test_conversions.py.
