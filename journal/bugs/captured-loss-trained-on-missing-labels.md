# A captured loss that masked `labels != -1` trained on the missing labels

**Found by** an independent test of the clients. The job reached 64% instead of 95%.

**Cause.** `prepare` turns a multilabel input's -1 into NaN, but the export verified the loss on the example's -1.

**Fix.** If the example's labels are a matrix of -1, 0 and 1, the export also computes the losses with NaN for -1, and refuses finite ones that differ. It does not know the task, so it cannot convert the labels, and it accepts losses that become NaN, as a regression's do.

**Cost.** A regression on exactly those three values whose loss masks NaN needs other example targets.

**Test.** `test_loss_must_treat_a_missing_label_as_it_treats_the_marker_of_the_example`.
