# A marker file identifies the archive directory

**Problem.** A job succeeded with neither an archive nor an `archive_error`. Its only worker had a writable local directory where the shared file system belongs, found all pieces there, and published them. With several workers, no one finds all pieces, which was already reported. `test_a_job_whose_only_worker_lacks_the_mount_reports_it` reproduces it with a tmpfs in each worker's mount namespace.

Only the last option was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| Compare device, inode or file system IDs | They may differ between the clients of one network file system |
| The leader looks for each published checkpoint | A blocked mount delays commits, and the leader may share the worker's machine |
| One lasting ID per archive directory | `cp -a` to a new file system, which is then mounted over the original, leaves both with that ID |
| The client creates a marker | A client need not have the mount or the cluster's account |
| **The leader creates a marker for each submission** | One empty file per submission stays. A deleted directory is an error, whereas workers used to create it again: they cannot tell it from a lost mount |

A worker checks the marker before each attempt, so that it does not fill its own disk, and after it, since the mount may vanish in between.

**The leader's own view** may be the wrong one. So another coordinator must see the marker, unless none answers. If none sees it, or the leader cannot write it, the others are asked in turn to create a second marker unless it exists. If one finds it, two of them share the directory, and the leader resigns. Otherwise the submission is refused without a failover. With one coordinator down and the other two disagreeing, nothing shows which is right, so that is a refusal too. A single coordinator is trusted.

**Moved archives.** `train` refused a RUN_DIR that had moved with its archive, because the job's record has the absolute path. Ignoring the difference would archive at the old path. Submitting the checkpoint again would give the job another ID, and make `--resume-from` ambiguous. A resumption now takes `archive_directory`, with the checks and the marker of a submission, and sets `archive_error` if the saved step is not there. Without that key it keeps the marker, so a restart without the mount does not adopt the empty mount point.
