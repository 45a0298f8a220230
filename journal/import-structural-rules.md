# Structural rules replace guesses about comments, part names and text IDs

**Problem.** The importer refused ambiguous input, but decided what was ambiguous by guessing what words mean.
`comment_check.cc` (187 lines) classified a comment as prose, metadata or a header, and repeated the whole column selection
for each candidate. `list_foreign_files` listed the spellings of backups. Each round of testing found another spelling
([import-commented-header-part.md](import-commented-header-part.md)), and four known issues remained. Three more inputs were read
silently: a Spark directory with a part in `_temporary` and a gzip file with appended text each gave 500 of 1,972 edges, and
ClickHouse's row of types became the node `String`.

## Comments

| Option | Outcome |
|---|---|
| More word patterns | Rejected. `# community id` and `# Community IDs` have one form, and only the first is a header |
| A comment never names columns, and integer pairs need no flag | Rejected on paper. `numpy.savetxt(header="dst src")` is read correctly today, and would be reversed silently |
| Refuse only comments with as many words as columns | Rejected on paper. `# dst src` above three columns, and one name per line, would pass |
| Without a header line, any comment needs a flag, except a header with default names and titles above integer pairs | Chosen |

`--header` could not select a comment, because it already skips a first row such as `600 4000`. `--comment-header` is therefore
a flag of its own. Two checks of names remain, because the exemptions need them: reversed endpoint names, and the header's names in
another order. The cost is one flag for weighted KONECT files and for `# types: int,int,float`.

## Part files

Names must be equal once numbers, UUIDs and hashes are masked, and a hidden entry is a marker unless it is on a list of harmless
ones. An unknown spelling now causes a refusal instead of a misread. Finished Databricks writes (`_committed_*`), rotated logs and
`north.csv` beside `south.csv` need `--skip-part-checks`. `halograph check-parts` makes the rule available for Parquet files.

## Text IDs

Requiring `--text-ids` only if some edge is disconnected from the rest would spare connected graphs. It was not built: a graph of
words has real nodes named `source`, and a pipeline would start failing on the day that its data gets a second component. So text
IDs always need a table of all nodes or `--text-ids`. With that flag or `--skip-unknown-edges`, a header with other names still
passes. So does a row of types that a node table without any numeric column repeats.

At first, `--text-ids` also accepted `target,source` below `source,target`. Once the flag was mandatory, that reversed the later
edges silently, so such a row now needs `--header` or `--no-header` too.

## gzip

`gzread` discards trailing bytes and reports nothing. A reader of 145 lines around `inflate` refused them. Boost.Iostreams'
`gzip_decompressor` does too, and replaced it. One pass over 12 million gzipped edges, 7 alternating runs on a loaded machine, took
0.83 to 0.97 s (median 0.94) before and 0.89 to 1.03 s (median 0.98) after; a whole `prepare` of 4 million edges was no slower.
The library also refuses a padding of zeros, and does not tell truncation from damage.
