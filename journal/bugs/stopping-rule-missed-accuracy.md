# A job with a stopping rule ran past its reference's last step, and ended up to 11 points behind

**Found by** an independent retest of [the speculative period](late-plateau-missed-accuracy.md), which introduced the bug. Release 0.4.0 does not have it.

**Symptom.** With `--early-stopping-evaluations 2`, on a graph that a model begins to overfit at step 225, the reference stopped at step 275 with 91.6%. The default job rolled back at step 384, and ended at step 400 with 87.1%. With a `--target-metric` that only the reference's steps reached, it ended 7 to 11 points behind.

**Cause.** Early stopping [counts no speculative step](early-stopping-counted-discarded-steps.md), and a rollback repeats all of them, also those after the reference's stop. So a job took up to 256 of the steps that its rule exists to avoid.

**Fix.** A job with a stopping rule does not speculate. If its start has all other evidence, it stays synchronous from the start's last step, and stops exactly where its reference does. A rule that a resumption adds in the speculative period causes a rollback after the next step.

The weights now depend on the rule, which a resumption may change. So the model state has the step of that decision, `stopping_rule_step`. A replay finds it in the history, and follows it instead of its own settings. `digest_comparable` is false if the rule is removed after that step, and for a replay that speculates despite its rule. The memory reservation is unchanged, because a replay may speculate with any rule.

**Rejected.** Ending the job within the repeated passes. Its step would go backward, past saved checkpoints and history records, and a job that keeps its stale steps would still stop late.

**Cost.** Such a job takes as long as with `--staleness 0`, and has no damping or averaging by the guard. That includes a default whitened job, which has early stopping. The model state has one more field, which is 0 in earlier checkpoints.

**Tests.** `RollbackTest.AJobWithAStoppingRuleEndsAtTheStepOfSynchronousTraining`, `RollbackTest.AStoppingRuleThatAResumptionAddsEndsOnlyASpeculativePeriod` and `test_job_with_a_stopping_rule_at_any_step_equals_its_reference_and_its_replay`.
