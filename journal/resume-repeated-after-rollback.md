# A repeated `resume` gets 409 after a rollback (open)

**Found by** an independent test of rollbacks.

**Symptom.** A resumption takes effect, its reply is lost or is a 503, and the store is rolled back before the client's next attempt. That attempt gets 409, although the job runs as requested. Without a rollback it gets 200. A new `resume` command is another request, and rightly gets 409.

**Cause.** The workers restore the job's record, but only the store holds the [IDs of applied requests](lost-reply-failed-resume.md).

**Not fixed.** The job's record needs the ID of its latest resumption, which changes a stored format. Accepting any resumption whose settings equal the job's would hide a real conflict between two clients.

**Test.** `test_resumption_can_be_repeated_after_a_rollback` is expected to fail.
