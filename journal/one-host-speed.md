# Speed and memory on one host

**Superseded** by [fp32-tuning](fp32-tuning.md) and [cost-beyond-bytes](cost-beyond-bytes.md).

[docs/benchmarks.md](../docs/benchmarks.md) has the current figures. Those here are single runs on a Zen 5 host at a load of 200 to 700, so only CPU shares and memory mean anything.

## Where the CPU time goes

A profile of 75 steps on 5 million nodes and 16 workers:

| Part | Share |
|---|---|
| Dense products, with packing | 29% |
| Aggregation | 18% |
| Clearing first-touched pages, mostly in set-up and the final pass | 9 to 11% |
| Prefetching, encoding and adding slot rows | 4% |

Encoding and adding slot rows had been 11% until their prefetch was repaired ([exchange-speed.md](exchange-speed.md)).

## Changes

| Change | Gain by itself |
|---|---|
| Encode a tile's rows in one call, first all scales and then all codes | Encoder samples fell from 10.2% to 8.6% of the row product's, about 0.3% of the job. The digest is unchanged. The guess was 3%, but the cost had been cache misses, not the dependency chain |
| Keep features as bf16 plus the lower 16 bits, instead of bf16 plus fp32 | 2 bytes per feature by calculation: 3.3 GB of a real-size partition |
| Take the final snapshot before the exact forward pass, then free the caches | By calculation 3.4 GB less in that pass, and up to 0.5 s of the last transfer overlaps with it. Not timed |
| The last two together | Peak of a 125,000-node, 256-wide partition: 797 to 730 MiB. They were not measured apart |
| `plan`: one copy of the features, no caches in the final pass | Predicted over measured memory was 1.19 to 1.53, and is 0.89 to 1.18 up to 256 workers (on partly different inputs) |

A real-size partition peaked at 36.2 GB after these changes. [real-size-partition.md](real-size-partition.md) has the causes.

Recycling freed huge pages was considered and not built. Clearing is about 2% of a 400-step job, and half of those pages are the peak, which must be touched once anyway.

## Failed measurements

- The capped main job ran once on the Zen 5 host while other programs used the same cores. It took 580 s, with a median step of 1,122 ms, because each step waits for the most delayed of 16 pinned workers. Only its load-independent results count: 93.61% accuracy, 13.8 MB of boundary rows per stale step, 9.06 GB in all, of which 1.72 GB are checkpoints.
- The synchronous job beside it was stopped at step 374.
- Timeouts chosen for a Zen 5 cut off the first runs on the AVX2 host, whose steps are up to five times as long.

## Open

On the AVX2 host a stale step takes 880 ns per node whether a worker has 125,000, 312,000 or 625,000 nodes, over loopback or through namespaces, while `model_step` takes 440 to 460 ns. So the gap is per node, and is neither messages nor a fixed cost. On a Zen 5 limited to AVX2, the encoder has under 1% of the profile. The next step is a profile on that host, and `model_step --dataset` to rule out the synthetic partition.

## Pinning is not the cause of the slow stale step

On an idle Zen 5 host the capped job's step took 147 to 160 ms. The guess was that cores 0 to 15 are pairs of
hardware threads, so that pinned workers share cores while the kernel benchmark did not. But 16 copies of
`model_step` took 180 to 265 ns per node pinned and 207 to 262 ns unpinned, which is 83 ms on the slowest. About
65 ms of each step was unexplained. The cause turned out to be [TCP's congestion control](congestion-control.md).

## What separates a step from its kernels now

Three alternating runs on the Zen 5 gave steps of 141, 112 and 114 ms, and kernels alone of 93, 111 and 89 ms. So the
ratio of a pair is anywhere from 1.02 to 1.52, and both sides move with the host's other tenants. A timeline of four
steps showed equal partitions taking 60 ms on one core and 105 ms on another, with the slow core changing from step to
step. The slowest worker was idle for 4 to 6 ms per step, and the network threads had 5% of all samples. The third
default run carried that 4 s profile. Three more runs, with only two other cores busy, were no faster: 114, 125 and
130 ms, beside kernels of 110, 89 and 101 ms.

Exchanging only those halo rows of the last point that training rows read was counted and not built. It drops a third
of that point's rows, which is about 3% of a step, and needs a halo layout per point.
