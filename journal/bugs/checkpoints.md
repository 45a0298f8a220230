# Checkpoints

Bug notes on saving, replication, repair and deletion of pieces. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## A piece whose deletion failed stayed on disk

**Found by** the outside check of 0.2.0 (storage), as a lead from the code.

**Symptom.** The file used space until the worker restarted.

**Cause.** It left the inventory before the unlink, so nothing selected it again.

**Fix.** The store remembers such files and repeats the deletion each second, unless the piece is written again.

**Test.** `DiskErrorTest.FailedDeletionIsRepeated`.

## Replicas on a failed disk were never re-created

**Found by** the outside check of 0.2.0 (storage).

**Symptom.** After ext4 shut down under an idle worker, a results piece kept one readable replica, the worker stayed `idle` and the metric 0.

**Cause.** A piece left the inventory only if it was missing or damaged, and the storage monitor saw no read errors.

**Fix.** A piece whose read fails twice is reported as unreadable, so the leader copies it. The worker keeps verifying it, and reports it again if that succeeds. A read error also starts a probe of the disk. Ignoring all replicas of a worker with a storage error was rejected, because a full disk still serves them.

**Test.** `DiskErrorTest.UnreadablePieceIsNoReplicaUntilTheDiskRecovers`, `StorageFaultTest.ReadErrorsOfTheWholeDiskAreAStorageError` and `RunningJobTest.RecoveryWaitsForAnUnreadableReplica`.

## After a rollback, an older generation's checkpoint of the saved step was never deleted

The simulation's cleanup checker found it in two seeds, before the code was released.

**Cause.** Checkpoints that an absent worker may know as saved were kept unless the job saved a higher step. A job that ends at the same step never does.

**Fix.** They are compared by step and generation, as manifests are. The manifest of an older generation would not be adopted.

**Test.** Seeds 97 and 198 of that build.

## Pieces over 4 GiB

A review noted that no run had used such a piece, although fp32 gives the full-size job 7.8 GB per partition. No bug was found. Every size and offset on the path has 64 bits, and only the model piece passes through protobuf's parser.

| Piece | Path | Result |
|---|---|---|
| A cache of 2.6 GB | Save, a crash with a lost disk, repair, export and `--resume-from` | The next three losses equal those of the undisturbed job. |
| Results of 4.7 GB | Save, replica, archive and export | The archive's checksum and the embeddings are correct. |
| A cache of 4.6 GB of random bytes | Upload and export, both direct and relayed, and the fetch of a recovery | The exported file has the same checksum. |
| Two real caches of 4.55 GB | Save, a crash with lost pieces, `cancel`, export and `--resume-from` | The digest after 20 steps equals that of the undisturbed job, and no cache was rebuilt. |

The last job had 2 workers, 1.5 million nodes, 15 million random edges and `--layers 4 --hidden 256 --synchronous-steps 0 --guard off`. It needed 42 GB of memory and 36 GB of disk, so it ran once and is no test.

## The disk probe keeps the size of a write that nobody repeats

**Found by** a review of the code, and reproduced with real processes.

**Symptom.** Two workers had disks of 8 MiB. `submit --resume-from` uploaded a model piece of 12 MB, and gave up. A minute later the receiving worker was still excluded with `No space left on device`, and `drain --undo` did not readmit it. A small job was refused for lack of a second disk.

**Cause.** `StorageMonitor` reports its error until it can write as many bytes as the failed file had reached, at most 256 MiB. It does not learn that the upload or job has ended. So only a disk with under 256 MiB free is affected, until space is freed or the worker restarts.

| Option | Why not |
|---|---|
| Let the size expire | The usual disk with under 256 MiB free is really full. Each trial would cost a running job a recovery, and perhaps its digest |
| Ignore the size of uploads | A deleted job has the same effect |

**Fix.** The monitor keeps the sizes by job, and the leader tells a worker with a storage error which jobs may still write. Any other size counts for half a failure timeout after its last failure. An upload or a repair chooses another worker in that time. The first version applied the list only when a directive arrived. The leader sends no unchanged directive, so a second failed upload kept its size.

**Test.** `test_worker_is_usable_after_an_abandoned_upload_that_exceeded_its_disk`.

## One failed read deleted an intact replica

**Found by** the outside check of 0.2.0 (storage).

**Symptom.** A single EIO during the scrub deleted the last replica of a job's results.

**Cause.** Every read error was reported as corruption, and the first one unlinked the file.

**Fix.** An I/O error never deletes a file. A wrong size or checksum must show in two consecutive reads.

**Test.** `SystemReadErrorTest` and `DiskErrorTest.OneFailedReadIsRepeated`.

## A directory that had turned read-only counted as synced

**Found by** the outside check of 0.2.0 (services), as a lead from the code.

**Symptom.** With EROFS injected after the rename, `prepare` succeeded. A piece would likewise have counted as durable.

**Cause.** `sync_directory` skipped every directory on a read-only file system, to tolerate read-only ancestors.

**Fix.** It syncs such a directory if it can read it, and reports the result.

**Test.** `test_a_directory_that_turned_read_only_is_not_reported_as_synced`.

## A relayed export kept reading a damaged replica

**Found by** the outside check of 0.2.0, in sizes.

**Symptom.** With one flipped bit in a piece above 256 MiB, each export through the leader failed its checksum three times.

**Cause.** Workers do not verify such a piece before serving it, and the leader always asked the holders in one order.

**Fix.** The route takes `holder`, which the client raises after a wrong checksum. The scrubber still has to find and replace the file.

**Test.** `test_relayed_export_turns_to_the_intact_replica_of_a_large_piece`, which fails on 0.2.0.

## A checkpoint was saved after its deletion had been ordered

**Found by** the outside check of 0.2.0 (storage).

**Symptom.** With delayed reports, `saved_step` became 1000 while a piece of it had no replica. Step 500 was then deleted, and the job had no weights left.

**Cause.** One partition's receipt of a later step raises `min_pending_step`, which lets workers delete the pending checkpoint. The commit did not consult it, and trusted inventories from before the deletion. Moves and cancellations replace a pending checkpoint through the same code.

**Fix.** `get_uncommitted_checkpoint` returns no released checkpoint. The mark need not be stored: the partition that caused it never sends the earlier receipt to a new leader.

**Test.** `RunningJobTest.ReleasedCheckpointIsNotCommittedFromOutdatedInventories`, and the [simulation](../simulated-storage-faults.md).

## Repair fills disks that workers share with coordinators

**Found by** an independent test of operations. It was open in 0.3.0, which the rest of this file describes. [Replica placement](../replica-placement.md) fixed it.

**Symptom.** Three machines each had a coordinator and a worker on one nearly full disk. One worker was down for 8 s, and repair filled both other disks. In one of two runs the API still answered 503 a minute after the worker's return.

**Cause,** from reading the code. Repair copies and the storage probe reserve no space, so two etcd members cannot write. Only a leader [frees surplus replicas](#disks-that-repair-had-filled-kept-their-surplus-replicas), and none can be elected.

**No fix was built or tried.** It was found too late to test a change of repair.

**Workaround.** Give each coordinator its own file system, with which the test passes.

**Test.** `test_repair_leaves_space_for_coordinators_on_shared_disks`, expected to fail. It passes without the outage. It fails as soon as one etcd member stops for lack of space, because the lasting outage depends on a race. That showed in one of nine runs of the test's variants, the one with 40 jobs and smaller pieces, which left 0 and 20 KiB free.

## A repair retried only its preferred targets

**Found by** a review of the replica logic.

**Symptom.** The only idle worker could not copy a piece. It got the order again and again, and the piece kept one replica although another job's worker could have stored it.

**Cause.** A new attempt changed only the hash that decides between workers of equal rank.

**Fix.** The second attempt draws from other jobs' workers too, and later ones also from excluded workers whose disks work. The same holds for manifests.

An independent test of that fix found that each commit restarted the attempts, so a job that saves often never left the first. Each piece now has its own start time.

**Test.** `LeaderTest.NewCheckpointsDoNotKeepARepairOnItsFirstTarget` and `RetainedCheckpointTest.RepairTriesAWorkerOfAnotherJobIfTheIdleOneCannotCopy`, which failed without the fix.

## Copies that never ended stopped the repair of other jobs

**Found by** the outside check of 0.2.0 (storage), as a lead from the code.

**Symptom.** Of 40 finished jobs whose copies did not end, some never got a copy order.

**Cause.** At most 32 finished jobs are repaired at once, and none gave up its slot.

**Fix.** While others wait, a job returns to the backlog after four copy timeouts. That time doubles with each deferral, so a slow copy still ends.

**Test.** `LeaderTest.CopiesThatNeverEndDoNotBlockTheRepairOfOtherJobs`. Its first version passed without the fix, because unsaved manifests bypass the limit.

## A replica server verified a whole piece for each request

**Found by** the outside check of 0.2.0 (sizes), as two leads from the code.

**Symptom.** Each reader of a piece, and each resent piece, caused a read of the whole file on the server's only thread. The resulting timeouts were not reproduced with hundreds of workers.

**Cause.** Every request at offset 0 verified the checksum.

**Fix.** Above 1 MiB, readers share a verification for 10 s; they verify the file themselves anyway. A resent piece is compared chunk by chunk.

**Test.** `LargePieceServerTest` counts the bytes read.

## Only the latest checkpoint was repaired and drained

**Found by** the outside check of 0.2.0 (storage and operations); leases and uploads were its leads.

**Symptom.** With `--keep-checkpoints 3`, two drains left only the latest step. Leased steps and unused uploads were not copied either.

**Cause.** Repair and drain read only the latest manifest.

**Fix.** They cover every retained or leased checkpoint, and an upload whose target leaves. Older checkpoints' pieces come from the inventories, and a stored `piece_count` shows when one is on no live worker. Storing the older manifests was rejected: it multiplies the store's size, and jobs of 0.2.0 or from a rollback would still need the inventories.

**Test.** `RetainedCheckpointTest` and `LeaderTest.UnusedUploadIsCopiedOnlyAfterATargetIsLost`.

**Cost.** A repair copies up to `--keep-checkpoints` times as much. For an older checkpoint that 0.2.0 saved in an earlier generation, only a missing model is noticed, since its piece count is unknown.

## A running job's surplus replicas block its next save

**Found by** an independent test of operations. It was open in 0.3.0, which the rest of this file describes. [Replica placement](../replica-placement.md) fixed it.

**Symptom.** Four workers each had 1.2 times the documented peak disk use. One was killed and restarted 3 s later. All four were then excluded with full disks, and the job trained on without saving.

**Cause,** from reading the code. Repair copies the saved step's caches at once. `release_surplus_replicas` skips unfinished jobs, so the third replicas stay until the next save, which needs their space. Failed replica targets are replaced by other workers, whose disks fill too.

**No fix was built or tried.** It was found too late to test a change that deletes a running job's replicas.

**Workaround.** The test passed with twice the peak use, and when the disks were enlarged after the stall, in one trial each.

**Test.** `test_job_saves_on_small_disks_after_a_worker_restarts`, expected to fail, has 1.1 times the peak use. It failed in both runs, and passes without the restart.

## SIGTERM did not wait for a large checkpoint

**Found by** the full-size run, where a checkpoint took 84 to 110 s.

**Symptom.** With default settings a worker exited 25 s after SIGTERM, and the job lost its unsaved steps.

**Cause.** The limit was chosen to end before Slurm's SIGKILL, which gains nothing: every process tolerates SIGKILL at any point. The coordinator had its own 25 s, and `cluster down` and `train` had 60 s each, so raising the worker's flag was not always enough.

**Fix.** All four share one default of 600 s. A worker that hears no leader still gives up after 25 s, or two failure timeouts if that is longer, and the commit still waits only 12.5 s for the archive. The first attempt changed only the worker's systemd unit. Extending the wait by progress was rejected, because a worker sees neither its peers' transfers nor their syncs.

**Cost.** A shutdown whose checkpoint is stuck under a live leader lasts until the leader gives the generation up, for at most 600 s.

**Tests.** `test_sigterm_saves_a_slow_checkpoint_by_default` failed without the fix. `test_sigterm_ends_a_worker_whose_leader_is_silent` covers the shorter limit. The last two tests of tests/e2e/recovery/test_slow_links.py cover `cluster down` and Ctrl-C of `train`, and fail with release 0.2.0.

## The other workers throttled the checkpoint of one worker's SIGTERM

**Found by** an independent test of the core.

**Symptom.** With caches of 128 MB the worker exited after 25 s, and the job returned from step 86 to 5. A periodic checkpoint in transit was lost too.

**Cause.** Only the signalled worker knew that something waited for the checkpoint.

**Fix.** The leader tells every member that one is shutting down, which lifts the rate limit of the pending checkpoint and of the next.

**Test.** `LargeTransferTest.ShutdownEndsTheRateLimitOfThePendingAndTheNextCheckpoint` and `RunningJobTest.MembersLearnThatOneOfThemIsShuttingDown`.

## A shutdown waited for a checkpoint that could not come

**Found by** an independent test of the [longer shutdown timeout](#sigterm-did-not-wait-for-a-large-checkpoint), which turned two waits of 25 s into 600 s.

**Symptoms.** An idle worker ignored SIGTERM while the leader waited for other machines after a restart. All workers of a quorum job hung if a late one got SIGTERM first.

**Causes.** A leader that has not verified its store sends only keep-alives, which counted as its presence. In the quorum job, the late worker paused at its saved step, and the others waited for a checkpoint of their later step, which needs that worker.

**Fix.** For a shutdown, a leader counts only once it has sent a full directive in its term. A job has no pending shutdown checkpoint once any stopping member is at the saved step.

**Tests.** `test_sigterm_ends_a_worker_whose_leader_waits_for_other_machines` and `RunningJobTest.MembersAheadOfASavedShutdownCheckpointMayExit`, which failed without the fix.

## Disks that repair had filled kept their surplus replicas

**Found by** an independent test of operations. Release 0.2.0 shows it too.

**Symptom.** Three disks were 75% full. One worker was down for 8 s, repair filled the other two, and both stayed excluded after its return. Nothing was saved or accepted any more.

**Cause.** A faulty worker neither counted as a holder nor lost [surplus replicas](#surplus-replicas-were-never-deleted). Its exclusion waited for space, and the space waited for the exclusion's end. The deletion also waited for the manifest's new revision, which a completely full disk cannot store.

**Fix.** Faulty workers now count, but rank last. So no healthy worker loses a replica because of a faulty one, and both kept replicas are still verified first. The deletion no longer waits for the revision. In the original case all three workers are usable within 20 s.

**Failed attempt.** With one ranking per job, the same full disk lost every surplus replica, and the other stayed full. Workers with a storage error are now ranked by a hash per file.

**Regression.** A second independent test found that the new ranking could put two holders of one machine first, and both were kept. The second is now surplus too, which `ASecondReplicaOnOneMachineIsSurplus` checks.

**What remains.** The leader does not know the free space. Repair can fill the other disks while a machine is away, and the shares are uneven afterwards: one run ended with 75, 96 and 35%.

**Test.** `SurplusReplicaTest.FullDisksLoseTheirSurplusAndTheHealthyHolderKeepsItsReplicas`.

## Surplus replicas were never deleted

**Found by** the outside check of 0.2.0 (storage).

**Symptom.** After restarts of workers, the pieces of finished jobs took up to 2.2 times their bytes.

**Cause.** A lost worker's pieces are copied at once, and retention selected files only by step and generation.

**Fix.** When a finished job is fully safe, the leader keeps each cache and results piece on the two machines whose usable workers have run longest, and releases the other replicas. The original case now ends at 1.01 times the bytes. This deletes replicas of saved steps, so a release takes effect at once on both sides:

- The leader's index drops the holder when it gives the order. Repair, `drain` and later releases thus never count a replica that is about to go.
- The worker drops the piece from its inventory when it reads the order, before any disk operation. A later leader thus never counts it either.
- The worker gets no copy order for that job until it has confirmed the deletion.

A fixed ranking of holders by hash was considered first. It rules out two leaders deleting different replicas, but not a drain that counts a doomed one, and it would copy again after each restart of a flapping worker.

**Tests.** `test_a_surplus_replica_is_deleted_after_its_holder_returns` failed without the fix. `SurplusReplicaTest` covers drains and downloads. The simulation's retention check forbade any deletion of a retained piece; it now requires two other machines at that moment, and 41 seeds of its first range delete a surplus.

## The only intact replica was deleted as surplus

**Found by** a review of the [deletion of surplus replicas](#surplus-replicas-were-never-deleted), which no release had.

**Symptom.** A holder returned while the two other replicas had damage that the scrub had not reached. Its replica was deleted, and the results were lost.

**Cause.** The leader trusted the inventories. The scrub reads 4 MB/s, so on a worker with many jobs, damage can stay unnoticed for days.

**Fix.** The leader first has both kept replicas verified. A result counts only while its order lasts, so each deletion follows a new read. That costs two reads of each piece with a surplus.

**Test.** `test_the_only_intact_replica_is_not_deleted_as_surplus`, which failed without the fix, and `SurplusReplicaTest.TheDeletionWaitsUntilTheKeptReplicasAreVerified`.

## Interrupted transfers started again at offset 0

**Found by** the outside check of 0.2.0 (sizes).

**Symptom.** A cut of 3 s failed a restore that had run for 20 s. With a link of 1 MB/s that reset each connection after 3 MB, a finished job was rolled back, as in the [full-size run](../full-size-run.md).

**Cause.** Restores, replication and repairs all discarded what they had transferred, and progress did not extend the restore's deadline.

**Fix.** Each continues at its offset, and each chunk renews the restore's deadline. A reset after progress is retried without a report, since the leader would choose another target.

**Test.** `LargeTransferTest`, `StorageFaultTest.RestoreContinuesAfterResets` and `test_a_transfer_of_several_timeouts_survives_repeated_resets`.

**The original case** fails since the [synchronous start](../synchronous-start.md), and a second review found no bug in that. It derives the link's rate from the first cache piece, which now has 65 bytes. At 2 bytes per second no handshake ends, so its control fails too. With `--synchronous-steps 0` the piece has 33 MB and the case passes. No test covered the renewed deadline; `test_a_restore_of_over_two_timeouts_survives_a_short_cut` does, for a model piece, with which it fails on 0.2.0, and for a cache piece. It compares the digest with an undisturbed job's.

**Not changed.** The default `--shutdown-timeout` has [its own entry](#sigterm-did-not-wait-for-a-large-checkpoint).

## A history piece that could not be copied blocked every commit

**Found by** an independent test, as a lead from the code.

**Symptom.** With scripted workers, no step was committed while the piece's only holder was live and no copy arrived.

**Cause.** A commit waited for two replicas of an already saved history piece, unless it had none.

**Fix.** It waits for one failure timeout. The previous step depends on the same single copy, so the commit adds no risk, and the repair continues.

**Test.** `RunningJobTest.HistoryPieceThatCannotBeCopiedDelaysACommitOnlyForATimeout`.
