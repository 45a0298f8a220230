# A run that overwrote an unfinished one kept its input rules

**Found by** an independent retest. `--overwrite` with other `--initial-weights` began a new run on the dataset of release 0.4.0, and after an interruption the same command was refused.

**Cause.** The input was prepared for a continuation before the last comparison of the settings, and a new run kept that dataset.

**Fix.** A new run prepares the input again.

**Cost.** A second preparation in that case.

**Test.** `test_run_that_overwrites_an_unfinished_one_has_the_current_rules`.
