# With an external etcd, a killed leader was replaced only when its lease ended

Found by an independent test of the core: the API was down for 4.2 to 4.4 s, against 0.2 to 0.7 s with supervised members.

**Cause.** Followers recognized an ended leader by its supervisor's port, which does not exist with `--etcd`.

**Fix.** They then probe its HTTP port and its control port, and revoke the lease if both refuse. One port is not enough, since a firewall may reject it. The first version let a follower with an outdated address depose a replaced coordinator's successor, so only an address counts at which the follower has seen the leader run.

**Cost.** Each follower opens ten connections per second to the leader.

**Test.** `test_killed_leader_of_an_external_etcd_is_replaced_before_its_lease_ends` keeps the lease alive.
