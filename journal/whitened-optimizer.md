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

That floor, even at a fifteenth of its size, cost road-sensor 4 of 32 steps, and applying it only to the first steps cost more than 8. It therefore fades with the number of labels. The recipe was then frozen again, and six new graphs (`task_graphs.py`) were written.

## The second held-out test and the matrix

One of the six, product-tags with 30 labels, ended 5.3 points of F1 behind Adam. Weight decays of 0.25, 0.08 and 0.02 gave 68.1, 76.2 and 73.9, and the default is now divided by the square root of the label count. The tuning had scored multilabel tasks by accuracy, which hid this. The other five changed nothing.

The tuning cells had 3 or 4 layers and, apart from road-sensor, no dropout. The matrix shows the cost. A weight decay of 0.06 instead of 0.25 repairs road-small (dropout 0.2: 97.6 to 99.4%; 2 layers: 81.8 to 86.9%) and critical-bridges (98.3 to 99.5%), but costs far-signal 1 to 2 points. No constant suits both, so the default stayed.

That recipe ended over half a point behind Adam in 31 of 250 runs (worst -26.2), and over a point behind its synchronous run in 13 (worst -22.2). Its median gain in steps was 3.1. The misses were of four kinds: dropout or 2 layers (-0.6 to -5.2), sensors-alarms with GCN, GAT or GIN (-6.9 to -26.2), deep or wide random starts with few labels (Cora with normalization -4.1, far-signal with 4 layers -3.0), and road-small with S above 8 or int8 (1.3 to 1.5 behind synchronous).

## The third recipe

Figures are gaps to Adam in one seed. Each row changes one thing from the recipe of that moment.

| Change | Cause that it removes | Before | After |
|---|---|---|---|
| The weight decay falls as (32 / t)² | With steps of fixed length, a decay of 0.25 bounds each map's norm near 4, which is too little for dropout or 2 layers | road-small: dropout 0.2 -3.4, 2 layers -3.7, S = 15 -0.0; sensors-alarms, GCN -10.0 | +0.4, +1.1, +2.5; -2.1. far-signal with 4 layers lost 1.2. |
| Mirrored initial units | The random nonlinear part of the initial model stays wherever no label corrects it | Cora with normalization -0.7; far-signal: 4 layers -1.9, dropout 0.5 -2.3 | +2.9; -0.5, -0.6. voter-blocks lost 1.3. |
| A rise of the loss shortens the steps | The limit of 15% never applies where 90% of the loss is irreducible | sensors-alarms, GIN -7.4; meter-readings -1.2; 12 of 39 hard cells missed | +0.9; +2.9; 7 of 39 |
| That rise is relative to the progress, not to the loss | A regression's small loss always fluctuates by a tenth. This also replaces the rule for a loss above the first step's. | supply-tiers with normalization -3.0 | -2.1 |
| One Newton-Schulz iteration | Weak singular directions are noise | weather-stations -0.4; supply-tiers with normalization -4.9 | +2.4; -3.0 |
| Half the rate for normalization tensors | They shift the next map's input, whose mean is up to 4 steps old | sensors-alarms, GIN, seed 2: a spurious best model at step 28 | The best model is at step 344, +1.4 |
| Momentum 0.55 instead of 0.65; 0.58 was kept | | far-signal, dropout 0.5 -1.6 | -0.2, but -1.0 and -2.1 in later runs |

These were not measured by themselves: 400 steps instead of 200, early stopping after 100 steps instead of 64 and only once the validation loss has stopped falling, a rate that falls from step 32 instead of 16, at most twice the rate for the first map, and an average that lengthens with the step.

A decay that follows the gap between training and validation loss was not built. It would make the weights depend on the validation labels and on the evaluation interval.

### Steps on road-sensor

With 1 million nodes, 16 partitions and S = 8, the mean of training and validation accuracy passed 94% at step 38.5 before these changes and at 37.4 after them. Nothing else helped much. Rows below are steps to 94% on 200,000 nodes, where the second recipe needs 30 to 31, or with "1M" on 1 million nodes, where the baseline of that moment needed 36.

| Attempt | Steps |
|---|---|
| Synchronous | 24 |
| S = 4 | 26. Not the default: it doubles the rows per step, and a model of the quorum put its steps about 20% longer. |
| Whitening the outputs too, by the gradient's second moments, as Shampoo does | 33 to 38 |
| The same, by those of the gradient's difference from the momentum | 31. An evolution strategy over 130 cells then raised its damping until it was off. |
| Nesterov momentum; averaging two consecutive gradients | 34; 44 |
| Statistics in every step | 28, but 37.0 against 37.4 with 1M, and it doubles the all-reduce. It did repair supply-tiers with normalization (-2.4 and -1.0 to -0.3 and 0.0). |
| Removing the oscillating direction, as conjugate gradients do | 38 to 48 (1M) |
| Limiting the step by the current gradient's slope | 40 (1M) |

The loss alternates by up to a quarter from step to step, and the guess was that this wastes the steps. It does not: every attempt that smoothed the loss slowed the job. One tuning run of 384 jobs was wasted, because the guard had made its jobs fresh, and longer steps that help fresh rows hurt stale ones.

What did shorten a job is around the steps. The guard switched the second recipe to fresh rows at steps 42 to 50 in four runs, and the third in none of 15 runs of 48 steps. The last exchange point now omits the rows that no training node reads, because the last layer samples only training nodes. The sampler and the update take under 1% of the processor time with 250,000 nodes per partition, and there is one start-up pass, so neither was changed.

### Predicting the target

Evaluating every 12 steps overshot a target by 6 steps on average, and the first two evaluations were useless. The training loss predicts the accuracy poorly, because dropout gives it a floor and the model is an average. The inverse square root of the error is nearly linear in the step and needs no logarithm, whose bits depend on the C library. Extrapolating it approached 94% from below, with evaluations at steps 25, 31, 34 and 37, so the forecast assumes half the slope.

## What did not help the second recipe

- **Damping that decays with the step**, so that early stopping would choose it. The guess was that weather-stations, whose signal is in weak directions, needed it. It gained nothing there and cost sensors-precise-many 1 to 3 points.
- **One, three or four Newton-Schulz iterations.** Fewer generalize slightly better with few labels, and more save 1 or 2 steps on road-sensor.
- **A shorter step for the bias, a warm-up, and momentum of 0.5 to 0.85** changed little.
- **A lower rate** did not repair the sensor graphs. The first guess, that only the damping was at fault, was half wrong: the random initial first layer mattered as much.

## Design

The update uses a product kernel without fused multiply-add and with a fixed order of terms, so its bits do not depend on the instruction set or the thread count. A library's Cholesky factorization promises neither. The factorization recurses on halves, which puts all of its work into that kernel.

The sampler reads stored activations after the forward pass, so the layers' hot loops have no hook. The price is that fresh steps cannot exchange the last layer's narrower messages.

## Remaining misses

The third recipe was frozen in commit f4454a1, and the four graphs of `held_out_graphs.py` were written after its last change. Of 285 runs, 9 are over half a point behind Adam and 8 over a point behind their synchronous run. The median gain is 4.2, and 3.9 for synchronous jobs. Most of Adam's runs were reused from earlier builds.

| Cells | Runs | Median gap to Adam | Over 0.5 points behind Adam (worst) | Over 1 behind synchronous (worst) | Median gain |
|---|---|---|---|---|---|
| Four graphs written after the tuning, with 3 models and 3 seeds | 36 | +3.3 | 3 (-1.8) | 0 (-0.4) | 3.4 |
| The [matrix's](accuracy-matrix.md) graphs | 26 | +2.1 | 0 (0.0) | 0 (-0.2) | 3.1 |
| Correlated, sparse and skewed features | 21 | +3.5 | 0 (0.0) | 0 (-0.9) | 2.9 |
| Other dropout, depth, staleness, quorum or moves | 137 | +1.5 | 2 (-1.5) | 5 (-2.0) | 4.2 |
| Random combinations of settings | 45 | +0.9 | 0 (-0.3) | 1 (-1.5) | 3.6 |
| GCN, GAT, GIN, normalization | 20 | +0.8 | 4 (-2.4) | 2 (-4.0) | 2.2 |

| Cell | Adam | Gap to Adam | Gap to synchronous |
|---|---|---|---|
| forum-posts (held out), 2 layers, three seeds | 66.7 to 67.5 | -1.3, -1.8, -0.8 | +0.2, -0.2, +0.1 |
| supply-tiers, GAT | 88.7 | -2.4 | -4.0 |
| supply-tiers, GIN | 75.2 | -1.4 | +2.6 |
| supply-tiers, 4 layers with normalization | 94.6 | -2.4 | +0.5 |
| sensors-alarms, GAT | 39.0 | -0.9 | -0.7 |
| Cora, 4 layers with normalization | 72.7 | +1.0 | -1.1 |
| far-signal, dropout 0.5 | 69.6 | -1.5 | -1.0 |
| far-signal, 4 layers, dropout 0.5, S = 20 | 57.5 | -0.1 | -1.5 |
| critical-bridges, dropout 0.5 | 97.3 | -0.8 | -0.5 |
| critical-bridges, 2 layers | 57.1 | +3.6 | -1.4 |
| road-small: int8, S = 15, S = 20 | 95.0 | +2.5, +1.9, +2.5 | -1.4, -2.0, -1.3 |

supply-tiers varies by over a point between seeds, and statistics in every step repaired its cell with normalization. The miss on forum-posts is systematic, and was not examined, so that the graph stays held out. The cells that were not run are those of width 256 on the six axis graphs, on road-sensor and on chameleon, and road-small with 256 partitions.

## The update

Each *map*, the weights and bias that produce one row of pre-activations, is updated as one matrix W. For GraphSAGE its input z is the neighbor mean and the node's own row. With k inputs, n training nodes and step t:

```
C, m = correlation matrix and mean of z over sampled nodes;  D = its standard deviations
d    = 0.1 + (2,000 + 20 k + 100 (sum of squared correlations between columns)) / n
P    = the map that centers z with m and satisfies P'P = sqrt(1 + d) inverse(D (C + d I) D)
M    = moving average of gradient / loss, with decay 0.58
X    = P M, scaled to a largest singular value of 1, after one Newton-Schulz iteration
a    = min(1, 32 / t)
r    = learning_rate sqrt(a), shortened to predict at most 15% less loss over all maps
W   -= r (P'X + weight_decay a² W)
```

The model is a moving average of W with rate min(0.45, 12 / t), also at `--staleness 0`.

- **Damping** d grows with the correlation of the inputs and falls with the number of labels, so noise in weak directions is not amplified.
- **A rising loss** shortens r, down to an eighth, by how much of the progress since the first step it undoes.
- **The weight decay** fades, so the best validated step also selects its strength.
- **The initial weights** pair each hidden unit with its negation, so the model starts linear. The first update rescales them to the features and, for a regression, to the targets. `--initial-weights` stay as they are.
- **Attention and normalization** tensors follow their normalized momentum.
- **Statistics** join the step's one reduction: 16,384 sampled nodes for the features at the first step, and 4,096 per hidden layer in the first five steps and then every fourth. The sample does not depend on the partitioning.

The update is bit-identical on every instruction set and for every thread count.

For GraphSAGE, the statistics add about a quarter to the all-reduce. The accuracy figures above are of release 0.2.0, with rounded activations, 4-bit rows and no synchronous start; [four of its misses](bugs/training.md#whitened-jobs-ended-behind-their-synchronous-runs) were repeated with 0.3.0's start.

## Release 0.4.0

`python -m bench.accuracy.optimizers --cells '^held-out'`, with three seeds. The median gain in steps is 3.6, and 3.8 for synchronous jobs. On crop-yields, Adam's best is far below the whitened result, so the steps to that score say little. The other cells were not run again.

| Cell | Adam | Mean gap | Worst gap | Worst gap to synchronous | Adam's steps | Steps | |
|---|---|---|---|---|---|---|---|
| seismic-stations none | 77.1 | +4.1 | +3.5 | -0.8 | 25 | 16 |  |
| crop-yields none | 16.4 | +71.8 | +38.3 | -0.4 | 10 | 4 |  |
| machine-faults none | 67.2 | +0.6 | +0.1 | -0.2 | 75 | 44 |  |
| forum-posts none | 63.3 | +3.0 | +2.3 | -0.2 | 45 | 8 |  |
| seismic-stations dropout 0.3 | 77.9 | +4.1 | +3.5 | -0.2 | 35 | 12 |  |
| crop-yields dropout 0.3 | 27.2 | +53.0 | +38.4 | +0.4 | 170 | 8 |  |
| machine-faults dropout 0.3 | 61.0 | +1.7 | +1.0 | -0.1 | 325 | 92 |  |
| forum-posts dropout 0.3 | 66.0 | +2.6 | +0.4 | -0.5 | 75 | 8 |  |
| seismic-stations layers 2 | 75.6 | +4.7 | +4.6 | -0.4 | 15 | 16 |  |
| crop-yields layers 2 | 43.6 | +40.8 | +40.3 | -0.6 | 370 | 8 |  |
| machine-faults layers 2 | 65.9 | +2.0 | +1.8 | -0.1 | 155 | 32 |  |
| forum-posts layers 2 | 66.1 | -1.1 | -1.5 | +0.0 | 40 | inf | miss |
