# `load_model(encoder=)` ignored the job's standardization

Found by an independent test of the Python package. After `--standardize on`, the job's scores had an RMSE of 20.5, and those of the loaded model 2,566.

**Cause.** Built-in classes get the standardization as an argument. The copy of a user's module got nothing.

**Fix.** Hooks on the copy standardize `x` and `edge_attr`, also within `data`, and restore the targets' units. `Results.load_model` has the parameter `encoder` too. Code that applied the transform around `load_model` must drop it.

**Test.** `test_loaded_model_applies_the_standardization`.
