# Partition columns of Parquet directories were lost

**Found by** the outside check of 0.2.0 (inputs). With split=train/ directories, a split was drawn, and 118 of 196 test
nodes were trained on.

**Cause.** Only the files were read.

**Fix.** `key=value` directories below the given paths' common ancestor are columns. Arrow's own inference has only
integers and strings, so it would lose bool masks. A key is a feature [only if selected](partition-keys-as-features.md).

**Test.** `test_partition_directories_are_columns` in tests/e2e/python_client/test_python_conversion.py, which fails on 0.2.0.
