# Without jobs, `drain` returned for a machine that every change needed

**Found** by an independent test of the metadata. Two of three machines were drained and switched off. With three live machines, every change then got 503.

**Cause.** `drain` waited for a holder's replacement only if jobs existed, but a set of two holders cannot change without both.

**Fix.** It always waits.

**Cost.** One of the last two machines cannot be drained before another has started, also in a cluster without jobs.

**Test.** `DrainOfOneOfTwoHoldersWaitsAlsoWithoutJobs`.
