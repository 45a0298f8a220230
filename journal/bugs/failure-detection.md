# Failure detection

Bug notes on exclusions, stragglers, grace periods and overload. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## Crashes of the whole cluster counted as faults of one worker

**Found by** following up the fix for [orderly restarts](#orderly-restarts-of-a-cluster-counted-as-crashes).

**Symptom.** All nodes of a cluster were killed and restarted five times, with saved steps in between. From the third time on, worker 0 was excluded. The job waited 13 and 23 s, and then continued on two of its three workers.

**Cause.** The new leader blamed the first member that it found restarted, which is always that of partition 0.

**Fix.** A leader that has seen no process of a generation blames no worker. The crash still counts towards the job's backoff, because a job that takes whole machines down looks the same. The same run now continues within 5 s each time.

A leader that survived the crash of all members still blamed the first one that it lost. It now withdraws that fault if it finds all members crashed, on two or more machines, before the job restarts.

A later review found that this ended with a job's fourth crash without progress: the first loss returned the job to the queue, which forgot the blamed worker. With real processes, worker 0 was excluded at the sixth crash. A queued job now keeps that name for one grace period. A longer time would merge unrelated crashes during a long backoff.

**Test.** `ExclusionTest.CrashesOfTheWholeClusterAreNoFaultsOfAWorker`, `CrashesOfAllMembersUnderOneLeaderAreNoFaultsOfAWorker` and `CrashesOfAllMembersThatStartABackoffAreNoFaultsOfAWorker`.

## A past dataset outage hid the one machine that still lacked the dataset

**Found by** an independent test of the promises.

**Symptom.** The shared file system returned on all machines but one. The job placed a partition there in 18 attempts in a row, although spares were idle.

**Cause.** The set of failed machines only grew until the job made progress. With three in it, each later failure counted as common, and against no worker.

**Fix.** After a common input error, the leader lets the next failed generation run until three machines, or all, have failed in it. If they have not after four timeouts, the set starts anew. The original case now continues after 13 timeouts with a spare, and after 24 without. A real common outage has no added delay beyond the spread of its reports.

**Rejected options.** Forgetting the set each time would blame the worker that always reports first, since a backoff ends the generation at the first report. Removing a machine once it has loaded its shards fails for the same reason: the error comes before any load ends.

**What remains.** A second independent test found that the set stays if its other machines have only spares, because only members can contradict it. [Probes](../candidate-probes.md) fix that for a dataset that cannot be opened.

**Tests.** `ExclusionTest.JobContinuesWithoutTheMachineThatStillLacksTheDatasetAfterACommonOutage` fails without the fix. `CommonOutageThatOneMachineAlwaysReportsFirstExcludesNone` covers the opposite error.

## `--evaluation-interval 1` disabled stragglers and regrowth

**Found by** the outside check of 0.2.0, in liveness.

**Symptom.** No straggler was named, a shrunken job never grew back, and the progress had no times.

**Cause.** Workers reported the timings of plain steps only.

**Fix.** They report evaluated steps until a generation has had a plain one.

**Test.** `StepStatisticsTest.SamplesEvaluatedStepsIfThereAreNoOthers`.

## A machine that kept restarting stalled a job

**Found by** the outside check of 0.2.0, in liveness.

**Symptom.** A queued job waited for 8 workers for ten grace periods, while 6 were idle.

**Cause.** Any change of any worker's status restarted a queued job's grace period.

**Fix.** Queued and active jobs share `GracePeriod`, which only each worker's first arrival restarts. The smaller layout leaves out the workers that have just returned from a loss.

**Test.** `JobRecoveryTest.QueuedJobShrinksToItsStableWorkersWhileAnotherKeepsRestarting`.

## Returning workers did not restart the grace period

**Found by** an independent test of the core.

**Symptom.** Four workers crashed and returned after 25 to 37 s. At 30 s the job shrank to two and rebuilt its caches.

**Cause.** Only a new highest count of live workers restarted the period, and the first loss had set that to three.

**Fix.** Each worker's first arrival restarts it.

**Test.** `JobRecoveryTest.EachReturningWorkerRestartsTheGracePeriod`.

## Workers that all waited for each other were not detected

This was a [known limit](../exclusion.md#hung-threads). Each such worker answers probes and has no work, so no timeout applied. It takes a bug of the protocol, and none is known, so it was not reproduced with real processes.

**Fix.** A worker reports for how long all its threads have waited without a deadline, while no byte of a message arrived. Once every member reports three timeouts and no broken link, the generation restarts, and no worker is blamed. A cycle among only some workers is no evidence, because a waiting worker forwards relayed rows that another may still be computing.

**Tests.** `DeadlockTest` and `MeshWaitTest.CountsTheBlockedTimeUntilAMessageArrives`.

## Orderly restarts of a cluster counted as crashes

**Found by** an independent test of results.

**Symptom.** After five interruptions, `train` excluded a healthy worker, shrank and ended with other weights.

**Cause.** Only the old leader knew that the workers had shut down. The new one saw restarted members, and counted a crash. It also counted a real crash for a second time.

**Fix.** The job's record says that its generation has an outage, and a leader counts no fault for one that it inherits.

**Test.** `JobRecoveryTest.OrderlyRestartsOfTheClusterAreNoFaults`.

## A job of 1,000 workers overloaded its cluster, and the reactions added load

**Found by** the outside check of 0.2.0 (scale), whose TLS job of 998 workers never started. `test_wide_failover.py` with 1,000 workers on eight cores still showed it after [the first fixes](../failover-evicts-workers.md). A worker's thread gets 0.3% of a core there, and a coordinator's thread 12 to 19%.

| Symptom | Cause | Fix |
|---|---|---|
| Three leaders lost their terms within 45 s of the submission | One iteration built all 1,000 assignments, which took longer than the watchdog allows. Every later directive repeated the assignment and the list of machines until a heartbeat confirmed them. | An iteration sends at most 4 MiB of directives, and a connection carries each assignment and list once. |
| About 70,000 handshakes for the 37,000 links of the set-up, which did not end | Both ends connected, an awaited link tried again every 5 s, and a connection was replaced after 3 s of silence. | While answers are slow, a mesh makes no attempt that a busy peer would make needless. An accepted attempt is repeated once. A connection whose host acknowledges is replaced after three quarters of the failure timeout. |
| 7,000 of those had been closed in the queue | A handshake ended after 10 s without a byte. | The completion of another handshake counts as progress, within the same bound of 70 s. |
| Three healthy workers were lost as silent, and one needed 36 s to join again | Heartbeats shared a thread with rows and handshakes. | Outgoing control connections have their own thread. |
| Seven leaders in a row resigned after a paused one | Workers sent a silent leader's heartbeats to all coordinators at the full rate. The leader took its backlog for a blocked port. The end of a term closed all its connections. | A silent coordinator gets five heartbeats per timeout. A leader with a backlog does not judge its port. Connections outlive terms. |
| A healthy worker was excluded because it could not store its checkpoint | The transfer gave up after 10 s inside a handshake that was advancing, and began another. | Received bytes extend its timeout. Extending it only at the end of the handshake was not enough. |

The mesh now opens 45,000 connections, of which under 400 repeat an attempt. The host's OpenSSL configuration preferred P-384, whose key exchange takes 24 times as long as that of X25519. Nodes still follow the host's choice.

### Measurements

All ran on eight cores.

| Run | Result |
|---|---|
| `test_wide_failover.py` with 1,000 workers, before the last fix in the table | The set-up took 109 s. A killed and a paused leader lost no worker and caused no further election. The test failed because of the exclusion in the last row. |
| The same with that fix | Passes in 290 s, without a transfer's timeout. On 32 cores it passes in 88 s. |
| The same on eight cores shared with compilers and other tests | Fails. Before any fault, four workers were lost as silent for 10 s, and needed 8 to 16 s to join again. The workers run at the lowest priority. A heartbeat also takes the mesh's lock three times; whether it waited there was not measured. No fix was tried. |
| Three killed leaders of 1,000 mostly idle workers, and three killed followers | No worker lost, in two runs of each. The workers had four of the cores. On two, they had not joined within 120 s. |

### Cost

- One more thread per process.
- After a cut, a link whose own packets are acknowledged, but whose peer still waits to retransmit, may resume 4.5 s later.
- If only one end of a link can connect and another link was slow to open, it opens up to 7.5 s later.

### Tests

`BusyMeshTest`, `FailoverLinkTest`, the last three of `SlowLeaderTest`, `LinkProgressTest.AnAttemptThatWaitsForABusyPeerIsRepeatedOnlyOnce`, `OverloadTest.AControlConnectionDoesNotWaitForOtherConnections`, `OverloadTest.AHandshakeOutlastsItsTimeoutIfOthersComplete`, `ReachabilityTest.ALeaderWithUnreadInputDoesNotJudgeItsControlPort` and `ReplicaServiceTest.ReceivedBytesExtendTheResponseTimeout`.

## A straggler of a job with short steps was not named

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** With steps of 7 to 10 ms, a worker that ran for a sixth of each 100 ms slowed its job sevenfold, and was named in 0 of 80 progress replies.

**Cause.** The detector needs the same evidence in four of five steps, but a stop hit only every few.

**Fix.** If the median step takes under 25 ms, a worker reports the means of groups of steps that last 0.5 s. The same worker was then named in 57 of the 80 replies, over the first 6 s of two runs, and in a third run a spare replaced it after 5.4 s. No undisturbed worker was named in 320 replies. Naming now takes at least 2 s for such jobs.

**Test.** `StepStatisticsTest.EverySampleOfShortStepsShowsAPeriodicStop`.

## With a failure timeout of 0.5 s, a computing peer counted as unreachable

The outside check of 0.2.0 (liveness) saw four restarts without a fault.

**Cause.** The first probe followed a fixed second of silence, but a link was reported after one failure timeout.

**Fix.** The probe interval is at most a quarter of the timeout, and the mesh's other intervals follow it.

**Test.** `MeshProbeTest.AShortFailureTimeoutShortensTheProbeInterval`.

## A slow leader resigned without a fault

The outside check of 0.2.0 (scale) saw it once with 1,000 workers.

**Cause.** The leader resigned if a follower counted one worker more than itself. The workers of a slow leader search, so they reach both.

**Fix.** A follower also sends hashes of its workers' names, and only those that miss the leader count against it. The leader does not resign while its own count reaches new highs.

With 1,000 workers, seven leaders in a row still resigned: their counts fell, because heartbeats waited in their sockets. A leader whose network thread is over a tenth of a timeout behind now draws no conclusion from its count. See [the other causes](#a-job-of-1000-workers-overloaded-its-cluster-and-the-reactions-added-load).

**Test.** `ReachabilityTest.OnlyWorkersThatMissTheLeaderCountForAFollower`.

## A worker that never received its assignment blocked its job

An independent test of the core gave one port an MTU of 1,500 among others at 9,000. The job stayed `starting` for the 30 timeouts observed, with spares idle.

**Cause.** Heartbeats are small and kept arriving, so the worker stayed live. Its assignment was dropped, so it reported no run, and every rule for a live member needs such a report.

**Fix.** The leader excludes a worker whose heartbeats arrive while the kernel has retransmitted the same bytes to it for two timeouts. That covers every directive, also to idle workers. The connection stays open, so the exclusion lasts as long as the fault.

An independent test of that fix put the fault on the leader's side, which then excluded every worker. So a leader also resigns if most workers have been blocked for three timeouts.

A deadline for the first report was rejected without a trial: a slow link or an overloaded leader would miss it too. `is_host_responsive` cannot tell, because each heartbeat carries an acknowledgment.

**Tests.** `test_job_replaces_a_worker_whose_link_drops_its_assignment` and `test_leader_resigns_if_its_assignments_reach_no_worker`, which timed out before the fix.

## A job never recovered if only the leader could reach the holders of a cache

**Found by** the outside check of 0.2.0, in liveness.

**Symptom.** Each generation failed with "no worker delivered it", healthy readers were excluded, and the job failed at attempt 120.

**Cause.** The restore plan depended only on the inventories, so each retry was the same.

**Fix.** The run reports that its cache was not delivered. That counts against no reader, the partition goes to another machine, and a second failure rebuilds the caches. Rebuilding after the first was rejected: one reader's link would then change the job's numbers.

**Test.** `JobRecoveryTest.CachesAreRebuiltOnceTwoMachinesCouldNotFetchOne`.

## Unreachable idle workers caused the exclusion of a healthy member

**Found by** an independent test of the promises.

**Symptom.** A job ran on three healthy machines. A fourth had eight idle workers that reached only the leader. Nothing was saved, a member was excluded, and 13 recoveries followed.

**Cause.** After a replica target failed, the planner took the least loaded worker, which was the next idle one. Each attempt cost a timeout, and after three the sender was blamed.

**Fix.** After a failure the planner prefers machines without a failed target, and then members, whose links the steps test. A second independent test rejected the opposite order, which tried each member of a machine that refused new connections. The original case now has no recovery, and at most 2.7 timeouts between saved steps.

**What remains.** A job whose members are all on one machine has no such target, so three unreachable machines in a row still exclude its sender. Spares that can connect to no peer are [found by probes](../candidate-probes.md).

**Test.** `ExclusionTest.MemberReplacesAnUnreachableIdleReplicaTarget` and `ReplicaPlannerTest.LeavesTheMachineOfAFailedTargetEvenIfItHasMoreMembers`.
