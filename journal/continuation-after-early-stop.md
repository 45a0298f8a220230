# A job that stopped early succeeded again without a step

**Found by** the outside check of 0.2.0, in clients and jobs.

**Symptom.** `resume --steps`, and `--resume-from` with a looser stopping rule, exited with 0 at the same step.

**Cause.** `stopped_early` was stored in the checkpoint, and only an evaluation rewrote it.

**Fix.** `restore_stopping_state` derives it from the last evaluation and the present rule. Merely clearing it would train past a valid stop after a restore. More steps with the same rule are refused; the same steps are accepted, because that is how a finished job is restored from its archive. The replay of an unfinished job can now be extended too.

**Test.** In `tests/e2e/continuation/test_extension.py`, `test_only_another_stopping_rule_continues_a_job_that_stopped_early`, which fails on 0.2.0.
