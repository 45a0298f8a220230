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

## Scenarios, faults and checkers of 0.4.0

| Seeds from | In a default run | Scenario |
|---|---|---|
| 1 | 300 | Any faults |
| 1,000,000 | 40 | A slow worker is moved, and the first fault hits that move |
| 2,000,000 | 80 | Jobs have a stale schedule, and one worker is slow throughout |
| 3,000,000 | 10 | Links open slowly |
| 4,000,000 | 10 | One machine also lacks half its links |
| 26,000,000 | 100 | Several retained checkpoints, with read errors, delayed reports and drains of stopped machines |
| 27,000,000 | 100 | A sole coordinator's machine also returns with an old or empty disk, while another machine is down |
| 28,000,000 | 100 | Three coordinators' stores roll back and one machine is emptied, while another is down |
| 29,000,000 | 100 | The storage faults on 9 to 12 machines, which must need no `remove-machine` |

Most faults are injected right after an event such as a snapshot, a sync, a commit, an election or a restore. They overlap, and last from 10 ms to eight failure timeouts.

| Of | Faults |
|---|---|
| Processes | SIGKILL, SIGTERM and pauses; slow, hung and flapping workers; power loss of one or all machines; a machine that never returns |
| Network | Delays; reordering between connections; resets; an isolated machine; a minority with the leader; one-way and single-link cuts; a coordinator that accepts no connection |
| Disks | Unsynced writes dropped; an empty or old directory; flipped bits and truncation; full, slow and blocked disks; failed syncs; a damaged or blocked copy of the dataset |
| Store | Outages; commits with an unknown outcome; a rollback to an old or empty state; clock jumps |
| Users | Drains, checkpoint requests, cancellation, resumption with more steps or fewer workers |

The injector stays within the promises. It never destroys the last replica of saved weights, history, results or manifests, and it destroys no further file between a rollback of the store and the leader's recovery from it.

| Checker | Requires |
|---|---|
| `staleness` | Every row in use is within the bound, and its frame was really sent and received. |
| `durability` | Whenever a step is reported as saved, its manifest and each of its pieces would survive a power loss on two machines. A replica that a fault destroyed counts until the faults end, and must then be re-created. |
| `retention` | No worker deletes an intact piece of a retained checkpoint unless two other machines hold it, one of which may have lost it in the last 2 s, and no deleted piece is committed. Each retained piece of a drained machine is on two others, and once the faults stop, each returns to its number of machines. Every third seed has racks, and each piece must then be in two. |
| `updates` | Every step's weights and metrics, and the final state, equal those of a run without faults, bit for bit. That run follows the surviving history's partition maps and cache rebuilds. If there are any, `digest_comparable` must be false. |
| `progress` | The saved step never falls, on any coordinator, and no saved job is denied or submitted twice. The step falls only in a higher generation, saved steps are never computed again, and no job fails. |
| `completion` | Every job succeeds once the faults stop. Under one fault that never stops, it succeeds if it would with that machine dead, and is otherwise stalled with a reason, or refused if no two machines can store it. The operator removes a destroyed machine only if the leader names it and the injected faults justify that wait. |
| `scheduling` | In the scenarios with three priorities, a preemption costs no step while only coordinators fail, and without faults the urgent job starts within one checkpoint. |
| `availability` | A pause, cut or disk error shorter than the failure timeout causes no recovery; with a spare and a fast restore, that holds for a worker that pauses or is isolated for 2 s. A coordinator's fault does not stop the steps. Slow links and long steps exclude no worker. |
| `cleanup` | Only retained checkpoints stay on disk, and nothing of a deleted job. |
| `runtime` | No thread blocks while it holds a mutex, and no network handler blocks or throws. |
