# A dataset of one text class was scored and fine-tuned as class 0

**Found by** an independent test of the clients. Release 0.4.0 reported no metrics, and refused to fine-tune.

**Cause.** A dataset does not record the name of its only class. The [rule for absent last classes](absent-last-class-dropped-metrics.md) took it for the model's first.

**Fix.** That rule needs at least two classes. Recording the name would not have helped stored datasets.

**Cost.** A dataset whose labels really are all 0 gets no metrics, as in 0.4.0. Its input files do.

**Test.** `test_a_dataset_of_a_single_class_is_not_taken_for_the_first_class`.
