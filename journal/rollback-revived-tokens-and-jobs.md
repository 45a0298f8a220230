# A rollback revived revoked tokens and deleted jobs

The documents of 0.2.0 admitted that users and drains return to the old state. The outside check of 0.2.0 (storage) also saw deleted jobs answer 200 again.

**Cause.** Only the store held them.

**Fix.** The list of machines, which every worker keeps, now carries the users' token hashes, the drains and the latest 1,000 deletions. It is signed with the hash of the administrator's token, which workers lack, so a worker cannot add a user. Each such change costs one small file on every worker, at most ten times per failure timeout.

That left two gaps: a reply did not wait for the list, and a job without a saved step was only in the store. A reply now waits until a write quorum has synced the change. A job's record is too large for the list, so it travels to three machines as a manifest without pieces, which reuses their repair, adoption and deletion. Cancellations and resumptions wait for the manifest's new revision.

The cost is one sync on two workers per change, and that changes get 503 while fewer than two machines are up. At first the remaining workers confirmed cancellations, resumptions, deletions and drains, and a rollback could undo those. No confirmation can be safe then, because the change may be on one disk only. They still take effect, since a deletion must be able to free full disks, and a cancellation to stop a stalled job. But their commands exit with status 5 unless a second machine returns within `--retry-timeout`: `test_changes_are_confirmed_only_once_they_survive_a_rollback`. That made an interrupted `compare` wait for a minute and leave its job, so the cleanup of a temporary job accepts an unconfirmed change (`test_an_interrupted_command_deletes_its_job`). A repeated `user remove` answers 404 only once the revocation is stored.

An independent test of that found five faults. A deletion was confirmed by machines that were no witnesses, and a submission by workers of 0.2.0, which store no record; both now get 503. A submission was confirmed if the quorum was lost during its wait, so the quorum is checked again afterwards. A restored job repeated its generation (`RecordManifestShowsTheStartOfAGeneration`). A draining holder was sent the same manifests forever, which kept others out of its directive (`DrainingHolderIsNotSentItsManifestAgain`).

**Test.** `test_users_drains_and_deletions_survive_a_rollback`, which with 0.2.0 fails already at the wait for a list with the user. `test_job_without_a_saved_step_survives_a_rollback` and `test_last_confirmed_change_of_users_survives_a_rollback` cover the gaps, and the simulation no longer lets any accepted job vanish.
