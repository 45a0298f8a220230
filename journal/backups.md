# Backups that outlast the checkpoint interval

**Partly superseded:** URLs without an expiry, which now last one hour.

With the API port limited to 20 Mbit/s, exports of a running job's 28 MB checkpoint failed: the next checkpoint replaced the pieces during the download. All bytes also crossed the leader, in both directions.

## Keeping the step

| Option | Consequence |
|---|---|
| Retain a step for a minute after any read | Needs no new route, but every export then occupies disk space after it has ended, and a slow request lets the step lapse |
| Read the manifest, then ask to retain its step | With short intervals, the step is gone before the second request |
| One request returns the manifest and leases its step | Chosen. The lease is in the cluster's record, so it outlasts a leader; its deadline is only in memory, so a renewal writes nothing |

Any user may export any job, so leases are limited to four steps of one job. They still occupy the workers' disks.

## Bypassing the leader

| Option | Consequence |
|---|---|
| Clients speak the replica protocol | They would need the nodes' credentials |
| Workers check users' tokens | Every worker would see the administrator's token |
| An HTTP port on each worker, with URLs that the leader signs | Chosen. A URL names one immutable file and a method, so it needs no expiry and no clock |

The port passes each request to the worker's own `ReplicaServer`. That costs a local connection, but verification, the removal of damaged replicas and upload state exist only once. For an archive, the signed URL also names a directory below a dataset root, from which the worker reads the range. That read is on the HTTP thread, so a blocked shared file system does not delay replication.

With both changes, 3 of 3 exports succeed under the same limit, each in about a second, because the bytes avoid the limited port. The lease alone is covered by a test that holds an export for 13 s across a new checkpoint and a restart of the leader. Throughput at hundreds of gigabytes was not measured.

## The rules of archives in 0.4.0

Every worker must see the archive directory at the same path, as on a shared file system. Workers write their own
pieces into a hidden `.partial-*` directory, and the last one adds the manifest and renames it, so a visible checkpoint
is complete. At most two incomplete ones stay. History pieces are hard links to the verified ones of the previous
checkpoint, or else copies. A checkpoint replaces older ones once it is saved, and a final one at once. After a recovery or
a restore, the job may continue from below its highest archived step. That checkpoint stays until the job reaches its step again, or,
if it is final, until the job passes it.

No step needs a history piece, so a job outlives their loss; export it with `--recent-history`. A commit waits one failure
timeout for the repair of one. An archive omits one that partition 0 has not received within half a failure timeout, and
`archive_error` names it until a later checkpoint has it. `--resume-from` warns of a missing or damaged one.

Coordinators and workers must mount it. The leader creates the job's marker there, and the submission is refused if other coordinators answer but none sees the marker. A leader that alone lacks the mount resigns. A single coordinator has no such comparison, so its view of the path counts. After you move or replace the directory, `cancel` the job and `resume` it with `--archive-directory`.
