# Each crash of a holder added a replica of a finished job's weights

**Found** by an independent test of storage; the [fix for rolling restarts](restarts-multiplied-model-replicas.md) left it open. On ten machines, killing and restarting each holder in turn took a model from 6 replicas to 10.

**Cause.** Repair replaces an absent holder, and surplus weights were never deleted.

**Fix.** A finished job's model and history pieces now lose their surplus as caches do, after five machines have [confirmed theirs](two-simulation-seeds-fail.md). They keep as many replicas as a save can give them: four more than the job's partitions for the model, at least six, and six for a history piece. The same test now stays at 6.

**Rejected.** Keeping exactly five would delete the members' replicas at the end of every wide job, which are free protection. Keeping exactly the earlier count needs a stored figure per piece. So a piece whose save gave it fewer replicas than the limit can still rise to it.

**Cost.** Five workers read the piece once before each deletion. Manifests keep their surplus replicas.

**Test.** `CrashesAddNoReplicaOfTheWeights` and `SurplusWeightsTest`. The simulation's retention checker, which allowed no such deletion, now requires five other machines with the file.
