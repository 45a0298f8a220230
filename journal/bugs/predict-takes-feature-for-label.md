# `predict` takes a feature named `class` for the absent labels (open)

**Found by** an independent test of the clients. After `train --label-columns state`, a later table without `state` is refused for its feature names. `--feature-columns` gives the right result, with a warning about the labels.

**Cause.** Without selected labels, a column with a default name of labels is no feature. A model records only hashes of its feature names.

**Why it is open.** The importer cannot tell whether training used that column before it has expanded vectors and categories. Preparing the input a second time, with such columns as features, would be sound. But every table that merely lacks a feature would be read twice before its refusal, which could then be about the label column. No change was made for a refusal that one flag avoids.

**Test,** expected to fail: `test_predict_without_labels_keeps_a_feature_named_class`.
