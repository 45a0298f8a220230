# How long a job waits for a worker

**Problem.** With 0.3.0, one silent machine per 30 s left a 32-worker job 1 to 22% of its speed with spares, and under 2% without. A rolling restart without a spare left 1%. A restore took about 1 s, but the leader waited 10 s before it called the worker lost, and 30 s more before it shrank the job.

**Decision.** This is the ski-rental problem: wait until the wait has cost as much as the alternative. Generations fence a replaced worker, so a wrong verdict costs time, and after a shrink the comparable digest, but breaks no promise. [scheduling.md](../docs/design/scheduling.md#how-long-a-job-waits) has the rule. Large jobs, whose restore exceeds the old timeouts, keep those.

An early verdict marks the worker as lost, as the timeout does. A separate suspected state would have had to reach the replica index, the replica targets and the metadata's holders too.

## Options

| Option | Outcome |
|---|---|
| A shorter failure timeout | Not built. The same timeout judges disks, links and elections, and 1,000 workers on a few cores already reach it. |
| An early verdict only if the host's kernel stops acknowledging | Not built. It spares busy hosts, but also a stopped process. Peers' reports, the measured restore and recent heartbeat gaps protect busy hosts instead. |
| Count the repeated steps in full before a spare takes over | Built first: 62% goodput, with 5.9 s of detection and 4.8 s of repeated steps per fault. A dead machine paid for those steps twice. |
| Ignore the repeated steps | Not built. A pause of 4 s would discard minutes of a job with a long `--checkpoint-interval`. |
| Count a tenth of them | Chosen. The tenth is a guess, not a measured probability. |
| Judge each outage by itself | Not built. A rolling restart whose outages are each just below the limit would stop the job throughout, so the previous wait carries over. |
| Shrink every job early | Not built. A job that the guard keeps synchronous is one whose result may depend on rounding, and so on the partition map. |

## Results

One run each, on three cores of a host with other load, with the guard off. The goodput rows have 32 workers and six faults in 180 s. They include the survivors' save and the adaptive checkpoint period; the other two rows do not.

| Case | 0.3.0 | Now | Wait per fault |
|---|---|---|---|
| Silent machine, three spares | 1 to 22% | 66% | 3.4 s |
| Silent machine, no spare | under 2% | 70% | 3.8 s |
| Rolling restart of 16 machines, no spare | 1% | 94% | |
| Power cut after which a rack with both holders of a cache stays off | | Training after 46 and 48 s | 3 s for the cache, instead of 30 |

The first row misses its target of 75%: each fault also cost 4.0 s of repeated steps and 2.3 s of slower ones. Another run missed it too; its figure was not kept. In the last row, the leader is ready only 42 s after the restart. Without spares, a returned worker often served as the next spare before the job had grown back.

The wait did not carry over at first, although a test said so: that test's worker only reconnected, whereas a restarted one reset the wait. The 94% came from outages that exceeded the limit by themselves. With 12 machines that were each down for 2 s, the goodput was 0%, and is now 54% (one run each, on a loaded host).

## Short cuts and silent spares

TCP doubles its retransmission timeout, so a cut of 1.5 s can keep a worker silent for the 3 s after which a spare takes over. Twelve real cuts of 1 to 2 s evicted nobody.
But with a minimum timeout of 200 ms, as before Linux 6.15, the steps resumed 3.6 s after the start of a cut of 1.6 s, which leaves no margin.

| Option | Outcome |
|---|---|
| A minimum wait above 4 s | Not built. It adds a second to every dead machine |
| The worker reconnects after 1 s | Not built. Overloaded hosts would repeat handshakes and inventories |
| **The leader opens a probe connection after 2.5 s, if the host stopped acknowledging** | An answer shows that the link has healed. A dead machine gives none, and a paused process gets no probe, so both are replaced as early as before |

The choice of a spare ignored its heartbeats, so one that had failed together with the member could replace it. Such a spare now ranks last. It is not excluded, because an overloaded host would then shrink jobs.

## The detailed rules of 0.4.0

Each cost counts as at least 3 s, or 0.3 timeouts if that is longer, so a pause of 2 s replaces no worker. A timeout below 3 s is that minimum itself.

The wait starts with the worker's last report. It starts again when a worker joins or returns, once per worker. The previous outage's wait counts too, less the time since then. So a rolling restart without a spare soon shrinks the job by one worker, and each returning worker is then the spare for the next.

A silent worker is lost before the timeout only if all of these hold:

- A member of its job has received nothing from it for 2 s, despite a probe.
- At least half of the members report to the leader.
- Its silence is twice the longest recent gap in any worker's heartbeats, which protects overloaded hosts.
- After a failover, no worker has joined the new leader for half a timeout.
- If its host stopped acknowledging, it accepts no new connection after a quarter of a timeout. Otherwise the cut has healed, and TCP gets half a timeout more to retransmit.

A spare that has itself been silent for a quarter of a timeout is chosen last.
