# Bytes and time of the exchange

**Partly superseded:** the default of 4 bits, which is now 8; see [reduced-defaults](reduced-defaults.md).

## Problem

A worker of the main job has 312,000 owned rows and 110,000 halo rows. A stale step may take 1.2 times its kernels, which leaves about 100 ns per halo row. It must send 40 times fewer bytes than the 384 per halo row of a synchronous step, so 9.6 bytes, of which the 4-bit codes take 8.

## Bytes

| Choice | Bytes per halo row and stale step |
|---|---|
| fp32 scale per row | 10 |
| bf16 scale | 9 |
| One byte: 2 mantissa bits, and the exponent relative to a header byte | 8.5 |

A fixed exponent window would have been simpler, but no 63 octaves cover both the gradients of a 300-million-node graph and those of a regression with unnormalized targets. The header is computed when the frame is assembled, so it needs no state, and a section whose scales span more falls back to two bytes. Scales have so few bits that code times scale is exact. Reconstruction then has no rounding that a fused multiply-add could change.

Measured at the sockets with 4 workers and 1 million nodes: 2,277,096 bytes per stale step against 102,857,328, or 45.2 times fewer.

An evaluation cost 50 bytes per halo row with 8-bit rows, as much as six stale steps. Sending the first point as 4-bit differences from the stale caches made it 34. The second point's cache holds dropout noise and is twice as wide, so it gains nothing from that.

## Time

`training_accuracy` on 5 million nodes with 16 partitions, hidden 32, dropout 0.1, on a machine with a load average above 150. Shares are of all `perf` samples, which is steadier there than wall time.

| Version | Adding remote gradients | Encoding | Index and prefetch |
|---|---|---|---|
| First | 5.5% | 4.8% | 1.9% |
| Prefetch loop kept | 1.1% | 1.9% | 2.0% |

Both ends store slots in wire order, which makes frames, checksums and restores contiguous, but scatters the slots of an owner's tile. The first version prefetched them, or so it seemed: GCC 12 deletes a loop whose only effect is `__builtin_prefetch`, and the object file had no such instruction. An empty `asm volatile` keeps it.

The median CPU time of a stale step, against the kernels alone (`--ignore-cut-edges`), was 1.14 in one pair of runs before that fix, and 1.10, 1.32 and 1.28 in three alternating pairs after it. The stale step took 60 to 76 ms per partition and includes the all-reduce and the optimizer. The load varied more than the effect, so the target of 1.2 is neither shown nor refuted; the profile puts the exchange near a tenth of the kernels.

The regression costs one Gram inverse per point and step, and one small product per age. Its first version allocated a sample per step; it now rotates S + 1 of them. The evaluation's exchange stays allocated, because touching new pages took longer than the evaluation on virtual machines.

## Snapshots

With a lag of one step, a frame in flight is applied before any row of its channel is read again. A snapshot can therefore apply it instead of storing it. That removes queued frames from the format, makes references and caches equal at the cut, and lets one checksum per neighbor compare them.

## The resource estimate

Peak memory of the largest of 4 workers on 1 million nodes, in MiB. The formula was adjusted once to these same runs, so they are a fit and no test.

| Job | Estimate | Measured |
|---|---|---|
| hidden 32 | 318 | 304 |
| hidden 32, synchronous | 406 | 366 |
| hidden 256 | 1,330 | 1,249 |
| GAT, hidden 64 | 703 | 670 |
| GCN, hidden 64, 4 layers | 643 | 575 |

Boundary bytes were within 0.02% in all five.
