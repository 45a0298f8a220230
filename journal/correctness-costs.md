# What the fixes of 0.4.1 cost in time

The fixes against lost steps add checks before a commit, and keep the previous weights until the new ones have five replicas. The stricter guard doubles the synchronous start. This entry compares their sum with release 0.4.0.

**Method.** Commits 11fad055 (0.4.0) and b7af4c5a alternated three times on an idle host with 32 EPYC cores. Every worker had one thread and a link of 400 Mbit/s.

- The main job: `bench/main_job.sh --nodes 2000000 --seed 61307 --variants main synchronous --repeats 1`, on 16 workers.
- Its saves: the same job without periodic checkpoints. Each run gave five consecutive `halograph checkpoint` commands from step 10, and five from step 150. The time runs from the command's start until `status`, polled every 30 ms, shows a saved step at or above the step before the command.
- Large caches: `python -m bench.checkpoint_transfers`, with 138 MB of cache per worker.

| Seconds | 0.4.0 | 0.4.1 |
|---|---|---|
| Main job | 48.9, 51.7, 49.9 | 50.7, 51.8, 51.2 |
| The same with `--staleness 0` | 53.8, 51.9, 53.4 | 54.1, 49.2, 52.7 |
| Time to a saved step with fresh rows: median (range) | 0.55 (0.48 to 0.65)\* | 0.56 (0.51 to 0.66) |
| The same with stale rows | 0.63 (0.55 to 0.76) | 0.63 (0.58 to 0.89) |
| Save with large caches | 7.8, 6.9, 6.9 | 7.0, 6.9, 7.1 |
| Recovery with large caches | 11.0, 9.6, 9.3 | 9.9, 9.5, 9.4 |
| From the last step to success, with large caches | 5.6, 5.4, 5.5 | 5.6, 5.6, 5.7 |

\* Without three samples of 0.05 s or less, whose step was already saved before the command.

The main job's median is 2.7% longer, which is within the range of 0.4.0. It sends 21% more bytes, 4.65 GB against 3.85. Its validation accuracy is 95.32%, against 95.37% with 0.4.0 and 95.39% with `--staleness 0`. At this size, stale rows save almost no time: the steps gain about 4 s, and the caches' last checkpoint takes 2 of them.

No cost in the time to a saved step is measurable here. The model is small, and no machine was slow or down. With large weights on slow links, the wait for five replicas delays the *next* save; that was not timed.
