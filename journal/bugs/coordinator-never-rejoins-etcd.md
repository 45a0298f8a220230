# A restarted coordinator never rejoined etcd if it could not ask both other supervisors

Found by an independent test of the operator's tools, in two forms: a firewall blocked one supervisor's port, or an emptied coordinator had outdated addresses of both others.

**Cause.** A joining coordinator needed a status reply from both others, first to join and then to be promoted. Supervisors with a quorum sent no requests, which alone carry the table of addresses.

**Fix.** In each check, a supervisor with a quorum sends a request to each coordinator that is no voter, for at most a fifth of its time. A fixed interval of 5 s made a join last longer than the 10 s between two restarts. The request carries the addresses and the members that the sender has recorded, and stands for a reply in both checks. Comparisons of logs still use only replies, because a request may be outdated. So overlapping restarts that need the log of the blocked coordinator still wait for its port.

Joining whenever one supervisor answers was rejected: with the third really absent, each attempt would block the wait for seconds, and miss invitations.

**Cost.** While a coordinator is unreachable, the others check their members less often.

**Tests.** `test_coordinators_rejoin_although_the_supervisor_port_of_the_third_is_blocked`, `test_emptied_coordinator_learns_the_addresses_of_both_others`.
