# A range of numeric column names was read as positions

**Found by** an independent retest of earlier fixes.

**Symptom.** With the header `id,1,2,3,4,label`, `--feature-columns 1-4` selected `id,1,2,3`.

**Cause.** Only the whole selector was compared with the names.

**Fix.** A range whose numbers are all names of other columns is refused. `name:1-4` and `position:1-4` decide.

**Cost.** None.

**Test.** `test_range_of_names_and_of_other_positions_needs_a_prefix`.
