# Checkpoint storage: names that carry checksums

## Problem

A worker may return with an empty, old or damaged directory, and must tell the leader quickly what it holds. A
lab-sized partition stores several GB, so reading everything before the first heartbeat would delay a recovery.

## Options

| Option | Consequence |
|---|---|
| Plain names, checksums only in the manifest | A restarted worker must read every file before it can list it. Most workers hold no manifest, so they cannot scrub |
| Plain names and an index file | Two files must change together, and the index can itself be old or damaged |
| **The checksum in the file name** | The inventory is one directory listing. A file can be scrubbed by itself. Repeated and concurrent writes of one piece are harmless |

The manifest and the highest generation are stored as pieces too, so one writer, one scrubber and one deletion
path serve all three. A worker lists a file before it has re-read it, which is safe because every reader verifies.
The price is one failed generation when a restore finds both listed copies damaged.

Only the leader decides that a cache is lost. The first design let the worker rebuild after its own timeout, but a
worker cannot tell a restarting holder from a destroyed one. Now it reports a failure, and the leader, which sees
all inventories, omits the piece.

The archive needs no leader, because an allocation's end may kill the coordinators first. Letting one worker fetch
and write everything was rejected without a trial: 64 caches of several GB through one link do not fit in the 30 s
between SIGTERM and SIGKILL.

## Faults found

- **An ancestor directory was not synced again after a failed sync.** The retry saw that it existed and skipped it,
  and a power loss then dropped a reported piece. A test on the in-memory file system found it. Every ancestor is now
  synced each time a job's directory is first used.
- **Two partitions that completed an archive together** left a temporary manifest in the published directory. The
  loser of the rename now removes it.
- **Running out of memory while encoding a piece** destroyed the moved payload, and the retry would have stored an
  empty one with a valid checksum. Found by reading; the payload now moves last.
- A replica target that changed only its machine was not seen as a change.

## Evidence

Six clusters of real processes ran 12,000-step jobs on 4 workers under 190 random faults in all: SIGKILL and SIGTERM
of one, two or all processes, pauses, wiped directories, and damage to every file of one worker. They went through 143
recoveries with no cache rebuild, and each ended with its undisturbed run's digest.
