# A link that drops large packets prevented a restart of etcd

Found by an independent test of the metadata. One coordinator's link dropped packets above 1,500 bytes. After a restart of another coordinator, no change was confirmed any more.

**Cause.** Established connections passed small messages, and new ones failed in the TLS handshake. So the running member had a quorum for reads and never stopped, and its supervisor saw a third coordinator that the restarted one could not reach.

**Fix.** Status requests and replies are padded to 1,500 bytes, which exceeds that MTU with their headers, so all supervisors find such a coordinator absent. A request also says whether its sender waits. While a recorded member has waited for 3 s, a running member has a quorum only if an entry of 16 KiB commits; two successive failures end it.

That left the case failing in 5 of 6 runs. etcd's own handshakes can pass such a link, so the faulty member, which had the longest log, won each election after the restart and committed nothing. A Raft leader that has had no quorum for 30 s and reaches no other supervisor now pauses its member for an election.

More padding failed `test_follower_whose_link_drops_large_packets_blocks_no_restart`: at an MTU that passes handshakes, the faulty coordinator takes part in a restart of all three, which is faster than omitting it.

**Cost.** 3 KB per status exchange, and one such entry every 2 s during that wait.

**Test.** `test_link_that_drops_handshakes_prevents_no_restart`. Its first two versions passed without the fix, because the healthy supervisor had no established connection to the faulty one.
