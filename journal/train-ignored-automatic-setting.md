# `train` ignored an added or removed `--synchronous-steps`

**Found by** an independent test of the clients.

**Symptom.** Of two `train` commands with one `--output`, only one had `--synchronous-steps`. The second returned or resumed the first one's model, and resumed it even with `--overwrite`.

**Cause.** A run's recorded settings omitted every number that was `auto`, and only the keys that both runs had were compared. The other such numbers are resolved before they are recorded, but this one stays `auto`. The same comparison ignored any flag that the earlier run's release lacked.

**Fix.** The record has every setting. If an earlier release's record lacks one that the command gives, it counts as the default.

**Tests.** `test_refuses_a_change_of_a_setting_that_stays_automatic` and `test_refuses_a_setting_that_the_earlier_release_lacked`.
