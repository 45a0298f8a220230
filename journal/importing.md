# Importing text tables

**Partly superseded:** its guesses about comments, part files and text IDs, which [import-structural-rules](import-structural-rules.md) replaced.

## Problem

Users bring edge lists and node tables that are larger than memory, with arbitrary IDs, saved by pandas, R,
spreadsheets and crawlers. A file that is read wrongly without an error trains for days on the wrong graph.

## Decisions

- **Every importer writes the NumPy layout**, so validation and partitioning exist once. The cost is a temporary
  copy. A check of the idea: Cora in OGB's layout with `--undirected` has the same checksum as Cora from `.npz`.
- **A field splitter of our own.** Debian's libcsv and fast-cpp-csv-parser were considered, not measured: both
  read one stream on one thread, and neither knows comments above a header or runs of spaces. Blocks of 512 KiB
  are cut at line ends and parsed in parallel. A block with a quote is first scanned for its last complete record.
- **Integer IDs are sorted.** IDs 0 to N - 1 are then their own rows, whatever the order of the label file, and
  need no table. Other integers use a sorted array with a bucket index. Order of first appearance would save the
  second pass over a bare edge list, but `predictions.npy[i]` would silently not be node i.
- **Repeated sparse entries count once.** The public Twitch features repeat 535 rows; summing them, as SciPy
  does, would turn indicators into 2. A repeat with another value is an error.

## Silent misreads of the first version

Nine sample files were saved again in 388 ways, each with one change. These gave another graph and no error:

| Input | First reading | Now |
|---|---|---|
| `#DIV/0!,255` | A comment, so one edge fewer | Spreadsheet errors are not comments; refused as an ID |
| IDs such as `6.194` or `6 194` | Text IDs, and `1.000` merged with `1`: 7,119 nodes instead of 7,126 | Refused beside integers |
| A last row `Total` among text IDs | One more node | Refused |
| `Bob` beside `bob`, a no-break space, a final period | One more node | Refused unless a table lists every node |

The wrong guess was that one rule, "a minority of text IDs among integers is a mistake", would cover all of them.
A title above a table without a header was refused with advice to pass `--header`, which would have dropped the
first edge; such a title is now skipped.

Two Unicode spellings of one ID (composed and decomposed accents, full-width letters) were two nodes in a bare
edge list, and two spellings of a label were two classes. Both are now refused, by comparing their NFKC case folds.
libunistring does that in one call, and libcurl already loads it; ICU would have added a runtime dependency.
Merging the spellings instead would have exported an ID that some of the user's files do not have.

## The header 0,1

pandas writes the header `0,1,2` for unnamed columns, and `0` above a single one. `0,1` is also the first edge of
many graphs, and 0 the first ID of many training splits. The two readings can have the same bytes.

| Rule | Result |
|---|---|
| Always data | Adds an edge, a labeled node or a training node, or shifts every row by one, without an error |
| Always refuse | Never wrong, but refuses most graphs that start with the edge from 0 to 1. Chosen for 0.2.0 |
| Data if the next row continues the numbering, as `0,2` or `1,5` do | The second version. Still wrong for a header above any sorted list that starts so, and blind to `0` above one column |
| Scan the whole file for a regularity that only one reading has; else refuse | Release 0.1.0. Removed: 241 lines for twelve kinds of evidence, and whether a file was accepted depended on rows far below the first |

Symmetry is tested in constant memory, as a sum of hash(u, v) - hash(v, u). The presence of `1,0` alone was
rejected as evidence: a citation list in which the newer paper comes first has it under either reading. A sorted
list of each undirected edge once, such as the karate club's, has no evidence and is refused.

The first form of the chosen rule still misread three kinds of file with a header, each with a printed note:

| File | Why it was read as data | Now |
|---|---|---|
| Any space-separated list without evidence | SNAP and NetworkX write spaces, and pandas does not by default. But `to_csv(sep=" ")` is how pandas users write for those tools | Refused |
| `1,2` and `2,0`; labels of nodes 1 and 2 | The bytes of a triangle, or of IDs without a gap | A regularity needs 16 edges or IDs |
| `1,0`, `2,0`, `2,1` and so on, of any length | In order of appearance with the row, but equally without it | The first edge must bring in ID 2 |

The price is a flag for a hand-typed triangle. SNAP's own files are unaffected, because a comment names their columns.

## Speed

Import alone, of 50 million edges among 5 million nodes with skewed degrees and shuffled IDs. 16 threads on a
32-core machine whose load average was 45 to 190, so wall times are upper bounds. Two runs each.

| Input | Size | Wall seconds | CPU seconds | Peak MiB |
|---|---|---|---|---|
| Integer IDs below 5 million | 778 MB | 9.6, 11.8 | 54, 50 | 188 |
| The same, gzipped | 402 MB | 26.1, 26.3 | 62, 70 | 178 |
| 40-bit integer IDs | 1.3 GB | 8.8, 7.8 | 64, 64 | 189 |
| Text IDs | 1.4 GB | 24.3, 31.9 | 144, 148 | 526 |
| The first, with a shuffled node table of 8 features | 1.25 GB | 22.8, 27.3 | 28, 30 | 170 |

One thread took 56 s for the first row. Parsing is not the cost: in a profile of 10 million of these edges, 69%
of the samples were in the two ID lookups, which are random accesses, and 3% were in field splitting. Moving the tables to huge
pages, after the runs above, cut CPU time there from 10.6 and 10.9 s to 9.8 and 9.7 s, with no gain in wall time.
Not tried: resolving a block's IDs in a batch with prefetching, and fewer system calls for shuffled node rows,
which take one `pwrite` each (13 of the 28 CPU seconds in the last row are system time).

## Defaults that gave a wrong graph or wrong predictions

| Input | Before | Now |
|---|---|---|
| ogbn-products, ogbn-proteins | Half of the edges, with a note to pass `--undirected` | OGB input needs `--undirected` or `--directed`. The direction is in a table inside OGB's Python package, not in the download. Recognizing the two by their split's name lost half the edges of a renamed split or of another dataset in that layout |
| A column `distance` or `cost` | The weight, so the farthest neighbor counted most | Unused unless named |
| `predict` on a table with its columns in another order | Wrong predictions without a message | Refused |
| `predict` on columns with other names, or on an asymmetric dataset with a model of a symmetric graph | Possibly wrong predictions, with a warning | Refused without `--allow-mismatch` |
| A column `speed` in the labels and also in the table of nodes | The label was a feature too | Refused without `--feature-columns` |
| Splits under other names, such as `idx_train.npy` | A random split, which trained on the user's test nodes | Refused |
| `labels.npy` with -1 and 1, and no split files | Every -1 was unlabeled, so the model learned a constant and scored 100% | Refused without `--task` |

For the columns, the dataset stores two hashes of the names instead of the names, because its description is part of
each job's record in etcd and it may have 2^20 features. The price is that `predict` cannot reorder the columns
itself. The hashes are outside the checksum, so a graph still has one checksum in every input format.

## One rule per role

Release 0.1.0 gave a column its role from its name or position alone. Of 26 small inputs as users save them, it
misread or refused all; pandas's row index before `sensor_id` gave 406 of 600 nodes a wrong label. Now each role has one
default (`node_roles.cc`, `edge_table.cc`), and `describe_values` summarizes the first 200 rows of a column. If the values
contradict the default or fit another role too, the input is refused with the deciding flag. All 26 pass.

| Question | Chosen | Rejected |
|---|---|---|
| A row index beside another column of distinct integers | Refuse, unless the other comes next and its name ends in `id` | Testing which set of IDs covers the edges: both do when one is a permutation of the other, which is the harmful case |
| The third of three unnamed edge columns | A weight, unless it has the values of times or of node IDs | Refusing all whole numbers is a shorter rule, but breaks every list of counts or ratings |
| A copy of the labels | By values, for every format: one value per class, or a squared correlation above 0.9999 with a target | By name, which misses `label_busy` and a speed in other units |
| A missing feature value | The column's mean and a warning in a table; refused in an array, where NaN usually comes from a division | An indicator column, which would change the feature count between training and `predict` |
| A column that is empty in the sample | One more pass to find its values | Dropping it, which loses a sensor that was installed late |
| Other columns of the labels file | Features only if the file's name has `feat` or a flag selects them | The first version always used them, so `id,label,confidence` trained on the confidence |
| Labels in `predict` | Import with them, and again without them if that is refused | A tolerant mode in each of the readers |
| Directories of parts | A layout per part, which must agree with the first | Concatenation, whose errors cannot name the part and its line |

Forty-two more inputs of the same kinds found these silent misreads in the first version, all fixed: triples with the
relation in the middle, unsorted relative times, a Markdown rule as an edge, readr's `...1` column, and a numeric copy of
the split. A final row `-1 -1` is still an edge, and a row counter with an ordinary name after the ID is still a feature.

Fourteen samples, covering every text reader, were saved again in 483 ways. `label_names.txt` gained a class per final blank
line and lost all names with CR line ends; both are fixed. The other different results are right: other bytes of a name, another
column order, and dates saved as day numbers.

The code for text tables went from 3,090 to 3,070 lines, not counting edge features, and about 50 lines moved to other files. The deleted evidence scans, a second check for the
labels -1 and 1, and separate code for masks and split names paid for the new rules, vectors, quoted line breaks and part files.
Matrices, arrays beside tables and the names of foreign formats took about 700 more.

CPU seconds of the import alone, on one thread of a busy machine, in four alternating runs with 4.4 million edges:

| Input | 0.1.0 | Now |
|---|---|---|
| Integer IDs, and 500,000 nodes with 32 features | 4.0 to 4.6 | 2.9 to 3.9 |
| Text IDs, every one in quotes | 4.9 to 5.6 | 5.2 to 5.9 |

The second row first took up to 6.8 s, because counting a block's lines also followed its quotes.
