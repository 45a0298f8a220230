# A silent name server stopped the cluster at a failover

The outside check of 0.2.0 (services) killed the leader together with the first of two name servers. Each lookup then took 5 s. No worker joined the new leader, and no client got an answer.

**Cause.** Every connection timeout included the lookup and was at most 5 s. A lookup's result was lost with its attempt, and Asio ran a worker's lookups in sequence, faster queued than answered.

**Fix.** `poll_host_addresses` serves the nodes' connections, the HTTP client and the probes of the API's port. A name has one lookup at a time, which outlives its callers. If it fails or takes over 50 ms, the last addresses are used. Longer timeouts would only have moved the threshold.

**Cost.** While lookups are slow, one attempt may go to a name's old address. A new client process still waits for its first lookups. Requests through a proxy keep libcurl's own lookups.

**Test.** `test_workers_and_clients_follow_a_new_leader_while_a_name_server_is_silent` fails with 0.2.0.
