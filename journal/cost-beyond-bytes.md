# The cost of a step beyond its bytes

**Decision:** send fewer packets, share a message's buffer among its chunks, and let the allocator keep freed frames. The order of tiles and the all-reduce stay as they are.

## Problem

In release 0.3.0 the network thread took 20% of a fresh step's CPU time, half of it in page faults and copies. On 64 machines, a fresh step took 150 ms more than a stale one with equal savings.

## Measurements before any change

Commit 0b164fc, road-sensor, one network namespace per worker, TLS and an MTU of 60,000, on five cores of a shared Zen 5 host. Figures are per worker and step, from `/proc` and `perf stat`. The kernel has no `netem`, so nothing here includes latency. The deep model has 5 layers of width 64, residual connections and layer normalization.

| Job | Training thread, ms | Network thread, ms | Its page faults | MB sent | Data packets | All packets |
|---|---|---|---|---|---|---|
| 1M nodes, 4 workers, fresh | 116 | 6.8 | 2 | 1.7 | 46 | 71 |
| The same, stale with 8 bits | 106 | 2.5 | 0 | 0.4 | 13 | 22 |
| 5M nodes, 16 workers, fresh | 146 | 11.5 | 5 | 2.7 | 78 | 127 |
| 1M nodes, 64 workers, fresh | 8.6 | 8.6 | 0 | 0.2 | 129 | 247 |
| The same, stale with 8 bits | 7.6 | 2.2 | 0 | 0.08 | 18 | 34 |
| Deep model, 1M nodes, 5 workers, fresh | 581 | 155 | 7,400 | 59 | 1,650 | 2,040 |

A message costs one `sendto` and two `recvfrom` calls. With 64 workers, a fresh step has five sequential rounds: embeddings, gradients and three of the all-reduce. A stale step waits only for the last three.

**A wrong guess:** that buffers were the main job's problem. [The exact savings](exact-savings.md) had already removed its page faults, and copies were 14% of a network thread that took 6% of the time. What remains is packets, of which almost half were bare TCP acknowledgments. The machines' tunnel costs [0.25 ms per packet](quorum.md).

## The gain of each change

The host's load average was 200 to 570, so the counts are reliable, the CPU times less so, and the wall times hardly. Ranges are of three alternating runs. The deep model, uncapped, cumulatively:

| Change | Network thread, ms | Page faults of all threads | Data packets |
|---|---|---|---|
| None | 134 to 188 | 3,500 to 7,800 | 1,560 to 1,700 |
| Chunks share their message's buffer, the receiver reserves its size, and acknowledges each MiB | 170 to 228 | 22,000 to 26,000 | 1,520 to 1,630 |
| `MSG_MORE` between the TLS records of one write | 161 to 197 | 23,000 to 25,000 | 1,290 to 1,420 |
| `malloc` keeps freed pages | **114 to 119** | 10 to 200 | 1,300 |

Sharing alone **loses**: whole frames are freed at once, so glibc trims its heap after each round. Keeping the pages alone gave 138 and 139 ms, against 155 and 176. These runs had trim thresholds of 256 MiB or more; workers use 64 MiB, the upper limit of glibc's own dynamic threshold. A pool of our own would need a release call at every consumer of a frame, and was not built.

The retained pages cost memory between jobs. An idle worker held 75 MiB instead of 50 after jobs whose peak of 295 MiB was unchanged. The peak of a small job that followed five others rose from 40 to 49 MiB, which adds to [an open issue](bugs/memory.md#a-worker-retained-freed-memory).

| Bare acknowledgments per data packet, fresh steps | 64 workers, one run | 16 workers at 50 Mbit/s |
|---|---|---|
| Delay of at most 10 ms, retransmission timeout of at least 20 ms | 0.92 | 0.76 to 0.80 |
| 40 and 60 ms | 0.81 | |
| **And `TCP_QUICKACK` off after each write** | 0.70 | 0.47 to 0.48 |

That is 11 to 17% fewer packets, or a projected 7 ms per fresh step on the machines. A lost last packet now costs at least 60 ms instead of 20. A 4-layer job that saturates those 16 links took 1,036 to 1,079 ms per step, against 1,064 to 1,131 before. An [earlier test on the machines](collectives.md#slices-of-the-all-reduce) saw no gain from delayed acknowledgments, and this change has not run there.

The training thread woke for every message of a round. A worker with its own core and 63 peers had about 330 context switches per step. It now wakes only for the awaited message. With 4 peers that changed nothing measurable. With 63, its switches per step fell from 28 and 30 to 19 and 21 where workers share cores, without a measurable gain in CPU time.

Whole uncapped jobs with an MTU of 1,500 have the same `weights_digest` before and after all changes:

| `job_seconds`, alternating | Before | After |
|---|---|---|
| 1M nodes, 5 workers, 30 fresh steps | 12.9, 11.0, 11.0 | 12.3, 12.4, 10.8 |
| The same with the deep model, 5 steps | 13.9, 12.4, 10.9 | 12.1, 8.9, 9.9 |
| 20,000 nodes, 4 workers, 100 steps, five runs | 1.40 to 1.67 | 1.32 to 1.69 |

## What was not kept or not built

| Option | Reason |
|---|---|
| `SCHED_BATCH` for the network thread | Its context switches fell from 39 to 15 and its time by 0.4 ms, but the step rose from 113 and 116 ms to 119 and 124 |
| Sending a peer's rows when its tiles are finished | Long edges spread each peer's sources over all boundary tiles, so only the pass that sums them could overlap. It takes 0.4% of the training thread. Interior rows already overlap the transfer |
| Relaying the main job's fresh rounds | Computed for frames of 22 KB: two hops would send 56 data packets instead of 63, and 1.75 times the bytes. Nothing is relayed up to 100 neighbors, so forwarding between tiles was not built either |
| Overlapping the all-reduce with the backward pass | The wide model's all-reduce takes a computed 41 ms at 400 Mbit/s. One fused pass finishes the gradients of its first two layers, which are 97% of the weights. Splitting that pass could hide at most half of the time, and would store and reread its gradient rows |
