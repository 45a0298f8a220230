# A directory of features was ignored

**Found by** the outside check of 0.2.0 (inputs). With features/data_0.csv, all nodes got degree features without a
warning.

**Cause.** Only names that start with `part` counted as parts, and other directories were not listed as unused.

**Fix.** Files whose names differ only in numbers are parts. Any other entry with a role's name is reported, and so
reaches the refusals for unused features and splits.

**Test.** `test_directory_with_a_role_name_is_read_or_reported` in tests/e2e/importing/test_part_files.py.
