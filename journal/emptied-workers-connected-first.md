# Two emptied machines made an emptied store accept a job again

**Found by** the simulation, in a review of its exception for clusters that look new.

**Symptom.** An idempotency key gave a second job 60 ms after the election, although a worker that held the first was up.

**Cause.** The store accepted jobs as soon as any two machines had connected.

**Fix.** A new store also waits a quarter of the failure timeout; workers search at least ten times per timeout. Local clusters do not wait, since their machines share one disk. The simulation now delays a lasting fault until its job is accepted.

**Test.** `RollbackRecoveryTest.EmptiedStoreAcceptsNoJobBeforeLiveWorkersCanConnect`.
