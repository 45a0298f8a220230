# A moved coordinator's snapshot beside two empty directories gets no quorum (open)

**Found** by an independent random test of replacements and snapshots. A replaced coordinator is restored, on its new host, from a snapshot from before the replacement, and the other two start with empty directories. There was no leader for the 90 s of the test, and the error names no remedy.

**Cause.** `has_log_lost_its_voters` keeps the log, because two of its voters still have their addresses. They have no directories, though, and `join_with_empty_directory` gives them the source's former address, so neither can join.

**Possible fix,** not built. Discard the log if its own member has moved and no peer has a directory of that etcd cluster. Such a log lacks confirmed changes anyway.

**Workaround.** Stop the moved coordinator, empty its directory and start it. The holders then restore the store.

**Test,** expected to fail: `test_moved_coordinator_restarts_from_a_snapshot_beside_two_empty_directories`. It passes with a snapshot from after the replacement.
