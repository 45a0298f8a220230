# Archives and uploads

Bug notes on archives, backups and uploads of checkpoints. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## The backup of a resumed job had its earlier settings

**Found by** an independent test of operations.

**Symptom.** A job was resumed with more steps or another rate, and exported with `--checkpoint` while it was queued. The restored job ended at the old step count, or trained at the old rate.

**Cause.** The export copied the manifest, whose settings are those at the time of the checkpoint.

**Fix.** The exported manifest has the job's current settings. The summary still describes the saved weights, and an archive gets the new settings with its next checkpoint.

**Test.** `test_the_backup_of_a_waiting_job_has_the_settings_of_its_resumption`, which failed without the fix.

## One blocked archive failed the archives of later jobs

**Found by** the outside check of 0.2.0 (services), as a lead from the code.

**Symptom.** A job with a healthy archive directory reported the timeout of an earlier job's directory.

**Cause.** All archives shared one `DeadlineFileSystem`, which refuses operations while one is overdue.

**Fix.** Each archive directory has its own.

**Test.** `BlockedArchiveTest.ArchiveOfAnotherJobIsWritten`.

## SIGTERM saved nothing while the archive blocked

**Found by** the outside check of 0.2.0 (services).

**Symptom.** The workers exited after 25 s, and `saved_step` stayed 195 of 1,232.

**Cause.** The archive was written before the replicas, with a timeout of 30 s.

**Fix.** The archive has its own thread. While a member shuts down, no member's receipt waits for it beyond half the shutdown timeout. The worker does not exit before its timeout while it writes the archive, which may be the only copy that outlives a Slurm allocation. A shorter timeout for each operation would not have covered a slow archive.

**Test.** `BlockedArchiveTest`.

## A blocked directory held request threads of an upload

**Found by** a review, as a lead.

**Symptom.** A request for a piece's URLs got no reply in 120 s if its `directory` was on a blocked mount of the leader.

**Cause.** The request's thread resolved the path.

**Fix.** A dataset task resolves it. After its timeout, the reply tells the client to send the bytes itself.

**Test.** `test_a_blocked_upload_directory_gets_a_reply` in tests/e2e/access/test_dataset_roots.py.

## One uploaded checkpoint ended every leader's term

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** A step record with 9 MiB of text made each commit to etcd fail.

**Cause.** The worker reported the restored state's summary without a bound, and the leader stores it.

**Fix.** A restored state whose summary exceeds 16 KiB fails its job before anything is reported.

**Test.** `test_a_checkpoint_with_megabytes_of_text_fails_only_its_job` in `tests/e2e/access/test_api_limits.py`, which fails on 0.2.0.

## One damaged history piece made every later archive unusable

**Found by** an independent test of operations.

**Symptom.** After one inverted bit in the archived step 9,000, neither step 11,500 nor 12,000 could be restored, and `archive_error` was empty.

**Cause.** Each entry linked the previous one's file without reading it, and a restore required every history piece.

**Fix.** A piece is verified before it is linked, and otherwise written again. `--resume-from` omits a damaged history piece with a warning.

**Test.** `ArchivedHistoryTest`.

**Cost.** Each archived checkpoint reads the history once, about 65 bytes per step.

## An upload kept a target that could not store it

In an independent test of the core, one idle machine had an inbound firewall or a full disk. `submit --resume-from` failed, with the firewall every time.

**Cause.** An upload's targets are fixed, and it started again only if one was *lost*. The client repeated a timeout against the same target, and took an I/O error as final.

**Fix.** A failed write gives 503, and `upload_lost` once it has been failing for the failure timeout. Later uploads take that machine last, until its faults expire. Workers now report a wrong checksum with its own status, so a damaged file still fails at once and blames no worker. The worker is not excluded, since that would roll back another user's job.

**Failed attempt.** The first version gave up at a worker's second failure. An independent test showed that a cut of 4 s then used all five uploads within a second, and marked healthy machines, so that the next upload went to a drained one. The second version relied on the timeout alone, and another test broke that twice. A full disk removes the partial file, so the repeated write was refused as final; that now means `upload_lost` too. Weights get a new upload at each retry, which drew the same idle worker; they no longer prefer idle workers. Checkpoints still do, since without that one filled a busy worker's disk and rolled its job back.

**Tests.** `test_upload_avoids_a_faulty_target` failed before the fix, and `test_upload_outlasts_a_short_cut` with the first version. The other tests of uploads in that file failed with the later ones.

## Incomplete archive entries filled the file system

**Found by** the outside check of 0.2.0 (operations); the removal in one operation was a lead of its area sizes.

**Symptom.** While one machine could not write, the others left a `.partial-*` directory for each checkpoint. Archiving never resumed on the full file system.

**Cause.** They were deleted only after a publication. An entry of any size was also removed in one operation with a timeout of 30 s.

**Fix.** Before it writes, a worker deletes the earlier incomplete entries but the latest, which a slower partition may still finish. On a full file system it deletes that one too. An entry is first renamed, so that nobody publishes it meanwhile, and then removed file by file.

**Test.** `ArchiveCleanupTest`, and `test_archiving_resumes_after_one_machine_could_not_write`, which fails on 0.2.0.

**The original case** fails since the [synchronous start](../synchronous-start.md), and a second review found no bug in that. It gives the file system 12 times the size of the first checkpoint, which now has no caches: 2 MB for later checkpoints of 15 MB. The job reported the full disk, kept the earlier copy, and archived again once there was space. With the size measured after step 600, the case passes.

## A killed export destroyed the previous backup

**Found by** the outside check of 0.2.0 (operations).

**Symptom.** After SIGKILL during `export --checkpoint`, the directory had no checkpoint and no `summary.json`, and every later export was refused. With `--overwrite`, that export first deleted the staged checkpoint, the only one left.

**Cause.** Publication was a series of deletions and renames without a commit point.

**Fix.** `EntryReplacement` exchanges each entry with a symbolic link into the staging directory, commits with one `RENAME_EXCHANGE` of that directory, and replaces the links with the new entries. Recovery is the same step whether or not the commit happened, so it needs no log. The staged files of a killed export of 0.2.0 are published too.

| Rejected option | Reason |
|---|---|
| Exchange the whole RUN_DIR | It holds the user's files and the running cluster of `train`, and may be a working directory |
| Permanent links to a versioned subdirectory | `mv` and `rsync` of single files would give dangling links |
| Only a log that the next command replays | Other programs would see a partial result until then |

Without `RENAME_EXCHANGE`, as on NFS, the last is what remains: `summary.json` leaves first and arrives last, and `export`, `train`, `predict`, `--resume-from` and `--replay` restore the result before they read it.

**Test.** `tests/e2e/export/test_interrupted_export.py` kills an export before each call that creates, renames, removes or syncs an entry, and also fails each with `EIO`. It requires the old or the new bytes of every file, and a clean directory after the next export.

## A lost history piece stopped archiving

**Found by** an independent test of the core.

**Symptom.** Once a history piece was on no worker and in no archive, no later step was archived.

**Cause.** Partition 0 had to copy every history piece before the model.

**Fix.** It waits half a failure timeout for the leader's copy order, and then archives without the piece. A piece that returns is in the next entry.

**Test.** `ArchivedHistoryTest.CheckpointIsArchivedWithoutALostPieceUntilItReturns`.

## A job that came back from an old manifest deleted its later archive

**Found by** an independent test of the operator's tools.

**Symptom.** A cluster was restored with empty directories. A machine that had been off returned with the manifest of step 100, and the job ran again from there. Its step 200 replaced the final archive entry, the only copy of the results.

**Cause.** An earlier generation's entry above the saved step counted as never saved. A forgotten generation above the new one would instead have displaced each new entry.

**Fix.** A worker deletes no entry of a later generation. The highest step stays until the job reaches it again, and a final one until the job passes it: the first attempt let the repeated run's results replace the original ones. `--resume-from` warns if the latest generation's entry is not the highest step.

A review of that fix noted that such a job can use a forgotten generation again, and then took an old entry of the same step for its own. Each worker now looks for its pieces there, and reports an `archive_error` without them.

**Test.** `FullArchiveTest.EntryWithOtherPiecesDoesNotCountAsArchived`, `ArchiveCleanupTest.EntryStaysUntilALaterGenerationReachesItsStep` and `EntryOfAForgottenGenerationDisplacesNoNewOne`, which failed without the fix.

**Cost.** An entry that a crash left unsaved keeps its space until the job reaches its step again.

## An upload of weights that took over 30 s failed

**Found by** an independent test of the clients.

**Symptom.** `submit --initial-weights` with a model of 8.6 MB, over a link of 5 Mbit/s, exited with status 5 on a healthy cluster.

**Cause.** The upload is one request, whose timeout covered the whole transfer. Each retry began at byte 0.

**Fix.** The first was a timeout after 30 s without progress. That was a regression: the connection is also idle while the leader stores the weights, so an upload failed if that took over about 35 s. A timeout in proportion to the size would not cover a slow disk, and a long one would hide a paused coordinator. The client now requests the coordinator's health every 5 s during the upload, and gives up after 30 s without an answer, or after 5 minutes without progress. A signal interrupts it.

**The other limits.** Every transfer still needed about 2 Mbit/s, for three reasons. A server required 1 MiB in 5 s. Pieces travelled in chunks of 8 MiB with a timeout of 30 s, up to eight at once. And a worker drops a partial piece a minute after its last chunk.

The server now requires 64 KiB in 60 s. At its connection limit it closes the connection that has waited longest, so slow clients lock nobody out. The client sizes each chunk to take about a second, from 64 KiB to 8 MiB, which meets both other limits. A timeout without progress would have left the worker's minute, and cannot see the progress of bytes that a proxy has buffered. A link that becomes over 30 times slower within one chunk still costs a retry.

**Tests.** `test_slow_client.py`.

## An archived step that was never saved stopped archiving

**Found by** an independent test of the storage fixes. It was a regression of [unsaved-step-replaced-archive](#an-unsaved-step-replaced-the-saved-one-in-the-archive).

**Symptom.** With `--keep-checkpoints 1` and space for 2.6 checkpoints, a crash between the publication and the commit of step 300 left steps 200 and 300 in the archive. Every later step failed with "No space left on device".

**Cause.** Only the publisher's process or the next publication deleted the surplus entry, and that publication needs space for a third one. Also, `prune_archive` took the saved step of any generation as confirmation of its own.

**Fix.** A worker that finds the archive full deletes the entries that the next publication would delete, provided that one up to the saved step remains. `prune_archive` compares the generation too, so `ArchiveRetentionTest` now lists the saved checkpoint in its `Retention`, as the leader does.

**Test.** `FullArchiveTest`.

## An unsaved step replaced the saved one in the archive

**Found by** an independent test, as a lead from the code.

**Symptom.** With `--keep-checkpoints 1`, the archive held step 20 alone while step 10 was the saved one.

**Cause.** The publisher deleted old entries before its step was saved.

**Fix.** It keeps the saved steps until the leader reports the new one as saved. A final checkpoint still replaces them at once: it holds the job's result, and the workers may be gone as soon as it is saved.

**Test.** `ArchiveRetentionTest`.

**Cost.** If a job ends before its latest archived step is saved, the archive keeps one more entry.

## `submit` failed if a worker was lost during its upload

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** `--replay` and `--resume-from` exited with "start the upload again".

**Cause.** The client could not tell this conflict from a final one.

**Fix.** The reply has the `condition` `upload_lost`, and the client makes up to five uploads.

**Test.** `test_upload_starts_again_after_the_loss_of_a_target`, which fails on 0.2.0.

## A long failure timeout kept an upload on a faulty worker

**Found by** a review, as a lead.

**Symptom.** With `--failure-timeout 70` and a firewall on one machine, `submit --resume-from` exited with status 5 after 60 s.

**Cause.** The leader reports `upload_lost` after the failure timeout, but the client retries for 60 s. A user's cluster.json does not have the failure timeout.

**Fix.** The leader waits for at most 30 s. The cost: if no other machine can take the upload, a cut of 150 s uses all five attempts, whatever both timeouts are.

**Test.** `test_upload_avoids_a_faulty_target[firewall-600]`, which failed without the fix.

**A related lead did not reproduce.** With every worker's disk full, `cancel` with the default `--retry-timeout` says that it is in effect, and names the disks.

## A resumed job reported an unarchived step without `archive_error`

**Found by** the outside check of 0.2.0 (jobs and storage).

**Symptom.** After `submit --resume-from --archive-directory`, the step was saved, the archive empty and `archive_error` too.

**Cause.** No worker archives an uploaded checkpoint, and its commit set no error.

**Fix.** `archive_error` says to keep the source until the job has archived a checkpoint of its own. A queued job has no worker that could write the archive.

**Test.** `test_an_uploaded_step_is_reported_as_not_archived`.
