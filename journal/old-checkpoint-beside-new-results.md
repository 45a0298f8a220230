# `--resume-from RUN_DIR` used an older checkpoint than the results

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** After a second export without `--checkpoint`, the continuation lost 250 steps and used the old learning rate.

**Cause.** The earlier checkpoint stays, and nothing compared it with the summary.

**Fix.** It still stays, because it may be the only backup. `--resume-from RUN_DIR` is refused if the job or step differs; `--resume-from RUN_DIR/checkpoint` selects it.

**Test.** `tests/e2e/commands/test_result_ownership.py`: `test_a_checkpoint_that_is_older_than_the_results_must_be_named`.
