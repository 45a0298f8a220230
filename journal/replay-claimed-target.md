# The replay of an unfinished job claimed to have reached its target

**Found by** an independent test of the clients.

**Symptom.** `status` said "on reaching target_metric" at an accuracy of 0.59 with a target of 0.99, and `resume` was refused for that reason.

**Cause.** The end of a replay's record sets `stopped_early`, from which both inferred the target.

**Fix.** `resume` compares the best metric with the target. `status` names both possible causes, because a job's progress lacks its target.

That left `--resume-from` refusing such a replay with more `--steps`, because a checkpoint does not name its task. [One function for continuation](continuation-rules.md) replaced both inferences, and `status` now names the one cause.

**Test.** `test_replay_of_an_unfinished_job_below_its_target_is_resumed`.
