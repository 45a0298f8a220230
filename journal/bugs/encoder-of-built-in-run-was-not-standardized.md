# `load_model(encoder=)` omitted the standardization of a built-in model

**Found by** an independent test of the clients. A stock `GraphSAGE` had the run's keys, and an accuracy of 48% instead of 99.5%.

**Cause.** The hooks read the standardization of a captured run. That of a built-in model is an argument of its extended class.

**Fix.** If the run needs the options of an extended class, an encoder without its `standardization` is refused. Adding the hooks would still have lost options such as `residual`.

**Cost.** Such a caller must omit `encoder`.

**Test.** `test_encoder_without_the_standardization_of_a_built_in_model_is_refused`.
