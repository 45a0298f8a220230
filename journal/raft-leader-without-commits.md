# A Raft leader that could not commit kept its leadership

**Found by** an independent test of network faults.

**Symptom.** In a network with MTU 9000, the switch port of the coordinator with etcd's Raft leader got MTU 1500. The term ended, and the two healthy coordinators elected no leader in 140 s. With the fault on a follower, that coordinator once won four terms in a row that it could not serve.

**Cause.** etcd sends heartbeats and entries on separate connections. The heartbeats passed, so no member campaigned, while a large entry blocked all later ones. The supervisor tested the quorum with a linearizable read, which needs only heartbeats. Separately, a coordinator revoked the lease of its ended term and campaigned at once, before the others polled the key.

**Fix.** The supervisor of a Raft leader proposes an entry without effect when the commit index has stood for 2 s. After ten timeouts at one commit index, each after a successful linearizable read, it pauses the member for 3 s, and the other two elect a leader. A slow CPU or disk delays those reads like the commit, and a space alarm does not reject the entry. A coordinator that removes its own ended term waits 2 s before it campaigns.

**Rejected.** A transfer of leadership waits for the blocked entries. Stopping the member discards its directory, and leaves no quorum if a follower is down; a needless pause costs only an election.

**Cost.** An idle cluster of three appends a few bytes to each log every 2 s. In two reruns of the original case, the cluster had no leader for 9 s.

**Tests.** `test_raft_leader_whose_link_drops_large_packets_is_replaced` and `EtcdStoreTest.CandidateDelaysItsCampaignAfterItsOwnTermEnds` failed without the fix. `EtcdStoreTest.CommitProbeSucceedsInAFullStoreAndKeepsTheRevision` covers the probe.
