# One idempotency key gave two jobs

**Found** by the promise checker. An abandoned submission was still being planned when its retry's job was deleted, and then created a second job. The promise had been narrowed, and the checker's fault made to avoid it.

**Cause.** Only the job's record had the key.

**Fix.** The tombstone keeps a hash of the owner and key, and the request's checksum. A repetition gets the deleted job's ID and a note. Status 409 was rejected, because a client whose first reply was lost would conclude that nothing was submitted. The checker's fault sends no attempt number again.

**Cost.** A key cannot be reused until 10,000 later deletions have evicted its tombstone.

**Test.** `test_late_submission_without_an_attempt_number_creates_no_job_after_a_deletion`, which was expected to fail.
