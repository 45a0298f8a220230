# Dataset access

Bug notes on blocked, slow and outdated datasets, on file systems and over HTTP. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## One blocked dataset failed the jobs on every other

**Found by** the outside check of 0.2.0, in liveness.

**Symptom.** After a job on a blocked dataset was deleted, each run on a healthy one failed with the first one's timeout.

**Cause.** A worker refused every load while any read was overdue, and had one thread for all prefetches.

**Fix.** Each read has its own thread. A load waits only for earlier reads of its location, which also bounds the blocked threads.

**Test.** `DatasetFaultTest`, and `tests/e2e/recovery/test_unreadable_datasets.py`, which fails on 0.2.0. The original case blocked the reads with FIFOs. Those no longer block, and count as damage, so the test covers the dataset with a mount that never answers.

## A blocked planner kept the next term from starting

The outside check of 0.2.0 (services) blocked a dataset during a drain and then ended the term. The coordinator won again and served nothing. Its check of scale also saw about 60 plans start in 13 s.

**Cause.** The end of a term joined its planner threads, of which each move started one.

**Fix.** Planners belong to the process. A job has at most two, and its latest plan replaces one that has not started.

**Test.** `test_blocked_planner_does_not_delay_the_next_term` fails with 0.2.0, and `PlannerPoolTest` without the limit. A first version of the former used a FIFO, and passed with 0.2.0 because it released the planner by opening it.

## A blocked root blocked submissions below other roots

**Found by** the outside check of 0.2.0, in services.

**Symptom.** `POST /v1/jobs` got no reply while an earlier root's mount hung.

**Cause.** Each submission resolved the roots in order.

**Fix.** A resolved path that starts with a root needs no root resolved. Otherwise the roots that the given path names come first. A path that names no root can still wait for a blocked one.

**Test.** `test_a_blocked_root_delays_no_job_below_another`, which times out on 0.2.0.

## A cancelled job's download blocked its workers

**Found by** the outside check of 0.2.0, in inputs.

**Symptom.** The next job was `starting` for 165 s.

**Cause.** The training thread looked for an abort only after the whole load.

**Fix.** It now waits for the reading thread and looks every 100 ms. The read stops before its next range, and so does a discarded prefetch.

**Test.** `DatasetFaultTest.AbortedLoadAndPrefetchOfABlockedDatasetDelayNoOtherDataset`.

## The HTTP cache counted file sizes instead of disk blocks

**Found by** the outside check of 0.2.0 (inputs). It was suspected from the code: an entry of 8 bytes occupies 4 KiB.

**Cause.** The budget summed file sizes.

**Fix.** Sizes are rounded up to 4 KiB. The existing tests now use ranges of 4,096 bytes instead of 1,000, with the same
capacity of three.

**Test.** `CountsAWholeDiskBlockForASmallRange` in tests/dataset/range_cache_test.cc.

## The HTTP cache blocked checkpoints

**Found by** an independent test of clients. A job stalled with "No space left on device" while each cache held 30 MiB
of a deleted job's dataset, on disks of 64 MiB.

**Cause.** Entries were evicted only when a range was stored.

**Fix.** After a write fails for lack of space, `StorageMonitor` removes the cache before it probes the disk. The next
load downloads its shards again.

**Test.** `FullDiskTest.RemovesTheDatasetCache`.

## A redirect within one origin failed a job

**Found by** the outside check of 0.2.0 (inputs). With nginx's default 302 page, the job failed with "a redirect to
another origin is not followed".

**Cause.** A page longer than the requested range aborted the transfer, and libcurl then reports no target.

**Fix.** The excess of a redirect's body is discarded instead.

**Test.** `FollowsARedirectWhoseBodyIsLongerThanTheRange` in tests/dataset/http_source_test.cc.

## A slow download never finished

**Found by** an independent test of clients. At 120 KB/s, a worker had received 48 MB of a file of 10.5 MB after 401 s.

**Cause.** Each request of 2 MiB had a total timeout of 60 s, and a retry started again.

**Fix.** A request fails after 60 s without data, or after a day.

**Test.** `OnlyARequestWithoutProgressTimesOut` in tests/dataset/http_source_test.cc.

## The leader's faulty copy of a dataset stalled a recovery

An independent test of operations removed the leader's copy and killed a worker. The job stayed stalled although every other machine had the dataset, and submissions were refused.

**Cause.** Only the leader reads a dataset for planning, and its error counted as the job's.

**Fix.** A leader that cannot read the dataset for a move resigns. Each coordinator does so once per generation of the job, so a dataset that nobody can read costs at most three failovers.

For a submission or resumption, that rule would let every mistyped path cause a failover. So the leader first asks the other coordinators to read the same files. It resigns and answers 503 only if one can and none answers that it cannot. Otherwise the refusal names the coordinator. A paused coordinator delays such a refusal by 2 s.

**Test.** `test_job_shrinks_although_the_leader_has_lost_its_copy_of_the_dataset` failed without it. `test_submission_is_accepted_although_the_leader_has_lost_its_copy_of_the_dataset` did too. `test_dataset_that_no_coordinator_can_read_is_refused_without_a_failover` covers the refusal.

**With an archive.** An independent test hid a file system that held both the dataset and the archive. The archive's check came first and refused the submission, so the leader never resigned. It now comes second; `test_submission_is_accepted_although_the_leader_lacks_the_dataset_and_the_archive` failed before. [archive-marker.md](../archive-marker.md) covers a leader that lacks only the archive's file system.

## A root that was a link on the leader failed every job

**Found by** an independent test of operations.

**Symptom.** Workers were sent the link's target, which only the leader's machine has.

**Cause.** The leader stored the resolved path, and `cluster init` resolved the roots with its own host's links.

**Fix.** Roots are stored as given, and a job's location starts with its root.

**Test.** `test_workers_get_a_path_below_the_configured_root`, which fails on 0.2.0.

A lead said that repointing such a link changes a job's dataset. Workers compare the job's checksum, so it takes no step on the other one: `test_a_repointed_root_does_not_change_the_dataset_of_a_job`.

## A dataset server's maintenance page failed a job

**Found by** an independent test of the clients.

**Symptom.** A recovery failed the job with a damaged dataset.json while the server answered every request with an HTML page and status 200.

**Cause.** Any reply that did not parse counted as damage, and every machine confirmed it.

**Fix.** A reply without the manifest's key `checksum` counts as status 404, which only stalls a job. A second test found that a page that began during the download still failed the job. A damaged range now causes another request for the manifest, and then one more for the range.

A third test found that a round-robin proxy with the page on one backend passes that sequence. The file's first bytes are now requested too. If they are HTML, or the replies differ in the file's size, the range is no evidence of damage.

**Tests.** `HttpSourceTest.DoesNotReportAMaintenancePageAsDamage` and `RecognizesAMaintenancePageWhicheverBackendAnswersNext`.

## One machine's dataset copy or proxy failed a job

**Found by** the outside check of 0.2.0, in liveness and inputs.

**Symptom.** A flipped bit in one copy's `format_version`, or status 407 from one machine's proxy, failed the job at once.

**Cause.** Any `kInvalidArgument` of a run was permanent.

**Fix.** No error of a dataset read is permanent, since the leader has read the same dataset. A failed run is repeated on a spare of another machine if there is one.

**Test.** `DatasetFaultTest.NoErrorOfOneMachinesDatasetIsPermanent` and `JobRecoveryTest.SpareOnAnotherMachineRepeatsAFailedRun`.

## An outdated dataset copy on the leader defined the job

An independent test gave five machines their own copies, of which the leader's had missed an update. A job of four workers failed, and one that fitted on that machine succeeded on the old data.

**Cause.** A job got the checksum of the leader's copy.

**Fix.** Every command that submits a job sends the checksum of the dataset at that path on the client. A leader with another one [hands over](#the-leaders-faulty-copy-of-a-dataset-stalled-a-recovery) if the other coordinators have it, and otherwise refuses. Comparing the coordinators' copies at each submission was rejected: a silent follower would delay every one, and a sole coordinator has none.

**Without a checksum.** If the client cannot read the path, or calls the API without a checksum, the leader's copy at first still counted. Only for such a submission, the leader now asks the other coordinators, and refuses if one has another version. Following the majority was rejected, because the outdated copies can be the majority. Silent followers delay such a submission by up to 4 s.

**Workers.** If every coordinator had the outdated copy, workers with the newer one counted as damaged and were replaced, so the job succeeded on the old data. Such a worker now fails a job whose submission had no checksum, until its first checkpoint. After that the worker is replaced as before, because updating a dataset must not end a running job. Asking all workers at submission was rejected: it would wait for the slowest disk of the cluster.

**Limit.** A newer copy goes unnoticed if neither the client, an answering coordinator nor one of the job's workers has it.

**Test.** `test_job_ignores_an_outdated_copy_of_the_dataset_on_the_leader`, `test_submission_without_a_checksum_is_refused_if_the_copies_differ` and `test_worker_with_another_version_is_replaced_only_if_the_submission_has_a_checksum`. Each failed before its fix.

## A slow or blocked dataset made `submit` blame the coordinators

**Found by** the outside check of 0.2.0, in inputs.

**Symptom.** With a server of 400 kB/s, `submit` exited with status 5 after 63 s.

**Cause.** Each attempt read the dataset from its start, on the request's thread. A blocked dataset or archive directory held one such thread for each attempt.

**Fix.** The attempts of a submission or resumption share one task. After 2 s the leader answers 503 with the `condition` `in_progress`, which restarts the client's retry timeout. After 60 s without a block, the request is refused with the location's name, and so are further ones for it while it is blocked.

**Test.** `DatasetTasksTest`, and `test_submit_waits_for_a_slow_dataset_beyond_its_retry_timeout`, which fails on 0.2.0.

## One machine's slow download held a job that had a spare

**Found by** an independent test of liveness, as a regression of an unreleased fix.

**Symptom.** At 200 bytes/s to one worker, the job was still starting after 420 s, with no reason.

**Cause.** A request failed only below 1 byte/s, and the load of a URL had no timeout.

**Fix.** A load fails after 2 minutes without a complete block, so the leader tries a spare. A fixed timeout would restart a uniformly slow download forever, so the worker's timeout doubles at each expiry. Such a download costs a few more generations.

**Test.** `DatasetFaultTest.DownloadWithoutACompletedBlockFailsWithADoublingTimeout`.

## One stalled HTTP response refused a submission

**Found by** an independent test of liveness, as a regression of an unreleased fix.

**Symptom.** `submit` failed after 63 s with "has made no progress for 60 s".

**Cause.** The leader's inactivity timeout expired before the HTTP source's first retry.

**Fix.** That timeout does not apply to the read of a URL, whose requests time out by themselves. A silent server is refused after two request timeouts instead of one.

**Test.** `test_submit_retries_a_stalled_dataset_response`.

## A server that barely sent held the leader's task

**Found by** a review of [the retry of stalled responses](#one-stalled-http-response-refused-a-submission).

**Symptom.** With a server that sent a few bytes per second, `submit` waited without an error, and the leader's thread stayed after the client had left.

**Cause.** A request that makes progress had 24 hours, which suits a worker's shards. The leader's own inactivity timeout does not apply to URLs.

**Fix.** A coordinator's requests have 120 s and one retry, also when it plans a move. A large dataset thus needs a server of at least 18 kB/s.

**Test.** `HttpSourceTest.RequestTimeoutEndsARequestThatMakesProgress`.

## An unreachable dataset failed a job after an hour

**Found by** a comparison of the documents with each other: the guarantees allow only a stall.

**Symptom.** The job failed at its 120th attempt.

**Cause.** One limit covered every kind of failed run.

**Fix.** Runs that lack their shards or checkpoint do not count toward it. Other errors fail the job only if they occur on three machines, or on all. A job whose dataset was deleted now stalls until it is cancelled.

**Test.** `JobRecoveryTest.UnreachableDatasetStallsTheJobForHours`.
