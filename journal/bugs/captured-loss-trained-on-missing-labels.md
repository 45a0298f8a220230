# A captured loss that masked `labels != -1` trained on the missing labels

**Found by** an independent test of the clients. The job reached 64% instead of 95%.

**Cause.** `prepare` turns a multilabel input's -1 into NaN, but the export verified the loss on the example's -1.

**Fix.** The export does not know the task, so it cannot convert the labels. If they are a matrix of 0, 1 and one negative value, it also computes the losses with NaN for that value. It refuses them if they differ from the example's, and equal those with 0 or 1 in its place.

The first version refused every finite difference, and knew only -1. An independent retest found that it refused a correct loss that masks NaN, and missed -100.

**Open.** A positive marker such as 255 is not checked, because 0, 1 and 2 may be the real targets of an ordinal loss. Neither is a marker that the sampled rows lack. A retest also passed a loss that gives NaN the target of 0 and the weight of 1, which the first version refused. A test of the gradients at the missing labels would find that loss, but miss one with a penalty on all scores; it was not tried.

**Cost.** A loss that takes NaN for 0 on purpose needs an example without negative labels.

**Test.** `test_loss_must_treat_a_missing_label_as_it_treats_the_marker_of_the_example`, whose case `255` is expected to fail, as is `test_weighted_loss_that_masks_only_the_marker_is_refused`.
