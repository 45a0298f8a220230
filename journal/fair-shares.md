# Priorities, preemption and fair shares

**Problem.** In a trial of release 0.3.0 by a model acting as a researcher, one job held every worker and nothing could pass it. Cancelled and resumed, it restarted ahead of the urgent job. The `export` of a running job waited for that job's end.

**Method.** `tests/coordinator/fair_share_simulation_test.cc` runs the policy function, and a reimplementation of the old one, on six synthetic workloads. [docs/operations/sharing.md](../docs/operations/sharing.md#simulated-results) has the comparison. The variants below were edits of one line each, run on the same six.

| Variant | Utilization | Wait p50 | Longest wait of a user | Time beyond fair shares | Switching |
|---|---|---|---|---|---|
| Release 0.3.0 | 44.1 to 74.5% | 37 to 265 h | 160 to 240 h | 37.5 to 56.7% | 0 |
| **Chosen** | 88.7 to 90.2% | 0.02 to 0.34 h | 10 to 18 h | 3.8 to 7.1% | 0.8 to 1.4% |
| Half-life of 2 h, not 12 h | 88.4 to 90.6% | 0.04 to 0.65 h | 8 to 13 h | 2.0 to 5.6% | 1.0 to 1.5% |
| Half-life of 7 days | 87.8 to 90.0% | 0.02 to 0.28 h | 30 to 237 h | 7.8 to 21.6% | 0.7 to 1.1% |
| Every victim must have a higher usage, not only their mean | 86.8 to 89.5% | 0.02 to 0.37 h | 17 to 29 h | 4.5 to 9.8% | 0.7 to 1.2% |
| Idle workers are charged to nobody | 88.3 to 90.4% | 0.02 to 0.50 h | 9 to 18 h | 4.4 to 6.8% | 0.8 to 1.4% |

- A half-life of a week makes a user wait for days. Two hours tracks the instantaneous fair share better, which is what the fourth figure measures, but doubles the median wait.
- Charging idle workers was expected to raise the utilization, and did not: the flood fills most gaps. It stays for a case that these workloads lack. With only a one-worker job and a 64-worker job, equal worker time gives the large job 1/65 of the time, so by arithmetic 97% of the cluster is idle.
- The old policy's low utilization is probably that of reservations: idle workers accumulate for a large job until the longest running one ends. With preemption, that lasts one slice.
- The p99 wait stays at days when demand exceeds the cluster. A user's own jobs keep their order, so a backlog waits although its owner does not.

Percent of the cluster by user, computed/fair, for seed 1 at a demand of 120%. User 0 floods. A fair share is the max-min share of the jobs that are unfinished at each moment, so it depends on the policy.

| Users | Chosen | Release 0.3.0 |
|---|---|---|
| 0 to 9 | 17.7/21.8 5.7/6.1 7.9/8.7 2.1/2.2 4.0/4.4 5.3/5.7 0.1/0.1 4.9/5.6 6.7/7.6 0.7/0.5 | 7.1/10.8 3.2/5.9 2.3/4.6 2.1/2.6 0.0/3.8 0.0/4.7 0.0/4.0 4.6/3.7 0.0/4.0 0.7/1.0 |
| 10 to 19 | 1.1/0.6 0.9/0.8 0.2/0.3 0.6/0.6 0.0/0.1 0.2/0.2 0.1/0.2 10.0/11.8 0.0/0.0 0.0/0.0 | 0.0/4.5 0.9/2.4 0.0/1.5 0.0/2.7 0.0/0.6 0.2/3.3 0.1/2.8 10.1/4.1 0.0/3.3 0.0/0.4 |
| 20 to 29 | 1.0/1.1 3.6/3.7 0.1/0.2 2.8/2.5 0.2/0.2 0.2/0.3 0.7/0.4 2.5/2.6 0.0/0.0 0.5/0.6 | 0.0/2.9 7.5/0.7 0.1/0.5 0.8/3.3 0.2/0.5 0.0/1.2 0.4/0.9 0.0/2.3 0.0/0.2 0.0/0.4 |
| 30 to 39 | 0.1/0.1 0.1/0.0 0.0/0.0 2.2/2.3 0.4/0.1 0.0/0.1 0.2/0.3 0.0/0.0 0.1/0.1 7.6/8.4 | 0.1/0.9 0.1/1.1 0.0/0.6 2.2/1.4 0.4/1.1 0.0/4.1 0.2/0.6 0.0/0.4 0.1/2.0 7.6/3.8 |

## Decisions without a measurement

- **One order for queued and running jobs.** A job's key counts its owner's earlier jobs whether they run or not, so a preemption cannot reverse the order that caused it.
- **A preemption is a stored cancellation with another cause.** That reuses the pause, its repetition for steps that ran without a leader, and its survival of a failover. It has no deadline, and is withdrawn if the job cannot save: no user agreed to lose steps.
- **The priority and the time limit are not in `JobConfig`.** A checkpoint would carry them, and `--resume-from` would inherit `high` or be refused for it.
- **Usage is in the cluster's record,** since a job's record can be deleted by its owner.
- **Only `low` ages, and only each user's earliest job.** With strict priorities, a `low` job never ran on a full cluster. Aging into `high` would bypass the administrators' permission, and aging every job would turn a whole `low` sweep into a `normal` one.
- **A short job's allowance pays for its victims' switching.** At first only its own run time counted, so in a leader test 100 brief jobs in a row kept another job from finishing its loading.
- **`update --workers` stores its layout and begins an ordinary move.** Stopping and requeueing would make a growing job give up the workers that it has.

## Time to an urgent job's first step

From the start of `submit`, on the tests' small graph with three workers and three coordinators on two cores of a loaded host: 0.12 to 0.22 s in five runs, and 0.47 to 1.21 s in three with the leader killed right after the submission.

The first version took 30 s when a worker of the preempted job was killed and stayed down. Like a cancellation, it waited the grace period for that worker. The tests had missed it, because they restarted the worker. A preemption now ends at an outage, as a recovery with a spare does: 0.16 and 0.23 s in two runs.

Storing the usage once a minute also failed an existing test, that a lasting fault writes nothing to the store. It is now stored periodically only while a job trains.
