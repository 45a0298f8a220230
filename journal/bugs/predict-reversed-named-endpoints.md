# `predict` reversed the edges of a table whose endpoint columns were in another order

**Found by** an independent test of the clients. After training on `upstream,downstream`, the same edges as `downstream,upstream` had an accuracy of 0.49 instead of 0.997.

**Cause.** The model recorded the endpoints' names, but only tables of pairs followed them.

**Fix.** They are the default endpoints of the model's later edge tables. If one of them is still the other endpoint, as in a prepared dataset, the input is refused without `--allow-mismatch`.

**Limit.** A model of 0.4.0 has no record.

The first version let the model's names override the default names. An independent retest showed that `from,to` then selected opening hours beside `source,destination`, and that `dst,src` refused pairs without a header. Letting default names always decide then misread `caller,callee,from,to`. They now decide only if the model's names are default names of the same roles, or absent from the table. If positions would decide and training had reversed them, the table is refused without flags. `test_default_names_of_endpoints_decide_as_in_training`, `test_selected_endpoints_of_training_precede_default_names` and `test_reversed_positions_of_endpoints_must_be_repeated` show these.

**Cost.** None.

**Test.** `test_endpoints_have_the_names_of_the_training_input`.
