# Whitened jobs ended behind their synchronous runs

**Found by** the [comparison of optimizers](whitened-optimizer.md#remaining-misses), and listed by the outside check of 0.2.0.

**Symptom.** 8 of 285 runs were over a point behind. On road-sensor with 65,536 nodes, so was every default run.

**Cause.** There were two. This optimizer learns its features in a few staleness windows and then lowers its rate, so it never makes up for stale first steps. With dropout 0.5, 4-bit rows also lose a point when they are fresh.

**Fix.** Every whitened job with the guard is fresh for 128 steps. With dropout above 0.3, `--wire-bits` defaults to 8, for Adam too, where it [gains half a point](guard.md#strong-dropout).

| Three seeds, hidden 32 | Synchronous, 1 worker | Before | After |
|---|---|---|---|
| road-sensor | 95.6, 95.9, 95.8 | 94.0, 93.8, 94.0 | 95.2, 95.4, 95.9 |
| That with S = 15 | the same | 93.3, 92.9, 93.5 | 95.6, 95.4, 96.1 |
| critical-bridges, 2 layers | 62.1, 61.4, 60.6 | 60.7, 59.5, 60.7 | 62.5, 61.6, 60.8 |
| A graph like far-signal, dropout 0.5 | 62.6, 62.0, 61.5 | 61.2, 61.2, 61.6 | 61.7, 61.7, 61.6 |

The fresh steps alone gained nothing in the last row. GAT on supply-tiers was at most 1.2 behind, and its synchronous run moves by 1.7 between 1 and 8 workers. The original far-signal and road-small graphs were not available, and the cora cell was not repeated.

**Cost.** A whitened job that stops at a target metric within 128 steps, like the main job's, no longer gains from stale rows. Its time was not measured again.

**Tests.** `FirstStepsTest.WithFewCutEdgesOnlyTheWhitenedOptimizerStartsFresh` and `WireBitsTest`.

**Replaced** by [a synchronous start for every job](synchronous-start.md), with its tests.
