# After a change of the target, a replay returned another model

**Found by** an independent test of the clients.

**Symptom.** A whitened job stopped at its target and continued without one. It returned step 82, and its replay step 100. Both had `digest_comparable` true.

**Cause.** A target adds evaluations, each of which may select the best model. A replay has the job's last settings and compares only the weights of each step.

**Fix.** A changed target makes `digest_comparable` false. If a job returned its best model, `--replay` refuses a history whose evaluated steps are not those of the last settings.

**Test.** `test_best_model_is_replayed_only_with_the_evaluations_that_selected_it`.
