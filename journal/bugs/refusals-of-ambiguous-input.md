# Misread inputs that are now refused instead of read

**Found by** a review of the fixes for edge tasks and `predict`. An ordinary file must be read, so each refusal was checked for a reading that is always right. None has one.

| Input | Why no reading is safe |
|---|---|
| `u v 0` and `u v 1` without a header, in link prediction | The column may be a label, a weight or a property such as one-way. |
| Large ascending numbers in column 3, without a header | They may be times or weights, such as bytes. |
| A first row of two node IDs and a word, above numbers | `junction-0,junction-1,signals` and the header `n0,n1,length` have the same form. |
| Pairs beside a Matrix Market file, with neither ID 0 nor ID N | SciPy counts from 0 and the file from 1, and pairs need not be edges. |
| An array of pair rows beside an unsorted node table | `pair_index.npy` counts sorted IDs, and a feature array the table's rows. |
| The categories `0.5` and `0.50` | They are one dose, but `1.1` and `1.10` are two versions. |
| Durations as labels or features | Any unit is a guess, and models of 0.4.0 were trained on each file's own unit. |
| `RandomLinkSplit` of edges with `sample_weight` | None of its three objects has the weights of the test links. |
| `RandomLinkSplit` with classes, and negatives only outside training | Shifting the training classes would evaluate a class that training never has. |
| A directed model on added reverses, renamed categories in a finished run, a column flag without a table | These contradict the model, the run or the command. |

**Status.** No change. Each message names the flag or the conversion that decides.
