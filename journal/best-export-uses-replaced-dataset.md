# `--export-best` scored a replaced dataset

**Found by** the outside check of 0.2.0 (services). A lead of the same check (inputs) was that `export --scores --dataset OLD_COPY` failed after a replacement.

**Symptom.** `best/` had another graph's predictions under the first graph's description.

**Cause.** Only one of the three callers of `run_inference` compared checksums.

**Fix.** `run_inference` itself does, right after the submission, and so does `train`. If the job's location has another dataset, `export` runs its inference on the one that `--dataset` names.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_results_describe_the_trained_dataset_after_it_was_replaced`; `tests/e2e/commands/test_temporary_jobs.py`: `test_export_computes_scores_on_the_named_copy_of_a_replaced_dataset`.
