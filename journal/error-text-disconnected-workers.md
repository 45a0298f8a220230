# One byte that was not UTF-8 disconnected workers for good

The outside check of 0.2.0 (liveness) flipped a bit in `dataset.json`. Every worker that read it stayed lost until its restart.

**Cause.** The error quoted the byte. A protobuf string must be UTF-8, so the leader could parse no further heartbeat, and only a directive could have ended the failed run.

**Fix.** `abbreviate_text` replaces invalid bytes. A run's, a checkpoint's, an archive's and a replica server's error pass through it before they are sent, as the leader's events and reasons do before they are stored.

**Test.** `ErrorReportTest.AnErrorThatIsLongAndNotUtf8ReachesTheLeader`.
