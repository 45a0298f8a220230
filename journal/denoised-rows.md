# Rows without dropout noise

**Problem.** With dropout, drift correction removed almost nothing: 30.1% of row error became 29.7% on the main job. The error is the preceding layer's masks, not drift. That noise also [kept jobs with much dropout synchronous](stale-dropout-noise.md), such as the main job at dropout 0.3.

**Design.** A row before its ReLU is linear in the preceding mask, so its owner can send the expectation. The preceding point stores its activations without dropout, the layer computes the boundary tiles from them, and the mask is then applied in place. That needs no memory and no change to a layer.

*Not built:* a second matrix of undropped activations, which costs as much memory as a layer; and computing only the sent phase's rows, which are spread over all boundary tiles and would need another sparse matrix per phase.

## Measurements

Hidden 32, fp32 and 32-bit rows, after 128 synchronous steps, with the limit on dropout noise lifted. Each pair is noisy, then denoised. Row errors are after drift correction. *Worst* is the mean of each job's lowest gap in points at any fifth step from 100 on. Only jobs that used stale rows count.

| Jobs | Row error, % | Worst | Misses | Alarms per job | Fresh steps of 400 |
|---|---|---|---|---|---|
| The main job on 500,000 nodes (4) | 29.7, 3.3 | -0.19, -0.08 | 0, 0 | 0, 1.0 | 129, 166 of 200 |
| Low cut, dropout 0.1 (11) | 27.0, 3.0 | -0.14, -0.17 | 0, 0 | 0.3, 0.6 | 150, 155 |
| Low cut, dropout 0.3 (7) | 39.4, 3.0 | -0.24, -0.18 | 0, 0 | 1.0, 1.0 | 199, 173 |
| Low cut, dropout 0.5 (6) | 49.3, 3.0 | -0.09, -0.12 | 0, 0 | 2.7, 1.0 | 299, 180 |
| Of those, road-sensor on 500,000 nodes and 64 partitions, dropout 0.3 | 40, 3 | -0.23, -0.11 | 0, 0 | 3, 0 | 357, 129 |
| The same, dropout 0.5 | 49, 3 | -0.08, -0.09 | 0, 0 | 3, 0 | 368, 129 |
| Cut above 40%, dropout 0.1 (11) | 29.7, 3.8 | -0.50, -0.59 | 2, 1 | 3.6, 3.2 | 362, 361 |
| Mostly high cuts, dropout 0.1 and 0.3, `--synchronous-steps 128` (24) | 38.1, 4.1 | -0.45, -0.46 | 1, 0 | 2.8, 2.1 | 300, 268 |

On denoised rows, the predictor removes 43 to 62% of the remaining error.

A step's processor time on 1 million nodes and 16 partitions, in int16 with 8-bit rows, as the median and range of six runs on a busy host:

| Job | With correction | `--correction off` | Synchronous |
|---|---|---|---|
| Dropout 0.1: the predictor | 250 ms (209 to 254) | 229 ms (196 to 252) | |
| Dropout 0.5: the predictor and denoising | 248 ms (221 to 277) | 239 ms (204 to 249) | 284 ms (262 to 295) |

So both together cost under about 10%, and these runs cannot separate them. The predictor stays on with noisy rows, although the main job's worst gap was -0.19 with it and -0.18 without; other graphs were not measured without it.

## Decision

A job denoises its rows only above the limit on dropout noise. With a cut of up to 25%, it then no longer stays synchronous. That share lies between the cuts that gained and those that did not; no other was tried.

**That rule alone failed [the matrix](reduced-defaults.md).** On a graph with 10,000 labels and dropout 0.4, two of seven jobs missed, by up to 1.7 points. The job must now also have a start in which no update raised the loss. With that, all ten seeds of that cell stay synchronous. Three new seeds of road-sensor with 1 million nodes and dropout 0.4 or 0.5 use stale rows from step 64, without an alarm, and their worst gaps are +0.01 to +0.08.

**Wrong guess:** that denoising would remove alarms everywhere. Noise biases the measured curvature downward, and at dropout 0.1 that bias hides a real curvature of about the limit. The main job gained 0.1 points at its worst step and lost 37 stale steps, so it does not denoise.

Models with more than 3 layers keep the noise of earlier masks. Removing it needs a second forward pass, which was not built, so they stay synchronous above the limit.
