# Jobs on 300 machines

## Question

Two of three jobs of release 0.2.0 stalled on 997 machines, whose network opens idle links on demand. The leader has since
[waited for slow links](exclusion.md#broken-and-slow-links), and it now replaces silent workers earlier, which could bring the
stall back. Do jobs finish on that network, also through a lost machine?

One host cannot answer this: `test_wide_failover.py` passes there with 1,000 workers, but every link opens at once. The
network delays links only above 256 machines, so 300 workers and two spares are the smallest cluster that can.

## Answer

Three of three jobs finished. They are the main job on generator seed 4483 with `--workers 300`, at commit bcd035c0 with
[the reduced defaults](reduced-defaults.md). 64 of the one-core machines were capped at 400 Mbit/s. All three have the same
`weights_digest` and report 94.64%; no independent pass checked that.

| Job | `job_seconds` | Median step | p99 step | Recoveries |
|---|---|---|---|---|
| With cold dataset caches | 108.1 | 139 ms | 819 ms | 0 |
| With warm caches | 95.6 | 135 ms | 807 ms | 0 |
| One machine destroyed at step 149 | 109.2 | 128 ms | 827 ms | 1 |

The loss was detected after about 3 s. A spare trained 1.2 s later, and the job repeated 49 steps.

**300 machines are hardly faster than 64.** A fresh step takes about 620 ms instead of 370, although it computes a fifth as
much. Its rounds are relayed, which doubles the boundary bytes, and each hop waits for the slowest of 300 machines. That
was not profiled. Partitions of 67,000 nodes are far smaller than those for which hundreds of machines are needed.
