# One flipped bit replaced two intact databases

The outside check of 0.2.0 (storage) flipped a bit of a user's key in one member's database. After the others had restarted, all three had lost the user.

**Cause.** etcd checksums its log but not its database, and a restarting member discards its directory for a copy of the leader's.

**Fix.** Every commit updates a sum of the entries' hashes, in the term key. 0.2.0 overwrites that key without a sum, so its writes never look damaged. A new leader verifies what it reads. A member verifies its own database at its first quorum and every 10 to 300 s, and is replaced if it fails while another passes. A joining member keeps its directory while the other two disagree. Comparing members' hashes was rejected, because it cannot tell which of two is wrong.

The first design treated every mismatch as damage. An edit with `etcdctl` would then have stopped all three members. A sole member still stops after one, with the reason. The cost is two full reads per join, and about a hundredth of a member's time.

**Test.** `DamagedDatabaseTest` and `EtcdIntegrityTest.SoleMemberWithADamagedDatabaseStopsAndSaysWhy` failed without the comparison.
