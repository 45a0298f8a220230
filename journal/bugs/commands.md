# Commands and results

Bug notes on `train`, `export`, `compare`, flags and run directories. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## `train` refused its results if its archive was RUN_DIR/checkpoint

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** The job succeeded, and the command failed without results.

**Cause.** Every foreign entry with the name of a result was refused, even a `checkpoint` that the command would not write.

**Fix.** That entry counts only with `--checkpoint`. Combining that flag with such an archive is refused before training.

**Test.** `test_the_archive_directory_may_be_named_checkpoint` in tests/e2e/storage/test_archive_in_output.py.

## `--export-best` scored a replaced dataset

**Found by** the outside check of 0.2.0 (services). A lead of the same check (inputs) was that `export --scores --dataset OLD_COPY` failed after a replacement.

**Symptom.** `best/` had another graph's predictions under the first graph's description.

**Cause.** Only one of the three callers of `run_inference` compared checksums.

**Fix.** `run_inference` itself does, right after the submission, and so does `train`. If the job's location has another dataset, `export` runs its inference on the one that `--dataset` names.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_results_describe_the_trained_dataset_after_it_was_replaced`; `tests/e2e/commands/test_temporary_jobs.py`: `test_export_computes_scores_on_the_named_copy_of_a_replaced_dataset`.

## An interrupted `train` of 0.1.0 was refused by the same command

**Found by** the outside check of 0.2.0 (operations), as a lead.

**Symptom.** With `--hidden 128` or `--model gin`, the command named a difference that the user had not made.

**Cause.** 0.2.0 changed the defaults of `--learning-rate` and `--layer-norm`.

**Fix.** For a run of 0.1.0, those two are compared only if the user gives them.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_a_run_of_release_0_1_0_keeps_the_defaults_of_that_release`.

## `compare` failed on an undefined metric

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** With no positive validation label, it ended with "key 'validation_f1' not found".

**Cause.** It expected null, but such a metric is absent.

**Fix.** An absent metric is reported as null.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_compare_reports_an_undefined_metric_as_null`.

## `compare` reported a gap between two datasets

**Found by** an independent test of the clients.

**Symptom.** `prepare` replaced the dataset during the first job, and `compare` reported a gap of 12 points.

**Cause.** Each submission read the checksum again.

**Fix.** All jobs expect the checksum that the command read first.

**Test.** `test_compare_refuses_a_dataset_that_is_replaced_between_its_jobs`, which failed without the fix.

## Two exports to one directory both succeeded

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** The second replaced the first job's results without `--overwrite`.

**Cause.** The directory was checked only before its lock was taken.

**Fix.** `StagedResults` checks under the lock, at the start and again before it publishes.

**Test.** `tests/e2e/commands/test_result_ownership.py`: `test_an_export_keeps_the_results_of_one_that_overtook_it`.

## `train --output ''` trained and then failed

**Found by** an independent test of the clients.

**Symptom.** An unset shell variable cost a whole run.

**Cause.** A required flag accepted an empty value.

**Fix.** Every required flag refuses one.

**Test.** `tests/e2e/commands/test_flag_values.py`: `test_an_empty_output_is_refused_before_training`.

## `export` into a dataset's directory deleted its node IDs

**Found by** an independent test of the clients.

**Symptom.** After `export --output DATASET --overwrite`, a later export without predictions removed the dataset's `node_ids.txt`, and exited with 0.

**Cause.** The first export recorded that file as its own result. Only `train` and `predict` checked that results replace no input, and only for their own input.

**Fix.** All three refuse an output directory that is a prepared dataset with node IDs. The check reads only the output directory: comparing it with the job's dataset location would miss other datasets, and could block on a mount that the export does not need.

**First attempt.** It recognized a dataset by `dataset.json`, and an independent test of the fix found that it refused a RUN_DIR with a copy of that file. It now looks for the shard table.

**Test.** `test_export_keeps_the_node_ids_of_a_dataset`.

## `export --scores --dataset` failed after the dataset was moved

**Found by** an independent check of client records.

**Cause.** The named copy was used only if another dataset had replaced the job's.

**Fix.** The export submits the job's location with its checksum, and the named copy if the cluster refuses that.

**Failed attempt.** The client first guessed from its own file system whether the dataset had moved. An independent test made it guess wrongly in both directions.

**Tests.** Those of a replaced dataset and of a renamed parent in `test_temporary_jobs.py`, which failed before.

## An export had one model's weights and another's predictions

**Found by** the outside check of 0.2.0, in clients.

**Symptom.** A whitened job that was exported while its extension was queued had 503 of 5,000 predictions from other weights.

**Cause.** The export chose the weights by the job's present settings, and the predictions by the checkpoint.

**Fix.** `download_saved_job` takes the settings from the manifest.

**Test.** In `tests/e2e/continuation/test_continued_exports.py`, `test_the_export_of_a_queued_extension_has_the_finished_model`, which fails on 0.2.0.

## `export --dataset` waited for a partly moved dataset

**Found by** an independent test of the clients.

**Symptom.** The job's location still has `dataset.json` but lacks a data file, as after an interrupted move. `export --scores --dataset COPY` then stalls, although the copy is intact. Removing the old `dataset.json` ends that.

**Cause.** The export's temporary job uses the copy only if the cluster refuses the job's own location, and the leader read no data file.

**Fix.** The leader reads the last byte of each local data file, so a submission for an incomplete dataset is refused with the file's name, and the export then uses the copy. A URL is not checked, because a server's 404 may be an outage that the workers' caches outlast. Two fixes in the client were rejected. Always preferring the copy breaks a client whose copy the workers cannot read. Switching to it at any stall would turn a passing outage of the job's location into such a lasting stall.

**For a URL** the export tries the copy first, and returns to the URL if the cluster refuses the copy or stalls on it. The first attempt kept the URL first and switched at its stall. That took over 20 s, for which workers repeat a failed download before they report it.

**Tests.** `test_export_uses_the_copy_of_a_partly_moved_dataset`, and the same with `_on_a_server`.

## `export --scores` was refused on the cluster that had trained the job

**Found by** an independent test of operations.

**Symptom.** Training reserved 435 MiB per worker, and the forward pass asked for 554.

**Cause.** A job of no steps reserved the memory of fp32 training.

**Fix.** It reserves that of the final pass, and `resume` estimates again when it gives such a job steps. MiB per worker for 200,000 nodes on two workers, with `--hidden 256 --steps 0 --staleness 0 --scores`:

| Model | Reserved before | Reserved now | Peak |
|---|---|---|---|
| GraphSAGE | 570 | 412 | 346 |
| GAT, 4 heads | 1,403 | 826 | 699 |
| GIN | 1,659 | 963 | 434 |
| Two layers, `--input-projection` | 391 | 354 | 304 |

A first version reserved 290 for the last row, so the projection has its own term. Scores or embeddings that the job did not save still need memory that training did not.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_a_forward_pass_reserves_no_memory_for_training`.

## `export` waited forever after the loss of a machine

**Found by** an independent test of operations.

**Symptom.** `export --model best` of a job of four workers never ended on the remaining three.

**Cause.** Its forward pass asked for as many workers as training had, and a new job never shrinks.

**Fix.** It asks for at most the usable workers. A machine that is lost between that query and the start of the job still makes it wait; Ctrl-C deletes the job, and a repetition succeeds.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_export_computes_scores_on_the_workers_that_remain`.

## Exported metrics were not exact

**Found by** the outside check of 0.2.0, in clients.

**Symptom.** One digest had a validation accuracy of 0.407, and 0.409 with `--model best`. `--scores` changed the training loss of a job with class weights.

**Cause.** The summary fell back to metrics from training, which have the job's precision. The inference job lacked `class_weights`.

**Fix.** A summary's metrics come only from an exact pass over its weights, and are null without one. The inference job has the class weights.

**Test.** In `tests/e2e/continuation/test_continued_exports.py`, `test_the_same_weights_have_the_same_metrics_in_every_export`, which fails on 0.2.0.

## A restored extension reported the metrics of other weights

**Found by** an independent test of the clients.

**Symptom.** A job that had returned its best model was extended, backed up and restored. An export before its next checkpoint had the last weights, with 72.75%, but reported the best model's 73.25%.

**Cause.** The backup has the extension's settings, which select the last weights. Its model state keeps the metrics of the earlier result until the next step, and the summary always copied them.

**Fix.** The summary has saved metrics only if training has finished under the checkpoint's settings.

**Test.** `test_export_has_no_metrics_of_the_earlier_result`.

## A fine-tuned run could not continue from its checkpoint

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** `train INPUT --resume-from RUN_DIR` was refused for another checksum if the run had begun with `--initial-weights` of more classes than the input has.

**Cause.** The weights had decided the class indices and the split seed, and `--resume-from` excludes `--initial-weights`.

**Fix.** `--resume-from` and `--replay` repeat the preparation that the RUN_DIR's `model.safetensors` records. An archive has no such file, so its manifests carry the same record. No flag could supply the model's means of missing values.

**Test.** `tests/e2e/export/test_repeated_preparation.py`: `test_a_fine_tuned_run_on_a_subset_of_the_classes_continues_from_its_checkpoint`. For archives, `test_an_archive_of_a_fine_tuned_run_accepts_its_input`.

## An interrupted `cluster up` blocked its directory

**Found by** an independent test of operations, as a lead.

**Symptom.** After a crash or a failed write during the first `cluster up` or `cluster init`, every later attempt said that `credentials` exists already.

**Cause.** The credentials precede cluster.json, and could not be told from a user's own.

**Fix.** A marker file exists from before the credentials until cluster.json is written. With it, they are replaced.

**Test.** `test_up_can_be_repeated_after_a_crash_before_its_cluster_file`, which failed without the fix.

## Interrupted commands left their jobs on the cluster

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** After Ctrl-C, the job of `predict`, `compare` or `export` stayed queued or running.

**Cause.** Only success deleted it, and no request could be sent after a signal.

**Fix.** `TemporaryJob` cancels and deletes it. After an error it stays, since it may hold the only results of a long `compare`.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_an_interrupted_command_deletes_its_job`.

## A lost results piece blocked the export of intact weights

**Found by** an independent test of operations, as a lead.

**Symptom.** With both replicas of one piece gone, `export` ended with status 5 and wrote nothing.

**Cause.** Saved results were the only source that it tried.

**Fix.** After the retry timeout it computes them again from the weights.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_export_computes_results_whose_replicas_are_all_lost`.

## Zero-padded integers were read as octal

**Found by** an independent test of the clients.

**Symptom.** `resume --steps 0100` ended at step 64, and `--workers 016` gave 14 workers.

**Cause.** CLI11 converts integers with base 0.

**Fix.** Leading zeros are removed from every integer option of every command, in one place.

**Test.** `tests/e2e/commands/test_flag_values.py`: `test_leading_zeros_do_not_mean_octal`.

## `--resume-from RUN_DIR` used an older checkpoint than the results

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** After a second export without `--checkpoint`, the continuation lost 250 steps and used the old learning rate.

**Cause.** The earlier checkpoint stays, and nothing compared it with the summary.

**Fix.** It still stays, because it may be the only backup. `--resume-from RUN_DIR` is refused if the job or step differs; `--resume-from RUN_DIR/checkpoint` selects it.

**Test.** `tests/e2e/commands/test_result_ownership.py`: `test_a_checkpoint_that_is_older_than_the_results_must_be_named`.

## `train --overwrite` continued a run that began with another rate

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** A run ruined by a rate of 5 and continued with `--resume` at 0.001 was continued again by `--overwrite` at 0.001.

**Cause.** `--resume` rewrote the settings, so the run looked like one that had always had that rate.

**Fix.** The settings record that the rate was changed, and `--overwrite` discards such a run. A run of 0.2.0 has no such record.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_overwrite_discards_a_run_whose_learning_rate_was_changed`.

## `--overwrite` deleted the user's checkpoint/ beside results of 0.2.0

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** The directory was removed without a message.

**Cause.** A summary without a list of files stood for every name of a result.

**Fix.** It stands for `checkpoint` only if that holds a checkpoint of its job.

**Test.** The last test in tests/e2e/storage/test_archive_in_output.py.

## `train` failed if the temporary directory had no `flock`

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** The command ended with an error before its cluster started.

**Cause.** The port registry called `flock` itself.

**Fix.** It uses `try_lock_file`, like every other lock.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_train_works_without_flock`.

## A refused `train` deleted the checkpoints or dataset of a run

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** `train --overwrite` with a setting that the coordinator refuses deleted an unfinished run. A refused command with another graph replaced the run's prepared dataset.

**Cause.** Both were changed before the new command was known to be valid.

**Fix.** The input is prepared beside the dataset. The earlier run is set aside, and returns, also after a crash, unless the new job has been accepted.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_a_refused_command_leaves_the_checkpoints_and_the_dataset_of_the_run`.

## A repeated signal skipped the checkpoint of `train`

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** After a closed terminal, `timeout`, or the death of a Python interpreter with several threads, the run resumed from step 0.

**Cause.** Each sends its signal more than once, and a second signal ended the process.

**Fix.** Only a second SIGINT does. Cost: a script that wants no checkpoint must send SIGKILL instead of a second SIGTERM.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_a_repeated_signal_still_saves_a_checkpoint`.

## `train` lost the node IDs of a replaced dataset

**Found by** the outside check of 0.2.0 (services).

**Symptom.** If `prepare` replaced the dataset during training, the results had no IDs, and the cluster was deleted.

**Cause.** The IDs were read from the dataset only at the end.

**Fix.** `train` copies them when it starts. Failing at the end would also have been correct, but would leave days of training unusable without the old input. Cost: one copy of the IDs while the command runs.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_results_describe_the_trained_dataset_after_it_was_replaced`.

## Results replaced a user's files

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** Without `--overwrite`, `train` and `export` replaced a `best_model.safetensors`, `model.json` or `history.jsonl` of the user.

**Cause.** The check and the writer had separate lists of names, and nothing recorded which files a result had.

**Fix.** `summary.json` lists its `files`. `StagedResults` removes only those, replaces another only with `--overwrite`, and names any that it leaves. An older summary stands for every name that its command could write. `best/` is removed only if it holds nothing but the replaced job's results.

**Test.** `tests/e2e/commands/test_result_ownership.py`: `test_a_file_of_the_user_is_replaced_only_with_overwrite` and `test_files_that_the_user_added_to_a_result_are_never_removed`. `StagedResultsTest` now creates its earlier result by publishing it, because unrecorded files are no longer removed; its assertions are the same.

## Results replaced their own job's archive

**Found by** an independent test of the commands.

**Symptom.** With `--archive-directory RUN/checkpoint`, `train --overwrite` after an earlier `--checkpoint` deleted the new archive and exited with 0. So did `export --checkpoint --overwrite`.

**Cause.** Only `train --checkpoint` compared the two paths.

**Fix.** `train` also does when the earlier results own that directory, and so does `export --checkpoint`.

**Test.** `tests/e2e/storage/test_archive_in_output.py`, which fails on 0.2.0.

**A second case.** An independent test of replicas found that `export --overwrite` without `--checkpoint` still removed the archive, with the `checkpoint/` of earlier results. Only `train` had that condition; it is now part of the shared check. `test_export_keeps_an_archive_in_an_earlier_exported_checkpoint` shows it.

## An interrupted `train --resume-from ARCHIVE` could not be repeated

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** The same command was refused, because the archive held two jobs.

**Cause.** The new job inherits the archive directory and adds itself to it.

**Fix.** The run had already recorded the checksum of the model that it began from, which now selects the job. A new run is still refused as ambiguous. Not inheriting the directory was rejected, since a continued job would silently lose its backups. For the same reason, a cluster that cannot write there still refuses the job.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_a_run_from_an_archive_continues_after_adding_to_that_archive`.

## `--resume-from` failed on `lost+found`

**Found by** a review, as a lead.

**Symptom.** An archive directory at the root of a file system could not be resumed by a user other than root.

**Cause.** Every subdirectory was listed to find the jobs' archives.

**Fix.** An unreadable subdirectory is skipped, unless it has the name of a job and so may be the intended archive.

**Test.** `test_an_archive_may_have_an_unreadable_subdirectory`, which failed without the fix.

## `train --resume` reset the learning rate

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** Without `--learning-rate`, a run at 0.002 continued at the default, 0.01.

**Cause.** The default counted as a request.

**Fix.** The rate changes only if a flag or `--config` gives one.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_resume_without_a_learning_rate_keeps_that_of_the_run`.

## `submit` printed nothing while its own mount was blocked

**Found by** a review, as a lead.

**Symptom.** With the dataset on a mount that never answers, `submit` was silent for the two minutes of the test.

**Cause.** The client resolves the path and reads the checksum, and such a mount blocks both.

**Fix.** After 10 s it names the dataset in a warning. It still waits, and a signal ends it: without the checksum, the job could train on an outdated copy.

**Test.** `test_submit_names_a_dataset_that_blocks_the_client`, which failed without the fix.

## TOML refused `linear_head = true`

**Found by** a review, as a lead.

**Symptom.** The error was `linear_head is true, expected a string`, and likewise for `standardize`.

**Cause.** These two switches are strings, because they have further values.

**Fix.** They accept booleans for `on` and `off`.

**Test.** `test_every_job_flag_has_a_toml_form`, which failed without the fix.

## `train` exported a leftover inference job

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** After Ctrl-C during `--export-best` and deletion of the results, `train` exported a job of 0 steps.

**Cause.** It continued whichever job its cluster directory held.

**Fix.** `TrainingState` continues a cluster only if the run has not finished. Any other run gets a new cluster.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_the_cluster_of_a_finished_run_is_never_continued`.

## `train --overwrite` deleted its own input

**Found by** the outside check of 0.2.0 (inputs).

**Symptom.** `train graph --features graph/embeddings.npy --output graph --overwrite` deleted that file.

**Cause.** Every file with the name of a result counted as outdated.

**Fix.** Only recorded results are removed. `train` and `predict` also refuse an input file that a result could replace, even with `--overwrite`. Fine-tuning a RUN_DIR's own model in place stays possible.

**Test.** `tests/e2e/commands/test_result_ownership.py`: `test_train_and_predict_keep_their_input_also_with_overwrite`.

## `train` ignored `--checkpoint` for a finished run, and gave a hint that failed

**Found by** an independent test of the clients, as two leads.

**Symptom.** Adding `--checkpoint` to a finished run's command exited with 0 and wrote none. After `--resume`, the hint to repeat the command with `--export-best` led to a refusal.

**Cause.** A finished run has no cluster that could supply the checkpoint, and `--resume` needs an unfinished run.

**Fix.** `train` refuses the former, and the hint says to omit `--resume`.

**Tests.** `test_a_finished_run_refuses_a_checkpoint_that_it_cannot_write` and `test_the_hint_for_the_best_model_omits_resume`, which failed without the fix.

## `train` ignored an added or removed `--synchronous-steps`

**Found by** an independent test of the clients.

**Symptom.** Of two `train` commands with one `--output`, only one had `--synchronous-steps`. The second returned or resumed the first one's model, and resumed it even with `--overwrite`.

**Cause.** A run's recorded settings omitted every number that was `auto`, and only the keys that both runs had were compared. The other such numbers are resolved before they are recorded, but this one stays `auto`. The same comparison ignored any flag that the earlier run's release lacked.

**Fix.** The record has every setting. If an earlier release's record lacks one that the command gives, it counts as the default.

**Tests.** `test_refuses_a_change_of_a_setting_that_stays_automatic` and `test_refuses_a_setting_that_the_earlier_release_lacked`.

## `train` did not resume while a port of its cluster was in use

**Found by** a review, as a lead.

**Symptom.** It asked the user to stop the program that listened on a port of the earlier attempt.

**Cause.** A local cluster keeps its ports, and nothing reserves them against other users or on another host.

**Fix.** A temporary cluster takes new ports. `cluster up` still refuses, because its clients know the address, and several etcd members cannot change theirs.

**Test.** `test_a_run_continues_although_its_port_is_in_use`, which failed without the fix.

## `train` did not resume in a renamed RUN_DIR

**Found by** a review, as a lead.

**Symptom.** It asked the user to move the dataset back, which may be impossible after a move to another host.

**Cause.** A run on input files keeps its dataset in RUN_DIR, and a job's dataset location could not change.

**Fix.** A resumption may name another location, with the same checks of the roots and the checksum. `train` passes its current one.

**Test.** `test_a_renamed_run_directory_continues_with_the_same_weights`, which failed without the fix.

## A continued `train` replaced another job's export

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** A job was exported into the directory of an interrupted run. Repeating `train` deleted its results and checkpoint.

**Cause.** `train` checked only a new directory, and always exported as with `--overwrite`.

**Fix.** It checks against its own job ID when the job starts and when it publishes. A run that began with `--overwrite` records the checksum of the summary that it may replace, so it can continue without the flag.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_the_results_of_another_job_stay`.

## `train` reported another job's results

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** After `export --overwrite` into a finished run, `train` printed those metrics as its own.

**Cause.** The marker of a finished run named no job.

**Fix.** It holds the job ID. For the empty marker of an earlier release, the settings and the dataset checksum of the summary must be those of the run.

**Test.** `tests/e2e/commands/test_result_ownership.py`: `test_a_finished_train_reports_only_its_own_results`. It caught a first version that took every setting of 0, also a seed, for automatic.

## `train` stalled on a dataset with a missing file

**Found by** an independent test of liveness, as a regression of an unreleased fix.

**Symptom.** Without nodes.bin, `train` never ended.

**Cause.** An unreadable dataset only stalls a job, which suits a shared cluster but not a local command.

**Fix.** At each new stall reason, `train` reads one shard itself, and exits with any error that is not transient. The run stays resumable. A submitted job still stalls, with the error as its reason.

**Test.** `test_train_names_a_missing_file_and_continues_once_it_returns`.

While an HTTP server is down, `train` prints the failing URL and waits, and it continues afterwards: `test_train_reports_an_unavailable_server_and_continues_after_its_return`.

## `train` did not restart a node during start-up

**Found by** the outside check of 0.2.0 (training).

**Symptom.** A worker that was killed before all had joined ended the command.

**Cause.** The wait for the cluster allowed no restart.

**Fix.** The limit of three restarts is an option of the cluster, and holds from its start.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_train_restarts_a_node_that_ends_before_the_cluster_is_ready`.

## Overlapping exports mixed their files

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** With three exports at once, `summary.json` named one job and the weights were another's.

**Cause.** The holder unlinked the lock file. A waiter then locked the unlinked file, and a newcomer a new one. `train` and `prepare` did the same.

**Fix.** `DirectoryLock` checks that the file it locked is still at its path. `remove_directory` removes the contents first and the lock last, so it never touches files of the next holder. All three commands use it. Cost: a second `prepare` waits 2 s before it is refused.

**Test.** `DirectoryLockTest.AWaiterLocksTheNewFileAfterTheHolderRemovedTheDirectory`. That passes without the check of the path, because each attempt opens the file again, so `tests/e2e/commands/test_directory_lock.py` also replaces the file within one attempt.

## An upgraded job exported another layer's embeddings

**Found by** the outside check of 0.2.0 (operations).

**Symptom.** For a finished job of 0.1.0 with a linear head, `export --embeddings` gave the stored array, which is not the input of the head.

**Cause.** Stored results were used whichever release had written them.

**Fix.** They are recomputed if the checkpoint's settings are those of 0.1.0. An empty `release` in the model state does not prove that, since any job of no steps has one.

**Test.** `tests/fixtures/test_stored_embeddings.py`, on a cluster that 0.1.0 wrote.

## `wait --timeout` outlasted its timeout

The outside check of 0.2.0 (clients) paused the coordinator, and `wait --timeout 2` returned after 40 s.

**Cause.** The timeout was checked only after a reply.

**Fix.** The request has a deadline. It is 2 s after the timeout, so that `--timeout 0` still reports a job that has ended.

**Test.** `test_wait_ends_at_its_timeout_while_no_coordinator_answers` fails with 0.2.0.
