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

## What did not help

- **Damping that decays with the step**, so that early stopping would choose it. The guess was that weather-stations, whose signal is in weak directions, needed it. It gained nothing there and cost sensors-precise-many 1 to 3 points.
- **One, three or four Newton-Schulz iterations.** Fewer generalize slightly better with few labels, and more save 1 or 2 steps on road-sensor.
- **A shorter step for the bias, a warm-up, and momentum of 0.5 to 0.85** changed little.
- **A lower rate** did not repair the sensor graphs. The first guess, that only the damping was at fault, was half wrong: the random initial first layer mattered as much.

## Design

The update uses a product kernel without fused multiply-add and with a fixed order of terms, so its bits do not depend on the instruction set or the thread count. A library's Cholesky factorization promises neither. The factorization recurses on halves, which puts all of its work into that kernel.

The sampler reads stored activations after the forward pass, so the layers' hot loops have no hook. The price is that fresh steps cannot exchange the last layer's narrower messages.
