# Structural rules replace guesses about comments, part names and text IDs

**Problem.** The importer refused ambiguous input, but decided what was ambiguous by guessing what words mean.
`comment_check.cc` (187 lines) classified a comment as prose, metadata or a header, and repeated the whole column selection
for each candidate. `list_foreign_files` listed the spellings of backups. Each round of testing found another spelling
([import-commented-header-part](bugs/importing.md#a-part-files-commented-header-was-ignored)), and four known issues remained. Three more inputs were read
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
IDs always need a table of all nodes or `--text-ids`. With that flag or `--skip-unknown-edges`, a header with other names is
[refused where it resembles one](bugs/later-header-among-text-ids.md). A row of types that a node table without any numeric column repeats still passes.

At first, `--text-ids` also accepted `target,source` below `source,target`. Once the flag was mandatory, that reversed the later
edges silently, so such a row now needs `--header` or `--no-header` too.

## gzip

`gzread` discards trailing bytes and reports nothing. A reader of 145 lines around `inflate` refused them. Boost.Iostreams'
`gzip_decompressor` does too, and replaced it. One pass over 12 million gzipped edges, 7 alternating runs on a loaded machine, took
0.83 to 0.97 s (median 0.94) before and 0.89 to 1.03 s (median 0.98) after; a whole `prepare` of 4 million edges was no slower.
The library also refuses a padding of zeros, and does not tell truncation from damage.

## The rules in full

The guide states what users need, and each refusal names its remedy. These are the exact rules of release 0.4.0.

A comment starts with `#` or `%`. Comments above a header line never matter. In a table without one, the first rule that
applies decides:

| Comments above the first row | Result |
|---|---|
| Any, with `--no-header ROLES` | They are ignored, and positions select the columns |
| The last has one name per column, with the rows' delimiter and the default names of the endpoints, the ID or `label`. With spaces, it starts with the endpoints or the ID, as `# src dst weight` does | It is the header |
| Exactly one has a name per column, with `--comment-header ROLES`. A key such as `Columns: ` and a unit such as `(km)` are no names | It is the header |
| Any, above edges in two columns of numbers, as in SNAP files | They are ignored, unless two adjacent names reverse the direction, as in `# dst_ip src_ip bytes` |
| Any other with a letter, above two or more columns | Refused; pass one of the two flags |

A later comment with one name per column is refused if it may be another header: below a header line or among two columns of
numbers if it moves the endpoints' names, or differs from the header but has two of its names; elsewhere also if it is neither the header nor a
repeated title. With numeric IDs, two comments must not have the same names in different orders. A later comment of any length is refused if
two adjacent names reverse the edges' direction.

The files of a directory are one table, in the order of their numbers. A later part repeats the first header or has none.
These are refused, unless `--skip-part-checks` is given:

| Case | Examples |
|---|---|
| A name starts with `_` or `.`, or has a temporary suffix, so it may mark an unfinished or replaced write. For a directory such as `year=2024`, its parent's entries count too | `_temporary`, `_committed_17`, `.spark-staging-1`, `part-2.csv.tmp` |
| The names of two files with rows differ in more than numbers, UUIDs, 8 or more hexadecimal digits, and the consecutive letters of `split` | `part-1_copy.csv`, `part-1.csv.gz` or `merged.csv` beside `part-1.csv` |
| A name states another part count | `part-0-of-3.csv` and `part-2-of-3.csv` alone |
| Two names are links to one file | |

Names that start with `_` or `.` are never read. `_SUCCESS`, `_metadata`, `_common_metadata`, `.keep`, `.crc` files and the hidden files of
macOS, Git, Jupyter, Vim and LibreOffice are no markers. `halograph check-parts DIRECTORY...` applies these checks to files of any format.

Among text IDs, a second header or a row of column types is a valid edge. Text IDs therefore need a table of nodes, features
or labels that lists every node, or else `--text-ids`. An exact copy of the header is always skipped. Its names in another order or
letter case, or default names in the first row of a later part, are data only with `--text-ids` and `--header` or `--no-header`.

Only edges may be a Matrix Market file. The first of these rules that applies gives its N rows their node IDs:

| Case | IDs start at |
|---|---|
| A table or ID list has node 0 | 0 |
| A table or ID list has node N | 1 |
| A model predicts or resumes | The same ID as in its training graph |
| A table or ID list has only other IDs | Refused as ambiguous; list every node with `--nodes` |
| Features or labels are arrays | 0 |
| A model of 0.2.0 predicts, and its IDs began at 0 | Refused as ambiguous; `--allow-mismatch` counts from 1 |
| Otherwise | 1 |

The first 200 rows must agree with a default column.

| Flag | Default | Refused if |
|---|---|---|
| `--source-column`, `--destination-column` | `source`, `src`, `from`, `id_1`, `u` and their counterparts; else the first two | They may be a row index, an edge type, times (`start`, `end`), reversed (`dst_ip`, `src_ip`) or part of a matrix |
| `--weight-column` | `weight`, `w`, `value`; without a header, the third of three | That third may hold times |
| `--edge-feature-columns`, `--edge-label-columns`, `--sample-weight-column` | None | |
| `--id-column`, `--feature-id-column` | `id`, `node_id`, `node`; else the first, if its name is absent or ends in `id`; else the row index. With `none`, row i is node i | It may be a row index before the real IDs |
| `--label-columns` | `label`, `target`, `class`, `category`, `y` (not beside `x`); else the only other column of `--labels` | Most values occur once |
| `--split-column` | `split`, `set`, any column of `train`, `valid` and `test`, and 0/1 columns named after those | They overlap, or two columns or files give one split different nodes |
| `--feature-columns` | Every other column of numbers or vectors, except unique `*id` columns | One is a copy or code of the labels, or counts the rows. A column of text is named `features` or `embedding`, or most of its distinct values are numbers, arrays (`tensor([1, 2])`), integers with one unit (`5 km`) or contain a decimal fraction (`USD 1.5`); times and WKT geometry do not count |
