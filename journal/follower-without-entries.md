# An etcd follower that receives no entries remains a voter

**Found by** an independent test of network faults.

**Symptom.** The link of one follower drops large packets. The cluster works until another coordinator restarts. It then had no leader for the 60 s that the test waited.

**Cause.** The follower answers heartbeats and the small request that tests whether it is down, so it is not removed. The restarted member must be removed before it joins again, and that commit needs the follower. The restart from the most advanced log then chose that follower as the partner twice.

The partner was not the cause. The uncommitted removal stayed in the source's log. The healthy member was invited, committed its own removal and exited, which left the faulty follower as one of two voters.

**Fix.** A supervisor proposes a removal only after both remaining members have applied an entry of 16 KiB. The restart then pairs the healthy two. Removing a voter whose log has stopped growing was rejected, because a slow disk looks the same.

That took 11 s in some runs and 30 s in others. A verification of the database that was under way blocked for 6 s, each later request got half of the time since the last quorum, and the 3 s until a stop began only after the first of them. They now count from the last successful check.

**Test.** `test_follower_whose_link_drops_large_packets_blocks_no_restart`.
