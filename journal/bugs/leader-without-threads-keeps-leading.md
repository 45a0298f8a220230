# A leader that could not start a thread kept leading, and answered no request

Found by an independent test of the core, which used up the process limit of the leader's account.

**Cause.** Each API connection needs a thread. The election's threads existed, and the followers' probe is only a TCP connection.

**Fix.** Each coordinator tries to start a thread in its reachability check. A leader that cannot resigns, provided that a follower can, because coordinators may share one limit. A lack of descriptors is not detected.

**Test.** `test_leader_that_cannot_start_a_thread_resigns`.
