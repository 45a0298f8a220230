# A request for an uploaded checkpoint's history crashed the leader

**Found by** an independent test of the API.

**Symptom.** A checkpoint of step 20 had a record of step 1,000,000. `GET /history` for its job aborted the leader, and then its successor.

**Cause.** The handler erased the range from the first saved record to the piece's step, which was reversed. No reader checked the records of a piece, and pieces reach the workers without passing the leader.

**Fix.** `scan_model_state` validates a state wherever it is read: in the upload of weights, in the leader's downloads, and before a worker parses it. The records' steps must rise and end at the state's step at the latest. The erasure no longer takes a pair of iterators. A job with an invalid state fails at once, and `/steps` answers 409.

**Test.** `test_the_leader_reads_no_record_of_an_invalid_state` and `test_an_invalid_state_fails_its_job_at_once`.
