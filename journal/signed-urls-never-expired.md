# Signed URLs outlived their user

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** A removed user could keep reading a piece by its URL.

**Cause.** A URL had no expiry, so that no clock mattered.

**Fix.** It expires after an hour. A client that is refused, as by a worker with a wrong clock, uses the leader's relay, which checks the token.

Connections between nodes still ignore certificate expiry. All certificates of a cluster expire together, and a rotation replaces their authority, so the check would refuse only current members.

**Test.** `test_a_signed_url_expires` in `tests/e2e/access/test_api_limits.py`, which fails on 0.2.0.
