# A job's own flags could not restore its backup

**Found** by independent tests of operations. No backup of a captured model with `--initial-weights` was accepted: "standardize is "auto", not "off"". `--linear-head auto` or `--standardize auto` ended `train.sbatch` at its first requeue.

**Cause.** Four places had their own rule for `auto`. The leader let it inherit only for numbers and `precision`. The client rewrote a captured model's `auto` to `off` even where it was the checkpoint's own value, in which it means the dataset's scaling. `train --resume-from --learning-rate auto` even replaced the checkpoint's rate by the default.

**Fix.** `merge_job_settings` is the one rule, for checkpoints, replays and initial weights, in the client and the leader: an automatic value of any type overrides nothing. `steps`, `early_stopping_evaluations`, `checkpoint_interval` and `recompute_activations` still return to their defaults in a continuation, as they did, and can never be refused. The stopping rule of `whitened` depends on whether `steps` is automatic, so it is inherited together with `steps`. Inheriting it always was a mistake that an independent test found: `auto` no longer continued a job that had stopped early. A stored value is never rewritten, so the checkpoints of 0.4.0 open. A captured model that is submitted through the API without `standardize` now gets `off`, as from the command line.

**Test.** `test_a_repeated_command_and_a_restored_backup_give_the_uninterrupted_digest` in tests/e2e/continuation/test_repeated_flags.py, for every setting and kind of model. Also `test_an_automatic_value_inherits_that_of_the_checkpoint`.
