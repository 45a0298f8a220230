# The accuracy gate

**The third run passed, so large jobs use corrected rows and the mixed format.** The first two failed, with misses like those of slightly perturbed exact runs. Between them, jobs got averaged weights, and the classification of earlier steps changed.

## The question

May `--exchange corrected --precision mixed` be the default of large jobs, and from which size on? Both parts were tuned on graphs of at most 500,000 nodes, and neither had been judged together with the other. Each job must end within a point of `--staleness 0 --precision fp32`, on graphs and seeds that played no part in the design. [The guide](../docs/guide/accuracy.md#the-matrix) has the rule.

One pair of runs on 1 million nodes takes 2 to 100 core-minutes, so the matrix needs other machines. The cells, and the choice of those that get controls, were fixed before each run.

## The judgment

A review of `controls.py` against the rule found these faults, before any run.

| Fault | Repair |
|---|---|
| A score that is NaN was no miss, and a cell without seeds passed | Both fail |
| A job could be any distance behind at every chaotic earlier step, if few other cells missed | Each seed's mean over those steps has the t-test too |
| A cell with two controls per seed had twice the weight in the controls' share of misses, but not in the jobs' | A seed's controls have the weight of its job |
| Link predictions without dropout had a control with other negative pairs, which is a larger change than the rule allows | Only jobs with dropout have a second control |
| A job without corrected steps only caused a warning | It is an error |

## The graphs

`scalable_graphs.py` generates them from the first seed. The generated ones have 100,000 training nodes, or half of all nodes if that is fewer, so those of 1 million nodes are exactly at both limits. The `road` graphs are those of `generate road-sensor`, with its 20% of training nodes.

No real graph of 1 million nodes was at hand. `paris` (City-Networks, Liang et al. 2026) has 114,127 nodes, and `tolokers` and `minesweeper` (Platonov et al. 2023) about 10,000. A larger cell has disjoint copies of one of them, with equal splits, so it averages the noise of a large graph but has the labels of a small one. Paris also took part in the design, with another split.

A cell has 32 blocks, as 4 to 8 workers would, or 8 or 16 on 100,000 nodes. Each block is one thread of `training_accuracy`. A forecast's score is R squared, which is more forgiving than its mean absolute error.

## The first run: the last weights

It ran for about 35 minutes on 32 cores of an AMD EPYC with AVX-512, with first seed 710000 and the cells and kernels of commit 5b88116e. The lab's model and `gcn-16` had 200 steps. **It failed.**

The time sufficed for only 12 or 13 of the chaotic cells' 20 seeds. A 16-layer GCN with `--pre-norm` on `power-law` did not finish, at 24 microseconds per node and step. The controls include the 10 that classified the cell. A cell without controls counts as not chaotic.

| Cell | Reference | Chaotic steps | Jobs | Mean final gap | Worst gap: final, any step | Misses: final, any step | Controls | Mean final gap | Worst gap: final, any step | Misses: final, any step |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| road 1000k main | 94.8 |  | 3 | +0.02 | -0.01, -0.11 | 0, 0 | 0 |  |  |  |
| faint-direction 1000k sage | 97.1 |  | 3 | +0.19 | -0.28, -4.28 | 0, 2 | 0 |  |  |  |
| plateau 1000k sage | 95.4 | the result and 17 earlier | 13 | +0.98 | -5.06, -11.89 | 1, 4 | 23 | -1.84 | -50.13, -50.13 | 7, 18 |
| proximity-links 1000k sage | 95.3 |  | 1 | -0.03 | -0.03, -0.64 | 0, 0 | 0 |  |  |  |
| faint-column 1000k unscaled | 99.0 |  | 2 | -0.07 | -0.16, -1.56 | 0, 1 | 0 |  |  |  |
| outliers 1000k unscaled | 63.5 |  | 2 | -0.39 | -1.04, -1.04 | 1, 1 | 0 |  |  |  |
| road 1000k whitened | 96.0 |  | 2 | +0.02 | +0.00, -0.03 | 0, 0 | 0 |  |  |  |
| skewed-targets 1000k sage | 89.4 |  | 2 | +0.84 | -0.16, -1.28 | 0, 1 | 0 |  |  |  |
| rare-tags 1000k sage | 65.5 |  | 2 | +0.85 | +0.63, -1.04 | 0, 1 | 0 |  |  |  |
| paris 1000k normalized | 42.4 |  | 1 | -0.33 | -0.35, -1.45 | 0, 1 | 0 |  |  |  |
| distant-signal 1000k gat | 50.1 |  | 1 | +0.04 | -0.02, -0.07 | 0, 0 | 0 |  |  |  |
| road-wide 1000k lab | 74.0 |  | 1 | -0.97 | -1.00, -1.00 | 1, 1 | 0 |  |  |  |
| power-law 1000k main | 67.6 |  | 2 | +0.02 | +0.01, -0.05 | 0, 0 | 0 |  |  |  |
| heterophily 1000k gcn-16 | 62.4 |  | 1 | +28.96 | +28.92, -2.27 | 0, 1 | 0 |  |  |  |
| heterophily 1000k captured | 74.2 |  | 1 | +0.02 | -0.00, -0.49 | 0, 0 | 0 |  |  |  |
| road-series 1000k sage | 48.0 |  | 1 | +0.03 | +0.01, -0.01 | 0, 0 | 0 |  |  |  |
| outliers 1000k normalized | 65.8 |  | 1 | -0.03 | -0.07, -0.17 | 0, 0 | 0 |  |  |  |
| road-edges 1000k sage | 92.6 |  | 1 | +0.34 | +0.33, -8.27 | 0, 1 | 0 |  |  |  |
| heterophily 1000k gin | 35.5 |  | 1 | -1.56 | -1.61, -3.41 | 1, 1 | 0 |  |  |  |
| distant-signal 1000k dropout | 73.4 |  | 2 | +0.01 | -0.01, -0.05 | 0, 0 | 0 |  |  |  |
| road 1000k main-256-blocks | 94.8 |  | 1 | +0.00 | -0.01, -0.02 | 0, 0 | 0 |  |  |  |
| road 250k main | 95.4 |  | 3 | -0.02 | -0.07, -0.73 | 0, 0 | 0 |  |  |  |
| faint-direction 250k sage | 96.5 | the result and 12 earlier | 13 | -0.32 | -2.40, -3.35 | 5, 11 | 23 | +0.25 | -1.36, -7.03 | 2, 20 |
| faint-column 250k unscaled | 98.9 |  | 3 | -0.01 | -0.22, -2.07 | 0, 2 | 0 |  |  |  |
| outliers 250k sage | 62.4 |  | 3 | +0.13 | -0.15, -0.40 | 0, 0 | 0 |  |  |  |
| power-law 250k gat | 37.3 |  | 2 | +0.02 | -0.05, -0.08 | 0, 0 | 0 |  |  |  |
| distant-signal 250k whitened | 93.4 |  | 3 | -0.02 | -0.05, -0.24 | 0, 0 | 0 |  |  |  |
| skewed-targets 250k whitened | 95.4 |  | 3 | +0.18 | +0.09, -3.39 | 0, 1 | 0 |  |  |  |
| minesweeper 250k normalized | 87.1 |  | 2 | +0.03 | -0.72, -1.40 | 0, 1 | 0 |  |  |  |
| road-wide 100k lab | 61.9 |  | 1 | -0.05 | -0.34, -0.34 | 0, 0 | 0 |  |  |  |
| paris 100k layer-norm | 39.4 | the result and 10 earlier | 12 | -0.59 | -3.00, -5.34 | 2, 12 | 22 | -0.21 | -2.43, -3.29 | 3, 20 |
| tolokers 100k main | 81.1 |  | 2 | -0.03 | -0.68, -1.05 | 0, 1 | 0 |  |  |  |
| proximity-links 100k sage | 95.0 | 1 earlier | 3 | -0.03 | -0.39, -0.63 | 0, 0 | 13 | -0.09 | -0.63, -1.76 | 0, 2 |
| road-links 100k sage | 83.8 |  | 1 | +2.97 | +2.96, +0.62 | 0, 0 | 0 |  |  |  |
| road 100k main | 95.3 |  | 5 | +0.02 | -0.03, -0.22 | 0, 0 | 0 |  |  |  |
| road-series 100k sage | 72.4 |  | 2 | -0.02 | -0.05, -0.05 | 0, 0 | 0 |  |  |  |
| distant-signal 100k captured | 71.4 |  | 2 | -0.21 | -0.50, -3.58 | 0, 1 | 0 |  |  |  |
| plateau 100k sage | 99.9 | 11 earlier | 3 | -1.91 | -5.93, -40.48 | 1, 3 | 13 | -1.29 | -15.29, -21.50 | 2, 5 |
| power-law 100k sage | 68.6 | 0 earlier | 3 | -0.19 | -0.44, -0.78 | 0, 0 | 10 | -0.02 | -0.27, -0.85 | 0, 0 |
| outliers 100k unscaled | 61.8 | 0 earlier | 3 | -0.10 | -0.47, -0.78 | 0, 0 | 10 | +0.17 | -0.82, -1.16 | 0, 1 |
| skewed-targets 100k sage | 81.4 | the result and 9 earlier | 13 | +0.31 | -0.68, -10.22 | 0, 11 | 23 | +0.28 | -3.55, -3.55 | 2, 15 |

These are all misses of results, and the jobs' misses at earlier steps that are not chaotic, by seed with its worst gap.

| Cell | Results of jobs | Results of controls | Jobs at earlier steps that are not chaotic |
|---|---|---|---|
| distant-signal 100k captured |  |  | 175, 250, 275 (-3.58) |
| faint-column 1000k unscaled |  |  | 375 (-1.56) |
| faint-column 250k unscaled |  |  | 300 (-2.07); 200, 250 (-1.65) |
| faint-direction 1000k sage |  |  | 125, 150, 175, 200, 225 (-4.28); 275 (-1.29) |
| faint-direction 250k sage | -2.40, -2.21, -1.60, -1.55, -1.08 | -1.36, -1.15 |  |
| heterophily 1000k gcn-16 |  |  | 125 (-2.27) |
| heterophily 1000k gin | -1.61 |  | 150, 175, 250, 300, 325, 350, 375 (-3.41) |
| minesweeper 250k normalized |  |  | 325, 375 (-1.40) |
| outliers 1000k unscaled | -1.04 |  |  |
| paris 1000k normalized |  |  | 250 (-1.45) |
| paris 100k layer-norm | -3.00, -2.18 | -2.43, -1.93, -1.66 | 175 (-1.60); 175 (-1.33); 175 (-2.20); 175 (-1.73); 325 (-5.34) |
| plateau 1000k sage | -5.06 | -50.13, -11.69, -6.25, -3.15, -3.10, -3.10, -2.87 |  |
| plateau 100k sage | -5.93 | -15.29, -3.29 | 425, 475, 500, 525, 550, 575 (-39.08) |
| rare-tags 1000k sage |  |  | 100 (-1.04) |
| road-edges 1000k sage |  |  | 125, 200, 300 (-8.27) |
| road-wide 1000k lab | -1.00 |  |  |
| skewed-targets 1000k sage |  |  | 100 (-1.28) |
| skewed-targets 100k sage |  | -3.55, -2.27 | 125 (-1.55); 200 (-10.22); 100, 125 (-1.50) |
| skewed-targets 250k whitened |  |  | 100 (-3.39) |
| tolokers 100k main |  |  | 250 (-1.05) |

- **The misses have no direction.** The 20 cells of 1 million nodes without controls had 31 jobs. Three ended over a point behind, and three over a point ahead. At any step, 11 were behind and 10 ahead.
- **Jobs scatter somewhat more than controls.** They missed 8 of 51 chaotic results against 6, and 107 of 650 chaotic earlier steps against 79, which is two standard errors. Their mean gap over all steps was that of the controls within 0.2 points in each chaotic cell.
- **`paris 100k layer-norm` had a significant final mean,** -0.59 with a standard error of 0.28, against -0.11 for the controls.
- **The controls fail the rule too.** Judged as jobs, they had 17 misses at steps that 10 other seeds had classified as not chaotic. A step at which 15% of the controls deviate is classified so in 54% of the draws.

The wrong guess was that a million nodes would make training calm. Adam at 0.01 without dropout swings by points at any size, because the swings come from its step length and not from noise.

### Which part causes them

Six of the cells that missed ran again with 2 or 3 new seeds and the kernels of commit 987e07f9, three of them on 250,000 nodes and Paris on 114,000. These runs followed the misses, and excuse none of them. The lab's model did not finish.

| 17 runs with 197 last steps | Mean gap over the steps | Steps over a point behind, ahead | Results behind, ahead |
|---|---|---|---|
| Initial weights perturbed by 0.1% | +0.03 ± 0.10 | 21, 23 | 0, 3 |
| Corrected rows in fp32 | -0.04 ± 0.08 | 15, 11 | 2, 3 |
| Exact rows in the mixed format | +0.04 ± 0.09 | 15, 20 | 0, 4 |
| Both | -0.04 ± 0.12 | 21, 16 | 1, 4 |

So neither fp32 nor exact rows would help alone. Nor did a tenth of the tolerance, on `faint-direction` with 100,000 nodes and 8 seeds: at step 150, it had 4 seeds over a point behind, the default tolerance 2 and the control 2.

### Two earlier misses

Cells have the mean gap, and the seeds over a point behind and ahead.

| Job | Control | Mixed format | Corrected and mixed |
|---|---|---|---|
| A plateau graph of 60,000 nodes, width 16, 20 seeds: step 400 | -0.6; 4, 5 | +1.0; 7, 3 | -0.4; 5, 3 |
| The same at step 600 | +4.7; 1, 2 | +3.2; 0, 2 | +2.5; 1, 2 |
| Links of `road-sensor` with 20,000 nodes, 10 seeds: step 100 | +0.1; 1, 1 | | -0.7; 3, 1 |
| The same at step 150 | +0.2; 2, 2 | | +0.1; 2, 3 |

On that plateau graph, `int16` and `mixed` had ended 3.5 and 17 points behind. Its control is up to 44 behind, because any change moves the plateau's end. A link prediction had been 1.9 behind at step 100, where its control is up to 1.5 behind.

## The second run: averaged weights

The question, written before the run: does a job pass the unchanged rule if it exports the better of its last weights and their exponential average, by the validation metric? The average changes no training step. This run used a development version with that export, in which `training_accuracy` scores both at every evaluated step. A reference has no average.

The span was chosen on five graphs of 100,000 nodes, with other draws and seeds. These are 135 pairs of a job and a last step, from 15 jobs; the choice of 4 followed the first 8 jobs. The first guess, 8, lags too much on a rising curve.

| Span in steps | None | 2 | **4** | 8 | 16 | 32 |
|---|---|---|---|---|---|---|
| Over a point behind | 23 | 4 | 5 | 9 | 14 | 18 |
| Mean test gap | -0.03 | +0.53 | +0.50 | +0.39 | +0.26 | +0.15 |

It ran for about 23 minutes on 24 machines with 8 such cores, with first seed 810000, which also gives new graphs. The lab's model and `gcn-16` had 300 steps, and a forecast only its result. A cell that is too long for one machine was split by seed. Each machine then ran its own share of the classifying controls first, so the list was not complete before the first job of another machine, although no job affects it. **It failed too.**

| Cell | Reference | Chaotic steps | Jobs | Mean final gap | Worst gap: final, any step | Misses: final, any step | Controls | Mean final gap | Worst gap: final, any step | Misses: final, any step |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| road 1000k main | 93.3 |  | 5 | -0.02 | -0.10, -0.21 | 0, 0 | 0 |  |  |  |
| road 1000k whitened | 94.6 |  | 3 | +0.03 | -0.03, -0.08 | 0, 0 | 0 |  |  |  |
| road 1000k main-256-blocks | 93.2 |  | 2 | +0.04 | +0.01, -0.06 | 0, 0 | 0 |  |  |  |
| power-law 1000k main | 68.2 |  | 3 | +0.06 | +0.03, -0.23 | 0, 0 | 0 |  |  |  |
| distant-signal 1000k dropout | 74.0 |  | 3 | +0.01 | -0.09, -0.09 | 0, 0 | 0 |  |  |  |
| proximity-links 1000k sage | 95.1 |  | 3 | -0.03 | -0.11, -0.46 | 0, 0 | 0 |  |  |  |
| road-series 1000k sage | 74.4 |  | 2 | +0.18 | -0.11, -0.11 | 0, 0 | 0 |  |  |  |
| outliers 1000k normalized | 65.4 |  | 2 | +0.23 | +0.21, -0.10 | 0, 0 | 0 |  |  |  |
| distant-signal 1000k gat | 49.4 |  | 2 | +0.09 | +0.07, -0.04 | 0, 0 | 0 |  |  |  |
| road-wide 1000k lab | 90.8 |  | 3 | -0.79 | -2.50, -3.68 | 1, 1 | 0 |  |  |  |
| heterophily 1000k gcn-16 | 12.5 |  | 1 | +0.00 | +0.00, +0.00 | 0, 0 | 0 |  |  |  |
| heterophily 1000k captured | 75.2 |  | 2 | +0.03 | -0.24, -0.24 | 0, 0 | 0 |  |  |  |
| faint-direction 1000k sage | 96.6 | the result and 12 earlier | 20 | +1.79 | +0.02, -4.18 | 0, 10 | 30 | -0.30 | -2.61, -6.65 | 7, 24 |
| faint-column 1000k unscaled | 98.4 | 5 earlier | 10 | +0.88 | +0.00, -2.84 | 0, 4 | 20 | +0.30 | -2.17, -6.15 | 1, 15 |
| plateau 1000k sage | 94.6 | the result and 13 earlier | 20 | -0.33 | -4.99, -39.33 | 2, 14 | 30 | +2.00 | -21.09, -49.90 | 2, 21 |
| outliers 1000k unscaled | 62.9 | the result and 2 earlier | 20 | +0.18 | -0.93, -0.97 | 0, 0 | 30 | +0.17 | -2.03, -2.03 | 2, 2 |
| skewed-targets 1000k sage | 79.6 | the result and 12 earlier | 20 | -0.44 | -16.70, -16.70 | 5, 12 | 30 | -0.24 | -4.62, -29.74 | 6, 25 |
| rare-tags 1000k sage | 65.0 | the result and 12 earlier | 20 | +0.20 | -1.98, -8.75 | 4, 14 | 30 | +0.33 | -2.84, -9.49 | 7, 28 |
| heterophily 1000k gin | 37.5 | 9 earlier | 16 | +0.21 | -0.51, -3.23 | 0, 3 | 25 | -0.00 | -0.93, -3.73 | 0, 16 |
| road-edges 1000k sage | 91.2 | 8 earlier | 20 | +0.28 | -1.03, -1.76 | 1, 6 | 30 | +0.11 | -1.23, -9.47 | 2, 23 |
| paris 1000k layer-norm | 39.2 | the result and 9 earlier | 6 | +0.37 | -0.03, -0.78 | 0, 0 | 16 | -0.01 | -1.79, -3.55 | 1, 11 |
| paris 100k layer-norm | 39.4 | 9 earlier | 10 | +0.20 | -0.65, -0.93 | 0, 0 | 20 | +0.03 | -1.66, -4.73 | 2, 17 |
| faint-direction 250k sage | 96.3 | the result and 12 earlier | 13 | +2.34 | +0.57, -3.81 | 0, 9 | 22 | +0.28 | -2.98, -4.84 | 3, 20 |
| road 250k main | 93.8 |  | 3 | +0.05 | -0.02, -0.07 | 0, 0 | 0 |  |  |  |
| road 100k main | 94.6 |  | 3 | +0.18 | +0.02, -0.20 | 0, 0 | 0 |  |  |  |

These are all misses of results, and the jobs' misses at earlier steps that are not chaotic, by seed with its worst gap.

| Cell | Results of jobs | Results of controls | Jobs at earlier steps that are not chaotic |
|---|---|---|---|
| faint-column 1000k unscaled |  | -2.17 | 100, 175 (-2.84); 100 (-1.02) |
| faint-direction 1000k sage |  | -2.61, -1.85, -1.75, -1.30, -1.14, -1.03, -1.02 |  |
| faint-direction 250k sage |  | -2.98, -1.62, -1.27 |  |
| outliers 1000k unscaled |  | -2.03, -1.36 |  |
| paris 1000k layer-norm |  | -1.79 |  |
| paris 100k layer-norm |  | -1.66, -1.46 |  |
| plateau 1000k sage | -4.99, -1.64 | -21.09, -7.44 | 225, 250 (-2.34); 100 (-11.19); 225, 250 (-15.48); 250 (-8.92); 225, 250 (-1.38); 225 (-1.44); 100 (-1.84); 250 (-1.16) |
| rare-tags 1000k sage | -1.98, -1.80, -1.62, -1.06 | -2.84, -2.37, -2.19, -1.76, -1.44, -1.18, -1.07 |  |
| road-edges 1000k sage | -1.03 | -1.23, -1.06 | 100 (-1.76); 100 (-1.39); 100 (-1.49); 100, 300, 325, 375 (-1.27); 100 (-1.02) |
| road-wide 1000k lab | -2.50 |  | 200, 225, 250, 275 (-3.68) |
| skewed-targets 1000k sage | -16.70, -3.25, -2.98, -2.34, -1.47 | -4.62, -4.36, -3.98, -3.38, -2.15, -1.39 |  |

Two chaotic cells lack their 20 seeds. `gcn-16` stayed at chance in both references and in the one job that finished, so it shows nothing. The GCN with `--pre-norm` again did not finish.

The nine cells of 1 million nodes with controls had 151 seeds with both a job and a control:

| Over a point behind | Jobs | Their last weights | Controls |
|---|---|---|---|
| Of 151 results | 12 | 23 | 18 |
| Of 1,972 earlier steps | 192 | 341 | 329 |
| Of both, at steps that are not chaotic | 23 | | 40 |

- **The average works.** It halves the misses, and jobs then miss less often than controls. No chaotic cell has a significantly negative mean, and that of Paris is now positive.
- **It cannot repair a shifted plateau or a long spike.** One job of `skewed-targets` ended in a spike, 16.7 behind.
- **The lab's model missed.** It leaves a plateau at 69% near step 200, and then gains up to 0.25 points per step. Two seeds followed their references within 0.5 points. The third was 10 to 20 steps late, and ended 2.5 behind. The first run's only seed was 1.0 behind on that rise. The cell had no controls, because one run takes 80 core-minutes.
- **`road-edges` missed at step 100 in 5 of 20 seeds,** by up to 1.8.

### The lab's model

These runs repeat its three seeds after the miss, and do not excuse it. Cells have the gap at step 300, and the worst at any step.

| Change | Seed 810000 | Seed 810001 | Seed 810002 |
|---|---|---|---|
| Other dropout masks | +1.02, -0.03 | -1.26, -2.65 | -0.42, -2.10 |
| Initial weights perturbed by 0.1% | +0.03, -0.04 | +0.83, -0.02 | -0.22, -0.59 |
| Corrected rows in fp32 | -0.75, -1.61 | -0.23, -1.13 | +0.41, -0.03 |
| Exact rows in the mixed format | -0.29, -0.71 | +0.82, +0.01 | +0.39, +0.00 |
| Both, as judged | -0.19, -0.34 | -2.50, -3.68 | +0.29, -0.07 |

Other masks alone move the result by over a point in two of three seeds, so the cell would be chaotic at step 300. Neither part alone reproduces the miss. Three seeds cannot exclude a small delay from the corrected rows.

## The third run

This section, down to its results, was written before any of its approximate jobs ran.

The first two runs classified each last step of a cell by itself. Exact training cannot pass that on these graphs: a step at which 15% of the controls deviate counts as calm in half of the draws, and the controls had 40 misses at such steps, against the jobs' 23. **The rule was changed after two failures,** so neither run is judged again. It now classifies a cell's result by itself, as before, and its earlier steps together:

| A cell's result, or its earlier steps | Its jobs pass if |
|---|---|
| Chaotic: in at least 2 of 10 seeds of their own, a control is over a point from its reference there | Over 20 other seeds, the mean gap is not significantly negative on either split, without a correction for the number of tests. Over all such cells, jobs miss no more often than the controls of the same steps, at results and at earlier steps |
| Otherwise, and in each cell without controls | No job is over a point behind |

A first version let a deviation at any step excuse the result too. A review by a model that had not written it found that weaker than the rule's statement, which excepts only jobs without a single result. It was corrected after the classifying controls had run, and before any approximate job.

- First seed 910000 gives new graphs and seeds. The list of chaotic cells is complete before any approximate job starts, on any machine.
- The lab's model keeps its 300 steps, at which it failed, and gets controls.
- Both deep GCNs move to the `road` graph with 1 million nodes. On their earlier graphs, one never learned and the other never finished.
- The cells below 1 million nodes are dropped, because those jobs are exact by default.
- If a cell fails, the remedy is a tighter bound or an exact default, and not a fourth reading.

One run of the lab's model takes 80 core-minutes and the cell needs 110 of them, so the matrix runs on about 60 machines with 8 cores.

### Results

**It passed.** It took 342 core-hours on Zen 4 machines, with the arithmetic of commit a05cc69a. Of the 990 runs, 143 were repeated on a second machine, and all of those gave the same scores.

| Cell | Reference | Chaotic | Jobs | Mean final gap | Worst gap: final, any step | Misses: final, any step | Controls | Mean final gap | Worst gap: final, any step | Misses: final, any step |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| road 1000k main | 95.3 |  | 5 | -0.01 | -0.06, -0.16 | 0, 0 | 0 |  |  |  |
| road 1000k whitened | 96.4 |  | 3 | -0.01 | -0.03, -0.05 | 0, 0 | 0 |  |  |  |
| road 1000k main-256-blocks | 95.2 |  | 2 | -0.03 | -0.05, -0.14 | 0, 0 | 0 |  |  |  |
| power-law 1000k main | 68.6 |  | 3 | +0.02 | -0.02, -0.46 | 0, 0 | 0 |  |  |  |
| distant-signal 1000k dropout | 73.5 |  | 3 | +0.03 | -0.01, -0.05 | 0, 0 | 0 |  |  |  |
| proximity-links 1000k sage | 95.7 |  | 3 | -0.01 | -0.08, -0.93 | 0, 0 | 0 |  |  |  |
| road-series 1000k sage | 70.3 |  | 2 | +3.02 | -0.10, -0.10 | 0, 0 | 0 |  |  |  |
| outliers 1000k normalized | 62.1 |  | 2 | +0.22 | +0.13, -0.14 | 0, 0 | 0 |  |  |  |
| distant-signal 1000k gat | 49.2 |  | 2 | +0.30 | +0.24, -0.05 | 0, 0 | 0 |  |  |  |
| road-wide 1000k lab | 92.7 | result, earlier steps | 20 | -0.07 | -1.75, -2.21 | 1, 6 | 60 | +0.13 | -2.06, -5.97 | 5, 17 |
| road 1000k gcn-16 | 68.4 | result, earlier steps | 20 | +0.08 | -0.12, -9.08 | 0, 3 | 30 | +1.88 | -1.01, -10.54 | 1, 9 |
| road 1000k gcn-16-pre-norm | 70.0 |  | 3 | +0.28 | -0.02, -0.07 | 0, 0 | 10 | +0.09 | -0.09, -0.63 | 0, 0 |
| heterophily 1000k captured | 78.3 |  | 2 | +0.41 | +0.21, -0.06 | 0, 0 | 0 |  |  |  |
| faint-direction 1000k sage | 96.5 | result, earlier steps | 20 | +1.85 | +0.37, -3.04 | 0, 10 | 30 | -0.19 | -2.99, -5.50 | 7, 29 |
| faint-column 1000k unscaled | 98.7 | earlier steps | 20 | +0.39 | -0.02, -1.43 | 0, 1 | 30 | +0.04 | -0.86, -4.64 | 0, 19 |
| plateau 1000k sage | 93.0 | result, earlier steps | 20 | -5.81 | -49.48, -50.10 | 3, 12 | 30 | -0.44 | -29.90, -50.08 | 5, 20 |
| outliers 1000k unscaled | 59.2 | result, earlier steps | 20 | +0.05 | -0.58, -0.58 | 0, 0 | 30 | -0.10 | -1.09, -1.09 | 1, 2 |
| skewed-targets 1000k sage | 88.9 | result, earlier steps | 20 | +0.35 | -1.95, -2.41 | 2, 4 | 30 | -0.41 | -5.05, -12.57 | 6, 18 |
| rare-tags 1000k sage | 53.5 | result, earlier steps | 20 | +0.77 | -5.81, -5.81 | 3, 19 | 30 | +0.24 | -5.22, -18.06 | 8, 30 |
| heterophily 1000k gin | 41.4 | result, earlier steps | 20 | +0.44 | -0.30, -2.69 | 0, 4 | 30 | -0.17 | -2.30, -5.07 | 5, 22 |
| road-edges 1000k sage | 93.7 | earlier steps | 20 | -0.05 | -0.50, -2.07 | 0, 5 | 30 | -0.29 | -3.92, -8.07 | 2, 26 |
| paris 1000k layer-norm | 39.0 | result, earlier steps | 20 | +0.73 | -0.82, -1.09 | 0, 1 | 30 | +0.27 | -2.22, -5.26 | 2, 22 |

| Over a point behind, where chaotic | Jobs | Controls of the same seeds |
|---|---|---|
| Results | 5.0% | 10.8% |
| Earlier steps | 7.6% | 13.9% |

These are all misses of results in the 20 judged seeds. The lab's model has 40 controls, and the other cells 20.

| Cell | Jobs | Controls |
|---|---|---|
| road-wide 1000k lab | -1.75 | -2.06, -1.61, -1.49 |
| plateau 1000k sage | **-49.48, -48.68, -46.65** | -29.90, -18.79, -3.14, -1.80 |
| skewed-targets 1000k sage | -1.95, -1.07 | -5.05, -1.34, -1.17 |
| rare-tags 1000k sage | -5.81, -1.97, -1.61 | -5.22, -1.94, -1.04 |
| faint-direction 1000k sage | | -1.34, -1.28, -1.20 |
| heterophily 1000k gin | | -1.60, -1.37, -1.19 |
| road-edges 1000k sage, whose result is not chaotic | | -3.92, -2.04 |
| paris 1000k layer-norm | | -2.22, -1.97 |

- **The plateau is the doubtful cell.** Its mean gap of -5.8 is not significant (t = -1.37), and the rule counts misses without their size. But 5 of 20 jobs were still on the plateau at step 600, against 3 of 30 references and 2 of 30 controls.
- **The lab's model has no lag:** its mean gap is -0.07, with a standard error of 0.16.
- **Exact training would have failed this run,** by two controls of `road-edges`.
- **Weak evidence:** the calm cells have 2 to 5 seeds. Both deep GCNs ran on the calmest graph and reach only 70%. The lab's model ended at step 300, where it still rises, and not at the default of 400. The job is judged on the validation split too, by which it chooses between its two sets of weights.
- **Not covered:** batches of nodes or pairs, typed graphs, node embeddings, `int16`, and any size below 1 million nodes.

### Does the approximation prolong a plateau?

The question, written before the run: with 100 further seeds of that cell, are jobs on the plateau at step 600 more often than references and controls?

**No.** These are seeds 920000 to 920099, on the same graph. A run is on the plateau if its test score is below 60.

| Run | On the plateau at step 300, 400, 500, 600 | Mean gap and its standard error | Over a point behind, ahead | Worst gap |
|---|---|---|---|---|
| Reference | 54, 24, 13, 6 | | | |
| Control | 52, 20, 10, 8 | -0.26 ± 0.72 | 16, 11 | -45.0 |
| Job | 51, 22, 10, 6 | -0.02 ± 0.68 | 14, 14 | -27.8 |

### After a change of the kernels

Commit 9a199572 scales the gradients of hubs apart, and sums their parts exactly. Seven cells ran again with it, on 32 cores and with first seed 930000. **One job missed at an earlier step.**

| Cell | Jobs | Mean final gap | Worst gap: final, any step |
|---|---|---|---|
| road 1000k main; whitened; main-256-blocks | 5; 3; 2 | +0.01; -0.03; +0.03 | -0.05, -0.20 |
| power-law 1000k main | 3 | +0.03 | -0.02, -0.17 |
| distant-signal 1000k dropout | 3 | +0.04 | -0.00, -0.03 |
| proximity-links 1000k sage, without controls | 3 | +0.05 | -0.37, **-1.01** at step 175 |
| faint-direction 1000k sage, chaotic | 20 | +1.40 | +0.13, -4.03; its controls -3.06, -9.88 |

The links' cell then got its controls, which does not excuse the miss. Its earlier steps are chaotic, and its result is not. Over 20 seeds, the jobs' mean final gap was -0.04 and their worst -0.46, against -0.08 and -0.52 for the controls. At earlier steps, 1.7% of the jobs and 1.2% of the controls missed, by up to 1.3 and 1.4. The cell keeps its controls.
