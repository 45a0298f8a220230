# New checkpoints could fill the disks that workers share with coordinators

It was a documented limit: only repair left space free. With two such disks full, etcd cannot write, and only a leader can order deletions.

**Cause.** A reserve for checkpoints had been rejected, because the 1 GiB of repair would refuse jobs that fit.

**Fix.** Every write of a job's files leaves 20 MiB free, a little more than a coordinator needs, and otherwise fails as on a full disk. The check is per block, since several transfers write at once. File systems below 128 MiB have no reserve.

**Cost.** One `statvfs` per block, and 20 MiB per disk.

**Test.** `test_new_checkpoints_leave_space_for_coordinators_on_shared_disks`.
