# Python's empty `class_weights` did not override a TOML file

**Found by** an independent test of the clients, as a lead.

**Symptom.** The job trained with the file's class weights.

**Cause.** Empty values were not passed on, except that of `archive_directory`.

**Fix.** An empty `class_weights` is passed on too.

**Test.** `test_empty_class_weights_override_the_toml_file`, which failed without the fix.
