# Four tests no longer reached the feature that they name

**Found by** a review of the [synchronous start](synchronous-start.md).

| Test | Cause | Fix |
|---|---|---|
| The checker's `damped` workload | Its loss had no spike | A warm-up to rate 0.3. `test_promises_hold_for_damped_jobs` requires damped steps |
| The soak with a quorum | It turned the guard off to get late passes | The guard, no dropout and a low rate. The checker requires a late pass |
| The whitened int8 promise test | int8 fell back | A low rate. It requires a job with late passes that kept int8 |
| A guarded quorum's accuracy | Few passes were late after the start | `test_quorum_after_the_synchronous_start_is_within_the_limit_at_any_last_step` requires over 100, while the accuracy gains 10 points |
