# TOML refused `linear_head = true`

**Found by** a review, as a lead.

**Symptom.** The error was `linear_head is true, expected a string`, and likewise for `standardize`.

**Cause.** These two switches are strings, because they have further values.

**Fix.** They accept booleans for `on` and `off`.

**Test.** `test_every_job_flag_has_a_toml_form`, which failed without the fix.
