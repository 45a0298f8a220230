# A hidden rollback of exactly one change went unnoticed

**Found** by a review of the journal. A copy reveals a second history only by a version that it knows to be confirmed, and it learned that after the client did.

**Cause.** The leader replied once the store had the confirmation, but before the holders had. A power cut in between left copies that looked like those of an unconfirmed change.

**Fix.** A reply also waits until a write quorum has stored that commit. Treating every unknown version as a second history was rejected: ordinary power cuts leave unconfirmed versions, and each would need an administrator. A save at first did not wait for the second round, and was exposed if the power failed within one sync of it. Replies and saves now share one condition, `is_confirmation_stored`.

**Cost.** A second round of the holders' syncs for each change through the API. On three local machines of a busy host, the median of 200 `POST /v1/users` rose from 11.3, 11.8 and 14.0 ms to 13.4, 15.6 and 16.4 ms (alternating runs). A save takes one more small transaction, whose round runs while the workers store the manifest; it was not timed.

**Test.** `StepIsSavedOnlyOnceTheHoldersHaveStoredItsConfirmation`, and `test_reply_waits_until_the_holders_have_stored_its_confirmation`. Its first version only blocked that commit, and passed on 0.4.0 too. `test_late_machine_reveals_a_history_of_one_revocation` no longer waits for the confirmation itself.
