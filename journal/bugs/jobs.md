# Jobs

Bug notes on queueing, cancellation, resumption, extension and replay. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## A cancellation during the last step returned before the save

**Found by** the outside check of 0.2.0 (jobs).

**Symptom.** The reply had `step` 1, no `saved_step` and no lost step in its reason.

**Cause.** The commit of a final checkpoint ends the generation, which the cancellation took for a failure to save.

**Fix.** It waits for a committed manifest to be saved. If it cannot, or with `--no-save`, the reason names that step.

**Test.** `FinalCheckpointTest`.

## A cancellation stopped saving at a transient stall

**Found by** a failover test with many workers, as a lead.

**Symptom.** A job was cancelled while a worker was paused or a transfer was being retried. It ended at once with "steps 11 to 50 were not saved", although its generation could continue a moment later.

**Cause.** Any stall or outage counted as a failure to save.

**Fix.** A cancellation waits while the generation has unsaved steps and may continue. It ends when a member restarts, a recovery starts, or an outage has lasted three timeouts, and in any case after 30. So `cancel` of a stalled job can now take that long, and the dashboard offers to cancel such a job without saving.

**Test.** `JobPauseTest` and `test_a_cancellation_saves_after_a_stall`, which failed without the fix.

## A cancellation that could not save named no lost step

**Found by** the outside check of 0.2.0 (storage).

**Symptom.** A worker was lost during `cancel` at step 953. The reason was "cancelled by admin", with `step` and `saved_step` 342.

**Cause.** The recovery lowered the step before the cancellation read it.

**Fix.** The cancellation records the highest step since its request.

**Test.** `RunningJobTest.CancellationNamesTheStepsThatARecoveryDiscards`.

## Two summaries are wrong after a change of the stopping rule

**Found by** independent tests of the clients and of the operator's tools.

**Symptoms.** A whitened job that had stopped early was continued with `--early-stopping-evaluations 0`, backed up, restored and exported before its next checkpoint. It reported 96.8% for weights that score 95.2%. Another job, whose resumption added early stopping, kept `digest_comparable`, although an undisturbed job with its settings ends with other weights.

**Causes,** read from the code. The export trusts `stopped_early` of the earlier rule, since it does not call `restore_stopping_state`. `compute_arithmetic_hash` omits `early_stopping_evaluations`.

**Fix and tests.** See [one function for continuation](../continuation-rules.md).

## `digest_comparable` stayed true if no step followed a change of settings

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** A cosine job that was ended at its saved step reported that length with the digest of another.

**Cause.** The settings were compared only after a step.

**Fix.** They are also compared when the results are computed.

**Test.** tests/e2e/continuation/test_digest_comparability.py.

## A job that stopped early succeeded again without a step

**Found by** the outside check of 0.2.0, in clients and jobs.

**Symptom.** `resume --steps`, and `--resume-from` with a looser stopping rule, exited with 0 at the same step.

**Cause.** `stopped_early` was stored in the checkpoint, and only an evaluation rewrote it.

**Fix.** `restore_stopping_state` derives it from the last evaluation and the present rule. Merely clearing it would train past a valid stop after a restore. More steps with the same rule are refused; the same steps are accepted, because that is how a finished job is restored from its archive. The replay of an unfinished job can now be extended too.

**Test.** In `tests/e2e/continuation/test_extension.py`, `test_only_another_stopping_rule_continues_a_job_that_stopped_early`, which fails on 0.2.0.

## A shrink before the first checkpoint was forgotten by `--resume-from`

**Found by** an independent check of clients' records.

**Symptom.** A job lost a worker before its first checkpoint and restarted on fewer. Its continuation reported `digest_comparable`, with another digest than an undisturbed job of that size.

**Cause.** The [model state's mark](#--resume-from-reset-digest_comparable) records a map that changes between steps. This job had its rebalanced map from step 1, as would its replay.

**Fix.** A submission that brings its own map, in a checkpoint or a replay, is comparable only if that map is the one that a new job would get.

**Test.** `test_a_shrink_before_the_first_checkpoint_makes_a_continuation_incomparable`, which failed without the fix.

## Ending a job at its saved step overwrote its best model

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** After `cancel` and `resume --steps SAVED_STEP`, a whitened job exported its last weights with the predictions of its best ones.

**Cause.** `evaluate_result` evaluated the best weights and recorded those metrics for the last weights.

**Fix.** It evaluates the last weights for the history, and then the result's weights if those differ.

**Test.** In `tests/e2e/continuation/test_extension.py`, `test_ending_a_job_at_its_saved_step_keeps_its_best_model`, which fails on 0.2.0.

## A shortened replay failed when it was extended

**Found by** an independent test of liveness, as a regression of an unreleased fix.

**Symptom.** After `--replay RUN --steps 50`, `resume --steps 200` failed with a wrong digest at the next change of the partition map.

**Cause.** Every success discarded the remaining maps, although the checkpoint still had its record. The leader did not know where the record ends.

**Fix.** The last map carries `end_step`. The job and its checkpoints remain a replay until that step.

**Test.** `test_shortened_replay_is_extended_along_its_record`.

## An extended job stopped at another step

**Found by** the outside check of 0.2.0, in clients and jobs.

**Symptom.** A job that was extended from between two evaluations ended at step 175, where an uninterrupted one ends at 200.

**Cause.** The exact evaluation at a job's end counted for early stopping and for the best model. At a scheduled step it also replaced the evaluation in the precision of training, whose metrics differ by rounding.

**Fix.** The final evaluation is recorded with `final_evaluation_undo`, which an extension applies. Not recording it at all was rejected: the last step could then never be the best one, and the history and the progress would lose their exact last metrics. The cost is one more evaluation for a job whose last step is a scheduled one. A final checkpoint of 0.2.0 has nothing to undo with, and its extension has `digest_comparable` false.

**Test.** In `tests/e2e/continuation/test_extension.py`, `test_a_job_that_is_extended_at_every_other_step_ends_as_if_it_had_never_stopped`, which fails on 0.2.0.
`test_resume_on_another_worker_count` expected that evaluation to stay in the history, and now requires it to be gone.

## Each failover let four more jobs overtake a waiting one

**Found by** the outside check of 0.2.0, in jobs, as a lead from the code.

**Symptom.** A fifth small job started before a large one after a failover.

**Cause.** The count was only in memory.

**Fix.** It is in the job's record, at the cost of up to four writes for each waiting job.

**Test.** `JobRecoveryTest.NewLeaderKnowsHowOftenAJobWasOvertaken`.

## A checkpoint of 0.1.0 at the end of a fresh period stalled its job

**Found by** an independent test of upgrades.

**Symptom.** Every restore of step 32 of a job with dropout 0.5 failed with "cache state has an array of 0 bytes". 0.2.0 fails in the same way.

**Cause.** At the step whose trial of stale rows is due, 0.1.0 is still fresh and saves a fresh exchange's state. The migrated guard was already stale, and parsed that state as a stale one.

**Fix.** The migrated fresh period lasts at least one more step.

**Test.** `AccuracyPolicyTest.AJobOfRelease010WhoseTrialIsDueStaysFreshForOneStep`.

## The progress read past an array

**Found by** the outside check of 0.2.0, in jobs, by reading the code.

**Symptom.** A job that shrank in the queue and was then cancelled listed its old partitions with the new layout's shares.

**Cause.** `format_partitions` assumed one size for both.

**Fix.** Such a job lists no partition, like a queued one.

**Test.** `RunningJobTest.AJobThatShrankAndEndedInTheQueueListsNoPartition`. It failed before the fix.

## A move or cancellation discarded the steps after its checkpoint

**Found by** an independent test of faults, as a lead.

**Symptom.** The leader was paused briefly during a move. The next generation started at an earlier step than the workers had reached.

**Cause.** Workers leave their pause while no leader answers, so that training continues through a failover. The same leader then returned and ended the generation as soon as the requested step was saved.

**Fix.** If a worker reports a step beyond the saved one, the leader requests another checkpoint. A cancellation also ends a move, and no move starts during one. Keeping the workers paused was rejected: training would stop for as long as the coordinators are down.

**Test.** `JobPauseTest.MoveSavesTheStepsAfterItsFirstCheckpoint` and its counterpart for a cancellation, which failed without the fix.

## A queued job did not shrink if only memory was short

**Found by** the outside check of 0.2.0, in liveness, as a lead from the code.

**Symptom.** With enough workers, of which one lacked the memory, a resumed job stayed `stalled`.

**Cause.** The shortage was judged by the number of workers.

**Fix.** It is judged by the number that have the memory.

**Test.** `JobRecoveryTest.QueuedJobShrinksToTheWorkersThatHaveTheMemory`.

## A job that had been queued did not wait for its caches

**Found by** an independent test of the core.

**Symptom.** A restart of 2 s of both holders made a resumed job rebuild its caches.

**Cause.** The wait was counted from the time at which the job was queued.

**Fix.** A queued job's grace period starts when it first lacks workers or replicas. Every restore also waits one grace period from the loss of a holder.

**Test.** `JobRecoveryTest.GracePeriodOfAQueuedJobsCachesStartsAtTheLossOfTheirHolders`.

## After a change of the target, a replay returned another model

**Found by** an independent test of the clients.

**Symptom.** A whitened job stopped at its target and continued without one. It returned step 82, and its replay step 100. Both had `digest_comparable` true.

**Cause.** A target adds evaluations, each of which may select the best model. A replay has the job's last settings and compares only the weights of each step.

**Fix.** A changed target makes `digest_comparable` false. If a job returned its best model, `--replay` refuses a history whose evaluated steps are not those of the last settings.

**Test.** `test_best_model_is_replayed_only_with_the_evaluations_that_selected_it`.

## `--resume-from` a replay's checkpoint failed

**Found by** the outside check of 0.2.0, in jobs, as a lead from the code.

**Symptom.** The new job failed with a wrong digest at the original's next change of its map.

**Cause.** The checkpoint had the participation record, but only the leader had the later maps.

**Fix.** The manifests of a replay's exports and archives have `replay_maps_json`, which the client submits as `partition_maps`. A refusal was rejected, because a replay without moves could already continue this way. Checkpoints of 0.2.0 lack the maps.

**Test.** `test_checkpoint_of_a_replay_continues_through_later_maps`, which fails on 0.2.0.

## The replay of an unfinished job claimed to have reached its target

**Found by** an independent test of the clients.

**Symptom.** `status` said "on reaching target_metric" at an accuracy of 0.59 with a target of 0.99, and `resume` was refused for that reason.

**Cause.** The end of a replay's record sets `stopped_early`, from which both inferred the target.

**Fix.** `resume` compares the best metric with the target. `status` names both possible causes, because a job's progress lacks its target.

That left `--resume-from` refusing such a replay with more `--steps`, because a checkpoint does not name its task. [One function for continuation](../continuation-rules.md) replaced both inferences, and `status` now names the one cause.

**Test.** `test_replay_of_an_unfinished_job_below_its_target_is_resumed`.

## A replay failed if the holders of a cache paused

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** After three failure timeouts the caches were rebuilt, and the next digest differed.

**Cause.** The leader did not know a replay from an ordinary job. For the same reason it could give a replay a spare with another instruction set.

**Fix.** The job's record has `is_replay`. Such a job waits for the holders, and for a spare with one of its instruction sets.

**Test.** `JobRecoveryTest.ReplayWaitsForTheHoldersOfItsCaches` and `ReplayTakesNoSpareWithAnotherInstructionSet`.

## A job on a large graph could not be replayed after six outages

**Found by** the outside check of 0.2.0, in sizes.

**Symptom.** 13 maps of 32,000 shards exceeded the request's limit of 1 MiB.

**Cause.** The request and the job's record held each map whole.

**First attempt.** Both hold a map as its difference from the previous one, with a renumbering of the partitions, since a shrink shifts their indices. That only moved the limit, to about 200,000 moved shards.

**Fix.** The uploaded model state carries all maps, so every checkpoint has them. The request and the record hold at most the first 8. At each later one, partition 0 reports the map, and the leader plans its layout from the dataset. Cost: each checkpoint of a replay has its maps, and each map after the eighth needs the leader to read the dataset.

**A regression.** An independent test of inputs found that `train --resume-from` started too few workers for a later map, and stalled. It now counts those of the model state's maps.

**Test.** `test_replay_with_many_moved_shards_is_accepted`. `test_replay_follows_more_maps_than_its_submission_holds` compares digests through the reported maps, and `test_train_starts_the_workers_of_a_resumed_replays_deferred_map` shows the regression.

## A job with an empty partition could not be replayed

**Found by** the outside check of 0.2.0, in scale.

**Symptom.** `--replay` said that a map "does not divide the dataset's 3000 shards".

**Cause.** The submission required a shard in each partition, which the partitioner does not ensure. A hub leaves some empty. By the code, so does growth from 999 to 1,000 workers, because an imbalance of 1% is accepted; that costs at most this 1% and is unchanged. On a grid of 40,000 nodes, growth back to 64, 128, 200, 400 and 1,000 partitions left none empty.

**Fix.** Empty partitions are accepted.

**Test.** `test_job_with_an_empty_partition_is_replayed`, which fails on 0.2.0.

## A replay succeeded with other weights

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** The replay of a job of 600 steps succeeded at step 575.

**Cause.** A replay has the original's last stopping rule, and applied it from step 0.

**Fix.** Only the end of its record stops a replay.

**Test.** In `tests/e2e/continuation/test_continued_replays.py`, `test_a_replay_follows_a_job_past_its_later_stopping_rule`, which fails on 0.2.0.

## Waiting workers of a replay were excluded as hung

The outside check of 0.2.0 (liveness, jobs) took one worker of a replay away for three timeouts. All others were excluded, and the job stalled for good. A wait for a slow worker did the same.

**Cause.** A replay has no quorum thread, so its training thread waits in the quorum's mailbox. Only a wait in the other mailbox counted as one, and the hang detector saw work without CPU time.

**Fix.** Without a quorum thread, a wait in either mailbox counts.

**Test.** `MeshWaitTest.AReplayThatWaitsOnTheQuorumLaneHasNoWork`.

## `--resume-from` reset `digest_comparable`

**Found by** the outside check of 0.2.0, in clients, jobs and operations.

**Symptom.** A job that had shrunk reported true after a restore, with other digests than an undisturbed job.

**Cause.** Only the leader's job record knew of moves, and an archive has none. Nothing noted another thread count or learning rate.

**Fix.** The model state has `has_numerical_change`, set by any step after the first whose caches were rebuilt or whose `arithmetic_hash` differs. The partitions all-reduce their instruction sets for it, so their states stay equal. A checkpoint of an earlier release lacks the mark, so restoring it sets `spans_releases` even without a further step.

**Test.** In `tests/e2e/continuation/test_digest_comparability.py`, `test_a_restored_job_remembers_that_its_numbers_changed` and `test_random_continuations_give_consistent_exports`, which fail on 0.2.0.

## `resume` made paging skip a job

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** A resumed job moved to the end of the list.

**Cause.** The queue and the list shared one sequence number, which a resumption renews.

**Fix.** The list uses the job's first number.

**Test.** `test_a_resumed_job_keeps_its_position`, which fails on 0.2.0.

## `cancel` and `resume` made a replay fail

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** It resumed on 3 workers instead of 2, and failed at its next step.

**Cause.** `resume` planned a map for the requested worker count, which for a replay is the largest of its segments.

**Fix.** A replay keeps its layout. Another worker count or learning rate is refused.

**Test.** `test_resumed_replay_keeps_its_recorded_workers`, which fails on 0.2.0.

## The summary named the leader's build

**Found by** the promise checker.

**Symptom.** After an upgrade, an old job's `build_commit` was the new one.

**Cause.** The leader wrote its own commit into each reply.

**Fix.** Each step stores the workers' commit in the model state. It is `unknown` for steps of earlier releases.

**Test.** `test_a_saved_cluster_exports_and_continues_its_jobs` in `tests/fixtures`, which fails on 0.2.0.

## The replay of an unfinished whitened job returned another step's model

**Found by** an independent test of the clients.

**Symptom.** The export of a cancelled whitened job had the weights of step 665, and its replay those of step 44.

**Cause.** A whitened job with early stopping returns its best model once it has finished. The original had not, but a replay finishes at the end of its record.

**Fix.** Such a replay has `early_stopping_evaluations` 0. Only its record ends a replay anyway. A job that continues from it must set the flag again.

**Test.** `test_replay_of_an_unfinished_whitened_job_has_its_last_model`.

## A job without its weights blocked the queue

**Found by** the outside check of 0.2.0, in liveness.

**Symptom.** After all its machines crashed, a job reserved the two healthy workers for good.

**Cause.** It began to shrink although no live worker had its weights, and only the path before that move released workers.

**Fix.** A job shrinks only if it can restore its weights, and every wait for a restore releases its workers to waiting jobs after the grace period.

**Test.** `JobRecoveryTest.JobWithoutItsWeightsKeepsItsLayoutAndLeavesTheSparesToOthers`.

## A job without a checkpoint of its own reported a discarded best step

An independent test of the core cancelled a job from `--resume-from` with `--no-save`. Its progress had `saved_step` 25 and `best_step` 200.

**Cause.** `finish_job` took the best step from the committed summary only if there was one.

**Fix.** Without one, `best_step` and `best_metric` are null. The export of an uploaded checkpoint still has that checkpoint's best step.

**Test.** `test_a_job_that_ends_without_a_checkpoint_has_no_best_step`, which failed before the fix.
