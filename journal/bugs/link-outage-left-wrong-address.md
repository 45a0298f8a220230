# After a network outage, workers kept the address of another interface

An independent test of liveness removed the cluster interface's address for 5 s, on machines with a default route over an uplink. Each worker restarted on the uplink, and no checkpoint was saved again.

**Cause.** A worker took any route to a coordinator for a new address. It then never looked again, because that address stayed local. A worker that started before its interface was up had the same fault.

**Fix.** A worker restarts only if no coordinator's route uses its address, and a connection to a coordinator succeeds over another. It also checks that every 10 s while its address exists. If the routes differ at the start, it takes the first that works.

**Cost.** One lookup of each coordinator's name every 10 s.

**Test.** `test_worker_ignores_a_default_route_that_reaches_no_coordinator`.
