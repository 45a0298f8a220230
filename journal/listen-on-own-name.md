# `worker --listen OWN_NAME:PORT` listened on loopback only

Found by an independent test of operations. The worker joined, but no job took a step.

**Cause.** Debian resolves a machine's own name to 127.0.1.1, and the worker bound that address.

**Fix.** For a name other than `localhost` that resolves to loopback, it listens on every interface, as coordinators do.

**Test.** `test_worker_is_reachable_under_its_own_name_that_resolves_to_loopback` fails with 0.2.0.
