# One damaged job directory kept a worker from starting

An independent test overwrote 8 bytes of a directory block. The worker exited at every start, which hid the intact replicas of other jobs.

**Cause.** The store listed each job's files in its constructor, outside any error handler.

**Fix.** A failed listing hides only that directory, and a failed `stat` only that file. The store lists them again at doubling intervals, since the error may pass. Before it writes a new piece of that job, it renames a directory that is still unreadable to `<job>~unreadable`.

**Cost.** Such a directory stays until an administrator deletes it.

**Test.** `UnreadableDirectoryOrInodeHidesOnlyItsOwnPiecesUntilItRecovers`.
