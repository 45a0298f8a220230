# Removing the quorum

**Decision:** every update waits for every partition. Commit 0de9be4 (release 0.3.0) is the last that was measured and released with the quorum; [quorum.md](quorum.md) describes its design.

## Problem

The quorum let an update close without its slowest partitions, and predicted their gradients. Without the guard it [cost up to two points](bugs/quorum-and-int8.md#a-quorum-without-the-guard-can-end-over-a-point-behind). With the guard it admitted almost no late pass on jobs with dropout.

| Option | Measured | Cost |
|---|---|---|
| Keep it guarded | 77.6 s against 82.0 s in lockstep, or 1.06x, in one pair of 240-step jobs on 64 machines with release 0.3.0. That pair was not repeated for this decision | A second receiving thread and lane, deferred frames and evaluations, a third guard level, and results that depend on timing |
| Keep it, and refuse `--guard off` | The same | The same |
| **Remove it** | Gives up that 1.06x | A worker that is slow for seconds delays every step until its work moves |

## What stays

- `--replay`, for moves and cache rebuilds. It refuses a history with late passes, which needs the job's own build anyway.
- Stored records keep `participation`, and exports still show it.
- A stored job with late passes has cached rows outside the fixed schedule, which could expire before their phase's turn. It rebuilds its caches once.
