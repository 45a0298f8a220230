# `0.5` and `0.50` became two categories

**Found by** an independent follow-up test.

**Symptom.** Two values gave three features, without a warning.

**Cause.** Training input was checked for other spellings of a text, but only later input for those of a number.

**Fix.** Both use `fold_category`, so such input needs `--allow-similar-categories`. Merging them would confuse versions such as 3.1 and 3.10. Codes such as `12E3` stay text.

**Cost.** A column with both `07` and `7` now needs the flag.

**Test.** `test_invalid_categorical_columns_are_refused` in tests/e2e/importing/test_categorical_columns.py.
