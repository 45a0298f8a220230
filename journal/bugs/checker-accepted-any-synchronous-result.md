# The promise checker accepted any synchronous result after a move, and judged no stale one

**Found by** three independent reviews of the tests that changed with [the rollback](late-plateau-missed-accuracy.md).

**Symptom.** A result had to have the digest of the history's last step. A `synchronous` result has another, and was compared with the reference only if its digest was comparable. After a move or a cache rebuild, any weights within a point passed. And the only workload with an automatic start now returned the reference's weights unless a timed run drew 400 steps and a seed without a rollback, so nothing required a judged result of a default job's stale steps.

**Fix.** The recorder replays such a job a second time with `staleness` 0. Each step gets the partition map of its last pass, so the repeated steps get that of the rollback or the result. The digests must be equal, after a rollback too. A job that had one partition at the end of its start counts as undecided, because its history does not show the first repeated step.

The workload `stale-result` outlasts the speculative period. Its scenario and its test fail unless a job returns weights of stale steps. The scenario `late-rollback` rolls back at the period's end.

A run of `replacements` meanwhile failed for too few confirmed final replicas, 12 of 24. Eight undecided cases were the references, which ran before the administrator listed any worker. It now starts first, and the same seed confirms 20 of 24.

**Wrong guess.** That more steps suffice for that workload. With 420 steps at a constant learning rate, all four jobs of the test rolled back, and another seed did so at a loss spike. With a cosine schedule over 500 steps, eight of eight kept their stale steps, and the three that were compared ended within 0.04 points of their references.

**Rejected.** A tolerance on the losses instead of a second replay. Training can amplify the rounding of another map, and the losses of stale and synchronous weights differed by under 1%.

**Cost.** One more replay for each such job, and one more test of about 45 s.

**Tests.** The falsifications `return_stale_weights_as_synchronous_after_move` and `drop_synchronous_replay`, `test_synchronous_replay.py`, and `test_promises_hold_for_default_jobs_that_return_weights_of_stale_steps`.
