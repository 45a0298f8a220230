# A fine-tuned run could not continue from its checkpoint

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** `train INPUT --resume-from RUN_DIR` was refused for another checksum if the run had begun with `--initial-weights` of more classes than the input has.

**Cause.** The weights had decided the class indices and the split seed, and `--resume-from` excludes `--initial-weights`.

**Fix.** `--resume-from` and `--replay` repeat the preparation that the RUN_DIR's `model.safetensors` records. An archive has no such file, so its manifests carry the same record. No flag could supply the model's means of missing values.

**Test.** `tests/e2e/export/test_repeated_preparation.py`: `test_a_fine_tuned_run_on_a_subset_of_the_classes_continues_from_its_checkpoint`. For archives, `test_an_archive_of_a_fine_tuned_run_accepts_its_input`.
