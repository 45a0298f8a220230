# A rolling restart doubled the replicas of finished jobs' weights

An independent test of storage restarted twelve workers in turn with SIGTERM. The models of finished jobs went from five or six replicas to ten, for good.

**Cause.** Repair replaced an absent holder at once, and surplus weights are never deleted.

**Fix.** While four machines hold a finished job's piece, its repair waits 10 minutes for a worker that has exited after SIGTERM. Three failure timeouts would not cover a reboot. Deleting the surplus was rejected, because a rule that deletes no weights cannot delete the last ones.

**Limit.** A crash, a drain or a longer absence still added a replica, until [a later fix](crashes-multiplied-model-replicas.md).

**Cost.** Such weights have four replicas for up to 10 minutes.

**Test.** `RollingRestartAddsNoReplicaOfTheWeights`.
