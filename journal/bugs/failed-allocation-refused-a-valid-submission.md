# A leader without memory refused a valid submission with status 400

**Found** by an independent test of recovery, which limited the leader's heap. `POST /v1/jobs` answered `400 METIS ended with status=-3`, and accepted the same body 3 s later. Other failed allocations gave 500.

**Cause.** METIS's failed allocation had the error code of an exceeded input limit, which planning reports as an invalid request.

**Fix.** It is a `std::bad_alloc`, like any other, and the API answers that with 503, which clients retry.

**Still open.** A retest found that a leader that cannot start the planning thread answers 413, and one without a free descriptor 400. Both name the cause. It keeps leading in all three cases. The thread was left alone, because with 503 `train` would retry under a low `ulimit` instead of naming it at once.

**Test.** `MetisTest.FailedAllocationIsNoErrorOfTheInput`. No test covers the status. `RequestMayBeRepeatedIfItsThreadCannotStart` is expected to fail.
