# `export_model` accepted a module that needs float64

**Found by** an independent test of the clients. The module computed a variance of coordinates in float64, and 46% of the job's predictions differed from its own.

**Cause.** A failed verification is repeated in float64, to excuse deep models that amplify rounding errors. That also ran the program in float64, which no job does.

**Fix.** The first failure stands if the module itself made a float64 tensor that is no constant. The first version counted only rows of nodes or edges, and an independent retest passed it with `mean(dtype=torch.float64)`.

**Cost.** A deep model with such a cast loses the second check, until the cast is removed.

**Test.** `test_module_is_refused_only_if_its_result_needs_float64`.
