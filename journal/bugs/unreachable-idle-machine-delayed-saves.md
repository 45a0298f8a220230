# An idle machine that reached only the leader delayed every save

**Found by** an independent retest of [the wait for five replicas](saved-weights-had-two-replicas.md).

**Cause.** Each save ordered a copy of the weights on that machine, and waited for it: one failure timeout if another machine could take its place, and otherwise three. Nothing remembered the failure.

**Fix.** A worker reports that no source of a copy has answered, until one sends a byte. The leader still orders its copies, which is how it notices a repair, but after a quarter of a failure timeout it waits for another machine instead, or for none.

| Evidence | Outcome |
|---|---|
| The link probe | Not used: it passes if the leader's machine has a worker, and fails on links that only open slowly |
| An overdue copy | Not used: a slow link looks the same, and there the wait is what keeps five replicas |
| **No byte from any source** | Crashed sources look the same, so such a worker is still awaited briefly |

**Cost.** The saves until the worker's first order has failed are delayed as before, and later ones by 2.5 s.

**Tests.** `UnreachableSourcesTest` and `StoreMaintainerTest.ReportsUnreachableSourcesUntilOneSendsAByte`.
