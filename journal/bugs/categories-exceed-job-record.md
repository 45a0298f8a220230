# `prepare` accepted more categorical columns than a job can record

**Found by** an independent test of the importer.

**Symptom.** With 3,000 categorical columns, `train` refused the dataset and advised to number its labels.

**Cause.** The importer limited each table's categories, but not the columns' names or the sum over derivations.

**Fix.** `prepare` measures the description that a job records, against the coordinator's own limit.

**Cost.** None.

**Test.** `test_prepare_accepts_only_as_many_categorical_columns_as_a_job_records` in tests/e2e/importing/test_categorical_columns.py.
