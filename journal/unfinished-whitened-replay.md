# The replay of an unfinished whitened job returned another step's model

**Found by** an independent test of the clients.

**Symptom.** The export of a cancelled whitened job had the weights of step 665, and its replay those of step 44.

**Cause.** A whitened job with early stopping returns its best model once it has finished. The original had not, but a replay finishes at the end of its record.

**Fix.** Such a replay has `early_stopping_evaluations` 0. Only its record ends a replay anyway. A job that continues from it must set the flag again.

**Test.** `test_replay_of_an_unfinished_whitened_job_has_its_last_model`.
