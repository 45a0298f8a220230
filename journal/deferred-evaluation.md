# Evaluations without a barrier

**Superseded** by [quorum-removal](quorum-removal.md).

## The problem

On 64 machines, an evaluation of the main job took 235 to 375 ms, and the 15 of a job about a tenth of its time. The median
machine computed for 34 ms of that. Event logs of 18 evaluations showed the rest. The latest partition was still in an
earlier pass for 85 to 200 ms, slowed by the 63 frames that arrived meanwhile. Then everyone waited for its rows, and once
more for the slowest output layer.

## Options

| Option | Outcome |
|---|---|
| Use the cached rows | Not built. The metrics would not describe one step's weights |
| A thread of low priority with its own activations | Not built. It needs half as much memory again, and a second receiver on the rows' lane |
| Keep the last layer's partial sums until the rows arrive | Not built. Every layer type would need a second, halo-only aggregation |
| One training pass between sending and receiving | Not built. The barrier remains, and the latest partition has one more pass before it |
| **Four stages, three steps apart, in the waits for updates** | Send the rows; compute the hidden layers again and finish; sum on partition 0; receive the sums |

Computing the hidden layers twice costs 18 ms, mostly of idle time, and needs no change in any layer. With several exchange
points the repeated work would grow with their square, so such jobs keep the barrier. So do relayed rounds: in a replay the
training thread reduces updates and forwards nothing meanwhile, so a stage could wait for ever.

The sums could have travelled with the gradient. But those values are fp32, which counts exactly only up to 16 million.

An evaluation is deferred only if some partition is late, and ends at the next complete update at the latest. So none is in
flight at a checkpoint, none that may stop the job is deferred, and equal machines repeat no work.

## Result

On one set of 64 machines, evaluations with the barrier added 256 to 322 ms each. Without it, the mean of the other steps rose
from 95.0 ms to 96.9 and 100.6 in two runs, which is 50 to 150 ms per evaluation. The first one costs 200 ms more, probably for the
first touch of its buffers.
