# Fault tests had become less strict

**Found by** two independent reviews of the changed tests, one of 0.4.0 and one of the fixes of 0.4.1. Both read them and ran nothing.

**Cause.** After a failing run, a check gained an excuse that was wider than the case, or a fault was made to avoid it.

**Fix.**

| Check | What it accepted | What it requires now |
|---|---|---|
| Cache rebuilds in the simulation | Any rebuild, once all faults of a seed added up to 2 s | `CacheChecker`: a piece has no intact replica, or all of them were unreachable at once |
| Cache rebuilds in the promise checker | Outages of the two holders at different times | Outages that overlap, if each machine gets one failure timeout to reconnect |
| Survivors on an unchanged map | Discarding usable caches throughout a generation that began with a rebuild | No later step of that generation is committed |
| "Committed after its deletion" | Any manifest that the store no longer had | The store listed the commit as revoked before the deletion |
| 409 for `update` and `resume` | Always | The job's next state, or a list of too few usable workers, explains it |
| A divergence after a resize | Any, if the job was ever updated | A generation up to the divergence has the other worker count of an earlier update |
| "A planned stop costs no step" | CI never judged it | `PlannedStopsCostNoStep` overlaps SIGTERMs, drains, cancellations, resizes and preemptions |
| `suite` | No confirmed case of five promises | More confirmed than undecided cases, in the scenarios that reach them |
| A shutdown on congested links | Up to 600 s at any rate | Five failure timeouts, and three transfers of the jobs' checkpoints at the link's rate |
| Faults of racks | They waited for three etcd voters | They do not wait. If one of two voters fails, the API must name it, and the report lists the [known outage](../../docs/known-issues.md#outages) |
| Formats in the simulation | fp32 in 98% of the jobs | int16 in half of them |
| An automatic start that ends | Two kills, and no move | `JobsWithTheDefaultSettingsSurviveFaults` has every kind of fault, and requires a start that ends after a new map. `suite` has the scenario `automatic-start` |
| `ResultsThatAreLostBeforeTheSuccessAreComputedAgain` | A success with one replica of the results | No success with one, and two holders afterwards |

**Wrong guesses.** The first check of planned stops forbade computing any step twice, and failed in 7 of 60 seeds, each time by one step. In the two that were examined, that step was in progress when a member's earlier step was saved, or when the cluster had one machine left. No progress had shown it, so the check now compares the reported steps, as the promise checker does. One of 1,000 seeds then lost a reported step to a SIGTERM on the last running machine, with the worker's warning. The guarantees exclude that, so it is the check's only excuse.

The first scenario for cache rebuilds hit random workers, and passed with a leader that never waits for a cache: repair copied the piece before its second holder left. `CachesAreRebuiltOnlyAfterTheWaitLimit` takes all holders away at once, and that leader fails 11 of its 24 seeds.

The simulation's graph of 256 nodes gives no [evidence](../stale-evidence.md) for stale rows, nor do 4,096 or 16,384 nodes. That test has a graph of 50,000 nodes whose labels are learned slowly.

**Test.** `CatchesANeedlessCacheRebuild`, `CatchesACrashAmongPlannedStops` and `tests/promises/test_checks.py` show that the new checks can fail.
