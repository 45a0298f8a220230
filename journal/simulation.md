# Simulating the whole cluster

## Problem

Tests on real processes wait out every timeout and cannot repeat a failure. The bugs that matter need three or four faults in the right order.

## Decisions

- **Fibers, and one operating system process per seed.** Threads that pass a baton would pay for the kernel's scheduler at every switch. With a process per seed, a killed node is simply never scheduled again, so no destructor runs that SIGKILL would not run, and a crash fails only its seed.
- **Preemption at mutexes**, through the linker's `--wrap`. Switching only at blocking calls would make most critical sections atomic with their neighbors. The same hook reports a thread that blocks with a mutex held.
- **The reference run follows the surviving history.** Comparing only with the undisturbed run would leave unchecked every seed with a move or a cache rebuild, about one in eleven. The checker retrains with the same partition maps and rebuilds, and compares every step.
- **Each seed enables a random subset of the faults** (15%, 40% or all), and 60% of the faults wait for an event such as a sync or an election.
- **The checkers read the disks**, not the leader's view of them.

## What it found

| Seeds | Bug |
|---|---|
| 4 of 300 | The leader crashed on a progress request after it had adopted the manifest of a finished job. |
| 7 of 300 | A leader on an emptied store was ready at once and denied saved jobs. It now answers 503 for one failure timeout. |
| Replay test | A job record's maps were serialized in random order, which changed a manifest's file name. |
| 1 of 5,000 | A job that a rollback had returned to the queue never continued on fewer workers. |
| 12 of 1,000 | A file whose directory sync had failed was never listed, so never deleted. |
| 1 of 1,000 | A worker whose sync failed at its start listed unsynced files as durable. |
| 1 of 1,000 | The saved step fell from 46 to 15: after a rollback, the first term ended on an ambiguous commit, and the second trusted the old copy's mark that it was verified. |
| 2 of 10,000 | The saved step fell to none: the leader that adopted a manifest withheld the step correctly, but its successor did not know why. |

After these fixes, seeds 1 to 10,000 passed: 233 simulated hours with 72,720 faults. No seed has given wrong weights or a row beyond the bound.

Two expectations were wrong, and the checkers changed instead. A leader whose store is empty may deny a job while another fault hides the workers that hold it, since it cannot tell that store from a new cluster's. And a resumption waits for the workers that it asked for, like a submission, so the simulated user now asks for fewer. An independent review found that neither change hides a violation of the five promises, but that both are limits, now in [guarantees.md](../docs/reference/guarantees.md#what-is-outside-them), and that the first exemption is wider than its reason: any second fault after any rollback excuses a 404, although the job must still return with no lower saved step. That exemption is gone since workers store the [list of machines](leader.md#an-emptied-store), and the simulated user now also repeats its submission after every rollback.

The simulation had one bug of its own: a checker was preempted at a mutex of the simulated disk and read two different instants.

The first model of a firewall dropped a request to connect for good, although TCP repeats it. In 1 of 3,000 seeds a block of 5.1 s then swallowed both of a worker's attempts within the failure timeout, and evicted it. A blocked request is now retransmitted like a segment on a cut link.

## Whether it can fail

Besides the defects that `SimulationCheckerTest` plants, these were made in the product's code, one at a time:

| Change | Seeds that failed |
|---|---|
| Commit after one replica | 85 of 100 |
| Report a step as saved before its manifest is stored | 49 of 100 |
| No sync of the directory after a rename | 100 of 100 |
| Mesh connections accepted from any generation | 10 of 100 |
| A new leader does not wait for the workers' manifests | 3 of 300, none in the first 100 |

The last row is the weak spot: the default 300 seeds barely cover the rollback guard, so run 10,000 after changing it.
