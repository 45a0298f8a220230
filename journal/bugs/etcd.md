# etcd and elections

Bug notes on the etcd supervisor, damaged members and leases. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## A leader whose log blocked kept its lease

The outside check of 0.2.0 (services) froze the disk with the leader's log. No coordinator answered.

**Cause.** The lease was renewed whether or not the control thread ran.

**Fix.** A thread that does no I/O resigns, and suspends campaigns, while the control thread has made no progress for 5 s. Requests to the store have their own timeouts and do not count. A term now resigns before it logs its end. An asynchronous log would have covered only this one cause. A sole coordinator still waits for its log.

**Test.** `test_leader_whose_log_blocks_is_replaced` fails with 0.2.0.

## A coordinator's name with a trailing dot kept etcd from starting

**Found by** an independent test of operations.

**Symptom.** After `cluster init --coordinator head.lab.`, etcd exited at each start with `x509: failed to parse dnsName constraint`.

**Cause.** A name with an empty label became a name constraint of the authority.

**Fix.** `format_alternative_name` refuses a leading, trailing or repeated dot. The corrected command can use the same directory.

**Test.** `test_host_name_with_an_empty_label_is_refused`.

## With a cut link between two coordinators, a restart of the third costs the quorum

**Found by** an independent test that recorded clients' requests under faults.

**Symptom.** The link between etcd's two followers was cut, and the cluster kept saving. The third coordinator then restarted. The API answered 503 for the 90 s observed, and recovered when the link returned.

**Cause** (read from the code). The restarted member cannot join without a quorum, and logs are compared only once all members have stopped. A member stops only if it reaches every supervisor, which neither follower does.

| Change | Result |
|---|---|
| A running member also stops once the third supervisor has been absent for 15 s, as two restarted ones wait | No leader within 30 s, because each request across the cut blocks for up to 8 s. It stays, since it ends the wait for a third coordinator that is really down, which needed an administrator. |
| A waiting supervisor relays the statuses that it has fetched in this wait | All three logs are compared, and the source invites a partner that it reaches. A leader served after 15 s, and once after 30 s: the coordinator that was left out won the election, and could confirm its commit on only one member. |
| A coordinator does not campaign while its member waits | 15 s in three runs. |

**Tests.** `test_cut_link_between_followers_blocks_no_restart`, and `EtcdRestartTest.ARunningMemberAndARestartedOneContinueWithoutTheThird`.

### Two voters need both

If one of two voters fails, the survivor and the coordinator without a member could continue with etcd's `--force-new-cluster`. That was not built. It drops entries that only the other voter knows to be committed. If the voters are merely cut off from each other, both would do it, and leave two clusters with one ID. `test_two_voters_wait_for_a_failed_one_and_name_it` covers the limit.

## One flipped bit replaced two intact databases

The outside check of 0.2.0 (storage) flipped a bit of a user's key in one member's database. After the others had restarted, all three had lost the user.

**Cause.** etcd checksums its log but not its database, and a restarting member discards its directory for a copy of the leader's.

**Fix.** Every commit updates a sum of the entries' hashes, in the term key. 0.2.0 overwrites that key without a sum, so its writes never look damaged. A new leader verifies what it reads. A member verifies its own database at its first quorum and every 10 to 300 s, and is replaced if it fails while another passes. A joining member keeps its directory while the other two disagree. Comparing members' hashes was rejected, because it cannot tell which of two is wrong.

The first design treated every mismatch as damage. An edit with `etcdctl` would then have stopped all three members. A sole member still stops after one, with the reason. The cost is two full reads per join, and about a hundredth of a member's time.

**Test.** `DamagedDatabaseTest` and `EtcdIntegrityTest.SoleMemberWithADamagedDatabaseStopsAndSaysWhy` failed without the comparison.

## A flipped bit in the leader key split the store

**Found by** an independent test of replication.

**Symptom.** After one bit of the leader key's lease ID changed in a stopped member's database, later leaders lacked all accepted jobs, and no damage was reported. A sole coordinator with a damaged leader record answered 503.

**Cause.** The lease's end deleted the key on only the other members, so the next campaign's comparison differed by member. The damaged member applied no later commit, and its old data still matched its checksum.

**Fix.** A commit is confirmed, and a new leader loads its state, only after two members show the new term key. The state must be from the leader's own term. Every 5 s, and before a third joins, members are compared by revision and election keys, with linearizable reads. One that differs from both others is replaced. Of two, the one with the later commit stays. If their commits are equal, both have all data, so the name decides. A candidate deletes a leader key that is unreadable or has no lease.

The first version replaced the same intact member without end: it replayed the log and differed again. A rebuilt member now outranks the other.

**Cost.** One more key per commit, and with three coordinators two reads per commit and per failover. The campaign is confirmed while the lease is already being renewed.

**Tests.** `DamagedDatabaseTest.DivergenceOfTwoMembersEndsBeforeTheNextCommitIsConfirmed`, `EtcdIntegrityTest.SoleCoordinatorDeletesADamagedLeaderKey` and `LeaderKeyWithoutALeaseIsDeletedAlthoughItsCandidateIsUnreachable` failed without the fix. `ThatMissedACommitIsNeitherTrustedNorCopied` and `OnlyTheMemberThatDiffersFromBothOthersIsReplaced` check which member stays.

## A flipped bit in the election's term split the store

**Found by** an independent test of operations.

**Symptom.** After one bit of the term key changed in one member's database, two coordinators led at once and 12 of 23 accepted jobs were lost. In other runs the cluster stayed down.

**Cause.** Each member evaluates a transaction's comparisons itself. A campaign compares the term key, so it succeeded on only some members, and the others applied none of that term's commits. Their old data still matched their old [checksum](#one-flipped-bit-replaced-two-intact-databases).

**Fix.** The term key has a checksum of its own. A member whose key fails it counts as damaged, and no campaign starts from such a key, or from a missing one that another member has. The damaged value thus stays until its member is replaced. The first version refused every store with data but no term key, which an existing test of restarts showed to be a permanent outage.

This left out the leader key, on the wrong assumption that it is on disk only after a crash. It is also there after a clean stop of all coordinators, and [its damage split the store too](#a-flipped-bit-in-the-leader-key-split-the-store).

**Test.** `DamagedDatabaseTest.WithADamagedTermKeyReceivesLaterCommits`, which failed without the fix.

## A joining learner counted as a lost directory

**Found by** an independent check of clients' records.

**Symptom.** All coordinators crashed in the second after one had begun to rejoin, and another's database was damaged. The API then stayed at 503, although the third had every write.

**Cause.** A damaged log is given up only if it is the single loss, and the learner's empty directory looked like a second one.

**Fix.** A file beside the member's directory marks a learner until it has been promoted. A learner's log is never a loss, since both voters hold every committed entry.

**Test.** `EtcdRestartTest.ALearnerWithoutALogIsNoSecondLossBesideADamagedDatabase`, which failed without the fix.

## An etcd follower that receives no entries remains a voter

**Found by** an independent test of network faults.

**Symptom.** The link of one follower drops large packets. The cluster works until another coordinator restarts. It then had no leader for the 60 s that the test waited.

**Cause.** The follower answers heartbeats and the small request that tests whether it is down, so it is not removed. The restarted member must be removed before it joins again, and that commit needs the follower. The restart from the most advanced log then chose that follower as the partner twice.

The partner was not the cause. The uncommitted removal stayed in the source's log. The healthy member was invited, committed its own removal and exited, which left the faulty follower as one of two voters.

**Fix.** A supervisor proposes a removal only after both remaining members have applied an entry of 16 KiB. The restart then pairs the healthy two. Removing a voter whose log has stopped growing was rejected, because a slow disk looks the same.

That took 11 s in some runs and 30 s in others. A verification of the database that was under way blocked for 6 s, each later request got half of the time since the last quorum, and the 3 s until a stop began only after the first of them. They now count from the last successful check.

**Test.** `test_follower_whose_link_drops_large_packets_blocks_no_restart`.

## One full disk and one restart stopped all coordinators

An independent test of operations filled one coordinator's disk and restarted another. That one stayed a learner, and the API was down from 33 s on.

**Cause.** The promotion waits until both voters have recorded the members. The failed write also counted as a lost quorum, so the supervisor stopped a working member, which could not start again.

**Fix.** A record that cannot be replaced is overwritten in place, and a failure to write it stops no member. That alone failed 2 of 3 runs: etcd's database grew and ended the member while it was one of two voters. So a member with under 16 MiB free now also leaves while the other two vote, is chosen last in a restart, and joins only when it has space. A disk that fills while another coordinator is down still ends the quorum.

**Test.** `test_member_with_a_full_disk_leaves_the_quorum_until_it_has_space` fails with 0.2.0.

## Two intact etcd members stopped as damaged

**Found by** `EtcdRestartTest.RegainsAQuorumAfterACrashDuringARemoval`, in one full run of the tests.

**Symptom.** Both voters logged that their database fails its checksum, and no quorum returned in two minutes.

**Cause.** All members lacked a valid checksum. Each read its own data, waited 6 s for a joining member, and then found another one valid, because a leader had committed meanwhile.

**Fix.** A member reads its own data again after the others'.

**Test.** `EtcdIntegrityTest.MismatchOnAllMembersThatEndsDuringAVerificationStopsNone`, which failed before the fix.

## An old directory and a new learner restarted etcd without the third coordinator

**Found by** a review of the restart rules.

**Symptom.** A's directory was restored from a time when only A and B voted. B had since been removed and had just begun to rejoin. The two restarted without C, and a committed value went from 20 back to 10.

**Cause.** The rule for two voters compared coordinators' names, so the new learner passed for the former voter. The learner's mark was also cleared before its log was known to exist.

**Fix.** A member with another ID, or a learner's mark, counts only if it has recorded members, which it does only as a voter. The mark stays until after the promotion. Requiring equal IDs was rejected: with C gone for good, an old copy of B would stop the cluster.

**Test.** `EtcdRestartTest.AnOldCopyOfTwoMembersAndANewLearnerWaitForTheThird`, which failed without the fix.

## A Raft leader that could not commit kept its leadership

**Found by** an independent test of network faults.

**Symptom.** In a network with MTU 9000, the switch port of the coordinator with etcd's Raft leader got MTU 1500. The term ended, and the two healthy coordinators elected no leader in 140 s. With the fault on a follower, that coordinator once won four terms in a row that it could not serve.

**Cause.** etcd sends heartbeats and entries on separate connections. The heartbeats passed, so no member campaigned, while a large entry blocked all later ones. The supervisor tested the quorum with a linearizable read, which needs only heartbeats. Separately, a coordinator revoked the lease of its ended term and campaigned at once, before the others polled the key.

**Fix.** The supervisor of a Raft leader proposes an entry without effect when the commit index has stood for 2 s. After ten timeouts at one commit index, each after a successful linearizable read, it pauses the member for 3 s, and the other two elect a leader. A slow CPU or disk delays those reads like the commit, and a space alarm does not reject the entry. A coordinator that removes its own ended term waits 2 s before it campaigns.

**Rejected.** A transfer of leadership waits for the blocked entries. Stopping the member discards its directory, and leaves no quorum if a follower is down; a needless pause costs only an election.

**Cost.** An idle cluster of three appends a few bytes to each log every 2 s. In two reruns of the original case, the cluster had no leader for 9 s.

**Tests.** `test_raft_leader_whose_link_drops_large_packets_is_replaced` and `EtcdStoreTest.CandidateDelaysItsCampaignAfterItsOwnTermEnds` failed without the fix. `EtcdStoreTest.CommitProbeSucceedsInAFullStoreAndKeepsTheRevision` covers the probe.

## A coordinator on a read-only disk added an etcd learner every second

**Found by** an independent check of clients' records.

**Symptom.** The membership changed 120 times in 120 s, and the other members' databases grew, because etcd keeps each removed ID.

**Cause.** A joining coordinator changed the membership before its first write to its directory.

**Fix.** It first creates and removes an entry there. While that fails, it logs the reason and retries every 5 s.

**Test.** `EtcdIntegrityTest.CoordinatorThatCannotWriteItsDirectoryAddsNoLearner`, which failed without the fix.

## A replaced coordinator removed the member of its successor

An independent test of operations suspected this of an old machine that boots again.

**Cause.** A joining coordinator removes the member at its configured address, or adds one, without checking that the address is still its own.

**Fix.** It joins only if every member is in its cluster file, and no other process answers at its address. An old machine that resolves the shared host name to itself is not recognized.

**Test.** `EtcdIntegrityTest.ReplacedCoordinatorThatStartsAgainLeavesTheMembersUnchanged` failed without it.

## Restarts of etcd backed off for a partner that had ended

The outside check of 0.2.0 (jobs) saw the API down for 55 s under overlapping faults. An independent test saw 73 s, with a partner that exited on "member count is unequal". Neither was reproduced, so the cause is read from the code.

**Cause.** The source's timeout doubles with each failed attempt, up to 48 s, for the sake of slow machines. It also waited that long when its partner had ended and no quorum could come. It could also invite a member under an outdated ID, which then discarded its directory.

**Fix.** Without a running or invited peer the timeout stays 3 s. The source prefers a partner that can keep its directory.

**Test.** `EtcdRestartRulesTest.PartnerThatWaitsAgainCanGiveTheSourceNoQuorum` covers only the new rule. No test shows the outage.

## A restart discarded an intact etcd directory

**Found by** an independent test of the operator's tools, once, under CPU load.

**Symptom.** Overlapping restarts of three coordinators left no leader for 70 s, and one directory was emptied. About 90 rounds of such restarts on overloaded cores discarded an intact directory twice. No write was lost, but committed entries could be left in one log, so that the loss of a single directory would have undone them.

**Cause.** The source of a restart took its log as replayed once etcd listed the same members twice, 50 ms apart. A busy etcd does so in the middle of the replay, with member IDs that were replaced long ago. The invited partner took its own directory for an old copy and discarded it. In one case it then failed to start, which cost two more attempts.

**Fix.** The source invites nobody while a voter's ID equals neither the one that it has recorded nor that of the coordinator's log. A learner is promoted only after both voters have recorded it, so a current voter passes. The wait ends after 60 s, because a source without a record cannot tell an old copy from an unfinished replay.

**Test.** `EtcdLogReplayTest.SourceInvitesNoPartnerWhileItsMembersAreOutdated` failed without the fix.

**Other delays.** The longest time without a leader in those rounds was 30 s. Four others took 22 to 25 s, in which a running member waited for its requests to time out before it stopped. That is unchanged. A new cluster formed in 4 to 5 s beside 15 busy processes on its only core and in 13 to 16 s beside 50, in five runs each.

## A restart kept inviting a member that could not start

The outside check of 0.2.0 (storage) saw a full restart with one damaged database take about 50 s in 2 of 14 trials.

**Cause.** By the code, the source invited the longest log three times, with doubling timeouts, before that member counted as damaged.

**Fix.** It prefers a member that has not failed to start. Any partner is safe. The restart times were not measured again.

**Test.** `EtcdRestartRulesTest.InvitesALaggingMemberRatherThanOneThatFailedToStart` failed with the old order.

## A stopping leader won the next election

The outside check of 0.2.0 (operations) sent SIGTERM to a leader whose request waited for a dataset. No coordinator served until it was killed.

**Cause.** The election thread campaigned again while the exit waited for that request.

**Fix.** A stopping coordinator campaigns no more, and exits within 5 s of resigning.

**Test.** `test_stopping_leader_with_a_blocked_request_gives_way_and_exits` finds no other leader with 0.2.0.

## A write could be lost during the promotion of a learner

[etcd-supervisor.md](../etcd-supervisor.md) derived this hole. No run has shown the loss, before or after this change.

**Cause.** An entry that is sent while the promotion is uncommitted can be committed by the leader and the new voter, whose log does not show that it votes. If all crash and the leader's directory is lost, the third member restarts without the entry.

**Fix.** A learner sets a key around its promotion, and each commit reads that key. If it is set, the commit is confirmed only after one further entry. That entry either reaches the old voter, after the first one, or brings the new voter the commit index, which etcd syncs with it. The cost is a second write per commit during a promotion.

**Test.** `EtcdIntegrityTest.LearnerMarksItsPromotionInTheStore` and `CommitDuringAPromotionIsConfirmedOnlyAfterAFurtherEntry` failed without it. They test the mechanism; that it closes the hole follows from Raft's rules.
