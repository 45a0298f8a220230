# One failed read deleted an intact replica

**Found by** the outside check of 0.2.0 (storage).

**Symptom.** A single EIO during the scrub deleted the last replica of a job's results.

**Cause.** Every read error was reported as corruption, and the first one unlinked the file.

**Fix.** An I/O error never deletes a file. A wrong size or checksum must show in two consecutive reads.

**Test.** `SystemReadErrorTest` and `DiskErrorTest.OneFailedReadIsRepeated`.
