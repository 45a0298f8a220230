# An interrupted `train` of 0.1.0 was refused by the same command

**Found by** the outside check of 0.2.0 (operations), as a lead.

**Symptom.** With `--hidden 128` or `--model gin`, the command named a difference that the user had not made.

**Cause.** 0.2.0 changed the defaults of `--learning-rate` and `--layer-norm`.

**Fix.** For a run of 0.1.0, those two are compared only if the user gives them.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_a_run_of_release_0_1_0_keeps_the_defaults_of_that_release`.
