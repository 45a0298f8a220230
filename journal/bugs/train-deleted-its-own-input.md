# `train --overwrite` deleted the checkpoint or weights from which it started

**Found** by an independent test of the clients. `train --resume-from run/checkpoint --output run --overwrite` succeeded and left no optimizer state anywhere. `--initial-weights run/best/model.safetensors` and `--replay run` lost their input too.

**Cause.** The check of inputs covered the graph and `--initial-weights`, and exempted every file that a summary lists. The publication then removed `checkpoint/` and `best/` as outdated results.

**Fix.** `check_inputs_are_kept` passes every source of the initial state, the `--config` file and a captured model to the existing check. It also guards `last-saved/`, which a failed job writes. The only exemption is the output directory's own `model.safetensors`, whose replacement is fine-tuning in place. An unrecorded `checkpoint/` may be the job's archive, so it counts only with `--checkpoint`. The cost: extending a run in place needs another `--output`.

**Test.** `test_train_keeps_the_state_from_which_it_starts` in tests/e2e/commands/test_result_ownership.py.
