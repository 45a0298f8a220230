# Journal

## Bug notes

| File | Subject |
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
| [rollback](bugs/rollback.md) | A store that was emptied or rolled back |
| [operations](bugs/operations.md) | Creating clusters, drains, upgrades and the Slurm script |
| [api](bugs/api.md) | Routes, authorization, request limits and the dashboard |
| [tests](bugs/tests.md) | Tests, the simulation, the promise checker and the build |
