# Judging a `wide` run took over 30 minutes

**Found by** a developer's run of `tests/promises run --workload wide --seed 302`. An outside check of 0.2.0 had seen it take over 20 GB.

**Cause.** Each job of 108 workers logs about 13 million lines of row traces. One process read and recompressed all record files. Then each line became a JSON object and each frame a tuple of 16 objects, which the garbage collector traversed repeatedly.

**Fix.** Files are read in parallel, without the garbage collector. A regular expression parses the lines about frames, and a frame is one short string. A line about a frame in any other form is an error.

On 12 auditors' records of two such jobs, the trace check fell from 53 s and 998 MB to 6.6 s and 397 MB, with an identical report. A whole run, with 106 million checked frames, is judged in 215 s on eight cores.

**Test.** `test_checker_reports_each_falsified_record` still detects every falsified trace. Its edits now write JSON without spaces, as workers do.
