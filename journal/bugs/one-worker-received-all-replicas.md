# One worker received the second replicas of a whole rack

An independent test of storage ran a job with a single member in one of two racks. That member stored six caches per checkpoint, three times the documented amount.

**Cause.** The planner preferred the job's own and idle workers to those of other jobs, whatever their load.

**Fix.** The load decides before that preference, and the replicas that a worker receives from other jobs decide ties. The first version counted the sources that were about to leave a failed target, which drove a healthy source off it too.

**Cost.** Workers of other jobs receive replicas more often.

**Test.** `SoleMemberInARackDoesNotReceiveAllReplicas`.
