# The floor of the loss scale hid an oscillation

**Superseded** by [default-modes](default-modes.md).

**Found by** running the default cells on new seeds. purchases ended 1.29 points behind on seed 8815, and 0.43 behind on average, although its synchronous run is stable. Release 0.3.0 has a mean of -0.36.

**Cause.** The model fits its training labels, and its loss is 0.003 by step 200. About then, stale rows start an oscillation: from step 129 on, the loss rises in 29 to 128 steps per job, against none in 13 of the 16 synchronous runs. The limit on a rise was 3% of the loss scale, whose floor is 0.92 here, so it was about 20 times the lowest loss. Twelve jobs had their first alarm after step 310, in a spike to a loss of 0.12 to 1.7. The other four had none, and ended 0.46 to 0.67 behind.

**Ablations.** Final gaps over seeds 8801 to 8816, on 12 partitions, with half of the validation nodes as the test split. Standard errors are at most 0.1, or 0.8 without the guard.

| Job | Mean: validation, test | Worst | Fresh steps of 400 |
|---|---|---|---|
| Default settings | -0.43, -0.29 | -1.29, -0.87 | 154 |
| `--staleness 1`: damping and averaging, but fresh rows | 0.00, -0.01 | -0.10, -0.10 | 400 |
| `--correction off`: no drift correction or delay compensation | -0.25, -0.36 | -0.98, -0.87 | 176 |
| `--guard off --synchronous-steps 128` | -2.01, -2.00 | -13.2, -13.4 | 129 |
| `--staleness 4` | +0.07, -0.07 | -0.26, -0.51 | 189 |
| A floor of at most 10 times the loss | -0.36, -0.42 | -1.13, -0.93 | 167 |
| A floor of at most 3 times the loss | +0.03, -0.04 | -0.10, -0.26 | 230 |
| No floor | +0.05, -0.01 | -0.21, -0.21 | 249 |
| **No floor in the alarm on a rising loss** | +0.02, +0.03 | -0.15, -0.21 | 211 |
| The same on new seeds, 9901 to 9912 | +0.04, -0.08 | -0.15, -0.26 | 211 |

**Wrong guess.** The spikes looked like the cause. A floor of 10 times the loss removed them from the mean loss curve, but left the gap.

**Fix.** With `--synchronous-steps auto` and no dropout, the alarm compares a rise of the smoothed loss with the loss itself. Stable training without dropout has no such rise. The curvature limits [need the floor](guard.md#false-alarms) and keep it, as does damping.

**Cost.** Of eleven other graphs without dropout, on one seed each, keyword-links has 30 more fresh steps, rare-large-values 9 and hub-citations 1. The main job has dropout, so its limits are unchanged: on 1 million nodes, it turns stale at step 128 and has no alarm.

**Limits.** Jobs with dropout keep the floor, because masks also raise the loss; removing it there was not measured. So do jobs with a number for `--synchronous-steps`.

**Tests.** `test_job_on_half_of_the_validation_nodes_of_purchases_is_within_the_limit` and `ExchangeModeTest.ARiseOfASmallLossIsAnAlarmOnlyWithAnAutomaticStartAndNoDropout`.
