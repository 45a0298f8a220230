# Striping large caches over several machines

## Problem

On 100 machines, a cache of 2.56 GB took 84 to 110 s to save and 89 s to recover, where the links allow 15 and 30 ([full-size-run.md](full-size-run.md)).
Each cache crossed one connection, so the slowest pair of machines set the time. Reading the code showed three more causes:

- Pacing at 4 MiB/s per thread allows 76 s for that cache on eight threads, if the period is long.
- The replica was sent only after the local file was synced.
- A spare read its cache from the one holder that repair was reading too.

## Options

| Option | Consequence |
|---|---|
| The leader replaces a slow target | Built [earlier](checkpoint-replication.md#slow-pairs-of-machines). It discards what was sent and does nothing for a restore. It stays for caches below 64 MiB, whose sender has no other rate to compare with |
| Byte ranges of one piece on several machines | Not built. Inventories, scrubs, repair and exports would all need partial files |
| A fixed share of the segments per target | Not built. A pair at a seventh of the link's rate would still take 1.75 times as long as the link, and four times as many pairs are used |
| **Segments that are ordinary pieces, taken by whichever of four targets is idle** | The commit rule, repair and exports are unchanged. An idle target duplicates a slow last transfer |

Segments are views of the snapshot, and a restore decodes each chunk into one buffer, so a worker holds one copy. A segment's name has the segment count, because an archive must
recognize a complete checkpoint without a leader. Pacing now adds at most 10 s, and the local write overlaps the transfer.

**The price:** up to four times as many pairs of disks hold both copies of some segment, so losing two disks at once forces a cache rebuild more often. Fast targets also store more than slow ones.

## Measurements

`python -m bench.checkpoint_transfers`: six workers and a spare on three cores of a loaded host, caches of 138 MB, links of 400 Mbit/s. Each time is one run's, in seconds.
The save includes the steps between the request and the snapshot, the recovery one step, and the job's end the exact pass. The changes were not measured apart.

| Links | Build | Save | Recovery | Job's end |
|---|---|---|---|---|
| Equal | The link's time, calculated | 2.8 | 5.5 | Above 2.8 |
| Equal | Before | 7.8 | 14.9 | 5.4 |
| Equal | Striped | 10.5 and 7.3 | 10.2 and 10.1 | 7.1 and 6.4 |
| `--pair-mbit 60` | Before | 17.5 | 45.4 | 5.8 |
| `--pair-mbit 60` | Striped | 10.7 | 11.1 | 6.0 |

**With equal links, the save and the job's end gained nothing,** and the first striped run was slower. Its transfer and commit took 6.7 s, over twice the link's time; shared cores and a shared disk are the
likely cause, but were not profiled. The job's end is that of a second job, whose replica target probably avoided the slow pair, so that case is unmeasured. All striped runs but the first also omit
masked rows from the restore's exchange.

## Not done

- At the lab's size every survivor repeats its set-up, because its log of set-up messages exceeds the limit.
- A restore still depends on the slowest holder, for that holder's share.

## Question for separate machines

How long do a save and a recovery of the lab's model take when caches of hundreds of megabytes cross real links, and
does a default job of that model finish through a lost machine? One host has neither the memory for sixteen such
partitions nor links of unequal speed. Sixteen eight-core machines are the fewest that give each stripe its own target.

### Answer

Commit fce8abc1, 15 workers and a spare on eight-core Zen 5 machines with 32 GiB, 44.8 million nodes from `bench/lab_job`, 256 features and
hidden 256. Each job ran once, and lost one machine for good. The machines had no NumPy, so no independent pass checked the weights.

| | Defaults, 300 steps, cancelled at step 147 | `--synchronous-steps 8`, 90 steps |
|---|---|---|
| Step | About 5 s, all fresh | 3.6 s, stale; `plan` had predicted about 2 |
| Caches of a worker | None | 614 MB |
| Snapshot to saved step | Under 1 s | 6.0 to 11.7 s in 12 saves of one worker; 5.5 s for `halograph checkpoint` |
| First load and set-up | 5 + 22 s | 1 + 17 s, with warm dataset caches |
| Detection to the next step | 17 s and a step, with no step repeated | 30 s and a step, from the last checkpoint |
| Peak memory of a worker | | 20.5 GiB, of 28.0 reserved |

A **wrong guess** was that the default job would have caches from step 128. At this width the default learning rate is 0.003, so the
synchronous start lasts up to 432 steps. The second job forced stale rows for that reason.

**Set-up is now the recovery.** It sends 2.2 GB per worker, 13 s at the links' 170 MB/s, and every survivor repeats it. Reading the caches
overlaps it, and restoring them took 3.7 s.
