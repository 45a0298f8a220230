# Caches were rebuilt although a returned worker held them

**Found by** the simulation, in 1 of 800 seeds of `CachesAreRebuiltOnlyAfterTheWaitLimit`. Twice, one holder of a cache restarted on another port within a second, while the others stayed unreachable. The job then rebuilt its caches, which changed its digest.

**Cause.** An assignment lists the holders and their addresses once. The fetch asked the old address until its timeout, and the leader gives a cache up after two such generations.

**Fix.** A failed fetch does not count if a present holder joined after its generation began. From the eighth failure without progress it counts anyway, so that a holder that keeps restarting cannot stall the job.

**Cost.** Each further attempt takes two failure timeouts. Sending new addresses to a running fetch would save that wait, and was not built.

**Test.** `FetchDuringWhichAHolderReturnedDoesNotCountTowardsARebuild`.
