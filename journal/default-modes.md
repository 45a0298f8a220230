# Default modes by size, and the end of the guard

## The problem

The [guard](accuracy-policy.md) gave cached rows and 16-bit arithmetic to 117 of the 1,287 jobs in its own matrix, and rolled 36 of those back. It admitted only GraphSAGE and GCN with a low cut, no stopping rule and a validation score of 92% by step 384, a figure that was fitted to the main job. It still had a known miss of 6.2 points. Its cause was the bias of a row that arrives a step late, which the [corrected exchange](corrected-exchange.md) does not have.

## The decision

A job with at least 1 million nodes and 100,000 training rows per update has the corrected exchange and the mixed format from its first step. Any other is exact, in fp32. The rule reads no score, cut or list of models, so `plan` can predict it, and a job's mode never changes while it runs. [The matrix](../docs/guide/accuracy.md#the-matrix) judges it.

The guard is deleted, with its evidence, alarms, speculation, damping and choice among four results.

| Part | Kept? | Why |
|---|---|---|
| Delay compensation, denoised rows, the exact first steps | For `--exchange background` | `--guard off` had them |
| The whitened optimizer's average | Yes | It is part of that algorithm |
| Averaging for Adam, and the choice between the average and the last weights | For approximate jobs, with a fixed span | The first version had neither. Its matrix showed no bias, but 3 of 31 large jobs ended over a point behind and 3 ahead, because Adam's own score swings by points. An average changes no training step |
| Damping | No | It changes the training itself, and [could cost accuracy](damping-costs-generalization.md). It was not measured with corrected rows |
| The best model of a job that ends in a spike | No | A small job would differ from `--staleness 0`. A warning names the remedy instead |

[The gate](accuracy-gate.md#the-second-run-averaged-weights) has the choice of the span, and the three runs of the matrix, of which the last passed.

## Where `auto` is resolved

| Option | Why not |
|---|---|
| In `make_model_spec`, which resolves the other automatic settings | An export also calls it, so the summary of a finished job of 0.4.1 would name an exchange that it never had |
| Never stored, and derived wherever it is needed | The leader decides on recoveries without the dataset's counts, and other limits in a later release would change a running job |
| **Once, at admission** | Chosen. A stored `auto` then marks a job of an earlier release |

This moved the check for contradictory settings out of the parser. `--wire-bits 4` is valid with `auto`, as in 0.4.1, and its stored form has `exact` or `corrected` beside it, which a new job may not name. Resetting the unused value would have made the same flags a conflict in `--resume-from` and in a repeated `train`.

`--exchange exact` leaves the arithmetic to the size rule, because tying the two together had denied 16 bits to most jobs. Only a staleness below 4 selects both references.

## Two settings that the first version got wrong

| Setting | Problem | Decision |
|---|---|---|
| `--precision int16` | In 0.4.1 it rounded only stale steps, so a small job kept the promise of accuracy. Applied to every step, it ended 3.5 points behind on a plateau | The admission gives a job that is exact by its size fp32, and a large one averages its weights as with `mixed`. Deciding this in `select_precision` would have needed no rule for `--resume-from`, but every kernel test on a small graph would silently have tested fp32 |
| `--rebalance off` | Its blocks never move, yet cost up to 8% more work | It keeps them. The flag changes no result, can change in a continuation, and is how users get a reproducible run of their default job. One block per worker would give that run another digest |

## Jobs of earlier releases

An unfinished job with the guard continues with exact rows. Keeping its background rows without the alarms would have given up its promise.

A speculative job has up to 256 stale steps that no check has confirmed, and its loss may already be on a shifted plateau. It therefore repeats them from its stored state before its next step or its result. That is the only part of the rollback that remains. Restarting the job at that earlier state would need no code in the trainer, but its saved step would fall.

## The guard's hard graphs

`test_exchange_accuracy.py` forces corrected rows and the mixed format on the small jobs that had defeated late rows, and requires each to end within a point. The jobs below are left out, because their controls, with initial weights perturbed by 0.1%, miss too. They are exact by default, and the gate has large cells of their kinds. Cells have the final gap of single runs.

| Job | Corrected and mixed | Control |
|---|---|---|
| `rare-labels`, 175 steps, four seeds | +0.7, -15.5, +1.6, -4.1 | -1.2 and -9.9 for the two misses |
| Upstream sums with a cut of 77% | -3.6 | +3.2 |
| A plateau that begins at step 200, two seeds | -9.3, -12.8 | +10.5, -8.9 |
| A 5-layer GCN on an uncentered tree of 6,000 nodes, after 128 exact steps: mean and worst of nine seeds | -0.6, -5.7 | -0.3, -3.6 in the same seed |

The last job's test had required a mean of four seeds within a point, which its controls fail too, with -1.3. The same model on the tree of 20,000 nodes replaces it: eight seeds ended between -0.2 and +0.5, so that test needs no mean. With `--exchange background --wire-bits 4`, which has no promise, the small tree ends 15 points behind.

## Bugs of the guard

The reproductions of these fixed bugs use small jobs, which are now exact, so they pass without reaching their fault.

| Bug | The test that covers its promise now |
|---|---|
| A small or negative captured loss disabled the guard, or made a job export an earlier model | `AutomaticModesTest`: the mode depends on counts alone. `TheResultIsTheAverageUnlessTheLastWeightsValidateBetter`: the result is one of two models of the last step |
| Damping lost 3 points with layer normalization and weight decay, or sustained an oscillation | `test_a_small_job_has_the_bits_of_its_reference`, and that job on `keyword-links` in `test_approximate_job_is_within_the_limit_on_a_hard_graph` |
| A resumption or a resize skipped the limit on dropout noise | `JobsWithTheDefaultSettingsSurviveFaults`: a mode outlasts every change of workers. The gate's cell with dropout 0.5 judges that noise |
| `int8` failed on edge weights, uneven or correlated columns, and evaluated too low | `integer_accuracy_test.cc`, `test_reduced_precision_on_heavy_tailed_counts_has_the_losses_of_fp32` and `EvaluationsDuringTrainingAreCloseToExactOnes` |
| The quorum lagged behind synchronous training | `StaleJobsWithASlowWorkerSurviveFaults`: every block's pass joins every update |

## The warning

The score of a stable job on 500 validation nodes often falls by a point between evaluations, which is five nodes. So a fall counts only above the score's standard error. The first half of a job is left out, because an early fall does not make the result depend on the last step.
