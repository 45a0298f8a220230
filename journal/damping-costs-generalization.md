# Damping loss spikes cost an overfitting model accuracy

**Superseded** by [default-modes](default-modes.md).

**Found by** an independent test of accuracy.

**Symptom.** GIN with width 32 on road-sensor with 30,000 nodes ended 1.4 points behind on average and up to 3.7, also on one worker. Its synchronous runs move by up to 2.2 with the worker count.

**Cause.** The guard's damping. Both runs fit their training nodes, and the spikes of plain Adam probably lead to a minimum that generalizes better.

**Tried and failed: no damping.** It closes this gap, and other jobs then end inside a spike again.

| Final gaps on 4 partitions | With damping | Without |
|---|---|---|
| That GIN, 600 steps | -1.9, -2.5, +0.4, -0.8 | +1.8, -0.5, +1.4, +0.5 |
| amazon-computers, default settings | 0.0, +3.9, +1.2 | -8.9, -1.5, +0.1 |
| The latter's worst evaluation from step 200 on | -0.6 | -40.2 |

The size of a spike does not tell the two apart: synchronous runs of both have losses that grow more than fivefold.

**Fix.** Unstable training amplifies every deviation, so the job makes none.

- If one update of the synchronous start raises the loss by the guard's existing limit, 3% of the loss scale, the start never ends. That increase was 5 to 56% for the GIN, over 60% for amazon-computers, and at most 0.1% for GraphSAGE on road-sensor with 250,000 nodes. A job that dropout noise keeps fresh is no longer damped or averaged either.
- The order of a sum is such a deviation too. Jobs in fp32 with 32-bit rows now have one row order, whether their staleness is 0 or the default, so they compute the same bits.

**Cost.** Such a job gains nothing from stale rows or a quorum, however long it is. Dropout on a few thousand training nodes, and the whitened optimizer on road-sensor, also exceed the limit. Without damping, it can [end inside a spike](bugs/training.md#a-job-that-stayed-synchronous-could-return-a-collapsed-model). After a move, it is the synchronous run of another partition map, and differs as much as those do. Boundary rows now come first in stale fp32 steps too, which [once cost 0 to 11%](guard.md) of their processor time.

**Still open: training that becomes unstable after the start.** rare-labels and GAT with balanced class weights end up to 3.4 behind, where their synchronous runs move further with the worker count. Their starts raise the loss by 0.5 to 2.6%, as do those of most graphs that end within 0.3. A limit of zero would cover them, and would leave few small graphs with stale rows.

**Tests.** `test_overfitting_model_with_loss_spikes_stays_synchronous`, `SynchronousStartTest.AnUpdateThatRaisesTheLossKeepsTheJobSynchronous`, and `FirstStepsTest`'s two tests of the bits.
