# Planning a large program for many workers made every submission on its dataset fail

Found by an independent test of the services. A program of 23 KB on 1,000 workers got status 400 after 68 s, with an error that blamed the file system, and so did other users' submissions until that thread ended.

**Cause.** The estimate of each partition walked the whole program about 24 times, and a task that reads no block for 60 s counts as blocked.

**Fix.** `ModelCosts` holds what depends on the model alone, and a layout computes it once. The timeout still counts computation between two reads.

**Test.** `test_large_program_is_planned_for_1000_workers`.
