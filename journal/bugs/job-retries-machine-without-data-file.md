# A job kept retrying the one machine that still could not read a data file

**Found by** a review of the journal's open items, and reproduced by an independent test of recovery from faults. The file was missing on three machines and returned to two. The job stayed on the third.

**Cause.** The fault counted as common to all machines, so none was excluded, and all ranked equally for the next attempt.

**Fix.** The placement prefers the machine on which a run of the job failed longest ago, so the attempts rotate. Probes that read the data files would cost a read of the dataset on every worker.

**Cost.** During a common outage, each attempt loads the shards on another machine.

**Test.** `FailedAttemptsTest.JobTriesEveryMachineAfterACommonInputError`.
