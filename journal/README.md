# Journal

Each entry records a design decision: the problem, every option with its numbers, the failures and the wrong guesses. It describes the code at the time of writing, and the [documentation](../README.md#documentation) describes it today. In particular, 0.5.0 has no guard, no gradient quorum, no bf16 or int8 kernels and no witnesses.

A new entry needs a row below, which `tests/docs` checks. An entry that is superseded, wholly or in part, also says so under its title.

The entries, and the independent tests, reviews and outside checks that they cite, are the work of language models. A *lead* is a suspected bug that its finder had not reproduced. The *main job* is [the benchmark's](../docs/benchmarks.md#the-main-job).

## The exchange

| Entry | Decision | Status |
|---|---|---|
| [corrected-exchange](corrected-exchange.md) | Cached rows get an unbiased, error-bounded correction within the step, instead of a late refresh. | Current |
| [accuracy-gate](accuracy-gate.md) | Corrected rows with the mixed format pass the rule on 1 million nodes with averaged weights, at the third run. | Current |
| [staleness-schedule](staleness-schedule.md) | Rows are refreshed in S staggered phases, and a ridge regression corrects their drift. | Current |
| [weight-delay](weight-delay.md) | Weights are never stale: an update that is one step late lost 12 points. | Current |
| [modes-on-machines](modes-on-machines.md) | Stale 8-bit rows stay the normal mode, because they remove waits as well as bytes. | **Superseded** by [default-modes](default-modes.md) |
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
| [default-modes](default-modes.md) | A job's size selects the corrected exchange and the mixed format, and the guard is deleted. | Current |
| [guard](guard.md) | Alarms on curvature and loss switched to fresh rows, and trials switched back. | **Superseded** by [accuracy-policy](accuracy-policy.md) |
| [accuracy-policy](accuracy-policy.md) | One policy chooses the mode, damps the rate and averages the weights. | **Superseded** by [default-modes](default-modes.md) |
| [guard-ablation](guard-ablation.md) | Each of the guard's rules was removed in turn, and three without a gain were deleted. | **Superseded** by [default-modes](default-modes.md) |
| [oscillation](oscillation.md) | Delay compensation cancels the oscillation that cached gradients cause in Adam. | Current |
| [loss-spikes](loss-spikes.md) | A rising loss lowers the learning rate, which recovers over 24 steps. | **Superseded** by [default-modes](default-modes.md) |
| [sustained-damping](sustained-damping.md) | Only a rise beyond the loss's own fluctuation damps, to a quarter at the lowest. | **Superseded** by [default-modes](default-modes.md) |
| [synchronous-start](synchronous-start.md) | Every guarded job begins with exact, undamped steps. | **Superseded** by [default-modes](default-modes.md) |
| [early-end-of-start](early-end-of-start.md) | The synchronous start ends after half or three quarters of its steps if the loss falls steadily. | **Superseded** by [default-modes](default-modes.md) |
| [stale-evidence](stale-evidence.md) | A job uses stale rows only if its loss never rose and its validation loss follows. | **Superseded** by [default-modes](default-modes.md) |
| [damping-costs-generalization](damping-costs-generalization.md) | A job that is unstable during its start stays synchronous. | **Superseded** by [default-modes](default-modes.md) |
| [late-plateau](late-plateau.md) | A job that is on a plateau during its start stays synchronous. | **Superseded** by [default-modes](default-modes.md) |
| [stale-dropout-noise](stale-dropout-noise.md) | A job with too much dropout noise on its cut edges stays synchronous. | **Superseded** by [default-modes](default-modes.md) |
| [late-curvature-alarm](late-curvature-alarm.md) | After an automatic start, the curvature limit is 0.7% of the loss scale. | **Superseded** by [default-modes](default-modes.md) |
| [oscillation-below-loss-floor](oscillation-below-loss-floor.md) | Without dropout, the alarm compares a rise with the loss itself, however small. | **Superseded** by [default-modes](default-modes.md) |
| [result-model](result-model.md) | A job returns its averaged, last or best weights, by a fixed rule. | **Superseded** by [default-modes](default-modes.md) |
| [default-rounding](default-rounding.md) | The defaults of 0.2.0, bf16 and 4-bit rows, gave way to fp32 and 32 bits. | **Superseded** by [reduced-defaults](reduced-defaults.md) |
| [reduced-defaults](reduced-defaults.md) | Only stale steps use int16 and 8-bit rows, and they do so by default. | **Superseded** by [default-modes](default-modes.md) |

## Kernels and memory

| Entry | Decision | Status |
|---|---|---|
| [subgraphs](subgraphs.md) | GraphSAGE, GCN and GIN run on cache-resident subgraphs, with 16 bits forward and 8 backward in large jobs. | Current |
| [kernel-limits](kernel-limits.md) | A real job's CPU time is in the kernels, whose products are near their limits. | Current |
| [kernels](kernels.md) | A pass takes tiles of rows through all of its SIMD kernels while they are in the cache. | Current for GAT and GINE, in fp32; see [subgraphs](subgraphs.md) |
| [fp32-tuning](fp32-tuning.md) | The fp32 step was tuned against its roofline, one change at a time. | Current for GAT and GINE; see [subgraphs](subgraphs.md) |
| [int16](int16.md) | int16 with a scale per row was the only reduced format. | **Superseded** by [subgraphs](subgraphs.md) |
| [weight-rounding](weight-rounding.md) | Partitions rounded their bf16 weights with complementary offsets. | **Superseded** by [int16](int16.md) |
| [int8](int8.md) | 8-bit kernels kept one running scale per matrix. | **Superseded** by [int16](int16.md) |
| [int8-tuning](int8-tuning.md) | Tuning made the 8-bit step 14% shorter. | **Superseded** by [int16](int16.md) |
| [attention](attention.md) | GAT recomputes its coefficients, and stores no array per edge. | Current |
| [sparse-features](sparse-features.md) | The first layer compresses features of which at most one in six is nonzero. | Current |
| [activation-recomputation](activation-recomputation.md) | A job that lacks memory recomputes layers by binomial checkpointing. | Current |
| [real-size-partition](real-size-partition.md) | Large buffers are released between phases, and halo features travel in rounds. | Current |
| [large-workers](large-workers.md) | A worker with many cores has an event loop per thread and NUMA-local rows. | Current |
| [time-outside-steps](time-outside-steps.md) | Loading keeps four ranges in flight, and the set-up builds its matrices by counting sort. Evaluations do not overlap with steps. | Current |
| [setup-speed](setup-speed.md) | The set-up copies the features once and keeps two rounds in flight. The links bound it. | Current |

## Models and optimizers

| Entry | Decision | Status |
|---|---|---|
| [model-options](model-options.md) | `model.json` names a subclass wherever PyTorch Geometric's class would compute something else. | Current |
| [programs](programs.md) | Users' modules are traced into programs, which the cluster runs without PyTorch. | Current |
| [temporal-programs](temporal-programs.md) | Programs check indices and integers at run time, unroll time, and sum in a tree that the graph fixes. | Current |
| [typed-graphs](typed-graphs.md) | Programs loop over one node type or relation, and the types share exchange points. | Current |
| [edge-features](edge-features.md) | Edge features lie beside the weights in `edges.bin`, and GAT learns from them better than GINE. | Current |
| [pair-targets](pair-targets.md) | A decoder scores node pairs from fresh embeddings, with sampled negatives. | Current |
| [forecasting](forecasting.md) | A series is stored in blocks with seeded hashes, and a program runs once per window, on the rows that the sensors need. | Current |
| [node-embeddings](node-embeddings.md) | Trained columns per node stay with their blocks, have pieces of their own, and reach any block map through a directory. | Current |
| [standardization](standardization.md) | Datasets keep raw values, and jobs standardize only badly scaled columns. | Current, except for the pooling, which [outliers](outliers.md) restricts |
| [outliers](outliers.md) | The standardization omits and clips outliers, and pools only columns of similar scales. | Current |
| [whitened-optimizer](whitened-optimizer.md) | An optional optimizer applies momentum in the coordinates that whiten each layer's input. | Current |

## Datasets and importing

| Entry | Decision | Status |
|---|---|---|
| [partitioner](partitioner.md) | Two passes in bounded memory form shards that serve any worker count. | Current |
| [partition-maps](partition-maps.md) | A shard's weight includes its halo rows when shards are assigned to workers. | Current |
| [importing](importing.md) | The importer streams text tables, gives columns their roles by name, and refuses ambiguity. | Current, except for its guesses about comments, part files and text IDs, which [import-structural-rules](import-structural-rules.md) replaced |
| [import-structural-rules](import-structural-rules.md) | Structure, not the meaning of words, decides which input is ambiguous. | Current |
| [bipartite-links](bipartite-links.md) | Negatives join the two sides of bipartite links, and two kinds of nodes need their own IDs. | Current |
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
| [blocks](blocks.md) | A worker runs its blocks as fibers in lockstep, and sums over blocks are binned integers. | Current |
| [batches](batches.md) | Each step of a job with batches runs the ordinary pass on its receptive field, and a batch has short runs from many strata. | Current |
| [block-moves](block-moves.md) | A worker builds a block from the other blocks' set-up logs, and blocks move at keyframes. Stealing was not built. | Current |
| [output-rounds](output-rounds.md) | The participants of a training node each compute its loss's gradient, which saves a round. | Current |
| [move-policy](move-policy.md) | Workers estimate each other's slowdown since its last change, and move blocks only where the gain exceeds the noise. | Current |
| [slowest-machine](slowest-machine.md) | Hubs are summed in the relays, and slow workers relay nothing. Hiding the round and moves before any step gain too little. | Current |
| [relays](relays.md) | The network thread relays small payloads on a route chosen by measured costs, and a window limits large ones. | Current |
| [billion-nodes](billion-nodes.md) | Reservations follow from a sample of the graph. Rehearsals of 15.6 million nodes per worker. | Current |
| [cold-start](cold-start.md) | Downloads and failure detection tolerate a full link at the coordinator. | Current |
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
| [standby-holders](standby-holders.md) | Further machines vote when most holders of the metadata are lost, so the cluster replaces them by itself. | Current |
| [machine-faults](machine-faults.md) | Which crashes a job is charged for, how long it waits and says so, and how the leader plans many sweeps. | Current |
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
| [promise-checker-0.5](promise-checker-0.5.md) | The first check of 0.5.0's promises, with forecasts, batches and node embeddings. | Current |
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
| [time-breakdown](time-breakdown.md) | Each phase of the main job on 64 machines, beside the hardware's limit, with its long tail. | Current |
| [profile](profile.md) | The leader joins every round of every worker on one timeline, which replaces the phase log. | Current |
| [main-job-tables](main-job-tables.md) | The same table for release 0.4.1, and after each large change since. | Current |
| [correctness-costs](correctness-costs.md) | The fixes of 0.4.1 cost the main job 3% of its time, within the noise, and a save nothing measurable. | Current |
| [hundreds-of-machines](hundreds-of-machines.md) | Three of three jobs finished on 300 machines, hardly faster than on 64. | Current |
| [full-size-run](full-size-run.md) | 300 million nodes on 100 machines, with 0.2.0. | Current, except for the times of saves and recoveries; see [striped-checkpoints](striped-checkpoints.md) |
| [wide-variant](wide-variant.md) | Width 256 on 16 machines, beside its baselines. | Current, except for the number formats that it timed; see [reduced-defaults](reduced-defaults.md) |
| [peers](peers.md) | How the Gloo and mini-batch trainers were tuned for the comparison. | Current |
| [promise-checker-quorum](promise-checker-quorum.md) | The first check of 0.2.0's promises, under the quorum. | **Superseded** by [quorum-removal](quorum-removal.md) |
| [promise-checker-final](promise-checker-final.md) | The final check of 0.2.0's promises. | **Superseded** by [quorum-removal](quorum-removal.md) and [restart-rule](restart-rule.md), which changed what it checked |

## Bug notes

These files collect the bugs up to 0.4.0, and each later bug has [its own](#single-bugs). Bugs that are open today are in the [known issues](../docs/known-issues.md).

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

## Single bugs

| File | Bug |
|---|---|
| [aborted-generation-dropped-caches](bugs/aborted-generation-dropped-caches.md) | After a power cut, the leader discarded intact caches, and a replay failed |
| [absent-coordinator-kept-bootstrap-marker](bugs/absent-coordinator-kept-bootstrap-marker.md) | A coordinator that was down while the cluster formed could begin a second history |
| [absent-last-class-dropped-metrics](bugs/absent-last-class-dropped-metrics.md) | A graph without the model's last class got no metrics, and could not be fine-tuned on |
| [accuracy-checks-lost-strictness](bugs/accuracy-checks-lost-strictness.md) | Five accuracy checks had become weaker |
| [announced-uploads-blocked-other-users](bugs/announced-uploads-blocked-other-users.md) | Two request headers blocked every user's uploads |
| [archive-older-than-results-was-accepted](bugs/archive-older-than-results-was-accepted.md) | `--resume-from` took an archived step that was older than the directory's results |
| [automatic-settings-refused-backups](bugs/automatic-settings-refused-backups.md) | A job's own flags could not restore its backup |
| [backup-needed-every-file](bugs/backup-needed-every-file.md) | One missing cache or results file made a whole backup unusable |
| [balanced-weights-formula](bugs/balanced-weights-formula.md) | The guide gave another formula for `--class-weights balanced` |
| [blank-line-shifts-nodes-of-one-column](bugs/blank-line-shifts-nodes-of-one-column.md) | A missing value in a table of one column shifted the later nodes |
| [blocked-http-server-keeps-the-lease](bugs/blocked-http-server-keeps-the-lease.md) | A leader whose HTTP server was blocked kept its lease |
| [blocked-supervisor-port-prevented-restart](bugs/blocked-supervisor-port-prevented-restart.md) | Overlapping restarts never ended beside a blocked supervisor port |
| [blocked-supervisor-prevents-etcd-restart](bugs/blocked-supervisor-prevents-etcd-restart.md) | A coordinator with a hung disk prevented the other two from restarting etcd |
| [boolean-label-refused-as-multilabel](bugs/boolean-label-refused-as-multilabel.md) | `--task multilabel` refused one column of true and false |
| [branch-on-graph-size](bugs/branch-on-graph-size.md) | A branch on the node count was captured as the small graph's branch |
| [broken-link-always-blames-one-machine](bugs/broken-link-always-blames-one-machine.md) | After one broken link, a job always leaves the same end (open) |
| [broken-link-preempts-useless-victim](bugs/broken-link-preempts-useless-victim.md) | A job with a broken link kept preempting a job on the machine that it could not reach |
| [browser-driver-port-in-use](bugs/browser-driver-port-in-use.md) | The browser tests could fail to start their driver |
| [cancel-discarded-survivors-steps](bugs/cancel-discarded-survivors-steps.md) | `cancel` discarded the steps that survivors were about to save |
| [cancellation-freed-paused-members-memory](bugs/cancellation-freed-paused-members-memory.md) | The end of a job freed the memory of a paused or hung member |
| [cancelled-job-showed-discarded-step](bugs/cancelled-job-showed-discarded-step.md) | A cancelled job showed the figures of a discarded step |
| [capture-dropped-row-slice](bugs/capture-dropped-row-slice.md) | A capture dropped `x[:5000]` |
| [capture-left-parameters-frozen](bugs/capture-left-parameters-frozen.md) | `export_model` left parameters frozen |
| [capture-overwrote-scripted-weights](bugs/capture-overwrote-scripted-weights.md) | `export_model` changed the weights of a TorchScript submodule |
| [capture-refused-float32-node-count](bugs/capture-refused-float32-node-count.md) | `export_model` refused a node count in float32 |
| [capture-refused-growing-list](bugs/capture-refused-growing-list.md) | `export_model` refused a module that logs its activations in a list |
| [capture-restored-test-runners-state](bugs/capture-restored-test-runners-state.md) | A capture restored the state of the test runner |
| [capture-walked-large-containers](bugs/capture-walked-large-containers.md) | `export_model` took 49 s and 900 MiB for a global dictionary of a million entries |
| [captured-loss-trained-on-missing-labels](bugs/captured-loss-trained-on-missing-labels.md) | A captured loss that masked `labels != -1` trained on the missing labels |
| [captured-sum-of-masks-counted](bugs/captured-sum-of-masks-counted.md) | A captured sum of masks counted, where PyTorch gives their OR |
| [captured-train-could-not-resume](bugs/captured-train-could-not-resume.md) | An interrupted `train` of a captured model could not be resumed |
| [categorical-edge-column-as-split](bugs/categorical-edge-column-as-split.md) | A categorical edge column was also taken as the split |
| [categories-exceed-job-record](bugs/categories-exceed-job-record.md) | `prepare` accepted more categorical columns than a job can record |
| [category-named-nan](bugs/category-named-nan.md) | The category `Nan` was merged with the missing values |
| [changed-coordinator-count-hangs](bugs/changed-coordinator-count-hangs.md) | A cluster whose coordinator count was edited answered no request, and named no remedy |
| [checker-accepted-any-synchronous-result](bugs/checker-accepted-any-synchronous-result.md) | The promise checker accepted any synchronous result after a move, and judged no stale one |
| [checker-refused-step-whose-cache-was-lost](bugs/checker-refused-step-whose-cache-was-lost.md) | The promise checker refused a step whose cache was lost after its commit |
| [checkpoint-beyond-last-step](bugs/checkpoint-beyond-last-step.md) | A checkpoint request named a step after the job's last |
| [checkpoints-filled-coordinators-disks](bugs/checkpoints-filled-coordinators-disks.md) | New checkpoints could fill the disks that workers share with coordinators |
| [clock-skew-counted-run-time-twice](bugs/clock-skew-counted-run-time-twice.md) | A new leader whose clock was ahead counted a job's run time twice |
| [closure-keeps-mode-of-original](bugs/closure-keeps-mode-of-original.md) | Dropout behind a lambda ignored the training mode |
| [cluster-down-signaled-foreign-pids](bugs/cluster-down-signaled-foreign-pids.md) | `cluster down` from another container ended unrelated processes |
| [connections-missing-from-reservation](bugs/connections-missing-from-reservation.md) | A worker's connections to its neighbors were not reserved |
| [continued-job-lacked-rollback-memory](bugs/continued-job-lacked-rollback-memory.md) | A continued job had not reserved the memory for a rollback |
| [coordinator-never-rejoins-etcd](bugs/coordinator-never-rejoins-etcd.md) | A restarted coordinator never rejoined etcd if it could not ask both other supervisors |
| [copied-hook-wrote-outside-the-copy](bugs/copied-hook-wrote-outside-the-copy.md) | A loaded model read activations that its hook no longer updated |
| [costly-plan-blocks-dataset](bugs/costly-plan-blocks-dataset.md) | Planning a large program for many workers made every submission on its dataset fail |
| [crashes-multiplied-model-replicas](bugs/crashes-multiplied-model-replicas.md) | Each crash of a holder added a replica of a finished job's weights |
| [crashing-machine-blocks-shrink](bugs/crashing-machine-blocks-shrink.md) | Two workers that crashed at every start stalled a job that could have shrunk |
| [cut-ignores-preemptible-workers](bugs/cut-ignores-preemptible-workers.md) | After a cut, a job keeps a side that is too small, beside workers that it may preempt (open) |
| [dashboard-cancel-dialog](bugs/dashboard-cancel-dialog.md) | The cancel dialog offered to keep a job that was being cancelled |
| [dashboard-comparison-values](bugs/dashboard-comparison-values.md) | A comparison of jobs showed misleading values |
| [dashboard-fallback-notice](bugs/dashboard-fallback-notice.md) | The dashboard's notice of another coordinator never ended |
| [dashboard-filter](bugs/dashboard-filter.md) | The dashboard's filter answered "None." although jobs matched |
| [dashboard-negative-loss](bugs/dashboard-negative-loss.md) | The dashboard drew a negative loss outside its chart |
| [dashboard-worker-counts](bugs/dashboard-worker-counts.md) | The dashboard's counts of workers did not add up |
| [dask-index-became-a-feature](bugs/dask-index-became-a-feature.md) | Dask's unnamed index became a feature |
| [defragmentation-crashed-etcd](bugs/defragmentation-crashed-etcd.md) | A defragmentation without enough space crashed etcd after every start |
| [deposed-leader-delays-failover](bugs/deposed-leader-delays-failover.md) | A deposed leader delayed the next failover |
| [derivation-ignores-column-flags](bugs/derivation-ignores-column-flags.md) | `prepare DATASET --redraw-split` ignored `--sample-weight-column` |
| [dip-after-an-alarm](bugs/dip-after-an-alarm.md) | A job that ends just after an alarm could be almost 2 points behind |
| [direct-forward-bypasses-conversions](bugs/direct-forward-bypasses-conversions.md) | `forward` of a loaded captured model bypasses its standardization (open) |
| [directed-model-accepts-added-reverses](bugs/directed-model-accepts-added-reverses.md) | A model of a directed graph accepted a dataset with added reverse edges |
| [directory-locks-without-flock](bugs/directory-locks-without-flock.md) | Directory locks excluded nothing on a file system without `flock` |
| [distant-pair-sources-exceeded-reservation](bugs/distant-pair-sources-exceeded-reservation.md) | The owner of pairs with distant sources used twice its reservation |
| [drain-stalls-job-with-update](bugs/drain-stalls-job-with-update.md) | A drain stopped a job whose pending update the other machines could not hold |
| [drain-waited-for-stalled-job](bugs/drain-waited-for-stalled-job.md) | A drain never ended while a job on its machine lacked a worker |
| [drain-waits-for-other-job](bugs/drain-waits-for-other-job.md) | A drain never ended while another job held the remaining workers |
| [drained-machine-stayed-holder](bugs/drained-machine-stayed-holder.md) | Without jobs, `drain` returned for a machine that every change needed |
| [drawn-negatives-ignore-weight-scale](bugs/drawn-negatives-ignore-weight-scale.md) | A link job's validation loss depended on the unit of the sample weights |
| [duplicate-node-ids-in-layout](bugs/duplicate-node-ids-in-layout.md) | `prepare` accepted a repeated line in `node_ids.txt` |
| [earlier-run-refused-by-new-input-rules](bugs/earlier-run-refused-by-new-input-rules.md) | A run of 0.4.0 did not resume under the new rules for input |
| [early-stopping-counted-discarded-steps](bugs/early-stopping-counted-discarded-steps.md) | Early stopping counted discarded steps, and ended a job 50 points behind |
| [edge-decoder-got-node-classes](bugs/edge-decoder-got-node-classes.md) | A new edge decoder got the class count of its captured node model |
| [edge-decoder-got-node-names-and-units](bugs/edge-decoder-got-node-names-and-units.md) | A new edge decoder got the class names and target units of its captured node model |
| [edge-feature-mean-depends-on-order](bugs/edge-feature-mean-depends-on-order.md) | A dataset's checksum depended on the order of its edges |
| [edge-masks-ignored-in-link-prediction](bugs/edge-masks-ignored-in-link-prediction.md) | Link prediction replaced the masks of an edge list with a drawn split |
| [embeddings-are-edge-features](bugs/embeddings-are-edge-features.md) | The embeddings of a captured GAT were means of its edge features |
| [empty-directories-began-second-history](bugs/empty-directories-began-second-history.md) | A cluster whose running nodes were all empty began a second history |
| [empty-history-replaced-upgraded-store](bugs/empty-history-replaced-upgraded-store.md) | An empty history overwrote the intact store of 0.3.0 |
| [empty-label-column-removes-edges](bugs/empty-label-column-removes-edges.md) | An empty `Label` column left link prediction without edges |
| [empty-member-beside-blocked-supervisor-port](bugs/empty-member-beside-blocked-supervisor-port.md) | An emptied member of two could not restart beside a blocked supervisor port |
| [empty-row-shifts-nodes](bugs/empty-row-shifts-nodes.md) | A row of missing values shifted the nodes of a table without IDs |
| [empty-store-served-despite-lists](bugs/empty-store-served-despite-lists.md) | An empty store was served although a worker listed lost holders |
| [encoder-of-built-in-run-was-not-standardized](bugs/encoder-of-built-in-run-was-not-standardized.md) | `load_model(encoder=)` omitted the standardization of a built-in model |
| [equal-numbers-as-categories](bugs/equal-numbers-as-categories.md) | `0.5` and `0.50` became two categories |
| [excuses-of-fault-tests-were-too-wide](bugs/excuses-of-fault-tests-were-too-wide.md) | Excuses of the fault tests were wider than their reasons |
| [explicit-start-misses-accuracy](bugs/explicit-start-misses-accuracy.md) | A number for `--synchronous-steps` can miss the promise of accuracy (open) |
| [export-deleted-last-history-copy](bugs/export-deleted-last-history-copy.md) | A repeated export deleted the last copy of a job's history |
| [export-hides-a-later-archive](bugs/export-hides-a-later-archive.md) | An export hid a later archive of its job |
| [export-omitted-requested-scores](bugs/export-omitted-requested-scores.md) | `export --embeddings` omitted the scores that the job had requested |
| [extended-replay-lacked-rollback-memory](bugs/extended-replay-lacked-rollback-memory.md) | A replay that was extended before its move had not reserved the memory for a rollback |
| [external-etcd-failover-awaits-lease](bugs/external-etcd-failover-awaits-lease.md) | With an external etcd, a killed leader was replaced only when its lease ended |
| [failed-allocation-discarded-an-assignment](bugs/failed-allocation-discarded-an-assignment.md) | A failed allocation in a worker's control thread left a job starting for ever |
| [failed-allocation-refused-a-valid-submission](bugs/failed-allocation-refused-a-valid-submission.md) | A leader without memory refused a valid submission with status 400 |
| [failed-allocation-stopped-holder](bugs/failed-allocation-stopped-holder.md) | One failed allocation stopped a holder for good |
| [failed-link-repeated-instead-of-a-preemption](bugs/failed-link-repeated-instead-of-a-preemption.md) | A job alternated between two unreachable spares, and preempted no lower priority |
| [failed-script-dropped-conversions](bugs/failed-script-dropped-conversions.md) | A failed attempt to script a parent removed a loaded model's conversions |
| [failing-job-preempts-repeatedly](bugs/failing-job-preempts-repeatedly.md) | A job whose dataset was missing preempted a healthy job without end |
| [failover-extends-time-limit](bugs/failover-extends-time-limit.md) | Changes of the leader kept a job running beyond its time limit |
| [faulty-read-of-holder-list](bugs/faulty-read-of-holder-list.md) | One faulty read of a list of holders halted a new cluster for good |
| [feature-columns-none-refused](bugs/feature-columns-none-refused.md) | The advice `--feature-columns none` was refused for DGL, OGB and `.npz` input |
| [fine-tuning-ignored-link-label-column](bugs/fine-tuning-ignored-link-label-column.md) | `--initial-weights` trained on a link model's negatives as links |
| [fine-tuning-inferred-another-task](bugs/fine-tuning-inferred-another-task.md) | Fine-tuning inferred another task than the model's |
| [first-row-becomes-header](bugs/first-row-becomes-header.md) | A first row of text IDs was dropped as a header |
| [floor-hid-curvature](bugs/floor-hid-curvature.md) | The floor of the loss scale hid an oscillation from the curvature alarm |
| [fork-of-one-change](bugs/fork-of-one-change.md) | A hidden rollback of exactly one change went unnoticed |
| [free-memory-ignores-reservations](bugs/free-memory-ignores-reservations.md) | The leader counted memory as free that a move, a lost member or a paused worker needed |
| [freed-model-states-stayed-in-the-heap](bugs/freed-model-states-stayed-in-the-heap.md) | Freed copies of the model state stayed in the heap |
| [given-up-history-returned](bugs/given-up-history-returned.md) | A history that was given up replaced the kept one after a later rollback |
| [global-factor-fused-into-edge-sum](bugs/global-factor-fused-into-edge-sum.md) | A parameter vector in an edge score ended each worker or stalled the job |
| [high-cut-missed-accuracy](bugs/high-cut-missed-accuracy.md) | With a high cut, jobs missed although they had every kind of evidence |
| [history-gives-previous-loss](bugs/history-gives-previous-loss.md) | The progress and the history sometimes gave a step the previous step's loss |
| [history-request-crashed-coordinators](bugs/history-request-crashed-coordinators.md) | A request for an uploaded checkpoint's history crashed the leader |
| [holder-memory-is-not-reserved](bugs/holder-memory-is-not-reserved.md) | A holder's memory is in no reservation (open) |
| [holders-that-store-nothing](bugs/holders-that-store-nothing.md) | Holders that could not receive the metadata stopped every save |
| [hung-archive-thread-stopped-saves](bugs/hung-archive-thread-stopped-saves.md) | A hung archive thread stopped a job's saves |
| [hung-checkpoint-thread](bugs/hung-checkpoint-thread.md) | A hung checkpoint thread stopped all saves |
| [idempotency-key-ended-with-job](bugs/idempotency-key-ended-with-job.md) | One idempotency key gave two jobs |
| [index-of-pairs-read-last](bugs/index-of-pairs-read-last.md) | Pairs with the source in their index were reversed |
| [inference-dropped-job-settings](bugs/inference-dropped-job-settings.md) | `export --scores` reported other metrics than `export` |
| [interrupted-export-best-trained-again](bugs/interrupted-export-best-trained-again.md) | After an interrupted `--export-best`, `train --overwrite` trained again |
| [interruption-dropped-statistics](bugs/interruption-dropped-statistics.md) | After an interruption, the summary counted only the last part of the job |
| [job-retries-machine-without-data-file](bugs/job-retries-machine-without-data-file.md) | A job kept retrying the one machine that still could not read a data file |
| [job-stalls-beside-the-only-side-that-fits](bugs/job-stalls-beside-the-only-side-that-fits.md) | After a cut, a job stalled although one side had enough workers |
| [job-succeeded-without-results](bugs/job-succeeded-without-results.md) | A job succeeded although the leader knew that its results were lost |
| [last-evaluation-kept-across-maps](bugs/last-evaluation-kept-across-maps.md) | A replay's last losses differed after a result on other workers |
| [last-interval-hid-a-plateau](bugs/last-interval-hid-a-plateau.md) | The last interval of the speculative period was not always judged |
| [late-instability-missed-accuracy](bugs/late-instability-missed-accuracy.md) | Training that became unstable after the start missed by several points |
| [late-plateau-missed-accuracy](bugs/late-plateau-missed-accuracy.md) | A plateau or a steep rise after the start cost up to 44 points |
| [later-header-among-text-ids](bugs/later-header-among-text-ids.md) | With `--text-ids`, a later header with other names became an edge |
| [layer-types-missed-accuracy](bugs/layer-types-missed-accuracy.md) | A narrow GIN and a narrow captured GAT missed despite the evidence |
| [layerwise-inference-omitted-standardization](bugs/layerwise-inference-omitted-standardization.md) | Layer-wise inference of a loaded model omitted its standardization |
| [leader-without-its-holders-kept-term](bugs/leader-without-its-holders-kept-term.md) | A leader that was cut off from its holders kept its term |
| [leader-without-threads-keeps-leading](bugs/leader-without-threads-keeps-leading.md) | A leader that could not start a thread kept leading, and answered no request |
| [limits-of-the-restart-rule](bugs/limits-of-the-restart-rule.md) | Three losses and outages that no restart rule can prevent (open) |
| [link-direction-leak-in-symmetric-list](bugs/link-direction-leak-in-symmetric-list.md) | The direction of a pair still revealed its label in a partly symmetric list |
| [link-direction-reveals-label](bugs/link-direction-reveals-label.md) | The order of an undirected link's endpoints revealed its label |
| [link-model-ignored-node-labels](bugs/link-model-ignored-node-labels.md) | Fine-tuning a link model ignored `--label-columns` |
| [link-outage-left-wrong-address](bugs/link-outage-left-wrong-address.md) | After a network outage, workers kept the address of another interface |
| [link-splits-joined-unchecked](bugs/link-splits-joined-unchecked.md) | The results of `RandomLinkSplit` were joined with wrong labels and weights |
| [load-model-cloned-every-function](bugs/load-model-cloned-every-function.md) | `load_model` gave the copy of an encoder clones of all its functions |
| [load-model-ignores-standardization](bugs/load-model-ignores-standardization.md) | `load_model(encoder=)` ignored the job's standardization |
| [load-model-returns-nan-for-missing-features](bugs/load-model-returns-nan-for-missing-features.md) | `load_model` returned NaN for features that training had replaced |
| [loaded-encoder-standardized-twice](bugs/loaded-encoder-standardized-twice.md) | `load_model` standardized twice if its encoder came from `load_model` |
| [loaded-model-could-not-be-captured](bugs/loaded-model-could-not-be-captured.md) | No model from `load_model` could be captured or exported |
| [loaded-model-could-not-be-scripted](bugs/loaded-model-could-not-be-scripted.md) | `torch.jit.script` failed on a loaded model that converts its inputs |
| [long-queue-slowed-metadata-copy](bugs/long-queue-slowed-metadata-copy.md) | A long queue slowed a holder's copy to one part per check |
| [long-settings-broke-list](bugs/long-settings-broke-list.md) | One job's long setting made `list` unreadable for every user |
| [lookup-of-invalid-index-gave-zeros](bugs/lookup-of-invalid-index-gave-zeros.md) | A captured `nn.Embedding` gave zeros for standardized indices |
| [lost-commit-deleted-saved-step](bugs/lost-commit-deleted-saved-step.md) | A step without any replica was reported as saved, and the saved weights were deleted |
| [machine-that-opens-no-connection-stopped-saves](bugs/machine-that-opens-no-connection-stopped-saves.md) | A machine that could open no connection stopped a job's saves |
| [malformed-state-was-retried](bugs/malformed-state-was-retried.md) | A job with a malformed initial state stalled instead of failing |
| [mapping-as-label-names](bugs/mapping-as-label-names.md) | A dictionary as `label_names` gave the classes other names |
| [matrix-excused-misses](bugs/matrix-excused-misses.md) | The accuracy matrix excused nearly every miss, and few of its jobs were stale |
| [matrix-market-pairs-off-by-one](bugs/matrix-market-pairs-off-by-one.md) | Pairs beside a Matrix Market file were off by one |
| [mean-over-no-edges-fails-job](bugs/mean-over-no-edges-fails-job.md) | A mean over an empty set of edges failed the job |
| [memory-error-failed-job](bugs/memory-error-failed-job.md) | One flipped bit in a worker's best weights failed the job |
| [metadata-copy-handled-whole](bugs/metadata-copy-handled-whole.md) | Holders read, rewrote and sent their copy in one piece |
| [missing-history-hid-incomplete-archive](bugs/missing-history-hid-incomplete-archive.md) | A missing history piece hid that a step was not archived |
| [missing-label-was-not-repeated](bugs/missing-label-was-not-repeated.md) | `predict` and fine-tuning read the training input's missing label as a target |
| [model-classes-needed-text-labels](bugs/model-classes-needed-text-labels.md) | A model's own class `None` needed `--text-labels` again |
| [model-state-copies-exceed-reservation](bugs/model-state-copies-exceed-reservation.md) | Copies of the model state exceeded the reservation in recoveries and whitened jobs |
| [move-prefetch-exceeds-reservation](bugs/move-prefetch-exceeds-reservation.md) | Members exceeded their reservation while a move was prepared |
| [moved-snapshot-beside-empty-directories](bugs/moved-snapshot-beside-empty-directories.md) | A moved coordinator's snapshot beside two empty directories got no quorum |
| [negative-loss-exported-early-model](bugs/negative-loss-exported-early-model.md) | A negative loss made a job export an earlier, worse model |
| [negative-nan-broke-metrics](bugs/negative-nan-broke-metrics.md) | One job made `/metrics` unparsable |
| [nested-json-crashed-workers](bugs/nested-json-crashed-workers.md) | Nested JSON in an upload crashed workers |
| [new-decoder-got-old-edge-means](bugs/new-decoder-got-old-edge-means.md) | A new decoder's missing edge features got the old model's means |
| [new-decoder-lacked-edge-features](bugs/new-decoder-lacked-edge-features.md) | `--new-output-layer` gave the new decoder no edge features |
| [new-leader-freed-hung-workers-memory](bugs/new-leader-freed-hung-workers-memory.md) | A new leader counted a hung worker's memory as free |
| [new-map-skipped-dropout-noise-limit](bugs/new-map-skipped-dropout-noise-limit.md) | A job on a new partition map used stale rows above the limit on dropout noise |
| [new-rate-kept-speculative-steps](bugs/new-rate-kept-speculative-steps.md) | A resumption with another learning rate continued from unconfirmed stale steps |
| [next-job-replaced-retained-memory](bugs/next-job-replaced-retained-memory.md) | A smaller job replaced a paused worker's retained memory |
| [next-job-started-before-the-release](bugs/next-job-started-before-the-release.md) | A job started on memory that an ended job still held |
| [no-constant-warning-with-ranking-metrics](bugs/no-constant-warning-with-ranking-metrics.md) | A useless link model got no warning with `--metric mrr` |
| [no-leader-while-a-coordinator-catches-up](bugs/no-leader-while-a-coordinator-catches-up.md) | Two running coordinators had no leader while one of them caught up |
| [node-label-names-on-edges](bugs/node-label-names-on-edges.md) | The nodes' `label_names.txt` named the classes of edges |
| [node-lists-split-the-edges](bugs/node-lists-split-the-edges.md) | Link prediction split the edges by lists of nodes |
| [node-text-column-changes-edge-task](bugs/node-text-column-changes-edge-task.md) | A text column of the nodes turned an edge regression into a classification |
| [numbered-header-made-a-weight](bugs/numbered-header-made-a-weight.md) | Below the header `0,1,distance`, the distance became the edge weight |
| [numeric-column-name-as-position](bugs/numeric-column-name-as-position.md) | A column flag took a numeric name as a position |
| [numeric-name-range-as-positions](bugs/numeric-name-range-as-positions.md) | A range of numeric column names was read as positions |
| [old-client-exported-other-weights](bugs/old-client-exported-other-weights.md) | A client of 0.4.0 exported other weights than the job's result |
| [old-leader-changes-missed-holders](bugs/old-leader-changes-missed-holders.md) | The changes of a 0.3.0 leader never reached the holders |
| [old-store-check-missed-late-workers](bugs/old-store-check-missed-late-workers.md) | The check for an old store of 0.3.0 missed machines that started late |
| [old-weights-accept-other-input](bugs/old-weights-accept-other-input.md) | Old or foreign weights were applied to other input without an error |
| [one-worker-received-all-replicas](bugs/one-worker-received-all-replicas.md) | One worker received the second replicas of a whole rack |
| [only-categorical-features](bugs/only-categorical-features.md) | Categorical columns could not be the only features |
| [open-uploads-stopped-checkpoints](bugs/open-uploads-stopped-checkpoints.md) | One user's unfinished uploads stopped other jobs' checkpoints |
| [outbound-firewall-prevents-etcd-restart](bugs/outbound-firewall-prevents-etcd-restart.md) | A coordinator that cannot open connections kept two healthy ones from restarting |
| [outdated-dataset-on-all-participants](bugs/outdated-dataset-on-all-participants.md) | A job succeeded on an outdated copy of its dataset |
| [overloaded-host-silences-workers](bugs/overloaded-host-silences-workers.md) | Workers fall silent on an overloaded host (open) |
| [overwriting-run-kept-earlier-input-rules](bugs/overwriting-run-kept-earlier-input-rules.md) | A run that overwrote an unfinished one kept its input rules |
| [pair-array-rows-follow-sorted-ids](bugs/pair-array-rows-follow-sorted-ids.md) | An array of pairs indexed the sorted IDs instead of the node table |
| [pair-features-exceed-memory-limit](bugs/pair-features-exceed-memory-limit.md) | `prepare` exceeded `--memory-limit` when many pairs copied the features of few edges |
| [pair-features-get-other-mean](bugs/pair-features-get-other-mean.md) | `predict --pairs` filled a missing pair feature with the dataset's mean |
| [pairs-on-dataset-ignored-endpoint-names](bugs/pairs-on-dataset-ignored-endpoint-names.md) | `--pairs` on a dataset reversed every pair |
| [pairs-reversed-against-edges](bugs/pairs-reversed-against-edges.md) | Pair tables were read with their endpoints swapped |
| [parenthesized-negative-loses-sign](bugs/parenthesized-negative-loses-sign.md) | A feature `(1.5)` was read as 1.5 |
| [parquet-edge-columns-selected-by-name](bugs/parquet-edge-columns-selected-by-name.md) | `prepare_parquet` hid edge columns from the importer's rules |
| [parquet-incomplete-split-with-missing-values](bugs/parquet-incomplete-split-with-missing-values.md) | A Parquet part without the split column lost its rows if the column had "none" |
| [parquet-part-without-inferred-split](bugs/parquet-part-without-inferred-split.md) | The rows of a Parquet part without the split column were in no split |
| [parquet-parts-in-byte-order](bugs/parquet-parts-in-byte-order.md) | Parquet parts were read in byte order |
| [parquet-strings-and-durations-as-numbers](bugs/parquet-strings-and-durations-as-numbers.md) | Strings and durations became numbers in edge labels, pair features and sample weights |
| [parquet-unused-column-taken-for-split](bugs/parquet-unused-column-taken-for-split.md) | An unused Parquet column with the value "train" was refused without a remedy |
| [planning-of-pairs-over-http](bugs/planning-of-pairs-over-http.md) | Planning an edge task over HTTP is slow |
| [plateau-after-early-end](bugs/plateau-after-early-end.md) | A plateau that began after the start cost several points |
| [predict-drops-edges-of-link-input](bugs/predict-drops-edges-of-link-input.md) | `predict` with a link model removed 15% of the edges of input files |
| [predict-edges-of-unlabeled-dataset](bugs/predict-edges-of-unlabeled-dataset.md) | `predict` did not score the edges of a dataset without pairs |
| [predict-evaluates-links-that-are-edges](bugs/predict-evaluates-links-that-are-edges.md) | `predict` evaluated links that carried messages |
| [predict-needed-flag-for-negative-weights](bugs/predict-needed-flag-for-negative-weights.md) | `predict` refused the negative weights of its training input |
| [predict-reversed-named-endpoints](bugs/predict-reversed-named-endpoints.md) | `predict` reversed the edges of a table whose endpoint columns were in another order |
| [predict-selected-other-edges](bugs/predict-selected-other-edges.md) | `predict` used other rows of a labeled edge list than training |
| [predict-takes-feature-for-label](bugs/predict-takes-feature-for-label.md) | `predict` takes a feature named `class` for the absent labels (open) |
| [predictor-state-grew-by-doubling](bugs/predictor-state-grew-by-doubling.md) | A high staleness exceeded the reservation |
| [prefetch-missed-dataset-cache](bugs/prefetch-missed-dataset-cache.md) | A worker downloaded its next partition twice |
| [probabilities-were-taken-for-logits](bugs/probabilities-were-taken-for-logits.md) | A captured model that ended in a sigmoid predicted 1 for every label |
| [product-of-parameters-uses-stale-operand](bugs/product-of-parameters-uses-stale-operand.md) | A product of two parameters used the previous pass's operand |
| [progress-overstated-what-was-known](bugs/progress-overstated-what-was-known.md) | The progress named a wrong step and a wrong remaining time |
| [python-client-gives-up-on-gateway-error](bugs/python-client-gives-up-on-gateway-error.md) | The Python client did not retry a proxy's 502 or 504 |
| [python-state-dropped-by-capture](bugs/python-state-dropped-by-capture.md) | Auxiliary losses, counters, generators and gradient hooks were dropped |
| [raised-priority-ends-time-slice](bugs/raised-priority-ends-time-slice.md) | Raising a running job's priority ended its time slice |
| [recovery-repeats-broken-links](bugs/recovery-repeats-broken-links.md) | Recoveries repeated the links that had just failed |
| [refusals-of-ambiguous-input](bugs/refusals-of-ambiguous-input.md) | Misread inputs that are now refused instead of read |
| [refused-sweep-blocks-user](bugs/refused-sweep-blocks-user.md) | The uploads of a refused sweep kept their user from submitting any job |
| [removal-discarded-other-histories](bugs/removal-discarded-other-histories.md) | Giving up one machine discarded the history of another |
| [removed-member-blocks-restart-beside-empty-directories](bugs/removed-member-blocks-restart-beside-empty-directories.md) | A removed etcd member blocks the restart beside two empty directories (open) |
| [replaced-checks-are-less-strict](bugs/replaced-checks-are-less-strict.md) | Fault tests had become less strict |
| [replaced-coordinator-resolves-itself](bugs/replaced-coordinator-resolves-itself.md) | A replaced coordinator that resolved its host name to itself removed its successor's member |
| [replay-from-copied-replicas-failed](bugs/replay-from-copied-replicas-failed.md) | A replay could not continue from the workers' copied files |
| [replay-record-exceeds-reservation](bugs/replay-record-exceeds-reservation.md) | The replay of a long job exceeded its reservation |
| [replay-reevaluates-the-last-step](bugs/replay-reevaluates-the-last-step.md) | A replay replaces the scheduled evaluation of a shortened job's last step (open) |
| [replay-restarted-at-its-last-step](bugs/replay-restarted-at-its-last-step.md) | A replay that restarted at its last step ran past its record |
| [replay-skips-map-at-last-step](bugs/replay-skips-map-at-last-step.md) | A replay did not repeat a new partition map at the job's last step |
| [replay-takes-other-instruction-set](bugs/replay-takes-other-instruction-set.md) | A crash failed a replay on mixed instruction sets |
| [replica-target-stayed-in-own-rack](bugs/replica-target-stayed-in-own-rack.md) | After 3 s without another rack, both replicas stayed in the job's own rack |
| [request-mark-in-later-transaction](bugs/request-mark-in-later-transaction.md) | A repeated request failed although it had taken effect |
| [restart-waited-for-early-machine](bugs/restart-waited-for-early-machine.md) | A cluster that was stopped machine by machine needed one that stopped early |
| [restarts-multiplied-model-replicas](bugs/restarts-multiplied-model-replicas.md) | A rolling restart doubled the replicas of finished jobs' weights |
| [restore-test-raced-with-its-own-jobs](bugs/restore-test-raced-with-its-own-jobs.md) | A test of archives raced with the job that it had restored |
| [restored-leader-key-passed-for-live-leader](bugs/restored-leader-key-passed-for-live-leader.md) | A restored store counted as continuous if its leader key lasted for 8 s |
| [resume-exceeds-job-limit](bugs/resume-exceeds-job-limit.md) | `resume` exceeded the limit of 1,000 unfinished jobs |
| [returned-holder-caused-cache-rebuild](bugs/returned-holder-caused-cache-rebuild.md) | Caches were rebuilt although a returned worker held them |
| [reverse-of-test-link-is-trained](bugs/reverse-of-test-link-is-trained.md) | The reverse of a test link stayed a training link |
| [rollback-after-token-rotation](bugs/rollback-after-token-rotation.md) | A rollback after a rotation of the token dropped every user |
| [rollback-outlasted-cancellation](bugs/rollback-outlasted-cancellation.md) | A cancellation during a long rollback lost the unsaved steps |
| [rollback-reserved-within-start](bugs/rollback-reserved-within-start.md) | A job that could not leave its start reserved memory for a rollback |
| [rollback-state-exceeded-checkpoint](bugs/rollback-state-exceeded-checkpoint.md) | A large model's rollback state did not fit in its checkpoint |
| [row-index-beside-unsorted-nodes](bugs/row-index-beside-unsorted-nodes.md) | A table with only a row index was matched to other nodes |
| [saved-weights-had-two-replicas](bugs/saved-weights-had-two-replicas.md) | The weights of a step that was just saved had only two replicas |
| [score-column-of-other-rows](bugs/score-column-of-other-rows.md) | `predictions.csv` had other pairs' scores |
| [scrub-read-page-cache](bugs/scrub-read-page-cache.md) | The scrub read small files from the page cache |
| [second-check-hid-float64](bugs/second-check-hid-float64.md) | `export_model` accepted a module that needs float64 |
| [selected-feature-refused-as-label](bugs/selected-feature-refused-as-label.md) | An edge task refused a selected node feature that was named `class` |
| [sender-blamed-for-unreachable-targets](bugs/sender-blamed-for-unreachable-targets.md) | A healthy member was excluded after three unreachable replica targets |
| [sent-rows-exceed-reservation](bugs/sent-rows-exceed-reservation.md) | A worker whose rows or pair sources many others read exceeded its reservation |
| [set-up-log-of-wide-features](bugs/set-up-log-of-wide-features.md) | A synchronous job with wide features needed more memory than in 0.3.0 |
| [shared-activation-refused-as-encoder](bugs/shared-activation-refused-as-encoder.md) | `load_model` refused an encoder whose activation is a default argument or a global |
| [shared-crash-discards-victims-steps](bugs/shared-crash-discards-victims-steps.md) | One crash made a job of a lower priority lose its survivors' steps |
| [shortened-cosine-job-rolled-back-at-other-rates](bugs/shortened-cosine-job-rolled-back-at-other-rates.md) | A shortened cosine job rolled back at learning rates that it never had |
| [shrunk-job-never-grows-back](bugs/shrunk-job-never-grows-back.md) | A shrunk job never grew back if memory was tight |
| [shutdown-in-last-step-deadlocked](bugs/shutdown-in-last-step-deadlocked.md) | SIGTERM during the last step hung the job |
| [shutdown-lost-steps-silently](bugs/shutdown-lost-steps-silently.md) | A shutdown gave up unsaved steps without a warning |
| [shutdown-starved-pending-checkpoint](bugs/shutdown-starved-pending-checkpoint.md) | A job kept training after SIGTERM, and starved its pending checkpoint |
| [sigterm-after-a-saved-step-lost-the-next](bugs/sigterm-after-a-saved-step-lost-the-next.md) | SIGTERM just after a saved step lost the next one |
| [silent-holder-blocked-restore](bugs/silent-holder-blocked-restore.md) | One holder that sent nothing blocked a restore |
| [silent-member-blamed-on-disks](bugs/silent-member-blamed-on-disks.md) | A paused worker was reported as a fault of the disks |
| [simulation-seed-reached-cpu-limit](bugs/simulation-seed-reached-cpu-limit.md) | A simulation seed reached its limit of CPU time |
| [single-class-dataset-taken-for-class-zero](bugs/single-class-dataset-taken-for-class-zero.md) | A dataset of one text class was scored and fine-tuned as class 0 |
| [single-class-scored-as-class-zero](bugs/single-class-scored-as-class-zero.md) | `predict` scored labels of a single text class as the model's class 0 |
| [slow-etcd-prevented-elections](bugs/slow-etcd-prevented-elections.md) | No leader was elected while etcd's disks were slow |
| [slow-link-is-never-replaced](bugs/slow-link-is-never-replaced.md) | A member with a lossy or delayed link was never replaced |
| [slow-link-of-two-workers](bugs/slow-link-of-two-workers.md) | A job of two workers kept a member with a lossy link |
| [slow-links-looked-isolated](bugs/slow-links-looked-isolated.md) | Workers whose links were slow to open were excluded as isolated |
| [slow-processor-hid-behind-training-nodes](bugs/slow-processor-hid-behind-training-nodes.md) | A slow processor was not named if its partition had the training nodes |
| [slow-worker-got-whole-share-back](bugs/slow-worker-got-whole-share-back.md) | A worker that was still slow got its whole share back |
| [slurm-coordinator-crash](bugs/slurm-coordinator-crash.md) | `train.sbatch` gave up after its coordinator crashed |
| [slurm-crashed-spare-stopped-saves](bugs/slurm-crashed-spare-stopped-saves.md) | `train.sbatch` saved nothing after its spares crashed |
| [slurm-crashed-workers-behind-503](bugs/slurm-crashed-workers-behind-503.md) | `train.sbatch` restarted coordinators without the workers that they wait for |
| [slurm-deleted-unarchived-steps](bugs/slurm-deleted-unarchived-steps.md) | `train.sbatch` deleted the only replicas of saved steps |
| [slurm-inherited-variables](bugs/slurm-inherited-variables.md) | Variables of the submitting shell misled `train.sbatch` |
| [slurm-node-and-switch-names](bugs/slurm-node-and-switch-names.md) | `train.sbatch` failed on node aliases and on fat trees |
| [slurm-pruned-intact-history-copy](bugs/slurm-pruned-intact-history-copy.md) | `train.sbatch` deleted an intact history piece beside a damaged copy |
| [slurm-pruned-last-history-copy](bugs/slurm-pruned-last-history-copy.md) | `train.sbatch` deleted the archive with the last copy of a history piece |
| [slurm-pruned-later-archive](bugs/slurm-pruned-later-archive.md) | `train.sbatch` deleted the archive of its latest allocation |
| [slurm-time-limit-restarted](bugs/slurm-time-limit-restarted.md) | `--time-limit` started again in each allocation of `train.sbatch` |
| [slurm-trained-past-a-replay](bugs/slurm-trained-past-a-replay.md) | A chained `train.sbatch` trained past the end of a replay |
| [slurm-wait-never-reached-coordinator](bugs/slurm-wait-never-reached-coordinator.md) | `train.sbatch` gave up its allocation after one crash of a coordinator |
| [small-loss-disabled-guard](bugs/small-loss-disabled-guard.md) | A captured loss of small magnitude disabled the guard |
| [snapshot-before-replacement-has-no-quorum](bugs/snapshot-before-replacement-has-no-quorum.md) | Coordinators that were restored from a snapshot from before a replacement never elected a leader |
| [spare-prefetch-exceeded-machine-limit](bugs/spare-prefetch-exceeded-machine-limit.md) | Idle workers loaded shards into memory that a job still used |
| [stalled-job-keeps-workers-from-update](bugs/stalled-job-keeps-workers-from-update.md) | A stalled job kept its workers from a job that waited for an update |
| [stalled-job-never-preempts](bugs/stalled-job-never-preempts.md) | A job that had lost its workers never preempted another |
| [stalled-queue-blocks-leader](bugs/stalled-queue-blocks-leader.md) | One worker's crash blocked the leader for seconds if many jobs were queued |
| [step-records-exhausted-leader-memory](bugs/step-records-exhausted-leader-memory.md) | Reading step records took gigabytes in the leader, and failed for large models |
| [stopping-rule-missed-accuracy](bugs/stopping-rule-missed-accuracy.md) | A job with a stopping rule ran past its reference's last step, and ended up to 11 points behind |
| [string-view-ends-interpreter](bugs/string-view-ends-interpreter.md) | An Arrow table with a `string_view` column ended the interpreter |
| [submitters-dataset-was-outdated](bugs/submitters-dataset-was-outdated.md) | A job succeeded on the submitter's outdated copy of its dataset |
| [survivors-adopted-diverged-weights](bugs/survivors-adopted-diverged-weights.md) | Survivors adopted one worker's corrupted weights |
| [survivors-discarded-steps-after-move](bugs/survivors-discarded-steps-after-move.md) | Survivors discarded their steps after a move |
| [sweep-ignored-malformed-config](bugs/sweep-ignored-malformed-config.md) | A sweep whose `config` was no object trained the default settings |
| [sweep-refused-booleans](bugs/sweep-refused-booleans.md) | A sweep refused booleans for `standardize` and `linear_head` |
| [sweep-retry-duplicated-jobs](bugs/sweep-retry-duplicated-jobs.md) | A retried sweep queued jobs twice |
| [sweep-stored-class-names-per-job](bugs/sweep-stored-class-names-per-job.md) | A sweep blocked the leader, because each job stored its dataset's class names |
| [sweep-timeout-raised-command-error](bugs/sweep-timeout-raised-command-error.md) | `Sweep.wait_for_success` raised `CommandError` at its timeout |
| [sweep-wait-ignored-timeout](bugs/sweep-wait-ignored-timeout.md) | `wait SWEEP --timeout` continued while jobs kept ending |
| [sweep-wait-outlasts-timeout-in-outage](bugs/sweep-wait-outlasts-timeout-in-outage.md) | `wait SWEEP --timeout` ignores its timeout while no coordinator answers (open) |
| [synchronous-result-kept-across-maps](bugs/synchronous-result-kept-across-maps.md) | A replay had another synchronous result than a job that was resumed on other workers |
| [tests-raced-with-limits](bugs/tests-raced-with-limits.md) | Three tests failed now and then |
| [thousand-workers-refused](bugs/thousand-workers-refused.md) | The main job was refused on 1,000 workers of one host |
| [thread-limit-stopped-saves](bugs/thread-limit-stopped-saves.md) | A member that could not start a thread stopped all saves |
| [time-category-depends-on-resolution](bugs/time-category-depends-on-resolution.md) | One time became two categories in parts of two resolutions |
| [time-column-becomes-weight](bugs/time-column-becomes-weight.md) | Unix times became edge weights beside a label column |
| [time-limit-counts-outage](bugs/time-limit-counts-outage.md) | The time limit counted the time in which a job had no worker |
| [train-deleted-its-own-input](bugs/train-deleted-its-own-input.md) | `train --overwrite` deleted the checkpoint or weights from which it started |
| [train-deleted-the-runs-dataset](bugs/train-deleted-the-runs-dataset.md) | `train` deleted the run's dataset, which was its input |
| [train-kept-run-of-other-names](bugs/train-kept-run-of-other-names.md) | `train` kept a finished run after its categories were renamed |
| [training-nodes-made-false-stragglers](bugs/training-nodes-made-false-stragglers.md) | Healthy workers were excluded when the training nodes lay in one region |
| [two-simulation-seeds-fail](bugs/two-simulation-seeds-fail.md) | Two of 5,000 new simulation seeds failed |
| [uniform-column-became-split](bugs/uniform-column-became-split.md) | A column whose only value was "train" became the split |
| [unit-matrix-refused](bugs/unit-matrix-refused.md) | `predict` refused an adjacency matrix whose entries were all 1 |
| [unlabeled-negatives-become-links](bugs/unlabeled-negatives-become-links.md) | Rows `u v 0` without a header became links |
| [unreachable-idle-machine-delayed-saves](bugs/unreachable-idle-machine-delayed-saves.md) | An idle machine that reached only the leader delayed every save |
| [unreachable-voter-of-two-kept-its-vote](bugs/unreachable-voter-of-two-kept-its-vote.md) | One of two voters behind an inbound firewall kept the other coordinators from serving |
| [unreadable-job-directory-stopped-worker](bugs/unreadable-job-directory-stopped-worker.md) | One damaged job directory kept a worker from starting |
| [unsaved-commit-blocked-progress-replies](bugs/unsaved-commit-blocked-progress-replies.md) | After a power cut, one job's unsaved commit made `list` answer 503 without an end |
| [untested-etcd-log-was-rewritten](bugs/untested-etcd-log-was-rewritten.md) | The supervisor appended to the log of any version of etcd |
| [unusable-split-makes-negatives-edges](bugs/unusable-split-makes-negatives-edges.md) | If `predict` could not use a split, the negatives of an edge list became edges |
| [unused-column-reversed-predicted-pairs](bugs/unused-column-reversed-predicted-pairs.md) | An unused column of a DataFrame reversed the pairs of `predict_pairs` |
| [unused-node-labels-are-validated](bugs/unused-node-labels-are-validated.md) | Edge tasks refused a node table because of its unused labels |
| [update-takes-other-worker-count](bugs/update-takes-other-worker-count.md) | A job that waited for an update moved to a worker count that nobody had asked for |
| [users-confirmed-without-holders](bugs/users-confirmed-without-holders.md) | Users were confirmed without any holder, and then lost |
| [waiting-drain-reverts-undo](bugs/waiting-drain-reverts-undo.md) | A waiting `drain` reverted `drain --undo` |
| [waiting-high-job-disables-reservations](bugs/waiting-high-job-disables-reservations.md) | While a job of a higher priority waited, no other job got a reservation |
| [weight-decay-lost-accuracy](bugs/weight-decay-lost-accuracy.md) | With layer normalization and weight decay, a default job was 3 points behind |
| [whole-graph-sum-loses-digits](bugs/whole-graph-sum-loses-digits.md) | A mean over millions of nodes lost its digits |
| [wide-cut-kept-restarting](bugs/wide-cut-kept-restarting.md) | A cut between two large groups of machines restarted a job for 125 failure timeouts |
| [wrong-mtu-prevents-etcd-restart](bugs/wrong-mtu-prevents-etcd-restart.md) | A link that drops large packets prevented a restart of etcd |
