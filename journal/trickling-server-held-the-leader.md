# A server that barely sent held the leader's task

**Found by** a review of [the retry of stalled responses](stalled-response-refused-submission.md).

**Symptom.** With a server that sent a few bytes per second, `submit` waited without an error, and the leader's thread stayed after the client had left.

**Cause.** A request that makes progress had 24 hours, which suits a worker's shards. The leader's own inactivity timeout does not apply to URLs.

**Fix.** A coordinator's requests have 120 s and one retry, also when it plans a move. A large dataset thus needs a server of at least 18 kB/s.

**Test.** `HttpSourceTest.RequestTimeoutEndsARequestThatMakesProgress`.
