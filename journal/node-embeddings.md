# Node embeddings

Trained columns per node stay with their blocks, have checkpoint pieces of their own, and reach any block map through a directory. The [guide](../docs/guide/node-embeddings.md) describes the result.

## The problem

A parameter per node was refused. One-hot features were the workaround, which lowered Los-loop's MAE by 5%, but are quadratic in the nodes. A table in the model is no substitute: 16 columns on 300 million nodes are 19 GB in every all-reduce and on every worker.

The options below were compared by reasoning, and only the chosen ones were built.

## Where the state lives

| Option | Result |
|---|---|
| In the caches' pieces | Every path that drops or rebuilds caches would silently lose trained values |
| In the `GraphBlock` | A standby block would keep outdated values, and a set-up could no longer be repeated alone |
| **In the trainer, by block, with pieces of their own** | The mover is unchanged: the tables follow a new placement before the next pass |

The gradient is one more output of the program's backward pass. The halo's share already returns to its owner, so it needs no round. A forecast's pass computes only the rows that its outputs need, which for every other output are the sensors', so this one is marked as needing all rows.

Clipping needs the norm of the whole gradient. Its square rides the all-reduce as the optimizer's one statistic, which also shows a value that is not finite on every worker in the same step.

## Reaching another block map

A move, a restore after a shrink with one block per worker, and the upload of `predict` all bring rows to new owners.

| Option | Result |
|---|---|
| Every worker reads every piece | 19 GB each |
| Pieces by shard, with ranged reads | Ranges have no checksum, and a client that matches IDs would have to know the shards |
| A direct message for a move, and another way for the rest | Two paths |
| **A directory block per node, which gets both the row and the request** | Each row travels twice. A piece that has exactly a block's nodes skips it |

The policy of moves does not count this traffic.

## The best model

The model state has up to four sets of weights: the optimizer's, their average, the best, and the best before a final evaluation that an extension undoes. The first plan kept embeddings for each. But an evaluation is only ever undone before the next update, so the best ones are copied at that update, and not at the evaluation. Until then the present ones are the best, and the stored ones are the previous best. That saves an array, and the evaluator changes nothing.

## Replicas

The weights have five replicas because they are small. Embeddings are as large as caches, and have two, which a save requires. Unlike a lost cache, a lost piece revokes an unsaved commit, and stops the job if it is of the saved step. Survivors cannot continue from their own step, because a lost worker takes its part of that step with it.

## Results

On Los-loop, 8 columns lower the test MAE from 3.751 to 3.562, as the mean of three seeds of `bench.models.forecast_accuracy --captured`. PyTorch has 3.56.

A built-in model with embeddings runs as a program, in fp32 and on all rows. On the road-sensor graph with 1 million nodes, three layers of width 32 and two workers of a busy machine, 16 columns raised a step from 0.074 s to 0.45 s and a worker's peak memory from 0.66 GB to 1.32 GB, of 2.04 GB reserved. That is one run each. The subgraph passes would need a gradient of their first layer's input, which they aggregate only once, and that was not built.
