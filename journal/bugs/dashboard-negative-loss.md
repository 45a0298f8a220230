# The dashboard drew a negative loss outside its chart

**Found by** an independent test of the clients, with a captured Poisson loss.

**Cause.** The axis never began below 0.

**Fix.** It does if a value is negative.

**Cost.** None.

**Test.** `test_negative_loss_is_within_the_chart`.
