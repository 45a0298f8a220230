# A drain never ended while a job on its machine lacked a worker

**Found by** an independent test of the core. A job with `--rebalance off` lost a worker, and that worker's machine was drained. The other machines could hold the job once another had finished, but `drain` said "is moving off it" for 25 failure timeouts.

**Cause.** Drains were considered only without an outage. A stalled job gave its workers up only for a waiting job or another outage.

**Fix.** It also returns to the queue if it has a member on a draining machine and the other machines can hold it, as a healthy job does. Otherwise the drain says that they cannot.

**Cost.** The survivors' unsaved steps are repeated.

**Test.** `WorkerRequestTest.StalledJobLeavesADrainingMachineOnceTheOthersCanHoldIt`.
