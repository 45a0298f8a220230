# A repeated signal skipped the checkpoint of `train`

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** After a closed terminal, `timeout`, or the death of a Python interpreter with several threads, the run resumed from step 0.

**Cause.** Each sends its signal more than once, and a second signal ended the process.

**Fix.** Only a second SIGINT does. Cost: a script that wants no checkpoint must send SIGKILL instead of a second SIGTERM.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_a_repeated_signal_still_saves_a_checkpoint`.
