# The accuracy gate

## The question

May `--exchange corrected --precision mixed` be the default of large jobs, and from which size on? Both parts were tuned on graphs of at most 500,000 nodes, and neither has been judged together with the other. Each job must end within a point of `--staleness 0 --precision fp32`, on graphs and seeds that played no part in the design.

One pair of runs on 1 million nodes takes 5 to 80 core-minutes, so the matrix runs on one machine with 32 cores. `bench/accuracy/gate_cells.py` lists the cells, which were fixed before the run, as was the choice of those that get controls.
