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

## Survivors keep their trainers

On 64 machines, replacing one worker took 5 to 8 s, because every worker read its shards and set up again, and the slowest decided.

| Option | Outcome |
|---|---|
| Survivors answer the replacement from their trainers | Not built. Every exchange of the set-up (node lists, features, degrees, class counts) would need a second implementation, and a trainer has converted its features |
| **Each worker logs the messages that it sent, and resends them** | No knowledge of the set-up, relays and sums included. The messages travel while the replacement reads its shards. It costs the memory of the halo's features once more |
| The same log on disk | Not built. It would cover partitions of any size, but adds disk space and a blocking write to each start |

Logs above 128 MiB are dropped, and all then set up again. A real-size partition sends 1.1 to 1.7 GB, and its replacement loads for
one to two minutes whatever the survivors do.

The leader also remembers the last four partitions that each worker loaded, and gives a partition to such a worker. A member that is
silent for 0.45 s gets a directive every 0.1 s instead of every 0.83 s, so that a rebooted machine resets the connection sooner. Neither
was timed by itself.

`python -m bench.recovery` on an idle 32-core host: 5 million nodes in the page cache, 16 workers, 400 Mbit/s links, three
alternating runs of three recoveries. The newer build also has faster kernels, smaller caches and a faster set-up.

| From SIGKILL to the next step | Seconds | Median |
|---|---|---|
| Release 0.1.0 | 2.46, 2.42, 2.44, 2.58, 2.47, 2.34, 2.36, 2.23, 2.23 | 2.42 |
| With the log | 1.77, 1.59, 1.67, 1.60, 1.56, 1.54, 1.73, 1.73, 1.58 | 1.60 |

The replacement's link is now the limit. It receives about 19 MB of set-up messages, 16 MB of caches and 12 MB of reference rows, which is
0.94 s at 400 Mbit/s. A spare without cached shards adds 66 MB.

## Cold spares

`python -m bench.recovery --workers 4`, with `--cold` and `--silent`: 1.25 million nodes, which gives the main job's 67 MB of shards per
partition, and 400 Mbit/s links. All processes shared two cores of an overloaded host, so only differences between rows are meaningful. The
two cold rows of a silent worker alternated.

| Lost worker | Spare | Load (s) | Set-up | Restore | From the detection to the next step |
|---|---|---|---|---|---|
| Killed | Warm | 0.1 | 0.9 to 1.1 | 0.7 to 0.8 | 2.26, 2.43, 2.40 |
| Killed | Cold | 2.1 to 2.4 | 0.6 | 0.6 to 0.9 | 3.73, 3.88, 4.37 |
| Silent | Cold, no prefetch | 2.2 to 2.5 | 0.6 to 1.4 | 0.7 to 1.1 | 4.49, 5.46, 4.75, 5.00, 4.02, 4.83 |
| Silent | **Cold, with the prefetch** | 0 | 0.9 to 1.9 | 0.6 to 1.3 | 2.03, 2.36, 2.33, 2.32, 3.48, 1.97 |
| Silent | Warm | 0 | 0.7 to 1.2 | 0.6 to 0.7 | 1.96, 2.35, 1.89 |

Once a member has been silent for a quarter of the timeout, the spare that would replace it reads its shards. That makes a cold spare as fast
as a warm one. It gains nothing where the loss is detected at once, as after a crash or a quick reboot.

The guess was that the download wastes processor time, since real machines reached only 20 MB/s. Here it shares the link with the caches and
the set-up messages, and a profile of the spare shows no function of the download among the largest. Its 1.9 s of processor time, the first
step included, has 0.57 s of the kernel clearing new pages and 0.38 s in the network thread. On the real machines the tunnel runs on the same
core, which probably explains their rate. Their 113 MB take 2.3 s even at the link's 50 MB/s, so a cold spare cannot meet 2 s without notice.
Spares that download the whole dataset in advance were not built: that is 64 times the bytes, for a loss that may never come.
