# Operations

Bug notes on creating clusters, drains, upgrades and the Slurm script. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## Concurrent `cluster init` commands mixed their credentials

**Found by** a review, as a lead.

**Symptom.** Two commands on one directory both succeeded in 100 of 100 trials. In 61, the token, the secrets or the certificates did not match each other.

**Cause.** The second command took the first one's marker for that of a crashed command, and replaced its files. `cluster rotate` had no lock either.

**Fix.** Both hold the lock of a temporary subdirectory. The directory's own lock would refuse `rotate --token` beside a node that keeps its state there. A file system without `flock` still excludes nothing.

**Test.** `test_only_one_command_at_a_time_writes_credentials`, which failed without the fix.

## Two dead hosts blocked every drain, and `remove-machine` refused them

**Found by** an independent test of the operator's tools.

**Symptom.** Workers named their racks as machines, and both holders of a piece died. `drain` advised `remove-machine`, which answered that the rack has a live worker.

**Cause.** It gave up a part of a machine only while the rollback guard or the witnesses waited for it.

**Fix.** It also does so for a lost worker that a drain may wait for: one with the last replica of a piece, or on a draining machine. The same holds for a worker without which the guard has ended, since the removal of one machine that it names may end it.

**Test.** `test_remove_machine_gives_up_the_dead_holders_that_a_drain_waits_for` and `test_remove_machine_gives_up_a_worker_without_which_the_guard_ended`.

## A drain during an upgrade shrank a job to the upgraded spares

**Found by** an independent test, as a lead.

**Symptom.** With upgraded coordinators, draining one machine moved a whole job to the few upgraded idle workers.

**Cause.** Members of another build cannot join a new generation, so the move dropped them all.

**Fix.** The drain waits, and says why, until upgraded spares can take every partition.

**Test.** `JobRecoveryTest.DrainDoesNotShrinkAJobToTheUpgradedSpares`.

## `drain` released a machine that was down with the only copies

**Found by** the outside check of 0.2.0 (jobs, operations and storage); the metric also by an independent test of operations.

**Symptom.** `drain` exited with 0 for a paused, crashed or restarting machine, and `export` failed once it was switched off. `halograph_under_replicated_jobs` was 0 with no replica left.

**Cause.** Only live inventories counted, and a piece without a live holder passed as replicated. After 60 timeouts the leader also forgot such a holder.

**Fix.** `replica_status` has one definition of a safe file for repair, drain and the metric. A drain waits for every unsafe piece that a known worker holds or may bring back. A piece whose holders were removed still counts in the metric, but delays only the drain of a machine whose own files are unknown. A worker that may hold the last replica of a piece of the latest manifest is not forgotten.

**Test.** `replica_status_test.cc`, `RetainedCheckpointTest.SoleHoldersAreNotForgotten` and `test_a_machine_that_is_down_with_the_only_copies_is_not_drained`.

**Cost.** While both holders of any job's latest checkpoint are down, every drain waits until one returns or both are removed.

## A drained machine received a partition

**Found by** an independent test of operations.

**Symptom.** A spare was drained during a move to it. `drain` succeeded, and the next generation started there.

**Cause.** A move did not check its new workers for a drain.

**Fix.** Such a move is abandoned.

**Test.** `RunningJobTest.MoveIsAbandonedWhenItsSpareIsDrained`.

## A replica target that had failed once blocked another machine's drain

**Found by** an independent check of clients' records.

**Symptom.** On three machines, a link was cut for 15 s. A later `drain` of the third machine never returned.

**Cause.** A target that has failed ranks behind all others for the rest of the generation, even behind a draining or excluded one.

**Fix.** Once such a last resort has stored the pending checkpoint, the partition's failures are forgotten. A fault that persists then delays each checkpoint by one failed attempt.

**Test.** `RunningJobTest.FailedReplicaTargetIsTriedAgainOnceADrainingOneHasStoredTheCheckpoint`, which failed without the fix.

## A cluster ran the jobs of another

The outside check of 0.2.0 (storage) moved a machine to another cluster with its worker directory. That cluster ran the first one's cancelled job, which overwrote its archive.

**Cause.** Only the list of machines named the cluster, so foreign manifests looked like a rollback. That was also how an adopted job came to skip `dataset_roots`; a cluster's own jobs were checked at their submission.

**Fix.** The directory records its cluster's ID, which for a directory of 0.2.0 comes from that list. At its start a worker moves another cluster's jobs aside, and moves them back if it returns. Refusing to start was rejected, because a batch system may reuse the directory. The files that were moved take space until someone deletes them.

**Test.** `test_worker_directory_of_another_cluster_is_set_aside` finds the foreign job with 0.2.0.

## A machine with a slash in its name could not be drained or removed

Found by the outside check of 0.2.0 (operations): "no route has this path".

**Cause.** The gateway joined decoded path segments, and the router split them again.

**Fix.** The router decodes each segment after the split. A worker also refuses at its start the names that no request can carry: `.`, `..` and those that are not UTF-8.

**Tests.** `test_worker_names.py` fails with 0.2.0.

## Upgrading the coordinators first failed every job

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** Workers of 0.1.0 refused the settings of a leader of 0.2.0 with a permanent error.

**Cause.** The scheduler ignored a worker's build. Members of different builds also write unequal model pieces.

**Fix.** Only workers with the leader's commit and version get a partition. The version separates builds from source archives, whose commit is `unknown`. Other workers keep their running generation and their replicas. The cost is that a job which needs a new generation during an upgrade waits for upgraded workers, or shrinks to them.

**Test.** `JobRecoveryTest.OnlyWorkersOfTheLeadersBuildGetPartitions`.

## A requeued Slurm job restarted at step 0

**Found by** the outside check of 0.2.0 (operations).

**Symptom.** With the job flag `--archive-directory`, each allocation began again.

**Cause.** The user's flag overrode the script's, which then found no archive.

**Fix.** The script refuses the flag before it starts anything. It deletes old archives, which it must not do in a directory of the user.

**Test.** `tests/e2e/deployment/test_slurm_script.py`: `test_another_archive_directory_is_refused`.

## The Slurm script deleted steps that were not archived

**Found by** an independent test of operations.

**Symptom.** The shared file system was full when the time limit's signal came, and had space 10 s later. The script printed that step 2435 was saved, deleted its replicas, and requeued from step 469.

**Cause.** `halograph checkpoint` returns when a step is on two machines, and the script took that for archived. A failed export lost unarchived final results in the same way.

**Fix.** The script waits while the job has an `archive_error`, within its 8 minutes, and repeats a failed export of unarchived results. `checkpoint` itself is unchanged, since a broken archive must not block an upgrade.

A second tester put Slurm's log on the full file system too. A failed `echo` then ended the retries under `set -e`, and the replicas were deleted. All output now passes through a copier that ignores write errors.

A review found that a failed `status` request counted as archived, with the same loss. Only an empty `archive_error` counts now, and `checkpoint` retries for the whole 8 minutes. The last two tests below fail the first `status` request.

**Tests.** `test_the_script_saves_and_requeues_although_its_log_is_full`, `test_the_replicas_stay_until_the_saved_step_is_archived` and `test_the_export_of_unarchived_results_is_repeated`, which failed without the fix.

## The Slurm script idled after an early loss of the quorum

**Found by** an independent test of operations.

**Symptom.** Two coordinators' nodes failed 5 s after the submission, and the script had not requeued after 18 minutes.

**Cause.** While it checked whether the job had enough workers, it repeated a failed `status` without a bound.

**Fix.** If `status` fails and Slurm reports a lost node, the script requeues.

**Test.** `test_the_script_requeues_if_the_quorum_is_lost_soon_after_the_submission`, which failed without the fix.

## A past archive error kept a stalled Slurm job in its allocation

**Found by** a review, as a lead.

**Symptom.** The archive was full when a worker failed. After it had space again, the script still did not requeue, so the allocation would idle until its time limit and then delete the unarchived steps.

**Cause.** `archive_error` was true: only a partition's own worker repeats a write to the archive, and that worker was lost.

**Fix.** The script exports the saved checkpoint from the replicas to a hidden directory of the archive, renames it to an entry, and requeues. While the export fails, it keeps the allocation as before.

**A gap.** An independent test of the fix killed both holders of a cache, so no export could succeed. The requeue at the time limit then deleted the saved step. If a piece has no live holder, the script now restarts the crashed workers and exports again.

**Test.** `test_a_stalled_job_is_requeued_with_its_saved_step_once_the_archive_has_space`, which failed without the fix.

## A Slurm job idled or ended after the loss of nodes

**Found by** the outside check of 0.2.0 (operations). The loss of the first and last nodes was a known limit.

**Symptom.** If a node failed before the job started, the job waited for its worker until the time limit. If a coordinator's node failed first, the script ended without a requeue. If the first and last nodes both failed, nothing requeued it.

**Cause.** A job that has not run never shrinks; any error ended the script; and only the last node watched the first.

**Fix.** The script resumes a waiting job on the workers that have joined, once their number has been constant for 30 s. It retries a failed submission once, and requeues after an error if the allocation has lost a node. Every node watches the first, node N every 20 N seconds, so the load on Slurm grows only logarithmically. `tests/slurm/run.sh` passed with Slurm 22.05 in 299 s.

**Test.** `tests/e2e/deployment/test_slurm_script.py`: the three tests of failed nodes.

## The Slurm script deleted the newer archive

**Found by** an independent test of operations.

**Symptom.** After a work directory was copied without its times, the next allocation deleted step 396 and continued from step 207.

**Cause.** The script compared the manifests' modification times.

**Fix.** It compares the steps in the directories' names.

**Test.** `test_the_highest_step_is_kept_whatever_the_times_of_the_files`, which failed without the fix.

## A requeued Slurm job rejected or ignored its flags

**Found by** the outside check of 0.2.0 (operations).

**Symptom.** The second allocation failed with "--new-output-layer requires --initial-weights". A lead of the same check was that a reused WORK_DIRECTORY ignores new `--initial-weights`.

**Cause.** The script dropped two of the five flags that name the initial state, without comparing them.

**Fix.** It drops all five, records them in the first allocation, and refuses others later.

**Test.** `tests/e2e/deployment/test_slurm_script.py`: `test_a_requeued_job_continues_from_its_archive_and_from_no_other_weights`.

## A Slurm job idled if it could not continue without a lost node

**Found by** a review for two nodes, and by an independent test of operations for a job that cannot shrink.

**Symptom.** The script neither ended nor requeued after the loss of one of two nodes, or of any node if the others lacked the memory or the job had `--rebalance off`.

**Cause.** It requeued only when no coordinator answered.

**Fix.** It polls the job every 30 s. If Slurm reports a lost node, it requeues at once on two nodes, and otherwise once the job has been stalled for two minutes, which exceeds the grace period.

**Test.** `test_the_script_requeues_if_the_job_cannot_continue_without_a_node`, which failed without the fix.

**Two gaps.** An independent test of that fix killed a worker on a live node, and the allocation still idled. It also noticed that the requeue deleted replicas whose step was not archived. The script now requeues whenever a stalled job lacks a worker, but never with an archive error. The last two tests of `test_slurm_script.py` failed before.

## Slurm nodes shared their state directory, and never deleted it

**Found by** the outside check of 0.2.0 (operations), as a lead.

**Symptom.** With a shared `TMPDIR`, all workers had one directory, so the job never started. Every allocation left its replicas behind.

**Cause.** The name had no part for the node, and nothing removed it.

**Fix.** Each node appends its name. The script stops the cluster and deletes the directories before it ends or requeues itself. They stay if it is killed.

**Test.** `tests/e2e/deployment/test_slurm_script.py`: all tests share one `TMPDIR`, and the test of a requeued job requires it to be empty. `tests/slurm/run.sh` checks each node's.

## The Slurm script requeued a crashing job without limit

**Found by** a review, as a lead. It was reproduced with SIGKILL in place of the kernel's out-of-memory kill, and stubs of Slurm.

**Symptom.** Every allocation lost its workers before a checkpoint, and requeued itself.

**Cause.** The script kept no record of earlier allocations.

**Fix.** An allocation without a failed node records its last archived step. The third at one step exits with status 75. The record is per Slurm job, so `sbatch` starts a new count.

**Test.** `test_a_job_whose_workers_always_crash_is_requeued_only_twice`, which failed without the fix.

## Errors in the upgrade and token instructions

**Found by** an independent test of operations that followed the documents.

| The text | What happens |
|---|---|
| Ran `cluster rotate` before the installation, without `--directory` | 0.1.0 has no such command, and the flag is required |
| Did not say that an upgrade is irreversible | After one job of 0.3.0, every term of a 0.2.0 leader ends with "'synchronous_steps' is not a job setting" |
| Upgraded only the nodes | `export` of a 0.2.0 client fails with the same message |
| Said that unfinished jobs continue | An unfinished replay fails at its next comparison of digests |
| Replaced a token with the same `user add` command | It refuses the existing directory |

**Fix.** `docs/operations/cluster.md` and `CHANGELOG.md` state each. The upgrade errors were reproduced with the earlier releases' binaries; no automatic test covers the text.

## `user add` revoked a token and lost its replacement

**Found by** an independent test of operations, as a lead.

**Symptom.** With a read-only or full `--output` directory, `user add` for an existing user failed, and that user's token was revoked.

**Cause.** The first write came after the request that replaces the token.

**Fix.** Before the request, the command writes the same files with a placeholder token into a temporary subdirectory. If a write still fails after the request, run the command again with another directory.

**Test.** `test_unwritable_output_directory_keeps_the_earlier_token`.

## A worker deleted the credentials beside it

An independent test of operations ran `cluster init --directory state/cluster` and `worker --directory state`. The token and all keys were deleted.

**Cause.** After writing the list of machines, the worker removed every other entry of `cluster/`. It also removed any `*.tmp` one level below `jobs/`.

**Fix.** It removes only earlier lists, and only the temporary files of pieces.

**Test.** `test_worker_leaves_files_that_it_did_not_write` failed without it.
