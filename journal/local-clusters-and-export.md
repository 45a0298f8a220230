# Local clusters and export

Timings are from a 32-core host that was running other builds and tests (load average 80 to 200), so they are upper bounds.

## Which ports a local cluster gets

**Problem.** Coordinators must be found again after a restart, so their ports are written to `cluster.json` and must stay free while the process is down. Fault tests kill coordinators all the time, with many clusters running in parallel.

| Option | Verdict |
|---|---|
| Bind port 0, record the result | Those ports come from the ephemeral range. While a coordinator is down, any outgoing connection can take one, and 1,000 workers make thousands. |
| A random block outside the ephemeral range | About 5,000 blocks of five ports. Another cluster can still draw the block of a stopped one. |
| A loopback address per cluster (127.x.y.z) | No collisions, but `no_proxy` lists and port forwarding assume 127.0.0.1. |
| **A random block, reserved by a symbolic link to the cluster's directory** | Chosen. The link dangles, and the reservation lapses, when the directory is deleted. Nothing has to be released. |

A port that another program holds fails `cluster up` at once, naming it.

## Which processes `cluster down` stops

The recorded pids are wrong twice over: they miss a process that the user restarted, and the kernel may have reused them. The holder of each directory's lock is right, but misses a node that has just been started and one whose directory was deleted, which fault tests do on purpose. `down` takes the union of the lock holders and the processes whose arguments name one of its directories. Each signal goes through a pidfd, after a check of the process's start time.

Workers stop before coordinators, because only a coordinator can commit the checkpoint that they save on SIGTERM.

1,000 workers and three coordinators: `up` 4.7 s, `down` 0.8 s. Two workers and three coordinators: `up` 0.9 to 1.3 s.

## How `train` leaves nothing behind, and resumes

A cleanup handler does not run on SIGKILL, so the nodes are started with `PR_SET_PDEATHSIG`. They run in their own sessions; otherwise Ctrl-C would reach all of them at once and nobody would order the last checkpoint.

To resume, `train` restarts its stopped cluster instead of exporting and importing a checkpoint. That is the recovery path of every other cluster, and needs no last step before a SIGKILL. The input is prepared again and compared by the dataset's checksum, since modification times miss files that import flags name. With 3,000 nodes, 4 workers and 400 steps, the whole command takes 2.3 to 3.0 s, of which the job is 1.5 to 1.9 s.

Mistakes found after the first version:

- `fmt::print` throws when the write fails. Ctrl-C on `train 2>&1 | tee log` also ends `tee`, so the line "Saving a checkpoint" would have skipped the checkpoint. Messages on standard error now ignore failures.
- Repeating an interrupted `train --overwrite` started from step 0. It now discards only a run that differs or has finished.
- A bar and the job's details need about 90 columns, and the time left was cut off at 80. The bar has two lines.

## Export in bounded memory

Results arrive by partition and must be written in input order, which is a random permutation. The embeddings of 300 million nodes are 300 GB.

| Option | Verdict |
|---|---|
| Parse each piece with protobuf | One real-size partition's embeddings (4.8 GB) exceed its 2 GiB limit. The piece is read field by field instead. |
| One write per row, or a mapped file | Not built. Once the file exceeds memory, every page is read and rewritten once per row in it. |
| **Distribution sort inside the output file** | Chosen. Rows are appended to their 64 MiB region, then each region is ordered in memory. It needs 4 more bytes of disk per row, and proves that every row arrived exactly once. |

One million nodes with 256-wide embeddings and scores (1.09 GB, four partitions): 3.0 to 3.4 s, peak resident size 490 to 530 MB, most of it four regions being ordered at once.
