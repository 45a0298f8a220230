# Priorities, preemption and fair shares

**Problem.** In a trial of release 0.3.0 by a model acting as a researcher, one job held every worker and nothing could pass it. Cancelled and resumed, it restarted ahead of the urgent job. The `export` of a running job waited for that job's end.

**Method.** `tests/coordinator/fair_share_simulation_test.cc` runs the policy function, and a reimplementation of the old one, on six synthetic workloads. [A table below](#results-of-040-beside-030) has the comparison. The variants below were edits of one line each, run on the same six.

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

A worker that fell silent (SIGSTOP) instead still cost the failure timeout: 10.3 and 10.4 s. A preempted job now has the [wait limit](wait-limit.md) of a job with a spare: 3.2 and 3.5 s. With a silent leader, `submit` itself took 4.7 to 4.9 s in two runs and 13.7 s in two others, which misses the 5 s.

Storing the usage once a minute also failed an existing test, that a lasting fault writes nothing to the store. It is now stored periodically only while a job trains.

## Results of 0.4.0 beside 0.3.0

| The others' demand | 70% of the cluster | | 120% | |
|---|---|---|---|---|
| Policy | This one | Release 0.3.0 | This one | Release 0.3.0 |
| Utilization | 89 to 90% | 44 to 75% | 89 to 90% | 51 to 60% |
| Their wait for a first start, p50 | 1 to 8 min | 37 to 93 h | 8 to 20 min | 205 to 265 h |
| p99 | 1.6 to 9.6 h | 270 to 333 h | 86 to 172 h | 641 to 665 h |
| Longest time in which a user had jobs and none ran | 10 to 16 h | 195 to 210 h | 15 to 18 h | 160 to 240 h |
| Wait of an export, p99 | 1 min | 247 to 356 h | 1 min | 645 to 667 h |
| Worker time that went to users beyond their fair share | 4 to 6% | 38 to 49% | 4 to 7% | 54 to 57% |
| Switching between slices | 0.8 to 1.0% | 0 | 1.2 to 1.4% | 0 |

## The detailed rules of 0.4.0

| During a preemption | Outcome |
|---|---|
| The leader fails | The next one completes it. If the checkpoint was saved already, steps that the workers ran without a leader are repeated. |
| One of the job's workers is lost or excluded | The job returns to the queue without that checkpoint. Its next start is a recovery from its saved step, with the same digest. |
| The job is stalled and cannot save | It keeps its workers until it can, or until the faulty worker is excluded. |
| The job is still loading or recovering | It stops at once. |
| The preempting job is cancelled | The job continues, with the rest of its time slice. |

A user's *usage* is the worker time of that user's jobs, which halves every 24 minimum time slices (12 hours). Each priority has its own, so `low` jobs cost nothing in `normal`. While a job is queued, the running jobs of its priority are also charged for the workers that they leave idle or to lower priorities.

1. **Short jobs**, which have no steps, as those of `export` and `predict`. They preempt without waiting for a slice, and the preempted job continues right after them. Once a user's short jobs have a usage of one minimum slice of all workers, including the switching time of the jobs that they preempt, they are ordered like other jobs. The two commands use the highest priority that their user may use.
2. **Jobs with a reservation.** A job gets one when four later jobs have started while it was first in the queue, when it preempts, or when a fault returns it to the queue. Idle workers then accumulate for it, and it may preempt any job whose slice has ended.
3. **By their owner's usage**, plus one minimum slice for each of that owner's earlier unfinished jobs. So one user's jobs keep their order, and a flood of them alternates with other users' jobs.

A job runs for one **time slice**, and after that until a queued job with a lower usage needs its workers. If that job needs several jobs' workers, their usage is averaged by worker count.

A slice is 50 times the job's switching time, so switching costs under 2%. That time is estimated as twice its loading and set-up, plus its snapshot. The slice is at least the cluster's `time_slice_seconds`, 30 minutes by default, and otherwise at most 12 hours.

A higher priority or worker count ends a job's reservation, and a higher priority also its time slice. The 2% does not cover preemptions by higher priorities and short jobs, or a set-up of over 7 minutes. A failover loses up to a minute of usage and run time, and the time without a leader is not counted.

Workers are chosen evenly across machines, from one instruction set where possible, and those with recent faults last. A partition goes to a worker that probably has its shards cached. `--threads` defaults to the worker's cores divided by the workers that share them. The thread count is frozen at the first start.
