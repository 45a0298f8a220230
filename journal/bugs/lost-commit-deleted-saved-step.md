# A step without any replica was reported as saved, and the saved weights were deleted

An independent test of storage disconnected three idle machines of five during a checkpoint, so that it was committed but not saved. The job's two machines then failed for good, and the others returned. `saved_step` rose to the lost step, and they deleted the only weights that remained.

**Cause.** The leader checked a checkpoint's pieces at its commit. It marked the step as saved, however much later, once two machines had the manifest. No path led back to the previous manifest.

**Fix.** The save checks the present inventories. That alone would block the job for ever, so `unsaved_commit.cc` resolves each kind of missing piece:

- Without the model or a new history piece, the commit is revoked. Workers refuse a step below their highest manifest, so the job's record lists the revoked commits, and each worker replaces such a manifest with the saved one.
- Without a cache, the step is saved as a survivor checkpoint would be.
- A later complete checkpoint replaces a commit that repair cannot complete.

The leader also allows no deletion while the saved weights have no live holder, since a returning machine may have the last earlier ones. After a restart of all coordinators, a committed step may have been reported as saved. It is then revoked only once every holder has returned without it or was removed; the alternative is a job that answers 503 for ever.

**Failed attempts.** Treating a revoked manifest as that of an abandoned history would have deleted all the job's files on its holders, including the saved weights. The simulation then found three mistakes in the first version. A replaced commit was not listed as revoked, so workers refused the saved step for ever. Workers deleted the revoked manifest before they had the saved one again. And the leader crashed in some seeds; it had kept orders to copy the manifest of a revoked first commit.

**Cost.** A job whose committed weights are away for three failure timeouts repeats the steps since its saved one.

**Test.** `UnsavedCommitTest`, and `SavedStepSurvivesTheLossOfALaterCommit`, whose fault destroys a piece between a commit and its save. The retention checker now requires later weights on some disk before a saved step's last replica is deleted.

**The simulation finds it in 0.4.0.** The changes of commit cb9b66ec to `tests/simulation` alone were applied to 11fad055. `SavedStepSurvivesTheLossOfALaterCommit` then failed in 36 of its 40 seeds. In 33, a piece of a step that was reported as saved was on no disk: 23 models, 7 caches and 3 history pieces. In 3, a worker deleted the last replica of the saved weights while no disk had later ones.
