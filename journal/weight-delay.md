# Weights stay synchronous

## Problem

On 64 shared machines the median worker needs 120 ms for a step and the slowest about 250 ms, and which one is slowest
changes from step to step. At 1,000 machines most of a step is spent in the all-reduce's rounds. Applying each gradient
one step late would overlap the all-reduce with the next step and let a worker run one step ahead of a briefly slow one.

## Experiment

The delay was emulated in the trainer, to learn its cost in accuracy before building an asynchronous all-reduce. Step t
computes its gradient before the gradient of step t - 1 is applied. Two variants compute it at predicted weights: those
that Adam would reach if the missing gradient were its first moment, or zero.

Road-sensor, 1 million nodes, 4 partitions, hidden 32, dropout 0.1, Adam 0.01, stale rows, one seed. Validation accuracy:

| Weights | Step 100 | Step 200 | Step 400 |
|---|---|---|---|
| Current | 69.8 | 90.8 | 94.1 |
| One update late | 55.0 | 64.3 | 66.1 |
| Late, predicted from the first moment | 64.9 | 67.3 | 82.1 |
| Late, predicted with a zero gradient | 64.2 | 67.2 | 80.7 |

## Decision

The best variant loses 12 points and is more than twice as far behind in steps, which no overlap repays. The probable
cause is that full-batch Adam runs at the edge of stability, where the gradient alternates in sign from step to step; a
late gradient then feeds the oscillation, and the first moment cannot predict it. That was not verified.

Not tried: predicting the missing update from the worker's own share of the gradient. It would give each worker
different weights, and would be good only where every partition resembles the whole graph.
