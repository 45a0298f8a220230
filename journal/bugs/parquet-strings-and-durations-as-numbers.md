# Strings and durations became numbers in edge labels, pair features and sample weights

Found by an independent test of the importers. The string class "-1" became unlabeled. Durations were stored in each part's own unit, so labels differed by a factor of 1,000.

**Cause.** Each kind of table chose its own type checks, and pairs had almost none. Other types were cast to text, which the binary parsed.

**Fix.** Each column has a `Role`, from which `ParquetTable.write_table` derives its checks and its conversion. String labels are classes, and durations are refused. Passing `--text-labels` to `predict` too was wrong: it refused the string "1" for a model with numbered classes, and `predict` already follows the model. Strings of digits as sample weights or pair features now need a conversion.

**Tests.** `test_table_has_equal_values_in_every_role_and_format`, `test_duration_is_no_number`, `test_prediction_reads_string_labels_as_training_did`.
