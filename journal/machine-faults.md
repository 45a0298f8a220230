# What machine faults cost a job

All figures are single runs with TLS and one network namespace per machine, on an 8-core host whose other load was 25 to 100 runnable threads.

## Which crashes are charged

Four crashes without a new highest step started a backoff that doubled up to 23 hours, even on four different machines. After eight, a job idled for 80 s beside ten healthy workers. The leader sees only that a process has ended, which is the same for an out-of-memory kill.

| Option | Outcome |
|---|---|
| Charge only the kills that the kernel's out-of-memory counter confirms | Not built. A worker that does not return reports nothing, and `systemd-oomd` and Slurm send a plain SIGKILL, so such a job would never back off. |
| Cap the backoff at 30 s | Not built. A job would kill a worker every 30 s for ever. |
| Charge a crash if its partition has crashed before | Not built. Random faults repeat early: 30 on 16 partitions would be charged about 16 times. |
| Charge consecutive crashes of one partition | Not built. A job whose victim is random would never back off. |
| **Charge the highest count of one partition or machine** | Chosen. Fatal data stays in its partition, and too little memory on its machine. The loss of all members is charged too. |

After the same eight crashes, the job now trains 4 s after the last one. A job that kills one partition's worker still gets 13 attempts in an hour. The price is paid by a job that kills a random one of eight members on separate machines: in three of four seeds of the leader's test, it killed 41 to 48 workers in 1,000 s, where the earlier rule allows 11. Conversely, faults that hit one partition four times without progress are still charged, as all are in a job of one worker. The leader cannot tell those two cases apart.

Fatal data does not stay in its partition when a job shrinks with the same blocks: the block goes to the least loaded survivor, so such a job is charged like one whose victim is random. Counts per block would follow it, but would also charge a series of machine faults earlier, because each loss spreads counted blocks over the survivors. Neither effect is measured.

## A warm start-up

The [wait for a silent worker](wait-limit.md) was the latest start-up. That includes the slowest worker's cold read of its shards, and every wait for a peer, although a spare reads its shards during the silence. It is now the shortest set-up and restore of any member.

We first left out the set-up too, because survivors keep their graphs. But a spare does not have its graph: in the simulation, jobs with a set-up of over 10 s then replaced workers that were back after 7 s. The minimum of 3 s, and twice the longest recent gap between heartbeats, still protect pauses and busy hosts.

## Saying until when

The reason of a waiting job ends with a time of day, and `max_wait_seconds` has the same as a duration. A countdown in the text would have made `wait` print a line per poll. The time comes from the same function as the decision, and the tests check that each wait ends in the announced second. For a silent worker, it is the time of its loss at the latest: a replacement usually comes earlier. A job that waits for its turn in the queue, or for machines that it cannot do without, has no such time.

## Forty sweeps at once

Forty users each submitted 490 jobs on a graph of 1 million nodes, with three coordinators and eight workers on one core.

| Build | Outcome |
|---|---|
| A thread per request, and the shard graph read for each job | No sweep was planned within 100 s. |
| The reads once per shape, and two planning tasks at a time | Three sweeps were accepted, and the leader then changed. Over half of its time went into counting the user's jobs once per added job. |
| That count once per request | 14,982 jobs were stored, but as one batch, so no sweep was answered. The leader lost its lease after 120 s. |
| Two sweeps at a time, each until it is confirmed | The leader kept its lease for 240 s, and answered sweeps one by one. Only three were accepted in that time, while other load left the cluster 40% of its core. |

We first took planning for the whole cause. It only hid the cost of the commits.

The layouts themselves are not shared. A list of the settings that no estimate depends on would silently become wrong, and an estimate without the reads is cheap. A planning task that blocks on its dataset loses its turn after 5 s, so that it delays no other dataset for long.
