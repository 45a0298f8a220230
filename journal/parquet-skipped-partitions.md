# `prepare_parquet` skipped linked and unreadable partitions

**Found by** an independent test of the clients.

**Symptom.** The dataset had 3,000 of 4,000 edges, without a message.

**Cause.** `Path.rglob` enters no linked directory and suppresses permission errors, and `is_file` is false for a dangling link.

**Fix.** The listing follows links and reports every error. It refuses a directory that it reaches twice, which would duplicate rows or never end.

**Test.** `test_a_linked_partition_is_read_once_or_refused`, which failed without the fix.
