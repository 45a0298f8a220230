# One of two voters behind an inbound firewall kept the other coordinators from serving

**Found** by an independent test of the metadata. One coordinator was down, a firewall began to drop connections to a second, and the first returned. No change was confirmed in 150 s.

**Cause.** Raft worked over the blocked member's own connections, so the healthy voter had a quorum and never stopped. But a commit's confirmation and a new learner need both voters' client ports. After a restart, the blocked supervisor's sent status led to the same pair.

**Fix.** While the third coordinator waits, a member of two has no quorum if neither the other's client port nor its supervisor answers. It then ignores that one's sent status, unless it reaches nobody else, so the two healthy coordinators [replace that member](no-leader-while-a-coordinator-catches-up.md). Ignoring every sent status beside a third coordinator would have been simpler, but a blocked supervisor port alone would then exclude a log that may be the only current one.

The first version counted any waiting third. An independent test gave that one a full disk and blocked only one direction between the voters, which stopped a cluster that had served. The third must now say that it waits for the voters, and not for its disk.

**Cost.** One request per check while a coordinator waits to join. If only the leader's client and supervisor ports are blocked, it could still serve; replacing its member then stopped saves for 25 s in that test.

**Test.** `VoterThatAnswersOnlyRaftIsReplaced` and `CoordinatorThatCannotWriteItsDirectoryLacksNoVoters`. Only the original case, which now serves after 79 s, has a sent status.

**Open.** With a third coordinator on a full disk, a cut of all ports in one direction between the two voters can still stop all changes, as it did before this fix. `test_voter_that_cannot_connect_to_the_other_stops_no_change_beside_a_full_disk` failed in one of its two directions. Two runs of the original case recovered after 22 and 26 s.
