# An interrupted `train` of a captured model could not be resumed

**Found** by an independent test of captured models. The repeated command was refused with "--hidden was 32 and is now 64", although the user had passed neither. Only `--overwrite` worked, which discards every step.

**Cause.** `train` compares settings once before it prepares its input. That comparison covered all settings except a list of exceptions, and the list lacked those that the compiled program determines.

**Fix.** With a captured model or initial weights, the early comparison covers only the settings that the command states, and the list is gone. Everything else is compared after it is resolved. A recorded automatic value matches any command that leaves the setting automatic, so runs of 0.4.0 continue. A first attempt did this for every model, but a refusal then no longer listed all differences at once.

**Test.** `test_a_repeated_command_and_a_restored_backup_give_the_uninterrupted_digest` in tests/e2e/continuation/test_repeated_flags.py, for every setting and kind of model.
