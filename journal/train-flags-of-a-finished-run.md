# `train` ignored `--checkpoint` for a finished run, and gave a hint that failed

**Found by** an independent test of the clients, as two leads.

**Symptom.** Adding `--checkpoint` to a finished run's command exited with 0 and wrote none. After `--resume`, the hint to repeat the command with `--export-best` led to a refusal.

**Cause.** A finished run has no cluster that could supply the checkpoint, and `--resume` needs an unfinished run.

**Fix.** `train` refuses the former, and the hint says to omit `--resume`.

**Tests.** `test_a_finished_run_refuses_a_checkpoint_that_it_cannot_write` and `test_the_hint_for_the_best_model_omits_resume`, which failed without the fix.
