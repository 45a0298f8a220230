# Survivors adopted one worker's corrupted weights

A review suspected it, and an independent test of storage showed it by flipping one bit in a survivor during an outage. The job succeeded with other digests, and `digest_comparable` was true.

**Cause.** Among the offers of the highest step, the highest hash won, even against a majority.

**Fix.** If those offers differ, the job returns to its saved step, and the survivors forget them. A majority was not used: two survivors have none, and the saved step is always right. A trainer also offers nothing if its weights no longer have their step's digest, which covers a sole survivor's weights, though not its optimizer state.

**Cost.** One more hash of the weights per recovery and per evaluation.

**Test.** `DifferentOffersOfTheHighestStepAreNotUsed`.
