# Damping loss spikes costs an overfitting model accuracy

**Found by** an independent test of accuracy. **Still open.**

**Symptom.** GIN with width 32 on road-sensor with 30,000 nodes ends 1.4 points behind on average and up to 3.7, also on one worker. Its synchronous runs move by up to 2.2 with the worker count.

**Cause.** The guard's damping. Both runs fit their training nodes, and the spikes of plain Adam probably lead to a minimum that generalizes better.

**Tried and failed: no damping.** It closes this gap, and other jobs then end inside a spike again.

| Final gaps on 4 partitions | With damping | Without |
|---|---|---|
| That GIN, 600 steps | -1.9, -2.5, +0.4, -0.8 | +1.8, -0.5, +1.4, +0.5 |
| amazon-computers, default settings | 0.0, +3.9, +1.2 | -8.9, -1.5, +0.1 |
| The latter's worst evaluation from step 200 on | -0.6 | -40.2 |

Damping only larger spikes was not tried on this model.

**Test.** `test_overfitting_model_with_loss_spikes_is_within_the_limit` is expected to fail.
