# Stale rows only on evidence

**Superseded** by [default-modes](default-modes.md).

## Problem

A job became stale unless one of four rules objected, and each release found another kind of job that missed: [late instability](bugs/late-instability-missed-accuracy.md), and [weight decay](bugs/weight-decay-lost-accuracy.md) after it. A rule for each kind does not converge.

## Decision

The evidence that [ended the start early](early-end-of-start.md) is now the only way out of it: no update after the first 8 raised the loss, and the validation loss is within 5% of the training loss. An independent study of 190 default jobs of 0.4.0 proposed this. Of its 98 jobs with stale rows, 16 missed at some last step. With this test, 30 would have stayed stale, and one of those missed, by 1.04.

That replaces three rules: the limit of 3% on one update's rise, the plateau that overfitting hides, and the special case of a rising loss with denoised rows. The rules on plateaus, dropout noise and running statistics remain, because such jobs can have both kinds of evidence.

A graph without validation nodes gives no evidence, so its jobs stay synchronous.

## Cost

Most jobs on small graphs now stay synchronous. Tests of stale rows, damping and averaging on such graphs set `--synchronous-steps`.

## What it did not fix

A narrow captured GAT and a narrow GIN still missed. Looking for them and for a late plateau led to four more changes:

- [No early end of the start](bugs/plateau-after-early-end.md).
- [Only GraphSAGE and GCN become stale](bugs/layer-types-missed-accuracy.md).
- [No floor of the loss scale without dropout](bugs/floor-hid-curvature.md).
- [A limit of 20% on the cut](bugs/high-cut-missed-accuracy.md).

After all of them, 110 of the matrix's 1,227 jobs used stale rows, against 559 with 0.4.0, which had 48 misses, six of them at the last step. [A rollback](bugs/late-plateau-missed-accuracy.md) came later.

Two of its jobs still missed at earlier last steps, both with weight decay and without dropout, and so did 5 of 100 further narrow jobs. Not tried: postponing the end of the start until the accuracy has levelled off. The main job is at its steepest at step 128, so it would lose most of its stale steps.

## The main job

With the early end, `bench/main_job.sh --nodes 2000000 --seed 41077` had the digest of 0.4.0 and 335 stale steps, and took 49 s against 57 s synchronously. It now has 271, and the guide has its times on loopback, about 3% more. On 64 machines with capped links, a fresh step took about 0.4 s longer than a stale one, so the 64 steps should add 25 s to 228 s. That was not measured.

On 2 and 10 million nodes, three seeds each, its smallest decrease in one step was 0.14%, its decrease at the end of the start 40 to 50% per quarter, and its generalization gap at most 0.6%.

## Long jobs with faults

These ran with the guard of 0.4.0, and were not repeated. Each job ran 10,000 steps on a local cluster of 4 workers and a spare. Ten faults of 8 s paused a worker, or killed workers or a coordinator. The references ran undisturbed.

| Graph | Settings | Fresh steps | Final gap: validation, test | Worst gap at any 25th step |
|---|---|---|---|---|
| road-sensor, 200,000 nodes | hidden 32, dropout 0.1, seed 5001 | 3,985 | -0.03, +0.19 | -0.16 |
| payments | seed 5003 | 150 | -0.04, -0.52 | -0.54 |
| purchases | hidden 256, 2 layers, rate 0.03, seed 5004 | 5,379 | -0.41, +0.10 | -0.62 |
