# `prepare_parquet` dropped the edge from "source" to "target"

**Found by** an independent test of the clients.

**Symptom.** A graph of words had 11 of its 12 edges.

**Cause.** That row equalled the header of the temporary CSV file, so `prepare` skipped it as a repetition.

**Fix.** The first name of each temporary header ends with a space, which no value may.

**Test.** `test_an_edge_may_equal_the_header_of_the_temporary_table`, which failed without the fix.
