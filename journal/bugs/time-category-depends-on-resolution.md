# One time became two categories in parts of two resolutions

Found by an independent test of the importers. Two dates in parts of milliseconds and microseconds gave four categories.

**Cause.** Each part was cast to text with the digits of its own unit.

**Fix.** Parts that differ are cast to the finest unit, and different time zones are refused. One spelling for all units was rejected, because stored models name their categories by the old text. A later input in another unit got zeros for all of these features, with a warning, so `find_category` now also looks up an unknown time with the decimals of each unit. That costs up to four more searches per such value.

**Tests.** `test_time_is_one_category_in_parts_of_any_resolution`, `test_later_input_may_have_times_of_another_resolution`.
