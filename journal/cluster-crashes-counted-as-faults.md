# Crashes of the whole cluster counted as faults of one worker

**Found by** following up the fix for [orderly restarts](orderly-restarts-counted-as-crashes.md).

**Symptom.** All nodes of a cluster were killed and restarted five times, with saved steps in between. From the third time on, worker 0 was excluded. The job waited 13 and 23 s, and then continued on two of its three workers.

**Cause.** The new leader blamed the first member that it found restarted, which is always that of partition 0.

**Fix.** A leader that has seen no process of a generation blames no worker. The crash still counts towards the job's backoff, because a job that takes whole machines down looks the same. The same run now continues within 5 s each time.

A leader that survived the crash of all members still blamed the first one that it lost. It now withdraws that fault if it finds all members crashed, on two or more machines, before the job restarts.

A later review found that this ended with a job's fourth crash without progress: the first loss returned the job to the queue, which forgot the blamed worker. With real processes, worker 0 was excluded at the sixth crash. A queued job now keeps that name for one grace period. A longer time would merge unrelated crashes during a long backoff.

**Test.** `ExclusionTest.CrashesOfTheWholeClusterAreNoFaultsOfAWorker`, `CrashesOfAllMembersUnderOneLeaderAreNoFaultsOfAWorker` and `CrashesOfAllMembersThatStartABackoffAreNoFaultsOfAWorker`.
