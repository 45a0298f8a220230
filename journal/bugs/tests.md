# Tests and the build

Bug notes on tests, the simulation, the promise checker and the build. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## A test expected a cache rebuild at a fresh step

**Found by** one full run of the tests.

**Symptom.** `test_caches_are_rebuilt_when_both_replicas_are_gone` counted no rebuild.

**Cause.** Timing decides which step the test saves. It was step 38, within a fresh period of the guard, and fresh steps read no cache.

**Fix.** The job runs without the guard, so every step that the test can save is stale. The faults and assertions are unchanged.

## The promise checker expected room for both of its jobs

`run --workload long --seed 311` failed on a busy host after 52 faults: one job saved nothing for 180 s.

**Cause.** Two of the seven workers were in the documented backoff of their exclusion, after many faults. The job was therefore queued behind the other one, whose 17,000 steps took up to 350 s. The system behaved as docs/design/scheduling.md says.

**Fix.** In that state alone, the driver waits until each of those exclusions ends by itself, for at most the documented 256 timeouts, and then once more for the jobs. Only workers count whose machine was hit by a fault that is over. The checker cannot tell whether a backoff below that limit is too long, because the API does not report fault counts; `ExclusionTest` checks the lengths.

**Failed attempts.** Independent reviews rejected two versions. The first only waited longer. The second ended the exclusions with `drain --undo`. Both accepted an exclusion that never ends, and that of a machine without any fault.

**Test.** `test_driver_accepts_only_a_delay_by_exclusions_that_end_by_themselves`. Those two cases fail with the second version.

## The promise checker overlooked copies of a cache

**Found by** the outside check of 0.2.0, in the tests.

**Symptom.** It accepted a cache rebuild although a copy had been made between its last poll and the restart.

**Cause.** It estimated the restart from its polls.

**Fix.** It records the job's log at each change of generation or state, and takes the time of the leader's event.

**Test.** `test_only_a_copy_after_the_restart_justifies_a_cache_rebuild`, which failed before the fix.

## The promise checker passed without its faults

**Found by** the outside check of 0.2.0, in the tests.

**Symptom.** Without the privilege to create namespaces, it left out network, disk and hang faults and exited with 0. CI's summary did not list skipped tests.

**Cause.** The fallback was automatic.

**Fix.** It exits with an error unless `--no-namespaces` is given, and CI's summary lists each skipped test with its reason.

**Test.** `test_checker_fails_without_namespaces_unless_told_to_skip_their_faults`.

## A test of etcd lost its premise under load

`EtcdRollbackTest.KeepsTheWriteWithADownAndCUp` had [failed under load](../continuous-integration.md).

**Cause.** Its writes outlasted the 30 s after which the paused member is rightly removed.

**Fix.** The removal timeout is an option of the store, which that fixture sets to an hour. Its faults, writes and assertions are unchanged.

**Test.** With a sleep of 35 s added to the writes, the test failed with 30 s and passed with an hour.

It then failed once more under overload. The paused member's own supervisor had a second limit of 30 s, after which it stops a member without a quorum and lets it rejoin with all writes. Its requests time out first, so the sleep of 35 s had just missed that. The limit is now at least the removal timeout, which changes no default. With the pause lengthened by 60 s, the test failed before this change and passed after it.

## The simulation was loosened after seeds failed

**Found by** a review of the tests that came with the [witnesses](rollback.md#a-machine-that-was-off-blocked-a-restarted-sole-coordinator).

**Symptom.** Four changes let failing seeds pass, and could hide stalls and deletions. Each was undone, and 1,880 seeds were run.

| Change | Failures without it | Now |
|---|---|---|
| The operator removed a destroyed machine whenever any message named it. | Seed 130: one machine was destroyed, another emptied, and the store rolled back. Later 27,000,042: the last witness was destroyed. | The guard may wait only if a fault has left another worker without a list, or if a sole store shares a worker's disk and that worker has restarted or the store was rolled back. A last witness is excused only for such a store, after recent faults of all other machines, at most one of them undrained. |
| Lasting faults waited until the job was accepted. | Seeds 54, 169, 431 and 793: a fault left one machine before the submission was confirmed. | Faults do not wait. A refusal passes only if the injected fault leaves no two machines that can write and reach the coordinators. |
| A rollback that would resemble a new cluster used a later backup. | Later, seeds 28,000,687 and 28,000,725: one key gave two jobs. | It is skipped again. The second seed showed [a bug](rollback.md#the-second-leader-of-an-emptied-store-accepted-a-job-again). In the first, further faults stopped the last worker that knew the cluster, which is [outside the promises](../../docs/reference/guarantees.md#what-is-outside-them). A seed that loses a job in exactly that state ends there. |
| A replica that a fault had destroyed justified the deletion of a surplus one. | Seeds 27,000,237 and 28,000,028 | A bug: the leader now has the kept replicas verified first. Only a replica destroyed in the 2 s before the deletion still counts, as in seed 28,000,672. |

The first two demanded what no safe system can do. In seed 130 the leader sees the same as if the destroyed machine were only down, and had saved a step together with the emptied one. A last witness [cannot be replaced](rollback.md#a-machine-that-was-off-blocked-a-restarted-sole-coordinator). And a job that one machine has stored is lost with that machine's disk and the store.

## Fault tests were loosened during the work on 0.4.0

**Found by** a review of every fault test that was changed or deleted after 0.3.0.

| Change | Judgement | Now |
|---|---|---|
| Two etcd link tests and an upload test waited 120 s instead of 30 s. | Not needed. The failures were a race in the set-up and a bug of the storage monitor, both fixed. With 120 s, a restart after the 30 s fallback would pass too. | 30 s. With six test runners and five simulations on five cores, 20 link recoveries took 10.9 to 16.4 s, and 10 upload recoveries 7.4 to 7.7 s. |
| With a spare, every brief pause or cut lasted at most 2 s instead of 7 s. | Too wide. A spare replaces only a member that both the leader and a peer miss, after 3 s. | Only a fault that separates two members has that limit. |
| Caches could be rebuilt after faults of 2 s instead of two failure timeouts. | Right for jobs with `rebalance`, whose shortest wait fell from three timeouts to 3 s. Both limits are two thirds of the wait. | Unchanged. Other jobs have the old limit. |
| Any recent restart of a worker justified `remove-machine`. | Right only for up to four holders, whose read quorum is all of them. | A restart justifies it only if a worker's list names such a set. |
| Pieces had an hour instead of 5 minutes to spread, and only over running machines. | A destroyed machine can hold nothing, and an exclusion lasts up to 43 minutes. But the hour also applied without any exclusion. | 5 minutes for the machines that are not excluded, and an hour for all. |
| The tests of witnesses and of the merge after a rollback were deleted with that code. | Six of their promises still held and had no test. | Restored for holders. One showed a bug: an upgraded old store with evicted tombstones had the files of a later job deleted. |
| Two expected failures became tests of documented limits. | Up to four machines cannot restart without one: it and an old disk may be the only two with a change. Two voters could in principle be recovered from the survivor's log, but that needs a forced change of etcd's members, and the outage takes two overlapping faults. | Unchanged. Both tests require the refusal's message and the recovery. |

Seed 28,000,860 emptied the store and one of two holders, and then the store and the other holder while the first was still down. No copy of the metadata was left, so no system could have kept the job. That fault is now skipped if it would destroy the last copy.

Twelve required events of the simulation occurred in only 2 to 4 seeds, and any change of the code redraws the faults. An absent event now causes up to seven repetitions of the scenarios with other faults. Lost cache segments have a scenario in which every seed destroys one.

## Judging a `wide` run took over 30 minutes

**Found by** a run of `tests/promises run --workload wide --seed 302`. An outside check of 0.2.0 had seen it take over 20 GB.

**Cause.** Each job of 108 workers logs about 13 million lines of row traces. One process read and recompressed all record files. Then each line became a JSON object and each frame a tuple of 16 objects, which the garbage collector traversed repeatedly.

**Fix.** Files are read in parallel, without the garbage collector. A regular expression parses the lines about frames, and a frame is one short string. A line about a frame in any other form is an error.

On 12 auditors' records of two such jobs, the trace check fell from 53 s and 998 MB to 6.6 s and 397 MB, with an identical report. A whole run, with 106 million checked frames, is judged in 215 s on eight cores.

**Test.** `test_checker_reports_each_falsified_record` still detects every falsified trace. Its edits now write JSON without spaces, as workers do.

## The promise checker reported late deletions in a `wide` run

**Found by** a run of `tests/promises run --workload wide --seed 302` on eight cores. Nine files of deleted jobs were removed after the deadline of 20 failure timeouts, or 60 s. Its records were not kept.

**The cause is not proved.** The same command on eff809b passed. No auditor saw a file more than 14 s after its job's deletion, and that file's worker had been down. A review of the leader's and the worker's deletion code found no defect. The run did show two ways in which the check could blame a correct system.

| Defect of the check | Evidence | Fix |
|---|---|---|
| The timeout ran while the file's disk was frozen. A freeze lasts until both jobs have saved two steps. | Faults with that condition lasted 6 to 100 s. With a freeze forced to 86 s on seven workers, five files stayed for 32 s, until the thaw. Three further freezes of `wide` lasted at most 27 s and reproduced nothing. | The timeout stops for that worker's files while its disk is frozen. |
| A removal had the time of the scan that noticed it. | Auditors went up to 44 s without a scan while they copied traces. All 112 share one scheduler autogroup, while each worker has its own. | An auditor keeps each job directory open, and records its `ctime` after the removal. |

A second full run, on later code, passed under both the old and the new check. In both runs, a job with files on the frozen disk was deleted 2 s into the freeze, which lasted 6 and 12 s. A long freeze is therefore the likeliest cause.

A session for each auditor was not tried, because it would change the load of the run. The faults, their durations and the timeout are unchanged.

**Tests.** `test_deletion_timeout_stops_only_while_the_holder_has_a_frozen_disk` and `test_deletion_is_judged_by_the_time_of_the_removal_and_not_of_the_next_scan`. `keep_files_of_deleted_job` is still reported as a violation.

## A short soak failed on a spare worker

**Found by** the outside check of 0.2.0, in the tests.

**Symptom.** A soak of 240 s failed its resource check on a worker that had stored almost nothing in the first half.

**Cause.** The check assumes that every process has had every role by the middle, which takes a run of 25 minutes.

**Fix.** From 25 minutes on the check is unchanged. In a shorter run, growth up to a peer's earlier peak is undecided, and more is still a violation.

**Test.** `test_only_a_short_soak_lets_a_worker_grow_to_the_size_of_another`, which failed before the fix. A rerun of the original soak passed with no undecided series, so it did not exercise the change.

## The promise tests required stale rows of a job on one partition

**Found by** continuous integration, in one run of `test_promises_hold_under_process_and_disk_faults[2]`.

**Symptom.** The checker found no violation, but one of 36 jobs had `max_staleness` 0, and the test required stale rows of every job. Seven further runs with that seed had no such job.

**Cause.** The test was wrong. `drain_without_spare` can drain a machine that has two of the elastic job's three workers. If that happens during the synchronous start, the job continues on one partition, which has no boundary rows. The failed run's records were not kept, but its counts match: one move, and one job without a return to stale rows. Three runs with 25 such drains each had four of these jobs, and no other job without stale rows. The first guess, that crashes and an exclusion had left one worker, did not reproduce.

**Fix.** `check_stale_rows` takes the first stale step from the undisturbed run. A job must have stale rows if it still had several partitions at that step, and must have none otherwise. Faults, seeds, workloads and limits are unchanged.

**Test.** The records of those three runs fail the old assertion and pass the new one.

**A second case.** That replacement failed once with seed 1, whose job has an automatic synchronous start. After a numerical change, its guard decided to stay fresh. Such a job must now have that decision in its history, a digest that is not comparable, and no stale rows.

## Four tests no longer reached the feature that they name

**Found by** a review of the [synchronous start](../synchronous-start.md).

| Test | Cause | Fix |
|---|---|---|
| The checker's `damped` workload | Its loss had no spike | A warm-up to rate 0.3. `test_promises_hold_for_damped_jobs` requires damped steps |
| The soak with a quorum | It turned the guard off to get late passes | The guard, no dropout and a low rate. The checker requires a late pass |
| The whitened int8 promise test | int8 fell back | A low rate. It requires a job with late passes that kept int8 |
| A guarded quorum's accuracy | Few passes were late after the start | `test_quorum_after_the_synchronous_start_is_within_the_limit_at_any_last_step` requires over 100, while the accuracy gains 10 points |

## Two classes had the name `halograph::Worker`

A compiler error showed it when one file included both the worker's class and the leader's record. Their destructors had the same symbol. The release build inlines the record's, so nothing failed there; a build that does not would call the wrong one.

**Fix.** The worker's class is in an inline namespace. There is no test, because the release build never showed it.

## A test killed the coordinators before they had stored their witnesses

**Found by** a run of the rollback tests under load, once.

**Symptom.** In `test_three_coordinators_restart_while_two_machines_are_off`, the restarted leader waited for the two stopped machines.

**Cause.** The test took the log line about new witnesses as proof that they were stored. The leader writes it before the commit.

**Fix.** `wait_for_witnesses` also waits for an API reply, which follows the commit. No limit or assertion changed.

**Test.** With the coordinators stopped as soon as the line appeared, 2 of 4 runs failed without that reply, and 0 of 4 with it.

## The tests of snapshots stopped a coordinator too early

Two of 60 runs on loaded cores found no leader for `replace-coordinator`.

**Cause.** After the restart for the snapshot, the tests waited until one member listed three voters. That includes the stopped member of a coordinator that has yet to join again. Stopping a second coordinator then caused [a known outage](no-leader-while-a-coordinator-catches-up.md).

**Fix.** Each coordinator's own member must answer as one of three voters.
