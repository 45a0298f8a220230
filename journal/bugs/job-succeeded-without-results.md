# A job succeeded although the leader knew that its results were lost

An independent test of storage emptied both holders of a partition's results while the job waited for the fifth replica of its weights. The job became `succeeded`, with `data_state` `incomplete`.

**Cause.** The results were checked only at the commit. Waiting for them would have hung, because no generation follows a final commit.

**Fix.** A job whose results have no holder before its success returns to the queue, and computes them from its final step, as a job does that is resumed at that step. Results that are lost after the success are still computed by `export`.

**Cost.** Such a job needs workers once more.

**Test.** `ResultsThatAreLostBeforeTheSuccessAreComputedAgain`.
