# The Slurm script idled after an early loss of the quorum

**Found by** an independent test of operations.

**Symptom.** Two coordinators' nodes failed 5 s after the submission, and the script had not requeued after 18 minutes.

**Cause.** While it checked whether the job had enough workers, it repeated a failed `status` without a bound.

**Fix.** If `status` fails and Slurm reports a lost node, the script requeues.

**Test.** `test_the_script_requeues_if_the_quorum_is_lost_soon_after_the_submission`, which failed without the fix.
