# An etcd follower that receives no entries remains a voter (open)

**Found by** an independent test of network faults.

**Symptom.** The link of one follower drops large packets. The cluster works until another coordinator restarts. It then had no leader for the 60 s that the test waited.

**Cause.** The follower answers heartbeats and the small request that tests whether it is down, so it is not removed. The restarted member must be removed before it joins again, and that commit needs the follower. The restart from the most advanced log then chose that follower as the partner twice.

**Not fixed.** The Raft leader's supervisor could remove a voter whose log has stopped growing. A slow disk looks the same, and a wrong removal leaves two voters that tolerate no fault, so that needs more fault testing than was possible.

**Test.** `test_follower_whose_link_drops_large_packets_blocks_no_restart` is expected to fail.
