# After an interrupted `--export-best`, `train --overwrite` trained again

**Found by** an independent test of operations. With `--initial-weights` in the run's own directory, the repeated command fine-tuned the result a second time.

**Cause.** The run counted as complete before `best/` was written. Its results had also replaced the initial weights, whose checksum then differed from the recorded one.

**Fix.** A marker records that `--export-best` is pending, and the same command then only completes it. While a run is incomplete and has replaced the results beside its initial weights, their checksum is not compared. That also covers a kill between the export and the record of the run's end, which has no test.

The first version exempted any weights file in the run's directory, so that an independent retest got the result of other weights. The run now records which of its result files it started from. See `test_pending_export_best_does_not_keep_a_run_from_other_weights`.

**Cost.** None.

**Test.** `test_fine_tuning_in_place_is_not_repeated_after_a_failure_of_export_best`.
