# A run of 0.4.0 did not resume under the new rules for input

**Found by** an independent retest of earlier fixes.

**Symptom.** The repeated command was refused for categories such as `1.1` and `1.10`, and for given undirected links, although 0.4.0 had read them correctly.

**Cause.** Ambiguous input newly needs a flag. The earlier directions of links were repeated only if half were ascending, even if the negatives had the same order, and a negative in two splits was always moved.

**Fix.** If the input of an existing run is refused, `train` retries with the value that 0.4.0 assumed for the flag that the refusal names. It accepts the result, with a warning, only if it has the run's checksum. Directions are compared with those of the given negatives, and repeated negatives stay. Refusals that ask for a column selector, `--header` or `--nodes` have no such fallback.

**Cost.** Such a resumption prepares the input once more for each assumed flag.

**Test.** tests/e2e/continuation/test_earlier_input_rules.py.
