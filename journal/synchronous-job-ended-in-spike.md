# A job that stayed synchronous could return a collapsed model

**Found by** the validation of [that rule](damping-costs-generalization.md) on new seeds.

**Symptom.** Three default jobs on amazon-computers ended at 78.6, 43.4 and 88.4%, exactly like their synchronous runs. With damping they had 89.4, 90.2 and 89.2.

**Cause.** Nothing damps such a job, and its last step was inside a loss spike.

**Fix.** If the last model's training loss is over 1.25 times that of the best validated one, the job returns the latter. Its training is unchanged, so its validation metric is at least the synchronous run's, whatever that ratio. The three jobs end at 89.8, 90.5 and 88.4, and three further seeds at 90.7, 90.1 and 90.7 instead of 87.8, 79.4 and 90.7.

**Cost.** That model was selected on the validation nodes, among the scheduled evaluations. A job that stops early returns its last model, which is that of its synchronous run, so its gap is zero.

**Tests.** `test_synchronous_job_that_ends_in_a_loss_spike_returns_its_best_model` and `test_synchronous_job_that_stops_early_returns_the_model_of_synchronous_training`.
