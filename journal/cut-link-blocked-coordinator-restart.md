# With a cut link between two coordinators, a restart of the third costs the quorum

**Found by** an independent test that recorded clients' requests under faults.

**Symptom.** The link between etcd's two followers was cut, and the cluster kept saving. The third coordinator then restarted. The API answered 503 for the 90 s observed, and recovered when the link returned.

**Cause** (read from the code). The restarted member cannot join without a quorum, and logs are compared only once all members have stopped. A member stops only if it reaches every supervisor, which neither follower does.

| Change | Result |
|---|---|
| A running member also stops once the third supervisor has been absent for 15 s, as two restarted ones wait | No leader within 30 s, because each request across the cut blocks for up to 8 s. It stays, since it ends the wait for a third coordinator that is really down, which needed an administrator. |
| A waiting supervisor relays the statuses that it has fetched in this wait | All three logs are compared, and the source invites a partner that it reaches. A leader served after 15 s, and once after 30 s: the coordinator that was left out won the election, and could confirm its commit on only one member. |
| A coordinator does not campaign while its member waits | 15 s in three runs. |

**Tests.** `test_cut_link_between_followers_blocks_no_restart`, and `EtcdRestartTest.ARunningMemberAndARestartedOneContinueWithoutTheThird`.

## Two voters need both

If one of two voters fails, the survivor and the coordinator without a member could continue with etcd's `--force-new-cluster`. That was not built. It drops entries that only the other voter knows to be committed. If the voters are merely cut off from each other, both would do it, and leave two clusters with one ID. `test_two_voters_wait_for_a_failed_one_and_name_it` covers the limit.
