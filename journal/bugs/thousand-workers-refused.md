# The main job was refused on 1,000 workers of one host

**Found** by the benchmarks of 0.4.0, which reserved 139 MiB per worker, or 136 GiB on a host with 126. Its real use had not been measured.

**Cause and fix.** The estimate was too high. After the corrections of this release, such as [that of the connections](connections-missing-from-reservation.md), it is 117 MiB, and the job is admitted. Their separate effects on this job were not measured.

**Test.** `python -m bench.worker_memory`, outside the suite. In its first run, the highest peak was 86 MiB. Every peak stayed within the reservation through checkpoints, a killed worker and the move to 999 workers. The survivors kept step 131, although step 116 was the last one saved. The model's accuracy was not checked.

An earlier attempt reached its first checkpoint, and then failed in the script, which asked only the first coordinator for the reservation and got status 503.

**Uneven partitions.** Every worker reserved what the largest partition needs, and the host used 53 of the reserved 115 GiB. So a job whose partitions fit together could still be refused. Now a job's *k* workers in one pool reserve the memory of its *k* largest partitions. That is the sum on one host, and holds for any assignment. Each worker's own partition would be tighter on several hosts, but placement, spares and the exchange of partitions after a failed run would all have to solve a bin packing. It costs up to two numbers per partition in a job's layout. The tests are `test_host_admits_a_job_whose_partitions_fit_together` and `UnevenPartitionsTest`. A second run of the main job, after that change, passed too; [the benchmarks](../../docs/benchmarks.md#other-jobs) have its figures.

**Still open.** With 31 workers per core, the leader changed once in the first run's six minutes without a fault, and five manifests took long enough to show the job as `stalled`, for up to 15 s. The second run had one such stall. The causes [are unknown](overloaded-host-silences-workers.md).
