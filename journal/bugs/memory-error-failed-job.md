# One flipped bit in a worker's best weights failed the job

An independent test flipped a bit in a part of the model state that no step compares. At the next checkpoint the job failed with "the receipts disagree", although its saved step was intact.

**Cause.** The leader treated every disagreement between receipts as a defect of the job.

**Fix.** Different models are a fault of the generation. The job returns to its saved step, and no survivor offers a state until the next commit. The members outside the majority are named and charged with a fault, so a worker with bad memory is soon excluded.

**Cost.** The steps since the saved one are repeated.

**Test.** `DifferentModelStatesReturnTheJobToItsSavedStep` and `RefusesPartitionsWithDifferentWeights`.
