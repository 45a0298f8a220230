# The whitened optimizer

**Problem.** Tuned neighbor sampling reached an accurate model as fast as 0.1.0 did ([peers.md](peers.md)), because Adam needs hundreds of whole-graph passes. In a synchronous PyTorch study on road-sensor with 100,000 nodes, the steps to Adam's 400-step accuracy were: whitened momentum 36, K-FAC 45, Muon 55, Shampoo 60, SOAP 80, L-BFGS 105, tuned Adam 115, Adam 370. The first had the most tuning.

That first recipe damped the covariance by (0.03 + (10 k + 5,000) / n) times its mean eigenvalue, with rate 0.15, momentum 0.75 and no limit on a step. In the trainer it ended more than half a point behind Adam's best in 13 of 48 cells.

Below, a figure is the best validation score minus Adam's best in 400 steps, in points. Runs are synchronous, with 64 steps and one or two seeds, so differences under a point are often noise. Each row changes one thing from the recipe of that moment.

## What was kept

| Change | Cause that it removes | Before | After |
|---|---|---|---|
| Damping relative to each input's own variance | Neighbor means and rare words have small variances, so a common damping froze them | chameleon -3.5, sensors-few -1.8 | +3.9, +3.1 |
| Damping that grows with correlation | Whitening amplifies noise in weak directions. Measured as 100 times the term in k, which cost chameleon 23 points; the sum of squared correlations tells the two cases apart. | sensors-precise-many -4.0 | +1.5 |
| A gain that offsets the damping | A large damping left only the bias moving | Cora, GIN -34.8 | -0.1 |
| A limit on the predicted decrease of the loss | Later maps amplify a step of fixed length | heat-mesh -20.7; supply-tiers, GIN -73.3 | -1.0; -1.3 |
| The same limit for normalization tensors | | supply-tiers, GIN with normalization, about -2 in 120 steps | +0.7 in 200 |
| A looser limit with very few labels | The random initial outputs were not outgrown | Cora with normalization -3.8 | +0.5 |
| Samples weighted by their inverse norm | Hubs decided GIN's covariance | purchases, GIN -10.2 | +2.1 |
| A longer step for the first map | Later maps fitted the labels to random features | chameleon -11.5, payments -1.8 | -5.2, -0.1 |
| Only 1.2 times longer with many labels | Stale rows of a fast first layer | road-sensor: 42 steps to 94% | 33 |
| A smaller initial first map | As for its longer step | payments -1.1 | -0.3 |
| The second map undoes that scaling | | road-sensor: 32 to over 36 steps | 30 to 32 |
| Momentum of gradient / loss | Old, large gradients dominated | critical-bridges: 48 steps | 32 |
| The last map in the targets' units | Weight decay pulled predictions to 0 | built in from the start | supply-tiers +1.3 |
| No delay compensation | It amplifies steps that alternate in sign | road-sensor at step 48: 90.3% | 95.1% (synchronous 95.6%) |

Road-sensor has 1 million nodes, 16 partitions and S = 8 here. The constants came from seven generations of an evolution strategy over 19 values on 13 cells, and were then rounded and merged.

## The first held-out test failed

Eight graphs (`bench/accuracy/feature_graphs.py`) were written after the recipe was first frozen. Three missed a limit, and the synchronous run of a fourth learned nothing.

| Graph | Fault | Change | Result |
|---|---|---|---|
| checkerboard | On the initial plateau, the loss jumped to twice its first value, and accuracy stayed at 50% | Halve the rate while the loss is above its first value; stop after 16 evaluations instead of 8 | 74 to 97% (Adam 50 and 73%) |
| text-embeddings | Hidden rows were nearly constant at first, so their whitened step was huge: the loss rose twelvefold | A floor on the variance of hidden rows | -7.9 to +12.0; weather-stations -0.6 to +0.4 |

That floor, even at a fifteenth of its size, cost road-sensor 4 of 32 steps, and applying it only to the first steps cost more than 8. It therefore fades with the number of labels. The recipe was then frozen again, and six new graphs (`held_out_graphs.py`) were written.

## The second held-out test and the matrix

One of the six, product-tags with 30 labels, ended 5.3 points of F1 behind Adam. Weight decays of 0.25, 0.08 and 0.02 gave 68.1, 76.2 and 73.9, and the default is now divided by the square root of the label count. The tuning had scored multilabel tasks by accuracy, which hid this. The other five changed nothing.

The tuning cells had 3 or 4 layers and, apart from road-sensor, no dropout. The matrix shows the cost. A weight decay of 0.06 instead of 0.25 repairs road-small (dropout 0.2: 97.6 to 99.4%; 2 layers: 81.8 to 86.9%) and critical-bridges (98.3 to 99.5%), but costs far-signal 1 to 2 points. No constant suits both, so the default stayed. A decay that follows the gap between training and validation loss is the next thing to try.

These cells missed a limit; "inf" means that the job never came within half a point of Adam.

| Cell | Adam | Mean gap | Worst gap | Worst gap to synchronous | Adam's steps | Steps |
|---|---|---|---|---|---|---|
| held-out survey-answers none | 56.6 | -0.1 | -0.6 | -0.1 | 95 | 8 |
| features weather-stations none | 82.8 | -1.1 | -1.1 | -0.6 | 30 | inf |
| models sensors-alarms model gcn | 36.2 | -8.9 | -8.9 | -0.3 | 310 | inf |
| models supply-tiers model gat, heads 4 | 88.7 | -0.9 | -0.9 | -0.8 | 335 | inf |
| models sensors-alarms model gat, heads 4 | 39.0 | -6.9 | -6.9 | -1.5 | 225 | inf |
| models sensors-alarms model gin | 35.9 | -26.2 | -26.2 | -22.2 | 350 | inf |
| models cora layers 4, layer_norm True, residual True | 72.7 | -4.1 | -4.1 | -2.5 | 10 | inf |
| axes road-small staleness 11 | 95.0 | +0.4 | +0.4 | -1.3 | 290 | 64 |
| axes road-small staleness 15 | 95.0 | +0.1 | +0.1 | -1.5 | 290 | 80 |
| axes road-small staleness 20 | 95.0 | +0.4 | +0.4 | -1.3 | 290 | 92 |
| axes critical-bridges dropout 0.2 | 99.6 | -1.5 | -1.5 | -0.0 | 250 | inf |
| axes road-small dropout 0.2 | 98.8 | -3.3 | -3.3 | -2.1 | 250 | inf |
| axes far-signal dropout 0.5 | 69.6 | -2.2 | -2.2 | -1.5 | 110 | inf |
| axes critical-bridges dropout 0.5 | 97.3 | -2.2 | -2.2 | -0.1 | 230 | inf |
| axes road-small dropout 0.5 | 97.7 | -3.2 | -3.2 | -0.7 | 250 | inf |
| axes critical-bridges layers 2 | 57.1 | -2.0 | -2.0 | -0.9 | 375 | inf |
| axes road-small layers 2 | 84.9 | -3.8 | -3.8 | -0.7 | 360 | inf |
| axes far-signal layers 4 | 70.5 | -3.0 | -3.0 | -0.8 | 100 | inf |
| axes critical-bridges staleness 5, dropout 0.1 | 99.8 | -0.9 | -0.9 | -0.2 | 215 | inf |
| axes road-small staleness 5, dropout 0.1 | 98.9 | -2.2 | -2.2 | -0.7 | 255 | inf |
| axes road-small precision int8 | 95.0 | +0.4 | +0.4 | -1.3 | 290 | 96 |
| axes far-signal quorum 0.7, 16 partitions | 71.4 | -0.6 | -0.6 | -1.8 | 65 | 20 |
| axes far-signal staleness 4, 16 partitions, 1 moves to 10 | 71.4 | -0.3 | -0.3 | -1.5 | 65 | 28 |
| axes critical-bridges dropout 0.1, quorum 0.7, 64 partitions | 99.8 | -0.6 | -0.6 | +0.1 | 215 | inf |
| axes critical-bridges dropout 0.1, 16 partitions, 10 moves to 16 | 99.8 | -1.0 | -1.0 | -0.3 | 215 | inf |
| axes river-network staleness 4, 16 partitions, 1 moves to 10 | 72.5 | -0.6 | -0.6 | -0.0 | 50 | 28 |
| axes road-small dropout 0.1, quorum 0.7, 64 partitions | 98.9 | -1.8 | -1.8 | -0.4 | 255 | inf |
| axes road-small dropout 0.1, 16 partitions, 10 moves to 16 | 98.9 | -2.3 | -2.3 | -0.9 | 255 | inf |
| combinations heat-mesh layers 4, dropout 0.2, staleness 20, 4 partitions | 94.1 | -1.0 | -1.0 | -0.1 | 130 | inf |
| combinations supply-tiers hidden 64, layers 4, dropout 0.3, staleness 20, 32 partitions | 96.0 | -0.8 | -0.8 | +0.1 | 160 | inf |
| combinations road-scattered layers 2, dropout 0.2, staleness 4, 16 partitions | 86.9 | -5.2 | -5.2 | +0.1 | 380 | inf |
| combinations critical-bridges hidden 128, layers 2, dropout 0.3, staleness 8, 32 partitions | 72.6 | -3.0 | -3.0 | -0.2 | 390 | inf |
| combinations payments hidden 64, layers 3, dropout 0.1, staleness 8, 32 partitions | 94.7 | -1.0 | -1.0 | -0.2 | 200 | inf |
| combinations heat-mesh layers 2, dropout 0.2, staleness 8, 16 partitions | 79.0 | -3.2 | -3.2 | +0.4 | 305 | inf |
| combinations voter-blocks layers 4, dropout 0.1, staleness 8, 32 partitions | 54.3 | -1.0 | -1.0 | -1.3 | 75 | inf |
| combinations far-signal layers 4, dropout 0.5, staleness 20, 4 partitions | 57.5 | +0.8 | +0.8 | -2.1 | 240 | 124 |
| combinations road-small hidden 64, layers 2, dropout 0.1, staleness 20, 16 partitions | 86.7 | -4.8 | -4.8 | -0.6 | 350 | inf |

## What did not help

- **Damping that decays with the step**, so that early stopping would choose it. The guess was that weather-stations, whose signal is in weak directions, needed it. It gained nothing there and cost sensors-precise-many 1 to 3 points.
- **One, three or four Newton-Schulz iterations.** Fewer generalize slightly better with few labels, and more save 1 or 2 steps on road-sensor.
- **A shorter step for the bias, a warm-up, and momentum of 0.5 to 0.85** changed little.
- **A lower rate** did not repair the sensor graphs. The first guess, that only the damping was at fault, was half wrong: the random initial first layer mattered as much.

## Design

The update uses a product kernel without fused multiply-add and with a fixed order of terms, so its bits do not depend on the instruction set or the thread count. A library's Cholesky factorization promises neither. The factorization recurses on halves, which puts all of its work into that kernel.

The sampler reads stored activations after the forward pass, so the layers' hot loops have no hook. The price is that fresh steps cannot exchange the last layer's narrower messages.

## Accuracy by group of cells

`python -m bench.accuracy.optimizers` compares a default whitened job, with stale rows, against the best model of 400 synchronous Adam steps and against its own synchronous run. The gain is the ratio of the steps that each needs to come within half a point of Adam's best. Each cell has one seed, and each held-out graph three.

| Cells | Runs | Median gap to Adam | Over 0.5 behind Adam (worst) | Over 1 behind synchronous (worst) | Median gain |
|---|---|---|---|---|---|
| The [matrix's](../docs/accuracy.md) graphs, default model | 25 | +1.4 | 0 (-0.1) | 0 (-0.4) | 3.1 |
| Correlated, sparse and skewed features | 15 | +2.5 | 1 (-1.1) | 0 (-0.6) | 2.2 |
| Six held-out graphs, one of which led to the multilabel weight decay | 18 | +1.8 | 1 (-0.6) | 0 (-0.6) | 7.5 |
| The matrix's axes: dropout, depth, staleness, quorum, moves | 132 | +0.8 | 16 (-3.8) | 8 (-2.1) | 3.3 |
| Its random combinations | 40 | +0.2 | 8 (-5.2) | 2 (-2.1) | 2.8 |
| GCN, GAT, GIN, normalization | 20 | +0.8 | 5 (-26.2) | 3 (-22.2) | 2.2 |

Seventeen further cells, mostly wide models or many partitions, were not run. [Benchmarks](../docs/benchmarks.md) has the time to accuracy.
