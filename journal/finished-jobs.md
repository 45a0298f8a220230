# Finished jobs cost a running one nothing

## The problem

With 1,500 finished jobs, a job with frequent checkpoints took 9 times as long. With 4,000, a failover took 28 s.

## Work that grew with the number of jobs

| Work | When | Now |
|---|---|---|
| The whole inventory was sent, indexed and compared with the store | Each new file; every 20 ms without a leader | Once per connection, on request, and then the jobs that changed |
| A directive examined every stored job for obsolete files | Each directive | The jobs that changed, until they have none |
| The worker flushed every job's metadata | Each directive | The jobs that changed |
| The worker checked every file's size, and scrubbed every file | Every second; continuously | The 4 latest jobs and 16 others per pass |
| The scheduler and the expiry of uploads visited every job | Every 100 ms | A table of users; once a minute |
| A lost worker put all its jobs under repair at once | Every 100 ms until done | 2,000 pieces are examined per pass, and 32 finished jobs are copied at a time |

These were changed together, and not timed one by one. A leader whose store was emptied also asks for 8 manifests at a time, since
all of them can exceed the 16 MiB of a message.

The request for the inventory carries no term. With one, the worker would adopt it before the leader has seen the term that the
worker knew, which is evidence of a rollback.

## Failover

10,000 one-step jobs are 60,000 keys and 77 MB. On a host with a load of 70 to 100 on 32 cores:

| How the new leader reads the store | Time |
|---|---|
| Pages of 64 keys. etcd 3.4 visits the whole remaining range for each page | Failovers of 28, 37 and 38 s |
| One request, as a bound on any page size | 4.5 s for the transfer alone, of 115 MB of JSON |
| Only the keys, to find deletions | 1.5 s |
| Only the keys written since a revision | 0.5 s |
| **That, applied to a copy, with deletions found by bisecting counts** | Failovers of 2.4 and 2.4 s |
| Loading finished jobs on demand | Not built. The rollback guard, idempotency keys and repairs all need every job |

Every coordinator updates its copy twice a minute. A store that is rolled back uses its revisions again, so the copy is kept only if
the leader's key, which holds a lease and a count of commits, is unchanged at the copy's revision. A compaction fails that test too.
The first version noticed that only at the next update, and a failover in between read everything; the test now runs each second.

Of the coordinator's remaining processor time, 44% parses the records, 17% indexes the inventories, and no other part exceeds 8%.

## Measurements

`bench/finished_jobs.py` alternates between a new cluster and one with 10,000 finished jobs. The job has 4,000 steps and 200 checkpoints.

| On the loaded host | New cluster (s) | 10,000 finished jobs (s) |
|---|---|---|
| The job | 16.35, 17.33, 16.52; later 13.86, 12.66 | 15.47, 16.20, 17.67; later 10.27, 16.47 |
| Failover | 0.26, 0.66, 0.25; later 0.82, 0.25 | 2.38, 2.36 |

The finished jobs have one worker each. Larger ones have larger manifests, and were not measured.
