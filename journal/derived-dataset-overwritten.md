# Copying over a dataset damaged those derived from it

**Found by** the outside check of 0.2.0 (inputs). `cp -r new/. source/` changed three files of the derived dataset.

**Cause.** They were writable hard links.

**First attempt.** Linked files became read-only, which does not stop root.

**Fix.** Unchanged files are reflinks where the file system has them, and otherwise copies. Cost: without reflinks, as on
ext4, each derived dataset takes a whole dataset's disk space, where new labels took 6%. With 5 million nodes
they took 5 to 6 s and 1,151 MB on busy cores, against about 1 s and 62 MB in an earlier measurement. Only the copies were tested.

**Test.** `test_copy_over_a_dataset_leaves_a_derived_one_unchanged` in tests/e2e/importing/test_derived_datasets.py.
