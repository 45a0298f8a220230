# A rollback revived revoked tokens and deleted jobs

The documents of 0.2.0 admitted that users and drains return to the old state. The outside check of 0.2.0 (storage) also saw deleted jobs answer 200 again.

**Cause.** Only the store held them.

**Fix.** The list of machines, which every worker keeps, now carries the users' token hashes, the drains and the latest 1,000 deletions. It is signed with the hash of the administrator's token, which workers lack, so a worker cannot add a user. Each such change costs one small file on every worker, at most ten times per failure timeout.

Two gaps remain. A reply does not wait for the list, so the changes of about the last second before a crash can still be lost. A job without a saved step is lost too, since its record is too large to send to every worker.

**Test.** `test_users_drains_and_deletions_survive_a_rollback`, which with 0.2.0 fails already at the wait for a list with the user. `test_job_without_a_saved_step_survives_a_rollback` is expected to fail.
