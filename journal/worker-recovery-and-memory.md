# What a worker keeps in memory

All figures come from a shared, overloaded host.

## Keeping the graph across generations

Building a trainer is collective: a new member learns its halo from its neighbors' set-up messages. So the survivors
of a crash cannot keep their trainers while a spare builds one. A one-number all-reduce at the start of a generation
decides between "all keep" and "all rebuild". For a rebuild, with 250,000 nodes per partition:

| Source of the shards | Time | Extra memory |
|---|---|---|
| A retained copy | 0 | About 55 MB, a fifth of the worker; 5 GB at the lab's size (both by calculation) |
| **Read again**, usually from the page cache | 0.04 s | 0 |

The set-up that follows took 0.24 s either way, and the spare must read its own shards meanwhile, so the retained copy
would shorten no recovery. The pieces are fetched on another thread during both.

With a spare, 4 workers, 1 million nodes and 400 Mbit/s links, the first step of the new generation was reported
1.76, 1.56 and 1.84 s after SIGKILL.

Keeping the survivors' layouts was considered again for 1,000 machines, and dropped. A timeline of a recovery with
190 workers on 64 machines had 0.06 s of processor time per worker in the set-up, and 2.7 s in rounds of messages, which
the spare needs whether or not the survivors rebuild. So the rounds were made cheaper instead: they run on
[kept connections](peer-connections.md#connections-outlive-generations), and where they are relayed, the reference
copies travel in one round. Their four rounds had taken 1.1 s of that recovery.

## Footprint

With 256 workers on one host, an idle worker had 8 threads and 2.9 MB of private memory, and used 0.5 ms of processor
time a second. During a job on 1 million nodes it had 9 threads and 13 MB, and 6.5 MB afterwards.

## Growth over 100,000 steps

A 300-node job on 2 workers, with a checkpoint every 500 steps, grew from 21 to 611 MB per worker, and fell to 28 MB
when it ended.

The first guess was that each snapshot, being larger than the last by its history, could not reuse the freed ones.
`malloc_trim` after every checkpoint gave 250 MB, and a fixed `mmap` threshold changed nothing more. But the job grew
fastest with no checkpoints at all (6 KB a step), and not with `--staleness 0`.

The cause was the cache-line-aligned temporaries of a stale step. glibc 2.36 serves an aligned request only from a
chunk larger than the request, so it never reused the previous step's block once history records had pinned its
neighbors. `allocate_large_block` now aligns a plain allocation by hand.

| Change | Resident size at step 100,000 |
|---|---|
| None | 611 MB |
| `malloc_trim` after checkpoints | 250 MB |
| **Alignment by hand** | 62 MB |
| Both | 62 MB, so the trim was removed |

The remaining 0.4 KB a step is the history. The worker's directory stayed below 12 MB and its log below 4 KB.
