# `submit` failed if a worker was lost during its upload

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** `--replay` and `--resume-from` exited with "start the upload again".

**Cause.** The client could not tell this conflict from a final one.

**Fix.** The reply has the `condition` `upload_lost`, and the client makes up to five uploads.

**Test.** `test_upload_starts_again_after_the_loss_of_a_target`, which fails on 0.2.0.
