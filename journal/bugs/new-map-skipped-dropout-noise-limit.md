# A job on a new partition map used stale rows above the limit on dropout noise

**Found by** independent tests of training and of jobs.

**Symptom.** After `update --workers` or `--resume-from` with more workers, 7 to 24 steps used stale rows at up to 16 times the limit, until an alarm.

**Cause.** The noise was tested only at the last step of a suspension.

**Fix.** `get_mode` tests it in every step. The job then stays fresh, and keeps its damping and averaging, so that its model does not jump.

Neither original case reaches its trigger any more: their small graphs lack the [evidence](../stale-evidence.md) for stale rows. One passes for that reason, and the other reports a failed set-up. A copy of the latter on road-sensor with 500,000 nodes and dropout 0.1 does reach it: release 0.4.0 has 15 stale steps there, and the fixed guard none. The test has 200,000 nodes, and requires the decision at the first step on the new map.

**Test.** `test_job_that_continues_on_a_high_cut_obeys_the_limit_on_dropout_noise` and `ExchangeModeTest.NoStepOnANewMapIsStaleAboveTheLimitOnDropoutNoise`.
