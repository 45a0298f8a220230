# Any file among part files was read as a part

**Found by** an independent test of the clients.

**Symptom.** `part-1.csv.bak` doubled that part's edges, and the rows of `target.csv` became edges.

**Cause.** Only the first file's name was checked.

**Fix.** A file with rows is refused if its name is another's plus a suffix other than a number, or if only other files have names such as `part-0`. An independent test showed that a first version missed `merged.csv`, which sorts first, and `part-1.csv.~1~`. Requiring names that differ only in their numbers would refuse Spark's appended parts, which have random identifiers. Beside `part-1.csv`, the copies `part-1.csv.1` and `part-1(1).csv` are refused too, while `edges.csv.1` is a rotated log.

**Test.** `test_another_file_among_part_files_is_refused`, which failed without the fix.
