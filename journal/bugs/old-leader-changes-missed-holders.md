# The changes of a 0.3.0 leader never reached the holders

**Found** by an independent test of upgrades. A coordinator that had missed the upgrade led for one term. After a later restore, a deleted job was back and every user was gone.

**Cause.** That leader wrote keys without touching the header, so its successor took the holders' copies for current and sent only later writes.

**Fix.** The header has the term of its commit. If the cluster's record has another one, every holder gets a whole copy. Looking for the keys that only 0.3.0 writes would have missed the copies that are wrong already.

**Cost.** One whole copy per holder after the upgrade.

**Test.** `ChangesOfALeaderThatWritesNoHeaderReachTheHolders`.
