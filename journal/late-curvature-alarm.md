# The curvature alarm came after the harm

**Superseded** by [default-modes](default-modes.md).

**Found by** a search for a graph on which to test the quorum after the synchronous start.

**Symptom.** On critical-bridges with width 16, default jobs that ended near step 200 or 320 were 1.8 to 2.5 points behind, on all three seeds. Synchronous training is stable there, and its runs on 2 and 8 partitions end within 0.1.

**Cause.** Stale rows made the weights oscillate with a slowly growing amplitude. The measured curvature was about the job's excess loss, and 0.01 of it cost about a point. The limit, 4% of the loss scale, was 0.028 there. It dates from jobs that read stale rows from their first step.

**Tried and failed.** The delay compensation started late, and the loss then jumped from 0.19 to 0.64. Without it, or with a lower threshold, the loss still rose to 0.21, against the synchronous 0.16.

**Fix.** With `--synchronous-steps auto`, the limit is 0.7%, the overshoot at which the compensation saturates. The worst gaps of the three seeds at any fifth step became -0.6, -0.5 and -0.4; with 1% they were -0.9, -0.7 and -0.6. Fifteen further jobs of width 16, on new seeds of 13 graphs, have -0.7 at worst.

**Cost.** Five of the matrix's 20 generated default cells have 33 to 129 more fresh steps. road-sensor has none: with 250,000 or 1 million nodes, dropout 0.1 and 64 partitions, its curvature is at most 0.001 and 0.0006, against a limit of 0.0029 on probation and 0.0058 after it. Without dropout, it reaches 0.004 of 0.0064 on the smaller graph.

**Test.** `test_job_whose_stale_rows_slowly_destabilize_it_is_within_the_limit_at_any_last_step`.
