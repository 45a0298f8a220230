# Journal

Each entry records a design decision: the problem, every option with its numbers, the failures and the wrong guesses. It describes the code at the time of writing, and the [documentation](../README.md#documentation) describes it today. In particular, 0.4.0 has no gradient quorum, no bf16 or int8 kernels and no witnesses.

A new entry needs a row below, which `tests/docs` checks. An entry that is superseded, wholly or in part, also says so under its title.

The entries, and the independent tests, reviews and outside checks that they cite, are the work of language models. A *lead* is a suspected bug that its finder had not reproduced. The *main job* is [the benchmark's](../docs/benchmarks.md#the-main-job).

## The exchange

| Entry | Decision | Status |
|---|---|---|
| [staleness-schedule](staleness-schedule.md) | Rows are refreshed in S staggered phases, and a ridge regression corrects their drift. | Current |
| [weight-delay](weight-delay.md) | Weights are never stale: an update that is one step late lost 12 points. | Current |
| [modes-on-machines](modes-on-machines.md) | Stale 8-bit rows stay the normal mode, because they remove waits as well as bytes. | Current |
| [exact-savings](exact-savings.md) | A fresh pass sends only the rows that the loss needs, or their partial sums. | Current |
| [exchange-speed](exchange-speed.md) | Stale rows travel as coded differences with a one-byte scale. | Current, except for the default of 4 bits, which is now 8; see [reduced-defaults](reduced-defaults.md) |
| [denoised-rows](denoised-rows.md) | With much dropout, owners send rows that they compute without it. | Current |
| [hubs](hubs.md) | Each partition sends a hub one partial mean instead of its in-neighbors' rows. | Current |
| [first-layer-halo](first-layer-halo.md) | Only int8 jobs computed the first layer's halo rows locally. | **Superseded** by [exact-savings](exact-savings.md), which does so in every precision |
| [quorum](quorum.md) | An update closed without its slowest partitions, whose gradients were predicted. | **Superseded** by [quorum-removal](quorum-removal.md) |
| [deferred-evaluation](deferred-evaluation.md) | Under the quorum, an evaluation ran in stages between updates. | **Superseded** by [quorum-removal](quorum-removal.md) |
| [training-lag](training-lag.md) | Late gradients were settled in parts, and short jobs got no quorum. | **Superseded** by [quorum-removal](quorum-removal.md) and [synchronous-start](synchronous-start.md) |
| [quorum-removal](quorum-removal.md) | Every update waits for every partition; the guarded quorum gained only 1.06x. | Current |

## Accuracy

| Entry | Decision | Status |
|---|---|---|
| [guard](guard.md) | Alarms on curvature and loss switched to fresh rows, and trials switched back. | **Superseded** by [accuracy-policy](accuracy-policy.md) |
| [accuracy-policy](accuracy-policy.md) | One policy chooses the mode, damps the rate and averages the weights. | Current, except for its rules for the quorum, and those that [guard-ablation](guard-ablation.md) deleted |
| [guard-ablation](guard-ablation.md) | Each of the guard's rules was removed in turn, and three without a gain were deleted. | Current |
| [oscillation](oscillation.md) | Delay compensation cancels the oscillation that cached gradients cause in Adam. | Current |
| [loss-spikes](loss-spikes.md) | A rising loss lowers the learning rate, which recovers over 24 steps. | Current |
| [sustained-damping](sustained-damping.md) | Only a rise beyond the loss's own fluctuation damps, to a quarter at the lowest. | Current |
| [synchronous-start](synchronous-start.md) | Every guarded job begins with exact, undamped steps. | Current |
| [early-end-of-start](early-end-of-start.md) | The synchronous start ends after half or three quarters of its steps if the loss falls steadily. | Current |
| [damping-costs-generalization](damping-costs-generalization.md) | A job that is unstable during its start stays synchronous. | Current |
| [late-plateau](late-plateau.md) | A job that is on a plateau during its start stays synchronous. | Current |
| [stale-dropout-noise](stale-dropout-noise.md) | A job with too much dropout noise on its cut edges stays synchronous. | Current |
| [late-curvature-alarm](late-curvature-alarm.md) | After an automatic start, the curvature limit is 0.7% of the loss scale. | Current |
| [oscillation-below-loss-floor](oscillation-below-loss-floor.md) | Without dropout, the alarm compares a rise with the loss itself, however small. | Current |
| [result-model](result-model.md) | A job returns its averaged, last or best weights, by a fixed rule. | Current |
| [default-rounding](default-rounding.md) | The defaults of 0.2.0, bf16 and 4-bit rows, gave way to fp32 and 32 bits. | **Superseded** by [reduced-defaults](reduced-defaults.md) |
| [reduced-defaults](reduced-defaults.md) | Only stale steps use int16 and 8-bit rows, and they do so by default. | Current |

## Kernels and memory

| Entry | Decision | Status |
|---|---|---|
| [kernels](kernels.md) | A pass takes tiles of rows through all of its SIMD kernels while they are in the cache. | Current, except for bf16 arithmetic, which [int16](int16.md) replaced |
| [fp32-tuning](fp32-tuning.md) | The fp32 step was tuned against its roofline, one change at a time. | Current |
| [int16](int16.md) | int16 with a scale per row is the only reduced format. | Current |
| [weight-rounding](weight-rounding.md) | Partitions rounded their bf16 weights with complementary offsets. | **Superseded** by [int16](int16.md) |
| [int8](int8.md) | 8-bit kernels kept one running scale per matrix. | **Superseded** by [int16](int16.md) |
| [int8-tuning](int8-tuning.md) | Tuning made the 8-bit step 14% shorter. | **Superseded** by [int16](int16.md) |
| [attention](attention.md) | GAT recomputes its coefficients, and stores no array per edge. | Current |
| [sparse-features](sparse-features.md) | The first layer compresses features of which at most one in six is nonzero. | Current |
| [activation-recomputation](activation-recomputation.md) | A job that lacks memory recomputes layers by binomial checkpointing. | Current |
| [real-size-partition](real-size-partition.md) | Large buffers are released between phases, and halo features travel in rounds. | Current |
| [large-workers](large-workers.md) | A worker with many cores has an event loop per thread and NUMA-local rows. | Current |
| [time-outside-steps](time-outside-steps.md) | Loading keeps four ranges in flight, and the set-up builds its matrices by counting sort. | Current |
| [setup-speed](setup-speed.md) | The set-up copies the features once and keeps two rounds in flight. The links bound it. | Current |

## Models and optimizers

| Entry | Decision | Status |
|---|---|---|
| [model-options](model-options.md) | `model.json` names a subclass wherever PyTorch Geometric's class would compute something else. | Current |
| [programs](programs.md) | Users' modules are traced into programs, which the cluster runs without PyTorch. | Current |
| [edge-features](edge-features.md) | Edge features lie beside the weights in `edges.bin`, and GAT learns from them better than GINE. | Current |
| [pair-targets](pair-targets.md) | A decoder scores node pairs from fresh embeddings, with sampled negatives. | Current |
| [standardization](standardization.md) | Datasets keep raw values, and jobs standardize only badly scaled columns. | Current |
| [whitened-optimizer](whitened-optimizer.md) | An optional optimizer applies momentum in the coordinates that whiten each layer's input. | Current |

## Datasets and importing

| Entry | Decision | Status |
|---|---|---|
| [partitioner](partitioner.md) | Two passes in bounded memory form shards that serve any worker count. | Current |
| [partition-maps](partition-maps.md) | A shard's weight includes its halo rows when shards are assigned to workers. | Current |
| [importing](importing.md) | The importer streams text tables, gives columns their roles by name, and refuses ambiguity. | Current, except for its guesses about comments, part files and text IDs, which [import-structural-rules](import-structural-rules.md) replaced |
| [import-structural-rules](import-structural-rules.md) | Structure, not the meaning of words, decides which input is ambiguous. | Current |
| [linear-import](linear-import.md) | Rows in any order pass through an external sort, so importing takes linear time. | Current |
| [categorical-columns](categorical-columns.md) | `prepare` one-hot encodes the named columns, and the model carries their vocabulary. | Current |
| [derived-datasets](derived-datasets.md) | New labels or features give a whole dataset that reuses the partition and unchanged files. | Current, except for hard links, which reflinks and copies replaced |
| [pair-storage](pair-storage.md) | Pairs have their own file, in the shard of their destination. | Current |
| [hive-partitions-with-arrow](hive-partitions-with-arrow.md) | Arrow finds the `key=value` directories, and the package types their values. | Current |
| [preparation-of-old-models](preparation-of-old-models.md) | The preparation of 0.2.0 is converted into five named rules on loading. | Current |
| [plan](plan.md) | `plan` times real trainers on a sample, and counts the traffic from the graph. | Current |
| [road-sensor-graph](road-sensor-graph.md) | The benchmark graph is tuned so that a model needs its cut edges. | Current |

## The network

| Entry | Decision | Status |
|---|---|---|
| [peer-connections](peer-connections.md) | `PeerMesh` adds ordering, resending and fencing to plain authenticated connections. | Current |
| [collectives](collectives.md) | The all-reduce sums in nested groups, and small all-to-all payloads are relayed. | Current |
| [congestion-control](congestion-control.md) | Sockets use CUBIC or Reno, because BBR stalled short bursts. | Current |
| [cost-beyond-bytes](cost-beyond-bytes.md) | Steps send fewer packets and reuse their buffers. | Current |
| [healed-links](healed-links.md) | A sender replaces a connection that has had no acknowledgment for 3 s. | Current |

## Checkpoints

| Entry | Decision | Status |
|---|---|---|
| [checkpoint-storage](checkpoint-storage.md) | A piece's file name carries its checksum, so an inventory is one directory listing. | Current |
| [checkpoint-schedule](checkpoint-schedule.md) | A due checkpoint waits briefly for the previous commit, and the period follows cost and fault rate. | Current |
| [checkpoint-replication](checkpoint-replication.md) | Replica transfers are paced, so that they do not delay the all-reduce. | Current |
| [striped-checkpoints](striped-checkpoints.md) | A large cache is split into segments, which up to four targets share. | Current |
| [survivor-checkpoints](survivor-checkpoints.md) | The survivors of a fault agree on their last step and save it without caches. | Current |
| [replica-placement](replica-placement.md) | What cannot be recomputed has five replicas, spread over racks or machine names. | Current |
| [step-history](step-history.md) | Old step records move to append-only pieces, so a long job's resources stay flat. | Current |
| [backups](backups.md) | An export leases its step, and downloads from the workers by signed URLs. | Current, except for URLs without an expiry, which now last one hour |
| [archive-marker](archive-marker.md) | A marker file tells a worker whether it sees the real archive directory. | Current |

## Scheduling and faults

| Entry | Decision | Status |
|---|---|---|
| [exclusion](exclusion.md) | A live but faulty worker is excluded like a dead one, with one backoff for every cause. | Current |
| [candidate-probes](candidate-probes.md) | Idle workers probe datasets and links before a job needs them. | Current |
| [wait-limit](wait-limit.md) | A job waits for a worker until the wait has cost as much as the alternative. | Current |
| [stragglers](stragglers.md) | Work moves only after a slowdown has lasted for a window that depends on its evidence. | Current, except for its rules for the quorum; see [quorum-removal](quorum-removal.md) |
| [worker-recovery-and-memory](worker-recovery-and-memory.md) | A recovery reads shards again instead of keeping the graph, and survivors keep their trainers. | Current |
| [cgroup-limits](cgroup-limits.md) | Admission counts memory in one pool per cgroup that sets the lowest limit. | Current |
| [fair-shares](fair-shares.md) | Priorities, time slices and decaying usage order the queue, and preemption loses no step. | Current |
| [continuation-rules](continuation-rules.md) | One function decides whether a job has stopped and which model it returns. | Current |

## Coordinators and metadata

| Entry | Decision | Status |
|---|---|---|
| [leader](leader.md) | One control thread changes memory, commits the batch, and only then replies. | Current, except for its rules for an emptied or rolled-back store, which [restart-rule](restart-rule.md) replaced |
| [durable-records](durable-records.md) | A stored record changes only through the function that marks it for the commit. | Current |
| [etcd-supervisor](etcd-supervisor.md) | A stopped etcd member is never trusted: it rejoins as a learner, or the logs are compared. | Current |
| [restart-rule](restart-rule.md) | Quorums of holders detect and repair a rollback of the store, in place of the witnesses. | Current |
| [failover-evicts-workers](failover-evicts-workers.md) | Workers stay connected to every coordinator, and a slow leader does not blame them for its backlog. | Current |
| [finished-jobs](finished-jobs.md) | Finished jobs cost a running one nothing, and a new leader reads only the latest changes. | Current |
| [coordinator-replacement](coordinator-replacement.md) | A coordinator can move to a new address while the cluster runs. | Current |
| [credentials](credentials.md) | Workers get a certificate that can neither administer etcd nor pose as the API. | Current |
| [api-capacity](api-capacity.md) | The API has a thread per connection, and one token may occupy half of them. | Current |

## Clients and deployment

| Entry | Decision | Status |
|---|---|---|
| [local-clusters-and-export](local-clusters-and-export.md) | A local cluster reserves a random block of ports, and an export sorts inside its output file. | Current |
| [python-package](python-package.md) | The package runs the binary, and has no second importer or training path. | Current, except for the conversion of Parquet to CSV, which [linear-import](linear-import.md) replaced |
| [dashboard](dashboard.md) | Heat maps show time without waiting, on a fixed scale, so one straggler stands out among 1,000. | Current |
| [slurm](slurm.md) | The Slurm script archives each checkpoint and requeues itself. | Current |
| [slurm-work-directory-lock](slurm-work-directory-lock.md) | Numbered symbolic links give a work directory to one Slurm job at a time. | Current |

## Testing

| Entry | Decision | Status |
|---|---|---|
| [simulation](simulation.md) | A seeded simulation runs the real workers and coordinators in one process. | Current |
| [simulated-storage-faults](simulated-storage-faults.md) | The simulation injects storage faults, and checks each deletion when it happens. | Current, except for the lists of machines, which [restart-rule](restart-rule.md) replaced |
| [promise-checker](promise-checker.md) | A separate program checks the guarantees from clients' records and workers' files. | Current |
| [sanitizers-and-libraries](sanitizers-and-libraries.md) | Sanitized builds replace oneTBB with plain threads, and the code follows each library's contract. | Current |
| [continuous-integration](continuous-integration.md) | Cheaper sanitized builds and a newer clang-tidy shorten CI. | Current |

## Measurements

| Entry | Subject | Status |
|---|---|---|
| [benchmarks-0.1.0](benchmarks-0.1.0.md) | All figures of 0.1.0. | **Superseded** by [the current benchmarks](../docs/benchmarks.md) |
| [benchmarks-0.2.0](benchmarks-0.2.0.md) | All figures of 0.2.0, whose defaults were int8, 4-bit rows and a quorum. | **Superseded** by [the current benchmarks](../docs/benchmarks.md), except for other trainers and 300 million nodes, which were not measured again |
| [accuracy-matrix](accuracy-matrix.md) | Every cell of an earlier accuracy matrix, and the graphs, which are still in use. | **Superseded** by the matrix in [reduced-defaults](reduced-defaults.md) |
| [one-host-speed](one-host-speed.md) | Where the CPU time and memory went on one host, with bf16. | **Superseded** by [fp32-tuning](fp32-tuning.md) and [cost-beyond-bytes](cost-beyond-bytes.md) |
| [real-machines](real-machines.md) | The first runs on 64 and 920 machines: the slowest machine sets the step time. | **Superseded** by [modes-on-machines](modes-on-machines.md) and [hundreds-of-machines](hundreds-of-machines.md) |
| [hundreds-of-machines](hundreds-of-machines.md) | Three of three jobs finished on 300 machines, hardly faster than on 64. | Current |
| [full-size-run](full-size-run.md) | 300 million nodes on 100 machines, with 0.2.0. | Current, except for the times of saves and recoveries; see [striped-checkpoints](striped-checkpoints.md) |
| [wide-variant](wide-variant.md) | Width 256 on 16 machines, beside its baselines. | Current, except for the number formats that it timed; see [reduced-defaults](reduced-defaults.md) |
| [peers](peers.md) | How the Gloo and mini-batch trainers were tuned for the comparison. | Current |
| [promise-checker-quorum](promise-checker-quorum.md) | The first check of 0.2.0's promises, under the quorum. | **Superseded** by [quorum-removal](quorum-removal.md) |
| [promise-checker-final](promise-checker-final.md) | The final check of 0.2.0's promises. | **Superseded** by [quorum-removal](quorum-removal.md) and [restart-rule](restart-rule.md), which changed what it checked |

## Bug notes

An ordinary fix needs only a test and a commit message. A bug that is worth a note gets a section in one of these files. Bugs that are open today are in the [known issues](../docs/known-issues.md).

| File | Bugs in |
|---|---|
| [importing](bugs/importing.md) | `prepare`: tables, arrays, splits and derived datasets |
| [python](bugs/python.md) | The Python package and its Parquet reader |
| [predict](bugs/predict.md) | `predict`, `--initial-weights` and the models of earlier releases |
| [commands](bugs/commands.md) | `train`, `export`, `compare`, flags and run directories |
| [training](bugs/training.md) | Arithmetic, metrics and the accuracy of stale training |
| [quorum-and-int8](bugs/quorum-and-int8.md) | The gradient quorum and the int8 kernels, both removed in 0.4.0 |
| [memory](bugs/memory.md) | Memory estimates and reservations |
| [jobs](bugs/jobs.md) | Queueing, cancellation, resumption, extension and replay |
| [failure-detection](bugs/failure-detection.md) | Exclusions, stragglers, grace periods and overload |
| [network](bugs/network.md) | Connections, addresses and name resolution |
| [dataset-access](bugs/dataset-access.md) | Blocked, slow and outdated datasets, on file systems and over HTTP |
| [checkpoints](bugs/checkpoints.md) | Saving, replication, repair and deletion of pieces |
| [archives](bugs/archives.md) | Archives, backups and uploads of checkpoints |
| [etcd](bugs/etcd.md) | The etcd supervisor, damaged members and leases |
| [rollback](bugs/rollback.md) | A store that was emptied or rolled back. [restart-rule](restart-rule.md) superseded these fixes |
| [operations](bugs/operations.md) | Creating clusters, drains, upgrades and the Slurm script |
| [api](bugs/api.md) | Routes, authorization, request limits and the dashboard |
| [tests](bugs/tests.md) | Tests, the simulation, the promise checker and the build |
