# The disk probe keeps the size of a write that nobody repeats

**Found by** a review of the code, and reproduced with real processes.

**Symptom.** Two workers had disks of 8 MiB. `submit --resume-from` uploaded a model piece of 12 MB, and gave up. A minute later the receiving worker was still excluded with `No space left on device`, and `drain --undo` did not readmit it. A small job was refused for lack of a second disk.

**Cause.** `StorageMonitor` reports its error until it can write as many bytes as the failed file had reached, at most 256 MiB. It does not learn that the upload or job has ended. So only a disk with under 256 MiB free is affected, until space is freed or the worker restarts.

| Option | Why not |
|---|---|
| Let the size expire | The usual disk with under 256 MiB free is really full. Each trial would cost a running job a recovery, and perhaps its digest |
| Ignore the size of uploads | A deleted job has the same effect |

**Fix.** The monitor keeps the sizes by job, and the leader tells a worker with a storage error which jobs may still write. Any other size counts for half a failure timeout after its last failure. An upload or a repair chooses another worker in that time. The first version applied the list only when a directive arrived. The leader sends no unchanged directive, so a second failed upload kept its size.

**Test.** `test_worker_is_usable_after_an_abandoned_upload_that_exceeded_its_disk`.
