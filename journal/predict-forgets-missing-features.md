# `predict` forgot `--missing-features`

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** A model trained with `--missing-features zero` got column means in `predict`, and fell from 99.0 to 93.2% on the same files.

**Cause.** Nothing recorded the flag.

**Fix.** The dataset records `missing_features` outside its checksum, and `repeat_preparation` applies it unless the user gives another value. A first version also recorded `mean`, which gave one table different manifests through Python and through `prepare`. It needs no record, since without the flag an input gets the mean or is refused. The means themselves were [recorded later](predict-used-other-means.md).

**Test.** `tests/e2e/export/test_repeated_preparation.py`: `test_predict_and_initial_weights_repeat_a_flag_of_training`.
