# After a rollback, an older generation's checkpoint of the saved step was never deleted

The simulation's cleanup checker found it in two seeds, before the code was released.

**Cause.** Checkpoints that an absent worker may know as saved were kept unless the job saved a higher step. A job that ends at the same step never does.

**Fix.** They are compared by step and generation, as manifests are. The manifest of an older generation would not be adopted.

**Test.** Seeds 97 and 198 of that build.
