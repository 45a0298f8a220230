# Rollbacks of the store

Bug notes on a store that was emptied or rolled back. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

**Superseded** by [one restart rule](../restart-rule.md), which replaced the witnesses, the lists of machines and the merge after a rollback. "Open" below means open in 0.3.0.

## A deleted job returned after 10,000 further deletions

The outside check of 0.2.0 (storage) kept a worker down for that many deletions. Its job then trained again.

**Cause.** The job's tombstone had been evicted, so its manifest looked like a rollback.

**Fix.** The store keeps the highest evicted sequence number, and an epoch that changes when it is created or found rolled back. An unknown job of the present epoch, submitted before that number, was deleted. The number alone would also condemn a job that an emptied store had lost. A manifest of an earlier epoch is still restored, which errs on the side of keeping data.

**Test.** `RollbackRecoveryTest.JobStaysDeletedAfterTheEvictionOfItsTombstone` failed without the check. `JobThatAnEarlierStoreLostIsRestoredDespiteEvictedTombstones` covers the epoch.

## A drain did not wait for the record of a job without a checkpoint

**Found by** an independent test of rollbacks, as a lead.

**Symptom.** `drain` succeeded while the machine held one of the two copies of a queued job's record. With one more lost disk, a rollback would have lost the job.

**Cause.** The drain examined only checkpoints.

**Fix.** It also waits for a record manifest that the machine may hold. A worker of another build holds none, so a rolling upgrade does not wait. `remove-machine` gives up files by design, but now waits until the workers have stored the removal itself, if enough of them are up.

**Test.** `LeaderTest.DrainWaitsForTheRecordManifestOfAQueuedJob`.

## A machine that was off blocked a restarted sole coordinator

**Found by** an independent test of the storage fixes. It was a regression of [old-disk-counted-as-evidence](#saved_step-fell-after-one-old-disk).

**Symptom.** A machine was drained and switched off, and the sole coordinator, which shares its machine with a worker, restarted. The API answered 503, and nothing was saved, until the machine was started or removed.

**Cause.** Any two machines could save a step, so any absent machine might hold the only copy beside the store's disk. The record of the drain is no evidence, because the store may be old and the drain undone since.

**Fix.** The store names witnesses, and a step is saved only once their quorum holds its manifest (leader/write_quorum.h). Replaced witnesses keep that role until they hold a later list of machines, which exposes every older copy of the store. A restarted leader asks only the witnesses, unless it finds a rollback.

An independent test of the fix found three regressions, each now in `WriteQuorumTest`. Workers that stopped in turn left the last one as the only witness, so larger clusters keep two. Spares that got SIGTERM together took the quorum with them, so they now wait to be replaced. And SIGTERM waited for a save that had no quorum.

The first version needed two of three or more witnesses for a save, so that a restart could omit one. That stopped a running cluster whose other machines crashed together, and `test_job_backs_off_after_crashes_without_progress` failed. One witness now suffices.

**A restart of the coordinator alone** also waited for a missing witness, needlessly. A worker process that has run since the store's copy was written has lost nothing, so its machine counts as a replica. The store therefore records the processes on its own machine, and never during the guard, or a second restart would trust a worker on an old disk.

**What no design can fix.** Let machine A hold the store and a worker, and let B and C be the others. A cluster must survive one crash, so A and C save a step after B has crashed. If A's disk then returns to the moment of that crash, B starts and C is off, every byte that the leader can read is as after a power cut of all three at that moment, with C still off. No clock or counter on those disks can tell the two apart. Serving after the power cut thus means a falling `saved_step` after the rollback: `test_restart_without_one_of_three_machines_waits_for_its_removal` covers that limit. With more machines the same holds as long as any two can save.

Likewise, let C be known to be down. If A may restart without C, it also does so on an old copy of that state. So A and C must not save until B has stored that C is back: `test_returned_machine_replaces_the_last_witness` is expected to fail. The only alternative is to keep waiting for C at each restart of A, which takes one lost machine instead of two, and stops the whole API. Both waits need a store that shares its disk with a worker.

**Tests.** `test_drained_machine_does_not_block_a_restarted_sole_coordinator`, `test_sole_coordinator_restarts_without_one_of_three_machines`, their neighbors in test_store_rollback.py, and `WriteQuorumTest`.

## An emptied store called valid tokens revoked

**Found by** an independent test of the storage fixes.

**Symptom.** Between the start of an emptied store and the first worker's connection, a valid token got 401, the removal of its user got 404, and the list of jobs was empty. The workers then restored that user.

**Cause.** The rollback guard ends at once without a known machine. Only submissions and the lookup of one job checked for that.

**Fix.** An unknown token or user, and the lists of users and jobs, get 503 until the store has a list of machines or workers on two machines.

**Test.** `test_emptied_store_denies_no_user_and_lists_no_job_before_workers_connect`.

**Cost.** A new cluster gives those replies too, until its second machine joins. `/v1/health`, `/v1/workers` and `user add` work at once.

## Users added to an emptied store were undone

**Found by** two independent tests, of the operator's tools and of the record of requests.

**Symptom.** A token issued before the workers reached an emptied store got 401 afterwards, and the token that it had replaced worked again.

**Cause.** The restoration keeps users of a later term than the list's, but nothing set a user's term.

**Fix.** `handle_create_user` sets it.

**Test.** `test_user_that_an_emptied_store_added_outlives_the_restored_list`.

## A saved job was accepted twice after a rollback and a lost disk

**Found by** the simulation.

**Symptom.** Three stores were rolled back, one holder of a job's manifest was emptied and the other was down. The job's idempotency key gave a second job.

**Cause.** The guard counted the emptied worker among those that had replied.

**Fix.** A known worker without a list of machines counts as missing while another one is absent. The cost is that a restart of the whole store with one emptied and one dead machine needs `remove-machine`, also without a rollback, because the leader sees the same. The simulated operator now runs it in every seed range when a refusal asks for it.

**Test.** `test_rollback_of_three_stores_with_a_lost_disk_repeats_no_saved_job`, and the simulation's seeds from 28,000,000.

## Two emptied machines made an emptied store accept a job again

**Found by** the simulation, in a review of its exception for clusters that look new.

**Symptom.** An idempotency key gave a second job 60 ms after the election, although a worker that held the first was up.

**Cause.** The store accepted jobs as soon as any two machines had connected.

**Fix.** A new store also waits a quarter of the failure timeout; workers search at least ten times per timeout. Local clusters do not wait, since their machines share one disk. The simulation now delays a lasting fault until its job is accepted.

**Test.** `RollbackRecoveryTest.EmptiedStoreAcceptsNoJobBeforeLiveWorkersCanConnect`.

## Event indices were reused after a rollback

The outside check of 0.2.0 (jobs) saw one index with two messages, so `logs --follow` would skip events.

**Cause.** The next index followed the last one in the store.

**Fix.** A job's first event after a rollback takes the store's epoch, a time in milliseconds, as its index. The number of lost events is unknown, so no smaller step is safe.

**Test.** `test_event_index_is_not_reused_after_a_rollback` gets index 5 after 6 from 0.2.0.

## A finished job's generation fell after a second rollback

**Found by** an independent test of rollbacks, as a lead.

**Cause.** Each adopted manifest raises the generation, so the result depends on the order in which workers connect. A finished job never wrote that result to its manifest.

**Fix.** The repair of replicas revises the manifest of each restored job. The cost is one more manifest per job after a rollback. A second rollback before that write can still repeat a generation, as it can right after any generation's start.

**Test.** `RollbackRecoveryTest.GenerationOfAFinishedJobDoesNotFallInASecondRollback`.

## One worker answered for its whole machine

The outside check of 0.2.0 (storage) emptied the store and started only some workers of each machine. A succeeded job got 404, and its idempotency key gave a second job.

**Cause.** The list of machines had no worker names.

**Fix.** The list names the workers, and the guard waits for each. A list of 0.2.0 is used as before.

**Test.** `test_emptied_store_waits_for_every_worker_of_a_machine`. With 0.2.0 it fails already at the wait for a list with the names.

## A leader overwrote the list of a late worker, and with it a revocation

**Found by** a review, as a lead, and by an independent check of the record of requests.

**Symptom.** Machine C replaced B beside the sole coordinator's A, and a token was revoked. A then started on an old disk, B returned, and C came late. The token stayed valid for good. An emptied store also lost all users if two empty workers connected just before the others.

**Cause.** A term's first list has the term as its version, which exceeds that of every lost list.

**Fix.** The store records the versions that it skips, and the leader reads a list with such a version before it replaces it. It applies the list's revocations and deletions, except that of a job that was resumed since. Restoring its tokens and drains too was rejected: the list may be years old, as on a machine that returns to a rebuilt cluster, and would revive revoked tokens. A new store counts its versions from 1 while workers are still connecting, so their lists are restored whole.

**What remains.** Until C returns, the API serves the old state. A and B then hold exactly what they held before the replacement, so no leader can tell, unless a lost machine could never be replaced. `test_returned_machine_does_not_hide_a_rollback` is expected to fail.

**Tests.** `test_late_machine_restores_a_revocation_that_an_undetected_rollback_lost`, and in `RollbackRecoveryTest`, `LateListRestoresOnlyRevocationsAndDeletions` and `EmptiedStoreReadsTheListOfAWorkerThatFollowsTwoNewMachines`.

## A cancellation that only a late machine holds is lost (open)

**Found by** a review of rollbacks, as a lead, and reproduced on a local cluster.

**Symptom.** One of two machines was replaced, and a job was cancelled. The other machine, with the sole coordinator, returned with a disk from before both, and the replaced machine started. The job ran again, and continued after the replacement had returned.

**Cause.** No machine that was up knew the replacement, so the leader could not wait for it. When it returned, the job had a later manifest, and the leader reads only manifests that are ahead of its own.

**Attempts.** An inventory does not show a cancellation, so the leader requested a late worker's older manifests of unfinished jobs before it replaced them. It applied a cancellation in them unless its own record had a later request, by `request_leader_term` and `submission_sequence_number`. That took about 25 lines and no change of the protocol. Two conditions for the request were built:

1. The worker's list of machines has a version that the store has lost. The test passed in four of five runs. The cause of the failure was not established; the replacement may not have stored a list yet.
2. The manifest's revision is below the leader's term, and the rollback guard has ended. The test passed in five of five runs. The other tests of `test_store_rollback.py` had their expected results, and `simulation_tests` passed. Four cases of `coordinator_tests` failed that pass without the change; they were not analyzed.

Both kept a resumption made after the rollback, but undid one that the rollback had lost too. On a local cluster, with the coordinator on machine A, C replaced B and the job was cancelled. Then D replaced C and the job was resumed. Both requests were confirmed. A returned with its old disk beside B, the job saved a step, and C and D started. The job's state, in one run each:

| Code | C returns, then D | D returns, then C |
|---|---|---|
| Unchanged | running | running |
| Attempt 1 | cancelled, also after D's return | running |
| Attempt 2 | cancelled, also after D's return | cancelled on C's return |

**Not fixed.** Until D returns, A, B and C hold the same data whether or not the job was resumed. A leader that restores the cancellation in one history therefore undoes the confirmed resumption in the other. It cannot wait for D, which none of the three knows. Restoring resumptions too would limit that error to the time until D returns. That was not built: it must merge the resumption's steps, settings and layout into a job that has saved later steps since. Both attempts were discarded. No data is lost, and a second `cancel` stops the job.

**Test.** `test_late_machine_restores_a_cancellation` is expected to fail.

## A late worker's manifest undid a cancellation made after a rollback

**Found by** a review of the rollback guard, as a lead.

**Symptom.** Only one worker had stored a job's latest manifest, and the guard ended without it. The job was cancelled, the worker returned, and the job ran again.

**Cause.** The manifest with the highest step and revision replaced the job's whole record, and revisions restarted from the old store's.

**Fix.** A revision is at least the leader's term, so it exceeds the lost ones. A manifest of a higher step is still adopted, but a cancellation or resumption of a later term is carried over to it.

**What remains.** A resumption that asked for fewer steps than the late manifest has is replaced by it. Ignoring that manifest was tried. An independent test showed that its worker then stored no other manifest of the job, which blocked a drain, and that it was adopted much later. Deleting it instead would lower a step that may have been reported as saved. `test_late_machine_undoes_no_successful_resumption` is expected to fail.

**Test.** `LateManifestTest` and `test_higher_manifest_of_a_late_machine_blocks_no_drain`.

## `saved_step` fell after one old disk

The outside check of 0.2.0 (storage) restarted the machine of a sole coordinator and a worker on an old disk, with the other machine late. `saved_step` fell from 500 to 100, and a succeeded job got 404.

**Cause.** "All machines but one" assumes that the loss of the store takes no manifest with it.

**Fix.** The machine of a sole supervised store counts as the one that is missing, so all others must reply. That blocked ordinary restarts, until [witnesses](#a-machine-that-was-off-blocked-a-restarted-sole-coordinator) narrowed the wait.

A tester suspected, rightly, that workers whose `--machine` names a rack bypassed the fix if the coordinator kept its default, the host name. The leader now compares that name with the workers' host names too: `test_worker_that_names_a_rack_may_share_the_old_disk_of_the_store`.

**Test.** `test_worker_on_the_old_disk_of_the_store_does_not_exclude_a_rollback` gets 404 from 0.2.0.

## After an orderly stop, the leader waits for two drained machines (open)

**Found by** an independent test of the operator's tools.

**Symptom.** Two machines were drained and off. The other workers were stopped one after another, and then the three coordinators. After the restart, the API answered 503 and named the drained machines. Killing all nodes at once did not have this effect.

**Cause.** A replicated store drops its witnesses once too few machines are up, and workers that shut down count as lost. Without witnesses, a restarted leader needs all machines but one.

**Not fixed.** The store could keep every machine but the drained, lost ones as witnesses. By the code, a cluster whose machines all stop in turn and are replaced by new ones would then save nothing until `remove-machine`. That trades one outage for another with the same remedy, so it was not built.

**Test.** `test_cluster_restarts_after_an_orderly_stop_while_two_machines_are_off` is expected to fail.

## A short restart left a cluster of three with one witness

**Found by** `test_upload_starts_again_after_the_loss_of_a_target`, which failed once in CI.

**Symptom.** One worker crashed and restarted within 0.3 s, and then another crashed. Two of three machines were up, but no submission was confirmed.

**Cause.** The first crash at once made the other machine the only witness, and [only a witness can approve its successor](#a-machine-that-was-off-blocked-a-restarted-sole-coordinator). The test passed whenever that change was too slow.

**Fix.** The witnesses shrink to one machine only once the other has been lost for a failure timeout.

**Cost.** If the coordinator's machine restarts within that timeout, it waits for the other one, also after an orderly stop.

**Test.** `WriteQuorumTest.WorkerThatRestartsSoonStaysTheSecondWitness`, which failed before the fix.

## A restarted leader waited for machines that were up

The outside check of 0.2.0 (storage) stopped one worker on each of two machines and restarted the coordinators. The API answered 503 without end, and `remove-machine` refused both machines.

**Cause.** The guard needs every worker, but the error named only machines, and a machine with a live worker could not be given up.

**Fix.** The error names the workers. Once the guard has lasted a failure timeout, `remove-machine` forgets a machine's absent workers and keeps its live ones. The leader still waits for that command: the store's mark that a worker is lost may come from an old copy.

**Test.** `test_remove_machine_gives_up_the_absent_workers_that_a_new_leader_waits_for` fails with 0.2.0.

## A job's step fell within one generation after a rollback

An independent check of client records saw `running, generation 1, step 58` and then `queued, generation 1, step 0`.

**Cause.** A restored job gets its manifest's generation plus one. If a generation had started since that manifest, this was its number, and only a worker with a higher one raised it again.

**Fix.** No worker can know a restored generation except from the lost records, so an equal one raises it too. The restored record also keeps a later resumption's dataset location, which the same check found by reading and which has no test.

**Test.** `RestoredGenerationExceedsThatOfAWorkerThatRepliesLater`, which failed before the fix.

## A restored job without a checkpoint reused event index 0

**Found by** an independent check of the record of requests. A client that followed the log missed the new events.

**Cause.** A job without events and without a checkpoint counted as new, also if it came from a record manifest.

**Fix.** The indices of such a job jump after a rollback, like those of any other.

**Test.** `test_event_index_of_a_job_without_a_saved_step_is_not_reused`.

## A repeated `resume` gets 409 after a rollback (open)

**Found by** an independent test of rollbacks.

**Symptom.** A resumption takes effect, its reply is lost or is a 503, and the store is rolled back before the client's next attempt. That attempt gets 409, although the job runs as requested. Without a rollback it gets 200. A new `resume` command is another request, and rightly gets 409.

**Cause.** The workers restore the job's record, but only the store holds the [IDs of applied requests](api.md#resume-failed-although-it-had-resumed-the-job).

**Not fixed.** The job's record needs the ID of its latest resumption, which changes a stored format. Accepting any resumption whose settings equal the job's would hide a real conflict between two clients.

**Test.** `test_resumption_can_be_repeated_after_a_rollback` is expected to fail.

## After a rollback, a job resumed with `--workers` ran on fewer

**Found by** a review of rollbacks, as a lead, and reproduced on a local cluster.

**Symptom.** A job was resumed with `--workers 3` on two workers, and waited as documented. After a rollback of the store it ran on the two.

**Cause.** A job may shrink once it has run, which the leader read from its generation. The restoration raises that too: when it ends the old store's running generation, and for each inventory or manifest that is ahead of the store. The next adopted manifest took those increments for starts.

**Fix.** The leader keeps the highest generation that a record or a worker has shown apart from the restored one. Only the former decides whether the job has run, and any worker above it restarts the job.

**Rejected.** Raising the generation only once per rollback needs no second number, but gives lower generations than before, and so repeats more that only an absent machine knows.

**What remains.** The second number is not stored. A leader that takes over in the middle of a restoration assumes the restored generation minus one, so it can misjudge whether such a job has run.

**Tests.** Both cases of `test_waiting_job_keeps_the_worker_count_of_its_resumption` and `RollbackRecoveryTest.ResumedJobShrinksOnlyIfAWorkerShowsThatItHasRun` failed without the fix.

## A revoked token ended the rollback guard

**Found by** an independent test of the operator's tools.

**Symptom.** After a rollback, a removed administrator gave up all machines, and then deleted a job for good.

**Cause.** `remove-machine` trusted the users of the unverified store.

**Fix.** During the guard, only the token of `cluster init` is accepted.

**Test.** `test_revoked_administrator_cannot_end_the_guard_after_a_rollback`.

## A rollback awaited machines that had been removed

**Found by** an independent test of storage, as a lead.

**Symptom.** After a rollback, the API answered 503 until `remove-machine` was repeated.

**Cause.** The old store still listed the machine.

**Fix.** An absent worker that the later list of machines and the restored manifests do not name is forgotten.

**Test.** `test_rollback_does_not_wait_for_a_machine_that_was_removed_since`.

## A rollback of the store deleted intact results

The outside check of 0.2.0 (storage) restarted a sole coordinator's machine on an old disk while another machine was late. The healthy workers deleted the results of a succeeded job.

**Cause.** The guard ends with one machine missing. The only remaining manifest was on that machine, and the leader released every piece of a generation that it had passed.

**Fix.** A guard that ends without some workers, on a store that may be old, records them and the checkpoints above each job's manifest. Workers keep those until the missing ones reply or are removed, or the job saves a later step. Keeping every higher step instead would let abandoned checkpoints pile up while a machine is away. The cost is the space of those pieces. [A second fix](#saved_step-fell-after-one-old-disk) keeps the guard from ending in the original case.

**Test.** `RollbackRecoveryTest.PiecesAboveTheSavedStepAreKeptUntilTheMissingWorkerReplies` failed without the retention.

## After a rollback, a job's step fell within one generation

**Found by** a review of rollbacks, as a lead.

**Symptom.** A resumed job trained 1,000 steps in generation 2, on one machine. The store was rolled back while that machine was down. The job then showed generation 2 again, at its saved step.

**Causes.** A restored generation is one above the highest that the leader can find.

- The start of a generation revised the manifest only of a job without a checkpoint. Otherwise only the members knew the generation until the next checkpoint or change of replicas. Three attempts with recoveries instead of a resumption did not show the bug, because a recovery changed the replicas.
- Only the leader's memory said that a generation came from a restoration. After a failover, a worker that had run the same generation in the lost history went unnoticed. This was shown in a unit test only.

**Fix.** Every start of a generation revises the manifest. `is_manifest_outdated` is then set exactly while the generation is a restored one that no manifest has, so a new leader reads that fact from it.

**Cost.** One more manifest in the store and on two workers per generation. The start does not wait for the workers' copies, so a rollback before they are written can still repeat a generation.

**Tests.** `test_generation_rises_in_a_rollback_without_the_machine_of_a_resumed_job` and `RollbackRecoveryTest.RestoredGenerationExceedsThatOfAWorkerThatRepliesToTheNextLeader` failed without the fix.

## A rollback revived revoked tokens and deleted jobs

The documents of 0.2.0 admitted that users and drains return to the old state. The outside check of 0.2.0 (storage) also saw deleted jobs answer 200 again.

**Cause.** Only the store held them.

**Fix.** The list of machines, which every worker keeps, now carries the users' token hashes, the drains and the latest 1,000 deletions. It is signed with the hash of the administrator's token, which workers lack, so a worker cannot add a user. Each such change costs one small file on every worker, at most ten times per failure timeout.

That left two gaps: a reply did not wait for the list, and a job without a saved step was only in the store. A reply now waits until a write quorum has synced the change. A job's record is too large for the list, so it travels to three machines as a manifest without pieces, which reuses their repair, adoption and deletion. Cancellations and resumptions wait for the manifest's new revision.

The cost is one sync on two workers per change, and that changes get 503 while fewer than two machines are up. At first the remaining workers confirmed cancellations, resumptions, deletions and drains, and a rollback could undo those. No confirmation can be safe then, because the change may be on one disk only. They still take effect, since a deletion must be able to free full disks, and a cancellation to stop a stalled job. But their commands exit with status 5 unless a second machine returns within `--retry-timeout`: `test_changes_are_confirmed_only_once_they_survive_a_rollback`. That made an interrupted `compare` wait for a minute and leave its job, so the cleanup of a temporary job accepts an unconfirmed change (`test_an_interrupted_command_deletes_its_job`). A repeated `user remove` answers 404 only once the revocation is stored.

An independent test of that found five faults. A deletion was confirmed by machines that were no witnesses, and a submission by workers of 0.2.0, which store no record; both now get 503. A submission was confirmed if the quorum was lost during its wait, so the quorum is checked again afterwards. A restored job repeated its generation (`RecordManifestShowsTheStartOfAGeneration`). A draining holder was sent the same manifests forever, which kept others out of its directive (`DrainingHolderIsNotSentItsManifestAgain`).

**Test.** `test_users_drains_and_deletions_survive_a_rollback`, which with 0.2.0 fails already at the wait for a list with the user. `test_job_without_a_saved_step_survives_a_rollback` and `test_last_confirmed_change_of_users_survives_a_rollback` cover the gaps, and the simulation no longer lets any accepted job vanish.

## A running coordinator trusted a store that was rolled back

[leader.md](../leader.md) listed this as uncovered. With a manifest's holders down for over a timeout, the leader served the old state.

**Cause.** Seeing leaders without a long gap counted as proof that the store had lost nothing. An old copy even brings its own leader key along.

**Fix.** Every commit stores its term and number, and a new term names the commit that it follows. A coordinator trusts only terms that it has seen alive since the last lost commit, long gap or restart from a comparison of logs. Otherwise it waits as after its own start. It cannot notice the loss of only those commits of an external etcd that it has not seen yet, usually those of the last 0.1 s.

**Test.** `EtcdIntegrityTest.RunningCoordinatorNoticesARollbackOfAnExternalStore`, on real etcd, failed without the tracker's result. `ContinuityTrackerTest` has the other cases. No test runs the whole scenario with workers.

## The second leader of an emptied store accepted a job again

**Found by** the simulation, in seed 28,000,725.

**Symptom.** Two emptied machines connected just before a live one that held the job, and its idempotency key gave a second job.

**Cause.** Only the first term of a store gave live workers time to connect.

**Fix.** Every term does that starts without a list of machines.

**Test.** `RollbackRecoveryTest.SecondLeaderOfAnEmptiedStoreWaitsForLiveWorkersToo`.

## A short outage of the store stopped a cluster with two machines off

**Found by** an independent check of the record of requests.

**Symptom.** Two drained machines were off, and three coordinators lost contact for 15 s. The API then answered 503 until `remove-machine`.

**Cause.** After a gap without a leader, the store may be an old copy, so the guard excused no lost worker.

**Fix.** While two machines are lost, any store names [witnesses](#a-machine-that-was-off-blocked-a-restarted-sole-coordinator). An independent test showed that this stopped four of six machines, after three and then the other three had crashed. So the witnesses must outnumber the undrained lost machines by two.

**Test.** `test_three_coordinators_restart_while_two_machines_are_off`.

## A worker with an unreadable list of machines counted as new

**Found by** the simulation ([simulated-storage-faults.md](../simulated-storage-faults.md)).

**Symptom.** An emptied store took the cluster for new and accepted a saved job's idempotency key again.

**Cause.** A worker whose read failed at its start reported that it had no list.

**Fix.** It reports the version in the file's name and repeats the read every second. To a store without a list, that shows a rollback, and the guard waits for a readable list from any worker. Any other store sends the worker a new list, so a bad block keeps no worker out.

**Tests.** `MachineListReadErrorTest` and `test_workers_with_unreadable_machine_lists_do_not_count_as_new`.

**Cost.** If the store is emptied and no copy of the list is readable, the API answers 503 and names the workers. Delete their `cluster` directories and restart them.

## A coordinator copied a damaged list of machines from the store

**Found by** a review of the store's checksums, as a lead.

**Symptom.** Only a read of the whole store is verified. A flipped bit in the list would thus reach the coordinator's file `machine_list`, under a valid checksum. With a raised version, that copy would never be updated, and would later pass for a rollback.

**Fix.** The list is stored with a checksum, and a list that fails it is not copied. Release 0.2.0 stores none.

**Test.** `RunningJobTest.DamagedMachineListIsNotCopiedFromTheStore`.
