# `train` deleted the run's dataset, which was its input

**Found by** an independent test of operations. A refusal advises passing `RUN_DIR/.halograph/dataset`. That command succeeded and deleted the dataset, which the changed input could not give again.

**Cause.** The end of a run removes its temporary files, and the check of inputs knew only the results.

**Fix.** Once that dataset has been an input, a marker in it keeps it until `--overwrite` with input files replaces it.

**Cost.** Its disk space.

**Test.** `test_the_dataset_of_a_run_is_kept_once_it_was_the_input`.
