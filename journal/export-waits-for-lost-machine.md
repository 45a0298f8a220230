# `export` waited forever after the loss of a machine

**Found by** an independent test of operations.

**Symptom.** `export --model best` of a job of four workers never ended on the remaining three.

**Cause.** Its forward pass asked for as many workers as training had, and a new job never shrinks.

**Fix.** It asks for at most the usable workers. A machine that is lost between that query and the start of the job still makes it wait; Ctrl-C deletes the job, and a repetition succeeds.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_export_computes_scores_on_the_workers_that_remain`.
