# `load_model` standardized twice if its encoder came from `load_model`

**Found by** an independent retest of earlier fixes.

**Symptom.** Repeating `model = load_model(run, encoder=model)` changed predictions near 1,500 by about 450,000.

**Cause.** The copy of the encoder kept the hooks of the earlier load and got new ones.

**Fix.** The copy loses the earlier hooks. Removing all of them would be wrong for a run that captured a loaded model, because those hooks are part of its program. So `export_model` appends their number to the program's class name, and `load_model` keeps that many.

**Cost.** None.

**Test.** `test_loaded_model_applies_the_standardization` and `test_hooks_that_a_run_captured_stay_in_its_model`.
