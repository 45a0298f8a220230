# The table of ports omitted a connection

An independent test of operations built a firewall from that table. Followers then answered 503, and a simultaneous SIGTERM saved nothing, because they exited at once.

**Cause.** Followers forward requests to the leader's HTTP port, which the table opened only to clients.

**Fix.** The table lists coordinators for that port. No code changed, so there is no new test. With the corrected rule, the tester's case had 200 from each coordinator and a saved step.
