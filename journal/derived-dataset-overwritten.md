# Copying over a dataset damaged those derived from it

**Found by** the outside check of 0.2.0 (inputs). `cp -r new/. source/` changed three files of the derived dataset.

**Cause.** They were writable hard links.

**Fix.** A linked file becomes read-only, or is copied if that fails. Permissions do not stop root; the checksums then
detect the damage. Always copying would cost a whole dataset's disk space for each set of labels.

**Test.** `test_files_shared_with_a_derived_dataset_are_read_only` in tests/e2e/test_import_completeness.py.
