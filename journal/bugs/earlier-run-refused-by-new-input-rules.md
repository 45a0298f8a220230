# A run of 0.4.0 did not resume under the new rules for input

**Found by** an independent retest of earlier fixes.

**Symptom.** The repeated command was refused for categories such as `1.1` and `1.10`, and for given undirected links, although 0.4.0 had read them correctly.

**Cause.** Ambiguous input newly needs a flag. The earlier directions of links were repeated only if half were ascending, even if the negatives had the same order, and a negative in two splits was always moved.

**Fix.** If the input of an existing run is refused, or may give another dataset under the earlier rules, `train` prepares it once more without the refusals that 0.4.0 lacked, and with the category `Nan` as missing. It accepts the result only if it has the run's checksum, with a warning if the input was refused. Directions are compared with those of the given negatives, and repeated negatives stay. An input that is now read differently without any ambiguity, such as reversed pairs, stays refused, because its run was wrong.

The first fix searched the refusal's text for a flag and assumed a value for it. That covered neither column selectors, `--header`, `--pair-columns`, `--nodes` and empty rows, nor `Nan`, which causes no refusal. Continuing on the run's stored dataset was rejected: 0.4.0 recorded neither the input files nor their flags, so a changed flag would be ignored.

**Cost.** Such a resumption prepares the input twice. A changed input with categories is prepared three times.

**Test.** tests/e2e/continuation/test_earlier_input_rules.py, with the checksums that 0.4.0 gave. Its eleven inputs were also trained and interrupted with that release, and then resumed.
