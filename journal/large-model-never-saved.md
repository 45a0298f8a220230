# A model above 2 GiB was accepted and never saved

**Found by** the outside check of 0.2.0, in sizes.

**Symptom.** The job trained, failed at its snapshot, restarted from step 0 and had a healthy worker excluded.

**Cause.** The model state is one protobuf message, and admission did not bound it.

**Fix.** Admission counts every array that the state may come to hold: 7 with weight averaging, otherwise 5. That allows 74 or 104 million weights. Some short jobs above this did save in 0.2.0, and are now refused.

**Test.** `JobAdmissionTest.RefusesAModelWhoseCheckpointCannotBeStored`, which failed without the check.
