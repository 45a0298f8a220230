# A moved coordinator's snapshot beside two empty directories got no quorum

**Found** by an independent random test of replacements and snapshots. A replaced coordinator is restored, on its new host, from a snapshot from before the replacement, and the other two start with empty directories. There was no leader for the 90 s of the test, and the error names no remedy.

**Cause.** The source discarded its log only if fewer than two of its voters still had their addresses. Here two had, but no directories, and an empty member must dial the source's former address to join.

**Fix.** A source that has moved, or has no unmoved voter to invite, [replaces the members in its log](no-leader-while-a-coordinator-catches-up.md). That supersedes three [earlier rules](snapshot-before-replacement-has-no-quorum.md): the discard of such a log, the start of a peer's directory with a former address, and the update of that address after the restart. Widening the discard would have been one more special case.

The random test then found that the discard had hidden a race. Once the best log's supervisor stopped waiting, a snapshot that recorded two members saw both of those waiting, and became a second source. Each disturbed the other's attempts. A source now says so in its status, which suspends that rule (`TwoRecordedMembersDoNotRestartWhileTheThirdIsASource`).

**Cost.** None measured. The snapshot is now kept, so it can stand in for lost holders.

**Test.** `test_moved_coordinator_restarts_from_a_snapshot_beside_two_empty_directories`.
